//! Large packets are lost between one anchor and all executors, most of which have nothing large to say there.
//!
//! Programs are moved on before effects would leave that anchor. If each new owner had to find the fault for itself,
//! its wait would begin again.

use std::time::Duration;

use driftwood_controller::Handle;

use crate::history::Impairment;
use crate::operator::Operator;
use crate::scenario::{await_health, migrate_all};
use crate::world::{Host, chance, net, now, sleep, violate};

const ANCHOR: Host = Host::Anchor(0);
/// Pings pass, and requests do not.
const PACKET_BYTES_MAX: usize = 100;
const STAY: Duration = Duration::from_secs(12);
const STAYS: u32 = 4;

pub async fn play(operator: &Operator) {
    await_health(operator).await;
    let executors = operator.cluster.all(Host::Executor);
    migrate_all(operator, executors[0]).await;
    sleep(chance::millis(0..4_000)).await;
    let (until, is_outbound) = (now() + STAYS * STAY, chance::one_in(2));
    for &executor in &executors {
        let (from, to) = if is_outbound { (ANCHOR, executor) } else { (executor, ANCHOR) };
        net::limit_packets(from, to, PACKET_BYTES_MAX, until);
        operator.cluster.history().impairments.add(ANCHOR, Impairment::CutOffFrom(executor), until);
    }
    for (_, &executor) in (1..STAYS).zip(&executors[1..]) {
        sleep(STAY).await;
        if !misses_an_anchor(operator, executor).await {
            violate(format!("stall: {executor} trusts a link that loses large packets"));
        }
        migrate_all(operator, executor).await;
    }
    sleep(until.saturating_sub(now())).await;
}

async fn misses_an_anchor(operator: &Operator, executor: Host) -> bool {
    let nodes = operator.retry("list nodes", async |leader: Handle| leader.nodes().await).await;
    let node = nodes.iter().find(|it| it.name == executor.to_string());
    node.and_then(|it| it.vitals.as_ref()).is_some_and(|it| !it.unreachable.is_empty())
}
