//! What a fork has of its parent.
//!
//! ```text
//!   the parent's checkpoint ─▶ the parent's spans, closed ─▶ fork ─▶ the child's spans
//! ```
//!
//! Nothing is copied to make a fork. Its first lineage names its parent's past, which is kept for as
//! long as that is so. Its first checkpoint is a whole one, so that is not for long.

use serde::{Deserialize, Serialize};

use crate::past::Segment;
use crate::placed::DiscardedFiles;
use crate::rewind::{Carried, Turns};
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
    /// Likewise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub segments: Vec<Segment>,
    /// Likewise. They are all closed.
    pub spans: Vec<Span>,
    /// Likewise.
    pub clock_shift: Option<ClockShift>,
    /// Likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slept_until_ns: Option<u64>,
    /// Set unless the fork has all of that past, and goes on as its parent would.
    pub rescue: Option<Rescue>,
    /// Forks of it that were forked or rewound in turn, each before it had a checkpoint. The past goes on through
    /// theirs. From level 3 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forks: Vec<FailedFork>,
}

/// A fork that was forked or rewound from before its first checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedFork {
    /// From its spec.
    pub id: ProgramId,
    /// Likewise.
    pub uid: String,
    /// Likewise.
    pub name: String,
    /// What it has journaled first, if the store has that. From level 5 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub segments: Vec<Segment>,
    /// The rest.
    pub spans: Vec<Span>,
    /// How much of that counts.
    pub rescue: Rescue,
}

/// The records of one of the programs in a [`Parent`].
pub struct Stretch<'a> {
    /// That program.
    pub id: ProgramId,
    /// From its spec.
    pub uid: &'a str,
    /// The first chunk that its segments lack.
    pub stored_until: u64,
    /// The first that does not count. With none, all do that the spans hold.
    pub end: Option<u64>,
    /// Where they are.
    pub segments: &'a [Segment],
    /// Where the rest are.
    pub spans: &'a [Span],
}

impl Parent {
    /// The past of the program `spec`.
    pub fn new(spec: &Spec, lineage: Lineage, rescue: Option<Rescue>) -> Self {
        let Lineage { checkpoint, segments, spans, clock_shift, slept_until_ns, parent, .. } =
            lineage;
        let (id, uid, name) = (spec.id, spec.uid.clone(), spec.name.clone());
        if let Some(mut parent) = parent {
            let rescue = rescue.expect("a living fork is forked only once it has a checkpoint");
            // Only the last rescue's effects are ever shown.
            parent.rescues_mut().for_each(Rescue::forget_lists);
            parent.forks.push(FailedFork { id, uid, name, segments, spans, rescue });
            return *parent;
        }
        Self {
            id,
            uid,
            name,
            checkpoint,
            segments,
            spans,
            clock_shift,
            slept_until_ns,
            rescue,
            forks: Vec::new(),
        }
    }

    /// Where the past of the last program in it is cut off.
    pub fn last_rescue(&self) -> Option<&Rescue> {
        self.forks.last().map(|it| &it.rescue).or(self.rescue.as_ref())
    }

    /// How the last program in this past becomes the fork.
    pub fn terms(&self) -> ForkTerms {
        let Rescue { is_paused, breaks_effects, carried, .. } =
            self.last_rescue().cloned().unwrap_or_default();
        ForkTerms { is_paused, breaks_effects, carried }
    }

    /// The last rescue, and those of the programs before it.
    pub fn rescues_mut(&mut self) -> impl Iterator<Item = &mut Rescue> {
        self.rescue.iter_mut().chain(self.forks.iter_mut().map(|it| &mut it.rescue))
    }

    /// The records of each of those programs, oldest first.
    pub fn stretches(&self) -> impl Iterator<Item = Stretch<'_>> {
        let Self { id, uid, checkpoint, segments, spans, rescue, .. } = self;
        let first = (*id, uid, checkpoint.chunks, rescue.as_ref(), segments, spans);
        let later = self.forks.iter();
        let later = later.map(|it| (it.id, &it.uid, 0, Some(&it.rescue), &it.segments, &it.spans));
        std::iter::once(first).chain(later).map(|(id, uid, start, rescue, segments, spans)| {
            let stored_until = segments.last().map_or(start, |it| it.chunks.end);
            let end = rescue.map(|it| it.chunks).filter(|it| *it < u64::MAX);
            Stretch { id, uid, stored_until, end, segments, spans }
        })
    }

    /// The same, to change them.
    pub fn stretches_mut(
        &mut self,
    ) -> impl Iterator<Item = (ProgramId, &mut Vec<Segment>, &mut Vec<Span>)> {
        let later = self.forks.iter_mut().map(|it| (it.id, &mut it.segments, &mut it.spans));
        std::iter::once((self.id, &mut self.segments, &mut self.spans)).chain(later)
    }

    /// The spans of all those programs.
    pub fn all_spans(&self) -> impl Iterator<Item = &Span> {
        self.spans.iter().chain(self.forks.iter().flat_map(|it| &it.spans))
    }

    /// The same, to change them.
    pub fn all_spans_mut(&mut self) -> impl Iterator<Item = &mut Span> {
        self.spans.iter_mut().chain(self.forks.iter_mut().flat_map(|it| &mut it.spans))
    }

    /// How to rebuild the last program in this past.
    pub fn lineage(&self) -> Lineage {
        if let Some((last, earlier)) = self.forks.split_last() {
            let parent = Some(Box::new(Self { forks: earlier.to_vec(), ..self.clone() }));
            let (segments, spans) = (last.segments.clone(), last.spans.clone());
            return Lineage { segments, spans, parent, ..Lineage::default() };
        }
        let (checkpoint, spans) = (self.checkpoint.clone(), self.spans.clone());
        let Self { clock_shift, slept_until_ns, .. } = *self;
        let segments = self.segments.clone();
        Lineage { checkpoint, segments, spans, clock_shift, slept_until_ns, ..Lineage::default() }
    }

    /// What to replay the parent's past with. Limits and egress rules may have changed since the fork,
    /// but the journal has those.
    pub fn spec(&self, child: &Spec) -> Spec {
        match self.forks.last() {
            Some(last) => child.for_program(last.id, last.uid.clone(), last.name.clone()),
            None => child.for_program(self.id, self.uid.clone(), self.name.clone()),
        }
    }
}

/// The moment of its parent's past at which a fork begins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rescue {
    /// How many chunks the parent had journaled by then.
    pub chunks: u64,
    /// Set if the moment lies within the last of those. Only level 3 wrote it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut: Option<Cut>,
    /// Whether it goes back to the old code, as that handed over. From level 3 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_before_upgrade: bool,
    /// Whether the fork's connections fall silent instead of breaking, and it is [paused](crate::permit::Hold::Paused).
    /// From level 3 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_paused: bool,
    /// Whether its effects break all the same, so that the turn which waits for them ends.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub breaks_effects: bool,
    /// No record has this set.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_hold: bool,
    /// How many turns came afterwards. Earlier levels counted inputs.
    pub inputs_left_out: u64,
    /// The first of the effects that it had under way then or began afterwards.
    pub effects: Vec<SentEffect>,
    /// How many more there are.
    pub unlisted_effects: u64,
    /// Which turns those are. From level 4 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turns: Option<Turns>,
    /// What `cp` wrote afterwards, if it is a rewind. From level 5 on.
    #[serde(default, skip_serializing_if = "DiscardedFiles::is_empty")]
    pub files: DiscardedFiles,
    /// Set if the fork is the program itself, after a [rewind](crate::rewind).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub carried: Option<Box<Carried>>,
}

impl Rescue {
    /// What is kept of the parent has led through so many `chunks`.
    pub fn check_reached(&self, chunks: u64) -> Result<(), String> {
        match self.chunks {
            due if due == u64::MAX || due <= chunks => Ok(()),
            due => Err(format!("its parent's past ends after {chunks} chunks of {due}")),
        }
    }

    /// Its effects and files are only counted from now on.
    pub fn forget_lists(&mut self) {
        self.unlisted_effects += std::mem::take(&mut self.effects).len() as u64;
        self.files = DiscardedFiles { paths: Vec::new(), unlisted: self.files.count() };
    }
}

/// The part of a [`Rescue`] that the program's host needs. By default, every connection and effect breaks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForkTerms {
    /// As in the rescue.
    pub is_paused: bool,
    /// Likewise.
    pub breaks_effects: bool,
    /// Likewise.
    pub carried: Option<Box<Carried>>,
}

/// How level 3 took the fatal input away from a guest that was given it together with others.
///
/// The chunk is replayed until the guest is about to read that input. It then runs on with no further
/// record, until it waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// How many host calls the guest has finished by then.
    pub calls: u64,
    /// The host's number for the stream.
    pub stream: u64,
    /// How many of its unread bytes come before the fatal input.
    pub bytes: u64,
    /// Whether the guest may still read what other users have sent.
    pub spares_others: bool,
    /// A guest that does not wait is stopped at its first host call after so many steps.
    pub steps_max: u64,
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
