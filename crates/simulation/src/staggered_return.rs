//! Every executor is lost, and one is back seconds before the others. Restores take so long that it could not
//! finish them all within a stall, while all executors together can. The leader may die in the middle.

use std::time::Duration;

use futures::future::join_all;

use crate::operator::Operator;
use crate::scenario::await_health;
use crate::world::{Host, chance, now, sleep, tally};

pub const EXECUTORS: u8 = 5;
const PROGRAMS: usize = 24;
/// Of an executor's one core.
const RESTORE_TAKES: Duration = Duration::from_secs(2);
/// By then every program has had a user since its first checkpoint, and so cannot be taken over as a sleeper.
const USED_FOR: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_millis(50);
/// Longer than a stall may last.
const SLOW_FOR: Duration = Duration::from_secs(45);

/// Returns whether a disk was lost.
pub async fn play(operator: &Operator) -> bool {
    join_all((0..PROGRAMS).map(|index| operator.clone().start(format!("crowd{index}")))).await;
    sleep(USED_FOR).await;
    await_health(operator).await;
    let (cluster, first_at) = (&operator.cluster, now() + chance::millis(500..3_000));
    let executors = cluster.all(Host::Executor);
    let first = chance::pick(&executors);
    for &host in &executors {
        let later = if host == first { Duration::ZERO } else { chance::millis(2_000..5_000) };
        cluster.kill(host, first_at + later);
        cluster.workers(host).set_restore_time(RESTORE_TAKES);
    }
    let mut election_at = chance::one_in(2).then(|| first_at + chance::millis(0..6_000));
    while now() < first_at + SLOW_FOR {
        sleep(STEP).await;
        executors.iter().for_each(|it| cluster.workers(*it).work_on_restores(STEP));
        if election_at.take_if(|at| now() >= *at).is_some() {
            let back_at = now() + chance::millis(1_000..3_000);
            cluster.leaders().into_iter().for_each(|(leader, _)| cluster.kill(leader, back_at));
            tally("elections amid restores");
        }
    }
    for workers in executors.iter().map(|it| cluster.workers(*it)) {
        workers.set_restore_time(Duration::ZERO);
        workers.work_on_restores(Duration::MAX);
    }
    false
}
