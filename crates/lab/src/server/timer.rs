//! A timer precise to microseconds. Tokio's ticks once a millisecond, which would add more delay
//! than a native harness does, and would bunch events in a way that flatters group commit.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub enum Timer {
    Precise(AsyncFd<OwnedFd>),
    /// Tokio's own, for runs in which only long stalls matter.
    Coarse,
}

impl Timer {
    pub fn coarse() -> io::Result<Self> {
        Ok(Self::Coarse)
    }

    pub fn precise() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: the descriptor is owned, and is never replaced or closed while registered.
        Ok(Self::Precise(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    pub async fn sleep_until(&mut self, due: Instant) -> io::Result<()> {
        let Self::Precise(timer) = self else {
            tokio::time::sleep_until(due.into()).await;
            return Ok(());
        };
        loop {
            let left = due.saturating_duration_since(Instant::now());
            if left.is_zero() {
                return Ok(());
            }
            let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            // Setting the timer also clears its last expiry, which saves reading it.
            timerfd_settime(timer.get_ref(), TimerfdTimerFlags::empty(), &once)?;
            timer.readable().await?.clear_ready();
        }
    }
}
