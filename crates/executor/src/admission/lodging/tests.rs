use super::*;

const MIB: u64 = 1 << 20;
const CAPACITY_MIB: u64 = 1_000;
const STEP: Duration = Duration::from_millis(50);
/// From the order to sleep until the worker has gone.
const SLEEP_TAKES: Duration = Duration::from_millis(200);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

struct Guest {
    app: &'static str,
    mib: u64,
    /// When its last turn ended, while it is awake.
    rests_since: Option<Duration>,
    /// Its turns begin this often.
    used_every: Option<Duration>,
    timer: Duration,
    sleeps_at: Option<Duration>,
}

/// An executor that measures its memory every half second. A woken guest touches all of its own at once.
#[derive(Default)]
struct Rig {
    lodging: Lodging,
    now: Duration,
    measured: Measurement,
    guests: Vec<Guest>,
    woken: Vec<ProgramId>,
    slept: Vec<ProgramId>,
    fullest_mib: u64,
}

impl Rig {
    fn add(&mut self, app: &'static str, mib: u64) -> ProgramId {
        let (rests_since, used_every, timer, sleeps_at) = (None, None, Duration::MAX, None);
        self.guests.push(Guest { app, mib, rests_since, used_every, timer, sleeps_at });
        ProgramId(self.guests.len() as u64 - 1)
    }

    fn guest(&mut self, program: ProgramId) -> &mut Guest {
        &mut self.guests[usize::try_from(program.0).unwrap()]
    }

    fn sleepers(&mut self, app: &'static str, mib: u64, count: usize) -> Vec<ProgramId> {
        let all = Vec::from_iter((0..count).map(|_| self.add(app, mib)));
        all.iter().for_each(|it| self.lodging.handle_asleep(self.now, *it, app.into(), mib * MIB));
        self.play(seconds(1));
        all
    }

    fn in_use(&mut self, app: &'static str, mib: u64, every: Duration) -> ProgramId {
        let (program, now) = (self.add(app, mib), self.now);
        let guest = self.guest(program);
        (guest.rests_since, guest.used_every) = (Some(now), Some(every));
        self.play(seconds(5));
        program
    }

    fn claim(&mut self, programs: &[ProgramId], claimant: Claimant) {
        for &program in programs {
            if self.lodging.claim(self.now, program, claimant) {
                self.wake(program);
            }
        }
    }

    fn wake(&mut self, program: ProgramId) {
        assert!(self.lodging.claim(self.now, program, Claimant::Peer));
        self.guest(program).rests_since = Some(self.now);
        self.woken.push(program);
    }

    fn play(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.step();
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let (now, mut residents) = (self.now, Vec::new());
        for (program, it) in (0..).map(ProgramId).zip(&mut self.guests) {
            if it.sleeps_at.take_if(|at| *at <= now).is_some() {
                it.rests_since = None;
                self.lodging.handle_asleep(now, program, it.app.into(), it.mib * MIB);
                self.slept.push(program);
            }
            let Some(since) = &mut it.rests_since else { continue };
            if it.used_every.is_some_and(|every| now >= *since + every) {
                *since = now;
            }
            let rest = Some(Rest { since: *since, until: it.timer });
            residents.push(Resident { program, app: it.app.into(), bytes: it.mib * MIB, rest });
        }
        let used_bytes = residents.iter().map(|it| it.bytes).sum();
        self.fullest_mib = self.fullest_mib.max(used_bytes / MIB);
        if now >= self.measured.at + 10 * STEP {
            let memory = Memory { capacity_bytes: CAPACITY_MIB * MIB, used_bytes };
            self.measured = Measurement { memory, at: now };
        }
        self.lodging.handle_sample(now, self.measured, false, residents);
        while let Some(program) = self.lodging.poll_granted() {
            self.wake(program);
        }
        while let Some((program, _)) = self.lodging.poll_to_sleep() {
            self.guest(program).sleeps_at = Some(now + SLEEP_TAKES);
        }
    }
}

#[test]
fn ten_times_more_sleepers_than_fit_are_all_woken_in_turn_within_the_memory() {
    for claimant in [Claimant::Peer, Claimant::Turn, Claimant::Nobody] {
        let mut rig = Rig::default();
        let in_use = rig.in_use("chat", 100, 4 * STEP);
        let all = rig.sleepers("chat", 50, 200);
        assert!(rig.lodging.may_run_short());
        rig.claim(&all, claimant);
        rig.play(seconds(60));
        assert_eq!(rig.woken, all);
        assert!(rig.fullest_mib < 900 && !rig.slept.contains(&in_use), "{}", rig.fullest_mib);
    }
}

#[test]
fn a_start_reserves_what_its_apps_last_start_took() {
    let mut rig = Rig::default();
    rig.play(seconds(1));
    for count in [1, 100] {
        let all = Vec::from_iter((0..count).map(|_| rig.add("chat", 50)));
        all.iter().for_each(|it| rig.lodging.handle_arriving(rig.now, *it, "chat".into(), None));
        rig.claim(&all, Claimant::Peer);
        rig.play(seconds(30));
    }
    assert!(rig.woken.len() == 101 && rig.fullest_mib < 900, "{}", rig.fullest_mib);
}

#[test]
fn replicas_and_wakes_do_not_both_take_the_same_room() {
    let mut rig = Rig::default();
    let all = rig.sleepers("chat", 200, 4);
    rig.lodging.expect(rig.now, ProgramId(99), 240 * MIB);
    rig.claim(&all, Claimant::Peer);
    assert_eq!(rig.woken, all[..2]);
    rig.lodging.expect(rig.now, ProgramId(98), 240 * MIB);
    assert!(!rig.lodging.has_room_for_move(100 * MIB));
    rig.play(seconds(10));
    assert!(rig.woken == all && rig.lodging.has_room_for_move(100 * MIB));
}

#[test]
fn with_memory_to_spare_no_wake_waits_and_nobody_sleeps_early() {
    let mut rig = Rig::default();
    let all = rig.sleepers("chat", 50, 6);
    assert!(!rig.lodging.may_run_short());
    rig.claim(&all, Claimant::Turn);
    assert_eq!(rig.woken, all);
    rig.play(seconds(15));
    assert_eq!(rig.slept, []);
}

#[test]
fn one_apps_storm_neither_puts_a_smaller_apps_programs_to_sleep_nor_holds_up_their_wakes() {
    let mut rig = Rig::default();
    let thinking = rig.in_use("quiet", 50, seconds(8));
    let (quiet, storm) = (rig.sleepers("quiet", 50, 1), rig.sleepers("storm", 50, 400));
    rig.claim(&storm, Claimant::Peer);
    rig.play(seconds(10));
    rig.claim(&quiet, Claimant::Turn);
    assert_eq!(rig.woken.last(), quiet.last());
    rig.play(seconds(10));
    assert!(rig.lodging.has_line() && !rig.slept.contains(&thinking));
}

#[test]
fn an_app_with_less_than_its_share_gives_way_when_no_other_can() {
    let mut rig = Rig::default();
    (0..3).for_each(|_| _ = rig.in_use("busy", 200, STEP));
    let (idle, wanted) = (rig.sleepers("quiet", 200, 1), rig.sleepers("busy", 200, 1));
    rig.claim(&idle, Claimant::Peer);
    rig.claim(&wanted, Claimant::Peer);
    rig.play(seconds(5));
    assert!(rig.slept.starts_with(&idle) && rig.woken.ends_with(&wanted));
}

#[test]
fn users_go_before_alarms_which_still_get_one_place_in_ten() {
    let mut rig = Rig::default();
    let (alarms, asked) = (rig.sleepers("chat", 50, 100), rig.sleepers("chat", 50, 100));
    rig.claim(&alarms, Claimant::Nobody);
    let at_once = rig.woken.len();
    rig.claim(&asked, Claimant::Turn);
    rig.play(seconds(60));
    let next = &rig.woken[at_once..][..50];
    assert_eq!(next.iter().filter(|it| alarms.contains(it)).count(), 5);
}

#[test]
fn a_stream_of_small_wakes_does_not_keep_a_large_one_out() {
    let mut rig = Rig::default();
    let (small, large) = (rig.sleepers("chat", 20, 600), rig.sleepers("chat", 240, 1));
    rig.claim(&small[..50], Claimant::Peer);
    rig.play(STEP);
    rig.claim(&large, Claimant::Peer);
    rig.play(STEP);
    rig.claim(&small[50..], Claimant::Peer);
    rig.play(seconds(10));
    assert!(rig.lodging.has_line() && rig.woken.contains(&large[0]));
}

#[test]
fn a_sleeper_that_does_not_fit_beside_programs_in_use_is_reported_and_holds_up_no_smaller_one() {
    let mut rig = Rig::default();
    (0..5).for_each(|_| _ = rig.in_use("chat", 150, STEP));
    let (large, small) = (rig.sleepers("chat", 200, 30), rig.sleepers("chat", 20, 1));
    rig.claim(&large, Claimant::Peer);
    rig.claim(&small, Claimant::Turn);
    rig.play(seconds(4));
    assert_eq!((&rig.woken, rig.lodging.crowded_out(rig.now)[0]), (&small, (large[0], 200 * MIB)));
}

/// Nothing says how much of its heap a guest will touch, and the leader moves programs in use only from 85%.
#[test]
#[should_panic = "a known issue"]
fn a_sleeper_is_woken_if_its_whole_heap_fits_beside_the_programs_in_use() {
    let mut rig = Rig::default();
    (0..5).for_each(|_| _ = rig.in_use("chat", 140, STEP));
    let large = rig.sleepers("chat", 220, 1);
    rig.claim(&large, Claimant::Peer);
    rig.play(seconds(30));
    assert!(rig.woken == large, "a known issue");
}

#[test]
fn a_refused_request_gives_back_its_place_or_its_memory_but_not_an_alarms_claim() {
    let mut rig = Rig::default();
    let all = rig.sleepers("chat", 200, 6);
    let have_room = all.iter().filter(|it| rig.lodging.claim(rig.now, **it, Claimant::Turn));
    assert_eq!(have_room.count(), 3);
    rig.claim(&all[5..], Claimant::Nobody);
    all.iter().for_each(|it| rig.lodging.handle_turn_gone(rig.now, *it));
    rig.play(seconds(5));
    assert_eq!((&rig.woken[..], rig.lodging.reserved_bytes), (&all[5..], 0));
}

#[test]
fn a_program_whose_timer_is_near_stays_awake() {
    let mut rig = Rig::default();
    let all = rig.sleepers("chat", 190, 4);
    rig.guest(all[0]).timer = rig.now + SLEEP_MIN;
    rig.claim(&all, Claimant::Peer);
    rig.play(seconds(3));
    assert_eq!(rig.slept, [all[1]]);
}
