//! Keeps a node in touch with every controller, so that it hears at once when one of them leads.
//!
//! Each controller is called by itself, so one that is paused hides no other. A follower keeps the connection
//! until it leads.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use driftwood_protocol::control::{Down, Greeting, Hello, Secret};
use driftwood_protocol::timeouts::{CONTROL_DIAL_TIMEOUT, CONTROL_REDIAL, FOLLOWING_EVERY};
use driftwood_protocol::{ClusterId, Term, UnsupportedFormat};
use serde::de::IgnoredAny;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::heartbeat::{Recipient, Recipients};
use crate::{Encoding, Inbound, Network, Outbound, format_mismatch, handshake};

/// A connection to a controller that has said that it leads. That one is called again once this is dropped.
pub struct Leader {
    pub cluster: ClusterId,
    pub term: Term,
    pub controller: Reached,
    pub inbound: Inbound,
    pub outbound: Outbound,
    _in_use: oneshot::Sender<Infallible>,
}

/// A controller that has answered.
pub struct Reached {
    /// Its place in the list.
    index: usize,
    /// Its address, with no name left to look up.
    address: String,
}

/// What the node has found so far.
#[derive(Clone, Copy)]
pub struct Standing {
    pub cluster: Option<ClusterId>,
    pub highest: Term,
    pub has_leader: bool,
}

impl Standing {
    /// Whether the node should go over to `leader`.
    pub fn prefers(self, leader: &Leader) -> bool {
        self.cluster.is_none_or(|ours| ours == leader.cluster)
            && (leader.term > self.highest || (leader.term == self.highest && !self.has_leader))
    }
}

pub struct Caller<'a> {
    pub network: &'a dyn Network,
    pub hello: &'a Hello,
    pub followers: &'a AtomicU8,
    /// The calls to all controllers wait on it, and dial in the order in which it wakes them.
    pub standing: crate::watch::Sender<Standing>,
    pub recipients: watch::Sender<Recipients>,
    pub found: mpsc::Sender<Result<Leader, UnsupportedFormat>>,
}

/// What came of calling a controller.
enum Answer {
    Leads(Box<Leader>),
    /// It belongs to this cluster, which is not ours.
    Foreign(ClusterId),
}

impl Caller<'_> {
    /// A controller of another cluster is passed over. The mistake may be that controller's, and what
    /// this node holds must then last until it is undone.
    pub async fn keep_calling(&self, index: usize, address: &str) -> Infallible {
        let (mut standing, mut complained_of) = (self.standing.subscribe(), None);
        loop {
            let (in_use, dropped) = oneshot::channel();
            let mut follows = false;
            let answer = self.call(index, address, in_use, &mut follows).await;
            self.followers.fetch_sub(follows.into(), Relaxed);
            let now = *standing.borrow();
            match answer {
                Ok(Answer::Leads(leader)) if now.prefers(&leader) => {
                    _ = self.found.send(Ok(*leader)).await;
                    _ = dropped.await;
                    continue;
                }
                Ok(Answer::Foreign(theirs)) if complained_of != Some(theirs) => {
                    complained_of = Some(theirs);
                    let ours = now.cluster.unwrap_or_default();
                    tracing::error!(
                        "this node belongs to cluster {ours}, but the controller at {address} leads \
                         cluster {theirs}; check --controllers, and the stores that both were given"
                    );
                }
                Err(error) if let Some(mismatch) = format_mismatch(&error) => {
                    _ = self.found.send(Err(mismatch)).await;
                }
                _ => {}
            }
            sleep(CONTROL_REDIAL).await;
            _ = timeout(FOLLOWING_EVERY, standing.wait_for(|it| !it.has_leader)).await;
        }
    }

    /// Waits for as long as the controller follows.
    async fn call(
        &self,
        index: usize,
        address: &str,
        in_use: oneshot::Sender<Infallible>,
        follows: &mut bool,
    ) -> io::Result<Answer> {
        let greet = async {
            let socket = self.network.connect_to(driftwood_tls::Role::Controller, address).await?;
            let address = socket.peer.map_or(address.to_owned(), |peer| peer.to_string());
            let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await?;
            let hello = Hello { cluster: self.standing.borrow().cluster, ..self.hello.clone() };
            outbound.pad_next();
            outbound.send(&Greeting::Node(hello)).await?;
            let Down::Cluster(cluster) = inbound.recv::<Down<IgnoredAny>>().await? else {
                return Err(io::Error::other("the controller did not name its cluster"));
            };
            Ok((cluster, Reached { index, address }, inbound, outbound))
        };
        let (cluster, controller, mut inbound, outbound) =
            timeout(CONTROL_DIAL_TIMEOUT, greet).await??;
        let mut has_key = false;
        while self.standing.borrow().cluster.is_none_or(|ours| ours == cluster) {
            match timeout(CONTROL_DIAL_TIMEOUT, inbound.recv::<Down<IgnoredAny>>()).await?? {
                Down::Leading(term) => {
                    return Ok(Answer::Leads(Box::new(Leader {
                        cluster,
                        term,
                        controller,
                        inbound,
                        outbound,
                        _in_use: in_use,
                    })));
                }
                Down::Following(Some(key)) if !has_key => {
                    has_key = true;
                    self.send_heartbeats_to(&controller, key);
                }
                Down::Following(_) => {}
                _ => return Err(io::Error::other("the controller did not state its term")),
            }
            if !std::mem::replace(follows, true) {
                self.followers.fetch_add(1, Relaxed);
            }
        }
        Ok(Answer::Foreign(cluster))
    }

    /// They go on until that controller gives another key.
    pub fn send_heartbeats_to(&self, controller: &Reached, key: Secret) {
        match self.network.datagram_sender(&controller.address) {
            Ok(sender) => self
                .recipients
                .send_modify(|all| _ = all.insert(controller.index, Recipient { sender, key })),
            Err(error) => tracing::warn!(%error, "cannot send heartbeats over UDP"),
        }
    }
}
