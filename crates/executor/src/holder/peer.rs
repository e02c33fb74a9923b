//! An owner's connection to another executor, which carries the feeds of all the programs that they share.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, handshake, within};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::feed::{Call, Has, Offer, ToOwner, ToStandby};
use driftwood_protocol::{ClusterId, ProgramId};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::watch;
use super::window::Window;

/// Either end hangs up when it has heard nothing for this long.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);
const PING_EVERY: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(500);
const _: () = assert!(2 * PING_EVERY.as_millis() < SILENCE_MAX.as_millis());

/// The connections to standbys, each of which lasts while somebody has its [`Peer`].
pub struct Peers {
    network: Arc<dyn Network>,
    cluster: ClusterId,
    by_address: Mutex<BTreeMap<String, Weak<Peer>>>,
}

pub struct Peer {
    pub(super) address: String,
    /// Of each urgency, one program at a time is seeded, so that a slow standby takes few of the seats.
    pub(super) seeding: [tokio::sync::Mutex<()>; 2],
    pub(super) window: Mutex<Window>,
    connection: watch::Receiver<Option<Arc<Connection>>>,
    _task: AbortOnDropHandle<()>,
}

struct Connection {
    /// Each program has one offer under way, which bounds this.
    outgoing: mpsc::UnboundedSender<ToStandby>,
    /// The number of the last offer, and each program's last.
    offers: Mutex<(u64, BTreeMap<ProgramId, Asked>)>,
}

struct Asked {
    number: u64,
    answer: Option<oneshot::Sender<Option<Has>>>,
    /// Dropped once the answer is outdated.
    holds: oneshot::Sender<Infallible>,
}

/// What a standby has said.
pub struct Answer {
    pub has: Option<Has>,
    /// Ends when that may no longer be so.
    pub outdated: oneshot::Receiver<Infallible>,
}

impl Peers {
    pub fn new(network: Arc<dyn Network>, cluster: ClusterId) -> Self {
        Self { network, cluster, by_address: Mutex::default() }
    }

    pub fn get(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.by_address.lock();
        if let Some(peer) = peers.get(address).and_then(Weak::upgrade) {
            return peer;
        }
        let (connected, connection) = watch::channel(None);
        let task = keep_connected(self.network.clone(), self.cluster, address.into(), connected);
        let peer = Arc::new(Peer {
            address: address.into(),
            seeding: Default::default(),
            window: Mutex::default(),
            connection,
            _task: AbortOnDropHandle::new(tokio::spawn(task)),
        });
        peers.retain(|_, peer| peer.strong_count() > 0);
        peers.insert(address.into(), Arc::downgrade(&peer));
        peer
    }
}

impl Peer {
    /// Sends a message that has no answer, if there is a connection.
    pub fn tell(&self, message: ToStandby) {
        self.connection
            .borrow()
            .iter()
            .zip([message])
            .for_each(|(it, message)| _ = it.outgoing.send(message));
    }

    pub(super) async fn until_connected(&self) {
        _ = self.connection.clone().wait_for(Option::is_some).await;
    }

    /// Returns nothing if there is no connection, or if it breaks.
    pub(super) async fn offer(&self, offer: Offer) -> Option<Answer> {
        let ((answer, answered), (holds, outdated)) = (oneshot::channel(), oneshot::channel());
        {
            let connection = self.connection.borrow().clone()?;
            let (number, offers) = &mut *connection.offers.lock();
            *number += 1;
            let asked = Asked { number: *number, answer: Some(answer), holds };
            offers.insert(offer.sender.program, asked);
            connection.outgoing.send(ToStandby::Offer(*number, Box::new(offer))).ok()?;
        }
        Some(Answer { has: answered.await.ok()?, outdated })
    }

    pub(super) fn withdraw(&self, sender: Incarnation) {
        self.connection
            .borrow()
            .iter()
            .for_each(|it| _ = it.offers.lock().1.remove(&sender.program));
        self.tell(ToStandby::Withdraw(sender));
    }
}

async fn keep_connected(
    network: Arc<dyn Network>,
    cluster: ClusterId,
    address: String,
    connected: watch::Sender<Option<Arc<Connection>>>,
) {
    loop {
        let dialled = timeout(SILENCE_MAX, dial(&*network, cluster, &address, Call::Feed)).await;
        if let Ok(Ok((inbound, outbound))) = dialled {
            let (outgoing, queued) = mpsc::unbounded_channel();
            let connection = Arc::new(Connection { outgoing, offers: Mutex::default() });
            connected.send_replace(Some(connection.clone()));
            let Err(error) = tokio::select! {
                biased;
                broken = connection.listen(inbound) => broken,
                broken = send_all(queued, outbound) => broken,
                never = connection.ping() => match never {},
            };
            connected.send_replace(None);
            tracing::info!(address, %error, "lost the connection to a standby");
        }
        sleep(REDIAL).await;
    }
}

impl Connection {
    async fn listen(&self, mut inbound: Inbound) -> io::Result<Infallible> {
        loop {
            match within(&mut SILENCE_MAX.clone(), inbound.recv()).await?? {
                ToOwner::Has(program, number, has) => {
                    let offers = &mut self.offers.lock().1;
                    let asked = offers.get_mut(&program).filter(|asked| asked.number == number);
                    if let Some(answer) = asked.and_then(|asked| asked.answer.take()) {
                        _ = answer.send(has);
                    }
                }
                // An answer that is on its way must still arrive, and is outdated when it does.
                ToOwner::Changed(program) => {
                    if let Some(Asked { holds, .. }) = self.offers.lock().1.get_mut(&program) {
                        *holds = oneshot::channel().0;
                    }
                }
                ToOwner::Pong => {}
            }
        }
    }

    async fn ping(&self) -> Infallible {
        loop {
            sleep(PING_EVERY).await;
            _ = self.outgoing.send(ToStandby::Ping);
        }
    }
}

pub async fn send_all<M: Serialize>(
    mut queued: mpsc::UnboundedReceiver<M>,
    mut outbound: Outbound,
) -> io::Result<Infallible> {
    loop {
        outbound.push(&queued.recv().await.ok_or(io::ErrorKind::BrokenPipe)?);
        if queued.is_empty() || outbound.is_full() {
            outbound.flush().await?;
        }
    }
}

/// A paused executor still accepts connections, so one counts only once it has been answered.
pub async fn dial(
    network: &dyn Network,
    ours: ClusterId,
    address: &str,
    call: Call,
) -> io::Result<(Inbound, Outbound)> {
    let socket = network.connect_to(driftwood_tls::Role::Executor, address).await?;
    let (mut inbound, mut outbound) = handshake(socket, Encoding::Compact).await?;
    let theirs: ClusterId = inbound.recv().await?;
    if theirs != ours {
        tracing::warn!("the standby at {address} belongs to cluster {theirs}, and not to {ours}");
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    outbound.send(&call).await?;
    Ok((inbound, outbound))
}
