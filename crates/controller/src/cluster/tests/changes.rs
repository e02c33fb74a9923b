//! Upgrades and forks.

use driftwood_protocol::Epoch;
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::{Order, Outcome, Report, Status};
use driftwood_protocol::upgrade::NotUpgraded;

use super::world::*;
use crate::cluster::{Command, Input, Job, Layers};
use crate::view::{Fork, RefusalKind, Upgrade};

fn upgrade() -> Command {
    Command::Upgrade("p0".into(), Upgrade::default())
}

#[test]
fn an_upgrade_that_its_leader_did_not_save_leaves_the_old_code_and_uses_up_the_trials_epoch() {
    let mut world = World::with_programs(2, 2, 1);
    let layers = world.checkpoint("p0", &[1]);
    world.pass(secs(1));
    world.deploy("new");
    let old = world.inspect("p0").module;
    world.is_metadata_down = true;
    world.ask(upgrade());
    world.run_until_idle();
    world.is_metadata_down = false;
    world.elect();
    world.pass(secs(2));

    let program = world.inspect("p0");
    assert_eq!((program.module, program.history.latest.checkpoint.layers), (old, layers));
    let epochs = Vec::from_iter(program.history.latest.spans.iter().map(|span| span.epoch));
    assert_eq!(epochs, [Epoch(1), Epoch(3)]);
}

#[test]
fn an_upgrade_that_keeps_being_interrupted_or_losing_its_program_ends_with_the_reason() {
    for (is_lost, reason) in [(false, "no luck"), (true, "gave it up")] {
        let mut world = World::with_programs(1, 1, 1);
        world.deploy("new");
        world.node("e0").defers_orders = true;
        let request = world.ask(upgrade());
        let mut tries = 0;
        for _ in 0..190 {
            let node = world.node("e0");
            let order = node.unread.extract_if(.., |it| matches!(it, Order::Upgrade { .. })).last();
            let at = node.vitals.durable;
            world.handle_deferred_orders("e0");
            world.node("e0").defers_orders = true;
            if let Some(Order::Upgrade { incarnation, spec, .. }) = order {
                tries += 1;
                let why = NotUpgraded::Interrupted("no luck".into());
                let report = match is_lost {
                    true => Report::Status(incarnation, Status::Released(at)),
                    false => Report::NotUpgraded(incarnation, spec.uid.clone(), why),
                };
                if is_lost {
                    world.node("e0").programs.insert(incarnation, Status::Released(at));
                }
                world.report("e0", report);
            }
            world.pass(ms(100));
        }
        assert_eq!(tries, 5);
        assert!(world.wait(request).unwrap_err().error.contains(reason));
    }
}

#[test]
fn new_code_and_its_history_are_saved_together() {
    let mut world = World::with_programs(2, 2, 1);
    world.checkpoint("p0", &[1]);
    world.deploy("new");
    let (owner, uid) = (world.owner("p0"), world.cluster.past("p0").unwrap().spec.uid.clone());
    world.command(upgrade()).unwrap();
    world.elect();

    let mut past = world.cluster.past("p0").unwrap();
    let refuge = past.history.refuge.take().unwrap();
    assert!(refuge.old_code.is_some() && refuge.lineage.checkpoint.layers.len() == 1);
    assert!(past.spec.module.0 == "new" && past.spec.uid != uid && world.owner("p0") == owner);
    assert_eq!(past.history.layers().count(), 0);
    assert_eq!(Vec::from_iter(past.history.spans().map(|span| span.epoch)), [Epoch(2), Epoch(3)]);
}

#[test]
fn the_old_codes_past_is_kept_only_for_as_long_as_the_takeover_is() {
    let mut world = World::with_programs(2, 2, 1);
    world.checkpoint("p0", &[1]);
    world.deploy("new");
    world.command(upgrade()).unwrap();
    for (serial, is_kept) in [(1, true), (2, false)] {
        world.checkpoint("p0", &[serial]);
        world.pass(secs(6));
        assert_eq!(world.inspect("p0").history.refuge.is_some(), is_kept);
    }
}

#[test]
fn an_upgrade_that_has_waited_does_not_install_a_release_which_was_withdrawn_meanwhile() {
    let mut world = World::with_programs(1, 1, 1);
    let good = world.inspect("p0").module;
    world.deploy("bad");
    world.node("e0").defers_orders = true;
    world.ask(upgrade());
    world.pass(ms(100));
    world.ask(deployment(&good.0));
    world.node("e0").defers_orders = false;
    world.pass(secs(2));
    assert!(world.nodes["e0"].received.iter().any(|it| matches!(it, Order::Upgrade { .. })));
    let is_bad = |it: &Order| matches!(it, Order::Assign(it) if it.spec.module != good);
    assert!(!world.nodes["e0"].received.iter().any(is_bad));
}

#[test]
fn a_fork_that_fails_before_its_first_checkpoint_is_rescued_through_its_parents_past() {
    let mut world = World::with_programs(1, 1, 1);
    let layers = world.checkpoint("p0", &[1]);
    let fork = |of: &str, name: &str| {
        Command::Fork(of.into(), Fork { name: name.into(), ..Fork::default() })
    };
    world.command(fork("p0", "child")).unwrap();
    world.end("child", Outcome::Failed("trap".into()));
    world.command(fork("child", "rescue")).unwrap();

    let (failed, rescue) = (world.inspect("child").history, world.inspect("rescue").history);
    assert_eq!(rescue.parent().unwrap().lineage(), failed.latest);
    assert_eq!(rescue.parent().unwrap().checkpoint.layers, layers);
    assert!(failed.spans().all(|span| rescue.spans().any(|it| it == span)));
}

#[test]
fn a_parents_layers_and_log_outlive_it_until_its_fork_has_no_use_for_them() {
    let mut world = World::with_programs(2, 2, 1);
    let (parent, inherited) = (world.incarnation("p0").program, world.checkpoint("p0", &[1]));
    let log = world.inspect("p0").history.latest.spans[0].log;
    world
        .command(Command::Fork("p0".into(), Fork { name: "child".into(), ..Fork::default() }))
        .unwrap();
    for serial in 2..5 {
        world.checkpoint("p0", &[serial]);
        world.pass(secs(6));
    }
    world.command(Command::Stop("p0".into())).unwrap();
    world.pass(secs(6));
    world.command(Command::Remove("p0".into())).unwrap();
    world.kill(&["e0"]);
    world.pass(secs(1));
    world.elect();
    world.pass(secs(60));
    let harms_fork = |job: &Job| match job {
        Job::Collect(id, Layers::Superseded(named)) => {
            *id == parent && !named.is_empty() && !named.contains(&inherited[0])
        }
        Job::Collect(id, Layers::All) | Job::Purge(id) => *id == parent,
        _ => *job == Job::DeleteLog(log),
    };
    assert_eq!(world.jobs.iter().find(|job| harms_fork(job)), None);

    world.checkpoint("child", &[1]);
    world.checkpoint("child", &[1, 2]);
    world.pass(secs(20));
    assert!(world.jobs.contains(&Job::Purge(parent)) && world.jobs.contains(&Job::DeleteLog(log)));
}

/// A user may have been answered since the owner's last report.
#[test]
fn a_fork_reaches_as_far_as_its_parents_owner_says_when_it_is_asked() {
    let mut world = World::with_programs(1, 1, 1);
    world.node("e0").vitals.durable.0 += 100;
    let durable = world.node("e0").vitals.durable;
    world
        .command(Command::Fork("p0".into(), Fork { name: "child".into(), ..Fork::default() }))
        .unwrap();
    assert!(world.nodes["e0"].received.iter().any(|order| matches!(order, Order::Locate(_))));
    let history = world.inspect("child").history;
    assert!(history.parent().unwrap().spans[0].to >= Some(durable));
}

/// It failed before its first checkpoint, so its emptied history begins as its real one did.
#[test]
fn a_failed_program_that_is_removed_while_it_is_being_forked_leaves_no_fork_without_a_past() {
    let mut world = World::with_programs(1, 1, 1);
    world.end("p0", Outcome::Failed("trap".into()));
    world.node("e0").ignores_reviews = true;
    world.ask(Command::Fork("p0".into(), Fork { name: "child".into(), ..Fork::default() }));
    let node = &world.nodes["e0"];
    let answer = node.received.iter().find_map(|order| match order {
        Order::Review(question, it) => Some(node.review(*question, it)),
        _ => None,
    });
    world.is_metadata_down = true;
    world.ask(Command::Remove("p0".into()));
    world.report("e0", answer.unwrap());
    world.is_metadata_down = false;
    world.pass(secs(1));
    assert_eq!(world.cluster.inspect("child").ok().map(|child| child.history), None);
}

#[test]
fn a_fresh_forks_files_stay_and_it_is_tried_where_they_are_once_its_parents_layer_is_lost() {
    let mut world = World::with_programs(3, 3, 1);
    let layer = super::audit::checkpoint(&mut world, "p0", &[1]);
    world
        .command(Command::Fork("p0".into(), Fork { name: "f".into(), ..Fork::default() }))
        .unwrap();
    let (fork, draft) = (world.incarnation("f").program, world.draft("f", 1));
    world.boot("e3", "r0");
    world.report("e3", leftover_chain(fork, draft));
    world.damaged.insert(layer);
    super::audit::cannot_restore_program(&mut world, "f");
    world.pass(secs(20));
    assert_eq!(world.inspect("f").program.executor, None);
    assert!(world.nodes.values().all(|it| !it.received.contains(&Order::Discard(fork))));

    world.report("e3", leftover_chain(fork, draft));
    world.pass(secs(1));
    assert_eq!(world.owner("f"), "e3");
}

#[test]
fn a_rescue_whose_order_may_be_lost_with_a_connection_is_asked_for_again_at_once() {
    let mut world = World::with_programs(1, 1, 1);
    world.end("p0", Outcome::Failed("trap".into()));
    world.node("e0").ignores_reviews = true;
    let fork = Fork { name: "rescue".into(), ..Fork::default() };
    let request = world.ask(Command::Fork("p0".into(), fork));
    world.pass(secs(5));
    assert!(!world.replies.contains_key(&request));
    world.connect("e0");
    world.pass(secs(1));
    assert!(matches!(&world.replies[&request], Err(it) if it.kind == RefusalKind::Unavailable));
}

#[test]
fn a_program_that_exits_just_after_its_upgrade_can_be_rescued_for_a_day() {
    for (checkpoints, is_kept) in [(0, true), (1, true), (2, false)] {
        let mut world = World::with_programs(1, 1, 1);
        world.checkpoint("p0", &[1]);
        world.deploy("new");
        world.command(upgrade()).unwrap();
        for serial in 1..=checkpoints {
            world.checkpoint("p0", &[serial]);
            world.pass(secs(6));
        }
        let id = world.incarnation("p0").program;
        world.end("p0", Outcome::Exited(0));
        world.pass(secs(6));
        world.elect();
        world.pass(secs(130));
        assert!(!world.has_problem("p0"));
        assert!(!world.jobs.contains(&Job::Collect(id, Layers::All)), "its way back has gone");
        world.node("e0").ignores_reviews = true;
        world.ask(Command::Fork("p0".into(), Fork { name: "f".into(), ..Fork::default() }));
        let is_rescue =
            |it: &Order| matches!(it, Order::Review(_, past) if past.history.refuge.is_some());
        assert_eq!(world.nodes["e0"].received.iter().any(is_rescue), is_kept);

        let tomorrow = world.cluster.settings.clock(world.cluster.now) + secs(24 * 3_600);
        assert_eq!(world.cluster.fleet.program(id).unwrap().awaits_only_console(tomorrow), is_kept);
        world.command(Command::Remove("p0".into())).unwrap();
        world.pass(secs(20));
        assert!(world.jobs.contains(&Job::Purge(id)));
    }
}

/// Leaves a program that has ended and has no layer of its own. Returns the one that its rescue needs, and who had it.
fn end_on_borrowed_layer(world: &mut World, is_fork: bool, outcome: Outcome) -> (Object, String) {
    let (layer, former) = (super::audit::checkpoint(world, "p0", &[1]), world.owner("p0"));
    if is_fork {
        let fork = Fork { name: "f".into(), ..Fork::default() };
        world.command(Command::Fork("p0".into(), fork)).unwrap();
        world.end("f", outcome);
        world.command(Command::Stop("p0".into())).unwrap();
        world.command(Command::Remove("p0".into())).unwrap();
    } else {
        world.deploy("new");
        world.command(upgrade()).unwrap();
        world.end("p0", outcome);
    }
    (layer, former)
}

#[test]
fn files_that_only_a_rescue_needs_stay_and_mend_the_store() {
    let trap = || Outcome::Failed("trap".into());
    for (is_fork, outcome) in [(true, trap()), (false, trap()), (false, Outcome::Exited(0))] {
        let mut world = World::with_programs(3, 3, 1);
        world.nodes.values_mut().for_each(|it| it.vitals.has_spare_room = true);
        world.pass(secs(1));
        let id = world.incarnation("p0").program;
        let (layer, former) = end_on_borrowed_layer(&mut world, is_fork, outcome);
        world.pass(secs(1));
        let former = if is_fork { former } else { super::audit::standby(&world) };
        world.node(&former).copies.insert(layer.clone());
        let is_discarded = |world: &mut World| {
            world.report(&former, leftovers(vec![id]));
            world.pass(secs(30));
            world.nodes[&former].received.contains(&Order::Discard(id))
        };
        assert!(!is_discarded(&mut world));

        world.damaged.insert(layer.clone());
        world.input(Input::Lost(vec![layer.key()]));
        world.pass(secs(5));
        assert!(!world.has_problem("good copy"), "{:?}", world.cluster.status().problems);
        world.command(Command::Remove(if is_fork { "f" } else { "p0" }.into())).unwrap();
        assert!(is_discarded(&mut world));
    }
}

#[test]
fn a_failed_programs_refuge_is_waited_for_while_the_store_lacks_it() {
    let mut world = World::with_programs(3, 3, 1);
    let (layer, _) = end_on_borrowed_layer(&mut world, false, Outcome::Failed("trap".into()));
    world.damaged.insert(layer.clone());
    world.input(Input::Lost(vec![layer.key()]));
    world.pass(secs(60));
    assert!(world.has_problem("no good copy") && world.inspect("p0").history.refuge.is_some());
    world.damaged.clear();
    world.pass(secs(120));
    assert!(!world.has_problem("good copy") && world.inspect("p0").history.refuge.is_some());
}
