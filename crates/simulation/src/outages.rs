//! Any of the controllers as a whole, the metadata and the store are out for long, and nothing else goes wrong.

use std::time::Duration;

use driftwood_controller::Command;
use driftwood_controller::view::Migrate;

use crate::faults::Fault;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::scenario::await_health;
use crate::world::{Host, chance, now, sleep, tally, timeout};

/// Longer than a stall may last, and than it takes to declare an anchor dead.
const OUTAGE: Duration = Duration::from_secs(50);
const LAST_LOOK: Duration = Duration::from_secs(5);

pub async fn play(operator: &Operator) {
    await_health(operator).await;
    tokio::select! {
        biased;
        () = take_out(operator) => {}
        () = keep_moving(operator, chance::pick(&[1_000, 20_000])) => {}
    }
}

/// A move that is asked for during the outage must not cost a program its executor.
async fn keep_moving(operator: &Operator, gap_ms: u64) {
    while let Some((name, _)) = operator.any_program() {
        sleep(chance::millis(0..gap_ms)).await;
        operator.attempt(Command::Migrate(name, Migrate::default())).await;
    }
}

async fn take_out(operator: &Operator) {
    sleep(chance::millis(0..6_000)).await;
    let (cluster, parts) = (&operator.cluster, chance::within(1..8_u8));
    let mut nemesis = Nemesis::new(cluster.clone());
    if parts & 1 != 0 {
        let fault = chance::pick(&[Fault::Kill, Fault::PowerCut, Fault::Pause]);
        cluster.all(Host::Controller).into_iter().for_each(|it| nemesis.inject(fault, it, OUTAGE));
    }
    for (bit, store) in [(2, Host::Metadata), (4, Host::Store)] {
        if parts & bit != 0 {
            tracing::warn!("FAULT Outage of {store} for {OUTAGE:.3?}");
            nemesis.silence(store, now() + OUTAGE);
        }
    }
    sleep(OUTAGE - LAST_LOOK).await;
    if let Some((_, user)) = operator.any_program()
        && timeout(LAST_LOOK, user.is_served(Host::Anchor(0))).await == Some(true)
    {
        tally("new users served late in an outage");
    }
    sleep(LAST_LOOK).await;
}
