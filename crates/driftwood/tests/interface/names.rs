//! Programs by name: first requests, tickets and lifetimes.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, Program, Role, wait};
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::ticket::IssuedTicket;

use crate::rig::{User, cluster, deploy};

const CREATING: &str = "ingress.create = 'on-first-request'\n";
const CONTROLLER: &str = "controller-0";

fn ticket(cluster: &Cluster, name: &str, more: &[&str]) -> Result<IssuedTicket> {
    let ttl = if more.contains(&"--ttl") { &[][..] } else { &["--ttl", "1h"] };
    Ok(serde_json::from_str(&cluster.cli(&[&["ticket", name, "--json"], ttl, more].concat())?)?)
}

fn names(cluster: &Cluster) -> Result<Vec<String>> {
    let programs: Vec<Program> = serde_json::from_str(&cluster.cli(&["ps", "--json"])?)?;
    Ok(programs.into_iter().map(|it| it.name).collect())
}

/// Sends `line`, such as `GET show`, to the program at `url`. Returns the whole answer.
fn call(url: &str, line: &str, headers: &str) -> Result<String> {
    let (host, root) =
        url.split_once("://").and_then(|it| it.1.split_once('/')).context("no URL")?;
    let (root, query) = root.split_at(root.find('?').unwrap_or(root.len()));
    let (method, path) = line.split_once(' ').context("no method")?;
    let mut socket = TcpStream::connect(host)?;
    socket.set_read_timeout(Some(wait::TIMEOUT))?;
    let rest = format!("HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n{headers}\r\n");
    socket.write_all(format!("{method} /{root}{path}{query} {rest}").as_bytes())?;
    let mut answer = String::new();
    socket.read_to_string(&mut answer)?;
    Ok(answer.trim_start_matches("HTTP/1.1 ").into())
}

fn ask(ticket: &IssuedTicket, anchor: usize, command: &str) -> Result<String> {
    User::connect_to(&ticket.urls[&format!("anchor-{anchor}")], "obey")?.ask(command)
}

#[test]
fn a_hundred_first_requests_through_two_anchors_and_two_leaders_make_one_program() -> Result<()> {
    let cluster = cluster(CREATING)?;
    for point in [StopPoint::Creating, StopPoint::Created] {
        let ticket = ticket(&cluster, &format!("probe/{point:?}"), &[])?;
        let stop = cluster.stop_at(CONTROLLER, point)?;
        let mut counts = std::thread::scope(|scope| {
            // An anchor gives up after 30 s without a leader, and has then passed nothing on.
            let visit = |user: &usize| {
                let url = &ticket.urls[&format!("anchor-{}", user % 2)];
                let mut user =
                    wait::for_value("a leader", wait::TIMEOUT, || {
                        match User::connect_to(url, "obey") {
                            Err(error) if error.to_string().contains("503") => Ok(None),
                            user => user.map(Some),
                        }
                    })?;
                Ok(user.ask("count")?.parse::<usize>()?)
            };
            let users = scope.spawn(move || wait::for_all(&Vec::from_iter(0..100), 100, visit));
            stop.wait()?;
            cluster.kill(CONTROLLER)?;
            cluster.restart(CONTROLLER)?;
            users.join().expect("no user panics")
        })?;
        counts.sort_unstable();
        assert_eq!(counts, Vec::from_iter(1..=100));
    }
    assert_eq!(names(&cluster)?, ["probe/Created", "probe/Creating"]);
    Ok(())
}

#[test]
fn with_no_controller_a_name_works_at_an_anchor_that_has_never_heard_of_it() -> Result<()> {
    let cluster = cluster(CREATING)?;
    let revoked = ticket(&cluster, "probe/a", &[])?;
    assert_eq!(ask(&revoked, 0, "count")?, "1");
    cluster.cli(&["rotate-url", "probe/a"])?;
    let valid = ticket(&cluster, "probe/a", &[])?;
    // It shows that this executor has been told of that anchor.
    let other = cluster.start("probe", "other", &[])?;
    cluster.migrate("other", Some(&cluster.executor_of("probe/a")?))?;
    User::connect(&other, "anchor-1")?;

    cluster.kill_all(&cluster.names(Role::Controller)?)?;
    let refusal = call(&revoked.urls["anchor-1"], "GET show", "")?;
    assert!(refusal.starts_with("401") && refusal.contains("revoked"), "{refusal}");
    assert_eq!([ask(&valid, 1, "count")?, ask(&valid, 0, "count")?], ["2", "3"]);
    Ok(())
}

#[test]
fn a_ticket_opens_only_what_it_names_and_the_program_gets_its_claims_and_never_it() -> Result<()> {
    const NAME: &str = "probe/user:42/é ?%41";
    let cluster = cluster(CREATING)?;
    let hook = ticket(&cluster, NAME, &["--allow", "POST /show", "--claim", "from=shop"])?;
    let expired = ticket(&cluster, NAME, &["--ttl", "1ns"])?;
    let url = &hook.urls["anchor-0"];
    let root = url.split_once('?').context("no query")?.0;
    for (url, line, status, why) in [
        (root, "POST show", "401", "needs a ticket"),
        (&url[..url.len() - 1], "POST show", "401", "incomplete"),
        (&expired.urls["anchor-0"], "POST show", "401", "expired"),
        (&url.replace("user", "other"), "POST show", "403", "another program"),
        (url, "GET show", "403", "allows only POST /show"),
    ] {
        let answer = call(url, line, "")?;
        assert!(answer.starts_with(status) && answer.contains(why), "{answer}");
    }
    let origin = "Origin: https://shop.test\r\n";
    let preflight = format!("{origin}Access-Control-Request-Method: POST\r\n");
    assert!(call(root, "OPTIONS show", &preflight)?.contains("Allow-Origin: https://shop.test"));
    assert_eq!(names(&cluster)?, [""; 0]);

    let lies = "Driftwood-Claims: forged\r\ndriftwood_alarm: forged\r\n";
    let bearer = format!("Authorization: Bearer {}\r\n", hook.ticket);
    for (url, more) in [(&**url, format!("X-Envoy-Original-Path: {url}\r\n")), (root, bearer)] {
        let seen = call(url, "POST show", &format!("{lies}{origin}{more}"))?;
        assert!(seen.contains(r#"Driftwood-Claims: {"from":"shop"}"#), "{seen}");
        assert!(seen.contains("Allow-Origin: https://shop.test") && seen.contains(": sandbox "));
        assert!(!seen.contains("forged") && !seen.contains("dwt_"), "{seen}");
    }
    let by_url = cluster.program(NAME)?.urls["anchor-0"].clone() + "?ticket=dwt_forged&a=b";
    let seen = call(&by_url, "GET show", lies)?;
    assert!(seen.contains("GET /show?a=b\n") && !seen.contains("forged"), "{seen}");

    for command in ["inspect", "logs", "replay", "migrate", "upgrade", "stop", "rm"] {
        cluster.cli(&[command, NAME])?;
    }
    let next = ticket(&cluster, NAME, &[])?;
    assert_eq!(ask(&next, 0, "env DRIFTWOOD_PROGRAM")?, NAME);
    for url in hook.urls.values() {
        let answer = call(url, "POST show", "")?;
        ensure!(answer.starts_with("401") && answer.contains("revoked"), "{answer}");
    }
    Ok(())
}

#[test]
fn idle_and_ended_programs_are_removed_and_one_with_a_user_is_not() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood"));
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "300").up()?;
    deploy(&cluster, CREATING)?;
    let mut user = User::connect(&cluster.start("probe", "attended", &[])?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    assert_eq!(ask(&ticket(&cluster, "probe/idle", &[])?, 0, "count")?, "1");
    cluster.start("probe", "ended", &[])?;
    cluster.cli(&["stop", "ended"])?;

    deploy(&cluster, &format!("{CREATING}lifetime = {{ idle = '1s', ended = '1s' }}"))?;
    wait::until("their lifetimes to run out", || Ok(names(&cluster)? == ["attended"]))?;
    assert_eq!(user.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_program_gets_a_ticket_only_for_itself_and_only_if_its_app_allows_that() -> Result<()> {
    const ASK: &str =
        r#"send POST http://self.driftwood/tickets {"ttl": "3d", "allow": ["POST /show"]}"#;
    const CHILDREN: &str = "[[egress]]\nto = 'http://probe.app.driftwood'";
    let cluster = cluster(CHILDREN)?;
    let mut user = User::connect(&cluster.start("probe", "probe/a", &[])?, "anchor-0")?;
    let refusal = user.ask(ASK)?;
    assert!(refusal.starts_with("403") && refusal.contains("tickets = true"), "{refusal}");
    user.ask("send PUT http://probe.app.driftwood/kid")?;
    cluster.cli(&["fork", "probe/a", "--name", "probe/b", "--release"])?;
    assert_eq!(names(&cluster)?, ["probe-1.kid", "probe/a", "probe/b"]);

    deploy(&cluster, &format!("ingress.tickets = true\n{CHILDREN}"))?;
    for name in names(&cluster)? {
        let answer = User::connect(&cluster.program(&name)?, "anchor-0")?.ask(ASK)?;
        let json = &answer[answer.find('{').with_context(|| answer.clone())?..];
        let ticket: IssuedTicket = serde_json::from_str(json).context(answer.clone())?;
        let url = ticket.url.context("no URL")?;
        assert!(ticket.name == name && url.starts_with("http://"), "{answer}");
        assert!(call(&url, "POST show", "")?.starts_with("200"));
        assert!(call(&url, "GET show", "")?.starts_with("403"));
    }
    Ok(())
}

#[test]
fn a_parent_cannot_give_its_child_claims() -> Result<()> {
    let cluster = cluster("[[egress]]\nto = 'http://probe.app.driftwood'")?;
    cluster.cli(&["start", "probe", "--name", "a", "--env", "SENDS_HEADER=Driftwood-Claims"])?;
    let mut user = User::connect(&cluster.program("a")?, "anchor-0")?;
    user.ask("send PUT http://probe.app.driftwood/kid")?;
    let seen = user.ask("send GET http://probe.app.driftwood/kid/show")?;
    assert!(seen.starts_with("200 GET /show") && !seen.contains("forged"), "{seen}");
    Ok(())
}
