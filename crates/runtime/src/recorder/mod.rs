//! The boundary of record and replay.
//!
//! A record is keyed by how many host calls the guest had finished when it was admitted. That
//! number depends only on the guest and on earlier records, so it is the same however the run was
//! cut into slices, and wherever it was checkpointed. Live, [`Recorder::admit`] is the only way for
//! anything to reach the host; in replay the same records reach it after the same calls.

mod burst;
mod flood;
mod live;
mod lookout;
mod notes;
mod own_host;
mod partial_files;
mod question;
mod replay;
mod skimming;
mod stint;
mod turns;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use driftwood_protocol::fork::Cut;
use driftwood_protocol::{FormatLevel, JournalMode, Spec, StreamId};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::lookout::Lookout;
pub use self::notes::notes_in;
pub(crate) use self::own_host::{ALARMS_BYTES_MAX, Ringing, next_time};
pub use self::skimming::{firings_in, skim};
use crate::chunk::{Boundary, Reader, Writer};
use crate::format::{Malformed, convert, require, stored};
use crate::host::{Bundle, Host, InvalidArrival};
use crate::record::Record;
use crate::{Input, World, preview1, preview2};

/// A slice ends early once it has this much to journal or to print.
const SLICE_BYTES: usize = 512 << 10;

/// All that a checkpoint holds besides the guest itself.
pub(crate) struct State {
    pub host: Host,
    pub preview1: preview1::Descriptors,
    /// Only a component has these.
    pub preview2: Option<Box<preview2::Resources>>,
    calls: u64,
    /// How many [steps](driftwood_continuation::StepCounter) the guest had taken at the last of those.
    steps: u64,
    boundary: Boundary,
}

impl State {
    pub fn new(spec: &Spec, interface: FormatLevel, bundle: Arc<Bundle>) -> Self {
        let (host, boundary) = (Host::new(spec, interface, bundle), Boundary::first(&spec.uid));
        let (preview1, preview2) = Default::default();
        Self { host, preview1, preview2, calls: 0, steps: 0, boundary }
    }

    pub fn calls(&self) -> u64 {
        self.calls
    }

    pub fn steps(&self) -> u64 {
        self.steps
    }

    fn handle_chunk_end(&mut self) {
        let has_exited = self.host.exit_code().is_some();
        self.host.turns.handle_chunk_end(self.calls, has_exited);
    }
}

/// A host function's identity, which goes into the digest.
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

/// What the guest must do at its next host call, instead of making the call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Interrupt {
    Pause,
    Unwind,
}

/// Records or replays a guest's host calls, and owns the host's state. A
/// [`Program`](crate::Program) and its guest's fiber share it, and never run at the same time.
pub(crate) struct Recorder {
    pub state: State,
    pub interrupt: Option<Interrupt>,
    /// Set while the guest is stopped at a host call.
    pub pause: Option<Pause>,
    pub inbox: VecDeque<Input>,
    /// Whether alarms wait for a release. It needs no record, since only a live program fires them.
    pub holds_alarms: bool,
    /// The same for an alarm that would begin a turn, until its embedder has room for that.
    pub ringing: Ringing,
    /// Whether the clock stands still. That needs no record either.
    pub is_paused: bool,
    pub memory_bytes: usize,
    /// What the guest's tables count for, against the same limit.
    pub table_bytes: usize,
    /// What the guest last asked the two to grow to together, whether or not it was allowed.
    pub wanted_bytes: usize,
    /// How many steps the guest had taken when a time slice last ran out.
    pub steps_so_far: u64,
    /// Whether replay compares steps. Only the very module that was recorded takes the same.
    pub compares_steps: bool,
    pub lookout: Option<Box<Lookout>>,
    /// Where the replay is to leave the journal, and whether it has.
    pub cut: Option<(Cut, bool)>,
    /// The highest address on the native stack of a host call since that was last emptied, and the latest.
    pub native_stack: (usize, usize),
    /// Whether a replay must empty that before the guest goes on.
    pub must_empty_stack: bool,
    strict: bool,
    last_import: &'static str,
    mode: Mode,
}

#[allow(clippy::large_enum_variant, reason = "a program has one")]
enum Mode {
    Replay { reader: Reader, has_invalid_record: bool },
    Live(Live),
}

struct Live {
    world: Arc<dyn World>,
    writer: Writer,
    /// The uptime and the call at which the guest's clock was last found or made fresh.
    fresh_at_ns: u64,
    fresh_for_call: Option<u64>,
    /// In strict mode, whether the guest must not run before the journal has synced.
    unsynced: bool,
    stint: stint::Stint,
    burst: burst::Burst,
    flood: flood::Flood,
    /// See [`Recorder::hold_still`].
    stillness: Option<question::Stillness>,
    trial: Option<own_host::Trial>,
    turns: turns::Watch,
    /// Streams that slow readers have lost, and the uptime at which the host is to hear of it. After a crash,
    /// their anchors say so again.
    lost_streams: BTreeMap<StreamId, Duration>,
}

impl Recorder {
    pub fn new(state: State, spec: &Spec) -> Self {
        Self {
            state,
            interrupt: None,
            pause: None,
            inbox: VecDeque::new(),
            holds_alarms: false,
            ringing: Ringing::Free,
            is_paused: false,
            memory_bytes: 0,
            table_bytes: 0,
            wanted_bytes: 0,
            steps_so_far: 0,
            compares_steps: false,
            lookout: None,
            cut: None,
            native_stack: (0, 0),
            must_empty_stack: false,
            strict: spec.journal == JournalMode::Strict,
            last_import: "start",
            mode: Mode::Replay { reader: Reader::default(), has_invalid_record: false },
        }
    }

    /// Journals a record and applies it. All nondeterminism passes through here.
    pub fn admit(&mut self, record: Record<'_>) -> Result<(), InvalidArrival> {
        self.note_inputs(record);
        self.mark_input(record);
        self.journal(record)?;
        if let Mode::Live(live) = &mut self.mode {
            live.unsynced |= self.strict;
        }
        Ok(())
    }

    /// The same for a record that the guest cannot see, whose sync not even a strict one waits for.
    pub fn journal(&mut self, record: Record<'_>) -> Result<(), InvalidArrival> {
        let Mode::Live(live) = &mut self.mode else { unreachable!("replay admits nothing new") };
        self.state.host.apply(record)?;
        live.writer.push(self.state.boundary, self.state.calls, record);
        Ok(())
    }

    /// Attempts a host call, which the guest has reached after so many `steps`. While `call` is pending
    /// it must change nothing that the guest can see.
    pub fn attempt<T>(
        &mut self,
        import: Import,
        steps: u64,
        call: impl FnOnce(&mut State) -> Poll<T>,
    ) -> Attempt<T> {
        self.last_import = import.name;
        let here = (&raw const steps).addr();
        self.native_stack = (self.native_stack.0.max(here), here);
        self.pause = match self.interrupt.take() {
            Some(Interrupt::Unwind) => return Attempt::Unwind,
            Some(Interrupt::Pause) => Some(Pause::Yielded),
            None => self.reason_to_pause(import),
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
        state.host.add_to_digest(import.id);
        state.host.finish_call();
        (state.calls, state.steps) = (state.calls + 1, steps);
        state.host.excuse_round_after_flush();
        self.note_awaited();
        self.apply_due();
        Attempt::Finished(result)
    }

    /// Why a call may not be attempted yet.
    fn reason_to_pause(&mut self, import: Import) -> Option<Pause> {
        let live = match &self.mode {
            Mode::Replay { .. } if self.is_replayed() => return Some(Pause::Yielded),
            Mode::Replay { .. } => {
                self.cut_if_due();
                return None;
            }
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

    /// A guest that has other work looks for its answer without blocking, and waits for it all the same.
    fn note_awaited(&mut self) {
        while self.is_live()
            && let Some(socket) = self.state.host.newly_awaited()
        {
            self.journal(Record::Awaited(socket)).expect("it fits any state");
        }
    }

    fn block(&mut self) {
        self.pause = Some(Pause::Blocked);
        self.state.host.wait.block();
        self.note_awaited();
        if let Mode::Live(live) = &self.mode
            && self.state.host.wait.lacks_start()
        {
            let lag_ns = self.state.host.clock.lag_ns(nanos(live.world.uptime()));
            self.admit_own(Record::Waiting { after_us: lag_ns.div_ceil(1000) });
        }
    }
}

fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

convert!(struct State as stored::State {
    host, preview1, preview2, calls, steps, boundary,
} then State::checked);

impl State {
    fn checked(self) -> Result<Self, Malformed> {
        require(self.boundary.calls <= self.calls, "its last chunk lies ahead of it").map(|()| self)
    }
}
