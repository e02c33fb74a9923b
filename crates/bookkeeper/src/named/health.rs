//! Whether a bookie's disk works, and taking the bookie out of service while it does not.
//!
//! A bookie with a dead disk stays registered and answers promptly, with errors. It tests its disk
//! itself (`plugins/bookie/DiskTest.java`), and a read of ledger 0 gives the result.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::NamedLedgers;
use crate::bookies::{REQUEST_TIMEOUT, is_disk_error};
use crate::proto::wire::Priority;
use crate::{BookieState, Error, LedgerId};

const DISK_TEST: LedgerId = LedgerId::new(0);
const PERIOD: Duration = Duration::from_secs(2);
/// For how long a disk must fail, or work again, before the catalog is told. Each change has all of
/// the bookie's copies checked.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
/// The same for silence, which a burst of load can also cause.
const SILENCE_PATIENCE: Duration = Duration::from_secs(30);

/// How a bookie of named ledgers answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// Its disk has just given back what it was given.
    Sound,
    /// Its disk gives errors or wrong bytes, or hangs.
    DiskFails,
    /// It does not answer.
    Silent,
}

impl NamedLedgers {
    /// Asks the bookie at `address` how it is.
    pub async fn health(&self, address: &str) -> Health {
        // On a connection of its own, since these bookies take one request at a time from each.
        let bookies = &self.client.bookies;
        match bookies
            .read_unless_silent(address, DISK_TEST, 0..1, Priority::High, REQUEST_TIMEOUT)
            .await
        {
            Ok(_) => Health::Sound,
            Err(error) if is_disk_error(&error) => Health::DiskFails,
            Err(_) => Health::Silent,
        }
    }

    /// Returns once as many bookies as a ledger has copies have answered that they are sound.
    pub async fn reach_enough(&self) -> Result<(), Error> {
        self.client.reach(|_| self.copies).await
    }

    /// Keeps the catalog's word on the bookie at `address` true. The others then repair around it as
    /// if it had left, but it goes on serving whatever it still can.
    pub(super) async fn keep_health_known(&self, address: &str) -> Infallible {
        let mut untrue_since = None;
        loop {
            sleep(PERIOD).await;
            let health = self.health(address).await;
            let Ok(bookie_list) = self.client.bookie_list().await else { continue };
            let is_failing = health != Health::Sound;
            let outdated = bookie_list.iter().find(|it| {
                let is_listed = it.address == address && it.state != BookieState::Unregistered;
                is_listed && (it.state == BookieState::Failing) != is_failing
            });
            let Some(bookie) = outdated else {
                untrue_since = None;
                continue;
            };
            let patience = if health == Health::Silent { SILENCE_PATIENCE } else { DISK_PATIENCE };
            if untrue_since.get_or_insert_with(Instant::now).elapsed() >= patience
                && self.index.set_failing(bookie, is_failing).await.is_ok()
            {
                untrue_since = None;
                match health {
                    Health::Sound => info!("this node works again, and goes back into service"),
                    _ => warn!(?health, "this node is taken out of service"),
                }
            }
        }
    }
}
