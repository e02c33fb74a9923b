//! What is unknown or wrong about one subject's objects in the store, and whom to ask next.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::Boot;
use driftwood_protocol::audit::{Condition, Object};

/// Executors are asked in rounds: each once, and one at a time, until nothing is left to ask about.
/// [Hedges](super::hedges) are asked on the side.
#[derive(Default)]
pub struct ObjectStates {
    /// Objects that are to be read.
    unverified: BTreeSet<Object>,
    /// Objects that are missing or corrupt, each with the executors that have no good copy either.
    damaged: BTreeMap<Object, BTreeSet<Boot>>,
    /// Executors that no longer own or stand by for the subject, and keep their copies only until
    /// the store's are known to be good.
    former_holders: BTreeSet<Boot>,
    /// Those of them that have not been asked since, and may have fetched what they once lacked.
    unasked: BTreeSet<Boot>,
    /// What they would like to drop.
    offered: BTreeSet<Object>,
    /// Those of them that were last read by an executor which keeps no copy.
    unkept: BTreeSet<Object>,
    /// Who has been asked in this round, and which of them has yet to answer.
    asked: BTreeSet<Boot>,
    awaited: Option<Boot>,
    rounds: usize,
    /// Damage that has come to light since that one was asked, and so perhaps since it looked.
    found_meanwhile: BTreeSet<Object>,
    /// What has been called good in this round, even if that was in doubt.
    called_good: BTreeSet<Object>,
    /// What hedges have called good since that one was asked.
    good_meanwhile: BTreeSet<Object>,
    /// What each unanswered hedge is about, less what anybody has called damaged since.
    hedges: BTreeMap<Boot, BTreeSet<Object>>,
    /// Those of the unverified objects that a hedge has found good.
    probably_good: BTreeSet<Object>,
}

impl ObjectStates {
    pub fn verify(&mut self, objects: impl IntoIterator<Item = Object>) {
        for object in objects.into_iter().filter(|it| !self.damaged.contains_key(it)) {
            self.probably_good.remove(&object);
            self.unverified.insert(object);
        }
    }

    /// Returns whether the object was not yet known to be damaged.
    pub fn handle_damage(&mut self, object: Object) -> bool {
        self.doubt(&object);
        let is_new = !self.damaged.contains_key(&object);
        // Even if it is known, it may have been repaired since, and have gone bad again.
        self.found_meanwhile.insert(object.clone());
        if is_new {
            self.damaged.insert(object, BTreeSet::new());
            self.asked.clear();
        }
        is_new
    }

    /// Somebody has called `object` damaged, perhaps after the hedges looked.
    fn doubt(&mut self, object: &Object) {
        self.unverified.remove(object);
        self.probably_good.remove(object);
        self.hedges.values_mut().for_each(|objects| _ = objects.remove(object));
    }

    /// `executor` would like to drop its copies of `objects`.
    pub fn handle_former_holder(&mut self, executor: Boot, objects: Vec<Object>) {
        self.former_holders.insert(executor);
        self.unasked.insert(executor);
        self.offered.extend(objects.iter().cloned());
        self.verify(objects);
    }

    /// `objects` have been read by an executor that either `keeps` a copy of each, or does not.
    pub fn note_reader(&mut self, objects: Vec<Object>, keeps: bool) {
        for object in objects.into_iter().filter(|it| self.offered.contains(it)) {
            _ = if keeps { self.unkept.remove(&object) } else { self.unkept.insert(object) };
        }
    }

    /// Has that read again which a former holder is waiting to drop, and its last reader did not keep.
    pub fn verify_unkept(&mut self) {
        let unkept = std::mem::take(&mut self.unkept);
        if !self.former_holders.is_empty() {
            self.verify(unkept);
        }
    }

    /// Returns what to ask `executor` about.
    pub fn ask(&mut self, executor: Boot) -> Vec<Object> {
        self.asked.insert(executor);
        self.unasked.remove(&executor);
        self.awaited = Some(executor);
        self.found_meanwhile.clear();
        self.good_meanwhile.clear();
        let mut objects = Vec::from_iter(self.damaged.keys().chain(&self.unverified).cloned());
        // An audit ends at its first failure, so each object has its turn to be first.
        let turn = self.rounds.checked_rem(objects.len()).unwrap_or_default();
        objects.rotate_left(turn);
        objects
    }

    /// Returns how many objects are good again.
    pub fn handle_answer(&mut self, executor: Boot, findings: Vec<(Object, Condition)>) -> usize {
        self.awaited.take_if(|awaited| *awaited == executor);
        self.note_good(&findings);
        let (mut repaired, mut has_news, mut others) = (0, false, self.offered.clone());
        for (object, condition) in findings {
            match condition {
                // It may be good after all, so it is not lost until everybody has looked again.
                Condition::Sound | Condition::Restored
                    if self.found_meanwhile.contains(&object) =>
                {
                    self.damaged.entry(object).and_modify(BTreeSet::clear);
                }
                Condition::Sound | Condition::Restored => {
                    self.unverified.remove(&object);
                    self.probably_good.remove(&object);
                    let was_damaged = self.damaged.remove(&object).is_some();
                    if was_damaged || condition == Condition::Restored {
                        (repaired, has_news) = (repaired + 1, true);
                        others.remove(&object);
                    }
                }
                // The hedge may have looked later, so this is no evidence of loss.
                Condition::Damaged if self.good_meanwhile.contains(&object) => {
                    has_news |= self.handle_damage(object);
                }
                Condition::Damaged => {
                    self.doubt(&object);
                    has_news |= !self.damaged.contains_key(&object);
                    self.damaged.entry(object).or_default().insert(executor);
                }
                // It may have been put back since this executor last looked.
                Condition::Unknown => {
                    self.damaged.entry(object).and_modify(|lacking| _ = lacking.remove(&executor));
                }
            }
        }
        // Objects tend to be lost many at once, so what was read earlier no longer justifies a drop.
        if has_news && !self.former_holders.is_empty() {
            self.verify(others);
            self.asked.clear();
        }
        repaired
    }

    /// Returns what to ask `executor` about, outside the round.
    pub fn hedge(&mut self, executor: Boot) -> Vec<Object> {
        let unread = self.unverified.difference(&self.probably_good);
        let objects = Vec::from_iter(self.damaged.keys().chain(unread).cloned());
        self.hedges.insert(executor, objects.iter().cloned().collect());
        objects
    }

    /// Verifies nothing, and takes nobody to lack a copy. Returns how many objects are good again.
    pub fn handle_hedge_answer(
        &mut self,
        executor: Boot,
        findings: Vec<(Object, Condition)>,
    ) -> usize {
        let undoubted = self.hedges.remove(&executor).unwrap_or_default();
        self.note_good(&findings);
        let (mut repaired, mut has_news, mut good) = (0, false, Vec::new());
        for (object, condition) in findings {
            match condition {
                Condition::Sound | Condition::Restored => {
                    self.good_meanwhile.insert(object.clone());
                    self.damaged.entry(object.clone()).and_modify(BTreeSet::clear);
                    has_news |= condition == Condition::Restored;
                    if undoubted.contains(&object) {
                        let was_damaged = self.damaged.remove(&object).is_some();
                        self.unverified.extend(was_damaged.then(|| object.clone()));
                        repaired += usize::from(was_damaged || condition == Condition::Restored);
                        good.push(object);
                    }
                }
                // The round has found it good, perhaps later. A good fallback must not pass for damaged.
                Condition::Damaged
                    if !self.unverified.contains(&object)
                        && !self.damaged.contains_key(&object) =>
                {
                    self.doubt(&object);
                    self.found_meanwhile.insert(object.clone());
                    self.verify([object]);
                    has_news = true;
                }
                Condition::Damaged => has_news |= self.handle_damage(object),
                Condition::Unknown => {}
            }
        }
        // As after any other answer, but the audit that the round waits for is an earlier reading too.
        if (has_news || repaired > 0) && !self.former_holders.is_empty() {
            self.found_meanwhile.extend(self.offered.iter().cloned());
            self.verify(self.offered.clone());
            self.asked.clear();
        }
        self.probably_good.extend(good.into_iter().filter(|it| self.unverified.contains(it)));
        repaired
    }

    fn note_good(&mut self, findings: &[(Object, Condition)]) {
        let good =
            findings.iter().filter(|it| matches!(it.1, Condition::Sound | Condition::Restored));
        self.called_good.extend(good.map(|(object, _)| object.clone()));
    }

    /// `executor` will not answer what it has been asked.
    pub fn handle_hang_up(&mut self, executor: Boot) {
        self.hedges.remove(&executor);
        if self.awaited.take_if(|awaited| *awaited == executor).is_some() {
            self.asked.remove(&executor);
            self.unasked.insert(executor);
        }
    }

    pub fn handle_eviction(&mut self, executor: Boot) {
        self.former_holders.remove(&executor);
    }

    /// Forgets all objects but `named`. Returns how many damaged ones have thus been replaced.
    pub fn retain(&mut self, named: &BTreeSet<Object>) -> usize {
        self.unverified.retain(|object| named.contains(object));
        self.probably_good.retain(|object| named.contains(object));
        self.called_good.retain(|object| named.contains(object));
        self.unkept.retain(|object| named.contains(object));
        self.offered.retain(|object| named.contains(object));
        self.damaged.extract_if(.., |object, _| !named.contains(object)).count()
    }

    /// Removes and returns the former holders that have no copy which the store may lack.
    pub fn poll_released(&mut self) -> Vec<Boot> {
        let is_needless = |former_holder: &Boot| {
            let has_answered =
                !self.unasked.contains(former_holder) && self.awaited != Some(*former_holder);
            let lacks = |lacking: &BTreeSet<_>| has_answered && lacking.contains(former_holder);
            self.unverified.is_empty() && self.damaged.values().all(lacks)
        };
        self.former_holders.extract_if(.., is_needless).collect()
    }

    /// Returns whether something that counts as damaged was called good in it.
    pub fn end_round(&mut self) -> bool {
        self.rounds += 1;
        self.asked.clear();
        std::mem::take(&mut self.called_good).iter().any(|it| self.damaged.contains_key(it))
    }

    pub fn asked(&self) -> &BTreeSet<Boot> {
        &self.asked
    }

    pub fn former_holders(&self) -> &BTreeSet<Boot> {
        &self.former_holders
    }

    pub fn damaged(&self) -> impl DoubleEndedIterator<Item = &Object> {
        self.damaged.keys()
    }

    /// Whether the store's copy is damaged, or has yet to be read, even by a hedge.
    pub fn is_in_doubt(&self, object: &Object) -> bool {
        let is_unread = self.unverified.contains(object) && !self.probably_good.contains(object);
        is_unread || self.damaged.contains_key(object)
    }

    /// Whether the store's copy is damaged, or has yet to be verified.
    pub fn is_pending(&self, object: &Object) -> bool {
        self.unverified.contains(object) || self.damaged.contains_key(object)
    }

    /// Whether every object has been read, if only by a hedge.
    pub fn is_read(&self) -> bool {
        self.unverified.is_subset(&self.probably_good)
    }

    /// Whether neither the store nor `executor` has a good copy.
    pub fn is_lacked_by(&self, executor: Boot, object: &Object) -> bool {
        self.damaged.get(object).is_some_and(|lacking| lacking.contains(&executor))
    }

    pub fn awaited(&self) -> Option<Boot> {
        self.awaited
    }

    pub fn is_verified(&self) -> bool {
        self.unverified.is_empty()
    }

    pub fn is_damaged(&self) -> bool {
        !self.damaged.is_empty()
    }

    /// Whether objects are damaged, and all of `holders` have looked in vain for each.
    pub fn is_lost(&self, holders: &[Boot]) -> bool {
        let is_nowhere = |lacking: &BTreeSet<_>| {
            !lacking.is_empty() && holders.iter().all(|holder| lacking.contains(holder))
        };
        self.is_verified() && self.is_damaged() && self.damaged.values().all(is_nowhere)
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::ModuleHash;

    use super::*;

    const ONE: Boot = Boot(1);
    const OTHER: Boot = Boot(2);

    fn objects() -> [Object; 2] {
        ["a", "b"].map(|name| Object::Module(ModuleHash(name.into())))
    }

    fn answer(states: &mut ObjectStates, executor: Boot, object: &Object, condition: Condition) {
        states.ask(executor);
        states.handle_answer(executor, vec![(object.clone(), condition)]);
    }

    #[test]
    fn news_of_damage_or_of_a_repair_voids_the_readings_that_would_release_a_copy() {
        for news in [Condition::Damaged, Condition::Restored] {
            let (mut states, [first, second]) = (ObjectStates::default(), objects());
            states.handle_former_holder(ONE, objects().into());
            answer(&mut states, ONE, &first, Condition::Sound);
            answer(&mut states, ONE, &second, news);
            assert_eq!(states.poll_released(), [], "after {news:?}");
            answer(&mut states, ONE, &first, Condition::Sound);
            assert_eq!(states.poll_released(), [ONE]);
        }
    }

    #[test]
    fn damage_that_is_reported_again_is_not_cleared_by_an_audit_that_was_under_way() {
        let (mut states, [object, _]) = (ObjectStates::default(), objects());
        states.handle_damage(object.clone());
        states.ask(ONE);
        states.handle_damage(object.clone());
        states.handle_answer(ONE, vec![(object, Condition::Restored)]);
        assert!(states.is_damaged());
    }

    #[test]
    fn an_object_is_not_lost_while_an_answer_that_found_it_sound_is_in_doubt() {
        let (mut states, [object, _]) = (ObjectStates::default(), objects());
        answer(&mut states, ONE, &object, Condition::Damaged);
        states.ask(ONE);
        states.handle_damage(object.clone());
        states.handle_answer(ONE, vec![(object, Condition::Sound)]);
        assert!(states.is_damaged() && !states.is_lost(&[ONE]));
    }

    fn hedge(states: &mut ObjectStates, executor: Boot, object: &Object, condition: Condition) {
        states.hedge(executor);
        states.handle_hedge_answer(executor, vec![(object.clone(), condition)]);
    }

    #[test]
    fn a_hedge_neither_verifies_an_object_nor_shows_that_it_is_lost() {
        for condition in [Condition::Sound, Condition::Restored, Condition::Damaged] {
            let (mut states, [object, _]) = (ObjectStates::default(), objects());
            states.handle_former_holder(ONE, vec![object.clone()]);
            states.handle_damage(object.clone());
            hedge(&mut states, ONE, &object, condition);
            assert_eq!(states.is_in_doubt(&object), condition == Condition::Damaged);
            assert!(states.poll_released().is_empty() && !states.is_lost(&[ONE]));
        }
    }

    #[test]
    fn a_hedge_voids_what_the_awaited_answer_says_to_the_contrary() {
        use Condition::{Damaged, Sound};
        for (hedged, awaited) in [(Sound, Damaged), (Damaged, Sound)] {
            let (mut states, [object, _]) = (ObjectStates::default(), objects());
            states.verify([object.clone()]);
            states.ask(ONE);
            hedge(&mut states, OTHER, &object, hedged);
            states.handle_answer(ONE, vec![(object, awaited)]);
            assert!(states.is_damaged() && !states.is_lost(&[ONE]), "{hedged:?}, {awaited:?}");
        }
    }

    #[test]
    fn a_hedge_that_is_in_doubt_clears_no_damage_but_has_everybody_look_again() {
        let (mut states, [object, _]) = (ObjectStates::default(), objects());
        states.handle_damage(object.clone());
        states.hedge(OTHER);
        answer(&mut states, ONE, &object, Condition::Damaged);
        states.handle_hedge_answer(OTHER, vec![(object, Condition::Sound)]);
        assert!(states.is_damaged() && !states.is_lost(&[ONE]));
    }

    #[test]
    fn what_the_round_has_repaired_since_a_hedge_was_asked_is_read_again_and_not_taken_for_damaged()
    {
        let (mut states, [object, _]) = (ObjectStates::default(), objects());
        states.handle_damage(object.clone());
        states.hedge(OTHER);
        answer(&mut states, ONE, &object, Condition::Restored);
        states.handle_hedge_answer(OTHER, vec![(object, Condition::Damaged)]);
        assert!(!states.is_damaged() && !states.is_read());
    }

    #[test]
    fn news_from_a_hedge_voids_the_awaited_readings_that_would_release_a_copy() {
        for (news, awaited) in
            [(Condition::Damaged, Condition::Damaged), (Condition::Restored, Condition::Sound)]
        {
            let (mut states, [first, second]) = (ObjectStates::default(), objects());
            states.handle_former_holder(ONE, objects().into());
            states.ask(ONE);
            hedge(&mut states, OTHER, &second, news);
            states.handle_answer(ONE, vec![(first, Condition::Sound), (second, awaited)]);
            assert_eq!(states.poll_released(), [], "after {news:?}");
        }
    }

    #[test]
    fn an_object_is_lost_only_once_every_holder_has_looked_and_nothing_is_unread() {
        let (mut states, [damaged, unread]) = (ObjectStates::default(), objects());
        assert!(!states.is_lost(&[]));
        states.handle_damage(damaged.clone());
        assert!(!states.is_lost(&[]));
        answer(&mut states, ONE, &damaged, Condition::Damaged);
        assert!(states.is_lost(&[ONE]) && !states.is_lost(&[ONE, OTHER]));
        assert!(states.is_lacked_by(ONE, &damaged) && !states.is_lacked_by(OTHER, &damaged));
        assert!(!states.is_in_doubt(&unread));
        states.verify([unread]);
        assert!(!states.is_lost(&[ONE]));
    }

    #[test]
    fn an_executor_that_hangs_up_is_asked_again_and_one_that_is_evicted_holds_nothing() {
        let mut states = ObjectStates::default();
        states.handle_former_holder(ONE, objects().into());
        states.ask(ONE);
        states.handle_hang_up(OTHER);
        assert_eq!(states.awaited(), Some(ONE));
        states.handle_hang_up(ONE);
        assert!(states.awaited().is_none() && states.asked().is_empty());
        states.handle_eviction(ONE);
        assert!(states.former_holders().is_empty());
    }
}
