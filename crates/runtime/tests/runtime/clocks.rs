//! Time, entropy and strict mode.

use std::time::Duration;

use driftwood_protocol::{JournalMode, Spec};
use driftwood_runtime::{Step, World};

use crate::rig::{Disruption, FakeWorld, Rig, nanos, spec};
use crate::scripted::*;

const WALL: u64 = 0;
pub const MONOTONIC: u64 = 1;
pub const SECOND: Duration = Duration::from_secs(1);

fn now(guest: &mut ScriptedGuest, clock: u64) -> Duration {
    Duration::from_nanos(guest.get("clock_time_get", &[clock, 0], b"").unwrap())
}

pub fn timer(clock: u64, time: Duration, absolute: bool) -> [u64; 6] {
    [0, 0, clock, nanos(time), 0, absolute.into()]
}

/// Starts a poll, whose events will be at `DATA + 512`.
pub fn poll(guest: &mut ScriptedGuest, subscriptions: &[[u64; 6]]) {
    let bytes =
        Vec::from_iter(subscriptions.as_flattened().iter().flat_map(|word| word.to_le_bytes()));
    guest.queue_call(
        "poll_oneoff",
        &[DATA, DATA + 512, subscriptions.len() as u64, OUT],
        (0, 0),
        &bytes,
    );
}

#[test]
fn a_timeout_counts_from_the_call_however_stale_the_guests_clock_and_wherever_it_moves() {
    under_every_disruption(|guest| {
        let start = now(guest, MONOTONIC);
        // Too little to refresh the clock.
        guest.world.advance(Duration::from_micros(90));
        poll(guest, &[timer(MONOTONIC, 60 * SECOND, false)]);
        for _ in 0..2 {
            assert_eq!(guest.outcome(), None);
            guest.world.advance(30 * SECOND - Duration::from_nanos(1));
        }
        assert_eq!(guest.outcome(), None, "it fired early");
        let Step::Blocked { until: Some(until) } = guest.run_until_idle() else {
            panic!("no timer")
        };
        let rest = until - guest.world.uptime();
        assert!(rest < Duration::from_micros(5), "it is {rest:?} late");
        guest.world.advance(rest);
        assert!(guest.outcome().is_some());
        assert!(now(guest, MONOTONIC) - start >= 60 * SECOND);
    });
}

#[test]
fn a_stall_shows_on_the_wall_clock_but_not_on_the_monotonic_one() {
    let mut guest = ScriptedGuest::new();
    let before = [WALL, MONOTONIC].map(|clock| now(&mut guest, clock));
    guest.world.advance(2 * SECOND);
    guest.crash(20 * SECOND);
    let after = [WALL, MONOTONIC].map(|clock| now(&mut guest, clock));
    assert_eq!([0, 1].map(|at| (after[at] - before[at]).as_secs_f64().round()), [22.0, 2.0]);
}

#[test]
fn setting_the_wall_clock_back_delays_wall_timers_and_leaves_monotonic_time_alone() {
    let mut guest = ScriptedGuest::new();
    let (wall, monotonic) = (now(&mut guest, WALL), now(&mut guest, MONOTONIC));
    poll(&mut guest, &[timer(WALL, wall + SECOND, true)]);
    guest.run_until_idle();
    guest.world.set_wall_back(10 * SECOND);
    guest.world.advance(2 * SECOND);
    assert_eq!(guest.outcome(), None);
    guest.world.advance(10 * SECOND);
    assert!(guest.outcome().is_some());
    assert_eq!((now(&mut guest, MONOTONIC) - monotonic).as_secs_f64().round(), 12.0);
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn queued_input_is_reported_before_an_overdue_timer() {
    under_every_disruption(|guest| {
        let listener = guest.get("listen", &[], b"").unwrap();
        poll(guest, &[timer(MONOTONIC, SECOND, false), [7, 1, listener, 0, 0, 0]]);
        assert_eq!(guest.outcome(), None);
        guest.world.advance(2 * SECOND);
        guest.connect_user();
        let page = guest.outcome().unwrap().unwrap();
        assert_eq!((page.word(OUT), page.word(DATA + 512)), (2, 7));
    });
}

#[test]
fn a_timer_too_far_off_to_represent_never_fires() {
    for absolute in [false, true] {
        let mut guest = ScriptedGuest::new();
        poll(&mut guest, &[timer(MONOTONIC, Duration::from_nanos(u64::MAX), absolute)]);
        let Step::Blocked { until: Some(until) } = guest.run_until_idle() else {
            panic!("no timer")
        };
        assert!(until > guest.world.uptime() + 1_000_000_000 * SECOND);
    }
}

#[test]
fn a_slice_in_which_nothing_happens_journals_nothing() {
    let mut guest = ScriptedGuest::new();
    let chunks = guest.chunks.len();
    guest.world.advance(SECOND);
    guest.run_until_idle();
    assert!(guest.checkpoint());
    guest.run_until_idle();
    assert_eq!(guest.chunks.len(), chunks);
}

#[test]
fn no_two_draws_of_entropy_are_alike_even_from_one_checkpoint() {
    let mut guest = ScriptedGuest::new();
    assert!(guest.checkpoint());
    let journaled = guest.chunks.len();
    let mut draws = std::collections::BTreeSet::new();
    for _ in 0..3 {
        guest.chunks.truncate(journaled);
        guest.crash(SECOND);
        draws.extend([(); 2].map(|()| guest.call("random_get", &[OUT, 8], b"").unwrap().word(OUT)));
    }
    assert_eq!(draws.len(), 6);
}

#[test]
fn a_strict_guest_sees_nothing_before_its_sync_and_is_not_starved_by_waiting() {
    let mut guest =
        ScriptedGuest::with(Spec { journal: JournalMode::Strict, ..spec() }, Disruption::Nothing);
    let calls = guest.program.calls();
    guest.queue_call("clock_time_get", &[MONOTONIC, 0, OUT], (0, 0), b"");
    assert_eq!(guest.step(), Ok(Step::AwaitingSync));
    assert_eq!(guest.program.calls(), calls);

    guest.world.advance(SECOND);
    guest.connect_user();
    assert_eq!(guest.step(), Ok(Step::Yielded));
    assert!(guest.program.calls() > calls);
    assert!(guest.outcome().is_some());
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn a_strict_guest_never_reads_a_time_from_before_the_input_that_it_acts_on() {
    let mut guest =
        ScriptedGuest::with(Spec { journal: JournalMode::Strict, ..spec() }, Disruption::Nothing);
    let start = now(&mut guest, MONOTONIC);
    guest.queue_call("sched_yield", &[], (0, 0), b"");
    assert_eq!(guest.step(), Ok(Step::AwaitingSync));
    guest.world.advance(SECOND);
    assert!(guest.outcome().is_some());
    assert!(now(&mut guest, MONOTONIC) - start > SECOND - Duration::from_millis(1));
}

#[test]
fn a_strict_guest_that_was_not_blocked_when_input_came_reads_no_earlier_time_either() {
    let mut guest =
        ScriptedGuest::with(Spec { journal: JournalMode::Strict, ..spec() }, Disruption::Nothing);
    let start = now(&mut guest, MONOTONIC);
    assert!(guest.checkpoint());
    guest.crash(Duration::ZERO);
    guest.world.advance(SECOND);
    assert!(now(&mut guest, MONOTONIC) - start > SECOND - Duration::from_millis(1));
}

/// A strict guest that reads its clock for ever.
fn strict_clock_reader() -> Rig {
    let code = crate::guests::wat(
        r#"(module (import "wasi_snapshot_preview1" "clock_time_get" (func $time (param i32 i64 i32) (result i32)))
            (memory (export "memory") 1)
            (func (export "_start") (loop (drop (call $time (i32.const 1) (i64.const 0) (i32.const 0))) (br 0))))"#,
    );
    let world = FakeWorld::ticking(Duration::from_micros(200));
    Rig::new(&code, Spec { journal: JournalMode::Strict, ..spec() }, world)
}

/// How many calls it makes after a sync that takes so long, before it needs the next.
fn calls_after_sync(rig: &mut Rig, took: Duration) -> u64 {
    let calls = rig.program.calls();
    rig.world.advance(took);
    while rig.step() != Ok(Step::AwaitingSync) {
        rig.connect_user();
    }
    rig.program.calls() - calls
}

#[test]
fn a_strict_guest_on_a_slow_journal_computes_for_as_long_as_it_waits() {
    let rig = &mut strict_clock_reader();
    let calls = [(); 6].map(|()| calls_after_sync(rig, SECOND / 2));
    // Each takes a reading or two of the world's clock.
    assert!(calls[3..].iter().all(|it| (1_000..=2_600).contains(it)), "{calls:?}");
    rig.replay_on(&rig.code).unwrap();
}

#[test]
fn a_strict_guests_clock_catches_up_at_once_after_an_outage_of_the_journal() {
    let rig = &mut strict_clock_reader();
    let calls = [0, 0, 0, 20].map(|secs| calls_after_sync(rig, secs * SECOND));
    assert!(calls[3] < 10, "{calls:?}");
}
