//! What to do when a request for an answer's rest has brought no event: ask again, or give up.
//!
//! No setback but a 204 says anything about [whether the answer is whole](super::completion).

use std::time::Duration;

use super::completion::{Protocol, Sign, Stage};
use super::{Cursor, Wait};

/// How long one attempt keeps asking a server that has nothing yet. Only the next attempt makes the program
/// let go of an earlier stream, and a server of MCP sends nothing while it has that.
const PATIENCE: Duration = Duration::from_secs(30);
/// The same while a model is silent, or a server says when to come back. Eight attempts last half an hour.
const LONG_PATIENCE: Duration = Duration::from_secs(225);
/// The pauses between those requests double from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(2));
/// The longest that a server can put off the rest of an answer at a time.
pub const ASKED_PAUSE_MAX: Duration = Duration::from_secs(60);

/// How a request for the rest has come to nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Setback {
    /// A 204.
    NoContent,
    /// The server will not go on, goes on in the wrong place, or cannot be asked.
    Refusal,
    /// It cannot answer just now, or its connection has broken.
    Outage,
    /// It has ended a stream that had nothing yet, as a server of MCP may.
    Deferral,
    /// It neither goes on nor ends.
    Silence,
    /// It goes on with an event that [may as well begin a new answer](super::seam).
    Offer { name: String, is_blank: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    Finish,
    /// This attempt repeats its request after a pause.
    Repeat(Duration),
    /// The program is to make another attempt, if it has any left.
    NewAttempt,
    Fail,
}

/// One attempt's requests for the rest of an answer.
#[derive(Default)]
pub struct Retries {
    waited: Duration,
    offers: Vec<String>,
    has_offered_data: bool,
    left_out: Option<String>,
}

impl Retries {
    /// The ids with which the earlier requests began.
    pub fn first_ids(&self) -> Vec<String> {
        self.offers.iter().chain(&self.left_out).cloned().collect()
    }

    pub fn handle_left_out(&mut self, name: &str) {
        self.left_out = Some(name.into());
    }

    /// `at` is where the request asked to go on, and `asked` how long the server wants to be left alone.
    pub fn handle(
        &mut self,
        setback: Setback,
        protocol: Protocol,
        at: &Cursor,
        asked: Duration,
    ) -> Next {
        let has_offered = !self.offers.is_empty();
        let stage = match setback {
            Setback::NoContent if !has_offered => at.stage.after(Sign::NoContent, protocol),
            _ => at.stage,
        };
        if stage.is_whole() {
            return Next::Finish;
        }
        match setback {
            Setback::NoContent | Setback::Refusal => Next::Fail,
            Setback::Offer { .. } if self.has_offered_data => Next::Fail,
            Setback::Offer { name, is_blank } => {
                self.offers.push(name);
                self.has_offered_data = !is_blank;
                Next::Repeat(asked.clamp(PAUSES.0, ASKED_PAUSE_MAX))
            }
            // A new attempt would not know of the offer.
            Setback::Outage if has_offered => self.poll(asked, PATIENCE),
            Setback::Outage => Next::NewAttempt,
            // Most such answers are over, and their programs should not wait long for the error.
            Setback::Deferral if stage == Stage::Closed => Next::NewAttempt,
            Setback::Silence if stage == Stage::Closed => Next::Fail,
            Setback::Deferral if asked.is_zero() => self.poll(asked, PATIENCE),
            Setback::Deferral => self.poll(asked, LONG_PATIENCE),
            Setback::Silence if protocol == Protocol::Model => {
                self.waited += Wait::Progress.limit();
                self.poll(asked, LONG_PATIENCE)
            }
            Setback::Silence => Next::NewAttempt,
        }
    }

    fn poll(&mut self, asked: Duration, patience: Duration) -> Next {
        let pause = self.waited.clamp(PAUSES.0, PAUSES.1).max(asked.min(ASKED_PAUSE_MAX));
        self.waited += pause;
        if self.waited <= patience { Next::Repeat(pause) } else { Next::NewAttempt }
    }
}
