//! The connections that a TypeScript program makes, and what it learns of those made to it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, wait};
use tungstenite::protocol::CloseFrame;
use tungstenite::protocol::frame::coding::CloseCode;
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

use super::{departures, uploads};
use crate::DRIFTWOOD;
use crate::chat::get;
use crate::project::Project;

fn with_timeout(socket: TcpStream) -> Result<TcpStream> {
    socket.set_read_timeout(Some(wait::TIMEOUT))?;
    Ok(socket)
}

/// Connects to the anchor, and returns the URL's path too.
pub fn connect(url: &str) -> Result<(TcpStream, &str)> {
    let (host, path) = url.trim_start_matches("ws://").split_once('/').context("no path")?;
    Ok((with_timeout(TcpStream::connect(host)?)?, path))
}

fn open_websocket(url: &str) -> Result<WebSocket<TcpStream>> {
    Ok(tungstenite::client(url, connect(url)?.0)?.0)
}

/// Sends the head of a request, and returns the first line of the answer with the rest unread.
fn send_head(method: &str, url: &str, headers: &str) -> Result<(String, BufReader<TcpStream>)> {
    let (mut socket, path) = connect(url)?;
    write!(
        socket,
        "{method} /{path} HTTP/1.1\r\nHost: anchor\r\nConnection: close\r\n{headers}\r\n"
    )?;
    let (mut line, mut rest) = (String::new(), BufReader::new(socket));
    rest.read_line(&mut line)?;
    Ok((line, rest))
}

fn agree_on_protocols(url: &str) -> Result<()> {
    let open = |path: &str| -> Result<_> {
        let request = ClientRequestBuilder::new(format!("{url}{path}").parse()?);
        let request = request.with_sub_protocol("v1").with_sub_protocol("v2");
        Ok(tungstenite::client(request, connect(url)?.0))
    };
    assert_eq!(open("first")??.0.read()?, "v1".into());
    let (mut socket, answer) = open("last")??;
    assert_eq!((socket.read()?, answer.headers()["x-room"].to_str()?), ("v2".into(), "1"));
    let refusal = open("private")?.err().context("a refused WebSocket was opened")?;
    assert!(refusal.to_string().contains("401"), "{refusal}");
    Ok(())
}

fn close_only_with_codes_that_may_be_sent(url: &str) -> Result<()> {
    let reason = "InvalidAccessError SyntaxError, InvalidAccessError SyntaxError".into();
    let close = Message::Close(Some(CloseFrame { code: CloseCode::Policy, reason }));
    assert_eq!(open_websocket(&format!("{url}close"))?.read()?, close);

    let mut user = open_websocket(&format!("{url}unlisted"))?;
    // A masked close with the code 1006, which the library would not send.
    user.get_mut().write_all(b"\x88\x82\0\0\0\0\x03\xee")?;
    loop {
        if let Message::Close(frame) = user.read()? {
            assert_eq!(frame.context("no code")?.reason, "forbidden close code");
            return Ok(());
        }
    }
}

fn relay_through_a_move_and_a_kill(cluster: &Cluster, url: &str, at: &TcpListener) -> Result<()> {
    let mut user = open_websocket(url)?;
    let mut upstream = tungstenite::accept(with_timeout(at.accept()?.0)?)?;
    assert_eq!(user.read()?, "open".into());
    let mut exchange = |message: Message| -> Result<()> {
        user.send(message.clone())?;
        assert!(upstream.read()? == message);
        upstream.send(message.clone())?;
        assert!(user.read()? == message);
        Ok(())
    };
    exchange("naïve 🌊".into())?;
    cluster.migrate("a", None)?;
    exchange(Message::binary(Vec::from_iter((0..=250).cycle().take(70_001))))?;
    let killed = cluster.executor_of("a")?;
    cluster.kill(&killed)?;
    exchange("still here".into())?;
    upstream.close(Some(CloseFrame { code: CloseCode::Library(4000), reason: "bye".into() }))?;
    assert!(upstream.read()?.is_close());
    drop(upstream);
    assert_eq!(user.read()?, "closed with 4000 bye".into());
    cluster.restart(&killed)
}

fn connect_again_after_giving_up_an_upload(url: &str, at: &TcpListener) -> Result<()> {
    let url = format!("{url}again");
    let user = thread::spawn(move || get(&url));
    let mut sockets = [with_timeout(at.accept()?.0)?, with_timeout(at.accept()?.0)?];
    for socket in &mut sockets {
        _ = socket.write_all(b"greeting").and_then(|()| socket.shutdown(Shutdown::Write));
    }
    assert!(user.join().unwrap()?.contains("greeting"));
    for mut socket in sockets {
        let mut received = Vec::new();
        _ = socket.read_to_end(&mut received);
        assert!(received.len() < 10_000_000);
    }
    Ok(())
}

fn pass_on_a_compressed_answer(url: &str, request: &str, at: &TcpListener) -> Result<String> {
    const HELLO: &[u8] = b"\x78\x9c\xcb\x48\xcd\xc9\xc9\x07\x00\x06\x2c\x02\x15";
    let (mut user, path) = connect(url)?;
    write!(user, "GET /{path}{request}\r\nHost: anchor\r\n\r\n")?;
    let mut socket = with_timeout(at.accept()?.0)?;
    BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
    write!(
        socket,
        "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-encoding: deflate\r\ncontent-length: 13\r\n\r\n"
    )?;
    socket.write_all(HELLO)?;
    let mut answer = String::new();
    user.read_to_string(&mut answer)?;
    assert!(answer.contains("hello") && !answer.contains("content-encoding"), "{answer}");
    Ok(answer)
}

fn show_an_old_client_that_an_answer_is_cut(url: &str) -> Result<()> {
    let ask = |page| -> Result<TcpStream> {
        let (mut user, path) = connect(url)?;
        write!(user, "GET /{path}{page} HTTP/1.0\r\nHost: anchor\r\n\r\n")?;
        Ok(user)
    };
    let read_until_reset = |mut user: TcpStream| {
        let mut answer = String::new();
        let end = user.read_to_string(&mut answer).map_err(|error| error.kind());
        assert_eq!(end, Err(std::io::ErrorKind::ConnectionReset), "{answer}");
        let answer = answer.to_lowercase();
        assert!(!answer.contains("chunked") && !answer.contains("content-length"), "{answer}");
        answer
    };
    read_until_reset(ask("cut")?);

    let user = ask("cut?later")?;
    user.peek(&mut [0])?;
    get(&format!("{url}cut-now"))?;
    let answer = read_until_reset(user);
    assert!(answer.ends_with("\r\n\r\nhalf"), "{answer}");
    Ok(())
}

#[test]
fn a_typescript_program_opens_websockets_takes_uploads_and_sees_users_leave() -> Result<()> {
    let project = Project::bare("typescript", "main.ts", include_str!("server.ts"))?;
    project.write("departures.ts", include_str!("departures.ts"))?;
    project.write("uploads.ts", include_str!("uploads.ts"))?;
    project.write("package.json", r#"{"dependencies": {"ws": "8.23.4"}}"#)?;
    project.build()?;
    // One port has both WebSockets and pages, as a realtime model's has.
    let upstream = TcpListener::bind("127.0.0.1:0")?;
    let at = upstream.local_addr()?;
    let raw = TcpListener::bind("127.0.0.1:0")?;
    let raw_at = raw.local_addr()?;
    let cluster = Cluster::builder(DRIFTWOOD).executors(2).up()?;
    let manifest = format!(
        "name = 'app'\nmodule = {:?}\n\
         egress = [{{ to = 'tcp://{at}' }}, {{ to = 'http://{at}' }}, {{ to = 'tcp://{raw_at}' }}]\n\
         env = {{ UPSTREAM = 'ws://{at}', PAGE = 'http://{at}', RAW = 'tcp://{raw_at}' }}",
        project.path("agent.wasm")
    );
    cluster.deploy(&manifest)?;
    let url = cluster.start("app", "a", &[])?.urls["anchor-0"].clone();

    // A connection that this made would be the first that `upstream` accepts, and spoil the relay.
    let refusals = get(&format!("{url}tls"))?;
    assert_eq!(refusals.matches("allows it with TLS").count(), 4, "{refusals}");
    agree_on_protocols(&url)?;
    close_only_with_codes_that_may_be_sent(&url)?;
    uploads::check(&url)?;
    departures::check(&cluster)?;

    for client in ["standard", "ws"] {
        relay_through_a_move_and_a_kill(&cluster, &format!("{url}{client}"), &upstream)?;
    }
    let refusal = open_websocket(&format!("{url}unlisted"))?.read()?;
    assert!(refusal.to_text()?.contains("unlisted.example:443: no rule"), "{refusal}");

    connect_again_after_giving_up_an_upload(&url, &raw)?;
    show_an_old_client_that_an_answer_is_cut(&url)?;
    pass_on_a_compressed_answer(&url, "relay HTTP/1.1", &upstream)?;
    let old = pass_on_a_compressed_answer(&url, "clone HTTP/1.0", &upstream)?.to_lowercase();
    assert!(old.ends_with("\r\n\r\nhello") && !old.contains("-encoding"), "{old}");
    // Only the close ends it. The server's length was that of the compressed body.
    assert!(old.contains("connection: close\r\n") && !old.contains("content-length"), "{old}");

    let server = thread::spawn(move || -> Result<bool> {
        let socket = upstream.accept()?.0;
        let lines = BufReader::new(&socket).lines().map_while(Result::ok);
        let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
        write!(&socket, "HTTP/1.1 200 OK\r\ncontent-length: 6\r\n\r\na page")?;
        Ok(head.to_lowercase().contains("idempotency-key"))
    });
    assert!(get(&format!("{url}proxy"))?.contains("a page"));
    assert!(server.join().unwrap()?, "a request of node:http's was not an effect");

    // Without the interim answer this would wait for ever, where curl waits for a second.
    let headers = "Expect: 100-continue\r\nContent-Length: 2000000\r\n";
    let (interim, mut rest) = send_head("PUT", &format!("{url}upload"), headers)?;
    assert!(interim.starts_with("HTTP/1.1 100"), "{interim}");
    rest.get_mut().write_all(&vec![0; 2_000_000])?;
    let mut answer = String::new();
    rest.read_to_string(&mut answer)?;
    assert!(answer.contains("2000000 bytes"), "{answer}");

    let (_, reader) = send_head("GET", &format!("{url}endless"), "")?;
    assert!(get(&url)?.contains("0 left early"));
    drop(reader);
    wait::until("the request's signal", || Ok(get(&url)?.contains("1 left early")))?;

    let filled = get(&format!("{url}fill"))?;
    assert!(filled.contains("ENOSPC after 31 MiB"), "{filled}");
    cluster.deploy(&format!("args = ['new']\n{manifest}"))?;
    cluster.cli(&["upgrade", "a"])?;
    let files = get(&format!("{url}files"))?;
    assert!(files.contains("new: inside outside after,link,notes"), "{files}");
    Ok(())
}
