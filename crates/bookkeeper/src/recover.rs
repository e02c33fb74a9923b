//! Closing a ledger without its writer: carries out what `proto::recovery` decides.

use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::bookies::is_disk_error;
use crate::proto::entry::Entry;
use crate::proto::ledger::{CopyState, Ledger};
use crate::proto::recovery::{Outcome, ReadOutcome, Recovery};
use crate::proto::wire::Priority;
use crate::{Address, BootCount, Client, Error, LedgerId, Version};

/// Each attempt after the first means that a bookie restarted or the metadata changed meanwhile.
const ATTEMPTS: usize = 4;

enum Answer {
    Fenced(Option<Entry>),
    Read(u64, ReadOutcome),
    /// To a read from this entry on.
    Forged(u64),
    /// To a read from this entry on, or to the fence.
    DiskError(Option<u64>),
}

/// What a recovery takes from the catalog. It may be of any age, since the write that closes the ledger checks it all.
pub struct Premises {
    ledger: Ledger,
    version: Version,
    reliable: Vec<bool>,
    boots: Vec<(Address, BootCount)>,
}

impl Client {
    /// Spares a [recovery](Self::recover) in the next seconds its lookups. It does not disturb the ledger's writer.
    pub async fn prepare_recovery(&self, id: LedgerId) -> Result<(), Error> {
        self.premises.put(id, self.look_up_premises(id).await?);
        Ok(())
    }

    async fn look_up_premises(&self, id: LedgerId) -> Result<Premises, Error> {
        let (ledger, version) = self.ledger(id).await?;
        let (reliable, boots) = match ledger.closed_at() {
            Some(_) => Default::default(),
            None => self.reliable_members(&ledger).await?,
        };
        Ok(Premises { ledger, version, reliable, boots })
    }

    /// Fences and closes a ledger unless it is closed, and returns how many entries it has.
    ///
    /// It waits for no more bookies than it must: most of them, or all if too many have restarted.
    pub async fn recover(&self, id: LedgerId) -> Result<u64, Error> {
        for _ in 0..ATTEMPTS {
            let Premises { mut ledger, version, reliable, boots } = match self.premises.take(id) {
                Some(prepared) => prepared,
                None => self.look_up_premises(id).await?,
            };
            if let Some(entries) = ledger.closed_at() {
                return Ok(entries);
            }
            let changed = self.changed_disks(&ledger, &reliable).await?;
            let (entries, tail) = self.find_end(id, &ledger, reliable.clone(), &changed).await?;
            // A bookie's disk is registered before it answers, but perhaps only after we had looked.
            if self.changed_disks(&ledger, &reliable).await? != changed {
                continue;
            }
            self.write_back(id, &ledger, &tail).await?;
            let length = self.length(id, &ledger, entries, &tail).await?;
            ledger.close(entries, length, |_| false);
            // One transaction checks all that the end rests on: that no bookie that was relied on
            // restarted before it answered, and that no writer has changed the ensemble. That is
            // why the ledger need not be marked as in recovery first.
            if self.catalog.put(id, ledger.encode(), Some(version), &boots).await?.is_some() {
                return Ok(entries);
            }
        }
        Err(Error::Unavailable(format!("ledger {id} or its bookies keep changing")))
    }

    /// Whether so many of a ledger's bookies have restarted on other disks that its end cannot be
    /// found. Its writer, which never reconnects, can then have nothing confirmed either.
    pub async fn has_lost_its_disks(&self, id: LedgerId) -> Result<bool, Error> {
        let (ledger, _) = self.ledger(id).await?;
        let (reliable, _) = self.reliable_members(&ledger).await?;
        Ok(self.changed_disks(&ledger, &reliable).await?.len() > reliable.len() - ledger.acks())
    }

    /// Which members are reliable, and the boots that must still be current for that to be so.
    async fn reliable_members(
        &self,
        ledger: &Ledger,
    ) -> Result<(Vec<bool>, Vec<(Address, BootCount)>), Error> {
        let (_, members) = ledger.last_ensemble();
        let Some(copy_states) = ledger.copy_states() else {
            return Ok((vec![true; members.len()], Vec::new()));
        };
        let (mut reliable, mut relied_on) = (Vec::new(), Vec::new());
        let boots = self.catalog.boots(members).await?;
        for ((member, copy_state), now) in members.iter().zip(copy_states).zip(boots) {
            let unchanged = now.filter(|&now| copy_state == CopyState::IntactDuring(now));
            reliable.push(unchanged.is_some());
            relied_on.extend(unchanged.map(|boot| (member.clone(), boot)));
        }
        Ok((reliable, relied_on))
    }

    /// The members that have restarted on another disk than the one that the ledger was written to.
    async fn changed_disks(&self, ledger: &Ledger, reliable: &[bool]) -> Result<Vec<usize>, Error> {
        let copy_states = ledger.copy_states().unwrap_or_default().into_iter().enumerate();
        let restarted = Vec::from_iter(copy_states.filter_map(|(member, state)| match state {
            CopyState::IntactDuring(boot) if !reliable[member] => Some((member, boot)),
            _ => None,
        }));
        if restarted.is_empty() {
            return Ok(Vec::new());
        }
        let disks = self.catalog.disks(ledger.last_ensemble().1).await?;
        let is_changed = |&(member, boot): &(usize, BootCount)| {
            disks[member].as_ref().is_some_and(|served| !served.contains(boot))
        };
        Ok(restarted.into_iter().filter(is_changed).map(|(member, _)| member).collect())
    }

    async fn find_end(
        &self,
        id: LedgerId,
        ledger: &Ledger,
        reliable: Vec<bool>,
        changed: &[usize],
    ) -> Result<(u64, Vec<Entry>), Error> {
        let (first, members) = ledger.last_ensemble();
        let mut recovery = Recovery::new(reliable.clone(), ledger.acks(), first);
        changed.iter().for_each(|&member| recovery.handle_changed_disk(member));
        let (mut asked, mut failures) = (FuturesUnordered::new(), Vec::new());
        let copy_states = ledger.copy_states().unwrap_or_default();
        for (member, bookie) in members.iter().enumerate() {
            // The ledger is open, so this means that its writer has no connection there.
            match copy_states.get(member) {
                Some(CopyState::Absent) => recovery.handle_absent(member),
                _ => asked.push(self.ask(id, member, bookie, None)),
            }
        }
        let mut forged = Vec::new();
        while let Some((member, answer)) = asked.next().await {
            match answer {
                Ok(Answer::Fenced(last)) => recovery.handle_fenced(member, last.as_ref()),
                Ok(Answer::Read(first, outcome)) => recovery.handle_read(member, first, outcome),
                Ok(Answer::Forged(first)) => {
                    forged.push(first);
                    recovery.handle_read(member, first, ReadOutcome::Damaged);
                }
                Ok(Answer::DiskError(first)) => {
                    failures.push(format!("{}: its disk is damaged", members[member]));
                    failures.dedup();
                    recovery.handle_disk_error(member, first);
                }
                Err(error) => {
                    failures.push(format!("{}: {error}", members[member]));
                    recovery.handle_failure(member);
                }
            }
            match recovery.poll_outcome() {
                // The check only chooses among copies. It may itself be misled, and so never ends a ledger.
                Some(Outcome::Ends { entries, .. }) if forged.contains(&entries) => {
                    let mut unchecked = self.clone();
                    unchecked.check = None;
                    return Box::pin(unchecked.find_end(id, ledger, reliable, changed)).await;
                }
                Some(Outcome::Ends { entries, tail }) => return Ok((entries, tail)),
                Some(Outcome::Undecided) => break,
                None => {}
            }
            while let Some((member, first)) = recovery.poll_read() {
                asked.push(self.ask(id, member, &members[member], Some(first)));
            }
        }
        if !changed.is_empty() {
            let changed =
                changed.iter().map(|&member| format!("the earlier disk of {}", members[member]));
            return Err(Error::Unavailable(format!(
                "the end of ledger {id} cannot be known without {}; bring that back, and check what is \
                 mounted. If two disks are lost for good, start their nodes once with --trust-disk, \
                 which can set programs back",
                Vec::from_iter(changed.chain(failures)).join(" or ")
            )));
        }
        Err(Error::Unavailable(format!(
            "the end of ledger {id} cannot be known without {}; start that node again, with an \
             empty disk if its own is lost",
            failures.join(" or ")
        )))
    }

    /// Reads from entry `read` on, or fences if there is none.
    async fn ask(
        &self,
        id: LedgerId,
        member: usize,
        bookie: &str,
        read: Option<u64>,
    ) -> (usize, io::Result<Answer>) {
        let answer = match read {
            None => self.bookies.fence(bookie, id).await.map(Answer::Fenced),
            Some(first) => {
                let outcome = self.read_copy(bookie, id, first..u64::MAX, Priority::High).await;
                outcome.map(|it| it.map_or(Answer::Forged(first), |it| Answer::Read(first, it)))
            }
        };
        match answer {
            Err(error) if is_disk_error(&error) => (member, Ok(Answer::DiskError(read))),
            answer => (member, answer),
        }
    }

    /// Even a bookie that served an entry gets it again, since it may not have synced it yet.
    async fn write_back(&self, id: LedgerId, ledger: &Ledger, tail: &[Entry]) -> Result<(), Error> {
        if tail.is_empty() {
            return Ok(());
        }
        let mut writes = FuturesUnordered::new();
        for bookie in ledger.last_ensemble().1 {
            writes.push(async move { (bookie, self.bookies.write_back(bookie, id, tail).await) });
        }
        let (mut synced, mut failures) = (0, Vec::new());
        while let Some((bookie, outcome)) = writes.next().await {
            match outcome {
                Ok(()) => synced += 1,
                Err(error) => failures.push(format!("{bookie}: {error}")),
            }
            if synced == ledger.acks() {
                return Ok(());
            }
        }
        let failures = failures.join("; ");
        Err(Error::Unavailable(format!("cannot make the end of ledger {id} durable: {failures}")))
    }

    /// The size of all payloads, which the metadata of a closed ledger must state.
    async fn length(
        &self,
        id: LedgerId,
        ledger: &Ledger,
        entries: u64,
        tail: &[Entry],
    ) -> Result<u64, Error> {
        let Some(last) = entries.checked_sub(1) else { return Ok(0) };
        if let Some(entry) = tail.last() {
            return Ok(entry.length);
        }
        let found = self.read_batch(id, ledger, last..entries).await?;
        let lost = || Error::Unavailable(format!("entry {last} of ledger {id} was not found"));
        found.first().map(|entry| entry.length).ok_or_else(lost)
    }
}
