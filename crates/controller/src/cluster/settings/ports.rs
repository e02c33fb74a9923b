//! The cluster's own ports, which anchors keep programs away from.
//!
//! Nodes keep announcing theirs. One that is down may be alive and only cut off from the leader, so its silence
//! shows nothing. A port is released once it has gone unannounced while all the nodes that may have it were up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::timeouts::{ANNOUNCE_PORTS_EVERY, TICK};

use super::ClusterSettings;
use crate::cluster::digest;
use crate::cluster::unsaved::Unsaved;
use crate::records::{Key, PortUse, Settings};

/// A machine that has left the cluster may come to serve programs on the same port.
const FORGET_AFTER_MINS: u64 = 60;
/// A node that is up announces its ports again within this.
const REPEATED_WITHIN: Duration = ANNOUNCE_PORTS_EVERY.saturating_add(Duration::from_secs(5));
/// Together these keep the list within one commit.
const PORTS_MAX: usize = 2_048;
const PORT_BYTES_MAX: usize = 128;
const OWNERS_MAX: usize = 4;
/// Among a port's owners, this stands for all nodes.
const ANY_NODE: u16 = 0;

#[derive(Default)]
pub(super) struct Port {
    /// The [tags](tag_of) of the nodes that have announced it. If none has done so by name, it may be any node's.
    owners: BTreeSet<u16>,
    /// When it was last announced, or else when this term began.
    heard_at: Duration,
    /// For how long it had gone unannounced by then, under earlier leaders.
    earlier_mins: u64,
    /// For how long it has been overdue since, not counting the time in which an owner was down.
    overdue_for: Duration,
}

impl Port {
    fn hear(&mut self, now: Duration) {
        (self.heard_at, self.earlier_mins, self.overdue_for) = (now, 0, Duration::ZERO);
    }

    fn is_overdue(&self, now: Duration) -> bool {
        now >= self.heard_at + REPEATED_WITHIN
    }

    fn silent_mins(&self, now: Duration) -> u64 {
        self.earlier_mins.saturating_add(now.saturating_sub(self.heard_at).as_secs() / 60)
    }

    fn may_belong_to_any(&self, nodes: &BTreeSet<u16>) -> bool {
        let is_anybodys = self.owners.is_empty() || self.owners.contains(&ANY_NODE);
        if is_anybodys { !nodes.is_empty() } else { !self.owners.is_disjoint(nodes) }
    }
}

/// Names would not fit the record. Nodes that share a tag only keep each other's ports for longer.
fn tag_of(node: &str) -> u16 {
    let [first, second, ..] = digest(&[node]).to_be_bytes();
    u16::from_be_bytes([first, second])
}

pub(super) fn load(record: &Settings, now: Duration) -> BTreeMap<String, Port> {
    let uses = record.port_uses.iter().cloned().chain(std::iter::repeat_with(PortUse::default));
    let ports = uses.map(|PortUse { owners, silent_mins }| Port {
        owners,
        heard_at: now,
        earlier_mins: silent_mins,
        overdue_for: Duration::ZERO,
    });
    record.ports.iter().cloned().zip(ports).collect()
}

impl ClusterSettings {
    /// Takes ports that have been announced, by `node` if it says. Returns whether the list has changed. It is
    /// saved, so that an anchor's first settings have it whoever leads.
    pub fn handle_ports(
        &mut self,
        node: Option<&str>,
        ports: Vec<String>,
        now: Duration,
        unsaved: &mut Unsaved,
    ) -> bool {
        let is_plain = |port: &String| {
            let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:[]*".contains(&byte);
            port.len() <= PORT_BYTES_MAX && port.bytes().all(is_plain)
        };
        let owner = node.map_or(ANY_NODE, tag_of);
        for port in ports.into_iter().filter(is_plain) {
            if self.ports.len() >= PORTS_MAX && !self.ports.contains_key(&port) {
                let overdue = self.ports.iter().filter(|(_, it)| it.is_overdue(now));
                let stalest = overdue.min_by_key(|(_, it)| it.heard_at);
                let Some(stalest) = stalest.map(|(port, _)| port.clone()) else { continue };
                self.ports.remove(&stalest);
            }
            let port = self.ports.entry(port).or_default();
            port.hear(now);
            port.owners.insert(owner);
            if port.owners.len() > OWNERS_MAX || port.owners.contains(&ANY_NODE) {
                port.owners = [ANY_NODE].into();
            }
        }
        self.ports.retain(|_, it| it.silent_mins(now) < FORGET_AFTER_MINS);
        self.save_ports(now, unsaved)
    }

    pub fn keep_ports(&mut self, now: Duration) {
        self.ports.values_mut().for_each(|it| it.hear(now));
    }

    /// Whether any has not been announced again, as it would have been by a node that is up.
    pub fn has_overdue_ports(&self, now: Duration) -> bool {
        self.ports.values().any(|it| it.is_overdue(now))
    }

    /// Call it in every tick, with the nodes that are `down`. Returns whether the list has changed.
    pub fn release_ports(&mut self, down: &[String], now: Duration, unsaved: &mut Unsaved) -> bool {
        // Just after `forget`, a port that is overdue while all are up is that node's.
        let forgotten_at = self.node_forgotten_at.filter(|_| down.is_empty());
        self.node_forgotten_at = forgotten_at.filter(|at| now < *at + REPEATED_WITHIN);
        let (down, count) = (down.iter().map(|it| tag_of(it)).collect(), self.ports.len());
        self.ports.retain(|_, port| {
            if !port.is_overdue(now) || port.may_belong_to_any(&down) {
                return true;
            }
            port.overdue_for += TICK;
            port.overdue_for < ANNOUNCE_PORTS_EVERY && Some(port.heard_at) > forgotten_at
        });
        self.ports.len() < count && self.save_ports(now, unsaved)
    }

    fn save_ports(&mut self, now: Duration, unsaved: &mut Unsaved) -> bool {
        let known = self.ports.values();
        let uses = Vec::from_iter(
            known.map(|it| PortUse { owners: it.owners.clone(), silent_mins: it.silent_mins(now) }),
        );
        let has_changed = !self.ports.keys().eq(&self.record.ports);
        if has_changed || uses != self.record.port_uses {
            self.record.ports = self.ports.keys().cloned().collect();
            self.record.port_uses = uses;
            unsaved.urgently(Key::Settings);
        }
        has_changed
    }
}
