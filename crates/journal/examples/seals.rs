//! Times the seals of so many idle logs at once, as when a rack is lost: METADATA_URL JOURNAL_URL LOGS

use std::time::{Duration, Instant};

use bytes::Bytes;
use driftwood_encryption::Keys;
use driftwood_journal::Journal;
use driftwood_protocol::Boot;
use futures::future::try_join_all;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [metadata, journal, count] = &args[..] else { return Err("see its first line".into()) };
    let open = || -> Result<_> {
        let metadata = driftwood_metadata::open(metadata, None)?;
        Ok(Journal::open(journal, metadata, None, Keys::for_tests())?)
    };
    let (executors, leader) = (open()?, open()?);
    // The first log only opens the leader's connections.
    for count in [1, count.parse()?] {
        let logs = Vec::from_iter((0..count).map(|_| Boot(rand::random())));
        let mut writers = try_join_all(logs.iter().map(|&log| executors.create(log))).await?;
        for writer in &mut writers {
            writer.append(Bytes::from_static(&[7; 200]));
            writer.committed().await?;
        }
        tokio::time::sleep(Duration::from_millis(400)).await;
        let began = Instant::now();
        try_join_all(logs.iter().map(|&log| leader.seal(log))).await?;
        print!("{count} in {} ms; ", began.elapsed().as_millis());
    }
    println!();
    Ok(())
}
