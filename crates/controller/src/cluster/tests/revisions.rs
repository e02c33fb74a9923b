//! An app's revisions, and the modules that they keep.

use driftwood_protocol::ModuleHash;
use driftwood_protocol::audit::Object;

use super::world::*;
use crate::cluster::{Command, Job};
use crate::records::App;
use crate::view::{Start, Upgrade};

pub fn numbers(world: &World) -> Vec<u64> {
    world.cluster.revisions("chat").unwrap().iter().map(|it| it.revision).collect()
}

pub fn deploy_with(world: &mut World, more: &str) {
    let manifest = format!("name = 'chat'\nmodule = 'chat.wasm'\n{more}").parse().unwrap();
    let module = world.cluster.apps()[0].module.clone();
    world.command(Command::Deploy(App { manifest, module })).unwrap();
}

#[test]
fn a_program_shows_a_revision_exactly_once_an_upgrade_to_that_has_nothing_left_to_do() {
    let mut world = World::with_programs(2, 2, 0);
    deploy_with(&mut world, "");
    let env = [("A".to_owned(), "its own".to_owned())].into();
    let start = Start { app: "chat".into(), name: "p".into(), env, ..Start::default() };
    world.command(Command::Start(start)).unwrap();
    let mut manifest = String::new();
    for (before, line) in (2..).zip([
        "args = ['x']",
        "env = { A = 'a', C = 'c' }",
        "memory = '5MiB'",
        "journal = 'strict'",
        "max_delay = '1ms'",
        "workspace = { size = '1MiB' }",
        "ingress = { resume = '1s' }",
        "egress = [{ to = 'http://a' }]",
    ]) {
        manifest += &format!("{line}\n");
        (0..2).for_each(|_| deploy_with(&mut world, &manifest));
        world.elect();
        let newest = world.cluster.revisions("chat").unwrap().pop().unwrap();
        assert_eq!(newest.changes, [line.split(' ').next().unwrap()]);
        assert_eq!(world.inspect("p").program.revision, Some(before), "{line}");
        world.command(Command::Upgrade("p".into(), Upgrade::default())).unwrap();
        assert_eq!(world.inspect("p").program.revision, Some(before + 1), "{line}");
    }
}

#[test]
fn a_module_stays_in_the_store_but_is_not_loaded_while_only_a_past_revision_has_it() {
    let mut world = World::with_programs(2, 2, 0);
    let first = world.cluster.apps()[0].module.clone();
    (2..=10).for_each(|number| world.deploy(&format!("v{number}")));
    world.elect();
    world.pass(secs(400));
    assert!(!world.jobs.iter().any(|job| matches!(job, Job::DeleteModule(_))));
    assert_eq!(world.nodes["e0"].modules, [ModuleHash("v10".into())]);

    world.deploy("v11");
    world.pass(secs(70));
    assert_eq!(numbers(&world), Vec::from_iter(2..=11));
    let deleted = world.jobs.iter().filter(|job| matches!(job, Job::DeleteModule(_)));
    assert_eq!(Vec::from_iter(deleted), [&Job::DeleteModule(first)]);
}

#[test]
fn ten_revisions_fit_one_commit_though_json_doubles_their_size() {
    let mut world = World::with_programs(1, 1, 0);
    for number in 2..=12 {
        deploy_with(&mut world, &format!("args = ['{number}{}']", "\"".repeat(60_000)));
    }
    assert_eq!(numbers(&world), Vec::from_iter(3..=12));
}

#[test]
fn a_past_revision_whose_module_is_lost_is_dropped_and_is_no_lasting_problem() {
    let mut world = World::with_programs(2, 2, 0);
    let first = world.cluster.apps()[0].module.clone();
    world.deploy("new");
    world.damaged.insert(Object::Module(first));
    world.pass(secs(400));
    assert_eq!((numbers(&world), world.cluster.status().problems), (vec![2], vec![]));
}

#[test]
fn an_upgrade_that_keeps_the_code_changes_only_limits_and_rules() {
    let mut world = World::with_programs(2, 2, 1);
    let before = world.cluster.past("p0").unwrap().spec;
    world.deploy("new");
    deploy_with(&mut world, "args = ['new']\nmemory = '5MiB'\negress = [{ to = 'http://a' }]");
    let upgrade = crate::view::Upgrade { keep_code: true, ..Default::default() };
    world.command(Command::Upgrade("p0".into(), upgrade)).unwrap();
    let after = world.cluster.past("p0").unwrap().spec;
    assert_eq!(
        (&after.module, &after.args, &after.uid),
        (&before.module, &before.args, &before.uid)
    );
    assert_eq!((after.memory_bytes, after.egress.len()), (5 << 20, 1));
}

#[test]
fn ten_revisions_of_the_largest_manifest_are_kept() {
    use rand::distr::{Alphanumeric, SampleString};
    let mut world = World::new(1, 1);
    for _ in 0..11 {
        let prompt = Alphanumeric.sample_string(&mut world.cluster.leader.rng, 65_000);
        deploy_with(&mut world, &format!("env = {{ PROMPT = '{prompt}' }}"));
    }
    world.elect();
    assert_eq!(numbers(&world), Vec::from_iter(3..=12));
}

#[test]
fn a_manifest_that_could_start_no_program_replaces_no_deployment() {
    let mut world = World::new(1, 1);
    let rules = (0..1_200).map(|it| format!("[[egress]]\nto = 'https://d{it}.example.com'\n"));
    let manifest = format!("name = 'chat'\nmodule = 'chat.wasm'\n{}", String::from_iter(rules));
    let app = App { manifest: manifest.parse().unwrap(), module: ModuleHash("one".into()) };
    assert!(world.command(Command::Deploy(app)).unwrap_err().error.contains("1200 egress rules"));
    world.start("p").unwrap();
}

#[test]
fn a_manifests_line_ends_are_no_part_of_its_strings() {
    let text = "name = 'a'\nmodule = 'm'\n[env]\nPROMPT = '''\none\ntwo'''\n";
    let manifest: crate::manifest::Manifest = text.replace('\n', "\r\n").parse().unwrap();
    assert_eq!(manifest.env["PROMPT"], "one\ntwo");
}
