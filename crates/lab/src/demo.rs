//! `make demo`: the chat example loses its executor and then its anchor mid-sentence, and finishes the story.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::Message;

use crate::check::STALL_LIMIT;
use crate::cluster::Cluster;
use crate::server::storyteller::Storyteller;
use crate::workload::Range;
use crate::{guest, resuming, wait};

const PROGRAM: &str = "demo";
const QUESTION: &str = "Roll a die and tell me a story.";
const WORDS_BEFORE_EACH_KILL: usize = 40;
const LINE_WIDTH: usize = 88;

const BOLD: u8 = 1;
const FAINT: u8 = 2;
const RED: u8 = 31;
const GREEN: u8 = 32;

/// A message on the chat example's WebSocket.
#[derive(Deserialize, Serialize)]
struct Event {
    kind: String,
    text: String,
}

/// Runs the demo with the given `driftwood` binary. If `linger`, it then stays up to be played with.
pub fn demo(binary: &Path, linger: bool) -> Result<()> {
    say(FAINT, "Building examples/chat for Wasm, and starting a cluster with three executors...");
    let module = guest::build_wasm("examples/chat")?;
    let cluster = Cluster::builder(binary).as_shipped().executors(3).anchors(2).up()?;
    let model = Storyteller::start()?;
    let model_url = model.url();

    say(FAINT, "Deploying it. The whole OpenAI SDK has to be compiled, which takes a while...");
    cluster.deploy(&format!(
        "name = 'chat'\nmodule = {module:?}\n[[egress]]\nto = '{model_url}'\nresume = 'last-event-id'\n\
         [env]\nOPENAI_BASE_URL = '{model_url}/v1'"
    ))?;
    let program = cluster.start("chat", PROGRAM, &[])?;
    let anchor = program.urls.keys().next().context("the program has no URL")?;
    let urls = Vec::from_iter(program.urls.values().map(String::as_str));

    let victim = cluster.executor_of(PROGRAM)?;
    say(FAINT, &format!("The agent is running on {victim}. Its connections go through {anchor}."));
    let pause = Runtime::new()?.block_on(converse(&urls, &cluster, [&victim, anchor]))?;
    let requests = model.requests();
    ensure!(requests == 2, "the model got {requests} requests, for one tool call and one story");
    let new_owner = cluster.executor_of(PROGRAM)?;
    ensure!(new_owner != victim, "the program is still on {victim}");
    say(
        GREEN,
        &format!("The agent carried on, on {new_owner}. The longest pause was {pause:.0?}."),
    );
    say(
        GREEN,
        "The connection stayed open, no word was lost or repeated, and the model told it once.",
    );

    if linger {
        cluster.restart(&victim)?;
        cluster.restart(anchor)?;
        play(&cluster, &urls.join("#").replacen("ws", "http", 1))?;
    }
    cluster.down();
    Ok(())
}

/// Asks, prints the answer and kills the `victims` along the way. Returns the longest pause.
async fn converse(urls: &[&str], cluster: &Cluster, victims: [&str; 2]) -> Result<Duration> {
    let parsed = urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
    let (connection, _) = resuming::open(parsed, Range(u32::MAX, u32::MAX));
    let ((mut socket, _), mut victims) =
        (client_async(urls[0], connection).await?, victims.into_iter());
    let question = Event { kind: "user".into(), text: QUESTION.into() };
    socket.send(Message::text(serde_json::to_string(&question)?)).await?;
    let (mut roll, mut words, mut arrivals, mut column) = (String::new(), vec![], vec![], 0);
    loop {
        let message =
            timeout(STALL_LIMIT, socket.next()).await?.context("the connection closed")?;
        let Message::Text(message) = message? else { continue };
        let Event { kind, text } = serde_json::from_str(&message)?;
        match kind.as_str() {
            "user" => say(BOLD, &format!("\n> {text}")),
            "tool" => {
                say(FAINT, &format!("{text}\n"));
                text.rsplit(' ').next().unwrap_or_default().clone_into(&mut roll);
            }
            "text" => {
                arrivals.push(Instant::now());
                print_wrapped(&text, &text, &mut column)?;
                words.push(text);
                if words.len() % WORDS_BEFORE_EACH_KILL == 0
                    && let Some(victim) = victims.next()
                {
                    let notice = format!("[kill -9 {victim}] ");
                    print_wrapped(&notice, &paint(RED, &notice), &mut column)?;
                    cluster.kill(victim)?;
                }
            }
            "done" => break,
            _ => bail!("the agent says: {text}"),
        }
    }
    socket.close(None).await?;
    println!("\n");
    ensure!(words.concat() == Storyteller::story(1, &roll), "that is not what the model said");
    Ok(arrivals.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default())
}

/// Kills the agent's executor at each press of Enter, until Ctrl-C or the end of input.
fn play(cluster: &Cluster, page: &str) -> Result<()> {
    say(BOLD, &format!("\nChat with it at {page}"));
    say(BOLD, &format!("Watch it at {}", cluster.cli(&["dashboard"])?.trim_end()));
    println!("Press Enter to kill its executor again, and Ctrl-C to end.");
    println!("For other commands: export DRIFTWOOD_DIR={}", cluster.dir().display());
    let (sender, presses) = mpsc::sync_channel(0);
    std::thread::spawn(move || stdin().lines().try_for_each(|_| sender.send(())));
    let next_press = || match presses.try_recv() {
        Err(mpsc::TryRecvError::Empty) => Ok(None),
        press => Ok(Some(press?)),
    };
    while wait::for_value("Enter", Duration::MAX, next_press).is_ok() {
        let victim = cluster.executor_of(PROGRAM)?;
        cluster.kill(&victim)?;
        say(RED, &format!("Killed {victim}."));
        let new_owner = wait::for_value("the agent to recover", STALL_LIMIT, || {
            Ok(cluster.program(PROGRAM)?.executor.filter(|new_owner| *new_owner != victim))
        })?;
        cluster.restart(&victim)?;
        say(GREEN, &format!("The agent is on {new_owner}, and {victim} has been started again."));
    }
    Ok(())
}

fn print_wrapped(plain: &str, painted: &str, column: &mut usize) -> Result<()> {
    if *column + plain.len() > LINE_WIDTH {
        println!();
        *column = 0;
    }
    *column += plain.len();
    print!("{painted}");
    Ok(stdout().flush()?)
}

fn say(style: u8, line: &str) {
    println!("{}", paint(style, line));
}

fn paint(style: u8, text: &str) -> String {
    if stdout().is_terminal() { format!("\x1b[{style}m{text}\x1b[0m") } else { text.into() }
}
