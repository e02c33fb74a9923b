//! Runs a failed program on from an earlier moment, with no anchors, to see whether it would fail again.
//!
//! Its waits take no time, so it can be watched until after the moment at which it failed before.

use std::time::Duration;

use driftwood_worker::{Activity, Command, Event, FailureKind};
use tokio::time::timeout;

use super::{Replica, RestoreError};

/// It must outlive the failure by this much. A failure after less waiting than this comes at once.
const MARGIN: Duration = Duration::from_secs(1);

/// How a program has fared, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    /// It was still on its way to the moment of the failure when time ran out.
    Undecided,
    FailsAtOnce,
    /// It served for a while first.
    FailsLater,
    /// It has computed for much longer than it took to fail before, and is still at it.
    NeverRests,
    Lives,
}

/// Rehearses a program that failed `time_left` after this moment, by its own clock.
/// That takes no more real time than `patience`.
pub(super) async fn rehearse(
    replica: &mut Replica,
    time_left: Duration,
    patience: Duration,
) -> Result<Verdict, RestoreError> {
    replica.send(Command::Rehearse(time_left + MARGIN));
    let (mut waited, mut cpu, mut first_cpu) = (Duration::ZERO, Duration::ZERO, None);
    let watch = async {
        loop {
            match replica.recv().await? {
                Event::Rehearsed => return Ok(Some(Verdict::Lives)),
                Event::Skipped(time) => waited += time,
                Event::Status(status) if status.activity == Activity::Busy => {
                    cpu = status.cpu.saturating_sub(*first_cpu.get_or_insert(status.cpu));
                    if cpu > 3 * (time_left + MARGIN) {
                        return Ok(Some(Verdict::NeverRests));
                    }
                }
                Event::Failed(why) => match why.kind {
                    FailureKind::Trap | FailureKind::NoRoom(_) => return Ok(None),
                    _ => return Err(RestoreError::new(&why, "in a rehearsal", false)),
                },
                _ => {}
            }
        }
    };
    let verdict = match timeout(patience, watch).await {
        Ok(verdict) => verdict?,
        Err(_) if cpu > (time_left + MARGIN) * 3 / 2 => Some(Verdict::NeverRests),
        Err(_) => Some(Verdict::Undecided),
    };
    Ok(verdict.unwrap_or(if waited < MARGIN { Verdict::FailsAtOnce } else { Verdict::FailsLater }))
}
