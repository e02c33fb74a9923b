//! What a streamed event costs live, in the journal and in replay.
//!
//! The lab's harness, with a 100 MB heap, relays a model's answers to a WebSocket user. Events are
//! 5 ms apart in virtual time, so that nothing waits. Times are this thread's CPU time.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/guests.rs"]
mod guests;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/rig.rs"]
mod rig;

use std::time::Duration;

use driftwood_protocol::stream::Ending;
use driftwood_protocol::{Spec, StreamId};
use driftwood_runtime::{Files, Program};
use rand::seq::IndexedRandom;
use rustix::time::{ClockId, clock_gettime};

use crate::rig::{ANCHOR, FakeWorld, Rig, egress, spec};

const TURNS: u32 = 60;
const EVENTS_PER_TURN: u32 = 1000;
const EVENTS: u32 = TURNS * EVENTS_PER_TURN;
const EVENT_GAP: Duration = Duration::from_millis(5);
/// About one millisecond of an executor's log at full load.
const CHUNKS_PER_BATCH: usize = 27;

fn main() {
    let wasm = guests::go("../../../lab/harness");
    let code = guests::load("harness", &wasm, &Files::default());
    let env = [
        ("HARNESS", "0"),
        ("HEAP_KB", "102400"),
        ("CHURN_KB", "64"),
        ("MODEL_URL", "http://model"),
    ];
    let env = env.map(|(name, value)| (name.into(), value.into())).into();
    let mut rig = Rig::new(&code, Spec { env, ..spec() }, FakeWorld::running());
    let user = rig.connect_user();
    rig.peer(user).sender.write(
        b"GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
          Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
    );
    rig.run_until_idle();
    send_text(&mut rig, user, r#"{"n":0,"body":{"join":{}}}"#);
    assert!(rig.checkpoint());
    let (first_chunk, first_call) = (rig.chunks.len(), rig.program.calls());

    let started = cpu_time();
    let event_bytes: usize = (1..=TURNS).map(|turn| take_turn(&mut rig, user, turn)).sum();
    let live = cpu_time() - started;
    assert_eq!(String::from_utf8_lossy(&rig.stderr), "");

    let chunks = &rig.chunks[first_chunk..];
    let mut replica = Program::restore(&code, &rig.spec, rig.image()).unwrap();
    let started = cpu_time();
    chunks.iter().for_each(|chunk| replica.replay(chunk).unwrap());
    let replay = cpu_time() - started;

    let batches = chunks
        .chunks(CHUNKS_PER_BATCH)
        .map(|batch| zstd::bulk::compress(&batch.concat(), 1).unwrap().len());
    let each = |total: usize| total as f64 / f64::from(EVENTS);
    println!("per event, over {EVENTS}:");
    println!("  host calls     {:.1}", (replica.calls() - first_call) as f64 / f64::from(EVENTS));
    println!("  chunks         {:.2}", each(chunks.len()));
    println!("  event bytes    {:.1}", each(event_bytes));
    println!(
        "  journal bytes  {:.1}, compressed {:.1}",
        each(chunks.concat().len()),
        each(batches.sum())
    );
    println!("  live           {:.1?}, the fake peers included", live / EVENTS);
    println!(
        "  replay         {:.1?}, {:.0} times faster than life",
        replay / EVENTS,
        (EVENT_GAP * EVENTS).div_duration_f64(replay)
    );
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Returns how many bytes of events the model sent.
fn take_turn(rig: &mut Rig, user: StreamId, turn: u32) -> usize {
    send_text(
        rig,
        user,
        &format!(r#"{{"n":{turn},"body":{{"ask":{{"turn":{turn},"prompt_bytes":32768}}}}}}"#),
    );
    let model = egress(ANCHOR, turn.into());
    rig.peer(model).read();
    rig.peer(model).sender.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
    let words =
        ["the", "plan", "needs", "another", "step", "before", "calling", "search", "with", "these"];
    let mut bytes = 0;
    for _ in 0..EVENTS_PER_TURN {
        let text = [(); 3].map(|()| *words.choose(&mut rand::rng()).unwrap()).join(" ");
        let head = format!(
            r#""id":"chatcmpl-{turn:08}","object":"chat.completion.chunk","created":1800000000"#
        );
        let choice =
            format!(r#"{{"index":0,"delta":{{"content":"{text}"}},"finish_reason":null}}"#);
        bytes += stream(rig, model, &format!(r#"{{{head},"model":"lab","choices":[{choice}]}}"#));
        let received = &mut rig.peer(user).receiver;
        assert!(!received.unread().is_empty(), "an event was not relayed");
        received.consume(received.unread().len());
    }
    stream(rig, model, "[DONE]");
    rig.peer(model).sender.write(b"0\r\n\r\n");
    rig.peer(model).sender.end(Ending::Clean);
    rig.run_until_idle();
    rig.peers.remove(&model);
    bytes
}

fn stream(rig: &mut Rig, model: StreamId, data: &str) -> usize {
    let event = format!("data: {data}\n\n");
    rig.world.advance(EVENT_GAP);
    rig.peer(model).sender.write(format!("{:x}\r\n{event}\r\n", event.len()).as_bytes());
    rig.run_until_idle();
    event.len()
}

/// Sends a short text message, masked with zeros.
fn send_text(rig: &mut Rig, user: StreamId, text: &str) {
    let head = [0x81, 0x80 | u8::try_from(text.len()).unwrap(), 0, 0, 0, 0];
    rig.peer(user).sender.write(&[&head, text.as_bytes()].concat());
    rig.run_until_idle();
}
