//! `driftwood inspect`.

use std::time::Duration;

use driftwood_controller::api::Client;
use driftwood_controller::view::{
    Inspection, PastIncarnation, ProgramState, ProgramView, StreamView, TurnView,
};
use driftwood_protocol::{Lineage, Offset};
use indicatif::HumanBytes;
use serde::Serialize;
use tokio::time::timeout;

use super::{events, programs};
use crate::commands::print::{self, ago, counted, or_dash};

/// A program that is stuck is the one most worth inspecting, so its executor and the store are not
/// waited for.
const TIMEOUT: Duration = Duration::from_secs(2);
const CONSOLE_BYTES: usize = 8 << 10;

#[derive(Serialize)]
struct Answer {
    #[serde(flatten)]
    inspection: Inspection,
    /// `None` if no executor could say.
    streams: Option<Vec<StreamView>>,
    /// `None` likewise, or if it has had no turn.
    last_turn: Option<TurnView>,
    /// The end of a failed program's stdout and stderr, where a panic is explained.
    #[serde(skip_serializing_if = "Option::is_none")]
    console: Option<String>,
}

pub async fn run(client: &Client, program: programs::Named) -> anyhow::Result<()> {
    let inspection = client.inspect(&program.name).await?;
    let (streams, last_turn) = tokio::join!(
        timeout(TIMEOUT, client.streams(&program.name)),
        timeout(TIMEOUT, client.last_turn(&program.name)),
    );
    let last_turn = last_turn.ok().and_then(Result::ok).flatten();
    let console = last_output(client, &inspection.program).await;
    let answer =
        Answer { inspection, streams: streams.ok().and_then(Result::ok), last_turn, console };
    program.format.print(&answer, |it| {
        let console = it.console.as_ref().map(|text| format!("\nIts last output:\n{text}\n"));
        text(&it.inspection, it.last_turn)
            + &streams_text(it.streams.as_deref())
            + &console.unwrap_or_default()
    })
}

async fn last_output(client: &Client, program: &ProgramView) -> Option<String> {
    if program.state != ProgramState::Failed {
        return None;
    }
    let console = timeout(TIMEOUT, client.console(&program.name, Offset::default(), false)).await;
    let bytes = console.ok()?.ok()?.bytes;
    let text = String::from_utf8_lossy(&bytes[bytes.len().saturating_sub(CONSOLE_BYTES)..]);
    Some(text.trim_end().to_owned()).filter(|text| !text.is_empty())
}

fn streams_text(streams: Option<&[StreamView]>) -> String {
    let row = |it: &StreamView| {
        [
            it.kind.to_string(),
            if it.held { "(held)".to_owned() } else { or_dash(it.anchor.as_ref()) },
            HumanBytes(it.received_bytes).to_string(),
            HumanBytes(it.sent_bytes).to_string(),
            or_dash(it.to.as_ref()),
            or_dash(it.key.as_ref()),
            or_dash(it.request.as_ref()),
        ]
    };
    let header = ["STREAM", "ANCHOR", "RECEIVED", "SENT", "TO", "KEY", "REQUEST"];
    match streams {
        None => "\nNo executor has said which connections and effects it has.\n".to_owned(),
        Some([]) => String::new(),
        Some(streams) => format!("\n{}", print::table(header, streams.iter().map(row))),
    }
}

fn turn_text(TurnView { turn, cause, at_ms, ms, .. }: TurnView) -> String {
    let end = ms.map_or("under way".to_owned(), |ms| format!("finished after {ms} ms"));
    format!("{turn}, begun {} by {cause}, {end}", ago(at_ms))
}

fn text(inspection: &Inspection, last_turn: Option<TurnView>) -> String {
    let Inspection {
        program,
        module,
        started_at_ms,
        standby,
        standbys,
        ready_standbys,
        usable_standbys,
        recovery,
        slow_replay,
        past,
        history,
    } = inspection;
    let standbys =
        Vec::from_iter(standbys.iter().map(|name| match ready_standbys.contains(name) {
            true => name.clone(),
            false if usable_standbys.contains(name) => {
                format!("{name} (can take over, but is no copy yet)")
            }
            false => format!("{name} (not ready)"),
        }));
    let mut facts = vec![
        ("app", format!("{}, module {:.12}", program.app, module.0)),
        ("started", ago(*started_at_ms)),
        ("standbys", or_dash(standby.as_ref().map(|_| standbys.join(", ")))),
        ("checkpoint", lineage(&history.latest)),
        ("fallback", or_dash(history.fallback.as_ref().map(lineage))),
        ("went live", or_dash(recovery.as_ref().map(events::recovery))),
    ];
    facts.extend(last_turn.map(|turn| ("last turn", turn_text(turn))));
    facts.extend(slow_replay.iter().map(|place| ("replay", format!("still computing at {place}"))));
    facts.extend(program.urls.iter().map(|(anchor, url)| (anchor.as_str(), url.clone())));
    let facts = print::columns(facts.into_iter().map(|(name, value)| [name.to_owned(), value]));

    let mut text = format!("{}\n{facts}", programs::sentence(program));
    if !past.is_empty() {
        let row = |it: &PastIncarnation| {
            [it.epoch.to_string(), it.executor.clone(), ago(it.ended_at_ms), it.ending.to_string()]
        };
        text += "\n";
        text += &print::table(["EPOCH", "EXECUTOR", "ENDED", "WHY"], past.iter().map(row));
    }
    text
}

fn lineage(Lineage { checkpoint, spans, .. }: &Lineage) -> String {
    let start = match checkpoint.layers.len() {
        0 if spans.is_empty() => return "-".to_owned(),
        0 => "the module's initial state".to_owned(),
        layers => {
            let bytes = HumanBytes(checkpoint.layers.iter().map(|layer| layer.bytes).sum());
            format!("{bytes} in {}, at chunk {}", counted(layers, "layer"), checkpoint.chunks)
        }
    };
    format!("{start}, then {} of journal", counted(spans.len(), "span"))
}
