//! Users speak to programs of an app whose alarms are far more than the executors have room for.
//!
//! No speaker may be kept waiting, however it pauses. Alarms ring late, and all of them ring again afterwards.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use driftwood_controller::view::Start;
use driftwood_controller::{App, Command};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::user_address;
use crate::guest::Build;
use crate::history::STALL_MAX;
use crate::operator::Operator;
use crate::overload::{LASTS, start_for_credential};
use crate::world::net::{self, Stream};
use crate::world::{Host, chance, now, sleep, tally, timeout, violate};

const SPEAKERS: usize = 4;
const ALARMS: usize = 30;
const PIECE: &[u8] = b"\x82\x81\0\0\0\0a";
const PIECE_EVERY: Duration = Duration::from_millis(40);
/// It allows for a wake, and for the slowest of the simulation's disks.
const ANSWERED_WITHIN: Duration = Duration::from_secs(3);

static LISTENER: LazyLock<Build> = LazyLock::new(|| Build::of(include_str!("listener.wat")));

/// When each program's alarm last rang, by the uid in its effects' keys.
type Rings = Arc<Mutex<BTreeMap<String, Duration>>>;

pub async fn play(operator: &Operator) {
    let rings = listen();
    operator.cluster.synchronise_wall_clocks();
    operator.execute(Command::Reserve(LISTENER.hash.clone(), Default::default())).await;
    operator.cluster.store(&LISTENER).await;
    let manifest = "name = 'voice'\nmodule = ''\negress = [{ to = 'http://outside:87' }]";
    let manifest = manifest.parse().expect("the manifest is valid");
    operator.execute(Command::Deploy(App { manifest, module: LISTENER.hash.clone() })).await;
    let start = |name: String, env: &[(&str, &str)]| {
        let env = env.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        let request = Some(name.clone());
        start_for_credential(
            operator,
            Start { app: "voice".into(), name, request, env, ..Start::default() },
        )
    };
    let calls = (0..SPEAKERS)
        .map(async |index| call(operator, &start(format!("speaker{index}"), &[]).await).await);
    let calls = join_all(calls).await;
    join_all((0..ALARMS).map(|index| start(format!("alarm{index}"), &[("ALARM", "1")]))).await;
    join_all(calls.into_iter().map(speak)).await;

    let (calm_at, deadline) = (now(), now() + STALL_MAX);
    while rings.lock().values().filter(|at| **at > calm_at).count() < ALARMS {
        if now() > deadline {
            return violate("silent alarm: it has not rung since the overload");
        }
        sleep(Duration::from_millis(500)).await;
    }
}

async fn call(operator: &Operator, credential: &str) -> Stream {
    loop {
        match upgrade(chance::pick(&operator.cluster.all(Host::Anchor)), credential).await {
            Ok((stream, head)) if head.starts_with("HTTP/1.1 101") => return stream,
            refusal => tracing::info!(refusal = ?refusal.map(|(_, head)| head), "no call"),
        }
        sleep(Duration::from_millis(500)).await;
    }
}

async fn upgrade(anchor: Host, credential: &str) -> std::io::Result<(Stream, String)> {
    let (mut stream, mut head) = (net::connect(&user_address(anchor)).await?, String::new());
    let headers = "Host: anchor\r\nConnection: Upgrade\r\nUpgrade: websocket";
    stream
        .write_all(format!("GET /{credential}/ HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())
        .await?;
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await?.into());
    }
    Ok((stream, head))
}

/// Each sentence goes on until the program has answered, and for a little longer.
async fn speak(mut stream: Stream) {
    while now() < LASTS {
        let (began, mut answers) = (now(), 0);
        while answers < 10 {
            _ = stream.write_all(PIECE).await;
            let (next_at, mut read) = (now() + PIECE_EVERY, [0; 64]);
            answers += usize::from(matches!(
                timeout(PIECE_EVERY, stream.read(&mut read)).await,
                Some(Ok(1..))
            ));
            sleep(next_at.saturating_sub(now())).await;
            if answers == 0 && now() > began + ANSWERED_WITHIN {
                return violate("stall: a user has spoken for seconds, and has not been heard");
            }
        }
        tally("sentences heard");
        let pause = chance::millis(200..3_000);
        timeout(pause, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}

fn listen() -> Rings {
    let (rings, mut listener) = (Rings::default(), net::listen("outside:87"));
    let shared = rings.clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(converse(listener.next().await, shared.clone()));
        }
    });
    rings
}

async fn converse(mut stream: Stream, rings: Rings) -> std::io::Result<()> {
    let mut request = Vec::with_capacity(512);
    while stream.read_buf(&mut request).await? > 0 {
        let head = String::from_utf8_lossy(&request);
        let key = head.lines().find_map(|line| line.strip_prefix("Idempotency-Key: "));
        let Some((uid, _)) =
            key.filter(|_| head.ends_with("\r\n\r\n")).and_then(|it| it.split_once('-'))
        else {
            continue;
        };
        if rings
            .lock()
            .insert(uid.to_owned(), now())
            .is_some_and(|last| now() > last + 2 * ANSWERED_WITHIN)
        {
            tally("alarms that waited for a turn");
        }
        request.clear();
        sleep(chance::millis(300..900)).await;
        stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await?;
    }
    Ok(())
}
