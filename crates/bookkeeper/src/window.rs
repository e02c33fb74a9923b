//! How many of a client's requests that can wait may be with the metadata nodes at once.
//!
//! The rest wait here, where no time limit runs and nothing is repeated. So a fleet that asks for more than
//! the servers can do gets what they can do, and their queues stay short. The rule is TCP's, with a late
//! answer for a lost packet.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Well above what a slow disk takes, and well below the silence after which a session is given up.
const LATE_AFTER: Duration = Duration::from_millis(300);
/// Half of that, since windows of one place double when they grow, in a whole fleet together.
const PROMPT_WITHIN: Duration = Duration::from_millis(150);
const PLACES_AT_FIRST: usize = 4;
const PLACES_MAX: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct Window {
    queue: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    one_ended: Notify,
}

/// The right to have one request under way.
pub(crate) struct Turn<'a> {
    window: &'a Window,
    began_at: Instant,
}

impl Window {
    pub async fn admit(&self) -> Turn<'_> {
        let _first = self.queue.lock().await;
        while !self.state.lock().admit() {
            self.one_ended.notified().await;
        }
        Turn { window: self, began_at: Instant::now() }
    }

    /// Whether a turn that others waited for has ended since `then`.
    pub fn has_held_back_since(&self, then: Instant) -> bool {
        self.state.lock().held_back_at > Some(then)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let has_queue = self.window.queue.try_lock().is_err();
        self.window.state.lock().handle_end(self.began_at, has_queue, Instant::now());
        self.window.one_ended.notify_one();
    }
}

#[derive(Debug)]
struct State {
    places: usize,
    under_way: usize,
    /// How many have been prompt while others waited, since the window last changed.
    prompt: usize,
    shrunk_at: Option<Instant>,
    held_back_at: Option<Instant>,
}

impl Default for State {
    fn default() -> Self {
        let (under_way, prompt, shrunk_at, held_back_at) = Default::default();
        Self { places: PLACES_AT_FIRST, under_way, prompt, shrunk_at, held_back_at }
    }
}

impl State {
    fn admit(&mut self) -> bool {
        let has_room = self.under_way < self.places;
        self.under_way += usize::from(has_room);
        has_room
    }

    fn handle_end(&mut self, began_at: Instant, has_queue: bool, now: Instant) {
        self.under_way -= 1;
        if now - began_at > LATE_AFTER {
            // Those that began before it last shrank tell of the same delay.
            if self.shrunk_at <= Some(began_at) {
                (self.places, self.prompt, self.shrunk_at) =
                    (self.places.div_ceil(2), 0, Some(now));
            }
        } else if has_queue && now - began_at <= PROMPT_WITHIN {
            self.prompt += 1;
            if self.prompt >= self.places {
                (self.places, self.prompt) = (PLACES_MAX.min(self.places + 1), 0);
            }
        }
        if has_queue {
            self.held_back_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Has each of so many clients ask one server for so much at once. Returns how long all that took, and
    /// the longest that a request spent at the server, of those that began after the first `settling`.
    async fn crowd(clients: usize, each: usize, settling: Duration) -> (Duration, Duration) {
        let (server, began, longest) =
            (tokio::sync::Mutex::new(()), Instant::now(), Mutex::new(Duration::ZERO));
        let request = async |window: &Window| {
            let turn = window.admit().await;
            let serving = server.lock().await;
            sleep(Duration::from_millis(1)).await;
            drop(serving);
            sleep(Duration::from_millis(20)).await;
            if turn.began_at - began >= settling {
                let mut longest = longest.lock();
                *longest = turn.began_at.elapsed().max(*longest);
            }
        };
        let windows = Vec::from_iter((0..clients).map(|_| Window::default()));
        join_all(windows.iter().flat_map(|window| (0..each).map(|_| request(window)))).await;
        (began.elapsed(), longest.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn a_fleet_keeps_a_server_busy_without_a_long_queue() {
        let (took, longest) = crowd(300, 40, Duration::from_secs(3)).await;
        assert!(took < Duration::from_millis(12_500), "{took:?}");
        assert!(longest < 2 * LATE_AFTER, "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_client_gets_all_of_an_idle_server() {
        let (took, _) = crowd(1, 5_000, Duration::ZERO).await;
        assert!(took < Duration::from_millis(5_500), "{took:?}");
    }
}
