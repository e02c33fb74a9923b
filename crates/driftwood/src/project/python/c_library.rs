//! Corrects the C library that componentize-py has linked, and so everything that calls it.
//!
//! **Local time** is always UTC there. `zones.wat` looks it up instead, and `sqlite_zones.wat` has
//! SQLite ask for it.
//!
//! **A failed write to a file** is reported as `EIO`, whatever the cause, and leaves the file's stream
//! closed, so that every later one is `EPIPE`. It is tried again without the stream, which gives
//! the true error, such as `ENOSPC`, and the stream is dropped.
//!
//! **A file that is read and written in turn** has a stream for each, and neither learns how far the
//! other has moved it, so bytes land in the wrong place. It is made to have one stream at a time.
//!
//! **A file that is open for appending** moves to its end whenever its position is asked for, so
//! Python reads nothing after `seek(0)`. Only a write moves it there now.
//!
//! **A failed `pread`** copies and frees whatever was on the stack. What would fail is refused first.
//!
//! **One read or write** moves 64 KiB at most, as the host's streams do. Code for Linux relies on a file
//! to take or give everything, so they are repeated.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{BlockType, CodeSection, Encode, Function, MemArg, SectionId, ValType};
use wasmparser::{FunctionBody, Operator};

use super::library::{CORE_MODULE, Library, replace_sections};

const WORD: MemArg = MemArg { offset: 0, align: 2, memory_index: 0 };

const EIO: i32 = 29;
const SEEK_SET: i32 = 0;
const SEEK_CUR: i32 = 1;

/// The functions that are given code of ours in front of their own.
const PROLOGUES: [(&str, &str); 7] = [
    ("__secs_to_zone", include_str!("zones.wat")),
    ("isDate", include_str!("sqlite_zones.wat")),
    ("file_get_read_stream", include_str!("before_read.wat")),
    ("file_get_write_stream", include_str!("before_write.wat")),
    ("file_seek", include_str!("before_seek.wat")),
    ("pread", include_str!("before_pread.wat")),
    ("read", include_str!("whole_read.wat")),
];

pub fn correct(component: &[u8]) -> Result<Vec<u8>> {
    let mut count = 0;
    let corrected = replace_sections(component, CORE_MODULE, |module| {
        let (library, mut new) = (Library::read(module)?, HashMap::new());
        // An extension may have a function of the same name, but has neither of these.
        let is_libc = library.defined("__wasilibc_write").is_some();
        if !is_libc && library.defined("Py_Initialize").is_none() {
            return Ok(module.to_vec());
        }
        for (name, prologue) in PROLOGUES {
            if let Some(index) = library.defined(name) {
                new.insert(
                    index,
                    with_prologue(&library, index, &library.bodies[index], prologue)?,
                );
            }
        }
        if let Some(index) = library.defined("write").filter(|_| is_libc) {
            let body = with_true_errors(&library, &library.bodies[index])?.into_raw_body();
            let body = FunctionBody::new(wasmparser::BinaryReader::new(&body, 0));
            new.insert(
                index,
                with_prologue(&library, index, &body, include_str!("whole_write.wat"))?,
            );
        }
        count += new.len();
        replace_sections(module, SectionId::Code.into(), |_| code(&library, module, &new))
    })?;
    let is_whole = count == PROLOGUES.len() + 1;
    ensure!(is_whole, "cannot find the C library and SQLite in what this componentize-py has made");
    Ok(corrected)
}

/// The contents of the library's code section, with `new` bodies in these places.
fn code(library: &Library<'_>, module: &[u8], new: &HashMap<usize, Function>) -> Result<Vec<u8>> {
    let mut code = CodeSection::new();
    for (index, body) in library.bodies.iter().enumerate() {
        match new.get(&index) {
            Some(function) => code.function(function),
            None => code.raw(&module[body.range()]),
        };
    }
    let mut section = Vec::new();
    code.encode(&mut section);
    let mut reader = wasmparser::BinaryReader::new(&section, 0);
    let length = reader.read_var_u32()?;
    Ok(reader.read_bytes(length as usize)?.to_vec())
}

/// `text` is a module with one function, which imports the library's by name. It has the original's
/// parameters, and either returns the original's result, or ends and so lets the original run.
fn with_prologue(
    library: &Library<'_>,
    index: usize,
    original: &FunctionBody<'_>,
    text: &str,
) -> Result<Function> {
    let module = wat::parse_str(text)?;
    let ours = Library::read(&module)?;
    let parameters = library.types[index].params();
    ensure!(parameters == ours.types[0].params(), "a function of the C library has changed");
    let first_local = u32::try_from(parameters.len())?;
    let shift = locals(original)?.iter().map(|it| it.0).sum::<u32>();

    let mut function = Function::new([locals(original)?, locals(&ours.bodies[0])?].concat());
    // The prologue's own `end` closes this block.
    function.instructions().block(BlockType::Empty);
    for operator in ours.bodies[0].get_operators_reader()? {
        let mut operator = operator?;
        match &mut operator {
            Operator::LocalGet { local_index }
            | Operator::LocalSet { local_index }
            | Operator::LocalTee { local_index }
                if *local_index >= first_local =>
            {
                *local_index += shift
            }
            Operator::Call { function_index } => {
                let names = ours.functions.iter().filter(|(_, it)| *it == function_index);
                let found = names.filter_map(|(name, _)| library.functions.get(name)).min();
                *function_index = *found.context("a function of the C library is missing")?;
            }
            _ => {}
        }
        function.instruction(&RoundtripReencoder.instruction(operator)?);
    }
    append(&mut function, original)?;
    Ok(function)
}

/// `write(descriptor, bytes, count)`.
fn with_true_errors(library: &Library<'_>, original: &FunctionBody<'_>) -> Result<Function> {
    let [errno, seek, write_at] = ["__errno_location", "__lseek", "pwrite"]
        .map(|name| library.functions.get(name).copied().with_context(|| format!("no `{name}`")));
    let (errno, seek, write_at) = (errno?, seek?, write_at?);
    let mut operators = original.get_operators_reader()?.into_iter();
    ensure!(operators.all(|it| !matches!(it, Ok(Operator::Return))), "`write` returns early");

    let mut locals = locals(original)?;
    let first = 3 + locals.iter().map(|it| it.0).sum::<u32>();
    let [descriptor, bytes, count, result, at] = [0, 1, 2, 3, 4].map(|it| first + it);
    locals.extend([(4, ValType::I32), (1, ValType::I64)]);
    let mut function = Function::new(locals);
    for (parameter, copy) in (0..).zip([descriptor, bytes, count]) {
        function.instructions().local_get(parameter).local_set(copy);
    }
    function.instructions().block(BlockType::Result(ValType::I32));
    append(&mut function, original)?;

    let mut code = function.instructions();
    code.local_set(result).block(BlockType::Empty);
    code.local_get(result).i32_const(0).i32_ge_s().br_if(0);
    code.call(errno).i32_load(WORD).i32_const(EIO).i32_ne().br_if(0);
    // Only a file has a position.
    code.local_get(descriptor).i64_const(0).i32_const(SEEK_CUR).call(seek).local_set(at);
    code.call(errno).i32_const(EIO).i32_store(WORD);
    code.local_get(at).i64_const(0).i64_lt_s().br_if(0);
    // The library drops a file's streams when its position changes.
    code.local_get(descriptor).i64_const(1).i32_const(SEEK_CUR).call(seek).drop();
    code.local_get(descriptor).local_get(bytes).local_get(count).local_get(at);
    code.call(write_at).local_set(result);
    code.local_get(descriptor).local_get(at);
    code.local_get(result).i32_const(0).local_get(result).i32_const(0).i32_gt_s().select();
    code.i64_extend_i32_u().i64_add().i32_const(SEEK_SET).call(seek).drop();
    code.end().local_get(result).end();
    Ok(function)
}

fn locals(body: &FunctionBody<'_>) -> Result<Vec<(u32, ValType)>> {
    let mut locals = Vec::new();
    for local in body.get_locals_reader()? {
        let (count, ty) = local?;
        locals.push((count, RoundtripReencoder.val_type(ty)?));
    }
    Ok(locals)
}

fn append(function: &mut Function, body: &FunctionBody<'_>) -> Result<()> {
    for operator in body.get_operators_reader()? {
        function.instruction(&RoundtripReencoder.instruction(operator?)?);
    }
    Ok(())
}
