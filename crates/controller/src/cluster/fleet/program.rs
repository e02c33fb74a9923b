//! All that the leader knows of one program.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Outcome, Recovery};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::long_sleep::Disuse;
use driftwood_protocol::wall_clock::WallClock;
use driftwood_protocol::{
    Boot, Checkpoint, ClockShift, History, Lineage, Position, ProgramId, Spec, Watermarks,
};

use super::give_ups::{GiveUps, PlacementFailure};
use super::line::Waiting;
use super::refusals::Refusals;
use super::replica::{Purpose, Replica};
use super::standbys::Standbys;
use crate::cluster::upgrades::Upgrade;
use crate::records::{LongSleep, ProgramRecord};
use crate::view::{Ending, PastIncarnation};

pub const PAST_INCARNATIONS_MAX: usize = 8;
/// How long the history of a program that has exited just after an upgrade is kept. Most such exits are meant.
const RESCUE_WITHIN: Duration = Duration::from_hours(24);

pub struct Program {
    pub spec: Arc<Spec>,
    /// Those that it had for records which no segment has yet, oldest first. They are saved with `spec`.
    pub former_specs: Vec<Arc<Spec>>,
    /// Whether `spec` has to be written along with the record.
    pub is_spec_dirty: bool,
    /// The leader's latest decisions, which may not be saved yet.
    pub record: ProgramRecord,
    /// As the metadata store holds it.
    pub saved: Option<ProgramRecord>,
    /// As the commit in flight writes it.
    pub saving: Option<ProgramRecord>,
    /// Whether a changed `spec` is written along with that.
    pub is_saving_spec: bool,
    pub removed: bool,
    pub activity: Activity,
    /// When this leader last gave it an owner.
    pub assigned_at: Duration,
    /// Whether that owner had a past to restore, and no copy of it. A new leader takes it that it had none.
    pub came_from_afar: bool,
    pub recovery: Option<Recovery>,
    /// Where its replay has long been computing, as its owner last said.
    pub slow_replay: Option<String>,
    /// Whether its owner says that its guest runs no more.
    pub is_ending: bool,
    /// Whether its owner has said that the current incarnation has ended with no record.
    pub wrote_nothing: bool,
    /// What its owner has said of its peers, as the current incarnation ended.
    pub disuse: Disuse,
    /// When to look for an owner, while it waits for one.
    pub needs_owner_at: Option<Duration>,
    pub waiting: Waiting,
    pub(super) standbys: Standbys,
    /// Since when it has not been known to run. A change of owner does not end a sleep.
    pub asleep_since: Option<Duration>,
    pub replica: Option<Replica>,
    /// Why `Release` has been sent, or is about to be.
    pub releasing: Option<Ending>,
    /// How much of its owner's log is read, by a replica or for a proof, before `Release` is sent.
    pub read_until: Position,
    pub upgrade: Option<Box<Upgrade>>,
    /// Changes to its history that wait while it has a replica, which a new checkpoint would make
    /// useless.
    pub deferred: Deferred,
    pub placement_failure: Option<PlacementFailure>,
    pub(super) refusals: Option<Box<Refusals>>,
    pub(super) give_ups: Option<Box<GiveUps>>,
    /// Its size, from when it is stopped to save its executor's memory until it has an owner again.
    pub shed_bytes: Option<u64>,
    /// Whether its stop waits for no output.
    pub is_stop_forced: bool,
    /// The event of the failover that it is recovering in.
    pub failover: Option<u64>,
}

/// What its owner last reported of the current incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It has reported nothing to this leader.
    Unknown,
    /// It is being rebuilt, or has no owner that could run it.
    NotLive,
    Running,
    Sleeping,
}

#[derive(Default)]
pub struct Deferred {
    pub checkpoint: Option<(Checkpoint, Position)>,
    pub waited_after: Option<u64>,
    /// What is to be adopted with the checkpoint.
    pub shift: Option<ClockShift>,
    pub adoption: Option<ClockShift>,
    pub drop_fallback: bool,
}

impl Program {
    pub fn new(spec: Spec, record: ProgramRecord) -> Self {
        Self {
            spec: Arc::new(spec),
            former_specs: Vec::new(),
            is_spec_dirty: true,
            record,
            saved: None,
            saving: None,
            is_saving_spec: false,
            removed: false,
            activity: Activity::NotLive,
            assigned_at: Duration::ZERO,
            came_from_afar: false,
            recovery: None,
            slow_replay: None,
            is_ending: false,
            wrote_nothing: false,
            disuse: Disuse::default(),
            needs_owner_at: None,
            waiting: Waiting::default(),
            standbys: Standbys::default(),
            asleep_since: None,
            replica: None,
            releasing: None,
            read_until: Position::default(),
            upgrade: None,
            deferred: Deferred::default(),
            placement_failure: None,
            refusals: None,
            give_ups: None,
            shed_bytes: None,
            is_stop_forced: false,
            failover: None,
        }
    }

    pub fn found(spec: Spec, saved: ProgramRecord) -> Self {
        let activity = if saved.owner().is_some() { Activity::Unknown } else { Activity::NotLive };
        Self {
            saved: Some(saved.clone()),
            is_spec_dirty: false,
            came_from_afar: saved.owner().is_some() && !saved.past.is_empty(),
            activity,
            ..Self::new(spec, saved)
        }
    }

    /// Every record that the next leader might find, oldest first. What any of them names is needed.
    pub fn records(&self) -> impl Iterator<Item = &ProgramRecord> {
        self.saved.iter().chain(&self.saving).chain([&self.record])
    }

    pub fn id(&self) -> ProgramId {
        self.spec.id
    }

    pub fn has_layers(&self) -> bool {
        !self.record.history.latest.checkpoint.layers.is_empty()
    }

    /// Whether it is a fork with no checkpoint of its own saved, so that only its drafts are apart from its parent.
    pub fn is_fresh_fork(&self) -> bool {
        self.records().any(|it| it.history.latest.parent.is_some())
    }

    /// Those that it can do without, if they are lost. Once it has ended, nothing stands in for its refuge.
    pub fn spare_lineages(&self) -> impl Iterator<Item = &Lineage> {
        let ProgramRecord { history, outcome, .. } = &self.record;
        let refuge = history.refuge.as_ref().filter(|_| outcome.is_none());
        history.fallback.iter().chain(refuge.map(|it| &it.lineage))
    }

    pub fn is_live(&self) -> bool {
        matches!(self.activity, Activity::Running | Activity::Sleeping)
    }

    /// Its sleep, if it is a long sleeper that is not being stopped.
    pub fn long_sleep(&self) -> Option<&LongSleep> {
        self.record.long_sleep.as_ref().filter(|_| !self.record.stopping)
    }

    /// Whether it is live, or is a long sleeper.
    pub fn is_settled(&self) -> bool {
        self.is_live() || self.long_sleep().is_some()
    }

    /// Whether it was put away, and its next owner is restoring it.
    pub fn is_waking(&self) -> bool {
        self.activity == Activity::NotLive
            && self.record.past.last().is_some_and(|last| last.ending == Ending::PutAway)
            && self.record.owner().is_some()
            && self.failover.is_none()
    }

    /// The executor that is restoring it over the network, if any is.
    pub fn fetcher(&self) -> Option<Boot> {
        let is_restoring = self.came_from_afar && self.activity == Activity::NotLive;
        let host = self.replica.as_ref().map(|it| it.host).filter(|&it| !self.has_copy_on(it));
        host.or(self.record.owner().filter(|_| is_restoring))
    }

    /// Whether a ready standby would be live sooner than its replica. One that was begun on suspicion may wait for the
    /// store for long, and so may that of a move whose source has been lost.
    pub fn has_doubtful_replica(&self) -> bool {
        self.replica.as_ref().is_some_and(|it| {
            it.purpose == Purpose::Suspicion
                || it.is_move() && self.failover.is_some() && !it.is_close()
        })
    }

    /// Whether nothing is under way for which it needs an executor.
    pub fn is_left_alone(&self) -> bool {
        self.replica.is_none()
            && self.releasing.is_none()
            && self.upgrade_order().is_none()
            && !self.record.stopping
    }

    /// Whether it could not be restored, and has been neither stopped nor offered to an executor since.
    pub fn awaits_repair(&self) -> bool {
        self.record.owner().is_none()
            && self.record.outcome.is_none()
            && self.record.long_sleep.is_none()
            && self.needs_owner_at.is_none()
    }

    /// Whether it awaits a repair that it could do without, on an executor that can restore these `drafts`.
    pub fn awaits_holder_of(&self, drafts: &[Moment]) -> bool {
        self.awaits_repair() && self.can_go_on_from(drafts)
    }

    /// Whether it has no owner, and could run or be retried on an executor that can restore these `drafts`.
    pub fn can_go_on_from(&self, drafts: &[Moment]) -> bool {
        let leads_on = |it: &Lineage| drafts.iter().any(|draft| it.passes_through(*draft));
        let may_be_retried = self.record.outcome.is_some() && self.needs_module();
        (self.awaits_repair() || may_be_retried) && self.record.history.lineages().any(leads_on)
    }

    /// Whether an operator has retried it, and it has written nothing since.
    pub fn is_only_retried(&self) -> bool {
        let ProgramRecord { past, history, .. } = &self.record;
        let last = past.iter().rfind(|it| matches!(it.ending, Ending::Failed | Ending::Diverged));
        let layers = history.latest.checkpoint.layers.iter().map(|it| it.epoch);
        let mut epochs = history.spans().map(|it| it.epoch).chain(layers);
        last.is_some_and(|failure| epochs.all(|epoch| epoch <= failure.epoch))
    }

    pub fn is_movable(&self) -> bool {
        self.is_staying() && !self.record.stopping
    }

    /// Whether it is live, and no move has begun.
    pub fn is_staying(&self) -> bool {
        self.is_live() && self.replica.is_none() && self.releasing.is_none()
    }

    /// Whether the leader may move it of its own accord.
    pub fn may_move(&self, now: Duration) -> bool {
        self.is_movable() && !self.has_just_failed(now)
    }

    /// Whether its last incarnation ended in this way, and less than so long ago.
    pub fn came_here_within(
        &self,
        time: Duration,
        ending: Ending,
        wall: &WallClock,
        now: Duration,
    ) -> bool {
        let last = self.record.past.last().filter(|last| last.ending == ending);
        last.is_some_and(|last| now < wall.moment_of(last.ended_at_ms, now) + time)
    }

    /// The date at which an operator moved it to where it is, if one did.
    pub fn migrated_at_ms(&self) -> Option<u64> {
        let awake = self.record.past.last().filter(|last| last.ending == Ending::Migrated);
        let asleep = self.record.migrated_asleep.filter(|(epoch, _)| *epoch == self.record.epoch);
        awake.map(|last| last.ended_at_ms).or(asleep.map(|(_, at_ms)| at_ms))
    }

    pub fn is_checkpoint_saved(&self) -> bool {
        let latest = &self.record.history.latest.checkpoint;
        self.saved.as_ref().is_some_and(|saved| saved.history.latest.checkpoint == *latest)
    }

    pub fn has_ended(&self) -> bool {
        self.record.outcome.is_some() && self.saved.as_ref() == Some(&self.record)
    }

    pub fn incarnation(&self) -> Incarnation {
        self.record.incarnation(self.spec.id)
    }

    /// Whether it could go on from its history. If not, that may look like a new program's.
    pub fn has_past(&self) -> bool {
        (self.needs_module() || self.has_exited_since_upgrade()) && !self.removed
    }

    /// Whether it has exited while its history still had the takeover by new code, which may be to blame.
    pub fn has_exited_since_upgrade(&self) -> bool {
        let ProgramRecord { outcome, stopping, history, .. } = &self.record;
        matches!(outcome, Some(Outcome::Exited(_)))
            && *stopping
            && self.spec.predecessor.is_some()
            && history.lineages().any(|it| it.checkpoint.chunks == 0 && it.parent.is_none())
    }

    /// Whether its history is kept only until its console has been read. `clock` is the cluster's.
    pub fn awaits_only_console(&self, clock: Duration) -> bool {
        let ended_at = Duration::from_millis(self.record.unused_since_ms.unwrap_or(0));
        let may_be_rescued = self.has_exited_since_upgrade() && clock < ended_at + RESCUE_WITHIN;
        self.record.stopping && !may_be_rescued
    }

    /// Whether its history and its module are kept, if only to rebuild its console from.
    pub fn keeps_history(&self) -> bool {
        self.needs_module() || self.record.stopping
    }

    /// Whether it might ever run again.
    pub fn needs_module(&self) -> bool {
        !matches!(self.record.outcome, Some(Outcome::Exited(_) | Outcome::Stopped))
    }
}

/// The steps of its life.
impl Program {
    /// Opens the next epoch on `owner`, whose log is durable up to `from`.
    pub fn begin_incarnation(&mut self, owner: Boot, from: Position, now: Duration) {
        (self.assigned_at, self.needs_owner_at, self.waiting.is_in_line) = (now, None, false);
        self.record.epoch = self.record.epoch.next();
        self.record.history.open(self.record.epoch, owner, from);
    }

    /// Closes the open span, in the log of the executor with that name and those watermarks.
    pub fn end_incarnation(
        &mut self,
        (executor, watermarks): (String, Watermarks),
        kept: Range<Position>,
        ending: Ending,
        wall: &WallClock,
        now: Duration,
    ) {
        self.lose_owner();
        self.note_sleep(false, now);
        (self.recovery, self.slow_replay, self.releasing) = (None, None, None);
        self.is_ending = false;
        self.deferred = Deferred::default();
        let ProgramRecord { epoch, history, past, .. } = &mut self.record;
        history.close(kept, watermarks);
        if std::mem::take(&mut self.wrote_nothing) {
            history.drop_empty_span(*epoch);
        }
        past.push(PastIncarnation {
            epoch: *epoch,
            executor,
            ended_at_ms: wall.date_ms(now),
            ending,
        });
        past.drain(..past.len().saturating_sub(PAST_INCARNATIONS_MAX));
    }

    /// Its owner will not run it any more.
    pub fn lose_owner(&mut self) {
        self.activity = Activity::NotLive;
        self.replica.iter_mut().for_each(Replica::stop_rounds);
    }

    /// It must have no owner, and no record after its latest checkpoint.
    pub fn begin_long_sleep(&mut self, long_sleep: LongSleep) {
        let checkpoint = std::mem::take(&mut self.record.history).latest.checkpoint;
        self.record.history.latest.checkpoint = checkpoint;
        (self.record.long_sleep, self.record.migrated_asleep) = (Some(long_sleep), None);
        (self.placement_failure, self.give_ups, self.refusals) = (None, None, None);
        self.waiting = Waiting::default();
    }

    /// It has just become a long sleeper, and is idle since then at the latest.
    pub fn note_idle_since(&mut self, clock_ms: u64) {
        let ProgramRecord { long_sleep, unused_since_ms, .. } = &mut self.record;
        let is_idle = long_sleep.as_ref().is_some_and(|it| !it.wakes_by_itself());
        *unused_since_ms = is_idle.then(|| unused_since_ms.unwrap_or(clock_ms));
    }

    /// `clock` is long sleepers'.
    pub fn end_long_sleep(&mut self, clock: Duration) {
        let ProgramRecord { long_sleep, history, .. } = &mut self.record;
        history.latest.slept_until_ns = long_sleep.take().map(|it| it.uptime_ns(clock));
    }

    /// It must have no owner.
    pub fn end(&mut self, outcome: Outcome) {
        self.record.long_sleep = None;
        (self.record.outcome, self.record.has_console) = (Some(outcome), false);
        (self.failover, self.placement_failure, self.give_ups) = (None, None, None);
        (self.needs_owner_at, self.is_stop_forced) = (None, false);
        self.record.stopping = !self.needs_module();
        self.record.has_failed_under_limits = self.needs_module();
    }

    /// **The rule for dropping a history:** but for `rm`, it goes only once the console has been read from the store.
    pub fn handle_console_stored(&mut self, clock: Duration) {
        self.record.has_console = true;
        if self.awaits_only_console(clock) {
            (self.record.stopping, self.record.history) = (false, History::default());
        }
    }

    /// It has stored a checkpoint, so whatever went wrong before is over.
    pub fn forget_give_ups(&mut self) {
        self.give_ups = None;
    }

    /// It is to be stopped to save its executor so many `bytes`. Returns false if it is leaving anyway.
    pub fn shed(&mut self, bytes: u64) -> bool {
        let is_staying = self.releasing.is_none() && !self.record.stopping;
        if is_staying {
            self.shed_bytes = self.replica.is_none().then_some(bytes);
        }
        is_staying
    }
}
