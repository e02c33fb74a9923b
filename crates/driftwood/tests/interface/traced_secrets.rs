//! A server repeats a secret, and `trace` must not show it.

use std::io::Write;
use std::net::TcpListener;

use anyhow::Result;
use driftwood_lab::Cluster;
use flate2::Compression;
use flate2::write::{DeflateEncoder, ZlibEncoder};
use rand::prelude::*;
use serde_json::Value;

use crate::egress::{request, server};
use crate::rig::{User, deploy};

/// Every stretch of it has a letter that nothing else in an answer has.
const SECRET: &str = "QZ/Q+Z9Q4/ZQ8Z1Q+Z7QZ=";

fn cluster(address: &str) -> Result<Cluster> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).up()?;
    cluster.cli(&["secret", "set", "KEY", SECRET])?;
    let rule = format!("to = 'http://{address}'\nheaders.X-Key = '${{secret.KEY}}'");
    deploy(&cluster, &format!("history.keep = '1d'\n[[egress]]\n{rule}"))?;
    Ok(cluster)
}

/// Has the program make a call, and answers it with these bytes.
fn call(user: &mut User, listener: &TcpListener, answer: &[u8]) -> Result<()> {
    user.send(&format!("post http://{}/", listener.local_addr()?))?;
    request(listener)?.0.write_all(answer)?;
    // The program repeats the body, which may be no text.
    _ = user.0.read();
    Ok(())
}

fn trace(cluster: &Cluster, more: &[&str]) -> Result<Vec<Value>> {
    Ok(serde_json::from_str(&cluster.cli(&[&["trace", "--json"], more].concat())?)?)
}

/// The body of the answer to each of its calls.
fn answers(cluster: &Cluster, name: &str) -> Result<Vec<Value>> {
    let turns = trace(cluster, &[name])?.into_iter().filter(|it| it["calls"][0].is_object());
    let read = |it: Value| trace(cluster, &[name, "--turn", &it["turn"].to_string()]);
    turns.map(|it| Ok(read(it)?[0]["calls"][0]["response"].clone())).collect()
}

fn compress(coding: &str, bytes: &[u8]) -> Result<Vec<u8>> {
    let (mut out, level) = (Vec::new(), Compression::default());
    match coding {
        "gzip" => flate2::GzBuilder::new().filename("a").write(&mut out, level).write_all(bytes)?,
        "deflate" => ZlibEncoder::new(&mut out, level).write_all(bytes)?,
        "Deflate" => DeflateEncoder::new(&mut out, level).write_all(bytes)?,
        "zstd" | "unheard-of" => out = zstd::encode_all(bytes, 1)?,
        // One block that is stored as it is, and an empty last one.
        "br" => {
            out = [&((bytes.len() - 1) << 4 | 1 << 20).to_le_bytes()[..3], bytes, &[3]].concat()
        }
        _ => out = bytes.to_vec(),
    }
    Ok(out)
}

#[test]
fn no_encoding_compression_or_cut_of_an_answer_shows_a_secret() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&address)?;
    let program = cluster.start("probe", "a", &[])?;
    let spellings = [
        SECRET.to_owned(),
        SECRET.replace('/', "\\/").replace('+', "\\u002B"),
        SECRET.replace('/', "%2F").replace('+', "%2b").replace('=', "%3D"),
        SECRET.replace('/', "&#x2F;"),
        "UVovUStaOVE0L1pROFoxUStaN1FaPQ".to_owned(),
    ];
    let (rng, mut expected) = (&mut StdRng::seed_from_u64(1), Vec::new());
    for coding in ["identity", "gzip", "deflate", "Deflate", "br", "zstd", "unheard-of"] {
        for is_cut in [false, false, true, true] {
            let text = format!("the key {} is bad", spellings.choose(rng).unwrap());
            let mut body = compress(coding, text.as_bytes())?;
            body.truncate(body.len() - if is_cut { rng.random_range(8..24) } else { 0 });
            let head =
                format!("HTTP/1.1 401 No\r\nconnection: close\r\ncontent-encoding: {coding}\r\n");
            let mut answer = (head + "transfer-encoding: chunked\r\n\r\n").into_bytes();
            for chunk in body.chunks(rng.random_range(1..12)) {
                answer
                    .extend([format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
            }
            answer.extend(if is_cut { &b""[..] } else { b"0\r\n\r\n" });
            call(&mut User::connect(&program, "anchor-0")?, &listener, &answer)?;
            expected.push((coding, !is_cut && coding != "unheard-of"));
        }
    }
    let answers = answers(&cluster, "a")?;
    assert_eq!(answers.len(), expected.len());
    for (shown, (coding, is_whole)) in answers.iter().zip(expected) {
        let is_safe = shown.as_str().is_some_and(|it| !it.contains(['Q', 'Z', 'U']));
        assert!(is_safe && (!is_whole || shown == "the key [masked] is bad"), "{coding}: {shown}");
    }
    Ok(())
}

#[test]
fn a_secret_stays_masked_once_it_is_changed_or_removed_and_under_the_name_of_a_fork() -> Result<()>
{
    let (listener, address) = server()?;
    let cluster = cluster(&address)?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let mut echo = |secret: &str| {
        let head =
            format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", secret.len());
        call(&mut user, &listener, format!("{head}\r\n\r\n{secret}").as_bytes())
    };
    echo(SECRET)?;
    for own in ["its-first-own", "its-second-own"] {
        cluster.cli(&["secret", "set", "KEY", own, "--program", "a"])?;
        echo(own)?;
    }
    cluster.cli(&["secret", "rm", "KEY"])?;
    assert_eq!(answers(&cluster, "a")?, ["[masked]"; 3]);

    // The fork has them in its memory.
    cluster.cli(&["fork", "a", "--name", "b"])?;
    cluster.cli(&["stop", "a"])?;
    cluster.cli(&["rm", "a"])?;
    User::connect(&cluster.program("b")?, "anchor-0")?.ask("print its-first-own its-second-own")?;
    let last = trace(&cluster, &["b"])?.into_iter().rfind(|it| it["cause"] == "message").unwrap();
    let turn = trace(&cluster, &["b", "--turn", &last["turn"].to_string()])?;
    assert_eq!(turn[0]["logs"], "[masked] [masked]\n");
    Ok(())
}
