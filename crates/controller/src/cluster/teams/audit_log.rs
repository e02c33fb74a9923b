//! The last calls to the API, in pages that take turns in a fixed set of records.

use std::collections::BTreeMap;

use driftwood_protocol::share::share_of;

use crate::cluster::unsaved::Unsaved;
use crate::records::{Key, Receipt};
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
    /// The entries that are not saved yet, with their pages. The next leader may give their serials to others.
    unsaved: BTreeMap<u64, u32>,
}

pub fn has_changes(page: u32) -> bool {
    page / RING_PAGES <= Ring::Programs as u32
}

/// The page that lies so many after this one, in its ring.
fn turn(page: u32, by: u32) -> u32 {
    page / RING_PAGES * RING_PAGES + (page % RING_PAGES + by) % RING_PAGES
}

impl AuditLog {
    pub fn handle_stored(&mut self, page: u32, entries: Vec<AuditEntry>) {
        let Some(last) = entries.last() else { return };
        let newest = self.newest.entry(page / RING_PAGES).or_default();
        *newest = (last.serial, page).max(*newest);
        self.pages.insert(page, entries);
    }

    /// The page has been saved as it was when `serial` was the last of all.
    pub fn handle_saved(&mut self, page: u32, serial: u64) {
        self.unsaved.retain(|it, its_page| *its_page != page || *it > serial);
    }

    pub fn last_serial(&self) -> u64 {
        self.newest.values().map(|it| it.0).max().unwrap_or(0)
    }

    /// Every later leader has the entries up to this one.
    pub fn saved_serial(&self) -> u64 {
        self.unsaved.keys().next().map_or_else(|| self.last_serial(), |first| first - 1)
    }

    pub fn record(&self, page: u32) -> Option<&Vec<AuditEntry>> {
        self.pages.get(&page)
    }

    pub fn append(&mut self, ring: Ring, mut entry: AuditEntry, unsaved: &mut Unsaved) {
        let first = ring as u32 * RING_PAGES;
        let mut page = self.newest.get(&(ring as u32)).map_or(first, |it| it.1);
        let latest = self.pages.get(&page).map_or(&[][..], Vec::as_slice);
        let is_repeat = |it: &AuditEntry| {
            (&it.token, &it.call) == (&entry.token, &entry.call) && entry.at_ms < it.at_ms + 60_000
        };
        if ring == Ring::Readings && latest.iter().any(is_repeat) {
            return;
        }
        if latest.len() >= PAGE_ENTRIES {
            page = self.make_room_after(page);
        }
        entry.serial = self.last_serial() + 1;
        let AuditEntry { serial, token, call, subject, refusal, .. } = &entry;
        tracing::info!(serial, token, call, subject, refusal, "audit");
        self.newest.insert(ring as u32, (entry.serial, page));
        self.unsaved.insert(entry.serial, page);
        self.pages.entry(page).or_default().push(entry);
        unsaved.urgently(Key::Calls(page));
    }

    /// Returns the next page, without its old entries. A token that has over its share of the ring gives up only its
    /// own, so that no flood hides what others have done.
    fn make_room_after(&mut self, page: u32) -> u32 {
        let (first, mut counts) = (page / RING_PAGES * RING_PAGES, BTreeMap::<_, usize>::new());
        let entries = self.pages.range(first..first + RING_PAGES).flat_map(|it| it.1);
        entries.for_each(|it| *counts.entry(&it.token).or_default() += 1);
        let share = share_of(RING_PAGES as usize * PAGE_ENTRIES, 0);
        let greedy = counts.into_iter().find(|it| it.1 > share).map(|it| it.0.clone());
        let stays = |it: &AuditEntry| greedy.as_ref().is_some_and(|token| *token != it.token);
        let has_room = |page: &u32| {
            self.pages
                .get(page)
                .is_none_or(|it| it.iter().filter(|it| stays(it)).count() < PAGE_ENTRIES)
        };
        let next = (1..RING_PAGES).map(|by| turn(page, by)).find(has_room);
        let next = next.expect("that token's entries are on most pages");
        self.pages.entry(next).or_default().retain(stays);
        next
    }

    /// The first of the saved entries that follow this serial.
    pub fn page_after(&self, serial: u64) -> Vec<AuditEntry> {
        let pages = self.pages.values().filter(|it| it.last().is_some_and(|it| it.serial > serial));
        let mut later = Vec::from_iter(pages.flatten().filter(|it| it.serial > serial));
        later.sort_by_key(|it| it.serial);
        let saved = self.saved_serial();
        let shown = later.into_iter().take_while(|it| it.serial <= saved).take(PAGE_MAX);
        shown.cloned().map(Receipt::strip_level_3).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn entry(serial: u64) -> AuditEntry {
        let (token, call) = ("cluster".into(), "PUT /v1/quotas/a".into());
        AuditEntry { serial, at_ms: 0, token, token_name: None, call, subject: None, refusal: None }
    }

    fn change(log: &mut AuditLog, ring: Ring) {
        let mut unsaved = Unsaved::new(Default::default(), Duration::ZERO);
        log.append(ring, entry(0), &mut unsaved);
    }

    #[test]
    fn a_flood_of_one_tokens_calls_leaves_the_newest_quarter_of_the_others() {
        let (mut log, all) = (AuditLog::default(), RING_PAGES as usize * PAGE_ENTRIES);
        let mut unsaved = Unsaved::new(Default::default(), Duration::ZERO);
        for token in ["cluster", "flood", "flood"].into_iter().flat_map(|it| vec![it; all]) {
            log.append(Ring::Denials, AuditEntry { token: token.into(), ..entry(0) }, &mut unsaved);
        }
        let kept = Vec::from_iter(log.pages.values().flatten().filter(|it| it.token == "cluster"));
        assert!(
            kept.len() >= all / 4 - PAGE_ENTRIES && kept.iter().any(|it| it.serial == all as u64)
        );
        assert!(log.pages.values().map(Vec::len).sum::<usize>() <= all);
    }

    #[test]
    fn an_entry_is_shown_only_once_it_and_all_before_it_are_saved() {
        let mut log = AuditLog::default();
        for ring in [Ring::Cluster, Ring::Programs, Ring::Cluster, Ring::Cluster] {
            change(&mut log, ring);
        }
        assert_eq!(log.page_after(0), []);
        log.handle_saved(0, 3);
        assert_eq!(log.page_after(0), [entry(1)]);
        log.handle_saved(RING_PAGES, 4);
        assert_eq!(log.page_after(0), [1, 2, 3].map(entry));
    }
}
