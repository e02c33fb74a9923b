//! Several stacks in one instance, of which one runs at a time: what a guest needs for threads.
//!
//! A switch is a suspension whose frames are set aside, and the resumption of others. The guest
//! decides when, so it is as deterministic as any other instruction.

use std::collections::BTreeMap;

use wasmtime::{Caller, Instance, Result, Store, Val, ensure, format_err};

use super::stack::{Frame, Stack, StackOverflow, unwind};
use crate::abi::{Export, MAX_DEPTH};

/// The frames that a new stack starts with: the import's, and its caller's.
const FIRST_FRAMES: usize = 2;

/// What a dormant stack is charged besides its depth, for the frames that are not counted.
const STACK_OVERHEAD: u64 = 256;

/// A stack that the guest has switched away from.
#[derive(Clone, Debug, PartialEq)]
pub struct Dormant<V> {
    /// Innermost first.
    pub frames: Vec<Frame<V>>,
    /// What they count for against [`StackOverflow`].
    pub depth: u32,
}

#[derive(Default)]
pub(super) struct Switcher {
    pub dormant: BTreeMap<u32, Dormant<Val>>,
    pub phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Phase {
    #[default]
    Settled,
    Leaving {
        from: Option<u32>,
        to: u32,
    },
    /// The next call to [`switch`] is the one that the other stack was suspended in.
    Arriving,
}

/// The body of an import that sets the guest's stack aside under the number `from`, or else drops
/// it, and continues the one numbered `to`. The entry call returns meanwhile, with
/// [`Stack::is_switching`], and [`resume`](crate::resume) completes the switch.
///
/// If there is no such stack, one is made from a copy of the import's caller alone. That function
/// sees the import return, and its own return would count as the entry function's.
///
/// All dormant stacks together may be as deep as the running one may.
pub fn switch<T: AsMut<Stack>>(
    caller: &mut Caller<'_, T>,
    from: Option<u32>,
    to: u32,
) -> Result<()> {
    let phase = &mut caller.data_mut().as_mut().switcher.phase;
    if std::mem::take(phase) == Phase::Arriving {
        return Ok(());
    }
    *phase = Phase::Leaving { from, to };
    unwind(caller)
}

/// If the guest has unwound in order to switch, replaces its frames with those that it asked for.
pub(super) fn exchange<T: AsMut<Stack>>(store: &mut Store<T>, instance: Instance) -> Result<()> {
    let Phase::Leaving { from, to } = store.data_mut().as_mut().switcher.phase else {
        return Ok(());
    };
    let counter = instance.get_global(&mut *store, &Export::Depth.to_string());
    let counter = counter.ok_or_else(|| format_err!("the module was not transformed"))?;
    let depth = counter.get(&mut *store).unwrap_i32().cast_unsigned();

    let Stack { frames, switcher: Switcher { dormant, phase }, .. } = store.data_mut().as_mut();
    let next = dormant.remove(&to).unwrap_or_else(|| Dormant {
        frames: frames.iter().take(FIRST_FRAMES).cloned().collect(),
        depth: 0,
    });
    let left = Dormant { frames: std::mem::replace(frames, next.frames), depth };
    dormant.extend(from.map(|from| (from, left)));
    let charged: u64 = dormant.values().map(|it| u64::from(it.depth) + STACK_OVERHEAD).sum();
    ensure!(charged <= MAX_DEPTH.into(), StackOverflow);
    *phase = Phase::Arriving;
    counter.set(store, Val::I32(next.depth.cast_signed()))
}

impl<V> Dormant<V> {
    pub(super) fn try_map<W>(
        &self,
        mut convert: impl FnMut(&V) -> Result<W>,
    ) -> Result<Dormant<W>> {
        let frames = self.frames.iter().map(|frame| frame.try_map(&mut convert));
        Ok(Dormant { frames: frames.collect::<Result<_>>()?, depth: self.depth })
    }
}
