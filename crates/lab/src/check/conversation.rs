//! An agent's prompt must be its last prompt, then the end of that turn, then the new question.
//!
//! A turn that fails adds only its question. Where the user has missed a turn's end, any of the
//! answers and results that the servers gave will do.

use serde::Deserialize;
use xxhash_rust::xxh3::Xxh3;

use super::turn::Turn;
use super::{Violation, require};
use crate::answer::Answer;
use crate::server::openai;
use crate::wire::{Done, Question};

/// A hash of all that one message says.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Message(u64);

impl Message {
    fn of(fields: &[&str]) -> Self {
        let mut hash = Xxh3::new();
        for field in fields {
            hash.update(&field.len().to_le_bytes());
            hash.update(field.as_bytes());
        }
        Self(hash.digest())
    }

    /// The messages of a request for a chat completion. A body that is not one has none.
    pub fn all_in(body: &[u8]) -> Vec<Self> {
        let messages = serde_json::from_slice::<Prompt>(body).map_or(Vec::new(), |it| it.messages);
        messages.iter().map(Sent::digest).collect()
    }
}

#[derive(Deserialize)]
struct Prompt {
    messages: Vec<Sent>,
}

#[derive(Deserialize)]
struct Sent {
    role: String,
    content: String,
    tool_call_id: Option<String>,
    #[serde(default)]
    tool_calls: Vec<Call>,
}

#[derive(Deserialize)]
struct Call {
    id: String,
    function: Function,
}

#[derive(Deserialize)]
struct Function {
    name: String,
    arguments: String,
}

impl Sent {
    fn digest(&self) -> Message {
        let mut fields = vec![&*self.role, &*self.content];
        fields.extend(self.tool_call_id.as_deref());
        for Call { id, function } in &self.tool_calls {
            fields.extend([&**id, &*function.name, &*function.arguments]);
        }
        Message::of(&fields)
    }
}

pub struct Conversation {
    /// The last prompt.
    prompt: Vec<Message>,
    /// What its turn may have added to that.
    endings: Vec<Vec<Message>>,
    question: Message,
}

impl Conversation {
    /// `before` is the conversation so far, if there has been a question.
    pub fn asked(before: Option<Self>, Question { text, opens }: Question) -> Self {
        let question = Message::of(&["user", text]);
        match before.filter(|_| !opens) {
            Some(before) => Self { question, ..before },
            None => Self { prompt: Vec::new(), endings: vec![Vec::new()], question },
        }
    }

    pub fn handle_prompt(&mut self, turn: u64, prompt: &[Message]) -> Result<(), Violation> {
        let kept = self.prompt.iter().zip(prompt).take_while(|(old, new)| old == new).count();
        require!(
            kept == self.prompt.len(),
            Corruption,
            "message {kept} has changed in turn {turn}"
        );
        let (ending, question) = prompt[kept..].split_at((prompt.len() - kept).saturating_sub(1));
        require!(
            question == [self.question],
            Corruption,
            "turn {turn}'s prompt lacks its question"
        );
        require!(
            self.endings.iter().any(|it| it == ending),
            Fork,
            "turn {turn}'s prompt has another end of the turn before than the servers gave"
        );
        self.prompt = prompt.to_vec();
        Ok(())
    }

    /// Without `done`, the turn has ended while its user was away.
    pub fn handle_end(&mut self, turn: &Turn, done: Option<&Done>) {
        self.endings.clear();
        if done.is_none_or(|it| it.error.is_some()) {
            self.endings.push(Vec::new());
        }
        if done.is_some_and(|it| it.error.is_some()) {
            return;
        }
        let results = turn.results.iter().map(|(result, _)| result);
        let results = results.filter(|it| done.is_none_or(|done| done.result.as_ref() == Some(it)));
        for answer in turn.answers.iter().filter(|it| !it.is_cut) {
            self.endings.extend(endings(answer, results.clone()));
        }
    }
}

fn endings<'a>(answer: &Answer, results: impl Iterator<Item = &'a String>) -> Vec<Vec<Message>> {
    let text: String = (0..answer.events).map(|index| answer.text(index)).collect();
    let Some((name, arguments)) = answer.call() else {
        return vec![vec![Message::of(&["assistant", &text])]];
    };
    let id = openai::call_id(&answer.id);
    let said = Message::of(&["assistant", &text, &id, name, &arguments]);
    results.map(|result| vec![said, Message::of(&["tool", result, &id])]).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use serde_json::{Value, json};

    use super::*;
    use crate::check::Breach;
    use crate::workload::Workload;

    fn user(text: &str) -> Value {
        json!({"role": "user", "content": text})
    }

    /// A first turn with two attempts at its tool, and the messages of an agent that got `result`.
    fn first_turn(result: &str) -> (Turn, [Value; 4]) {
        let (workload, now) =
            (Workload { tool_call_share: 1.0, ..Workload::light(1) }, Instant::now());
        let answer = Answer::new(&workload, 0, 1, now);
        let text: String = (0..answer.events).map(|index| answer.text(index)).collect();
        let (id, (name, arguments)) = (openai::call_id(&answer.id), answer.call().unwrap());
        let call = json!({"id": id, "function": {"name": name, "arguments": arguments}});
        let messages = [
            user("one"),
            json!({"role": "assistant", "content": text, "tool_calls": [call]}),
            json!({"role": "tool", "content": result, "tool_call_id": id}),
            user("two"),
        ];
        let results = vec![("a".into(), now), ("b".into(), now)];
        (Turn { answers: vec![answer], results, ..Turn::new(1, now, false) }, messages)
    }

    fn judge(turn: &Turn, done: Option<&Done>, opens: bool, prompt: &[Value]) -> Option<Breach> {
        let read =
            |prompt: &[Value]| Message::all_in(json!({"messages": prompt}).to_string().as_bytes());
        let mut conversation = Conversation::asked(None, Question { text: "one", opens: true });
        conversation.handle_prompt(1, &read(&[user("one")])).unwrap();
        conversation.handle_end(turn, done);
        let mut conversation =
            Conversation::asked(Some(conversation), Question { text: "two", opens });
        conversation.handle_prompt(2, &read(prompt)).err().map(|it| it.breach)
    }

    #[test]
    fn a_prompt_that_differs_in_any_message_is_a_breach() {
        let (turn, prompt) = first_turn("a");
        let done = Done { turn: 1, result: Some("a".into()), error: None };
        assert_eq!(judge(&turn, Some(&done), false, &prompt), None);
        for at in 0..prompt.len() {
            let (mut changed, mut shorter) = (prompt.clone(), prompt.to_vec());
            changed[at]["content"] = "b".into();
            shorter.remove(at);
            assert!(judge(&turn, Some(&done), false, &changed).is_some(), "{at} changed");
            assert!(judge(&turn, Some(&done), false, &shorter).is_some(), "{at} is missing");
        }
        assert_eq!(judge(&turn, Some(&done), false, &[]), Some(Breach::Corruption));
    }

    #[test]
    fn a_turn_whose_end_was_missed_may_have_failed_or_had_any_result_that_was_given() {
        for (result, breach) in [("a", None), ("b", None), ("c", Some(Breach::Fork))] {
            let (turn, prompt) = first_turn(result);
            assert_eq!(judge(&turn, None, false, &prompt), breach);
            assert_eq!(judge(&turn, None, false, &[user("one"), user("two")]), None);
        }
    }

    #[test]
    fn a_failed_turn_leaves_only_its_question_and_an_opening_leaves_nothing() {
        let (turn, prompt) = first_turn("a");
        let done = Done { turn: 1, result: None, error: Some("reset".into()) };
        assert_eq!(judge(&turn, Some(&done), false, &[user("one"), user("two")]), None);
        assert_eq!(judge(&turn, Some(&done), false, &prompt), Some(Breach::Fork));
        assert_eq!(judge(&turn, Some(&done), true, &[user("two")]), None);
        assert_eq!(
            judge(&turn, Some(&done), true, &[user("one"), user("two")]),
            Some(Breach::Fork)
        );
    }
}
