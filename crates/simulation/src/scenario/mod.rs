//! One seed's run: start programs and users, inject faults, check recovery, and remove everything.

mod injection;
mod kinds;
mod out_of_reach;
mod recovery;

use futures::future::join_all;

use self::injection::inject;
pub use self::kinds::Scenario;
pub use self::out_of_reach::migrate_all;
pub use self::recovery::await_health;
use self::recovery::recover;
use crate::cluster::{Cluster, Lulls};
use crate::faults::Fault;
use crate::last_copies::Risk;
use crate::operator::Operator;
use crate::peers::server;
use crate::traces::{self, Keeping};
use crate::trials::Trial;
use crate::world::{chance, now, sleep};
use crate::{long_sleeps, overload};

const WHILE_RESUMING: [Scenario; 4] =
    [Scenario::Random, Scenario::RandomOf(Fault::Kill), Scenario::Replacements, Scenario::Changes];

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
    if scenario == Scenario::FullMemory {
        return crate::full_memory::play(&operator).await;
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

async fn open(operator: Operator) {
    operator.deploy().await;
    if chance::one_in(3) {
        operator.tasks.spawn(operator.clone().rotate_keys());
    }
    join_all((0..chance::within(1..4)).map(|index| operator.clone().start(format!("p{index}"))))
        .await;
}
