//! A receipt and its command's change are saved together, or not at all.

use std::sync::Arc;

use super::world::*;
use crate::cluster::{Caller, Command, Ring};
use crate::view::Grant;

fn by_call(id: u64, command: Command) -> Command {
    let caller = Caller {
        cluster_token: Default::default(),
        token: None,
        grant: Grant::EVERYTHING,
        call: String::new(),
        ring: Some(Ring::Programs),
        id: Some(id),
        stamp: None,
        subject: Default::default(),
    };
    Command::By(Arc::new(caller), command.into())
}

fn count(world: &World, directory: &str) -> usize {
    world.metadata.keys().filter(|path| path.starts_with(directory)).count()
}

#[test]
fn changes_that_take_several_commits_each_have_their_receipt_in_their_own() {
    const CALLS: usize = 60;
    let world = &mut World::with_programs(3, 3, 1);
    world.is_metadata_down = true;
    for call in 1..=CALLS {
        let value =
            (0..6_000).map(|it| format!("{:x}", crate::cluster::digest(&[&it.to_string()])));
        let Command::Start(mut start) = start(&format!("new{call}")) else { unreachable!() };
        start.env.insert("FILLER".into(), value.collect());
        world.ask(by_call(call as u64, Command::Start(start)));
    }
    let mut counts = vec![0];
    while counts.last() < Some(&CALLS) {
        world.commit_once();
        counts.push(count(world, "programs/") - 1);
        assert_eq!(counts.last(), Some(&count(world, "receipts/")));
    }
    assert!(counts.iter().any(|it| (2..CALLS).contains(it)), "one commit took all: {counts:?}");
}
