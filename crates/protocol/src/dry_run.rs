//! What is said about trying an upgrade on a copy of a program, which sends nothing and is then dropped.
//!
//! ```text
//!   copy of the old code:  replay ─▶ GET ─┐
//!   new code:                             └▶ start ─▶ PUT, handshakes ─▶ GET
//! ```
//!
//! The last step shows what the new code makes and starts for itself, which a proposed `restart` rests on.

mod section;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::section::Section;
use crate::plan::{Kept, Plan};
use crate::upgrade::NotUpgraded;
use crate::{History, Spec};

/// The most that an SDK may say of one program.
pub const SURVEY_BYTES_MAX: usize = 128 << 10;

/// An executor answers so long after it has begun one, if only that it has not finished.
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
    /// The locals of suspended functions that may be state, which a restart would lose.
    #[serde(skip_serializing)]
    pub holding: BTreeMap<String, Vec<String>>,
    /// The lists for the variables that are in none.
    #[serde(skip_serializing)]
    pub proposal: Section,
    /// What the SDK of 0.5.0 says of those instead.
    #[serde(skip_serializing)]
    pub unlisted: BTreeMap<String, Unlisted>,
}

/// A variable that is in no list, and whose start is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Unlisted {
    can_carry: bool,
    /// If it is an object that cannot be carried, the paths of the containers in it that hold something.
    parts: BTreeSet<String>,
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

#[cfg(test)]
mod tests {
    use super::*;

    fn survey(waiting: &[&str]) -> Option<Survey> {
        let waiting = waiting.iter().map(|&it| (it.into(), Vec::new())).collect();
        Some(Survey { waiting, ..Survey::default() })
    }

    #[test]
    fn a_turn_or_a_suspended_function_is_no_refusal() {
        let verdict = |old, obstacles| {
            Steps { old, obstacles, ..Steps::default() }.conclude(Some(&Plan::default())).verdict
        };
        let busy = NotUpgraded::Busy(String::new());
        assert_eq!(verdict(None, vec![]), Verdict::Ready);
        assert_eq!(verdict(survey(&["approve"]), vec![]), Verdict::Waits);
        assert_eq!(verdict(None, vec![busy.clone()]), Verdict::Waits);
        assert_eq!(
            verdict(None, vec![busy, NotUpgraded::NoHandler(String::new())]),
            Verdict::Refused
        );
    }
}
