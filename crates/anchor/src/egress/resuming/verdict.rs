//! What it means for an answer that a request for its rest has brought no event.
//!
//! An answer is whole only on its server's word. That is an event that says so, or the end of a framed
//! body, or a close that the server stands by: it has been up ever since, and does not go on when asked.
//! A hang-up and a silence are no word. They count only once an [inquiry](super::inquiries) has got one.

use std::time::Duration;

use driftwood_protocol::Resume;

use super::{Stage, dialect};

/// With their pauses, so many requests outlast a restart behind a proxy.
const STUMBLES_MAX: u8 = 8;
/// How long a server may put the rest off in all, if it says each time when to come back.
const DEFERRAL_MAX: Duration = Duration::from_secs(30 * 60);
/// If it does not, it has as long as a silent one.
const UNTIMED_DEFERRAL_MAX: Duration = Duration::from_secs(30);
const DEFERRAL_PAUSE_MIN: Duration = Duration::from_millis(500);
/// The pauses between empty streams double from the first of these to the second.
const EMPTY_PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(2));
/// The longest that a server can put off the rest of an answer at a time.
pub const ASKED_PAUSE_MAX: Duration = Duration::from_secs(60);

/// How a request for the rest has come to nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Setback {
    /// The server will not go on, has nothing to add, or begins again.
    Refusal,
    /// A 409, a 500, or a hang-up by a living server. That may pass, or be how this server takes any such request.
    Stumble,
    /// It says that it cannot answer just now, or its connection has broken.
    Outage,
    /// It has nothing yet, and may be asked again after this pause, which is zero if it names none.
    Deferral(Duration),
    /// It has ended a stream with no event, though it owes a call of MCP its response. A server does that
    /// while it takes an earlier stream for open. It may have named a pause.
    Empty(Duration),
    /// It neither goes on nor ends.
    Silence,
    /// It goes on with the event of this name, which may as well begin a new answer.
    Offer(String),
    /// The same, but the event is blank, and may be no part of any answer.
    BlankOffer(String),
    /// It has nothing to add but a blank event. That is a refusal once another request has brought another.
    LoneBlank,
    /// It cannot be asked, or understood.
    Failure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Whole,
    /// This stream repeats its request, for the nth time, so that the replies can be compared.
    Repeat(u8),
    /// The same after this pause. Nothing has failed, so it uses up no attempt.
    Poll(Duration),
    /// The program is to open another stream, if it has any left.
    NextAttempt,
    Broken,
}

/// What one stream has seen of the server.
#[derive(Default)]
pub struct Evidence {
    may_have_died: bool,
    stumbles: u8,
    deferred_for: Duration,
    empty_for: Duration,
    offer: Option<String>,
    has_offered_blank: bool,
    has_had_lone_blank: bool,
    primes_streams: bool,
    left_out: Option<String>,
}

impl Evidence {
    /// The server was down, or nobody knows. If it has restarted, it may have forgotten the answer.
    pub fn handle_gap(&mut self) {
        self.may_have_died = true;
    }

    pub fn offer(&self) -> Option<String> {
        self.offer.clone()
    }

    pub fn expects_priming(&self) -> bool {
        self.primes_streams || self.offer.is_some()
    }

    pub fn left_out(&self) -> Option<String> {
        self.left_out.clone()
    }

    pub fn handle_left_out(&mut self, name: &str) {
        self.left_out = Some(name.into());
        self.handle_priming();
    }

    /// A stream began with an event that is no part of the answer. So did the one before it.
    fn handle_priming(&mut self) {
        if !std::mem::replace(&mut self.primes_streams, true) {
            self.offer = None;
        }
    }

    /// Whether an answer that has come as far as `stage` can still turn out to be whole.
    pub fn may_be_whole(&self, stage: Stage) -> bool {
        stage != Stage::Running && !self.may_have_died
    }

    /// `stage` is how far the answer had come when the request was made.
    pub fn judge(&mut self, dialect: Resume, stage: Stage, setback: Setback) -> Verdict {
        // A server that primes only when it has nothing to replay has had an event since.
        if self.has_offered_blank && matches!(setback, Setback::Offer(_)) {
            self.handle_priming();
        }
        self.has_offered_blank |= matches!(setback, Setback::BlankOffer(_));
        let seems_over = stage != Stage::Running;
        let has_stayed_up = self.may_be_whole(stage);
        let (has_stumbled, has_offered) = (self.stumbles > 0, self.offer.is_some());
        let may_lack_event = has_offered || self.has_had_lone_blank;
        match setback {
            _ if seems_over && dialect::marks_its_end(dialect) => Verdict::Whole,
            Setback::Offer(name) | Setback::BlankOffer(name) if !has_offered => {
                self.offer = Some(name);
                Verdict::Repeat(1)
            }
            // It gives each request a new answer.
            Setback::Offer(_) if has_stayed_up && !has_stumbled => Verdict::Whole,
            Setback::Refusal if has_stayed_up && !has_stumbled && !may_lack_event => Verdict::Whole,
            Setback::LoneBlank if !self.has_had_lone_blank => {
                self.has_had_lone_blank = true;
                Verdict::Repeat(1)
            }
            Setback::LoneBlank if has_stayed_up && !has_stumbled && !has_offered => Verdict::Whole,
            Setback::Stumble if has_stayed_up || has_offered => {
                self.stumbles += 1;
                match self.stumbles {
                    ..STUMBLES_MAX => Verdict::Repeat(self.stumbles),
                    _ if may_lack_event => Verdict::NextAttempt,
                    _ => Verdict::Whole,
                }
            }
            Setback::Deferral(asked) if !seems_over => {
                let limit = if asked.is_zero() { UNTIMED_DEFERRAL_MAX } else { DEFERRAL_MAX };
                let pause = asked.clamp(DEFERRAL_PAUSE_MIN, ASKED_PAUSE_MAX);
                self.deferred_for += pause;
                if self.deferred_for <= limit { Verdict::Poll(pause) } else { Verdict::Broken }
            }
            // Only the next attempt makes the program let go of an earlier stream.
            Setback::Empty(asked)
                if !seems_over
                    && self.empty_for + asked.min(ASKED_PAUSE_MAX) < UNTIMED_DEFERRAL_MAX =>
            {
                let pause = self.empty_for.clamp(EMPTY_PAUSES.0, EMPTY_PAUSES.1).max(asked);
                self.empty_for += pause;
                Verdict::Poll(pause)
            }
            Setback::Silence if !seems_over => Verdict::NextAttempt,
            Setback::Stumble | Setback::Outage | Setback::Deferral(_) | Setback::Empty(_) => {
                Verdict::NextAttempt
            }
            Setback::Refusal
            | Setback::Silence
            | Setback::Offer(_)
            | Setback::BlankOffer(_)
            | Setback::LoneBlank
            | Setback::Failure => Verdict::Broken,
        }
    }
}
