//! Requests that a program writes and closes reach their peers once and in order.

use std::io::{BufRead, BufReader};
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::Result;
use driftwood_lab::{Cluster, guest, wait};

use crate::egress::server;
use crate::rig::{User, await_state, cluster};

const HELPERS: &str = "http://helper.app.driftwood";

/// A server that never answers, and notes the path of each request under a new key.
struct Witness {
    address: String,
    paths: Arc<Mutex<Vec<String>>>,
}

impl Witness {
    fn start() -> Result<Self> {
        let ((listener, address), paths) = (server()?, Arc::<Mutex<Vec<String>>>::default());
        let noted = paths.clone();
        thread::spawn(move || {
            let (mut keys, mut open) = (Vec::new(), Vec::new());
            for socket in listener.incoming().flatten() {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let key = head.iter().find(|line| line.starts_with("Idempotency-Key"));
                if let Some(key) = key.filter(|key| !keys.contains(*key)) {
                    keys.push(key.clone());
                    noted.lock().unwrap().extend(head[0].split(' ').nth(1).map(String::from));
                }
                open.push(socket);
            }
        });
        Ok(Self { address, paths })
    }

    fn expect(&self, count: usize) -> Result<()> {
        wait::until("every request", || Ok(self.paths.lock().unwrap().len() >= count))?;
        let expected = Vec::from_iter((0..count).map(|number| format!("/{number}")));
        assert_eq!(*self.paths.lock().unwrap(), expected);
        Ok(())
    }
}

fn cluster_for(witness: &Witness) -> Result<Cluster> {
    let rules = format!("[[egress]]\nto = 'http://{}'", witness.address);
    let cluster = cluster(&format!("{rules}\n[[egress]]\nto = '{HELPERS}'\nretry = 'never'"))?;
    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'helper'\nmodule = {module:?}"))?;
    Ok(cluster)
}

#[test]
fn closed_requests_to_a_child_and_a_server_outlive_their_anchor() -> Result<()> {
    let witness = Witness::start()?;
    let cluster = cluster_for(&witness)?;
    let parent = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&parent, "anchor-1")?;
    assert_eq!(user.ask(&format!("send PUT {HELPERS}/kid"))?, "204 ");
    // Effects follow the newest user.
    let mut newest = User::connect(&parent, "anchor-0")?;
    newest.ask("count")?;
    cluster.pause("anchor-0")?;
    for number in 0..20 {
        user.ask(&format!("notify {HELPERS}/kid/obey?do=note+."))?;
        user.ask(&format!("notify http://{}/{number}", witness.address))?;
    }
    cluster.kill("anchor-0")?;
    witness.expect(20)?;
    let mut child = User::connect(&cluster.program("a.kid")?, "anchor-1")?;
    // An awaited call comes after the closed ones.
    assert!(user.ask(&format!("post {HELPERS}/kid/show"))?.starts_with("200"));
    wait::until("the child to have every call", || Ok(child.ask("note")?.len() >= 20))?;
    assert_eq!(child.ask("note")?, ".".repeat(20));
    Ok(())
}

#[test]
fn closed_requests_that_still_wait_outlive_an_exit_a_trap_and_a_stop() -> Result<()> {
    for (end, state) in [("exit 0", "exited"), ("trap", "failed"), ("stop", "exited")] {
        let witness = Witness::start()?;
        let cluster = cluster_for(&witness)?;
        let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
        // Each takes 50 ms, since the server never answers.
        (0..30).try_for_each(|it| user.send(&format!("notify http://{}/{it}", witness.address)))?;
        (0..30).try_for_each(|_| user.receive().map(drop))?;
        if end == "stop" {
            cluster.cli(&["stop", "a"])?;
        } else {
            user.send(end)?;
        }
        await_state(&cluster, "a", state)?;
        witness.expect(30)?;
    }
    Ok(())
}

#[test]
fn the_users_of_a_failed_program_do_not_wait_for_its_calls_to_a_child_that_takes_none() -> Result<()>
{
    let witness = Witness::start()?;
    let cluster = cluster_for(&witness)?;
    let parent = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&parent, "anchor-0")?;
    assert_eq!(user.ask(&format!("send PUT {HELPERS}/kid"))?, "204 ");
    let child = cluster.program("a.kid")?;
    let crowd = Vec::from_iter((0..256).map(|_| User::connect(&child, "anchor-0")));
    assert!(crowd.iter().all(Result::is_ok));
    for number in 0..3 {
        user.ask(&format!("notify {HELPERS}/kid/obey?do=note+{number}"))?;
    }
    user.send("trap")?;
    assert_eq!(user.close_code()?, 1011);

    drop(crowd);
    await_state(&cluster, "a", "failed")?;
    let mut child = User::connect(&child, "anchor-1")?;
    wait::until("the child to have every call", || Ok(child.ask("note")?.len() >= 3))
}
