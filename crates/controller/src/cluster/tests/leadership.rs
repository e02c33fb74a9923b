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
        world.input(Input::Follower("c0".into()));
        world.cluster.may_reassure("c0")
    };
    assert!(hear_and_ask(&mut world));
    world.pass(secs(1));
    assert!(!world.cluster.may_reassure("c0"));

    world.is_metadata_down = true;
    world.pass(secs(1));
    assert!(!hear_and_ask(&mut world));
}

#[test]
fn an_executor_that_could_not_follow_the_next_leader_is_a_problem() {
    let mut world = World::new(2, 2);
    for (given, reached, is_up, is_problem) in [
        (2, 1, true, false),
        (2, 0, true, true),
        (2, 0, false, false),
        (1, 0, true, false),
        (3, 1, true, false),
    ] {
        let vitals = &mut world.node("e1").vitals;
        (vitals.controllers, vitals.followers) = (given, reached);
        for _ in 0..30 {
            if is_up {
                world.input(Input::Follower("other".into()));
            }
            world.pass(ms(500));
        }
        assert_eq!(world.has_problem("e1 is unable to reach some follower"), is_problem);
    }
}
