//! Restores, wakes and tasks that stop making progress.

use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::Duration;

use driftwood_checkpoint::Store;
use driftwood_encryption::Keys;
use driftwood_protocol::Layer;
use driftwood_protocol::control::{Occasion, Order, Report, Secret, Status};
use driftwood_protocol::timeouts::{STALL_MAX, STALLED_AFTER};
use driftwood_runtime::{Engine, Files, prepare};
use driftwood_worker::{Launcher, Processes};
use tokio::time::timeout;

use crate::rig::{MINUTE, PROGRAM, Rig};

#[tokio::test(start_paused = true)]
async fn a_wake_or_a_restore_that_stalls_says_what_it_waits_for_and_can_be_taken_back() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'a').await;
    // Its fallback is its very start, which would need no store.
    rig.until(|report| matches!(report, Report::DropFallback(_))).await;
    crate::rig::lose_files(&rig.cache, "programs");
    rig.objects.config_mut(|it| it.wait_get_per_call = 1_000 * MINUTE);
    let stalled = Status::Stalled("the checkpoint store".into());

    user.say(b'z').await;
    rig.until_status(|status| *status == stalled).await;
    rig.release().await;

    // As in a failover, this restore begins before the program is assigned.
    rig.order(Order::Prepare(rig.program.clone(), Occasion::Move));
    rig.until(|report| matches!(report, Report::ReplicaStalled(_))).await;
    rig.assign();
    rig.until_status(|status| *status == stalled).await;
    rig.release().await;

    rig.objects.config_mut(|it| it.wait_get_per_call = Duration::ZERO);
    rig.assign();
    assert_eq!(rig.during(user.hear()).await, b'z');
}

/// There may be no other executor to race this one.
#[tokio::test(start_paused = true)]
async fn a_restore_that_waits_for_its_fallback_goes_on_once_the_latest_checkpoint_is_put_back() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'a').await;
    rig.until_status(|status| *status == Status::Sleeping).await;
    rig.release().await;
    let (store, history) = (rig.cache.store().clone(), &mut rig.program.history);
    let top = *history.latest.checkpoint.layers.last().unwrap();
    let sound = store.get(&top.key(PROGRAM)).await.unwrap();
    store.delete(&top.key(PROGRAM)).await.unwrap();
    crate::rig::lose_files(&rig.cache, "programs");

    // An object is unavailable for as long as its key has not arrived.
    let unavailable = Layer { serial: top.serial + 100, ..top };
    let (keys, mut ring) = (Keys::for_tests(), Keys::ring_for_tests());
    ring.current = ring.current.next();
    ring.keys.insert(ring.current, Secret("second".into()));
    keys.set(&ring);
    let writer = Store::new(rig.objects.clone(), keys);
    writer.put(&unavailable.key(PROGRAM), sound.clone()).await.unwrap();
    history.fallback.insert(history.latest.clone()).checkpoint.layers = vec![unavailable];

    rig.assign();
    user.say(b'z').await;
    rig.until_status(|it| *it == Status::Stalled("the checkpoint store".into())).await;
    // To look for the repair is no progress, which would keep others from racing.
    let is_news = |it: &Report| matches!(it, Report::Status(..));
    assert!(timeout(10 * MINUTE, rig.until(is_news)).await.is_err());
    store.put(&top.key(PROGRAM), sound).await.unwrap();
    assert_eq!(timeout(10 * MINUTE, rig.during(user.hear())).await, Ok(b'z'));
}

#[tokio::test(start_paused = true)]
async fn an_effect_leaves_an_anchor_whose_links_keep_breaking_but_only_for_a_better_one() {
    for has_other in [true, false] {
        let (mut rig, mut user) = Rig::with_user().await;
        user.ask(b'e').await;
        let _unanswered = rig.server.accept().await.unwrap();
        rig.stifle_links();
        if has_other {
            rig.start_anchor().await;
        }
        let second_attempt = timeout(STALL_MAX, rig.server.accept()).await;
        assert_eq!(second_attempt.is_ok(), has_other);
    }
}

#[tokio::test(start_paused = true)]
async fn a_program_whose_task_panics_is_given_up_and_goes_on_with_nothing_lost() {
    let (mut rig, mut user) = Rig::with_user().await;
    assert_eq!(user.ask(b'a').await, b'a');
    rig.workers.panics.store(true, Ordering::Relaxed);
    user.say(b'z').await;
    rig.until_status(|it| matches!(it, Status::GivenUp(_, why) if why.contains("a bug"))).await;

    rig.assign();
    let is_over =
        |it: &Report| matches!(it, Report::Diverged(..) | Report::Status(_, Status::Running(_)));
    assert!(matches!(rig.until(is_over).await, Report::Status(..)));
    assert_eq!(rig.during(user.hear()).await, b'z');
}

#[tokio::test(start_paused = true)]
async fn an_executor_that_stops_following_orders_says_so_while_its_log_goes_on() {
    let (mut rig, mut user) = Rig::with_user().await;
    let is_stuck = |it: &Report| matches!(it, Report::Vitals(it) if Duration::from_millis(it.orders_stalled_ms) >= STALLED_AFTER);
    assert!(timeout(MINUTE, rig.until(is_stuck)).await.is_err());

    rig.is_stuck.send_replace(true);
    timeout(2 * STALLED_AFTER, rig.until(is_stuck)).await.expect("it does not say so");
    assert_eq!(rig.during(user.ask(b'a')).await, b'a');

    rig.is_stuck.send_replace(false);
    rig.until(|it| matches!(it, Report::Vitals(it) if it.orders_stalled_ms == 0)).await;
}

/// Otherwise it could take over from no standby that lacks room.
#[tokio::test(start_paused = true)]
async fn an_executor_with_a_cache_says_so() {
    let (mut rig, _user) = Rig::with_user().await;
    let says_so = |it: &Report| matches!(it, Report::Vitals(it) if it.has_cache);
    timeout(MINUTE, rig.until(says_so)).await.expect("it does not say so");
}

#[tokio::test]
async fn a_zygote_that_is_stopped_as_it_starts_is_not_waited_for() {
    let engine = Engine::new();
    let wasm = wat::parse_str(include_str!("guest.wat")).unwrap();
    let code = engine.compile(&prepare(&wasm, &Files::default()).unwrap()).unwrap();
    let command = std::sync::Arc::new(|| {
        let mut command = Command::new("sh");
        command.args(["-c", "kill -STOP $$"]);
        command
    });
    let runtime = tokio::runtime::Handle::current();
    let launcher = Processes { command, room_bytes: 0, runtime };
    let loaded = timeout(MINUTE, launcher.load(engine.verify(code.into()).unwrap())).await;
    let error = loaded.expect("it is still waited for").err().expect("it has not loaded");
    assert!(error.to_string().contains("its zygote was killed"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_effect_leaves_in_time_an_anchor_that_was_cut_off_and_then_has_only_short_links() {
    let mut waits = vec![];
    for cut_s in [0, 4, 7, 8, 10, 11, 12, 13, 16] {
        let (mut rig, mut user) = Rig::with_user().await;
        user.ask(b'e').await;
        let _unanswered = rig.server.accept().await.unwrap();
        rig.during(tokio::time::sleep(Duration::from_secs(6))).await;
        let began_at = tokio::time::Instant::now();
        rig.stifle_links();
        rig.cables.set_cut(true);
        rig.during(tokio::time::sleep(Duration::from_secs(cut_s))).await;
        rig.cables.set_cut(false);
        rig.start_anchor().await;
        timeout(MINUTE, rig.server.accept()).await.unwrap().unwrap();
        waits.push((cut_s, began_at.elapsed()));
    }
    assert!(waits.iter().all(|(_, wait)| *wait <= STALL_MAX), "{waits:?}");
}
