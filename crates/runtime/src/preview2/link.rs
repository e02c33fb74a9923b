//! From a flattened component's imports to host calls.

use std::sync::Arc;
use std::task::Poll;

use driftwood_component::{
    self as component, DROP, IMPORTS, LoweredResult, PLACE, Value, Violation,
};
use wasmtime::{Caller, Linker, Module, Val, ValType, format_err};
use xxhash_rust::xxh3::xxh3_64;

use super::{Call, Function, Resources, Stop};
use super::{
    bytes, cli, clocks, egress, files, filesystem, handles, http, ingress, names, poll, posix,
    random, sockets, stacks, stdio, streams,
};
use crate::guest::{Context, Exited, host_call};
use crate::host::Error;
use crate::recorder::{Import, State};

/// The guest called an import in a way that WASI says must trap.
#[derive(Debug, thiserror::Error)]
#[error("a call to `{function}` failed: {violation}")]
pub(crate) struct Misuse {
    function: String,
    violation: Violation,
}

/// Maps a host error to a case of an interface's `error-code`.
type ToErrorCode = fn(Error) -> &'static str;

struct Binding {
    import: component::Import,
    journaled: Import,
    function: Function,
    error_code: ToErrorCode,
}

/// Whether `interface` belongs to WASI 0.2, or is our own.
pub(crate) fn is_served(interface: &str) -> bool {
    [
        DROP.0,
        bytes::INTERFACE,
        egress::INTERFACE,
        files::INTERFACE,
        ingress::INTERFACE,
        http::fetch::INTERFACE,
        stacks::INTERFACE,
        stdio::INTERFACE,
        posix::INTERFACE,
    ]
    .contains(&interface)
        || interface.starts_with("wasi:") && interface.contains("@0.2.")
}

/// Defines what `module` imports as a flattened component, if it is one.
pub(crate) fn add_to_linker(linker: &mut Linker<Context>, module: &Module) -> wasmtime::Result<()> {
    // A component may lower one function several times.
    linker.allow_shadowing(true).func_wrap(IMPORTS, PLACE, place)?;
    for wanted in module.imports().filter(|it| it.module() == IMPORTS && it.name() != PLACE) {
        let (import, ty) = component::Import::parse(wanted.name())
            .zip(wanted.ty().func().cloned())
            .ok_or_else(|| format_err!("`{}` does not describe a function", wanted.name()))?;
        let binding = Arc::new(Binding::new(import));
        let wide = ty.results().any(|result| matches!(result, ValType::I64));
        linker.func_new_async(IMPORTS, wanted.name(), ty, move |caller, params, results| {
            let binding = binding.clone();
            Box::new(async move {
                let word = binding.call(caller, params).await?.cast_signed();
                #[expect(clippy::cast_possible_truncation, reason = "the result is that narrow")]
                results.fill(if wide { Val::I64(word) } else { Val::I32(word as i32) });
                Ok(())
            })
        })?;
    }
    Ok(())
}

impl Binding {
    fn new(import: component::Import) -> Self {
        let interface = import.interface.split('@').next().unwrap_or_default();
        let name = format!("{interface}#{}", import.function);
        let (package, rest) = name.split_once('/').unwrap_or(("", &name));
        let function = match package {
            "driftwood:host" => [
                bytes::find,
                egress::find,
                files::find,
                http::fetch::find,
                ingress::find,
                stdio::find,
                posix::find,
            ]
            .iter()
            .find_map(|find| find(rest)),
            "wasi:cli" => cli::find(rest),
            "wasi:clocks" => clocks::find(rest),
            "wasi:filesystem" => filesystem::find(rest),
            "wasi:http" => http::find(rest),
            "wasi:io" => streams::find(rest).or_else(|| poll::find(rest)),
            "wasi:random" => random::find(rest),
            "wasi:sockets" => sockets::find(rest).or_else(|| names::find(rest)),
            _ => handles::find(&name),
        };
        let error_code: ToErrorCode = match package {
            "wasi:http" => http::error_code,
            "wasi:sockets" => sockets::error_code,
            _ => filesystem::error_code,
        };
        let reads_clock = package == "wasi:clocks" || interface == "wasi:io/poll";
        let function = function.unwrap_or(Function {
            name: "an unknown import",
            body: |_, _| Err(Violation("Driftwood does not provide it").into()),
        });
        Self { journaled: Import::new(function.name, reads_clock), function, error_code, import }
    }

    /// Returns the core result, or zero.
    async fn call(&self, mut caller: Caller<'_, Context>, params: &[Val]) -> wasmtime::Result<u64> {
        let component::Import { interface, function, .. } = &self.import;
        let misuse = |violation| Misuse { function: format!("{interface}#{function}"), violation };
        // Refusing host calls from the allocator means that no checkpoint has to hold a partly
        // written result.
        if caller.data().lowered.is_some() {
            return Err(misuse(Violation("an allocator may not call the host")).into());
        }
        let words = Vec::from_iter(params.iter().map(|param| match *param {
            Val::I32(word) => word.cast_unsigned().into(),
            _ => param.i64().unwrap_or_default().cast_unsigned(),
        }));
        if interface == stacks::INTERFACE && stacks::call(&mut caller, function, &words)? {
            return Ok(0);
        }
        let attempt = |state: &mut State, memory: &mut [u8]| {
            let lowered = self.attempt(state, &words, memory).transpose();
            let exited = state.host.exit_code().is_some();
            lowered.map_or(Poll::Pending, |lowered| Poll::Ready((lowered, exited)))
        };
        let lowered = match host_call(&mut caller, self.journaled, attempt).await? {
            None => return Ok(0),
            Some((_, true)) => return Err(Exited.into()),
            Some((lowered, false)) => lowered.map_err(misuse)?,
        };
        let word = lowered.word();
        caller.data_mut().lowered = lowered.needs_placing().then_some(lowered);
        Ok(word)
    }

    /// `None` if the call blocks.
    fn attempt(
        &self,
        state: &mut State,
        words: &[u64],
        memory: &mut [u8],
    ) -> Result<Option<LoweredResult>, Violation> {
        let State { host, preview2, .. } = state;
        let Resources { handles, exchanges, tie } = &mut **preview2.get_or_insert_default();
        let arguments = self.import.lift(words, memory)?;
        let result =
            match (self.function.body)(&mut Call { host, handles, exchanges, tie }, arguments) {
                Ok(value) if self.import.is_fallible() => Value::case("ok", value),
                Ok(value) => value,
                Err(Stop::Block) => return Ok(None),
                Err(Stop::Fail(error)) => Value::case("err", error),
                Err(Stop::Refused(error)) => {
                    Value::case("err", Value::case((self.error_code)(error), ()))
                }
                Err(Stop::Trap(violation)) => return Err(violation),
            };
        let lowered = self.import.lower(result, words, memory)?;
        words.iter().chain([&xxh3_64(lowered.head())]).for_each(|word| host.add_to_digest(*word));
        Ok(Some(lowered))
    }
}

/// Continues the host call that produced the result, so it is neither counted nor journaled.
fn place(mut caller: Caller<'_, Context>, address: u32) -> wasmtime::Result<(u32, u32)> {
    let memory = caller.data().memory();
    let (bytes, context) = memory.data_and_store_mut(&mut caller);
    let Some(lowered) = &mut context.lowered else { return Ok((0, 0)) };
    let next = lowered.place(address, bytes);
    let next = next.map_err(|violation| Misuse { function: "cabi_realloc".into(), violation })?;
    if next.is_none() {
        context.lowered = None;
    }
    Ok(next.unwrap_or_default())
}
