//! Ledgers that are written in one go, never change, and are found by name.
//!
//! ```text
//!   reserve an id ──▶ every copy synced ──▶ one transaction: the closed ledger and its name,
//!   (ephemeral)       (on the bookies)      if none of its bookies has restarted meanwhile
//! ```
//!
//! ZooKeeper alone says which names exist and which ledger each means, and an id is never used
//! twice. So a bookie with an old or empty disk can only fail to have an entry, and the reader then
//! asks another. Nothing is fenced or recovered, since nobody sees a ledger before it is closed.

mod agenda;
pub(crate) mod binding;
mod duties;
mod garbage;
mod health;
mod index;
pub(crate) mod layout;
mod losses;
mod pack;
mod progress;
mod read;
mod repair;
mod repairer;
#[cfg(test)]
mod seeded;
mod write;

use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

pub use self::garbage::Garbage;
pub use self::health::Health;
use self::index::Index;
pub use self::index::Mark;
pub use self::losses::Loss;
pub use self::progress::Backlog;
pub use self::read::NamedLedger;
pub use self::write::Contents;
use self::write::InFlight;
use crate::{Client, Error, LedgerId, Transport, ZooKeeper};

/// The payload of every entry but a ledger's last. `plugins/bookie/FilePerLedger.java` relies on it.
const ENTRY_BYTES: usize = 2 << 20;

/// A client of the bookies that keep named ledgers. Cheap to clone. No call waits for ever.
#[derive(Clone)]
pub struct NamedLedgers {
    client: Client,
    catalog: Arc<ZooKeeper>,
    /// The same, unless a test has put its own in its place.
    index: Arc<dyn Index>,
    random: Arc<Mutex<StdRng>>,
    copies: usize,
    in_flight: Arc<InFlight>,
    /// Reserved by earlier writes for later ones. There are no more than have ever run at once.
    spare_ids: Arc<Mutex<Vec<LedgerId>>>,
    /// Held by the write that lists the bookies. It has when and why that last failed.
    listing: Arc<tokio::sync::Mutex<Option<(Instant, Error)>>>,
}

/// A name that exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The name.
    pub name: String,
    /// Whether no copy of it can be had, unless a disk comes back.
    pub is_lost: bool,
}

impl NamedLedgers {
    /// The fewest copies that a ledger can have, and how many it gets unless told otherwise.
    pub const MIN_COPIES: usize = 2;
    /// A read of any range costs as much as one of the whole entries, of this size, that it lies in.
    pub const ENTRY_BYTES: usize = ENTRY_BYTES;

    /// A client that connects when it first needs to.
    pub fn new(catalog: ZooKeeper, transport: Arc<dyn Transport>) -> Self {
        let catalog = Arc::new(catalog.for_named_ledgers());
        let client = Client::new(catalog.clone(), transport);
        let (in_flight, spare_ids, listing) = Default::default();
        let (index, random) = (catalog.clone(), Arc::new(StdRng::from_os_rng().into()));
        Self {
            client,
            catalog,
            index,
            random,
            copies: Self::MIN_COPIES,
            in_flight,
            spare_ids,
            listing,
        }
    }

    /// Gives new ledgers this many copies; or `None` if that is too few.
    pub fn with_copies(self, copies: usize) -> Option<Self> {
        (copies >= Self::MIN_COPIES).then_some(Self { copies, ..self })
    }

    /// Where its bookies are listed.
    pub fn catalog(&self) -> &ZooKeeper {
        &self.catalog
    }

    /// How many copies a new ledger gets.
    pub fn copies(&self) -> usize {
        self.copies
    }

    /// The names that start with `prefix`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.index.names(prefix).await
    }

    /// How many requests that takes, at least: one if `prefix` has two slashes, and otherwise enough for all buckets.
    pub fn requests_to_list(prefix: &str) -> u32 {
        let requests = layout::buckets_of(prefix).count().div_ceil(index::NODES_PER_REQUEST);
        u32::try_from(requests).unwrap_or(u32::MAX)
    }

    /// Deletes those of `names` that exist. Bookies free their space at their next collection.
    pub async fn delete(&self, names: &[String]) -> Result<(), Error> {
        self.index.delete_names(names).await
    }

    fn new_id(&self) -> LedgerId {
        LedgerId::new(self.random.lock().random())
    }
}
