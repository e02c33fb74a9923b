//! Answers the leader's [polls](Poll) about programs' pasts.
//!
//! A reading goes on for as long as it is polled, so it may take longer than any one request waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_net::Claim;
use driftwood_protocol::ProgramId;
use driftwood_protocol::copy::Encoded;
use driftwood_protocol::past::Past;
use driftwood_protocol::share::Places;
use driftwood_protocol::timeouts::REPLAY_UNWANTED_AFTER;
use driftwood_protocol::trace::{Findings, Poll, Polled, Question, Selection, Unread};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::restore::Restorer;
use crate::scheduler::Work;

/// A poll waits this long for the answer, and then tells of the progress.
const POLL_WAITS_FOR: Duration = Duration::from_millis(700);
/// Each that waits for its turn holds only a description of its past.
const READINGS_MAX: usize = 256;
/// A restore waits out an outage of the stores, and a reader does not.
const STALLED_AFTER: Duration = Duration::from_secs(25);
/// The leader waits for room of its own before it takes more than this.
const FIRST_PIECE_BYTES: usize = 64 << 10;
const PIECE_BYTES: usize = 1 << 20;

pub struct Readings {
    restorer: Arc<Restorer>,
    /// By app.
    places: Places<String>,
    all: BTreeMap<(ProgramId, u64), Reading>,
}

struct Reading {
    app: String,
    question: Question,
    polled_at: Instant,
    state: watch::Sender<State>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Clone)]
enum State {
    /// So many per cent of the replay are done.
    Working(u8),
    /// The answer takes memory too, so it keeps its place in the queue.
    Done(Bytes, Arc<Claim>),
    Fetched,
}

impl Readings {
    pub fn new(restorer: Arc<Restorer>) -> Self {
        Self { restorer, places: Places::default(), all: BTreeMap::new() }
    }

    /// If the reading is new, it waits for the `claim` of its app.
    pub fn poll(
        &mut self,
        poll: Poll,
        past: Past,
        claim: impl FnOnce(&str) -> Claim,
    ) -> BoxFuture<'static, Polled> {
        let (key, offset) = ((past.program, poll.reading), poll.offset);
        if !self.all.contains_key(&key) && offset == 0 {
            self.expire();
            let app = past.specs.first().map(|it| it.app.clone()).unwrap_or_default();
            if !self.places.has_room_for(&app, READINGS_MAX) {
                return ready(Polled::Refused).boxed();
            }
            self.places.take(app.clone());
            self.all.insert(key, self.begin(poll.question.clone(), past, claim(&app), app));
        }
        let Some(reading) = self.all.get_mut(&key).filter(|it| it.question == poll.question) else {
            return ready(Polled::Unknown).boxed();
        };
        reading.polled_at = Instant::now();
        let state = reading.state.clone();
        async move {
            let is_ready = |it: &State| !matches!(it, State::Working(_));
            _ = timeout(POLL_WAITS_FOR, state.subscribe().wait_for(is_ready)).await;
            let now = state.borrow().clone();
            match now {
                State::Working(percent) => Polled::Working { percent },
                State::Done(whole, _claim) => {
                    let most = if offset == 0 { FIRST_PIECE_BYTES } else { PIECE_BYTES };
                    let end = whole.len().min(offset.saturating_add(most));
                    if end == whole.len() {
                        state.send_replace(State::Fetched);
                    }
                    let piece = Encoded(whole.slice(offset.min(end)..end));
                    Polled::Piece { piece, bytes_left: whole.len() - end }
                }
                State::Fetched => Polled::Unknown,
            }
        }
        .boxed()
    }

    pub fn expire(&mut self) {
        let is_over = |_: &_, it: &mut Reading| {
            it.polled_at.elapsed() >= REPLAY_UNWANTED_AFTER
                || matches!(*it.state.borrow(), State::Fetched)
        };
        self.all.extract_if(.., is_over).for_each(|(_, it)| self.places.give_back(&it.app));
    }

    fn begin(&self, question: Question, past: Past, mut claim: Claim, app: String) -> Reading {
        let (restorer, asked) = (self.restorer.clone(), question.clone());
        let state = watch::Sender::new(State::Working(0));
        let progress = state.clone();
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            claim.granted().await;
            let findings = answer(&restorer, &asked, &past, &progress).await;
            let encoded =
                restorer.scheduler.run(Work::Restore, move || Findings::encode(&findings));
            progress.send_replace(State::Done(encoded.await, Arc::new(claim)));
        }));
        Reading { app, question, polled_at: Instant::now(), state, _task: task }
    }
}

async fn answer(
    restorer: &Restorer,
    question: &Question,
    past: &Past,
    progress: &watch::Sender<State>,
) -> Result<Findings, Unread> {
    let number = match question {
        Question::Turns(it) => return Ok(Findings::Turns(restorer.list_turns(past, it).await)),
        Question::Turn(number) => *number,
    };
    let selection =
        Selection { numbers: number.0..number.0.saturating_add(1), ..Selection::from_turn(number) };
    let mut listing = restorer.list_turns(past, &selection).await;
    let Some(turn) = listing.turns.pop() else {
        return Err(listing.gaps.pop().map_or(Unread::NotYet, |it| it.why));
    };
    let tell = |done: u64, all: u64| {
        let percent = (100 * done).checked_div(all).and_then(|it| it.try_into().ok());
        progress.send_replace(State::Working(percent.unwrap_or(100)));
    };
    let stalled = async {
        let mut heard = progress.subscribe();
        while timeout(STALLED_AFTER, heard.changed()).await.is_ok() {}
    };
    tokio::select! {
        biased;
        transcript = restorer.transcript(past, &turn, &tell) => Ok(Findings::Turn(turn.clone(), transcript?)),
        () = stalled => Err(Unread::Unavailable("its replay waits for a store that does not answer".into())),
    }
}
