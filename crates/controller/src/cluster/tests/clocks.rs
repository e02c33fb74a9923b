//! Wall clocks that are set forward or back, and time that passes without a leader.

use std::time::Duration;

use driftwood_protocol::control::{Order, Report, millis};
use driftwood_protocol::long_sleep::SleepTime;

use super::world::*;
use crate::cluster::{Command, Job};
use crate::view::{Drain, TokenRequest, TokenRole};

const DAY: Duration = Duration::from_hours(24);

fn create_token(world: &mut World, id: &str, ttl: Duration) {
    let ttl_ms = Some(millis(ttl));
    let asked = TokenRequest { role: TokenRole::Read, apps: [].into(), name: None, ttl_ms };
    world.command(Command::CreateToken(id.into(), asked)).unwrap();
}

#[test]
fn tokens_alarms_and_events_go_by_the_wall_clock_once_it_has_been_corrected() {
    let mut world = World::with_programs(2, 2, 1);
    create_token(&mut world, "1", secs(300));
    world.put_away_until("p0", millis(world.now + secs(300)));
    world.cluster.set_wall(world.now + secs(600), world.now);
    world.pass(secs(1));
    assert!(world.cluster.grant_of("1").is_err());
    assert!(!world.is_away("p0"));
    world.start("p1").unwrap();
    let date_ms = millis(world.now + secs(600));
    assert_eq!(world.cluster.events_after(0).pop().unwrap().at_ms, date_ms);
}

#[test]
fn a_clock_that_is_ahead_for_a_while_deletes_nothing_and_shortens_no_drain() {
    let mut world = World::new(2, 2);
    create_token(&mut world, "1", secs(3_600));
    let forgetting = Job::ForgetLog(world.nodes["e1"].hello.boot);
    world.kill(&["e1"]);
    world.pass(secs(1));
    world.boot("e1", "r1");
    let drain = Drain { deadline_ms: Some(600_000), force: false };
    world.command(Command::Drain("a0".into(), drain)).unwrap();

    world.cluster.set_wall(world.now + DAY, world.now);
    create_token(&mut world, "2", DAY);
    world.pass(secs(120));
    world.boot("e2", "r0");
    world.pass(secs(1));
    assert!(!world.jobs.contains(&forgetting));
    assert!(matches!(world.nodes["a0"].settings.drain_within_ms, Some(470_000..=480_000)));

    world.cluster.set_wall(world.now, world.now);
    world.pass(secs(1_000));
    assert!(world.cluster.grant_of("1").is_ok());
    assert!(world.jobs.contains(&forgetting));
}

/// What `e0` would tell a new leader, so long after it last heard from this one.
fn time_kept(world: &World, outage: Duration) -> Report {
    let mut orders = world.nodes["e0"].received.iter().rev();
    let told = orders.find_map(|it| if let Order::KeepTime(it) = it { Some(*it) } else { None });
    let SleepTime { tag, ms } = told.unwrap();
    Report::TimeKept(SleepTime { tag, ms: ms + millis(outage) })
}

#[test]
fn an_outage_of_the_controllers_counts_for_a_long_sleepers_timer_and_not_for_a_lifetime() {
    let mut world = World::with_programs(2, 2, 2);
    super::revisions::deploy_with(&mut world, "[lifetime]\nidle = '5m'");
    world.put_away("p0", Some(660));
    world.put_away("p1", None);
    world.pass(secs(30));
    let kept = time_kept(&world, secs(600));
    world.now += secs(600);
    world.elect();
    ["e0", "e1"].into_iter().for_each(|name| world.report(name, kept.clone()));
    world.pass(ms(29_900));
    assert!(world.is_away("p0"));
    world.pass(secs(2));
    assert!(!world.is_away("p0") && world.is_away("p1"));
}

#[test]
#[should_panic = "a known issue"]
fn an_outage_that_no_executor_outlives_counts_for_a_long_sleepers_timer() {
    let mut world = World::with_programs(2, 2, 1);
    world.put_away("p0", Some(660));
    world.pass(secs(30));
    world.now += secs(600);
    // Nobody tells this leader of any time kept.
    world.elect();
    world.pass(secs(32));
    assert!(!world.is_away("p0"), "a known issue");
}

#[test]
fn a_late_word_of_an_outage_makes_no_timer_early_that_was_set_after_it() {
    let mut world = World::with_programs(2, 2, 1);
    let kept = time_kept(&world, secs(600));
    world.now += secs(600);
    world.elect();
    world.pass(secs(2));
    world.put_away("p0", Some(60));
    for _ in 0..2 {
        world.report("e0", kept.clone());
        world.pass(secs(2));
        assert!(world.is_away("p0"));
        world.elect();
    }
}

#[test]
fn a_token_does_not_outlive_its_ttl_under_a_leader_whose_clock_is_behind() {
    let mut world = World::new(2, 2);
    create_token(&mut world, "1", secs(30));
    create_token(&mut world, "2", secs(61));
    let kept = time_kept(&world, secs(60));
    world.now += secs(60);
    world.elect();
    world.cluster.set_wall(world.now - secs(600), world.now);
    world.report("e0", kept);
    assert_eq!(["1", "2"].map(|id| world.cluster.grant_of(id).is_ok()), [false, true]);
}
