//! Corrects the machine code that componentize-py has linked: CPython's, and that of extensions.
//!
//! **Recursion.** CPython raises `RecursionError`, and puts off freeing a long chain, once the stack
//! that C keeps in memory has grown too far. In WebAssembly most frames take none of that stack, so
//! the host's limit on frames would come first and end the program. Each function that checks is
//! therefore given a frame there.
//!
//! **Overflow.** A thread's stack is a block of the heap, with nothing below it that would trap. So
//! each function that takes a frame first checks it against the floor, which `stacks.wat` keeps.
//!
//! **Identity.** The C library knows of one thread, so CPython is told which of ours is running.
//!
//! **SQLite** was compiled without a source of entropy, and is given the host's.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{
    BlockType, CodeSection, Encode, Function, InstructionSink, MemArg, SectionId, ValType,
};
use wasmparser::{FuncType, FunctionBody, Operator};

use super::library::{CORE_MODULE, Library, replace_sections};

/// The least that a checked level of recursion takes. `stacks.wat` allows 768 KiB, and so 3,072 levels,
/// each of which may hold 1,365 of the host's values. Those that were measured hold 90 to 520.
const LEVEL_BYTES: i32 = 256;

/// The same for the small functions of [`LINKS`] and [`CALLS`], each level of which holds up to 160 values.
const LINK_BYTES: i32 = 64;

/// What is left for the finalizers in a long chain. CPython alone would leave 4 KiB, and 32 natively.
const FINALIZER_BYTES: i32 = 32 << 10;

/// A function that checks its depth calls one of these, if only when the check has failed.
const CHECKS: [&str; 3] =
    ["Py_EnterRecursiveCall", "_Py_CheckRecursiveCall", "_Py_ReachedRecursionLimitWithMargin"];

/// These recurse as deeply as their data is nested and do not check, so they crash natively. Each is
/// given a check, and returns this if it fails.
const UNCHECKED: [(&str, i32); 9] = [
    ("_PyCode_ConstantKey", 0),
    ("_PyMarshal_WriteObjectToString", 0),
    ("_Py_make_parameters", 0),
    ("_Py_subs_parameters", 0),
    ("_elementtree_Element___deepcopy___impl", 0),
    ("ga_hash", -1),
    ("intern_constants", -1),
    ("slice_hash", -1),
    ("tuple_hash", -1),
];

/// Likewise for iterators and other wrappers, which pass a call on to the object that they wrap.
const LINKS: [(&str, i32); 36] = [
    ("Reader_iternext", 0),
    ("_PyObject_IsAbstract", -1),
    ("_grouper_next", 0),
    ("accumulate_next", 0),
    ("batched_next", 0),
    ("calliter_iternext", 0),
    ("chain_next", 0),
    ("compress_next", 0),
    ("cycle_next", 0),
    ("dropwhile_next", 0),
    ("enum_next", 0),
    ("filter_next", 0),
    ("filterfalse_next", 0),
    ("ga_getattro", 0),
    ("ga_vectorcall", 0),
    ("groupby_next", 0),
    ("islice_next", 0),
    ("map_next", 0),
    ("mappingproxy_contains", -1),
    ("mappingproxy_getitem", 0),
    ("mappingproxy_getiter", 0),
    ("mappingproxy_hash", -1),
    ("mappingproxy_len", -1),
    ("mappingproxy_or", 0),
    ("method_get_doc", 0),
    ("method_getattro", 0),
    ("method_hash", -1),
    ("method_vectorcall", 0),
    ("pairwise_next", 0),
    ("partial_vectorcall", 0),
    ("property_get__name__", 0),
    ("starmap_next", 0),
    ("takewhile_next", 0),
    ("tee_next", 0),
    ("zip_longest_next", 0),
    ("zip_next", 0),
];

/// Each call of a function under `functools.cache` passes through both, and 1,000 such calls must fit.
const CALLS: [&str; 2] = ["_PyObject_Call", "_PyObject_MakeTpCall"];

/// Addresses at the far end of the main stack, which begins the memory. They hold the lowest address
/// of the stack that is in use, an empty string, and how many threads were started up to the running one.
/// `zones.wat` has the next word, and `files.wat` and `hooks.wat` those after it.
const FLOOR_AT: i32 = 16;
const EMPTY_STRING_AT: i32 = 20;
const THREAD_AT: i32 = 24;

const THREAD_IDENT: &str = "PyThread_get_thread_ident";

/// What a buffered file's functions have in their names. To them all threads are still one, so that a
/// second gets an error, where it would wait on a real lock that nothing could release.
const BUFFERED: &str = "uffered";

const WORD: MemArg = MemArg { offset: 0, align: 2, memory_index: 0 };

/// Frees an object, unless the stack is nearly used up.
const DEALLOC: &str = "_Py_Dealloc";

const SQLITE_RANDOMNESS: &str = "sqlite3_randomness";

/// The most that `getentropy` gives at once.
const ENTROPY_BYTES_MAX: i32 = 256;

pub fn correct(component: &[u8]) -> Result<Vec<u8>> {
    let mut has_interpreter = false;
    let corrected = replace_sections(component, CORE_MODULE, |module| {
        let library = Library::read(module)?;
        let mut names = UNCHECKED.iter().chain(&LINKS).map(|it| it.0).chain(CALLS).chain([
            DEALLOC,
            SQLITE_RANDOMNESS,
            THREAD_IDENT,
        ]);
        has_interpreter |= names.all(|name| library.defined(name).is_some());
        replace_sections(module, SectionId::Code.into(), |_| library.code(module))
    })?;
    ensure!(has_interpreter, "cannot find CPython in what this componentize-py has made");
    Ok(corrected)
}

impl Library<'_> {
    /// The contents of its new code section.
    fn code(&self, module: &[u8]) -> Result<Vec<u8>> {
        let checks = CHECKS.map(|name| self.functions.get(name).copied());
        let (dealloc, randomness) = (self.defined(DEALLOC), self.defined(SQLITE_RANDOMNESS));
        let failures: HashMap<_, _> = (UNCHECKED.iter().chain(&LINKS))
            .filter_map(|&(name, failure)| Some((self.defined(name)?, failure)))
            .collect();
        let links: HashSet<_> = (LINKS.iter().map(|it| it.0).chain(CALLS))
            .filter_map(|name| self.defined(name))
            .collect();
        let buffered: HashSet<_> = (self.functions.keys().filter(|name| name.contains(BUFFERED)))
            .filter_map(|name| self.defined(name))
            .collect();
        let ident = self.defined(THREAD_IDENT);
        let call = |name| {
            self.functions.get(name).map(|&function_index| Operator::Call { function_index })
        };
        let (call_ident, call_self) = (call(THREAD_IDENT), call("pthread_self"));
        let mut code = CodeSection::new();
        for (index, (body, ty)) in self.bodies.iter().zip(&self.types).enumerate() {
            let mut operators: Vec<_> =
                body.get_operators_reader()?.into_iter().collect::<Result<_, _>>()?;
            let is_buffered = ident.is_some() && buffered.contains(&index);
            if is_buffered {
                for operator in operators.iter_mut().filter(|it| Some(&**it) == call_ident.as_ref())
                {
                    *operator = call_self.clone().context("no `pthread_self`")?;
                }
            }
            let calls_check = operators.iter().any(|operator| {
                matches!(operator, Operator::Call { function_index } if checks.contains(&Some(*function_index)))
            });
            let frame = self.frame_bytes(&operators);
            let failure = failures.get(&index).copied();
            let least_bytes = if links.contains(&index) { LINK_BYTES } else { LEVEL_BYTES };
            // A function with no frame can want the stack pointer only in order to check it.
            let is_checked = calls_check || failure.is_some() || frame == Some(0);
            let more_bytes = if is_checked { (least_bytes - frame.unwrap_or(0)).max(0) } else { 0 };
            if Some(index) == randomness {
                let getentropy = self.functions.get("getentropy").context("no `getentropy`")?;
                code.function(&randomness_from(*getentropy));
            } else if Some(index) == ident {
                let pthread_self =
                    self.functions.get("pthread_self").context("no `pthread_self`")?;
                code.function(&ident_from(*pthread_self));
            } else if let Some(stack_pointer) = self.stack_pointer
                && (more_bytes > 0 || failure.is_some() || is_buffered)
            {
                let reserve_bytes = if Some(index) == dealloc { FINALIZER_BYTES } else { 0 };
                let check = checks[0].zip(failure);
                let own_bytes = frame.unwrap_or(0);
                let frame = Frame { stack_pointer, own_bytes, more_bytes, reserve_bytes, check };
                code.function(&frame.around(body, ty, operators)?);
            } else if let Some((stack_pointer, bytes)) = self.stack_pointer.zip(frame) {
                let start = body.get_operators_reader()?.original_position();
                let mut checked = module[body.range().start..start].to_vec();
                check_floor(InstructionSink::new(&mut checked), stack_pointer, bytes);
                checked.extend(&module[start..body.range().end]);
                code.raw(&checked);
            } else {
                code.raw(&module[body.range()]);
            }
        }
        let mut section = Vec::new();
        code.encode(&mut section);
        let mut reader = wasmparser::BinaryReader::new(&section, 0);
        let length = reader.read_var_u32()?;
        Ok(reader.read_bytes(length as usize)?.to_vec())
    }

    /// How much of the stack a function takes, if it so much as reads the pointer.
    fn frame_bytes(&self, operators: &[Operator<'_>]) -> Option<i32> {
        let read = Operator::GlobalGet { global_index: self.stack_pointer? };
        match operators[operators.iter().position(|operator| *operator == read)? + 1..] {
            [Operator::I32Const { value }, Operator::I32Sub, ..] => Some(value),
            _ => Some(0),
        }
    }
}

struct Frame {
    stack_pointer: u32,
    own_bytes: i32,
    /// What is added to the function's own.
    more_bytes: i32,
    /// How much further the stack seems to that function to have grown.
    reserve_bytes: i32,
    /// For one of [`UNCHECKED`] or [`LINKS`]: the function that checks, and what to return if that fails.
    check: Option<(u32, i32)>,
}

impl Frame {
    fn around(
        &self,
        body: &FunctionBody<'_>,
        ty: &FuncType,
        operators: Vec<Operator<'_>>,
    ) -> Result<Function> {
        let Self { stack_pointer, own_bytes, more_bytes, reserve_bytes, check } = *self;
        let mut locals = Vec::new();
        for local in body.get_locals_reader()? {
            let (count, ty) = local?;
            locals.push((count, RoundtripReencoder.val_type(ty)?));
        }
        let saved = u32::try_from(ty.params().len())? + locals.iter().map(|it| it.0).sum::<u32>();
        locals.push((1, ValType::I32));
        let result = match *ty.results() {
            [] => BlockType::Empty,
            [result] => BlockType::Result(RoundtripReencoder.val_type(result)?),
            _ => anyhow::bail!("a function that checks its depth has several results"),
        };

        let mut function = Function::new(locals);
        check_floor(function.instructions(), stack_pointer, own_bytes + more_bytes);
        function.instructions().global_get(stack_pointer).local_tee(saved);
        function.instructions().i32_const(more_bytes).i32_sub().global_set(stack_pointer);
        // The body's own `end` closes this block, which also takes its branches to the function's label.
        function.instructions().block(result);
        if let Some((check, failure)) = check {
            function.instructions().i32_const(failure).i32_const(EMPTY_STRING_AT);
            function.instructions().call(check).br_if(0).drop();
        }
        for operator in operators {
            if let Operator::Return
            | Operator::ReturnCall { .. }
            | Operator::ReturnCallIndirect { .. } = operator
            {
                function.instructions().local_get(saved).global_set(stack_pointer);
            }
            let is_read = operator == Operator::GlobalGet { global_index: stack_pointer };
            function.instruction(&RoundtripReencoder.instruction(operator)?);
            if is_read && reserve_bytes != 0 {
                function.instructions().i32_const(reserve_bytes).i32_sub();
            }
        }
        function.instructions().local_get(saved).global_set(stack_pointer).end();
        Ok(function)
    }
}

/// Traps unless the stack has room for so many more bytes.
fn check_floor(mut code: InstructionSink<'_>, stack_pointer: u32, bytes: i32) {
    code.global_get(stack_pointer).i32_const(FLOOR_AT).i32_load(WORD).i32_sub();
    code.i32_const(bytes).i32_lt_s().if_(BlockType::Empty).unreachable().end();
}

/// Numbers threads as scheduler.py does.
fn ident_from(pthread_self: u32) -> Function {
    let mut function = Function::new([]);
    function.instructions().call(pthread_self).i32_const(THREAD_AT).i32_load(WORD).i32_add().end();
    function
}

/// `sqlite3_randomness(size, buffer)`. With no size or no buffer, the original resets its generator.
fn randomness_from(getentropy: u32) -> Function {
    let (size, buffer, step) = (0, 1, 2);
    let mut function = Function::new([(1, ValType::I32)]);
    let mut code = function.instructions();
    code.loop_(BlockType::Empty);
    code.local_get(size).i32_const(0).i32_le_s().local_get(buffer).i32_eqz().i32_or().br_if(1);
    code.local_get(size).i32_const(ENTROPY_BYTES_MAX);
    code.local_get(size).i32_const(ENTROPY_BYTES_MAX).i32_lt_s().select().local_set(step);
    code.local_get(buffer).local_get(step).call(getentropy);
    code.if_(BlockType::Empty).unreachable().end();
    code.local_get(buffer).local_get(step).i32_add().local_set(buffer);
    code.local_get(size).local_get(step).i32_sub().local_set(size);
    code.br(0).end().end();
    function
}
