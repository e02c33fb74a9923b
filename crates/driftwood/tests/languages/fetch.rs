//! The TypeScript SDK's own `fetch`.

use anyhow::{Result, ensure};
use driftwood_protocol::stream::{Ending, Failure};

use crate::ageing::assert_flat;
use crate::in_process::InProcess;
use crate::project::Project;
use crate::rig::Disruption;

const CHUNKED: &[u8] = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";

/// Answers the next request as its path asks.
fn answer(agent: &mut InProcess) -> Result<()> {
    let (stream, request) = agent.next_request()?;
    let path = request.split([' ', '?']).nth(1).unwrap_or_default();
    match path {
        "/echo" => {
            let length = format!("\r\ncontent-length: {}\r\n\r\n", request.len());
            let head = [&b"HTTP/1.1 200 OK\r\nx-latin: \xe9"[..], length.as_bytes()].concat();
            agent.end(stream, &[&head, request.as_bytes()].concat(), Ending::Clean);
        }
        "/204" | "/303" | "/307" => {
            let headers = "location: https://bank/echo\r\ncontent-length: 0";
            agent.end(
                stream,
                format!("HTTP/1.1 {} \r\n{headers}\r\n\r\n", &path[1..]).as_bytes(),
                Ending::Clean,
            );
        }
        "/password" => {
            let headers = "location: https://me:secret@bank/echo\r\ncontent-length: 0";
            agent.end(
                stream,
                format!("HTTP/1.1 302 \r\n{headers}\r\n\r\n").as_bytes(),
                Ending::Clean,
            );
        }
        // The query has the encoding and the body. Only brotli's is ended, so the others must stream.
        "/encoded" => {
            let query = Vec::from_iter(request.split([' ', '?', '=']).skip(2).take(2));
            let body = query[1].split(',').map(str::parse).collect::<Result<Vec<u8>, _>>()?;
            let head = format!("HTTP/1.1 200 OK\r\ncontent-encoding: {}\r\n", query[0]);
            let length = if query[0] == "br" { body.len() } else { 1000 };
            let head = format!("{head}content-length: {length}\r\n\r\n");
            agent.send(stream, &[head.as_bytes(), &body].concat());
        }
        "/broken" => {
            agent.send(stream, CHUNKED);
            agent.end(stream, b"", Ending::Broken(Failure::PeerLost));
        }
        "/endless" => {
            agent.send(stream, CHUNKED);
            (0..8).for_each(|_| agent.send(stream, b"4\r\nmore\r\n"));
        }
        _ => ensure!(path == "/silent", "{request}"),
    }
    Ok(())
}

#[test]
fn fetch_follows_the_standard_and_lets_go_of_answers_that_nobody_reads() -> Result<()> {
    let project = Project::bare("typescript", "main.ts", include_str!("fetch.ts"))?;
    let mut agent = InProcess::start(&project, &[])?;
    agent.rig.disruption = Disruption::Move;
    (0..34).try_for_each(|_| answer(&mut agent))?;
    agent.rig.disruption = Disruption::Nothing;
    // The slack is for answers that have been dropped since the last collection.
    assert_flat(&mut agent, 3000, 32 << 10, answer)
}

#[test]
fn dropped_answers_and_unhandled_rejections_do_not_pile_up() -> Result<()> {
    let project = Project::bare("typescript", "main.ts", include_str!("careless.ts"))?;
    assert_flat(&mut InProcess::start(&project, &[])?, 600, 32 << 10, answer)
}

#[test]
fn dropped_answers_of_a_silent_server_are_closed_and_kept_ones_are_not() -> Result<()> {
    let source = "const ask = () => fetch('http://model/');
        const kept = await ask();
        (await ask()).text().then(console.error);
        for (let count = 0; count < 600; count++) await ask();
        console.error(await kept.text());
        export {};";
    let mut agent = InProcess::start(&Project::bare("typescript", "main.ts", source)?, &[])?;
    let mut streams = Vec::new();
    for _ in 0..602 {
        let (stream, _) = agent.next_request()?;
        agent.send(stream, CHUNKED);
        streams.push(stream);
    }
    for stream in [streams[1], streams[0]] {
        agent.end(stream, b"4\r\nlate\r\n0\r\n\r\n", Ending::Clean);
    }
    assert_eq!(String::from_utf8_lossy(&agent.rig.stderr).matches("late\n").count(), 2);
    Ok(())
}

/// Drops 600 silent, compressed answers, each as `drop` says, and then reads or aborts three older ones.
fn drop_silent_answers_under_one_signal(drop: &str) -> Result<()> {
    const HEAD: &[u8] =
        b"HTTP/1.1 200 OK\r\ncontent-encoding: deflate\r\ncontent-length: 13\r\n\r\n";
    const HELLO: &[u8] = b"\x78\x9c\xcb\x48\xcd\xc9\xc9\x07\x00\x06\x2c\x02\x15";
    let source = format!(
        "const controller = new AbortController();
        const ask = () => fetch('http://model/', {{ signal: controller.signal }});
        const [kept, aborted] = [(await ask()).body, await ask()];
        (await ask()).text().then(console.error);
        for (let count = 0; count < 600; count++) (await ask()){drop};
        console.error(await new Response(kept).text());
        controller.abort('aborted');
        await aborted.text().catch(console.error);
        export {{}};"
    );
    let mut agent = InProcess::start(&Project::bare("typescript", "main.ts", &source)?, &[])?;
    let mut streams = Vec::new();
    for _ in 0..603 {
        let (stream, _) = agent.next_request()?;
        agent.send(stream, HEAD);
        streams.push(stream);
    }
    for stream in [streams[2], streams[0]] {
        agent.end(stream, HELLO, Ending::Clean);
    }
    assert_eq!(String::from_utf8_lossy(&agent.rig.stderr), "hello\nhello\naborted\n");
    Ok(())
}

#[test]
fn dropped_silent_answers_are_closed_though_compressed_and_under_a_kept_signal() -> Result<()> {
    drop_silent_answers_under_one_signal("")
}

/// The bug is open: see `journal/bugs/dropped-answers-used-up-the-streams.md`.
#[test]
fn expected_failure_dropped_silent_answers_are_closed_though_they_have_readers() {
    let error = drop_silent_answers_under_one_signal(".body.getReader()").unwrap_err();
    assert!(error.to_string().starts_with("it made no request"), "{error}");
}
