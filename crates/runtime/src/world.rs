//! What an embedder supplies.

use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::permit::Hold;
use driftwood_protocol::{Boot, Frame, StreamId};

/// The clocks, entropy and format level of the machine that a program is live on.
pub trait World: Send + Sync {
    /// Time since some fixed moment. It never goes back.
    fn uptime(&self) -> Duration;
    /// Time since 1970.
    fn wall(&self) -> Duration;
    /// Fills `out` with bytes that nobody can predict.
    fn entropy(&self, out: &mut [u8]);
}

/// An input to a live program. Delivering one twice does no harm, except for standard input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    /// From an anchor.
    Frame(StreamId, Frame),
    /// This user's input waits, so the host answers the guest's last ping in its place.
    Unheard(StreamId),
    /// The anchor at which to open streams from now on. While there is none, they wait. So does an
    /// effect that this anchor has turned away, until the route is given again.
    Route(Option<Boot>),
    /// This anchor is gone for good, and must not be named again.
    AnchorLost(Boot),
    /// This anchor may be alive, but has been unreachable for a long time. Effects that wait for
    /// it, and that may be repeated, are sent again through the present route. Its other streams
    /// keep waiting.
    AnchorAway(Boot),
    /// It has been unreachable for nearly as long as a user may stall, and a user at another anchor may be
    /// waiting for it. Effects there break, and so do raw connections that the guest waits on. Its own users keep waiting.
    AnchorOverdue(Boot),
    /// This anchor seems dead, or has been silent for some seconds. Answers that can be taken up
    /// again go on through the present route, and so do closed calls to children.
    AnchorInDoubt(Boot),
    /// Whether its effects and outgoing connections must wait. A hold overtakes all other input, so
    /// none of that can set one off first. A release keeps its place.
    Hold(Hold),
    /// The most bytes that its memory may grow to. What it has already is not taken away.
    MemoryLimit(u64),
    /// Standard input, which reads as ended unless the last of these promised `more`.
    Stdin {
        /// The next bytes, if any.
        bytes: Bytes,
        /// Whether others may follow.
        more: bool,
    },
}
