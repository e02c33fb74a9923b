//! Moves frames between the native stack and the host.

use std::collections::VecDeque;

use wasmtime::{Caller, Global, Instance, Linker, Result, Store, Val, bail, ensure, format_err};

use super::numbered;
use super::switch::{self, Phase, Switcher};
use super::value::{kind_of, zero};
use crate::abi::{self, Export, Kind, PerKind};

/// How many frames are put back on the native stack at a time. A resume copy's frame can be several
/// times the size of its original's, so a deep stack that fitted before might not fit as a whole.
const FRAMES_AT_ONCE: usize = 128;

/// Enough native stack that a guest meets [`StackOverflow`] first: 64 bytes for each value that its
/// frames may hold, of which the widest takes 16. Only pages that it recurses into cost memory.
///
/// A compiler does not bound the size of its frames. So the engine's own
/// [`Trap::StackOverflow`](wasmtime::Trap) is still possible, and is not the guest's fault.
pub const NATIVE_STACK_BYTES: usize = 64 * abi::MAX_DEPTH as usize;

/// The guest recursed too deeply. It does so at the same call on every machine, wherever and however
/// often it was suspended.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("call stack exhausted: its frames would hold more than {} values", abi::MAX_DEPTH)]
pub struct StackOverflow;

/// The frames that are not on the native stack: those of a suspended guest, and those that it has
/// [switched](crate::switch) away from. It belongs in the store's data.
#[derive(Default)]
pub struct Stack {
    /// Innermost first.
    pub(super) frames: Vec<Frame<Val>>,
    pub(super) switcher: Switcher,
    /// Looked up afresh for each unwinding and rewinding, so they never outlive their store.
    slots: Option<Box<Slots>>,
}

/// One call in a saved stack. Its numbers mean something only to the module that it came from.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame<V> {
    /// Stands for the function's result types.
    pub shape: u32,
    /// Which of the functions with that shape.
    pub function: u32,
    /// Which of the function's calls it is waiting for.
    pub site: u32,
    /// The values of each kind fill that kind's slots in order.
    pub values: Vec<V>,
}

struct Slots {
    flag: Global,
    globals: PerKind<Vec<Global>>,
}

impl Stack {
    /// Whether the last entry call or [`resume`] returned because the guest unwound. Its results
    /// are then meaningless, and no guest function may be called before [`resume`].
    pub fn is_suspended(&self) -> bool {
        !self.frames.is_empty()
    }

    /// Whether it is suspended only in order to [switch](crate::switch) stacks. It cannot be captured
    /// then, and [`resume`] should follow at once.
    pub fn is_switching(&self) -> bool {
        self.switcher.phase != Phase::Settled
    }

    pub(super) fn new(frames: Vec<Frame<Val>>, switcher: Switcher) -> Result<Self> {
        let ends_in_import = |frames: &[Frame<Val>]| {
            (frames.iter().enumerate())
                .all(|(depth, frame)| (depth == 0) == (frame.site == abi::INNERMOST))
        };
        let mut stacks =
            switcher.dormant.values().map(|it| &it.frames).chain(std::iter::once(&frames));
        ensure!(
            stacks.all(|it| ends_in_import(it)),
            "a saved stack does not end in one call to an import"
        );
        Ok(Self { frames, switcher, slots: None })
    }

    fn load(&mut self, frames: Vec<Frame<Val>>, slots: Option<Box<Slots>>) {
        (self.frames, self.slots) = (frames, slots);
    }
}

impl AsMut<Stack> for Stack {
    fn as_mut(&mut self) -> &mut Stack {
        self
    }
}

impl<V> Frame<V> {
    pub(super) fn try_map<W>(&self, convert: impl FnMut(&V) -> Result<W>) -> Result<Frame<W>> {
        let values = self.values.iter().map(convert).collect::<Result<_>>()?;
        Ok(Frame { shape: self.shape, function: self.function, site: self.site, values })
    }
}

impl Slots {
    fn find(mut global: impl FnMut(&str) -> Option<Global>) -> Result<Box<Self>> {
        let flag = global(&Export::Flag.to_string())
            .ok_or_else(|| format_err!("the module was not transformed"))?;
        let globals = Kind::ALL.map(|kind| numbered(|n| Export::Slot(kind, n), &mut global));
        Ok(Box::new(Self { flag, globals }))
    }

    /// The first `width` slots of each kind.
    fn first(&self, width: usize) -> impl Iterator<Item = (Kind, &Global)> {
        (Kind::ALL.into_iter().zip(&self.globals))
            .flat_map(move |(kind, run)| run.iter().take(width).map(move |slot| (kind, slot)))
    }
}

/// Defines the imports that the transform adds. A host that wants [ticks](crate::TICK) shadows that one.
pub fn add_to_linker<T: AsMut<Stack> + 'static>(linker: &mut Linker<T>) -> Result<()> {
    linker.func_wrap(abi::IMPORTS, abi::PUSH, push::<T>)?;
    linker.func_wrap(abi::IMPORTS, abi::POP, pop::<T>)?;
    linker.func_wrap(abi::IMPORTS, abi::OVERFLOW, || Result::<()>::Err(StackOverflow.into()))?;
    linker.func_wrap(abi::IMPORTS, abi::TICK, || i64::MAX / 2)?;
    Ok(())
}

/// Makes the guest save its stack as soon as this host function returns. The function's results
/// are discarded, and [`resume`] calls it again with the same arguments, so it should have had no
/// effect yet.
///
/// The import must be one that was named as suspending to [`transform`](crate::transform), and
/// must not be nested in another host call: the host's own frames cannot be saved.
pub fn unwind<T: AsMut<Stack>>(caller: &mut Caller<'_, T>) -> Result<()> {
    let slots = Slots::find(|name| caller.get_export(name)?.into_global())?;
    ensure!(slots.flag.get(&mut *caller).i32() == Some(0), "the guest is already unwinding");
    // A frame includes the slots of its dead variables. Zeros there keep it small, and the same
    // however often the guest has been resumed.
    for (kind, slot) in slots.first(usize::MAX) {
        slot.set(&mut *caller, zero(kind))?;
    }
    slots.flag.set(&mut *caller, Val::I32(1))?;
    caller.data_mut().as_mut().load(Vec::new(), Some(slots));
    Ok(())
}

/// Rebuilds the native stack, calls the suspended import again, and carries on until the entry
/// function returns, traps or unwinds once more. Gives that function's results.
///
/// Unwinding and rewinding run guest code, so an epoch can end during either.
pub async fn resume<T: AsMut<Stack> + Send>(
    store: &mut Store<T>,
    instance: Instance,
) -> Result<Vec<Val>> {
    switch::exchange(store, instance)?;
    let mut waiting = VecDeque::from(std::mem::take(&mut store.data_mut().as_mut().frames));
    loop {
        let frames: Vec<_> = waiting.drain(..waiting.len().min(FRAMES_AT_ONCE)).collect();
        let Some(&Frame { shape, .. }) = frames.last() else { bail!("the guest is not suspended") };
        let values = rewind(store, instance, frames, shape).await?;
        let stack = store.data_mut().as_mut();
        if waiting.is_empty() {
            return Ok(values);
        } else if stack.is_suspended() {
            stack.frames.extend(waiting);
            return Ok(values);
        }
        waiting.push_front(Frame { shape, function: abi::FINISHED, site: abi::INNERMOST, values });
    }
}

/// Runs until the outermost of `frames`, which has this `shape`, returns or unwinds.
async fn rewind<T: AsMut<Stack> + Send>(
    store: &mut Store<T>,
    instance: Instance,
    frames: Vec<Frame<Val>>,
    shape: u32,
) -> Result<Vec<Val>> {
    let slots = Some(Slots::find(|name| instance.get_global(&mut *store, name))?);
    store.data_mut().as_mut().load(frames, slots);
    let entry = (instance.get_func(&mut *store, &Export::Resume(shape).to_string()))
        .ok_or_else(|| format_err!("no function of this module has saved shape {shape}"))?;
    let mut results = vec![Val::I32(0); entry.ty(&*store).results().len()];
    entry.call_async(store, &[], &mut results).await?;
    Ok(results)
}

fn push<T: AsMut<Stack>>(
    mut caller: Caller<'_, T>,
    site: u32,
    shape: u32,
    function: u32,
    width: u32,
) -> Result<()> {
    let stack = caller.data_mut().as_mut();
    ensure!(
        stack.frames.is_empty() == (site == abi::INNERMOST),
        "unwinding began in an import that the transform was not told may suspend"
    );
    let Some(slots) = stack.slots.take() else { bail!("the guest is not unwinding") };
    let mut values = Vec::new();
    for (kind, slot) in slots.first(width as usize) {
        let value = slot.get(&mut caller);
        ensure!(!matches!(value, Val::ExternRef(Some(_))), "a host reference cannot be saved");
        values.push(value);
        slot.set(&mut caller, zero(kind))?;
    }
    let stack = caller.data_mut().as_mut();
    stack.frames.push(Frame { shape, function, site, values });
    stack.slots = Some(slots);
    Ok(())
}

fn pop<T: AsMut<Stack>>(mut caller: Caller<'_, T>, shape: u32) -> Result<u32> {
    let stack = caller.data_mut().as_mut();
    let (Some(frame), Some(slots)) = (stack.frames.pop(), stack.slots.take()) else {
        bail!("the guest is not rewinding");
    };
    ensure!(frame.shape == shape, "a saved frame does not return what its caller expects");
    let mut free = slots.globals.each_ref().map(|run| run.iter());
    for value in frame.values {
        let slot = kind_of(&value).and_then(|kind| free[kind as usize].next());
        slot.ok_or_else(|| format_err!("a saved frame is too wide"))?.set(&mut caller, value)?;
    }
    slots.flag.set(&mut caller, Val::I32(frame.site.cast_signed()))?;
    let stack = caller.data_mut().as_mut();
    if stack.is_suspended() {
        stack.slots = Some(slots);
    } else {
        stack.load(Vec::new(), None);
    }
    Ok(frame.function)
}
