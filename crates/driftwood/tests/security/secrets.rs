//! Looks for a secret everywhere that it must not be.
//!
//! A search that finds nothing proves nothing by itself. So the server's answer carries a marker,
//! which does reach the heap, the journal and the checkpoint, and the same search must find that.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, Role, wait};
use memchr::memmem;
use rustix::process::{getpid, set_child_subreaper};

use crate::forwarder::{self, Forwarder, PLAIN_REQUEST, server};
use crate::{cluster, restart_with};

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const PAGE_BYTES: u64 = 4096;

#[test]
fn a_secret_reaches_its_server_and_no_heap_journal_checkpoint_metadata_or_log() -> Result<()> {
    // Many systems let a process read the memory of its descendants only, and nodes are orphans.
    set_child_subreaper(Some(getpid()))?;
    let cluster = cluster().up()?;
    restart_with(&cluster, &[("DRIFTWOOD_LOG", "debug")])?;
    let [secret, marker] = [(); 2].map(|()| format!("{:032x}", rand::random::<u128>()));
    let (address, heads) = server(format!("HTTP/1.1 204 No Content\r\nMarker: {marker}\r\n\r\n"))?;
    cluster.cli(&["secret", "set", "KEY", &secret])?;
    let rule =
        format!("[[egress]]\nto = 'http://{address}'\nheaders = {{ Key = '${{secret.KEY}}' }}");
    let forwarder = Forwarder::start(&cluster, PLAIN_REQUEST, &rule)?;
    assert!(forwarder.send_to(&address)?.contains(&marker));
    assert!(heads.try_recv()?.contains(&secret));

    assert!(is_in_memory(&cluster, "anchor-0", &secret)?);
    assert!(is_in_memory(&cluster, &cluster.executor_of(forwarder::NAME)?, &marker)?);
    for executor in cluster.names(Role::Executor)? {
        assert!(!is_in_memory(&cluster, &executor, &secret)?);
    }

    let embedded = cluster.dir().join("embedded");
    assert!(!files_with(&embedded.join("journal"), &marker, decompress).is_empty());
    cluster.migrate(forwarder::NAME, None)?;
    wait::until("a checkpoint to hold the marker", || {
        Ok(!files_with(&embedded.join("store"), &marker, decompress).is_empty())
    })?;
    assert!(!files_with(&embedded.join("metadata"), "${secret.KEY}", <[u8]>::to_vec).is_empty());
    assert!(!files_with(&cluster.dir().join("logs"), "DEBUG", <[u8]>::to_vec).is_empty());
    for view in [<[u8]>::to_vec, decompress] {
        assert_eq!(files_with(cluster.dir(), &secret, view), Vec::<PathBuf>::new());
    }
    for command in ["inspect forwarder", "logs forwarder", "events", "secret list", "status"] {
        assert!(!cluster.cli(&command.split(' ').collect::<Vec<_>>())?.contains(&secret));
    }

    // So it was stored, and not merely remembered.
    restart_with(&cluster, &[])?;
    assert!(forwarder.send_to(&address)?.contains(&marker));
    assert!(heads.try_recv()?.contains(&secret));
    Ok(())
}

#[test]
fn a_programs_environment_is_not_left_in_the_metadata_nodes_own_logs() -> Result<()> {
    let cluster = cluster().replicated(true).executors(1).up()?;
    let [private, marker] = [(); 2].map(|()| format!("{:032x}", rand::random::<u128>()));
    Forwarder::start(&cluster, PLAIN_REQUEST, &format!("env = {{ MARKER = '{marker}' }}"))?;
    cluster.start(forwarder::NAME, "private", &[("NOTE", private.clone())])?;
    cluster.remove("private")?;
    for node in cluster.names(Role::Metadata)? {
        let dir = cluster.node(&node)?.dir;
        assert!(!files_with(&dir, &marker, <[u8]>::to_vec).is_empty());
        assert_eq!(files_with(&dir, &private, <[u8]>::to_vec), Vec::<PathBuf>::new());
    }
    Ok(())
}

fn is_in_memory(cluster: &Cluster, node: &str, text: &str) -> Result<bool> {
    let process = PathBuf::from(format!("/proc/{}", cluster.node(node)?.pid));
    let memory = File::open(process.join("mem"))?;
    for mapping in fs::read_to_string(process.join("maps"))?.lines() {
        let (range, rest) = mapping.split_once(' ').context("a strange mapping")?;
        let (start, end) = range.split_once('-').context("a strange range")?;
        let [start, end] = [start, end].map(|hex| u64::from_str_radix(hex, 16));
        // A page at a time, with enough of the next, because some pages cannot be read.
        let mut window = vec![0; usize::try_from(PAGE_BYTES)? + text.len()];
        let mut pages = (start? / PAGE_BYTES..end? / PAGE_BYTES).map(|page| page * PAGE_BYTES);
        let holds_it = |at| {
            let read = memory.read_at(&mut window, at).unwrap_or(0);
            memmem::find(&window[..read], text.as_bytes()).is_some()
        };
        if rest.starts_with('r') && pages.any(holds_it) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The files under `path` in whose `view` the `text` appears.
fn files_with(path: &Path, text: &str, view: fn(&[u8]) -> Vec<u8>) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| files_with(&entry.path(), text, view)).collect();
    }
    let seen = view(&fs::read(path).unwrap_or_default());
    memmem::find(&seen, text.as_bytes()).map(|_| path.to_owned()).into_iter().collect()
}

/// The contents of every zstd frame, wherever it starts.
fn decompress(bytes: &[u8]) -> Vec<u8> {
    let mut contents = Vec::new();
    for start in memmem::find_iter(bytes, &ZSTD_MAGIC) {
        if let Ok(decoder) = zstd::Decoder::with_buffer(&bytes[start..]) {
            _ = decoder.single_frame().read_to_end(&mut contents);
        }
    }
    contents
}
