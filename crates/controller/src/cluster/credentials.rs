//! Has every executor carry the [secrets and logins](driftwood_protocol::credentials) to its anchors.

use std::collections::BTreeMap;

use driftwood_protocol::control::Order;
use driftwood_protocol::credentials::{Credentials, CredentialsVersion, EncryptedCredentials};

use super::{Cluster, Output, SessionId};
use crate::view::Refusal;
use crate::view::RefusalKind::Pending;

/// A new leader owes them to every executor, and a failover's orders must not wait behind all those.
const TOLD_PER_TICK: usize = 16;

#[derive(Default)]
pub struct Carriers {
    changes: u64,
    /// The executors that have been sent the present version, and whether each has passed it on.
    told: BTreeMap<SessionId, bool>,
}

impl Cluster {
    pub(super) fn credentials_version(&self) -> CredentialsVersion {
        CredentialsVersion { term: self.leader.term, changes: self.carriers.changes }
    }

    pub(super) fn credentials_changed(&mut self) {
        self.carriers = Carriers { changes: self.carriers.changes + 1, told: BTreeMap::new() };
        self.send_anchor_settings();
        self.tell_carriers();
    }

    pub(super) fn tell_carriers(&mut self) {
        let version = self.credentials_version();
        let sessions = self.fleet.executors().values().filter_map(|it| it.presence.session);
        let told = &mut self.carriers.told;
        let untold =
            Vec::from_iter(sessions.filter(|it| !told.contains_key(it)).take(TOLD_PER_TICK));
        if untold.is_empty() {
            return;
        }
        told.retain(|session, _| self.membership.admitted_boot(*session).is_some());
        told.extend(untold.iter().map(|session| (*session, false)));
        let secrets = self.secrets.record();
        let credentials = Credentials { secrets: secrets.values.clone(), logins: self.logins() };
        let order =
            Order::Credentials(EncryptedCredentials::new(&secrets.url_key, version, &credentials));
        self.outputs
            .extend(untold.into_iter().map(|session| Output::Order(session, order.clone())));
    }

    pub(super) fn handle_credentials_passed(
        &mut self,
        session: SessionId,
        version: CredentialsVersion,
    ) {
        if self.credentials_version() == version {
            self.carriers.told.insert(session, true);
            self.progressed = true;
        }
    }

    pub(super) fn check_credentials_passed(&self) -> Result<(), Refusal> {
        let has_passed = |session| self.carriers.told.get(&session) == Some(&true);
        let mut responsive =
            self.fleet.executors().values().filter(|it| it.presence.is_responsive());
        match responsive.find(|it| !it.presence.session.is_some_and(has_passed)) {
            Some(slow) => Err(Pending.because(format!("{} has not told the anchors", slow.name))),
            None => Ok(()),
        }
    }
}
