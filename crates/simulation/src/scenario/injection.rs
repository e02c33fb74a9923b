//! Injects a scenario's faults, amid an operator's random commands.

use std::time::Duration;

use futures::future::join;

use super::out_of_reach::{
    go_unheard_with_bad_links, leave_one_good_relay, move_out_of_reach, move_to_unknown_executor,
};
use super::{Scenario, await_health};
use crate::faults::Fault;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::world::{Host, chance, now, sleep, tally, timeout};
use crate::{changes, last_copies, outages, quiet_links, short_links, unsaved_anchor};

pub(super) const SUSTAINED_LASTS: Duration = Duration::from_secs(40);
/// Stalls count from the last random fault, so the sustained one must outlast that by the stall
/// limit.
pub(super) const SUSTAINED_WITH_RANDOM_LASTS: Duration = Duration::from_secs(55);

/// Returns whether a disk was lost.
pub(super) async fn inject(operator: &Operator, scenario: Scenario) -> bool {
    match scenario {
        Scenario::Resuming | Scenario::ResumingAnswers | Scenario::LongSleeps => unreachable!(),
        Scenario::Overload | Scenario::Histories => unreachable!("another has been drawn"),
        Scenario::FullMemory => unreachable!("it has no faults but its own"),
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

async fn issue_random_commands(operator: &Operator, gap_ms: u64, may_drain: bool) {
    loop {
        sleep(chance::millis(0..gap_ms)).await;
        operator.tasks.spawn(operator.clone().issue_random_command(may_drain));
    }
}
