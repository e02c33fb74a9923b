//! How a checkpoint gets other layers, when the store's are bad or under an old key.
//!
//! ```text
//!   layer-…07-0001…   layer-…12-0001…   layer-…19-0001…      three layers, one of them bad
//!                                       layer-…19-0002…      one base, of the same capture
//! ```
//!
//! A deletion may run at any time after it was planned, even by a leader that has been deposed. So a history
//! takes on only layers that no earlier state of it could have [called superseded](is_superseded).

use std::collections::BTreeSet;

use crate::{Checkpoint, Epoch, History, Layer, ProgramId, Tag};

impl Layer {
    /// Whether this may take the place of a checkpoint that ends in `top`.
    pub fn is_rewrite_of(&self, top: &Self) -> bool {
        self.moment() == top.moment() && *self > top.last_of_its_count()
    }

    /// Whether its last capture is later than that of `other`.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.epoch, self.serial) > (other.epoch, other.serial)
    }

    /// The greatest layer of this capture that has been written as often.
    fn last_of_its_count(&self) -> Self {
        Self { tag: Tag(self.tag.0 | ((1 << 48) - 1)), bytes: u64::MAX, ..*self }
    }

    fn has_key_or_rewrite(&self, key: &str, program: ProgramId) -> bool {
        let is_after = |layer: Self| key > layer.key(program).as_str();
        self.key(program) == key
            || is_after(self.last_of_its_count()) && !is_after(Self { tag: Tag(u64::MAX), ..*self })
    }
}

/// Whether the object at `key` is a layer that the program can never need, given that it needs `named`.
/// Later captures may be about to be reported, and so may rewrites of any of those.
pub fn is_superseded(key: &str, program: ProgramId, named: &BTreeSet<Layer>) -> bool {
    let is_later = |newest: &Layer| key > newest.last_of_its_count().key(program).as_str();
    named.last().is_some_and(|newest| !is_later(newest))
        && !is_or_may_replace(key, program, named)
        && !program.is_console_key(key)
}

/// Whether the object at `key` is one of the `named` layers, or may be a rewrite of one.
pub fn is_or_may_replace(key: &str, program: ProgramId, named: &BTreeSet<Layer>) -> bool {
    // A long history names hundreds, and each of its keys is asked about.
    let Some(first) = first_of_capture(key) else { return false };
    let mut of_capture = named.range(first..).take_while(|it| !it.is_newer_than(&first));
    of_capture.any(|it| it.has_key_or_rewrite(key, program))
}

/// The least layer that the capture in `key` could have.
fn first_of_capture(key: &str) -> Option<Layer> {
    let mut numbers = key.split_once("/layer-")?.1.split('-').map(str::parse);
    let (epoch, serial) = (numbers.next()?.ok()?, numbers.next()?.ok()?);
    Some(Layer { epoch: Epoch(epoch), serial, tag: Tag(0), bytes: 0 })
}

impl Checkpoint {
    /// Puts `base` in place of the layers that it is a rewrite of, if it is one. Later layers chain onto either.
    pub fn build_on(&mut self, base: Layer) {
        if let Some(top) = self.layers.iter().position(|it| base.is_rewrite_of(it)) {
            self.layers.splice(..=top, [base]);
        }
    }

    /// Whether the two hold the same capture, in whatever layers.
    pub fn is_same_capture(&self, other: &Self) -> bool {
        self.layers.last().map(Layer::moment) == other.layers.last().map(Layer::moment)
    }
}

impl History {
    /// The checkpoints in it, latest first, that are made of layers of `of`. It is the history of `own`.
    pub fn checkpoints_of(
        &self,
        own: ProgramId,
        of: ProgramId,
    ) -> impl Iterator<Item = &Checkpoint> {
        self.kept().filter_map(move |it| match &it.parent {
            Some(parent) => (parent.id == of).then_some(&parent.checkpoint),
            None => (own == of).then_some(&it.checkpoint),
        })
    }

    /// Swaps `base` in for each of those that still consists of `old`. Returns whether any did.
    pub fn rewrite(&mut self, own: ProgramId, of: ProgramId, old: &[Layer], base: Layer) -> bool {
        let is_rewrite = old.last().is_some_and(|top| base.is_rewrite_of(top));
        let mut has_changed = false;
        for lineage in self.kept_mut() {
            let (whose, checkpoint) = match &mut lineage.parent {
                Some(parent) => (parent.id, &mut parent.checkpoint),
                None => (own, &mut lineage.checkpoint),
            };
            if is_rewrite && whose == of && checkpoint.layers == old {
                (checkpoint.layers, has_changed) = (vec![base], true);
            }
        }
        has_changed
    }

    /// The first layer of each lineage.
    pub fn bases(&self) -> impl Iterator<Item = Layer> {
        self.lineages().filter_map(|it| it.checkpoint.layers.first().copied())
    }

    /// Makes a checkpoint whose owner had not heard of a rewrite build on that. It fails with a layer that may
    /// have been deleted, if it still has one.
    pub fn admit(&self, mut checkpoint: Checkpoint) -> Result<Checkpoint, Layer> {
        let is_gone = |layer: &&Layer| {
            self.layers().all(|it| it != *layer) && !self.layers().all(|it| layer.is_newer_than(it))
        };
        self.bases().for_each(|base| checkpoint.build_on(base));
        let is_repeat = checkpoint.is_same_capture(&self.latest.checkpoint);
        match checkpoint.layers.iter().find(is_gone) {
            _ if is_repeat => Ok(self.latest.checkpoint.clone()),
            Some(gone) => Err(*gone),
            None => Ok(checkpoint),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Boot, Position};

    const ID: ProgramId = ProgramId(1);

    fn layer(serial: u64, tag: Tag) -> Layer {
        Layer { epoch: Epoch(1), serial, tag, bytes: 1 }
    }

    fn named(history: &History) -> BTreeSet<Layer> {
        history.layers().copied().collect()
    }

    #[test]
    fn of_two_repairs_of_one_checkpoint_the_first_is_adopted_and_the_other_deleted() {
        for (tag, [first, second]) in [(Tag::NONE, [1, 2]), (Tag::of(Boot(9)), [2, 1])] {
            let (mut history, old) = (History::default(), vec![layer(1, tag), layer(2, tag)]);
            history.latest.checkpoint.layers.clone_from(&old);
            let [first, second] = [first, second].map(|it| layer(2, tag.rewritten(it)));
            assert!(!history.rewrite(ID, ID, &old, Layer { serial: 3, ..first }));
            assert!(history.rewrite(ID, ID, &old, first) && !history.rewrite(ID, ID, &old, second));
            let goes = |it: Layer| is_superseded(&it.key(ID), ID, &named(&history));
            assert_eq!([old[0], old[1], second, first].map(goes), [true, true, true, false]);
        }
    }

    fn any_layer() -> impl Strategy<Value = Layer> {
        let number = || prop::sample::select(vec![0, 1, 2, 1 << 40]);
        (number(), number(), 0..3u64, 0..2u64).prop_map(|(epoch, serial, count, random)| Layer {
            epoch: Epoch(epoch),
            ..layer(serial, Tag(count << 48 | random))
        })
    }

    proptest! {
        #[test]
        fn only_the_layers_of_its_own_capture_can_spare_a_key(
            named in prop::collection::btree_set(any_layer(), 0..30),
            stored in any_layer(),
            suffix in "(|#1|-)",
        ) {
            let key = stored.key(ID) + &suffix;
            let is_spared = named.iter().any(|it| it.has_key_or_rewrite(&key, ID));
            prop_assert_eq!(is_or_may_replace(&key, ID, &named), is_spared);
        }

        /// The owner stores and compacts, and hears late or never of the repairs that others make.
        #[test]
        fn no_deletion_however_late_takes_a_layer_that_is_named(steps: Vec<(u8, u8)>, is_old: bool) {
            let tag = if is_old { Tag::NONE } else { Tag::of(Boot(9)) };
            let (mut history, mut owners) = (History::default(), Checkpoint::default());
            history.open(Epoch(1), Boot(9), Position(0));
            let mut past = vec![history.clone()];
            for (serial, (kind, which)) in (1..).zip(steps) {
                let (then, which) = (&past[past.len().saturating_sub(1 + usize::from(which % 3))], usize::from(which / 3));
                match kind % 4 {
                    0 => then.bases().for_each(|base| owners.build_on(base)),
                    1 => {
                        let old = &then.lineages().nth(which % 2).unwrap_or(&then.latest).checkpoint.layers;
                        if let Some(top) = old.last() {
                            history.rewrite(ID, ID, old, Layer { tag: top.tag.rewritten(serial), ..*top });
                        }
                    }
                    _ => {
                        owners.layers.truncate(which % 8);
                        owners.layers.push(layer(serial, tag));
                        if let Ok(checkpoint) = history.admit(owners.clone()) {
                            prop_assert!(history.advance(checkpoint, Position(0)));
                        }
                    }
                }
                for (then, layer) in past.iter().flat_map(|it| history.layers().map(move |layer| (it, layer))) {
                    prop_assert!(!is_superseded(&layer.key(ID), ID, &named(then)));
                }
                past.push(history.clone());
            }
        }
    }
}
