//! What must hold once the faults are over: all are reached, the store is whole, and nothing outlives its program.

use std::time::Duration;

use driftwood_controller::Handle;
use driftwood_controller::view::{
    NodeRole, NodeState, Problem, ProblemKind, RefusalKind, StatusView,
};
use driftwood_protocol::past::Segment;
use driftwood_protocol::{Epoch, ProgramId};
use futures::future::join_all;

use crate::guest::BUILD;
use crate::history::STALL_MAX;
use crate::long_sleeps;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::traces::{self, Keeping};
use crate::world::{Host, chance, now, sleep, tally, violate};

/// Two rounds of the controller's housekeeping.
const REPAIRED_WITHIN: Duration = Duration::from_secs(11);
/// A pass of the scrub, and time to repair what it finds.
const SCRUBBED_WITHIN: Duration = Duration::from_secs(90);
/// Outlasts the controller's slowest round of housekeeping.
const RECLAIMED_WITHIN: Duration = Duration::from_secs(400);
/// The one being written, a spare, and those that are too recent for the watermarks to have passed.
const LEDGERS_PER_LOG_MAX: usize = 8;

pub(super) async fn recover(operator: &Operator, has_lost_disk: bool) {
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

/// `status` reports for a day what kept points have lost. That is excused only if each such object is.
fn without_damaged_histories(operator: &Operator, mut status: StatusView) -> StatusView {
    let is_loss = |it: &&Problem| it.kind == ProblemKind::History && it.text.contains("has lost");
    let Some(problem) = status.problem_details.iter().find(is_loss) else { return status };
    let losses = operator.cluster.losses();
    let is_named = |name: &str| problem.text.split([' ', ',']).any(|word| word == name);
    let mut named = operator.programs().into_iter().filter(|it| is_named(&it.0));
    // The leader may know of a loss that it has yet to save.
    if !losses.is_empty() && named.all(|it| losses.iter().any(|loss| loss.0 == it.1.program)) {
        for (program, key) in losses.iter().filter(|it| !may_be_lost(operator, it.0, &it.1)) {
            violate(format!("lost past: no fault explains why program {program} lacks `{key}`"));
        }
        tally("histories lost to damage");
        status.problems.retain(|it| *it != problem.text);
    }
    status
}

/// A fault must have damaged that very object. Only the store has a history, but executors keep the checkpoint of
/// a way back until that has been read in the store, after its upgrade and once it is no longer the refuge.
fn may_be_lost(operator: &Operator, program: ProgramId, key: &str) -> bool {
    let Some(read_at) = operator.cluster.objects.read_before_damage(key) else { return false };
    let mut history = operator.cluster.history();
    let own_epoch = key.strip_prefix(&format!("{}layer-", program.prefix()));
    let own_epoch = own_epoch.and_then(|it| it.split('-').next()?.parse().ok()).map(Epoch);
    let has_made_it_a_way_back =
        |(epoch, at): &(Epoch, Duration)| Some(*epoch) >= own_epoch && *at <= read_at;
    history.keeping != Keeping::Nothing
        || Segment::serial_in(key).is_some()
        || history.subject(program).upgrades.iter().any(has_made_it_a_way_back)
            && history.subject(program).damaged_in_refuge.iter().all(|it| it != key)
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
