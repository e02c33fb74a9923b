//! Gives a program that is awake two standbys, and a sleeper one, in other racks. The first is in another zone.
//!
//! A standby is replaced by appointing one more, and dismissing the worst once none is still being seeded.
//! So no program gives up a copy for the promise of a better one, and a newcomer that fails is simply the worst.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::fleet::{Executor, Exposure, Fitness, Fleet, Program, Readiness, Standby};
use crate::cluster::placer::{Duty, Needs, Wish};

/// These bound one tick's work, to a few milliseconds. Executors pace the seeding themselves.
const URGENT_PER_TICK: usize = 1_024;
const ROUTINE_PER_TICK: usize = 32;
/// A standby that has not been ready for this long is replaced, if that can be done.
const PATIENCE: Duration = Duration::from_secs(60);
/// The same for one that lacks only its base. A busy fleet sends those slowly, and would be no quicker with another.
const PATIENCE_FOR_BASE: Duration = Duration::from_mins(30);

/// Whose standbys to look at next.
#[derive(Default)]
pub struct Standbys {
    requested: BTreeSet<ProgramId>,
    /// A slow round notices racks that have joined, standbys that stay behind, and long sleeps.
    cursor: ProgramId,
}

/// One step towards the standbys that a program should have.
pub enum Step {
    /// Appoint one more, since this one has failed or must leave.
    Replace(Wish, Boot),
    /// The same, if the placer's choice [is better](is_better) than this standby, which is sound.
    Improve(Wish, Boot),
    Dismiss {
        host: Boot,
        has_failed: bool,
    },
    /// Make the second the first.
    Swap,
}

impl Standbys {
    pub fn request(&mut self, id: ProgramId) {
        self.requested.insert(id);
    }

    /// Programs whose holders have yet to hear of a change.
    pub fn poll_requested(&mut self) -> Vec<ProgramId> {
        std::iter::from_fn(|| self.requested.pop_first()).take(URGENT_PER_TICK).collect()
    }

    /// The other programs to look at in this tick.
    pub fn poll_due(&mut self, fleet: &Fleet) -> Vec<ProgramId> {
        let mut due =
            Vec::from_iter(fleet.short_of_standbys().take(URGENT_PER_TICK).map(Program::id));
        for leaving in fleet.executors().values().filter(|it| is_leaving(it)) {
            due.extend(leaving.standing_by().iter().take(ROUTINE_PER_TICK));
        }
        let round = fleet.with_standbys().range((Excluded(self.cursor), Unbounded));
        let round = Vec::from_iter(round.take(ROUTINE_PER_TICK).copied());
        self.cursor = round.get(ROUTINE_PER_TICK - 1).copied().unwrap_or_default();
        [due, round].concat()
    }
}

/// A wish for one more, if the program lacks a standby.
pub fn missing(program: &Program) -> Option<Wish> {
    (program.standbys().len() < program.standbys_needed()).then(|| wish(program, None))
}

fn wish(program: &Program, replaced: Option<&Executor>) -> Wish {
    // One without a cache would be ready at once, and have the copies on disk deleted.
    let cache = replaced.is_some_and(|it| it.vitals.has_cache);
    let needs = Needs { cache, ..Needs::at_worst(Fitness::LacksMetadata) };
    Wish::new(program, Duty::StandBy { replaces: replaced.map(|it| it.boot) }, needs)
}

/// For a program that has been given what was [`missing`], as far as that could be done.
pub fn next_step(program: &Program, fleet: &Fleet, now: Duration) -> Option<Step> {
    let (wanted, count) = (program.standbys_wanted(now), program.standbys().len());
    let holders = Holders { program, fleet, now };
    let (host, worst) = holders.worst()?;
    let has_failed = holders.has_failed(worst);
    let is_unsound = has_failed || is_leaving(host);
    // A newcomer that turns out to be no better has failed too, or it would be tried again at once.
    let has_failed = has_failed || now < worst.since + PATIENCE;
    let dismiss = Step::Dismiss { host: host.boot, has_failed };
    match () {
        () if *wanted.end() == 0 => Some(dismiss),
        () if holders.is_second_better() => Some(Step::Swap),
        () if holders.is_any_awaited() => None,
        () if count > *wanted.end() || (count > *wanted.start() && is_unsound) => Some(dismiss),
        () if is_unsound => Some(Step::Replace(wish(program, Some(host)), host.boot)),
        () if count == *wanted.start() && holders.could_do_better(host) => {
            Some(Step::Improve(wish(program, Some(host)), host.boot))
        }
        () => None,
    }
}

/// Whether it is worth copying the program to `new`, in order to dismiss `old`.
pub fn is_better(program: &Program, [new, old]: [Boot; 2], fleet: &Fleet, now: Duration) -> bool {
    let Some((new, old)) = fleet.executor(new).zip(fleet.executor(old)) else { return false };
    let holders = Holders { program, fleet, now };
    let [with_new, with_old] = [new, old].map(|it| holders.exposure(old.boot, Some(it)));
    let has_room = new.holdings() < fleet.holdings_max() && !new.vitals.is_short_of_disk;
    let is_quicker = holders.are_all_slow() && !new.history.stays_slow() && with_new <= with_old;
    has_room && (with_old > with_new || holders.is_overburdened(old) || is_quicker)
}

pub fn is_leaving(executor: &Executor) -> bool {
    executor.is_retiring() || executor.is_cut_off
}

struct Holders<'a> {
    program: &'a Program,
    fleet: &'a Fleet,
    now: Duration,
}

impl<'a> Holders<'a> {
    fn standbys(&self) -> impl Iterator<Item = (&'a Executor, &'a Standby)> + Clone + use<'a> {
        self.fleet.standbys_of(self.program)
    }

    fn has_failed(&self, it: &Standby) -> bool {
        let can_catch_up = self.program.is_live() || self.program.record.outcome.is_some();
        match it.readiness {
            Readiness::Unable => true,
            Readiness::Seeding | Readiness::Behind => {
                let patience = if it.is_usable() { PATIENCE_FOR_BASE } else { PATIENCE };
                can_catch_up && self.now >= it.since + patience
            }
            Readiness::Unknown | Readiness::Ready => false,
        }
    }

    /// None is while the program waits for an owner, which may take for ever.
    fn is_any_awaited(&self) -> bool {
        self.program.standbys_needed() > 0
            && self
                .standbys()
                .any(|(host, it)| !(it.is_ready() || self.has_failed(it) || is_leaving(host)))
    }

    /// The limit moves as programs come and go, so an executor is relieved only once it is well over.
    fn is_overburdened(&self, executor: &Executor) -> bool {
        let most = self.fleet.holdings_max();
        executor.holdings() > most + 2 + most / 16
    }

    /// That of the holders, if one of them went and perhaps another came.
    fn exposure(&self, without: Boot, with: Option<&'a Executor>) -> Exposure {
        let staying = self.standbys().map(|(it, _)| it).filter(move |it| it.boot != without);
        let all = self.fleet.owner_of(self.program).into_iter().chain(staying).chain(with);
        Exposure::of(Vec::from_iter(all.map(|it| &it.site)).iter().copied())
    }

    /// The standby that would be missed least. Of equals that is the newest, as the others may have older copies.
    fn worst(&self) -> Option<(&'a Executor, &'a Standby)> {
        self.standbys().max_by_key(|(host, it)| {
            let left = std::cmp::Reverse(self.exposure(host.boot, None));
            // Where a standby stands is worth nothing until it has the program.
            let place = it.is_ready().then(|| (host.holdings() > self.fleet.holdings_max(), left));
            let is_slow = it.is_ready() && host.history.stays_slow();
            (is_leaving(host), it.readiness < Readiness::Behind, !it.is_ready(), place, is_slow)
        })
    }

    fn could_do_better(&self, worst: &'a Executor) -> bool {
        let count = self.standbys().count() + usize::from(self.program.record.owner().is_some());
        let least = self.fleet.extent().least_exposure(count);
        self.exposure(worst.boot, Some(worst)) > least
            || self.is_overburdened(worst)
            || self.are_all_slow()
    }

    /// A failover picks the quicker of two, so one slow standby is not worth a copy. Nor is a sleeper's.
    fn are_all_slow(&self) -> bool {
        self.standbys().count() > 1 && self.standbys().all(|(it, _)| it.history.stays_slow())
    }

    /// The first inherits, so it should be ready, outlive the owner's rack and zone, and not inherit too much.
    fn is_second_better(&self) -> bool {
        let mut standbys = self.standbys();
        let (Some(owner), Some(first), Some(second)) =
            (self.fleet.owner_of(self.program), standbys.next(), standbys.next())
        else {
            return false;
        };
        let flaws = |(host, it): (&Executor, &Standby), more| {
            let share = owner.share_of(host.boot) + more;
            (
                it.readiness_as_heir(self.now) < Readiness::Ready,
                is_leaving(host),
                host.history.stays_slow(),
                host.site == owner.site,
                host.site.zone == owner.site.zone,
                self.fleet.rack_share(owner, host.boot, true) + more
                    > self.fleet.rack_share_max(owner),
                share,
            )
        };
        second.1.is_ready()
            && first.1.readiness != Readiness::Unknown
            && flaws(second, 1) < flaws(first, 0)
    }
}
