//! Looks for a secret everywhere that it must not be.
//!
//! A search that finds nothing proves nothing by itself. So the server's answer carries a marker,
//! which does reach the heap, the journal and the checkpoint, and the same search must find that.
//! The journal and the checkpoint are searched decrypted, as an executor would see them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, Role, wait};
use memchr::memmem;
use rustix::process::{getpid, set_child_subreaper};

use crate::forwarder::{self, Forwarder, PLAIN_REQUEST, server};
use crate::search::{contains, entries_of, files_with, layers_of, marker};
use crate::{cluster, restart_with};

const PAGE_BYTES: u64 = 4096;

#[test]
fn a_secret_reaches_its_server_and_no_heap_journal_checkpoint_metadata_or_log() -> Result<()> {
    // Many systems let a process read the memory of its descendants only, and nodes are orphans.
    set_child_subreaper(Some(getpid()))?;
    let cluster = cluster().up()?;
    restart_with(&cluster, &[("DRIFTWOOD_LOG", "debug")])?;
    let [secret, marker] = [(); 2].map(|()| marker());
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

    let entries = || entries_of(&cluster, forwarder::NAME);
    wait::until("the journal to hold the marker", || Ok(contains(&entries()?, &marker)))?;
    assert!(!contains(&entries()?, &secret));
    cluster.migrate(forwarder::NAME, None)?;
    let layers = || layers_of(&cluster, forwarder::NAME);
    wait::until("a checkpoint to hold the marker", || Ok(contains(&layers()?, &marker)))?;
    assert!(!contains(&layers()?, &secret));
    assert!(!files_with(&cluster.dir().join("embedded/metadata"), "cluster/secrets").is_empty());
    assert!(!files_with(&cluster.dir().join("logs"), "DEBUG").is_empty());
    assert_eq!(files_with(cluster.dir(), &secret), Vec::<PathBuf>::new());
    for command in ["inspect forwarder", "logs forwarder", "events", "secret list", "status"] {
        assert!(!cluster.cli(&command.split(' ').collect::<Vec<_>>())?.contains(&secret));
    }

    // So it was stored, and not merely remembered.
    restart_with(&cluster, &[])?;
    assert!(forwarder.send_to(&address)?.contains(&marker));
    assert!(heads.try_recv()?.contains(&secret));
    Ok(())
}

mod replicated {
    use super::*;

    #[test]
    fn a_programs_environment_is_not_left_in_the_metadata_nodes_own_logs() -> Result<()> {
        let cluster = cluster().replicated(true).executors(1).up()?;
        let [private, in_manifest] = [(); 2].map(|()| marker());
        Forwarder::start(
            &cluster,
            PLAIN_REQUEST,
            &format!("env = {{ MARKER = '{in_manifest}' }}"),
        )?;
        cluster.start(forwarder::NAME, "private", &[("NOTE", private.clone())])?;
        cluster.remove("private")?;
        for node in cluster.names(Role::Metadata)? {
            let dir = cluster.node(&node)?.dir;
            assert!(!files_with(&dir, "specs/2").is_empty());
            for text in [&private, &in_manifest] {
                assert_eq!(files_with(&dir, text), Vec::<PathBuf>::new());
            }
        }
        Ok(())
    }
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
