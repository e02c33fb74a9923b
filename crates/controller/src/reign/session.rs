//! One control connection, from the leader's end.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, Socket, channel};
use driftwood_protocol::Term;
use driftwood_protocol::control::{AnchorOrder, Down, HEARTBEAT, Hello, Order, Role, Up};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::cluster::{Input, Parting, SessionId};

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// Only frees the socket. The verdict on a silent node has long been given.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const QUEUED_BYTES_MAX: usize = 64 << 20;

/// The first message on a control connection.
#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Greeting {
    Node(Hello),
    /// From a controller that waits for its turn. It answers every heartbeat.
    Follower {
        follower: String,
    },
    /// From the controller that has taken over.
    Successor {
        successor: Term,
    },
    /// From any node. It hangs up once it has heard that we lead.
    Ports {
        ports: Vec<String>,
    },
}

impl Greeting {
    /// The role that a caller must hold to say this, if not just any.
    fn role(&self) -> Option<driftwood_tls::Role> {
        match self {
            Self::Node(Hello { role: Role::Executor, .. }) => Some(driftwood_tls::Role::Executor),
            Self::Node(Hello { role: Role::Anchor { .. }, .. }) => {
                Some(driftwood_tls::Role::Anchor)
            }
            Self::Follower { .. } | Self::Successor { .. } => Some(driftwood_tls::Role::Controller),
            Self::Ports { .. } => None,
        }
    }
}

/// Tells the controller at `address` of some of the cluster's own ports. Fails unless it leads.
pub async fn announce(network: &dyn Network, address: &str, ports: &[String]) -> io::Result<()> {
    let exchange = async {
        let (mut inbound, mut outbound) = channel(network.connect(address).await?, Encoding::Json);
        outbound.send(&Greeting::Ports { ports: ports.to_vec() }).await?;
        inbound.recv::<Down<()>>().await.map(drop)
    };
    timeout(GREETING_TIMEOUT, exchange).await?
}

pub enum Heard {
    Input(Input),
    Successor(Term),
    End(SessionId, Parting),
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Outgoing {
    Order(Order),
    AnchorOrder(AnchorOrder),
}

/// Returns when either end hangs up. Ours does so by closing `outgoing`.
pub async fn run(
    id: SessionId,
    term: Term,
    socket: Socket,
    outgoing: mpsc::UnboundedReceiver<Outgoing>,
    inbox: &mpsc::Sender<Heard>,
) -> Parting {
    let roles = socket.roles;
    let (mut inbound, outbound) = channel(socket, Encoding::Json);
    let Ok(Ok(greeting)) = timeout(GREETING_TIMEOUT, inbound.recv::<Greeting>()).await else {
        return Parting::Deliberate;
    };
    if let Some(role) = greeting.role().filter(|role| !roles.contains(*role)) {
        tracing::warn!("refusing a caller that acts as {role}: its certificate is for {roles}");
        return Parting::Deliberate;
    }
    let listen = async {
        match greeting {
            Greeting::Node(hello) => {
                let is_executor = hello.role == Role::Executor;
                _ = inbox.send(Heard::Input(Input::Connected(id, hello))).await;
                if is_executor {
                    listen(inbound, inbox, |report| Input::Report(id, report)).await
                } else {
                    listen(inbound, inbox, |report| Input::AnchorReport(id, report)).await
                }
            }
            Greeting::Follower { follower } => {
                listen(inbound, inbox, |()| Input::Follower(follower.clone())).await
            }
            Greeting::Successor { successor } => {
                _ = inbox.send(Heard::Successor(successor)).await;
                Parting::Deliberate
            }
            Greeting::Ports { ports } => {
                _ = inbox.send(Heard::Input(Input::Ports(ports))).await;
                _ = timeout(GREETING_TIMEOUT, inbound.recv::<()>()).await;
                Parting::Deliberate
            }
        }
    };
    tokio::select! {
        biased;
        parting = listen => parting,
        () = speak(outbound, term, outgoing) => Parting::Deliberate,
    }
}

async fn listen<R: DeserializeOwned>(
    mut inbound: Inbound,
    inbox: &mpsc::Sender<Heard>,
    input: impl Fn(R) -> Input,
) -> Parting {
    loop {
        match timeout(SILENCE_MAX, inbound.recv()).await {
            Ok(Ok(Up::Message(report))) => _ = inbox.send(Heard::Input(input(report))).await,
            Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, "hanging up on a node that makes no sense");
                return Parting::Deliberate;
            }
            Ok(Err(_)) => return Parting::Dropped,
            Ok(Ok(Up::Goodbye)) | Err(_) => return Parting::Deliberate,
        }
    }
}

async fn speak(
    mut outbound: Outbound,
    term: Term,
    mut outgoing: mpsc::UnboundedReceiver<Outgoing>,
) {
    let mut beats = interval(HEARTBEAT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    outbound.push(&Down::<Outgoing>::Leading(term));
    while outbound.queued_bytes() <= QUEUED_BYTES_MAX {
        tokio::select! {
            biased;
            _ = beats.tick() => outbound.push(&Down::<Outgoing>::Leading(term)),
            message = outgoing.recv() => match message {
                Some(message) => outbound.push(&Down::Message(message)),
                None => return,
            },
            flushed = outbound.flush(), if outbound.queued_bytes() > 0 => {
                if flushed.is_err() {
                    // The reader has the last word: a goodbye may be waiting in the socket.
                    match std::future::pending::<Infallible>().await {}
                }
            }
        }
    }
}
