//! What each token is shown. Every answer in JSON passes through here, after its handler has returned.
//!
//! A grant that is less than the cluster's own gets only the fields that are named here.

use std::collections::BTreeMap;

use axum::body::to_bytes;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use driftwood_protocol::control::{Assignment, Outcome, Vitals};
use driftwood_protocol::dry_run::Findings;
use driftwood_protocol::machine::Machine;
use driftwood_protocol::ticket::IssuedTicket;
use driftwood_protocol::{History, Position};
use driftwood_tls::Folder;
use http::header::CONTENT_TYPE;
use serde::Serialize;
use tokio::task::spawn_blocking;

use super::bodies::holding;
use crate::backup::{Catalog, Page};
use crate::view::{
    AppView, AuditEntry, Capacity, Event, Forked, Grant, Inspection, IssuedToken, KeyView,
    KeysView, NodeView, ProgramView, Quota, RefusalKind, Replaying, RevisionView, Rewound,
    RolloutView, SecretView, StatusView, Straggler, StreamView, Token, TokenRole, TracedTurn,
    TurnList, TurnView,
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

/// Makes an answer that takes long on another thread. `held` is dropped when that has been sent, or given up.
pub async fn off_thread<T: Filter + Serialize>(
    held: impl Send + 'static,
    make: impl FnOnce() -> T + Send + 'static,
) -> Response {
    let grant = GRANT.get();
    let make = move || (GRANT.sync_scope(grant, || Filtered(make()).into_response()), held);
    let (response, held) = spawn_blocking(make).await.expect("making an answer has panicked");
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("it is in memory");
    Response::from_parts(head, holding(body, held))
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

/// Names the fields that pass as they are, and after a `;` those that the code below it looks at.
///
/// A type that gains a field stops compiling here, until somebody has decided who may see that.
macro_rules! pass {
    ($value:expr => $name:ident { $($passed:ident),* $(; $($checked:ident),*)? }) => {
        let $name { $($passed: _,)* $($($checked,)*)? } = $value;
    };
}

/// A URL is a credential, and a failure is told with the program's own words.
impl Filter for ProgramView {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => ProgramView {
            name, id, revision, labels, state, stopping, ending, held, held_in_original, paused, left_behind, left_by,
            executor,
            epoch, url_generation, usage; app, urls, outcome
        });
        if grant.role == TokenRole::Read {
            urls.clear();
            if let Some(Outcome::Failed(why) | Outcome::Diverged(why)) = outcome {
                "a `read` token is not told why".clone_into(why);
            }
        }
        grant.covers(app)
    }
}

impl Filter for Inspection {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Inspection {
            module, started_at_ms, standby, standbys, ready_standbys, usable_standbys,
            recovery, slow_replay, past;
            program, history
        });
        history.filter(grant) && program.filter(grant)
    }
}

/// It is one program's, whose app the caller checks.
impl Filter for History {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => History { latest, fallback, refuge, turn_began_after });
        if grant.role == TokenRole::Read {
            let parents = self.kept_mut().filter_map(|it| it.parent.as_mut());
            for rescue in parents.flat_map(|it| it.rescues_mut()) {
                rescue.forget_lists();
                rescue.carried = None;
            }
        }
        true
    }
}

impl Filter for Forked {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Forked { effects, unlisted_effects, inputs_left_out, turns, before_upgrade; program });
        grant.role >= TokenRole::Start && program.filter(grant)
    }
}

impl Filter for Rewound {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Rewound { turns, effects, unlisted_effects, files, unlisted_files, alarms_in_doubt, children, fork, before_upgrade; program });
        grant.role >= TokenRole::Start && program.filter(grant)
    }
}

/// What follows a colon may be a program's own words.
impl Filter for Event {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Event { serial, at_ms, subject; text, failover });
        if grant.role == TokenRole::Read && failover.is_none() {
            text.truncate(text.find(':').unwrap_or(text.len()));
        }
        !grant.is_limited()
    }
}

impl Filter for StatusView {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => StatusView {
            leader, term, format, executors_up, anchors_up, programs, failing_deletions, problems,
            problem_details, store_nodes, waiting_turns, longest_wait_ms
        });
        if grant.is_limited() {
            *self = std::mem::take(self).without_names();
        }
        true
    }
}

/// Teams share the nodes. Each is told how full one is, and not with whose programs or at what price.
impl Filter for NodeView {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => NodeView {
            name, role, state, formats, rack, zone, is_cordoned, boot, api_url, programs, standby_for,
            connections; machine, vitals
        });
        pass!(machine => Machine { labels, is_ephemeral; cost_micros });
        if grant.is_limited() {
            *cost_micros = 0;
            *vitals = vitals.as_ref().map(totals);
        }
        true
    }
}

/// Vitals are written for the leader, which may know anything. All that is not named here is left blank.
fn totals(vitals: &Vitals) -> Vitals {
    Vitals {
        memory: vitals.memory,
        memory_bytes: vitals.memory_bytes,
        programs: vitals.programs,
        pressure: vitals.pressure,
        events: vitals.events,
        durable: vitals.durable,
        commit_us: vitals.commit_us,
        ..Vitals::default()
    }
}

impl Filter for AppView {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => AppView { module, revision, programs, revisions, rollout, usage; name });
        grant.covers(name)
    }
}

impl Filter for SecretView {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => SecretView { name, program; binding });
        binding.apps.retain(|app| grant.covers(app));
        !grant.is_limited() || !binding.apps.is_empty()
    }
}

impl Filter for BTreeMap<String, Quota> {
    fn filter(&mut self, grant: &Grant) -> bool {
        self.retain(|app, quota| {
            pass!(quota => Quota { programs, memory_bytes, turns });
            grant.covers(app)
        });
        true
    }
}

// The next five name no app. The leader has checked the one that was asked about.

impl Filter for RevisionView {
    fn filter(&mut self, _: &Grant) -> bool {
        pass!(self => RevisionView { revision, module, deployed_at_ms, changes, current, way_back });
        true
    }
}

impl Filter for RolloutView {
    fn filter(&mut self, _: &Grant) -> bool {
        pass!(self => RolloutView {
            revision, kind, is_settled, stopped, up_to_date, under_way, waiting, not_tried, failures,
            rewound, turns_left_behind
        });
        true
    }
}

/// A reason may be the program's own words.
impl Filter for Straggler {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Straggler { id, name, hitch; why });
        if grant.role == TokenRole::Read {
            why.clear();
        }
        true
    }
}

impl Filter for IssuedTicket {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => IssuedTicket { name, ticket, expires_at_ms, url, urls });
        grant.role >= TokenRole::Start
    }
}

impl Filter for StreamView {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => StreamView { kind, anchor, to, key, held, request, received_bytes, sent_bytes });
        grant.role >= TokenRole::Start
    }
}

impl Filter for Option<TurnView> {
    fn filter(&mut self, grant: &Grant) -> bool {
        if let Some(last) = self {
            pass!(last => TurnView { turn, cause, at_ms, under_way, ms });
        }
        grant.role >= TokenRole::Start
    }
}

impl Filter for TurnList {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => TurnList { missing, more; turns });
        turns.filter(grant) && grant.role >= TokenRole::Start
    }
}

/// All of it is a conversation.
impl Filter for TracedTurn {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => TracedTurn {
            turn, at, cause, ms, revision, missing_before, incomplete, left_behind, said, calls
        });
        grant.role >= TokenRole::Start
    }
}

/// Its reasons may quote a program's output.
impl Filter for Findings {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Findings { verdict, reasons, survey, section });
        grant.role >= TokenRole::Deploy
    }
}

impl Filter for Replaying {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Replaying { percent, reading });
        grant.role >= TokenRole::Start
    }
}

impl Filter for Capacity {
    fn filter(&mut self, grant: &Grant) -> bool {
        pass!(self => Capacity {
            usable_bytes, largest_zone_bytes, awake_bytes, asleep_bytes, headroom_bytes,
            usable_millicores, largest_zone_millicores, demand_millicores, headroom_millicores,
            load, busy_executors, cost_micros
        });
        !grant.is_limited()
    }
}

/// A joining machine's own certificate files, which are of no use in part.
impl Filter for Folder {
    fn filter(&mut self, grant: &Grant) -> bool {
        !grant.is_limited() && matches!(grant.role, TokenRole::Join | TokenRole::Admin)
    }
}

macro_rules! whole_for_the_clusters_grant {
    ($($name:ty),*) => {$(
        impl Filter for $name {
            fn filter(&mut self, grant: &Grant) -> bool {
                grant == &Grant::EVERYTHING
            }
        }
    )*};
}

whole_for_the_clusters_grant!(AuditEntry, IssuedToken, KeyView, KeysView, Token);
// For replays and backups.
whole_for_the_clusters_grant!(Assignment, Catalog, Page, Position, crate::backup::RestoreStage);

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
            "started_at_ms": 0, "past": [], "history": History { fallback: Some(latest.clone()), latest, refuge, ..History::default() },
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
