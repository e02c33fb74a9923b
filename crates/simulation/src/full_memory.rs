//! Ten times more sleepers than fit are woken, by requests and by alarms at one instant, beside another app's programs
//! that are in use. The leader may die in the middle.
//!
//! No executor may pass its memory, no program in use may wait, every request is served or refused in time, and
//! every alarm rings.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use driftwood_controller::view::Start;
use driftwood_controller::{App, Command};
use futures::future::{join_all, join4};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::user_address;
use crate::guest::Build;
use crate::operator::Operator;
use crate::overload::start_for_credential;
use crate::world::net::{self, Stream};
use crate::world::{Host, chance, now, sleep, tally, timeout, violate};

pub const EXECUTORS: u8 = 2;
/// As in `lodger.wat`.
pub const GUEST_BYTES: u64 = 1 << 20;
const GUESTS_THAT_FIT: u64 = 8;
const WITH_ALARMS: usize = 80;
const WITH_USERS: usize = 80;
const IN_USE: usize = 2;
/// By then all that nobody uses are asleep.
const SETTLED_AFTER: Duration = Duration::from_secs(25);
/// One full minute, and time for all its alarms.
const LASTS: Duration = Duration::from_secs(120);
const ANSWERED_WITHIN: Duration = Duration::from_secs(5);
/// A move or a capture takes far less.
const IN_USE_WITHIN: Duration = Duration::from_secs(2);

static LODGER: LazyLock<Build> = LazyLock::new(|| Build::of(include_str!("lodger.wat")));

/// The keys of the alarms' calls.
type Calls = Arc<Mutex<BTreeSet<String>>>;

pub async fn play(operator: &Operator) {
    let (cluster, calls) = (&operator.cluster, listen());
    operator.execute(Command::Reserve(LODGER.hash.clone(), Default::default())).await;
    cluster.store(&LODGER).await;
    start_all(operator, "alarms", WITH_ALARMS).await;
    let asked = start_all(operator, "asked", WITH_USERS).await;
    let in_use = start_all(operator, "busy", IN_USE).await;
    // An anchor that has never had a program asks the leader for it.
    let anchor = chance::pick(&cluster.all(Host::Anchor));
    join_all(asked.iter().chain(&in_use).map(|it| send(anchor, it))).await;
    sleep(SETTLED_AFTER).await;
    while fullest(operator) > 0 {
        sleep(Duration::from_secs(1)).await;
    }

    cluster.history().capacity_bytes = GUESTS_THAT_FIT * GUEST_BYTES;
    sleep(Duration::from_secs(2)).await;
    calls.lock().clear();
    let end = now() + LASTS;
    let users = join_all(in_use.iter().map(|it| keep_using(anchor, it, end)));
    let visitors = join_all(asked.iter().map(|it| visit_now_and_then(anchor, it, end)));
    join4(users, visitors, watch_memory(operator, end), perhaps_elect(operator)).await;
    let rung = calls.lock().len();
    if rung < WITH_ALARMS {
        violate(format!("stall: only {rung} of {WITH_ALARMS} alarms have rung"));
    }
}

/// Returns their credentials.
async fn start_all(operator: &Operator, app: &str, count: usize) -> Vec<String> {
    let env = if app == "alarms" { "env = { A = '' }" } else { "" };
    let egress = "egress = [{ to = 'http://outside:88' }]";
    let manifest = format!("name = '{app}'\nmodule = ''\n{env}\n{egress}");
    let manifest = manifest.parse().expect("the manifest is valid");
    operator.execute(Command::Deploy(App { manifest, module: LODGER.hash.clone() })).await;
    let start = |index| {
        let (name, request) = (format!("{app}{index}"), Some(format!("{app}{index}")));
        start_for_credential(operator, Start { app: app.into(), name, request, ..Start::default() })
    };
    join_all((0..count).map(start)).await
}

fn fullest(operator: &Operator) -> u64 {
    let executors = operator.cluster.all(Host::Executor).into_iter();
    executors.map(|it| operator.cluster.workers(it).count()).max().unwrap_or(0)
}

async fn watch_memory(operator: &Operator, end: Duration) {
    while now() < end {
        let guests = fullest(operator);
        if guests > GUESTS_THAT_FIT {
            violate(format!("out of memory: {guests} guests where {GUESTS_THAT_FIT} fit"));
        }
        sleep(Duration::from_millis(20)).await;
    }
}

async fn perhaps_elect(operator: &Operator) {
    if chance::one_in(2) {
        sleep(chance::millis(0..60_000)).await;
        let (cluster, back_at) = (&operator.cluster, now() + chance::millis(1_000..3_000));
        cluster.leaders().into_iter().for_each(|(leader, _)| cluster.kill(leader, back_at));
    }
}

async fn keep_using(anchor: Host, credential: &str, end: Duration) {
    // It is asleep at first, as all are.
    while send(anchor, credential).await != Some(204) {}
    while now() < end {
        let status = timeout(IN_USE_WITHIN, send(anchor, credential)).await.flatten();
        if status != Some(204) {
            violate(format!("stopped in use: a user got {status:?} in {IN_USE_WITHIN:?}"));
        }
        sleep(chance::millis(0..400)).await;
    }
}

/// All come at about the same time in each half minute.
async fn visit_now_and_then(anchor: Host, credential: &str, end: Duration) {
    for round in (1..=4).rev() {
        let at = end - LASTS / 4 * round + chance::millis(2_000..4_000);
        sleep(at.saturating_sub(now())).await;
        match timeout(ANSWERED_WITHIN, send(anchor, credential)).await.flatten() {
            Some(204) => tally("sleepers served"),
            Some(503) => tally("requests refused for memory"),
            status => violate(format!("stall: a sleeper's user got {status:?}")),
        }
    }
}

async fn send(anchor: Host, credential: &str) -> Option<u16> {
    let mut stream = net::connect(&user_address(anchor)).await.ok()?;
    let request =
        format!("GET /{credential}/ HTTP/1.1\r\nHost: anchor\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.ok()?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.ok()?;
    answer.split(' ').nth(1)?.parse().ok()
}

fn listen() -> Calls {
    let (calls, mut listener) = (Calls::default(), net::listen("outside:88"));
    let shared = calls.clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(take_calls(listener.next().await, shared.clone()));
        }
    });
    calls
}

async fn take_calls(mut stream: Stream, calls: Calls) -> std::io::Result<()> {
    let mut request = Vec::with_capacity(512);
    while stream.read_buf(&mut request).await? > 0 {
        if request.ends_with(b"\r\n\r\n") {
            let head = String::from_utf8_lossy(&request).into_owned();
            let key = head.lines().find_map(|line| line.strip_prefix("Idempotency-Key: "));
            calls.lock().extend(key.map(String::from));
            request.clear();
            stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await?;
        }
    }
    Ok(())
}
