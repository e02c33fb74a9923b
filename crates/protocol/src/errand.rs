//! What an anchor that has no leader asks of it for a program, through executors.
//!
//! An answer repeats its question, since it may reach a process that has replaced the one which asked.

use serde::{Deserialize, Serialize};

use crate::ProgramId;
use crate::control::{AnchorReport, ChildAnswer, ChildRequest};
use crate::naming::Denial;
use crate::ticket::{IssuedTicket, Terms};

/// Each is like the [`AnchorReport`] of its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Errand {
    /// To start, find or remove a child.
    Child(ChildRequest),
    /// To make the program a ticket.
    Ticket(u64, ProgramId, Terms),
}

/// An [`Errand`], and what has come of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrandDone {
    /// See [`Errand::Child`].
    Child(ChildRequest, ChildAnswer),
    /// See [`Errand::Ticket`].
    Ticket(u64, ProgramId, Terms, Result<IssuedTicket, Denial>),
}

impl From<Errand> for AnchorReport {
    fn from(errand: Errand) -> Self {
        match errand {
            Errand::Child(request) => Self::Child(request),
            Errand::Ticket(number, program, terms) => Self::Ticket(number, program, terms),
        }
    }
}
