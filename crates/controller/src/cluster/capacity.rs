//! How much room the executors have, and whether one can be spared.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::pressure::Load;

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
        let without = self.capacity_of(|it| it.name != name);
        let staying = || self.executors().values().filter(|it| is_staying(it));
        // As for the placer, an executor of unknown size is never full.
        let is_known = |size: fn(&Executor) -> u64| staying().all(|it| size(it) > 0);
        let loses_zone = without.largest_zone_bytes > 0;
        let lack = if without.headroom_bytes < 0 && is_known(usable_bytes) {
            let mib = without.headroom_bytes.unsigned_abs().div_ceil(1 << 20);
            let zone = if loses_zone { " and a zone were lost" } else { "" };
            format!("{mib} MiB of memory if its sleepers woke{zone}")
        } else if without.headroom_millicores < 0 && is_known(usable_millicores) {
            let cores = without.headroom_millicores.unsigned_abs().div_ceil(10) as f64 / 100.0;
            format!("{cores:.2} cores{}", if loses_zone { " if a zone were lost" } else { "" })
        } else {
            return Ok(());
        };
        if !staying().any(|it| it.name == name) {
            return Ok(());
        }
        Err(Conflict
            .because(format!("without `{name}`, the cluster would lack {lack}"))
            .help("add an executor, or drain it with --force; see `driftwood capacity`"))
    }

    /// The whole demand for cores, over the supply of the executors that take new programs.
    pub fn load(&self) -> Load {
        self.load_of(is_usable)
    }

    /// The programs of any other executor are about to need their cores elsewhere.
    fn load_of(&self, supplies: impl Fn(&Executor) -> bool) -> Load {
        let of = |it: &Executor| match it.vitals.pressure.load {
            load if supplies(it) => load,
            load => Load { supply_millicores: 0, ..load },
        };
        self.executors().values().map(of).sum()
    }

    fn capacity_of(&self, counts: impl Fn(&Executor) -> bool) -> Capacity {
        let present = || self.executors().values().filter(|it| it.eviction.is_none());
        let supplies = |it: &Executor| is_usable(it) && counts(it);
        let usable = || present().filter(|it| supplies(it));
        let has_zones = BTreeSet::from_iter(present().map(|it| &it.site.zone)).len() > 1;
        // All of it, the largest zone's part, and what is left without that and what is needed.
        let supply = |size: fn(&Executor) -> u64, needed: u64| {
            let mut zones = BTreeMap::<_, u64>::new();
            usable().for_each(|it| *zones.entry(&it.site.zone).or_default() += size(it));
            let all = zones.values().sum::<u64>();
            let zone = zones.into_values().max().filter(|_| has_zones).unwrap_or(0);
            (
                all,
                zone,
                i64::try_from(all - zone).unwrap_or(i64::MAX).saturating_sub_unsigned(needed),
            )
        };
        // The programs of one that has just been evicted are about to need that memory elsewhere.
        let awake_bytes = self.executors().values().map(|it| it.vitals.memory.used_bytes).sum();
        let (asleep_bytes, load) = (self.asleep_bytes(), self.load_of(supplies));
        let (usable_bytes, largest_zone_bytes, headroom_bytes) =
            supply(usable_bytes, asleep_bytes.saturating_add(awake_bytes));
        let (usable_millicores, largest_zone_millicores, headroom_millicores) =
            supply(usable_millicores, load.demand_millicores);
        Capacity {
            usable_bytes,
            largest_zone_bytes,
            awake_bytes,
            asleep_bytes,
            headroom_bytes,
            usable_millicores,
            largest_zone_millicores,
            demand_millicores: load.demand_millicores,
            headroom_millicores,
            load: load.ratio(),
            busy_executors: usable().filter(|it| !it.history.has_cpu_to_spare()).count(),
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

fn is_staying(it: &Executor) -> bool {
    it.eviction.is_none() && !it.is_retiring()
}

fn is_usable(it: &Executor) -> bool {
    is_staying(it) && !it.is_cordoned
}

fn usable_bytes(it: &Executor) -> u64 {
    it.vitals.memory.capacity_bytes / 100 * FULL_PERCENT
}

fn usable_millicores(it: &Executor) -> u64 {
    it.vitals.pressure.allowed_millicores
}
