//! What a fork has of its parent.
//!
//! ```text
//!   the parent's checkpoint ─▶ the parent's spans, closed ─▶ fork ─▶ the child's spans
//! ```
//!
//! Nothing is copied to make a fork. Its first lineage names its parent's past, which is kept for as
//! long as that is so. Its first checkpoint is a whole one, so that is not for long.

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, ClockShift, Lineage, ProgramId, Span, Spec};

/// The most effects that a [`Rescue`] lists.
pub const EFFECTS_LISTED_MAX: usize = 64;

/// The past that a lineage begins with, in place of its module's initial state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parent {
    /// Whose past it is. That program may have been removed since.
    pub id: ProgramId,
    /// From its spec then.
    pub uid: String,
    /// Likewise.
    pub name: String,
    /// From its lineage then, which had no parent of its own.
    pub checkpoint: Checkpoint,
    /// Likewise. They are all closed.
    pub spans: Vec<Span>,
    /// Likewise.
    pub clock_shift: Option<ClockShift>,
    /// Likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slept_until_ns: Option<u64>,
    /// Set if the parent had failed.
    pub rescue: Option<Rescue>,
}

impl Parent {
    /// The past of the program `spec`.
    pub fn new(spec: &Spec, lineage: Lineage, rescue: Option<Rescue>) -> Self {
        let Lineage { checkpoint, spans, clock_shift, slept_until_ns, parent, .. } = lineage;
        assert!(parent.is_none(), "a fork is forked only once it has a checkpoint");
        let (id, uid, name) = (spec.id, spec.uid.clone(), spec.name.clone());
        Self { id, uid, name, checkpoint, spans, clock_shift, slept_until_ns, rescue }
    }

    /// How to rebuild the parent.
    pub fn lineage(&self) -> Lineage {
        let (checkpoint, spans) = (self.checkpoint.clone(), self.spans.clone());
        let Self { clock_shift, slept_until_ns, .. } = *self;
        Lineage { checkpoint, spans, clock_shift, slept_until_ns, ..Lineage::default() }
    }

    /// What to replay the parent's past with. Limits and egress rules may have changed since the fork,
    /// but the journal has those.
    pub fn spec(&self, child: &Spec) -> Spec {
        child.for_program(self.id, self.uid.clone(), self.name.clone())
    }
}

/// The last wait of a failed program from which a fork does not fail too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rescue {
    /// How many chunks the parent had journaled by then.
    pub chunks: u64,
    /// How often it was woken afterwards: by a user, a server or a timer.
    pub inputs_left_out: u64,
    /// The first of the effects that it had under way then or began afterwards.
    pub effects: Vec<SentEffect>,
    /// How many more there are.
    pub unlisted_effects: u64,
}

/// An effect that may have reached its server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentEffect {
    /// Its `Idempotency-Key`.
    pub key: String,
    /// Its method.
    pub method: String,
    /// Where it went, without the query.
    pub url: String,
}
