//! Guests that do their worst, as neighbours for the harnesses.

use std::io;
use std::net::TcpListener;

use anyhow::{Result, ensure};

use crate::client::Client;
use crate::{guest, wait};

/// What each does, as `probe/hostile.go` names it, and whether that must make it fail.
const BEHAVIOURS: [(&str, bool); 7] = [
    ("spin", false),
    ("spin-on-clock", false),
    ("flood-console", false),
    ("flood-socket", false),
    ("hoard-sockets", false),
    ("trap", true),
    ("allocate", true),
];

/// One running program for each behaviour.
pub struct Hostiles<'a> {
    client: &'a Client,
}

impl<'a> Hostiles<'a> {
    /// Returns once all have been started.
    pub fn start(client: &'a Client) -> Result<Self> {
        let module = guest::build_wasm("crates/lab/probe")?;
        let sink = serve_sink()?;
        client.deploy(&format!(
            "name = 'hostile'\nmodule = {module:?}\nmemory = '128MiB'\n\
             [env]\nSINK = '{sink}'\n[[egress]]\nto = 'tcp://{sink}'"
        ))?;
        for (behaviour, _) in BEHAVIOURS {
            // `start` may report the failure of one that fails at once.
            let started = client.start("hostile", behaviour, &[("BEHAVIOUR", behaviour.into())]);
            started.or_else(|error| client.program(behaviour).map_err(|_| error))?;
        }
        Ok(Self { client })
    }

    /// Checks that those which must fail have, with a backtrace, and that the rest can be stopped.
    pub fn finish(self) -> Result<()> {
        for (behaviour, must_fail) in BEHAVIOURS {
            let has_failed = || Ok(self.client.program(behaviour)?.state == "failed");
            let inspection = || self.client.cli(&["inspect", behaviour]);
            if must_fail {
                wait::until(&format!("{behaviour} to fail"), has_failed)?;
                ensure!(inspection()?.contains("!main."), "no backtrace:\n{}", inspection()?);
            } else {
                let state = self.client.program(behaviour)?.state;
                let has_ended = ["exited", "failed", "diverged"].contains(&state.as_str());
                ensure!(!has_ended, "{behaviour} has ended:\n{}", inspection()?);
            }
            self.client.remove(behaviour)?;
        }
        Ok(())
    }
}

/// A server that reads all that it is sent, for as long as this process lives.
fn serve_sink() -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            std::thread::spawn(move || io::copy(&mut socket, &mut io::sink()));
        }
    });
    Ok(address)
}
