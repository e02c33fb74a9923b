//! What is unknown or wrong about one subject's objects in the store, and whom to ask next.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::Boot;
use driftwood_protocol::audit::{Condition, Object};

/// Executors are asked in rounds: each once, and one at a time, until nothing is left to ask about.
/// One that is slow to answer can be passed over, and its answer still counts.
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
    /// Who has been asked in this round, and which of them is waited for.
    asked: BTreeSet<Boot>,
    awaited: Option<Boot>,
    unanswered: BTreeMap<Boot, Meanwhile>,
}

/// What has come to light since an executor was asked, and so perhaps since it looked.
#[derive(Default)]
struct Meanwhile {
    doubted: BTreeSet<Object>,
    found_good: BTreeSet<Object>,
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
        self.doubt(&object);
        if is_new {
            self.damaged.insert(object, BTreeSet::new());
            self.asked.clear();
        }
        is_new
    }

    /// No executor that has been asked already can clear `object`.
    fn doubt(&mut self, object: &Object) {
        self.unanswered.values_mut().for_each(|it| _ = it.doubted.insert(object.clone()));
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
        self.unanswered.insert(executor, Meanwhile::default());
        self.damaged.keys().chain(&self.unverified).cloned().collect()
    }

    /// Returns how many objects are good again.
    pub fn handle_answer(&mut self, executor: Boot, findings: Vec<(Object, Condition)>) -> usize {
        self.awaited.take_if(|awaited| *awaited == executor);
        let Some(meanwhile) = self.unanswered.remove(&executor) else {
            // Others settled the matter without it, so its answer may be of any age.
            let bad = findings.into_iter().filter(|it| it.1 == Condition::Damaged);
            self.verify(bad.map(|(object, _)| object));
            return 0;
        };
        let (mut repaired, mut has_news, mut others) = (0, false, self.offered.clone());
        for (object, condition) in findings {
            match condition {
                Condition::Sound | Condition::Restored if meanwhile.doubted.contains(&object) => {
                    // Either reading may be the later, so it is not lost until all have looked again.
                    self.damaged.entry(object).and_modify(BTreeSet::clear);
                }
                Condition::Sound | Condition::Restored => {
                    for other in self.unanswered.values_mut() {
                        other.found_good.insert(object.clone());
                    }
                    self.unverified.remove(&object);
                    let was_damaged = self.damaged.remove(&object).is_some();
                    if was_damaged || condition == Condition::Restored {
                        (repaired, has_news) = (repaired + 1, true);
                        others.remove(&object);
                    }
                }
                Condition::Damaged if meanwhile.found_good.contains(&object) => {
                    self.doubt(&object);
                    self.verify([object]);
                }
                Condition::Damaged => {
                    self.doubt(&object);
                    self.unverified.remove(&object);
                    has_news |= !self.damaged.contains_key(&object);
                    self.damaged.entry(object).or_default().insert(executor);
                }
                Condition::Unknown => {}
            }
        }
        // Objects tend to be lost many at once, so what was read earlier no longer justifies a drop.
        if has_news && !self.former_holders.is_empty() {
            others.iter().for_each(|object| self.doubt(object));
            self.verify(others);
            self.asked.clear();
        }
        repaired
    }

    /// `executor` will not answer what it has been asked.
    pub fn handle_hang_up(&mut self, executor: Boot) {
        self.awaited.take_if(|awaited| *awaited == executor);
        if self.unanswered.remove(&executor).is_some() {
            self.asked.remove(&executor);
        }
    }

    pub fn stop_waiting(&mut self) {
        self.awaited = None;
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
    fn a_late_answer_counts_unless_another_has_contradicted_it_meanwhile() {
        use Condition::{Damaged, Sound, Unknown};
        let [object, _] = objects();
        for (sooner, late, is_damaged, is_verified) in [
            (Unknown, Sound, false, true),
            (Unknown, Damaged, true, true),
            (Damaged, Sound, true, true),
            (Sound, Damaged, false, false),
        ] {
            let mut states = ObjectStates::default();
            states.handle_damage(object.clone());
            states.ask(ONE);
            states.stop_waiting();
            answer(&mut states, OTHER, &object, sooner);
            states.handle_answer(ONE, vec![(object.clone(), late)]);
            let found = (states.is_damaged(), states.is_verified());
            assert_eq!(found, (is_damaged, is_verified), "{sooner:?}, then {late:?}");
        }
    }

    #[test]
    fn a_late_answer_releases_no_copy_if_there_has_been_news_of_a_repair_meanwhile() {
        let (mut states, [first, second]) = (ObjectStates::default(), objects());
        states.handle_former_holder(ONE, objects().into());
        states.ask(ONE);
        states.stop_waiting();
        answer(&mut states, OTHER, &second, Condition::Restored);
        states.handle_answer(ONE, vec![(first, Condition::Sound)]);
        assert_eq!(states.poll_released(), []);
    }

    #[test]
    fn a_late_answer_releases_no_copy_of_what_a_later_reader_has_found_damaged() {
        let (mut states, [object, _]) = (ObjectStates::default(), objects());
        let [first, second, third] = [2, 3, 4].map(Boot);
        states.handle_former_holder(ONE, vec![object.clone()]);
        for executor in [first, second, third] {
            states.ask(executor);
        }
        // The first is neither the owner nor the standby.
        states.handle_answer(first, vec![(object.clone(), Condition::Sound)]);
        states.verify_if_offered(vec![object.clone()]);
        states.handle_answer(third, vec![(object.clone(), Condition::Damaged)]);
        states.handle_answer(second, vec![(object, Condition::Sound)]);
        assert_eq!(states.poll_released(), []);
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
