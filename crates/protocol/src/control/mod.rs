//! What nodes and the leading controller say to each other.
//!
//! The protocol is level-triggered. On every connection the controller states all that the node
//! should be doing and the node states all that it is doing, so a lost message costs only time.
//! An order that changes ownership is sent only once the metadata store holds it.
//!
//! Messages travel as JSON.
//! No message grows with the number of programs or modules. Such lists come in [`Page`](crate::Page)s, or as
//! several messages of at most [`LIST_ITEMS_MAX`] items.

mod anchors;
mod orders;
mod reports;
mod vitals;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::anchors::*;
pub use self::orders::*;
pub use self::reports::*;
pub use self::vitals::*;
pub use crate::binding::{Binding, BoundSecret, HostPattern};
use crate::heartbeat::HeartbeatPath;
pub use crate::secret::{CodeKey, Secret, UrlId, UrlKey};
use crate::{Boot, ClusterId, FormatRange, Term};

/// The most ids, hashes or inquiries in one message.
pub const LIST_ITEMS_MAX: usize = 4_096;
/// The most assignments in one message. The API bounds the size of a spec.
pub const ASSIGNMENTS_MAX: usize = 8;
/// The longest greeting, and the longest message from an anchor.
pub const SHORT_MESSAGE_BYTES_MAX: usize = 1 << 20;
/// The longest name, rack, address or URL in a greeting. These go into records, and to every node.
pub const LABEL_BYTES_MAX: usize = 300;

/// Whether `text` may be a node's name, rack, address or URL.
pub fn is_label(text: &str) -> bool {
    (1..=LABEL_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control)
}

/// A duration as messages and records carry it.
pub fn millis(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}

/// Likewise.
pub fn micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

/// The first message on a control connection. A controller that does not lead hangs up on all but nodes,
/// and one of another cluster does so once it has [named its own](Down::Cluster).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    /// From an executor or an anchor.
    Node(Hello),
    /// From a controller that waits for its turn, with its name and its API's URL. It answers every `Leading`, and the
    /// leader answers that with the number of its latest change, if its commits are going through.
    Follower(ClusterId, String, String),
    /// From the controller that has taken over.
    Successor(ClusterId, Term),
    /// From any node: some of the cluster's own ports. It disconnects once it has been
    /// answered.
    Ports(Vec<String>),
    /// The same, with the name of the node that has them.
    PortsOf(String, Vec<String>),
}

impl Greeting {
    /// Whether all its texts are [labels](is_label). The leader sifts ports by itself.
    pub fn is_bounded(&self) -> bool {
        match self {
            Self::Node(Hello { name, rack, zone, role, .. }) => {
                let addresses = match role {
                    Role::Executor => Vec::new(),
                    Role::Anchor { link_address, url } => vec![link_address, url],
                };
                [name, rack].into_iter().chain(zone).chain(addresses).all(|text| is_label(text))
            }
            Self::Follower(_, name, api_url) => is_label(name) && api_url.len() <= LABEL_BYTES_MAX,
            Self::PortsOf(name, _) => is_label(name),
            Self::Successor(..) | Self::Ports(_) => true,
        }
    }

    /// The cluster that the caller belongs to, if it says.
    pub fn cluster(&self) -> Option<ClusterId> {
        match self {
            Self::Node(hello) => hello.cluster,
            Self::Follower(cluster, ..) | Self::Successor(cluster, _) => Some(*cluster),
            Self::Ports(_) | Self::PortsOf(..) => None,
        }
    }
}

/// Who an executor or an anchor is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Its cluster. An anchor has no store to learn that from, so a new one has none, and then
    /// belongs to the first that it meets.
    pub cluster: Option<ClusterId>,
    /// The node's name, which outlives its boots.
    pub name: String,
    /// The machines that tend to fail with it.
    pub rack: String,
    /// The racks that may fail with its own. Only executors name one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Only executors say anything here.
    #[serde(default, skip_serializing_if = "crate::machine::Machine::is_default")]
    pub machine: crate::machine::Machine,
    /// This life of the node. An executor has created its log by now.
    pub boot: Boot,
    /// What it does.
    pub role: Role,
    /// The format levels that its build runs at.
    pub formats: FormatRange,
}

/// What a node does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Runs programs. It sends [`Report`]s and receives [`Order`]s.
    Executor,
    /// Holds sockets. It sends [`AnchorReport`]s and receives [`AnchorOrder`]s.
    Anchor {
        /// Where executors dial it.
        link_address: String,
        /// The start of every URL that it serves, such as `ws://10.0.0.7:7001`, or
        /// `wss://*.a1.example.net:443` if each program has a name of its own.
        url: String,
    },
}

/// What a node sends after [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Up<M> {
    /// A report, of the type that goes with its role.
    Message(M),
    /// It is alive and hanging up on purpose, to look for the leader. A connection that drops
    /// without this means that the process is gone.
    Goodbye,
}

/// What a controller sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down<M> {
    /// It leads in this term. Sent after `Cluster`, then every [`VITALS_EVERY`](crate::timeouts::VITALS_EVERY). Nodes reject lower terms.
    Leading(Term),
    /// An order, of the type that goes with the node's role.
    Message(M),
    /// To an executor, once it is admitted and whenever this changes.
    Heartbeats(HeartbeatPath),
    /// It belongs to this cluster. Sent first. A node of another hangs up, and is told nothing more.
    Cluster(ClusterId),
    /// It does not lead. The node keeps the connection and says nothing, until `Leading` comes on it. An executor
    /// signs its heartbeats with this key meanwhile. Sent every [`FOLLOWING_EVERY`](crate::timeouts::FOLLOWING_EVERY).
    Following(Option<Secret>),
}
