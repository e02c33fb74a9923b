//! Goroutines are preempted, at the same steps in every replay, and get what they would natively.

use std::process::Command;
use std::time::Duration;

use driftwood_protocol::Spec;
use driftwood_runtime::{Code, Files, Step, World};

use crate::guests;
use crate::rig::{FakeWorld, Rig, spec};

/// Several times what any case takes, so that one that hangs fails.
const MAX_SLICES: usize = 200_000;

fn start(code: &Code, case: &str, env: &[(&str, &str)]) -> Rig {
    let env = env.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    let spec = Spec { args: vec![case.into()], env, memory_bytes: 400 << 20, ..spec() };
    Rig::new(code, spec, FakeWorld::ticking(Duration::from_micros(200)))
}

/// Runs until `is_done`, and with `disrupt` moves the program ever more rarely. Returns how often.
fn run_until(rig: &mut Rig, disrupt: bool, mut is_done: impl FnMut(&mut Rig) -> bool) -> u32 {
    let mut moves = 0;
    for slice in 0..MAX_SLICES {
        if let Step::Blocked { until: Some(until) } = rig.step().unwrap() {
            rig.world.advance(until.saturating_sub(rig.world.uptime()));
        }
        assert_eq!(String::from_utf8_lossy(&rig.stderr), "");
        if is_done(rig) {
            return moves;
        }
        if disrupt && slice >= 1 << moves && rig.checkpoint() {
            rig.crash(Duration::ZERO);
            moves += 1;
        }
    }
    panic!("it hangs after {:?}", String::from_utf8_lossy(&rig.stdout));
}

fn prints_as_natively(code: &Code, case: &str, env: &[(&str, &str)], disrupt: bool) -> Rig {
    let mut rig = start(code, case, env);
    run_until(&mut rig, disrupt, |rig| rig.program.exit_code().is_some());
    let mut native = Command::new("go");
    native.current_dir(guests::sources()).args(["run", "./busy", case]).envs(env.iter().copied());
    assert_eq!(String::from_utf8_lossy(&rig.stdout), guests::run(&mut native), "{case} {env:?}");
    rig
}

fn timers_collections_and_users_are_served_beside_every_kind_of_spinning(code: &Code) {
    let mut rig = start(code, "spin", &[]);
    run_until(&mut rig, true, |rig| rig.stdout == b"woken\n");
    let user = rig.connect_user();
    rig.peer(user).sender.write(b"anyone?");
    rig.deliver_from_peers();
    run_until(&mut rig, false, |rig| rig.peer(user).receiver.unread() == b"anyone?");
    rig.replay_on(code).unwrap();
}

/// The collector poisons what it frees, and checks each collection with a second one.
fn registers_survive_collections_and_moves(code: &Code) {
    let env = [("GODEBUG", "clobberfree=1,gccheckmark=1")];
    prints_as_natively(code, "compute", &env, true).replay_on(code).unwrap();
}

fn garbage_is_collected_while_one_goroutine_makes_it(code: &Code) {
    prints_as_natively(code, "litter", &[], false);
}

fn local_time_follows_tz(code: &Code) {
    for zone in ["America/New_York", ":Asia/Kolkata", "UTC", "", "Europe/Nowhere"] {
        prints_as_natively(code, "zones", &[("TZ", zone)], false);
    }
}

#[test]
fn busy_go_programs_behave_as_they_do_natively() {
    let code = guests::load("busy", &guests::go("busy"), &Files::default());
    timers_collections_and_users_are_served_beside_every_kind_of_spinning(&code);
    registers_survive_collections_and_moves(&code);
    garbage_is_collected_while_one_goroutine_makes_it(&code);
    local_time_follows_tz(&code);
}
