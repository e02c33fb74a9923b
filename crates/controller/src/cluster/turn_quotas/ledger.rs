//! Who has the places of one app's quota of turns, and who should.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::turn_quota::AppUse;

/// By this long after a program has gone live, its new executor has reported its turn.
const REPORTED_WITHIN: Duration = Duration::from_millis(500);
/// A program that cannot be restored must not keep its app's place for ever.
const IN_TRANSIT_MAX: Duration = Duration::from_secs(60);

pub struct Ledger {
    limit: u32,
    holders: BTreeMap<Boot, Holder>,
    transits: Vec<Transit>,
    /// Whether anything has happened since the last review.
    is_due: bool,
}

#[derive(Default)]
struct Holder {
    /// Nothing until it has reported on its present connection.
    used: Option<AppUse>,
    /// The order that it has yet to confirm, by its number, and the places in that.
    ordered: Option<(u64, u32)>,
    /// The number of the last order that gave it a place.
    granted_in: u64,
}

/// Places that may be with programs which are between executors, and which no report counts.
struct Transit {
    places: u32,
    programs: Vec<Incarnation>,
    until: Duration,
}

impl Holder {
    /// The most turns that it may have under way before it hears more.
    fn held(&self) -> Option<u32> {
        self.used.as_ref().map(|it| it.under_way.max(self.most_places()))
    }

    fn most_places(&self) -> u32 {
        self.places().max(self.ordered.map_or(0, |(_, places)| places))
    }

    fn places(&self) -> u32 {
        self.used.as_ref().map_or(0, |it| it.places)
    }

    fn demand(&self) -> u64 {
        self.used.as_ref().map_or(0, |it| u64::from(it.under_way) + u64::from(it.waiting))
    }

    fn is_waiting(&self) -> bool {
        self.used.as_ref().is_some_and(|it| it.waiting > 0)
    }

    /// Turns may also wait for cores, with places to spare.
    fn is_short(&self) -> bool {
        self.is_waiting() && self.demand() > u64::from(self.places())
    }
}

impl Ledger {
    pub fn new(limit: u32, executors: impl Iterator<Item = Boot>) -> Self {
        let holders = executors.map(|boot| (boot, Holder::default())).collect();
        Self { limit, holders, transits: Vec::new(), is_due: true }
    }

    pub fn set_limit(&mut self, limit: u32) {
        self.is_due |= std::mem::replace(&mut self.limit, limit) != limit;
    }

    /// It is being asked for a whole report, and orders to it may have been lost.
    pub fn handle_question(&mut self, boot: Boot) {
        let holder = self.holders.entry(boot).or_default();
        (holder.used, holder.ordered) = (None, None);
    }

    /// `followed` is the number of the last order that the report takes into account.
    pub fn handle_use(&mut self, boot: Boot, followed: u64, mut used: AppUse, now: Duration) {
        let Some(holder) = self.holders.get_mut(&boot) else { return };
        let departed = std::mem::take(&mut used.departed);
        holder.ordered.take_if(|(number, _)| *number <= followed);
        (holder.used, self.is_due) = (Some(used), true);
        departed.into_iter().for_each(|it| self.withhold(1, vec![it], now));
    }

    /// Any of its `programs` may be in a turn, which goes on at its heir.
    pub fn handle_eviction(&mut self, boot: Boot, programs: Vec<Incarnation>, now: Duration) {
        let Some(holder) = self.holders.remove(&boot) else { return };
        let count = u32::try_from(programs.len()).unwrap_or(u32::MAX);
        self.withhold(holder.held().unwrap_or(self.limit).min(count), programs, now);
        self.is_due = true;
    }

    fn withhold(&mut self, places: u32, programs: Vec<Incarnation>, now: Duration) {
        if places > 0 {
            self.transits.push(Transit { places, programs, until: now + IN_TRANSIT_MAX });
        }
    }

    pub fn handle_tick(&mut self, has_arrived: impl Fn(Incarnation) -> bool, now: Duration) {
        for transit in &mut self.transits {
            while transit.programs.pop_if(|it| has_arrived(*it)).is_some() {}
            if transit.programs.is_empty() {
                transit.until = transit.until.min(now + REPORTED_WITHIN);
            }
        }
        let before = self.transits.len();
        self.transits.retain(|it| now < it.until);
        self.is_due |= self.transits.len() < before;
    }

    /// The executors that may still let more turns begin than the limit allows.
    pub fn unconfirmed(&self) -> impl Iterator<Item = Boot> {
        let is_over = self.is_over();
        let holders = self.holders.iter();
        let unconfirmed =
            holders.filter(move |(_, it)| it.used.is_none() || is_over && it.most_places() > 0);
        unconfirmed.map(|(boot, _)| *boot)
    }

    fn is_over(&self) -> bool {
        let places = self.holders.values().map(|it| u64::from(it.most_places()));
        places.sum::<u64>() > u64::from(self.limit)
    }

    /// The executors whose places change, and by how many. The caller sends those as order `number`.
    pub fn review(&mut self, number: u64, may_grant: bool) -> Vec<(Boot, i64)> {
        // It stays due until it may grant.
        if !std::mem::replace(&mut self.is_due, !may_grant) {
            return Vec::new();
        }
        let withheld = self.transits.iter().fold(0, |sum: u32, it| sum.saturating_add(it.places));
        let shared = self.limit.saturating_sub(withheld);
        let held: Option<u64> = self.holders.values().map(|it| it.held().map(u64::from)).sum();
        let held = held.map(|it| u32::try_from(it).unwrap_or(u32::MAX));
        // Nothing is given out while an executor has not reported, or more than the quota is held.
        let mut free = held.filter(|_| may_grant).and_then(|held| shared.checked_sub(held));
        // Idle places stay where they are until another executor needs them.
        let is_wanted = free == Some(0) && self.holders.values().any(Holder::is_short);
        let may_take = is_wanted || self.is_over() || held.is_some_and(|it| it > shared);

        let mut changes = Vec::new();
        for (boot, target) in self.targets(shared) {
            let Some(holder) = self.holders.get_mut(&boot) else { continue };
            let Some(held) = holder.held().filter(|_| holder.ordered.is_none()) else { continue };
            let places = match &mut free {
                Some(free) if target > holder.places() => {
                    // A turn that is under way without a place has been counted already.
                    let places = target.min(held + *free);
                    *free -= places.saturating_sub(held);
                    places
                }
                _ if may_take => target.min(holder.places()),
                _ => continue,
            };
            let change = i64::from(places) - i64::from(holder.places());
            if change != 0 {
                holder.ordered = Some((number, places));
                holder.granted_in = if change > 0 { number } else { holder.granted_in };
                changes.push((boot, change));
            }
        }
        changes
    }

    /// Shares `places` by demand, and evenly what nobody needs. Those with the best claim come first, and get
    /// what cannot be divided. So fewer places than executors go round among those that have turns waiting.
    fn targets(&self, places: u32) -> Vec<(Boot, u32)> {
        let mut holders = Vec::from_iter(&self.holders);
        holders.sort_by_key(|(_, it)| match it.is_waiting() {
            true => (0, it.granted_in, Reverse(0)),
            false => (1 + u8::from(it.demand() == 0), 0, Reverse(it.places())),
        });
        let (places, count) = (u128::from(places), holders.len().max(1) as u128);
        let demand = holders.iter().map(|(_, it)| u128::from(it.demand())).sum::<u128>();
        let floor = |it: &Holder| match places.checked_sub(demand) {
            Some(spare) => u128::from(it.demand()) + spare / count,
            None => u128::from(it.demand()) * places / demand,
        };
        let left = places - holders.iter().map(|(_, it)| floor(it)).sum::<u128>();
        let targets = (0..).zip(holders).map(|(rank, (boot, it))| {
            (*boot, u32::try_from(floor(it) + u128::from(rank < left)).unwrap_or(u32::MAX))
        });
        targets.collect()
    }
}
