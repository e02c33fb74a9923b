//! What is said about trying an upgrade on a copy of a program, which sends nothing and is then dropped.
//!
//! ```text
//!   copy of the old code:  replay ─▶ GET ─┐
//!   new code:                             └▶ start ─▶ PUT, handshakes ─▶ GET
//! ```
//!
//! The last step shows what the new code makes and starts for itself, which is what a proposed `[upgrade]` rests on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::plan::{Kept, Plan};
use crate::upgrade::NotUpgraded;
use crate::{History, Spec};

/// The most that an SDK may say of one program.
pub const SURVEY_BYTES_MAX: usize = 128 << 10;

/// An executor answers by then, if only that it has not finished.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(100);

/// What an executor is to try.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRun {
    /// What the program is.
    pub spec: Arc<Spec>,
    /// The executor closes its own open span.
    pub history: History,
    /// Whether the program's clock stands still.
    pub is_paused: bool,
    /// What it would become.
    pub successor: Arc<Spec>,
    /// That revision's `[upgrade]`.
    pub plan: Option<Plan>,
}

/// What an SDK has found in one code. Programs keep the SDK that built them, so this may only gain fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Survey {
    /// The variables that pass, as `NAME` or `NEW=OLD`.
    pub carried: Vec<String>,
    /// Those that are in `drop`.
    pub dropped: Vec<String>,
    /// The names that need be in no list, since they cannot have changed.
    pub constants: Vec<String>,
    /// Those in `keep` that only the new code has.
    pub fresh: Vec<String>,
    /// The variables that refuse the upgrade, each with the rest of a sentence that says why.
    pub refused: BTreeMap<String, String>,
    /// The suspended functions that are not in `restart`, with their locals.
    pub waiting: BTreeMap<String, Vec<String>>,
    /// Those that are.
    pub abandoned: BTreeMap<String, Vec<String>>,
    /// The variables that are in no list.
    #[serde(skip_serializing)]
    pub unlisted: BTreeMap<String, Unlisted>,
}

/// A variable that is in no list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Unlisted {
    can_carry: bool,
    /// If it is an object that cannot be carried, the paths of the containers in it that hold something.
    parts: BTreeSet<String>,
    empty_parts: BTreeSet<String>,
}

/// What an upgrade would come to now. The worst is last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The program has that code already.
    UpToDate,
    /// It would take the new code.
    #[default]
    Ready,
    /// It is in a turn, or has a suspended function.
    Waits,
    /// It would keep the old code.
    Refused,
}

/// The result of one dry run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// What it comes to.
    pub verdict: Verdict,
    /// The reasons for that which are about no one variable or function.
    pub reasons: Vec<String>,
    /// What becomes of each name. There is none if the program's own handlers answer, or nothing does.
    #[serde(flatten)]
    pub survey: Survey,
    /// An `[upgrade]` that lists all the variables, if the SDK has answered.
    pub section: Option<Section>,
}

/// The lists of an `[upgrade]`, as they are written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a plan has the same fields")]
pub struct Section {
    pub keep: Vec<String>,
    pub drop: Vec<String>,
    pub restart: Vec<String>,
}

/// What each step of a dry run has shown.
#[derive(Default)]
pub struct Steps {
    /// The old code's answer.
    pub old: Option<Survey>,
    /// What the new code would not take.
    pub taken: Option<Survey>,
    /// All that the new code has, once it has its users.
    pub new: Option<Survey>,
    /// What else was in the way.
    pub obstacles: Vec<NotUpgraded>,
}

impl Steps {
    /// `plan` is the manifest's.
    pub fn conclude(self, plan: Option<&Plan>) -> Findings {
        let Self { old, taken, new, mut obstacles } = self;
        if old.is_some() && plan.is_none() {
            let why = "it has no handlers, and the manifest has no `[upgrade]`";
            obstacles.push(NotUpgraded::Refused(why.into()));
        }
        let section = old.as_ref().map(|old| Section::propose(plan, old, &new.unwrap_or_default()));
        let mut survey = old.unwrap_or_default();
        survey.refused.extend(taken.unwrap_or_default().refused);
        survey.carried.retain(|it| !survey.refused.contains_key(&Kept::from(&**it).new));
        let is_refusal = |it: &NotUpgraded| !matches!(it, NotUpgraded::Busy(_));
        let verdict = match () {
            () if !survey.refused.is_empty() || obstacles.iter().any(is_refusal) => {
                Verdict::Refused
            }
            () if !survey.waiting.is_empty() || !obstacles.is_empty() => Verdict::Waits,
            () => Verdict::Ready,
        };
        let reason = |it| if let NotUpgraded::Busy(why) = it { why } else { it.to_string() };
        Findings { verdict, reasons: obstacles.into_iter().map(reason).collect(), survey, section }
    }
}

impl Section {
    /// Proposes to lose only what the new code has been seen to make or start for itself.
    /// The rest goes in `keep`, where it refuses by name if it cannot be carried.
    fn propose(plan: Option<&Plan>, old: &Survey, new: &Survey) -> Self {
        let Plan { keep, drop, restart, .. } = plan.cloned().unwrap_or_default();
        let mut section = Self { keep: keep.iter().map(Kept::to_string).collect(), drop, restart };
        for (name, variable) in &old.unlisted {
            let own = new.unlisted.get(name);
            let is_state = |part: &&String| own.is_none_or(|it| it.empty_parts.contains(*part));
            let parts = Vec::from_iter(variable.parts.iter().filter(is_state).cloned());
            let is_made_anew = own.is_some_and(|it| !it.can_carry);
            match is_made_anew {
                _ if !parts.is_empty() => section.keep.extend(parts),
                true => section.drop.push(name.clone()),
                false => section.keep.push(name.clone()),
            }
        }
        section
            .restart
            .extend(old.waiting.keys().filter(|it| new.waiting.contains_key(*it)).cloned());
        section
    }

    /// Adds what another program of the same app needs. A set of sockets is empty, and so could be carried,
    /// in a program that has no user. An object has no part to keep in one that has had no turn.
    pub fn merge(&mut self, other: Self) {
        // One program may need both, as for the variable `agent` and what is in the file of that name.
        let both = |it: &Self| {
            Vec::from_iter(it.drop.iter().filter(|name| it.keeps_within(name)).cloned())
        };
        let needs_both = [both(self), both(&other)].concat();
        let lists = [&mut self.keep, &mut self.drop, &mut self.restart];
        for (ours, theirs) in lists.into_iter().zip([other.keep, other.drop, other.restart]) {
            let lacking = Vec::from_iter(theirs.into_iter().filter(|it| !ours.contains(it)));
            ours.extend(lacking);
        }
        self.keep.retain(|it| !self.drop.contains(it));
        let stays = |it: &&String| !self.keeps_within(it) || needs_both.contains(it);
        self.drop = Vec::from_iter(self.drop.iter().filter(stays).cloned());
    }

    fn keeps_within(&self, name: &str) -> bool {
        self.keep.iter().any(|it| it.starts_with(&format!("{name}.")))
    }
}

/// As a manifest has it.
impl std::fmt::Display for Section {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { keep, drop, restart } = self.clone();
        let keep = keep.iter().map(|it| Kept::from(&**it)).collect();
        Plan { keep, drop, restart, is_reversed: false }.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn survey(variables: &[(&str, bool, &[&str])], waiting: &[&str]) -> Option<Survey> {
        let unlisted = Value::from_iter(variables.iter().map(|&(name, can, parts)| {
            let (empty, parts): (Vec<&str>, Vec<_>) =
                parts.iter().partition(|it| it.ends_with("[]"));
            let empty = Vec::from_iter(empty.iter().map(|it| it.trim_end_matches("[]")));
            (name, json!({ "can_carry": can, "parts": parts, "empty_parts": empty }))
        }));
        let waiting = Value::from_iter(waiting.iter().map(|&it| (it, json!([]))));
        Some(serde_json::from_value(json!({ "unlisted": unlisted, "waiting": waiting })).unwrap())
    }

    #[test]
    fn only_what_the_new_code_makes_or_starts_for_itself_is_proposed_to_be_lost() {
        let old = [
            ("client", false, &["client.headers"][..]),
            ("conversation", true, &[]),
            ("has_a_lambda", false, &[]),
            ("renamed", true, &[]),
            ("saver", false, &["saver.made_on_first_use", "saver.storage"]),
            ("sockets", false, &[]),
        ];
        let new = [
            old[0],
            old[1],
            ("has_a_lambda", true, &[]),
            ("saver", false, &["saver.storage[]"]),
            old[5],
        ];
        let (old, new) = (survey(&old, &["approve", "main"]), survey(&new, &["main"]));
        let findings = Steps { old, new, ..Steps::default() }.conclude(None);
        assert_eq!(findings.verdict, Verdict::Refused);
        assert_eq!(
            findings.section.unwrap().to_string(),
            "[upgrade]\nkeep = [\"conversation\", \"has_a_lambda\", \"renamed\", \"saver.storage\"]\n\
             drop = [\"client\", \"sockets\"]\nrestart = [\"main\"]\n"
        );
    }

    #[test]
    fn a_program_with_no_user_or_no_turn_takes_nothing_from_the_section_of_the_others() {
        let section = |keep: &[&str], drop: &[&str]| Section {
            keep: keep.iter().map(|&it| it.into()).collect(),
            drop: drop.iter().map(|&it| it.into()).collect(),
            restart: Vec::new(),
        };
        let (unused, used) =
            (section(&["sockets"], &["saver"]), section(&["saver.all"], &["sockets"]));
        for (mut first, second) in [(unused.clone(), used.clone()), (used.clone(), unused)] {
            first.merge(second);
            assert_eq!(first, used);
        }
        let mut beside_its_file = section(&["agent.messages"], &["agent"]);
        beside_its_file.merge(beside_its_file.clone());
        assert_eq!(beside_its_file.drop, ["agent"]);
    }

    #[test]
    fn a_turn_or_a_suspended_function_is_no_refusal() {
        let verdict = |old, obstacles| {
            Steps { old, obstacles, ..Steps::default() }.conclude(Some(&Plan::default())).verdict
        };
        let busy = NotUpgraded::Busy(String::new());
        assert_eq!(verdict(None, vec![]), Verdict::Ready);
        assert_eq!(verdict(survey(&[], &["approve"]), vec![]), Verdict::Waits);
        assert_eq!(verdict(None, vec![busy.clone()]), Verdict::Waits);
        assert_eq!(
            verdict(None, vec![busy, NotUpgraded::NoHandler(String::new())]),
            Verdict::Refused
        );
    }
}
