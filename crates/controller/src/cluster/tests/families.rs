//! Who owns a child, and whose secrets it has.

use driftwood_protocol::control::{
    AnchorReport, Binding, ChildAction, ChildAnswer, ChildRequest, Order, Outcome, Secret,
};
use driftwood_protocol::{FormatLevel, ModuleHash, ProgramId};
use serde_json::{Value, json};

use super::world::*;
use crate::cluster::{Command, Input};
use crate::records::{App, at_level, decode, encode};
use crate::view::Fork;

/// `p` runs. Its app `a`, and the app `b`, may have children of both and send the secret `KEY`.
struct Family {
    world: World,
    effects: u64,
}

impl Family {
    fn new() -> Self {
        let mut world = World::new(2, 2);
        for app in ["a", "B"] {
            let manifest = format!(
                "name = '{app}'\nmodule = 'm'\negress = [{{ to = 'http://a.app.driftwood' }}, \
                 {{ to = 'http://b.app.driftwood' }}, \
                 {{ to = 'https://tool', headers.Key = '${{secret.KEY}}' }}]"
            );
            let app = App { manifest: manifest.parse().unwrap(), module: ModuleHash("m".into()) };
            world.command(Command::Deploy(app)).unwrap();
        }
        let mut family = Self { world, effects: 0 };
        family.start("p");
        family
    }

    fn start(&mut self, name: &str) {
        let start = crate::view::Start { app: "a".into(), name: name.into(), ..Default::default() };
        self.world.command(Command::Start(start)).unwrap();
    }

    fn id(&self, name: &str) -> ProgramId {
        self.world.inspect(name).program.id
    }

    /// The `parent`'s next effect, written as `METHOD APP/NAME`.
    fn request(&mut self, parent: &str, text: &str) -> ChildRequest {
        let (method, (app, name)) =
            text.split_once(' ').and_then(|(it, path)| Some((it, path.split_once('/')?))).unwrap();
        let action = match method {
            "PUT" => ChildAction::Start(Default::default()),
            "DELETE" => ChildAction::Remove,
            _ => ChildAction::Find,
        };
        self.effects += 1;
        let key = format!("{}-{}", self.world.cluster.past(parent).unwrap().spec.uid, self.effects);
        let (parent, app, name) = (self.id(parent), app.into(), name.into());
        ChildRequest { id: 1, parent, app, name, key, action }
    }

    fn send(&mut self, request: &ChildRequest) -> Option<ChildAnswer> {
        let session = self.world.node("a0").session.unwrap();
        self.world.input(Input::AnchorReport(session, AnchorReport::Child(request.clone())));
        self.world.pass(ms(100));
        self.world.node("a0").child_answer.take()
    }

    /// The child's name in `ps`, `removed`, or the status of a refusal.
    fn answer(&mut self, request: &ChildRequest) -> String {
        match (0..100).find_map(|_| self.send(request)).expect("it is never answered") {
            ChildAnswer::Is(id) => {
                self.world.cluster.programs().into_iter().find(|it| it.id == id).unwrap().name
            }
            ChildAnswer::Removed => "removed".into(),
            ChildAnswer::Refused { status, .. } => status.to_string(),
        }
    }

    fn ask(&mut self, parent: &str, text: &str) -> String {
        let request = self.request(parent, text);
        self.answer(&request)
    }

    fn names(&self) -> Vec<String> {
        self.world.cluster.programs().into_iter().map(|it| it.name).collect()
    }

    fn remove(&mut self, name: &str) {
        self.world.command(Command::Stop(name.into())).unwrap();
        self.world.command(Command::Remove(name.into())).unwrap();
    }

    fn fork(&mut self, parent: &str, name: &str) {
        let fork = Fork { name: name.into(), ..Fork::default() };
        self.world.command(Command::Fork(parent.into(), fork)).unwrap();
    }

    fn set_secret(&mut self, program: &str, value: &str) {
        self.world.command(set_secret(program, value)).unwrap();
    }

    /// What an anchor would send to the tool for each of these programs.
    fn secrets<const N: usize>(&mut self, names: [&str; N]) -> [String; N] {
        names.map(|name| {
            let program = self.world.inspect(name).program;
            let orders = self.world.nodes.values().flat_map(|node| &node.received);
            let permits = orders.filter_map(|order| match order {
                Order::Assign(it) if it.spec.id == program.id => Some(&it.permit),
                Order::Permit(id, permit) if id.program == program.id => Some(permit),
                _ => None,
            });
            let access = &permits.max_by_key(|it| it.access.version.secrets).unwrap().access;
            let key = &self.world.nodes["a0"].settings.url_key;
            match access.secrets(key, program.id).unwrap().get("KEY") {
                Some(it) if it.binding.allows(&program.app, &"https://tool".parse().unwrap()) => {
                    it.value.0.clone()
                }
                Some(_) => "none".into(),
                None => "cluster's".into(),
            }
        })
    }

    /// Changes a program's stored record into what level 1 would have written.
    fn store_at_level_1(&mut self, id: ProgramId, change: impl FnOnce(&mut Value)) {
        let stored = self.world.metadata.get_mut(&format!("programs/{id}")).unwrap();
        let mut record: Value = decode(stored).unwrap();
        if let Some(of) = record.as_object_mut().unwrap().remove("child_of") {
            record["request"] = format!("child of {}", of["parent"]).into();
        }
        change(&mut record);
        *stored = at_level(FormatLevel::V1, encode(&record));
    }
}

fn set_secret(program: &str, value: &str) -> Command {
    Command::SetProgramSecret(
        program.into(),
        "KEY".into(),
        Secret(value.into()),
        Binding::default(),
    )
}

#[test]
fn the_same_name_under_another_app_is_another_child() {
    let mut family = Family::new();
    let start = family.request("p", "PUT a/job");
    assert_eq!(family.ask("p", "DELETE b/job"), "removed");
    assert_eq!(family.answer(&start), "p.job");
    assert_eq!(family.ask("p", "DELETE b/job"), "removed");
    family.world.elect();
    assert_eq!(family.ask("p", "GET a/job"), "p.job");
    assert_eq!(family.ask("p", "PUT b/job"), "p.job-3");
    assert_eq!(family.ask("p", "DELETE a/job"), "removed");
    assert_eq!(family.names(), ["p", "p.job-3"]);
}

#[test]
fn a_child_is_removed_with_its_descendants_though_its_anchor_and_the_leader_die() {
    let mut family = Family::new();
    family.ask("p", "PUT a/lead");
    family.ask("p.lead", "PUT a/worker");
    family.ask("p.lead.worker", "PUT b/tool");
    family.world.end("p.lead.worker", Outcome::Failed("it trapped".into()));
    let removal = family.request("p", "DELETE a/lead");
    ["e0", "e1"].into_iter().for_each(|it| family.world.node(it).defers_orders = true);
    assert_eq!(family.send(&removal), None);
    ["e0", "e1"].into_iter().for_each(|it| family.world.node(it).defers_orders = false);
    family.world.elect();
    family.world.pass(secs(2));
    assert_eq!(family.names(), ["p"]);

    family.ask("p", "PUT a/lead");
    assert_eq!(family.ask("p.lead", "PUT a/worker"), "p.lead.worker");
}

#[test]
fn an_orphan_neither_belongs_to_nor_hinders_a_later_program_of_its_parents_name() {
    let mut family = Family::new();
    family.ask("p", "PUT a/k");
    family.remove("p");
    family.start("p");
    family.world.elect();
    assert_eq!(family.ask("p", "GET a/k"), "404");
    assert_eq!(family.ask("p", "PUT a/k"), "p.k-4");
    family.ask("p", "DELETE a/k");
    assert_eq!(family.names(), ["p", "p.k"]);
}

#[test]
fn a_rescue_has_its_parents_children_for_as_long_as_it_exists() {
    let mut family = Family::new();
    family.ask("p", "PUT a/notes");
    family.world.end("p", Outcome::Failed("it trapped".into()));
    family.fork("p", "q");
    family.fork("p", "r");
    family.world.command(Command::Retry("p".into(), Default::default())).unwrap();
    family.world.elect();
    let answers = ["p", "q", "r"].map(|it| family.ask(it, "PUT a/notes"));
    assert_eq!(answers, ["409", "p.notes", "409"]);

    family.remove("q");
    assert_eq!(["p", "r"].map(|it| family.ask(it, "GET a/notes")), ["p.notes", "409"]);
}

#[test]
fn a_parent_that_has_lost_its_children_attaches_with_an_access_that_no_anchor_has_seen() {
    let mut family = Family::new();
    family.ask("p", "PUT a/notes");
    let version = |family: &Family| family.world.cluster.past("p").unwrap().permit.access.version;
    let before = version(&family);
    family.world.end("p", Outcome::Failed("it trapped".into()));
    family.fork("p", "q");
    family.world.elect();
    assert!(version(&family).secrets > before.secrets);
    assert_eq!(version(&family).url_generation, before.url_generation);
}

#[test]
fn no_child_is_forgotten_if_the_leader_dies_when_half_of_an_adoption_is_saved() {
    let mut family = Family::new();
    family.ask("p", "PUT a/notes");
    family.world.end("p", Outcome::Failed("it trapped".into()));
    family.fork("p", "q");
    family.world.checkpoint("q", &[1]);
    family.world.end("q", Outcome::Failed("it trapped".into()));
    family.world.pass(secs(1));
    // Records are saved in the order of their ids, and only the first so many of them were.
    let elect_with_only = |family: &mut Family, mut before: Vec<_>, saved: ProgramId| {
        let path = format!("programs/{saved}");
        before.extend(
            family
                .world
                .metadata
                .iter()
                .map(|(a, b)| (a.clone(), b.clone()))
                .filter(|(it, _)| *it == path || it.starts_with("cluster/")),
        );
        family.world.metadata = before.into_iter().collect();
        family.world.elect();
    };

    let (before, child) = (Vec::from_iter(family.world.metadata.clone()), family.id("p.notes"));
    family.fork("q", "r");
    elect_with_only(&mut family, before, child);
    family.fork("q", "r");
    assert_eq!(family.ask("r", "PUT a/notes"), "p.notes");

    family.remove("r");
    family.world.command(Command::Retry("p".into(), Default::default())).unwrap();
    let (before, parent) = (Vec::from_iter(family.world.metadata.clone()), family.id("p"));
    family.ask("p", "GET a/notes");
    elect_with_only(&mut family, before, parent);
    assert_eq!(family.ask("p", "GET a/notes"), "p.notes");

    family.remove("p.notes");
    assert_eq!(family.ask("p", "GET a/notes"), "404");
}

#[test]
fn a_program_may_give_its_child_any_text() {
    let mut family = Family::new();
    let env = [("TASK".into(), "explain `${secret.value}`".into())].into();
    let request =
        ChildRequest { action: ChildAction::Start(env), ..family.request("p", "PUT a/coder") };
    assert_eq!(family.answer(&request), "p.coder");
}

#[test]
fn a_fork_is_never_silently_given_an_empty_child_nor_can_it_remove_its_parents() {
    let mut family = Family::new();
    family.ask("p", "PUT a/notes");
    family.fork("p", "q");
    family.world.checkpoint("q", &[1]);
    family.world.pass(secs(1));
    family.fork("q", "r");
    assert_eq!(["q", "r"].map(|it| family.ask(it, "PUT a/notes")), ["409", "409"]);
    assert_eq!(family.ask("q", "DELETE a/notes"), "removed");
    assert_eq!(family.ask("q", "PUT a/notes"), "q.notes");
    assert_eq!(family.ask("p", "GET a/notes"), "p.notes");
}

#[test]
fn descendants_follow_the_nearest_ancestor_that_has_a_secret_of_its_own() {
    let mut family = Family::new();
    let all = ["p", "p.k", "p.k.g"];
    family.ask("p", "PUT b/k");
    family.set_secret("p", "alice");
    family.ask("p.k", "PUT a/g");
    assert_eq!(family.secrets(all), ["alice"; 3]);

    family.set_secret("p.k", "bob");
    family.world.elect();
    family.set_secret("p", "carol");
    assert_eq!(family.secrets(all), ["carol", "bob", "bob"]);

    let remove = |name: &str| Command::RemoveProgramSecret(name.into(), "KEY".into());
    family.world.command(remove("p.k")).unwrap();
    assert!(family.world.command(remove("p.k")).unwrap_err().error.contains("inherits"));
    assert_eq!(family.secrets(all), ["carol"; 3]);
    family.world.command(remove("p")).unwrap();
    assert_eq!(family.secrets(all), ["cluster's"; 3]);
}

#[test]
fn a_parents_trace_masks_the_secrets_of_its_descendants_and_not_the_reverse() {
    let mut family = Family::new();
    family.ask("p", "PUT b/k");
    family.ask("p.k", "PUT a/g");
    family.ask("p", "PUT b/other");
    family.set_secret("p.k", "the-childs");
    family.set_secret("p.k.g", "an-old-one");
    family.set_secret("p.k.g", "grandchilds");
    let shown = |name| {
        let hidden = family.world.cluster.hidden_from(family.world.incarnation(name).program);
        hidden.unwrap().mask().text("the-childs an-old-one grandchilds", <_>::default())
    };
    assert_eq!(shown("p"), "[masked] [masked] [masked]");
    assert_eq!(shown("p.other"), "the-childs an-old-one grandchilds");
}

#[test]
fn a_parents_trace_masks_the_secrets_of_descendants_that_are_no_longer_its_own() {
    for is_adopted in [false, true] {
        let mut family = Family::new();
        family.ask("p", "PUT b/k");
        family.ask("p.k", "PUT a/g");
        family.set_secret("p.k", "the-childs");
        family.set_secret("p.k.g", "an-old-one");
        family.set_secret("p.k.g", "grandchilds");
        family.fork("p", "fork");
        if is_adopted {
            family.world.end("p", Outcome::Failed("it trapped".into()));
            family.fork("p", "q");
        } else {
            family.remove("p.k");
        }
        family.world.pass(secs(1));
        family.world.elect();
        for name in ["p", "fork"] {
            let mask = family.world.cluster.hidden_from(family.id(name)).unwrap().mask();
            let shown = mask.text("the-childs an-old-one grandchilds", <_>::default());
            assert_eq!(shown, "[masked] [masked] [masked]", "{name}, adopted: {is_adopted}");
        }
    }
}

#[test]
fn a_parents_trace_masks_the_secrets_of_its_childrens_app_also_once_that_is_removed() {
    let mut family = Family::new();
    for value in ["an-old-one", "the-new-one"] {
        let binding =
            Binding { apps: ["B".to_owned()].into(), hosts: ["tool".parse().unwrap()].into() };
        family
            .world
            .command(Command::SetSecret("OTHER".into(), Secret(value.into()), binding))
            .unwrap();
    }
    let shown = |family: &Family| {
        let hidden = family.world.cluster.hidden_from(family.id("p")).unwrap();
        hidden.mask().text("an-old-one the-new-one", <_>::default())
    };
    assert_eq!(shown(&family), "[masked] [masked]");
    family.world.command(Command::RemoveApp("B".into())).unwrap();
    assert_eq!(shown(&family), "[masked] [masked]");
}

#[test]
fn a_parents_trace_masks_the_secrets_of_a_childs_app_whatever_becomes_of_its_rules_and_that_app() {
    let mut family = Family::new();
    let shown = |family: &Family| {
        let hidden = family.world.cluster.hidden_from(family.id("p")).unwrap();
        hidden.mask().text("the-childs", <_>::default())
    };
    let binding =
        Binding { apps: ["B".to_owned()].into(), hosts: ["tool".parse().unwrap()].into() };
    let set = Command::SetSecret("OTHER".into(), Secret("the-childs".into()), binding);
    family.world.command(set).unwrap();
    family.ask("p", "PUT b/k");

    let manifest = "name = 'a'\nmodule = 'm'".parse().unwrap();
    family
        .world
        .command(Command::Deploy(App { manifest, module: ModuleHash("m".into()) }))
        .unwrap();
    family.world.command(Command::Upgrade("p".into(), Default::default())).unwrap();
    assert!(family.world.cluster.past("p").unwrap().spec.egress.is_empty());
    assert_eq!(shown(&family), "[masked]");
    family.remove("p.k");
    assert_eq!(shown(&family), "[masked]");
    family.world.command(Command::RemoveApp("B".into())).unwrap();
    family.world.command(Command::RemoveSecret("OTHER".into())).unwrap();
    family.world.elect();
    assert_eq!(shown(&family), "[masked]");
}

#[test]
fn neither_forks_nor_orphans_nor_their_children_fall_back_on_the_clusters_secret() {
    let mut family = Family::new();
    family.set_secret("p", "alice");
    family.ask("p", "PUT a/k");
    family.ask("p.k", "PUT a/g");
    family.fork("p.k", "f");
    family.ask("f", "PUT a/new");
    assert_eq!(family.secrets(["f", "f.new"]), ["none"; 2]);

    family.world.end("p", Outcome::Failed("it trapped".into()));
    family.fork("p", "q");
    assert_eq!(family.secrets(["q", "p.k", "p.k.g"]), ["none"; 3]);
    family.set_secret("q", "again");
    assert_eq!(family.secrets(["p.k", "p.k.g", "f"]), ["again", "again", "none"]);
    family.remove("q");
    assert_eq!(family.secrets(["p.k", "p.k.g"]), ["none"; 2]);
}

#[test]
fn a_child_keeps_the_secrets_of_a_parent_whose_record_is_unreadable() {
    let mut family = Family::new();
    family.set_secret("p", "alice");
    family.ask("p", "PUT a/k");
    family.world.metadata.insert(format!("programs/{}", family.id("p")), "{garbage".into());
    family.world.elect();
    family.world.pass(secs(3));
    assert_eq!(family.secrets(["p.k"]), ["alice"]);
}

#[test]
fn a_change_of_access_is_done_only_once_the_executor_of_every_descendant_has_passed_it_on() {
    let mut family = Family::new();
    family.ask("p", "PUT a/k");
    let slow = family.world.owner("p.k");
    assert_ne!(slow, family.world.owner("p"));
    family.world.node(&slow).defers_orders = true;
    let request = family.world.ask(set_secret("p", "alice"));
    family.world.pass(secs(1));
    assert_eq!(family.world.replies.get(&request), None);
    family.world.handle_deferred_orders(&slow);
    family.world.wait(request).unwrap();
}

#[test]
fn children_that_level_1_stored_keep_their_parents_and_get_their_secrets() {
    let mut family = Family::new();
    family.set_secret("p", "alice");
    family.ask("p", "PUT b/job");
    family.start("p.stranger");
    let (late, removal) = (family.request("p", "PUT a/old"), family.request("p", "DELETE a/job"));
    let [p, job, stranger] = ["p", "p.job", "p.stranger"].map(|it| family.id(it));
    family.store_at_level_1(job, |_| {});
    family.store_at_level_1(stranger, |it| it["request"] = format!("child of {p}").into());
    family.store_at_level_1(p, |it| {
        it["removals"] = json!([["job", removal.key], ["old", removal.key]]);
    });
    family.world.metadata.remove(&format!("access/{job}"));
    family.world.elect();

    assert_eq!(family.ask("p", "GET b/job"), "p.job");
    assert_eq!(family.ask("p", "GET a/stranger"), "404");
    assert_eq!(family.answer(&late), "removed");
    assert_eq!(family.secrets(["p.job", "p.stranger"]), ["alice", "cluster's"]);
}
