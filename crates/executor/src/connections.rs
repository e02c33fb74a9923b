//! Keeps a link to every living anchor, and knows how each of them stands.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::Network;
use driftwood_protocol::Boot;
use driftwood_protocol::control::{AnchorContact, millis};
use driftwood_protocol::timeouts::{ANSWERS_MOVE_AFTER, AWAY_AFTER, OVERDUE_AFTER};
use driftwood_worker::{Anchor, Anchors};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::flapping::Flapping;
use crate::lifeline::Lifeline;
use crate::link::{Dialler, Links};
use crate::log::Log;
use crate::mail::Outbox;
use crate::succession::Succession;

struct Connection {
    anchor: Anchor,
    /// The uptime at which `anchor.link` last changed.
    since: Duration,
    /// How long there has been none, counted in ticks so that our own pauses are left out.
    missed_for: Duration,
    flapping: Flapping,
    lifeline: Arc<Lifeline>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

pub struct Connections {
    executor: Boot,
    network: Arc<dyn Network>,
    links: Arc<Links>,
    log: Arc<Log>,
    outbox: Outbox,
    runtime: Handle,
    all: BTreeMap<Boot, Connection>,
    diallers: Succession<Boot>,
}

impl Connections {
    /// Its links' tasks will run on `runtime`.
    pub fn new(
        executor: Boot,
        network: Arc<dyn Network>,
        links: Arc<Links>,
        log: Arc<Log>,
        outbox: Outbox,
        runtime: Handle,
    ) -> Self {
        Self {
            executor,
            network,
            links,
            log,
            outbox,
            runtime,
            all: BTreeMap::new(),
            diallers: Succession::new(),
        }
    }

    /// Dials those of `contacts` that are new, and hangs up on all others.
    pub fn handle_contacts(&mut self, now: Duration, contacts: BTreeMap<Boot, AnchorContact>) {
        self.all.retain(|anchor, _| contacts.contains_key(anchor));
        for (anchor, AnchorContact { link_address, draining }) in contacts {
            let connection = self.all.entry(anchor).or_insert_with(|| {
                let lifeline = Lifeline::new(self.network.clone(), anchor, link_address.clone());
                let dialler = Dialler {
                    network: self.network.clone(),
                    executor: self.executor,
                    anchor,
                    address: link_address,
                    links: self.links.clone(),
                    log: self.log.clone(),
                    outbox: self.outbox.clone(),
                };
                let task = self.runtime.spawn(self.diallers.follow(anchor, dialler.run()));
                let tasks = [task, self.runtime.spawn(lifeline.clone().run())];
                let ((anchor, missed_for, flapping), _tasks) =
                    (Default::default(), tasks.map(AbortOnDropHandle::new));
                Connection { anchor, since: now, missed_for, flapping, lifeline, _tasks }
            });
            connection.anchor.draining = draining;
        }
    }

    /// The link to `anchor` has come or gone.
    pub fn handle_link(&mut self, now: Duration, anchor: Boot, is_open: bool) {
        if let Some(connection) = self.all.get_mut(&anchor) {
            let link = self.links.current(anchor).map(|(id, _)| id);
            connection.flapping.handle_change(now, is_open);
            connection.anchor = Anchor { link, ..connection.anchor };
            (connection.since, connection.missed_for) = (now, Duration::ZERO);
        }
        self.find_away(now);
    }

    pub fn handle_tick(&mut self, now: Duration, tick: Duration) {
        for connection in self.all.values_mut().filter(|it| it.anchor.link.is_none()) {
            connection.missed_for += tick;
        }
        self.find_away(now);
    }

    /// Links that keep breaking may still carry everything, so they are left only for a steady one.
    fn find_away(&mut self, now: Duration) {
        let has_better =
            self.all.values().any(|it| it.flapping.is_steady(now) && !it.anchor.draining);
        for it in self.all.values_mut() {
            it.anchor.is_silent = it.missed_for >= ANSWERS_MOVE_AFTER
                || it.anchor.link.is_none() && it.lifeline.has_ended();
            it.anchor.is_away =
                it.missed_for >= AWAY_AFTER || has_better && it.flapping.is_hopeless(now);
            it.anchor.is_overdue = it.missed_for >= OVERDUE_AFTER;
        }
    }

    pub fn anchors(&self) -> Anchors {
        Arc::new(self.all.iter().map(|(boot, connection)| (*boot, connection.anchor)).collect())
    }

    /// The anchors that have no link, though their lifeline is open.
    pub fn lifelines(&self) -> Vec<Boot> {
        let down = self.all.iter().filter(|(_, it)| it.anchor.link.is_none());
        down.filter(|(_, it)| it.lifeline.is_open()).map(|(boot, _)| *boot).collect()
    }

    /// The anchors whose links keep breaking, and for how many milliseconds.
    pub fn flapping(&self, now: Duration) -> BTreeMap<Boot, u64> {
        let durations = self.all.iter().map(|(boot, it)| (*boot, it.flapping.duration(now)));
        durations.filter_map(|(boot, duration)| Some((boot, millis(duration?)))).collect()
    }

    /// The anchors whose link has not been open for long, unless that is all of them.
    pub fn unsteady(&self, now: Duration) -> Option<Vec<Boot>> {
        let unsteady = self.all.iter().filter(|(_, it)| !it.flapping.is_steady(now));
        Some(Vec::from_iter(unsteady.map(|(boot, _)| *boot))).filter(|it| it.len() < self.all.len())
    }

    /// The anchors that have no link, and for how many milliseconds.
    pub fn unreachable(&self, now: Duration) -> BTreeMap<Boot, u64> {
        let down = self.all.iter().filter(|(_, it)| it.anchor.link.is_none());
        down.map(|(boot, down)| (*boot, millis(now - down.since))).collect()
    }
}
