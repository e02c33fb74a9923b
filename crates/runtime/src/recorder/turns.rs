//! The one definition of a turn.
//!
//! ```text
//!              a request, a message, a parent's call or an alarm
//!        ┌────────────────────────────────────────────────────────────┐
//!        │   a timer, or other news            it calls, answers,     ▼
//!     waiting ───────────────────────▶ awake ───────────────────▶ under way ◀─┐ any input
//!      ▲   ▲         it waits            │   fails or computes long │   └─────┘ joins it
//!      │   └─────────────────────────────┘                          │
//!      └────────────────────────────────────────────────────────────┘
//!              it waits with no effect open and no request unanswered
//! ```
//!
//! A subscription to events is no open effect, since it never ends. What comes on it is news.
//!
//! A program is *idle* unless a turn is under way. A replay cannot tell where its guest waited, so only
//! a live program decides, and each decision is journaled as a [`Mark`]. It looks at each input and at
//! the end of each slice, and never at a host call.

use driftwood_protocol::turn::{Cause, Turn};

use super::{Mode, Pause, Recorder};
use crate::host::{Arrival, Host, Instant, Mark};
use crate::record::Record;
use crate::{Fault, Input, Step};

/// A wake in which the guest takes this many steps, which is a second or more, is a turn whatever else it does.
const LONG_WAKE_STEPS: u64 = 1 << 29;

/// What one incarnation has seen since its guest last waited.
pub(super) struct Watch {
    /// When an idle guest began to run.
    woke_at_ms: Option<u64>,
    /// How many steps it had taken by then.
    woke_at_steps: u64,
    /// Whether something other than a timer may have woken it.
    has_news: bool,
    /// Whether new code has made a call as it took over, which has yet to begin a turn.
    is_starting: bool,
    /// How often it had written to users by then.
    writes_to_users: u64,
    /// The last turn, as the embedder knows it.
    told: Option<Turn>,
    /// When the first timer is due that the guest had before this turn. After a restore, any may be that old.
    old_timer_at: Option<Instant>,
    /// How many effects it had made when a timer that may be that old woke it within the turn.
    effects_at_timer: Option<u64>,
}

impl Watch {
    pub fn new(writes_to_users: u64) -> Self {
        Self {
            woke_at_ms: None,
            woke_at_steps: 0,
            has_news: false,
            is_starting: false,
            writes_to_users,
            told: None,
            old_timer_at: Some(0),
            effects_at_timer: None,
        }
    }
}

impl Recorder {
    /// The turn that `input` would begin, were it admitted now.
    pub fn turn_begun_by(&self, input: &Input) -> Option<Cause> {
        let Input::Frame(id, frame) = input else { return None };
        let streams = self.may_begin_turn().then_some(&self.state.host.net.streams)?;
        streams.cause_of(streams.deduplicate(*id, frame).ok()??)
    }

    /// The last turn, if it has begun or been finished since the last call.
    pub fn take_turn(&mut self) -> Option<Turn> {
        let last = self.state.host.turns.last;
        last.filter(|_| {
            self.watch().is_some_and(|it| std::mem::replace(&mut it.told, last) != last)
        })
    }

    /// The program has gone live. If its journal has no marks, its turns count from here.
    pub(super) fn begin_turns(&mut self) {
        if self.state.host.turns.rested_at.is_none() {
            self.mark(Mark::Rest { calls: self.state.calls });
        }
        // Only a trial lets a guest wait outside a turn with an effect open.
        let host = &self.state.host;
        let is_starting = host.spec().predecessor.is_some()
            && self.may_begin_turn()
            && host.net.streams.has_open_effect();
        self.watch().into_iter().for_each(|it| it.is_starting = is_starting);
    }

    /// This record is about to be admitted.
    pub(super) fn mark_input(&mut self, record: Record<'_>) {
        let Host { net, turns, .. } = &self.state.host;
        let (cause, count) = match record {
            Record::Network(Arrival::Route(_) | Arrival::Hold(_)) => return,
            Record::Network(_) if turns.is_joined && turns.under_way().is_some() => return,
            Record::Network(arrival) => {
                (net.streams.cause_of(arrival), net.streams.inputs_in(arrival))
            }
            Record::Stdin { .. } => (None, 0),
            _ => return,
        };
        let may_begin = self.may_begin_turn();
        match cause.filter(|_| may_begin) {
            Some(cause) => self.begin_turn(cause, self.wall_ms(), self.state.calls),
            None => self.watch().into_iter().for_each(|it| it.has_news |= may_begin),
        }
        let host = &self.state.host;
        let is_open = host.turns.under_way().is_some() && host.exit_code().is_none();
        if is_open && count > u32::from(may_begin) {
            self.mark(Mark::Join);
        }
    }

    /// The guest is about to run.
    pub fn handle_wake(&mut self) {
        self.look_for_old_timer();
        if self.may_begin_turn() && self.watch().is_some_and(|it| it.woke_at_ms.is_none()) {
            let woke = (Some(self.wall_ms()), self.state.steps);
            self.watch().into_iter().for_each(|it| (it.woke_at_ms, it.woke_at_steps) = woke);
            if matches!(&self.mode, Mode::Live(live) if live.unsynced) {
                self.mark(Mark::Wake);
            }
        }
    }

    /// A slice has ended like this, whether or not the guest ran in it.
    pub fn handle_slice_end(&mut self, end: Result<Step, &Fault>) {
        let has_failed = match end {
            Ok(_) => self.state.host.exit_code().is_some_and(|code| code != 0),
            Err(Fault::Trap { .. }) => true,
            // The fault is this machine's, and the slice does not count.
            Err(_) => return,
        };
        self.begin_turn_if_it_acted(has_failed);
        let waits = match end {
            Ok(Step::Blocked { .. }) => true,
            // The next input is in the inbox already. A strict guest's user has its answer before the guest waits.
            Ok(Step::Yielded) => self.has_just_blocked(),
            _ => false,
        };
        self.mark_old_timer(waits);
        let host = &self.state.host;
        let is_over = match waits {
            _ if has_failed => false,
            true if host.wait.is_deaf() => false,
            true => host.turns.under_way().is_none() || !host.net.streams.has_open_work(),
            false => host.exit_code().is_some(),
        };
        if is_over {
            self.rest();
        }
    }

    fn has_just_blocked(&self) -> bool {
        self.pause == Some(Pause::Blocked) && !self.state.host.is_runnable() && !self.has_own_work()
    }

    /// A rewind to before the turn brings such a timer back, and it would then make its effect again.
    fn look_for_old_timer(&mut self) {
        let (Mode::Live(live), host) = (&mut self.mode, &self.state.host) else { return };
        let is_due = |at: Option<Instant>| at.is_some_and(|it| it <= host.clock.now());
        if host.turns.under_way().is_some_and(|it| it.number.0 != host.turns.last_of_timer)
            && is_due(host.wait.deadline().filter(|_| host.wait.is_blocked()))
            && is_due(live.turns.old_timer_at)
        {
            live.turns.effects_at_timer.get_or_insert(host.net.issued_effects());
        }
    }

    fn mark_old_timer(&mut self, waits: bool) {
        let effects = self.state.host.net.issued_effects();
        let Some(watch) = self.watch() else { return };
        if watch
            .effects_at_timer
            .take_if(|it| waits || *it < effects)
            .is_some_and(|it| it < effects)
        {
            self.mark(Mark::Timer);
        }
    }

    fn begin_turn_if_it_acted(&mut self, has_failed: bool) {
        let Mode::Live(live) = &self.mode else { return };
        let (Watch { woke_at_ms, woke_at_steps, has_news, writes_to_users, .. }, host) =
            (&live.turns, &self.state.host);
        let (Some(at_ms), Some(calls)) = (*woke_at_ms, host.turns.rested_at) else { return };
        let streams = &host.net.streams;
        // A start may take long. New code that exits can be forked as if it had failed.
        let is_long = self.state.steps.wrapping_sub(*woke_at_steps) >= LONG_WAKE_STEPS;
        if has_failed
            || calls > 0
                && (is_long || host.exit_code().is_some() && host.spec().predecessor.is_some())
            || streams.writes_to_users() != *writes_to_users
            || streams.has_open_effect()
        {
            let cause = match has_news {
                _ if calls == 0 || live.turns.is_starting => Cause::Start,
                true => Cause::Stream,
                false => Cause::Timer,
            };
            self.begin_turn(cause, at_ms, calls);
        }
    }

    /// New code on trial has no turns, since the old code is still using up numbers.
    fn may_begin_turn(&self) -> bool {
        let host = &self.state.host;
        host.turns.under_way().is_none() && host.exit_code().is_none() && self.trial().is_none()
    }

    fn begin_turn(&mut self, cause: Cause, at_ms: u64, calls: u64) {
        let number = self.state.host.turns.next_number();
        self.mark(Mark::Turn(Turn { number, cause, at_ms, calls, took_ms: None }));
        let timer_at = self.state.host.wait.deadline();
        self.watch().into_iter().for_each(|it| (it.woke_at_ms, it.old_timer_at) = (None, timer_at));
    }

    fn rest(&mut self) {
        let (turns, calls) = (&self.state.host.turns, self.state.calls);
        if let Some(turn) = turns.under_way() {
            self.mark(Mark::Finish { calls, took_ms: self.wall_ms().saturating_sub(turn.at_ms) });
        } else if turns.rested_at != Some(calls) || turns.is_waking {
            self.mark(Mark::Rest { calls });
        }
        let writes_to_users = self.state.host.net.streams.writes_to_users();
        if let Some(watch) = self.watch() {
            *watch = Watch { told: watch.told, ..Watch::new(writes_to_users) };
        }
    }

    fn mark(&mut self, mark: Mark) {
        self.journal(Record::Turn(mark)).expect("every mark fits");
    }

    fn watch(&mut self) -> Option<&mut Watch> {
        if let Mode::Live(live) = &mut self.mode { Some(&mut live.turns) } else { None }
    }
}
