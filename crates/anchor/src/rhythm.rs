//! When a link sends the events that it has gathered.
//!
//! An executor saves most if all its anchors send at once, because one journal entry then serves them
//! all. It pings them all at once, so each counts periods from the latest ping, and no two clocks
//! need agree.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use driftwood_protocol::timeouts::EXECUTOR_GATHERS;
use driftwood_tasks::Alarm;
use tokio::time::Instant;

/// How long input may wait here, for a program whose manifest allows `max_delay`.
pub fn period_within(max_delay: Duration) -> Duration {
    max_delay.saturating_sub(EXECUTOR_GATHERS)
}

pub struct Rhythm {
    alarm: Alarm,
    /// The next tick, and the shortest period that has been asked for since the last.
    next: Option<(Instant, Duration)>,
}

impl Rhythm {
    pub fn new(alarm: Alarm) -> Self {
        Self { alarm, next: None }
    }

    /// Waits until a whole number of periods have passed since `origin`.
    pub fn poll_tick(
        &mut self,
        cx: &mut Context<'_>,
        origin: Instant,
        period: Duration,
    ) -> Poll<()> {
        let tick = match self.next {
            Some((tick, shortest)) if shortest <= period => tick,
            earlier => {
                let now = Instant::now();
                let into_period = now.duration_since(origin).as_nanos() % period.as_nanos();
                let tick = now + period - Duration::from_nanos_u128(into_period);
                self.next.insert((earlier.map_or(tick, |(at, _)| at.min(tick)), period)).0
            }
        };
        ready!(self.alarm.poll_until(cx, tick));
        self.next = None;
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Waker;

    use driftwood_tasks::Alarms;
    use tokio::time::sleep;

    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[tokio::test(start_paused = true)]
    async fn whoever_counts_from_the_same_ping_ticks_at_the_same_time() {
        let ping = Instant::now();
        for (begins_at, ticks_at) in [(1, 12), (23, 24), (29, 36), (36, 48)] {
            tokio::time::sleep_until(ping + ms(begins_at)).await;
            let mut rhythm = Rhythm::new(Alarms::default().alarm());
            poll_fn(|cx| rhythm.poll_tick(cx, ping, ms(12))).await;
            assert_eq!(ping.elapsed(), ms(ticks_at));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shorter_period_brings_the_tick_forward_and_never_puts_it_off() {
        for (long, short, asked_at, ticks_at) in [(100, 12, 5, 12), (13, 12, 12, 13)] {
            let (ping, mut rhythm) = (Instant::now(), Rhythm::new(Alarms::default().alarm()));
            let cx = &mut Context::from_waker(Waker::noop());
            assert!(rhythm.poll_tick(cx, ping, ms(long)).is_pending());
            sleep(ms(asked_at)).await;
            poll_fn(|cx| rhythm.poll_tick(cx, ping, ms(short))).await;
            assert_eq!(ping.elapsed(), ms(ticks_at));
        }
    }
}
