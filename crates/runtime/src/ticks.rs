//! A host call for a guest that makes none of its own.
//!
//! A guest can be saved only at a host call, and a chunk ends only at one. So one that has computed for
//! [`STEPS_PER_TICK`] makes a call that does nothing. It is counted like any other, and comes at the same
//! step in every replay.

use std::task::Poll;

use driftwood_continuation::TICK;
use wasmtime::{Caller, Linker};

use crate::guest::{Context, host_call, steps, yield_thread};
use crate::recorder::Import;

/// Some tenths of a second. It is part of the interface of level 2, since it decides what is counted.
const STEPS_PER_TICK: u64 = 1 << 26;

pub(crate) fn add_to_linker(linker: &mut Linker<Context>) -> wasmtime::Result<()> {
    let (module, name) = TICK;
    linker
        .allow_shadowing(true)
        .func_wrap_async(module, name, |caller, ()| Box::new(tick(caller)))?;
    linker.allow_shadowing(false);
    Ok(())
}

/// Returns in how many steps the guest is to ask again. It may ask early, as it does after a restore.
async fn tick(mut caller: Caller<'_, Context>) -> wasmtime::Result<u64> {
    let taken = steps(&mut caller);
    let computed = taken.saturating_sub(caller.data().steps_at_last_call());
    if computed < STEPS_PER_TICK {
        return Ok(STEPS_PER_TICK - computed);
    }
    // No checkpoint may hold a result that the guest is still allocating for.
    if caller.data().lowered.is_some() {
        return Ok(0);
    }
    // A replay that has taken too many steps is stopped for that, and not for the call.
    caller.data().end_slice_at(taken);
    yield_thread().await;
    host_call(&mut caller, Import::new("tick", false), |_, _| Poll::Ready(())).await?;
    Ok(STEPS_PER_TICK)
}
