//! What wakes a sleeper, and what does not.

use driftwood_protocol::control::{Report, Status};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{MINUTE, Rig};

#[tokio::test(start_paused = true)]
async fn a_sleeper_sleeps_through_broken_links() {
    let (mut rig, mut user) = Rig::with_user().await;
    // Some of its output has been acknowledged, and some has not.
    user.say(b'b').await;
    user.read(40_004).await;
    assert_eq!(user.ask(b'a').await, b'a');
    rig.until_status(|status| *status == Status::Sleeping).await;
    // Its route has changed since, which it need not know yet.
    rig.drain_anchors();
    rig.start_anchor().await;

    for _ in 0..3 {
        rig.cables.break_links();
        let stirs = |it: &Report| matches!(it, Report::Status(..) | Report::Checkpointed { .. });
        assert!(timeout(MINUTE, rig.until(stirs)).await.is_err(), "it has woken");
    }
    assert_eq!(user.ask(b'a').await, b'a');
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_whose_effect_has_lost_the_only_anchor_sends_it_through_the_next() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'e').await;
    let _unanswered = rig.server.accept().await.unwrap();
    rig.kill_anchors();
    rig.until_status(|status| *status == Status::Sleeping).await;

    rig.start_anchor().await;
    timeout(MINUTE, rig.server.accept()).await.expect("the effect still waits").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_sleepers_timer_counts_its_time_with_every_owner_and_not_the_time_between_them() {
    let (mut rig, mut user) = Rig::with_user().await;
    let began = Instant::now();
    user.say(b't').await;
    rig.until_status(|status| *status == Status::Sleeping).await;
    for _ in 0..12 {
        rig.during(sleep(4 * MINUTE)).await;
        rig.release().await;
        rig.during(sleep(MINUTE)).await;
        rig.assign();
        let status =
            rig.until(|it| matches!(it, Report::Status(_, it) if *it != Status::Restoring));
        assert!(matches!(status.await, Report::Status(_, Status::Sleeping)), "it has woken");
    }
    rig.during(sleep(9 * MINUTE)).await;
    assert_eq!(rig.program.history.spans().count(), 1, "earlier owners' logs are still needed");

    assert_eq!(rig.during(user.hear()).await, b't');
    assert_eq!(began.elapsed().as_secs() / 60, 60 + 12);
}
