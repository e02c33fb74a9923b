//! More turns than the executors have room for, together with faults.
//!
//! The usual users check that a message which has waited is echoed once and in order. Webhooks check the rest:
//!
//! ```text
//!   senders ── numbered requests ──▶ hooks ──▶ outside:86     a refused number never, an answered one once
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use driftwood_controller::view::{Quota, RefusalKind, Start};
use driftwood_controller::{App, Command, Handle};
use futures::future::{join_all, join3};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::user_address;
use crate::guest::Build;
use crate::history::STALL_MAX;
use crate::operator::Operator;
use crate::world::net::{self, Stream};
use crate::world::{Host, chance, now, sleep, tally, timeout, violate};

/// From the start of a run.
pub const LASTS: Duration = Duration::from_secs(25);
const PROGRAMS: usize = 12;
const HOOKS: usize = 45;
/// A request's body has ten bits for its number.
const NUMBERS: usize = 1 << 10;

/// The child of `notifier.wat`, with a server of its own.
static HOOK: LazyLock<Build> =
    LazyLock::new(|| Build::of(&include_str!("notifier.wat").replace("outside:85", "outside:86")));

#[derive(Default)]
struct Record {
    sent: usize,
    refused: BTreeSet<usize>,
    answered: BTreeSet<usize>,
    /// The key under which each number has been passed on.
    keys: BTreeMap<usize, String>,
}

type Shared = Arc<Mutex<Record>>;

/// Starts more of the usual programs, with their users.
pub async fn crowd(operator: &Operator) {
    join_all((0..PROGRAMS).map(|index| operator.clone().start(format!("crowd{index}")))).await;
}

pub async fn play_requests(operator: &Operator) {
    let record = listen();
    operator.execute(Command::Reserve(HOOK.hash.clone(), Default::default())).await;
    operator.cluster.store(&HOOK).await;
    let manifest =
        "name = 'hook'\nmodule = ''\nargs = ['child']\negress = [{ to = 'http://outside:86' }]";
    let manifest = manifest.parse().expect("the manifest is valid");
    operator.execute(Command::Deploy(App { manifest, module: HOOK.hash.clone() })).await;
    let credentials = join_all((0..HOOKS).map(|index| start_hook(operator, index))).await;
    let senders = join_all(credentials.iter().map(|it| keep_sending(operator, it, &record)));
    join3(senders, crate::closed_requests::play(operator, false), change_quotas(operator)).await;

    let deadline = now() + 2 * STALL_MAX;
    let is_missing = |it: &Record| it.answered.iter().any(|number| !it.keys.contains_key(number));
    while is_missing(&record.lock()) {
        if now() > deadline {
            return violate("lost request: a webhook was answered, and its call never came");
        }
        sleep(Duration::from_millis(500)).await;
    }
    // A refused request that was only held somewhere would be let in by now.
    sleep(STALL_MAX).await;
    let Record { refused, keys, .. } = &*record.lock();
    if let Some(number) = refused.iter().find(|it| keys.contains_key(it)) {
        violate(format!("false refusal: request {number} got a 503, and reached its program"));
    }
}

/// In half of the runs, the hooks' quota of turns keeps changing. The parent and its child go on under one of 0.
async fn change_quotas(operator: &Operator) {
    let set = |app: &str, turns| Command::SetQuota(app.into(), Quota { turns, ..Quota::default() });
    if chance::one_in(2) {
        return;
    }
    for app in ["parent", "child"] {
        operator.execute(set(app, Some(0))).await;
    }
    while now() < LASTS {
        operator.execute(set("hook", chance::pick(&[Some(0), Some(1), Some(3), None]))).await;
        tally("quotas of turns changed");
        sleep(chance::millis(0..6_000)).await;
    }
    operator.execute(set("hook", None)).await;
}

async fn start_hook(operator: &Operator, index: usize) -> String {
    let (name, request) = (format!("hook{index}"), Some(format!("hook{index}")));
    let start = Start { app: "hook".into(), name, request, ..Start::default() };
    start_for_credential(operator, start).await
}

pub async fn start_for_credential(operator: &Operator, start: Start) -> String {
    let name = start.name.clone();
    operator.execute(Command::Start(start)).await;
    let find = async |leader: Handle| {
        let url = leader.inspect(&name).await?.program.urls.pop_first();
        url.ok_or(RefusalKind::Pending.because("it has none"))
    };
    let (_, url) = operator.retry("find a program's URL", find).await;
    url.split('/').nth(3).expect("a URL has a credential").to_owned()
}

async fn keep_sending(operator: &Operator, credential: &str, record: &Shared) {
    while now() < LASTS && record.lock().sent < NUMBERS {
        let number = {
            let sent = &mut record.lock().sent;
            std::mem::replace(sent, *sent + 1)
        };
        let anchor = chance::pick(&operator.cluster.all(Host::Anchor));
        let patience = if chance::one_in(5) { chance::millis(0..2_000) } else { STALL_MAX };
        match timeout(patience, send(anchor, credential, number)).await.flatten() {
            Some(answer) if answer.contains("no room for another turn") => {
                if !answer.starts_with("HTTP/1.1 503") || !answer.contains("Retry-After: 1") {
                    violate(format!("a refusal says {answer:?}"));
                }
                record.lock().refused.insert(number);
                tally("requests refused");
            }
            Some(answer) if answer.starts_with("HTTP/1.1 204") => {
                record.lock().answered.insert(number);
                tally("webhooks answered");
            }
            _ => {}
        }
        sleep(chance::millis(0..1_000)).await;
    }
}

async fn send(anchor: Host, credential: &str, number: usize) -> Option<String> {
    let mut stream = net::connect(&user_address(anchor)).await.ok()?;
    let [high, low] =
        [number >> 5, number & 31].map(|bits| char::from(64 + u8::try_from(bits).unwrap_or(0)));
    let head = "HTTP/1.1\r\nHost: anchor\r\nConnection: close\r\nContent-Length: 3";
    stream
        .write_all(format!("POST /{credential}/ {head}\r\n\r\n{high}{low}$").as_bytes())
        .await
        .ok()?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.ok().map(|_| answer)
}

fn listen() -> Shared {
    let (record, mut listener) = (Shared::default(), net::listen("outside:86"));
    let shared = record.clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(converse(listener.next().await, shared.clone()));
        }
    });
    record
}

async fn converse(mut stream: Stream, record: Shared) -> std::io::Result<()> {
    let mut request = Vec::with_capacity(512);
    while stream.read_buf(&mut request).await? > 0 {
        let [.., high, low, b'$'] = request[..] else { continue };
        let number = usize::from(high & 31) << 5 | usize::from(low & 31);
        let head = String::from_utf8_lossy(&request);
        let key = head
            .lines()
            .find_map(|line| line.strip_prefix("Idempotency-Key: "))
            .unwrap_or_default();
        if record.lock().keys.entry(number).or_insert_with(|| key.to_owned()) != key {
            violate(format!("repeated request: a hook passed {number} on under two keys"));
        }
        request.clear();
        stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await?;
    }
    Ok(())
}
