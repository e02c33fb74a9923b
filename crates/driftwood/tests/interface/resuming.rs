//! The resuming protocol, spoken by hand as its page describes it, and `driftwood connect`.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use anyhow::{Result, bail};
use driftwood_lab::{Cluster, Program, wait};
use serde_json::{Value, json};
use tungstenite::Message;

use crate::rig::{User, await_state, cluster, deploy, move_then_crash};

struct Socket(User);

impl Socket {
    /// Sends a first `open`, with these `changes`.
    fn open(url: &str, changes: Value) -> Result<Self> {
        let mut socket = Self(User::connect_to(url, "driftwood.resume.1")?);
        let mut open = json!({"type": "open", "secret": "s".repeat(32), "attempt": 1, "is_new": true, "sent": 0, "received": 0});
        changes.as_object().into_iter().flatten().for_each(|(key, it)| open[key] = it.clone());
        socket.say(&open).map(|()| socket)
    }

    /// The same for a WebSocket on which the probe takes commands.
    fn obeyed(program: &Program, anchor: &str, mut changes: Value) -> Result<Self> {
        changes["websocket"] = true.into();
        changes["headers"] = json!([["sec-websocket-protocol", "obey"]]);
        Self::open(&program.urls[anchor], changes)
    }

    fn say(&mut self, message: &Value) -> Result<()> {
        self.0.send(&message.to_string())
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.0.0.send(Message::binary(bytes.to_vec()))?)
    }

    fn command(&mut self, text: &str) -> Result<()> {
        self.write(
            &[&[0x81, 0x80 | u8::try_from(text.len())?, 0, 0, 0, 0], text.as_bytes()].concat(),
        )
    }

    fn expect(&mut self, kind: &str) -> Result<Value> {
        let message: Value = serde_json::from_str(&self.0.receive()?)?;
        if message["type"] == kind { Ok(message) } else { bail!("got {message}, and no {kind}") }
    }

    fn head(&mut self) -> Result<Value> {
        self.expect("accepted")?;
        self.expect("head")
    }

    fn read(&mut self, count: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while bytes.len() < count {
            match self.0.0.read()? {
                Message::Binary(more) => bytes.extend(more),
                other => bail!("got {other:?}"),
            }
        }
        Ok(bytes)
    }

    /// The status of the error that ends it.
    /// Its status, or the one that a 502 stands in for.
    fn refusal(mut self) -> Result<Value> {
        loop {
            let Message::Text(text) = self.0.0.read()? else { continue };
            let message: Value = serde_json::from_str(&text)?;
            if message["type"] == "error" {
                return Ok(message.get("cause").unwrap_or(&message["status"]).clone());
            }
        }
    }
}

fn await_absence(cluster: &Cluster) -> Result<()> {
    wait::until("the user to be absent", || {
        let inspection: Value = serde_json::from_str(&cluster.cli(&["inspect", "a", "--json"])?)?;
        Ok(inspection["streams"]
            .as_array()
            .is_some_and(|all| all.iter().all(|it| it["anchor"].is_null())))
    })
}

#[test]
fn only_a_later_socket_with_the_secret_and_true_offsets_takes_a_connection_up() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut first = Socket::obeyed(&program, "anchor-0", json!({}))?;
    assert_eq!(first.head()?["status"], 101);
    first.command("count")?;
    assert_eq!(first.read(3)?, b"\x81\x011");

    for claim in [
        json!({"attempt": 9, "is_new": false, "secret": "t".repeat(32)}),
        json!({"attempt": 1}),
        json!({"attempt": 9, "received": 4}),
        json!({"attempt": 9, "received": u64::MAX}),
        json!({"attempt": 9, "sent": 12}),
        json!({"attempt": 9, "sent": u64::MAX}),
    ] {
        assert_eq!(Socket::obeyed(&program, "anchor-1", claim.clone())?.refusal()?, 409, "{claim}");
    }
    first.command("count")?;
    assert_eq!(first.read(3)?, b"\x81\x012");

    let mut second = Socket::obeyed(&program, "anchor-1", json!({"attempt": 2, "received": 4}))?;
    (0..3).try_for_each(|_| second.command("count"))?;
    second.head()?;
    _ = first.command("count");
    second.command("count")?;
    assert_eq!(second.read(8)?, b"\x012\x81\x013\x81\x014");

    second.say(&json!({"type": "confirm", "received": 99}))?;
    assert_eq!(second.refusal()?, 400);
    let mut third = Socket::obeyed(&program, "anchor-0", json!({"attempt": 3, "received": 11}))?;
    third.head()?;
    assert_eq!(third.read(1)?, b"4");

    cluster.cli(&["rotate-url", "a"])?;
    assert_eq!(third.refusal()?, 404);
    assert_eq!(Socket::obeyed(&program, "anchor-1", json!({"attempt": 4}))?.refusal()?, 404);
    Ok(())
}

#[test]
fn a_program_may_sleep_move_crash_be_upgraded_and_exit_while_its_user_is_absent() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_driftwood"));
    let cluster = builder
        .set("DRIFTWOOD_SLEEP_AFTER_MS", "500")
        .set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "1000")
        .up()?;
    deploy(&cluster, "env.VERSION = '1'\ningress.resume = '1h'")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut first = Socket::obeyed(&program, "anchor-0", json!({}))?;
    assert_eq!(first.expect("accepted")?["window_ms"], 3_600_000);
    first.expect("head")?;
    first.command("env VERSION")?;
    first.read(3)?;
    drop(first);

    await_absence(&cluster)?;
    await_state(&cluster, "a", "sleeping")?;
    move_then_crash(&cluster, "a")?;
    deploy(&cluster, "env.VERSION = '2'\ningress.resume = '1h'")?;
    cluster.cli(&["upgrade", "a"])?;
    let mut second = Socket::obeyed(&program, "anchor-1", json!({"attempt": 2}))?;
    (0..2).try_for_each(|_| second.command("env VERSION"))?;
    second.head()?;
    assert_eq!(second.read(6)?, b"\x81\x011\x81\x012");
    drop(second);

    await_absence(&cluster)?;
    let mut other = User::connect(&program, "anchor-0")?;
    assert!(other.ask("exit 0").is_err());
    let mut third = Socket::obeyed(&program, "anchor-0", json!({"attempt": 3, "received": 3}))?;
    third.head()?;
    assert_eq!(third.read(3)?, b"\x81\x012");
    third.expect("end")?;
    third.say(&json!({"type": "bye"}))?;
    await_state(&cluster, "a", "exited")
}

#[test]
fn an_answer_outlives_its_close_until_its_end_is_confirmed_and_its_request_is_not_repeated()
-> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let url = format!("{}say?raw=HTTP/1.1+200+OK%0d%0a%0d%0aabcdef", program.urls["anchor-0"]);
    for (attempt, received) in [(1, 0), (2, 4), (3, 6)] {
        let mut socket = Socket::open(&url, json!({"attempt": attempt, "received": received}))?;
        assert_eq!(socket.head()?["status"], 200);
        assert_eq!(socket.read(6 - received)?, b"abcdef"[received..]);
        socket.expect("end")?;
        socket.say(&match attempt {
            1 => json!({"type": "of a later version"}),
            2 => json!({"type": "confirm", "received": 6}),
            _ => json!({"type": "bye"}),
        })?;
        socket.0.0.close(None)?;
        await_absence(&cluster)?;
    }
    assert_eq!(Socket::open(&url, json!({"attempt": 4}))?.refusal()?, 409);
    Ok(())
}

#[test]
fn a_requests_body_arrives_once_and_whole_however_many_sockets_carry_it() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    for (length, step) in [(1_000, 333), (3_000_000, 199_999)] {
        let body = Vec::from_iter((0..=250u8).cycle().take(length));
        let (mut acknowledged, mut attempt, mut end) = (0, 0, 0);
        let mut socket = loop {
            (attempt, end) = (attempt + 1, length.min(end + step));
            let url = format!("{}mirror", program.urls[&format!("anchor-{}", attempt % 2)]);
            let open = json!({"method": "POST", "body_bytes": length, "attempt": attempt, "sent": acknowledged});
            let mut socket = Socket::open(&url, open)?;
            body[acknowledged..end].chunks(30_000).try_for_each(|bytes| socket.write(bytes))?;
            socket.expect("accepted")?;
            if end == length {
                break socket;
            }
            while end - acknowledged > 50_000 {
                acknowledged = serde_json::from_value(socket.expect("ack")?["sent"].take())?;
            }
        };
        let mut answer = Vec::new();
        while answer.len() < length {
            if let Message::Binary(bytes) = socket.0.0.read()? {
                answer.extend(bytes);
                socket.say(&json!({"type": "confirm", "received": answer.len()}))?;
            }
        }
        assert!(answer == body, "a body of {length} bytes has changed");
    }
    Ok(())
}

#[test]
fn a_url_that_was_rotated_in_its_users_absence_takes_nothing_up_at_any_anchor() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    Socket::obeyed(&program, "anchor-0", json!({}))?.head()?;
    await_absence(&cluster)?;
    cluster.cli(&["rotate-url", "a"])?;
    for anchor in ["anchor-1", "anchor-0"] {
        let claim = json!({"attempt": 2, "is_new": false});
        assert_eq!(Socket::obeyed(&program, anchor, claim)?.refusal()?, 404);
    }
    Ok(())
}

#[test]
fn a_resuming_user_gets_no_more_past_an_anchor_than_any_other() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let open = |path: &str, secret: &str, mut changes: Value| {
        changes["secret"] = secret.repeat(32).into();
        Socket::open(&format!("{}{path}", program.urls["anchor-0"]), changes)
    };
    let forged = [
        "Origin",
        "Cookie",
        "X-Forwarded-For",
        "x_real_ip",
        "Driftwood-Resumed",
        "Transfer-Encoding",
    ];
    let mut headers = Vec::from(forged.map(|name| [name, "forged"]));
    headers.push(["X-Own", "mine"]);
    let mut shown = open("show", "a", json!({"method": "POST", "headers": headers}))?;
    shown.head()?;
    let shown = String::from_utf8(shown.read(1)?)?;
    assert!(
        shown.starts_with("POST /show") && shown.contains("mine") && !shown.contains("forged"),
        "{shown}"
    );

    assert_eq!(open("alias", "b", json!({}))?.refusal()?, 502);
    assert_eq!(open("", "c", json!({"method": "GET /alias HTTP/1.1\r\nA: b"}))?.refusal()?, 400);
    assert_eq!(open("", "d", json!({"headers": [["A", "b\r\nOrigin: c"]]}))?.refusal()?, 400);
    assert_eq!(open("", "f", json!({"websocket": true, "method": "DELETE"}))?.refusal()?, 400);
    assert_eq!(open("", "", json!({}))?.refusal()?, 400);
    for websocket in [false, true] {
        let mut smuggler = open("show", "e", json!({"websocket": websocket}))?;
        smuggler.write(b"GET /alias HTTP/1.1\r\n\r\n")?;
        assert_eq!(smuggler.refusal()?, 400);
    }
    Ok(())
}

#[test]
fn a_user_who_stays_away_for_the_window_is_lost_to_both_ends() -> Result<()> {
    // It fails when it finds that a user has gone.
    let cluster = cluster("env.DEPARTURES = 'http://refused.invalid'\ningress.resume = '1s'")?;
    let program = cluster.start("probe", "a", &[])?;
    Socket::obeyed(&program, "anchor-0", json!({}))?.head()?;
    await_state(&cluster, "a", "failed")?;
    assert_eq!(Socket::obeyed(&program, "anchor-1", json!({"attempt": 2}))?.refusal()?, 410);
    Ok(())
}

#[test]
fn connect_is_handed_on_by_a_drained_anchor_and_outlives_a_killed_one() -> Result<()> {
    let cluster = cluster("")?;
    cluster.start("probe", "a", &[])?;
    let mut connect = cluster.command();
    let mut connect =
        connect.args(["connect", "a"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (mut input, mut output) =
        (connect.stdin.take().unwrap(), BufReader::new(connect.stdout.take().unwrap()).lines());
    let mut echo = |line: &str| {
        writeln!(input, "{line}")?;
        assert_eq!(output.next().transpose()?.as_deref(), Some(line));
        anyhow::Ok(())
    };
    echo("one")?;
    // It would not return for a stock user until its deadline, which is longer than a test waits.
    cluster.cli(&["drain", "anchor-0", "--deadline", "3600"])?;
    echo("two")?;
    cluster.undrain("anchor-0")?;
    cluster.kill("anchor-1")?;
    echo("three")?;
    cluster.cli(&["stop", "a"])?;
    assert!(!connect.wait()?.success());
    Ok(())
}

#[test]
fn connect_sends_any_bytes_while_nobody_reads_its_output_and_finds_an_anchor_that_was_drained()
-> Result<()> {
    let cluster = cluster("")?;
    cluster.start("probe", "a", &[])?;
    cluster.cli(&["drain", "anchor-1"])?;
    let mut connect = cluster.command();
    let mut connect =
        connect.args(["connect", "a"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (mut input, mut output) =
        (connect.stdin.take().unwrap(), BufReader::new(connect.stdout.take().unwrap()));
    // It is more than a pipe holds.
    let lines = [vec![b'a'; 500_000], b"caf\xe9".to_vec(), b"last".to_vec()];
    lines.iter().try_for_each(|line| input.write_all(&[&line[..], b"\n"].concat()))?;
    output.fill_buf()?;
    cluster.undrain("anchor-1")?;
    cluster.cli(&["drain", "anchor-0", "--deadline", "3600"])?;
    let echoes = output.split(b'\n').take(lines.len()).collect::<Result<Vec<_>, _>>()?;
    assert!(echoes == lines);
    cluster.cli(&["stop", "a"])?;
    assert!(!connect.wait()?.success());
    Ok(())
}

#[test]
fn an_answer_that_was_written_whole_outlives_a_stop() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut socket = Socket::open(&format!("{}large", program.urls["anchor-0"]), json!({}))?;
    socket.head()?;
    std::thread::scope(|scope| {
        let operator = scope.spawn(|| {
            wait::until("the answer", || Ok(cluster.cli(&["logs", "a"])?.contains("written")))?;
            cluster.cli(&["stop", "a"])
        });
        // The user is heard all along, and confirms nothing.
        wait::until("the stop", || {
            socket.say(&json!({"type": "idle"})).map(|()| operator.is_finished())
        })?;
        operator.join().unwrap()
    })?;
    let mut received = 0;
    let last = loop {
        match socket.0.0.read()? {
            Message::Binary(bytes) => received += bytes.len(),
            Message::Text(text) => break text,
            _ => {}
        }
        socket.say(&json!({"type": "confirm", "received": received}))?;
    };
    assert_eq!((received, last.as_str()), (2_500_000, r#"{"type":"end"}"#));
    Ok(())
}
