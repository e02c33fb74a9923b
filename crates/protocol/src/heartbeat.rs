//! An executor's heartbeat: one UDP datagram to each controller's control port.
//!
//! On TCP, one lost packet holds up all that follow it, and the wait for a retransmission is as long
//! as our timeout. A lost datagram delays no other.
//!
//! ```text
//! ┌─────────┬──────┬────────┬─────────┬────────────┬──────────────┬───────────┬──────────────────────┐
//! │ version │ boot │ serial │ durable │ stalled_ms │ unreached_ms │ paused_ms │ HMAC-SHA256 of those │
//! │ u8      │ u64  │ u64    │ u64     │ u64        │ u64          │ u64       │ its first 16 bytes   │
//! └─────────┴──────┴────────┴─────────┴────────────┴──────────────┴───────────┴──────────────────────┘
//!   all big-endian
//! ```
//!
//! Each controller makes a key for each boot, and sends it over the control connection, so a heartbeat is
//! as hard to forge as that connection is. The serial only rises, so none counts twice. Nothing here
//! is secret, and nothing is sent back.

use hmac::Mac;
use serde::{Deserialize, Serialize};

use crate::control::Secret;
use crate::{Boot, Position};

const VERSION: u8 = 2;
const BODY_BYTES: usize = 1 + 6 * size_of::<u64>();
const TAG_BYTES: usize = 16;

/// What the leader tells an executor about its heartbeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatPath {
    /// Signs them.
    pub key: Secret,
    /// Whether they get through. Until they do, the executor sends its vitals just as often.
    pub are_arriving: bool,
}

/// How an executor's log is doing, and whether its writer gets to run.
///
/// Of two reports from one boot, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogProgress {
    /// Every entry before this is durable.
    pub durable: Position,
    /// How long it has been waiting for `durable` to rise.
    pub stalled_ms: u64,
    /// How much of that time has passed since it could last connect to the journal.
    pub unreached_ms: u64,
    /// For how long its machine has not run it, since it booted.
    pub paused_ms: u64,
}

/// A heartbeat as it travels. Anybody may have sent it.
#[derive(Clone, Copy, Debug)]
pub struct Heartbeat([u8; Self::BYTES]);

impl Heartbeat {
    /// The size of every one.
    pub const BYTES: usize = BODY_BYTES + TAG_BYTES;

    /// Allocates nothing, so the sender never waits for the allocator or the kernel's memory map.
    pub fn sign(key: &Secret, boot: Boot, serial: u64, progress: LogProgress) -> Self {
        let mut bytes = [VERSION; Self::BYTES];
        let (body, tag) = bytes.split_at_mut(BODY_BYTES);
        let LogProgress { durable, stalled_ms, unreached_ms, paused_ms } = progress;
        let fields = [boot.0, serial, durable.0, stalled_ms, unreached_ms, paused_ms];
        body[1..].copy_from_slice(fields.map(u64::to_be_bytes).as_flattened());
        tag.copy_from_slice(&key.mac(body).finalize().into_bytes()[..TAG_BYTES]);
        Self(bytes)
    }

    /// `None` unless the datagram has a heartbeat's size and version.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        datagram.try_into().ok().map(Self).filter(|it| it.0[0] == VERSION)
    }

    /// The datagram.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whose it claims to be.
    pub fn boot(&self) -> Boot {
        Boot(self.field(0))
    }

    fn field(&self, index: usize) -> u64 {
        u64::from_be_bytes(self.0[1..BODY_BYTES].as_chunks().0[index])
    }
}

/// Checks one boot's heartbeats.
pub struct HeartbeatVerifier {
    key: Secret,
    last_serial: Option<u64>,
    durable: Position,
}

impl HeartbeatVerifier {
    /// The key must be random, and used for nothing else.
    pub fn new(key: Secret) -> Self {
        Self { key, last_serial: None, durable: Position::default() }
    }

    /// How far the log was durable by the last heartbeat that counted.
    pub fn durable(&self) -> Position {
        self.durable
    }

    /// What the executor must sign with.
    pub fn key(&self) -> &Secret {
        &self.key
    }

    /// What the heartbeat says, if it is genuine and newer than all before it.
    pub fn verify(&mut self, heartbeat: &Heartbeat) -> Option<LogProgress> {
        let (body, tag) = heartbeat.0.split_at(BODY_BYTES);
        let serial = Some(heartbeat.field(1));
        if serial <= self.last_serial || self.key.mac(body).verify_truncated_left(tag).is_err() {
            return None;
        }
        self.last_serial = serial;
        let [durable, stalled_ms, unreached_ms, paused_ms] =
            [2, 3, 4, 5].map(|index| heartbeat.field(index));
        self.durable = Position(durable);
        Some(LogProgress { durable: self.durable, stalled_ms, unreached_ms, paused_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROGRESS: LogProgress =
        LogProgress { durable: Position(3), stalled_ms: 4, unreached_ms: 5, paused_ms: 6 };

    fn key(text: &str) -> Secret {
        Secret(text.into())
    }

    fn heartbeat(serial: u64) -> Heartbeat {
        Heartbeat::sign(&key("ours"), Boot(1), serial, PROGRESS)
    }

    #[test]
    fn a_heartbeat_counts_once_and_not_after_a_later_one() {
        let mut verifier = HeartbeatVerifier::new(key("ours"));
        let counted = [0, 0, 2, 1, 2, 3].map(|it| verifier.verify(&heartbeat(it)).is_some());
        assert_eq!(counted, [true, false, true, false, false, true]);
    }

    #[test]
    fn a_forged_heartbeat_neither_counts_nor_shuts_out_genuine_ones() {
        let mut verifier = HeartbeatVerifier::new(key("ours"));
        let forged = Heartbeat::sign(&key("theirs"), Boot(1), u64::MAX, PROGRESS);
        assert_eq!(verifier.verify(&forged), None);
        for bit in 0..Heartbeat::BYTES * 8 {
            let mut altered = heartbeat(7).0;
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Heartbeat::parse(&altered).and_then(|it| verifier.verify(&it)), None);
        }
        assert_eq!(verifier.verify(&heartbeat(7)), Some(PROGRESS));
    }

    #[test]
    fn a_heartbeat_is_laid_out_as_drawn() {
        let bytes = hex::decode(
            concat!(
                "02 0000000000000001 0000000000000002 0000000000000003 0000000000000004 ",
                "0000000000000005 0000000000000006 bb4591a1a783d89accbbb2ccaca32e3f"
            )
            .replace(' ', ""),
        )
        .unwrap();
        assert_eq!(heartbeat(2).as_bytes(), bytes);
        assert_eq!(Heartbeat::parse(&bytes).unwrap().boot(), Boot(1));
        assert!(Heartbeat::parse(&bytes[1..]).is_none());
    }
}
