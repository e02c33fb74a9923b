//! All that the leader knows of one program.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Outcome, Recovery};
use driftwood_protocol::{Boot, Checkpoint, ClockShift, Position, ProgramId, Spec};

use crate::cluster::compatibility::Refusals;
use crate::cluster::give_ups::GiveUps;
use crate::cluster::moves::{PlacementFailure, Replica};
use crate::cluster::upgrades::Upgrade;
use crate::records::ProgramRecord;
use crate::view::Ending;

pub struct Program {
    pub spec: Arc<Spec>,
    /// Whether `spec` has to be written along with the record.
    pub is_spec_dirty: bool,
    /// The leader's latest decisions, which may not be saved yet.
    pub record: ProgramRecord,
    /// As the metadata store holds it.
    pub saved: Option<ProgramRecord>,
    /// As the commit in flight writes it.
    pub saving: Option<ProgramRecord>,
    pub removed: bool,
    pub activity: Activity,
    /// When this leader last gave it an owner.
    pub assigned_at: Duration,
    pub recovery: Option<Recovery>,
    /// Where its replay has long been computing, as its owner last said.
    pub slow_replay: Option<String>,
    /// Whether its owner has said that the current incarnation has ended with no record.
    pub wrote_nothing: bool,
    /// When to look for an owner, while it waits for one.
    pub needs_owner_at: Option<Duration>,
    /// Since when its standby has lacked its checkpoint: it has yet to download it, is late, or has failed to.
    pub standby_cold_since: Option<Duration>,
    /// Who will be its standby once it has the checkpoint. This is not saved, so a new leader chooses again.
    pub candidate: Option<Boot>,
    pub replica: Option<Replica>,
    /// Why `Release` was sent. It cannot be taken back.
    pub releasing: Option<Ending>,
    pub upgrade: Option<Box<Upgrade>>,
    /// Changes to its history that wait while it has a replica, which a new checkpoint would make
    /// useless.
    pub deferred: Deferred,
    pub placement_failure: Option<PlacementFailure>,
    pub refusals: Option<Box<Refusals>>,
    pub give_ups: Option<Box<GiveUps>>,
    /// Its size, from when it is stopped to save its executor's memory until it has an owner again.
    pub shed_bytes: Option<u64>,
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
    pub adoption: Option<ClockShift>,
    pub drop_fallback: bool,
}

impl Program {
    pub fn new(spec: Spec, record: ProgramRecord) -> Self {
        Self {
            spec: Arc::new(spec),
            is_spec_dirty: true,
            record,
            saved: None,
            saving: None,
            removed: false,
            activity: Activity::NotLive,
            assigned_at: Duration::ZERO,
            recovery: None,
            slow_replay: None,
            wrote_nothing: false,
            needs_owner_at: None,
            standby_cold_since: None,
            candidate: None,
            replica: None,
            releasing: None,
            upgrade: None,
            deferred: Deferred::default(),
            placement_failure: None,
            refusals: None,
            give_ups: None,
            shed_bytes: None,
            failover: None,
        }
    }

    pub fn found(spec: Spec, saved: ProgramRecord) -> Self {
        let activity = if saved.owner().is_some() { Activity::Unknown } else { Activity::NotLive };
        Self {
            saved: Some(saved.clone()),
            is_spec_dirty: false,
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

    /// Its replica's answer to the round that is under way no longer leads to a move. Returns whether it would have.
    pub fn pause_replica(&mut self) -> bool {
        self.replica.as_mut().is_some_and(|it| std::mem::take(&mut it.is_in_round))
    }

    pub fn is_live(&self) -> bool {
        matches!(self.activity, Activity::Running | Activity::Sleeping)
    }

    pub fn is_movable(&self) -> bool {
        self.is_live()
            && self.replica.is_none()
            && self.releasing.is_none()
            && !self.record.stopping
    }

    /// One that has failed or diverged does too, or the store would have the only copy of its state.
    pub fn wants_standby(&self) -> bool {
        self.is_movable() || (self.record.outcome.is_some() && self.has_layers())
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

    /// Whether its history is still kept. If not, that looks like a new program's.
    pub fn has_past(&self) -> bool {
        self.needs_module() && !self.removed
    }

    /// Whether it might ever run again.
    pub fn needs_module(&self) -> bool {
        !matches!(self.record.outcome, Some(Outcome::Exited(_) | Outcome::Stopped))
    }
}
