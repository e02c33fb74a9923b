//! The real writer, reader and repairers in virtual time, under faults that one seed decides.
//!
//! `DRIFTWOOD_STORE_SEEDS=FIRST..END` runs other seeds. The index's transactions in ZooKeeper are
//! tested with real servers, in `crates/driftwood/tests/store_node/seeded.rs`.

mod cases;
mod storm;
mod world;

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tokio::time::{Instant, sleep};

use self::world::World;
use super::NamedLedgers;
use crate::Error;

/// In virtual time. It is several times what any grace and scrub take.
const PATIENCE: Duration = Duration::from_secs(300);

fn for_seeds<F: Future<Output = ()>>(count: u64, test: impl Fn(u64) -> F) {
    let chosen = std::env::var("DRIFTWOOD_STORE_SEEDS").ok().map(|seeds| {
        let (first, end) = seeds.split_once("..").expect("FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in chosen.unwrap_or(0..count) {
        println!("seed {seed}");
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(test(seed));
    }
}

async fn until(what: &str, condition: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition().await {
        assert!(Instant::now() < deadline, "waited in vain for {what}");
        sleep(Duration::from_millis(200)).await;
    }
}

async fn until_green(world: &World) {
    until("a green status", async || world.lock().is_green()).await;
}

async fn read(ledgers: &NamedLedgers, name: &str) -> Result<Option<Bytes>, Error> {
    let Some(ledger) = ledgers.open(name).await? else { return Ok(None) };
    Ok(Some(ledger.read(0..u64::MAX).try_collect::<Vec<_>>().await?.concat().into()))
}

async fn write(ledgers: &NamedLedgers, name: &str, contents: impl Into<Bytes>) {
    let contents = contents.into();
    until("a write", async || ledgers.write(name, contents.clone()).await.is_ok()).await;
}
