//! How the leader shares an app's quota of turns among executors.
//!
//! A quota of N is N *places*. An executor lets a turn begin only while it has more places than turns, so the
//! leader is on no turn's path, and the places stay where they are while there is no leader. The leader hands a
//! place on only once its last holder has said that it is free.
//!
//! ```text
//!   leader ── TurnShares(7: one less) ─ ──▶ A        A has two places, and two turns under way
//!          ◀─ TurnUse(7: 1 place, 1 turn) ─ A        one has finished
//!          ── TurnShares(8: one more) ─ ──▶ B
//! ```

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Term;
use crate::control::Incarnation;

/// Numbers a leader's orders, so that it can tell which of them a report takes into account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareSerial {
    /// That leader's.
    pub term: Term,
    /// It rises within the term.
    pub count: u64,
}

/// A change to one executor's places.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnShares {
    /// Echoed by the reports that follow.
    pub serial: ShareSerial,
    /// All apps that have a quota of turns, on a new connection and when they change. The executor has no
    /// places for one that is new to it, and reports on all.
    pub limited: Option<BTreeSet<String>>,
    /// How many places it gains or loses, for some of those. A total would undo a departure that crossed it.
    pub changes: BTreeMap<String, i64>,
}

/// An executor's use of its places.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnUse {
    /// Of the last order that it has followed.
    pub serial: ShareSerial,
    /// Those whose use has changed, or that an order has named.
    pub apps: BTreeMap<String, AppUse>,
}

/// One app's part of that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppUse {
    /// How many turns may be under way here.
    pub places: u32,
    /// How many are. Those that came with their programs, or that nothing may hold back, need no place.
    pub under_way: u32,
    /// How many wait to begin.
    pub waiting: u32,
    /// The programs that have left in the middle of a turn since the last report. Each took its place along.
    pub departed: Vec<Incarnation>,
}

/// The executor's end.
#[derive(Default)]
pub struct TurnPlaces {
    serial: ShareSerial,
    apps: BTreeMap<String, AppUse>,
    /// Those that the next report names, whether or not their counts have changed.
    due: BTreeSet<String>,
}

impl TurnPlaces {
    /// Returns the apps that it is about, with their limits. The next report confirms them.
    pub fn handle_shares(
        &mut self,
        TurnShares { serial, limited, changes }: TurnShares,
    ) -> BTreeMap<String, Option<u32>> {
        self.serial = serial;
        let mut named = BTreeSet::from_iter(changes.keys().cloned());
        if let Some(limited) = limited {
            named.extend(self.apps.keys().chain(&limited).cloned());
            self.apps.retain(|app, _| limited.contains(app));
            limited.iter().for_each(|app| _ = self.apps.entry(app.clone()).or_default());
            self.due = limited;
        }
        for (app, change) in changes {
            if let Some(AppUse { places, .. }) = self.apps.get_mut(&app) {
                let changed = i64::from(*places).saturating_add(change).max(0);
                *places = u32::try_from(changed).unwrap_or(u32::MAX);
                self.due.insert(app);
            }
        }
        named.into_iter().map(|app| (app.clone(), self.limit(&app))).collect()
    }

    /// A program has left in the middle of a turn, which goes on elsewhere. Returns its app's new limit.
    pub fn handle_departure(&mut self, app: &str, incarnation: Incarnation) -> Option<u32> {
        let it = self.apps.get_mut(app)?;
        it.places = it.places.saturating_sub(1);
        it.departed.push(incarnation);
        self.due.insert(app.to_owned());
        Some(it.places)
    }

    /// How many turns the app may have under way here, if it has a quota.
    pub fn limit(&self, app: &str) -> Option<u32> {
        self.apps.get(app).map(|it| it.places)
    }

    /// `counts` gives an app's turns that are under way, and those that wait.
    pub fn poll_report(&mut self, counts: impl Fn(&str) -> (u32, u32)) -> Option<TurnUse> {
        let mut apps = BTreeMap::new();
        for (app, it) in &mut self.apps {
            let counted = counts(app);
            if self.due.remove(app) || counted != (it.under_way, it.waiting) {
                (it.under_way, it.waiting) = counted;
                let departed = std::mem::take(&mut it.departed);
                apps.insert(app.clone(), AppUse { departed, ..it.clone() });
            }
        }
        (!apps.is_empty()).then_some(TurnUse { serial: self.serial, apps })
    }
}
