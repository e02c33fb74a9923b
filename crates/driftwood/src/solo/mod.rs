//! One program in this process, with no cluster: an anchor of its own, and a file for a journal.
//!
//! Nothing here outlives the process, so output is not gated.

mod anchor;
pub mod compile;
pub mod recording;

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use driftwood_runtime::{Channel, Engine, Input, Program, Step, World};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

pub use self::anchor::OwnAnchor;
use self::recording::RecordingWriter;

const TICK: Duration = Duration::from_millis(5);
/// How long a program that has exited waits for its anchor to confirm its last output, which the
/// anchor goes on delivering afterwards.
const LINGER: Duration = Duration::from_secs(10);
const STDIN_BYTES: usize = 64 << 10;

/// An engine whose slices end by themselves, for the rest of the process's life.
pub fn engine() -> Engine {
    let engine = Engine::new();
    let ticked = engine.clone();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(TICK);
            ticked.tick();
        }
    });
    engine
}

/// Copies what the program has printed to this process's own two streams.
pub fn print_console(program: &mut Program) -> anyhow::Result<()> {
    for (channel, bytes) in program.take_console() {
        match channel {
            Channel::Stdout => pass_on(&bytes, io::stdout()),
            Channel::Stderr => pass_on(&bytes, io::stderr()),
        }
        .context("cannot pass on the program's output")?;
    }
    Ok(())
}

/// A file or a pipe gets the very bytes, which need not be text.
fn pass_on(bytes: &[u8], mut stream: impl Write + io::IsTerminal) -> io::Result<()> {
    match stream.is_terminal() {
        true => stream.write_all(&crate::terminal::without_controls(bytes))?,
        false => stream.write_all(bytes)?,
    }
    stream.flush()
}

/// Lets a replayed program go on, with no input and its network output discarded, until it has to
/// wait.
pub fn run_on(program: &mut Program, limit: Duration) -> anyhow::Result<()> {
    let started = Instant::now();
    program.go_live(Arc::new(ThisMachine { started }), None);
    while started.elapsed() < limit {
        let step = program.run();
        program.take_chunk();
        print_console(program)?;
        if !matches!(step?, Step::Yielded | Step::AwaitingSync) {
            break;
        }
    }
    Ok(())
}

/// Runs a new program to its end, and returns its exit code.
pub async fn run(
    mut program: Program,
    anchor: &mut OwnAnchor,
    mut writer: Option<RecordingWriter>,
) -> anyhow::Result<i32> {
    let (started, mut stdin) = (Instant::now(), Stdin::new());
    let mut leave_at = None;
    program.tap_console();
    program.go_live(Arc::new(ThisMachine { started }), None);
    program.deliver(Input::Stdin { bytes: [][..].into(), more: true });
    anchor.attach(&mut program).await?;
    loop {
        let step = program.run();
        if let (Some(chunk), Some(writer)) = (program.take_chunk(), &mut writer) {
            writer.append(&chunk)?;
        }
        print_console(&mut program)?;
        anchor.send_output(&mut program).await?;
        let demands = program.take_demands();
        if demands.users {
            anchor.announce();
        }
        if demands.stdin {
            stdin.ask();
        }

        let until = match step? {
            Step::Blocked { until } => until.map(|uptime| started + uptime),
            Step::Exited(code) => {
                let leave_at = *leave_at.get_or_insert_with(|| Instant::now() + LINGER);
                if program.is_drained() || leave_at <= Instant::now() {
                    return Ok(code);
                }
                Some(leave_at)
            }
            Step::Yielded | Step::AwaitingSync => Some(started),
        };
        tokio::select! {
            biased;
            delivered = anchor.deliver_input(&mut program) => delivered?,
            Some(input) = stdin.next() => program.deliver(input),
            () = pause_until(until) => {}
        }
    }
}

/// Yields to the anchor's task even if `until` has passed.
async fn pause_until(until: Option<Instant>) {
    match until {
        Some(until) if until <= Instant::now() => tokio::task::yield_now().await,
        Some(until) => sleep_until(until).await,
        None => std::future::pending().await,
    }
}

struct ThisMachine {
    started: Instant,
}

impl World for ThisMachine {
    fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    fn wall(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn entropy(&self, out: &mut [u8]) {
        rand::fill(out);
    }
}

/// Read only when the program asks, so that one which never does leaves the input to its shell.
struct Stdin {
    asks: std::sync::mpsc::Sender<()>,
    answers: mpsc::Receiver<Input>,
    asked: bool,
}

impl Stdin {
    fn new() -> Self {
        let ((asks, asked), (answer, answers)) = (std::sync::mpsc::channel(), mpsc::channel(1));
        std::thread::spawn(move || {
            for () in asked {
                let mut bytes = vec![0; STDIN_BYTES];
                let count = io::stdin().read(&mut bytes).unwrap_or(0);
                bytes.truncate(count);
                _ = answer.blocking_send(Input::Stdin { bytes: bytes.into(), more: count > 0 });
            }
        });
        Self { asks, answers, asked: false }
    }

    fn ask(&mut self) {
        if !std::mem::replace(&mut self.asked, true) {
            _ = self.asks.send(());
        }
    }

    async fn next(&mut self) -> Option<Input> {
        self.answers.recv().await.inspect(|_| self.asked = false)
    }
}
