//! What wakes a sleeper, and what does not.

use std::sync::Arc;

use driftwood_protocol::control::{Outcome, Report, Status};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::ACK_BYTES;
use driftwood_protocol::{History, ModuleHash, Position};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{MINUTE, PROGRAM, Rig};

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

/// Waits for the program to sleep. Returns what its history would be if its log ended there.
async fn history_at_sleep(rig: &mut Rig) -> History {
    rig.until_status(|status| *status == Status::Sleeping).await;
    let mut history = rig.program.history.clone();
    history.close(Position(0)..rig.vitals.durable, rig.vitals.watermarks);
    history
}

/// Gives the program to a new incarnation with that `history`, which must find that it has diverged.
async fn verdict_with(rig: &mut Rig, history: History) -> String {
    rig.release().await;
    rig.program.history = history;
    rig.assign();
    let is_last =
        |it: &Report| matches!(it, Report::Status(_, Status::Ended(..) | Status::GivenUp(..)));
    match timeout(MINUTE, rig.until(is_last)).await {
        Ok(Report::Status(_, Status::Ended(_, Outcome::Diverged(why)))) => why,
        other => panic!("there is no verdict: {other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_that_has_lost_what_it_said_is_tried_from_its_fallback_and_is_then_diverged() {
    let (mut rig, mut user) = Rig::with_user().await;
    let history = history_at_sleep(&mut rig).await;
    assert_eq!(user.ask(b'a').await, b'a');
    let why = verdict_with(&mut rig, history).await;
    assert!(why.contains("from the checkpoint before"), "{why}");
    rig.retire();
    rig.during(user.until_closed()).await;
}

/// Its first attach resets the connection, whose anchor no longer has the input that it asks for.
#[tokio::test(start_paused = true)]
async fn a_sleeper_that_has_lost_input_which_it_had_acknowledged_is_diverged_too() {
    let (mut rig, mut user) = Rig::with_user().await;
    let history = history_at_sleep(&mut rig).await;
    let talk = async {
        for _ in 0..ACK_BYTES / 700 + 2 {
            for _ in 0..100 {
                user.say(b'a').await;
            }
            user.read(300).await;
        }
    };
    rig.during(talk).await;
    let why = verdict_with(&mut rig, history).await;
    assert!(why.contains("from the checkpoint before"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_that_has_lost_only_an_effect_is_diverged_too() {
    let (mut rig, mut user) = Rig::with_user().await;
    let history = history_at_sleep(&mut rig).await;
    user.say(b'n').await;
    let _unanswered = rig.server.accept().await.unwrap();
    let why = verdict_with(&mut rig, history).await;
    assert!(why.contains("only 0 were opened") && why.contains("checkpoint before"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_that_has_lost_all_of_a_user_who_has_left_is_diverged_too() {
    let mut rig = Rig::new().await;
    let address = rig.start_anchor().await;
    rig.assign();
    let history = history_at_sleep(&mut rig).await;
    let mut user = rig.connect(&address).await;
    user.say(b'h').await;
    rig.during(user.until_closed()).await;
    drop(user);
    rig.until_status(|status| *status == Status::Sleeping).await;
    let why = verdict_with(&mut rig, history).await;
    assert!(why.contains("only 0 were admitted") && why.contains("checkpoint before"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_whose_checkpoint_is_lost_wakes_from_its_fallback_with_its_clock() {
    let (mut rig, mut user) = Rig::with_user().await;
    let began = Instant::now();
    user.say(b't').await;
    rig.until_status(|status| *status == Status::Sleeping).await;
    rig.release().await;
    rig.assign();
    rig.until_status(|status| *status == Status::Sleeping).await;
    let top = rig.program.history.latest.checkpoint.layers.last().unwrap().key(PROGRAM);
    rig.cache.store().delete(&top).await.unwrap();
    crate::rig::lose_files(&rig.cache, &top);

    assert_eq!(timeout(120 * MINUTE, rig.during(user.hear())).await, Ok(b't'));
    assert_eq!(began.elapsed().as_secs() / 60, 60);
}

#[tokio::test(start_paused = true)]
async fn only_an_incarnation_that_has_written_nothing_leaves_no_span() {
    let (mut rig, mut user) = Rig::with_user().await;
    rig.release().await;
    let (spec, history) = (rig.program.spec.clone(), rig.program.history.clone());
    Arc::make_mut(&mut rig.program.spec).module = ModuleHash("missing".into());
    for _ in 0..3 {
        rig.assign();
        rig.until_status(|status| matches!(status, Status::GivenUp(..))).await;
    }
    assert_eq!(rig.program.history, history);

    rig.program.spec = spec;
    rig.assign();
    assert_eq!(rig.during(user.ask(b'a')).await, b'a');
    rig.release().await;
    assert_eq!(rig.program.history.latest.spans.last().unwrap().epoch, rig.program.epoch);
}

/// The journal loses the last user. If that was the only one, just the leader knows of its anchor.
async fn verdict_after_users(count: u64) -> String {
    let mut rig = Rig::new().await;
    let address = rig.start_anchor().await;
    rig.assign();
    let mut history = History::default();
    for _ in 0..count {
        history = history_at_sleep(&mut rig).await;
        let mut user = rig.connect(&address).await;
        user.say(b'^').await;
        rig.during(user.until_closed()).await;
    }
    rig.until_status(|status| *status == Status::Sleeping).await;
    if count == 1 {
        rig.list_anchors_as_witnesses();
    }
    verdict_with(&mut rig, history).await
}

#[test]
fn a_successor_finds_an_anchor_that_has_had_output_though_that_never_asks_for_it() {
    for users in [1, 2] {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().start_paused(true).build().unwrap();
        let why =
            Safeguard::SeekingWithoutPeers.without(|| runtime.block_on(verdict_after_users(users)));
        assert!(
            why.contains(&format!("served user {users}")) && why.contains("checkpoint before"),
            "{why}"
        );
    }
}
