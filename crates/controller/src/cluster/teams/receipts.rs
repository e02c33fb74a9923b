//! The latest [`Receipt`]s, which take turns in a fixed set of records.
//!
//! A receipt is saved in the commit that has the first of its command's changes. So a leader that dies leaves
//! both or neither.

use std::collections::{BTreeMap, BTreeSet};

use super::Ring;
use crate::cluster::unsaved::Unsaved;
use crate::records::{Key, Receipt};
use crate::view::AuditEntry;

/// Each [`Ring`] has its own, so that a flood of one kind of command pushes out no other.
pub const RING_SLOTS: u32 = 16_384;
/// With more, a record could outgrow a commit. Further receipts are saved no later than it.
const PER_RECORD_MAX: usize = 256;

/// A command that an earlier try has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Begun {
    pub program: u64,
    pub made: u64,
    /// Whether another command has changed its target since.
    pub is_superseded: bool,
    /// That of the first try's [`Receipt`].
    pub last_rewind: Option<u64>,
}

#[derive(Default)]
pub struct Receipts {
    slots: BTreeMap<u32, Receipt>,
    /// Each ring's last serial, and the slot that has it.
    newest: BTreeMap<u32, (u64, u32)>,
    /// Those in `slots`, and those of level 3, by target and serial.
    by_target: BTreeMap<(u64, u64), Receipt>,
    forgotten_until: u64,
    /// The last change in the audit log as it was read. It counts while that has only earlier levels' changes,
    /// some of which have no receipt.
    last_inherited: u64,
    /// The slots that wait for each changed record to be saved.
    waiting: BTreeMap<Key, BTreeSet<u32>>,
}

impl Receipts {
    pub fn handle_stored(&mut self, slot: u32, receipt: Option<Receipt>) {
        if let Some(old) = self.slots.remove(&slot) {
            self.by_target.remove(&(old.target, old.serial));
        }
        let Some(receipt) = receipt else { return };
        self.slots.insert(slot, receipt);
        self.by_target.insert((receipt.target, receipt.serial), receipt);
        self.forgotten_until = self.forgotten_until.max(receipt.forgotten_until);
        let newest = self.newest.entry(slot / RING_SLOTS).or_default();
        *newest = (receipt.serial, slot).max(*newest);
    }

    /// Takes in a stored entry about a change.
    pub fn inherit(&mut self, entry: &AuditEntry) {
        self.last_inherited = self.last_inherited.max(entry.serial);
        self.by_target.extend(Receipt::of_level_3(entry).map(|it| ((it.target, it.serial), it)));
    }

    /// `changed` has the records that the try has changed so far. Only the first `kept` of the ring's slots are used.
    pub fn add(
        &mut self,
        ring: Ring,
        kept: u32,
        receipt: Receipt,
        changed: BTreeSet<Key>,
        unsaved: &mut Unsaved,
    ) {
        let last = self.newest.get(&(ring as u32));
        let next = last.map_or(0, |(_, it)| (it % RING_SLOTS + 1) % kept.clamp(1, RING_SLOTS));
        let slot = ring as u32 * RING_SLOTS + next;
        let displaced = self.slots.get(&slot).map_or(0, |it| it.serial);
        let forgotten_until = self.unknown_until().max(displaced);
        self.save(slot, Receipt { forgotten_until, ..receipt }, changed, unsaved);
    }

    /// Puts a program that a call has made only now into the receipt of its last try.
    pub fn note_made(
        &mut self,
        call: u64,
        made: u64,
        changed: BTreeSet<Key>,
        unsaved: &mut Unsaved,
    ) {
        let tries = self.slots.iter().filter(|(_, it)| it.call == call && !it.was_refused);
        if let Some((&slot, &receipt)) = tries.max_by_key(|(_, it)| it.serial) {
            self.save(slot, Receipt { made, ..receipt }, changed, unsaved);
        }
    }

    fn save(
        &mut self,
        slot: u32,
        receipt: Receipt,
        mut changed: BTreeSet<Key>,
        unsaved: &mut Unsaved,
    ) {
        self.handle_stored(slot, Some(receipt));
        // An id that was set aside is no change that anybody could see.
        changed.remove(&Key::NextId);
        let is_crowded = |key| self.waiting.get(key).is_some_and(|it| it.len() >= PER_RECORD_MAX);
        let key = Key::Receipt(slot);
        if changed.is_empty() || changed.iter().any(is_crowded) || unsaved.contains(&key) {
            self.stop_waiting(&[slot].into());
            return unsaved.urgently(key);
        }
        for key in changed {
            self.waiting.entry(key).or_default().insert(slot);
        }
    }

    pub fn record(&self, slot: u32) -> Option<&Receipt> {
        self.slots.get(&slot)
    }

    /// The slots that must be in the commit that next has `key`.
    pub fn waiting_for(&self, key: &Key) -> BTreeSet<u32> {
        self.waiting.get(key).cloned().unwrap_or_default()
    }

    /// These need wait no longer.
    pub fn stop_waiting(&mut self, slots: &BTreeSet<u32>) {
        if !slots.is_empty() {
            self.waiting.retain(|_, waiting| {
                waiting.retain(|it| !slots.contains(it));
                !waiting.is_empty()
            });
        }
    }

    /// No try at this target has been taken after this serial.
    pub fn last_try(&self, target: u64) -> u64 {
        self.of(target).next_back().map_or(0, |it| it.serial).max(self.unknown_until())
    }

    pub fn begun(&self, target: u64, call: u64) -> Option<Begun> {
        let mut since =
            self.of(target).filter(|it| !it.was_refused).skip_while(|it| it.call != call);
        let &Receipt { program, made, last_rewind, .. } = since.next()?;
        let first = Begun { program, made, is_superseded: false, last_rewind };
        Some(since.fold(first, |begun, later| match later.call == call {
            true => Begun { made: later.made.max(begun.made), ..begun },
            false => Begun { is_superseded: true, ..begun },
        }))
    }

    /// Up to this serial, any target may have been changed.
    fn unknown_until(&self) -> u64 {
        if self.slots.is_empty() { self.last_inherited } else { self.forgotten_until }
    }

    fn of(&self, target: u64) -> impl DoubleEndedIterator<Item = &Receipt> {
        self.by_target.range((target, 0)..=(target, u64::MAX)).map(|(_, it)| it)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn add(receipts: &mut Receipts, serial: u64, target: u64) {
        let mut unsaved = Unsaved::new(Default::default(), Duration::ZERO);
        let receipt = Receipt { serial, target, call: 1, ..Receipt::default() };
        receipts.add(Ring::Cluster, RING_SLOTS, receipt, BTreeSet::new(), &mut unsaved);
    }

    fn entry(serial: u64, call: &str) -> AuditEntry {
        let (token, call) = ("cluster".into(), call.into());
        AuditEntry { serial, at_ms: 0, token, token_name: None, call, subject: None, refusal: None }
    }

    #[test]
    fn a_change_whose_receipt_was_overwritten_may_have_had_any_target() {
        let (mut leader, mut follower) = (Receipts::default(), Receipts::default());
        add(&mut leader, 1, 1);
        assert_eq!([1, 2].map(|it| leader.last_try(it)), [1, 0]);
        (0..RING_SLOTS).for_each(|it| add(&mut leader, u64::from(it) + 2, 2));
        leader.slots.iter().for_each(|(slot, it)| follower.handle_stored(*slot, Some(*it)));
        for receipts in [&leader, &follower] {
            assert_eq!(receipts.begun(1, 1), None);
            assert_eq!([1, 3].map(|it| receipts.last_try(it)), [1, 1]);
        }
    }

    #[test]
    fn a_receipt_of_level_3_counts_and_a_change_of_level_2_may_have_had_any_target() {
        let (of_level_3, shown) =
            (entry(7, "DELETE /v1/programs/a #a-c-5-5"), entry(7, "DELETE /v1/programs/a"));
        assert_eq!(Receipt::strip_level_3(of_level_3.clone()), shown);
        let mut receipts = Receipts::default();
        receipts.inherit(&of_level_3);
        receipts.inherit(&entry(8, "PUT /v1/quotas/a"));
        for serial in [9, 10] {
            assert_eq!(
                receipts.begun(0xa, 0xc),
                Some(Begun { program: 5, made: 5, is_superseded: false, last_rewind: None })
            );
            assert_eq!(receipts.last_try(0xb), 8);
            add(&mut receipts, serial, 1);
        }
    }
}
