//! `driftwood:host/stacks`: several call stacks, on which a guest can build cooperative threads.
//!
//! The interface is defined in `sdk/python/wit/deps/host.wit`. A switch depends on nothing outside
//! the guest, so it is neither counted nor journaled, and no checkpoint is taken during one.

use driftwood_continuation as continuation;
use wasmtime::Caller;

use crate::guest::Context;

pub(super) const INTERFACE: &str = "driftwood:host/stacks@0.1.0";

/// Returns false if the call is not `switch`, with the arguments that it takes.
pub(super) fn call(
    caller: &mut Caller<'_, Context>,
    function: &str,
    arguments: &[u64],
) -> wasmtime::Result<bool> {
    let ("switch", &[here, there]) = (function, arguments) else { return Ok(false) };
    let (Ok(here), Ok(there)) = (u32::try_from(here), u32::try_from(there)) else {
        return Ok(false);
    };
    continuation::switch(caller, (here != 0).then_some(here), there).map(|()| true)
}
