//! A host for any module, which logs each call to an import and can move the guest during one.

use std::sync::LazyLock;

use driftwood_continuation::{self as continuation, Continuation, Stack};
use futures::executor::block_on;
use wasmtime::{
    Caller, Config, Engine, Extern, ExternType, Func, FuncType, Instance, Linker, Module, Result,
    Store, StoreLimits, StoreLimitsBuilder, Val, ValType,
};

pub static ENGINE: LazyLock<Engine> = LazyLock::new(|| {
    let mut config = Config::new();
    config.cranelift_nan_canonicalization(true).relaxed_simd_deterministic(true);
    // Frames differ in size between the fuzzer's variants, so none may come near the limit.
    config.max_wasm_stack(1 << 20);
    Engine::new(continuation::configure(&mut config)).unwrap()
});

/// Imports from this module never suspend. All others may.
pub const NON_SUSPENDING: &str = "non-suspending";

pub fn transformed(wasm: &[u8]) -> Module {
    let wasm = continuation::transform(wasm, |module, _| module != NON_SUSPENDING).unwrap();
    Module::new(&ENGINE, wasm).unwrap()
}

pub struct Guest {
    pub store: Store<Host>,
    pub instance: Instance,
    module: Module,
}

pub struct Host {
    pub stack: Stack,
    /// The calls that have been answered, with their arguments.
    pub log: Vec<String>,
    /// Whether to suspend in the call that has this many before it.
    schedule: fn(usize) -> bool,
    /// The call that was suspended, and so must be the next.
    suspended_in: Option<String>,
    /// How many more ticks to suspend in, and whether the guest is suspended in one.
    pub ticks: (u32, bool),
    limits: StoreLimits,
}

impl AsMut<Stack> for Host {
    fn as_mut(&mut self) -> &mut Stack {
        &mut self.stack
    }
}

impl Guest {
    pub fn new(module: &Module, schedule: fn(usize) -> bool) -> Result<Self> {
        let limits = StoreLimitsBuilder::new().memory_size(1 << 20).table_elements(2000).build();
        let stack = Stack::default();
        let host = Host {
            stack,
            log: Vec::new(),
            schedule,
            suspended_in: None,
            ticks: (0, false),
            limits,
        };
        let mut store = Store::new(&ENGINE, host);
        store.limiter(|host| &mut host.limits);
        let mut linker = Linker::new(&ENGINE);
        continuation::add_to_linker(&mut linker)?;
        let imports = module.imports().map(|import| {
            Ok(match (linker.get_by_import(&mut store, &import), import.ty()) {
                _ if (import.module(), import.name()) == continuation::TICK => {
                    Func::wrap(&mut store, tick).into()
                }
                (Some(added), _) => added,
                (None, _) if import.name() == "switch" => Func::wrap(&mut store, switch).into(),
                (None, ExternType::Func(ty)) => {
                    let (name, suspends) =
                        (import.name().to_owned(), import.module() != NON_SUSPENDING);
                    Extern::Func(host_function(&mut store, name, ty, suspends))
                }
                (None, ty) => ty.default_value(&mut store)?,
            })
        });
        let imports = imports.collect::<Result<Vec<_>>>()?;
        let instance = Instance::new(&mut store, module, &imports)?;
        Ok(Self { store, instance, module: module.clone() })
    }

    pub fn is_suspended(&self) -> bool {
        self.store.data().stack.is_suspended()
    }

    pub fn export(&mut self, name: &str) -> Func {
        self.instance.get_func(&mut self.store, name).unwrap()
    }

    /// Runs until the function returns or the guest suspends.
    pub fn enter(&mut self, function: Func, arguments: &[Val]) -> Result<Vec<Val>> {
        let mut results = vec![Val::I32(0); function.ty(&self.store).results().len()];
        block_on(function.call_async(&mut self.store, arguments, &mut results))?;
        Ok(results)
    }

    pub fn resume(&mut self) -> Result<Vec<Val>> {
        block_on(continuation::resume(&mut self.store, self.instance))
    }

    /// Runs the function to its end, calling `meanwhile` whenever the guest is suspended.
    pub fn finish(
        &mut self,
        function: Func,
        arguments: &[Val],
        mut meanwhile: impl FnMut(&mut Self),
    ) -> Result<Vec<Val>> {
        let mut results = self.enter(function, arguments)?;
        while self.is_suspended() {
            if !self.store.data().stack.is_switching() {
                meanwhile(self);
            }
            results = self.resume()?;
        }
        Ok(results)
    }

    pub fn capture(&mut self) -> Continuation {
        continuation::capture(&mut self.store, self.instance).unwrap()
    }

    pub fn memories(&mut self) -> Vec<Vec<u8>> {
        let memories = continuation::memories(&mut self.store, self.instance);
        memories.iter().map(|memory| memory.data(&self.store).to_vec()).collect()
    }

    /// Replaces the store and the instance with fresh ones, carrying over nothing but plain data.
    pub fn relocate(&mut self) {
        let saved = self.capture();
        let mut fresh = Self::new(&self.module, self.store.data().schedule).unwrap();
        let memories = continuation::memories(&mut fresh.store, fresh.instance);
        for (memory, contents) in memories.iter().zip(self.memories()) {
            let pages = (contents.len() - memory.data_size(&fresh.store)) >> 16;
            memory.grow(&mut fresh.store, pages as u64).unwrap();
            memory.write(&mut fresh.store, 0, &contents).unwrap();
        }
        continuation::restore(&mut fresh.store, fresh.instance, &saved).unwrap();
        assert_eq!(fresh.capture(), saved);
        fresh.store.data_mut().log = std::mem::take(&mut self.store.data_mut().log);
        fresh.store.data_mut().suspended_in = self.store.data_mut().suspended_in.take();
        fresh.store.data_mut().ticks = self.store.data().ticks;
        *self = fresh;
    }
}

fn switch(mut caller: Caller<Host>, from: u32, to: u32) -> Result<()> {
    continuation::switch(&mut caller, (from != 0).then_some(from), to)
}

fn tick(mut caller: Caller<Host>) -> Result<i64> {
    let (left, is_suspended) = &mut caller.data_mut().ticks;
    *is_suspended = !*is_suspended && *left > 0;
    if *is_suspended {
        *left -= 1;
        continuation::unwind(&mut caller)?;
    }
    Ok(2)
}

/// Its results count the calls so far, so a call that is lost or repeated changes what follows.
fn host_function(store: &mut Store<Host>, name: String, ty: FuncType, suspends: bool) -> Func {
    Func::new(store, ty.clone(), move |mut caller: Caller<Host>, arguments, results| {
        let host = caller.data_mut();
        let call = format!("{name}{:?}", arguments.iter().map(describe).collect::<Vec<_>>());
        let suspend = match host.suspended_in.take() {
            Some(expected) => {
                assert_eq!(call, expected, "a resumed guest repeats the suspended call");
                false
            }
            None => suspends && (host.schedule)(host.log.len()),
        };
        let answer = if suspend { 0xdead } else { u32::try_from(host.log.len())? + 1 };
        for (result, ty) in results.iter_mut().zip(ty.results()) {
            *result = value_of(&ty, answer);
        }
        if suspend {
            host.suspended_in = Some(call);
            return continuation::unwind(&mut caller);
        }
        assert!(host.log.len() < 2_000_000, "the guest runs without end");
        host.log.push(call);
        Ok(())
    })
}

pub fn value_of(ty: &ValType, n: u32) -> Val {
    match ty {
        ValType::I32 => Val::I32(n.cast_signed()),
        ValType::I64 => Val::I64(n.into()),
        ValType::F32 => Val::F32(n),
        ValType::F64 => Val::F64(n.into()),
        ValType::V128 => Val::V128((u128::from(n) << 80 | 1).into()),
        ValType::Ref(_) => ty.default_value().unwrap(),
    }
}

/// A value's bits, or as much of a reference as is the same in every store.
pub fn describe(value: &Val) -> String {
    match value {
        Val::FuncRef(Some(_)) => "a function".into(),
        _ => format!("{value:?}"),
    }
}
