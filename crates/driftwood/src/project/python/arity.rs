//! Lets CPython call an extension's functions that declare another number of parameters than it passes.
//!
//! C that leaves out an unused parameter works natively, and in Pyodide, which adapts such calls. In
//! WebAssembly the call would trap, and nothing tells a function's type while the program runs. But
//! the linker has fixed each one's place in the table, so those calls go through a switch on that.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use wasm_encoder::{BlockType, Encode, Function, InstructionSink, SectionId};
use wasmparser::{
    BinaryReader, ComponentAlias, FuncType, Instance, Operator, Parser, Payload, ValType,
};

use super::library::{CORE_MODULE, Library, replace_sections};

/// The functions of CPython that call an extension's method, getter or setter.
const CALLERS: [&str; 10] = [
    "_PyEval_EvalFrameDefault",
    "cfunction_call",
    "cfunction_vectorcall_NOARGS",
    "cfunction_vectorcall_O",
    "getset_get",
    "getset_set",
    "method_vectorcall_NOARGS",
    "method_vectorcall_O",
    "method_vectorcall_VARARGS",
    "method_vectorcall_VARARGS_KEYWORDS",
];

/// How many words those pass. Each count gets a switch.
const PASSED: [u32; 2] = [2, 3];
const ARITY_MAX: u32 = 3;

/// The number of parameters of a function, by its place in the table.
type Arities = BTreeMap<u32, u32>;

pub fn adapt_calls(component: &[u8]) -> Result<Vec<u8>> {
    let arities = arities_in_extensions(component)?;
    replace_sections(component, CORE_MODULE, |module| {
        let library = Library::read(module)?;
        if !is_interpreter(&library) {
            return Ok(module.to_vec());
        }
        let module = replace_sections(module, SectionId::Code.into(), |_| {
            code_with_switches(&library, module, &arities)
        })?;
        replace_sections(&module, SectionId::Function.into(), |declared| {
            let mut reader = BinaryReader::new(declared, 0);
            let mut section = Vec::new();
            (reader.read_var_u32()? as usize + PASSED.len()).encode(&mut section);
            section.extend(&declared[reader.current_position()..]);
            for passed in PASSED {
                type_with(&library, passed + 1)?.encode(&mut section);
            }
            Ok(section)
        })
    })
}

fn is_interpreter(library: &Library<'_>) -> bool {
    library.defined(CALLERS[0]).is_some()
}

/// The linker exports each library's first place as a constant, and looks that up just before it
/// instantiates the library.
fn arities_in_extensions(component: &[u8]) -> Result<Arities> {
    let (mut libraries, mut arities, mut base) = (Vec::new(), Arities::new(), None);
    for payload in Parser::new(0).parse_all(component) {
        match payload? {
            Payload::ModuleSection { unchecked_range, .. } => {
                let module = component.get(unchecked_range).context("a module is cut short")?;
                libraries.push(Library::read(module)?);
            }
            Payload::ComponentAliasSection(aliases) => {
                for alias in aliases {
                    if let ComponentAlias::CoreInstanceExport { name, .. } = alias?
                        && name.ends_with(":table_base")
                    {
                        base = libraries.iter().find_map(|it| it.constant(name));
                    }
                }
            }
            Payload::InstanceSection(instances) => {
                for instance in instances {
                    let Instance::Instantiate { module_index, .. } = instance? else { continue };
                    let library = libraries.get(module_index as usize).context("no such module")?;
                    if let Some(base) = base.take()
                        && library.is_extension
                        && !is_interpreter(library)
                    {
                        let found = library.elements.iter().map(|it| arity(library.type_of(*it)?));
                        arities.extend((base..).zip(found).filter_map(|(at, it)| Some((at, it?))));
                    }
                }
            }
            _ => {}
        }
    }
    arities.retain(|_, arity| *arity <= ARITY_MAX);
    // `stacks.wat` is one.
    ensure!(
        !arities.is_empty(),
        "cannot find the extensions in what this componentize-py has made"
    );
    Ok(arities)
}

/// If it takes only words and returns one, how many it takes.
fn arity(ty: &FuncType) -> Option<u32> {
    let is_plain =
        ty.results() == [ValType::I32] && ty.params().iter().all(|it| *it == ValType::I32);
    u32::try_from(ty.params().len()).ok().filter(|_| is_plain)
}

fn type_with(library: &Library<'_>, wanted: u32) -> Result<u32> {
    let found = (0..).zip(&library.signatures).find(|(_, ty)| arity(ty) == Some(wanted));
    Ok(found.with_context(|| format!("CPython has no function of {wanted} words"))?.0)
}

fn code_with_switches(library: &Library<'_>, module: &[u8], arities: &Arities) -> Result<Vec<u8>> {
    let callers = CALLERS.map(|name| library.defined(name).with_context(|| format!("no `{name}`")));
    let callers = callers.into_iter().collect::<Result<Vec<_>>>()?;
    let first_switch = library.imported_functions + u32::try_from(library.bodies.len())?;
    let switch_for = |type_index: u32| {
        let passed = arity(library.signatures.get(type_index as usize)?)?;
        Some((first_switch..).zip(PASSED).find(|(_, count)| *count == passed)?.0)
    };
    let mut section = Vec::new();
    (library.bodies.len() + PASSED.len()).encode(&mut section);
    for (index, body) in library.bodies.iter().enumerate() {
        let (mut code, mut copied) = (Vec::new(), body.range().start);
        let mut operators = body.get_operators_reader()?;
        while callers.contains(&index) && !operators.eof() {
            if let (Operator::CallIndirect { type_index, .. }, at) = operators.read_with_offset()?
                && let Some(switch) = switch_for(type_index)
            {
                code.extend(&module[copied..at]);
                InstructionSink::new(&mut code).call(switch);
                copied = operators.original_position();
            }
        }
        code.extend(&module[copied..body.range().end]);
        code.encode(&mut section);
    }
    for passed in PASSED {
        switch(library, passed, arities)?.encode(&mut section);
    }
    Ok(section)
}

/// Takes what `call_indirect` would. It drops the arguments that the callee lacks, or adds a null.
fn switch(library: &Library<'_>, passed: u32, arities: &Arities) -> Result<Function> {
    let (callee, mut function) = (passed, Function::new([]));
    let first = arities.keys().next().copied().unwrap_or(0);
    let last = arities.keys().next_back().copied().unwrap_or(0);
    let mut code = function.instructions();
    for _ in 0..=ARITY_MAX {
        code.block(BlockType::Empty);
    }
    code.local_get(callee).i32_const(first.cast_signed()).i32_sub();
    let labels: Vec<_> = (first..=last).map(|at| *arities.get(&at).unwrap_or(&passed)).collect();
    code.br_table(labels, passed);
    for arity in 0..=ARITY_MAX {
        code.end();
        for argument in 0..arity {
            if argument < passed {
                code.local_get(argument)
            } else {
                code.i32_const(0)
            };
        }
        code.local_get(callee).call_indirect(0, type_with(library, arity)?).return_();
    }
    code.end();
    Ok(function)
}
