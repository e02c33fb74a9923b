//! The first bytes of every connection, with which its ends agree on a format level.
//!
//! ```text
//! ┌────────┬──────────────┬──────────────┐
//! │ "DRFT" │ oldest level │ newest level │      from each end, without waiting for the other
//! │        │ u8           │ u8           │
//! └────────┴──────────────┴──────────────┘
//! ```
//!
//! This layout never changes, so that any two versions can tell why they cannot talk. The messages
//! that follow are at the newest level that both ends have named.

use std::io;

use driftwood_protocol::{FormatLevel, FormatRange, UnsupportedFormat};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Encoding, Inbound, Outbound, Socket, channel};

const MAGIC: [u8; 4] = *b"DRFT";

/// Frames a socket, once its other end has shown that it speaks one of the levels in `ours`.
///
/// If it speaks none, [`format_mismatch`] finds the reason in the error.
pub async fn handshake(
    mut socket: Socket,
    encoding: Encoding,
    ours: FormatRange,
) -> io::Result<(Inbound, Outbound)> {
    socket.writer.write_all(&[&MAGIC[..], &[ours.oldest.0, ours.newest.0]].concat()).await?;
    socket.writer.flush().await?;

    let mut received = [0; MAGIC.len() + 2];
    socket.reader.read_exact(&mut received).await?;
    let [magic @ .., oldest, newest] = received;
    if magic != MAGIC {
        let problem = "the other end is not a node of Driftwood 0.3.0 or later";
        return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
    }
    let level = FormatLevel(newest).min(ours.newest).max(FormatLevel(oldest));
    ours.check(level).map_err(|mismatch| io::Error::new(io::ErrorKind::Unsupported, mismatch))?;
    let (inbound, outbound) = channel(socket, encoding);
    Ok((inbound, outbound.at_level(level)))
}

/// The other end's level that was nearest to ours, if `error` is that they have none in common.
pub fn format_mismatch(error: &io::Error) -> Option<UnsupportedFormat> {
    error.get_ref()?.downcast_ref().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(oldest: u8, newest: u8) -> FormatRange {
        FormatRange { oldest: FormatLevel(oldest), newest: FormatLevel(newest) }
    }

    /// The level that each end settles on, or the one that it is refused for.
    async fn meet(ours: FormatRange, theirs: FormatRange) -> [Result<u8, u8>; 2] {
        let (near, far) = tokio::io::duplex(64);
        let shake = |end, range| handshake(Socket::new(end), Encoding::Json, range);
        <[_; 2]>::from(tokio::join!(shake(near, ours), shake(far, theirs))).map(|end| match end {
            Ok((_, outbound)) => Ok(outbound.level().0),
            Err(error) => Err(format_mismatch(&error).unwrap().level.0),
        })
    }

    #[tokio::test]
    async fn both_ends_take_the_newest_level_that_they_share_or_learn_why_there_is_none() {
        assert_eq!(meet(range(1, 1), range(1, 2)).await, [Ok(1), Ok(1)]);
        assert_eq!(meet(range(1, 3), range(2, 4)).await, [Ok(3), Ok(3)]);
        assert_eq!(meet(range(1, 2), range(4, 5)).await, [Err(4), Err(2)]);
    }

    #[tokio::test]
    async fn the_layout_is_frozen_and_a_node_from_before_it_is_refused() {
        let (near, mut far) = tokio::io::duplex(64);
        far.write_all(b"\0\0\0\x40{\"name\"").await.unwrap();
        let refusal = handshake(Socket::new(near), Encoding::Json, range(1, 2)).await.err();
        assert!(refusal.unwrap().to_string().contains("0.3.0"));

        let mut received = Vec::new();
        far.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"DRFT\x01\x02");
    }
}
