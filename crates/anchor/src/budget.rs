//! Shares out something that all programs need, such as memory or ports.
//!
//! Nothing can be taken back once it is held, so each holder has to leave room for those that come
//! later, as with the dynamic thresholds of a network switch's buffer. An app may take three quarters
//! of what other apps have left, and a program half of what its app's other programs have left of
//! that. Enough holders could still leave next to nothing, so a small amount may be guaranteed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use driftwood_protocol::ProgramId;
use driftwood_protocol::share::share_of;

/// The default for [`Options::request_bytes`](crate::Options::request_bytes).
pub const REQUEST_BYTES_DEFAULT: usize = 2 << 30;
pub const PROGRAM_BYTES_MAX: usize = 256 << 20;
/// A prompt of some 250,000 tokens.
const GUARANTEED_BYTES: usize = 1 << 20;

/// The default for [`Options::descriptors`](crate::Options::descriptors).
pub const DESCRIPTORS_DEFAULT: usize = 1 << 20;
const IDLE_CONNECTIONS_MAX: usize = 8192;

/// How many idle connections to users may be kept, and how many to servers.
pub fn idle_connections_max(descriptors: usize) -> usize {
    (descriptors / 16).clamp(1, IDLE_CONNECTIONS_MAX)
}

#[derive(Clone, Debug)]
pub struct Budget {
    limit: usize,
    /// The least and the most that a program's share can be.
    shares: RangeInclusive<usize>,
    held: usize,
    /// Both have only those that hold something.
    apps: BTreeMap<String, usize>,
    programs: BTreeMap<ProgramId, Holder>,
}

#[derive(Clone, Debug)]
struct Holder {
    app: String,
    held: usize,
}

impl Budget {
    pub fn new(limit: usize, shares: RangeInclusive<usize>) -> Self {
        Self { limit, shares, held: 0, apps: BTreeMap::new(), programs: BTreeMap::new() }
    }

    pub fn of_memory(limit_bytes: usize) -> Self {
        Self::new(limit_bytes, GUARANTEED_BYTES..=PROGRAM_BYTES_MAX)
    }

    /// Leaves some for both kinds of idle connection, and as many for links, lookups and users who have
    /// yet to make a request. None is guaranteed, since one app may have any number of programs.
    pub fn of_descriptors(limit: usize) -> Self {
        Self::new(limit.saturating_sub(3 * idle_connections_max(limit)), 0..=usize::MAX)
    }

    /// For dialling once users have taken all of a share of those.
    pub fn of_spare_descriptors(limit: usize) -> Self {
        Self::new(idle_connections_max(limit), 0..=usize::MAX)
    }

    /// What is left of `program`'s share.
    pub fn room(&self, program: ProgramId, app: &str) -> usize {
        let holder = self.programs.get(&program);
        let (app, of_program) = holder.map_or((app, 0), |it| (&it.app, it.held));
        let of_app = self.apps.get(app).copied().unwrap_or(0);
        let app_share = share_of(self.limit, self.held - of_app);
        let share = app_share.saturating_sub(of_app - of_program) / 2;
        share.clamp(*self.shares.start(), *self.shares.end()).saturating_sub(of_program)
    }

    /// Whether more is held than one program could, so that it is the whole that limits each share.
    pub fn is_mostly_held(&self) -> bool {
        self.held > self.limit / 2
    }

    /// Lets `program` hold `amount` more, unless that would be more than its share.
    pub fn take(&mut self, program: ProgramId, app: &str, amount: usize) -> bool {
        let fits = amount <= self.room(program, app);
        if fits {
            self.hold(program, app, amount);
        }
        fits
    }

    /// Counts `amount` more for `program`, whatever its share is.
    pub fn hold(&mut self, program: ProgramId, app: &str, amount: usize) {
        let holder = self.programs.entry(program);
        let holder = holder.or_insert_with(|| Holder { app: app.to_owned(), held: 0 });
        holder.held += amount;
        self.held += amount;
        *self.apps.entry(holder.app.clone()).or_default() += amount;
    }

    /// `amount` must have been [taken](Self::take).
    pub fn give_back(&mut self, program: ProgramId, amount: usize) {
        let Some(holder) = self.programs.get_mut(&program) else { return };
        let of_app = self.apps.get_mut(&holder.app).expect("an app holds what its programs do");
        self.held -= amount;
        holder.held -= amount;
        *of_app -= amount;
        if *of_app == 0 {
            self.apps.remove(&holder.app);
        }
        if holder.held == 0 {
            self.programs.remove(&program);
        }
    }

    /// Counts what `program` holds towards `app` from now on. Returns how much of that is beyond its share.
    pub fn set_app(&mut self, program: ProgramId, app: &str) -> usize {
        let holder = self.programs.get(&program).filter(|holder| holder.app != app);
        let Some(held) = holder.map(|holder| holder.held) else { return 0 };
        self.give_back(program, held);
        let room = self.room(program, app);
        self.hold(program, app, held);
        held.saturating_sub(room)
    }

    pub fn is_unused(&self) -> bool {
        self.held == 0
    }
}

impl Default for Budget {
    fn default() -> Self {
        Self::of_memory(REQUEST_BYTES_DEFAULT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Returns how many MiB the program got.
    fn take_all(budget: &mut Budget, program: u64, app: &str) -> usize {
        (0..).take_while(|_| budget.take(ProgramId(program), app, MIB)).count()
    }

    #[test]
    fn greedy_programs_leave_room_for_their_siblings_and_much_more_for_other_apps() {
        let mut budget = Budget::default();
        (0..6).for_each(|program| _ = take_all(&mut budget, program, "greedy"));
        assert!(take_all(&mut budget, 6, "greedy") >= 32);
        (7..50).for_each(|program| _ = take_all(&mut budget, program, "greedy"));
        assert!(take_all(&mut budget, 50, "other") >= 128);
    }

    #[test]
    fn a_small_request_fits_however_many_apps_are_greedy_and_all_comes_back() {
        let mut budget = Budget::default();
        let taken: Vec<_> = (0..200).map(|n| take_all(&mut budget, n, &n.to_string())).collect();
        assert_eq!(taken.last(), Some(&1));
        assert!(taken.iter().sum::<usize>() <= REQUEST_BYTES_DEFAULT / MIB + taken.len());
        (0..).zip(taken).for_each(|(n, mib)| budget.give_back(ProgramId(n), mib * MIB));
        assert!(budget.is_unused() && budget.apps.is_empty() && budget.programs.is_empty());
    }
}
