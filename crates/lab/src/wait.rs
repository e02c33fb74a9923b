//! Waiting for a condition, in a way that Ctrl-C cuts short so that clusters are torn down.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Long enough for anything that a healthy cluster does on a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// The longest that an interrupt, or a condition that has come true, goes unnoticed.
const POLL_MAX: Duration = Duration::from_millis(50);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Makes a request to terminate fail every wait, instead of ending the process on the spot.
pub fn catch_interrupts() -> Result<()> {
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, INTERRUPTED.clone())?;
    }
    Ok(())
}

/// Polls until `probe` returns true, for at most [`TIMEOUT`].
pub fn until(what: &str, mut probe: impl FnMut() -> Result<bool>) -> Result<()> {
    for_value(what, TIMEOUT, || Ok(probe()?.then_some(())))
}

/// Polls until `probe` has a value: eagerly at first, then less and less often.
pub fn for_value<T>(
    what: &str,
    limit: Duration,
    mut probe: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(value) = probe()? {
            return Ok(value);
        }
        ensure!(began.elapsed() < limit, "gave up after {limit:?} of waiting for {what}");
        let pause = (began.elapsed() / 16).clamp(Duration::from_millis(1), POLL_MAX);
        sleep_until(Instant::now() + pause)?;
    }
}

/// Fails if interrupted first.
pub fn sleep_until(deadline: Instant) -> Result<()> {
    while let Some(left) = deadline.checked_duration_since(Instant::now()) {
        ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
        std::thread::sleep(left.min(POLL_MAX));
    }
    Ok(())
}

/// Does `work` on every item, at most `width` at a time, and keeps the results in order.
pub fn for_all<T: Sync, R: Send>(
    items: &[T],
    width: usize,
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let share = |items: &[T]| items.iter().map(&work).collect::<Result<Vec<R>>>();
        let shares = items.chunks(items.len().div_ceil(width).max(1));
        let threads: Vec<_> = shares.map(|items| scope.spawn(move || share(items))).collect();
        let mut results = Vec::new();
        for thread in threads {
            results.extend(thread.join().expect("a worker panicked")?);
        }
        Ok(results)
    })
}
