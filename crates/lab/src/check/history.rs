//! One harness's conversation, as seen from its user, the model server and the tool server.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::chain::Chain;
use super::conversation::Conversation;
use super::effects::{Attempt, Effects, Uniqueness};
use super::turn::Turn;
use super::{Breach, Counts, STALL_LIMIT, Verdict, Violation, Wait, WaitKind, require};
use crate::answer::Answer;
use crate::wire::{Done, Hello, Question, Reply, ReplyBody};

/// An anchor that is told to end turns users away for a few seconds before it does.
const WIND_DOWN: Duration = Duration::from_secs(5);
/// In the 503 of an anchor that has started while no controller was up.
const UNREGISTERED: &str = "has not reached a controller";
/// What one says that is being drained or replaced.
const RESTARTING: &str = "this anchor is restarting";
/// In the 503 for a request that has waited too long for an overloaded executor.
const NO_ROOM: &str = "no room for another turn";
/// In an error's text, this invites the guest to send the request again as a new effect.
const NOT_SENT: &str = "not sent";

/// What all the histories of a run are judged by.
#[derive(Default)]
pub struct Rules {
    /// A native harness has no anchor to give its effects keys.
    pub keyless: bool,
    /// The tool server's rule says `retry = "never"`.
    pub at_most_once: bool,
    /// Faults are made from outside the lab, so any anchor may die at any time.
    pub anchors_may_die: bool,
    /// Nothing excuses a lost connection, but effects may have left through any anchor.
    pub users_resume: bool,
    /// An anchor's death excuses no failed turn, unless a tool call may not be repeated.
    pub answers_resume: bool,
    /// The keys and entropy that any harness has used.
    pub used: Mutex<Uniqueness>,
}

#[derive(Default)]
pub struct History {
    rules: Arc<Rules>,
    chain: Chain,
    model_effects: Effects,
    tool_effects: Effects,
    instance: Option<String>,
    /// The anchor that the user is connected through.
    anchor: String,
    connected_at: Option<Instant>,
    next_reply: u64,
    /// The output after the last that the user got.
    next_output: u64,
    /// Connections that the user dropped, whose end the harness has yet to report.
    abandoned: u64,
    disconnected_at: Option<Instant>,
    reading_from: Option<Instant>,
    quorum: Quorum,
    last_turn: u64,
    turn: Option<Turn>,
    conversation: Option<Conversation>,
    notes: VecDeque<(String, Instant)>,
    ping: Option<Instant>,
    /// Anchors, and the time by which each will have died.
    expected_deaths: Vec<(String, Instant)>,
    /// The latest time at which the cause of some output was due.
    pub served_upto: Option<Instant>,
    pub counts: Counts,
}

/// Promise 8 does not count a stall while too few journal or metadata nodes are up.
#[derive(Clone, Copy, Default)]
pub enum Quorum {
    #[default]
    Unbroken,
    Lost,
    BackSince(Instant),
}

/// What the user does.
impl History {
    pub fn new(rules: Arc<Rules>) -> Self {
        Self { rules, ..Self::default() }
    }

    pub fn has_greeted(&self) -> bool {
        self.instance.is_some()
    }

    pub fn open_turn(&self) -> Option<u64> {
        self.turn.as_ref().map(|turn| turn.number)
    }

    pub fn unacknowledged_notes(&self) -> usize {
        self.notes.len()
    }

    pub fn handle_connect(&mut self, anchor: &str, now: Instant) {
        anchor.clone_into(&mut self.anchor);
        self.turn.iter_mut().for_each(|turn| _ = turn.anchors_left.remove(anchor));
        (self.connected_at, self.next_reply) = (Some(now), 0);
    }

    /// The user resets the connection, with no Close frame.
    pub fn handle_vanishing(&mut self, now: Instant) {
        self.abandoned += 1;
        let is_alive = !self.may_anchor_be_dead(now);
        if let Some(turn) = self.turn.as_mut().filter(|_| is_alive) {
            turn.anchors_left.insert(self.anchor.clone());
        }
        self.leave(now);
    }

    fn leave(&mut self, now: Instant) {
        let lost = u64::from(self.may_anchor_be_dead(now));
        if let Some(turn) = &mut self.turn {
            turn.anchors_lost += lost;
            turn.has_lost_user = true;
        }
        self.disconnected_at.get_or_insert(now);
        self.notes.clear();
        (self.connected_at, self.ping) = (None, None);
    }

    /// Returns the number of the new turn.
    pub fn handle_ask(&mut self, asleep: bool, now: Instant) -> u64 {
        self.last_turn += 1;
        self.turn = Some(Turn::new(self.last_turn, now, asleep));
        self.last_turn
    }

    pub fn handle_question(&mut self, question: Question) {
        self.conversation = Some(Conversation::asked(self.conversation.take(), question));
    }

    pub fn handle_note(&mut self, text: String, now: Instant) {
        self.notes.push_back((text, now));
    }

    pub fn handle_ping(&mut self, now: Instant) {
        self.ping.get_or_insert(now);
    }

    pub fn handle_pong(&mut self) {
        self.counts.pongs += 1;
        self.ping = None;
    }

    /// Until then, any delay is the user's own doing.
    pub fn handle_reading_pause(&mut self, until: Instant) {
        self.reading_from = Some(until);
    }
}

/// What the user sees.
impl History {
    pub fn handle_reply(&mut self, reply: &Reply, now: Instant) -> Verdict {
        let (n, expected) = (reply.n, self.next_reply);
        require!(n >= expected, Duplicate, "message {n} came again, in place of {expected}");
        require!(n == expected, Gap, "message {n} came in place of {expected}");
        self.next_reply += 1;
        self.chain.add(reply.stamp)?;
        let since_last = std::mem::replace(&mut self.next_output, reply.stamp.output + 1);
        let skipped = since_last..reply.stamp.output;
        if self.may_have_lost_outputs(&reply.body) {
            self.chain.write_off(skipped);
        }
        let (kind, due) = match &reply.body {
            ReplyBody::Delta(delta) => {
                let outside = || Breach::Duplicate.because(format!("{delta:?} is in no turn"));
                self.counts.events += 1;
                self.turn.as_mut().ok_or_else(outside)?.handle_delta(delta)?
            }
            ReplyBody::Done(done) => (WaitKind::Other, self.handle_done(done, now)?),
            ReplyBody::Ack { text } => (WaitKind::Other, self.handle_ack(text)?),
            ReplyBody::Hello(hello) => match self.handle_hello(hello)? {
                Some(disconnected_at) => (WaitKind::Other, disconnected_at),
                None => return Ok(None),
            },
            ReplyBody::Lost { clean } => {
                // A kernel reports a reset once, and if a write gets it, reads see a plain end.
                let excused = !clean || self.abandoned > 0;
                require!(excused, CleanClose, "the guest saw a lost connection end cleanly");
                self.abandoned = self.abandoned.saturating_sub(1);
                self.counts.guest_errors += 1;
                return Ok(None);
            }
            ReplyBody::Audited {} => return self.check_complete().map(|()| None),
            ReplyBody::Alarm(reason) => return Err(Breach::Alarm.because(reason)),
        };
        self.wait(kind, due, now)
    }

    /// What went to a lost connection is gone, and so may be a request that is never retried.
    fn may_have_lost_outputs(&self, before: &ReplyBody) -> bool {
        match before {
            ReplyBody::Hello(_) => self.disconnected_at.is_some(),
            _ => self.rules.at_most_once && self.turn.as_ref().is_some_and(|t| t.anchors_lost > 0),
        }
    }

    fn handle_hello(&mut self, hello: &Hello) -> Result<Option<Instant>, Violation> {
        let Some(instance) = &self.instance else {
            let is_new = self.rules.used.lock().is_new(&hello.instance);
            require!(is_new, SharedEntropy, "another harness also drew {}", hello.instance);
            self.instance = Some(hello.instance.clone());
            return Ok(None);
        };
        require!(*instance == hello.instance, Fork, "the harness has started afresh");
        let is_current = hello.turn == self.last_turn;
        match &mut self.turn {
            Some(turn) if is_current && hello.events >= turn.next_event && hello.busy => {
                turn.next_event = hello.events;
            }
            Some(turn) if is_current && hello.events >= turn.next_event => {
                self.conversation.iter_mut().for_each(|it| it.handle_end(turn, None));
                self.turn = None;
                self.counts.missed_turns += 1;
            }
            // The question was lost with the connection, and the user will ask it again.
            Some(turn) if hello.turn + 1 == turn.number && turn.answers.is_empty() => {}
            None if is_current && !hello.busy => {}
            _ => {
                let evidence = format!("{hello:?} contradicts turn {}", self.last_turn);
                return Err(Breach::Fork.because(evidence));
            }
        }
        self.counts.reconnects += 1;
        Ok(self.disconnected_at.take())
    }

    fn handle_done(&mut self, done: &Done, now: Instant) -> Result<Instant, Violation> {
        let anchors_lost = self.anchors_lost(now);
        let Some(turn) = self.turn.take_if(|turn| turn.number == done.turn) else {
            return Err(Breach::Duplicate.because(format!("turn {} is not open", done.turn)));
        };
        if let Some(error) = &done.error {
            let in_doubt = self.rules.at_most_once && turn.tool_drops > 0;
            let needs_its_anchor = self.rules.at_most_once || !self.rules.answers_resume;
            let excused = in_doubt || turn.ended_at_cut() || needs_its_anchor && anchors_lost > 0;
            require!(excused, Reset, "{turn} failed although its anchor lives: {error}");
            require!(!turn.answers.is_empty(), Gap, "the model was never asked: {error}");
            let is_denied = error.contains(NOT_SENT) && turn.has_last_effect_arrived();
            require!(!is_denied, FalseDenial, "a server got the request, and yet: {error}");
            self.counts.failed_turns += 1;
        } else {
            turn.handle_success(done)?;
            self.counts.unbroken_turns += u64::from(!turn.has_lost_user);
        }
        self.conversation.iter_mut().for_each(|it| it.handle_end(&turn, Some(done)));
        self.counts.turns += 1;
        Ok(turn.due())
    }

    fn handle_ack(&mut self, text: &str) -> Result<Instant, Violation> {
        let position = self.notes.iter().position(|(note, _)| note == text);
        require!(position.is_some(), Duplicate, "the note {text:?} needs no ack");
        require!(position == Some(0), Gap, "a note before {text:?} got no ack");
        self.counts.acks += 1;
        Ok(self.notes.pop_front().expect("it was just found").1)
    }

    /// `code` is that of the WebSocket's Close frame, if there was one.
    pub fn handle_disconnect(&mut self, code: Option<u16>, why: &str, now: Instant) -> Verdict {
        let anchor = &self.anchor;
        require!(code != Some(1000), CleanClose, "{anchor} closed the connection normally");
        require!(!self.rules.users_resume, Reset, "a resuming user lost its connection: {why}");
        require!(self.may_anchor_be_dead(now), Reset, "lost {anchor}, which lives: {why}");
        self.leave(now);
        Ok(None)
    }

    /// An anchor has answered the request for a WebSocket with an error.
    pub fn handle_refusal(
        &mut self,
        anchor: &str,
        status: u16,
        text: &str,
        now: Instant,
    ) -> Verdict {
        // Whether the run was meant to be overloaded is judged at its end.
        if status == 503 && !self.has_greeted() && text.contains(NO_ROOM) {
            self.counts.refusals += 1;
            return Ok(None);
        }
        let death = self.expected_deaths.iter().find(|(name, _)| name == anchor);
        let is_between_lives = text.contains(RESTARTING) || text.contains(UNREGISTERED);
        let is_excused = self.rules.anchors_may_die && is_between_lives
            || death.is_some_and(|(_, by)| now <= *by + WIND_DOWN || text.contains(UNREGISTERED));
        // A drain's deadline may fall after the program has been given the handshake.
        let is_going = status == 503 || status == 502 && text.contains(RESTARTING);
        require!(is_going && is_excused, Reset, "{anchor} refused a user: {status} {text}");
        Ok(None)
    }

    /// Once a conversation is over, only a lost connection explains an output that nobody saw.
    fn check_complete(&self) -> Result<(), Violation> {
        match self.chain.first_hole() {
            Some(output) => Err(Breach::Gap.because(format!("output {output} reached nobody"))),
            None => Ok(()),
        }
    }
}

/// What the servers see.
impl History {
    pub fn handle_model_request(
        &mut self,
        attempt: &Attempt,
        answer: &Answer,
        now: Instant,
    ) -> Verdict {
        let number = attempt.origin.turn;
        let is_retry = self.model_effects.has_turn(number);
        require!(
            !is_retry || self.excuse_repeat(number, now),
            SecondModelRequest,
            "turn {number} was requested again, with key {:?}",
            attempt.key
        );
        self.model_effects.add(attempt)?;
        self.counts.model_cuts += u64::from(answer.is_cut);
        if !is_retry {
            self.admit(attempt)?;
            if let Some(conversation) = &mut self.conversation {
                conversation.handle_prompt(number, &attempt.prompt)?;
                self.counts.prompts += 1;
            }
        }
        let Some(turn) = self.turn.as_mut().filter(|turn| turn.number == number) else {
            return Ok(None);
        };
        turn.answers.push(answer.clone());
        let asked = turn.asked;
        self.wait(WaitKind::Other, asked, now)
    }

    /// The model ends its answers early when the run is over.
    pub fn handle_early_end(&mut self, id: &str, events: u32) {
        let mut answers = self.turn.iter_mut().flat_map(|turn| &mut turn.answers);
        if let Some(answer) = answers.find(|answer| answer.id == id) {
            answer.events = events;
        }
    }

    pub fn tool_drops_this_turn(&self) -> u64 {
        self.turn.as_ref().map_or(0, |turn| turn.tool_drops)
    }

    /// `result` is `None` if the server hangs up instead of answering.
    pub fn handle_tool_request(
        &mut self,
        attempt: &Attempt,
        result: Option<&str>,
        now: Instant,
    ) -> Verdict {
        let number = attempt.origin.turn;
        let is_retry = self.tool_effects.has_turn(number);
        require!(
            !(is_retry && self.rules.at_most_once),
            Duplicate,
            "the tool call of turn {number} was retried, against its rule"
        );
        self.tool_effects.add(attempt)?;
        // After a hang-up the retry is due. After an answer, only losing it explains another.
        let was_answered = |turn: &Turn| turn.number != number || !turn.results.is_empty();
        require!(
            !is_retry
                || !self.turn.as_ref().is_none_or(was_answered)
                || self.excuse_repeat(number, now),
            Duplicate,
            "the tool call of turn {number} was answered, and came again"
        );
        if !is_retry {
            self.admit(attempt)?;
        }
        self.counts.tool_attempts += 1;
        self.counts.tool_drops += u64::from(result.is_none());
        let Some(turn) = self.turn.as_mut().filter(|turn| turn.number == number) else {
            return Ok(None);
        };
        turn.results.extend(result.map(|result| (result.to_owned(), now)));
        turn.tool_drops += u64::from(result.is_none());
        // The back-off before a retry is the tool server's doing, not a stall.
        match turn.answers.last().map(|answer| answer.due(answer.events)) {
            Some(due) if !is_retry => self.wait(WaitKind::Other, due, now),
            _ => Ok(None),
        }
    }

    /// Checks the first attempt at an effect.
    fn admit(&mut self, Attempt { origin, key, .. }: &Attempt) -> Result<(), Violation> {
        require!(origin.turn <= self.last_turn, Fork, "nobody asked for turn {}", origin.turn);
        self.chain.add(origin.stamp)?;
        let is_own = match key {
            Some(key) => self.rules.used.lock().is_new(key),
            None => self.rules.keyless,
        };
        require!(is_own, ChangedEffect, "turn {} has no key of its own: {key:?}", origin.turn);
        Ok(())
    }
}

/// What an anchor's death excuses. Effects leave through their user's anchor, so it excuses nothing
/// in the conversations on other anchors, nor in those that begin after it.
impl History {
    /// `anchor` is about to be harmed, and if it dies, it will have died `by` then.
    pub fn handle_expected_death(&mut self, anchor: &str, by: Instant) {
        self.expected_deaths.retain(|(other, _)| other != anchor);
        self.expected_deaths.push((anchor.to_owned(), by));
        if let Some(turn) = &mut self.turn {
            turn.anchors_lost += u64::from(turn.anchors_left.remove(anchor));
        }
    }

    /// Whether the process that the user is connected to may be dead.
    fn may_anchor_be_dead(&self, now: Instant) -> bool {
        let Some(connected_at) = self.connected_at else { return false };
        self.rules.anchors_may_die
            || self.expected_deaths.iter().any(|(anchor, by)| {
                *anchor == self.anchor && connected_at <= *by && now <= *by + STALL_LIMIT
            })
    }

    /// Counts the death that the user has yet to notice, too.
    fn anchors_lost(&self, now: Instant) -> u64 {
        if let Some(turn) = self.turn.as_ref().filter(|_| self.rules.users_resume) {
            let deaths =
                self.expected_deaths.iter().filter(|(_, by)| turn.asked <= *by + WIND_DOWN);
            return deaths.count() as u64 + u64::from(self.rules.anchors_may_die);
        }
        let noticed = self.turn.as_ref().map_or(0, |turn| turn.anchors_lost);
        noticed + u64::from(self.may_anchor_be_dead(now))
    }

    /// Uses up one death to explain why an effect of `turn` came again.
    fn excuse_repeat(&mut self, turn: u64, now: Instant) -> bool {
        let anchors_lost = self.anchors_lost(now);
        let open = self.turn.as_mut().filter(|open| open.number == turn);
        self.rules.anchors_may_die
            || open.is_some_and(|open| {
                open.repeats += 1;
                open.repeats <= anchors_lost
            })
    }
}

/// Time.
impl History {
    /// Catches the stall that never ends.
    pub fn handle_tick(&self, now: Instant) -> Verdict {
        let counted = |due: Option<Instant>| due.map(|due| self.counted_from(due, now));
        let awaited = [
            ("a new connection", counted(self.disconnected_at)),
            ("the answer", counted(self.turn.as_ref().map(Turn::due))),
            ("an ack", counted(self.notes.front().map(|(_, sent)| *sent))),
            // An anchor needs no quorum for this.
            ("a pong", self.ping),
        ];
        for (what, due) in awaited {
            let waited = due.map(|due| now.saturating_duration_since(self.readable(due)));
            require!(waited <= Some(STALL_LIMIT), Stall, "still waiting for {what}");
        }
        Ok(None)
    }

    pub fn handle_quorum(&mut self, quorum: Quorum) {
        self.quorum = quorum;
    }

    fn counted_from(&self, due: Instant, now: Instant) -> Instant {
        match self.quorum {
            Quorum::Unbroken => due,
            Quorum::Lost => now,
            Quorum::BackSince(at) => due.max(at),
        }
    }

    fn readable(&self, due: Instant) -> Instant {
        self.reading_from.map_or(due, |from| from.max(due))
    }

    fn wait(&mut self, kind: WaitKind, due: Instant, arrived: Instant) -> Verdict {
        self.served_upto = self.served_upto.max(Some(due));
        let readable = self.readable(due);
        let kind = if readable > due && kind != WaitKind::Other { WaitKind::Unread } else { kind };
        let wait = Wait { kind, due: readable, arrived };
        let counted = arrived.saturating_duration_since(self.counted_from(readable, arrived));
        require!(counted <= STALL_LIMIT, Stall, "a user waited {:.1?}", wait.length());
        Ok(Some(wait))
    }
}
