//! The cluster's format level: who holds it back, and raising it.
//!
//! It rises only by command, because no older version can be rolled back to afterwards. Nodes that
//! are down count as what they last were, since they may come back as that.

use driftwood_protocol::{FormatLevel, FormatRange};

use super::Cluster;
use crate::records::Key;
use crate::view::{FormatView, Refusal, RefusalKind};

impl Cluster {
    /// The level that the metadata store holds. Only this one is told to nodes.
    pub fn format_level(&self) -> FormatLevel {
        self.saved_format
    }

    pub(super) fn format_view(&self) -> FormatView {
        let nodes = self.nodes();
        let newest =
            nodes.iter().map(|node| node.formats.newest).max().unwrap_or(self.leader.format);
        let behind = nodes.into_iter().filter(|node| node.formats.newest < newest);
        let held_back_by = behind.map(|node| node.name).collect();
        FormatView { level: self.saved_format, newest, held_back_by }
    }

    /// Whether a node may join. The handshake has asked the same, but a raise may have begun since.
    pub(super) fn is_compatible(&self, formats: FormatRange) -> bool {
        formats.check(self.leader.format).is_ok()
    }

    pub(super) fn raise_format(&mut self) -> Result<(), Refusal> {
        let FormatView { newest, held_back_by, .. } = self.format_view();
        if newest <= self.leader.format {
            return Ok(());
        }
        if !held_back_by.is_empty() {
            return Err(RefusalKind::Conflict
                .because(format!("{} cannot read format level {newest}", held_back_by.join(", ")))
                .help("upgrade each, or `driftwood forget` one that is gone for good"));
        }
        // The next commit writes the lease at this level too, so from that commit on no controller
        // that could not read what it wrote can lead.
        self.leader.format = newest;
        self.unsaved.urgently(Key::Settings);
        Ok(())
    }

    pub(super) fn format_saved(&mut self, level: FormatLevel) {
        if std::mem::replace(&mut self.saved_format, level) != level {
            self.record_event(
                self.leader.name.clone(),
                format!("raised the format level to {level}"),
            );
            self.use_keys();
            self.send_cluster_info();
        }
    }
}
