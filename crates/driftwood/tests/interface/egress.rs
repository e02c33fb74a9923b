//! What servers see of programs.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

use anyhow::Result;
use driftwood_lab::{Cluster, guest, wait};

use crate::rig::{User, cluster, move_then_crash};

pub fn server() -> Result<(TcpListener, String)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    Ok((listener, address))
}

/// Accepts a connection and reads the probe's request from it.
pub fn request(listener: &TcpListener) -> Result<(TcpStream, String)> {
    listener.set_nonblocking(true)?;
    let mut socket = wait::for_value("a request", wait::TIMEOUT, || match listener.accept() {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        accepted => Ok(Some(accepted?.0)),
    })?;
    listener.set_nonblocking(false)?;
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(wait::TIMEOUT))?;
    let mut text = String::new();
    while !text.ends_with("\r\n\r\nbody") {
        let mut byte = [0];
        socket.read_exact(&mut byte)?;
        text.push(byte[0].into());
    }
    Ok((socket, text))
}

pub fn answer(mut socket: TcpStream) -> Result<()> {
    Ok(socket.write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\nok")?)
}

pub fn key_of(request: &str) -> &str {
    let keys: Vec<_> =
        request.lines().filter_map(|it| it.strip_prefix("Idempotency-Key: ")).collect();
    assert_eq!(keys.len(), 1, "{request}");
    keys[0]
}

#[test]
fn a_raw_connection_carries_bytes_and_each_half_close_across_moves_and_crashes() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'tcp://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert!(user.ask("dial 127.0.0.1:22")?.starts_with("error"), "nothing grants that");
    assert_eq!(user.ask(&format!("dial {address}"))?, "");
    let mut peer = BufReader::new(listener.accept()?.0);

    user.ask("write one")?;
    move_then_crash(&cluster, "a")?;
    user.ask("write two")?;
    assert_eq!(user.ask("shut")?, "");
    move_then_crash(&cluster, "a")?;
    assert_eq!((&mut peer).lines().collect::<Result<Vec<_>, _>>()?, ["one", "two"]);

    peer.get_mut().write_all(b"three\n")?;
    peer.get_mut().shutdown(Shutdown::Write)?;
    move_then_crash(&cluster, "a")?;
    assert_eq!([user.ask("read")?, user.ask("read")?], ["three\n", "error: EOF"]);
    Ok(())
}

#[test]
fn a_dead_anchor_is_an_error_at_both_ends_of_a_raw_connection() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'tcp://{address}'"))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.ask(&format!("dial {address}"))?;
    let mut peer = listener.accept()?.0;
    user.ask("write one")?;
    peer.read_exact(&mut [0; 4])?;
    cluster.kill("anchor-0")?;
    assert!(peer.read(&mut [0]).is_err(), "the server saw a clean end");
    let read = User::connect(&program, "anchor-1")?.ask("read")?;
    assert!(read.contains("reset"), "{read}");
    Ok(())
}

#[test]
fn a_key_is_the_programs_own_or_else_unique_even_if_its_name_is_used_again() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let mut keys = Vec::new();
    for own in ["", "", " mine"] {
        let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
        user.send(&format!("post http://{address}/{own}"))?;
        let (socket, text) = request(&listener)?;
        answer(socket)?;
        assert_eq!(user.receive()?, "200 ok");
        keys.push(key_of(&text).to_owned());
        cluster.remove("a")?;
    }
    assert!(keys[0] != keys[1] && keys[2] == "mine", "{keys:?}");
    Ok(())
}

#[test]
fn an_effect_that_arrived_through_a_dead_anchor_is_never_reported_as_not_sent() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.send(&format!("post http://{address}/"))?;
    let _unanswered = request(&listener)?;
    drop(listener);
    cluster.kill("anchor-0")?;
    let answer = User::connect(&program, "anchor-1")?.ask("posted")?;
    assert!(answer.starts_with("424") && answer.contains("may or may not have been"), "{answer}");
    Ok(())
}

#[test]
fn an_effect_outlives_its_executor_and_its_anchor_and_only_its_credentials_change() -> Result<()> {
    let (listener, address) = server()?;
    let headers = "headers = { Authorization = 'Bearer ${secret.KEY}' }";
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'\n{headers}"))?;
    let set_secret = |value: &str| -> Result<()> {
        let mut file = tempfile::NamedTempFile::new()?;
        file.write_all(value.as_bytes())?;
        let mut command = cluster.command();
        assert!(command.args(["secret", "set", "KEY"]).stdin(file.reopen()?).status()?.success());
        Ok(())
    };
    set_secret("old")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.send(&format!("post http://{address}/"))?;
    let (_unanswered, first) = request(&listener)?;
    set_secret("new")?;
    move_then_crash(&cluster, "a")?;
    cluster.kill("anchor-0")?;
    let (_, second) = request(&listener)?;
    assert!(first.contains("Bearer old"), "{first}");
    assert_eq!(first.replace("Bearer old", "Bearer new"), second);
    Ok(())
}

#[test]
fn an_effect_does_not_depend_on_the_anchor_of_a_visitor_who_has_left() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'\nretry = 'never'"))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    let mut visitor = User::connect(&program, "anchor-1")?;
    visitor.0.close(None)?;
    while visitor.0.read().is_ok() {}
    visitor.0.get_mut().read_to_end(&mut Vec::new())?;

    user.send(&format!("post http://{address}/"))?;
    let (socket, _) = request(&listener)?;
    cluster.kill("anchor-1")?;
    answer(socket)?;
    let answer = user.receive()?;
    assert!(answer.starts_with("200"), "{answer}");
    Ok(())
}

#[test]
fn an_app_whose_requests_fill_an_anchor_is_refused_more_while_other_apps_are_not() -> Result<()> {
    let (listener, address) = server()?;
    // It begins each answer and reads nothing, so the anchor has to keep the requests.
    std::thread::spawn(move || {
        let head =
            b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ncontent-length: 1\r\n\r\n";
        let sockets = listener.incoming().flatten();
        sockets.map(|mut socket| (socket.write_all(head), socket)).collect::<Vec<_>>()
    });
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).executors(1).anchors(1);
    let cluster = builder.set("DRIFTWOOD_REQUESTS_MIB", "128").up()?;
    let module = guest::build_wasm("crates/lab/probe")?;
    for app in ["greedy", "other"] {
        let egress = format!("[[egress]]\nto = 'http://{address}'");
        cluster.deploy(&format!("name = '{app}'\nmodule = {module:?}\n{egress}"))?;
    }
    let upload = |app, name: &str, mib| {
        let mut user = User::connect(&cluster.start(app, name, &[])?, "anchor-0")?;
        user.ask(&format!("upload http://{address}/ {mib}"))
    };

    let greedy = (0..8).map(|n| upload("greedy", &format!("greedy-{n}"), 16));
    let greedy = greedy.collect::<Result<Vec<_>>>()?;
    assert_eq!([&greedy[0], &greedy[7]], ["200", "503"], "{greedy:?}");
    assert_eq!(upload("greedy", "modest", 2)?, "200");
    assert_eq!(upload("other", "other", 16)?, "200");
    Ok(())
}

#[test]
fn a_programs_own_secret_goes_before_the_clusters_and_reaches_no_other_program() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'\nheaders.Token = '${{secret.TOKEN}}'");
    let cluster = cluster(&rule)?;
    let programs = [cluster.start("probe", "a", &[])?, cluster.start("probe", "b", &[])?];
    let sent_by = |program: &driftwood_lab::Program| {
        let mut user = User::connect(program, "anchor-0")?;
        user.send(&format!("post http://{address}/"))?;
        let (socket, text) = request(&listener)?;
        answer(socket)?;
        user.receive()?;
        anyhow::Ok(text.lines().filter_map(|it| it.strip_prefix("Token: ")).collect::<String>())
    };
    cluster.cli(&["secret", "set", "TOKEN", "shared"])?;
    cluster.cli(&["secret", "set", "TOKEN", "hers", "--program", "a"])?;
    assert!(cluster.cli(&["secret", "set", "UNUSED", "x", "--program", "a"]).is_err());
    for node in ["controller-0", "anchor-0"] {
        assert_eq!([sent_by(&programs[0])?, sent_by(&programs[1])?], ["hers", "shared"]);
        cluster.kill(node)?;
        cluster.restart(node)?;
    }
    assert_eq!(sent_by(&programs[0])?, "hers");

    cluster.cli(&["secret", "set", "TOKEN", "his", "--program", "b"])?;
    cluster.cli(&["secret", "rm", "TOKEN", "--program", "a"])?;
    assert_eq!([sent_by(&programs[0])?, sent_by(&programs[1])?], ["shared", "his"]);
    cluster.remove("b")?;
    let namesake = cluster.start("probe", "b", &[])?;
    assert_eq!(sent_by(&namesake)?, "shared");
    assert!(!cluster.cli(&["secret", "list"])?.contains("program"));
    Ok(())
}

#[test]
fn what_no_rule_allows_is_refused_and_logged_and_a_wildcard_reaches_nothing_private() -> Result<()>
{
    let ((listener, address), (private, elsewhere)) = (server()?, server()?);
    let port = private.local_addr()?.port();
    let cluster = cluster(&format!(
        "[[egress]]\nto = 'http://{address}'\nallow = ['POST /v1/*']\n\
         [[egress]]\nto = 'http://*:{port}'"
    ))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    for (request, status, reason) in [
        (format!("send DELETE http://{address}/v1/a"), "403", "does not allow DELETE /v1/a"),
        (format!("post http://{address}/admin?x=private"), "403", "does not allow POST /admin"),
        (format!("post http://{address}/v1/a?_method=DELETE"), "403", "that overrides it"),
        (format!("post http://{elsewhere}/"), "502", "no public address"),
        (format!("post http://localhost:{port}/"), "502", "no public address"),
    ] {
        let answer = user.ask(&request)?;
        assert!(answer.starts_with(status) && answer.contains(reason), "{answer}");
    }
    let log = std::fs::read_to_string(cluster.dir().join("logs/anchor-0.log"))?;
    assert!(log.matches("refused: ").count() == 5 && !log.contains("x=private"), "{log}");
    private.set_nonblocking(true)?;
    assert!(private.accept().is_err());

    assert!(user.ask("dial example.com:22")?.starts_with("error"));
    assert!(cluster.cli(&["logs", "a"])?.contains("no egress rule allows example.com:22"));
    user.send(&format!("post http://{address}/v1/a"))?;
    let (socket, text) = request(&listener)?;
    assert!(text.starts_with("POST /v1/a "), "{text}");
    answer(socket)?;
    assert_eq!(user.receive()?, "200 ok");
    Ok(())
}
