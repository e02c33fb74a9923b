//! The moment to which `rollback --rewind` takes a program.
//!
//! ```text
//!   good ─ hand-over ─▶ withdrawn ─ hand-over ─▶ withdrawn, or good code with the state from there ─▶ now
//!        ▲ this one
//! ```
//!
//! It follows the program's own line of predecessors, so it never lands on a branch that a rewind has left. A program
//! that is there has nothing more to undo, so a repeat goes no further.

use driftwood_protocol::Spec;
use driftwood_protocol::refuge::OldCode;

use super::due::Aim;
use crate::cluster::fleet::Program;
use crate::view::RolloutKind;

#[derive(Clone, Copy)]
pub enum WayBack<'p> {
    /// No withdrawn code has had its state.
    Here,
    /// The moment at which the code with this `uid` handed over.
    HandOver(&'p String),
    /// It was started on withdrawn code.
    Never,
    /// There was such a moment, and it is no longer kept.
    Lost,
}

/// What one code of a program's past is to the rollback.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Withdrawn,
    Target,
    /// Or deployed since the rollback.
    Older,
}

impl Aim<'_> {
    /// Nothing, if that cannot be known.
    pub fn standing_of(self, spec: &Spec) -> Option<Standing> {
        if self.target.app.has_code_of(spec) {
            return Some(Standing::Target);
        }
        let sources = self.revisions.sources_of(spec).filter(|it| self.rollout.knows(*it));
        let mut standings = sources.map(|it| match self.withdraws(it) {
            true => Standing::Withdrawn,
            false => Standing::Older,
        });
        let first = standings.next().unwrap_or(Standing::Older);
        standings.all(|it| it == first).then_some(first)
    }

    /// The `standing` is that of its present code.
    pub fn way_back(self, program: &Program, mut standing: Standing) -> WayBack<'_> {
        let (mut moment, mut best) = (WayBack::Here, None);
        let mut predecessor = program.spec.predecessor.as_ref();
        while let Some(uid) = predecessor {
            let Some(code) = program.old_code_of(uid) else {
                return if standing == Standing::Withdrawn { WayBack::Lost } else { moment };
            };
            let earlier = code.map_or(Standing::Older, |it| self.standing_of_old(program, it));
            if standing != Standing::Withdrawn {
                let has_spoilt_state = standing == Standing::Target
                    && earlier == Standing::Withdrawn
                    && code.is_some_and(|it| self.undoes(it));
                if !has_spoilt_state {
                    return moment;
                }
                best = best.or(Some(moment));
            }
            (moment, standing) = (WayBack::HandOver(uid), earlier);
            predecessor = code.and_then(|it| it.predecessor.as_ref());
        }
        if standing == Standing::Withdrawn { best.unwrap_or(WayBack::Never) } else { moment }
    }

    fn standing_of_old(self, program: &Program, code: &OldCode) -> Standing {
        match self.revisions.of_old_code(code, &program.spec) {
            Some(it)
                if it.app.code_for(&program.spec) == self.target.app.code_for(&program.spec) =>
            {
                Standing::Target
            }
            _ if code.source() <= self.target.number => Standing::Older,
            _ => Standing::Withdrawn,
        }
    }

    /// A release that was rolled back before the last deploy is over. The operator has kept the state that it left.
    fn undoes(self, code: &OldCode) -> bool {
        match self.rollout.kind {
            RolloutKind::Rollback { from, .. } if self.rollout.is_of_level_4() => {
                code.revision == from && from > self.target.number
            }
            _ => self
                .revisions
                .line(self.rollout.newest_revision)
                .any(|it| it.number == code.revision),
        }
    }
}
