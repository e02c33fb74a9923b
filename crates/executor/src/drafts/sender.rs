//! The owner's end: one connection to each standby, which carries its programs' drafts.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, handshake};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{ClusterId, FormatRange, Layer};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{Draft, STALE_AFTER, TIMEOUT};

const REDIAL: Duration = Duration::from_millis(500);
/// A chain that the store has not taken, and that has not grown, is mentioned within two of these.
const REMIND_EVERY: Duration = Duration::from_secs(STALE_AFTER.as_secs() * 3 / 8);

/// The connections to standbys, each of which lasts while some [`Route`] leads over it.
pub struct Senders {
    network: Arc<dyn Network>,
    cluster: ClusterId,
    by_address: Mutex<BTreeMap<String, Weak<Sender>>>,
}

/// One incarnation's way to its standby.
pub struct Route {
    connection: Arc<Sender>,
    sender: Incarnation,
}

struct Sender {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Notify,
    /// Whether there is a connection. It is read for every event, so it is not under the lock.
    is_open: AtomicBool,
}

/// What the standby should have, and how much of it the present connection has carried.
#[derive(Default)]
struct Queue {
    wanted: BTreeMap<Incarnation, Vec<Draft>>,
    /// The last draft sent for each. `None` while there is no connection.
    sent: Option<BTreeMap<Incarnation, Layer>>,
    /// What `sent` was at the last reminder.
    sent_earlier: BTreeMap<Incarnation, Layer>,
    /// Senders take turns.
    last_served: Option<Incarnation>,
}

impl Senders {
    pub fn new(network: Arc<dyn Network>, cluster: ClusterId) -> Self {
        Self { network, cluster, by_address: Mutex::default() }
    }

    pub fn route(&self, sender: Incarnation, address: String) -> Route {
        let mut senders = self.by_address.lock();
        senders.retain(|_, connection| connection.strong_count() > 0);
        let connection = senders.get(&address).and_then(Weak::upgrade).unwrap_or_else(|| {
            let shared = Arc::<Shared>::default();
            let deliver =
                shared.clone().deliver(self.network.clone(), self.cluster, address.clone());
            let task = tokio::spawn(deliver);
            Arc::new(Sender { shared, _task: AbortOnDropHandle::new(task) })
        });
        senders.insert(address, Arc::downgrade(&connection));
        Route { connection, sender }
    }
}

impl Route {
    /// Whether drafts seem to be getting through.
    pub fn is_open(&self) -> bool {
        self.connection.shared.is_open.load(Ordering::Relaxed)
    }

    /// Has the standby sent whichever of `drafts` it lacks.
    pub fn offer(&self, drafts: &[Draft]) {
        let Shared { queue, changed, .. } = &*self.connection.shared;
        queue.lock().wanted.insert(self.sender, drafts.into());
        changed.notify_one();
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        let queue = &mut *self.connection.shared.queue.lock();
        queue.wanted.remove(&self.sender);
        queue.sent.iter_mut().for_each(|sent| _ = sent.remove(&self.sender));
    }
}

impl Shared {
    async fn deliver(
        self: Arc<Self>,
        network: Arc<dyn Network>,
        cluster: ClusterId,
        address: String,
    ) {
        loop {
            let dialled = timeout(TIMEOUT, dial(&*network, cluster, &address)).await;
            if let Ok(Ok((inbound, outbound))) = dialled {
                self.queue.lock().sent = Some(BTreeMap::new());
                self.is_open.store(true, Ordering::Relaxed);
                let Err(error) = self.carry(inbound, outbound).await;
                self.is_open.store(false, Ordering::Relaxed);
                self.queue.lock().sent = None;
                tracing::info!(address, %error, "lost the connection to a standby");
            }
            sleep(REDIAL).await;
        }
    }

    async fn carry(&self, mut inbound: Inbound, mut outbound: Outbound) -> io::Result<Infallible> {
        let mut remind_at = Instant::now() + REMIND_EVERY;
        loop {
            if Instant::now() >= remind_at {
                remind_at = Instant::now() + REMIND_EVERY;
                self.queue.lock().remind();
            }
            let next = self.queue.lock().next();
            match next {
                Some((sender, draft)) => draft.send(sender, &mut outbound).await?,
                // The standby has nothing more to say, so this only notices its going.
                None => tokio::select! {
                    biased;
                    said = inbound.recv::<()>() => said?,
                    () = self.changed.notified() => {}
                    () = sleep_until(remind_at) => {}
                },
            }
        }
    }
}

impl Queue {
    /// Has the last draft of each idle chain sent again, so that the standby keeps the chain.
    fn remind(&mut self) {
        let Some(sent) = &mut self.sent else { return };
        let earlier = std::mem::replace(&mut self.sent_earlier, sent.clone());
        for (sender, last) in sent.iter_mut().filter(|(it, last)| earlier.get(it) == Some(last)) {
            if self.wanted.get(sender).is_some_and(|drafts| !drafts.is_empty()) {
                last.serial = last.serial.saturating_sub(1);
            }
        }
    }

    fn next(&mut self) -> Option<(Incarnation, Draft)> {
        let sent = self.sent.as_mut()?;
        let unsent = self.wanted.iter().filter_map(|(sender, drafts)| {
            let is_new = |draft: &&Draft| sent.get(sender).is_none_or(|last| draft.is_after(last));
            drafts.last().filter(is_new)?;
            Some((*sender, drafts.iter().find(is_new)?))
        });
        let (sender, draft) = unsent.min_by_key(|(sender, _)| Some(*sender) <= self.last_served)?;
        sent.insert(sender, draft.label.layer);
        self.last_served = Some(sender);
        Some((sender, draft.clone()))
    }
}

/// A paused executor still accepts connections, so one counts only once it has been answered.
async fn dial(
    network: &dyn Network,
    ours: ClusterId,
    address: &str,
) -> io::Result<(Inbound, Outbound)> {
    let (mut inbound, outbound) =
        handshake(network.connect(address).await?, Encoding::Compact, FormatRange::SUPPORTED)
            .await?;
    let theirs: ClusterId = inbound.recv().await?;
    if theirs != ours {
        tracing::warn!("the standby at {address} belongs to cluster {theirs}, and not to {ours}");
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok((inbound, outbound))
}
