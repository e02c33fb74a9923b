//! Sends Go's indirect calls through a switch that all instances share.
//!
//! Go calls indirectly for every interface method, every closure, and every frame that a goroutine
//! returns to after it has waited. Wasmtime looks each callee up in two arrays of the instance's
//! own, and when hundreds of instances take turns on a core, both have left its caches and its TLB
//! every time. Go never changes its table, so the lookup can just as well be code.

use rayon::prelude::*;
use wasm_encoder::{BlockType, Function, InstructionSink, Module, RawSection, SectionId};
use wasmparser::{
    ElementItems, ElementKind, ElementSectionReader, FuncType, FunctionBody, Operator as Op,
    Parser, Payload, TypeRef, ValType,
};

use super::sections::{encoded, extended};

/// Every Go function has the module's first type: it takes the place to enter at, and returns
/// whether it unwound.
pub(super) const GO_TYPE: u32 = 0;
/// `(func (param $pc i32) (param $slot i32) (result i32))`
const SWITCH_TYPE: &[u8] = &[0x60, 2, 0x7f, 0x7f, 1, 0x7f];

/// `None` if the module is not as Go's linker leaves one.
pub(super) fn add(wasm: &[u8]) -> Option<Vec<u8>> {
    let payloads: Vec<_> = Parser::new(0).parse_all(wasm).collect::<Result<_, _>>().ok()?;
    let (mut type_count, mut function_types, mut bodies) = (0, Vec::new(), Vec::new());
    let mut table = None;
    for payload in &payloads {
        match payload {
            Payload::TypeSection(types) => {
                let first = types.clone().into_iter_err_on_gc_types().next()?.ok()?;
                if first != FuncType::new([ValType::I32], [ValType::I32]) {
                    return None;
                }
                type_count = types.count();
            }
            Payload::ImportSection(imports) => {
                for import in imports.clone().into_imports() {
                    let TypeRef::Func(ty) = import.ok()?.ty else { return None };
                    function_types.push(ty);
                }
            }
            Payload::FunctionSection(functions) => {
                for ty in functions.clone() {
                    function_types.push(ty.ok()?);
                }
            }
            Payload::ElementSection(segments) => table = Table::read(segments),
            Payload::CodeSectionEntry(body) => bodies.push(body),
            _ => {}
        }
    }
    let switch = u32::try_from(function_types.len()).ok()?;
    let mut bodies: Vec<_> =
        bodies.par_iter().map(|body| redirect(wasm, body, switch)).collect::<Option<_>>()?;
    bodies.push(table?.switch(&function_types).into_raw_body());

    let mut module = Module::new();
    for (id, range) in payloads.iter().filter_map(Payload::as_section) {
        let section = wasm.get(range)?;
        let data = &match id {
            _ if id == SectionId::Type as u8 => extended(section, &[SWITCH_TYPE])?,
            _ if id == SectionId::Function as u8 => extended(section, &[&encoded(&type_count)])?,
            _ if id == SectionId::Code as u8 => {
                encoded(&bodies.iter().map(Vec::as_slice).collect::<Vec<_>>()[..])
            }
            _ => section.to_vec(),
        };
        module.section(&RawSection { id, data });
    }
    Some(module.finish())
}

pub(super) struct Table {
    pub first_slot: i32,
    pub functions: Vec<u32>,
}

impl Table {
    pub fn read(segments: &ElementSectionReader) -> Option<Self> {
        let segment =
            segments.clone().into_iter().next().filter(|_| segments.count() == 1)?.ok()?;
        let (
            ElementKind::Active { table_index: None | Some(0), offset_expr },
            ElementItems::Functions(functions),
        ) = (segment.kind, segment.items)
        else {
            return None;
        };
        let offset: Vec<_> = offset_expr.get_operators_reader().into_iter().collect();
        let [Ok(Op::I32Const { value: first_slot }), Ok(Op::End)] = offset[..] else { return None };
        Some(Self { first_slot, functions: functions.into_iter().collect::<Result<_, _>>().ok()? })
    }

    /// Any slot that holds no Go function is left to the real table, which traps as it would have.
    fn switch(&self, function_types: &[u32]) -> Function {
        let mut switch = Function::new([]);
        let mut code = switch.instructions();
        for _ in 0..=self.functions.len() {
            code.block(BlockType::Empty);
        }
        let labels = (0..).zip(&self.functions).map(|(label, _)| label).collect::<Vec<u32>>();
        let elsewhere = labels.last().map_or(0, |last| last + 1);
        code.local_get(1).i32_const(self.first_slot).i32_sub().br_table(labels, elsewhere);
        for (labels_left, &function) in (0..elsewhere).rev().zip(&self.functions) {
            code.end();
            match function_types.get(function as usize) {
                Some(&GO_TYPE) => code.local_get(0).return_call(function),
                _ => code.br(labels_left),
            };
        }
        code.end().local_get(0).local_get(1).return_call_indirect(0, GO_TYPE).end();
        switch
    }
}

/// A body whose indirect calls go to `switch`, or `None` if it changes a table.
fn redirect(wasm: &[u8], body: &FunctionBody, switch: u32) -> Option<Vec<u8>> {
    let (mut redirected, mut copied) = (Vec::new(), body.range().start);
    let mut ops = body.get_operators_reader().ok()?;
    while !ops.eof() {
        match ops.read_with_offset().ok()? {
            (Op::CallIndirect { type_index: GO_TYPE, table_index: 0 }, at) => {
                redirected.extend_from_slice(&wasm[copied..at]);
                InstructionSink::new(&mut redirected).call(switch);
                copied = ops.original_position();
            }
            (Op::TableSet { .. } | Op::TableFill { .. }, _)
            | (Op::TableInit { .. } | Op::TableCopy { .. }, _) => return None,
            _ => {}
        }
    }
    redirected.extend_from_slice(&wasm[copied..body.range().end]);
    Some(redirected)
}
