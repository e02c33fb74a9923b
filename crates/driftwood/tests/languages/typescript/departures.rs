//! Every kind of TypeScript server learns that a user has left, and has room for the next.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use driftwood_lab::{Cluster, wait};

use super::network::connect;
use crate::chat::get;

/// Together, the rounds have more users than a program may have connections.
const ROUNDS: [(&str, usize); 4] =
    [("events", 0), ("silent", 0), ("events", 0), ("upload", 200_000)];
const USERS_IN_A_ROUND: usize = 100;

fn arrive(url: &str, body_bytes: usize) -> Result<TcpStream> {
    let (mut socket, path) = connect(url)?;
    write!(socket, "PUT /{path} HTTP/1.1\r\nHost: anchor\r\nContent-Length: {body_bytes}\r\n\r\n")?;
    socket.write_all(&vec![b'a'; body_bytes])?;
    Ok(socket)
}

/// `cluster` has the app that departures.ts is part of.
pub fn check(cluster: &Cluster) -> Result<()> {
    for kind in ["serve", "http", "net"] {
        let url = cluster.start("app", kind, &[("KIND", kind.into())])?.urls["anchor-0"].clone();
        let until_count_is = |came: usize, left: usize| {
            let count = format!("{came} came, {left} left.");
            wait::until(&format!("{kind}: {count}"), || {
                Ok(get(&format!("{url}count"))?.contains(&count))
            })
        };
        for (round, (path, body_bytes)) in ROUNDS.into_iter().enumerate() {
            let (before, after) = (round * USERS_IN_A_ROUND, (round + 1) * USERS_IN_A_ROUND);
            let users = (before..after).map(|_| arrive(&format!("{url}{path}"), body_bytes));
            let users = users.collect::<Result<Vec<_>>>()?;
            until_count_is(after, before)?;
            drop(users);
            until_count_is(after, after)?;
        }
        if kind == "net" {
            // The program cannot see the end of this, and may cut it off before all is written.
            drop(arrive(&format!("{url}flood"), 2 << 20));
            let users = ROUNDS.len() * USERS_IN_A_ROUND + 1;
            until_count_is(users, users)?;
        }
        if kind == "http" {
            for path in ["accept", "flush"] {
                arrive(&format!("{url}{path}"), 300_000)?.read_exact(&mut [0])?;
                let answer = get(&format!("{url}accepted"))?;
                assert!(answer.contains("read 300000."), "{path}: {answer}");
            }
            let answer = get(&format!("{url}address"))?;
            assert!(answer.contains("127.0.0.1, EADDRINUSE"), "{answer}");
            let answer = get(&format!("{url}flowing"))?;
            assert!(answer.contains("timed out after 20"), "{answer}");
        }
    }
    Ok(())
}
