//! Typed connections between Driftwood's nodes.
//!
//! Nodes reach each other only through a [`Network`], so that a simulation can stand in for TCP.
//! This crate agrees on a format level, frames messages and finds the leading controller. It must
//! not know what any message means.

mod calling;
mod channel;
mod datagram;
mod deadline;
mod fair_queue;
mod handshake;
mod heartbeat;
mod keyed_semaphore;
mod network;
#[cfg(feature = "pipes")]
mod pipes;
pub mod pre_auth;
mod shared_key;
pub mod socket_owner;
mod tls;
mod uplink;
pub mod watch;

pub use channel::{Encoding, Inbound, Outbound, channel};
pub use datagram::{DatagramReceiver, DatagramSender};
pub use deadline::within;
pub use fair_queue::{Claim, FairQueue};
pub use handshake::{format_mismatch, handshake};
pub use keyed_semaphore::KeyedSemaphore;
pub use network::{Listener, Network, ReceiveQueue, SendQueue, Socket, Tcp};
#[cfg(feature = "pipes")]
pub use pipes::Pipes;
pub use shared_key::SharedKey;
pub use tls::{MutualTls, with_tls};
pub use uplink::{Uplink, UplinkEvent};
