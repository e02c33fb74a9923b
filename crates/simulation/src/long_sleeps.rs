//! What is watched in seeds whose users stay away for long enough that programs are left to the store.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_controller::view::ProgramState;

use crate::guest::NAP;
use crate::history::STALL_MAX;
use crate::operator::Operator;
use crate::world::{now, sleep, tally, timeout, violate};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Counts long sleeps, in which a program must name nothing but one checkpoint.
pub async fn watch(operator: Operator) {
    let mut seen = BTreeSet::new();
    while !operator.faults_over.is_cancelled() {
        sleep(LOOK_EVERY).await;
        let Some((_, leader)) = operator.cluster.leaders().pop() else { continue };
        for (name, _) in operator.programs() {
            let Some(Ok(it)) = timeout(LOOK_EVERY, leader.inspect(&name)).await else { break };
            let is_away =
                it.program.state == ProgramState::Sleeping && it.program.executor.is_none();
            if is_away && seen.insert((it.program.id, it.program.epoch)) {
                tally("long sleeps");
                if it.history.spans().next().is_some() || it.history.fallback.is_some() {
                    violate(format!("leak: the long sleeper {name} names {:?}", it.history));
                }
            }
        }
    }
}

/// Call it once the faults are over, and before any user could wake a program in its timer's place.
pub async fn await_alarms(operator: &Operator) {
    let deadline = now() + NAP + STALL_MAX;
    loop {
        let Some(program) = operator.cluster.history().silent_alarm() else { return };
        if now() > deadline {
            return violate(format!("lost timer: the alarm of program {program} has not rung"));
        }
        sleep(LOOK_EVERY).await;
    }
}
