//! Keeps each app within its quota.
//!
//! Memory counts as the most that each program may take, since a sleeper's wake cannot be refused. A program
//! and its memory count from when they are ordered until their end is saved.

use crate::cluster::Cluster;
use crate::cluster::goals::Goal;
use crate::view::{Quota, Refusal, RefusalKind};

impl Cluster {
    pub(in crate::cluster) fn set_quota(
        &mut self,
        app: String,
        quota: Quota,
    ) -> Result<Goal, Refusal> {
        self.settings.set_quota(app.clone(), quota, &mut self.unsaved)?;
        self.adopt_turn_quotas();
        Ok(Goal::QuotaInForce(app))
    }

    /// Whether the app may have so many more programs, and so much more memory for them.
    pub(in crate::cluster) fn check_quota(
        &self,
        app: &str,
        programs: u64,
        memory_bytes: u64,
    ) -> Result<(), Refusal> {
        let Some(quota) = self.settings.record().quotas.get(app) else { return Ok(()) };
        let totals = self.fleet.totals_of(app);
        let exceeded =
            |limit: Option<u64>, used: u64, more| limit.filter(|it| more > 0 && used + more > *it);
        let of_memory = exceeded(quota.memory_bytes, totals.memory_limit_bytes, memory_bytes);
        let quota = match (exceeded(quota.programs, totals.living, programs), of_memory) {
            (Some(count), _) => format!("{count} programs"),
            (None, Some(bytes)) => format!("{} of memory", bytesize::ByteSize(bytes)),
            (None, None) => return Ok(()),
        };
        Err(RefusalKind::Overloaded
            .because(format!("that would take `{app}` over its quota of {quota}"))
            .help("stop some of its programs, or have it raised with `driftwood quota set`"))
    }
}
