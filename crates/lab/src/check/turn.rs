//! One turn: the user must get exactly one of the answers that the model gave, and one of the
//! results that the tool server gave.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Instant;

use super::{Breach, Violation, WaitKind, require};
use crate::answer::Answer;
use crate::wire::{Delta, Done};

pub struct Turn {
    pub number: u64,
    pub asked: Instant,
    pub woke_program: bool,
    /// More than one only after an anchor died. The user's first event settles which counts.
    pub answers: Vec<Answer>,
    pub next_event: u32,
    /// What the tool server answered, and when.
    pub results: Vec<(String, Instant)>,
    pub tool_drops: u64,
    /// How many anchors have died under its user. Each may have taken one attempt with it.
    pub anchors_lost: u64,
    /// Those that its user has vanished from and not come back to. Its answer may still be there.
    pub anchors_left: BTreeSet<String>,
    /// How many times an effect of its was sent again although the server had answered it.
    pub repeats: u64,
    /// Whether its user has had to make a new connection.
    pub has_lost_user: bool,
}

impl Turn {
    pub fn new(number: u64, asked: Instant, woke_program: bool) -> Self {
        Self {
            number,
            asked,
            woke_program,
            answers: Vec::new(),
            next_event: 0,
            results: Vec::new(),
            tool_drops: 0,
            anchors_lost: 0,
            anchors_left: BTreeSet::new(),
            repeats: 0,
            has_lost_user: false,
        }
    }

    /// When the user's next message became due.
    pub fn due(&self) -> Instant {
        match (self.answers.last(), self.results.first()) {
            (Some(answer), Some((_, answered))) if self.next_event == answer.events => *answered,
            (Some(answer), _) if self.next_event > 0 => answer.due(self.next_event),
            _ => self.asked,
        }
    }

    pub fn handle_delta(&mut self, delta: &Delta) -> Result<(WaitKind, Instant), Violation> {
        let Delta { answer: id, index, text } = delta;
        self.answers.retain(|answer| answer.id == *id);
        let Some(answer) = self.answers.first() else {
            return Err(Breach::Fork.because(format!("{id} is not the answer being streamed")));
        };
        let expected = self.next_event;
        require!(*index >= expected, Duplicate, "event {index} of {id} came again");
        require!(*index == expected, Gap, "event {index} of {id} came in place of {expected}");
        require!(*index < answer.events, Duplicate, "{id} had only {} events", answer.events);
        if *text != answer.text(expected) {
            return Err(diagnose(answer, delta));
        }
        let kind = match expected {
            0 if self.woke_program => WaitKind::Wake,
            0 => WaitKind::FirstToken,
            _ => WaitKind::Event,
        };
        let due = self.due();
        self.next_event += 1;
        Ok((kind, due))
    }

    /// Whether the model broke off, and the user got all that it had said until then.
    pub fn ended_at_cut(&self) -> bool {
        self.answers.iter().any(|answer| answer.is_cut && answer.events == self.next_event)
    }

    /// Whether a server has read the request that the harness was waiting on: the tool call once the
    /// answer is whole, and until then the question to the model.
    pub fn has_last_effect_arrived(&self) -> bool {
        let is_whole = self.answers.iter().any(|answer| answer.events == self.next_event);
        match is_whole {
            true => self.tool_drops > 0 || !self.results.is_empty(),
            false => !self.answers.is_empty(),
        }
    }

    /// Checks a turn that the harness says went well.
    pub fn handle_success(&self, done: &Done) -> Result<(), Violation> {
        let number = self.number;
        let Some(answer) = self.answers.iter().find(|answer| answer.events == self.next_event)
        else {
            let evidence = format!("turn {number} ended after {} events", self.next_event);
            return Err(Breach::Gap.because(evidence));
        };
        require!(!answer.is_cut, CleanClose, "the broken answer of turn {number} seemed whole");
        match &done.result {
            Some(result) if !self.results.iter().any(|(given, _)| given == result) => {
                Err(Breach::Fork.because(format!("no tool answered {result:?} in turn {number}")))
            }
            None if answer.calls_tool => {
                Err(Breach::Gap.because(format!("the tool call of turn {number} was skipped")))
            }
            _ => Ok(()),
        }
    }
}

/// Says how far the turn got, since a failure is of little use without that.
impl fmt::Display for Turn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "turn {} ({} events received", self.number, self.next_event)?;
        for Answer { events, is_cut, .. } in &self.answers {
            write!(
                f,
                "; the model {} after {events}",
                if *is_cut { "breaks off" } else { "ends" }
            )?;
        }
        f.write_str(")")
    }
}

/// The harness numbers events as it reads them, so an event that is lost or repeated between the
/// model and it shows as the text of a neighbouring event.
fn diagnose(answer: &Answer, Delta { index, text, .. }: &Delta) -> Violation {
    let matching = (0..answer.events).filter(|&other| answer.text(other) == text);
    let breach = match matching.min_by_key(|other| other.abs_diff(*index)) {
        Some(other) if other < *index => Breach::Duplicate,
        Some(_) => Breach::Gap,
        None => Breach::Corruption,
    };
    let expected = answer.text(*index);
    breach.because(format!("event {index} of {} is {text:?}, not {expected:?}", answer.id))
}
