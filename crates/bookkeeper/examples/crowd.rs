//! One node's use of the metadata store, for `benchmarks/crowd.py`. The index and its clients are the
//! real ones, and the store nodes' disks are stand-ins that acknowledge everything at once.
//!
//! It prints a line for each thing that it has done: when, what, and how long that took.

use std::error::Error;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_bookkeeper::{
    Catalog, Garbage, LedgerId, NamedLedgers, Rack, Stream, Transport, ZooKeeper,
};
use driftwood_tls::Credentials;
use driftwood_zookeeper::Session;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::sleep;
use zookeeper_client::{Acls, CreateMode};

const CLUSTER: &str = "crowd";
const PROGRAMS_PER_EXECUTOR: u64 = 133;
const CLEANUPS_AT_ONCE: usize = 128;

struct Disks;

#[async_trait]
impl Transport for Disks {
    async fn connect(&self, _: &str) -> io::Result<Box<dyn Stream>> {
        let (near, far) = duplex(1 << 16);
        tokio::spawn(acknowledge(far));
        Ok(Box::new(near))
    }
}

/// Says that every entry is written. It has only the last one that came this way, for a write that is read back.
async fn acknowledge(mut client: DuplexStream) -> io::Result<()> {
    const ADD: u8 = 1;
    const KEY_BYTES: usize = 20;
    const NO_ENTRY: u32 = 2;
    let size = |bytes: &[u8]| u32::try_from(bytes.len()).unwrap_or(0).to_be_bytes();
    let mut last = Vec::new();
    loop {
        let mut request = vec![0; client.read_u32().await? as usize];
        client.read_exact(&mut request).await?;
        let (status, body) = if request[1] == ADD {
            last = request[4 + KEY_BYTES..].to_vec();
            (0, last[..24].to_vec())
        } else if last.starts_with(&request[4..20]) {
            (0, [&request[4..28], &size(&last), &last].concat())
        } else {
            (NO_ENTRY, request[4..28].to_vec())
        };
        let answer = [&[request[0], request[1], 0, 0][..], &status.to_be_bytes(), &body].concat();
        client.write_all(&[&size(&answer)[..], &answer].concat()).await?;
    }
}

#[derive(Clone)]
struct Node {
    ledgers: NamedLedgers,
    /// It holds the pause between two of an executor's checkpoints, in milliseconds.
    pace: PathBuf,
    kept: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, servers, certs, pace, kept, role, number] = &Vec::from_iter(std::env::args())[..]
    else {
        return Err("usage: crowd HOST:PORT,... CERTS PACE_FILE KEPT ROLE NUMBER".into());
    };
    let (tls, number) = (Credentials::load(Path::new(certs))?, number.parse()?);
    let catalog = || ZooKeeper::new(servers).map(|it| it.with_tls(Some(&tls))).ok_or("no servers");
    let ledgers = NamedLedgers::new(catalog()?, Arc::new(Disks));
    let node = Node { ledgers, pace: pace.into(), kept: kept.parse()? };
    match role.as_str() {
        "enrol" => {
            let session = Session::new(servers.split(',').map(String::from).collect());
            let session = session.ok_or("no servers")?.with_tls(Some(tls.to_metadata_nodes()));
            patiently(|| async { catalog().unwrap().initialise(CLUSTER).await }).await;
            node.enrol(&session, number).await?;
        }
        "fill" => node.fill(number).await,
        "executor" => node.execute(number).await,
        "store" => node.store(number).await,
        _ => _ = tokio::join!(node.clean_up(number), commit(catalog()?)),
    }
    Ok(())
}

impl Node {
    async fn enrol(&self, session: &Session, stores: u64) -> Result<(), Box<dyn Error>> {
        let catalog = self.ledgers.catalog();
        patiently(|| catalog.initialise(CLUSTER)).await;
        for store in 0..stores {
            let (address, rack) = (address(store), Rack { zone: None, name: store.to_string() });
            patiently(|| catalog.register_boot(&address, &rack, "")).await;
            let lasting = CreateMode::Persistent.with_acls(Acls::anyone_all());
            let path = format!("/named/ledgers/available/{address}");
            session.client().await.create(&path, &[], &lasting).await?;
        }
        Ok(())
    }

    async fn fill(&self, executor: u64) {
        let fill = async |program| {
            for serial in 0..self.kept {
                let name = layer(executor * PROGRAMS_PER_EXECUTOR + program, serial);
                patiently(|| self.ledgers.write(&name, Bytes::from_static(b"layer"))).await;
            }
        };
        stream::iter(0..PROGRAMS_PER_EXECUTOR).for_each_concurrent(16, fill).await;
    }

    /// Each program has one checkpoint under way at most, which is repeated until it is stored and read back.
    async fn execute(&self, executor: u64) {
        let store = async |count: u64| {
            let program = executor * PROGRAMS_PER_EXECUTOR + count % PROGRAMS_PER_EXECUTOR;
            let name = layer(program, self.kept + count / PROGRAMS_PER_EXECUTOR);
            let began = Instant::now();
            patiently(|| self.ledgers.write(&name, Bytes::from_static(b"layer"))).await;
            patiently(|| self.ledgers.open(&name)).await;
            report("stored", began);
        };
        let due = stream::iter(0..).then(async |count| {
            sleep(self.pause().mul_f64(2.0 * rand::random::<f64>())).await;
            count
        });
        due.for_each_concurrent(usize::try_from(PROGRAMS_PER_EXECUTOR).ok(), store).await;
    }

    async fn store(&self, store: u64) {
        let collect = async {
            let mut garbage = Garbage::new(Duration::from_secs(6 * 3_600));
            sleep(Duration::from_secs(20).mul_f64(rand::random())).await;
            loop {
                let (began, file) = (Instant::now(), [LedgerId::new(store + 1)]);
                if garbage.find(self.ledgers.catalog(), CLUSTER, &file).await.is_ok() {
                    report("collected", began);
                }
                sleep(Duration::from_secs(20)).await;
            }
        };
        let address = address(store);
        tokio::join!(self.ledgers.keep_repaired(&address, Duration::from_secs(3_600)), collect);
    }

    /// Cleans up after as many programs as store a checkpoint, as far as it can keep up.
    async fn clean_up(&self, executors: u64) {
        let clean_up = async |program: u64| {
            let Ok(listed) = self.ledgers.list(&format!("programs/{program}/")).await else {
                return;
            };
            let surplus = listed.len().saturating_sub(usize::try_from(self.kept).unwrap_or(0));
            let names = Vec::from_iter(listed.into_iter().take(surplus).map(|it| it.name));
            let began = Instant::now();
            if self.ledgers.delete(&names).await.is_ok() {
                names.iter().for_each(|_| report("deleted", began));
            }
        };
        let rounds = stream::iter((0..PROGRAMS_PER_EXECUTOR).cycle()).then(async |place| {
            sleep(self.pause()).await;
            let place = (place + PROGRAMS_PER_EXECUTOR - 2) % PROGRAMS_PER_EXECUTOR;
            stream::iter((0..executors).map(move |it| it * PROGRAMS_PER_EXECUTOR + place))
        });
        rounds.flatten().for_each_concurrent(CLEANUPS_AT_ONCE, clean_up).await;
    }

    fn pause(&self) -> Duration {
        let text = std::fs::read_to_string(&self.pace).unwrap_or_default();
        Duration::from_millis(text.trim().parse().unwrap_or(1_000))
    }
}

/// Writes as often as a leader renews its lease, and as a seal does.
async fn commit(catalog: ZooKeeper) {
    for id in (1..).map(LedgerId::new) {
        let began = Instant::now();
        while catalog.put(id, Bytes::new(), None, &[]).await.is_err() {}
        report("committed", began);
        sleep(Duration::from_millis(250)).await;
    }
}

/// With an executor's pauses.
async fn patiently<T, E, F: Future<Output = Result<T, E>>>(call: impl Fn() -> F) -> T {
    let mut pause = Duration::from_millis(50);
    loop {
        let began = Instant::now();
        match call().await {
            Ok(answer) => return answer,
            Err(_) => report("failed", began),
        }
        sleep(pause).await;
        pause = Duration::from_secs(1).min(pause * 2);
    }
}

fn address(store: u64) -> String {
    format!("store-{store}.example.net:3281")
}

fn layer(program: u64, serial: u64) -> String {
    format!("programs/{program}/layer-00000001-{serial:010}-0001{:012x}", program / 7 * 0x9e37_79b9)
}

fn report(what: &str, began: Instant) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    println!("{:.3} {what} {:.3}", now.as_secs_f64(), began.elapsed().as_secs_f64());
}
