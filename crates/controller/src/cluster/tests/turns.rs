//! Commands that keep coming at one target.

use std::sync::Arc;

use super::world::*;
use crate::cluster::{Caller, Command, Ring};
use crate::view::Grant;

/// Whether one try of that call is carried out.
fn send(world: &mut World, id: u64, stamp: u64) -> bool {
    send_with(world, Some(id), Some(stamp))
}

fn send_with(world: &mut World, id: Option<u64>, stamp: Option<u64>) -> bool {
    let caller = Caller {
        cluster_token: Default::default(),
        token: None,
        grant: Grant::EVERYTHING,
        call: String::new(),
        ring: Some(Ring::Cluster),
        id,
        stamp,
        subject: Default::default(),
    };
    world.command(Command::By(Arc::new(caller), Command::Cordon("e0".into()).into())).is_ok()
}

#[test]
fn a_distant_caller_gets_its_turn_though_a_near_one_comes_within_each_round_trip() {
    let world = &mut World::new(1, 1);
    assert!((2..20).any(|near| {
        let stamp = world.cluster.stamp();
        send(world, near, stamp);
        world.pass(ms(200));
        send(world, 1, stamp)
    }));
    assert!(send(world, 99, world.cluster.stamp()));
}

#[test]
fn a_caller_that_keeps_its_stale_stamp_neither_gets_in_nor_keeps_others_out() {
    let world = &mut World::new(1, 1);
    assert!(send(world, 2, 0));
    assert!((0..60).any(|round| {
        assert!(!send(world, 1, 0));
        world.pass(ms(200));
        round > 10 && send(world, 3, world.cluster.stamp())
    }));
}

#[test]
fn a_caller_gets_its_turn_beside_a_stream_of_calls_that_have_no_stamp() {
    let world = &mut World::new(1, 1);
    assert!((0..20).any(|_| {
        let stamp = world.cluster.stamp();
        send_with(world, None, None);
        world.pass(ms(200));
        send(world, 1, stamp)
    }));
    assert!(send_with(world, None, None));
}
