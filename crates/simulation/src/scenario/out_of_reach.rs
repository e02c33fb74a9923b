//! Programs are moved to where their users' anchor cannot reach them, and must be brought back.

use std::time::Duration;

use driftwood_controller::view::Migrate;
use driftwood_controller::{Command, Handle};
use driftwood_protocol::timeouts::{EVICT_IN_DOUBT_AFTER, KEEPALIVE, LAG_MAX, LINK_SILENCE_MAX};
use futures::future::join_all;

use super::await_health;
use super::injection::{SUSTAINED_LASTS, SUSTAINED_WITH_RANDOM_LASTS};
use crate::faults::Fault;
use crate::history::Impairment;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::world::{Host, chance, net, now, sleep, tally};

/// So many that an anchor takes longer than a stall may last to ask through each in turn.
pub(super) const MANY_RELAYS: u8 = 39;

pub async fn migrate_all(operator: &Operator, to: Host) {
    let migrate = |(name, _)| {
        let migrate = Migrate { to: Some(to.to_string()), from_epoch: None };
        operator.attempt(Command::Migrate(name, migrate))
    };
    join_all(operator.programs().into_iter().map(migrate)).await;
}

pub(super) async fn move_out_of_reach(operator: &Operator) {
    await_health(operator).await;
    let (anchor, executors) = (Host::Anchor(0), operator.cluster.all(Host::Executor));
    migrate_all(operator, executors[0]).await;
    sleep(chance::millis(1_000..3_000)).await;
    let (nemesis, until) = (Nemesis::new(operator.cluster.clone()), now() + SUSTAINED_LASTS);
    // Once the links have timed out, small packets may pass again. It then accepts links that never work.
    let blocked_for = chance::pick(&[SUSTAINED_LASTS, LINK_SILENCE_MAX + 2 * KEEPALIVE]);
    for &executor in &executors[1..] {
        nemesis.block(anchor, executor, [true, true], blocked_for);
        net::limit_packets(anchor, executor, 600, until);
        operator.cluster.history().impairments.add(anchor, Impairment::CutOffFrom(executor), until);
    }
    migrate_all(operator, executors[1]).await;
    tally_returns(operator, executors[1], until).await;
}

/// Notes whether programs are on `stranded`, and whether they have left it just before `until`.
async fn tally_returns(operator: &Operator, stranded: Host, until: Duration) {
    let is_there = async |name: &str| {
        let inspect = async |leader: Handle| Ok(leader.inspect(name).await?.program.executor);
        operator.retry("inspect a program", inspect).await.map(|it| it == stranded.to_string())
    };
    let mut names = Vec::new();
    for (name, _) in operator.programs() {
        names.extend((is_there(&name).await == Some(true)).then_some(name));
    }
    sleep((until - KEEPALIVE).saturating_sub(now())).await;
    for name in names {
        if is_there(&name).await == Some(false) {
            tally("programs brought back within reach");
        }
    }
    sleep(until.saturating_sub(now())).await;
}

pub(super) async fn go_unheard_with_bad_links(operator: &Operator) {
    await_health(operator).await;
    let (anchor, executors) = (Host::Anchor(0), operator.cluster.all(Host::Executor));
    migrate_all(operator, executors[1]).await;
    sleep(chance::millis(1_000..3_000)).await;
    let (nemesis, until) = (Nemesis::new(operator.cluster.clone()), now() + SUSTAINED_LASTS);
    for controller in operator.cluster.all(Host::Controller) {
        nemesis.block(anchor, controller, [true, false], SUSTAINED_LASTS);
    }
    for &executor in &executors[1..] {
        nemesis.block(anchor, executor, [true, true], LINK_SILENCE_MAX + 2 * KEEPALIVE);
        net::limit_packets(anchor, executor, 600, until);
        operator.cluster.history().impairments.add(anchor, Impairment::CutOffFrom(executor), until);
    }
    tally_returns(operator, executors[1], until).await;
}

pub(super) async fn move_to_unknown_executor(operator: &Operator) {
    // Longer than an eviction takes, even in doubt.
    let down_for = EVICT_IN_DOUBT_AFTER + LAG_MAX;
    await_health(operator).await;
    let (anchor, executors) = (Host::Anchor(0), operator.cluster.all(Host::Executor));
    migrate_all(operator, executors[0]).await;
    let mut nemesis = Nemesis::new(operator.cluster.clone());
    executors[1..].iter().for_each(|&executor| nemesis.inject(Fault::Kill, executor, down_for));
    sleep(down_for - KEEPALIVE).await;
    let until = now() + SUSTAINED_LASTS;
    for &host in operator.cluster.all(Host::Controller).iter().chain(&executors[1..]) {
        nemesis.block(anchor, host, [true, true], SUSTAINED_LASTS);
    }
    sleep(chance::millis(2_000..4_000)).await;
    migrate_all(operator, executors[1]).await;
    tally_returns(operator, executors[1], until).await;
}

pub(super) async fn leave_one_good_relay(operator: &Operator, is_owner_cut_off: bool) {
    await_health(operator).await;
    let (cluster, anchor) = (&operator.cluster, Host::Anchor(0));
    let (executors, controllers) = (cluster.all(Host::Executor), cluster.all(Host::Controller));
    let (known, unknown) = executors.split_at(MANY_RELAYS.into());
    let mut nemesis = Nemesis::new(cluster.clone());
    let (down_for, settling) = (EVICT_IN_DOUBT_AFTER + LAG_MAX, 2 * LAG_MAX);
    let back_at = now() + down_for + settling;
    unknown.iter().for_each(|&it| nemesis.inject(Fault::Kill, it, down_for + settling));
    sleep(down_for).await;
    // The good one dials again, since the newest link has the last turn.
    nemesis.block(anchor, known[0], [true, true], LINK_SILENCE_MAX + 2 * KEEPALIVE);
    sleep(settling - 4 * KEEPALIVE).await;
    migrate_all(operator, known[usize::from(is_owner_cut_off)]).await;
    sleep((back_at - KEEPALIVE).saturating_sub(now())).await;
    let until = now() + SUSTAINED_WITH_RANDOM_LASTS;
    for &host in controllers.iter().chain(unknown) {
        nemesis.block(anchor, host, [true, true], until - now());
    }
    sleep(chance::millis(3_000..5_000)).await;
    // Without the journal, they cannot learn that they have been evicted, and so keep their links.
    let lost = [controllers, cluster.all(Host::Bookie), vec![Host::Metadata, Host::Store]].concat();
    for &executor in &known[1..] {
        lost.iter().for_each(|&host| nemesis.block(executor, host, [true, true], until - now()));
    }
    migrate_all(operator, unknown[0]).await;
    tally_returns(operator, unknown[0], until).await;
}
