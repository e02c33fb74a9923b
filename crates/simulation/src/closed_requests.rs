//! Requests that a program writes and closes must arrive once and in order, whatever befalls their anchors.
//!
//! ```text
//!   parent ──────────────────────────▶ outside:84     each number under one key, in order
//!      └─ retry = "never" ─▶ child ──▶ outside:85     the same, so the child had each once
//! ```

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use driftwood_controller::view::{RefusalKind, Start};
use driftwood_controller::{App, Command, Handle};
use driftwood_protocol::control::Outcome;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::faults::Fault;
use crate::guest::Build;
use crate::history::STALL_MAX;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::world::net::{self, Stream};
use crate::world::{Host, chance, now, sleep, tally, violate};

/// As in `notifier.wat`, where they take ten seconds.
const REQUESTS: usize = 100;
/// Each can cost a request one of its eight attempts.
const FAULTS: usize = 5;

static NOTIFIER: LazyLock<Build> = LazyLock::new(|| Build::of(include_str!("notifier.wat")));

const PARENT: &str = "name = 'parent'
    egress = [{ to = 'http://outside:84' }, { to = 'http://child.app.driftwood', retry = 'never' }]";
const CHILD: &str = "name = 'child'
    args = ['child']
    egress = [{ to = 'http://outside:85' }]";

/// The key under which each number has come.
type Keys = Arc<Mutex<Vec<String>>>;

pub async fn play(operator: &Operator, is_stopped: bool) {
    let servers = ["outside:84", "outside:85"].map(|address| (address, listen(address)));
    operator.execute(Command::Reserve(NOTIFIER.hash.clone(), Default::default())).await;
    operator.cluster.store(&NOTIFIER).await;
    for manifest in [PARENT, CHILD] {
        let manifest = format!("module = ''\n{manifest}").parse().expect("the manifest is valid");
        operator.execute(Command::Deploy(App { manifest, module: NOTIFIER.hash.clone() })).await;
    }
    let (app, name, request) = ("parent".into(), "parent".into(), Some("1".into()));
    operator.execute(Command::Start(Start { app, name, request, ..Start::default() })).await;

    let over_at = match is_stopped {
        true => stop_in_an_outage(operator).await,
        false => strike(operator).await,
    };
    let deadline = over_at + 2 * STALL_MAX;
    for (address, keys) in servers {
        while keys.lock().len() < REQUESTS && now() < deadline {
            sleep(Duration::from_millis(500)).await;
        }
        let count = keys.lock().len();
        if count < REQUESTS {
            return violate(format!("lost request: {address} has had {count} of {REQUESTS}"));
        }
    }
    let outcome = operator.retry("see the parent exit", async |leader: Handle| {
        let outcome = leader.inspect("parent").await?.program.outcome;
        outcome.ok_or(RefusalKind::Pending.because("it runs"))
    });
    match outcome.await {
        Outcome::Exited(0) => tally("closed requests all delivered"),
        other => violate(format!("the parent has ended as {other:?}")),
    }
}

/// The guest has closed all its requests by the time of the stop. Returns when the outage ends.
async fn stop_in_an_outage(operator: &Operator) -> Duration {
    sleep(chance::millis(2_000..5_000)).await;
    let length = chance::millis(40_000..70_000);
    let (over_at, mut nemesis) = (now() + length, Nemesis::new(operator.cluster.clone()));
    for bookie in operator.cluster.all(Host::Bookie) {
        nemesis.inject(Fault::Pause, bookie, length);
    }
    sleep(Duration::from_secs(15)).await;
    operator.attempt(Command::Stop("parent".into())).await;
    over_at
}

/// Returns when the last fault ends.
async fn strike(operator: &Operator) -> Duration {
    use Fault::{Isolate, Kill, Pause, PowerCut, ResetConnections, Terminate};
    let (cluster, mut over_at) = (&operator.cluster, now());
    let mut nemesis = Nemesis::new(cluster.clone());
    for _ in 0..FAULTS {
        sleep(chance::millis(0..4_000)).await;
        let (anchor, length) = (chance::pick(&cluster.all(Host::Anchor)), chance::millis(0..8_000));
        over_at = over_at.max(now() + length);
        match chance::within(0..8) {
            0 => cluster.replace_anchor(anchor),
            1 => nemesis.inject(Kill, chance::pick(&cluster.all(Host::Executor)), length),
            2 => nemesis.inject(Kill, chance::pick(&cluster.all(Host::Controller)), length),
            _ => {
                let fault = [Kill, PowerCut, PowerCut, Pause, Terminate, Isolate, ResetConnections];
                nemesis.inject(chance::pick(&fault), anchor, length);
            }
        }
    }
    over_at
}

fn listen(address: &'static str) -> Keys {
    let (keys, mut listener) = (Keys::default(), net::listen(address));
    let shared = keys.clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(converse(address, listener.next().await, shared.clone()));
        }
    });
    keys
}

async fn converse(address: &str, mut stream: Stream, keys: Keys) -> std::io::Result<()> {
    let mut request = Vec::with_capacity(512);
    while stream.read_buf(&mut request).await? > 0 {
        let [.., high, low, b'$'] = request[..] else { continue };
        let number = usize::from(high & 31) << 5 | usize::from(low & 31);
        let head = String::from_utf8_lossy(&request);
        let key = head.lines().find_map(|line| line.strip_prefix("Idempotency-Key: "));
        check(address, number, key.unwrap_or_default(), &mut keys.lock());
        request.clear();
        // Some answers come long after the anchor has given its receipt.
        sleep(chance::millis(0..chance::pick(&[20, 20, 3_000]))).await;
        stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await?;
    }
    Ok(())
}

fn check(address: &str, number: usize, key: &str, keys: &mut Vec<String>) {
    match keys.get(number) {
        Some(first) if first == key => tally("closed requests sent again"),
        Some(_) => violate(format!("repeated effect: {address} got {number} under two keys")),
        None if number == keys.len() => keys.push(key.to_owned()),
        None => violate(format!("lost request: {address} got {number} before {}", keys.len())),
    }
}
