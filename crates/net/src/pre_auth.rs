//! The queue of connections that have been accepted but have not yet authenticated.

use std::collections::VecDeque;
use std::time::Duration;

use async_trait::async_trait;
use driftwood_protocol::timeouts::HANDSHAKE_MAX;
use futures::FutureExt;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Listener, Socket, within};

const PENDING_MAX: usize = 1024;
/// No connection is evicted sooner. Those that come meanwhile wait in the kernel's backlog.
const EVICTED_AFTER: Duration = Duration::from_millis(400);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Runs a [`PreAuthQueue`] for ever, for an `authenticate` that itself hands off the peers that it
/// admits.
pub async fn serve<F>(listener: Box<dyn Listener>, mut authenticate: impl FnMut(Socket) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    PreAuthQueue::new(listener, |socket| authenticate(socket).map(|()| None)).next().await
}

/// Authenticates a bounded number of connections at once, each for a bounded time.
///
/// A full queue evicts its oldest connection, once that has had a moment to speak. Refusing new ones instead would
/// let anyone block the listener by holding a thousand sockets open.
pub struct PreAuthQueue<G, T> {
    listener: Box<dyn Listener>,
    authenticate: G,
    handshakes: JoinSet<Option<T>>,
    by_age: VecDeque<(Instant, AbortHandle)>,
}

impl<G, F, T> PreAuthQueue<G, T>
where
    G: FnMut(Socket) -> F,
    F: Future<Output = Option<T>> + Send + 'static,
    T: Send + 'static,
{
    /// `authenticate` returns the authenticated peer, or `None` if there is nothing more to do with
    /// the connection.
    pub fn new(listener: Box<dyn Listener>, authenticate: G) -> Self {
        Self { listener, authenticate, handshakes: JoinSet::new(), by_age: VecDeque::new() }
    }

    /// Accepts until some connection has authenticated. Cancel safe.
    pub async fn next(&mut self) -> T {
        loop {
            // An evicted connection keeps its socket until its task has run again.
            let has_room = self.handshakes.len() <= PENDING_MAX;
            let full_until = self.full_until();
            tokio::select! {
                biased;
                Some(finished) = self.handshakes.join_next() => {
                    if let Ok(Some(peer)) = finished {
                        return peer;
                    }
                }
                () = async { sleep_until(full_until.unwrap_or_else(Instant::now)).await }, if full_until.is_some() => {}
                accepted = self.listener.accept(), if has_room && full_until.is_none() => match accepted {
                    Ok(socket) => self.enqueue(socket),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY).await;
                    }
                },
            }
        }
    }

    /// When the oldest connection of a full queue may be evicted, if that is yet to come.
    fn full_until(&mut self) -> Option<Instant> {
        if self.by_age.len() >= PENDING_MAX || self.by_age.len() > 2 * self.handshakes.len() {
            self.by_age.retain(|(_, handshake)| !handshake.is_finished());
        }
        let (since, _) = self.by_age.front().filter(|_| self.by_age.len() >= PENDING_MAX)?;
        Some(*since + EVICTED_AFTER).filter(|at| *at > Instant::now())
    }

    fn enqueue(&mut self, socket: Socket) {
        if self.by_age.len() >= PENDING_MAX
            && let Some((_, oldest)) = self.by_age.pop_front()
        {
            oldest.abort();
        }
        let (handshake, mut time_left) = ((self.authenticate)(socket), HANDSHAKE_MAX);
        let in_time = async move { within(&mut time_left, handshake).await.ok().flatten() };
        self.by_age.push_back((Instant::now(), self.handshakes.spawn(in_time)));
    }
}

/// A queue that yields sockets is itself a listener, of authenticated connections only.
#[async_trait]
impl<G, F> Listener for PreAuthQueue<G, Socket>
where
    G: FnMut(Socket) -> F + Send + 'static,
    F: Future<Output = Option<Socket>> + Send + 'static,
{
    async fn accept(&mut self) -> std::io::Result<Socket> {
        Ok(self.next().await)
    }

    fn port(&self) -> u16 {
        self.listener.port()
    }
}
