//! What servers got of each effect, what the guest was told of it, and whether the two agree.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::impairments::overlap;
use super::resumed_answers::events_of;
use super::{Cause, History, head_length};
use crate::guest::{Command, Record};
use crate::world::{Host, Pid, now, tally, violate};

const ATTEMPTS_MAX: usize = 8;
/// In an error's text, this invites the guest to send the request again as a new effect.
const NOT_SENT: &str = "not sent";
/// In it, if an answer broke off while it was being kept from the guest.
const PARTLY_ANSWERED: &str = "only part of its answer";

/// The identity and serial of the record that is an effect's body.
pub type EffectId = (u64, u64);

#[derive(Default)]
pub struct Effects {
    arrived: BTreeMap<EffectId, Effect>,
    keys: BTreeSet<String>,
    /// Those of which the guest was told that they were not sent.
    denied: BTreeSet<EffectId>,
    model_outages: Vec<Range<Duration>>,
}

struct Effect {
    request: Vec<u8>,
    attempts: Vec<Attempt>,
}

/// One arrival of an effect at its server.
pub struct Attempt {
    pub anchor: Pid,
    pub at: Duration,
    /// All that the server means to say.
    pub answer: Vec<u8>,
    /// Whether that is a stream of events. Any other answer is kept from the guest until it is whole.
    pub is_stream: bool,
    /// Whether it will hang up before it has.
    pub is_cut: bool,
}

/// What a guest has read in answer to an effect.
pub struct Outcome<'a> {
    pub command: Command,
    /// When the user gave the command.
    pub sent_at: Duration,
    pub answer: &'a [u8],
    /// How the answer ended.
    pub errno: u64,
}

impl History {
    pub fn handle_model_outage(&mut self, until: Duration) {
        self.effects.model_outages.push(now()..until);
    }

    /// For how much of that time the model has refused connections.
    pub fn model_down_for(&self, time: std::ops::Range<Duration>) -> Duration {
        let (mut total, mut counted_to) = (Duration::ZERO, time.start);
        for outage in &self.effects.model_outages {
            let end = outage.end.min(time.end);
            total += end.saturating_sub(outage.start.max(counted_to));
            counted_to = counted_to.max(end);
        }
        total
    }

    /// A server has got a whole request, with `record` for its body.
    pub fn handle_request(
        &mut self,
        record: Record,
        request: &[u8],
        key: Option<&str>,
        is_repeatable: bool,
        attempt: Attempt,
    ) {
        let id = (record.identity, record.serial);
        if self.effects.denied.contains(&id) {
            violate(format!("false denial: {key:?} came after the guest heard it was not sent"));
        }
        let Some(mut effect) = self.effects.arrived.remove(&id) else {
            if key.is_some_and(|key| !self.effects.keys.insert(key.to_owned())) {
                violate(format!("changed effect: the key {key:?} was used for two requests"));
            }
            tally("effects");
            if record.detail != 0 {
                self.handle_alarm_rung(record);
            }
            let effect = Effect { request: request.to_vec(), attempts: vec![attempt] };
            self.effects.arrived.insert(id, effect);
            return self.add(record);
        };
        effect.attempts.push(attempt);
        // Anchors forget the streams of a program that has diverged, and it may be retried.
        let was_retried_after_divergence = self.was_retried_after_divergence(record.identity);
        // Each attempt but one must have been lost. A paused anchor's may arrive after its successor.
        let losses = effect.attempts.iter().filter_map(|attempt| {
            let cut = attempt.is_cut.then_some(Cause::ServerHungUp);
            cut.or_else(|| self.explain_resend(attempt.anchor, &(attempt.at..now())))
        });
        let losses: Vec<_> = losses.collect();
        if effect.request != request {
            violate(format!("changed effect: {key:?} came again, differently"));
        } else if !is_repeatable {
            violate(format!("repeated effect: {key:?} came again against its rule"));
        } else if was_retried_after_divergence {
            Cause::ReplayRevoked.tally();
        } else if effect.attempts.len() > ATTEMPTS_MAX {
            violate(format!("repeated effect: {key:?} came more than {ATTEMPTS_MAX} times"));
        } else {
            match losses.get(effect.attempts.len() - 2) {
                Some(cause) => cause.tally(),
                None => violate(format!("repeated effect: {key:?} came again without need")),
            }
        }
        tally("effects sent again");
        self.effects.arrived.insert(id, effect);
    }

    pub fn handle_answer(&mut self, id: EffectId, outcome: &Outcome) {
        let &Outcome { command, sent_at, answer, errno } = outcome;
        let is_denial = answer.starts_with(b"HTTP/1.1 502")
            && String::from_utf8_lossy(answer).contains(NOT_SENT);
        let is_refusal = is_denial || answer.starts_with(b"HTTP/1.1 424");
        if is_denial {
            tally("effects not sent");
            self.effects.denied.insert(id);
            if !self.attempts(id).is_empty() {
                violate(format!("false denial: effect {id:x?} arrived, and \"was {NOT_SENT}\""));
            }
        }
        let events = events_of(answer);
        let got = events.as_deref().or(body(answer)).unwrap_or_default();
        let attempts = self.attempts(id).iter();
        let mut sources =
            attempts.filter(|it| body(&it.answer).is_some_and(|it| it.starts_with(got)));
        if errno == 0 && !is_refusal {
            if !answer.starts_with(b"HTTP/1.1 200") {
                violate(format!("false end: the answer to effect {id:x?} ended before its head"));
            } else if !sources.any(|attempt| body(&attempt.answer) == Some(got)) {
                violate(format!("wrong answer: effect {id:x?} got one that no server gave"));
            }
            return;
        }
        let time = sent_at..now();
        let cause = if !is_refusal && !answer.is_empty() {
            let sources: Vec<_> = sources.collect();
            if sources.is_empty() {
                violate(format!("wrong answer: effect {id:x?} got the start of one nobody gave"));
            } else if command != Command::DialRaw && !sources.iter().any(|it| it.is_stream) {
                violate(format!("wrong answer: effect {id:x?} got only part of a document"));
            }
            match events {
                Some(_) => {
                    self.explain_unresumed(got).or_else(|| self.explain_exhaustion(&[], &time))
                }
                None => sources.into_iter().find_map(|attempt| self.explain_lost_attempt(attempt)),
            }
        } else if String::from_utf8_lossy(answer).contains(PARTLY_ANSWERED) {
            self.held_back(id).find_map(|attempt| self.explain_lost_attempt(attempt))
        } else if command == Command::AskModel {
            self.explain_exhaustion(self.attempts(id), &time)
        } else if let [attempt] = self.attempts(id) {
            self.explain_lost_attempt(attempt)
        } else {
            // No server saw which anchor had it.
            self.anchor_processes().find_map(|anchor| self.explain_lost_stream(anchor, &time))
        };
        let revoked = self.was_revoked_during(id.0, &time).then_some(Cause::ReplayRevoked);
        match cause.or(revoked) {
            Some(cause) => cause.tally(),
            None => violate(format!(
                "needless reset: effect {id:x?}, a {command:?} of {sent_at:.3?}, failed with errno {errno} after {} attempts",
                self.attempts(id).len()
            )),
        }
        tally("effects failed");
    }

    /// The attempts whose answers may have begun, and so cannot move, though the guest has seen nothing.
    fn held_back(&self, id: EffectId) -> impl Iterator<Item = &Attempt> {
        self.attempts(id).iter().filter(|attempt| !attempt.is_stream)
    }

    /// Whether a server got an effect through `anchor` during `time`.
    pub fn had_effect_through(&self, anchor: Host, time: &Range<Duration>) -> bool {
        let mut attempts = self.effects.arrived.values().flat_map(|effect| &effect.attempts);
        attempts.any(|it| it.anchor.host == anchor && time.contains(&it.at))
    }

    fn attempts(&self, id: EffectId) -> &[Attempt] {
        self.effects.arrived.get(&id).map_or(&[], |effect| &effect.attempts)
    }

    fn explain_lost_attempt(&self, attempt: &Attempt) -> Option<Cause> {
        let cut = attempt.is_cut.then_some(Cause::ServerHungUp);
        cut.or_else(|| self.explain_lost_stream(attempt.anchor, &(attempt.at..now())))
    }

    /// An effect that may be repeated fails without an answer only once all its tries are used up.
    fn explain_exhaustion(&self, attempts: &[Attempt], time: &Range<Duration>) -> Option<Cause> {
        if self.effects.model_outages.iter().any(|outage| overlap(outage, time)) {
            return Some(Cause::ServerDown);
        }
        let cuts = attempts.iter().filter(|it| it.is_cut).map(|_| Cause::ServerHungUp);
        let losses = self.anchor_processes().filter_map(|anchor| self.explain_resend(anchor, time));
        let mut causes = losses.chain(cuts);
        // A death takes one try. An anchor that lives can be tried again, and take another.
        let first = causes.next()?;
        let is_lasting = |cause| !matches!(cause, Cause::AnchorDied | Cause::ServerHungUp);
        let rest: Vec<_> = causes.collect();
        let is_enough =
            1 + rest.len() >= ATTEMPTS_MAX || is_lasting(first) || rest.into_iter().any(is_lasting);
        is_enough.then_some(first)
    }
}

fn body(message: &[u8]) -> Option<&[u8]> {
    head_length(message).map(|head| &message[head..])
}
