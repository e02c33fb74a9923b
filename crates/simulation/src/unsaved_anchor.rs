//! An anchor joins a leader that cannot save that, and it does not reach the next leader.

use std::time::Duration;

use crate::faults::Fault;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::scenario::await_health;
use crate::world::{Host, now, sleep};

const ANCHOR: Host = Host::Anchor(0);
const RESTART: Duration = Duration::from_millis(100);
const JOINED_WITHIN: Duration = Duration::from_millis(500);
const OUTAGE: Duration = Duration::from_secs(8);
const CUT: Duration = Duration::from_secs(55);

pub async fn play(operator: &Operator) {
    await_health(operator).await;
    let mut nemesis = Nemesis::new(operator.cluster.clone());
    nemesis.silence(Host::Metadata, now() + OUTAGE);
    // A commit that is already on its way would land after the outage.
    sleep(JOINED_WITHIN).await;
    nemesis.inject(Fault::Kill, ANCHOR, RESTART);
    sleep(JOINED_WITHIN).await;
    for controller in operator.cluster.all(Host::Controller) {
        nemesis.inject(Fault::Kill, controller, RESTART);
        nemesis.block(ANCHOR, controller, [true, true], CUT);
    }
    sleep(CUT).await;
}
