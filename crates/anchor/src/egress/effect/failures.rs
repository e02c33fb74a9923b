//! What a program is told of an attempt that has failed. Only a first one can be known not to have been sent.

use driftwood_http::{Doubt, Notice, Outcome, StatusCode};
use driftwood_protocol::FormatLevel;
use driftwood_protocol::stream::Failure;

use super::Attempt;
use crate::egress::log_refusal;
use crate::egress::resuming::{Protocol, Setback};
use crate::metrics::FAILED_EFFECTS;
use crate::switchboard::Close;

impl Attempt<'_> {
    pub(super) fn in_doubt(&self) -> Outcome {
        let is_level_1 = self.interface < FormatLevel::V2;
        Outcome::Unknown(if is_level_1 { Doubt::BadGateway } else { Doubt::FailedDependency })
    }

    /// The outcome to assume for earlier attempts, which may have gone through other anchors.
    pub(super) fn earlier_attempts(&self) -> Outcome {
        if self.number > 1 { self.in_doubt() } else { Outcome::NotSent }
    }

    pub(super) fn refuse<T>(&self, notice: &Notice, for_head: bool) -> Option<T> {
        log_refusal(self.port, self.rule, &notice.message);
        self.explain(notice, self.earlier_attempts(), for_head)
    }

    pub(super) fn count_failure(&self, outcome: Outcome) {
        let label = if outcome == Outcome::NotSent { "not-sent" } else { "unknown" };
        FAILED_EFFECTS.with_label_values(&[&*self.port.app(), label]).inc();
    }

    pub(super) fn explain<T>(
        &self,
        notice: &Notice,
        outcome: Outcome,
        for_head: bool,
    ) -> Option<T> {
        if self.follow_up.is_some() {
            // A refusal means the same under every protocol.
            return self
                .handle_setback(Setback::Refusal, Protocol::default(), &notice.message)
                .and(None);
        }
        // Nobody would read that it may try again later. So its host does that.
        let is_kept = self.port.with(|stream| stream.close() == Some(Close::Sent));
        if is_kept && notice.status == StatusCode::SERVICE_UNAVAILABLE {
            return self.cut(Failure::Unreachable).and(None);
        }
        self.count_failure(outcome);
        self.answer(&notice.to_guest(outcome, !for_head))
    }
}
