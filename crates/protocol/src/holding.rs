//! What the controller and an executor say about holding a program's chain.
//!
//! A *holder* is an executor that has a program's whole chain: its owner, or a standby. The owner feeds
//! its standbys, so none of this is said for each draft, nor for each checkpoint while that works.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Layer, Lineage, ProgramId, Tag};

/// Names one capture of a program. Later captures are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    /// The incarnation that took it.
    pub epoch: Epoch,
    /// Its number among that incarnation's captures.
    pub serial: u64,
    /// [Who](Tag::capturer) took it. A cluster that is restored from a backup counts to the same
    /// epochs and serials again, while its executors may still have their disks.
    pub capturer: u32,
}

impl Layer {
    /// The last capture that it holds.
    pub fn moment(&self) -> Moment {
        Moment { epoch: self.epoch, serial: self.serial, capturer: self.tag.capturer() }
    }
}

impl Lineage {
    /// Whether it passes through the capture `draft` after its checkpoint. The captures of an incarnation
    /// that has no span in it are of a life that it does not know.
    pub fn passes_through(&self, draft: Moment) -> bool {
        let is_later = |top: &Layer| (draft.epoch, draft.serial) > (top.epoch, top.serial);
        self.checkpoint.layers.last().is_none_or(is_later)
            && self.spans.iter().any(|span| span.has_taken(draft))
    }
}

impl Tag {
    const CAPTURER_MASK: u64 = (1 << 24) - 1;

    /// The part of it that stays when its layer is [written again](Self::rewritten).
    pub fn capturer(self) -> u32 {
        u32::try_from(self.0 & Self::CAPTURER_MASK).expect("it has 24 bits")
    }

    /// The tag for a later try at storing the same layer. It is no rewrite, so whichever is not saved is deleted.
    #[must_use]
    pub fn for_attempt(self, number: u64) -> Self {
        Self(self.0 ^ (number & Self::CAPTURER_MASK) << 24)
    }

    /// The tag for another layer that ends in the same capture. It sorts after this one.
    #[must_use]
    pub fn rewritten(self, random: u64) -> Self {
        let count = ((self.0 >> 48) + 1).min(u16::MAX.into());
        Self(count << 48 | (random & Self::CAPTURER_MASK) << 24 | self.0 & Self::CAPTURER_MASK)
    }
}

/// Whom an owner is to feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standbys {
    /// Where each standby listens, if it does. The first would take over.
    /// A candidate or a move's destination may follow the standbys.
    pub addresses: Vec<Option<String>>,
    /// Those of them that are not in the owner's zone.
    pub in_other_zones: Vec<String>,
}

/// How far an executor can restore a program without the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// How its chain grows. A report is sent when this changes.
    pub supply: Supply,
    /// The newest capture of which it had the whole chain by then, drafts in memory included.
    pub reach: Option<Moment>,
    /// The same for what is on its disk, all of which was verified when it was written. A report is
    /// also sent when this comes or goes, and when it changes while nobody supplies the chain.
    pub on_disk: Option<Moment>,
}

/// The files that an executor has of a program to which it has no duty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftover {
    /// Whose they are.
    pub program: ProgramId,
    /// Where the newest of its whole chains end. Files that lead nowhere by themselves make none.
    pub ends: Vec<Moment>,
}

/// How a holder's chain grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Supply {
    /// It has caught up with this incarnation, which may be its own, and keeps up.
    Current(Epoch),
    /// It lacks some of this incarnation's chain, and is getting that.
    Seeding(Epoch),
    /// The same, but its disk has no room. It gets only what is newer than the stored checkpoint.
    NoRoom,
    /// No owner is in touch. It grows only by the checkpoints that `Order::Hold` names.
    Unfed,
    /// It keeps up with all of this incarnation's chain that is newer than the stored checkpoint, and is getting the
    /// rest. It can take over, with the help of a holder or the store, but it is no copy of the program.
    Usable(Epoch),
}

/// Whether most of so many bytes are of no use to a program whose whole state is in the `stored` layers, as
/// after it has deleted its files. A few megabytes are not worth any work.
pub fn is_mostly_obsolete(bytes: u64, stored: &[Layer]) -> bool {
    let stored_bytes = stored.iter().map(|layer| layer.bytes).fold(0, u64::saturating_add);
    bytes.saturating_sub(4 << 20) / 2 > stored_bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Boot;

    #[test]
    fn a_layer_that_is_written_again_sorts_later_and_is_of_the_same_moment() {
        for tag in [Tag::NONE, Tag::of(Boot(u64::MAX))] {
            let layer = Layer { epoch: Epoch(1), serial: 2, tag, bytes: 3 };
            let again = Layer { tag: tag.rewritten(0), ..layer };
            assert!(layer < again && again < Layer { serial: 3, ..layer });
            assert_eq!(layer.moment(), again.moment());
        }
    }
}
