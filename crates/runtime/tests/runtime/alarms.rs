//! Alarms, and the host at which a program sets them. The rig's day begins at 2027-01-15T08:00:00Z.

use std::time::Duration;

use driftwood_protocol::permit::Hold;
use driftwood_runtime::{Handover, Input, Step, Takeover, World};
use serde_json::{Value, json};

use crate::scripted::*;

const MINUTE: Duration = Duration::from_secs(60);
pub const NINE: &str = r#"{"at": "2027-01-15T10:00:00+01:00", "path": "/wake?x=1"}"#;

fn send(guest: &mut ScriptedGuest, line: &str, body: &str) -> u64 {
    let fd = guest.connect("self.driftwood:80").unwrap();
    let head = format!("{line} HTTP/1.1\r\nConnection: close\r\nContent-Length: {}", body.len());
    for piece in format!("{head}\r\n\r\n{body}").as_bytes().chunks(800) {
        guest.write(fd, str::from_utf8(piece).unwrap()).unwrap();
    }
    fd
}

/// The head and the body.
fn receive(guest: &mut ScriptedGuest, fd: u64) -> (String, Value) {
    let pieces = std::iter::from_fn(|| Some(guest.read(fd).unwrap()).filter(|it| !it.is_empty()));
    let answer = String::from_iter(pieces);
    guest.close(fd);
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    (head["HTTP/1.1 ".len()..].to_owned(), serde_json::from_str(body).unwrap_or_default())
}

fn ask(guest: &mut ScriptedGuest, line: &str, body: &str) -> (String, Value) {
    let fd = send(guest, line, body);
    receive(guest, fd)
}

pub fn set(guest: &mut ScriptedGuest, id: &str, setting: &str) {
    let (head, body) = ask(guest, &format!("PUT /alarms/{id}"), setting);
    assert!(head.starts_with("200"), "{body}");
}

/// Accepts every connection that waits, and returns each with its request.
fn calls(guest: &mut ScriptedGuest) -> Vec<(u64, String)> {
    let listener = guest.get("listen", &[], b"").unwrap();
    guest.call("fd_fdstat_set_flags", &[listener, 4], b"").unwrap();
    let calls = Vec::from_iter(std::iter::from_fn(|| {
        let fd = guest.get("sock_accept", &[listener, 0], b"").ok()?;
        Some((fd, guest.read(fd).unwrap()))
    }));
    guest.close(listener);
    calls
}

/// The ids of the alarms that have fired.
pub fn rings(guest: &mut ScriptedGuest) -> Vec<String> {
    let ids = calls(guest).into_iter().map(|(fd, request)| {
        guest.write(fd, "HTTP/1.1 500 \r\n\r\n").unwrap();
        guest.close(fd);
        request.lines().find_map(|it| it.strip_prefix("Driftwood-Alarm: ")).unwrap().to_owned()
    });
    ids.collect()
}

#[test]
fn an_alarm_fires_once_and_not_early() {
    under_every_disruption(|guest| {
        ["a", "b", "c"].into_iter().for_each(|id| set(guest, id, NINE));
        set(guest, "b", r#"{"at": "2027-01-15T11:00:00.0001Z", "path": "/"}"#);
        assert!(ask(guest, "DELETE /alarms/c", "").0.starts_with("204"));
        guest.world.advance(30 * MINUTE);
        assert_eq!(calls(guest), []);
        guest.world.advance(30 * MINUTE);
        let [(fd, request)] = &calls(guest)[..] else { panic!("one is due") };
        assert!(request.starts_with("POST /wake?x=1 HTTP/1.1\r\n"), "{request}");
        assert!(request.contains("\r\nDriftwood-Alarm: a\r\n"), "{request}");
        guest.close(*fd);
        assert_eq!(calls(guest), []);
        let left = json!([{"id": "b", "at": "2027-01-15T11:00:00.001Z", "path": "/"}]);
        assert_eq!(ask(guest, "GET /alarms", "").1, left);
    });
}

#[test]
fn an_alarm_waits_for_a_clock_that_was_set_back() {
    let guest = &mut ScriptedGuest::new();
    set(guest, "a", NINE);
    guest.world.set_wall_back(MINUTE);
    for fired in [0, 1] {
        let Step::Blocked { until: Some(at) } = guest.run_until_idle() else { panic!("no timer") };
        guest.world.advance(at - guest.world.uptime());
        guest.run_until_idle();
        assert_eq!(rings(guest).len(), fired);
    }
    assert_eq!(guest.world.wall().as_secs(), 1_800_003_600);
    assert_eq!(guest.run_until_idle(), Step::Blocked { until: None });
}

#[test]
fn an_alarm_follows_a_clock_that_was_set_forward_and_fires_no_second_time_if_that_is_undone() {
    let guest = &mut ScriptedGuest::new();
    set(guest, "a", r#"{"cron": "0 9 * * *", "path": "/"}"#);
    guest.world.advance(MINUTE);
    guest.world.set_wall_forward(50 * MINUTE);
    let Step::Blocked { until: Some(at) } = guest.run_until_idle() else { panic!("no timer") };
    assert!(at < guest.world.uptime() + 10 * MINUTE);
    guest.world.advance(at - guest.world.uptime());
    assert_eq!(rings(guest), ["a"]);
    guest.world.set_wall_back(50 * MINUTE);
    for _ in 0..3 {
        guest.world.advance(30 * MINUTE);
        assert!(rings(guest).is_empty());
    }
}

#[test]
fn the_times_that_a_schedule_missed_in_an_outage_fire_once() {
    let guest = &mut ScriptedGuest::new();
    set(guest, "daily", r#"{"cron": "30 9 * * MON-FRI", "path": "/"}"#);
    assert_eq!(guest.sleeper().unwrap().alarm(), Some(guest.world.wall() + 90 * MINUTE));
    guest.crash(8 * 24 * 60 * MINUTE);
    assert_eq!([rings(guest), rings(guest)], [vec!["daily"], vec![]]);
    assert_eq!(ask(guest, "GET /alarms/daily", "").1["at"], "2027-01-25T09:30:00Z");
}

#[test]
fn a_day_must_match_both_fields_if_either_begins_with_a_star() {
    for (cron, first, after_40_days) in [
        ("0 0 */2 * TUE", "01-19", "03-09"),
        (" 0 0 0 1-7 *  */7", "02-07", "03-07"),
        ("0 0 */2 * SAT-SUN", "01-17", "02-27"),
        ("0 0 */2 * +TUE", "01-19", "03-09"),
        ("0 0 */10 * *", "01-21", "03-01"),
        ("0 0 */10 * ?", "01-21", "03-01"),
        ("0 0 * * */7", "01-17", "02-28"),
        ("0 0 17 * TUE", "01-17", "03-02"),
    ] {
        let guest = &mut ScriptedGuest::new();
        for day in [first, after_40_days] {
            set(guest, "a", &json!({"cron": cron, "path": "/"}).to_string());
            let at = format!("2027-{day}T00:00:00Z");
            let alarm = json!({"id": "a", "at": at, "path": "/", "cron": cron});
            assert_eq!(ask(guest, "GET /alarms/a", "").1, alarm);
            guest.crash(40 * 24 * 60 * MINUTE);
            assert_eq!(rings(guest), ["a"]);
        }
    }
}

#[test]
fn an_alarm_fires_while_the_program_has_all_the_connections_that_it_may() {
    let guest = &mut ScriptedGuest::new();
    set(guest, "a", NINE);
    assert_eq!(std::iter::from_fn(|| guest.connect("cache:6379").ok()).count(), 256);
    guest.world.advance(61 * MINUTE);
    assert_eq!(rings(guest), ["a"]);
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn a_crowd_of_alarms_leaves_room_for_users_and_is_listed_in_pages() {
    let guest = &mut ScriptedGuest::new();
    let ids = Vec::from_iter((100..300).map(|id| id.to_string()));
    ids.iter().for_each(|id| set(guest, id, &NINE.replace("x=1", &"x".repeat(700))));
    let (head, first) = ask(guest, "GET /alarms", "");
    let next = head.split(['<', '>']).nth(1).unwrap();
    let pages = [first, ask(guest, &format!("GET {next}"), "").1];
    let listed = pages.iter().flat_map(|it| it.as_array().unwrap()).map(|it| &it["id"]);
    assert!(listed.eq(&ids));

    guest.world.advance(61 * MINUTE);
    let Step::Blocked { until: Some(at) } = guest.run_until_idle() else { panic!("no timer") };
    assert!(at > guest.world.uptime(), "it must not spin");
    let user = guest.connect_user();
    guest.peer(user).sender.write(b"Driftwood-Alarm: user");
    let mut all = Vec::from_iter((0..5).flat_map(|_| rings(guest)));
    assert_eq!(all.remove(64), "user");
    assert_eq!(all, ids);
}

/// The ids of the alarms that have fired, whose requests stay unanswered.
fn rings_unanswered(guest: &mut ScriptedGuest) -> Vec<String> {
    let id =
        |request: &str| request.split("Alarm: ").nth(1).unwrap().lines().next().unwrap().into();
    calls(guest).iter().map(|(_, request)| id(request)).collect()
}

#[test]
fn a_schedule_whose_handlers_wait_stops_at_its_limit_and_says_so_and_other_alarms_fire() {
    let guest = &mut ScriptedGuest::new();
    set(guest, "ask", r#"{"cron": "* * * * *", "path": "/"}"#);
    set(guest, "deadline", r#"{"at": "2027-01-15T09:30:00Z", "path": "/"}"#);
    let mut fired = Vec::new();
    for minute in 0..100 {
        if minute == 70 {
            guest.crash(Duration::ZERO);
        }
        guest.world.advance(MINUTE);
        fired.extend(rings_unanswered(guest));
    }
    assert_eq!(fired, [vec!["ask"; 64], vec!["deadline"]].concat());
    let log = guest.program.console(Default::default()).bytes;
    assert!(String::from_utf8_lossy(&log).contains("64 requests of alarm `ask` are unanswered"));
    let sleeper = guest.sleeper().unwrap();
    assert!(sleeper.has_streams(), "its lifetime would end, though it has an alarm");
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn a_crowd_of_handlers_that_wait_only_slows_later_alarms_and_keeps_the_program_in_use() {
    let guest = &mut ScriptedGuest::new();
    (100..170).for_each(|id| set(guest, &id.to_string(), NINE));
    assert!(!guest.sleeper().unwrap().has_streams());
    guest.world.advance(61 * MINUTE);
    assert_eq!(rings_unanswered(guest).len(), 64);
    for id in 164..170 {
        assert!(guest.sleeper().unwrap().has_streams());
        let Step::Blocked { until: Some(at) } = guest.run_until_idle() else { panic!("no timer") };
        guest.world.advance(at - guest.world.uptime());
        assert_eq!(rings_unanswered(guest), [id.to_string()]);
    }
    assert!(guest.sleeper().unwrap().has_streams());
}

#[test]
fn a_bad_setting_is_refused_with_its_cause_and_changes_nothing() {
    let guest = &mut ScriptedGuest::new();
    set(guest, "a", NINE);
    let before = ask(guest, "GET /alarms", "");
    for (line, body, cause) in [
        ("PUT /alarms/a", "", "not like"),
        ("PUT /alarms/a", r#"{"path": "/"}"#, "either"),
        ("PUT /alarms/a", r#"{"path": "/", "at": "", "cron": ""}"#, "either"),
        ("PUT /alarms/a", r#"{"path": "/", "when": 1}"#, "unknown field `when`"),
        ("PUT /alarms/a", r#"{"path": "/", "at": "2030-01-01T00:00:00"}"#, "a zone"),
        ("PUT /alarms/a", r#"{"path": "/", "cron": "61 * * * *"}"#, "`cron` is not"),
        ("PUT /alarms/a", r#"{"path": "/", "cron": "0 0 30 2 *"}"#, "no time"),
        ("PUT /alarms/a", &NINE.replace("x=1", r"\r\nX: y"), "`path`"),
        ("PUT /alarms/a", &" ".repeat(70_000), "64 KiB"),
        ("PUT /alarms/", NINE, "id has"),
        ("GET /alarms?id=a", "", "only parameter"),
        ("POST /alarm", "", "has no `POST /alarm`"),
    ] {
        let (head, answer) = ask(guest, line, body);
        let message = answer["error"]["message"].as_str().unwrap();
        assert!(head.starts_with('4') && message.contains(cause), "{head} {message}");
    }
    assert_eq!(ask(guest, "GET /alarms", ""), before);
}

#[test]
fn an_alarm_that_comes_due_in_an_upgrade_fires_in_whichever_code_goes_on() {
    const HOURLY: &str = r#"{"cron": "@hourly", "path": "/"}"#;
    const ACCEPTED: &str = "HTTP/1.1 200 OK\r\nDriftwood-State: 1\r\nContent-Length: 0\r\n\r\n";
    let (old, new) = (&mut ScriptedGuest::new(), &mut ScriptedGuest::new());
    let answer_only_call = |guest: &mut ScriptedGuest| {
        let [(fd, _)] = calls(guest)[..] else { panic!("an alarm has fired") };
        guest.write(fd, ACCEPTED).unwrap();
        guest.close(fd);
    };
    set(old, "past", r#"{"at": "2020-01-01T00:00:00Z", "path": "/"}"#);
    assert_eq!(rings(old), ["past"]);
    set(old, "a", NINE);
    set(old, "hourly", HOURLY);
    Takeover::prepare(&mut new.program);
    let early = send(new, "PUT /alarms/hourly", HOURLY);
    assert!(Takeover::is_awaited_by(&new.program));

    let mut handover = Handover::new(MINUTE);
    handover.advance(&mut old.program, true, Duration::ZERO).unwrap();
    [&old, &new].iter().for_each(|guest| guest.world.advance(61 * MINUTE));
    answer_only_call(old);
    let legacy = handover.advance(&mut old.program, true, Duration::ZERO).unwrap().unwrap();
    let mut takeover = Takeover::begin(&mut new.program, &legacy).unwrap();
    assert_eq!(receive(new, early).1["at"], "2027-01-15T09:00:00Z");
    answer_only_call(new);
    takeover.advance(&mut new.program).unwrap();
    assert!(takeover.is_done() && calls(new).is_empty());

    new.crash(Duration::ZERO);
    assert_eq!(rings(new), ["a", "hourly"]);
    handover.call_off(&mut old.program);
    assert_eq!(rings(old), ["a", "hourly"]);

    // A rewind of the new code must know of the old code's firing too.
    new.program.look_out_for(None, 0);
    let seen = new.program.take_sighting();
    assert_eq!(seen.carried.firings.last.len(), 3);
    // It never forgets those of the alarms that it was given.
    assert_eq!(seen.watched.0.values().filter(|it| it.fired_ms > 0).count(), 2);
}

/// That is how RFC 9112 says that a server should close.
#[test]
fn a_server_that_ends_its_answer_and_waits_for_the_clients_close_gets_one() {
    under_every_disruption(|guest| {
        set(guest, "a", NINE);
        guest.world.advance(61 * MINUTE);
        let [(fd, _)] = calls(guest)[..] else { panic!("one is due") };
        guest.call("fd_fdstat_set_flags", &[fd, 4], b"").unwrap();
        guest.write(fd, "HTTP/1.1 204 \r\n\r\n").unwrap();
        guest.call("sock_shutdown", &[fd, 2], b"").unwrap();
        assert_eq!(guest.read(fd).as_deref(), Ok(""));
    });
}

#[test]
fn a_restored_programs_alarm_waits_for_the_release_and_a_forks_does_not() {
    for (hold, before, after) in [(Hold::Restored, 0, 1), (Hold::Held, 1, 0)] {
        let guest = &mut ScriptedGuest::new();
        set(guest, "a", NINE);
        guest.world.advance(90 * MINUTE);
        guest.program.deliver(Input::Hold(hold));
        assert_eq!(guest.run_until_idle(), Step::Blocked { until: None });
        assert_eq!(rings(guest).len(), before);
        assert_eq!(guest.sleeper().unwrap().alarm().iter().count(), after);
        guest.program.deliver(Input::Hold(Hold::default()));
        assert_eq!(rings(guest).len(), after);
    }
}
