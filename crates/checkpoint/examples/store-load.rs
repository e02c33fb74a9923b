//! Writes to a checkpoint store as programs do, and prints what it achieved as JSON.
//!
//! ```text
//!   store-load URL NAME PROGRAMS WRITERS SECONDS [SHRINK [PERIOD_MS]]
//! ```
//!
//! Each program writes a first layer of 25-100 MB and then nine of 0.2-8 MB, and starts again.
//! Every layer is read once, as by a standby. Then the program lists its prefix, and deletes what
//! the newest first layer has replaced.
//! `SHRINK` divides the sizes, to load a store's index rather than its disks, and `PERIOD_MS` is
//! the least time between one writer's layers. Programs start at different points of their chains.

use std::env;
use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftwood_checkpoint::Store;
use driftwood_encryption::Keys;
use driftwood_image::Buffer;
use xxhash_rust::xxh3::xxh3_64;

const CHAIN_LAYERS: u64 = 10;
const MAX_BYTES: usize = 100_000_000;
/// An executor keeps spare buffers too.
const SPARE_BYTES: usize = 512 << 20;

#[derive(Default)]
struct Tally {
    bytes: usize,
    errors: usize,
    put_times: Vec<Duration>,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [url, name, numbers @ ..] = &args[..] else { return Err("see the usage".into()) };
    let mut numbers: Vec<u64> = numbers.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
    numbers.extend([1, 0].iter().skip(numbers.len().saturating_sub(3)));
    let [programs, writers, seconds, shrink, period_ms] = numbers[..] else {
        return Err("see the usage".into());
    };
    Buffer::keep_spare(SPARE_BYTES);
    let store = Store::open(url, None, Keys::for_tests())?;
    let words = (0..MAX_BYTES as u64 / 8).map(|word| xxh3_64(&word.to_le_bytes()));
    let noise: Bytes = words.flat_map(u64::to_le_bytes).collect();

    let began = Instant::now();
    let write = |writer: u64| {
        let (store, noise, name) = (store.clone(), noise.clone(), name.clone());
        tokio::spawn(async move {
            let mut tally = Tally::default();
            let own = (writer..programs).step_by(usize::try_from(writers).unwrap_or(1));
            let layers = (0..).flat_map(|round| own.clone().map(move |it| (it, it + round)));
            let mut due = began + Duration::from_millis(period_ms * writer / writers);
            for (program, layer) in layers.take_while(|_| began.elapsed().as_secs() < seconds) {
                tokio::time::sleep_until(due.into()).await;
                due += Duration::from_millis(period_ms);
                let prefix = format!("programs/{name}{program}/");
                let contents = noise.slice(..size(&prefix, layer, shrink));
                if let Err(error) = checkpoint(&store, &prefix, layer, contents, &mut tally).await {
                    eprintln!("{error}");
                    tally.errors += 1;
                }
            }
            tally
        })
    };
    let tallies = futures::future::try_join_all((0..writers).map(write)).await?;
    let took_s = began.elapsed().as_secs_f64();
    let bytes: usize = tallies.iter().map(|tally| tally.bytes).sum();
    let errors: usize = tallies.iter().map(|tally| tally.errors).sum();
    let mut times: Vec<_> = tallies.into_iter().flat_map(|tally| tally.put_times).collect();
    times.sort();
    let objects = times.len();
    let [p50, p99, max] = [50, 99, 100]
        .map(|it| times.get(objects.saturating_sub(1) * it / 100).map_or(0, Duration::as_millis));
    println!(
        r#"{{"seconds":{took_s:.1},"bytes":{bytes},"objects":{objects},"errors":{errors},"put_ms":[{p50},{p99},{max}]}}"#
    );
    Ok(())
}

/// Later layers are spread evenly over the doublings from 0.2 MB, so most are small.
fn size(prefix: &str, layer: u64, shrink: u64) -> usize {
    let draw = xxh3_64(format!("{prefix}{layer}").as_bytes());
    let bytes = match layer % CHAIN_LAYERS {
        0 => 25_000_000 + draw % 75_000_000,
        _ => (200_000 + draw % 300_000) << ((draw >> 32) % 5),
    };
    usize::try_from(bytes / shrink).unwrap_or(MAX_BYTES)
}

async fn checkpoint(
    store: &Store,
    prefix: &str,
    layer: u64,
    contents: Bytes,
    tally: &mut Tally,
) -> Result<(), driftwood_checkpoint::Error> {
    let key = |layer: u64| format!("{prefix}{layer:020}");
    let (began, bytes) = (Instant::now(), contents.len());
    store.put(&key(layer), contents).await?;
    tally.put_times.push(began.elapsed());
    tally.bytes += bytes;
    store.get(&key(layer)).await?;
    let mut keys = store.list(prefix).await?;
    keys.retain(|it| *it < key(layer - layer % CHAIN_LAYERS));
    store.delete_all(&keys).await
}
