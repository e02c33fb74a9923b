//! A program's holders lose power together, just after the store has stopped answering.

use std::time::Duration;

use driftwood_controller::Handle;

use crate::history::Impairment;
use crate::operator::Operator;
use crate::scenario::await_health;
use crate::world::{Host, chance, net, now, sleep, tally};

/// Longer than a stall may last.
const LOST_FOR: Duration = Duration::from_secs(40);

pub async fn play(operator: &Operator) {
    sleep(chance::millis(0..5_000)).await;
    await_health(operator).await;
    let Some((name, _)) = operator.programs().into_iter().next() else { return };
    let inspect =
        || operator.retry("inspect a program", async |leader: Handle| leader.inspect(&name).await);
    let (cluster, before) = (&operator.cluster, inspect().await);
    let Some(owner) = before.program.executor else { return };
    let survivor = (!chance::one_in(4)).then(|| before.standbys[chance::pick(&[0, 1])].clone());

    // Only a program that has lost all three may wait for the store.
    let store_back_at =
        now() + if survivor.is_some() { LOST_FOR } else { chance::millis(0..8_000) };
    net::silence(Host::Store, store_back_at);
    if survivor.is_none() {
        cluster.history().impairments.add(Host::Store, Impairment::Paused, store_back_at);
    }
    let until = now() + LOST_FOR;
    sleep(chance::millis(0..3_000)).await;
    for executor in cluster.all(Host::Executor) {
        let name = executor.to_string();
        if (name == owner || before.standbys.contains(&name)) && Some(name) != survivor {
            cluster.cut_power(executor, until);
        }
    }
    sleep(until - now() - Duration::from_secs(1)).await;
    if inspect().await.program.epoch > before.program.epoch {
        tally(match survivor {
            Some(_) => "programs that went on while the store was out",
            None => "programs that went on with no holder left",
        });
    }
    sleep(until.saturating_sub(now())).await;
}
