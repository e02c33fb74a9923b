//! The first bytes of every connection, by which its ends see that they are of one format level.
//!
//! ```text
//! ┌────────┬──────────────┬──────────────┐
//! │ "DRFT" │ oldest level │ newest level │      from each end, without waiting for the other
//! │        │ u8           │ u8           │
//! └────────┴──────────────┴──────────────┘
//! ```
//!
//! This layout never changes, so that any two versions can tell why they cannot talk.

use std::io;

use driftwood_protocol::{FormatLevel, FormatRange, UnsupportedFormat};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Encoding, Inbound, Outbound, Socket, channel};

const MAGIC: [u8; 4] = *b"DRFT";

/// Frames a socket, once its other end has shown that it speaks this build's format level.
///
/// If it does not, [`format_mismatch`] finds the reason in the error.
pub async fn handshake(mut socket: Socket, encoding: Encoding) -> io::Result<(Inbound, Outbound)> {
    let ours = FormatRange::SUPPORTED;
    socket.writer.write_all(&[&MAGIC[..], &[ours.oldest.0, ours.newest.0]].concat()).await?;
    socket.writer.flush().await?;

    let mut received = [0; MAGIC.len() + 2];
    socket.reader.read_exact(&mut received).await?;
    let [magic @ .., oldest, newest] = received;
    if magic != MAGIC {
        let problem = "the other end is not a node of Driftwood 0.3.0 or later";
        return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
    }
    let theirs = FormatRange { oldest: FormatLevel(oldest), newest: FormatLevel(newest) };
    theirs.check_peer().map_err(|mismatch| io::Error::new(io::ErrorKind::Unsupported, mismatch))?;
    Ok(channel(socket, encoding))
}

/// The other end's level that was nearest to ours, if `error` is that they have none in common.
pub fn format_mismatch(error: &io::Error) -> Option<UnsupportedFormat> {
    error.get_ref()?.downcast_ref().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What comes of meeting an end that sends `theirs`. What it is sent never changes its layout.
    async fn meet(theirs: &[u8]) -> io::Result<()> {
        let (near, mut far) = tokio::io::duplex(64);
        far.write_all(theirs).await.unwrap();
        let outcome = handshake(Socket::new(near), Encoding::Json).await.map(drop);
        let mut received = Vec::new();
        far.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [&b"DRFT"[..], &[FormatLevel::CURRENT.0; 2]].concat());
        outcome
    }

    #[tokio::test]
    async fn only_a_node_of_this_level_is_spoken_to() {
        let ours = FormatLevel::CURRENT.0;
        meet(&[b'D', b'R', b'F', b'T', ours, ours]).await.unwrap();
        for (oldest, newest) in [(1, 1), (2, 2), (2, 3), (ours + 1, ours + 1)] {
            let refusal = meet(&[b'D', b'R', b'F', b'T', oldest, newest]).await.unwrap_err();
            assert_eq!(format_mismatch(&refusal).unwrap().level.0, newest);
        }
    }

    #[tokio::test]
    async fn a_node_from_before_the_handshake_is_refused() {
        let refusal = meet(b"\0\0\0\x40{\"name\"").await.unwrap_err();
        assert!(refusal.to_string().contains("0.3.0"));
    }
}
