//! The anchor's part in an effect that its guest has closed.
//!
//! The program's host keeps the request, and holds later ones back, until the first byte of an answer comes.
//! A tool may take hours to answer, so the anchor gives a receipt as soon as the peer has the request.

use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::stream::{CHILD_IS_BEHIND, Ending};
use tokio::time::sleep;

use super::offers::FULL_FOR_MAX;
use crate::hub::Port;
use crate::switchboard::Stream;

const RECEIPT: &[u8] = b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n";

/// The kernel has no event for a send queue that has emptied. This is also the time that a server has to
/// answer or to hang up, before it counts as having the request.
pub const DELIVERY_CHECK_EVERY: Duration = Duration::from_millis(50);

/// Whether the guest wants no answer, though its host may want a receipt.
pub fn is_unawaited(stream: &Stream) -> bool {
    stream.close().is_some() || stream.is_closed_by_program()
}

/// The peer has the request. Does nothing unless the effect has been closed.
pub fn confirm(stream: &mut Stream) {
    if stream.close().is_some() && stream.is_input_open() {
        stream.write(RECEIPT);
        stream.end(Ending::Clean);
    }
}

pub fn is_confirmed(stream: &Stream) -> bool {
    stream.close().is_some() && !stream.is_input_open()
}

/// Tells the parent's host each time that a child which is there has left a closed call for as long as
/// an awaited one would wait. The calls behind that are then refused, and a removal goes ahead.
pub async fn report_child_behind<T>(port: &Port, child: impl Fn() -> Option<ProgramId>) -> T {
    port.until(|stream| stream.close()).await;
    let is_there = || child().is_some_and(|it| port.hub.switchboard().is_attached(it));
    loop {
        let mut waited = Duration::ZERO;
        while waited < FULL_FOR_MAX {
            const STEP: Duration = Duration::from_secs(1);
            sleep(STEP).await;
            waited = if is_there() { waited + STEP } else { Duration::ZERO };
        }
        port.with(|stream| stream.write(CHILD_IS_BEHIND));
    }
}
