//! Acts on the [failure detector](crate::detector)'s verdicts, where that would do any good.

use driftwood_protocol::Boot;

use super::executors::Executor;
use super::{Cluster, DisconnectReason, Output, consecutive_ticks};
use crate::detector::Verdict;
use crate::view::Cause;

const PROBE_EVERY_TICKS: u32 = 10;

impl Cluster {
    /// Call it after telling the detector of a message from this executor.
    pub(super) fn handle_sign_of_life(&mut self, boot: Boot) {
        let (is_on_time, verdict) =
            (self.detector.is_responsive(boot), self.detector.verdict(boot));
        let executor = self.executor(boot);
        executor.presence.is_on_time = is_on_time;
        if verdict == Verdict::Alive && std::mem::take(&mut executor.is_suspect) {
            self.clear_suspicion(boot);
        }
    }

    pub(super) fn lose_connection(&mut self, boot: Boot, reason: DisconnectReason) {
        let Some(presence) = self.presence(boot) else { return };
        presence.session = None;
        self.detector.handle_disconnected(boot);
        if reason == DisconnectReason::Deliberate || !self.detector.trusts_connection(boot) {
            return;
        }
        match self.anchors.get_mut(&boot) {
            Some(anchor) => {
                anchor.has_dropped = true;
                self.outputs.push_back(Output::Probe(boot, anchor.link_address.clone()));
            }
            None => {
                // The standbys can restore while the log is being sealed.
                self.suspect(boot);
                self.evict(boot, Cause::Dropped);
            }
        }
    }

    /// A firewall can reset a connection and refuse the next too, so executors have the last word.
    pub(super) fn handle_refused(&mut self, boot: Boot) {
        let Some(anchor) = self.anchors.get(&boot) else { return };
        let is_reached = self.executors.values().any(|executor| executor.reaches(boot));
        let is_missed = !is_reached && (anchor.has_dropped || self.has_responsive_executor());
        if anchor.presence.session.is_none() && is_missed {
            self.declare_anchor_dead(boot, Cause::Dropped);
        }
    }

    pub(super) fn has_responsive_executor(&self) -> bool {
        self.executors.values().any(|executor| executor.presence.is_responsive())
    }

    pub(super) fn detect_failures(&mut self) {
        self.detector.handle_tick();
        let executors = self.executors.iter_mut().map(|(boot, it)| (boot, &mut it.presence));
        let anchors = self.anchors.iter_mut().map(|(boot, it)| (boot, &mut it.presence));
        for (&boot, presence) in executors.chain(anchors) {
            presence.is_on_time = self.detector.is_responsive(boot);
        }
        let hears_nobody = self.detector.hears_nobody();
        if !hears_nobody {
            self.check_anchors();
            self.find_the_cut_off();
            self.check_executors();
        }
        self.consider_resigning(hears_nobody);
    }

    fn check_executors(&mut self) {
        let has_eligible_executor = self.executors.values().any(Executor::is_eligible);
        let (mut failed, mut suspects) = (Vec::new(), Vec::new());
        for (&boot, executor) in &mut self.executors {
            match self.detector.verdict(boot) {
                Verdict::Alive => {}
                // With nowhere to go, its programs' best hope is that it comes back.
                Verdict::Failed(cause) if has_eligible_executor || executor.owned.is_empty() => {
                    failed.push((boot, cause));
                }
                _ if std::mem::replace(&mut executor.is_suspect, true) => {}
                _ => suspects.push(boot),
            }
        }
        failed.into_iter().for_each(|(boot, cause)| self.evict(boot, cause));
        suspects.into_iter().for_each(|boot| self.suspect(boot));
    }

    /// An anchor's death closes connections, so the leader's own view is never enough for that.
    fn check_anchors(&mut self) {
        let has_responsive_executor = self.has_responsive_executor();
        let mut dead = Vec::new();
        for (&boot, anchor) in &mut self.anchors {
            let is_reached = self.executors.values().any(|executor| executor.reaches(boot));
            let is_just_missed = !is_reached && anchor.reached_ticks > 0;
            anchor.reached_ticks = consecutive_ticks(anchor.reached_ticks, is_reached);
            let is_absent = anchor.presence.session.is_none();
            anchor.absent_ticks = consecutive_ticks(anchor.absent_ticks, is_absent);
            let is_silent = self.detector.verdict(boot) == Verdict::Failed(Cause::Silent);
            if is_silent && !is_reached && has_responsive_executor {
                dead.push(boot);
            } else if is_absent
                && (is_just_missed || anchor.absent_ticks.is_multiple_of(PROBE_EVERY_TICKS))
            {
                self.outputs.push_back(Output::Probe(boot, anchor.link_address.clone()));
            }
        }
        dead.into_iter().for_each(|boot| self.declare_anchor_dead(boot, Cause::Silent));
    }
}
