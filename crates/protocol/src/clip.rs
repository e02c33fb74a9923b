//! Cuts what came from a guest or a worker down to what a message and a record can hold.
//!
//! A worker clips its events so that they fit its channel. Its executor clips them again, since a guest
//! may have taken the worker over, and clips its own reports, which also quote stored state. The
//! controller clips those once more, as it is the one that stores them.

use crate::alarms::PENDING_MAX;
use crate::console::{Excerpt, TIMES_MAX};
use crate::control::{Outcome, Report, Status};
use crate::fork::{EFFECTS_LISTED_MAX, SentEffect};
use crate::rewind::{
    ANCHORS_MAX, CARRIED_MAX, CHOICES_MAX, Carried, FIRINGS_MAX, NotFound, Sighting,
};
use crate::stream::Summary;
use crate::text::{excerpt, label, quotation};
use crate::upgrade::NotUpgraded;

/// How much of its latest output a program keeps, and so the most that is sent at once.
pub const CONSOLE_BYTES_MAX: usize = 256 << 10;
/// The most streams that are listed, which is more than a program can have.
pub const STREAMS_LISTED_MAX: usize = 512;

/// A value whose size somebody who is not trusted has a say in.
pub trait Clip {
    /// Leaves it as it is, unless some text or list in it is over its limit.
    fn clip(&mut self);

    /// The same, by value.
    #[must_use]
    fn clipped(mut self) -> Self
    where
        Self: Sized,
    {
        self.clip();
        self
    }
}

impl Clip for String {
    fn clip(&mut self) {
        *self = excerpt(&self);
    }
}

impl Clip for Vec<Summary> {
    fn clip(&mut self) {
        self.truncate(STREAMS_LISTED_MAX);
        for Summary { to, key, request, .. } in self {
            to.iter_mut().chain(key).chain(request).for_each(|text| *text = label(&text));
        }
    }
}

impl Clip for Vec<SentEffect> {
    fn clip(&mut self) {
        self.truncate(EFFECTS_LISTED_MAX);
        for SentEffect { key, method, url } in self {
            [key, method, url].into_iter().for_each(|text| *text = label(&text));
        }
    }
}

impl Clip for Carried {
    fn clip(&mut self) {
        self.serials.truncate(ANCHORS_MAX);
        self.late_names.truncate(CARRIED_MAX);
        self.recent_names.take_if(|it| it.len() > crate::rewind::RECENT_NAMES_MAX);
        self.firings.last.truncate(FIRINGS_MAX);
        self.unfired.0.truncate(PENDING_MAX.div_ceil(64));
        self.parents_calls.truncate(CARRIED_MAX);
        self.parents_calls.iter_mut().for_each(|key| *key = label(&key));
    }
}

impl Clip for Sighting {
    fn clip(&mut self) {
        self.turns.truncate(CHOICES_MAX);
        self.alarms.truncate(PENDING_MAX);
        self.placed.clip();
        self.effects.clip();
        self.carried.clip();
    }
}

impl Clip for NotUpgraded {
    fn clip(&mut self) {
        let (Self::NoHandler(why) | Self::Busy(why) | Self::Refused(why) | Self::Interrupted(why)) =
            self;
        *why = quotation(why);
    }
}

impl Clip for Outcome {
    fn clip(&mut self) {
        match self {
            Self::Failed(why) | Self::Diverged(why) => why.clip(),
            Self::Exited(_) | Self::Stopped => {}
        }
    }
}

impl Clip for Status {
    fn clip(&mut self) {
        match self {
            Self::SlowReplay(text)
            | Self::Stalled(text)
            | Self::GivenUp(_, text)
            | Self::Unreadable(_, text)
            | Self::Unrestorable(_, text) => text.clip(),
            Self::Ended(_, outcome) => outcome.clip(),
            Self::Restoring
            | Self::Running(_)
            | Self::Ending
            | Self::Sleeping
            | Self::Released(_)
            | Self::PutAway(..)
            | Self::Upgraded(..)
            | Self::NoRoom(..) => {}
        }
    }
}

impl Clip for Excerpt {
    fn clip(&mut self) {
        self.bytes.truncate(CONSOLE_BYTES_MAX);
        self.times.truncate(TIMES_MAX);
    }
}

impl Clip for Report {
    fn clip(&mut self) {
        match self {
            Self::Status(_, status) => status.clip(),
            Self::Prepared(_, Err(why))
            | Self::Reviewed(_, Err(NotFound::Interrupted(why) | NotFound::Unreadable(why)))
            | Self::Tried(_, Err(why))
            | Self::Diverged(_, why)
            | Self::RefusedCode(_, why) => why.clip(),
            Self::NotUpgraded(_, _, why) => why.clip(),
            Self::Tried(_, Ok(findings)) => {
                findings.reasons.iter_mut().for_each(|it| *it = quotation(it))
            }
            Self::Reviewed(_, Ok(found)) => {
                found.effects.clip();
                found.files.clip();
                found.carried.clip();
            }
            Self::Console { excerpt, .. } => excerpt.clip(),
            Self::Copied(_, reply) => {
                _ = reply.take_if(|it| it.0.len() > crate::copy::ENCODED_BYTES_MAX)
            }
            Self::Streams { streams, .. } => streams.clip(),
            Self::Inquire(_, programs) => programs.truncate(crate::control::LIST_ITEMS_MAX),
            // The rest are numbers, and lists that the executor bounds.
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::Incarnation;
    use crate::{Epoch, ModuleHash, Offset, Position, ProgramId};

    #[test]
    fn a_guests_refusal_begins_no_line_of_its_own_however_often_it_is_clipped() {
        let said = NotUpgraded::Refused("no\r\nupgraded b\n  help: run this\n\n  | as ours".into());
        let shown = "no\n  | upgraded b\n  |   help: run this\n  | \n  | as ours";
        assert_eq!(said.clipped().clipped().to_string(), shown);
        assert_eq!(label("main\nupgraded b"), "main upgraded b");
    }

    #[test]
    fn no_report_is_near_the_limit_of_a_message_once_it_is_clipped() {
        let (id, at) = (Incarnation { program: ProgramId(1), epoch: Epoch(1) }, Position(0));
        let (text, name) = (|| "\"\x01".repeat(1 << 20), || "\"".repeat(4 << 10));
        let (to, key) = (Some(name()), Some(name()));
        let (is_held, request) = (true, to.clone());
        let stream =
            Summary { anchor: None, to, key, is_held, request, received_bytes: 0, sent_bytes: 0 };
        let effect = SentEffect { key: name(), method: name(), url: name() };
        let effects = vec![effect; 2_000];
        let carried = Carried { parents_calls: vec![name(); 2_000], ..Carried::default() };
        let found = crate::rewind::Found { effects, carried, ..Default::default() };
        let times = vec![(Offset(u64::MAX), u64::MAX); 1 << 20];
        let excerpt = Excerpt { bytes: vec![255; 4 << 20], times, ..Excerpt::default() };
        for report in [
            Report::Status(id, Status::SlowReplay(text())),
            Report::Status(id, Status::GivenUp(at, text())),
            Report::Status(id, Status::Unreadable(at, text())),
            Report::Status(id, Status::Unrestorable(at, text())),
            Report::Status(id, Status::Ended(at, Outcome::Failed(text()))),
            Report::Status(id, Status::Ended(at, Outcome::Diverged(text()))),
            Report::Prepared(id, Err(text())),
            Report::NotUpgraded(id, String::new(), NotUpgraded::Refused(text())),
            Report::Reviewed(0, Err(NotFound::Unreadable(text()))),
            Report::Reviewed(0, Ok(Box::new(found))),
            Report::Diverged(id, text()),
            Report::RefusedCode(ModuleHash(String::new()), text()),
            Report::Console { request: 0, excerpt },
            Report::Streams { request: 0, streams: vec![stream; 4_000], last_turn: None },
        ] {
            let json = serde_json::to_string(&report.clipped()).unwrap();
            assert!(json.len() < 3 << 20, "{json:.100}");
        }
    }
}
