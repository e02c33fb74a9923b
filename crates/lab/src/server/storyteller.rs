//! A model for people to read. It has the agent roll a die, and then tells a story about the roll.
//! It goes on with an answer after `Last-Event-ID`.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::runtime::Runtime;

use super::{Request, Response, event_stream, listen, openai, serve};

const WORD_EVERY: Duration = Duration::from_millis(55);

/// The events of each.
type Answers = Mutex<Vec<Vec<String>>>;

#[derive(Deserialize)]
struct Conversation {
    messages: Vec<Message>,
}

#[derive(Deserialize)]
struct Message {
    role: String,
    content: Option<String>,
}

/// The server, which runs until it is dropped.
pub struct Storyteller {
    url: String,
    answers: Arc<Answers>,
    _runtime: Runtime,
}

impl Storyteller {
    /// Listens on a free port of this machine.
    pub fn start() -> Result<Self> {
        let runtime = Runtime::new()?;
        let listener = runtime.block_on(async { listen((Ipv4Addr::LOCALHOST, 0).into()) })?;
        let url = format!("http://{}", listener.local_addr()?);
        let answers = Arc::<Answers>::default();
        let shared = answers.clone();
        runtime.spawn(serve(listener, move |request| handle(&request, &shared)));
        Ok(Self { url, answers, _runtime: runtime })
    }

    /// Its scheme, host and port.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// How many answers it has been asked for.
    pub fn requests(&self) -> usize {
        self.answers.lock().len()
    }

    /// The answer to the `question`-th question of a conversation, once the die has shown `roll`.
    pub fn story(question: usize, roll: &str) -> String {
        format!(
            "This is question {question} of our conversation, and the die came up {roll}. I am only a \
             scripted model, so here is the one story I know. A branch falls into a river in the \
             mountains, and is handed from one current to the next all the way down to the sea. No \
             single wave carries it far, and each of them breaks in the end, yet the branch that washes \
             up on the beach is the same branch, with every ring still in its place. So it goes with \
             the agent that is relaying these words: the process under it can die in the middle of a \
             sentence, and it will still be holding your socket, my answer, and the number {roll}."
        )
    }
}

fn handle(request: &Request, answers: &Answers) -> Result<Response> {
    let mut answers = answers.lock();
    let (index, next) = match request.headers().get("last-event-id") {
        Some(id) => {
            let (index, last) = id.to_str()?.split_once('.').context("that is no id of ours")?;
            (index.parse()?, last.parse::<usize>()? + 1)
        }
        None => {
            answers.push(compose(request)?.split_inclusive("\n\n").map(String::from).collect());
            (answers.len() - 1, 0)
        }
    };
    let events = answers.get(index).context("there is no such answer")?.clone().into_iter();
    event_stream(stream::iter(events.enumerate().skip(next)).then(
        move |(number, event)| async move {
            tokio::time::sleep(WORD_EVERY).await;
            format!("id: {index}.{number}\n{event}")
        },
    ))
}

fn compose(request: &Request) -> Result<String> {
    let Conversation { messages } = serde_json::from_slice(request.body())?;
    let (id, mut events) = (format!("chatcmpl-{:016x}", rand::random::<u64>()), String::new());
    openai::write_start(&mut events, &id);
    let Some(roll) = messages.last().filter(|message| message.role == "tool") else {
        openai::write_end(&mut events, &id, Some(("roll_die", r#"{"sides":1000}"#)));
        return Ok(events);
    };
    let questions = messages.iter().filter(|message| message.role == "user").count();
    let story = Storyteller::story(questions, roll.content.as_deref().unwrap_or_default());
    story.split_inclusive(' ').for_each(|word| openai::write_text(&mut events, &id, word));
    openai::write_end(&mut events, &id, None);
    Ok(events)
}
