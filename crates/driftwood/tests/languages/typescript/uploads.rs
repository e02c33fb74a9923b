//! The body of a user's request reaches a handler of `serve` as a stream. uploads.ts has the handlers.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Result, ensure};

use super::network::connect;
use crate::chat::get;

/// Sends a request that has only `start` of its body so far.
fn begin(url: &str, body_bytes: usize, start: &[u8]) -> Result<TcpStream> {
    let (mut socket, path) = connect(url)?;
    write!(socket, "PUT /{path} HTTP/1.1\r\nHost: anchor\r\nContent-Length: {body_bytes}\r\n\r\n")?;
    socket.write_all(start)?;
    Ok(socket)
}

fn read_until(socket: &mut TcpStream, wanted: &str) -> Result<()> {
    let (mut answer, mut byte) = (Vec::new(), [0]);
    while !answer.ends_with(wanted.as_bytes()) {
        let has_more = socket.read(&mut byte).is_ok_and(|count| count == 1);
        ensure!(has_more, "no {wanted:?} in {:?}", String::from_utf8_lossy(&answer));
        answer.extend(byte);
    }
    Ok(())
}

pub fn check(url: &str) -> Result<()> {
    let at = |page| format!("{url}uploads/{page}");
    let assert_outcome = |wanted: &str| -> Result<()> {
        let outcome = get(&at("outcome"))?;
        ensure!(outcome.contains(wanted), "{outcome}");
        Ok(())
    };

    read_until(&mut begin(&at("refuse"), 55_000_000, b"")?, "too large")?;
    read_until(&mut begin(&at("first"), 1 << 30, b"first")?, "first")?;
    read_until(&mut begin(&at("whole"), 65 << 20, b"")?, "HTTP/1.1 413")?;
    read_until(&mut begin(&at("whole"), 5, b"whole")?, "whole")?;

    let mut user = begin(&at("echo"), 8, b"ping")?;
    read_until(&mut user, "ping")?;
    user.write_all(b"pong")?;
    read_until(&mut user, "pong")?;

    let mut user = begin(&at("accept"), 2_000_000, b"")?;
    read_until(&mut user, "accepted")?;
    user.write_all(&vec![0; 2_000_000])?;
    assert_outcome("read 2000000.")?;

    read_until(&mut begin(&at("accept"), 10, b"half")?, "accepted")?;
    assert_outcome("AbortError")?;

    read_until(&mut begin(&at("keep"), 5, b"short")?, "kept")?;
    assert_outcome("read 5.")
}
