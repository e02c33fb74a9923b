//! `driftwood trace`.

use std::fmt::Write;
use std::time::Duration;

use anstream::eprintln;
use driftwood_controller::api::Client;
use driftwood_controller::view::{
    CallView, MessageView, MissingTurns, ProgramView, Text, TracedTurn, TurnQuery,
};
use driftwood_protocol::trace::TURNS_MAX;

use crate::commands::print::{Format, or_dash, spinner, table};

/// List a program's turns and their calls, or show all that was said in one
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The program
    name: String,
    /// Only the turns of this last stretch of time, such as `1h`
    #[arg(long, value_parser = driftwood_protocol::duration::parse)]
    since: Option<Duration>,
    /// Replay this turn, and show its input and output, its calls' bodies and its logs
    #[arg(long, value_name = "N", conflicts_with = "since")]
    turn: Option<u64>,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let program = client.inspect(&self.name).await?.program;
        let Some(number) = self.turn else { return self.list(client, &program).await };
        let spinner = spinner(format!("replaying turn {number}"));
        let tell = |percent| spinner.set_message(format!("replaying turn {number}: {percent}%"));
        let turn = client.turn(&program, number, tell).await?;
        drop(spinner);
        self.format.print(&[turn], |[turn]| in_full(turn))
    }

    async fn list(&self, client: &Client, program: &ProgramView) -> anyhow::Result<()> {
        let since = self.since.map(|it| format!("{}ms", it.as_millis()));
        let mut query = TurnQuery { since, after: Some(0), before: None, limit: Some(TURNS_MAX) };
        let (mut turns, mut missing) = (Vec::new(), Vec::new());
        let spinner = spinner("listing turns".into());
        while query.after.is_some() {
            let mut page = client.turns(program, &query).await?;
            query.after = page.turns.last().filter(|_| page.more).map(|it| it.turn.0);
            // The next page tells of those.
            page.missing.retain(|it| query.after.is_none_or(|last| it.first.0 < last));
            turns.append(&mut page.turns);
            missing.append(&mut page.missing);
        }
        drop(spinner);
        self.format.print(&turns, |turns| listing(turns))?;
        missing.iter().for_each(|it| eprintln!("note: {}", gap(it)));
        if turns.is_empty() && !missing.is_empty() {
            eprintln!("  help: `[history]` in its manifest says how much is kept");
        }
        Ok(())
    }
}

fn gap(MissingTurns { first, last, why }: &MissingTurns) -> String {
    let why = one_line(why);
    match last {
        Some(last) if last == first => format!("turn {first} is missing: {why}"),
        Some(last) => format!("turns {first} to {last} are missing: {why}"),
        None => format!("any turns from {first} on are missing: {why}"),
    }
}

fn listing(turns: &[TracedTurn]) -> String {
    let rows = turns.iter().flat_map(|turn| {
        let blank = |last| {
            [String::new(), String::new(), String::new(), String::new(), String::new(), last]
        };
        let mut lines = remarks(turn).into_iter().chain(turn.calls.iter().map(call_line));
        let cause = format!("{:?}", turn.cause).to_lowercase();
        let (ms, first) = (or_dash(turn.ms), lines.next().unwrap_or_default());
        let own =
            [turn.turn.to_string(), turn.at.clone(), cause, ms, or_dash(turn.revision), first];
        let gap = turn.missing_before.iter().map(move |it| blank(format!("[{}]", gap(it))));
        gap.chain([own]).chain(lines.map(blank))
    });
    table(["TURN", "AT", "CAUSE", "MS", "REVISION", "CALLS"], rows)
}

fn remarks(turn: &TracedTurn) -> Option<String> {
    let all = [
        (turn.ms.is_none() && !turn.incomplete, "not finished"),
        (turn.incomplete, "shown only in part"),
        (turn.left_behind, "left behind by a rewind"),
    ];
    let remarks = Vec::from_iter(all.into_iter().filter(|it| it.0).map(|it| it.1));
    (!remarks.is_empty()).then(|| format!("[{}]", remarks.join(", ")))
}

fn call_line(call: &CallView) -> String {
    let status = call.status.map_or("no answer".into(), |it| it.to_string());
    let ms = call.ms.map(|it| format!(", {it} ms")).unwrap_or_default();
    one_line(&format!("{} {} ({status}{ms})", call.method, call.url))
}

/// Only headings begin at the margin, so no conversation can pass for one.
fn in_full(turn: &TracedTurn) -> String {
    let TracedTurn { turn: number, at, cause, .. } = turn;
    let mut text = format!("turn {number}, at {at}, for {cause}");
    text.extend(turn.ms.map(|ms| format!(", took {ms} ms")));
    text.extend(turn.revision.map(|it| format!(", on revision {it}")));
    text.extend(remarks(turn).map(|it| format!(" {it}")));
    text.push('\n');
    let Some(said) = &turn.said else { return text };
    let messages = |text: &mut String, heading, incoming| {
        let all = said.messages.iter().filter(|it| it.incoming == incoming);
        section(
            text,
            heading,
            all.flat_map(|MessageView { head, body, .. }| head.iter().chain([body])),
        );
    };
    messages(&mut text, "input", true);
    for call in &turn.calls {
        _ = writeln!(text, "\ncall {}, key {}", call_line(call), one_line(&call.key));
        if let Some(it) = &call.bodies {
            section(&mut text, "request", [&it.request_head, &it.request]);
            section(&mut text, "response", [&it.response_head, &it.response]);
        }
    }
    messages(&mut text, "output", false);
    section(&mut text, "logs", [&said.logs]);
    text
}

fn section<'a>(text: &mut String, heading: &str, parts: impl IntoIterator<Item = &'a Text>) {
    let mut lines = String::new();
    for part in parts {
        match part {
            Text::Utf8(part) => {
                part.lines().for_each(|it| _ = writeln!(lines, "    {}", one_line(it)))
            }
            Text::Binary { .. } => _ = writeln!(lines, "    {}", part.to_bytes().escape_ascii()),
        }
    }
    if !lines.is_empty() {
        _ = write!(text, "\n{heading}\n{lines}");
    }
}

/// Spells out control characters but tabs, and those that reverse the direction of text.
fn one_line(text: &str) -> String {
    let mut line = String::with_capacity(text.len());
    for character in text.chars() {
        let is_reversing = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        match character.is_control() && character != '\t' || is_reversing {
            true => line.extend(character.escape_default()),
            false => line.push(character),
        }
    }
    line
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_conversation_can_neither_drive_the_terminal_nor_pass_for_a_heading() {
        let said = "hi\x1b[2J\rx\u{9b}\u{202e}\noutput";
        let message =
            |body| json!({"incoming": true, "connection": 1, "kind": "websocket", "body": body});
        let turn = json!({
            "turn": 4, "at": "then", "cause": "message", "ms": 7, "revision": 1, "calls": [],
            "input": "", "output": "", "logs": "",
            "messages": [message(json!(said)), message(json!({"base64": "/xs="}))],
        });
        let expected = "turn 4, at then, for a user's message, took 7 ms, on revision 1\n\ninput\n    \
                        hi\\u{1b}[2J\\rx\\u{9b}\\u{202e}\n    output\n    \\xff\\x1b\n";
        assert_eq!(in_full(&serde_json::from_value(turn).unwrap()), expected);
    }
}
