//! The cluster's own ports, which nodes announce and anchors keep programs away from.
//!
//! The list is saved, so that an anchor's first settings have it whoever leads.

use std::time::Duration;

use super::Cluster;
use crate::records::Key;

/// A machine that has left the cluster may come to serve programs on the same port.
const FORGET_AFTER: Duration = Duration::from_hours(1);
/// Together these keep the list within one commit.
const PORTS_MAX: usize = 2_048;
const PORT_BYTES_MAX: usize = 128;

impl Cluster {
    pub(super) fn handle_ports(&mut self, ports: Vec<String>) {
        let is_plain = |port: &String| {
            let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:[]*".contains(&byte);
            port.len() <= PORT_BYTES_MAX && port.bytes().all(is_plain)
        };
        let before = self.settings.ports.clone();
        for port in ports.into_iter().filter(is_plain) {
            if before.contains(&port) || self.settings.ports.len() < PORTS_MAX {
                self.ports_heard.insert(port.clone(), self.now);
                self.settings.ports.insert(port);
            }
        }
        let is_recent = |heard: Duration| self.now < heard + FORGET_AFTER;
        self.ports_heard.retain(|_, heard| is_recent(*heard));
        if !is_recent(self.elected_at) {
            self.settings.ports.retain(|port| self.ports_heard.contains_key(port));
        }
        if self.settings.ports != before {
            self.unsaved.urgently(Key::Settings);
            self.send_anchor_settings();
        }
    }
}
