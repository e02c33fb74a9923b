//! The anchor's part in an effect that its guest has closed.
//!
//! The program's host keeps the request, and holds later ones back, until the first byte of an answer comes.
//! A tool may take hours to answer, so the anchor gives a receipt as soon as the peer has the request.
//!
//! | The request went | Its peer has it |
//! |---|---|
//! | to a child | once the child's host has journaled it |
//! | on a new connection | once the server's machine has acknowledged it, and the server has not hung up at once |
//! | on one that had been idle | only once the server answers, since it may close that unread |
//!
//! A request that is closed before it is sent gets a new connection. If later ones cannot wait to find out, the
//! receipt says that the outcome is unknown, and the host logs that.

use std::future::poll_fn;
use std::time::Duration;

use driftwood_http::OUTCOME_HEADER;
use driftwood_protocol::ProgramId;
use driftwood_protocol::stream::{CHILD_IS_BEHIND, Ending};
use tokio::time::{Instant, sleep, timeout};

use super::{Attempt, Head, Question, Stage, bad_gateway};
use crate::egress::offers::FULL_FOR_MAX;
use crate::egress::upload::Upload;
use crate::hub::Port;
use crate::outside;
use crate::switchboard::{Close, Stream};
use crate::wire::Wire;

/// The kernel has no event for a send queue that has emptied. This is also the time that a server has to
/// answer or to hang up, before it counts as having the request.
const DELIVERY_CHECK_EVERY: Duration = Duration::from_millis(50);
/// The same on a connection that had been idle.
const REUSED_CHECK_MAX: Duration = Duration::from_secs(10);
/// How long a server may take nothing of a request whose answer nobody waits for any more.
const ABANDONED_UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Servers drop a request whose sender has already gone, so a guest's last one gets a moment.
const ABANDONED_GRACE: Duration = Duration::from_secs(1);

impl Attempt<'_> {
    /// Returns nothing if the guest has closed the request, and the server has not answered soon after.
    ///
    /// It waits for as long as the guest does: a tool may work for hours before it responds, and
    /// giving up would run it again. TCP keepalive ends the wait if the server's machine is gone.
    pub(super) async fn await_head(
        &self,
        question: &mut Question,
        wire: &mut Wire,
    ) -> Option<Head> {
        tokio::select! {
            biased;
            head = poll_fn(|cx| self.poll_head(question, wire, cx)) => return Some(head),
            () = self.port.until(|stream| is_unawaited(stream).then_some(())) => {}
        }
        if let Some(mut at_child) = self.at_child() {
            tokio::select! {
                biased;
                head = poll_fn(|cx| self.poll_head(question, wire, cx)) => return Some(head),
                () = Box::pin(at_child.until_journaled()) => self.port.with(confirm),
                () = self.port.until(|stream| stream.is_closed_by_program().then_some(())) => {}
            }
        }
        // Later requests wait for this one, but not for long if it has been given up.
        let close = self.port.with(|stream| stream.close());
        let is_given_up = close == Some(Close::GivenUp);
        let (began, mut progress) = (Instant::now(), (Instant::now(), usize::MAX));
        while !(is_given_up && question.upload.is_delivered(wire)) {
            if let Some(head) = self.head_within(DELIVERY_CHECK_EVERY, question, wire).await {
                return Some(head);
            }
            let bytes_left = question.upload.bytes_left(wire);
            if question.upload.is_delivered(wire) {
                break;
            } else if bytes_left != progress.1 {
                progress = (Instant::now(), bytes_left);
            } else if progress.0.elapsed() >= ABANDONED_UPLOAD_TIMEOUT {
                return None;
            }
            if is_given_up && began.elapsed() >= ABANDONED_GRACE {
                self.port.with(|it| doubt(it, "its server had yet to take all of it"));
            }
        }
        if question.is_reused {
            let limit = if is_given_up { DELIVERY_CHECK_EVERY } else { REUSED_CHECK_MAX };
            if close.is_some()
                && let Some(head) = self.head_within(limit, question, wire).await
            {
                return Some(head);
            }
            self.port.with(|it| doubt(it, "it had no answer, on a connection that had been idle"));
        } else {
            self.port.with(confirm);
        }
        self.head_within(ABANDONED_GRACE, question, wire).await
    }

    async fn head_within(
        &self,
        limit: Duration,
        question: &mut Question,
        wire: &mut Wire,
    ) -> Option<Head> {
        timeout(limit, poll_fn(|cx| self.poll_head(question, wire, cx))).await.ok()
    }

    /// The answer is dropped, since the host would take its first byte for a receipt.
    pub(super) async fn deliver(
        &self,
        upload: &mut Upload,
        wire: &mut Option<Wire>,
    ) -> Option<Stage> {
        if !upload.deliver(wire.as_mut()?, self.port).await {
            let message = format!("{} accepted it, and did not take all of it", self.rule.to);
            return self.explain(&bad_gateway(message), self.in_doubt(), false);
        }
        self.port.with(confirm);
        // To close it with the answer unread would be a reset.
        let closing = timeout(ABANDONED_GRACE, outside::close_gracefully(wire.take()?));
        self.port.hub.scheduler.spawn(async { _ = closing.await });
        None
    }
}

/// Whether the guest wants no answer, though its host may want a receipt.
pub fn is_unawaited(stream: &Stream) -> bool {
    stream.close().is_some() || stream.is_closed_by_program()
}

/// The peer has the request. Does nothing unless the effect has been closed.
pub fn confirm(stream: &mut Stream) {
    give_receipt(stream, "", "");
}

fn doubt(stream: &mut Stream, why: &str) {
    give_receipt(stream, &format!("{OUTCOME_HEADER}: unknown\r\n"), why);
}

fn give_receipt(stream: &mut Stream, header: &str, body: &str) {
    if stream.close().is_some() && stream.is_input_open() {
        let length = body.len();
        let receipt =
            format!("HTTP/1.1 202 Accepted\r\n{header}Content-Length: {length}\r\n\r\n{body}");
        stream.write(receipt.as_bytes());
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
