//! One control connection, from the leader's end.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, Socket, handshake};
use driftwood_protocol::control::{
    AnchorOrder, Down, Greeting, Hello, Order, Role, SHORT_MESSAGE_BYTES_MAX, Up,
};
use driftwood_protocol::timeouts::{FOLLOWER_PING_EVERY, SESSION_SILENCE_MAX, VITALS_EVERY};
use driftwood_protocol::{ClusterId, Term};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::inbox::Inbox;
use super::lists::List;
use super::quota::Permit;
use crate::cluster::{DisconnectReason, Input, SessionId};
use crate::election::{FromFollower, ToFollower};

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);

/// The role that a caller must hold to greet like this, if not just any.
fn role(greeting: &Greeting) -> Option<driftwood_tls::Role> {
    match greeting {
        Greeting::Node(Hello { role: Role::Executor, .. }) => Some(driftwood_tls::Role::Executor),
        Greeting::Node(Hello { role: Role::Anchor { .. }, .. }) => {
            Some(driftwood_tls::Role::Anchor)
        }
        Greeting::Follower(..) | Greeting::Successor(..) => Some(driftwood_tls::Role::Controller),
        Greeting::Ports(_) | Greeting::PortsOf(..) => None,
    }
}

/// Tells the controller at `address` of some of the cluster's own ports, which may be those of one `node`. Fails
/// unless it leads.
pub async fn announce(
    network: &dyn Network,
    address: &str,
    node: Option<&str>,
    ports: &[String],
) -> io::Result<()> {
    let exchange = async {
        let socket = network.connect_to(driftwood_tls::Role::Controller, address).await?;
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await?;
        let greeting = match node {
            Some(node) => Greeting::PortsOf(node.to_owned(), ports.to_vec()),
            None => Greeting::Ports(ports.to_vec()),
        };
        outbound.send(&greeting).await?;
        inbound.recv::<Down<()>>().await.map(drop)
    };
    timeout(GREETING_TIMEOUT, exchange).await?
}

pub enum Incoming {
    Input(Input),
    List(List),
    Follower { session: SessionId, name: String, says: FromFollower },
    Successor(Term),
    End(SessionId, DisconnectReason),
}

pub type Outgoing = Down<AnyOrder>;

#[derive(Serialize)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "most are for executors")]
pub enum AnyOrder {
    Executor(Order),
    Anchor(AnchorOrder),
    Follower(ToFollower),
}

pub struct Caller {
    pub socket: Socket,
    /// If its key is only an anchor's.
    pub permit: Option<Permit>,
}

/// A caller of our cluster that has said who it is, and may be that.
pub struct Greeted {
    pub greeting: Greeting,
    pub inbound: Inbound,
    pub outbound: Outbound,
    permit: Option<Permit>,
}

/// The start of a connection, which is the same whether or not this controller leads.
pub async fn greet(cluster: ClusterId, Caller { socket, permit }: Caller) -> Option<Greeted> {
    let roles = socket.roles;
    let greeted = async {
        let (mut inbound, outbound) = handshake(socket, Encoding::Json).await?;
        inbound.set_limit(Some(SHORT_MESSAGE_BYTES_MAX));
        io::Result::Ok((inbound.recv::<Greeting>().await?, inbound, outbound))
    };
    let Ok(Ok((greeting, inbound, mut outbound))) = timeout(GREETING_TIMEOUT, greeted).await else {
        return None;
    };
    if let Some(role) = role(&greeting).filter(|role| !roles.contains(*role)) {
        tracing::warn!("refusing a caller that acts as {role}: its certificate is for {roles}");
        return None;
    }
    if !greeting.is_bounded() {
        tracing::warn!(
            "refusing a caller whose name, rack or address is empty, too long or no text"
        );
        return None;
    }
    if let (Some(permit), Greeting::Node(hello)) = (&permit, &greeting)
        && let Err(why) = permit.check(hello)
    {
        tracing::warn!("refusing the anchor {}: {why}", hello.name);
        return None;
    }
    outbound.push(&Outgoing::Cluster(cluster));
    // The caller complains, with both ids. It calls many times a second, so we do not.
    if greeting.cluster().is_some_and(|theirs| theirs != cluster) {
        _ = timeout(GREETING_TIMEOUT, outbound.flush()).await;
        return None;
    }
    if matches!(greeting, Greeting::Node(_)) {
        outbound.pad_next();
    }
    Some(Greeted { greeting, inbound, outbound, permit })
}

/// Returns when either end hangs up. Ours does so by closing `outgoing`.
pub async fn run(
    id: SessionId,
    cluster: ClusterId,
    term: Term,
    Greeted { greeting, mut inbound, outbound, permit }: Greeted,
    outgoing: mpsc::UnboundedReceiver<Outgoing>,
    inbox: &Inbox,
) -> DisconnectReason {
    let permit = permit.as_ref();
    let period =
        if matches!(greeting, Greeting::Follower(..)) { FOLLOWER_PING_EVERY } else { VITALS_EVERY };
    let (is_backed_up, backlog) = watch::channel(false);
    let listen = async {
        match greeting {
            Greeting::Node(hello) => {
                let hello = Hello { cluster: Some(cluster), ..hello };
                let is_executor = hello.role == Role::Executor;
                inbox.send(Incoming::Input(Input::Connected(id, hello))).await;
                if permit.is_some() {
                    inbox.send(Incoming::Input(Input::Certified(id))).await;
                }
                if is_executor {
                    inbound.set_limit(None);
                    listen(inbound, inbox, None, None, |it| Incoming::Input(Input::Report(id, it)))
                        .await
                } else {
                    let input = |it| Incoming::Input(Input::AnchorReport(id, it));
                    listen(inbound, inbox, Some(backlog), permit, input).await
                }
            }
            Greeting::Follower(_, name, api_url) => {
                inbox.send(Incoming::Input(Input::FollowerServes(name.clone(), api_url))).await;
                listen(inbound, inbox, None, None, |says| Incoming::Follower {
                    session: id,
                    name: name.clone(),
                    says,
                })
                .await
            }
            Greeting::Successor(_, successor) => {
                inbox.send(Incoming::Successor(successor)).await;
                DisconnectReason::Deliberate
            }
            Greeting::Ports(ports) => take_ports(inbound, inbox, permit, None, ports).await,
            Greeting::PortsOf(node, ports) => {
                take_ports(inbound, inbox, permit, Some(node), ports).await
            }
        }
    };
    tokio::select! {
        biased;
        reason = listen => reason,
        () = send_messages(outbound, term, period, outgoing, is_backed_up) => DisconnectReason::Deliberate,
    }
}

async fn take_ports(
    mut inbound: Inbound,
    inbox: &Inbox,
    permit: Option<&Permit>,
    node: Option<String>,
    mut ports: Vec<String>,
) -> DisconnectReason {
    permit.inspect(|permit| permit.retain_own(&mut ports));
    inbox.send(Incoming::Input(Input::Ports(node, ports))).await;
    _ = timeout(GREETING_TIMEOUT, inbound.recv::<()>()).await;
    DisconnectReason::Deliberate
}

/// An anchor's questions can be shorter than their answers. So none is read while there is a
/// `backlog` of those, which an anchor that read slowly could otherwise grow without end.
async fn listen<R: DeserializeOwned>(
    mut inbound: Inbound,
    inbox: &Inbox,
    mut backlog: Option<watch::Receiver<bool>>,
    permit: Option<&Permit>,
    input: impl Fn(R) -> Incoming,
) -> DisconnectReason {
    loop {
        if let Some(backlog) = &mut backlog {
            _ = backlog.wait_for(|is_backed_up| !is_backed_up).await;
        }
        match timeout(SESSION_SILENCE_MAX, inbound.recv()).await {
            Ok(Ok(Up::Message(report))) => {
                if let Some(permit) = permit {
                    permit.pay_for_message(inbound.last_message_bytes()).await;
                }
                if inbox.send_report(input(report), inbound.last_message_bytes()).await.is_err() {
                    tracing::warn!("hanging up on an executor that has too many lists unread");
                    return DisconnectReason::Deliberate;
                }
            }
            Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, "hanging up on a node that sent an invalid message");
                return DisconnectReason::Deliberate;
            }
            Ok(Err(_)) => return DisconnectReason::Dropped,
            Ok(Ok(Up::Goodbye)) | Err(_) => return DisconnectReason::Deliberate,
        }
    }
}

/// Gives up on a node that reads nothing, which bounds its queue of orders.
async fn send_messages(
    mut outbound: Outbound,
    term: Term,
    period: Duration,
    mut outgoing: mpsc::UnboundedReceiver<Outgoing>,
    is_backed_up: watch::Sender<bool>,
) {
    let mut heartbeats = interval(period);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    outbound.push(&Outgoing::Leading(term));
    let mut last_read_at = Instant::now();
    while last_read_at.elapsed() < SESSION_SILENCE_MAX {
        is_backed_up.send_if_modified(|was| std::mem::replace(was, outbound.is_full()) != *was);
        tokio::select! {
            biased;
            _ = heartbeats.tick() => outbound.push(&Outgoing::Leading(term)),
            message = outgoing.recv(), if !outbound.is_full() => match message {
                Some(message) => outbound.push(&message),
                None => return,
            },
            flushed = outbound.flush(), if outbound.queued_bytes() > 0 => {
                if let Err(error) = flushed {
                    if error.kind() == io::ErrorKind::InvalidData {
                        return;
                    }
                    // The reader decides how the connection ended, since a `Goodbye` may be waiting
                    // in the socket.
                    is_backed_up.send_replace(false);
                    match std::future::pending::<Infallible>().await {}
                }
                last_read_at = Instant::now();
                // However many orders wait, the node's reports are read between two writes.
                if !outgoing.is_empty() {
                    tokio::task::yield_now().await;
                }
            }
        }
    }
}
