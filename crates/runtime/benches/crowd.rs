//! An experiment: what an event costs when 133 harnesses take turns on one core, under several settings.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/guests.rs"]
mod guests;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/rig.rs"]
mod rig;

use std::time::Duration;

use driftwood_protocol::{Spec, StreamId};
use driftwood_runtime::{Engine, Files, prepare};
use rustix::time::{ClockId, clock_gettime};

use crate::rig::{ANCHOR, Rig, Sky, egress, spec};

const EVENT_GAP: Duration = Duration::from_millis(5);

fn main() {
    let wasm = guests::go(&["build", "-C", "../../../lab/harness"], ".");
    let variants = std::env::var("VARIANTS").unwrap();
    let mut crowds = Vec::new();
    for variant in variants.split(' ') {
        // SAFETY: no other thread reads the environment.
        variant.split(',').for_each(|knob| unsafe { std::env::set_var(format!("DW_{knob}"), "1") });
        let (engine, began) = (Engine::new(), std::time::Instant::now());
        let artifact = engine.compile(&prepare(&wasm, &Files::default()).unwrap()).unwrap();
        println!("{variant}: {} bytes in {:?}", artifact.len(), began.elapsed());
        let path = format!("{}/artifact-{variant}", env!("CARGO_TARGET_TMPDIR"));
        std::fs::write(&path, &artifact).unwrap();
        let code = engine.load_file(path.as_ref()).unwrap();
        let code = if variant.contains("SMALL") { engine.load(&artifact).unwrap() } else { code };
        let count = if variant.contains("ONE") { 1 } else { 133 };
        crowds.push((variant, (0..count).map(|_| start(&code)).collect::<Vec<_>>(), Vec::new()));
        // SAFETY: as above.
        variant.split(',').for_each(|knob| unsafe { std::env::remove_var(format!("DW_{knob}")) });
    }
    for _ in 0..60 {
        for (_, rigs, times) in &mut crowds {
            let mut started = cpu_time();
            for event in 0..133 * 10 {
                if event == 133 * 2 {
                    started = cpu_time();
                }
                let count = rigs.len();
                let (rig, user) = &mut rigs[event % count];
                stream(rig, egress(ANCHOR, 1), r#"{"id":"chatcmpl-0123456789abcdef","object":"chat.completion.chunk","created":1798761600,"model":"lab","choices":[{"index":0,"delta":{"content":"another step"},"finish_reason":null}]}"#);
                let heard = &mut rig.peer(*user).receiver;
                assert!(!heard.unread().is_empty(), "an event was not relayed");
                heard.consume(heard.unread().len());
                rig.chunks.clear();
            }
            times.push((cpu_time() - started).as_secs_f64() * 1e6 / 133.0 / 8.0);
        }
    }
    let median = |mut values: Vec<f64>| {
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    };
    for (variant, _, times) in &crowds {
        let ratios = times.iter().zip(&crowds[0].2).map(|(ours, base)| ours / base).collect();
        println!("{variant:24} {:.1} us, {:.3}", median(times.clone()), median(ratios));
    }
}

fn start(code: &driftwood_runtime::Code) -> (Rig, StreamId) {
    let env = [("HARNESS", "0"), ("HEAP_KB", "2048"), ("CHURN_KB", "64"), ("MODEL_URL", "http://model")];
    let env = env.map(|(name, value)| (name.into(), value.into())).into();
    let mut rig = Rig::new(code, Spec { env, ..spec() }, Sky::flowing());
    let user = rig.connect_user();
    rig.peer(user).sender.write(
        b"GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
          Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
    );
    rig.settle();
    say(&mut rig, user, r#"{"n":0,"body":{"join":{}}}"#);
    say(&mut rig, user, r#"{"n":1,"body":{"ask":{"turn":1,"prompt_bytes":32768}}}"#);
    rig.peer(egress(ANCHOR, 1)).read();
    rig.peer(egress(ANCHOR, 1)).sender.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
    (rig, user)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn stream(rig: &mut Rig, model: StreamId, data: &str) -> usize {
    let event = format!("data: {data}\n\n");
    rig.sky.pass(EVENT_GAP);
    rig.peer(model).sender.write(format!("{:x}\r\n{event}\r\n", event.len()).as_bytes());
    rig.settle();
    event.len()
}

/// Sends a short text message, masked with zeros.
fn say(rig: &mut Rig, user: StreamId, text: &str) {
    let head = [0x81, 0x80 | u8::try_from(text.len()).unwrap(), 0, 0, 0, 0];
    rig.peer(user).sender.write(&[&head, text.as_bytes()].concat());
    rig.settle();
}
