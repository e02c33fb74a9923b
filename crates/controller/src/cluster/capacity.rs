//! How much room the executors have, and whether one can be spared.

use std::collections::{BTreeMap, BTreeSet};

use super::fleet::{Executor, FULL_PERCENT, Fleet};
use crate::view::RefusalKind::Conflict;
use crate::view::{Capacity, Refusal};

impl Fleet {
    pub fn capacity(&self) -> Capacity {
        self.capacity_of(|_| true)
    }

    /// One that adds nothing to the capacity is refused too while there is no headroom, since its programs
    /// need room elsewhere.
    pub fn check_can_spare(&self, name: &str) -> Result<(), Refusal> {
        let is_staying = |it: &Executor| it.eviction.is_none() && !it.is_retiring();
        let Capacity { headroom_bytes, largest_zone_bytes, .. } =
            self.capacity_of(|it| it.name != name);
        // As for the placer, memory of unknown size is never full.
        let is_unknown = |it: &Executor| is_staying(it) && it.vitals.memory.capacity_bytes == 0;
        if headroom_bytes >= 0
            || self.executors().values().any(is_unknown)
            || !self.executors().values().any(|it| it.name == name && is_staying(it))
        {
            return Ok(());
        }
        let mib = headroom_bytes.unsigned_abs().div_ceil(1 << 20);
        let zone = if largest_zone_bytes > 0 { " and a zone were lost" } else { "" };
        Err(Conflict
            .because(format!(
                "without `{name}`, the cluster would lack {mib} MiB of memory if its sleepers woke{zone}"
            ))
            .help("add an executor, or drain it with --force; see `driftwood capacity`"))
    }

    fn capacity_of(&self, counts: impl Fn(&Executor) -> bool) -> Capacity {
        let present = || self.executors().values().filter(|it| it.eviction.is_none());
        let usable = || present().filter(|it| !it.is_retiring() && !it.is_cordoned && counts(it));
        let mut zones = BTreeMap::<_, u64>::new();
        for it in usable() {
            *zones.entry(&it.site.zone).or_default() +=
                it.vitals.memory.capacity_bytes / 100 * FULL_PERCENT;
        }
        let usable_bytes = zones.values().sum::<u64>();
        let has_zones = BTreeSet::from_iter(present().map(|it| &it.site.zone)).len() > 1;
        let largest_zone_bytes = zones.into_values().max().filter(|_| has_zones).unwrap_or(0);
        // The programs of one that has just been evicted are about to need that memory elsewhere.
        let awake_bytes = self.executors().values().map(|it| it.vitals.memory.used_bytes).sum();
        let asleep_bytes = self.asleep_bytes();
        let left = i64::try_from(usable_bytes - largest_zone_bytes).unwrap_or(i64::MAX);
        Capacity {
            usable_bytes,
            largest_zone_bytes,
            awake_bytes,
            asleep_bytes,
            headroom_bytes: left.saturating_sub_unsigned(asleep_bytes.saturating_add(awake_bytes)),
            busy_executors: usable().filter(|it| !it.strain.has_cpu_to_spare()).count(),
            cost_micros: present().map(|it| it.cost_micros).sum(),
        }
    }

    /// A sleeper is taken to be like its app's programs that are awake, and no smaller than their checkpoints.
    fn asleep_bytes(&self) -> u64 {
        let of_apps = self.totals().filter(|(_, it)| it.placed > 0).map(|(app, totals)| {
            let shares = self.executors().values().filter_map(|it| it.usage.get(app));
            let awake = shares.map(|it| it.len() as u64).sum::<u64>();
            let each = self.usage_of_app(app).memory_bytes / awake.max(1);
            let each = each.max(totals.placed_bytes / totals.placed);
            each.saturating_mul(totals.placed.saturating_sub(awake))
        });
        of_apps.fold(0, u64::saturating_add)
    }
}
