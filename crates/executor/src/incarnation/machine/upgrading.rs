//! The steps of an upgrade, up to the end of the old code's incarnation.
//!
//! ```text
//!   Due ─▶ ReadingClock ─▶ [Storing] ─▶ Starting ─▶ Asking ─▶ [Storing] ─▶ Starting ─▶ TakingOver ─▶ `Upgraded`
//!          └───── the old code serves ─────┘          └───────────── users wait ─────────────┘
//! ```
//!
//! From any step it may end as `NotUpgraded`, and the old code goes on.
//!
//! New code is started early, with a copy of the files, so that users do not wait for that. The second
//! start does nothing unless the old code has changed its files by the time that it hands over. That also
//! goes for new code that has failed on the copy, in which a file may have been half written.
//!
//! The copy is a checkpoint of the old code. The last one becomes the first of the new code's lineage, so
//! it must be in the store, which takes as long as what has changed since the early one.
//!
//! Nothing else here is durable. If the incarnation ends in any other way, the upgrade has not happened.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::Report;
use driftwood_protocol::upgrade::{LEGACY_BYTES_MAX, NotUpgraded, Successor, Terms};
use driftwood_protocol::{Layer, Position, Spec};
use driftwood_worker::{ClockReading, Command, Event, Inheritance};

use super::{Incarnation, State, ending};
use crate::incarnation::action::{Action, End, SuccessorAction};
use crate::restore::Start;

/// For storing the files, and likewise for starting the new code, while nobody waits.
const STEP_WITHIN: Duration = Duration::from_secs(60);
/// The same while users do. New code also gets twice as long as its early start took.
const FROZEN_STEP_WITHIN: Duration = Duration::from_secs(15);
/// That long is only for a store that is slow. Users wait this long for one that fails its requests.
const FROZEN_OUTAGE_MAX: Duration = Duration::from_secs(5);
const STORE_WATCHED_EVERY: Duration = Duration::from_millis(250);

pub struct Upgrade {
    spec: Arc<Spec>,
    terms: Terms,
    step: Step,
    /// The new code's monotonic clock goes on from the old one's.
    clock: ClockReading,
    early_start_took: Duration,
    /// Whether the old code has handed over, and so no longer runs.
    is_frozen: bool,
    /// Whether it is to end with the step that is under way. Only a leader's commit could start either code again.
    is_withdrawn: bool,
    /// What it has said of its files since the last start, and has handed over.
    has_paged_files: bool,
    exported_files: Vec<Bytes>,
    legacy: Vec<Bytes>,
    /// The checkpoint that the new code has its files from, if any.
    layers: Vec<Layer>,
    /// Why the new code did not start with the early copy.
    false_start: Option<NotUpgraded>,
    is_store_down: bool,
}

#[derive(Clone, Copy)]
enum Step {
    /// The program is not live yet.
    Due,
    ReadingClock,
    /// Until a checkpoint covers so many chunks.
    Storing {
        chunks: u64,
        until: Duration,
        /// When to see next whether the store is down, if users are waiting.
        watch_at: Option<Duration>,
    },
    Starting {
        has_files: bool,
        since: Duration,
    },
    Asking,
    TakingOver,
}

impl Upgrade {
    /// When to see whether to [give up](Incarnation::handle_upgrade_timeout) waiting for the store.
    pub(super) fn deadline(&self) -> Option<Duration> {
        let Step::Storing { until, watch_at, .. } = self.step else { return None };
        Some(watch_at.map_or(until, |at| at.min(until)))
    }

    fn step_within(&self) -> Duration {
        if self.is_frozen { FROZEN_STEP_WITHIN } else { STEP_WITHIN }
    }

    fn start(&mut self, now: Duration, layers: Vec<Layer>) -> Action {
        let files = std::mem::take(&mut self.exported_files);
        self.step =
            Step::Starting { has_files: !files.is_empty() || !layers.is_empty(), since: now };
        self.layers.clone_from(&layers);
        let inheritance = Inheritance { clock: self.clock, files };
        let within = self.step_within() + 2 * self.early_start_took;
        let start = Start { spec: self.spec.clone(), inheritance, layers, within };
        Action::Successor(SuccessorAction::Start(Box::new(start)))
    }
}

impl Incarnation {
    pub(super) fn handle_upgrade(&mut self, spec: Arc<Spec>, terms: Terms) {
        if let Some(upgrade) = &mut self.upgrade {
            upgrade.is_withdrawn = upgrade.spec.uid != spec.uid;
        } else {
            self.upgrade = Some(Box::new(Upgrade {
                spec,
                terms,
                step: Step::Due,
                clock: ClockReading::default(),
                early_start_took: Duration::ZERO,
                is_frozen: false,
                is_withdrawn: false,
                has_paged_files: false,
                exported_files: Vec::new(),
                legacy: Vec::new(),
                layers: Vec::new(),
                false_start: None,
                is_store_down: false,
            }));
            self.wake_for(crate::admission::Claimant::Nobody);
            self.begin_upgrade();
        }
    }

    pub(super) fn withdraw_upgrade(&mut self) {
        self.upgrade.iter_mut().for_each(|it| it.is_withdrawn = true);
    }

    pub(super) fn begin_upgrade(&mut self) {
        if let (Some(upgrade), State::Live(_)) = (&mut self.upgrade, &self.state)
            && matches!(upgrade.step, Step::Due)
        {
            upgrade.step = Step::ReadingClock;
            self.command(Command::ReadClock);
        }
    }

    pub(super) fn handle_upgrade_event(&mut self, now: Duration, event: Event) {
        let Some(upgrade) = self.upgrade.as_deref_mut() else { return };
        let Upgrade {
            step: step @ (Step::ReadingClock | Step::Asking),
            exported_files,
            legacy,
            ..
        } = upgrade
        else {
            return;
        };
        match (*step, event) {
            (_, Event::HiddenFiles) if !upgrade.terms.drop_files => {
                let why = "it is a TypeScript program that 0.3.0 built, which keeps /tmp in its heap, so new code \
                    would lack any files there. If it needs none, upgrade it with --drop-files";
                return self.call_off_upgrade(NotUpgraded::Refused(why.into()));
            }
            (_, Event::PagedFiles) => return upgrade.has_paged_files = true,
            (_, Event::Files(piece)) if has_room(exported_files) => {
                return exported_files.push(piece);
            }
            (Step::Asking, Event::Legacy(piece)) if has_room(legacy) => return legacy.push(piece),
            (_, Event::Files(_) | Event::Legacy(_)) => {
                return self.handle_worker_lost(now, "its worker hands over too much".into());
            }
            (Step::ReadingClock, Event::Clock(clock)) => upgrade.clock = clock,
            (Step::Asking, Event::HandedOver(Ok(()))) => upgrade.is_frozen = true,
            (Step::Asking, Event::HandedOver(Err(why))) => {
                let why = upgrade.false_start.take().unwrap_or(why);
                return self.call_off_upgrade(why);
            }
            _ => return,
        }
        if upgrade.is_withdrawn {
            return self.call_off_upgrade(withdrawn());
        }
        if !std::mem::take(&mut upgrade.has_paged_files) {
            return self.actions.push_back(upgrade.start(now, Vec::new()));
        }
        let (chunks, is_urgent) = (self.usage.chunks, upgrade.is_frozen);
        let watch_at = is_urgent.then(|| now + FROZEN_OUTAGE_MAX);
        upgrade.step = Step::Storing { chunks, until: now + upgrade.step_within(), watch_at };
        self.checkpointing(|it, _| it.hurry(chunks, is_urgent));
        self.start_successor_if_stored(now);
    }

    pub(super) fn start_successor_if_stored(&mut self, now: Duration) {
        if let (Some(upgrade), State::Live(_)) = (&mut self.upgrade, &self.state)
            && let Step::Storing { chunks, .. } = upgrade.step
            && let Some(checkpoint) = self.checkpointer.as_ref().and_then(|it| it.covering(chunks))
        {
            self.actions.push_back(upgrade.start(now, checkpoint.layers.clone()));
        }
    }

    /// Says whether this executor's requests to the checkpoint store are failing.
    pub fn set_store_down(&mut self, is_down: bool) {
        if let Some(upgrade) = &mut self.upgrade {
            upgrade.is_store_down = is_down;
        }
    }

    pub(super) fn handle_upgrade_timeout(&mut self, now: Duration) {
        let due =
            self.upgrade.as_deref_mut().filter(|it| it.deadline().is_some_and(|at| at <= now));
        let Some(Upgrade { step: Step::Storing { until, watch_at, .. }, is_store_down, .. }) = due
        else {
            return;
        };
        *watch_at = Some(now + STORE_WATCHED_EVERY);
        if *is_store_down || *until <= now {
            let why = "the checkpoint store has not taken its files in time";
            self.call_off_upgrade(NotUpgraded::Interrupted(why.into()));
        }
    }

    pub(super) fn handle_successor(
        &mut self,
        now: Duration,
        outcome: Result<Position, NotUpgraded>,
    ) {
        if self.stop.is_some() {
            return;
        }
        let upgrade = match (&self.state, &mut self.upgrade) {
            (State::Ending(_, ending::Step::JournalingSuccessor), _) => return self.flush(),
            (State::Live(_), Some(upgrade)) => upgrade,
            _ => return,
        };
        match (upgrade.step, upgrade.is_frozen, outcome) {
            _ if upgrade.is_withdrawn => self.call_off_upgrade(withdrawn()),
            (Step::TakingOver, _, Ok(from)) => {
                let (uid, files) = (upgrade.spec.uid.clone(), upgrade.layers.clone());
                let end = End::Upgraded(Successor { uid, from, files });
                self.state = State::Ending(end, ending::Step::JournalingSuccessor);
                // This keeps the log's watermarks below the successor's chunks until a span names them.
                self.usage.chunks += 1;
                self.actions.push_back(Action::Successor(SuccessorAction::Journal));
            }
            (Step::Starting { .. }, true, Ok(_)) => {
                upgrade.step = Step::TakingOver;
                let take_over = SuccessorAction::TakeOver(std::mem::take(&mut upgrade.legacy));
                self.actions.push_back(Action::Successor(take_over));
            }
            (Step::Starting { since, .. }, false, started @ Ok(_))
            | (
                Step::Starting { has_files: true, since },
                false,
                started @ Err(NotUpgraded::Refused(_)),
            ) => {
                if started.is_ok() {
                    upgrade.early_start_took = now.saturating_sub(since);
                }
                let until = now.saturating_add(upgrade.terms.wait);
                (upgrade.false_start, upgrade.step) = (started.err(), Step::Asking);
                let plan = upgrade.terms.plan.clone().map(Box::new);
                self.command(Command::HandOver(until, plan));
            }
            (.., Ok(_)) => unreachable!("new code has done a step that it was not given"),
            (.., Err(why)) => self.call_off_upgrade(why),
        }
    }

    fn call_off_upgrade(&mut self, why: NotUpgraded) {
        let Some(upgrade) = self.upgrade.take() else { return };
        if upgrade.is_frozen {
            self.command(Command::GoOn);
        }
        if let (NotUpgraded::Busy(_), State::Live(live)) = (&why, &self.state) {
            let next = live.last_turn.map(|it| it.number.0 + u64::from(!it.is_under_way()));
            self.awaited_turn = Some(next.unwrap_or(0));
        }
        let report = Report::NotUpgraded(self.id, upgrade.spec.uid.clone(), why);
        self.actions.extend([Action::Successor(SuccessorAction::Drop), Action::Answer(report)]);
    }
}

fn withdrawn() -> NotUpgraded {
    NotUpgraded::Interrupted("no controller could have saved it".into())
}

/// A sound worker refuses the upgrade sooner than hand over more, and has fewer files to export.
fn has_room(pieces: &[Bytes]) -> bool {
    pieces.iter().map(Bytes::len).sum::<usize>() <= LEGACY_BYTES_MAX
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::Epoch;
    use driftwood_protocol::control::Assignment;
    use driftwood_worker::Activity;

    use super::super::Live;
    use super::*;
    use crate::mail::Mail;

    const NOW: Duration = Duration::ZERO;

    fn order(uid: &str) -> Mail {
        let spec = Arc::new(Spec { uid: uid.into(), ..Spec::default() });
        Mail::Upgrade(
            spec,
            Terms { wait: Duration::from_secs(120), drop_files: false, plan: None },
            None,
        )
    }

    /// One whose upgrade waits for the end of a turn.
    fn waiting() -> Incarnation {
        let (holders, witnesses, spec, history, permit) = Default::default();
        let assignment = Assignment { holders, witnesses, spec, epoch: Epoch(1), history, permit };
        let mut it = Incarnation::new(assignment, Default::default(), Default::default());
        let (cpu, recovery, parting, core_wait, last_turn, computation) = Default::default();
        it.state = State::Live(Live {
            activity: Activity::Busy,
            cpu,
            recovery,
            parting,
            core_wait,
            computation,
            last_turn,
        });
        it.handle_mail(NOW, order("new"));
        it.handle_upgrade_event(NOW, Event::Clock(ClockReading::default()));
        it.handle_successor(NOW, Ok(Position(0)));
        it
    }

    #[test]
    fn users_wait_out_a_slow_store_and_a_brief_failure_but_not_an_outage() {
        let second = Duration::from_secs(1);
        for (outage, ends_at) in [
            (NOW..NOW, FROZEN_STEP_WITHIN),
            (NOW..FROZEN_OUTAGE_MAX - second, FROZEN_STEP_WITHIN),
            (NOW..Duration::MAX, FROZEN_OUTAGE_MAX),
            (FROZEN_OUTAGE_MAX + second..Duration::MAX, FROZEN_OUTAGE_MAX + second),
        ] {
            let mut it = waiting();
            it.handle_upgrade_event(NOW, Event::PagedFiles);
            it.handle_upgrade_event(NOW, Event::HandedOver(Ok(())));
            let mut now = NOW;
            while it.upgrade.is_some() {
                now += STORE_WATCHED_EVERY;
                it.set_store_down(outage.contains(&now));
                it.handle_upgrade_timeout(now);
            }
            assert_eq!(now, ends_at);
            assert!(it.actions.iter().any(|it| matches!(it, Action::Command(Command::GoOn))));
        }
    }

    #[test]
    fn the_old_code_goes_on_if_the_upgrade_was_withdrawn_and_has_not_been_ordered_again() {
        for (again, is_late) in
            [None, Some("other"), Some("new")].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let mut it = waiting();
            let withdraw = |it: &mut Incarnation| {
                it.handle_mail(NOW, Mail::WithdrawUpgrade);
                again.into_iter().for_each(|uid| it.handle_mail(NOW, order(uid)));
            };
            if !is_late {
                withdraw(&mut it);
            }
            it.handle_upgrade_event(NOW, Event::HandedOver(Ok(())));
            it.handle_successor(NOW, Ok(Position(0)));
            if is_late {
                withdraw(&mut it);
            }
            it.handle_successor(NOW, Ok(Position(1)));

            let goes_on = it.actions.iter().any(|it| matches!(it, Action::Command(Command::GoOn)));
            assert_eq!([goes_on, matches!(it.state, State::Live(_))], [again != Some("new"); 2]);
        }
    }
}
