//! Whether a revision's programs fail more often than an app's others.

use super::due::Aim;
use super::probation::FAILURES_MAX;
use crate::cluster::fleet::Fleet;
use crate::view::Failures;

/// Chance alone makes a sound revision look this many standard deviations worse about one time in thirty.
const DEVIATIONS_MIN: f64 = 2.0;
/// A rollout to all begins with the programs that are awake, and those fail more often than sleepers on any code.
/// So it goes on while fewer than one in so many of its programs have failed.
const TOLERATED_ONE_IN: u64 = 50;

/// The failures since a rollout began, and how many programs each side has had.
#[derive(Clone, Copy)]
pub struct Comparison {
    failures: Failures,
    new: u64,
    rest: u64,
}

impl Comparison {
    pub fn of(aim: Aim, app: &str, fleet: &Fleet) -> Self {
        let failures = aim.rollout.failures;
        let mut comparison = Self { failures, new: failures.new, rest: failures.rest };
        for cohort in fleet.cohorts(app) {
            let Self { new, rest, .. } = &mut comparison;
            *(if aim.is_met_by(&cohort.spec) { new } else { rest }) += cohort.living() as u64;
        }
        comparison
    }

    /// Equal code fails more often on one side or the other nearly every time. So if the old code has failed too,
    /// the difference must be more than chance would make.
    pub fn is_worse(self) -> bool {
        let Self { failures, new, rest } = self;
        if failures.new == 0 || failures.rest == 0 {
            return failures.new > 0;
        }
        let (new, rest) = (new as f64, rest as f64);
        let pooled = (failures.new as f64 + failures.rest as f64) / (new + rest);
        let deviation = (pooled * (1.0 - pooled) * (1.0 / new + 1.0 / rest)).sqrt();
        failures.new as f64 / new - failures.rest as f64 / rest > DEVIATIONS_MIN * deviation
    }

    pub fn calls_for_stop(self, is_canary: bool) -> bool {
        self.failures.new >= FAILURES_MAX as u64
            && (is_canary || self.failures.new.saturating_mul(TOLERATED_ONE_IN) >= self.new)
            && self.is_worse()
    }

    pub fn describe(self) -> String {
        let Self { failures, new, rest } = self;
        format!("{} failures in {new} programs, against {} in {rest}", failures.new, failures.rest)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// How many of 1,000 canaries of 50 programs in 1,000 are found worse, with these chances of failure.
    fn refused(of_new: f64, of_rest: f64) -> usize {
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw =
            |count, chance| (0..count).filter(|_| rng.random_bool(chance)).count() as u64;
        let canaries = (0..1_000).map(|_| Comparison {
            failures: Failures { new: draw(50, of_new), rest: draw(950, of_rest) },
            new: 50,
            rest: 950,
        });
        canaries.filter(|it| it.is_worse()).count()
    }

    #[test]
    fn code_that_kills_one_in_ten_is_worse_and_code_that_fails_as_the_old_does_is_not() {
        assert!(refused(0.1, 0.0) > 990 && refused(0.1, 0.002) > 980);
        assert_eq!(refused(0.0, 0.1), 0);
        for chance in [0.01, 0.02, 0.1, 0.3] {
            assert!(refused(chance, chance) < 80, "{chance}: {}", refused(chance, chance));
        }
    }
}
