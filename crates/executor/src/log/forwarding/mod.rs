//! Sends durable chunks to standbys, so that an heir reads only the last few entries of a sealed log.
//!
//! See [`driftwood_protocol::forwarding`]. The connection is apart from that for drafts, behind whose
//! megabytes the chunks would wait.

mod received;
mod routes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::Network;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::feed::Call;
use driftwood_protocol::forwarding::Run;
use driftwood_protocol::{Boot, ClusterId, Position};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

pub use self::received::Received;
use self::routes::Routes;
use super::batch::Chunk;
use crate::holder::dial;
use crate::meters::Meters;

/// Each run costs both ends a wake-up. An heir reads about this much from the journal.
const SEND_EVERY: Duration = Duration::from_millis(50);
const REDIAL: Duration = Duration::from_millis(500);
/// For connecting, and for the kernel to take a run.
const TIMEOUT: Duration = Duration::from_secs(5);

/// The owner's side.
#[derive(Default)]
pub struct Forwarder {
    routes: Mutex<Routes>,
    has_news: Notify,
}

/// An incarnation's chunks are watched for as long as this lasts.
pub struct Route(Arc<Forwarder>, Incarnation);

impl Route {
    pub fn lead_to(&self, standbys: &[&str]) {
        self.0.routes.lock().set_standbys(self.1, standbys);
        self.0.has_news.notify_one();
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        self.0.routes.lock().remove(self.1);
    }
}

/// A task that keeps one standby connected, and asks for a run whenever it has sent the last.
struct Sender {
    wanted: mpsc::Receiver<Request>,
    request: Option<Request>,
    _task: AbortOnDropHandle<Infallible>,
}

struct Request {
    is_fresh: bool,
    answer: oneshot::Sender<Run>,
}

impl Forwarder {
    pub fn route(self: &Arc<Self>, incarnation: Incarnation) -> Route {
        self.routes.lock().add(incarnation);
        Route(self.clone(), incarnation)
    }

    /// Call it for every entry, in order.
    pub(super) fn handle_durable(&self, entry: Position, written_at: Duration, chunks: Vec<Chunk>) {
        self.routes.lock().handle_durable(entry, written_at, chunks);
        self.has_news.notify_one();
    }

    pub async fn run(
        &self,
        log: Boot,
        network: Arc<dyn Network>,
        cluster: ClusterId,
        meters: &Meters,
    ) -> Infallible {
        let mut senders = BTreeMap::<Arc<str>, Sender>::new();
        loop {
            self.has_news.notified().await;
            sleep(SEND_EVERY).await;
            let standbys = self.routes.lock().standbys();
            senders.retain(|address, _| standbys.binary_search(address).is_ok());
            for address in standbys {
                let sender = senders.entry(address.clone()).or_insert_with(|| {
                    let (wants, wanted) = mpsc::channel(1);
                    let task = keep_sending(network.clone(), cluster, address.clone(), wants);
                    Sender {
                        wanted,
                        request: None,
                        _task: AbortOnDropHandle::new(tokio::spawn(task)),
                    }
                });
                let Some(request) = sender.request.take().or_else(|| sender.wanted.try_recv().ok())
                else {
                    continue;
                };
                match self.routes.lock().poll_run(log, &address, request.is_fresh) {
                    Some(run) => {
                        meters.count_sent(&address, run.records_bytes());
                        _ = request.answer.send(run);
                    }
                    None => sender.request = Some(request),
                }
            }
        }
    }
}

async fn keep_sending(
    network: Arc<dyn Network>,
    cluster: ClusterId,
    address: Arc<str>,
    wants: mpsc::Sender<Request>,
) -> Infallible {
    loop {
        let Err(error) = send(&*network, cluster, &address, &wants).await;
        tracing::debug!(%address, %error, "cannot forward chunks to a standby");
        sleep(REDIAL).await;
    }
}

async fn send(
    network: &dyn Network,
    cluster: ClusterId,
    address: &str,
    wants: &mpsc::Sender<Request>,
) -> io::Result<Infallible> {
    let (_inbound, mut outbound) =
        timeout(TIMEOUT, dial(network, cluster, address, Call::Forward)).await??;
    let mut is_fresh = true;
    loop {
        let (answer, run) = oneshot::channel();
        _ = wants.send(Request { is_fresh: std::mem::take(&mut is_fresh), answer }).await;
        timeout(TIMEOUT, outbound.send(&run.await.map_err(io::Error::other)?)).await??;
    }
}
