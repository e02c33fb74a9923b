//! Replicas that are built in rounds while their program runs. The executor builds them from its own chain.

use std::time::Duration;

use driftwood_protocol::control::{Assignment, Occasion, Order, Recovery, Report, Status};
use driftwood_protocol::timeouts::VITALS_EVERY;
use driftwood_protocol::{Position, Span};
use tokio::time::sleep;

use crate::rig::{MINUTE, Rig};

/// Moves a program whose user asks so many `questions` after the replica's only round. Returns how
/// it was recovered.
async fn move_after(questions: usize) -> Recovery {
    let (mut rig, mut user) = Rig::with_user().await;
    // A controller keeps the history as it is while there is a replica.
    let mut frozen = rig.program.clone();
    // A short replay may take no virtual time, but a second span is always reckoned to cost some.
    let spans = &mut frozen.history.latest.spans;
    spans.insert(0, Span { to: Some(spans[0].from), ..spans[0] });
    let durable_past = |rig: &Rig| {
        let mut past: Assignment = frozen.clone();
        past.history.close(Position(0)..rig.vitals.durable, Default::default());
        past
    };
    // The next vitals cover what the user has been told.
    rig.during(sleep(VITALS_EVERY * 3 / 2)).await;
    rig.order(Order::Prepare(durable_past(&rig), Occasion::Move));
    rig.leave_alone();
    rig.until(|it| matches!(it, Report::Prepared(_, Ok(())))).await;

    for _ in 0..questions {
        assert_eq!(rig.during(user.ask(b'a')).await, b'a');
    }
    rig.during(sleep(Duration::from_secs(5))).await;
    rig.release().await;
    rig.during(sleep(Duration::from_secs(1))).await;
    rig.program = durable_past(&rig);
    user.say(b'z').await;
    rig.assign();
    let running = rig.until(|it| matches!(it, Report::Status(_, Status::Running(_)))).await;
    assert_eq!(rig.during(user.hear()).await, b'z');
    let Report::Status(_, Status::Running(recovery)) = running else { unreachable!() };
    recovery
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_far_behind_starts_again_from_the_newest_draft() {
    assert!(move_after(200).await.drafts > 0);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_a_little_behind_keeps_the_memory_that_it_has_loaded() {
    assert_eq!(move_after(1).await.drafts, 0);
}

/// A leader heeds only a newcomer's vitals.
#[tokio::test(start_paused = true)]
async fn an_executor_that_is_told_to_end_as_it_joins_says_so_once_it_is_admitted() {
    let mut rig = Rig::newcomer().await;
    rig.leave.cancel();
    rig.during(sleep(Duration::from_secs(1))).await;
    rig.admitted().until(|it| matches!(it, Report::Leaving)).await;
}

#[tokio::test(start_paused = true)]
async fn an_assignment_does_not_wait_for_a_round_that_began_from_another_checkpoint() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'a').await;
    rig.until(|report| matches!(report, Report::DropFallback(_))).await;
    rig.release().await;
    rig.objects.config_mut(|it| it.wait_get_per_call = 1_000 * MINUTE);
    let mut older = rig.program.clone();
    older.history.latest.checkpoint.layers.iter_mut().for_each(|it| it.serial += 100);
    rig.order(Order::Prepare(older, Occasion::Move));
    rig.until(|report| matches!(report, Report::ReplicaStalled(_))).await;
    user.say(b'z').await;
    rig.assign();
    assert_eq!(rig.during(user.hear()).await, b'z');
}
