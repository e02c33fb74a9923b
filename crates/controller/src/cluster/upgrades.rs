//! Decides how to give a program the spec that a command or a rollout wants for it.
//!
//! ```text
//!   new limits or rules:  Release ─▶ Released ─┐
//!                                              ├─▶ one commit: the spec, the history and the next epoch
//!   new code:             Upgrade ─▶ Upgraded ─┘
//! ```
//!
//! Like a move, an upgrade is not saved until it has happened. A leader that hears of one which it did
//! not order takes it for a release, and the old code goes on.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::Order;
use driftwood_protocol::plan::Plan;
use driftwood_protocol::upgrade::{NotUpgraded, Successor};
use driftwood_protocol::{Boot, Checkpoint, History, Position, Span, Spec};

use super::apps::Apps;
use super::audit::Audit;
use super::fleet::Program;
use crate::records::Overrides;
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, NoHandler, Pending};

/// An upgrade is refused once so many tries in a row have been interrupted, since it may be the cause.
const TRIES_MAX: u32 = 5;
/// The old code serves its users for this long between two tries.
const PAUSE: Duration = Duration::from_millis(250);

/// A refusal may come while its command is between two requests.
const REFUSAL_WAITS_FOR: Duration = Duration::from_secs(3);

/// How far one program's upgrade has got. Only this module can tell or change that.
pub struct Upgrade(State);

/// What a program is to become.
pub struct Wanted {
    pub spec: Spec,
    /// What is carried over, if the old code has no handlers.
    pub plan: Option<Plan>,
    /// How long to wait for it to be between turns.
    pub wait_ms: u64,
    pub drop_files: bool,
    /// What keeps rollouts from undoing it, once it is done.
    pub overrides: Overrides,
    /// Whether a rollout wants that, and not a command that names the program.
    pub is_rollouts: bool,
}

enum State {
    /// The present incarnation has been told to make way for this spec, after so many earlier tries.
    Ordered {
        spec: Arc<Spec>,
        wait_ms: u64,
        drop_files: bool,
        plan: Option<Plan>,
        tries: u32,
        overrides: Overrides,
        is_rollouts: bool,
    },
    /// So many tries in a row have been interrupted, the last at this time.
    Interrupted { at: Duration, tries: u32 },
    /// The last one was called off, at that time. That is the answer to whoever ordered it, and began up to `until`.
    Refused {
        at: Duration,
        until: Duration,
        refusal: Refusal,
        busy: Option<String>,
        was_rollouts: bool,
    },
}

/// What an upgrade needs next.
pub enum Step {
    /// The program is not free for it, or has yet to run its new spec.
    Wait,
    /// It runs with that spec.
    Done,
    /// It has that spec and no executor, so only its record has to be saved.
    AwaitCommit,
    Refused(Refusal),
    Change(Way),
}

/// How a program comes by a new spec.
pub enum Way {
    /// It has no incarnation, and the next will journal its limits and rules.
    Adopt,
    /// It is a long sleeper, and only its old code can give its state.
    Wake,
    /// Its incarnation ends, so that the next journals its limits and rules.
    Release,
    /// This owner hands its state to the new code.
    HandOver(Boot),
}

impl Program {
    /// For a try that began at `since`. Asking again each time lets it outlast failovers and moves.
    pub fn next_upgrade_step(
        &self,
        Wanted { spec, is_rollouts, .. }: &Wanted,
        since: Duration,
        now: Duration,
    ) -> Result<Step, Refusal> {
        let name = &self.spec.name;
        let cannot = |why: &str| Conflict.because(format!("cannot upgrade `{name}`: {why}"));
        if !self.needs_module() || self.record.stopping || self.removed {
            return Err(cannot("it has ended"));
        }
        let (is_in_place, has_failed) =
            (spec.code() == self.spec.code(), self.record.outcome.is_some());
        match self.upgrade.as_deref().map(|it| &it.0) {
            // New limits and rules do not wait behind new code, which nobody may want any more.
            Some(State::Ordered { spec, .. }) if !is_in_place || spec.uid == self.spec.uid => {
                return Err(Pending.because(format!("`{name}` is being upgraded")));
            }
            _ if is_in_place => {}
            Some(State::Refused { until, refusal, was_rollouts, .. })
                if *until >= since && was_rollouts == is_rollouts =>
            {
                return Ok(Step::Refused(refusal.clone()));
            }
            Some(State::Interrupted { at, .. }) if now < *at + PAUSE => return Ok(Step::Wait),
            _ => {}
        }
        let is_at_rest = has_failed || self.long_sleep().is_some();
        if *spec == *self.spec {
            return Ok(match is_at_rest {
                true => Step::AwaitCommit,
                false if self.is_live() => Step::Done,
                false => Step::Wait,
            });
        }
        let way = match self.record.owner() {
            Some(_) if !self.is_movable() => return Ok(Step::Wait),
            Some(owner) if is_in_place => match &self.placement_failure {
                Some(refused) if refused.executor == owner && refused.at >= since => {
                    return Err(cannot(&refused.text).help("it runs on as it was; try again"));
                }
                _ => Way::Release,
            },
            Some(owner) => Way::HandOver(owner),
            None if !is_at_rest => return Ok(Step::Wait),
            None if is_in_place => Way::Adopt,
            None if has_failed => {
                return Err(cannot("it has failed, so it cannot give its state")
                    .help(format!("bring it back first, with `driftwood rewind {name}`")));
            }
            None => Way::Wake,
        };
        Ok(Step::Change(way))
    }

    pub fn begin_upgrade(
        &mut self,
        Wanted { spec, plan, wait_ms, drop_files, overrides, is_rollouts }: Wanted,
    ) {
        let tries = match self.upgrade.as_deref() {
            Some(Upgrade(State::Interrupted { tries, .. })) => *tries,
            _ => 0,
        };
        self.set_upgrade(State::Ordered {
            spec: Arc::new(spec),
            wait_ms,
            drop_files,
            plan,
            tries,
            overrides,
            is_rollouts,
        });
    }

    /// A command has had the refusal, so a later one is a new try.
    pub fn handle_refusal_told(&mut self) {
        if let Some(Upgrade(State::Refused { at, until, .. })) = self.upgrade.as_deref_mut() {
            *until = *at;
        }
    }

    /// Why its last upgrade was called off, if it only has to wait for a better moment.
    pub fn why_busy(&self) -> Option<&str> {
        let State::Refused { busy, .. } = &self.upgrade.as_deref()?.0 else { return None };
        busy.as_deref()
    }

    pub fn has_refused_upgrade(&self) -> bool {
        matches!(self.upgrade.as_deref(), Some(Upgrade(State::Refused { busy: None, .. })))
    }

    pub fn has_rollouts_order(&self) -> bool {
        matches!(self.upgrade.as_deref(), Some(Upgrade(State::Ordered { is_rollouts: true, .. })))
    }

    /// Whether an upgrade that was ordered now would lead to `ordered`. A rollout withdraws its orders by itself.
    pub fn is_still_due(&self, ordered: &Spec, apps: &Apps) -> bool {
        self.has_rollouts_order() || apps.latest(&ordered.app).is_ok_and(|it| it.specifies(ordered))
    }

    fn set_upgrade(&mut self, state: State) {
        self.upgrade = Some(Box::new(Upgrade(state)));
    }

    /// The order that its owner is carrying out, if it is to get new code.
    pub fn upgrade_order(&self) -> Option<Order> {
        let State::Ordered { ref spec, wait_ms, drop_files, ref plan, .. } =
            self.upgrade.as_deref()?.0
        else {
            return None;
        };
        let (incarnation, spec) = (self.incarnation(), spec.clone());
        (spec.uid != self.spec.uid).then_some(Order::Upgrade {
            incarnation,
            spec,
            wait_ms,
            drop_files,
            plan: plan.clone(),
        })
    }

    pub fn ordered_spec(&self) -> Option<(Arc<Spec>, Overrides)> {
        let State::Ordered { spec, overrides, .. } = &self.upgrade.as_deref()?.0 else {
            return None;
        };
        Some((spec.clone(), *overrides))
    }

    /// The history of new code that `owner` has journaled up to `at`, if that is the code which was ordered.
    /// There is none if some of its files' layers may be damaged, or have been deleted for newer ones.
    pub fn history_of_successor(
        &self,
        owner: Boot,
        at: Position,
        successor: Successor,
        audit: &Audit,
    ) -> Option<History> {
        let State::Ordered { spec, .. } = &self.upgrade.as_deref()?.0 else { return None };
        let (old, mut new) = (&self.record.history, History::default());
        if !successor.files.is_empty() {
            let files = old.admit(Checkpoint { layers: successor.files, chunks: 0 }).ok()?;
            if files.layers.last() < old.latest.checkpoint.layers.last()
                || audit.is_damaged(self.id(), &files)
            {
                return None;
            }
            new.latest.checkpoint = Checkpoint { chunks: 0, ..files };
        }
        let epoch = self.record.epoch.next();
        new.latest.spans.push(Span { epoch, log: owner, from: successor.from, to: Some(at) });
        (spec.uid == successor.uid).then_some(new)
    }

    /// The upgrade to `uid` has not happened. Returns whether any was under way.
    pub fn handle_not_upgraded(
        &mut self,
        uid: &str,
        why: &NotUpgraded,
        is_lost: bool,
        now: Duration,
    ) -> bool {
        if self.upgrade_order().is_none() {
            return false;
        }
        // Our order was ignored if an earlier leader's was under way, and is then given again.
        let (tries, was_rollouts) = match self.upgrade.take().map(|it| it.0) {
            Some(State::Ordered { spec, tries, is_rollouts, .. }) if spec.uid == uid => {
                (tries + 1, is_rollouts)
            }
            _ => return true,
        };
        let error = format!("`{}` was not upgraded: {why}", self.spec.name);
        let refusal = match why {
            NotUpgraded::Interrupted(_) if tries < TRIES_MAX => {
                self.set_upgrade(State::Interrupted { at: now, tries });
                return true;
            }
            NotUpgraded::Interrupted(_) => Conflict
                .because(error)
                .help(format!("{tries} tries in a row were interrupted; see `driftwood events`")),
            NotUpgraded::NoHandler(_) => NoHandler.because(error).help(
                "in Python and TypeScript, add the `[upgrade]` that `--dry-run` prints; \
                     `--keep-code` applies only limits and rules; see docs/agents/upgrades.md",
            ),
            NotUpgraded::Busy(_) => Conflict.because(error).help("try again, or raise --wait"),
            NotUpgraded::Refused(_) => Conflict.because(error),
        };
        // An outage of the store says nothing of the new code. The loss of the old code's incarnation may.
        let busy = match why {
            NotUpgraded::Busy(_) if self.record.hold.is_handing_back() => None,
            NotUpgraded::Busy(why) | NotUpgraded::Interrupted(why) if !is_lost => Some(why.clone()),
            _ => None,
        };
        // A rollout always hears of it, since it asks in each tick.
        let until = if was_rollouts { now } else { now + REFUSAL_WAITS_FOR };
        self.set_upgrade(State::Refused { at: now, until, refusal, busy, was_rollouts });
        true
    }
}
