//! Why a wish was not granted, in words for operators.

use std::collections::BTreeMap;
use std::fmt;

use crate::cluster::fleet::Fitness;
use crate::cluster::names::Names;

#[derive(Debug, PartialEq, Eq)]
pub enum WhyNot {
    /// The program has gone, is not live, or is on its way elsewhere.
    NotFree,
    /// Its owner has as many moves under way as it may.
    SourceBusy(String),
    /// So has the executor that it waits for.
    DestinationBusy(String),
    /// The fittest executors have as many restores under way as they can soon finish.
    OtherRestores,
    /// Each obstacle, and a clause that says who has it.
    Nobody(Vec<(Obstacle, String)>),
}

/// What rules one executor out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    IsOwner,
    IsStandby,
    Unfit(Fitness),
    SlowJournal,
    NoCpu,
    TooDear,
    NoDisk,
    NoCache,
    LacksAnchor,
    Busy,
    NoRoom,
    Refused,
    Tried,
}

impl Obstacle {
    /// What follows "is" or "are".
    fn words(self) -> &'static str {
        match self {
            Self::IsOwner => "its owner",
            Self::IsStandby => "standing by for it already",
            Self::Unfit(Fitness::Good) => "in good order",
            Self::Unfit(Fitness::Overloaded) => "overloaded",
            Self::Unfit(Fitness::Cordoned) => "cordoned",
            Self::Unfit(Fitness::LacksMetadata) => "unable to reach the metadata store",
            Self::Unfit(Fitness::CutOff) => "cut off from an anchor, a store or a disk",
            Self::Unfit(Fitness::Draining) => "being drained",
            Self::Unfit(Fitness::Drained) => "drained",
            Self::Unfit(Fitness::Joining) => "still joining",
            Self::Unfit(Fitness::WaitsForJournal) => "waiting for the journal",
            Self::Unfit(Fitness::Stuck) => "not following orders",
            Self::Unfit(Fitness::Silent) => "silent",
            Self::SlowJournal => "held up by a slow journal",
            Self::NoCpu => "without CPU to spare",
            Self::TooDear => "no cheaper, lately overloaded, or short of an anchor",
            Self::NoDisk => "short of disk",
            Self::NoCache => "without a cache",
            Self::LacksAnchor => "unable to reach an anchor that it needs",
            Self::Busy => "busy with other starts, moves or wakes",
            Self::NoRoom => "without room for its memory",
            Self::Refused => "too small for it, or of another version",
            Self::Tried => "known to have failed with it",
        }
    }
}

impl WhyNot {
    pub(super) fn nobody<'a>(obstacles: impl Iterator<Item = (Obstacle, &'a str)>) -> Self {
        let mut groups = BTreeMap::<_, Names>::new();
        obstacles.for_each(|(obstacle, name)| groups.entry(obstacle).or_default().push(name));
        let clause =
            |(obstacle, names): (Obstacle, Names)| Some((obstacle, names.are(obstacle.words())?));
        Self::Nobody(groups.into_iter().filter_map(clause).collect())
    }

    /// Whether a like wish for another program of the same owner would fare no better.
    pub fn holds_for_all(&self) -> bool {
        match self {
            Self::NotFree | Self::DestinationBusy(_) | Self::OtherRestores => false,
            Self::SourceBusy(_) => true,
            Self::Nobody(clauses) => clauses.iter().all(|(it, _)| *it <= Obstacle::Busy),
        }
    }

    /// Whether only an operator could make an executor fit for it, so that waiting is of no use.
    pub fn is_lasting(&self) -> bool {
        use Fitness::{Cordoned, Drained, Draining};
        let lasts =
            |it| matches!(it, Obstacle::IsOwner | Obstacle::Unfit(Cordoned | Draining | Drained));
        matches!(self, Self::Nobody(all) if !all.is_empty() && all.iter().all(|(it, _)| lasts(*it)))
    }

    pub fn is_for_slow_journal(&self) -> bool {
        matches!(self, Self::Nobody(all) if all.iter().any(|(it, _)| *it == Obstacle::SlowJournal))
    }

    /// Whether some executor works and stays, so that it is room that is lacking, and not executors.
    pub fn is_for_lack_of_room(&self) -> bool {
        let works = |it: &Obstacle| !matches!(it, Obstacle::Unfit(it) if *it > Fitness::CutOff);
        matches!(self, Self::Nobody(clauses) if clauses.iter().any(|(it, _)| works(it)))
    }
}

impl fmt::Display for WhyNot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotFree => f.write_str("it is not free to move"),
            Self::SourceBusy(name) | Self::DestinationBusy(name) => {
                write!(f, "{name} is busy with other moves")
            }
            Self::OtherRestores => f.write_str("executors are busy with other restores"),
            Self::Nobody(clauses) if clauses.is_empty() => {
                f.write_str("there is no executor to choose from")
            }
            Self::Nobody(clauses) => {
                f.write_str(&Vec::from_iter(clauses.iter().map(|(_, it)| it.as_str())).join("; "))
            }
        }
    }
}
