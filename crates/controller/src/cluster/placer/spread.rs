//! Which executor is best as a program's next standby.
//!
//! Executors form a ring, in the order of their boots. The search begins after the owner, and ends once it
//! has met a dozen against which nothing speaks. So it takes as long in a large fleet as in a small one, an
//! owner's programs share a few standbys, and every executor is among those few for as many owners.

use std::ops::Bound::{Excluded, Unbounded};

use driftwood_protocol::Boot;

use super::Case;
use crate::cluster::fleet::{Executor, Exposure, HEIRS_PER_EXECUTOR, Program, Site};

/// What speaks against an executor. Fields are compared in order, and less is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    lacks_cache: bool,
    has_failed: bool,
    is_short_of_disk: bool,
    has_twice_its_share: bool,
    /// Whether one zone would have every holder, and whether one rack would.
    confinement: (bool, bool),
    /// A third rack is not worth a long wait for the copy. The standby can move there afterwards.
    is_swamped: bool,
    exposure: Exposure,
    is_cordoned: bool,
    stays_slow: bool,
    /// One standby outlasts the owner's zone. Another would double the bytes that cross zones, which clouds charge for.
    is_second_abroad: bool,
    /// Owners of one rack that are near each other in the ring would otherwise overrun the same few heirs.
    has_its_share_of_the_rack: bool,
}

impl<'a> Case<'a> {
    pub(super) fn best_standby(
        &self,
        program: &Program,
        replaced: Option<Boot>,
    ) -> Option<&'a Executor> {
        let staying = self.fleet.standbys_of(program).map(|(it, _)| it);
        let staying = self.owner.into_iter().chain(staying.filter(|it| Some(it.boot) != replaced));
        let sites = Vec::from_iter(staying.map(|it| &it.site));
        let is_first = sites.len() == 1;
        let extent = self.fleet.extent();
        let least = extent.least_exposure(sites.len() + 1);
        let is_abroad = |site: &Site| self.owner.is_some_and(|it| it.site.zone != site.zone);
        let has_one_abroad = sites.iter().any(|it| is_abroad(it));
        let none = Drawbacks {
            confinement: least.confinement(),
            exposure: least,
            is_second_abroad: has_one_abroad && !extent.has_room_in_each_zone(),
            ..Drawbacks::default()
        };
        let (holdings_max, unready_max) = (self.fleet.holdings_max(), self.fleet.unready_max());
        let minds_queues = !is_first && replaced.is_none();
        let bequeather = self.owner.filter(|_| is_first);
        let rack_share_max = self.owner.map_or(0, |it| self.fleet.rack_share_max(it));
        // A second inherits less often. The same cap would scatter each owner's programs over many more heirs.
        let rack_share_max = rack_share_max + if is_first { 0 } else { HEIRS_PER_EXECUTOR };

        // The executor that it has just left has all of it already.
        let former = program.saved.as_ref().and_then(|it| self.fleet.executor(it.owner()?));
        let able = former.into_iter().chain(self.ring()).filter(|it| self.obstacle(it).is_none());
        let scored = able.scan(0, |flawless, it| {
            let lacks_copy = former.is_none_or(|former| former.boot != it.boot);
            let exposure = Exposure::of(sites.iter().copied().chain([&it.site]));
            let drawbacks = (*flawless < HEIRS_PER_EXECUTOR).then(|| Drawbacks {
                lacks_cache: !it.vitals.has_cache,
                is_cordoned: it.is_cordoned,
                stays_slow: it.history.stays_slow(),
                is_second_abroad: has_one_abroad && is_abroad(&it.site),
                has_failed: program.has_failed_as_standby(it.boot, self.now),
                is_short_of_disk: it.vitals.is_short_of_disk,
                has_twice_its_share: it.holdings() >= holdings_max,
                confinement: exposure.confinement(),
                is_swamped: minds_queues && lacks_copy && it.unready().len() >= unready_max,
                exposure,
                // Seconds have only the owner's zone to spread over, so hardly any would be under the cap.
                has_its_share_of_the_rack: lacks_copy
                    && (!has_one_abroad || is_abroad(&it.site))
                    && self.owner.is_some_and(|of| {
                        self.fleet.rack_share(of, it.boot, is_first) >= rack_share_max
                    }),
            })?;
            *flawless += usize::from(drawbacks <= none);
            let share = bequeather.map(|owner| owner.share_of(it.boot));
            Some(((drawbacks, lacks_copy, share, it.standing_by().len()), it))
        });
        scored.min_by_key(|(score, _)| *score).map(|(_, it)| it)
    }

    fn ring(&self) -> impl Iterator<Item = &'a Executor> + use<'a> {
        let (all, start) = (self.fleet.executors(), self.owner.map_or(Boot(0), |it| it.boot));
        all.range((Excluded(start), Unbounded)).chain(all.range(..=start)).map(|(_, it)| it)
    }
}
