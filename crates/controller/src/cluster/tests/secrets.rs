use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::{Binding, Order, Secret};
use driftwood_protocol::former_secrets::FORMER_SECRETS_MAX;

use super::world::{World, ms};
use crate::view::Refusal;
use crate::{App, Command};

fn binding(apps: &[&str], hosts: &[&str]) -> Binding {
    Binding {
        apps: apps.iter().map(|&app| app.into()).collect(),
        hosts: hosts.iter().map(|host| host.parse().unwrap()).collect(),
    }
}

fn set(world: &mut World, apps: &[&str], hosts: &[&str]) {
    let set = Command::SetSecret("KEY".into(), Secret("value".into()), binding(apps, hosts));
    world.command(set).unwrap();
}

/// Deploys an app that sends the secret to `hosts`, and has one more rule that does not.
fn deploy(world: &mut World, app: &str, hosts: &[&str]) -> Result<(), Refusal> {
    let rule = |to| format!("[[egress]]\nto = '{to}'\nheaders = {{ Key = '${{secret.KEY}}' }}\n");
    let rules: String = hosts.iter().map(rule).collect();
    let text = format!("name = '{app}'\nmodule = 'm'\n{rules}[[egress]]\nto = 'https://tool'");
    let app = App { manifest: text.parse().unwrap(), module: ModuleHash("m".into()) };
    world.command(Command::Deploy(app)).map(drop)
}

#[test]
fn a_value_that_no_server_could_want_is_refused_with_its_cause() {
    let mut world = World::new(1, 1);
    for (value, cause) in
        [("", "empty"), ("  ", "empty"), ("a\n", "line break"), ("a\u{a0}", "U+00A0")]
    {
        let set = Command::SetSecret("KEY".into(), Secret(value.into()), binding(&[], &[]));
        assert!(world.command(set).unwrap_err().error.contains(cause), "{value:?}");
    }
}

/// What the next leader tells anchors.
fn bound(world: &mut World) -> Binding {
    world.elect();
    world.node("a0").settings.secrets["KEY"].binding.clone()
}

#[test]
fn a_secret_is_bound_by_the_first_deploy_and_a_new_value_keeps_the_binding() {
    let mut world = World::new(1, 1);
    set(&mut world, &[], &[]);
    deploy(&mut world, "a", &["https://one", "https://two"]).unwrap();
    set(&mut world, &[], &[]);
    assert!(deploy(&mut world, "b", &["https://one"]).is_err());
    for elsewhere in ["https://three", "https://one:444", "http://one:443"] {
        assert!(deploy(&mut world, "a", &[elsewhere]).is_err());
    }
    deploy(&mut world, "a", &["https://one"]).unwrap();
    deploy(&mut world, "a", &[]).unwrap();
    assert_eq!(bound(&mut world), binding(&["a"], &["https://one", "https://two"]));
}

#[test]
fn a_secret_that_is_set_late_goes_to_the_first_app_that_still_names_it() {
    let mut world = World::new(1, 1);
    for app in ["gone", "z", "a", "z"] {
        deploy(&mut world, app, &[&format!("https://{app}")]).unwrap();
    }
    deploy(&mut world, "gone", &[]).unwrap();
    world.elect();
    set(&mut world, &[], &[]);
    assert_eq!(bound(&mut world), binding(&["z"], &["https://z"]));

    world.command(Command::RemoveSecret("KEY".into())).unwrap();
    set(&mut world, &["a"], &[]);
    assert_eq!(bound(&mut world), binding(&["a"], &["https://a"]));
}

#[test]
fn the_half_that_an_operator_leaves_out_is_filled_in_once_and_then_kept() {
    let mut world = World::new(1, 1);
    set(&mut world, &[], &["one"]);
    assert!(deploy(&mut world, "evil", &["https://one", "https://evil"]).is_err());
    deploy(&mut world, "a", &["https://one"]).unwrap();
    assert_eq!(bound(&mut world), binding(&["a"], &["one"]));

    let refusal = deploy(&mut world, "b", &["https://one"]).unwrap_err();
    assert!(refusal.help.unwrap().ends_with("secret set KEY --app a --app b --host one`"));
    set(&mut world, &["a", "b"], &[]);
    deploy(&mut world, "b", &["https://one"]).unwrap();
    assert_eq!(bound(&mut world), binding(&["a", "b"], &["one"]));
}

#[test]
fn a_secret_is_withdrawn_only_once_every_executor_carries_that_to_its_anchors() {
    let mut world = World::new(2, 2);
    let carried = |world: &mut World| {
        let key = world.node("a0").settings.url_key.clone();
        let last = world.node("e1").received.iter().rev().find_map(|order| match order {
            Order::Credentials(it) => Some((it.version, it.open(&key).unwrap().secrets.len())),
            _ => None,
        });
        last.unwrap()
    };
    set(&mut world, &[], &[]);
    let first = carried(&mut world);
    (world.node("a0").is_paused, world.node("e1").defers_orders) = (true, true);
    let request = world.ask(Command::RemoveSecret("KEY".into()));
    world.pass(ms(100));
    assert!(!world.replies.contains_key(&request));
    world.node("e1").defers_orders = false;
    world.wait(request).unwrap();
    let second = carried(&mut world);
    world.elect();
    world.pass(ms(1_000));
    assert_eq!((first.1, second.1), (1, 0));
    assert!(first.0 < second.0 && second.0 < carried(&mut world).0);
}

#[test]
fn former_secrets_are_masked_by_the_next_leader_and_past_their_bound_it_says_since_when() {
    let mut world = World::with_programs(1, 1, 1);
    let id = world.incarnation("p0").program;
    let app = world.inspect("p0").program.app;
    let set = |world: &mut World, value: String| {
        let set = Command::SetSecret("KEY".into(), Secret(value), binding(&[&app], &["host"]));
        world.command(set).unwrap();
    };
    let shown = |world: &World| {
        let hidden = world.cluster.hidden_from(id).unwrap();
        (hidden.forgotten_until_ms.is_some(), hidden.mask().text("key-000 key-001", <_>::default()))
    };
    (0..=FORMER_SECRETS_MAX).for_each(|it| set(&mut world, format!("key-{it:03}")));
    world.elect();
    assert_eq!(shown(&world), (false, "[masked] [masked]".into()));
    world.command(Command::RemoveSecret("KEY".into())).unwrap();
    assert_eq!(shown(&world), (true, "key-000 [masked]".into()));
}
