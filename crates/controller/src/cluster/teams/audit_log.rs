//! The last calls to the API, in pages that take turns in a fixed set of records.

use std::collections::BTreeMap;

use crate::cluster::unsaved::Unsaved;
use crate::records::Key;
use crate::view::{AuditEntry, PAGE_MAX};

/// The newest page is written again with each entry.
const PAGE_ENTRIES: usize = 16;
const RING_PAGES: u32 = 1_024;

/// Each kind of call has pages of its own, so that a flood of one pushes out no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ring {
    /// Code, secrets, tokens and nodes.
    Cluster = 0,
    Programs = 1,
    /// Logs, files and replays. Their readers call again and again.
    Readings = 2,
    Denials = 3,
}

#[derive(Default)]
pub struct AuditLog {
    pages: BTreeMap<u32, Vec<AuditEntry>>,
    /// Each ring's last serial, and the page that has it.
    newest: BTreeMap<u32, (u64, u32)>,
}

impl AuditLog {
    pub fn handle_stored(&mut self, page: u32, entries: Vec<AuditEntry>) {
        let Some(last) = entries.last() else { return };
        let newest = self.newest.entry(page / RING_PAGES).or_default();
        *newest = (last.serial, page).max(*newest);
        self.pages.insert(page, entries);
    }

    pub fn record(&self, page: u32) -> Option<&Vec<AuditEntry>> {
        self.pages.get(&page)
    }

    pub fn append(&mut self, ring: Ring, mut entry: AuditEntry, unsaved: &mut Unsaved) {
        let first = ring as u32 * RING_PAGES;
        let mut page = self.newest.get(&(ring as u32)).map_or(first, |it| it.1);
        let latest = self.pages.entry(page).or_default();
        let is_repeat = |it: &AuditEntry| {
            (&it.token, &it.call) == (&entry.token, &entry.call) && entry.at_ms < it.at_ms + 60_000
        };
        if ring == Ring::Readings && latest.iter().any(is_repeat) {
            return;
        }
        if latest.len() >= PAGE_ENTRIES {
            page = first + (page + 1) % RING_PAGES;
            self.pages.remove(&page);
        }
        entry.serial = self.newest.values().map(|it| it.0).max().unwrap_or(0) + 1;
        let AuditEntry { serial, token, call, subject, refusal, .. } = &entry;
        tracing::info!(serial, token, call, subject, refusal, "audit");
        self.newest.insert(ring as u32, (entry.serial, page));
        self.pages.entry(page).or_default().push(entry);
        unsaved.urgently(Key::Calls(page));
    }

    /// The first of those that follow this serial.
    pub fn page_after(&self, serial: u64) -> Vec<AuditEntry> {
        let pages = self.pages.values().filter(|it| it.last().is_some_and(|it| it.serial > serial));
        let mut later = Vec::from_iter(pages.flatten().filter(|it| it.serial > serial));
        later.sort_by_key(|it| it.serial);
        later.into_iter().take(PAGE_MAX).cloned().collect()
    }
}
