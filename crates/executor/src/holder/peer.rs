//! An owner's connection to another executor, which carries the feeds of all the programs that they share.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, handshake, within};
use driftwood_protocol::control::{Incarnation, micros};
use driftwood_protocol::feed::{Bequest, Call, Has, Offer, ToOwner, ToStandby};
use driftwood_protocol::{ClusterId, ProgramId};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::held::Lane;
use super::inheritance::Peak;
use super::watch;
use super::window::Window;

/// Either end hangs up when it has heard nothing for this long.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);
/// It is also how soon drafts follow a change of load.
const PING_EVERY: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(500);
const _: () = assert!(2 * PING_EVERY.as_millis() < SILENCE_MAX.as_millis());

/// The connections to standbys, each of which lasts while somebody has its [`Peer`].
pub struct Peers {
    network: Arc<dyn Network>,
    cluster: ClusterId,
    rack: String,
    by_address: Mutex<BTreeMap<String, Weak<Peer>>>,
}

pub struct Peer {
    pub(super) address: String,
    /// In each lane, one program at a time is seeded, so that a slow standby takes few of the seats.
    pub(super) seeding: [tokio::sync::Mutex<()>; 2],
    pub(super) window: Mutex<Window>,
    connection: watch::Receiver<Option<Arc<Connection>>>,
    heirdom: Arc<Heirdom>,
    _task: AbortOnDropHandle<()>,
}

/// Of the programs that the standby would take over. Their incarnations use it for every event.
#[derive(Default)]
struct Heirdom {
    /// This executor's.
    rack: String,
    /// The number of the next ping, how many of them have run since the last, and for how long.
    next_ping: AtomicU64,
    programs: AtomicU64,
    busy_us: AtomicU64,
    /// How far apart their drafts may be.
    allowed_us: AtomicU64,
}

struct Connection {
    /// Each program has one offer under way in each lane, which bounds this.
    outgoing: mpsc::UnboundedSender<ToStandby>,
    /// The number of the last offer, and each program's last in each lane.
    offers: Mutex<(u64, Offers)>,
}

type Offers = BTreeMap<(ProgramId, Lane), Asked>;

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
    pub fn new(network: Arc<dyn Network>, cluster: ClusterId, rack: String) -> Self {
        Self { network, cluster, rack, by_address: Mutex::default() }
    }

    pub fn get(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.by_address.lock();
        if let Some(peer) = peers.get(address).and_then(Weak::upgrade) {
            return peer;
        }
        let (connected, connection) = watch::channel(None);
        let heirdom = Arc::new(Heirdom { rack: self.rack.clone(), ..Heirdom::default() });
        let task = keep_connected(
            self.network.clone(),
            self.cluster,
            address.into(),
            heirdom.clone(),
            connected,
        );
        let peer = Arc::new(Peer {
            address: address.into(),
            seeding: Default::default(),
            window: Mutex::default(),
            connection,
            heirdom,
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

    /// A program that it would take over has run for so long. It remembers which ping it was `counted_for`.
    pub(super) fn count_run(&self, took: Duration, counted_for: &mut Option<u64>) {
        let ping = self.heirdom.next_ping.load(Ordering::Relaxed);
        if counted_for.replace(ping) != Some(ping) {
            self.heirdom.programs.fetch_add(1, Ordering::Relaxed);
        }
        self.heirdom.busy_us.fetch_add(micros(took), Ordering::Relaxed);
    }

    /// How far apart the drafts of such programs may be.
    pub(super) fn allowed_age(&self) -> Duration {
        Duration::from_micros(self.heirdom.allowed_us.load(Ordering::Relaxed))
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
            offers.insert((offer.sender.program, Lane::of(&offer)), asked);
            connection.outgoing.send(ToStandby::Offer(*number, Box::new(offer))).ok()?;
        }
        Some(Answer { has: answered.await.ok()?, outdated })
    }

    pub(super) fn withdraw(&self, sender: Incarnation) {
        if let Some(connection) = &*self.connection.borrow() {
            let offers = &mut connection.offers.lock().1;
            for lane in [Lane::Newest, Lane::Base] {
                offers.remove(&(sender.program, lane));
            }
        }
        self.tell(ToStandby::Withdraw(sender));
    }
}

async fn keep_connected(
    network: Arc<dyn Network>,
    cluster: ClusterId,
    address: String,
    heirdom: Arc<Heirdom>,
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
                broken = connection.listen(inbound, &heirdom) => broken,
                broken = send_all(queued, outbound) => broken,
                never = connection.ping(&heirdom) => match never {},
            };
            connected.send_replace(None);
            heirdom.allowed_us.store(0, Ordering::Relaxed);
            tracing::info!(address, %error, "lost the connection to a standby");
        }
        sleep(REDIAL).await;
    }
}

impl Connection {
    async fn listen(&self, mut inbound: Inbound, heirdom: &Heirdom) -> io::Result<Infallible> {
        loop {
            match within(&mut SILENCE_MAX.clone(), inbound.recv()).await?? {
                ToOwner::Has(program, number, has) => {
                    let offers = &mut self.offers.lock().1;
                    let asked = offers
                        .range_mut((program, Lane::Newest)..=(program, Lane::Base))
                        .find(|(_, asked)| asked.number == number);
                    if let Some(answer) = asked.and_then(|(_, asked)| asked.answer.take()) {
                        _ = answer.send(has);
                    }
                }
                // An answer that is on its way must still arrive, and is outdated when it does.
                ToOwner::Changed(program) => {
                    if let Some(Asked { holds, .. }) =
                        self.offers.lock().1.get_mut(&(program, Lane::Newest))
                    {
                        *holds = oneshot::channel().0;
                    }
                }
                ToOwner::Pong(allowed) => {
                    heirdom.allowed_us.store(micros(allowed), Ordering::Relaxed)
                }
            }
        }
    }

    async fn ping(&self, heirdom: &Heirdom) -> Infallible {
        let [mut programs, mut millicores] = <[Peak; 2]>::default();
        loop {
            let since = Instant::now();
            sleep(PING_EVERY).await;
            heirdom.next_ping.fetch_add(1, Ordering::Relaxed);
            let [count, busy_us] =
                [&heirdom.programs, &heirdom.busy_us].map(|it| it.swap(0, Ordering::Relaxed));
            let passed = since.elapsed();
            _ = self.outgoing.send(ToStandby::Ping(Bequest {
                rack: heirdom.rack.clone(),
                programs: programs.handle_sample(count, passed),
                millicores: millicores
                    .handle_sample(busy_us / (micros(passed) / 1000).max(1), passed),
            }));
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
