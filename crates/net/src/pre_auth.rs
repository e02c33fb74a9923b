//! Where peers wait until they have shown who they are.

use std::collections::VecDeque;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::{Listener, Socket};

const STRANGERS_MAX: usize = 1024;
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Keeps a [`PreAuthQueue`] for ever, for a `greet` that itself sees to the peers that it admits.
pub async fn serve<F>(listener: Box<dyn Listener>, mut greet: impl FnMut(Socket) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    PreAuthQueue::new(listener, |socket| greet(socket).map(|()| None)).next().await
}

/// Greets a bounded number of strangers at once, each for a bounded time.
///
/// A full lobby evicts whoever has dawdled longest. Refusing newcomers instead would let anyone
/// lock the door by holding a thousand sockets open.
pub struct PreAuthQueue<G, T> {
    listener: Box<dyn Listener>,
    greet: G,
    greetings: JoinSet<Option<T>>,
    by_age: VecDeque<AbortHandle>,
}

impl<G, F, T> PreAuthQueue<G, T>
where
    G: FnMut(Socket) -> F,
    F: Future<Output = Option<T>> + Send + 'static,
    T: Send + 'static,
{
    /// `greet` returns what a stranger has become, or `None` if it is done with them.
    pub fn new(listener: Box<dyn Listener>, greet: G) -> Self {
        Self { listener, greet, greetings: JoinSet::new(), by_age: VecDeque::new() }
    }

    /// Accepts until some greeting has succeeded. Cancel safe.
    pub async fn next(&mut self) -> T {
        loop {
            // One that was evicted keeps its socket until its task has run again.
            let has_room = self.greetings.len() <= STRANGERS_MAX;
            tokio::select! {
                biased;
                Some(greeted) = self.greetings.join_next() => {
                    if let Ok(Some(guest)) = greeted {
                        return guest;
                    }
                }
                accepted = self.listener.accept(), if has_room => match accepted {
                    Ok(socket) => self.seat(socket),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY).await;
                    }
                },
            }
        }
    }

    fn seat(&mut self, socket: Socket) {
        if self.by_age.len() >= STRANGERS_MAX || self.by_age.len() > 2 * self.greetings.len() {
            self.by_age.retain(|greeting| !greeting.is_finished());
        }
        if self.by_age.len() >= STRANGERS_MAX
            && let Some(oldest) = self.by_age.pop_front()
        {
            oldest.abort();
        }
        let greeting = timeout(GREETING_TIMEOUT, (self.greet)(socket));
        self.by_age.push_back(self.greetings.spawn(async { greeting.await.ok().flatten() }));
    }
}

/// A lobby whose guests are still sockets is a listener that strangers never get past.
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
