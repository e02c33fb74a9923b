//! The failure detector. A wrong verdict costs time, never correctness.
//!
//! It has one rule: **a node has failed once it has shown no progress for a fixed time, while most
//! others have.** The rule is applied to three signs of progress: a node's messages, an executor's
//! contact with the journal, and its commits. Trouble that most nodes share is more likely the
//! leader's, the network's or the journal's, so it is not counted, or a far longer time must pass.
//! A fourth sign depends on nobody else: that an executor follows orders. One that does not would not
//! release a program either, so only a seal can take them from it.
//!
//! An executor whose heartbeats arrive while its connection is silent is *mute*. It cannot be given orders, so it
//! fails too. But if those of several racks are, it is more likely the leader that does not read them.
//!
//! Short [pauses] add up. An executor that alone keeps having them is *slow*. If most do, they are
//! *starved*, and each is given far longer for everything.
//!
//! Time is counted by the leader's own ticks, which come only after all waiting input, and of which none counts
//! for more than it should have taken. So a leader that is paused or overloaded holds none of that time against
//! anybody. A silence begins when the last message arrived, and a timer ends it between two ticks.

mod node;
mod pauses;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::heartbeat::LogProgress;
use driftwood_protocol::timeouts::{DOUBT_LASTS, LEADER_PAUSE, LEASE_EXPIRES_AFTER, TICK};

use self::node::{Node, Sign};
use crate::view::Cause;

/// What is being watched.
pub enum Kind {
    Executor { rack: String },
    Anchor,
}

/// What the detector makes of a node. It goes back to `Alive` if the node recovers before the caller
/// has acted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Alive,
    /// It will soon count as failed, so preparing for that is worth the work.
    Suspect,
    Failed(Cause),
}

pub struct Detector {
    /// The operator's timeout for a silent executor.
    evict_after: Duration,
    nodes: BTreeMap<Boot, Node>,
    now: Duration,
    last_tick_at: Duration,
    /// From the start of the leader's last pause until it has read what arrived meanwhile.
    backlog: Range<Duration>,
    are_most_starved: bool,
    verdict_due_at: Option<Duration>,
}

impl Detector {
    pub fn new(evict_after: Duration, now: Duration) -> Self {
        Self {
            evict_after,
            nodes: BTreeMap::new(),
            now,
            last_tick_at: now,
            backlog: now..now,
            are_most_starved: false,
            verdict_due_at: None,
        }
    }

    /// The node starts out in doubt, which gives it time to find a new leader.
    pub fn watch(&mut self, boot: Boot, kind: Kind) {
        self.nodes.insert(boot, Node::new(kind, self.now, self.now + DOUBT_LASTS));
    }

    /// This controller heard the executor's heartbeats while it followed, the last of them so long ago. There
    /// is then no doubt about it. But one that fell silent well before the last leader did, and was not evicted, may
    /// have lost only its way to this controller. It gets two ticks in which to connect.
    pub fn inherit(&mut self, boot: Boot, silence: Duration) {
        let counted = match silence < LEASE_EXPIRES_AFTER {
            true => silence,
            false => silence.min(self.evict_after.saturating_sub(2 * TICK)),
        };
        self.update(boot, |node, now| node.inherit(silence, counted, now));
    }

    /// Anchors send no heartbeats. That they have yet to connect must not pass for a silence that most share.
    pub fn expect_anchors(&mut self) {
        self.nodes.values_mut().filter(|it| it.rack().is_none()).for_each(Node::expect);
    }

    pub fn forget(&mut self, boot: Boot) {
        self.nodes.remove(&boot);
    }

    /// Comes before every other input. After a pause of the leader, nodes have hung up on it.
    pub fn handle_time(&mut self, now: Duration) {
        self.now = now;
        if now.saturating_sub(self.last_tick_at) > LEADER_PAUSE {
            self.backlog = self.earliest_sending(self.last_tick_at)..now + LEADER_PAUSE;
            self.last_tick_at = now;
            self.nodes.values_mut().for_each(Node::watch_contact_afresh);
            self.nodes.values_mut().for_each(|node| node.doubt_until(now + DOUBT_LASTS));
        }
    }

    /// A message that waited through a pause of the leader does not show that its sender outlived the pause.
    fn earliest_sending(&self, read_at: Duration) -> Duration {
        if self.backlog.contains(&read_at) { self.backlog.start } else { read_at }
    }

    /// The last time at which it is known to have been alive. None if this controller has never heard it.
    pub fn alive_at(&self, boot: Boot) -> Option<Duration> {
        self.nodes.get(&boot)?.alive_at
    }

    /// How much of the present tick had passed so long ago.
    fn time_into_tick(&self, age: Duration) -> Duration {
        self.now.saturating_sub(self.last_tick_at + age).min(TICK)
    }

    fn hear(&mut self, boot: Boot, age: Duration, handle: impl FnOnce(&mut Node, Sign)) {
        let arrived_at = self.now.saturating_sub(age).max(self.last_tick_at);
        let (sent_at, into_tick) = (self.earliest_sending(arrived_at), self.time_into_tick(age));
        self.update(boot, |node, now| {
            handle(node, Sign { read_at: now, into_tick });
            // Heartbeats stop counting if nothing comes on the connection.
            if node.heard_at() == now {
                node.alive_at = Some(sent_at);
            }
        });
    }

    pub fn handle_connected(&mut self, boot: Boot) {
        self.hear(boot, Duration::ZERO, Node::handle_connected);
    }

    pub fn handle_disconnected(&mut self, boot: Boot) {
        self.update(boot, |node, _| node.handle_disconnected());
    }

    /// A connection that was [trusted](Self::trusts_connection) has dropped.
    pub fn handle_dropped(&mut self, boot: Boot) {
        self.update(boot, |node, _| node.handle_dropped());
    }

    /// The node has said something on its control connection.
    pub fn handle_report(&mut self, boot: Boot) {
        self.hear(boot, Duration::ZERO, Node::handle_report);
    }

    /// An executor has sent a heartbeat, by whatever way, which arrived so long ago.
    pub fn handle_heartbeat(&mut self, boot: Boot, log: LogProgress, age: Duration) {
        self.hear(boot, age, |node, sign| node.handle_heartbeat(log, sign));
    }

    /// An executor has said for how long it has followed no orders.
    pub fn handle_orders_stall(&mut self, boot: Boot, stall: Duration) {
        self.update(boot, |node, _| node.handle_orders_stall(stall));
    }

    pub fn handle_tick(&mut self) {
        let since_last = self.now.saturating_sub(self.last_tick_at);
        self.last_tick_at = self.now;
        // Hearing nobody says nothing about any one of them.
        let counts = !self.hears_nobody();
        self.nodes.values_mut().for_each(|node| node.handle_tick(counts));
        self.doubt_shared_silence();
        self.doubt_shared_muteness();
        self.watch_logs();
        self.watch_pauses(since_last);
        self.set_timer(Duration::ZERO);
    }

    /// When some suspect will have been silent for too long, if that is before the next tick.
    pub fn verdict_due_at(&self) -> Option<Duration> {
        self.verdict_due_at
    }

    /// Like a tick, for the nodes that are silent already.
    pub fn handle_verdict_due(&mut self) {
        let into_tick = self.time_into_tick(Duration::ZERO);
        if !self.hears_nobody() {
            let silent = self.nodes.values_mut().filter(|it| !it.is_heard());
            silent.for_each(|node| node.count_silence(into_tick));
        }
        self.doubt_shared_silence();
        self.set_timer(into_tick);
    }

    fn doubt_shared_silence(&mut self) {
        if self.is_silence_shared() {
            let silent = self.nodes.values_mut().filter(|node| !node.is_heard());
            silent.for_each(|node| node.doubt_until(self.now + DOUBT_LASTS));
        }
    }

    fn doubt_shared_muteness(&mut self) {
        let mut racks = self.nodes.values().filter(|it| it.is_mute()).filter_map(Node::rack);
        if racks.next().is_some_and(|first| racks.any(|it| it != first)) {
            let mute = self.nodes.values_mut().filter(|it| it.is_mute());
            mute.for_each(|node| node.doubt_until(self.now + DOUBT_LASTS));
        }
    }

    fn set_timer(&mut self, after: Duration) {
        let suspects =
            self.nodes.iter().filter(|(boot, _)| self.verdict(**boot) == Verdict::Suspect);
        let due = suspects.map(|(_, node)| node.silence_reaches(self.evict_after));
        let first = due.filter(|it| after < *it && *it < TICK).min();
        self.verdict_due_at = first.map(|it| self.last_tick_at + it);
    }

    fn watch_pauses(&mut self, since_last_tick: Duration) {
        let (mut executors, mut starved) = (0, 0);
        for node in self.nodes.values_mut().filter(|it| it.rack().is_some()) {
            if node.is_heard() {
                node.pauses.handle_tick(since_last_tick, self.evict_after);
            }
            executors += 1;
            starved += usize::from(node.pauses.are_frequent());
        }
        self.are_most_starved = starved * 2 > executors;
    }

    fn watch_logs(&mut self) {
        let executors = || self.nodes.values().filter(|it| it.rack().is_some());
        let writers = || executors().filter(|it| it.is_responsive());
        let cut_off = writers().filter(|it| it.lacks_contact()).count();
        let is_shared = cut_off * 2 > executors().count();
        let most_have_contact = cut_off * 2 <= writers().count();
        // The more of the others are waiting too, the less one log's wait says about its writer.
        let count = |nodes: usize| u32::try_from(nodes).unwrap_or(u32::MAX);
        let committing = count(writers().filter(|it| !it.lacks_commit()).count());
        let blame = TICK * committing / count(writers().count()).saturating_sub(1).max(1);
        for node in self.nodes.values_mut() {
            if is_shared {
                node.watch_contact_afresh();
            } else if most_have_contact {
                node.watch_contact();
            }
            node.count_stall(blame);
        }
    }

    pub fn verdict(&self, boot: Boot) -> Verdict {
        let Some(node) = self.nodes.get(&boot) else { return Verdict::Alive };
        node.verdict(self.evict_after, self.are_most_starved, self.now)
    }

    /// Whether its users have by now lost as much time to its pauses as to a silence that gets it evicted.
    pub fn is_slow(&self, boot: Boot) -> bool {
        let is_slow = |node: &Node| node.pauses.exceed(self.evict_after);
        !self.are_most_starved && self.nodes.get(&boot).is_some_and(is_slow)
    }

    /// Whether that has lately been so, whatever others did.
    pub fn keeps_pausing(&self, boot: Boot) -> bool {
        self.nodes.get(&boot).is_some_and(|node| node.pauses.have_exceeded(self.evict_after))
    }

    /// How much of its time it has lately lost to pauses.
    pub fn paused_percent(&self, boot: Boot) -> u64 {
        self.nodes.get(&boot).map_or(0, |node| node.pauses.percent())
    }

    /// Whether its heartbeats arrive, while nothing does on its connection.
    pub fn is_mute(&self, boot: Boot) -> bool {
        self.nodes.get(&boot).is_some_and(Node::is_mute)
    }

    /// Whether it is connected and on time, so that what it last reported can be relied on.
    pub fn is_responsive(&self, boot: Boot) -> bool {
        self.nodes.get(&boot).is_some_and(Node::is_responsive)
    }

    /// Whether it is on time, though it may be yet to connect to a new leader.
    pub fn is_heard(&self, boot: Boot) -> bool {
        self.nodes.get(&boot).is_some_and(Node::is_heard)
    }

    /// Whether a connection that drops means that the node's process is gone. One that has given up
    /// on the leader says goodbye, but a reset can overtake that.
    pub fn trusts_connection(&self, boot: Boot) -> bool {
        self.nodes.get(&boot).is_some_and(|node| !node.is_in_doubt(self.now))
    }

    /// When it last gave a sign of life.
    pub fn heard_at(&self, boot: Boot) -> Duration {
        self.nodes.get(&boot).map_or(self.now, Node::heard_at)
    }

    pub fn hears_nobody(&self) -> bool {
        !self.nodes.is_empty() && !self.nodes.values().any(Node::is_heard)
    }

    /// Most nodes are silent, and the loss of one rack does not explain it.
    fn is_silence_shared(&self) -> bool {
        let racks = |responsive: bool| -> BTreeSet<&str> {
            let nodes = self.nodes.values().filter(|it| it.is_heard() == responsive);
            nodes.filter_map(Node::rack).collect()
        };
        let is_one_rack = || racks(false).len() == 1 && !racks(true).is_subset(&racks(false));
        let responsive = self.nodes.values().filter(|it| it.is_heard()).count();
        responsive * 2 < self.nodes.len() && !is_one_rack()
    }

    fn update(&mut self, boot: Boot, change: impl FnOnce(&mut Node, Duration)) {
        if let Some(node) = self.nodes.get_mut(&boot) {
            change(node, self.now);
        }
    }
}
