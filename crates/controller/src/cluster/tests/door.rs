//! Programs by name: first requests, tickets and lifetimes.

use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::{AnchorReport, Order, Outcome, Report, millis};
use driftwood_protocol::long_sleep::Disuse;
use driftwood_protocol::naming::{Lookup, Match, Proof};
use driftwood_protocol::ticket::{Terms, Ticket};

use super::world::*;
use crate::cluster::{Answer, Command, Input};
use crate::records::App;
use crate::view::{Fork, Quota, RefusalKind};

const CREATING: &str = "ingress.create = 'on-first-request'\n";
const LOGIN: Proof = Proof::Login(1);

fn world(settings: &str) -> World {
    let mut world = World::new(3, 3);
    world.configure(settings);
    world
}

impl World {
    fn configure(&mut self, settings: &str) {
        let manifest = format!("name = 'chat'\nmodule = 'chat.wasm'\n{settings}").parse().unwrap();
        self.command(Command::Deploy(App { manifest, module: ModuleHash("one".into()) })).unwrap();
    }

    fn ticket(&mut self, name: &str) -> Result<Proof, RefusalKind> {
        let terms = Terms { expires_at_ms: millis(self.now + secs(60)), ..Terms::default() };
        let answer = self.command(Command::Ticket(name.into(), terms)).map_err(|it| it.kind)?;
        let Answer::Ticket(issued) = answer else { panic!("{answer:?}") };
        let ticket = Ticket::verify(&issued.ticket, &self.node("a0").settings.url_key).unwrap();
        Ok(Proof::Ticket(ticket.tenure, ticket.generation))
    }

    fn look_up(&mut self, anchor: &str, name: &str, proof: Proof) {
        let lookup = Lookup { name: name.into(), proof, may_create: true };
        let session = self.node(anchor).session.unwrap();
        self.input(Input::AnchorReport(session, AnchorReport::LookUp(0, lookup)));
    }

    /// The id of the program that a user reaches, or the status that it gets.
    fn visit(&mut self, name: &str, proof: Proof) -> Result<u64, u16> {
        self.look_up("a0", name, proof);
        if self.node("a0").looked_up.is_empty() {
            self.pass(ms(50));
            assert!(self.node("a0").looked_up[0].is_err(), "only a refusal may wait for a tick");
        }
        match self.node("a0").looked_up.pop().unwrap().map_err(|it| it.status)?.check(proof) {
            Match::Opens(url) => Ok(url.program.0),
            Match::Revoked => Err(401),
            Match::Outdated => panic!("the leader is behind"),
        }
    }

    fn stop_and_remove(&mut self, name: &str) {
        self.command(Command::Stop(name.into())).unwrap();
        self.command(Command::Remove(name.into())).unwrap();
    }

    fn names(&self) -> String {
        Vec::from_iter(self.cluster.programs().into_iter().map(|it| it.name)).join(" ")
    }

    fn report_disuse(&mut self, name: &str, idle_s: u64, is_throughout: bool) {
        let disuse = Disuse { idle_ms: idle_s * 1_000, is_throughout };
        self.report(&self.owner(name), Report::Unused(self.incarnation(name), disuse));
    }
}

#[test]
fn no_anchor_is_told_of_a_program_or_refused_before_the_next_leader_would_say_the_same() {
    let mut world = world(CREATING);
    let ticket = world.ticket("chat/a").unwrap();
    world.is_metadata_down = true;
    world.look_up("a0", "chat/a", ticket);
    world.look_up("a1", "chat/a", LOGIN);
    world.look_up("a1", "other/a", LOGIN);
    assert!(world.nodes.values().all(|node| node.looked_up.is_empty()));

    world.elect();
    world.is_metadata_down = false;
    world.pass(secs(1));
    assert_eq!(world.visit("chat/b", LOGIN), Ok(1));
    assert_eq!(world.visit("chat/a", LOGIN), Ok(2));
    world.elect();
    assert_eq!((world.visit("chat/a", ticket), &*world.names()), (Ok(2), "chat/a chat/b"));
}

#[test]
fn an_anchor_that_has_lost_the_leader_is_answered_through_an_executor() {
    let mut world = world(CREATING);
    let anchor = world.node("a0").hello.boot;
    let lookup = Lookup { name: "chat/a".into(), proof: LOGIN, may_create: true };
    world.report("e0", Report::LookUp(anchor, 7, lookup));
    let is_answer = |it: &Order| matches!(it, Order::LookedUp(to, it) if (*to, it.number) == (anchor, 7) && it.found.is_ok());
    assert!(world.node("e0").received.iter().any(is_answer));
}

#[test]
fn a_ticket_neither_creates_nor_opens_a_later_program_of_its_name() {
    for is_leader_lost in [[false, false], [false, true], [true, true]] {
        let mut world = world(CREATING);
        let early = world.ticket("chat/a").unwrap();
        assert_eq!((&*world.names(), world.visit("chat/a", early)), ("", Ok(1)));
        is_leader_lost[0].then(|| world.elect());
        let late = world.ticket("chat/a").unwrap();
        world.stop_and_remove("chat/a");
        is_leader_lost[1].then(|| world.elect());
        assert_eq!([early, late].map(|it| world.visit("chat/a", it)), [Err(401); 2]);

        let next = world.ticket("chat/a").unwrap();
        world.pass(secs(1));
        assert_eq!((world.visit("chat/a", early), &*world.names()), (Err(401), ""));
        assert_eq!([next, early].map(|it| world.visit("chat/a", it)), [Ok(2), Err(401)]);
    }
}

#[test]
fn a_ticket_can_be_revoked_before_it_has_made_its_program() {
    for revoke in [Command::RotateUrl, Command::Remove] {
        let mut world = world(CREATING);
        let [old, other] = ["chat/a", "chat/b"].map(|it| world.ticket(it).unwrap());
        world.command(revoke("chat/a".into())).unwrap();
        world.elect();
        let new = world.ticket("chat/a").unwrap();
        assert_eq!(
            [old, new, old].map(|it| world.visit("chat/a", it).err()),
            [Some(401), None, Some(401)]
        );
        world.visit("chat/b", other).unwrap();
    }
}

#[test]
fn an_unused_ticket_goes_with_its_app() {
    let mut world = world(CREATING);
    let old = world.ticket("chat/a").unwrap();
    world.command(Command::RemoveApp("chat".into())).unwrap();
    world.elect();
    world.deploy("one");
    world.configure(CREATING);
    assert_eq!((world.visit("chat/a", old), &*world.names()), (Err(401), ""));
    let new = world.ticket("chat/a").unwrap();
    assert_eq!([new, old].map(|it| world.visit("chat/a", it).map(drop)), [Ok(()), Err(401)]);
}

#[test]
fn a_ticket_outlasts_a_long_sleep_and_a_rotation_revokes_it_without_a_wake() {
    let mut world = world(CREATING);
    let ticket = world.ticket("chat/a").unwrap();
    world.start("p0").unwrap();
    world.start("chat/a").unwrap();
    world.put_away("chat/a", None);
    world.pass(secs(1));
    assert_eq!((world.visit("chat/a", ticket), world.is_away("chat/a")), (Ok(2), false));

    world.pass(secs(2));
    world.put_away("chat/a", None);
    world.command(Command::RotateUrl("chat/a".into())).unwrap();
    assert_eq!((world.visit("chat/a", ticket), world.is_away("chat/a")), (Err(401), true));
    let fresh = world.ticket("chat/a").unwrap();
    assert_eq!([fresh, LOGIN].map(|it| world.visit("chat/a", it)), [Ok(2); 2]);
}

#[test]
fn a_reservation_goes_once_it_is_used_or_its_tickets_have_expired() {
    let mut world = world(CREATING);
    let count =
        |world: &World| world.metadata.keys().filter(|it| it.starts_with("reserved/")).count();
    let (used, _) = (world.ticket("chat/a").unwrap(), world.ticket("chat/b"));
    world.visit("chat/a", used).unwrap();
    world.pass(secs(60));
    assert_eq!(count(&world), 1);
    world.now += secs(3_600);
    world.elect();
    world.pass(secs(3_599));
    assert_eq!(count(&world), 1, "the new leader's clock may merely be ahead");
    world.pass(secs(2));
    assert_eq!(count(&world), 0);
}

#[test]
fn only_an_app_that_says_so_creates_and_only_its_own_programs_have_its_names() {
    let mut world = world("");
    world.start("a").unwrap();
    assert_eq!(world.visit("chat/a", LOGIN), Err(404));
    assert_eq!(world.ticket("chat/a"), Err(RefusalKind::NotFound));
    assert_eq!(world.start("other/a").unwrap_err().kind, RefusalKind::Invalid);
    let fork = Command::Fork("a".into(), Fork { name: "other/a".into(), ..Fork::default() });
    assert_eq!(world.command(fork).unwrap_err().kind, RefusalKind::Invalid);
    world.start("chat/a").unwrap();
    assert_eq!(world.visit("chat/a", LOGIN), Ok(2));
}

#[test]
fn one_user_creates_only_so_many_programs_in_a_minute() {
    let mut world = world(&format!("{CREATING}ingress.creates_per_minute = 2"));
    let names = ["chat/a", "chat/b", "chat/c", "chat/a"];
    assert_eq!(names.map(|it| world.visit(it, LOGIN)), [Ok(1), Ok(2), Err(429), Ok(1)]);
    assert_eq!(world.visit("chat/d", Proof::Login(2)), Ok(3));
    world.pass(secs(59));
    assert_eq!(world.visit("chat/c", LOGIN), Err(429));
    world.pass(secs(1));
    let names = ["chat/c", "chat/e", "chat/f"];
    assert_eq!(names.map(|it| world.visit(it, LOGIN)), [Ok(4), Ok(5), Err(429)]);
}

#[test]
fn refusals_share_their_commits_however_fast_they_are_asked_for() {
    let mut world = world(CREATING);
    let ticket = world.ticket("chat/a").unwrap();
    world.command(Command::RotateUrl("chat/a".into())).unwrap();
    (0..100).for_each(|_| world.look_up("a0", "chat/a", ticket));
    assert_eq!(world.node("a0").looked_up.len(), 1);
    world.pass(ms(50));
    assert_eq!(world.node("a0").looked_up.len(), 100);
}

#[test]
fn an_app_whose_lookups_wait_leaves_room_for_anothers() {
    let mut world = world(CREATING);
    world.is_metadata_down = true;
    (0..20_000).for_each(|_| world.look_up("a0", "greedy/a", LOGIN));
    world.look_up("a1", "chat/a", LOGIN);
    world.is_metadata_down = false;
    world.pass(ms(100));
    assert_eq!(world.node("a1").looked_up.len(), 1);
}

#[test]
fn a_first_request_beyond_its_apps_quota_is_refused_at_once() {
    let mut world = world(CREATING);
    let quota = Quota { programs: Some(1), memory_bytes: None, turns: None };
    world.command(Command::SetQuota("chat".into(), quota)).unwrap();
    assert_eq!(["chat/a", "chat/b"].map(|it| world.visit(it, LOGIN)), [Ok(1), Err(429)]);
}

#[test]
fn a_lifetime_removes_only_programs_that_are_idle_or_have_ended_well_and_none_early() {
    let mut world = world("");
    for name in ["awake", "exited", "failed", "idle", "timer", "visited"] {
        world.start(name).unwrap();
    }
    world.pass(secs(200));
    world.end("exited", Outcome::Exited(0));
    world.end("failed", Outcome::Failed("trap".into()));
    [("idle", None), ("timer", Some(999)), ("visited", None)]
        .into_iter()
        .for_each(|(name, timer)| world.put_away(name, timer));
    world.configure("lifetime = { idle = '100s', ended = '50s' }");
    world.pass(secs(49));
    world.elect();
    world.ask_for("visited");
    assert_eq!(world.names(), "awake exited failed idle timer visited");

    world.pass(secs(50));
    world.put_away("visited", None);
    assert_eq!(world.names(), "awake failed idle timer visited");
    world.pass(secs(4));
    assert_eq!(world.names(), "awake failed timer visited");
    world.configure("");
    world.pass(secs(200));
    assert_eq!(world.names(), "awake failed timer visited");
    world.cluster.fleet.check_indexes();
}

#[test]
fn idle_time_counts_from_the_executors_word_and_through_a_wake_that_served_nobody() {
    let mut world = world("lifetime.idle = '100s'");
    world.start("a").unwrap();
    world.pass(secs(40));
    world.report_disuse("a", 30, false);
    world.put_away("a", None);
    world.pass(secs(30));
    world.command(migrate("a", "e1")).unwrap();
    world.report_disuse("a", 0, true);
    world.put_away("a", None);
    world.pass(secs(39));
    assert_eq!(world.names(), "a");
    world.pass(secs(2));
    assert_eq!(world.names(), "");
}

#[test]
fn a_program_with_an_alarm_is_not_idle() {
    let mut world = world("lifetime.idle = '10s'");
    world.start("a").unwrap();
    world.put_away_with_alarm("a");
    world.pass(secs(60));
    assert_eq!(world.names(), "a");
}

#[test]
fn a_paused_rescue_is_not_idle() {
    let mut world = world("lifetime.idle = '10s'");
    world.start("a").unwrap();
    let id = world.incarnation("a").program;
    world.put_away("a", None);
    world.cluster.fleet.change(id, |it| it.record.hold = driftwood_protocol::permit::Hold::Paused);
    world.pass(secs(60));
    assert_eq!(world.names(), "a");
}

#[test]
fn a_program_whose_user_waits_for_an_executor_is_not_idle() {
    let mut world = world("lifetime.idle = '10s'");
    world.start("chat/a").unwrap();
    world.put_away("chat/a", None);
    world.kill(&["e0", "e1", "e2"]);
    world.visit("chat/a", LOGIN).unwrap();
    world.pass(secs(20));
    assert_eq!(world.names(), "chat/a");

    // The next leader must give the anchor time to ask again.
    world.elect();
    world.pass(secs(1));
    world.ask_for("chat/a");
    world.pass(secs(20));
    assert_eq!(world.names(), "chat/a");
}

#[test]
fn a_user_who_came_while_the_leader_was_paused_keeps_its_program_and_the_pause_does_not_count() {
    let mut world = world("lifetime.idle = '20s'");
    for name in ["unused", "wanted"] {
        world.start(name).unwrap();
        world.put_away(name, None);
    }
    world.pass(secs(10));
    world.now += secs(60);
    world.input(Input::Tick);
    world.pass(secs(1));
    world.ask_for("wanted");
    world.elect();
    world.pass(secs(8));
    assert_eq!(world.names(), "unused wanted");
    world.pass(secs(3));
    assert_eq!(world.names(), "wanted");
}

#[test]
fn no_program_is_removed_as_idle_while_a_living_anchor_is_not_heard() {
    let mut world = world("lifetime.idle = '10s'");
    world.start("a").unwrap();
    world.put_away("a", None);
    world.pass(secs(8));
    world.node("a1").is_paused = true;
    world.pass(secs(10));
    assert_eq!(world.names(), "a");
    world.node("a1").is_paused = false;
    world.pass(secs(1));
    assert_eq!(world.names(), "a");
    world.pass(secs(6));
    assert_eq!(world.names(), "");
}

#[test]
fn a_user_who_gives_up_before_the_program_attaches_has_used_it() {
    let mut world = world("lifetime.idle = '30s'");
    world.start("a").unwrap();
    world.put_away("a", None);
    world.pass(secs(22));
    world.ask_for("a");
    world.pass(secs(2));
    world.report_disuse("a", 1, true);
    world.put_away("a", None);
    world.pass(secs(25));
    assert_eq!(world.names(), "a");
}

#[test]
fn what_an_executor_has_counted_without_a_leader_does_not_count() {
    let mut world = world("lifetime.idle = '30s'");
    world.start("other").unwrap();
    world.pass(secs(60));
    world.stop_and_remove("other");
    world.start("a").unwrap();
    world.elect();
    world.pass(secs(2));
    world.report_disuse("a", 32, false);
    world.put_away("a", None);
    world.pass(secs(27));
    assert_eq!(world.names(), "a");
    world.pass(secs(4));
    assert_eq!(world.names(), "");
}

#[test]
fn a_move_carries_the_idle_time_over() {
    let mut world = world("lifetime.idle = '100s'");
    world.start("a").unwrap();
    world.pass(secs(70));
    world.report_disuse("a", 60, false);
    let to = if world.owner("a") == "e1" { "e2" } else { "e1" };
    world.command(migrate("a", to)).unwrap();
    let is_told = |it: &Order| matches!(it, Order::WasIdle(_, 60_000..61_000));
    assert!(world.node(to).received.iter().any(is_told));
    world.report_disuse("a", 0, true);
    world.put_away("a", None);
    world.pass(secs(42));
    assert_eq!(world.names(), "");
}

#[test]
fn a_users_wait_for_an_executor_is_a_use_until_it_ends() {
    let mut world = world("lifetime.idle = '30s'");
    world.start("a").unwrap();
    world.put_away("a", None);
    world.kill(&["e0", "e1", "e2"]);
    world.ask_for("a");
    world.pass(secs(25));
    world.boot("e0", "r0");
    world.pass(secs(3));
    world.report_disuse("a", 1, true);
    world.put_away("a", None);
    world.pass(secs(25));
    assert_eq!(world.names(), "a");
}

#[test]
fn a_user_who_only_takes_a_connection_up_neither_wakes_a_long_sleeper_nor_keeps_it() {
    let mut world = world(&format!("{CREATING}\n[lifetime]\nidle = '60s'"));
    world.visit("chat/a", LOGIN).unwrap();
    world.put_away("chat/a", None);
    let mut statuses = Vec::from_iter((0..10).map(|_| {
        let lookup = Lookup { name: "chat/a".into(), proof: LOGIN, may_create: false };
        let session = world.node("a0").session.unwrap();
        world.input(Input::AnchorReport(session, AnchorReport::LookUp(0, lookup)));
        world.pass(secs(20));
        world.node("a0").looked_up.pop().unwrap().unwrap_err().status
    }));
    statuses.dedup();
    assert_eq!(statuses, [409, 404]);
}

#[test]
fn a_first_request_is_refused_while_every_executor_is_overloaded() {
    let mut world = world(CREATING);
    for shortage in [Some(driftwood_protocol::pressure::Shortage::Cores), None] {
        world.nodes.values_mut().for_each(|it| it.vitals.pressure.shortage = shortage);
        world.pass(secs(10));
        let refusal = world.visit("chat/a", LOGIN).err();
        assert_eq!(refusal, shortage.map(|_| 503));
    }
}

#[test]
fn a_first_request_that_no_executor_can_take_is_a_problem_until_it_is_served_or_given_up() {
    const WAIT: &str = "first requests wait";
    let mut world = world(CREATING);
    for name in ["e0", "e1", "e2"] {
        world.command(Command::Cordon(name.into())).unwrap();
    }
    assert!(!world.has_problem(WAIT));
    world.look_up("a0", "chat/a", LOGIN);
    assert!(world.has_problem(WAIT) && world.has_problem("cordoned"));
    world.pass(secs(6));
    assert!(!world.has_problem(WAIT));

    world.look_up("a0", "chat/a", LOGIN);
    world.command(Command::Uncordon("e0".into())).unwrap();
    world.visit("chat/a", LOGIN).unwrap();
    assert!(!world.has_problem(WAIT));
}
