//! One connection to a bookie that many requests share, each of which may be given up.
//!
//! Seals and failovers ask several bookies and take the first answers, hundreds at a time. With a
//! connection for each request, they would spend most of their time in TLS handshakes. Here a task
//! owns the connection, and drops the answers that nobody waits for any more.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::bookies::{REQUEST_TIMEOUT, is_unanswered, unanswered};
use crate::connection::Connection;
use crate::proto::wire::{Frame, Malformed, Request, Response, Subject};
use crate::{Address, LedgerId, Transport};

/// A connection takes no more requests while one has waited this long. That bounds what is queued for a bookie
/// that has stopped, and no request can be kept from its time limit by the traffic of later ones.
const OVERDUE: Duration = Duration::from_millis(500);
/// Dialling counts as the request with this number, so that none is left to wait for a dial that is stuck.
const DIAL: u64 = 0;

/// The connection ends when this is dropped.
pub struct Express {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Shared {
    requests: Mutex<Requests>,
    has_unsent: Notify,
}

/// Those that have no answer yet. A bookie answers in any order.
#[derive(Default)]
struct Requests {
    count: u64,
    unsent: Vec<Frame>,
    /// By each request's number.
    asked_at: BTreeMap<u64, Instant>,
    callers: BTreeMap<(Subject, u64), oneshot::Sender<io::Result<Response>>>,
    has_ended: bool,
}

impl Express {
    /// Begins to dial. Requests may be made at once.
    pub fn open(transport: Arc<dyn Transport>, bookie: Address) -> Self {
        let shared = Arc::<Shared>::default();
        shared.requests.lock().asked_at.insert(DIAL, Instant::now());
        let ending = Ending(shared.clone());
        let task = tokio::spawn(async move {
            let Err(error) = ending.0.carry(&*transport, &bookie).await;
            ending.0.requests.lock().fail(&error);
        });
        Self { shared, _task: AbortOnDropHandle::new(task) }
    }

    pub fn takes_requests(&self) -> bool {
        let requests = self.shared.requests.lock();
        let oldest = requests.asked_at.values().next();
        !requests.has_ended && oldest.is_none_or(|asked_at| asked_at.elapsed() < OVERDUE)
    }

    /// The answers to `requests`, in their order.
    pub async fn ask(
        &self,
        ledger: LedgerId,
        requests: &[Request<'_>],
    ) -> io::Result<Vec<Response>> {
        let answers = {
            let mut all = self.shared.requests.lock();
            Vec::from_iter(requests.iter().map(|&request| all.add(ledger, request)))
        };
        self.shared.has_unsent.notify_one();
        let ended = |_| Err(ErrorKind::ConnectionAborted.into());
        try_join_all(answers.into_iter().map(|it| async { it.await.unwrap_or_else(ended) })).await
    }
}

/// The task also ends with the runtime that it was started on, which its callers may outlive.
struct Ending(Arc<Shared>);

impl Drop for Ending {
    fn drop(&mut self) {
        *self.0.requests.lock() = Requests { has_ended: true, ..Requests::default() };
    }
}

impl Shared {
    async fn carry(&self, transport: &dyn Transport, bookie: &str) -> io::Result<Infallible> {
        let dialled = timeout(REQUEST_TIMEOUT, transport.connect(bookie)).await;
        let mut connection = Connection::new(dialled.map_err(|_| unanswered())??);
        self.requests.lock().asked_at.remove(&DIAL);
        loop {
            let is_idle = {
                let mut requests = self.requests.lock();
                requests.unsent.drain(..).for_each(|frame| connection.queue(frame));
                requests.callers.is_empty()
            };
            let response = async {
                // An idle connection is read too, so that its end is noticed before it is needed.
                if is_idle {
                    return poll_fn(|cx| connection.poll_response(cx)).await;
                }
                connection.response(REQUEST_TIMEOUT).await.ok_or_else(unanswered)?
            };
            tokio::select! {
                biased;
                () = self.has_unsent.notified() => {}
                response = response => self.requests.lock().handle_response(response?)?,
            }
        }
    }
}

impl Requests {
    fn add(
        &mut self,
        ledger: LedgerId,
        request: Request<'_>,
    ) -> oneshot::Receiver<io::Result<Response>> {
        let (caller, answer) = oneshot::channel();
        if !self.has_ended {
            self.count += 1;
            self.unsent.push(request.encode_tagged(ledger, self.count));
            self.asked_at.insert(self.count, Instant::now());
            self.callers.insert((request.subject(ledger, self.count), self.count), caller);
        }
        answer
    }

    /// Only two fences of one ledger, or two copies of one entry, have the same subject. Each answer is true of both.
    fn handle_response(&mut self, response: Response) -> io::Result<()> {
        let askers = (response.subject, 0)..=(response.subject, u64::MAX);
        let oldest = self.callers.extract_if(askers, |_, _| true).next();
        let ((_, number), caller) = oldest.ok_or_else(|| io::Error::other(Malformed))?;
        self.asked_at.remove(&number);
        _ = caller.send(Ok(response));
        Ok(())
    }

    fn fail(&mut self, error: &io::Error) {
        self.has_ended = true;
        for caller in std::mem::take(&mut self.callers).into_values() {
            _ = caller.send(Err(match is_unanswered(error) {
                true => unanswered(),
                false => io::Error::new(error.kind(), error.to_string()),
            }));
        }
    }
}

#[cfg(test)]
mod tests;
