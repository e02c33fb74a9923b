//! What is unknown or wrong about one subject's objects in the store, and whom to ask next.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::Boot;
use driftwood_protocol::audit::{Condition, Object};

/// Executors are asked in rounds: each once, and one at a time, until nothing is left to ask about.
#[derive(Default)]
pub struct ObjectStates {
    /// Objects that are to be read.
    unverified: BTreeSet<Object>,
    /// Objects that are missing or corrupt, each with the executors that have no good copy either.
    damaged: BTreeMap<Object, BTreeSet<Boot>>,
    /// Executors that no longer own or stand by for the subject, and keep their copies only until
    /// the store's are known to be good.
    former_holders: BTreeSet<Boot>,
    /// What they would like to drop.
    offered: BTreeSet<Object>,
    /// Who has been asked in this round, and which of them has yet to answer.
    asked: BTreeSet<Boot>,
    awaited: Option<Boot>,
    /// Damage that has come to light since that one was asked, and so perhaps since it looked.
    found_meanwhile: BTreeSet<Object>,
}

impl ObjectStates {
    pub fn verify(&mut self, objects: impl IntoIterator<Item = Object>) {
        self.unverified.extend(objects.into_iter().filter(|it| !self.damaged.contains_key(it)));
    }

    /// Returns whether the object was not yet known to be damaged.
    pub fn handle_damage(&mut self, object: Object) -> bool {
        self.unverified.remove(&object);
        let is_new = !self.damaged.contains_key(&object);
        // Even if it is known, it may have been repaired since, and have gone bad again.
        self.found_meanwhile.insert(object.clone());
        if is_new {
            self.damaged.insert(object, BTreeSet::new());
            self.asked.clear();
        }
        is_new
    }

    /// `executor` would like to drop its copies of `objects`.
    pub fn handle_former_holder(&mut self, executor: Boot, objects: Vec<Object>) {
        self.former_holders.insert(executor);
        self.offered.extend(objects.iter().cloned());
        self.verify(objects);
    }

    /// Has those of `objects` read again that a former holder is waiting to drop.
    pub fn verify_if_offered(&mut self, mut objects: Vec<Object>) {
        objects.retain(|object| !self.former_holders.is_empty() && self.offered.contains(object));
        self.verify(objects);
    }

    /// Returns what to ask `executor` about.
    pub fn ask(&mut self, executor: Boot) -> Vec<Object> {
        self.asked.insert(executor);
        self.awaited = Some(executor);
        self.found_meanwhile.clear();
        self.damaged.keys().chain(&self.unverified).cloned().collect()
    }

    /// Returns how many objects are good again.
    pub fn handle_answer(&mut self, executor: Boot, findings: Vec<(Object, Condition)>) -> usize {
        self.awaited.take_if(|awaited| *awaited == executor);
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
                    let was_damaged = self.damaged.remove(&object).is_some();
                    if was_damaged || condition == Condition::Restored {
                        (repaired, has_news) = (repaired + 1, true);
                        others.remove(&object);
                    }
                }
                Condition::Damaged => {
                    self.unverified.remove(&object);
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

    /// `executor` will not answer what it has been asked.
    pub fn handle_hang_up(&mut self, executor: Boot) {
        if self.awaited.take_if(|awaited| *awaited == executor).is_some() {
            self.asked.remove(&executor);
        }
    }

    pub fn handle_eviction(&mut self, executor: Boot) {
        self.former_holders.remove(&executor);
    }

    /// Forgets all objects but `named`. Returns how many damaged ones have thus been replaced.
    pub fn retain(&mut self, named: &BTreeSet<Object>) -> usize {
        self.unverified.retain(|object| named.contains(object));
        self.offered.retain(|object| named.contains(object));
        self.damaged.extract_if(.., |object, _| !named.contains(object)).count()
    }

    /// Removes and returns the former holders that have no copy which the store may lack.
    pub fn poll_released(&mut self) -> Vec<Boot> {
        let is_needless = |former_holder: &Boot| {
            self.unverified.is_empty() && self.damaged.values().all(|it| it.contains(former_holder))
        };
        self.former_holders.extract_if(.., is_needless).collect()
    }

    pub fn end_round(&mut self) {
        self.asked.clear();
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

    /// Whether the store's copy is damaged, or has yet to be read.
    pub fn is_in_doubt(&self, object: &Object) -> bool {
        self.unverified.contains(object) || self.damaged.contains_key(object)
    }

    /// Whether neither the store nor `executor` has a good copy.
    pub fn is_lacked_by(&self, executor: Boot, object: &Object) -> bool {
        self.damaged.get(object).is_some_and(|lacking| lacking.contains(&executor))
    }

    pub fn is_awaiting(&self) -> bool {
        self.awaited.is_some()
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
        assert!(states.is_awaiting());
        states.handle_hang_up(ONE);
        assert!(!states.is_awaiting() && states.asked().is_empty());
        states.handle_eviction(ONE);
        assert!(states.former_holders().is_empty());
    }
}
