//! A time limit that does not count the time for which this process stood still.

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout};

/// The most that a pause of this process can take from a limit.
const TICK: Duration = Duration::from_secs(1);

/// Runs `work` until `time_left` is used up, and takes its time from that.
///
/// When a paused process resumes, its timers fire before it has polled its sockets. A plain timeout
/// would then give up on a peer that answered long ago.
pub async fn within<T>(time_left: &mut Duration, work: impl Future<Output = T>) -> io::Result<T> {
    let mut work = pin!(work);
    loop {
        let (tick, began_at) = (TICK.min(*time_left), Instant::now());
        let outcome = timeout(tick, &mut work).await;
        *time_left -= began_at.elapsed().min(tick);
        if outcome.is_ok() || time_left.is_zero() {
            return Ok(outcome?);
        }
    }
}
