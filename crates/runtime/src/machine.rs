//! The boundary of record and replay.
//!
//! A record is keyed by how many host calls the guest had finished when it was admitted. That
//! number depends only on the guest and on earlier records, so it is the same however the run was
//! cut into slices, and wherever it was checkpointed. Live, [`Machine::admit`] is the only way for
//! anything to reach the host; in replay the same records reach it after the same calls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Boot, JournalMode, Offset, Spec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::chunk::{Reader, Seam, Summary, Writer};
use crate::host::{Bundle, Host, Misfit, Seed};
use crate::record::Record;
use crate::{Fault, Input, World, preview1, preview2};

/// A slice ends early once it has this much to journal or to print.
const SLICE_BYTES: usize = 512 << 10;

/// How old a reading of the real clock may be before a guest that asks gets a new one.
const STALE_NS: u64 = 100_000;

/// A smaller difference between the two real clocks is taken for noise.
const WALL_JUMP_NS: u64 = 1_000_000;

/// Replay may compute between two calls for this many times as long as the recording did, plus
/// [`SPIN_GRACE_TICKS`], before it is taken to be spinning.
const SPIN_FACTOR: u64 = 16;
const SPIN_GRACE_TICKS: u64 = 2000;

/// All that a checkpoint holds besides the guest itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    pub host: Host,
    pub preview1: preview1::Descriptors,
    /// Only a component has these, and its checkpoints hold them after all the rest.
    #[serde(skip)]
    pub preview2: Option<Box<preview2::Resources>>,
    calls: u64,
    seam: Seam,
    /// Slices used up since the last call, and the most of those since the last chunk.
    ticks: u64,
    most_ticks: u64,
}

impl State {
    pub fn new(spec: &Spec, bundle: Arc<Bundle>) -> Self {
        let (host, seam) = (Host::new(spec, bundle), Seam::first(&spec.uid));
        let (preview1, preview2) = Default::default();
        Self { host, preview1, preview2, calls: 0, seam, ticks: 0, most_ticks: 0 }
    }

    pub fn calls(&self) -> u64 {
        self.calls
    }
}

/// A host function, as the journal knows it.
#[derive(Clone, Copy)]
pub(crate) struct Import {
    name: &'static str,
    id: u64,
    reads_clock: bool,
}

impl Import {
    pub fn new(name: &'static str, reads_clock: bool) -> Self {
        Self { name, id: xxh3_64(name.as_bytes()), reads_clock }
    }
}

/// What became of an attempt at a host call.
pub(crate) enum Attempt<T> {
    Finished(T),
    /// Nothing happened. Give up the thread, and attempt it again when resumed.
    Paused,
    /// Nothing happened. Save the stack; it will make the call again.
    Unwind,
}

/// Why the guest stopped at a host call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pause {
    Blocked,
    /// It could go on, but the slice or the chunk is over.
    Yielded,
    AwaitingSync,
}

/// What the guest is to do at its next host call, instead of making it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    Pause,
    Unwind,
}

/// Shared by a [`Program`](crate::Program) and its guest's fiber, which take turns.
pub(crate) struct Machine {
    pub state: State,
    pub order: Option<Order>,
    /// Set while the guest is stopped at a host call.
    pub pause: Option<Pause>,
    pub inbox: VecDeque<Input>,
    pub memory_bytes: usize,
    strict: bool,
    last_import: &'static str,
    mode: Mode,
}

enum Mode {
    Replay { reader: Reader, misfit: bool },
    Live(Live),
}

struct Live {
    world: Arc<dyn World>,
    writer: Writer,
    /// The uptime and the call at which the guest's clock was last good enough.
    fresh_at_ns: u64,
    fresh_for_call: Option<u64>,
    /// In strict mode, whether the guest must not run before the journal has synced.
    unsynced: bool,
    /// How far the guest had got when a chunk was last asked for.
    covered_calls: u64,
    covered_console: Offset,
}

impl Machine {
    pub fn new(state: State, spec: &Spec) -> Self {
        Self {
            state,
            order: None,
            pause: None,
            inbox: VecDeque::new(),
            memory_bytes: 0,
            strict: spec.journal == JournalMode::Strict,
            last_import: "start",
            mode: Mode::Replay { reader: Reader::default(), misfit: false },
        }
    }

    /// Journals a record and applies it. All nondeterminism passes through here.
    fn admit(&mut self, record: Record<'_>) -> Result<(), Misfit> {
        let Mode::Live(live) = &mut self.mode else { unreachable!("replay admits nothing new") };
        self.state.host.apply(record)?;
        live.writer.push(self.state.seam, self.state.calls, record);
        live.unsynced |= self.strict;
        Ok(())
    }

    /// Attempts a host call. While `call` is pending it must change nothing that the guest can see.
    pub fn attempt<T>(
        &mut self,
        import: Import,
        call: impl FnOnce(&mut State) -> Poll<T>,
    ) -> Attempt<T> {
        self.last_import = import.name;
        self.pause = match self.order.take() {
            Some(Order::Unwind) => return Attempt::Unwind,
            Some(Order::Pause) => Some(Pause::Yielded),
            None => self.hold(import),
        };
        if self.pause.is_some() {
            return Attempt::Paused;
        }
        self.state.host.wait.begin_attempt();
        let Poll::Ready(result) = call(&mut self.state) else {
            self.block();
            return Attempt::Paused;
        };
        let state = &mut self.state;
        state.host.note(import.id);
        state.host.finish_call();
        state.calls += 1;
        state.most_ticks = state.most_ticks.max(std::mem::take(&mut state.ticks));
        self.apply_due();
        Attempt::Finished(result)
    }

    /// The guest used up a slice without reaching a host call.
    pub fn count_tick(&mut self) {
        self.state.ticks += 1;
    }

    /// Why a call may not be attempted yet.
    fn hold(&mut self, import: Import) -> Option<Pause> {
        let live = match &self.mode {
            Mode::Replay { .. } => return self.is_replayed().then_some(Pause::Yielded),
            Mode::Live(live) => live,
        };
        if live.writer.len().max(self.state.host.console.tapped_bytes()) >= SLICE_BYTES {
            return Some(Pause::Yielded);
        }
        if import.reads_clock && live.fresh_for_call != Some(self.state.calls) {
            self.refresh_clock(false);
        }
        self.take_unsynced().then_some(Pause::AwaitingSync)
    }

    fn block(&mut self) {
        self.pause = Some(Pause::Blocked);
        self.state.host.wait.block();
        if let Mode::Live(live) = &self.mode
            && self.state.host.wait.lacks_start()
        {
            let lag_ns = self.state.host.clock.lag_ns(nanos(live.world.uptime()));
            self.admit_own(Record::Waiting { after_us: lag_ns.div_ceil(1000) });
        }
    }
}

/// Live.
impl Machine {
    pub fn is_live(&self) -> bool {
        matches!(self.mode, Mode::Live(_))
    }

    pub fn go_live(&mut self, world: Arc<dyn World>, stopped_at: Option<Duration>) {
        assert!(!self.is_live(), "an incarnation goes live once");
        let mut seed = Seed::default();
        world.entropy(&mut seed);
        let (uptime_ns, wall_ns) = (nanos(world.uptime()), nanos(world.wall()));
        let elapsed_ns = stopped_at.map_or(0, |at| self.state.host.clock.lag_ns(nanos(at)));
        self.mode = Mode::Live(Live {
            world,
            writer: Writer::default(),
            fresh_at_ns: uptime_ns,
            fresh_for_call: None,
            unsynced: false,
            covered_calls: self.state.calls,
            covered_console: self.state.host.console.end(),
        });
        self.admit_own(Record::Incarnation { elapsed_ns, uptime_ns, wall_ns, seed });
    }

    /// Admits queued inputs, as many as one chunk should hold.
    pub fn admit_inputs(&mut self) {
        while matches!(&self.mode, Mode::Live(live) if live.writer.len() < SLICE_BYTES)
            && let Some(input) = self.inbox.pop_front()
        {
            let streams = &self.state.host.net.streams;
            let record = match &input {
                Input::Frame(id, frame) => {
                    streams.screen(*id, frame).map(|new| new.map(Record::Network))
                }
                Input::Route(route) => Ok(streams.screen_route(*route).map(Record::Network)),
                Input::AnchorLost(anchor) => Ok(streams.screen_loss(*anchor).map(Record::Network)),
                Input::AnchorAway(anchor) => {
                    self.divert_effects(*anchor);
                    continue;
                }
                Input::Stdin { bytes, more } => Ok(Some(Record::Stdin { bytes, more: *more })),
            };
            let admitted =
                record.and_then(|record| record.map_or(Ok(()), |record| self.admit(record)));
            if let (Err(Misfit), Input::Frame(id, _)) = (admitted, &input)
                && let Some(reset) = self.state.host.net.streams.disown(*id)
            {
                tracing::warn!(stream = ?id, "an anchor sent a frame that does not fit its stream");
                self.admit_own(Record::Network(reset));
            }
        }
        // A sync does not age the clock, so it may be older than these, and set a timer early.
        if matches!(&self.mode, Mode::Live(live) if live.unsynced && live.writer.len() > 0) {
            self.refresh_clock(true);
        }
    }

    fn divert_effects(&mut self, anchor: Boot) {
        while let Some(reset) = self.state.host.net.streams.recall_effect(anchor) {
            self.admit_own(Record::Network(reset));
        }
    }

    /// Whether the guest should run. If it was blocked, it wakes to a fresh clock.
    pub fn rouse(&mut self) -> bool {
        if !self.state.host.wait.is_blocked() {
            return true;
        }
        let Mode::Live(live) = &self.mode else { return false };
        // A timer waits for queued input, which may be the very thing that it is timing.
        let due =
            self.inbox.is_empty() && self.wake_at().is_some_and(|at| at <= live.world.uptime());
        let awake = due || self.state.host.is_runnable();
        if awake {
            self.refresh_clock(due);
        }
        awake
    }

    /// The uptime at which the blocked call's timer is due.
    pub fn wake_at(&self) -> Option<Duration> {
        let host = &self.state.host;
        // The clock catches up in whole microseconds.
        host.wait
            .deadline()
            .map(|deadline| Duration::from_nanos(host.clock.uptime_of(deadline) + 999))
    }

    pub fn take_unsynced(&mut self) -> bool {
        let Mode::Live(live) = &mut self.mode else { return false };
        std::mem::take(&mut live.unsynced)
    }

    /// The wait for a sync does not age the clock, or a strict guest would wait at every reading.
    pub fn synced(&mut self) {
        if let Mode::Live(live) = &mut self.mode {
            live.fresh_at_ns = nanos(live.world.uptime());
        }
    }

    pub fn take_chunk(&mut self) -> Option<Vec<u8>> {
        let Mode::Live(live) = &mut self.mode else { return None };
        let State { host, calls, seam, most_ticks, .. } = &mut self.state;
        let printed =
            std::mem::replace(&mut live.covered_console, host.console.end()) != host.console.end();
        let exited = std::mem::replace(&mut live.covered_calls, *calls) != *calls
            && host.exit_code().is_some();
        // Output that is only being said again follows from earlier chunks.
        let spoke = host.net.streams.has_output() && *calls != seam.calls;
        (live.writer.len() > 0 || spoke || printed || exited).then(|| {
            let summary =
                Summary { calls: *calls, ticks: std::mem::take(most_ticks), digest: host.digest() };
            live.writer.finish(seam, summary)
        })
    }

    /// Whether all that has happened is in chunks that the embedder holds.
    pub fn is_covered(&self) -> bool {
        match &self.mode {
            Mode::Live(live) => live.writer.len() == 0 && live.covered_calls == self.state.calls,
            Mode::Replay { .. } => true,
        }
    }

    fn refresh_clock(&mut self, even_if_fresh: bool) {
        let Mode::Live(live) = &mut self.mode else { return };
        live.fresh_for_call = Some(self.state.calls);
        let uptime_ns = nanos(live.world.uptime());
        if !even_if_fresh && uptime_ns.saturating_sub(live.fresh_at_ns) <= STALE_NS {
            return;
        }
        live.fresh_at_ns = uptime_ns;
        let clock = &self.state.host.clock;
        let jump_ns = clock.wall_jump_ns(uptime_ns, nanos(live.world.wall()));
        // Being descheduled between the two readings would look like a jump too.
        let jumped = jump_ns.unsigned_abs() > WALL_JUMP_NS
            && nanos(live.world.uptime()).saturating_sub(uptime_ns) <= STALE_NS;
        self.admit_own(Record::Elapsed { us: clock.lag_ns(uptime_ns) / 1000 });
        if jumped {
            self.admit_own(Record::WallJump { ns: jump_ns });
        }
    }

    fn admit_own(&mut self, record: Record<'_>) {
        self.admit(record).expect("only an anchor's frames can fail to fit");
    }
}

/// Replay.
impl Machine {
    pub fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), Fault> {
        let Mode::Replay { reader, .. } = &mut self.mode else {
            panic!("a live program cannot replay")
        };
        reader.load(&mut self.state.seam, chunk)?;
        self.apply_due();
        Ok(())
    }

    /// Whether the guest has got as far as the chunk can take it.
    pub fn is_replayed(&self) -> bool {
        matches!(&self.mode, Mode::Replay { reader, misfit } if *misfit || self.state.calls >= reader.summary.calls)
    }

    /// Fails if the guest, short of the chunk's end, shows no sign of getting there.
    pub fn check_progress(&self) -> Result<(), Fault> {
        let Mode::Replay { reader, .. } = &self.mode else { return Ok(()) };
        let allowance =
            reader.summary.ticks.saturating_mul(SPIN_FACTOR).saturating_add(SPIN_GRACE_TICKS);
        let (import, ticks) = (self.last_import, self.state.ticks);
        match self.state.host.exit_code() {
            Some(code) => Err(self.fell_short(&format!("exited with code {code}"))),
            None if self.pause == Some(Pause::Blocked) => {
                Err(self.fell_short(&format!("blocked in `{import}`")))
            }
            None if ticks > allowance => {
                Err(self.fell_short(&format!("spun for {ticks} slices after `{import}`")))
            }
            None => Ok(()),
        }
    }

    /// The guest did `what` instead of making the calls that the chunk still has.
    pub fn fell_short(&self, what: &str) -> Fault {
        self.diverged(format!("calls up to {}", self.state.seam.calls), format!("the guest {what}"))
    }

    /// Checks that the chunk led where it did the first time.
    pub fn finish_chunk(&mut self) -> Result<(), Fault> {
        self.state.host.net.streams.discard_output();
        self.state.most_ticks = 0;
        let Mode::Replay { reader, misfit } = &self.mode else { return Ok(()) };
        let (expected, actual) = (reader.summary, self.state.host.digest());
        if *misfit || !reader.is_exhausted() || self.state.calls != expected.calls {
            let expected = format!("every record up to call {} to find its place", expected.calls);
            return Err(
                self.diverged(expected, format!("one did not, after `{}`", self.last_import))
            );
        }
        if actual != expected.digest && !Safeguard::DivergenceCheck.is_disabled() {
            let actual = format!("calls and output up to `{}` give {actual:08x}", self.last_import);
            return Err(self.diverged(format!("digest {:08x}", expected.digest), actual));
        }
        Ok(())
    }

    pub fn diverged(&self, expected: String, actual: String) -> Fault {
        Fault::Diverged { call: self.state.calls, expected, actual }
    }

    fn apply_due(&mut self) {
        let Mode::Replay { reader, misfit } = &mut self.mode else { return };
        while let Some(record) = reader.poll_due(self.state.calls) {
            *misfit |= self.state.host.apply(record).is_err();
        }
    }
}

fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}
