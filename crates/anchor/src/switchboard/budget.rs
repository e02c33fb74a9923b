//! Shares out the memory for requests that have not been sent yet.
//!
//! Nothing can be taken back once it is held, so each holder has to leave room for those that come
//! later, as with the dynamic thresholds of a network switch's buffer. An app may take three quarters
//! of what other apps have left, and a program half of what its app's other programs have left of
//! that. Enough holders could still leave next to nothing, so a small amount is never refused.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;

/// The default for [`Options::request_bytes`](crate::Options::request_bytes).
pub const REQUEST_BYTES_DEFAULT: usize = 2 << 30;
pub const PROGRAM_BYTES_MAX: usize = 256 << 20;
/// A prompt of some 250,000 tokens.
const GUARANTEED_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct Budget {
    limit_bytes: usize,
    held_bytes: usize,
    /// Both have only those that hold something.
    apps: BTreeMap<String, usize>,
    programs: BTreeMap<ProgramId, Holder>,
}

#[derive(Debug)]
struct Holder {
    app: String,
    bytes: usize,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, held_bytes: 0, apps: BTreeMap::new(), programs: BTreeMap::new() }
    }

    /// Lets `program` hold `bytes` more, unless that would be more than its share.
    pub fn take(&mut self, program: ProgramId, app: &str, bytes: usize) -> bool {
        let holder = self.programs.get(&program);
        let (app, of_program) = holder.map_or((app, 0), |it| (&it.app, it.bytes));
        let of_app = self.apps.get(app).copied().unwrap_or(0);
        let app_share = self.limit_bytes.saturating_sub(self.held_bytes - of_app) / 4 * 3;
        let share = app_share.saturating_sub(of_app - of_program) / 2;
        if of_program + bytes > share.clamp(GUARANTEED_BYTES, PROGRAM_BYTES_MAX) {
            return false;
        }
        let app = app.to_owned();
        self.hold(program, &app, bytes);
        true
    }

    /// Counts `bytes` more for `program`, whatever its share is.
    pub fn hold(&mut self, program: ProgramId, app: &str, bytes: usize) {
        let holder = self.programs.entry(program);
        let holder = holder.or_insert_with(|| Holder { app: app.to_owned(), bytes: 0 });
        holder.bytes += bytes;
        self.held_bytes += bytes;
        *self.apps.entry(holder.app.clone()).or_default() += bytes;
    }

    /// `bytes` must have been [taken](Self::take).
    pub fn give_back(&mut self, program: ProgramId, bytes: usize) {
        let Some(holder) = self.programs.get_mut(&program) else { return };
        let of_app = self.apps.get_mut(&holder.app).expect("an app holds what its programs do");
        self.held_bytes -= bytes;
        holder.bytes -= bytes;
        *of_app -= bytes;
        if *of_app == 0 {
            self.apps.remove(&holder.app);
        }
        if holder.bytes == 0 {
            self.programs.remove(&program);
        }
    }
}

impl Default for Budget {
    fn default() -> Self {
        Self::new(REQUEST_BYTES_DEFAULT)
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
        assert!(budget.held_bytes == 0 && budget.apps.is_empty() && budget.programs.is_empty());
    }
}
