use std::ops::Range;

use driftwood_protocol::control::millis;
use driftwood_protocol::timeouts::{EVICT_AFTER, LAG_MAX, TICK};

use super::*;

const SILENT: Verdict = Verdict::Failed(Cause::Silent);
const STALLED: Verdict = Verdict::Failed(Cause::Stalled);
const CUT_OFF: Verdict = Verdict::Failed(Cause::CutOff);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Copy, PartialEq)]
enum Behaviour {
    Well,
    Silent,
    /// Its heartbeats arrive, and nothing on its connection does.
    HeartbeatsOnly,
    /// Its log has not moved since then.
    Stalled(Duration),
    /// Nor has it reached the journal.
    CutOff(Duration),
}

/// Executors `0`, `1`… dealt over racks, under a leader that has settled.
struct Fleet {
    detector: Detector,
    now: Duration,
    behaviours: Vec<Behaviour>,
}

impl Fleet {
    fn new(executors: usize, racks: u64) -> Self {
        let (now, behaviours) = (Duration::ZERO, vec![Behaviour::Well; executors]);
        let mut fleet = Self { detector: Detector::new(EVICT_AFTER, now), now, behaviours };
        fleet.elect(racks);
        fleet.pass(LAG_MAX);
        fleet
    }

    fn elect(&mut self, racks: u64) {
        self.detector = Detector::new(EVICT_AFTER, self.now);
        for index in 0..self.behaviours.len() as u64 {
            self.detector.watch(Boot(index), Kind::Executor { rack: (index % racks).to_string() });
            self.detector.handle_connected(Boot(index));
        }
    }

    fn set(&mut self, executors: Range<usize>, behaviour: Behaviour) {
        self.behaviours[executors].fill(behaviour);
    }

    fn stall(&mut self, executors: Range<usize>) {
        self.set(executors, Behaviour::Stalled(self.now));
    }

    fn cut_off(&mut self, executors: Range<usize>) {
        self.set(executors, Behaviour::CutOff(self.now));
    }

    /// A tick that comes `gap` after the last.
    fn tick(&mut self, gap: Duration) {
        self.now += gap;
        self.detector.handle_time(self.now);
        for (boot, &behaviour) in (0..).map(Boot).zip(&self.behaviours) {
            let (stalled_ms, unreached_ms) = match behaviour {
                Behaviour::Silent => continue,
                Behaviour::Stalled(since) => (millis(self.now - since), 0),
                Behaviour::CutOff(since) => (millis(self.now - since), millis(self.now - since)),
                Behaviour::Well | Behaviour::HeartbeatsOnly => (0, 0),
            };
            if behaviour != Behaviour::HeartbeatsOnly {
                self.detector.handle_report(boot);
            }
            let log = LogProgress { stalled_ms, unreached_ms, ..LogProgress::default() };
            self.detector.handle_heartbeat(boot, log, Duration::ZERO);
        }
        self.detector.handle_tick();
    }

    /// Nobody may be suspected meanwhile.
    #[track_caller]
    fn pass(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / TICK.as_millis() {
            self.tick(TICK);
            let mut verdicts = self.detector.nodes.keys().map(|&it| self.detector.verdict(it));
            assert!(verdicts.all(|it| it == Verdict::Alive), "at {:?}", self.now);
        }
    }

    fn ms_until(&mut self, executor: u64, verdict: Verdict) -> u128 {
        let began = self.now;
        while self.detector.verdict(Boot(executor)) != verdict {
            assert!(self.now < began + ms(60_000), "it never came to {verdict:?}");
            self.tick(TICK);
        }
        (self.now - began).as_millis()
    }
}

#[test]
fn a_silent_executor_is_suspected_and_then_fails_however_often_it_has_been_late() {
    let mut fleet = Fleet::new(3, 3);
    for _ in 0..3 {
        fleet.set(0..1, Behaviour::Silent);
        assert_eq!([fleet.ms_until(0, Verdict::Suspect), fleet.ms_until(0, SILENT)], [100, 150]);
        fleet.set(0..1, Behaviour::Well);
        fleet.pass(TICK);
    }
}

#[test]
fn a_verdict_comes_when_the_time_since_the_last_heartbeats_arrival_is_up_and_not_at_a_tick() {
    let mut fleet = Fleet::new(5, 5);
    fleet.set(0..2, Behaviour::Silent);
    let began = fleet.now;
    fleet.detector.handle_time(began + TICK);
    fleet.detector.handle_heartbeat(Boot(0), LogProgress::default(), TICK - ms(7));
    fleet.detector.handle_heartbeat(Boot(1), LogProgress::default(), TICK - ms(31));
    while fleet.detector.verdict_due_at().is_none() {
        fleet.tick(TICK);
    }
    for (boot, arrival) in [(Boot(0), ms(7)), (Boot(1), ms(31))] {
        let due = began + arrival + EVICT_AFTER;
        assert_eq!(fleet.detector.verdict_due_at(), Some(due));
        for (now, verdict) in [(due - ms(1), Verdict::Suspect), (due, SILENT)] {
            fleet.detector.handle_time(now);
            fleet.detector.handle_verdict_due();
            assert_eq!(fleet.detector.verdict(boot), verdict);
        }
    }
    assert_eq!(fleet.detector.verdict_due_at(), None);
}

#[test]
fn a_silent_rack_fails_as_soon_as_one_executor_would_even_if_it_is_most_of_the_fleet() {
    let mut fleet = Fleet::new(3, 2);
    fleet.set(0..1, Behaviour::Silent);
    fleet.set(2..3, Behaviour::Silent);
    assert_eq!([fleet.ms_until(0, SILENT), fleet.ms_until(2, SILENT)], [250, 0]);
}

#[test]
fn a_silence_that_most_racks_share_raises_no_suspicion_and_is_believed_only_late() {
    let mut fleet = Fleet::new(9, 3);
    fleet.set(1..9, Behaviour::Silent);
    fleet.pass(ms(9_950));
    assert_eq!(fleet.ms_until(1, SILENT), 50);
}

#[test]
fn a_leader_that_hears_nobody_counts_nothing() {
    let mut fleet = Fleet::new(3, 3);
    fleet.set(0..3, Behaviour::Silent);
    fleet.pass(ms(60_000));
    assert!(fleet.detector.hears_nobody());
    fleet.set(0..1, Behaviour::Well);
    fleet.pass(ms(9_000));
}

#[test]
fn an_overloaded_leader_counts_its_ticks_and_not_the_time_between_them() {
    let mut fleet = Fleet::new(3, 3);
    for behaviour in [Behaviour::Silent, Behaviour::Well].repeat(10) {
        fleet.set(0..1, behaviour);
        fleet.tick(LEADER_PAUSE);
        assert_eq!(fleet.detector.verdict(Boot(0)), Verdict::Alive);
    }
}

#[test]
fn after_a_pause_of_the_leader_each_node_is_in_doubt_until_it_connects_again() {
    let mut fleet = Fleet::new(5, 5);
    fleet.tick(LEADER_PAUSE + TICK);
    assert!(!fleet.detector.trusts_connection(Boot(0)));
    fleet.detector.handle_connected(Boot(0));
    assert!(fleet.detector.trusts_connection(Boot(0)));

    fleet.set(0..2, Behaviour::Silent);
    assert_eq!([fleet.ms_until(0, SILENT), fleet.ms_until(1, SILENT)], [250, 2_250]);
}

#[test]
fn what_is_read_after_a_pause_of_the_leader_shows_only_that_a_node_lived_when_that_began() {
    let mut fleet = Fleet::new(3, 3);
    let paused_at = fleet.now;
    fleet.tick(ms(120_000));
    fleet.tick(ms(60_000));
    fleet.set(0..1, Behaviour::Silent);
    (0..20).for_each(|_| fleet.tick(TICK));
    let alive_at = [0, 1].map(|it| fleet.detector.alive_at(Boot(it)));
    assert_eq!(alive_at, [Some(paused_at), Some(fleet.now)]);

    fleet.detector.watch(Boot(9), Kind::Executor { rack: "0".into() });
    assert_eq!(fleet.detector.alive_at(Boot(9)), None);
}

#[test]
fn heartbeats_keep_an_executor_alive_through_a_stuck_connection_but_not_for_ever() {
    let mut fleet = Fleet::new(3, 3);
    fleet.set(0..1, Behaviour::HeartbeatsOnly);
    fleet.pass(ms(3_000));
    assert_eq!(fleet.ms_until(0, SILENT), 250);
}

#[test]
fn executors_of_several_racks_that_go_mute_in_turn_are_given_the_benefit_of_the_doubt() {
    let mut fleet = Fleet::new(30, 3);
    for executor in 0..10 {
        fleet.set(executor..executor + 1, Behaviour::HeartbeatsOnly);
        fleet.pass(ms(100));
    }
    fleet.pass(ms(9_000));
    // One that dies meanwhile is no less quickly found.
    fleet.set(20..21, Behaviour::Silent);
    assert_eq!(fleet.ms_until(20, SILENT), 250);
    assert_eq!(fleet.ms_until(0, SILENT), 2_750);
}

#[test]
fn a_rack_that_goes_mute_is_not() {
    let mut fleet = Fleet::new(6, 3);
    [0, 3].into_iter().for_each(|it| fleet.set(it..it + 1, Behaviour::HeartbeatsOnly));
    assert_eq!([fleet.ms_until(0, SILENT), fleet.ms_until(3, SILENT)], [3_250, 0]);
}

#[test]
fn an_executor_that_alone_cannot_reach_the_journal_is_suspected_and_then_fails() {
    for executors in [2, 3, 300] {
        let mut fleet = Fleet::new(executors, 3);
        fleet.cut_off(0..1);
        assert_eq!([fleet.ms_until(0, Verdict::Suspect), fleet.ms_until(0, CUT_OFF)], [900, 150]);
    }
}

#[test]
fn an_election_or_a_slow_journal_puts_that_verdict_off_by_a_moment_at_most() {
    for (elected_after_ms, then_ms) in [(0, 1_050), (500, 550), (850, 300)] {
        let mut fleet = Fleet::new(3, 3);
        fleet.stall(1..3);
        fleet.cut_off(0..1);
        fleet.pass(ms(elected_after_ms));
        fleet.elect(3);
        assert_eq!(fleet.ms_until(0, CUT_OFF), then_ms);
    }
}

#[test]
fn a_log_that_reaches_the_journal_but_alone_commits_nothing_fails_in_the_end() {
    let mut fleet = Fleet::new(3, 3);
    fleet.stall(0..1);
    fleet.pass(LAG_MAX);
    assert_eq!(fleet.ms_until(0, STALLED), 50);
}

#[test]
fn after_an_outage_each_executor_gets_the_whole_time_to_reach_the_journal_again() {
    let mut fleet = Fleet::new(3, 3);
    fleet.cut_off(0..3);
    fleet.pass(ms(30_000));
    fleet.stall(1..3);
    assert_eq!(fleet.ms_until(0, CUT_OFF), 1_050);
}

#[test]
fn a_journal_that_is_slow_for_all_fails_nobody_though_some_log_is_always_moving() {
    let mut fleet = Fleet::new(3, 3);
    fleet.stall(0..3);
    for committer in (0..3).cycle().take(30) {
        fleet.pass(ms(700));
        fleet.stall(committer..committer + 1);
    }
}

#[test]
fn a_log_is_blamed_the_less_the_more_others_are_waiting_too() {
    let mut fleet = Fleet::new(3, 3);
    fleet.stall(0..2);
    fleet.pass(LAG_MAX * 2 - ms(500));
    assert_eq!(fleet.ms_until(0, STALLED), 300);
}

#[test]
fn a_log_is_not_blamed_for_time_in_which_the_others_were_slow_too() {
    let mut fleet = Fleet::new(2, 2);
    fleet.stall(0..1);
    for _ in 0..10 {
        fleet.stall(1..2);
        fleet.pass(ms(900));
    }
    fleet.set(1..2, Behaviour::Well);
    assert!(fleet.ms_until(0, STALLED) < 3_000);
}

#[test]
fn a_busy_executor_is_not_blamed_for_an_outage_that_idle_ones_meet_later() {
    let mut fleet = Fleet::new(3, 3);
    fleet.cut_off(0..1);
    fleet.pass(ms(550));
    fleet.cut_off(1..3);
    fleet.pass(ms(60_000));
}

#[test]
fn the_last_log_to_recover_from_an_outage_is_given_time_but_not_for_ever() {
    let mut fleet = Fleet::new(3, 3);
    fleet.stall(0..3);
    fleet.pass(ms(30_000));
    fleet.set(1..3, Behaviour::Well);
    fleet.pass(ms(4_500));
    assert!(fleet.ms_until(0, STALLED) <= 500);
}

#[test]
fn an_executor_that_wakes_from_a_pause_is_not_failed_for_the_wait_that_it_reports() {
    let mut fleet = Fleet::new(3, 3);
    fleet.set(0..1, Behaviour::Silent);
    (0..4).for_each(|_| fleet.tick(TICK));
    fleet.set(0..1, Behaviour::CutOff(fleet.now - ms(3_000)));
    fleet.pass(ms(500));
}
