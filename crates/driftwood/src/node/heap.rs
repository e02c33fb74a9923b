//! Makes glibc give freed memory back, which it would otherwise keep for good.

use std::time::Duration;

const TRIM_EVERY: Duration = Duration::from_secs(10);

/// Runs `work`, which makes large and short-lived copies.
pub fn releasing_memory<T>(work: impl FnOnce() -> T) -> T {
    limit_slack();
    let result = work();
    trim();
    result
}

/// For a process whose memory follows the number of programs, down as well as up.
pub async fn keep_trimmed() {
    limit_slack();
    loop {
        tokio::time::sleep(TRIM_EVERY).await;
        _ = tokio::task::spawn_blocking(trim).await;
    }
}

fn limit_slack() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it has no preconditions. Any fixed threshold keeps glibc from raising its own, and
    // with it the slack that each thread's heap may keep.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
    }
}

fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it has no preconditions, and takes the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
