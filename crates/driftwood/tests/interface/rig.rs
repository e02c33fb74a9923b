//! A cluster with the probe deployed, and a user who gives it commands.

use std::net::TcpStream;

use anyhow::{Result, bail};
use driftwood_lab::{Cluster, Program, guest, wait};
use tungstenite::client::IntoClientRequest;
use tungstenite::stream::MaybeTlsStream;
use tungstenite::{Message, WebSocket};

/// `more` is the rest of the manifest of the app `probe`.
pub fn cluster(more: &str) -> Result<Cluster> {
    cluster_on(false, more)
}

pub fn cluster_on(replicated: bool, more: &str) -> Result<Cluster> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).replicated(replicated).up()?;
    deploy(&cluster, more)?;
    Ok(cluster)
}

pub fn deploy(cluster: &Cluster, more: &str) -> Result<()> {
    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}\n{more}"))
}

/// The complaint of a command that must fail.
pub fn refusal(cluster: &Cluster, args: &[&str]) -> String {
    cluster.cli(args).expect_err("the command has succeeded").to_string()
}

/// A move, then a crash.
pub fn move_then_crash(cluster: &Cluster, name: &str) -> Result<()> {
    cluster.migrate(name, None)?;
    let owner = cluster.executor_of(name)?;
    cluster.kill(&owner)?;
    cluster.restart(&owner)
}

pub fn await_state(cluster: &Cluster, name: &str, state: &str) -> Result<()> {
    wait::until(&format!("{name} to be {state}"), || Ok(cluster.program(name)?.state == state))
}

pub struct User(pub WebSocket<MaybeTlsStream<TcpStream>>);

impl User {
    pub fn connect(program: &Program, anchor: &str) -> Result<Self> {
        Self::connect_to(&program.urls[anchor], "obey")
    }

    pub fn connect_to(url: &str, subprotocol: &str) -> Result<Self> {
        let mut request = url.into_client_request()?;
        request.headers_mut().insert("Sec-WebSocket-Protocol", subprotocol.parse()?);
        let (socket, _) = tungstenite::connect(request)?;
        if let MaybeTlsStream::Plain(stream) = socket.get_ref() {
            stream.set_read_timeout(Some(wait::TIMEOUT))?;
        }
        Ok(Self(socket))
    }

    pub fn send(&mut self, command: &str) -> Result<()> {
        Ok(self.0.send(Message::text(command))?)
    }

    pub fn receive(&mut self) -> Result<String> {
        match self.0.read()? {
            Message::Text(text) => Ok(text.to_string()),
            other => bail!("got {other:?}"),
        }
    }

    pub fn ask(&mut self, command: &str) -> Result<String> {
        self.send(command)?;
        self.receive()
    }

    /// The code of the Close frame that must come next.
    pub fn close_code(&mut self) -> Result<u16> {
        match self.0.read()? {
            Message::Close(Some(frame)) => Ok(frame.code.into()),
            other => bail!("got {other:?}"),
        }
    }
}
