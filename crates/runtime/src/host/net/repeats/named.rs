//! Finds the try that a repeat follows by the name of their call. Whatever is ambiguous is refused.
//!
//! `driftwood build` has the SDKs send `Driftwood-Call: CALL.TRY`. Calls are counted over the whole
//! program from 1, and each call's tries from 0. In a guest that was made otherwise, a call's content
//! stands in for its name.

use std::collections::VecDeque;

use driftwood_http::{CALL_HEADER, OUTCOME_HEADER, Request, Response};
use driftwood_protocol::EgressRule;

use super::filter::Filter;
use super::{COUNT_HEADER, Fate, content_hash, number_in};
use crate::format::{convert, stored};

/// Calls whose last try failed, and which may be backing off.
const FAILED_MAX: usize = 4096;
/// All others. A repeat of one is refused whether or not it is remembered.
const TAKEN_MAX: usize = 512;
const REFUSED_MAX: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Name {
    Given(u64),
    Content(u64),
    /// No call, but a content that an operator has refused. It is listed among those that have failed.
    Refused(u64),
    /// No call, but a path to which the answer to a change has [led](super::redirects). It is among those taken.
    Redirected(u64),
}

#[derive(Clone, Copy)]
pub(in crate::host::net) struct Try {
    name: Name,
    /// How many came before it.
    number: u32,
    /// Whether another request under this name may have been carried out, which rules out any repeat.
    is_spent: bool,
}

/// The latest try of each recent call, in the order in which they last changed.
#[derive(Default)]
pub(super) struct Calls {
    failed: VecDeque<(Try, Fate)>,
    taken: VecDeque<Try>,
    /// No given name above this has been forgotten.
    forgotten: u64,
    /// The contents that have been forgotten, each as its complement if it was spent.
    forgotten_contents: Filter,
}

impl Try {
    pub fn of(request: &[u8], rule: &EgressRule) -> Option<Self> {
        let (head, length) = Request::parse(request).ok()??;
        let given = head.headers.values(CALL_HEADER).next().and_then(|value| {
            let (call, number) = str::from_utf8(value).ok()?.split_once('.')?;
            Some((Name::Given(call.parse().ok()?), number.parse().ok()?))
        });
        let (name, number) = given.or_else(|| {
            let number = number_in(&head.headers, COUNT_HEADER)?;
            Some((Name::Content(content_hash(&head, &request[length..], rule)?), number))
        })?;
        Some(Self { name, number, is_spent: false })
    }

    fn is_refusal(&self) -> bool {
        matches!(self.name, Name::Refused(_))
    }
}

impl Calls {
    /// Whether `new` repeats a try that may have been carried out.
    pub fn follows_effect(&self, new: Try) -> bool {
        let taken = self.taken.iter().map(|it| (it, &Fate::Taken));
        let mut all = taken.chain(self.failed.iter().map(|(it, fate)| (it, fate)));
        match all.find(|it| it.0.name == new.name) {
            _ if new.number == 0 => false,
            Some((earlier, fate)) => earlier.is_spent || !matches!(fate, Fate::Declined),
            None => !matches!(new.name, Name::Given(call) if call > self.forgotten),
        }
    }

    pub fn take_earlier(&mut self, new: &mut Try) -> Option<Fate> {
        let Some((earlier, fate)) = self.remove(new.name) else {
            // The call that was forgotten may still be under way, or backing off.
            new.is_spent = matches!(new.name, Name::Content(hash) if self.forgotten_contents.may_contain(hash));
            // The tries before it may have failed inside the guest, for want of a connection.
            let is_unseen = matches!(new.name, Name::Given(call) if call > self.forgotten);
            return (new.number > 0 && !is_unseen).then_some(Fate::Taken);
        };
        new.is_spent = earlier.is_spent;
        match (new.name, fate) {
            // Another call with the same content. From here on their repeats look alike.
            (Name::Content(_), _) if new.number == 0 => {
                new.is_spent = true;
                None
            }
            // One try makes several requests if it is redirected, or if middleware asks another model.
            (Name::Given(_), fate @ (Fate::Declined | Fate::Taken))
                if new.number == earlier.number =>
            {
                new.is_spent |= matches!(fate, Fate::Taken);
                None
            }
            (_, fate) if !new.is_spent && new.number >= earlier.number => Some(fate),
            _ => {
                new.is_spent = true;
                Some(Fate::Taken)
            }
        }
    }

    pub fn settle(&mut self, mut of: Try, mut fate: Fate) {
        if let Some((known, known_fate)) = self.remove(of.name) {
            let is_spent = of.is_spent || known.is_spent;
            // The guest may close a try's connection only after it has made the next.
            if known.number > of.number {
                (of, fate) = (known, known_fate);
            }
            of.is_spent = is_spent;
        } else if let Name::Content(hash) = of.name {
            of.is_spent |= self.forgotten_contents.may_contain(!hash);
        }
        let dropped = if let Fate::Taken = fate {
            self.taken.push_back(of);
            let is_full = self.taken.len() > TAKEN_MAX;
            self.taken.pop_front_if(|_| is_full)
        } else {
            self.failed.push_back((of, fate));
            let is_full = self.failed.len() > FAILED_MAX;
            let oldest = || self.failed.iter().position(|(it, _)| !it.is_refusal());
            is_full.then(oldest).flatten().and_then(|at| self.failed.remove(at)).map(|(it, _)| it)
        };
        dropped.into_iter().for_each(|it| self.forget(it));
    }

    fn forget(&mut self, of: Try) {
        match of.name {
            Name::Given(call) => self.forgotten = self.forgotten.max(call),
            Name::Refused(_) | Name::Redirected(_) => {}
            Name::Content(hash) => {
                self.forgotten_contents.insert(if of.is_spent { !hash } else { hash });
            }
        }
    }

    pub fn handle_answer(&mut self, of: Try, received: &[u8]) -> bool {
        let Ok(Some((Response { status, headers, .. }, _))) = Response::parse(received) else {
            return true;
        };
        let is_declined = match status {
            _ if headers.lists(OUTCOME_HEADER, "unknown") => false,
            307 | 308 | 400..500 => true,
            500.. => headers.contains(OUTCOME_HEADER) || !headers.lists("x-should-retry", "false"),
            _ => false,
        };
        if is_declined {
            self.settle(of, Fate::Declined);
        }
        !is_declined
    }

    pub fn refuse(&mut self, content: u64) {
        let oldest = self.refused().next().filter(|_| self.refused().count() >= REFUSED_MAX);
        oldest.into_iter().for_each(|it| _ = self.remove(Name::Refused(it)));
        self.settle(
            Try { name: Name::Refused(content), number: 0, is_spent: false },
            Fate::Declined,
        );
    }

    pub fn refused(&self) -> impl Iterator<Item = u64> {
        self.failed.iter().filter_map(|(it, _)| match it.name {
            Name::Refused(content) => Some(content),
            Name::Given(_) | Name::Content(_) | Name::Redirected(_) => None,
        })
    }

    pub fn note_redirect(&mut self, path: u64) {
        self.settle(Try { name: Name::Redirected(path), number: 0, is_spent: false }, Fate::Taken);
    }

    pub fn redirects(&self) -> impl Iterator<Item = u64> {
        let path = |it: &Try| if let Name::Redirected(path) = it.name { Some(path) } else { None };
        self.taken.iter().filter_map(path)
    }

    pub fn fates(&mut self) -> impl Iterator<Item = &mut Fate> {
        self.failed.iter_mut().map(|(_, fate)| fate)
    }

    fn remove(&mut self, name: Name) -> Option<(Try, Fate)> {
        if let Some(at) = self.taken.iter().rposition(|it| it.name == name) {
            return self.taken.remove(at).map(|it| (it, Fate::Taken));
        }
        self.failed.remove(self.failed.iter().rposition(|(it, _)| it.name == name)?)
    }
}

convert!(enum Name as stored::CallName { Given(call), Content(hash), Refused(hash), Redirected(hash) });
convert!(struct Try as stored::NamedTry { name, number, is_spent });
convert!(struct Calls as stored::NamedCalls { failed, taken, forgotten, forgotten_contents });
