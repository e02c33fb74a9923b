use driftwood_protocol::control::Order;
use driftwood_protocol::permit::Hold;

use super::world::*;
use crate::cluster::Command;
use crate::view::{Fork, Release, Upgrade};

fn release(refuse: &[&str]) -> Command {
    Command::Release("f".into(), Release { refuse: refuse.iter().map(|&it| it.into()).collect() })
}

/// What the executor of `f` was last told.
fn told(world: &mut World) -> Hold {
    let (id, owner) = (world.incarnation("f"), world.owner("f"));
    let permit = world.node(&owner).received.iter().rev().find_map(|order| match order {
        Order::Permit(of, permit) if *of == id => Some(permit),
        Order::Assign(it) if it.incarnation() == id => Some(&it.permit),
        Order::Sync(page) => {
            page.items.iter().find(|it| it.incarnation() == id).map(|it| &it.permit)
        }
        _ => None,
    });
    permit.unwrap().hold.clone()
}

#[test]
fn a_hold_and_then_its_refusals_outlast_failovers_upgrades_and_leaders() {
    let mut world = World::with_programs(4, 2, 1);
    world
        .command(Command::Fork("p0".into(), Fork { name: "f".into(), ..Fork::default() }))
        .unwrap();
    let disrupt = |world: &mut World, module| {
        let owner = world.owner("f");
        world.kill(&[&owner]);
        world.pass(secs(2));
        world.deploy(module);
        world.command(Command::Upgrade("f".into(), Upgrade::default())).unwrap();
        world.elect();
    };
    disrupt(&mut world, "second");
    assert_eq!((told(&mut world), world.inspect("f").program.held), (Hold::Held, true));
    assert!(!world.inspect("p0").program.held);

    let released = Hold::Released { refused: vec!["key-1".into()] };
    world.command(release(&["key-1"])).unwrap();
    assert_eq!(told(&mut world), released);
    disrupt(&mut world, "third");
    world.command(release(&["key-1"])).unwrap();
    world.command(release(&[])).unwrap();
    assert!(world.command(release(&["key-2"])).unwrap_err().error.contains("may have been sent"));
    assert_eq!((told(&mut world), world.inspect("f").program.held), (released, false));
}
