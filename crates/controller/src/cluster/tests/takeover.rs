//! What a new leader does first.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::control::{Occasion, Order, Secret};
use driftwood_protocol::heartbeat::{Heartbeat, HeartbeatVerifier, LogProgress};
use driftwood_protocol::holding::Supply;
use driftwood_protocol::{FormatLevel, ProgramId, Spec};

use super::world::*;
use crate::cluster::fleet::Executor;
use crate::cluster::{Heard, Input, TICK};
use crate::records::{ProgramRecord, at_level, decode, decrypt, encode, encrypt};
use crate::view::ProgramState;

/// Has the next leader hear every executor, and those that are paused last so long ago.
fn hear_all(world: &mut World, silence: Duration) {
    let executors = world.nodes.values().filter(|it| it.is_executor());
    let heard = executors.map(|it| Heard {
        boot: it.hello.boot,
        verifier: HeartbeatVerifier::new(Secret::default()),
        silence: silence * it.is_paused.into(),
    });
    world.heard = heard.collect();
}

fn orders(world: &World) -> impl Iterator<Item = &Order> {
    world.nodes.values().flat_map(|it| &it.received)
}

#[test]
fn a_racks_programs_get_their_owners_first_and_then_their_standbys_even_from_the_next_leader() {
    for leader_dies in [false, true] {
        let mut world = World::with_programs(8, 4, 1_200);
        world.pass(secs(5));
        world.nodes.values_mut().for_each(|it| it.received.clear());
        world.kill(&["e0", "e4"]);
        world.pass(2 * TICK);
        let count = |is_it: fn(&&Order) -> bool| orders(&world).filter(is_it).count();
        assert_eq!(count(|it| matches!(it, Order::Assign(_))), 300);
        assert_eq!(count(|it| matches!(it, Order::Keep(..))), 300);
        assert_eq!(count(|it| matches!(it, Order::Hold(..) | Order::Feed(..))), 0);

        if leader_dies {
            world.elect();
        }
        world.pass(secs(2));
        for program in world.cluster.fleet.programs().values() {
            let id = program.id();
            let holders = world.nodes.values().filter(|it| it.warm.contains_key(&id)).count();
            assert!(holders >= 2, "program {id} has {holders} standbys");
        }
        let fed = orders(&world).filter_map(|it| match it {
            Order::Feed(id, standbys) if standbys.addresses.len() >= 2 => Some(*id),
            _ => None,
        });
        let fed = BTreeSet::from_iter(fed);
        assert!(
            orders(&world).all(|it| !matches!(it, Order::Assign(it) if !fed.contains(&it.spec.id)))
        );
    }
}

#[test]
fn when_a_rack_is_lost_with_the_leader_awaited_programs_go_first_and_restating_comes_last() {
    let mut world = World::with_programs(8, 4, 8_000);
    world.pass(secs(5));
    ["e0", "e4", "a0"].iter().for_each(|it| world.node(it).is_paused = true);
    hear_all(&mut world, ms(500));
    world.nodes.values_mut().for_each(|it| it.received.clear());
    world.is_journal_down = true;
    world.elect();
    let victims = world.cluster.fleet.duties(world.nodes["e4"].hello.boot, Executor::owned);
    world.cluster.handle_demand(&victims[997..998]);
    world.pass(3 * TICK);

    assert_eq!(world.evictions().len(), 2);
    let assigned = |world: &World| -> Vec<ProgramId> {
        orders(world)
            .filter_map(|it| if let Order::Assign(it) = it { Some(it.spec.id) } else { None })
            .collect()
    };
    world.cluster.handle_demand(&victims[999..]);
    world.is_journal_down = false;
    world.run_until_idle();
    assert!(assigned(&world).contains(&victims[999]) && !assigned(&world).contains(&victims[998]));
    assert!(assigned(&world).contains(&victims[997]), "it was asked for before the verdict");
    world.cluster.handle_demand(&victims[998..]);
    world.run_until_idle();
    assert!(assigned(&world).contains(&victims[998]) && assigned(&world).len() < 300);

    let synced = |world: &World| {
        orders(world).filter(|it| matches!(it, Order::Sync(it) if it.is_last)).count()
    };
    assert!(synced(&world) <= 1);
    world.pass(secs(3));
    assert_eq!((synced(&world), assigned(&world).len()), (6, 2_000));
}

#[test]
fn a_new_leader_has_the_programs_that_were_awake_restored_by_even_heirs_before_it_has_saved_anything()
 {
    let mut world = World::with_programs(24, 3, 2_400);
    world.pass(secs(20));
    let lost = Vec::from_iter((0..8).map(|it| format!("e{}", 3 * it)));
    let mut awake = BTreeSet::new();
    for name in (0..2_400).filter(|it| it % 5 > 0).map(|it| format!("p{it}")) {
        let (owner, incarnation) = (world.owner(&name), world.incarnation(&name));
        let log = world.nodes[&owner].hello.boot;
        awake.extend(lost.contains(&owner).then_some(incarnation.program));
        for standby in world.inspect(&name).standbys {
            world.node(&standby).forwarded.entry(log).or_default().push(incarnation);
        }
    }
    let unready = *awake.first().unwrap();
    let name = world.cluster.fleet.program(unready).unwrap().spec.name.clone();
    let [first, second] = world.inspect(&name).standbys.try_into().unwrap();
    world.node(&first).supplies.insert(unready, Supply::NoRoom);

    lost.iter().for_each(|it| world.node(it).is_paused = true);
    hear_all(&mut world, ms(500));
    world.is_metadata_down = true;
    world.elect();
    let replicas = world.nodes.values().flat_map(|it| it.replicas.iter().copied());
    assert_eq!(BTreeSet::from_iter(replicas), awake);
    assert!(world.nodes[&second].replicas.contains(&unready));
    let most = world.nodes.values().map(|it| it.replicas.len()).max().unwrap();
    assert!(most <= awake.len() / 16 + 6, "one heir has {most} of {}", awake.len());

    world.is_metadata_down = false;
    world.run_until_idle();
    let running = world.nodes.values().filter(|it| !it.is_paused).flat_map(|it| it.running());
    assert!(BTreeSet::from_iter(running.map(|it| it.program)).is_superset(&awake));
}

#[test]
fn a_new_leader_has_heirs_replay_as_far_as_it_heard_the_log_to_be_durable_as_a_follower() {
    let mut world = World::with_programs(3, 3, 1);
    world.pass(secs(20));
    let (owner, incarnation) = (world.owner("p0"), world.incarnation("p0"));
    let (log, progress) =
        (world.nodes[&owner].hello.boot, world.nodes[&owner].vitals.log_progress());
    for standby in world.inspect("p0").standbys {
        world.node(&standby).forwarded.insert(log, vec![incarnation]);
    }
    world.node(&owner).is_paused = true;
    hear_all(&mut world, ms(500));
    let heard = world.heard.iter_mut().find(|it| it.boot == log).unwrap();
    heard.verifier.verify(&Heartbeat::sign(&Secret::default(), log, 0, progress)).unwrap();
    world.is_metadata_down = true;
    world.elect();
    let prepared = orders(&world).filter_map(|it| match it {
        Order::Prepare(it, occasion) => Some((it.history.latest.spans.last()?.to?, *occasion)),
        _ => None,
    });
    assert!(progress.durable.0 > 0);
    assert_eq!(Vec::from_iter(prepared), [(progress.durable, Occasion::Failure)]);
}

#[test]
fn a_new_leader_shares_a_rack_evenly_though_only_some_standbys_have_reported() {
    let mut world = World::with_programs(24, 3, 2_400);
    world.pass(secs(20));
    let lost = Vec::from_iter((0..8).map(|it| format!("e{}", 3 * it)));
    lost.iter().for_each(|it| world.node(it).is_paused = true);
    hear_all(&mut world, ms(500));
    world.elect();
    world.pass(secs(3));
    let loads = world.nodes.values().filter(|it| it.is_executor() && !it.is_paused);
    let loads = Vec::from_iter(loads.map(|it| it.running().count()));
    assert!(loads.iter().all(|it| (130..=160).contains(it)), "{loads:?}");
}

#[test]
fn an_executor_that_is_slow_to_connect_is_not_evicted_while_it_is_heard_or_if_it_never_was() {
    for is_heard in [true, false] {
        let mut world = World::with_programs(4, 4, 4);
        hear_all(&mut world, Duration::ZERO);
        let boot = world.node("e0").hello.boot;
        world.heard.retain(|it| is_heard || it.boot != boot);
        world.node("e0").is_paused = true;
        world.elect();
        for serial in 0..40 {
            world.input(Input::Heartbeat(
                Heartbeat::sign(&Secret::default(), boot, serial, LogProgress::default()),
                ms(0),
            ));
            world.pass(TICK);
        }
        assert!(world.evictions().is_empty());
    }
}

#[test]
fn a_follower_that_had_lost_most_executors_evicts_none_for_that() {
    let mut world = World::with_programs(9, 3, 9);
    (1..9).for_each(|it| world.node(&format!("e{it}")).is_paused = true);
    hear_all(&mut world, secs(20));
    world.elect();
    world.pass(secs(2));
    assert!(world.evictions().is_empty());
}

#[test]
fn an_assignment_that_the_last_leader_saved_and_never_sent_is_repeated_at_once() {
    let mut world = World::with_programs(2, 2, 4_100);
    world.pass(secs(5));
    world.nodes.values_mut().for_each(|it| it.defers_orders = true);
    world.start("late").unwrap_err();
    world.ask(crate::Command::Start(crate::view::Start {
        app: "chat".into(),
        name: "later".into(),
        ..Default::default()
    }));
    world.nodes.values_mut().for_each(|it| it.defers_orders = false);
    world.elect();
    let runs = |world: &World, name| {
        let id = world.cluster.inspect(name).unwrap().program.id;
        world.nodes.values().any(|node| node.running().any(|it| it.program == id))
    };
    assert!(runs(&world, "later") && !runs(&world, "late"));
    world.pass(secs(2));
    assert!(runs(&world, "late"));
}

#[test]
fn records_of_level_1_are_all_rewritten_though_leaders_die_half_way() {
    let mut world = World::with_programs(3, 3, 2_500);
    let mut specs = Vec::new();
    for (path, value) in &mut world.metadata {
        if path.starts_with("programs/") {
            *value = at_level(FormatLevel::V1, encode(&decode::<ProgramRecord>(value).unwrap()));
        } else if path.starts_with("specs/") {
            let spec: Spec = decrypt(value, &world.vault).unwrap();
            *value = at_level(FormatLevel::V1, encrypt(&spec, &world.vault, [0; 12]));
            specs.push((path.clone(), spec));
        }
    }
    let old = |world: &World| world.metadata.values().filter(|it| it.starts_with(b"v1 ")).count();
    world.elect();
    world.pass(TICK);
    assert!((1..5_000).contains(&old(&world)));
    world.is_metadata_down = true;
    world.pass(secs(1));
    world.elect();
    world.is_metadata_down = false;
    world.pass(secs(2));

    assert_eq!(old(&world), 0);
    assert_eq!(world.cluster.status().programs[&ProgramState::Running], 2_500);
    for (path, spec) in specs {
        assert_eq!(decrypt(&world.metadata[&path], &world.vault), Ok(spec));
    }
}

#[test]
fn no_standby_is_replaced_for_not_having_reported_to_a_leader_that_had_long_followed() {
    let mut world = World::with_programs(4, 4, 4_000);
    (0..4_000).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    world.pass(secs(90));
    world.commits.clear();
    world.elect();
    world.pass(secs(5));
    assert!(!world.commits.iter().flatten().any(|it| it.path.starts_with("programs/")));
}
