//! A report as tables, for a terminal.

use std::fmt::{self, Display, Formatter};

use super::{Cost, Costs, FaultReport, Finding, Percentiles, Report, StallWindow, Timing};
use crate::failovers::{Failover, Recovery};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { workload, target, programs, timing, checked, .. } = self;
        let Timing { duration_s, events, events_per_s, worst_stall_ms, .. } = timing;
        writeln!(f, "{workload}: {programs} harnesses, {target}, {duration_s:.0} s")?;
        writeln!(f, "delivered {events} events, {events_per_s:.0} a second")?;
        writeln!(f, "worst stall {worst_stall_ms:.0} ms")?;
        self.write_delays(f)?;
        self.write_stalls(f)?;
        self.write_failovers(f)?;
        self.write_usage(f)?;
        if let Some(bytes) = self.journal_bytes_per_event {
            writeln!(f, "\njournal bytes per event, in each copy: {bytes:.0}")?;
        }
        writeln!(
            f,
            "\nchecked {} events, {} turns ({} failed), {} acks, {} pongs, \
             {} tool attempts ({} dropped), {} reconnects",
            checked.events,
            checked.turns,
            checked.failed_turns,
            checked.acks,
            checked.pongs,
            checked.tool_attempts,
            checked.tool_drops,
            checked.reconnects
        )?;
        if checked.prompts > 0 {
            writeln!(f, "{} prompts had their whole conversations", checked.prompts)?;
        }
        if let Some(percent) = self.unbroken_share.map(|share| share * 100.0) {
            let (unbroken, resumed) = (checked.unbroken_turns, checked.resumed_answers);
            writeln!(
                f,
                "{unbroken} turns finished unbroken ({percent:.3}%), with {resumed} answers resumed"
            )?;
        }
        for finding in &self.violations {
            writeln!(f, "{finding}")?;
        }
        for revocation in &self.revoked_replays {
            writeln!(f, "no fault explains why {revocation}")?;
        }
        if checked.refusals > 0 {
            let verdict =
                if self.unexpected_refusals > 0 { ", WHICH NO OVERLOAD EXCUSES" } else { "" };
            writeln!(f, "{} first connections got a 503{verdict}", checked.refusals)?;
        }
        if let Some(why) = &self.unfinished {
            writeln!(f, "the run did not finish: {why}")?;
        }
        f.write_str(if self.passed { "PASSED: no promise broken" } else { "FAILED" })
    }
}

impl Report {
    fn write_delays(&self, f: &mut Formatter) -> fmt::Result {
        let Timing { delay, delay_outside_faults: calm, lab_lateness, .. } = &self.timing;
        let mut rows = vec![
            ("event", delay.event),
            ("first token", delay.first_token),
            ("first token after sleep", delay.wake),
            ("acks and other waits", delay.other),
            ("every wait", delay.all),
        ];
        if !self.faults.is_empty() {
            rows.push(("event, outside faults", calm.event));
            rows.push(("first token, outside faults", calm.first_token));
        }
        rows.extend(self.timing.delay_settled.as_ref().map(|it| ("every wait, settled", it.all)));
        rows.push(("(the lab's own lateness)", *lab_lateness));
        writeln!(f, "\n{:28}      p50      p99    p99.9      max     count", "added delay, ms")?;
        for (name, Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms }) in rows {
            if count > 0 {
                write!(f, "{name:28}{p50_ms:9.2}{p99_ms:9.2}{p999_ms:9.2}")?;
                writeln!(f, "{max_ms:9.1}{count:10}")?;
            }
        }
        writeln!(f, "{:37}{:9.2}", "the worst 10 s before settling", self.timing.unsettled_p99_ms)
    }

    fn write_stalls(&self, f: &mut Formatter) -> fmt::Result {
        if !self.faults.is_empty() {
            let columns =
                "took, s  victims  stall, ms  bystanders' stall, p99  later: victims, bystanders";
            writeln!(f, "\n{:39}{columns}", "fault")?;
        }
        for FaultReport { action, targets, took_s, error, harm } in &self.faults {
            let name = match &targets[..] {
                [only] => format!("{action:?} {only}"),
                many => format!("{action:?} {} at once", many.len()),
            };
            write!(f, "{:6.1} s  {name:28}{took_s:8.2}{:9}", harm.at_s, harm.victims)?;
            write!(f, "{:11.0}{:18.0}", harm.victim_stall_ms, harm.bystander_stall_ms)?;
            write!(f, ", {:<6.1}", harm.bystander_delay.p99_ms)?;
            writeln!(
                f,
                "{:13.0}, {:.0}",
                harm.later_victim_stall_ms, harm.later_bystander_stall_ms
            )?;
            if let Some(error) = error {
                writeln!(f, "          could not be played: {error}")?;
            }
        }
        if !self.timing.stalls.is_empty() {
            writeln!(f, "\nnoticeable stalls")?;
        }
        for StallWindow { from_s, until_s, worst_ms, users } in &self.timing.stalls {
            writeln!(f, "{from_s:6.1} s to {until_s:.1} s: {users} users, worst {worst_ms:.0} ms")?;
        }
        Ok(())
    }

    fn write_failovers(&self, f: &mut Formatter) -> fmt::Result {
        if !self.failovers.is_empty() {
            writeln!(f, "\n{:32}ms since last heard              ms spent by the slowest", "")?;
            let steps =
                "detected  sealed assigned    live   fetch    load    read  replay  attach   ahead";
            writeln!(f, "{:22}programs  {steps}", "failover")?;
        }
        for failover in &self.failovers {
            let Failover { executor, at_s, programs, detected_ms, sealed_ms, .. } = failover;
            write!(f, "{at_s:6.1} s  {executor:12}{programs:8}{detected_ms:10}{sealed_ms:8}")?;
            write!(f, "{:9}{:8}", failover.assigned_ms, failover.live_ms)?;
            let Recovery { fetch_us, load_us, read_us, replay_us, attach_us, ahead_us } =
                failover.recovery;
            for us in [fetch_us, load_us, read_us, replay_us, attach_us, ahead_us] {
                write!(f, "{:8}", us / 1000)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn write_usage(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "\nthe whole run{}", self.costs)?;
        if let Some(settled) = &self.settled {
            write!(f, "\nsettled, from {:.0} s", settled.from_s)?;
            if let Some(count) = settled.later_checkpoints {
                let verdict = if settled.is_too_short { " (TOO FEW: run for longer)" } else { "" };
                write!(f, ", through {count} later checkpoints{verdict}")?;
            }
            write!(f, "{}", settled.costs)?;
            if let Some(mb) = settled.compressed_heaps_mb {
                writeln!(f, "the heaps compress to {mb:.0} MB")?;
            }
        } else {
            writeln!(f, "\nNOT SETTLED: the run ended before every harness had a checkpoint")?;
        }
        let pss = self.final_pss_mb.iter().map(|(role, mb)| format!("{role} {mb:.0}"));
        writeln!(f, "\nPSS at the end, MB: {}", Vec::from_iter(pss).join(", "))?;
        self.kb_per_sleeper.iter().try_for_each(|kb| writeln!(f, "each sleeper takes {kb:.0} KB"))
    }
}

impl Display for Costs {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, ", with {:.1}% steal", self.steal_percent)?;
        let columns = "CPU µs/event  RSS, MB: peak    mean  private: peak    mean  disk: peak";
        writeln!(f, "role        processes  {columns}")?;
        let roles = self.roles.iter().map(|(role, cost)| (role.as_str(), cost));
        for (role, cost) in roles.chain([("(the lab)", &self.lab)]) {
            let Cost { processes, cpu_us_per_event, peak_disk_mb, .. } = cost;
            write!(f, "{role:12}{processes:9}{cpu_us_per_event:14.1}")?;
            write!(f, "{:15.0}{:8.0}", cost.peak_rss_mb, cost.mean_rss_mb)?;
            writeln!(
                f,
                "{:15.0}{:8.0}{peak_disk_mb:12.0}",
                cost.peak_private_mb, cost.mean_private_mb
            )?;
        }
        self.cpu_us_per_event
            .iter()
            .try_for_each(|total| writeln!(f, "{:21}{total:14.1}", "all but the lab"))
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "broken promise at harness {}: {}", self.harness, self.violation)
    }
}
