//! Creating a ledger: connect first, then note whom we are connected to.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::connection::Connection;
use crate::proto::acks_of;
use crate::proto::ensemble::Survey;
use crate::proto::ledger::{CopyState, Ledger};
use crate::read::Source;
use crate::{Address, BookieState, Client, Error, LedgerId, Version, Writer};

/// Once enough bookies have answered to go on, how long the better ones may still take.
const GRACE: Duration = Duration::from_millis(200);
/// A log's spare, its present ledger, and those that it may have finished just before the catalog went out of reach.
const OWN_SOURCES_MAX: usize = 4;

/// The bookies chosen for a ledger, each with a connection if it answered.
type Ensemble = Vec<(Address, Option<Connection>)>;

impl Client {
    /// Creates a ledger on bookies in different zones and racks. It is enough that most of them answer.
    ///
    /// The caller chooses the id, and a `label` that no other ledger has. An open ledger with that
    /// id and label is taken for an earlier attempt, and replaced: it must have no entries.
    pub async fn create(&self, id: LedgerId, label: &str) -> Result<Writer, Error> {
        let (members, mut connections): (Vec<_>, Vec<_>) =
            self.assemble(id).await?.into_iter().unzip();
        // Read after connecting. If a bookie restarts in between, the connection is dead and will
        // acknowledge nothing, so it remains true that the new boot has every entry that it
        // acknowledged.
        let boots = self.catalog.boots(&members).await?;
        let mut copy_states = Vec::new();
        for (connection, boot) in connections.iter_mut().zip(boots) {
            connection.take_if(|_| boot.is_none());
            copy_states.push(
                boot.filter(|_| connection.is_some())
                    .map_or(CopyState::Absent, CopyState::IntactDuring),
            );
        }
        let ledger = Ledger::new(label, members, &copy_states);
        let version = self.publish(id, &ledger).await?;
        let mut own = self.own_sources.lock();
        own.truncate(OWN_SOURCES_MAX - 1);
        own.push_front(self.sources.put_own(id, Source::new(ledger.clone())));
        drop(own);
        Ok(Writer::new(self.clone(), id, ledger, version, connections))
    }

    async fn publish(&self, id: LedgerId, ledger: &Ledger) -> Result<Version, Error> {
        if let Some(version) = self.catalog.put(id, ledger.encode(), None, &[]).await? {
            return Ok(version);
        }
        let (earlier, version) = self.ledger(id).await?;
        if earlier.label() != ledger.label() || earlier.closed_at().is_some() {
            return Err(Error::Exists(id));
        }
        self.catalog.put(id, ledger.encode(), Some(version), &[]).await?.ok_or(Error::Exists(id))
    }

    pub(crate) async fn assemble(&self, id: LedgerId) -> Result<Ensemble, Error> {
        let bookie_list = self.bookie_list().await?;
        let (most, fewest) = (self.most_copies(&bookie_list), self.fewest_copies());
        let Survey { candidates, present: listed, .. } = Survey::by_list(id, &bookie_list, most);
        let willing = candidates.iter().filter(|bookie| bookie.state != BookieState::ReadOnly);
        // Bookies that were retired stay on the list, and must not cost every ledger the grace.
        let awaited = listed.len().clamp(fewest, most);
        let mut answered = self.probe(id, willing.map(|it| &it.address).collect(), awaited).await;
        let present = candidates.iter().copied().filter(|b| answered.contains_key(&b.address));
        let survey =
            Survey { ledger: id, bookies: &bookie_list, present: present.collect(), candidates };
        let members = self.copies.map_or_else(|| survey.choose_safest(), |it| survey.choose(it));
        let members = members.ok_or_else(|| {
            Error::Unavailable(format!(
                "a ledger needs {fewest} bookies, {} of them taking writes, but there are {} \
                 and {} do; start more journal nodes, or free their disks",
                acks_of(fewest),
                bookie_list.len(),
                answered.len(),
            ))
        })?;
        Ok(members.iter().map(|b| (b.address.clone(), answered.remove(&b.address))).collect())
    }

    /// Connects to `bookies`, which are best first, waiting only briefly for the `awaited` best.
    async fn probe(
        &self,
        id: LedgerId,
        bookies: Vec<&Address>,
        awaited: usize,
    ) -> BTreeMap<Address, Connection> {
        let mut probes = FuturesUnordered::new();
        for &bookie in &bookies {
            probes.push(async move { (bookie, self.bookies.probe(bookie, id).await) });
        }
        let (mut answered, mut deadline) = (BTreeMap::new(), None);
        while !bookies.iter().take(awaited).all(|&bookie| answered.contains_key(bookie)) {
            let next = match deadline {
                Some(deadline) => timeout_at(deadline, probes.next()).await.ok().flatten(),
                None => probes.next().await,
            };
            let Some((bookie, probe)) = next else { break };
            answered.extend(probe.ok().map(|connection| (bookie.clone(), connection)));
            if answered.len() >= acks_of(self.fewest_copies()) {
                deadline.get_or_insert_with(|| Instant::now() + GRACE);
            }
        }
        answered
    }
}
