//! Notices metadata that has been put back, by a count that is raised there and then on this node's disk.
//!
//! The store's generations cannot show that, since their index goes back with the rest.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use driftwood_bookkeeper::ZooKeeper;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::debug;

const PERIOD: Duration = Duration::from_secs(3);

pub async fn keep_counting(
    catalog: &ZooKeeper,
    cluster: &str,
    address: &str,
    file: PathBuf,
) -> Infallible {
    let mut last = fs::read_to_string(&file).ok().and_then(|text| decode(&text, address));
    loop {
        let raise = async {
            last = catalog.raise_count(cluster, address, last).await?;
            let Some(count) = last else { return Ok(()) };
            let (file, text) = (file.clone(), encode(count, address));
            anyhow::Ok(spawn_blocking(move || overwrite(&file, &text)).await??)
        };
        // The collector reports metadata that is down, and the disk test a disk that fails.
        if let Err(error) = raise.await {
            debug!(%error, "cannot raise this node's count for now");
        }
        sleep(PERIOD).await;
    }
}

/// It is written twice, so that damage cannot pass for a higher count.
fn encode(count: i32, address: &str) -> String {
    format!("{count} {address}\n").repeat(2)
}

fn decode(text: &str, address: &str) -> Option<i32> {
    let count = text.split_once(' ')?.0.parse().ok()?;
    text.starts_with(&encode(count, address)).then_some(count)
}

/// In place, which a full disk allows.
fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(text.as_bytes(), 0)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_is_damaged_or_was_kept_at_another_address_says_nothing() {
        let text = encode(17, "a:1") + "the end of a longer one";
        assert_eq!(decode(&text, "a:1"), Some(17));
        assert_eq!(decode(&text, "b:1"), None);
        assert_eq!(decode(&text.replacen("17", "97", 1), "a:1"), None);
    }
}
