//! The [`Shadow`] that a tracker keeps from one capture to the next, so as to make their layers smaller.
//!
//! It is lent to each snapshot, so that the guest need not wait while pages are compared.

use std::sync::mpsc;

use crate::shadow::Shadow;

/// The tracker's end.
#[derive(Default)]
pub(crate) struct Lender {
    /// It is empty while the real one is lent.
    own: Shadow,
    lent: Option<mpsc::Receiver<Shadow>>,
}

/// A snapshot's end. If it is dropped, the tracker begins again with an empty shadow.
pub(crate) struct Loan {
    pub shadow: Shadow,
    back: mpsc::Sender<Shadow>,
}

impl Lender {
    /// A loan that is not back when it is first wanted would miss pages of the next capture, and is given up.
    pub fn recall(&mut self) -> &mut Shadow {
        if let Some(shadow) = self.lent.take().and_then(|lent| lent.try_recv().ok()) {
            self.own = shadow;
        }
        &mut self.own
    }

    pub fn lend(&mut self) -> Loan {
        let (own, (back, lent)) = (self.recall(), mpsc::channel());
        let shadow = std::mem::replace(own, own.emptied());
        self.lent = Some(lent);
        Loan { shadow, back }
    }
}

impl Loan {
    pub fn give_back(self) {
        _ = self.back.send(self.shadow);
    }
}
