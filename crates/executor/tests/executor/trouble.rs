//! Stores that fail, and guests that cannot be saved.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::{
    Assignment, Incarnation, Occasion, Order, Outcome, Report, Status,
};
use driftwood_protocol::{Epoch, History, Page, Position, ProgramId, Span, Spec};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::audit::send_away;
use crate::rig::{MINUTE, PROGRAM, Rig};

#[tokio::test(start_paused = true)]
async fn a_program_that_exits_while_the_journal_is_down_has_its_last_word() {
    let (mut rig, mut user) = Rig::with_user().await;
    let bookies = rig.bookies.clone();
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
    user.say(b'x').await;
    rig.during(sleep(MINUTE)).await;
    rig.cables.break_links();
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
    assert_eq!(rig.during(user.hear()).await, b'x');
}

#[tokio::test(start_paused = true)]
async fn what_was_written_during_a_blip_outlives_a_stop() {
    assert!(is_heard_after_a_stop_in_a_cut_of(Duration::from_secs(2)).await);
}

#[tokio::test(start_paused = true)]
async fn what_was_written_during_a_long_cut_outlives_a_stop() {
    for seconds in [8, 14, 30, 900] {
        assert!(is_heard_after_a_stop_in_a_cut_of(Duration::from_secs(seconds)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_program_that_has_long_waited_for_the_journal_lets_its_fallback_go_and_runs_on() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'a').await;
    rig.until(|report| matches!(report, Report::Checkpointed { .. })).await;
    let bookies = rig.bookies.clone();
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
    user.say(b'z').await;
    rig.until(|report| matches!(report, Report::DropFallback(_))).await;
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
    assert_eq!(rig.during(user.hear()).await, b'z');
}

#[tokio::test(start_paused = true)]
async fn what_was_written_outlives_a_stop_or_a_trap_in_a_long_outage_of_the_journal() {
    for is_trap in [false, true] {
        let (mut rig, mut user) = Rig::with_user().await;
        let bookies = rig.bookies.clone();
        bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
        user.say(b'a').await;
        rig.during(sleep(Duration::from_millis(100))).await;
        end(&mut rig, &mut user, is_trap).await;
        rig.during(sleep(MINUTE)).await;
        rig.cables.break_links();
        bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
        assert_eq!(rig.during(user.hear()).await, b'a');
        let has_failed = |it: &Outcome| matches!(it, Outcome::Failed(_));
        rig.until_status(|it| matches!(it, Status::Ended(_, how) if has_failed(how) == is_trap))
            .await;
    }
}

async fn end(rig: &mut Rig, user: &mut crate::rig::User, is_trap: bool) {
    match is_trap {
        true => user.say(b'!').await,
        false => rig.order(Order::Stop(rig.program.incarnation())),
    }
}

#[tokio::test(start_paused = true)]
async fn a_program_that_is_rebuilt_only_to_be_stopped_sends_its_output_and_runs_no_more() {
    let (mut rig, mut user) = with_an_answer_behind_a_cut().await;
    rig.release().await;
    user.say(b'z').await;
    rig.cables.set_cut(false);
    rig.list_anchors_as_witnesses();
    let next = Incarnation { program: PROGRAM, epoch: rig.program.epoch.next() };
    rig.order(Order::Stop(next));
    rig.assign();
    // The leader's next order is held up.
    rig.during(sleep(Duration::from_secs(5))).await;
    rig.order(Order::Stop(next));
    assert_eq!(rig.during(user.hear()).await, b'a');
    assert!(!rig.during(user.rest()).await.starts_with(&[0x82, 1, b'z']), "it has run on");
}

#[tokio::test(start_paused = true)]
async fn what_was_written_before_a_slow_replay_outlives_a_stop_in_the_middle_of_it() {
    let (mut rig, mut user) = Rig::with_user().await;
    rig.objects.config_mut(|it| it.wait_put_per_call = 1_000 * MINUTE);
    for _ in 0..3 {
        assert_eq!(rig.during(user.ask(b'c')).await, b'c');
    }
    answer_behind_a_cut(&mut rig, &mut user).await;
    assert!(is_heard_after_a_stop_in_a_move(rig, user).await);
}

#[tokio::test(start_paused = true)]
async fn what_was_written_before_a_move_outlives_a_stop_in_the_middle_of_it() {
    let (rig, user) = with_an_answer_behind_a_cut().await;
    assert!(is_heard_after_a_stop_in_a_move(rig, user).await);
}

async fn is_heard_after_a_stop_in_a_move(mut rig: Rig, mut user: crate::rig::User) -> bool {
    rig.release().await;
    rig.cables.set_cut(false);
    rig.list_anchors_as_witnesses();
    rig.assign();
    rig.order(Order::Stop(rig.program.incarnation()));
    rig.until_status(|it| matches!(it, Status::Ended(_, Outcome::Stopped))).await;
    rig.during(timeout(Duration::from_secs(10), user.read(3))).await == Ok(vec![0x82, 1, b'a'])
}

#[tokio::test(start_paused = true)]
async fn a_stop_waits_for_an_anchor_until_that_is_dead_or_the_stop_is_forced() {
    for is_forced in [false, true] {
        let (mut rig, _user) = with_an_answer_behind_a_cut().await;
        rig.order(Order::Stop(rig.program.incarnation()));
        let has_ended = |it: &Status| matches!(it, Status::Ended(..));
        timeout(5 * MINUTE, rig.until_status(has_ended)).await.expect_err("it has given up");
        match is_forced {
            true => rig.order(Order::ForceStop(rig.program.incarnation())),
            false => rig.kill_anchors(),
        }
        let stopped = rig.until_status(|it| matches!(it, Status::Ended(_, Outcome::Stopped)));
        timeout(Duration::from_millis(500), stopped).await.expect("it still waits");
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_stop_does_not_hide_a_trap_whose_output_is_still_on_its_way() {
    let (mut rig, mut user) = Rig::with_user().await;
    let bookies = rig.bookies.clone();
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
    user.say(b'a').await;
    user.say(b'!').await;
    rig.during(sleep(Duration::from_millis(100))).await;
    rig.cables.set_cut(true);
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
    rig.during(sleep(MINUTE)).await;
    for order in [Order::Stop, Order::ForceStop] {
        rig.order(order(rig.program.incarnation()));
    }
    rig.until_status(|it| matches!(it, Status::Ended(_, Outcome::Failed(_)))).await;
}

async fn with_an_answer_behind_a_cut() -> (Rig, crate::rig::User) {
    let (mut rig, mut user) = Rig::with_user().await;
    answer_behind_a_cut(&mut rig, &mut user).await;
    (rig, user)
}

async fn answer_behind_a_cut(rig: &mut Rig, user: &mut crate::rig::User) {
    let bookies = rig.bookies.clone();
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
    user.say(b'a').await;
    rig.during(sleep(Duration::from_millis(100))).await;
    rig.cables.set_cut(true);
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
    rig.during(sleep(Duration::from_millis(100))).await;
}

async fn is_heard_after_a_stop_in_a_cut_of(cut: Duration) -> bool {
    let (mut rig, mut user) = with_an_answer_behind_a_cut().await;
    rig.order(Order::Stop(rig.program.incarnation()));
    rig.during(sleep(cut)).await;
    rig.cables.set_cut(false);
    rig.during(timeout(Duration::from_secs(10), user.hear())).await == Ok(b'a')
}

#[tokio::test(start_paused = true)]
async fn what_was_on_its_way_when_a_stop_came_outlives_a_blip() {
    let (mut rig, mut user) = Rig::with_user().await;
    let bookies = rig.bookies.clone();
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
    user.say(b'a').await;
    rig.during(sleep(Duration::from_millis(300))).await;
    rig.order(Order::Stop(rig.program.incarnation()));
    rig.during(sleep(Duration::from_millis(300))).await;
    rig.cables.set_cut(true);
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
    rig.during(sleep(Duration::from_secs(2))).await;
    rig.cables.set_cut(false);
    assert_eq!(rig.during(user.hear()).await, b'a');
}

#[tokio::test(start_paused = true)]
async fn a_stop_waits_for_no_link_unless_output_may_be_owed_there() {
    for is_cut in [false, true] {
        let (mut rig, mut user) = Rig::with_user().await;
        assert_eq!(user.ask(b'a').await, b'a');
        if is_cut {
            user.say(b'h').await;
            user.until_closed().await;
            rig.during(sleep(Duration::from_millis(500))).await;
            rig.cables.set_cut(true);
        }
        rig.order(Order::Stop(rig.program.incarnation()));
        let stopped = rig.until_status(|it| matches!(it, Status::Ended(_, Outcome::Stopped)));
        timeout(Duration::from_secs(2), stopped).await.expect("it has waited");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_that_waits_for_a_link_holds_though_the_program_was_about_to_sleep() {
    let with_a_slow_store = async || {
        let (rig, mut user) = Rig::with_user().await;
        assert_eq!(user.ask(b'a').await, b'a');
        rig.objects.config_mut(|it| it.wait_put_per_call = Duration::from_secs(3));
        (rig, user, tokio::time::Instant::now())
    };
    let (mut rig, _user, began) = with_a_slow_store().await;
    rig.until_status(|it| *it == Status::Sleeping).await;
    let asleep_after = began.elapsed();

    let (mut rig, _user, _) = with_a_slow_store().await;
    rig.during(sleep(asleep_after - Duration::from_millis(200))).await;
    rig.cables.set_cut(true);
    rig.during(sleep(Duration::from_millis(100))).await;
    rig.order(Order::Stop(rig.program.incarnation()));
    rig.during(sleep(MINUTE)).await;
    rig.cables.set_cut(false);
    let stopped = rig.until_status(|it| matches!(it, Status::Ended(_, Outcome::Stopped)));
    timeout(MINUTE, stopped).await.expect("the stop was forgotten");
}

#[tokio::test(start_paused = true)]
async fn a_program_that_exits_while_its_anchor_is_out_of_reach_has_its_last_word() {
    let (mut rig, mut user) = Rig::with_user().await;
    let bookies = rig.bookies.clone();
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(true));
    user.say(b'x').await;
    rig.during(sleep(Duration::from_secs(1))).await;
    rig.cables.set_cut(true);
    bookies.bookies().iter().for_each(|bookie| bookie.set_paused(false));
    rig.during(sleep(5 * MINUTE)).await;
    rig.cables.set_cut(false);
    assert_eq!(rig.during(user.hear()).await, b'x');
}

#[tokio::test(start_paused = true)]
async fn a_long_computation_lets_the_log_be_trimmed_and_survives_a_move() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.say(b'c').await;
    rig.until(|report| matches!(report, Report::LongComputation(..))).await;
    user.say(b'a').await;
    let far_beyond = Position(rig.vitals.durable.0 + 20);
    rig.until(|it| matches!(it, Report::Vitals(it) if it.watermarks.fallback > far_beyond)).await;
    assert_eq!(rig.program.history.latest.spans.len(), 2, "the computation has ended too soon");

    rig.release().await;
    let named: Vec<_> = rig.program.history.spans().map(Span::range).collect();
    rig.journal.trim(rig.boot, &named).await.unwrap();
    let between = Position(far_beyond.0 - 10);
    assert!(rig.journal.read(rig.boot, between..between.next()).await.is_err());

    rig.assign();
    rig.until(|report| matches!(report, Report::LongComputation(..))).await;
    user.say(b'z').await;
    rig.cables.break_links();
    for byte in *b"caz" {
        assert_eq!(rig.during(user.hear()).await, byte);
    }
}

#[tokio::test(start_paused = true)]
async fn a_program_is_saved_between_one_long_computation_and_the_next() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.say(b'c').await;
    user.say(b'c').await;
    rig.until(|report| matches!(report, Report::LongComputation(..))).await;
    rig.until(|report| matches!(report, Report::Checkpointed { .. })).await;
    assert_eq!(user.hear().await, b'c');
    assert!(timeout(Duration::from_secs(1), user.hear()).await.is_err(), "it was saved too late");
}

#[tokio::test(start_paused = true)]
async fn a_program_that_exits_from_a_long_computation_hears_that_its_output_has_arrived() {
    let (mut rig, mut user) = Rig::with_user().await;
    assert_eq!(user.ask(b'q').await, b'q');
    rig.until(|report| matches!(report, Report::LongComputation(..))).await;
    rig.during(user.until_closed()).await;
    let ended = rig.until_status(|status| matches!(status, Status::Ended(..)));
    timeout(Duration::from_secs(10), ended).await.expect("it waits for what it has been sent");
}

#[tokio::test(start_paused = true)]
async fn a_standby_is_spared_the_replay_however_long_the_store_has_been_out() {
    let (mut rig, mut user) = Rig::with_user().await;
    rig.objects.config_mut(|it| it.wait_put_per_call = 1_000 * MINUTE);
    rig.until(|report| matches!(report, Report::Vitals(it) if it.address.is_some())).await;
    rig.leave_alone();
    for byte in [b'a'; 300].into_iter().chain(*b"ca") {
        assert_eq!(rig.during(user.ask(byte)).await, byte);
        rig.during(sleep(Duration::from_secs(2))).await;
    }
    rig.during(sleep(10 * MINUTE)).await;
    rig.release().await;
    user.say(b'z').await;
    rig.assign();
    let is_over =
        |it: &Report| matches!(it, Report::Status(_, Status::SlowReplay(_) | Status::Running(_)));
    let report = rig.until(is_over).await;
    assert!(matches!(report, Report::Status(_, Status::Running(_))), "{report:?}");
    assert_eq!(rig.during(user.hear()).await, b'z');
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_loops_for_ever_is_revoked() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'l').await;
    rig.release().await;
    Arc::make_mut(&mut rig.program.spec).args.push("diverge".into());
    rig.assign();
    let is_revoked = |why: &str| why.contains("epoch 1") && why.contains("steps of computation");
    rig.until_status(
        |it| matches!(it, Status::Ended(_, Outcome::Diverged(why)) if is_revoked(why)),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_replay_is_reported_holds_up_no_neighbour_and_can_be_stopped() {
    let (mut rig, mut user) = Rig::with_user().await;
    // No checkpoint is to spare the replay its computation.
    rig.objects.config_mut(|it| it.wait_put_per_call = 1_000 * MINUTE);
    for _ in 0..3 {
        assert_eq!(rig.during(user.ask(b'c')).await, b'c');
    }
    rig.release().await;
    // As in a failover, the replay begins before the program is assigned.
    rig.order(Order::Prepare(rig.program.clone(), Occasion::Move));
    rig.during(sleep(Duration::from_secs(10))).await;
    rig.assign();
    rig.until_status(|it| matches!(it, Status::SlowReplay(at) if at.contains("epoch 1"))).await;

    let spec = Spec { id: ProgramId(2), ..Spec::clone(&rig.program.spec) };
    let mut history = History::default();
    history.open(Epoch(1), rig.boot, rig.vitals.durable);
    rig.order(Order::Assign(Assignment {
        holders: Vec::new(),
        witnesses: Vec::new(),
        spec: spec.into(),
        epoch: Epoch(1),
        history,
        permit: Default::default(),
    }));
    // The replay does end, minutes later, and neither of these may wait for that.
    let is_settled =
        |it: &Report| matches!(it, Report::Status(_, Status::Running(_) | Status::Ended(..)));
    let first = rig.until(is_settled).await;
    let is_neighbour =
        matches!(first, Report::Status(it, Status::Running(_)) if it.program != PROGRAM);
    assert!(is_neighbour, "{first:?}");

    rig.order(Order::Stop(rig.program.incarnation()));
    rig.order(Order::ForceStop(rig.program.incarnation()));
    let next = timeout(Duration::from_secs(10), rig.until(is_settled)).await;
    assert!(matches!(next, Ok(Report::Status(_, Status::Ended(_, Outcome::Stopped)))), "{next:?}");
}

#[tokio::test(start_paused = true)]
async fn nothing_that_a_guest_made_of_a_page_that_failed_to_load_is_kept_or_said() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'f').await;
    rig.until_status(|status| *status == Status::Sleeping).await;
    rig.release().await;
    let layers = rig.program.history.latest.checkpoint.layers.iter();
    let key = layers.max_by_key(|layer| layer.bytes).unwrap().key(PROGRAM);
    let cache = rig.cache.clone();
    let replace = async |layer| {
        cache.store().put(&key, layer).await.unwrap();
        crate::rig::lose_files(&cache, "");
    };
    let sound = cache.store().get(&key).await.unwrap();

    replace(with_last_block_unreadable(&sound)).await;
    user.say(b'r').await;
    rig.assign();
    rig.until_status(|status| matches!(status, Status::GivenUp(..))).await;
    // No checksum shows the damage, so the copy must not land on the disk after that has been emptied.
    rig.during(sleep(MINUTE)).await;
    replace(sound).await;
    rig.assign();
    assert_eq!(rig.during(user.hear()).await, b'f');
}

#[tokio::test(start_paused = true)]
async fn a_trusted_copy_that_is_found_damaged_in_a_replay_gives_way_to_the_stores() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'f').await;
    rig.until_status(|status| *status == Status::Sleeping).await;
    let checkpoint = rig.program.history.latest.checkpoint.clone();
    assert_eq!(user.ask(b'r').await, b'f');
    rig.release().await;
    assert_eq!(rig.program.history.latest.checkpoint, checkpoint, "nothing is left to replay");

    let key = checkpoint.layers.iter().max_by_key(|layer| layer.bytes).unwrap().key(PROGRAM);
    let cache = rig.cache.clone();
    let sound = cache.store().get(&key).await.unwrap();
    let rot_on_disk = async || {
        let mut damaged = sound.to_vec();
        damaged[last_block(&sound).start] ^= 1;
        cache.store().put(&key, damaged.into()).await.unwrap();
        crate::rig::lose_files(&cache, "");
        cache.warm(&key, |_| true).await.unwrap();
        cache.store().put(&key, sound.clone()).await.unwrap();
    };

    rot_on_disk().await;
    rig.order(Order::Prepare(rig.program.clone(), Occasion::Move));
    let prepared = rig.until(|report| matches!(report, Report::Prepared(..))).await;
    assert_eq!(prepared, Report::Prepared(rig.program.incarnation(), Ok(())));
    assert!(!cache.contains(&key), "the damage went unnoticed");
    rig.order(Order::Abandon(PROGRAM));

    rot_on_disk().await;
    rig.assign();
    let is_over =
        |it: &Report| matches!(it, Report::Diverged(..) | Report::Status(_, Status::Running(_)));
    // The replay on the bad copy is reported. A second report would mean a turn to the fallback.
    assert!(matches!(rig.until(is_over).await, Report::Diverged(..)));
    assert!(matches!(rig.until(is_over).await, Report::Status(..)));
    assert_eq!(user.ask(b'r').await, b'f');
}

/// Every checksum is made to match, so that the damage shows only once the page is touched.
fn with_last_block_unreadable(layer: &[u8]) -> Bytes {
    let (mut layer, frame, trailer) = (layer.to_vec(), last_block(layer), layer.len() - 12);
    let index = index_of(&layer);
    // A block that refers to others lists them before its frame.
    let listed = (0..=frame.start).rev().find_map(|start| {
        let sum = xxh3_64(&layer[start..frame.end]).to_le_bytes();
        let at = layer[index.clone()].windows(8).position(|it| it == sum)?;
        Some((start..frame.end, index.start + at))
    });
    let (block, checksum) = listed.unwrap();
    layer[frame.start] ^= 1;
    let level = u64::from(layer[4] - 1);
    for (at, covered, seed) in [(checksum, block, 0), (trailer + 4, index, level)] {
        let sum = xxh3_64_with_seed(&layer[covered], seed);
        layer[at..at + 8].copy_from_slice(&sum.to_le_bytes());
    }
    layer.into()
}

fn last_block(layer: &[u8]) -> Range<usize> {
    const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
    let state = find_last(&layer[..index_of(layer).start], &ZSTD_MAGIC);
    find_last(&layer[..state], &ZSTD_MAGIC)..state
}

fn index_of(layer: &[u8]) -> Range<usize> {
    let trailer = layer.len() - 12;
    trailer - u32::from_le_bytes(*layer[trailer..].first_chunk().unwrap()) as usize..trailer
}

fn find_last(bytes: &[u8], part: &[u8]) -> usize {
    bytes.windows(part.len()).rposition(|it| it == part).unwrap()
}

/// Its history does not say how much of the log is its own, so it would begin again without that.
#[tokio::test(start_paused = true)]
async fn an_incarnation_that_was_forgotten_is_not_started_again() {
    let (mut rig, mut user) = Rig::with_user().await;
    assert_eq!(rig.during(user.ask(b'a')).await, b'a');
    for items in [Vec::new(), vec![rig.program.clone()]] {
        rig.order(Order::Sync(Page { items, is_first: true, is_last: true }));
    }
    rig.until_boot_ends().await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn a_user_is_answered_in_30_s_though_each_owner_is_lost_before_its_restore_ends() {
    let is_answered_if_owners_last = async |seconds| {
        let (mut rig, mut user) = Rig::with_user().await;
        user.ask(b'f').await;
        rig.until(|report| matches!(report, Report::Checkpointed { .. })).await;
        send_away(&mut rig).await;
        rig.objects.config_mut(|it| it.wait_get_per_call = Duration::from_secs(2));
        let losses = async {
            loop {
                rig.assign();
                rig.during(sleep(Duration::from_secs(seconds))).await;
                send_away(&mut rig).await;
            }
        };
        tokio::select! {
            answer = timeout(MINUTE / 2, user.ask(b'r')) => answer == Ok(b'f'),
            never = losses => never,
        }
    };
    assert!(is_answered_if_owners_last(20).await);
    assert!(is_answered_if_owners_last(1).await, "a known issue");
}
