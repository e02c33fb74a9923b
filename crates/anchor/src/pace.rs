//! The anchor's runtime, which can rest between two looks at its sockets.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

/// The runtime on which an anchor is cheapest. It is correct on any.
///
/// Its one thread waits on its sockets at most once per `pace`, and otherwise sleeps, so that
/// nothing can wake it. Events gather meanwhile, and then share one poll and one write per link. An
/// event that follows a lull finds the thread waiting on the sockets, and is not held up at all.
///
/// A pace of 250 µs saves a tenth of the anchor's CPU. It is zero by default, because that adds half a
/// millisecond to every event. Set it where anchors are short of cores. See `journal/where-the-delay-goes.md`.
pub fn paced_runtime(pace: Duration) -> io::Result<Runtime> {
    thread_local!(static LAST_PARKED: Cell<Option<Instant>> = const { Cell::new(None) });
    let rest = move || {
        if let Some(rest) = LAST_PARKED.get().and_then(|last| pace.checked_sub(last.elapsed())) {
            std::thread::sleep(rest);
        }
        LAST_PARKED.set(Some(Instant::now()));
    };
    Builder::new_current_thread().enable_all().on_thread_park(rest).build()
}
