//! One seed's run: start programs and users, inject faults, check recovery, and remove everything.

use std::str::FromStr;
use std::time::Duration;

use driftwood_controller::view::{
    Migrate, NodeRole, NodeState, ProblemKind, RefusalKind, StatusView,
};
use driftwood_controller::{Command, Handle};
use driftwood_executor::CheckpointLimits;
use driftwood_protocol::timeouts::{EVICT_IN_DOUBT_AFTER, KEEPALIVE, LAG_MAX, LINK_SILENCE_MAX};
use futures::future::{join, join_all};

use crate::cluster::{Cluster, Lulls};
use crate::faults::{self, Fault};
use crate::guest::BUILD;
use crate::history::{Caches, Impairment, STALL_MAX};
use crate::last_copies::{self, Risk};
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::peers::server;
use crate::traces::{self, Keeping};
use crate::trials::Trial;
use crate::world::{Host, chance, net, now, sleep, tally, timeout, violate};
use crate::{changes, long_sleeps, outages, overload, quiet_links, short_links, unsaved_anchor};

const SUSTAINED_LASTS: Duration = Duration::from_secs(40);
/// Stalls count from the last random fault, so the sustained one must outlast that by the stall
/// limit.
const SUSTAINED_WITH_RANDOM_LASTS: Duration = Duration::from_secs(55);
/// Two rounds of the controller's housekeeping.
const REPAIRED_WITHIN: Duration = Duration::from_secs(11);
/// A pass of the scrub, and time to repair what it finds.
const SCRUBBED_WITHIN: Duration = Duration::from_secs(90);
/// Outlasts the controller's slowest round of housekeeping.
const RECLAIMED_WITHIN: Duration = Duration::from_secs(400);
/// The one being written, a spare, and those that are too recent for the watermarks to have passed.
const LEDGERS_PER_LOG_MAX: usize = 8;
/// So many that an anchor takes longer than a stall may last to ask through each in turn.
const MANY_RELAYS: u8 = 39;
const WHILE_RESUMING: [Scenario; 4] =
    [Scenario::Random, Scenario::RandomOf(Fault::Kill), Scenario::Replacements, Scenario::Changes];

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
    fn strands_users(self) -> bool {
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
    fn awaits_programs(self) -> bool {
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

    fn tempo_ms(self) -> u64 {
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
    fn executors(self) -> Option<u8> {
        match self {
            Self::OneGoodRelayAmongMany | Self::OneGoodRelayAndASilentOwner => {
                Some(2 * MANY_RELAYS + 1)
            }
            Self::LostHolders | Self::QuietLinks | Self::LastCopy(Risk::FreshFork) => Some(5),
            Self::SecondLoss | Self::Trial(Trial::LongLists { .. }) => Some(6),
            Self::StaggeredReturn => Some(crate::staggered_return::EXECUTORS),
            _ => None,
        }
    }

    fn caches(self) -> Caches {
        match self {
            Self::LostHolders | Self::SecondLoss => Caches::All,
            Self::Outages => Caches::AllButTheFirst,
            Self::LastCopy(risk) => risk.caches(),
            _ => Caches::Most,
        }
    }

    fn limits(self, drawn: CheckpointLimits) -> CheckpointLimits {
        match self {
            Self::LastCopy(risk) => risk.limits(drawn),
            // A sleeper needs only one standby.
            Self::SecondLoss => CheckpointLimits { sleep_after: Duration::from_hours(1), ..drawn },
            // Every program is awake, and has records to replay.
            Self::StaggeredReturn => CheckpointLimits {
                sleep_after: Duration::from_hours(1),
                ..CheckpointLimits::default()
            },
            _ => drawn,
        }
    }

    fn draw() -> Self {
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
            Self::Rewinds,
            Self::Releases,
        ];
        let mut all = of_faults.chain(plain).chain(Risk::ALL.map(Self::LastCopy));
        all.find(|it| format!("{it:?}") == text).ok_or("there is no such scenario")
    }
}

pub async fn play(scenario: Option<Scenario>) {
    let is_overloaded = matches!(
        scenario,
        Some(Scenario::Overload | Scenario::OverloadOfRequests | Scenario::OverloadOfAlarms)
    );
    let keeping = match scenario {
        Some(Scenario::Histories) if chance::one_in(5) => Keeping::Briefly,
        Some(Scenario::Histories) => Keeping::ForGood,
        _ => Keeping::Nothing,
    };
    let (scenario, lulls) = match scenario {
        Some(Scenario::Histories) if chance::one_in(2) => {
            (Scenario::Changes, chance::pick(&[Lulls::None, Lulls::Plain]))
        }
        Some(Scenario::Histories) => {
            (Scenario::draw(), chance::pick(&[Lulls::None, Lulls::WithAlarms]))
        }
        Some(Scenario::Overload) => match chance::within(0..4) {
            0 => (Scenario::Resuming, Lulls::None),
            1 => (Scenario::Random, Lulls::WithAlarms),
            _ => (chance::pick(&WHILE_RESUMING[..3]), Lulls::None),
        },
        // A fork's alarm could not be told from its parent's.
        Some(Scenario::LongSleeps) if chance::one_in(5) => (Scenario::Changes, Lulls::Plain),
        Some(Scenario::LongSleeps) => (Scenario::draw(), Lulls::WithAlarms),
        Some(it @ Scenario::LastCopy(Risk::LongSleep)) => (it, Lulls::Plain),
        _ => (scenario.unwrap_or_else(Scenario::draw), Lulls::None),
    };
    let has_resuming_model = scenario == Scenario::ResumingAnswers;
    let has_resuming_users = scenario == Scenario::Resuming || has_resuming_model;
    let scenario = if has_resuming_users { chance::pick(&WHILE_RESUMING) } else { scenario };
    let tempo_ms = scenario.tempo_ms();
    let may_block = !scenario.strands_users()
        && scenario != Scenario::LastCopy(Risk::FreshFork)
        && (scenario != Scenario::Changes || chance::one_in(3));
    let executors = scenario.executors().or(is_overloaded.then_some(3));
    let cluster = Cluster::start(tempo_ms, lulls, scenario == Scenario::Random, executors, |it| {
        scenario.limits(it)
    });
    cluster.history().caches = scenario.caches();
    cluster.history().all_listen = matches!(
        scenario,
        Scenario::LastCopy(Risk::FreshFork) | Scenario::Outages | Scenario::SecondLoss
    );
    cluster.history().has_resuming_users = has_resuming_users;
    cluster.history().has_resuming_model = has_resuming_model;
    cluster.history().keeping = keeping;
    cluster.history().reads_lists_slowly =
        matches!(scenario, Scenario::Trial(Trial::LongLists { .. }));
    if is_overloaded {
        cluster.history().overloaded_until = overload::LASTS;
    }
    let operator = Operator::new(cluster, may_block && !is_overloaded);
    if scenario == Scenario::OverloadOfAlarms {
        return crate::speech::play(&operator).await;
    }
    if scenario == Scenario::OverloadOfRequests {
        return overload::play_requests(&operator).await;
    }
    if matches!(scenario, Scenario::ClosedRequests | Scenario::StopAmidClosedRequests) {
        let is_stopped = scenario == Scenario::StopAmidClosedRequests;
        return crate::closed_requests::play(&operator, is_stopped).await;
    }
    if scenario == Scenario::Rewinds {
        return crate::rewinds::play(&operator).await;
    }
    if scenario == Scenario::Releases {
        return crate::releases::play(&operator).await;
    }
    server::start(&operator.cluster);
    if lulls != Lulls::None {
        operator.tasks.spawn(long_sleeps::watch(operator.clone()));
    }
    if keeping != Keeping::Nothing {
        operator.tasks.spawn(traces::keep_reading(operator.clone()));
    }
    let opening = operator.tasks.spawn(open(operator.clone()));
    if scenario.awaits_programs() || is_overloaded || !chance::one_in(10) {
        opening.await.expect("it does not panic");
    }
    if is_overloaded {
        overload::crowd(&operator).await;
    }
    let has_lost_disk = inject(&operator, scenario).await;
    if is_overloaded {
        sleep(overload::LASTS.saturating_sub(now())).await;
    }
    recover(&operator, has_lost_disk).await;
}

/// Returns whether a disk was lost.
async fn inject(operator: &Operator, scenario: Scenario) -> bool {
    match scenario {
        Scenario::Resuming | Scenario::ResumingAnswers | Scenario::LongSleeps => unreachable!(),
        Scenario::Overload | Scenario::Histories => {
            unreachable!("another has been drawn in the place of each of these")
        }
        Scenario::Rewinds | Scenario::Releases => unreachable!("it has programs of its own"),
        Scenario::OverloadOfRequests | Scenario::OverloadOfAlarms => unreachable!("likewise"),
        Scenario::ClosedRequests | Scenario::StopAmidClosedRequests => unreachable!("likewise"),
        Scenario::Random => random_faults(operator, None).await,
        Scenario::Replacements => replace_amid_faults(operator).await,
        Scenario::RandomOf(fault) => random_faults(operator, Some(fault)).await,
        Scenario::Sustained(fault) => {
            sustained_fault(operator, fault).await;
            false
        }
        Scenario::Changes | Scenario::ChangesAmidDamage | Scenario::ChangesOfLimits => {
            changes::play(operator, scenario).await;
            false
        }
        Scenario::RestartAtRackLoss => {
            await_health(operator).await;
            operator.cluster.history().impairments.counts_restarted_bookies = true;
            let mut nemesis = Nemesis::new(operator.cluster.clone());
            nemesis.inject(Fault::Kill, Host::Bookie(2), Duration::from_millis(100));
            nemesis.inject(Fault::RackLoss, Host::Executor(0), SUSTAINED_LASTS);
            sleep(SUSTAINED_LASTS).await;
            false
        }
        Scenario::MovesOutOfReach => {
            move_out_of_reach(operator).await;
            false
        }
        Scenario::UnheardWithBadLinks => {
            go_unheard_with_bad_links(operator).await;
            false
        }
        Scenario::MovesToUnknownExecutor => {
            move_to_unknown_executor(operator).await;
            false
        }
        Scenario::OneGoodRelayAmongMany | Scenario::OneGoodRelayAndASilentOwner => {
            leave_one_good_relay(operator, scenario == Scenario::OneGoodRelayAndASilentOwner).await;
            false
        }
        Scenario::LastCopy(risk) => {
            last_copies::play(operator, risk).await;
            false
        }
        Scenario::InterruptedFailovers => crate::interrupted_failovers::play(operator).await,
        Scenario::LostHolders => {
            crate::lost_holders::play(operator).await;
            false
        }
        Scenario::SecondLoss => crate::second_loss::play(operator).await,
        Scenario::StaggeredReturn => crate::staggered_return::play(operator).await,
        Scenario::Outages => {
            outages::play(operator).await;
            false
        }
        Scenario::TwoShortLinks => {
            short_links::play(operator).await;
            false
        }
        Scenario::UnsavedAnchor => {
            unsaved_anchor::play(operator).await;
            false
        }
        Scenario::QuietLinks => {
            quiet_links::play(operator).await;
            false
        }
        Scenario::OutageInUpgrade => {
            changes::upgrade_into_outage(operator).await;
            false
        }
        Scenario::TrapsAmidCorruption => {
            let begin_traps = async {
                sleep(SUSTAINED_LASTS / 2).await;
                operator.cluster.history().traps_often = true;
            };
            join(sustained_fault(operator, Fault::EarlyCorruption), begin_traps).await;
            false
        }
        Scenario::Trial(trial) => {
            await_health(operator).await;
            trial.run(operator).await;
            false
        }
        Scenario::RandomDuringSustained(fault) => {
            let sustained_fault = async {
                sleep(chance::millis(0..4_000)).await;
                Nemesis::new(operator.cluster.clone())
                    .sustained_fault(fault, SUSTAINED_WITH_RANDOM_LASTS)
                    .await;
            };
            join(random_faults(operator, None), sustained_fault).await.0
        }
    }
}

async fn replace_amid_faults(operator: &Operator) -> bool {
    let (cluster, faults) = (&operator.cluster, random_faults(operator, None));
    let replacements = async {
        loop {
            sleep(chance::millis(0..400)).await;
            cluster.replace_anchor(chance::pick(&cluster.all(Host::Anchor)));
        }
    };
    tokio::select! {
        biased;
        has_lost_disk = faults => has_lost_disk,
        never = replacements => never,
    }
}

/// Returns whether a disk was lost.
async fn random_faults(operator: &Operator, only: Option<Fault>) -> bool {
    operator.cluster.history().has_random_faults = true;
    operator.cluster.history().has_slow_bases = chance::one_in(3);
    let length = chance::millis(2_000..if only.is_some() { 6_000 } else { 12_000 });
    let random_faults =
        tokio::spawn(Nemesis::new(operator.cluster.clone()).random_faults(now() + length, only));
    let gap_ms = if only.is_some() { 200 } else { chance::pick(&[400, 2_000, 10_000]) };
    timeout(length, issue_random_commands(operator, gap_ms, only.is_none())).await;
    let has_lost_disk = random_faults.await.expect("it does not panic");
    operator.cluster.history().has_random_faults = false;
    operator.cluster.history().has_slow_bases = false;
    has_lost_disk
}

async fn sustained_fault(operator: &Operator, fault: Fault) {
    tally("sustained faults");
    let begins_in = chance::millis(0..4_000);
    let sustained_fault = async {
        sleep(begins_in).await;
        Nemesis::new(operator.cluster.clone()).sustained_fault(fault, SUSTAINED_LASTS).await;
    };
    // A program that is stopped before its failover has no executor left to close its users.
    let replace_one = async {
        sleep(begins_in + chance::millis(0..chance::pick(&[200, 4_000]))).await;
        if chance::one_in(2) {
            operator.tasks.spawn(operator.clone().replace_one());
        }
    };
    tokio::select! {
        biased;
        () = sustained_fault => {}
        _ = join(issue_random_commands(operator, 20_000, false), replace_one) => {}
    }
}

pub async fn migrate_all(operator: &Operator, to: Host) {
    let migrate = |(name, _)| {
        let migrate = Migrate { to: Some(to.to_string()), from_epoch: None };
        operator.attempt(Command::Migrate(name, migrate))
    };
    join_all(operator.programs().into_iter().map(migrate)).await;
}

async fn move_out_of_reach(operator: &Operator) {
    await_health(operator).await;
    let (anchor, executors) = (Host::Anchor(0), operator.cluster.all(Host::Executor));
    migrate_all(operator, executors[0]).await;
    sleep(chance::millis(1_000..3_000)).await;
    let (nemesis, until) = (Nemesis::new(operator.cluster.clone()), now() + SUSTAINED_LASTS);
    // Once the links have timed out, small packets may pass again. It then accepts links that never work.
    let blocked_for = chance::pick(&[SUSTAINED_LASTS, LINK_SILENCE_MAX + 2 * KEEPALIVE]);
    for &executor in &executors[1..] {
        nemesis.block(anchor, executor, [true, true], blocked_for);
        net::limit_packets(anchor, executor, 600, until);
        operator.cluster.history().impairments.add(anchor, Impairment::CutOffFrom(executor), until);
    }
    migrate_all(operator, executors[1]).await;
    tally_returns(operator, executors[1], until).await;
}

/// Notes whether programs are on `stranded`, and whether they have left it just before `until`.
async fn tally_returns(operator: &Operator, stranded: Host, until: Duration) {
    let is_there = async |name: &str| {
        let inspect = async |leader: Handle| Ok(leader.inspect(name).await?.program.executor);
        operator.retry("inspect a program", inspect).await.map(|it| it == stranded.to_string())
    };
    let mut names = Vec::new();
    for (name, _) in operator.programs() {
        names.extend((is_there(&name).await == Some(true)).then_some(name));
    }
    sleep((until - KEEPALIVE).saturating_sub(now())).await;
    for name in names {
        if is_there(&name).await == Some(false) {
            tally("programs brought back within reach");
        }
    }
    sleep(until.saturating_sub(now())).await;
}

async fn go_unheard_with_bad_links(operator: &Operator) {
    await_health(operator).await;
    let (anchor, executors) = (Host::Anchor(0), operator.cluster.all(Host::Executor));
    migrate_all(operator, executors[1]).await;
    sleep(chance::millis(1_000..3_000)).await;
    let (nemesis, until) = (Nemesis::new(operator.cluster.clone()), now() + SUSTAINED_LASTS);
    for controller in operator.cluster.all(Host::Controller) {
        nemesis.block(anchor, controller, [true, false], SUSTAINED_LASTS);
    }
    for &executor in &executors[1..] {
        nemesis.block(anchor, executor, [true, true], LINK_SILENCE_MAX + 2 * KEEPALIVE);
        net::limit_packets(anchor, executor, 600, until);
        operator.cluster.history().impairments.add(anchor, Impairment::CutOffFrom(executor), until);
    }
    tally_returns(operator, executors[1], until).await;
}

async fn move_to_unknown_executor(operator: &Operator) {
    // Longer than an eviction takes, even in doubt.
    let down_for = EVICT_IN_DOUBT_AFTER + LAG_MAX;
    await_health(operator).await;
    let (anchor, executors) = (Host::Anchor(0), operator.cluster.all(Host::Executor));
    migrate_all(operator, executors[0]).await;
    let mut nemesis = Nemesis::new(operator.cluster.clone());
    executors[1..].iter().for_each(|&executor| nemesis.inject(Fault::Kill, executor, down_for));
    sleep(down_for - KEEPALIVE).await;
    let until = now() + SUSTAINED_LASTS;
    for &host in operator.cluster.all(Host::Controller).iter().chain(&executors[1..]) {
        nemesis.block(anchor, host, [true, true], SUSTAINED_LASTS);
    }
    sleep(chance::millis(2_000..4_000)).await;
    migrate_all(operator, executors[1]).await;
    tally_returns(operator, executors[1], until).await;
}

async fn leave_one_good_relay(operator: &Operator, is_owner_cut_off: bool) {
    await_health(operator).await;
    let (cluster, anchor) = (&operator.cluster, Host::Anchor(0));
    let (executors, controllers) = (cluster.all(Host::Executor), cluster.all(Host::Controller));
    let (known, unknown) = executors.split_at(MANY_RELAYS.into());
    let mut nemesis = Nemesis::new(cluster.clone());
    let (down_for, settling) = (EVICT_IN_DOUBT_AFTER + LAG_MAX, 2 * LAG_MAX);
    let back_at = now() + down_for + settling;
    unknown.iter().for_each(|&it| nemesis.inject(Fault::Kill, it, down_for + settling));
    sleep(down_for).await;
    // The good one dials again, since the newest link has the last turn.
    nemesis.block(anchor, known[0], [true, true], LINK_SILENCE_MAX + 2 * KEEPALIVE);
    sleep(settling - 4 * KEEPALIVE).await;
    migrate_all(operator, known[usize::from(is_owner_cut_off)]).await;
    sleep((back_at - KEEPALIVE).saturating_sub(now())).await;
    let until = now() + SUSTAINED_WITH_RANDOM_LASTS;
    for &host in controllers.iter().chain(unknown) {
        nemesis.block(anchor, host, [true, true], until - now());
    }
    sleep(chance::millis(3_000..5_000)).await;
    // Without the journal, they cannot learn that they have been evicted, and so keep their links.
    let lost = [controllers, cluster.all(Host::Bookie), vec![Host::Metadata, Host::Store]].concat();
    for &executor in &known[1..] {
        lost.iter().for_each(|&host| nemesis.block(executor, host, [true, true], until - now()));
    }
    migrate_all(operator, unknown[0]).await;
    tally_returns(operator, unknown[0], until).await;
}

async fn recover(operator: &Operator, has_lost_disk: bool) {
    tracing::warn!("FAULTS OVER");
    operator.faults_over.cancel();
    operator.tasks.close();
    operator.tasks.wait().await;
    long_sleeps::await_alarms(operator).await;
    visit_all(operator).await;
    await_health(operator).await;
    let keeps_history = operator.cluster.history().keeping != Keeping::Nothing;
    if chance::one_in(if has_lost_disk {
        2
    } else if keeps_history {
        4
    } else {
        20
    }) {
        // In a long lull, programs give up their fallbacks and logs are trimmed behind them.
        sleep(REPAIRED_WITHIN + chance::millis(0..if has_lost_disk { 1 } else { 35_000 })).await;
        await_health(operator).await;
        await_whole_store(operator).await;
        retire_keys(operator).await;
        tally("redundancy tests");
        Nemesis::new(operator.cluster.clone()).test_redundancy().await;
        visit_all(operator).await;
    } else if operator.cluster.objects.has_damage() && chance::one_in(2) {
        await_whole_store(operator).await;
    }
    traces::judge(operator).await;
    let programs = operator.programs();
    join_all(programs.iter().map(|(name, user)| operator.remove(name, user.program))).await;
    // Waiting for the slowest housekeeping costs more than all the rest of a seed.
    if chance::one_in(if keeps_history { 4 } else { 10 }) {
        await_reclamation(operator).await;
    }
}

/// Every node must be back, and the controller must have nothing to complain of but programs that
/// have ended badly, each of which the history has judged.
pub async fn await_health(operator: &Operator) {
    let nodes = [Host::Executor, Host::Anchor].map(|role| operator.cluster.all(role).len());
    let check =
        async |leader: Handle| match without_damaged_histories(operator, leader.status().await?) {
            it if it.is_settled() && [it.executors_up, it.anchors_up] == nodes => Ok(()),
            status => Err(RefusalKind::Pending.because(format!("{status:?}"))),
        };
    operator.retry("see a healthy cluster", check).await;
}

/// Only the store has a history, or a way back that has been read there, and `status` reports their loss for a day.
/// It is excused only for a program whose objects a fault has damaged, or for a fork while there is such a one.
fn without_damaged_histories(operator: &Operator, mut status: StatusView) -> StatusView {
    let Some(lost) = status.problem_details.iter().find(|it| it.kind == ProblemKind::History)
    else {
        return status;
    };
    let is_damaged = |program| operator.cluster.history().subject(program).is_damaged;
    let programs = operator.programs();
    let is_named = |name: &str| lost.text.split([' ', ',']).any(|word| word == name);
    let mut named = programs.iter().filter(|(name, _)| name.starts_with('p') && is_named(name));
    if programs.iter().any(|it| is_damaged(it.1.program))
        && named.all(|it| is_damaged(it.1.program))
    {
        tally("histories lost to damage");
        status.problems.retain(|it| *it != lost.text);
    }
    status
}

/// The store must come to have a good copy of all that is named, even if no program reads it.
async fn await_whole_store(operator: &Operator) {
    let began = now();
    loop {
        let mut named = vec![BUILD.hash.key()];
        for (name, user) in operator.programs() {
            let history = async |leader: Handle| Ok(leader.inspect(&name).await?.history);
            let history = operator.retry("inspect a program", history).await;
            named.extend(history.layers().map(|layer| layer.key(user.program)));
        }
        let Some(key) = named.iter().find(|key| !operator.cluster.objects.is_sound(key)) else {
            return tally("stores found whole");
        };
        if now() > began + SCRUBBED_WITHIN {
            violate(format!("lost redundancy: the store has no good copy of `{key}`"));
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// An old key is needed until the scrub has come round, and the logs have been trimmed.
async fn retire_keys(operator: &Operator) {
    let began = now();
    loop {
        operator.retire_keys().await;
        let ring = operator.retry("list the keys", async |leader| leader.keys().await).await;
        let retired = 1..ring.keys.first().map_or(0, |key| key.id.0);
        if ring.keys.len() <= 1 || !retired.is_empty() {
            return retired.for_each(|_| tally("keys retired"));
        }
        if now() > began + 2 * SCRUBBED_WITHIN {
            // Nothing writes an ended program again, or a module that no cache has.
            let (programs, mut history) = (operator.programs(), operator.cluster.history());
            let mut subjects = programs.iter().map(|(_, user)| user.program);
            if !subjects.any(|it| history.subject(it).may_have_ended())
                && !history.has_executor_without_cache
            {
                violate(format!("leak: no old key can be retired: {:?}", ring.keys));
            }
            return;
        }
        sleep(Duration::from_secs(10)).await;
    }
}

async fn open(operator: Operator) {
    operator.deploy().await;
    if chance::one_in(3) {
        operator.tasks.spawn(operator.clone().rotate_keys());
    }
    join_all((0..chance::within(1..4)).map(|index| operator.clone().start(format!("p{index}"))))
        .await;
}

async fn issue_random_commands(operator: &Operator, gap_ms: u64, may_drain: bool) {
    loop {
        sleep(chance::millis(0..gap_ms)).await;
        operator.tasks.spawn(operator.clone().issue_random_command(may_drain));
    }
}

/// Every program that has not ended must answer through every anchor.
async fn visit_all(operator: &Operator) {
    let anchors = operator.cluster.all(Host::Anchor);

    let (began, programs) = (now(), operator.programs());
    let pairs = programs.iter().flat_map(|(_, user)| anchors.iter().map(move |it| (user, *it)));
    let visits = pairs.map(|(user, anchor)| async move {
        while !user.probe(anchor).await {
            if now() > began + STALL_MAX {
                violate(format!("stall: program {} cannot be reached at {anchor}", user.program));
            }
            sleep(Duration::from_millis(200)).await;
        }
    });
    join_all(visits.collect::<Vec<_>>()).await;
}

async fn await_reclamation(operator: &Operator) {
    let began = now();
    while let Err(leaked) = check_reclaimed(operator).await {
        if now() > began + RECLAIMED_WITHIN {
            violate(format!("leak: {leaked}"));
        }
        sleep(Duration::from_secs(1)).await;
    }
    tally("storage reclaimed");
}

async fn check_reclaimed(operator: &Operator) -> Result<(), String> {
    let cluster = &operator.cluster;
    let records = ["programs", "specs", "points", "damage"]
        .into_iter()
        .flat_map(|dir| cluster.metadata.keys(dir));
    if let Some(key) =
        records.chain(cluster.metadata.failovers()).chain(cluster.objects.keys("programs")).next()
    {
        return Err(format!("`{key}` outlives its program"));
    }
    if cluster.anchors_records() > 0 {
        return Err("an anchor's record outlives its program".into());
    }
    let nodes = operator.retry("list nodes", async |leader| leader.nodes().await).await;
    let living =
        nodes.iter().filter(|it| it.role == NodeRole::Executor && it.state != NodeState::Down);
    let logs: Vec<_> = living.filter_map(|executor| Some(executor.boot?.to_string())).collect();
    let is_dead = |text: &&String| !logs.iter().any(|log| text.contains(log));
    let ledgers = cluster.catalog.ledgers();
    let chains = cluster.metadata.keys("logs");
    if let Some(leaked) = chains.iter().chain(&ledgers).find(is_dead) {
        return Err(format!("{leaked:?} outlives its executor"));
    }
    if ledgers.len() > LEDGERS_PER_LOG_MAX * logs.len() {
        return Err(format!("{} idle logs have {} ledgers", logs.len(), ledgers.len()));
    }
    Ok(())
}
