//! Adds up what each program takes, for `driftwood top`.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::usage::{PERIOD, Share, Usage};

/// So that a report fits a message.
const PROGRAMS_MAX: usize = 20_000;

#[derive(Default)]
pub struct UsageMeter {
    since: Duration,
    /// Each program's CPU time since then, and its latest memory.
    programs: BTreeMap<ProgramId, (Duration, u64)>,
    had_any: bool,
}

impl UsageMeter {
    pub fn add(&mut self, program: ProgramId, cpu: Duration, memory_bytes: u64) {
        let (total, latest) = self.programs.entry(program).or_default();
        (*total, *latest) = (total.saturating_add(cpu), memory_bytes);
    }

    /// An executor whose programs all sleep says so once. `app_of` knows those that are still here.
    pub fn poll_report<'a>(
        &mut self,
        now: Duration,
        app_of: impl Fn(ProgramId) -> Option<&'a str>,
    ) -> Option<Usage> {
        let period = Some(now.saturating_sub(self.since)).filter(|it| *it >= PERIOD)?;
        self.since = now;
        let mut usage = Usage::new();
        let programs = std::mem::take(&mut self.programs).into_iter().take(PROGRAMS_MAX);
        for (id, (cpu, memory_bytes)) in programs {
            let Some(app) = app_of(id) else { continue };
            let cpu_millicores = (cpu.as_micros() / period.as_millis()).try_into().unwrap_or(0);
            usage.entry(app.into()).or_default().insert(id, Share { cpu_millicores, memory_bytes });
        }
        (std::mem::replace(&mut self.had_any, !usage.is_empty()) || self.had_any).then_some(usage)
    }
}
