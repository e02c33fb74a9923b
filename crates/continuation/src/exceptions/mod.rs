//! Rewrites exceptions as ordinary code, whose state can be saved like any other.
//!
//! An engine's exceptions are objects in a heap that it does not expose. Here an exception is a
//! number, and so is a reference to one:
//!
//! ```text
//! ┌───────────────────┬─────────────┐
//! │ its tag, plus one │ its payload │   an i64, which is zero for none
//! └───────────────────┴─────────────┘
//! ```
//!
//! A throw puts that number in a global, and branches to the nearest handler in its function, or
//! else returns. Each call that may throw is followed by a test of the global. The payload has room
//! for one `i32`, which is what LLVM throws for C++, Rust and `longjmp`.

mod body;
mod survey;

use std::convert::Infallible;

use rayon::prelude::*;
use wasm_encoder::reencode::{self, Reencode, utils};
use wasm_encoder::{
    CodeSection, ConstExpr, ExportSection, GlobalSection, GlobalType, ImportSection, Instruction,
    Module, RawSection, SectionId, TypeSection, ValType,
};
use wasmparser::{AbstractHeapType, ExternalKind, HeapType, Operator, Parser, Payload, Validator};

use self::survey::Survey;
use crate::TransformError;
use crate::features::{self, ACCEPTED, EXCEPTIONS};

type Result<T> = std::result::Result<T, TransformError>;
type Reencoded<T> = std::result::Result<T, reencode::Error>;

const UNUSUAL: TransformError = TransformError::Unsupported {
    feature: "exception handling beyond what LLVM emits",
    remedy: "import no tags, give each one i32 at most, and keep exceptions out of tables",
};

/// Returns a module that behaves like `wasm`, and has neither encoding of exceptions. Its tags must be its
/// own, and are no longer exported: an exception that would leave the module traps instead.
///
/// [`transform`](crate::transform) calls this when it has to.
pub fn lower_exceptions(wasm: &[u8]) -> Result<Vec<u8>> {
    let types = Validator::new_with_features(ACCEPTED | EXCEPTIONS).validate_all(wasm);
    let types = types.map_err(|error| features::diagnose(wasm).unwrap_or_else(|| error.into()))?;
    let payloads = Parser::new(0).parse_all(wasm).collect::<wasmparser::Result<Vec<_>>>()?;
    let survey = Survey::of(&payloads, types.as_ref())?;
    let lowered = assemble(wasm, &payloads, &survey)?;
    // What was not lowered, such as a `try` with parameters, has made the module invalid.
    Validator::new_with_features(ACCEPTED).validate_all(&lowered).map_err(|_| UNUSUAL)?;
    Ok(lowered)
}

fn assemble(wasm: &[u8], payloads: &[Payload], survey: &Survey) -> Result<Vec<u8>> {
    let mut module = Module::new();
    let mut globals = Some(GlobalSection::new());
    for payload in payloads {
        let Some((id, range)) = payload.as_section() else { continue };
        if let Some(mut globals) = globals.take_if(|_| follows_globals(id)) {
            Survey::declare_globals(&mut globals);
            module.section(&globals);
        }
        match (payload, &mut globals) {
            (Payload::TypeSection(old), _) => {
                let mut types = TypeSection::new();
                AsNumbers.parse_type_section(&mut types, old.clone())?;
                module.section(&types);
            }
            (Payload::ImportSection(old), _) => {
                let mut imports = ImportSection::new();
                AsNumbers.parse_import_section(&mut imports, old.clone())?;
                module.section(&imports);
            }
            (Payload::GlobalSection(old), Some(globals)) => {
                AsNumbers.parse_global_section(globals, old.clone())?;
            }
            (Payload::ExportSection(old), _) => {
                let mut exports = ExportSection::new();
                for export in old.clone() {
                    let export = export?;
                    if export.kind != ExternalKind::Tag {
                        AsNumbers.parse_export(&mut exports, export)?;
                    }
                }
                module.section(&exports);
            }
            (Payload::CodeSectionStart { .. }, _) => _ = module.section(&code(survey)?),
            (Payload::TagSection(_), _) => {}
            // Branch hints name instructions by their offsets, which have changed.
            (Payload::CustomSection(it), _) if it.name().starts_with("metadata.code.") => {}
            _ => _ = module.section(&RawSection { id, data: &wasm[range] }),
        }
    }
    if let Some(globals) = globals {
        module.section(&globals);
    }
    Ok(module.finish())
}

fn follows_globals(section: u8) -> bool {
    (SectionId::Export as u8..=SectionId::DataCount as u8).contains(&section)
}

fn code(survey: &Survey) -> Result<CodeSection> {
    let bodies = survey.bodies.par_iter().map(|(index, old)| body::lower(survey, *index, old));
    let mut code = CodeSection::new();
    bodies.collect::<Result<Vec<_>>>()?.iter().for_each(|body| _ = code.function(body));
    Ok(code)
}

impl Survey<'_> {
    /// The global that holds the exception in flight.
    fn thrown(&self) -> u32 {
        self.types.global_count()
    }

    /// The global by which a caller tells an [exposed](Self::is_exposed) function that it will test
    /// for an exception. A caller in another module would take the function's zeros for results.
    fn will_test(&self) -> u32 {
        self.thrown() + 1
    }

    fn declare_globals(globals: &mut GlobalSection) {
        let mutable = |val_type| GlobalType { val_type, mutable: true, shared: false };
        globals.global(mutable(ValType::I64), &ConstExpr::i64_const(0));
        globals.global(mutable(ValType::I32), &ConstExpr::i32_const(0));
    }
}

/// Turns references to exceptions into numbers.
struct AsNumbers;

impl Reencode for AsNumbers {
    type Error = Infallible;

    fn val_type(&mut self, ty: wasmparser::ValType) -> Reencoded<ValType> {
        match ty {
            wasmparser::ValType::Ref(it) if is_exception(it.heap_type()) => Ok(ValType::I64),
            _ => utils::val_type(self, ty),
        }
    }

    fn instruction<'a>(&mut self, operator: Operator<'a>) -> Reencoded<Instruction<'a>> {
        match operator {
            Operator::RefNull { hty } if is_exception(hty) => Ok(Instruction::I64Const(0)),
            _ => utils::instruction(self, operator),
        }
    }
}

fn is_exception(ty: HeapType) -> bool {
    matches!(ty, HeapType::Abstract { ty: AbstractHeapType::Exn | AbstractHeapType::NoExn, .. })
}
