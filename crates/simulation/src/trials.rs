//! Trials of the failure detector. Each tallies its `evictions`, and for an executor that does fail,
//! the `ms until eviction`. Virtual time makes these exact, whatever else the machine is doing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_controller::view::{NodeRole, NodeState};
use driftwood_protocol::Boot;
use driftwood_protocol::control::millis;
use driftwood_protocol::timeouts::{LEFTOVERS_EVERY, LOG_SLOW_AFTER};

use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::history::Impairment;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::world::{self, Host, chance, datagrams, net, now, sleep, tally_many};

/// By then a new leader trusts its evidence.
const SETTLED_AFTER: Duration = Duration::from_secs(6);
const TROUBLE_LASTS: Duration = Duration::from_secs(12);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const SAMPLE_LOGS_EVERY: Duration = Duration::from_millis(20);
const LOSS_LASTS: Duration = Duration::from_mins(30);

/// What is done to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// Half an hour of 5 ms round trips and 1% loss, between all its machines.
    PacketLoss {
        /// Whether the network carries UDP at all.
        has_udp: bool,
    },
    /// UDP is blocked from one moment to the next, and later allowed again.
    UdpBlocked,
    /// The leader is paused, too briefly to be deposed.
    PausedLeader,
    /// Every bookie's disk is slow, each to a degree of its own, by up to 3 s for each request.
    SlowJournal,
    /// The same for each piece of a request, so that one log may lag alone for long enough to be evicted. It tallies
    /// the least `ms lagged alone` of those that are.
    StutteringJournal,
    /// Every bookie's disk takes from 0.4 to 3 s for each request.
    CrawlingJournal,
    /// Every bookie is paused.
    PausedJournal,
    /// One executor is paused.
    PausedExecutor {
        /// Whether the network carries UDP at all.
        has_udp: bool,
    },
    /// One executor is cut off from the bookies, and from nothing else.
    CutFromJournal,
    /// The leader reads one list in each tick, and has thousands waiting for so long that every executor adds one.
    LongLists {
        /// Whether one executor is paused after that.
        has_victim: bool,
    },
}

impl Trial {
    pub(crate) async fn run(self, operator: &Operator) {
        if let Self::PacketLoss { has_udp: false } | Self::PausedExecutor { has_udp: false } = self
        {
            datagrams::drop_all(Duration::MAX);
        }
        sleep(SETTLED_AFTER + chance::millis(0..1_000)).await;
        let staggers = matches!(self, Self::LongLists { .. });
        if staggers {
            // Its timers then differ from the others', so it has no silence to share with them.
            let mut nemesis = Nemesis::new(operator.cluster.clone());
            nemesis.inject(Fault::Kill, Host::Executor(0), Duration::from_secs(1));
            sleep(SETTLED_AFTER).await;
        }
        let mut seen = living_executors(operator).await;
        if let Self::LongLists { .. } = self {
            let until = now() + LEFTOVERS_EVERY + TROUBLE_LASTS;
            crate::long_lists::flood(operator.cluster.leaders()[0].0, until);
            sleep(LEFTOVERS_EVERY).await;
        }
        let began = operator.cluster.wall(operator.cluster.leaders()[0].0);
        let until = self.begin(operator);
        let lags = match self {
            Self::StutteringJournal => Some(longest_lags(&operator.cluster, until).await),
            _ => None,
        };
        loop {
            let living = living_executors(operator).await;
            seen.extend(&living);
            if now() > until + SETTLED_AFTER {
                tally_many("evictions", seen.difference(&living).count() as u64);
                break;
            }
            sleep(LOOK_EVERY).await;
        }
        // By the leader's own record: a question to it may wait for several of the kernel's turns.
        let events = operator.retry("list events", async |leader| leader.events(0).await).await;
        if let Some(eviction) =
            events.iter().filter(|it| it.failover.is_some()).nth(staggers.into())
        {
            tally_many("ms until eviction", eviction.at_ms.saturating_sub(millis(began)));
        }
        let evicted = events.iter().filter(|event| event.failover.is_some());
        if let Some(least) = lags.and_then(|lags| evicted.map(|it| lags[&it.subject]).min()) {
            tally_many("ms lagged alone", millis(least));
        }
    }

    /// Returns when it will be over.
    fn begin(self, operator: &Operator) -> Duration {
        let cluster = &operator.cluster;
        let mut nemesis = Nemesis::new(cluster.clone());
        let (victim, bookies) =
            (chance::pick(&cluster.all(Host::Executor)), cluster.all(Host::Bookie));
        let length = if let Self::PacketLoss { .. } = self { LOSS_LASTS } else { TROUBLE_LASTS };
        let until = now() + length;
        match self {
            Self::PacketLoss { .. } => {
                world::allow_time(length);
                net::set_round_trip_ms(5);
                cluster.hosts.iter().for_each(|&host| net::lose_packets(host, 100, until));
            }
            Self::UdpBlocked => datagrams::drop_all(until),
            Self::PausedLeader => {
                nemesis.inject(Fault::Pause, cluster.leaders()[0].0, chance::millis(200..1_200));
            }
            Self::SlowJournal | Self::StutteringJournal | Self::CrawlingJournal => {
                for bookie in bookies {
                    cluster.history().impairments.add(bookie, Impairment::Unreliable, until);
                    match self {
                        Self::SlowJournal => cluster.disk(bookie).slow_each_request(until),
                        Self::StutteringJournal => cluster.disk(bookie).slowness.begin(until),
                        _ => cluster.disk(bookie).slowness.begin_with(400..3_000, until),
                    }
                }
            }
            Self::PausedJournal => {
                let length = chance::millis(500..millis(length));
                bookies.into_iter().for_each(|it| nemesis.inject(Fault::Pause, it, length));
            }
            Self::PausedExecutor { .. } | Self::LongLists { has_victim: true } => {
                nemesis.inject(Fault::Pause, victim, length)
            }
            Self::LongLists { has_victim: false } => {}
            Self::CutFromJournal => {
                bookies.into_iter().for_each(|it| nemesis.block(victim, it, [true, true], length));
                cluster.time_log_wait(victim);
            }
        }
        until
    }
}

async fn living_executors(operator: &Operator) -> BTreeSet<Boot> {
    let nodes = operator.retry("list nodes", async |leader| leader.nodes().await).await;
    let living =
        nodes.iter().filter(|it| it.role == NodeRole::Executor && it.state != NodeState::Down);
    living.filter_map(|it| it.boot).collect()
}

/// The longest that each executor's log waits for one commit from now on. Once it is late, a moment counts by
/// the share of the other logs that are not.
async fn longest_lags(cluster: &Cluster, until: Duration) -> BTreeMap<String, Duration> {
    let hosts = cluster.all(Host::Executor);
    let mut lags = vec![(Duration::ZERO, Duration::ZERO); hosts.len()];
    while now() < until + LOOK_EVERY {
        sleep(SAMPLE_LOGS_EVERY).await;
        let waits = Vec::from_iter(hosts.iter().map(|&host| cluster.log_wait(host)));
        let timely = waits.iter().filter(|&&wait| wait <= LOG_SLOW_AFTER).count();
        let blame = SAMPLE_LOGS_EVERY.mul_f64(timely as f64 / (hosts.len() - 1) as f64);
        for ((lag, longest), wait) in lags.iter_mut().zip(waits) {
            *lag = wait.min(LOG_SLOW_AFTER.max(*lag) + blame);
            *longest = (*longest).max(*lag);
        }
    }
    hosts.iter().zip(lags).map(|(host, (_, longest))| (host.to_string(), longest)).collect()
}
