//! What it means for an answer that a request for its rest has brought no event.
//!
//! An answer is whole only on its server's word. That is an event that says so, or the end of a framed
//! body, or a close that the server stands by: it has been up ever since, and does not go on when asked.

use driftwood_protocol::Resume;

use super::{Stage, dialect};

/// With their pauses, so many requests outlast a restart behind a proxy.
const STUMBLES_MAX: u8 = 8;

/// How a request for the rest has come to nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Setback {
    /// The server will not go on, has nothing to add, or begins again.
    Refusal,
    /// A 409 or a 500. That may pass, or be how this server takes any such request.
    Stumble,
    /// It says that it cannot answer just now, hangs up, or its stream has broken.
    Outage,
    /// It neither goes on nor ends.
    Silence,
    /// It goes on with the event of this name, which may as well begin a new answer.
    Offer(String),
    /// It cannot be asked, or understood.
    Failure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Whole,
    /// This stream repeats its request, for the nth time, so that the replies can be compared.
    Repeat(u8),
    /// The program is to open another stream, if it has any left.
    NextAttempt,
    Broken,
}

/// What one stream has seen of the server.
#[derive(Default)]
pub struct Evidence {
    may_have_died: bool,
    stumbles: u8,
    offer: Option<String>,
}

impl Evidence {
    /// The server was down, or nobody knows. If it has restarted, it may have forgotten the answer.
    pub fn handle_gap(&mut self) {
        self.may_have_died = true;
    }

    pub fn offer(&self) -> Option<String> {
        self.offer.clone()
    }

    /// `stage` is how far the answer had come when the request was made.
    pub fn judge(&mut self, dialect: Resume, stage: Stage, setback: Setback) -> Verdict {
        let seems_over = stage != Stage::Running;
        let has_stayed_up = seems_over && !self.may_have_died;
        let (has_stumbled, has_offered) = (self.stumbles > 0, self.offer.is_some());
        match setback {
            _ if seems_over && dialect::marks_its_end(dialect) => Verdict::Whole,
            Setback::Offer(name) if !has_offered => {
                self.offer = Some(name);
                Verdict::Repeat(1)
            }
            // It gives each request a new answer.
            Setback::Offer(_) if has_stayed_up && !has_stumbled => Verdict::Whole,
            Setback::Refusal if has_stayed_up && !has_stumbled && !has_offered => Verdict::Whole,
            Setback::Stumble if has_stayed_up || has_offered => {
                self.stumbles += 1;
                match self.stumbles {
                    ..STUMBLES_MAX => Verdict::Repeat(self.stumbles),
                    _ if has_offered => Verdict::NextAttempt,
                    _ => Verdict::Whole,
                }
            }
            Setback::Silence if !seems_over => Verdict::NextAttempt,
            Setback::Stumble | Setback::Outage => Verdict::NextAttempt,
            Setback::Refusal | Setback::Silence | Setback::Offer(_) | Setback::Failure => {
                Verdict::Broken
            }
        }
    }
}
