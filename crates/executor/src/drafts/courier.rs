//! The owner's end: one connection to each standby, which is kept abreast of its programs' drafts.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, handshake};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{FormatRange, Layer};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{DRAFT_BYTES_MAX, Draft};

/// For dialling, and for sending one draft.
const PATIENCE: Duration = Duration::from_secs(3);
const REDIAL: Duration = Duration::from_millis(500);

/// The connections to standbys, each of which lasts while some [`Route`] leads over it.
pub struct Couriers {
    network: Arc<dyn Network>,
    by_address: Mutex<BTreeMap<String, Weak<Courier>>>,
}

/// One incarnation's way to its standby.
pub struct Route {
    courier: Arc<Courier>,
    sender: Incarnation,
}

struct Courier {
    outbox: Arc<Outbox>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Outbox {
    parcels: Mutex<Parcels>,
    changed: Notify,
}

/// What the standby should have, and how much of it the present connection has carried.
#[derive(Default)]
struct Parcels {
    wanted: BTreeMap<Incarnation, Vec<Draft>>,
    /// The last draft sent for each. `None` while there is no connection.
    sent: Option<BTreeMap<Incarnation, Layer>>,
    /// Senders take turns.
    last_served: Option<Incarnation>,
}

impl Couriers {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self { network, by_address: Mutex::default() }
    }

    pub fn route(&self, sender: Incarnation, address: String) -> Route {
        let mut couriers = self.by_address.lock();
        couriers.retain(|_, courier| courier.strong_count() > 0);
        let courier = couriers.get(&address).and_then(Weak::upgrade).unwrap_or_else(|| {
            let outbox = Arc::<Outbox>::default();
            let task = tokio::spawn(outbox.clone().deliver(self.network.clone(), address.clone()));
            Arc::new(Courier { outbox, _task: AbortOnDropHandle::new(task) })
        });
        couriers.insert(address, Arc::downgrade(&courier));
        Route { courier, sender }
    }
}

impl Route {
    /// Whether drafts seem to be getting through.
    pub fn is_open(&self) -> bool {
        self.courier.outbox.parcels.lock().sent.is_some()
    }

    /// Has the standby sent whichever of `drafts` it lacks.
    pub fn offer(&self, drafts: &[Draft]) {
        let sendable = drafts.iter().filter(|draft| draft.label.layer.bytes <= DRAFT_BYTES_MAX);
        let Outbox { parcels, changed } = &*self.courier.outbox;
        parcels.lock().wanted.insert(self.sender, sendable.cloned().collect());
        changed.notify_one();
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        let parcels = &mut *self.courier.outbox.parcels.lock();
        parcels.wanted.remove(&self.sender);
        parcels.sent.iter_mut().for_each(|sent| _ = sent.remove(&self.sender));
    }
}

impl Outbox {
    async fn deliver(self: Arc<Self>, network: Arc<dyn Network>, address: String) {
        loop {
            if let Ok(Ok((inbound, outbound))) = timeout(PATIENCE, dial(&*network, &address)).await
            {
                self.parcels.lock().sent = Some(BTreeMap::new());
                let Err(error) = self.carry(inbound, outbound).await;
                self.parcels.lock().sent = None;
                tracing::info!(address, %error, "lost the connection to a standby");
            }
            sleep(REDIAL).await;
        }
    }

    async fn carry(&self, mut inbound: Inbound, mut outbound: Outbound) -> io::Result<Infallible> {
        loop {
            let next = self.parcels.lock().next();
            match next {
                Some((sender, draft)) => {
                    timeout(PATIENCE, draft.send(sender, &mut outbound)).await??
                }
                // The standby has nothing more to say, so this only notices its going.
                None => tokio::select! {
                    biased;
                    said = inbound.recv::<()>() => said?,
                    () = self.changed.notified() => {}
                },
            }
        }
    }
}

impl Parcels {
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
async fn dial(network: &dyn Network, address: &str) -> io::Result<(Inbound, Outbound)> {
    let (mut inbound, outbound) =
        handshake(network.connect(address).await?, Encoding::Compact, FormatRange::SUPPORTED)
            .await?;
    inbound.recv::<()>().await?;
    Ok((inbound, outbound))
}
