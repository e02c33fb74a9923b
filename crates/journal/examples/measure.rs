//! Measures a journal: appends at a fixed rate, reads of a live log, and then a rack's failover, in
//! which every log is sealed while twelve failover targets read all of it.
//!
//! ```text
//! cargo run --release -p driftwood-journal --example measure -- \
//!     METADATA_URL JOURNAL_URL WRITERS ENTRIES_PER_MS ENTRY_BYTES SECONDS
//! ```
//!
//! Load is open-loop: an entry's latency counts from the tick at which it was appended, and a
//! stall delays no later entry's start.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftwood_encryption::Keys;
use driftwood_journal::{Journal, LogWriter};
use driftwood_protocol::{Boot, Position};
use futures::future::try_join_all;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const LIVE_READS: usize = 100;
const READERS: usize = 12;
/// An executor asks for this many entries at a time.
const SEGMENT_ENTRIES: u64 = 1024;
/// From the suspicion, on which failover targets start to read, to the verdict.
const SEAL_AFTER: Duration = Duration::from_millis(20);

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [metadata, journal, writers, per_ms, bytes, seconds] = &args[..] else {
        return Err("see the top of examples/measure.rs for the arguments".into());
    };
    let open = || -> Result<_> {
        Ok(Journal::open(
            journal,
            driftwood_metadata::open(metadata, None)?,
            None,
            Keys::for_tests(),
        )?)
    };
    let journal = open()?;
    let entry = Bytes::from(vec![7; bytes.parse()?]);
    let (per_ms, ticks) = (per_ms.parse()?, seconds.parse::<usize>()? * 1000);
    let random = RandomState::new();
    let logs: Vec<_> = (0..writers.parse()?).map(|n: u32| Boot(random.hash_one(n))).collect();
    let mut writers = try_join_all(logs.iter().map(|&log| journal.create(log))).await?;

    let cpu_before = cpu_time()?;
    let loads = writers.iter_mut().map(|writer| load(writer, &entry, per_ms, ticks));
    let latencies = try_join_all(loads).await?.concat();
    let cpu = (cpu_time()? - cpu_before) / u32::try_from(latencies.len())?;
    report("append", latencies);
    println!("client CPU  {cpu:.1?} per entry");

    let end = (per_ms * ticks) as u64;
    let mut latencies = Vec::new();
    for _ in 0..LIVE_READS {
        latencies.push(timed(journal.read(logs[0], Position(end - 10)..Position(end))).await?);
    }
    report("live read", latencies);

    let readers = logs.iter().flat_map(|&log| [log; READERS]).map(|log| Ok((open()?, log)));
    let readers: Vec<_> = readers.collect::<Result<_>>()?;
    try_join_all(readers.iter().map(|(reader, _)| reader.logs())).await?;
    let reads =
        readers.into_iter().map(|(reader, log)| tokio::spawn(read_whole_log(reader, log, end)));
    let reads: Vec<_> = reads.collect();
    tokio::time::sleep(SEAL_AFTER).await;
    report("seal", try_join_all(logs.iter().map(|&log| timed(journal.seal(log)))).await?);
    report("bulk read", try_join_all(reads).await?.into_iter().collect::<Result<_>>()?);
    try_join_all(logs.iter().map(|&log| journal.delete(log))).await?;
    Ok(())
}

async fn read_whole_log(journal: Journal, log: Boot, end: u64) -> Result<Duration> {
    let segments = (0..end.div_ceil(SEGMENT_ENTRIES)).map(|segment| {
        let start = segment * SEGMENT_ENTRIES;
        journal.read(log, Position(start)..Position(end.min(start + SEGMENT_ENTRIES)))
    });
    timed(try_join_all(segments)).await
}

async fn load(
    writer: &mut LogWriter,
    entry: &Bytes,
    per_ms: usize,
    ticks: usize,
) -> Result<Vec<Duration>> {
    let mut clock = tokio::time::interval(Duration::from_millis(1));
    let (mut in_flight, mut latencies) = (VecDeque::new(), Vec::new());
    while latencies.len() < per_ms * ticks {
        tokio::select! {
            biased;
            committed = writer.committed() => {
                let committed = committed?;
                while let Some((_, sent)) = in_flight.pop_front_if(|(at, _)| *at < committed) {
                    latencies.push(Instant::elapsed(&sent));
                }
            }
            _ = clock.tick(), if latencies.len() + in_flight.len() < per_ms * ticks => {
                in_flight.extend((0..per_ms).map(|_| (writer.append(entry.clone()), Instant::now())));
            }
        }
    }
    Ok(latencies)
}

async fn timed<T, E>(work: impl Future<Output = std::result::Result<T, E>>) -> Result<Duration>
where
    E: std::error::Error + Send + Sync + 'static,
{
    let began = Instant::now();
    work.await?;
    Ok(began.elapsed())
}

fn report(what: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p99, p999, max] =
        [500, 990, 999, 1000].map(|per_mille| latencies[(latencies.len() - 1) * per_mille / 1000]);
    println!("{what:<11} p50 {p50:.2?}  p99 {p99:.2?}  p99.9 {p999:.2?}  max {max:.2?}");
}

/// Of all this process's threads, the kernel's share included.
fn cpu_time() -> Result<Duration> {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Ok(now.try_into()?)
}
