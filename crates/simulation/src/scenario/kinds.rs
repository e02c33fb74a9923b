//! The scenarios, and what each needs of its cluster.

use std::str::FromStr;
use std::time::Duration;

use driftwood_executor::CheckpointLimits;

use super::out_of_reach::MANY_RELAYS;
use crate::faults::{self, Fault};
use crate::history::Caches;
use crate::last_copies::Risk;
use crate::trials::Trial;
use crate::world::chance;

/// Which faults a run injects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// Overlapping faults of several kinds.
    Random,
    /// Overlapping faults of one kind, among busy programs that move often. A race that this fault
    /// opens then comes up far sooner.
    RandomOf(Fault),
    /// Overlapping faults of several kinds, while anchors are replaced in place again and again.
    Replacements,
    /// One fault that lasts longer than any stall may.
    Sustained(Fault),
    /// Random faults that end while a sustained fault lasts, so that the cluster must recover
    /// without waiting for every machine to return.
    RandomDuringSustained(Fault),
    /// A bookie restarts just as another rack is lost, with an executor. Stalls are not excused for that.
    RestartAtRackLoss,
    /// An anchor is cut off from all executors but one, just as the programs are migrated off that one.
    MovesOutOfReach,
    /// An anchor hears a leader that does not hear it, and its links to all executors but one open and never work.
    UnheardWithBadLinks,
    /// An anchor has lost the leader, and the programs are migrated to a new executor that does not reach it.
    MovesToUnknownExecutor,
    /// The same, where dozens of executors reach the anchor, and all but one of them reach no controller or store.
    OneGoodRelayAmongMany,
    /// The same, where the programs' old owner is among those, and so cannot say that they have left.
    OneGoodRelayAndASilentOwner,
    /// Executors' first two links to an anchor break early, and the anchor is back before effects may leave it.
    TwoShortLinks,
    /// An anchor joins while the metadata is out, and does not reach the next leader.
    UnsavedAnchor,
    /// Large packets are lost between an anchor and all executors, and programs keep moving to one that was idle.
    QuietLinks,
    /// Programs trap, and so lose their memory, while the store corrupts layers that it has just given back.
    TrapsAmidCorruption,
    /// The store's copy of a program is of no use, and something happens that might cost it the others.
    LastCopy(Risk),
    /// Two of a program's holders are lost together while the store is out, and stalls are not excused. Or all three are.
    LostHolders,
    /// A program's owner is lost while its new standbys lack the base, with the store out or not.
    SecondLoss,
    /// All executors are lost, one is back before the others, and restores take seconds.
    StaggeredReturn,
    /// Executors die, and the leader dies at one step or another of saving their programs.
    InterruptedFailovers,
    /// Controllers, the metadata or the store are out for long, which no live program may notice.
    Outages,
    /// The store goes out just as an upgrade asks a program for its state, and nothing else goes wrong.
    OutageInUpgrade,
    /// Upgrades and forks, with overlapping faults of one kind that aim at their steps.
    Changes,
    /// The same, where the faults damage stored objects or executors' copies of them.
    ChangesAmidDamage,
    /// The same as `Changes`, where half of the upgrades apply only the limits.
    ChangesOfLimits,
    /// Users who can resume lose their sockets again and again, amid random faults, or anchors' deaths,
    /// drains or replacements, or upgrades and forks.
    Resuming,
    /// The same, and the model's streams can be taken up again.
    ResumingAnswers,
    /// Any of the usual faults, or upgrades and forks, among programs that are put away again and again.
    LongSleeps,
    /// The same, with or without long sleeps, among programs that keep a history.
    Histories,
    /// A parent writes and closes requests to its child and to a server, while anchors and others fail.
    ClosedRequests,
    /// That parent is stopped while the journal is out, with most of those requests still in its host.
    StopAmidClosedRequests,
    /// Far more turns come than the executors have room for, amid random faults, kills or replacements of anchors.
    Overload,
    /// The same with webhooks, beside a parent that keeps its child busy.
    OverloadOfRequests,
    /// Users speak amid more alarms than there is room for, with no other fault.
    OverloadOfAlarms,
    /// Ten times more sleepers are woken than fit in memory, beside programs that are in use.
    FullMemory,
    /// A program of its own is rewound again and again, with faults of one kind that aim at the steps of that.
    Rewinds,
    /// An app of its own gets a release and perhaps a rollback, likewise.
    Releases,
    /// One situation in an otherwise calm cluster, to see whom the leader evicts and how soon.
    Trial(Trial),
}

impl Scenario {
    /// These can keep a living anchor out of reach for longer than a stall may last. A guest that
    /// blocked on a user there would stall its others, as it would without us.
    pub(super) fn strands_users(self) -> bool {
        matches!(
            self,
            Self::Sustained(Fault::CutFromExecutors | Fault::Partition | Fault::LargePacketLoss)
                | Self::RandomDuringSustained(_)
                | Self::UnsavedAnchor
                | Self::QuietLinks
                | Self::MovesOutOfReach
                | Self::UnheardWithBadLinks
                | Self::MovesToUnknownExecutor
                | Self::OneGoodRelayAmongMany
                | Self::OneGoodRelayAndASilentOwner
        )
    }

    /// Whether its faults always wait until the programs have started.
    pub(super) fn awaits_programs(self) -> bool {
        matches!(
            self,
            Self::Sustained(_)
                | Self::Changes
                | Self::ChangesAmidDamage
                | Self::ChangesOfLimits
                | Self::LastCopy(_)
                | Self::LostHolders
                | Self::SecondLoss
                | Self::StaggeredReturn
                | Self::InterruptedFailovers
                | Self::Outages
                | Self::RestartAtRackLoss
                | Self::MovesOutOfReach
                | Self::UnheardWithBadLinks
                | Self::MovesToUnknownExecutor
                | Self::OneGoodRelayAmongMany
                | Self::OneGoodRelayAndASilentOwner
                | Self::TwoShortLinks
                | Self::QuietLinks
                | Self::OutageInUpgrade
                | Self::UnsavedAnchor
                | Self::Trial(_)
        )
    }

    pub(super) fn tempo_ms(self) -> u64 {
        match self {
            Self::RandomOf(_) | Self::LastCopy(Risk::LateSave) => 20,
            Self::StaggeredReturn => 1_000,
            Self::Changes | Self::ChangesAmidDamage | Self::ChangesOfLimits => {
                chance::pick(&[20, 50, 100])
            }
            _ => chance::pick(&[50, 100, 150, 150]),
        }
    }

    /// How many it needs, if that matters.
    pub(super) fn executors(self) -> Option<u8> {
        match self {
            Self::OneGoodRelayAmongMany | Self::OneGoodRelayAndASilentOwner => {
                Some(2 * MANY_RELAYS + 1)
            }
            Self::LostHolders | Self::QuietLinks | Self::LastCopy(Risk::FreshFork) => Some(5),
            Self::SecondLoss | Self::Trial(Trial::LongLists { .. }) => Some(6),
            Self::FullMemory => Some(crate::full_memory::EXECUTORS),
            Self::StaggeredReturn => Some(crate::staggered_return::EXECUTORS),
            _ => None,
        }
    }

    pub(super) fn caches(self) -> Caches {
        match self {
            Self::LostHolders | Self::SecondLoss => Caches::All,
            Self::Outages => Caches::AllButTheFirst,
            Self::LastCopy(risk) => risk.caches(),
            _ => Caches::Most,
        }
    }

    pub(super) fn limits(self, drawn: CheckpointLimits) -> CheckpointLimits {
        match self {
            Self::LastCopy(risk) => risk.limits(drawn),
            // A sleeper needs only one standby.
            Self::SecondLoss => CheckpointLimits { sleep_after: Duration::from_hours(1), ..drawn },
            Self::FullMemory => CheckpointLimits::default(),
            // Every program is awake, and has records to replay.
            Self::StaggeredReturn => CheckpointLimits {
                sleep_after: Duration::from_hours(1),
                ..CheckpointLimits::default()
            },
            _ => drawn,
        }
    }

    pub(super) fn draw() -> Self {
        match chance::within(0..40) {
            0..4 => Self::RandomOf(chance::pick(&faults::ALL)),
            // Partitions have by far the most shapes.
            4..6 => Self::Sustained(Fault::Partition),
            6..10 => Self::Sustained(chance::pick(&faults::SURVIVABLE)),
            10..13 => Self::RandomDuringSustained(chance::pick(&faults::SURVIVABLE)),
            13 => Self::Sustained(chance::pick(&[Fault::BadWrites, Fault::EarlyCorruption])),
            _ => Self::Random,
        }
    }
}

/// As `Debug` spells it. Trials are left out.
impl FromStr for Scenario {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let rare = [Fault::BadWrites, Fault::EarlyCorruption];
        let of_faults = faults::ALL.into_iter().chain(rare).flat_map(|it| {
            [Self::RandomOf(it), Self::Sustained(it), Self::RandomDuringSustained(it)]
        });
        let plain = [
            Self::Random,
            Self::Replacements,
            Self::Resuming,
            Self::ResumingAnswers,
            Self::Changes,
            Self::ChangesAmidDamage,
            Self::ChangesOfLimits,
            Self::LostHolders,
            Self::SecondLoss,
            Self::StaggeredReturn,
            Self::InterruptedFailovers,
            Self::Outages,
            Self::RestartAtRackLoss,
            Self::MovesOutOfReach,
            Self::UnheardWithBadLinks,
            Self::MovesToUnknownExecutor,
            Self::OneGoodRelayAmongMany,
            Self::OneGoodRelayAndASilentOwner,
            Self::TwoShortLinks,
            Self::QuietLinks,
            Self::OutageInUpgrade,
            Self::UnsavedAnchor,
            Self::TrapsAmidCorruption,
            Self::LongSleeps,
            Self::Histories,
            Self::ClosedRequests,
            Self::StopAmidClosedRequests,
            Self::Overload,
            Self::OverloadOfRequests,
            Self::OverloadOfAlarms,
            Self::FullMemory,
            Self::Rewinds,
            Self::Releases,
        ];
        let mut all = of_faults.chain(plain).chain(Risk::ALL.map(Self::LastCopy));
        all.find(|it| format!("{it:?}") == text).ok_or("there is no such scenario")
    }
}
