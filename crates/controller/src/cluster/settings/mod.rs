//! What holds for the cluster as a whole: its controllers, its drained nodes and its ports.
//!
//! Whatever changes the record also marks it as unsaved.

mod ports;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::{FormatRange, ProgramId};

use super::unsaved::Unsaved;
use crate::backup::Catalog;
use crate::records::{Key, Pinned, Settings, SleepClock};
use crate::view::RefusalKind::Conflict;
use crate::view::{Quota, Refusal};

/// Quotas leave the rest of a commit to the ports and the nodes.
const QUOTAS_BYTES_MAX: usize = 512 << 10;
/// What one takes in the record, besides its app's name.
const QUOTA_BYTES_MAX: usize = 74;
/// What it takes on top of that if it limits turns.
const TURNS_BYTES_MAX: usize = 19;
/// Long sleepers' timers may be late by this much after a controller has started afresh.
const SAVE_CLOCK_EVERY: Duration = Duration::from_secs(1);
/// A backup whose command has been killed must not let the stores fill up.
const FORGET_BACKUP_AFTER: Duration = Duration::from_mins(2);
/// Nor keep parents waiting for their children.
const THAW_AFTER: Duration = Duration::from_secs(10);

pub struct ClusterSettings {
    record: Settings,
    ports: BTreeMap<String, ports::Port>,
    /// When a node was last forgotten, unless its ports cannot be told from another's.
    node_forgotten_at: Option<Duration>,
    /// When the cluster's clock had the value that `record` has.
    clock_set_at: Duration,
    /// When each of the record's backups was last heard of, or else when this term began.
    backups_heard: BTreeMap<String, Duration>,
    /// Members of the families that each has frozen, and until when. A backup notices if a new leader thaws them.
    frozen: BTreeMap<String, (BTreeSet<ProgramId>, Duration)>,
}

impl ClusterSettings {
    pub fn new(record: Settings, now: Duration) -> Self {
        let ports = ports::load(&record, now);
        let backups_heard = record.backups.keys().map(|id| (id.clone(), now)).collect();
        Self {
            record,
            ports,
            node_forgotten_at: None,
            clock_set_at: now,
            backups_heard,
            frozen: BTreeMap::new(),
        }
    }

    /// The [cluster's clock](Settings::clock_ms), by which lifetimes run out.
    pub fn clock(&self, now: Duration) -> Duration {
        Duration::from_millis(self.record.clock_ms) + now.saturating_sub(self.clock_set_at)
    }

    pub fn save_clock(&mut self, now: Duration, unsaved: &mut Unsaved) {
        if now >= self.clock_set_at + SAVE_CLOCK_EVERY {
            let passed_ms = millis(now - self.clock_set_at);
            self.record.clock_ms += passed_ms;
            self.clock_set_at += Duration::from_millis(passed_ms);
            unsaved.urgently(Key::Settings);
        }
    }

    pub fn set_sleep_clock(&mut self, clock: SleepClock, unsaved: &mut Unsaved) {
        self.record.sleep_clock = Some(clock);
        unsaved.urgently(Key::Settings);
    }

    pub fn shift_deadlines(&mut self, by_ms: i64, unsaved: &mut Unsaved) {
        for deadline_ms in self.record.drained.values_mut() {
            *deadline_ms = deadline_ms.saturating_add_signed(by_ms);
            unsaved.urgently(Key::Settings);
        }
    }

    /// The leader has done no work for so long, until now.
    pub fn handle_break(&mut self, length: Duration, now: Duration, unsaved: &mut Unsaved) {
        self.record.breaks.total_ms += millis(length);
        self.record.breaks.ended_at_ms = millis(self.clock(now));
        unsaved.urgently(Key::Settings);
    }

    pub fn set_quota(
        &mut self,
        app: String,
        quota: Quota,
        unsaved: &mut Unsaved,
    ) -> Result<(), Refusal> {
        if quota == Quota::default() {
            self.record.quotas.remove(&app);
        } else {
            self.check_room_for_quota(&app, &quota)?;
            self.record.quotas.insert(app, quota);
        }
        unsaved.urgently(Key::Settings);
        Ok(())
    }

    fn check_room_for_quota(&self, app: &String, quota: &Quota) -> Result<(), Refusal> {
        let quotas = &self.record.quotas;
        let others = quotas.iter().filter(|(other, _)| *other != app);
        let bytes = bytes_of_quotas(others.chain([(app, quota)]));
        if bytes > QUOTAS_BYTES_MAX.max(bytes_of_quotas(quotas.iter())) {
            return Err(Conflict
                .because(format!("{} apps have quotas, and no more fit", quotas.len()))
                .help("remove the quotas of apps that are gone; see `driftwood quota --help`"));
        }
        Ok(())
    }

    pub fn raise_edition(&mut self, unsaved: &mut Unsaved) {
        self.record.edition.0 += 1;
        unsaved.urgently(Key::Settings);
    }

    pub fn record(&self) -> &Settings {
        &self.record
    }

    pub fn handle_controller(&mut self, name: String, unsaved: &mut Unsaved) {
        let formats = FormatRange::SUPPORTED;
        if self.record.controllers.insert(name, formats) != Some(formats) {
            unsaved.urgently(Key::Settings);
        }
    }

    /// An executor has room for a program of so many bytes. The most is never lowered, since a machine
    /// that is down looks like one that has gone for good.
    pub fn handle_room(&mut self, bytes: u64, unsaved: &mut Unsaved) {
        if bytes > self.record.largest_room_bytes {
            self.record.largest_room_bytes = bytes;
            unsaved.urgently(Key::Settings);
        }
    }

    pub fn is_drained(&self, name: &str) -> bool {
        self.record.drained.contains_key(name)
    }

    /// Returns false if the node is being drained by then already.
    pub fn drain(&mut self, name: &str, deadline_ms: u64, unsaved: &mut Unsaved) -> bool {
        let is_sooner = self.record.drained.get(name).is_none_or(|&earlier| deadline_ms < earlier);
        if is_sooner {
            self.record.drained.insert(name.to_owned(), deadline_ms);
            unsaved.urgently(Key::Settings);
        }
        is_sooner
    }

    /// Returns whether the node was being drained by a sooner one.
    pub fn put_off_deadline(
        &mut self,
        name: &str,
        deadline_ms: u64,
        unsaved: &mut Unsaved,
    ) -> bool {
        let sooner = self.record.drained.get_mut(name).filter(|it| **it < deadline_ms);
        sooner.map(|it| *it = deadline_ms).inspect(|()| unsaved.urgently(Key::Settings)).is_some()
    }

    /// Returns whether it was drained.
    pub fn undrain(&mut self, name: &str, unsaved: &mut Unsaved) -> bool {
        self.record.drained.remove(name).inspect(|_| unsaved.urgently(Key::Settings)).is_some()
    }

    pub fn is_cordoned(&self, name: &str) -> bool {
        self.record.cordoned.contains(name)
    }

    /// Returns whether that is a change.
    pub fn set_cordon(&mut self, name: &str, is_cordoned: bool, unsaved: &mut Unsaved) -> bool {
        unsaved.urgently(Key::Settings);
        let all = &mut self.record.cordoned;
        if is_cordoned { all.insert(name.to_owned()) } else { all.remove(name) }
    }

    pub fn forget(&mut self, name: &str, now: Duration, unsaved: &mut Unsaved) {
        self.node_forgotten_at = Some(now);
        self.record.cordoned.remove(name);
        self.record.controllers.remove(name);
        self.record.drained.remove(name);
        unsaved.urgently(Key::Settings);
    }
}

/// Backups and restores.
impl ClusterSettings {
    pub fn pinned(&self) -> Option<Pinned> {
        let for_restore = self.restoring().map(|_| Pinned::StoreAndJournal);
        self.record.backups.values().copied().chain(for_restore).max()
    }

    pub fn pin(&mut self, backup: String, what: Pinned, now: Duration, unsaved: &mut Unsaved) {
        self.backups_heard.insert(backup.clone(), now);
        if self.record.backups.insert(backup, what) != Some(what) {
            unsaved.urgently(Key::Settings);
        }
    }

    pub fn freeze(&mut self, backup: String, members: BTreeSet<ProgramId>, now: Duration) {
        self.frozen.insert(backup, (members, now + THAW_AFTER));
    }

    pub fn is_frozen(&self, family: impl Fn() -> Vec<ProgramId>, now: Duration) -> bool {
        let mut lists = self.frozen.values().filter(|(_, until)| now < *until);
        lists.any(|(members, _)| family().iter().any(|it| members.contains(it)))
    }

    /// Returns whether there was such a backup.
    pub fn unpin(&mut self, backup: &str, unsaved: &mut Unsaved) -> bool {
        self.backups_heard.remove(backup);
        self.frozen.remove(backup);
        self.record.backups.remove(backup).inspect(|_| unsaved.urgently(Key::Settings)).is_some()
    }

    pub fn silent_backup(&self, now: Duration) -> Option<String> {
        let mut heard = self.backups_heard.iter();
        heard.find(|(_, at)| now >= **at + FORGET_BACKUP_AFTER).map(|(id, _)| id.clone())
    }

    pub fn restoring(&self) -> Option<&str> {
        self.record.restoring.as_deref()
    }

    pub fn set_restoring(&mut self, backup: Option<String>, unsaved: &mut Unsaved) {
        self.record.restored = std::mem::replace(&mut self.record.restoring, backup);
        unsaved.urgently(Key::Settings);
    }

    /// A command has changed what was restored.
    pub fn forget_restored(&mut self, unsaved: &mut Unsaved) {
        self.record.restored.take().inspect(|_| unsaved.urgently(Key::Settings));
    }

    /// Long sleepers' records count by the original's clock, and modules' names by its edition.
    pub fn restore(
        &mut self,
        catalog: &Catalog,
        now: Duration,
        unsaved: &mut Unsaved,
    ) -> Result<(), Refusal> {
        // A quota that this cluster was given is the later word.
        let mut quotas = catalog.quotas.clone();
        quotas.extend(self.record.quotas.clone());
        // The backup's own fitted the original's record, even if its release had no limit.
        if bytes_of_quotas(quotas.iter()) > QUOTAS_BYTES_MAX && quotas.len() > catalog.quotas.len()
        {
            return Err(Conflict
                .because("this cluster's quotas do not fit beside those of the backup")
                .help("remove this cluster's, and restore again; see `driftwood quota --help`"));
        }
        self.record.quotas = quotas;
        (self.record.clock_ms, self.clock_set_at) = (catalog.clock_ms, now);
        self.record.sleep_clock =
            catalog.sleep_lead_ms.map(|lead_ms| SleepClock { tag: 0, lead_ms });
        self.record.edition = catalog.edition;
        unsaved.urgently(Key::Settings);
        Ok(())
    }
}

fn bytes_of_quotas<'a>(quotas: impl Iterator<Item = (&'a String, &'a Quota)>) -> usize {
    quotas
        .map(|(app, it)| app.len() + QUOTA_BYTES_MAX + it.turns.map_or(0, |_| TURNS_BYTES_MAX))
        .sum()
}
