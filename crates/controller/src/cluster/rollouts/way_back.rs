//! The moment to which `rollback --rewind` takes a program.
//!
//! ```text
//!   good ─ hand-over ─▶ withdrawn ─ hand-over ─▶ withdrawn, or good code with the state from there ─▶ now
//!        ▲ this one
//! ```
//!
//! It follows the program's own line of predecessors, so it never lands on a branch that a rewind has left. A program
//! that is there has nothing more to undo, so a repeat goes no further.

use driftwood_protocol::refuge::OldCode;

use super::due::Aim;
use crate::cluster::fleet::Program;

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
enum Standing {
    Withdrawn,
    Target,
    /// Code of which no revision is kept is older than any that is.
    Older,
}

impl Aim<'_> {
    pub fn way_back(self, program: &Program) -> WayBack<'_> {
        let spec = &program.spec;
        let mut standing = match self.left_by(spec) {
            Some(_) => self.standing_of_later(program, spec.predecessor.as_ref()),
            None if self.target.app.has_code_of(spec) => Standing::Target,
            None => Standing::Older,
        };
        let (mut moment, mut best) = (WayBack::Here, None);
        let mut predecessor = spec.predecessor.as_ref();
        while let Some(uid) = predecessor {
            let Some(code) = program.old_code_of(uid) else {
                return if standing == Standing::Withdrawn { WayBack::Lost } else { moment };
            };
            let earlier = code.map_or(Standing::Older, |it| self.standing_of(program, it));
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

    fn standing_of(self, program: &Program, code: &OldCode) -> Standing {
        match self.revisions.of_old_code(code, &program.spec) {
            Some(it)
                if it.app.code_for(&program.spec) == self.target.app.code_for(&program.spec) =>
            {
                Standing::Target
            }
            _ if code.revision <= self.target.number => Standing::Older,
            _ => self.standing_of_later(program, code.predecessor.as_ref()),
        }
    }

    /// For the code that followed this `predecessor`, and that a revision after the target has. That revision may only
    /// repeat code which the program has had since an earlier one.
    fn standing_of_later(self, program: &Program, predecessor: Option<&String>) -> Standing {
        let came_as = predecessor.and_then(|it| program.old_code_of(it)??.next_revision);
        let all = program.record.archive.hand_overs().filter_map(|it| it.1);
        let left_as = all.filter(|it| it.predecessor.as_ref() == predecessor).map(|it| it.revision);
        match left_as.chain(came_as).any(|it| it <= self.target.number) {
            true => Standing::Older,
            false => Standing::Withdrawn,
        }
    }

    /// A release that was rolled back before the last deploy is over. The operator has kept the state that it left.
    fn undoes(self, code: &OldCode) -> bool {
        self.revisions.line(self.rollout.newest_revision).any(|it| it.number == code.revision)
    }
}
