//! Going back to just before a turn, for a fork or for the program itself.
//!
//! ```text
//!   checkpoint ─▶ … ─▶ rest ─▶ turn N ─▶ … ─▶ the end
//!                       │      └─ left behind ─┘  │
//!                       └─▶ the program ◀─────────┘ what it must not forget
//! ```
//!
//! A rewound program is a [fork](crate::fork) of itself: it has a new uid, and a lineage that names its own past.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::alarms::{Unfired, Watched};
use crate::fork::SentEffect;
use crate::link::Serials;
use crate::past::{Past, Place};
use crate::placed::{DiscardedFiles, Placed};
use crate::turn::{Turn, TurnNumber};
use crate::{Boot, Checkpoint, History, Lineage, Position, Spec};

/// The most turns that are offered as choices.
pub const CHOICES_MAX: usize = 8;
/// The most anchors in what is [`Carried`].
pub const ANCHORS_MAX: usize = 4_096;
/// The most alarms whose [`Firings`] are remembered.
pub const FIRINGS_MAX: usize = 1_024;
/// The most [`Carried::recent_names`].
pub const RECENT_NAMES_MAX: usize = 4_096;
/// The most items in each of its other lists.
pub const CARRIED_MAX: usize = 64;

/// Where to go back to. In JSON it is a turn's number, or `"upgrade"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Before {
    /// The moment at which the program's last code handed over.
    Upgrade,
    /// The last time that it waited before this turn.
    #[serde(untagged)]
    Turn(TurnNumber),
}

impl FromStr for Before {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(number) => Ok(Self::Turn(TurnNumber(number))),
            Err(_) if text == "upgrade" => Ok(Self::Upgrade),
            Err(_) => Err("give the number of a turn, or `upgrade`"),
        }
    }
}

/// Asks an executor to find a moment in a program's past.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Review {
    /// The program.
    pub spec: Arc<Spec>,
    /// What it was before its last upgrade, if that can be run.
    pub old_code: Option<Arc<Spec>>,
    /// An open span is the asked executor's own, which ends it where its log is durable.
    pub history: History,
    /// All that is kept of it, with the same open span.
    pub past: Past,
    /// With none, it is the start of a last, unfinished turn that had one input.
    pub before: Option<Before>,
    /// The `uid` of the code that ran until [`Before::Upgrade`], if the `past` has its end.
    pub handed_over: Option<String>,
    /// Whether a failed program loses its last, unfinished turn whatever that had, since its code is to go.
    pub is_rollback: bool,
    /// Whether the program has ended against its will.
    pub has_failed: bool,
    /// Whether it has ended for good, and only its kept points are left.
    pub has_only_points: bool,
    /// Whether its journal cannot be replayed to the end.
    pub has_diverged: bool,
    /// What the moment is wanted for.
    pub purpose: Purpose,
}

/// Why a [`Review`] is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It has nothing to remember of what came after.
    Fork,
    /// The first review for one.
    Rewind,
    /// The second, for which the program has been stopped. The first has shown that the moment can be reached.
    RewindAgain,
}

/// One way to replay a part of a program's life.
#[derive(Clone, Debug)]
pub struct Period {
    /// What the program was then.
    pub spec: Arc<Spec>,
    /// Where that is kept.
    pub lineage: Lineage,
    /// Only so many of its chunks led to the present.
    pub until: u64,
    /// Whether it ends with the program's last chunk.
    pub reaches_end: bool,
    /// Whether it is from before the last upgrade.
    pub is_old_code: bool,
}

impl Review {
    /// All that is kept, newest first.
    pub fn periods(&self) -> Vec<Period> {
        let (mut periods, restorable) = (Vec::new(), self.history.lineages().count());
        let is_upgraded = self.history.refuge.as_ref().is_some_and(|it| it.old_code.is_some());
        for (index, lineage) in self.history.kept().enumerate() {
            let reaches_end = index < restorable;
            let is_old_code = !reaches_end && is_upgraded;
            let spec = if is_old_code { self.old_code.clone() } else { Some(self.spec.clone()) };
            let (lineage, until) = (lineage.clone(), u64::MAX);
            let own = spec.map(|spec| Period { spec, lineage, until, reaches_end, is_old_code });
            periods.extend(std::iter::successors(own, Period::inherited));
        }
        periods
    }
}

impl Period {
    /// The part of a program's `past` that ends after so many `chunks` of what it was `then`. It keeps its
    /// `present` limits and rules, since the operator may have taken the old ones away for a reason.
    pub fn archived(past: &Past, present: &Spec, then: &Spec, chunks: u64) -> Option<Self> {
        let lineage = past.lineage_to(&Place { uid: then.uid.clone(), chunks })?;
        let is_old_code = then.code() != present.code();
        let spec = Arc::new(then.with_limits(present.limits()));
        Some(Self { spec, lineage, until: chunks, reaches_end: false, is_old_code })
    }

    /// What it began with, if it is a fork's.
    fn inherited(&self) -> Option<Self> {
        let parent = self.lineage.parent.as_ref()?;
        let whole_chunks = parent.last_rescue().map(|it| it.chunks - u64::from(it.cut.is_some()));
        Some(Self {
            spec: Arc::new(parent.spec(&self.spec)),
            lineage: parent.lineage(),
            until: whole_chunks.unwrap_or(u64::MAX),
            reaches_end: false,
            is_old_code: self.is_old_code,
        })
    }

    /// Whether `found` lies in it.
    pub fn has(&self, found: &Found) -> bool {
        self.spec.uid == found.uid && self.lineage.checkpoint.is_same_capture(&found.checkpoint)
    }
}

/// The moment that a [`Review`] asked for, which has been replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// That of the [`Period`] in which it lies.
    pub uid: String,
    /// Likewise.
    pub checkpoint: Checkpoint,
    /// What the program was then, if only its [`Past`] has the moment.
    pub archived: Option<Arc<Spec>>,
    /// Whether the period reached the end.
    pub reaches_end: bool,
    /// How many chunks the program had journaled by then.
    pub chunks: u64,
    /// How many it had journaled in the end, under its last uid, if that has been read.
    pub end_chunks: Option<u64>,
    /// Where the executor ended an open span.
    pub durable: Position,
    /// The turns that the program has and the moment lacks.
    pub turns: Option<Turns>,
    /// What a rewind to it adds to the program's [rewinds](Past::rewinds).
    pub skipped: Option<Turns>,
    /// Whether it lies before a turn that an earlier rewind has left behind.
    pub is_left_behind: bool,
    /// Whether the last of the `turns` is unfinished.
    pub is_unfinished: bool,
    /// Whether a timer has acted in any, or the journal does not say.
    pub has_timers_turn: bool,
    /// Whether the first began with no input, and so may begin again when connections break.
    pub may_recur: bool,
    /// The first of their effects.
    pub effects: Vec<SentEffect>,
    /// How many more they have.
    pub unlisted_effects: u64,
    /// For a rewind, what `cp` has written since.
    pub files: DiscardedFiles,
    /// For a rewind.
    pub carried: Carried,
    /// How many of the moment's alarms count as fired only because nothing says that they have not.
    pub alarms_in_doubt: u64,
}

/// Turns in a row. A number that an earlier rewind has left behind may be among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turns {
    /// The first.
    pub first: TurnNumber,
    /// The last, which may be the same.
    pub last: TurnNumber,
}

impl Turns {
    /// How many numbers that is.
    pub fn count(self) -> u64 {
        self.last.0.saturating_sub(self.first.0).saturating_add(1)
    }
}

impl fmt::Display for Turns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.count() {
            1 => write!(f, "turn {}", self.first),
            _ => write!(f, "turns {} to {}", self.first, self.last),
        }
    }
}

/// Why a [`Review`] has found nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotFound {
    /// By a fault that says nothing about the program, so it is worth another try.
    Interrupted(String),
    /// What is kept cannot be replayed.
    Unreadable(String),
    /// The caller must choose, or has chosen what is not there.
    Refused {
        /// Why.
        why: String,
        /// The last few turns that it can go back to, each with a few words on it.
        choices: Vec<(TurnNumber, String)>,
    },
}

/// What a rewound program keeps of the end of its past, because its peers remember it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// The highest number that any of its turns has had.
    pub last_turn: u64,
    /// The streams that it has had at each anchor. That ends those which are still open, and announces the rest.
    pub serials: Vec<(Boot, Serials)>,
    /// The keys of its parent's last calls. No earlier key is new either.
    pub parents_calls: Vec<String>,
    /// The names of users' connections whose first attempts may still be on their way.
    pub late_names: Vec<[u8; 16]>,
    /// The fingerprints of the names of resuming users' connections, within their window. With none, they were too
    /// many, and any name may be among them.
    #[serde(default)]
    pub recent_names: Option<Vec<u32>>,
    /// For so long, a user's repeated request may be one that it has carried out.
    pub doubt_ms: u64,
    /// Its alarms that have fired, before the moment or since.
    #[serde(default)]
    pub firings: Firings,
    /// Those of the moment that have not, whatever the firings have forgotten.
    #[serde(default)]
    pub unfired: Unfired,
    /// How many effects it has made, in all its lives. Level 4 did not count.
    #[serde(default)]
    pub effects: u64,
    /// The number of the last turn in which a timer has acted, or 0.
    #[serde(default)]
    pub last_timers_turn: u64,
}

/// When each of a program's alarms has last fired. A rewind thus tells those that have from those that were
/// cancelled, without a replay of all that lies between.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Firings {
    /// A hash of each id and the date, in the order of the firings.
    pub last: Vec<(u64, u64)>,
    /// The latest date of those that have made room. Any alarm that was due by then may have fired.
    pub forgotten_ms: u64,
}

impl Firings {
    /// One firing.
    pub fn of(alarm: u64, at_ms: u64) -> Self {
        Self { last: vec![(alarm, at_ms)], forgotten_ms: 0 }
    }

    /// Adds `later` ones.
    pub fn extend(&mut self, later: &Self) {
        for &(alarm, at_ms) in &later.last {
            self.last.retain(|it| it.0 != alarm);
            self.last.push((alarm, at_ms));
        }
        let forgotten = self.last.drain(..self.last.len().saturating_sub(FIRINGS_MAX));
        let before = self.forgotten_ms.max(later.forgotten_ms);
        self.forgotten_ms = forgotten.map(|it| it.1).fold(before, u64::max);
    }

    /// Those that have been added to what it was `earlier`.
    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        let last = self.last.iter().filter(|it| !earlier.last.contains(it)).copied().collect();
        let has_forgotten = self.forgotten_ms > earlier.forgotten_ms;
        Self { last, forgotten_ms: if has_forgotten { self.forgotten_ms } else { 0 } }
    }

    /// The dates of those that are remembered.
    pub fn by_alarm(&self) -> BTreeMap<u64, u64> {
        self.last.iter().copied().collect()
    }
}

/// What a worker has seen of a program in the replay of one [`Period`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The last few turns, oldest first. Each has the count of chunks before it, unless it was inherited.
    pub turns: Vec<(Turn, Option<u64>)>,
    /// The same for the turn that was sought.
    pub sought: Option<(Turn, u64)>,
    /// Whether the last is unfinished, or was ended by an exit.
    pub is_unfinished: bool,
    /// Whether it had more than one input.
    pub is_joined: bool,
    /// Whether `driftwood cp` has put anything in place since the program last waited outside a turn.
    pub has_copy_since_rest: bool,
    /// All that it has put in place.
    pub placed: Placed,
    /// How many chunks there were in the end.
    pub chunks: u64,
    /// How many when the program last waited outside a turn.
    pub rested_after: u64,
    /// Set if the journal is of a level that marks no turns.
    pub unmarked: Option<Unmarked>,
    /// The first effects from the sought turn on, or else since that wait.
    pub effects: Vec<SentEffect>,
    /// How many more.
    pub unlisted_effects: u64,
    /// How many effects it has made under its uid.
    pub issued_effects: u64,
    /// The last date that it knew.
    pub wall_ms: u64,
    /// The anchor through which it would have made its next effect.
    pub route: Option<Boot>,
    /// A hash of the id of each pending alarm, and when it is due. The earliest is first.
    pub alarms: Vec<(u64, u64)>,
    /// Those of its last upgrades.
    pub watched: Watched,
    /// As of the end.
    pub carried: Carried,
}

/// All that can be known of where a journal without marks has its last turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmarked {
    /// How many chunks came before the last that brought a request, a message or an alarm.
    pub before_input: Option<u64>,
    /// Whether that brought several.
    pub has_several: bool,
    /// How many there were after the last write to a user, if that was not before the input.
    pub after_output: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_a_number_or_the_word_upgrade_in_json_and_on_the_command_line() {
        for (before, json) in [(Before::Turn(TurnNumber(7)), "7"), (Before::Upgrade, "\"upgrade\"")]
        {
            assert_eq!(serde_json::to_string(&before).unwrap(), json);
            assert_eq!(serde_json::from_str::<Before>(json).unwrap(), before);
            assert_eq!(json.trim_matches('"').parse(), Ok(before));
        }
        assert!(
            "-1".parse::<Before>().is_err() && serde_json::from_str::<Before>("\"7\"").is_err()
        );
    }
}
