//! The protocol by which a user's connection outlives its socket and its anchor, and a client of it.
//! `sdk/client/PROTOCOL.md` defines it.
//!
//! [`Connection`] is the client, with no sockets and no clock. [`carry`] drives one for an ordinary HTTP or
//! WebSocket client, which notices nothing. Anchors share the [messages](message) and [frames].
//!
//! This crate must not know about programs, streams or the cluster's network.

mod carrier;
mod connection;
pub mod frames;
pub mod message;

pub use carrier::{Dialler, carry};
pub use connection::{Connection, Error, Head};
