//! What is kept of a run: its trace, its tally and its first violation.

use std::cell::RefCell;
use std::fmt::{self, Display};
use std::panic;
use std::sync::Once;

use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{current, now};
use crate::Report;

thread_local!(static REPORT: RefCell<Option<Report>> = const { RefCell::new(None) });

pub(super) fn open() {
    // Tokio and the executor both catch panics, and a node would seem merely to have stalled.
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if REPORT.with_borrow(Option::is_some) { violate(panic) } else { usual(panic) }
        }));
    });
    REPORT.set(Some(Report::default()));
}

pub(super) fn close() -> Report {
    REPORT.take().expect("a run is under way")
}

fn update<T>(change: impl FnOnce(&mut Report) -> T) -> T {
    REPORT.with_borrow_mut(|report| change(report.as_mut().expect("a run is under way")))
}

/// Ends the run with a broken promise.
pub fn violate(what: impl Display) {
    let text = format!("at {:.3?}: {what}", now());
    tracing::error!("{text}");
    update(|report| _ = report.violation.get_or_insert(text));
}

pub(super) fn is_violated() -> bool {
    update(|report| report.violation.is_some())
}

/// Counts something, so that a test can tell that the seeds get to it.
pub fn tally(what: &'static str) {
    tally_many(what, 1);
}

pub fn tally_many(what: &'static str, count: u64) {
    update(|report| *report.tally.entry(what).or_default() += count);
}

pub(super) fn trace(bytes: &[u8]) {
    let when = u64::from(now().subsec_micros());
    update(|report| report.trace = xxh3_64_with_seed(bytes, report.trace ^ when));
}

/// Stamps log lines with the virtual time, and with the machine that wrote them.
pub struct Timeline;

impl FormatTime for Timeline {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:9.4} {:12}", now().as_secs_f64(), current().host.to_string())
    }
}
