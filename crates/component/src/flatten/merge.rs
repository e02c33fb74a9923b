//! Copies every instance into one module.
//!
//! Calls between instances become direct, and the addresses that a dynamic linker handed out become
//! constants. Segments stay active, so initial memory is still an image that programs can share.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::{self as encoder, ConstExpr, Elements, ExportKind, Instruction};
use wasmparser::{DataKind, ElementKind, KnownCustom, Name, Operator, Payload};

use super::Result;
use super::glue::Glue;
use super::source::Module;
use super::spaces::{Function, Spaces};
use super::wiring::Wiring;
use crate::FlattenError;

type Reencoded<T> = std::result::Result<T, reencode::Error>;

#[derive(Default)]
pub(super) struct Sections {
    pub types: encoder::TypeSection,
    pub imports: encoder::ImportSection,
    pub functions: encoder::FunctionSection,
    tables: encoder::TableSection,
    memories: encoder::MemorySection,
    tags: encoder::TagSection,
    globals: encoder::GlobalSection,
    elements: encoder::ElementSection,
    pub code: encoder::CodeSection,
    data: encoder::DataSection,
    names: BTreeMap<u32, String>,
    /// The instances' start functions, in order.
    pub starts: Vec<u32>,
}

pub(super) fn module(wiring: &Wiring) -> Result<Vec<u8>> {
    if wiring.totals.memories != 1 {
        return Err(FlattenError::unsupported("does not have exactly one memory"));
    }
    let (glue, mut out, mut facts) = (Glue::new(wiring), Sections::default(), Facts::default());
    glue.write_imports(&mut out);
    for (module, spaces) in &wiring.instances {
        // The merged module applies all segments before any code runs. An earlier instance's start
        // function could observe that difference.
        if !out.starts.is_empty() && has_active_segment(module) {
            return Err(FlattenError::unsupported(
                "runs a start function before it is fully linked",
            ));
        }
        let mut renumbering = Renumbering {
            glue: &glue,
            spaces,
            facts: &mut facts,
            first_type: out.types.len(),
            first_element: out.elements.len(),
            first_data: out.data.len(),
        };
        module.payloads.iter().try_for_each(|payload| renumbering.copy(payload, &mut out))?;
    }
    let entry = glue.write_functions(&mut out);
    // `ref.func` may name only declared functions. The original modules declared some by exporting
    // them, and those exports are gone.
    if !facts.referenced.is_empty() {
        out.elements.declared(Elements::Functions(Vec::from_iter(facts.referenced).into()));
    }
    Ok(out.finish(entry))
}

impl Sections {
    fn finish(self, entry: u32) -> Vec<u8> {
        let mut exports = encoder::ExportSection::new();
        exports.export("_start", ExportKind::Func, entry).export("memory", ExportKind::Memory, 0);
        let (mut names, mut functions) = (encoder::NameSection::new(), encoder::NameMap::new());
        self.names.iter().for_each(|(index, name)| functions.append(*index, name));
        names.functions(&functions);

        let mut module = encoder::Module::new();
        module.section(&self.types).section(&self.imports).section(&self.functions);
        module.section(&self.tables).section(&self.memories);
        // Even an empty section of tags would count as a use of exceptions.
        if !self.tags.is_empty() {
            module.section(&self.tags);
        }
        module.section(&self.globals).section(&exports).section(&self.elements);
        module.section(&encoder::DataCountSection { count: self.data.len() });
        module.section(&self.code).section(&self.data).section(&names);
        module.finish()
    }
}

/// What is known of the merged module so far.
#[derive(Default)]
struct Facts {
    /// By global: its value, if that never changes.
    constants: Vec<Option<Instruction<'static>>>,
    /// The functions that code takes a reference to.
    referenced: BTreeSet<u32>,
}

/// From one instance's indices to the merged module's.
struct Renumbering<'a> {
    glue: &'a Glue<'a>,
    spaces: &'a Spaces,
    facts: &'a mut Facts,
    first_type: u32,
    first_element: u32,
    first_data: u32,
}

impl Renumbering<'_> {
    fn copy(&mut self, payload: &Payload, out: &mut Sections) -> Reencoded<()> {
        match payload {
            Payload::TypeSection(all) => self.parse_type_section(&mut out.types, all.clone())?,
            Payload::FunctionSection(all) => {
                self.parse_function_section(&mut out.functions, all.clone())?;
            }
            Payload::TableSection(all) => self.parse_table_section(&mut out.tables, all.clone())?,
            Payload::MemorySection(all) => {
                self.parse_memory_section(&mut out.memories, all.clone())?;
            }
            Payload::TagSection(all) => self.parse_tag_section(&mut out.tags, all.clone())?,
            Payload::GlobalSection(all) => {
                for global in all.clone() {
                    let global = global?;
                    let value = self.evaluate(&global.init_expr)?;
                    let initial = ConstExpr::extended([value.clone()]);
                    out.globals.global(self.global_type(global.ty)?, &initial);
                    self.facts.constants.push((!global.ty.mutable).then_some(value));
                }
            }
            Payload::StartSection { func, .. } => out.starts.push(self.function_index(*func)?),
            Payload::ElementSection(all) => {
                self.parse_element_section(&mut out.elements, all.clone())?;
            }
            Payload::CodeSectionEntry(body) => {
                self.parse_function_body(&mut out.code, body.clone())?;
            }
            Payload::DataSection(all) => self.parse_data_section(&mut out.data, all.clone())?,
            Payload::CustomSection(custom) => self.copy_names(custom.as_known(), &mut out.names),
            _ => {}
        }
        Ok(())
    }

    /// Validation does not cover name sections, and only backtraces use them, so errors are
    /// ignored.
    fn copy_names(&self, section: KnownCustom, names: &mut BTreeMap<u32, String>) {
        let KnownCustom::Name(subsections) = section else { return };
        for subsection in subsections.map_while(std::result::Result::ok) {
            let Name::Function(namings) = subsection else { continue };
            for naming in namings.into_iter().map_while(std::result::Result::ok) {
                if let Some(&function @ Function::Defined(_)) =
                    self.spaces.functions.get(naming.index as usize)
                {
                    names.entry(self.glue.index(function)).or_insert_with(|| naming.name.into());
                }
            }
        }
    }

    fn constant(&self, global: u32) -> Option<Instruction<'static>> {
        self.facts.constants[self.spaces.globals[global as usize] as usize].clone()
    }

    /// Evaluates a constant expression now. It may read only imported globals, and the merged
    /// module has none.
    fn evaluate(&mut self, expression: &wasmparser::ConstExpr) -> Reencoded<Instruction<'static>> {
        use Instruction::{I32Const, I64Const};
        let mut stack = Vec::new();
        for operator in expression.get_operators_reader() {
            let value = match operator? {
                Operator::End => break,
                Operator::I32Const { value } => Some(I32Const(value)),
                Operator::I64Const { value } => Some(I64Const(value)),
                Operator::F32Const { value } => Some(Instruction::F32Const(value.into())),
                Operator::F64Const { value } => Some(Instruction::F64Const(value.into())),
                Operator::V128Const { value } => Some(Instruction::V128Const(value.i128())),
                Operator::RefNull { hty } => Some(Instruction::RefNull(self.heap_type(hty)?)),
                Operator::RefFunc { function_index } => {
                    Some(Instruction::RefFunc(self.function_index(function_index)?))
                }
                Operator::GlobalGet { global_index } => self.constant(global_index),
                binary => match (binary, stack.pop().zip(stack.pop())) {
                    (Operator::I32Add, Some((I32Const(b), I32Const(a)))) => {
                        Some(I32Const(a.wrapping_add(b)))
                    }
                    (Operator::I32Sub, Some((I32Const(b), I32Const(a)))) => {
                        Some(I32Const(a.wrapping_sub(b)))
                    }
                    (Operator::I32Mul, Some((I32Const(b), I32Const(a)))) => {
                        Some(I32Const(a.wrapping_mul(b)))
                    }
                    (Operator::I64Add, Some((I64Const(b), I64Const(a)))) => {
                        Some(I64Const(a.wrapping_add(b)))
                    }
                    (Operator::I64Sub, Some((I64Const(b), I64Const(a)))) => {
                        Some(I64Const(a.wrapping_sub(b)))
                    }
                    (Operator::I64Mul, Some((I64Const(b), I64Const(a)))) => {
                        Some(I64Const(a.wrapping_mul(b)))
                    }
                    _ => None,
                },
            };
            stack.push(value.ok_or(reencode::Error::InvalidConstExpr)?);
        }
        stack.pop().ok_or(reencode::Error::InvalidConstExpr)
    }
}

impl Reencode for Renumbering<'_> {
    type Error = Infallible;

    fn type_index(&mut self, ty: u32) -> Reencoded<u32> {
        Ok(self.first_type + ty)
    }

    fn function_index(&mut self, function: u32) -> Reencoded<u32> {
        Ok(self.glue.index(self.spaces.functions[function as usize]))
    }

    fn table_index(&mut self, table: u32) -> Reencoded<u32> {
        Ok(self.spaces.tables[table as usize])
    }

    fn global_index(&mut self, global: u32) -> Reencoded<u32> {
        Ok(self.spaces.globals[global as usize])
    }

    fn tag_index(&mut self, tag: u32) -> Reencoded<u32> {
        Ok(self.spaces.tags[tag as usize])
    }

    fn element_index(&mut self, element: u32) -> Reencoded<u32> {
        Ok(self.first_element + element)
    }

    fn data_index(&mut self, data: u32) -> Reencoded<u32> {
        Ok(self.first_data + data)
    }

    fn const_expr(&mut self, expression: wasmparser::ConstExpr) -> Reencoded<ConstExpr> {
        Ok(ConstExpr::extended([self.evaluate(&expression)?]))
    }

    fn instruction<'o>(&mut self, operator: Operator<'o>) -> Reencoded<Instruction<'o>> {
        let constant = match operator {
            Operator::GlobalGet { global_index } => self.constant(global_index),
            _ => None,
        };
        let instruction = match constant {
            Some(constant) => constant,
            None => reencode::utils::instruction(self, operator)?,
        };
        if let Instruction::RefFunc(function) = instruction {
            self.facts.referenced.insert(function);
        }
        Ok(instruction)
    }
}

fn has_active_segment(module: &Module) -> bool {
    module.payloads.iter().any(|payload| match payload {
        Payload::ElementSection(all) => all
            .clone()
            .into_iter()
            .flatten()
            .any(|it| matches!(it.kind, ElementKind::Active { .. })),
        Payload::DataSection(all) => {
            all.clone().into_iter().flatten().any(|it| matches!(it.kind, DataKind::Active { .. }))
        }
        _ => false,
    })
}
