//! Upgrades and rescues that meet a fault.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use driftwood_protocol::Spec;
use driftwood_protocol::control::{Order, Report};
use driftwood_protocol::rewind::{NotFound, Purpose, Review};
use driftwood_protocol::upgrade::NotUpgraded;

use crate::audit::{corrupt, layers};
use crate::machine::JOB_TIME;
use crate::rig::Rig;

fn order_upgrade(rig: &Rig) {
    let old = Spec::clone(&rig.program.spec);
    let spec = Arc::new(Spec { uid: "new".into(), predecessor: Some(old.uid.clone()), ..old });
    let incarnation = rig.program.incarnation();
    rig.order(Order::Upgrade { incarnation, spec, wait_ms: 1_000, drop_files: false, plan: None });
}

/// The guest has no handler for its state.
async fn why_not_upgraded(rig: &mut Rig) -> NotUpgraded {
    order_upgrade(rig);
    refusal(rig).await
}

async fn refusal(rig: &mut Rig) -> NotUpgraded {
    let report = rig.until(|it| matches!(it, Report::NotUpgraded(..))).await;
    let Report::NotUpgraded(.., why) = report else { unreachable!() };
    why
}

#[tokio::test(start_paused = true)]
async fn no_new_code_is_started_while_the_old_codes_memory_is_its_last_good_copy() {
    for is_damaged in [false, true] {
        let mut rig = Rig::with_tight_cache().await;
        let address = rig.start_anchor().await;
        rig.assign();
        let mut user = rig.connect(&address).await;
        user.ask(b'f').await;
        rig.until(|it| matches!(it, Report::Checkpointed { .. })).await;
        rig.program.history.fallback = None;
        rig.order(Order::Saved(rig.program.incarnation(), rig.program.history.clone()));
        if is_damaged {
            corrupt(&rig, &layers(&rig)[0]).await;
            std::fs::remove_dir_all(rig.disk.path()).unwrap();
        }
        let why = why_not_upgraded(&mut rig).await;
        assert_eq!(why.to_string().contains("last good copy"), is_damaged, "{why}");
        assert_eq!(rig.during(user.ask(b'r')).await, b'f');
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_once_cannot_be_started_refuses_neither_an_upgrade_nor_a_rescue() {
    let (mut rig, mut user) = Rig::with_user().await;
    assert_eq!(user.ask(b'a').await, b'a');
    rig.workers.fails_to_start.store(true, Ordering::Relaxed);
    let why = why_not_upgraded(&mut rig).await;
    assert!(matches!(why, NotUpgraded::Interrupted(_)), "{why}");

    user.say(b'h').await;
    rig.during(user.until_closed()).await;
    rig.release().await;
    rig.workers.fails_to_start.store(true, Ordering::Relaxed);
    let review = review_for_fork(&rig);
    for is_interrupted in [true, false] {
        rig.order(Order::Review(1, Box::new(review.clone())));
        let report = rig.until(|it| matches!(it, Report::Reviewed(..))).await;
        let was_interrupted = matches!(report, Report::Reviewed(1, Err(NotFound::Interrupted(_))));
        assert_eq!(was_interrupted, is_interrupted, "{report:?}");
    }
    assert!(!rig.workers.fails_to_start.load(Ordering::Relaxed));
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_that_still_waits_when_its_leader_is_lost_is_called_off() {
    for is_lost in [false, true] {
        let (mut rig, mut user) = Rig::with_user().await;
        user.ask(b'a').await;
        rig.release().await;
        // What the release has read is kept for a moment.
        rig.during(tokio::time::sleep(std::time::Duration::from_secs(5))).await;
        // The program is not live, and so the upgrade waits, until the journal can be read.
        let bookies = rig.bookies.clone();
        bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
        rig.assign();
        order_upgrade(&rig);
        rig.during(tokio::time::sleep(JOB_TIME)).await;
        if is_lost {
            rig.restart_leader().await;
        }
        bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
        let why = refusal(&mut rig).await.to_string();
        assert_eq!(why.contains("no controller could have saved it"), is_lost, "{why}");
        assert_eq!(rig.during(user.ask(b'z')).await, b'z');
    }
}

fn review_for_fork(rig: &Rig) -> Review {
    let (spec, history) = (rig.program.spec.clone(), rig.program.history.clone());
    Review {
        spec,
        old_code: None,
        history,
        past: Default::default(),
        has_only_points: false,
        before: None,
        handed_over: None,
        is_rollback: false,
        has_failed: true,
        has_diverged: false,
        purpose: Purpose::Fork,
    }
}

#[tokio::test(start_paused = true)]
async fn an_apps_replays_hold_up_only_its_own_but_no_rollback_and_end_when_nobody_waits() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'a').await;
    rig.release().await;
    // These wait for the journal, and the quick ones have nothing to read.
    rig.bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
    let mut slow = review_for_fork(&rig);
    slow.history.latest.spans.iter_mut().for_each(|it| it.to = it.to.map(|it| it.next()));
    let quick = Review { history: Default::default(), ..slow.clone() };
    let spec = driftwood_protocol::Spec { app: "another".into(), ..(*quick.spec).clone() };
    let others = Review { spec: spec.into(), ..quick.clone() };
    let rollback = Review { is_rollback: true, ..quick.clone() };
    for (number, review) in (0..).zip(vec![slow; 20].into_iter().chain([quick, others, rollback])) {
        rig.order(Order::Review(number, Box::new(review)));
    }

    let mut answers = Vec::new();
    while answers.len() < 23 {
        let report = rig.until(|it| matches!(it, Report::Reviewed(..))).await;
        let Report::Reviewed(number, found) = report else { unreachable!() };
        answers.push((number, matches!(found, Err(NotFound::Interrupted(_)))));
    }
    answers[..2].sort_unstable();
    assert_eq!(answers[..2], [(21, false), (22, false)]);
    assert!(answers[2..].iter().all(|it| it.1), "{answers:?}");
}
