//! The model's streams, where it honours `Last-Event-ID`. An event's id is its answer's number and its own.

use std::fmt::Write;

use crate::history::History;
use crate::world::{chance, tally};

/// The body of a new answer.
pub fn compose(history: &mut History) -> Vec<u8> {
    let (answer, mut body) = (history.resumable_answers.len(), String::new());
    for event in 0..chance::within(1..12) {
        let words = chance::within(1..if chance::one_in(200) { 10_000 } else { 4 });
        let text = format!("{:08x}", chance::within(0..1 << 30)).repeat(words);
        _ = write!(body, "id: {answer}.{event}\ndata: {text}\n\n");
    }
    history.handle_resumable_answer(body.clone());
    body.into()
}

/// What follows the event with that id. Now and then the answer has expired, or begins again.
pub fn rest_after(id: &str, history: &mut History) -> Option<Vec<u8>> {
    let (answer, event) = id.split_once('.')?;
    let answer = history.resumable_answers.get_mut(answer.parse::<usize>().ok()?)?;
    if chance::one_in(8) {
        answer.is_forgotten = true;
        return chance::one_in(2).then(|| answer.body.clone().into());
    }
    tally("answers taken up again");
    let rest = answer.body.split_inclusive("\n\n").skip(event.parse::<usize>().ok()? + 1);
    Some(String::from_iter(rest).into())
}
