//! Acts on the [failure detector](crate::detector)'s verdicts, where that would do any good.

use driftwood_protocol::Boot;

use super::fleet::Executor;
use super::{Cluster, DisconnectReason, Output};
use crate::detector::Verdict;
use crate::view::Cause;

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

    pub(super) fn has_responsive_executor(&self) -> bool {
        self.fleet.executors().values().any(|executor| executor.presence.is_responsive())
    }

    pub(super) fn detect_failures(&mut self) {
        self.detector.handle_tick();
        let executors = self.fleet.executors_mut().map(|it| (it.boot, &mut it.presence));
        let anchors = self.anchors.iter_mut().map(|(&boot, it)| (boot, &mut it.presence));
        for (boot, presence) in executors.chain(anchors) {
            presence.is_on_time = self.detector.is_responsive(boot);
        }
        let hears_nobody = self.detector.hears_nobody();
        self.check_anchors();
        if !hears_nobody {
            self.find_the_cut_off();
            self.check_executors();
        }
        self.consider_resigning(hears_nobody);
    }

    fn check_executors(&mut self) {
        let has_successor = self.fleet.executors().values().any(Executor::is_eligible)
            || self.last_resorts().any(|(&boot, _)| self.detector.verdict(boot) == Verdict::Alive);
        let (mut failed, mut suspects) = (Vec::new(), Vec::new());
        for executor in self.fleet.executors_mut() {
            let boot = executor.boot;
            match self.detector.verdict(boot) {
                Verdict::Alive => {}
                // With nowhere to go, its programs' best hope is that it comes back.
                Verdict::Failed(cause) if has_successor || executor.owned().is_empty() => {
                    failed.push((boot, cause));
                }
                _ if std::mem::replace(&mut executor.is_suspect, true) => {}
                _ => suspects.push(boot),
            }
        }
        failed.into_iter().for_each(|(boot, cause)| self.evict(boot, cause));
        suspects.into_iter().for_each(|boot| self.suspect(boot));
    }
}
