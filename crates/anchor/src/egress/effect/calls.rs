//! An effect that is a call to a child, until the child has taken it.

use std::future::pending;

use bytes::Bytes;
use driftwood_protocol::stream::Opening;
use tokio::time::sleep;

use super::{Attempt, Stage};
use crate::egress::answer::RequestInfo;
use crate::egress::children::{self, Handled};
use crate::egress::offers::{self, AtChild, OFFERS_MAX, Offer};
use crate::ingress;
use crate::switchboard::Refusal;
use crate::wire::Wire;

impl Attempt<'_> {
    pub(super) async fn call(
        &self,
        app: &str,
        key: &str,
        request: &mut Bytes,
        info: &mut RequestInfo,
        failures: u8,
    ) -> Option<Wire> {
        let (attempt, interface) = (self.number, self.interface);
        let opening = Opening::FromParent { key: key.to_owned(), attempt, interface };
        let handling = async {
            if failures > 0 {
                sleep(offers::pause(failures)).await;
            }
            children::handle(self.port, app, key, opening, request).await
        };
        let handled = tokio::select! {
            biased;
            () = self.until_cancelled(attempt == 1 && failures == 0) => return None,
            handled = handling => handled,
        };
        match handled {
            Ok(Handled::Call { wire, rewritten, at_child, callee }) => {
                let (key, number) = (key.to_owned(), failures.saturating_add(1));
                let offer =
                    Offer { key, request: request.clone(), info: *info, number, at_child, callee };
                **self.offer.lock() = Some(Box::new(offer));
                (*request, info.in_isolation) = (rewritten, true);
                Some(wire)
            }
            Ok(Handled::Done(answer)) => self.answer(answer),
            Err(notice) => self.refuse(&notice, info.for_head),
        }
    }

    pub(super) fn at_child(&self) -> Option<AtChild> {
        self.offer.lock().as_ref().map(|it| it.at_child.clone())
    }

    /// A parent that awaits the answer is told in the end. One that has closed the call cannot be.
    pub(super) fn offer_again(
        &self,
        Offer { key, request, info, number, .. }: Offer,
    ) -> Option<Stage> {
        let is_awaited = self.port.with(|stream| stream.close().is_none());
        // A host that has journaled a call turns it away only if its guest ends without accepting it.
        if request.is_empty() {
            return self.refuse(&ingress::explain(Refusal::Ended), info.for_head);
        }
        if is_awaited && number >= OFFERS_MAX || !self.port.charge(request.len()) {
            return self.refuse(&offers::stays_full(), info.for_head);
        }
        Some(Stage::Dialling { key, request, info, failures: number })
    }

    /// Lets go of the copy of a call once its child has taken it, since the answer may take hours.
    pub(super) async fn forget_taken_call<T>(&self) -> T {
        if let Some(mut at_child) = self.at_child() {
            Box::pin(at_child.until_journaled()).await;
            self.offer.lock().iter_mut().for_each(|it| it.request = Bytes::new());
        }
        pending().await
    }
}
