//! Decides that an anchor is dead. That resets its users and cannot be undone, so it takes far more
//! evidence than an executor's eviction, which only costs time.
//!
//! The leader and the executors must all have missed it for longer than a stall may last, or for some
//! seconds while its port refused connections. Refusals alone may be a firewall's, so they prove nothing
//! while an executor's lifeline to it is open. Time counts only while the leader can commit and hears
//! most executors: otherwise it may be the one that is cut off.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::timeouts::{ANCHOR_REFUSED_MAX, ANCHOR_SILENCE_MAX, TICK};

use super::AnchorStates;
use crate::cluster::consecutive_ticks;
use crate::cluster::fleet::Fleet;
use crate::detector::{Detector, Verdict};
use crate::view::Cause;

const PROBE_EVERY_TICKS: u32 = 10;
/// Refusals that are further apart than this begin a new count.
const REFUSAL_GAP_MAX: Duration = Duration::from_millis(2_500);
/// An executor's word on its links is good for this long. It also takes a new one this long to learn
/// of the anchors, and all of them to report again after trouble at the leader.
const REPORTED_WITHIN: Duration = Duration::from_secs(1);

/// The evidence against one anchor, in sums of the leader's ticks.
#[derive(Default)]
pub struct Absence {
    /// For how long no executor has had a link to it.
    missed_for: Duration,
    /// For how much of that its port has been refusing connections, and how long ago it last did.
    refused_for: Duration,
    since_refusal: Option<Duration>,
}

impl Absence {
    fn handle_tick(&mut self, counts: bool) {
        let counted = if counts { TICK } else { Duration::ZERO };
        self.missed_for += counted;
        self.since_refusal =
            self.since_refusal.map(|it| it + TICK).filter(|it| *it <= REFUSAL_GAP_MAX);
        self.refused_for =
            self.since_refusal.map_or(Duration::ZERO, |_| self.refused_for + counted);
    }

    pub fn is_refusing(&self) -> bool {
        self.since_refusal.is_some()
    }

    /// The anchor has spoken to the leader.
    pub fn forget_refusals(&mut self) {
        (self.refused_for, self.since_refusal) = (Duration::ZERO, None);
    }
}

/// What a tick has shown of an anchor.
pub enum Finding {
    /// It is worth dialling at this address.
    Missed(String),
    Dead(Cause),
}

impl AnchorStates {
    pub fn handle_tick(
        &mut self,
        fleet: &Fleet,
        detector: &Detector,
        can_commit: bool,
        now: Duration,
    ) -> Vec<(Boot, Finding)> {
        let heard = fleet.executors().iter().filter(|(boot, it)| {
            it.presence.session.is_some() && now < detector.heard_at(**boot) + REPORTED_WITHIN
        });
        let mut heard = Vec::from_iter(heard.map(|(_, executor)| executor));
        // So that the searches below end at once for an anchor that is well.
        heard.sort_by_key(|executor| executor.joined_at);
        if heard.len() * 2 <= fleet.executors().len() || !can_commit {
            self.may_judge_at = now + REPORTED_WITHIN;
        }

        let mut findings = Vec::new();
        for (&boot, anchor) in &mut self.all {
            anchor.presence.is_on_time = detector.is_responsive(boot);
            let is_reached = fleet.executors().values().any(|executor| executor.reaches(boot));
            let is_just_missed = !is_reached && anchor.reached_ticks > 0;
            anchor.reached_ticks = consecutive_ticks(anchor.reached_ticks, is_reached);
            let is_absent = anchor.presence.session.is_none();
            anchor.absent_ticks = consecutive_ticks(anchor.absent_ticks, is_absent);
            if is_absent
                && (is_just_missed || anchor.absent_ticks.is_multiple_of(PROBE_EVERY_TICKS))
            {
                findings.push((boot, Finding::Missed(anchor.link_address.clone())));
            }

            // An executor that has only just joined may not miss it because it has not heard of it.
            let linked = heard.iter().find(|it| !it.vitals.unreachable.contains_key(&boot));
            let oldest = linked.map(|executor| executor.joined_at);
            if oldest.is_some_and(|joined_at| joined_at + REPORTED_WITHIN < now) {
                anchor.absence = Absence::default();
            }
            let counts = oldest.is_none() && now >= self.may_judge_at;
            anchor.absence.handle_tick(counts);

            let Absence { missed_for, refused_for, since_refusal } = anchor.absence;
            let is_silent = detector.verdict(boot) == Verdict::Failed(Cause::Silent);
            let is_refusing = refused_for > ANCHOR_REFUSED_MAX && since_refusal == Some(TICK);
            let has_lifeline = || heard.iter().any(|it| it.vitals.lifelines.contains(&boot));
            // One that has joined since never had a lifeline to lose.
            let left_at = now.saturating_sub(TICK * anchor.absent_ticks);
            let has_witness = heard.first().is_some_and(|it| it.joined_at <= left_at + TICK);
            if counts && is_refusing && has_witness && !has_lifeline() {
                findings.push((boot, Finding::Dead(Cause::Dropped)));
            } else if counts && missed_for > ANCHOR_SILENCE_MAX && is_silent {
                findings.push((boot, Finding::Dead(Cause::Silent)));
            }
        }
        findings
    }

    /// A probe has found nothing listening.
    pub fn handle_refused(&mut self, boot: Boot) {
        if let Some(anchor) = self.all.get_mut(&boot).filter(|it| it.presence.session.is_none()) {
            anchor.absence.since_refusal = Some(Duration::ZERO);
        }
    }
}
