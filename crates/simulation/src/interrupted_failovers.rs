//! The leader dies as it saves a failover's record, as it writes the programs' own, or as it deletes the first.

use std::time::Duration;

use driftwood_controller::Handle;

use crate::operator::Operator;
use crate::scenario::await_health;
use crate::world::moments::{self, Moment};
use crate::world::{Host, chance, now, sleep, tally, timeout};

const STEPS: [&[Moment]; 3] = [
    &[Moment::ChangesFailover],
    &[Moment::ChangesFailover, Moment::SavesProgram],
    &[Moment::ChangesFailover, Moment::ChangesFailover],
];
const STEP_MAX: Duration = Duration::from_secs(3);

/// Returns whether a disk was lost, which none is.
pub async fn play(operator: &Operator) -> bool {
    let cluster = &operator.cluster;
    for step in STEPS {
        await_health(operator).await;
        let Some((name, _)) = operator.programs().into_iter().next() else { break };
        let inspect = async |leader: Handle| leader.inspect(&name).await;
        let owner = operator.retry("inspect a program", inspect).await.program.executor;
        let mut executors = cluster.all(Host::Executor).into_iter();
        let Some(owner) = executors.find(|it| Some(it.to_string()) == owner) else { break };
        cluster.cut_power(owner, now() + chance::millis(1_000..4_000));

        let mut leader = None;
        for moment in step {
            leader = timeout(STEP_MAX, moments::next(*moment)).await.flatten();
        }
        let Some(leader) = leader else { continue };
        // The commit may or may not have left by then.
        sleep(chance::millis(0..4)).await;
        cluster.cut_power(leader, now() + chance::millis(500..3_000));
        sleep(Duration::from_millis(100)).await;
        if !cluster.metadata.failovers().is_empty() {
            tally("failovers' records left to the next leader");
        }
        sleep(Duration::from_secs(4)).await;
    }
    false
}
