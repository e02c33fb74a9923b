//! The programs' names by state and app, so that neither `status` nor a page of `ps` looks at the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound::{Excluded, Unbounded};

use driftwood_protocol::Spec;
use driftwood_protocol::control::Outcome;

use super::{Activity, Executor, Fleet, Program, Purpose};
use crate::cluster::names::Names;
use crate::view::{Ending, ProgramState};

/// A program's state, as far as that follows from the program alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Known(ProgramState),
    /// Its owner has told this leader nothing of it. It is taken to be running while that one is healthy.
    Unreported,
    /// It shows as failed, and only keeps what a rewind has left behind.
    LeftBehind,
}

/// What a program adds to its app's sums.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Totals {
    pub stored_bytes: u64,
    /// One, until every leader would know that it has ended.
    pub living: u64,
    /// Its [`Program::memory_limit_bytes`], likewise.
    pub memory_limit_bytes: u64,
    /// One, unless it has ended or is a long sleeper.
    pub placed: u64,
    /// Its latest checkpoint, likewise.
    pub placed_bytes: u64,
}

/// None is all zeros.
#[derive(Default)]
pub struct TotalsByApp(BTreeMap<String, Totals>);

impl TotalsByApp {
    /// One of the app's programs had `before`, and now has `after`.
    pub fn replace(&mut self, app: &str, before: Totals, after: Totals) {
        if before != after {
            let old = self.0.remove(app).unwrap_or_default();
            let sum =
                |of: fn(Totals) -> u64| of(old).wrapping_add(of(after)).wrapping_sub(of(before));
            let new = Totals {
                stored_bytes: sum(|it| it.stored_bytes),
                living: sum(|it| it.living),
                memory_limit_bytes: sum(|it| it.memory_limit_bytes),
                placed: sum(|it| it.placed),
                placed_bytes: sum(|it| it.placed_bytes),
            };
            self.0.extend((new != Totals::default()).then(|| (app.to_owned(), new)));
        }
    }
}

/// No group is empty.
#[derive(Debug, Default, PartialEq)]
pub struct Catalog(BTreeMap<Standing, BTreeMap<String, BTreeSet<Box<str>>>>);

impl Program {
    pub fn totals(&self) -> Totals {
        let history = &self.record.history;
        let latest = &history.latest.checkpoint.layers;
        let older = history.fallback.iter().flat_map(|it| &it.checkpoint.layers);
        let layers = latest.iter().chain(older.filter(|it| !latest.contains(it)));
        let placed = u64::from(self.record.outcome.is_none() && self.record.long_sleep.is_none());
        let living = u64::from(self.records().any(|it| it.outcome.is_none()));
        Totals {
            living,
            placed,
            placed_bytes: latest.iter().fold(0, |sum, it| sum.saturating_add(it.bytes * placed)),
            stored_bytes: layers.fold(0, |sum, it| sum.saturating_add(it.bytes)),
            memory_limit_bytes: living * self.memory_limit_bytes(),
        }
    }

    /// The most that it may take, now or after the upgrade that has been ordered.
    pub fn memory_limit_bytes(&self) -> u64 {
        self.spec.memory_bytes.max(self.ordered_spec().map_or(0, |(it, _)| it.memory_bytes))
    }

    pub(super) fn standing(&self) -> Standing {
        let is_moving = self.releasing.is_some()
            || self.replica.as_ref().is_some_and(|it| matches!(it.purpose, Purpose::Move(_)));
        Standing::Known(match self.saved.as_ref().and_then(|saved| saved.outcome.as_ref()) {
            Some(Outcome::Exited(_) | Outcome::Stopped) => ProgramState::Exited,
            Some(Outcome::Failed(_)) if self.record.is_left_behind => return Standing::LeftBehind,
            Some(Outcome::Failed(_)) => ProgramState::Failed,
            Some(Outcome::Diverged(_)) => ProgramState::Diverged,
            None if self.record.outcome.is_some() => ProgramState::Running,
            None if self.record.long_sleep.is_some() || self.is_waking() => ProgramState::Sleeping,
            None if self.failover.is_some() || self.record.owner().is_none() => {
                ProgramState::Recovering
            }
            None if is_moving => ProgramState::Moving,
            None => match (self.activity, self.record.past.last().map(|last| last.ending)) {
                (Activity::Unknown, _) => return Standing::Unreported,
                (Activity::Running, _) => ProgramState::Running,
                // Until its checkpoint is saved, the next leader would have to wake it to move it.
                (Activity::Sleeping, _) if !self.is_checkpoint_saved() => ProgramState::Running,
                (Activity::Sleeping, _) => ProgramState::Sleeping,
                (Activity::NotLive, None) => ProgramState::Starting,
                (
                    Activity::NotLive,
                    Some(
                        Ending::Migrated
                        | Ending::Evacuated
                        | Ending::Rebalanced
                        | Ending::Shed
                        | Ending::Upgraded
                        | Ending::Rewound,
                    ),
                ) => ProgramState::Moving,
                (Activity::NotLive, Some(_)) => ProgramState::Recovering,
            },
        })
    }
}

impl Catalog {
    pub fn insert(&mut self, spec: &Spec, standing: Standing) {
        let apps = self.0.entry(standing).or_default();
        apps.entry(spec.app.clone()).or_default().insert(spec.name.as_str().into());
    }

    pub fn remove(&mut self, spec: &Spec, standing: Standing) {
        let apps = self.0.entry(standing).or_default();
        if apps
            .get_mut(&spec.app)
            .is_some_and(|names| names.remove(&*spec.name) && names.is_empty())
        {
            apps.remove(&spec.app);
        }
        if apps.is_empty() {
            self.0.remove(&standing);
        }
    }

    fn count(&self, standing: Standing) -> usize {
        self.0.get(&standing).into_iter().flat_map(BTreeMap::values).map(BTreeSet::len).sum()
    }

    /// Merges the groups that are wanted, in order.
    fn names<'a>(
        &'a self,
        is_wanted: impl Fn(Standing) -> bool,
        is_app_wanted: &dyn Fn(&str) -> bool,
        after: &str,
    ) -> Merged<'a> {
        let standings = self.0.iter().filter(|(standing, _)| is_wanted(**standing));
        let groups = standings.flat_map(|(_, apps)| apps).filter(|(name, _)| is_app_wanted(name));
        let mut groups = Vec::from_iter(
            groups.map(|(_, names)| names.range::<str, _>((Excluded(after), Unbounded))),
        );
        let heads = groups
            .iter_mut()
            .enumerate()
            .filter_map(|(index, it)| Some(Reverse((&**it.next()?, index))));
        Merged { heads: heads.collect(), groups }
    }
}

struct Merged<'a> {
    groups: Vec<std::collections::btree_set::Range<'a, Box<str>>>,
    /// Each group's next name.
    heads: BinaryHeap<Reverse<(&'a str, usize)>>,
}

impl<'a> Iterator for Merged<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let Reverse((name, group)) = self.heads.pop()?;
        self.heads.extend(self.groups[group].next().map(|next| Reverse((&**next, group))));
        Some(name)
    }
}

impl Fleet {
    pub fn state(&self, program: &Program) -> ProgramState {
        match program.standing() {
            Standing::Known(state) => state,
            Standing::LeftBehind => ProgramState::Failed,
            Standing::Unreported => {
                self.owner_of(program).map_or(ProgramState::Recovering, presumed_state)
            }
        }
    }

    /// How many programs are in each state that any is in. What a rewind has left stopped is no failure, and in none.
    pub fn states(&self) -> BTreeMap<ProgramState, usize> {
        let known = self.catalog.0.keys().filter_map(|&standing| match standing {
            Standing::Known(state) => Some((state, self.catalog.count(standing))),
            Standing::Unreported | Standing::LeftBehind => None,
        });
        let mut states = BTreeMap::from_iter(known);
        for owner in self.executors.values().filter(|it| !it.unreported().is_empty()) {
            *states.entry(presumed_state(owner)).or_default() += owner.unreported().len();
        }
        states
    }

    /// The same for one app. A program that a new leader has not heard of yet counts as running.
    pub fn states_of(&self, app: &str) -> BTreeMap<ProgramState, usize> {
        let mut states = BTreeMap::new();
        for (standing, apps) in &self.catalog.0 {
            let state = match *standing {
                Standing::Known(it) => it,
                Standing::Unreported => ProgramState::Running,
                Standing::LeftBehind => continue,
            };
            apps.get(app).inspect(|names| *states.entry(state).or_default() += names.len());
        }
        states
    }

    /// How many programs the app has, with those.
    pub fn count_of(&self, app: &str) -> usize {
        self.catalog.0.values().filter_map(|apps| apps.get(app)).map(BTreeSet::len).sum()
    }

    pub fn totals(&self) -> impl Iterator<Item = (&String, &Totals)> {
        self.totals.0.iter()
    }

    pub fn totals_of(&self, app: &str) -> Totals {
        self.totals.0.get(app).copied().unwrap_or_default()
    }

    /// Some of the `count` programs that are in `state`.
    pub fn some_in_state(&self, state: ProgramState, count: usize) -> Names<'_> {
        let owners = self.executors.values().filter(|it| presumed_state(it) == state);
        let presumed = owners.flat_map(|it| self.each(it.unreported())).map(|it| &*it.spec.name);
        Names::first_of(
            count,
            self.catalog.names(|it| it == Standing::Known(state), &|_| true, "").chain(presumed),
        )
    }

    /// In order, the names after `after` of the programs of these apps that may be in this state.
    pub fn names_after<'a>(
        &'a self,
        after: &str,
        is_app_wanted: &dyn Fn(&str) -> bool,
        state: Option<ProgramState>,
    ) -> impl Iterator<Item = &'a str> + use<'a> {
        let is_wanted = |standing| match standing {
            Standing::LeftBehind => matches!(state, None | Some(ProgramState::Failed)),
            Standing::Known(known) => state.is_none_or(|it| it == known),
            Standing::Unreported => {
                matches!(state, None | Some(ProgramState::Running | ProgramState::Recovering))
            }
        };
        self.catalog.names(is_wanted, is_app_wanted, after)
    }
}

fn presumed_state(owner: &Executor) -> ProgramState {
    if owner.is_healthy() { ProgramState::Running } else { ProgramState::Recovering }
}
