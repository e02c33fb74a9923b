use driftwood_protocol::FormatRange;

use super::world::*;
use crate::cluster::Input;

#[test]
fn leadership_is_confirmed_only_by_a_commit_that_began_after_the_question() {
    let mut world = World::new(1, 1);
    world.is_metadata_down = true;
    let first = world.cluster.confirm_leadership();
    assert_eq!(world.cluster.confirmation(first), None);
    world.pass(ms(100));
    let second = world.cluster.confirm_leadership();
    assert!(second > first);
    assert_eq!([first, second].map(|it| world.cluster.confirmation(it)), [None, None]);
    world.pass(secs(3));
    assert!(matches!(world.cluster.confirmation(first), Some(Err(_))));

    world.is_metadata_down = false;
    world.pass(ms(100));
    assert_eq!(world.cluster.confirmation(second), Some(Ok(())));
}

#[test]
fn a_leader_reassures_no_follower_that_it_has_not_heard_or_while_it_cannot_commit() {
    let mut world = World::new(1, 1);
    let hear_and_ask = |world: &mut World| {
        world.input(Input::Follower("c0".into(), FormatRange::SUPPORTED));
        world.cluster.may_reassure("c0")
    };
    assert!(hear_and_ask(&mut world));
    world.pass(secs(1));
    assert!(!world.cluster.may_reassure("c0"));

    world.is_metadata_down = true;
    world.pass(secs(1));
    assert!(!hear_and_ask(&mut world));
}
