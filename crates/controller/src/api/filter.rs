//! What each token is shown. Every answer in JSON passes through here, after its handler has returned.

use std::collections::BTreeMap;

use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use driftwood_protocol::Position;
use driftwood_protocol::control::{Assignment, Outcome};
use driftwood_protocol::ticket::IssuedTicket;
use driftwood_tls::Folder;
use http::header::CONTENT_TYPE;
use serde::Serialize;

use crate::backup::{Catalog, Page};
use crate::view::{
    AppView, AuditEntry, Capacity, Event, Forked, Grant, Inspection, IssuedToken, KeyView,
    KeysView, NodeView, ProgramView, Quota, RefusalKind, RevisionView, SecretView, StatusView,
    StreamView, Token, TokenRole,
};

tokio::task_local! {
    static GRANT: Grant;
}

/// An answer, of which the caller gets what its grant allows.
pub struct Filtered<T>(pub T);

#[derive(Clone)]
struct HasPassed;

/// Runs a handler for a caller with this grant. JSON that has gone around the filter is withheld.
pub async fn answer_for(grant: Grant, handler: impl Future<Output = Response>) -> Response {
    let response = GRANT.scope(grant, handler).await;
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    let has_passed = response.extensions().get::<HasPassed>().is_some();
    if response.status().is_success() && is_json && !has_passed {
        let why = "this answer has no filter, which is a bug";
        return RefusalKind::Forbidden.because(why).into_response();
    }
    response
}

impl<T: Filter + Serialize> IntoResponse for Filtered<T> {
    fn into_response(mut self) -> Response {
        GRANT.with(|grant| match self.0.filter(grant) {
            true => (Extension(HasPassed), Json(self.0)).into_response(),
            false => grant.refuse("touch another app").into_response(),
        })
    }
}

pub trait Filter {
    /// Takes out what the grant may not see, and returns whether it may see the rest.
    fn filter(&mut self, grant: &Grant) -> bool;
}

impl<T: Filter> Filter for Vec<T> {
    fn filter(&mut self, grant: &Grant) -> bool {
        self.retain_mut(|it| it.filter(grant));
        true
    }
}

/// A URL is a credential, and a failure is told with the program's own words.
impl Filter for ProgramView {
    fn filter(&mut self, grant: &Grant) -> bool {
        if grant.role == TokenRole::Read {
            self.urls.clear();
            if let Some(Outcome::Failed(why) | Outcome::Diverged(why)) = &mut self.outcome {
                "a `read` token is not told why".clone_into(why);
            }
        }
        grant.covers(&self.app)
    }
}

impl Filter for Inspection {
    fn filter(&mut self, grant: &Grant) -> bool {
        if grant.role == TokenRole::Read {
            let parents = self.history.kept_mut().filter_map(|it| it.parent.as_mut());
            for rescue in parents.flat_map(|it| it.rescues_mut()) {
                rescue.unlisted_effects += std::mem::take(&mut rescue.effects).len() as u64;
            }
        }
        self.program.filter(grant)
    }
}

impl Filter for Forked {
    fn filter(&mut self, grant: &Grant) -> bool {
        self.program.filter(grant)
    }
}

/// What follows a colon may be a program's own words.
impl Filter for Event {
    fn filter(&mut self, grant: &Grant) -> bool {
        if grant.role == TokenRole::Read && self.failover.is_none() {
            self.text.truncate(self.text.find(':').unwrap_or(self.text.len()));
        }
        !grant.is_limited()
    }
}

impl Filter for StatusView {
    fn filter(&mut self, grant: &Grant) -> bool {
        if grant.is_limited() {
            *self = std::mem::take(self).without_names();
        }
        true
    }
}

impl Filter for AppView {
    fn filter(&mut self, grant: &Grant) -> bool {
        grant.covers(&self.name)
    }
}

impl Filter for SecretView {
    fn filter(&mut self, grant: &Grant) -> bool {
        self.binding.apps.retain(|app| grant.covers(app));
        !grant.is_limited() || !self.binding.apps.is_empty()
    }
}

impl Filter for BTreeMap<String, Quota> {
    fn filter(&mut self, grant: &Grant) -> bool {
        self.retain(|app, _| grant.covers(app));
        true
    }
}

macro_rules! whole_if {
    ($allows:expr, $($name:ty),*) => {$(
        impl Filter for $name {
            fn filter(&mut self, grant: &Grant) -> bool {
                $allows(grant)
            }
        }
    )*};
}

// These name no app. The leader has checked the one that was asked about, if any.
whole_if!(|_| true, NodeView, RevisionView);
whole_if!(|it: &Grant| it.role >= TokenRole::Start, IssuedTicket, StreamView);
whole_if!(|it: &Grant| !it.is_limited(), Capacity, Folder);
whole_if!(|it| it == &Grant::EVERYTHING, AuditEntry, IssuedToken, KeyView, KeysView, Token);
// For replays and backups.
whole_if!(|it| it == &Grant::EVERYTHING, Assignment, Catalog, Page, Position, bool);

#[cfg(test)]
mod tests {
    use driftwood_protocol::fork::{Parent, Rescue, SentEffect};
    use driftwood_protocol::refuge::Refuge;
    use driftwood_protocol::{History, Lineage, Spec};
    use serde_json::json;

    use super::*;

    #[test]
    fn a_read_token_is_shown_no_effect_of_a_rescued_parent() {
        let effect =
            SentEffect { key: "canary".into(), method: "GET".into(), url: "canary".into() };
        let rescue = json!({ "effects": [effect], "chunks": 0, "inputs_left_out": 0, "unlisted_effects": 0 });
        let rescue = serde_json::from_value::<Rescue>(rescue).unwrap();
        let parent = Parent::new(&Spec::default(), Lineage::default(), Some(rescue.clone()));
        let failed_fork = Lineage { parent: Some(parent.clone().into()), ..Lineage::default() };
        let nested = Some(Parent::new(&Spec::default(), failed_fork, Some(rescue)).into());
        let lineage = Lineage { parent: nested, ..Lineage::default() };
        let refuge = Some(Refuge { lineage, old_code: None, age: 0 }.into());
        let latest = Lineage { parent: Some(parent.into()), ..Lineage::default() };
        let inspection = json!({
            "name": "p", "id": 1, "app": "a", "state": "running", "epoch": 1, "urls": {}, "module": "m",
            "started_at_ms": 0, "past": [], "history": History { fallback: Some(latest.clone()), latest, refuge },
        });
        for (role, is_shown) in [(TokenRole::Read, false), (TokenRole::Start, true)] {
            let mut inspection: Inspection = serde_json::from_value(inspection.clone()).unwrap();
            assert!(inspection.filter(&Grant { role, ..Grant::EVERYTHING }));
            assert_eq!(format!("{inspection:?}").contains("canary"), is_shown);
        }
    }

    #[tokio::test]
    async fn an_answer_that_has_no_filter_is_withheld() {
        let answer = answer_for(Grant::EVERYTHING, async { Json("canary").into_response() }).await;
        assert!(!answer.status().is_success());
    }
}
