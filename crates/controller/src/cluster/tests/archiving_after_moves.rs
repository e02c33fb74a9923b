//! Who copies the records that a program has left in another executor's log.

use std::collections::BTreeSet;

use driftwood_protocol::control::{Order, Report};
use driftwood_protocol::past::{Copied, Copying, Segment};
use driftwood_protocol::{Checkpoint, Layer, Position, Tag};

use super::archiving::{checkpoint, deploy, world};
use super::world::*;
use crate::cluster::Job;

/// With who has got each.
fn orders(world: &mut World) -> Vec<(String, Copying)> {
    let mut all = Vec::new();
    for (name, node) in &mut world.nodes {
        for order in std::mem::take(&mut node.received) {
            all.extend(if let Order::CopyRecords(it) = order {
                Some((name.clone(), *it))
            } else {
                None
            });
        }
    }
    all
}

fn the_order(world: &mut World) -> (String, Copying) {
    world.pass(secs(6));
    let [order] = orders(world).try_into().unwrap();
    order
}

/// It has got to chunk `end`, which lies at `next` in the span with this index.
fn answer(
    world: &mut World,
    (name, order): &(String, Copying),
    end: u64,
    rest: Option<(usize, Position)>,
) {
    let segment = Segment {
        serial: order.serial,
        tag: Tag(0),
        chunks: order.merged.first().map_or(order.from, |it| it.chunks.start)..end,
        turns: 0..0,
        last_turn_ms: 0,
        bytes: 1,
        index_bytes: 1,
        key_id: world.nodes[name].vitals.keys.writes,
        under: None,
    };
    let rest = rest.map(|(span, next)| (order.spans[span].epoch, next));
    let copied = Copied { segment: Some(segment).filter(|_| end > order.from), ran_ms: 0, rest };
    world.report(name, Report::RecordsCopied(order.program, order.ticket, Ok(copied)));
}

#[test]
fn all_programs_of_a_lost_log_are_copied_by_one_executor() {
    let mut world = World::new(6, 6);
    deploy(&mut world, "old", "7d");
    let names = Vec::from_iter((0..60).map(|it| format!("p{it}")));
    for name in &names {
        world.start(name).unwrap();
    }
    world.pass(secs(1));
    let lost = world.owner("p0");
    let victims = Vec::from_iter(names.iter().filter(|it| world.owner(it) == lost));
    world.kill(&[&lost]);
    world.pass(secs(1));
    assert!(BTreeSet::from_iter(victims.iter().map(|it| world.owner(it))).len() > 1);
    for name in &victims {
        let (incarnation, owner) = (world.incarnation(name), world.owner(name));
        let layers = vec![Layer { epoch: incarnation.epoch, serial: 1, tag: Tag::NONE, bytes: 1 }];
        let (checkpoint, from) =
            (Checkpoint { layers, chunks: 10 }, world.nodes[&owner].vitals.durable);
        world.report(
            &owner,
            Report::Checkpointed { waited_after: None, shift: None, incarnation, checkpoint, from },
        );
    }
    world.pass(secs(7));
    let copiers = Vec::from_iter(orders(&mut world).into_iter().map(|it| it.0));
    assert_eq!((copiers.len(), BTreeSet::from_iter(copiers).len()), (victims.len(), 1));
}

#[test]
fn after_a_move_each_owner_copies_what_it_has_written() {
    let mut world = world("7d");
    world.pass(secs(1));
    let old = world.owner("p");
    let new = world.nodes.keys().find(|it| it.starts_with('e') && **it != old).unwrap().clone();
    world.command(migrate("p", &new)).unwrap();
    checkpoint(&mut world, 1);

    let first = the_order(&mut world);
    assert_eq!((&first.0, first.1.spans.len()), (&old, 2));
    answer(&mut world, &first, 4, Some((1, first.1.spans[1].from)));
    let (executor, second) = the_order(&mut world);
    assert_eq!((executor, second.from, &second.spans[..]), (new, 4, &first.1.spans[1..]));
}

#[test]
fn a_copy_goes_on_in_a_lost_log_where_the_last_has_stopped_under_any_leader() {
    let mut world = world("7d");
    world.pass(secs(1));
    let owner = world.owner("p");
    let deletion = Job::DeleteLog(world.node(&owner).hello.boot);
    world.kill(&[&owner]);
    checkpoint(&mut world, 1);

    let first = the_order(&mut world);
    let middle = first.1.spans[0].from.next();
    answer(&mut world, &first, 0, Some((0, middle)));
    world.pass(secs(1));
    world.elect();
    let second = the_order(&mut world);
    assert_eq!((second.1.from, second.1.spans[0].from), (0, middle));
    answer(&mut world, &second, 4, Some((1, second.1.spans[1].from)));
    let third = the_order(&mut world);
    assert_eq!((third.1.from, third.1.spans.len()), (4, 1));
    answer(&mut world, &third, 10, None);
    checkpoint(&mut world, 2);
    world.pass(secs(30));
    assert!(world.jobs.contains(&deletion));
}
