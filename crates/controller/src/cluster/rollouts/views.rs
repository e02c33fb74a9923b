//! What the API shows of revisions and rollouts. Only a list of stragglers names programs, and that comes in pages.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;

use super::due::Aim;
use super::rolls::RollId;
use crate::cluster::Cluster;
use crate::cluster::fleet::{Cohort, Health};
use crate::view::RefusalKind::NotFound;
use crate::view::{Hitch, PAGE_MAX, Refusal, RevisionCount, RolloutView, Straggler};

/// A reason may have a whole stack trace.
const WHY_CHARS_MAX: usize = 2_000;

impl Cluster {
    /// Newest first.
    pub(in crate::cluster) fn revision_counts(&self, app: &str) -> Vec<RevisionCount> {
        let mut counts = BTreeMap::new();
        for cohort in self.fleet.cohorts(app).filter(|it| !it.has_only_exited()) {
            let revisions = self.apps.revisions(app).ok();
            let revision = revisions.and_then(|it| Some(it.with_code_of(&cohort.spec)?.number));
            let count =
                counts.entry(revision).or_insert(RevisionCount { revision, ..Default::default() });
            let failed = cohort.those(Health::Failed).len();
            (count.programs, count.failed) =
                (count.programs + cohort.living() + failed, count.failed + failed);
        }
        counts.into_values().rev().collect()
    }

    /// How far the app's last rollout has got.
    pub fn rollout(&self, app: &str) -> Result<RolloutView, Refusal> {
        let aim = self.known_aim(app)?;
        let rollout = aim.rollout;
        let roll = self.rolls.get(RollId { app, serial: rollout.serial });
        let with_revision = self.up_to_date(app, aim).map(Cohort::living).sum::<usize>();
        let has_revision = |id| self.fleet.program(id).is_some_and(|it| aim.is_met_by(&it.spec));
        let unfinished = roll.map_or(0, |it| it.unfinished_with_revision(has_revision));
        Ok(RolloutView {
            revision: rollout.revision,
            kind: rollout.kind,
            is_settled: roll.is_some_and(|it| it.is_settled(rollout.stopped.is_some())),
            stopped: rollout.stopped,
            up_to_date: with_revision.saturating_sub(unfinished),
            under_way: roll.map_or(0, |it| it.under_way()),
            waiting: roll.map_or(0, |it| it.waiting.len()),
            not_tried: roll.map_or(0, |it| it.not_tried()),
            failures: rollout.failures,
            rewound: rollout.rewound,
            turns_left_behind: rollout.turns_left_behind,
        })
    }

    /// The first of them from this id on. An empty list is the last.
    pub fn stragglers(&self, app: &str, first: ProgramId) -> Result<Vec<Straggler>, Refusal> {
        let (aim, mut found) = (self.known_aim(app)?, BTreeMap::new());
        let exists = |id: &ProgramId| self.fleet.contains(*id);
        if let Some(roll) = self.rolls.get(RollId { app, serial: aim.rollout.serial }) {
            let noted = roll.noted.range(first..).filter(|it| exists(it.0)).take(PAGE_MAX);
            found.extend(noted.map(|(id, (hitch, why))| (*id, (*hitch, &**why))));
            let waiting = roll.waiting.reasons_from(first).filter(|it| exists(&it.0));
            found.extend(waiting.take(PAGE_MAX).map(|(id, why)| (id, (Hitch::Waiting, why))));
        }
        for cohort in self.up_to_date(app, aim) {
            let paused = cohort.those(Health::Paused).range(first..).take(PAGE_MAX);
            found.extend(paused.map(|id| (*id, (Hitch::Paused, ""))));
        }
        let page = found.into_iter().take(PAGE_MAX).filter_map(|(id, (hitch, why))| {
            let name = self.fleet.program(id)?.spec.name.clone();
            Some(Straggler { id, name, hitch, why: format!("{why:.WHY_CHARS_MAX$}") })
        });
        Ok(page.collect())
    }

    fn up_to_date(&self, app: &str, aim: Aim) -> impl Iterator<Item = &Cohort> {
        self.fleet.cohorts(app).filter(move |it| aim.is_met_by(&it.spec))
    }

    fn known_aim(&self, app: &str) -> Result<Aim<'_>, Refusal> {
        Aim::all(self.apps.revisions(app)?).next().ok_or_else(|| {
            NotFound.because(format!("the programs of `{app}` are not being given a revision"))
        })
    }
}
