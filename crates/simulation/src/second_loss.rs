//! A program loses one or both of its standbys, and then its owner while the new ones still lack its base.

use std::time::Duration;

use driftwood_controller::Handle;
use driftwood_controller::view::Inspection;

use crate::history::Impairment;
use crate::operator::Operator;
use crate::scenario::await_health;
use crate::world::{Host, chance, net, now, sleep, tally, timeout};

/// Longer than a stall may last.
const LOST_FOR: Duration = Duration::from_secs(40);
/// For each state that the scenario needs. A seed may never get there, as when its program exits.
const WAIT_MAX: Duration = Duration::from_secs(15);

/// Returns whether a disk was lost, which none is.
pub async fn play(operator: &Operator) -> bool {
    lose_twice(operator).await;
    operator.cluster.history().has_slow_bases = false;
    false
}

async fn lose_twice(operator: &Operator) -> Option<()> {
    await_health(operator).await;
    let (cluster, (name, _)) = (&operator.cluster, operator.any_program()?);
    let lose = |names: &[String]| {
        let executors = cluster.all(Host::Executor).into_iter();
        let lost = executors.filter(|it| names.contains(&it.to_string()));
        lost.for_each(|it| cluster.cut_power(it, now() + LOST_FOR));
    };
    let is_protected = |it: &Inspection| {
        it.ready_standbys.len() == 2 && !it.history.latest.checkpoint.layers.is_empty()
    };
    let before = until(operator, &name, is_protected).await?;
    cluster.history().has_slow_bases = true;
    lose(&before.standbys[chance::pick(&[0, 0, 1])..]);
    let is_seeding = |it: &Inspection| {
        it.usable_standbys.len() > it.ready_standbys.len() && it.program.executor.is_some()
    };
    let seeding = until(operator, &name, is_seeding).await?;
    tally("second losses during seeding");

    // Only a program with no whole standby left may wait for the store.
    let (has_copy, is_store_out) = (!seeding.ready_standbys.is_empty(), chance::one_in(2));
    if is_store_out {
        let back_at = now() + if has_copy { LOST_FOR } else { chance::millis(0..8_000) };
        net::silence(Host::Store, back_at);
        if !has_copy {
            cluster.history().impairments.add(Host::Store, Impairment::Paused, back_at);
        }
    }
    lose(seeding.program.executor.as_slice());
    let end = now() + LOST_FOR;
    let has_gone_on =
        |it: &Inspection| it.program.epoch > seeding.program.epoch && it.recovery.is_some();
    if let Some(after) = until(operator, &name, has_gone_on).await {
        let heir = after.program.executor.unwrap_or_default();
        let had_base = seeding.ready_standbys.contains(&heir);
        match (had_base, is_store_out) {
            (true, true) => tally("whole standbys that took over while the store was out"),
            (false, true) => tally("standbys with no base that took over after the store's outage"),
            (false, false) if after.recovery.is_some_and(|it| it.drafts > 0) => {
                tally("standbys with no base that took over from their drafts");
            }
            _ => {}
        }
    }
    sleep(end.saturating_sub(now())).await;
    Some(())
}

async fn until(
    operator: &Operator,
    name: &str,
    is_so: impl Fn(&Inspection) -> bool,
) -> Option<Inspection> {
    let wait = async {
        loop {
            let inspect = async |leader: Handle| leader.inspect(name).await;
            let program = operator.retry("inspect a program", inspect).await;
            if is_so(&program) {
                return program;
            }
            sleep(chance::millis(10..200)).await;
        }
    };
    timeout(WAIT_MAX, wait).await
}
