//! Giving all of an app's programs another revision: the requests, and how far that has got.

use std::fmt;
use std::str::FromStr;

use driftwood_protocol::ProgramId;
use serde::{Deserialize, Serialize};

/// The body of `POST /v1/apps/NAME/upgrade`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct UpgradeApp {
    /// The most programs to upgrade at a time. With none, each executor takes a few.
    pub at_once: Option<u16>,
    /// Whether to apply only the limits and egress rules.
    pub keep_code: bool,
    /// Whether to give a program new code even if its files cannot be handed over.
    pub drop_files: bool,
    /// The revision that the caller expects programs to get. It is refused if they would get another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

/// The body of `POST /v1/apps/NAME/promote`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Promote {
    /// Whether to go ahead even if the canary has failed.
    pub force: bool,
    /// As in [`UpgradeApp`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

/// The body of `POST /v1/apps/NAME/rollback`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Rollback {
    /// Whether each program goes back to the moment of its upgrade.
    pub rewind: bool,
    /// Whether the old code's handlers are given the state of the new code's.
    pub keep_state: bool,
    /// An earlier revision, instead of the one before.
    pub to: Option<u64>,
    /// As in [`UpgradeApp`]. Unlike `to`, it does not vouch for code that some programs have never run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

/// A part of an app's programs. In JSON it is a number of percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "f64", into = "f64")]
pub struct Share {
    per_10k: u16,
}

impl Share {
    /// Multiples of the golden ratio fall evenly, so any run of ids has very nearly this share. A larger share has
    /// all the programs of a smaller one.
    pub fn has(self, program: ProgramId) -> bool {
        let place = program.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (place * 10_000) >> 32 < u64::from(self.per_10k)
    }
}

impl From<f64> for Share {
    #[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is clamped")]
    fn from(percent: f64) -> Self {
        Self { per_10k: (percent * 100.0).round().clamp(0.0, 10_000.0) as u16 }
    }
}

impl From<Share> for f64 {
    fn from(share: Share) -> Self {
        Self::from(share.per_10k) / 100.0
    }
}

impl FromStr for Share {
    type Err = &'static str;

    /// The sign is required, since `0.5` could mean half of them.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let percent = text.strip_suffix('%').and_then(|it| it.parse::<f64>().ok());
        let percent = percent.filter(|it| (0.01..=100.0).contains(it));
        percent.map(Self::from).ok_or("give a share from 0.01% to 100%, such as 5%")
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(*self))
    }
}

/// Which programs get a revision, and how. The metadata store holds this and the next two types too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutKind {
    /// All get it.
    Upgrade,
    /// All get its limits and rules.
    KeepCode,
    /// Some get it, old and new.
    Canary {
        /// How many.
        share: Share,
    },
    /// Those that have a later revision get it.
    Rollback {
        /// The revision that was current.
        from: u64,
        /// Whether they go back to the moment of their upgrade, and do not hand their state over.
        rewinds: bool,
    },
}

/// How often programs have failed since a rollout began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failures {
    /// On its revision.
    pub new: u64,
    /// On any other.
    pub rest: u64,
}

/// Why no more programs get a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    /// Three programs in a row have refused it, or have ended just after they got it.
    FailedInARow,
    /// No program has done well on it, and only held ones are left, which would show little.
    OnlyFailed,
    /// Its programs fail more often than the rest.
    FailsMoreOften,
}

impl fmt::Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::FailedInARow => "after 3 failures in a row",
            Self::OnlyFailed => "since every program that got the new code has failed",
            Self::FailsMoreOften => "since the new code fails more often than the old",
        })
    }
}

/// How far an app's last rollout has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutView {
    /// The revision that programs are to run.
    pub revision: u64,
    /// Which do, and how.
    pub kind: RolloutKind,
    /// Whether all that is left to do is for waiting programs, or nothing more will be done.
    pub is_settled: bool,
    /// Why it has stopped, if it has.
    pub stopped: Option<Stop>,
    /// How many programs have the revision, and have not ended. No program is in two of these four counts.
    pub up_to_date: usize,
    /// How many are getting it.
    pub under_way: usize,
    /// How many will take it when their turn ends.
    pub waiting: usize,
    /// How many it has yet to come to.
    pub not_tried: usize,
    /// How many have failed meanwhile.
    pub failures: Failures,
    /// How many programs a rollback has rewound.
    pub rewound: u64,
    /// How many turns those have left behind.
    pub turns_left_behind: u64,
}

/// A program of which a rollout has something to say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Straggler {
    /// Its number, by which they are listed.
    pub id: ProgramId,
    /// Its name.
    pub name: String,
    /// What is the matter with it.
    pub hitch: Hitch,
    /// The reason, if it waits or has failed.
    pub why: String,
}

/// What is the matter with a [`Straggler`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hitch {
    /// It takes the revision when its turn ends.
    Waiting,
    /// It has no way to give its state.
    NoHandler,
    /// It had failed before, and has got only the limits and rules.
    HadFailed,
    /// It has the revision, and is paused.
    Paused,
    /// It has the revision, and is held, since it might repeat a call that a rollback has left behind.
    Held,
    /// It has come from a backup, and takes the revision once it is released.
    FromBackup,
    /// It has refused the revision, or has ended on it.
    Failed,
}

/// How many of an app's programs have one revision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionCount {
    /// None stands for those whose code no kept revision has.
    pub revision: Option<u64>,
    /// Those that have exited or been stopped are left out.
    pub programs: usize,
    /// How many of those have failed or diverged.
    pub failed: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_very_nearly_exact_in_any_run_of_ids_and_has_every_smaller_one() {
        let [small, large, all] = ["5%", "12.5%", "100%"].map(|it| it.parse::<Share>().unwrap());
        for first in [1, 77, 1_000_003] {
            let ids = || (first..first + 200).map(ProgramId);
            let count = |share: Share| ids().filter(|it| share.has(*it)).count();
            assert!(count(small).abs_diff(10) <= 2 && count(large).abs_diff(25) <= 2);
            assert!(count(all) == 200 && ids().all(|it| !small.has(it) || large.has(it)));
        }
        assert_eq!(large.to_string(), "12.5%");
        for bad in ["5", "0%", "101%", "-1%", "NaN%", "%"] {
            assert!(bad.parse::<Share>().is_err(), "{bad}");
        }
    }
}
