//! Quotas, and what one team leaves for the others.

use std::sync::Arc;

use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::{Binding, Outcome, Secret};

use super::world::*;
use crate::cluster::{Caller, Command};
use crate::records::App;
use crate::view::{Grant, Quota, RefusalKind, Retry, Upgrade};

fn by_team(app: &str, command: Command) -> Command {
    let caller = Caller {
        cluster_token: Default::default(),
        token: None,
        grant: Grant { apps: [app.to_owned()].into(), ..Grant::EVERYTHING },
        call: String::new(),
        ring: None,
        id: None,
        stamp: None,
        subject: Default::default(),
    };
    Command::By(Arc::new(caller), command.into())
}

/// How it is refused at once, if it is.
fn refusal_of(world: &mut World, command: Command) -> Option<RefusalKind> {
    let request = world.ask(command);
    Some(world.replies.remove(&request)?.err()?.kind)
}

#[test]
fn a_retry_counts_towards_the_quota_before_it_is_saved() {
    let mut world = World::with_programs(2, 2, 2);
    ["p0", "p1"].into_iter().for_each(|name| world.end(name, Outcome::Failed("trap".into())));
    let quota = Quota { programs: Some(1), memory_bytes: None, turns: None };
    world.command(Command::SetQuota("chat".into(), quota)).unwrap();
    world.is_metadata_down = true;
    let retries = ["p0", "p1"].map(|name| Command::Retry(name.into(), Retry::default()));
    assert_eq!(retries.map(|it| refusal_of(&mut world, it)), [None, Some(RefusalKind::Overloaded)]);
}

#[test]
fn an_upgrade_counts_towards_the_quota_from_when_it_is_ordered() {
    for module in ["one", "two"] {
        let mut world = World::new(1, 1);
        let deploy = |mib: u64, module: &str| {
            let manifest = format!("name = 'chat'\nmodule = 'm'\nmemory = '{mib}MiB'");
            let module = ModuleHash(module.into());
            Command::Deploy(App { manifest: manifest.parse().unwrap(), module })
        };
        let quota = Quota { programs: None, memory_bytes: Some(192 << 20), turns: None };
        let limit = Command::SetQuota("chat".into(), quota);
        for command in [deploy(64, "one"), start("p0"), start("p1"), limit, deploy(128, module)] {
            world.command(command).unwrap();
        }
        world.node("e0").defers_orders = true;
        let upgrades = ["p0", "p1"].map(|name| Command::Upgrade(name.into(), Upgrade::default()));
        let refusals = upgrades.map(|it| refusal_of(&mut world, it));
        assert_eq!(refusals, [None, Some(RefusalKind::Overloaded)]);
    }
}

#[test]
fn quotas_are_refused_while_the_settings_can_still_be_saved() {
    let mut world = World::new(1, 1);
    let set = |number: u64, programs| {
        Command::SetQuota(
            format!("{number:x<10000}"),
            Quota { programs, memory_bytes: None, turns: None },
        )
    };
    let refusal = (0..).find_map(|number| world.command(set(number, Some(1))).err()).unwrap();
    assert_eq!(refusal.kind, RefusalKind::Conflict);
    for command in [Command::Cordon("e0".into()), set(0, Some(u64::MAX)), set(1, None)] {
        world.command(command).unwrap();
    }
    world.command(set(1_000, Some(1))).unwrap();
}

#[test]
fn a_team_with_many_secrets_leaves_room_for_anothers_and_can_replace_its_own() {
    let mut world = World::new(1, 1);
    let mut set = |app: &str, number: u64| {
        let (name, value) = (format!("{app}{number}"), Secret("x".repeat(5_000)));
        world.command(by_team(app, Command::SetSecret(name, value, Binding::default())))
    };
    assert!((0..).take_while(|number| set("greedy", *number).is_ok()).count() > 30);
    set("greedy", 0).unwrap();
    (0..5).for_each(|number| _ = set("other", number).unwrap());
}

#[test]
fn a_team_whose_commands_wait_leaves_room_for_anothers() {
    let mut world = World::with_programs(1, 1, 1);
    world.node("e0").defers_orders = true;
    let upgrade = || by_team("chat", Command::Upgrade("p0".into(), Upgrade::default()));
    world.ask(deployment("two"));
    let refusal = (0..2_000).find_map(|_| refusal_of(&mut world, upgrade()));
    assert_eq!(refusal, Some(RefusalKind::Unavailable));
    let set = Command::SetSecret("KEY".into(), Secret("x".into()), Binding::default());
    assert_eq!(refusal_of(&mut world, by_team("other", set)), None);
    world.command(Command::Cordon("e0".into())).unwrap();
}
