//! Where everything lies in the transformed module. What is added comes last in each index space:
//!
//! ```text
//! types       the guest's │ [] → results, for each shape │ push │ pop │ overflow │ tick
//! functions   the guest's imports │ push │ pop │ overflow │ tick │ the guest's own │ their resume copies
//!             │ a wrapper and its resume copy, for each suspending import and for the tick
//!             │ a dispatcher, for each shape
//! globals     the guest's │ the flag │ the depth │ the steps │ the deadline for a tick
//!             │ one for each segment that can be dropped │ slots, by kind
//! tables      the guest's │ the catalogue, if needed
//! ```

use std::collections::BTreeMap;

use super::analysis::{Analysis, Segment};
use super::plan::Plan;
use super::source::Source;
use super::{count, depth, take};
use crate::abi::{FINISHED, Kind, PerKind};

pub(super) struct Layout<'a> {
    pub source: &'a Source<'a>,
    pub analysis: &'a Analysis,
    /// The suspending imports, and the index of the wrapper for each.
    pub wrappers: BTreeMap<u32, u32>,
    pub tick_wrapper: u32,
    /// By the guest's index for a resumable function or a suspending import.
    pub copies: BTreeMap<u32, ResumeCopy>,
    /// The global that records each segment's dropping.
    pub dropped: BTreeMap<Segment, u32>,
    pub slots_used: PerKind<u32>,
    /// By function, leaving out the imports.
    charges: Vec<u32>,
    first_dispatcher: u32,
}

#[derive(Clone, Copy)]
pub(super) struct ResumeCopy {
    pub index: u32,
    pub shape: u32,
    /// Its place among the copies of that shape, by which a saved frame names it.
    pub place: u32,
}

const ADDED_IMPORTS: u32 = 4;

/// Stands for the tick, where the guest's index for a function is wanted.
pub(super) const TICK: u32 = u32::MAX;

impl<'a> Layout<'a> {
    pub fn new(source: &'a Source<'a>, analysis: &'a Analysis, plans: &[Plan]) -> Self {
        let mut next_function = count(source.function_types.len()) + ADDED_IMPORTS;
        let mut places = vec![FINISHED + 1; source.shapes.len()];
        let mut copy_of = |function, index| {
            let shape = if function == TICK {
                source.empty_shape()
            } else {
                source.signature_of(function).shape
            };
            (function, ResumeCopy { index, shape, place: take(&mut places[shape as usize]) })
        };
        let (mut wrappers, mut copies) = (BTreeMap::new(), Vec::new());
        let mut slots_used = PerKind::<u32>::default();
        let mut widen = |used: PerKind<u32>| {
            slots_used.iter_mut().zip(used).for_each(|(most, used)| *most = used.max(*most));
        };
        source.shapes.iter().for_each(|results| widen(slots_for(results).1));
        for plan in plans.iter().filter(|plan| plan.is_resumable()) {
            copies.push(copy_of(plan.function, take(&mut next_function)));
            widen(plan.slots_used);
        }
        let imports = 0..count(source.imported_functions.len());
        for import in imports.filter(|&import| analysis.suspends[import as usize]) {
            wrappers.insert(import, take(&mut next_function));
            copies.push(copy_of(import, take(&mut next_function)));
            widen(slots_for(&source.signature_of(import).params).1);
        }
        let tick_wrapper = take(&mut next_function);
        copies.push(copy_of(TICK, take(&mut next_function)));
        let flag = source.types.as_ref().global_count();
        Self {
            source,
            analysis,
            wrappers,
            tick_wrapper,
            copies: copies.into_iter().collect(),
            dropped: analysis.dropped_segments.iter().copied().zip(flag + 4..).collect(),
            slots_used,
            charges: depth::charges(plans, slots_used),
            first_dispatcher: next_function,
        }
    }

    /// The type with no parameters and the results of `shape`.
    pub fn shape_type(&self, shape: u32) -> u32 {
        count(self.source.signatures.len()) + shape
    }

    pub fn shapes(&self) -> std::ops::Range<u32> {
        0..count(self.source.shapes.len())
    }

    pub fn push_type(&self) -> u32 {
        self.shape_type(self.shapes().end)
    }

    pub fn pop_type(&self) -> u32 {
        self.push_type() + 1
    }

    pub fn overflow_type(&self) -> u32 {
        self.pop_type() + 1
    }

    pub fn tick_type(&self) -> u32 {
        self.overflow_type() + 1
    }

    pub fn push(&self) -> u32 {
        count(self.source.imported_functions.len())
    }

    pub fn pop(&self) -> u32 {
        self.push() + 1
    }

    pub fn overflow(&self) -> u32 {
        self.pop() + 1
    }

    pub fn tick(&self) -> u32 {
        self.overflow() + 1
    }

    pub fn first_defined(&self) -> u32 {
        self.push() + ADDED_IMPORTS
    }

    /// What a call or a reference to the guest's `function` becomes. Nothing but its wrapper calls
    /// a suspending import, not even through a table.
    pub fn function(&self, function: u32) -> u32 {
        if function < self.push() {
            self.wrappers.get(&function).copied().unwrap_or(function)
        } else {
            function + ADDED_IMPORTS
        }
    }

    pub fn dispatcher(&self, shape: u32) -> u32 {
        self.first_dispatcher + shape
    }

    pub fn flag(&self) -> u32 {
        self.source.types.as_ref().global_count()
    }

    /// The global that adds up the guest's frames.
    pub fn depth(&self) -> u32 {
        self.flag() + 1
    }

    /// The global that counts the guest's steps.
    pub fn steps(&self) -> u32 {
        self.depth() + 1
    }

    /// The global that says at how many steps the next tick is due.
    pub fn deadline(&self) -> u32 {
        self.steps() + 1
    }

    /// What the guest's `function` adds to the depth while it runs, if it is counted.
    pub fn charge(&self, function: u32) -> Option<u32> {
        Some(self.charges[(function - self.push()) as usize]).filter(|&values| values > 0)
    }

    pub fn slot(&self, kind: Kind, n: u32) -> u32 {
        let earlier: u32 = self.slots_used[..kind as usize].iter().sum();
        self.deadline() + 1 + count(self.dropped.len()) + earlier + n
    }
}

/// The slot of each of these values, and how many slots that takes.
pub(super) fn slots_for(kinds: &[Kind]) -> (Vec<(Kind, u32)>, PerKind<u32>) {
    let mut used = PerKind::<u32>::default();
    (kinds.iter().map(|&kind| (kind, take(&mut used[kind as usize]))).collect(), used)
}
