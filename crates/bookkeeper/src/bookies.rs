//! Requests to single bookies, each with a time limit.
//!
//! Those that a seal or a failover waits for share one [`Express`] connection to each bookie. Any other
//! has a connection to itself. So a large answer delays no other, and a request is cancelled by
//! dropping it, which leaves nothing queued for a bookie that has stopped.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;

use crate::connection::Connection;
use crate::express::Express;
use crate::proto::entry::Entry;
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::{Frame, IO_ERROR, Priority, Request, Response, Status};
use crate::{Address, LedgerId, Transport};

/// The most entries that one read asks for.
pub const BATCH_ENTRIES: u32 = 256;
/// How long connecting may take, and how long a request may go without a byte moving.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const IDLE_CONNECTIONS_PER_BOOKIE: usize = 8;

/// Whether the bookie at `address` answers. Its port opens some time before it does.
pub async fn serves(transport: Arc<dyn Transport>, address: &str) -> bool {
    Bookies::new(transport).probe(address, LedgerId::new(0)).await.is_ok()
}

pub struct Bookies {
    transport: Arc<dyn Transport>,
    idle: Mutex<BTreeMap<Address, Vec<Connection>>>,
    express: Mutex<BTreeMap<Address, Arc<Express>>>,
}

impl Bookies {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self { transport, idle: Mutex::default(), express: Mutex::default() }
    }

    /// Dials each of `bookies` to which a seal would find no connection.
    pub fn connect_ahead<'a>(&self, bookies: impl IntoIterator<Item = &'a str>) {
        bookies.into_iter().for_each(|bookie| _ = self.express(bookie));
    }

    /// A new connection on which the bookie has answered. Connecting alone proves nothing, since
    /// the kernel accepts connections for a stopped process.
    pub async fn probe(&self, bookie: &str, ledger: LedgerId) -> io::Result<Connection> {
        let mut connection = self.connect(bookie, REQUEST_TIMEOUT).await?;
        let request = Request::Read { first: 0, most: 1, priority: Priority::High };
        exchange(&mut connection, &[request.encode(ledger)], REQUEST_TIMEOUT).await?;
        Ok(connection)
    }

    pub async fn accepts(&self, bookie: &str) -> bool {
        self.transport.accepts(bookie).await
    }

    /// Fences the ledger, and returns the bookie's last entry if it has an intact one.
    pub async fn fence(&self, bookie: &str, ledger: LedgerId) -> io::Result<Option<Entry>> {
        let mut response = self.call_express(bookie, ledger, &[Request::Fence]).await?;
        match response.status {
            Status::Ok => Ok(response.entries.pop().and_then(|last| Entry::decode(ledger, last))),
            Status::Missing => Ok(None),
            status => Err(refusal(status)),
        }
    }

    /// Reads as much of the start of `wanted`, which is not empty, as fits in one batch.
    pub async fn read(
        &self,
        bookie: &str,
        ledger: LedgerId,
        wanted: Range<u64>,
        priority: Priority,
    ) -> io::Result<ReadOutcome> {
        if priority == Priority::Bulk {
            return self
                .read_unless_silent(bookie, ledger, wanted, priority, REQUEST_TIMEOUT)
                .await;
        }
        let response = self.call_express(bookie, ledger, &[read_of(&wanted, priority)]).await?;
        read_outcome(ledger, wanted, response)
    }

    /// The same on a connection of its own, for a caller who bears only so much `silence`.
    pub async fn read_unless_silent(
        &self,
        bookie: &str,
        ledger: LedgerId,
        wanted: Range<u64>,
        priority: Priority,
        silence: Duration,
    ) -> io::Result<ReadOutcome> {
        let request = read_of(&wanted, priority).encode(ledger);
        read_outcome(ledger, wanted, self.call(bookie, &[request], silence).await?)
    }

    /// Returns once the bookie has synced all of `entries`, of which there is at least one.
    pub async fn restore(
        &self,
        bookie: &str,
        ledger: LedgerId,
        entries: &[Entry],
    ) -> io::Result<()> {
        let requests: Vec<_> = entries.iter().map(|e| Request::Restore(e).encode(ledger)).collect();
        succeeded(&self.call(bookie, &requests, REQUEST_TIMEOUT).await?)
    }

    /// The same for the last few entries of a ledger that is being closed.
    pub async fn write_back(
        &self,
        bookie: &str,
        ledger: LedgerId,
        tail: &[Entry],
    ) -> io::Result<()> {
        let requests = Vec::from_iter(tail.iter().map(Request::Restore));
        succeeded(&self.call_express(bookie, ledger, &requests).await?)
    }

    /// The shared connection, and whether it has been opened just now.
    fn express(&self, bookie: &str) -> (Arc<Express>, bool) {
        let mut all = self.express.lock();
        if let Some(express) = all.get(bookie).filter(|it| it.takes_requests()) {
            return (express.clone(), false);
        }
        let express = Arc::new(Express::open(self.transport.clone(), bookie.to_owned()));
        all.insert(bookie.to_owned(), express.clone());
        (express, true)
    }

    async fn call_express(
        &self,
        bookie: &str,
        ledger: LedgerId,
        requests: &[Request<'_>],
    ) -> io::Result<Response> {
        let (express, is_new) = self.express(bookie);
        let responses = match express.ask(ledger, requests).await {
            // The bookie may have restarted, or been cut off, while the connection lay idle.
            Err(error) if !is_new && !is_unanswered(&error) => {
                self.express(bookie).0.ask(ledger, requests).await
            }
            outcome => outcome,
        };
        Ok(verdict(responses?))
    }

    async fn call(
        &self,
        bookie: &str,
        requests: &[Frame],
        silence: Duration,
    ) -> io::Result<Response> {
        let idle = self.idle.lock().get_mut(bookie).and_then(Vec::pop);
        if let Some(connection) = idle {
            match self.call_on(connection, bookie, requests, silence).await {
                // The bookie may have restarted, or been cut off, while the connection lay idle.
                Err(error) if !is_unanswered(&error) => {}
                outcome => return outcome,
            }
        }
        self.call_on(self.connect(bookie, silence).await?, bookie, requests, silence).await
    }

    async fn call_on(
        &self,
        mut connection: Connection,
        bookie: &str,
        requests: &[Frame],
        silence: Duration,
    ) -> io::Result<Response> {
        let outcome = exchange(&mut connection, requests, silence).await;
        let mut idle = self.idle.lock();
        let idle = idle.entry(bookie.to_owned()).or_default();
        if outcome.is_err() {
            // The other idle connections to this bookie have probably failed too.
            idle.clear();
        } else if idle.len() < IDLE_CONNECTIONS_PER_BOOKIE {
            idle.push(connection);
        }
        outcome
    }

    async fn connect(&self, bookie: &str, limit: Duration) -> io::Result<Connection> {
        Ok(Connection::new(timeout(limit, self.transport.connect(bookie)).await??))
    }
}

fn read_of(wanted: &Range<u64>, priority: Priority) -> Request<'static> {
    let most = u32::try_from(wanted.end - wanted.start).unwrap_or(u32::MAX).min(BATCH_ENTRIES);
    Request::Read { first: wanted.start, most, priority }
}

fn read_outcome(
    ledger: LedgerId,
    wanted: Range<u64>,
    response: Response,
) -> io::Result<ReadOutcome> {
    let check = |(stored, id)| Entry::decode(ledger, stored).filter(|entry| entry.id == id);
    let intact: Vec<_> = response.entries.into_iter().zip(wanted).map_while(check).collect();
    match response.status {
        Status::Ok if intact.is_empty() => Ok(ReadOutcome::Damaged),
        Status::Ok => Ok(ReadOutcome::Found(intact)),
        Status::Missing => Ok(ReadOutcome::Missing),
        status => Err(refusal(status)),
    }
}

fn succeeded(response: &Response) -> io::Result<()> {
    match response.status {
        Status::Ok => Ok(()),
        status => Err(refusal(status)),
    }
}

/// The first answer that is not a success, or the last.
fn verdict(responses: Vec<Response>) -> Response {
    let graver =
        |earlier: Response, later| if earlier.status == Status::Ok { later } else { earlier };
    responses.into_iter().reduce(graver).expect("there was a request")
}

/// Sends `requests`, awaits every answer, and returns their [`verdict`].
async fn exchange(
    connection: &mut Connection,
    requests: &[Frame],
    silence: Duration,
) -> io::Result<Response> {
    requests.iter().for_each(|request| connection.queue(request.clone()));
    let mut responses = Vec::new();
    for _ in requests {
        responses.push(connection.response(silence).await.ok_or_else(unanswered)??);
    }
    Ok(verdict(responses))
}

/// The request's own time limit has passed. A socket that keepalive has ended is `TimedOut` too.
#[derive(Debug, thiserror::Error)]
#[error("timed out")]
struct Unanswered;

pub fn unanswered() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, Unanswered)
}

pub fn is_unanswered(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Unanswered>())
}

#[derive(Debug, thiserror::Error)]
#[error("it answered {0:?}")]
struct Refusal(Status);

fn refusal(status: Status) -> io::Error {
    io::Error::other(Refusal(status))
}

/// Whether the bookie answered that its disk gave it an error.
pub fn is_disk_error(error: &io::Error) -> bool {
    let refusal = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(refusal, Some(Refusal(Status::Refused(IO_ERROR))))
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll};

    use async_trait::async_trait;
    use tokio::io::{AsyncRead, ReadBuf, duplex, join, sink};

    use super::*;
    use crate::Stream;

    struct Refusing;

    #[async_trait]
    impl Transport for Refusing {
        async fn connect(&self, _: &str) -> io::Result<Box<dyn Stream>> {
            Err(ErrorKind::ConnectionRefused.into())
        }
    }

    /// A socket whose keepalive probes went unanswered.
    struct Expired;

    impl AsyncRead for Expired {
        fn poll_read(
            self: Pin<&mut Self>,
            _: &mut Context,
            _: &mut ReadBuf,
        ) -> Poll<io::Result<()>> {
            Poll::Ready(Err(ErrorKind::TimedOut.into()))
        }
    }

    /// Whether a request that fails on this idle connection dials another.
    async fn dials_after(idle: impl Stream) -> bool {
        let bookies = Bookies::new(Arc::new(Refusing));
        bookies.idle.lock().insert("bookie".into(), vec![Connection::new(Box::new(idle))]);
        let outcome = bookies.read("bookie", LedgerId::new(1), 0..1, Priority::Bulk).await;
        outcome.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_that_expired_in_an_earlier_partition_is_replaced() {
        assert!(dials_after(join(Expired, sink())).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_on_a_slow_link_times_out_only_once_its_bytes_stop_moving() {
        let (ours, mut theirs) = duplex(10);
        let (mut connection, began) =
            (Connection::new(Box::new(ours)), tokio::time::Instant::now());
        let slow_link = async {
            for _ in 0..60 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                tokio::io::AsyncReadExt::read_exact(&mut theirs, &mut [0; 10]).await.unwrap();
            }
            std::future::pending().await
        };
        let request = [[vec![0; 1000].into(), <_>::default()]];
        let outcome = tokio::select! {
            outcome = exchange(&mut connection, &request, REQUEST_TIMEOUT) => outcome,
            never = slow_link => never,
        };
        assert!(outcome.is_err_and(|error| is_unanswered(&error)));
        assert_eq!(began.elapsed(), Duration::from_secs(60) + REQUEST_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_bookie_costs_one_time_limit_and_not_two() {
        let (ours, _theirs) = duplex(1024);
        assert!(!dials_after(ours).await);
    }
}
