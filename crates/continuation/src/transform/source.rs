//! The module as it came, parsed and validated except for function bodies.

use std::collections::HashMap;

use wasmparser::types::Types;
use wasmparser::{
    BlockType, Export, ExternalKind, FuncToValidate, FuncValidator, FuncValidatorAllocations,
    FunctionBody, Import, KnownCustom, Parser, Payload, TypeRef, ValType, ValidPayload, Validator,
    ValidatorResources,
};

use super::{Result, count};
use crate::abi::{self, Kind};
use crate::{TransformError, features};

pub(super) struct Source<'a> {
    pub wasm: &'a [u8],
    /// Every section but the code.
    pub sections: Vec<Payload<'a>>,
    pub types: Types,
    /// By type index.
    pub signatures: Vec<Signature>,
    /// The distinct lists of result types, always with the empty one.
    pub shapes: Vec<Vec<Kind>>,
    /// The type index of each function, imports first.
    pub function_types: Vec<u32>,
    pub imported_functions: Vec<Import<'a>>,
    pub functions: Vec<Function<'a>>,
    /// The global that stands for the [count of steps](abi::STEPS_VIEW).
    pub steps_view: Option<u32>,
    /// Whether the branch at an offset is mostly taken, where the module says.
    pub hints: HashMap<usize, bool>,
}

pub(super) struct Signature {
    pub params: Vec<Kind>,
    /// An index into [`Source::shapes`].
    pub shape: u32,
    /// The first type index with this signature. Indirect calls compare types by structure.
    pub canonical: u32,
}

pub(super) struct Function<'a> {
    pub body: FunctionBody<'a>,
    context: FuncToValidate<ValidatorResources>,
}

impl<'a> Source<'a> {
    pub fn parse(wasm: &'a [u8]) -> Result<Self> {
        let mut validator = Validator::new_with_features(features::ACCEPTED);
        let mut parser = Parser::new(0);
        parser.set_features(features::ACCEPTED);
        let (mut sections, mut functions) = (Vec::new(), Vec::new());
        for payload in parser.parse_all(wasm) {
            let payload = payload?;
            match validator.payload(&payload)? {
                ValidPayload::Func(context, body) => functions.push(Function { body, context }),
                ValidPayload::End(types) => return Self::index(wasm, sections, types, functions),
                _ => sections.push(payload),
            }
        }
        Err(TransformError::Invalid("it has no end".into()))
    }

    fn index(
        wasm: &'a [u8],
        sections: Vec<Payload<'a>>,
        types: Types,
        functions: Vec<Function<'a>>,
    ) -> Result<Self> {
        let (signatures, shapes) = signatures(&types);
        let (mut function_types, mut imported_functions) = (Vec::new(), Vec::new());
        let mut steps_view = None;
        for section in &sections {
            match section {
                Payload::ImportSection(imports) => {
                    for import in imports.clone().into_imports() {
                        let import = import?;
                        refuse_reserved(import.module)?;
                        if let TypeRef::Func(ty) = import.ty {
                            function_types.push(ty);
                            imported_functions.push(import);
                        }
                    }
                }
                Payload::FunctionSection(types) => {
                    for ty in types.clone() {
                        function_types.push(ty?);
                    }
                }
                Payload::ExportSection(exports) => {
                    for export in exports.clone() {
                        let Export { name, kind, index } = export?;
                        refuse_reserved(name)?;
                        if (name, kind) == (abi::STEPS_VIEW, ExternalKind::Global) {
                            let global = types.as_ref().global_at(index);
                            let fits = global.content_type == ValType::I64 && !global.mutable;
                            steps_view = fits.then_some(index);
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(Self {
            hints: hints(&sections, &functions, imported_functions.len()),
            wasm,
            sections,
            types,
            signatures,
            shapes,
            function_types,
            imported_functions,
            functions,
            steps_view,
        })
    }

    pub fn signature_of(&self, function: u32) -> &Signature {
        &self.signatures[self.function_types[function as usize] as usize]
    }

    pub fn results(&self, shape: u32) -> &[Kind] {
        &self.shapes[shape as usize]
    }

    pub fn empty_shape(&self) -> u32 {
        count(self.shapes.iter().position(Vec::is_empty).expect("it is always listed"))
    }

    /// The parameters and results of a block.
    pub fn block_signature(&self, ty: BlockType) -> (&[Kind], &[Kind]) {
        match ty {
            BlockType::Empty => (&[], &[]),
            BlockType::Type(ty) => {
                const KINDS: &[Kind] = &Kind::ALL;
                (&[], std::slice::from_ref(&KINDS[Kind::from(ty) as usize]))
            }
            BlockType::FuncType(ty) => {
                let signature = &self.signatures[ty as usize];
                (&signature.params, self.results(signature.shape))
            }
        }
    }
}

impl Function<'_> {
    pub fn index(&self) -> u32 {
        self.context.index
    }

    pub fn validator(&self) -> FuncValidator<&ValidatorResources> {
        let FuncToValidate { ref resources, index, ty, features } = self.context;
        FuncToValidate { resources, index, ty, features }
            .into_validator(FuncValidatorAllocations::default())
    }
}

impl From<ValType> for Kind {
    fn from(ty: ValType) -> Self {
        match ty {
            ValType::I32 => Self::I32,
            ValType::I64 => Self::I64,
            ValType::F32 => Self::F32,
            ValType::F64 => Self::F64,
            ValType::V128 => Self::V128,
            ValType::EXTERNREF => Self::ExternRef,
            ValType::Ref(_) => Self::FuncRef,
        }
    }
}

fn signatures(types: &Types) -> (Vec<Signature>, Vec<Vec<Kind>>) {
    let kinds = |types: &[ValType]| types.iter().copied().map(Kind::from).collect::<Vec<_>>();
    let mut shapes = Vec::new();
    let (mut shape_of, mut first_with) = (HashMap::new(), HashMap::new());
    let signatures = (0..types.as_ref().core_type_count_in_module()).map(|index| {
        let ty = types[types.as_ref().core_type_at_in_module(index)].unwrap_func();
        let shape = *shape_of.entry(ty.results()).or_insert_with(|| {
            shapes.push(kinds(ty.results()));
            count(shapes.len() - 1)
        });
        let canonical = *first_with.entry(ty).or_insert(index);
        Signature { params: kinds(ty.params()), shape, canonical }
    });
    let signatures = signatures.collect();
    if !shapes.contains(&Vec::new()) {
        shapes.push(Vec::new());
    }
    (signatures, shapes)
}

/// Hints never make a module invalid, so those that cannot be read are left out.
fn hints(sections: &[Payload], functions: &[Function], imported: usize) -> HashMap<usize, bool> {
    let mut hints = HashMap::new();
    for section in sections {
        let Payload::CustomSection(custom) = section else { continue };
        let KnownCustom::BranchHints(reader) = custom.as_known() else { continue };
        for listed in reader.into_iter().map_while(|listed| listed.ok()) {
            let defined = (listed.func as usize).checked_sub(imported);
            let Some(function) = defined.and_then(|at| functions.get(at)) else { continue };
            let start = function.body.range().start;
            let listed = listed.hints.into_iter().map_while(|hint| hint.ok());
            hints.extend(listed.map(|hint| (start + hint.func_offset as usize, hint.taken)));
        }
    }
    hints
}

fn refuse_reserved(name: &str) -> Result<()> {
    if name.starts_with(abi::PREFIX) {
        return Err(TransformError::Reserved(name.into()));
    }
    Ok(())
}
