//! Looking for a text in a cluster's files, and in what its stores hold once that is decrypted.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Result;
use driftwood::commands::block_on;
use driftwood_controller::api::Client;
use driftwood_lab::Cluster;
use memchr::memmem;

use crate::file_of;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// A text that is nowhere by chance.
pub fn marker() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Whether `text` is in `bytes`, or in a zstd frame that starts anywhere in them.
pub fn contains(bytes: &[u8], text: &str) -> bool {
    let mut contents = bytes.to_vec();
    for start in memmem::find_iter(bytes, &ZSTD_MAGIC) {
        if let Ok(decoder) = zstd::Decoder::with_buffer(&bytes[start..]) {
            _ = decoder.single_frame().read_to_end(&mut contents);
        }
    }
    memmem::find(&contents, text.as_bytes()).is_some()
}

/// The files under `path` that contain `text`.
pub fn files_with(path: &Path, text: &str) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| files_with(&entry.path(), text)).collect();
    }
    Vec::from_iter(contains(&fs::read(path).unwrap_or_default(), text).then(|| path.to_owned()))
}

fn api(cluster: &Cluster) -> Result<Client> {
    let file = file_of(cluster)?;
    Ok(Client::new(file.apis, Some(file.token)))
}

/// A stored object, decrypted.
pub fn object(cluster: &Cluster, key: &str) -> Result<Vec<u8>> {
    block_on(async { Ok(api(cluster)?.object(key).await?.into()) })
}

/// The layers that a program's history names, decrypted, one after another.
pub fn layers_of(cluster: &Cluster, name: &str) -> Result<Vec<u8>> {
    let past = block_on(async { Ok(api(cluster)?.past(name).await?) })?;
    let layers = past.history.layers().map(|layer| object(cluster, &layer.key(past.spec.id)));
    Ok(layers.collect::<Result<Vec<_>>>()?.concat())
}

/// The journal entries that it names, likewise.
pub fn entries_of(cluster: &Cluster, name: &str) -> Result<Vec<u8>> {
    block_on(async {
        let (api, mut entries) = (api(cluster)?, Vec::new());
        for span in api.past(name).await?.history.spans() {
            let mut rest = span.range();
            while !rest.is_empty() {
                let some = api.entries(span.log, rest.clone()).await?;
                rest.start.0 += some.len() as u64;
                entries.extend(some.concat());
            }
        }
        Ok(entries)
    })
}
