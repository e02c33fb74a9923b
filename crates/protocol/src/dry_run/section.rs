//! The `[upgrade]` that a dry run proposes. Pasted as it is, it loses nothing: what might is left for the author to decide.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Survey, Unlisted};
use crate::plan::{Kept, Plan, is_within};

/// The lists of an `[upgrade]`, as they are written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "a plan has the same fields")]
pub struct Section {
    pub keep: Vec<String>,
    pub drop: Vec<String>,
    pub restart: Vec<String>,
    /// The variables that are in none of those, each with the rest of a sentence that says why.
    pub undecided: BTreeMap<String, String>,
    /// The functions that the new code starts for itself, but whose locals may be state.
    pub undecided_functions: BTreeMap<String, Vec<String>>,
}

impl Section {
    /// Adds to the manifest's what the old code proposes, and the functions that the new code starts too.
    pub(super) fn propose(plan: Option<&Plan>, old: &Survey, new: &Survey) -> Self {
        let Plan { keep, drop, restart, .. } = plan.cloned().unwrap_or_default();
        let keep = keep.iter().map(Kept::to_string).chain(old.proposal.keep.clone()).collect();
        let drop = [drop, old.proposal.drop.clone()].concat();
        let undecided = old.proposal.undecided.clone();
        let mut section = Self { keep, drop, restart, undecided, ..Self::default() };
        for (name, Unlisted { can_carry, parts }) in &old.unlisted {
            if new.proposal.drop.contains(name) {
                section.drop.push(name.clone());
            } else if *can_carry {
                section.keep.push(name.clone());
            } else {
                let parts = Vec::from_iter(parts.iter().map(|it| format!("`{it}`"))).join(", ");
                let hint = if parts.is_empty() { "" } else { "; these parts could be kept: " };
                let why = "cannot be carried, and 0.5.0 built its code, which cannot tell whether it has changed";
                section.undecided.insert(name.clone(), format!("{why}{hint}{parts}"));
            }
        }
        for name in old.waiting.keys().filter(|it| new.waiting.contains_key(*it)) {
            match old.holding.get(name).or(new.holding.get(name)) {
                Some(locals) => {
                    _ = section.undecided_functions.insert(name.clone(), locals.clone())
                }
                None => section.restart.push(name.clone()),
            }
        }
        section
    }

    /// Adds what another program of the same app needs. Where the two disagree, the author decides.
    pub fn merge(&mut self, other: Self) {
        let disputed = [self.disputed_by(&other), other.disputed_by(self)].concat();
        let lists = [&mut self.keep, &mut self.drop, &mut self.restart];
        for (ours, theirs) in lists.into_iter().zip([other.keep, other.drop, other.restart]) {
            let lacking = Vec::from_iter(theirs.into_iter().filter(|it| !ours.contains(it)));
            ours.extend(lacking);
        }
        self.undecided.extend(other.undecided);
        self.undecided_functions.extend(other.undecided_functions);
        for name in disputed {
            let why = "can be carried or dropped whole in only some of the programs";
            self.undecided.entry(name).or_insert_with(|| why.into());
        }
        self.keep.retain(|it| !self.undecided.contains_key(it));
        self.drop.retain(|it| !self.undecided.contains_key(it));
        self.restart.retain(|it| !self.undecided_functions.contains_key(it));
    }

    /// Those that this keeps or drops whole, and that `other` has another need for.
    fn disputed_by(&self, other: &Self) -> Vec<String> {
        let is_needed = |name: &&String| {
            other.keep.iter().chain(other.undecided.keys()).any(|it| is_within(it, name))
        };
        let keep = self.keep.iter().filter(|it| !other.keep.contains(it));
        let drop = self.drop.iter().filter(|it| !other.drop.contains(it));
        keep.chain(drop).filter(is_needed).cloned().collect()
    }
}

/// As a manifest has it.
impl std::fmt::Display for Section {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { keep, drop, restart, .. } = self.clone();
        let keep = keep.iter().map(|it| Kept::from(&**it)).collect();
        Plan { keep, drop, restart, is_reversed: false }.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json};

    use super::*;

    fn propose(old: Value, new: Value) -> Section {
        Section::propose(None, &from_value(old).unwrap(), &from_value(new).unwrap())
    }

    #[test]
    fn only_a_function_that_the_new_code_starts_and_that_holds_no_state_is_restarted() {
        let waiting = json!({ "approve": [], "main": [], "talk": ["history"] });
        let old = json!({ "waiting": waiting, "holding": { "talk": ["history"] } });
        let section = propose(old, json!({ "waiting": { "main": [], "talk": [] } }));
        assert_eq!(section.restart, ["main"]);
        assert_eq!(Vec::from_iter(section.undecided_functions.keys()), ["talk"]);
    }

    #[test]
    fn what_code_of_the_last_release_cannot_carry_is_dropped_only_if_it_holds_no_state() {
        let unlisted = json!({
            "agent": { "can_carry": false, "parts": ["agent.messages"], "empty_parts": [] },
            "client": { "can_carry": false, "parts": ["client.headers"], "empty_parts": [] },
            "notes": { "can_carry": true, "parts": [], "empty_parts": [] },
        });
        let section =
            propose(json!({ "unlisted": unlisted }), json!({ "proposal": { "drop": ["client"] } }));
        assert_eq!((section.keep, section.drop), (vec!["notes".into()], vec!["client".into()]));
        assert!(section.undecided["agent"].contains("`agent.messages`"));
    }

    #[test]
    fn what_one_program_needs_is_never_dropped_for_the_sake_of_another() {
        let section = |it| from_value::<Section>(it).unwrap();
        let one = section(json!({ "keep": ["notes", "log"], "drop": ["client", "a", "b", "c"] }));
        let other = json!({ "keep": ["a", "b.all", "log.all"], "undecided": { "c": "" } });
        let other = section(other);
        for (mut first, second) in [(one.clone(), other.clone()), (other, one)] {
            first.merge(second);
            first.keep.sort();
            assert_eq!(first.keep, ["b.all", "log.all", "notes"]);
            assert_eq!(first.drop, ["client"]);
            assert_eq!(Vec::from_iter(first.undecided.keys()), ["a", "b", "c", "log"]);
        }
        let mut beside_its_file = section(json!({ "keep": ["agent.messages"], "drop": ["agent"] }));
        beside_its_file.merge(beside_its_file.clone());
        assert_eq!(beside_its_file.drop, ["agent"]);
    }
}
