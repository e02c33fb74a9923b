//! Times what users feel. It only watches, so it may read a clock.
//!
//! Nothing says which output an input has caused. So a sampled input is followed by a probe, which the
//! executor sends back through its output gate once the guest has read that input.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use driftwood_protocol::link::FromAnchor;
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::timeouts::KEEPALIVE;
use driftwood_protocol::{Frame, ProgramId, Serial};

use super::{LinkId, Output, Slot, Standing, Switchboard};
use crate::metrics::{self, ADDED_DELAY, EFFECTS, REFUSALS, REPEATS, RESETS, STALLS};

/// A prime, so that streams which take turns are all sampled.
const PROBE_ONE_IN: u64 = 23;
/// An executor that is silent for this long has missed a ping.
const FROZEN_AFTER: Duration = KEEPALIVE.saturating_add(Duration::from_millis(500));
/// An app's metrics outlast its last program here by this long at least, so that their last values are scraped.
pub(super) const METRICS_KEPT_FOR: Duration = Duration::from_mins(5);

#[derive(Clone, Debug)]
pub struct Timing {
    /// Probes carry the time since then.
    began_at: Instant,
    inputs: u64,
    pub(super) heard_at: BTreeMap<LinkId, Instant>,
    /// The apps that have metrics, and when each was last known to have a program here.
    apps: BTreeMap<String, Instant>,
    swept_at: Instant,
}

impl Switchboard {
    pub fn begin_timing(&mut self) {
        let (now, (inputs, heard_at, apps)) = (Instant::now(), Default::default());
        self.timing = Some(Timing { began_at: now, inputs, heard_at, apps, swept_at: now });
    }

    /// An anchor is not told when an app is removed.
    pub(super) fn forget_idle_apps(&mut self, now: Instant) {
        let is_due = |it: &&mut Timing| now >= it.swept_at + METRICS_KEPT_FOR;
        let Some(timing) = self.timing.as_mut().filter(is_due) else { return };
        let last_sweep_at = std::mem::replace(&mut timing.swept_at, now);
        let present = BTreeSet::from_iter(self.programs.values().map(|it| &*it.app));
        timing.apps.extend(present.into_iter().map(|app| (app.to_owned(), now)));
        let idle = timing.apps.extract_if(.., |_, seen_at| *seen_at < last_sweep_at);
        idle.for_each(|(app, _)| metrics::forget(&app));
    }

    /// Of the users whose programs no executor answers for just now.
    pub fn longest_wait(&self) -> Duration {
        let awaited = self.search.awaited().filter_map(|id| self.programs.get(&id));
        let detached = awaited.filter(|it| it.users > 0).filter_map(|it| it.unanswered_since);
        let links = self.timing.iter().flat_map(|it| &it.heard_at);
        let frozen = links
            .filter(|(_, at)| at.elapsed() >= FROZEN_AFTER)
            .flat_map(|(link, at)| self.waits_on(*link, *at).map(|(_, since)| since));
        detached.chain(frozen).min().map(|it| it.elapsed()).unwrap_or_default()
    }

    pub(super) fn time_message(&mut self, link: LinkId) {
        let Some(Timing { heard_at, .. }) = &mut self.timing else { return };
        let now = Instant::now();
        match heard_at.insert(link, now) {
            None => heard_at.retain(|link, _| self.links.is_open(*link)),
            Some(before) if now - before >= FROZEN_AFTER => {
                for (app, since) in self.waits_on(link, before) {
                    STALLS.with_label_values(&[app]).observe((now - since).as_secs_f64());
                }
            }
            Some(_) => {}
        }
    }

    /// The app of each program whose users wait for a link that has fallen silent, and since when.
    fn waits_on(&self, link: LinkId, heard_at: Instant) -> impl Iterator<Item = (&str, Instant)> {
        let programs = self.links.programs(link).filter_map(|id| self.programs.get(&id));
        programs
            .filter(move |it| it.users > 0 && it.link() == Some(link))
            .filter_map(move |it| Some((&*it.app, it.unanswered_since?.max(heard_at))))
    }

    /// The stream's peer has sent something.
    pub(super) fn time_input(&mut self, slot: Slot) {
        let (Some(timing), stream) = (&mut self.timing, &mut self.streams[slot.0]) else { return };
        if let Some(program) = self.programs.get_mut(&stream.program) {
            program.unanswered_since.get_or_insert_with(Instant::now);
        }
        if timing.inputs.is_multiple_of(PROBE_ONE_IN) {
            stream.probe.get_or_insert_with(|| timing.began_at.elapsed());
        }
        timing.inputs += 1;
    }

    /// This frame of the stream is being sent.
    pub(super) fn probe(&mut self, link: LinkId, slot: Slot, frame: &Frame) {
        let stream = &mut self.streams[slot.0];
        if let Frame::Data { offset, bytes } = frame
            && let Some(at) = stream.probe.take()
        {
            let end = offset.after(bytes.len());
            self.links.notify(link, FromAnchor::Probe(stream.program, stream.serial, end, at));
        }
    }

    pub(super) fn handle_probe(&self, id: ProgramId, at: Duration) {
        if let (Some(timing), Some(program)) = (&self.timing, self.programs.get(&id)) {
            let delay = timing.began_at.elapsed().saturating_sub(at);
            ADDED_DELAY.with_label_values(&[&program.app]).observe(delay.as_secs_f64());
        }
    }

    /// Call it before a program's standing changes. Until its executor was last heard, it may have had
    /// nothing to say.
    pub(super) fn time_departure(&mut self, id: ProgramId) {
        if let (Some(timing), Some(program)) = (&self.timing, self.programs.get_mut(&id))
            && let Standing::Attached(link) = program.standing
        {
            let heard_at = timing.heard_at.get(&link).copied();
            let since = program.unanswered_since.filter(|_| program.users > 0);
            program.unanswered_since = since.and(since.max(heard_at));
        }
    }

    pub(super) fn time_attach(&mut self, id: ProgramId, app: &str) {
        metrics::begin_at_zero(app);
        self.timing.iter_mut().for_each(|it| _ = it.apps.insert(app.to_owned(), Instant::now()));
        let program = self.record(id);
        if let Some(since) = program.unanswered_since.take().filter(|_| program.users > 0) {
            STALLS.with_label_values(&[app]).observe(since.elapsed().as_secs_f64());
        }
    }

    pub(super) fn count_dial(&self, slot: Slot, opening: &Opening) {
        if let Opening::Effect { attempt, follow_up: None, .. } = opening {
            let counter = if *attempt > 1 { &REPEATS } else { &EFFECTS };
            counter.with_label_values(&[self.app(slot)]).inc();
        }
    }

    pub(super) fn count_hang_up(&self, slot: Slot) {
        let stream = &self.streams[slot.0];
        if let (Serial::Ingress(_), Output::Ended(Ending::Broken(why))) =
            (stream.serial, stream.output())
            && why != Failure::PeerLost
            && !stream.is_suspended()
        {
            let counter = if stream.is_refused() { &REFUSALS } else { &RESETS };
            counter.with_label_values(&[self.app(slot)]).inc();
        }
    }
}
