//! Answers the leader's [polls](Poll) about programs' pasts.
//!
//! A reading goes on for as long as it is polled, so it may take longer than any one request waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::ProgramId;
use driftwood_protocol::copy::Encoded;
use driftwood_protocol::past::Past;
use driftwood_protocol::trace::{Findings, Poll, Polled, Question, Selection, Unread};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::restore::Restorer;
use crate::scheduler::Work;

/// A poll waits this long for the answer, and then tells of the progress.
const POLL_WAITS_FOR: Duration = Duration::from_millis(700);
const KEPT_UNPOLLED_FOR: Duration = Duration::from_secs(5);
/// Each may have a whole program in memory.
const REPLAYS_AT_ONCE: usize = 2;
const READINGS_MAX: usize = 64;
/// A restore waits out an outage of the stores, and a reader does not.
const STALLED_AFTER: Duration = Duration::from_secs(25);
const PIECE_BYTES: usize = 1 << 20;

pub struct Readings {
    restorer: Arc<Restorer>,
    replays: Arc<Semaphore>,
    all: BTreeMap<(ProgramId, u64), Reading>,
}

struct Reading {
    question: Question,
    polled_at: Instant,
    state: watch::Receiver<State>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Clone)]
enum State {
    /// So many per cent of the replay are done.
    Working(u8),
    Done(Bytes),
}

impl Readings {
    pub fn new(restorer: Arc<Restorer>) -> Self {
        Self { restorer, replays: Arc::new(Semaphore::new(REPLAYS_AT_ONCE)), all: BTreeMap::new() }
    }

    pub fn poll(&mut self, poll: Poll, past: Past) -> impl Future<Output = Polled> + use<> {
        let (key, offset) = ((past.program, poll.reading), poll.offset);
        if !self.all.contains_key(&key) && offset == 0 && self.make_room() {
            let reading = self.begin(poll.question.clone(), past);
            self.all.insert(key, reading);
        }
        let state = self.all.get_mut(&key).filter(|it| it.question == poll.question).map(|it| {
            it.polled_at = Instant::now();
            it.state.clone()
        });
        async move {
            let Some(mut state) = state else { return Polled::Unknown };
            _ = timeout(POLL_WAITS_FOR, state.wait_for(|it| matches!(it, State::Done(_)))).await;
            match &*state.borrow() {
                &State::Working(percent) => Polled::Working { percent },
                State::Done(whole) => {
                    let end = whole.len().min(offset.saturating_add(PIECE_BYTES));
                    let piece = Encoded(whole.slice(offset.min(end)..end));
                    Polled::Piece { piece, is_last: end == whole.len() }
                }
            }
        }
    }

    pub fn expire(&mut self) {
        self.all.retain(|_, it| it.polled_at.elapsed() < KEPT_UNPOLLED_FOR);
    }

    /// An answer has nearly always been fetched by the poll that found it done.
    fn make_room(&mut self) -> bool {
        let done = self.all.iter().filter(|(_, it)| matches!(*it.state.borrow(), State::Done(_)));
        if let Some((&oldest, _)) = done.min_by_key(|(_, it)| it.polled_at)
            && self.all.len() >= READINGS_MAX
        {
            self.all.remove(&oldest);
        }
        self.all.len() < READINGS_MAX
    }

    fn begin(&self, question: Question, past: Past) -> Reading {
        let (restorer, replays, asked) =
            (self.restorer.clone(), self.replays.clone(), question.clone());
        let (progress, state) = watch::channel(State::Working(0));
        let task = tokio::spawn(async move {
            let findings = answer(&restorer, &replays, &asked, &past, &progress).await;
            let encoded =
                restorer.scheduler.run(Work::Restore, move || Findings::encode(&findings));
            progress.send_replace(State::Done(encoded.await));
        });
        Reading { question, polled_at: Instant::now(), state, _task: AbortOnDropHandle::new(task) }
    }
}

async fn answer(
    restorer: &Restorer,
    replays: &Semaphore,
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
    let _place = replays.acquire().await;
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
