//! One URL for a program behind a load balancer, and rotating it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use driftwood_lab::{Cluster, Program, guest, wait};

use crate::rig::{User, cluster};

struct Browser(BufReader<TcpStream>);

impl Browser {
    fn at(cluster: &Cluster, anchor: &str) -> Result<Self> {
        let stream = TcpStream::connect(("127.0.0.1", cluster.node(anchor)?.ports[0]))?;
        stream.set_read_timeout(Some(wait::TIMEOUT))?;
        Ok(Self(BufReader::new(stream)))
    }

    /// The status and the body.
    fn get(&mut self, path: &str, headers: &str) -> Result<(u16, String)> {
        write!(self.0.get_mut(), "GET {path} HTTP/1.1\r\nHost: agents.test\r\n{headers}\r\n")?;
        let lines = self.0.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("Content-Length: "));
        let mut body = vec![0; length.unwrap_or("none").parse()?];
        self.0.read_exact(&mut body)?;
        Ok((head[0][9..12].parse()?, String::from_utf8(body)?))
    }
}

#[test]
fn behind_a_balancer_one_url_works_at_every_anchor_and_a_connection_serves_many_requests()
-> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood"))
        .set("DRIFTWOOD_PUBLIC_URL", "https://agents.test")
        .set("DRIFTWOOD_TRUSTED_PROXIES", "127.0.0.0/8")
        .up()?;
    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}"))?;
    let programs = [cluster.start("probe", "a", &[])?, cluster.start("probe", "b", &[])?];

    for anchor in ["anchor-0", "anchor-1"] {
        assert_eq!(Browser::at(&cluster, anchor)?.get("/healthz", "")?, (200, "ok\n".into()));
        let mut balancer = Browser::at(&cluster, anchor)?;
        for Program { urls, .. } in programs.iter().cycle().take(3) {
            assert_eq!(urls["anchor-0"], urls["anchor-1"]);
            let path = urls[anchor].replace("wss://agents.test", "") + "show";
            let (status, seen) = balancer.get(&path, "X-Forwarded-For: 6.6.6.6, 192.0.2.1\r\n")?;
            let is_true = ["192.0.2.1", "https"].iter().all(|it| seen.contains(it));
            assert!(status == 200 && is_true && !seen.contains("6.6.6.6"), "{seen}");
            // An idle connection is handed over like any other.
            cluster.replace(anchor)?;
        }
    }
    cluster.drain("anchor-0")?;
    assert_eq!(Browser::at(&cluster, "anchor-0")?.get("/healthz", "")?.0, 503);
    Ok(())
}

#[test]
fn a_rotated_url_closes_its_users_and_never_works_again_while_the_program_goes_on() -> Result<()> {
    let cluster = cluster("")?;
    let (old, other) = (cluster.start("probe", "a", &[])?, cluster.start("probe", "b", &[])?);
    let (mut thief, mut neighbour) =
        (User::connect(&old, "anchor-0")?, User::connect(&other, "anchor-0")?);
    assert_eq!([thief.ask("count")?, thief.ask("env DRIFTWOOD_PROGRAM")?], ["1", "a"]);

    let new: Program = serde_json::from_str(&cluster.cli(&["rotate-url", "a", "--json"])?)?;
    assert_eq!(thief.close_code()?, 1008);
    assert!(User::connect(&old, "anchor-0").is_err());
    assert_eq!(User::connect(&new, "anchor-1")?.ask("count")?, "2");
    assert_eq!(neighbour.ask("count")?, "1");

    for node in ["controller-0", "anchor-0"] {
        cluster.kill(node)?;
        cluster.restart(node)?;
    }
    assert!(User::connect(&old, "anchor-0").is_err(), "a restart brought the old URL back");
    assert_eq!(User::connect(&new, "anchor-0")?.ask("count")?, "3");
    wait::until("the new URLs to be listed", || Ok(cluster.program("a")?.urls == new.urls))
}
