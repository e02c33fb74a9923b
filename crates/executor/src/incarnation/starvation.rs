//! Whether a guest that has work to do gets hardly any CPU time for it.

use std::time::Duration;

/// Far longer than the gaps between a busy worker's statuses.
const WINDOW: Duration = Duration::from_secs(2);
/// It is starved with less than one part in this many of a core.
const SHARE_ONE_IN: u32 = 10;

/// Follows one stretch in which the guest never waits for anything else.
#[derive(Default)]
pub struct Starvation {
    /// The uptime and the worker's CPU time when the present window began.
    window: Option<(Duration, Duration)>,
    is_starved: bool,
}

impl Starvation {
    /// The guest is still computing, and has had so much CPU time.
    pub fn handle_busy(&mut self, now: Duration, cpu: Duration) {
        let (began_at, cpu_then) = *self.window.get_or_insert((now, cpu));
        if now >= began_at + WINDOW {
            self.is_starved = cpu.saturating_sub(cpu_then) < (now - began_at) / SHARE_ONE_IN;
            self.window = Some((now, cpu));
        }
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }
}
