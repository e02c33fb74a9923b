//! What a tracker remembers from one capture to the next, so as to make their layers smaller.
//!
//! It is lent to each snapshot, so that the guest need not wait while pages are compared.

use std::sync::mpsc;

use crate::shadow::Shadow;
use crate::trial::Trial;

/// Looking for repeats costs CPU at each capture and each merge, so they must be one byte in so many of the pages
/// that are stored whole. See `journal/references-to-text.md`.
const BYTES_PER_REPEATED: usize = 3;

#[derive(Default)]
pub(crate) struct Savings {
    pub shadow: Shadow,
    pub references: Trial,
}

/// The tracker's end.
#[derive(Default)]
pub(crate) struct Lender {
    /// Its shadow is empty while the real one is lent.
    own: Savings,
    lent: Option<mpsc::Receiver<Savings>>,
}

/// A snapshot's end. If it is dropped, the tracker begins again with an empty shadow.
pub(crate) struct Loan {
    pub savings: Savings,
    back: mpsc::Sender<Savings>,
}

impl Lender {
    /// A loan that is not back when it is first wanted would miss pages of the next capture, and is given up.
    pub fn recall(&mut self) -> &mut Savings {
        if let Some(savings) = self.lent.take().and_then(|lent| lent.try_recv().ok()) {
            self.own = savings;
        }
        &mut self.own
    }

    pub fn try_references(&mut self) {
        self.recall().references = Trial::saving_one_in(BYTES_PER_REPEATED);
    }

    pub fn lend(&mut self) -> Loan {
        let (own, (back, lent)) = (self.recall(), mpsc::channel());
        let emptied = Savings { shadow: own.shadow.emptied(), references: own.references };
        let savings = std::mem::replace(own, emptied);
        self.lent = Some(lent);
        Loan { savings, back }
    }
}

impl Loan {
    pub fn give_back(self) {
        _ = self.back.send(self.savings);
    }
}
