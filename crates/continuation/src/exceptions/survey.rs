//! Which functions may throw, and which of those another module may call.

use wasmparser::types::{CoreTypeId, TypesRef};
use wasmparser::{ExternalKind, FuncType, FunctionBody, Operator, Payload, ValType};

use super::{Result, UNUSUAL};
use crate::transform::{count, reach, referenced_outside_code};

pub(super) struct Survey<'a> {
    pub types: TypesRef<'a>,
    /// Each with its function's index.
    pub bodies: Vec<(u32, FunctionBody<'a>)>,
    throws: Vec<bool>,
    exposed: Vec<bool>,
}

impl<'a> Survey<'a> {
    pub fn of(payloads: &[Payload<'a>], types: TypesRef<'a>) -> Result<Self> {
        let payload_of = |tag| types[types.tag_at(tag)].unwrap_func().params();
        if !(0..types.tag_count()).all(|tag| matches!(payload_of(tag), [] | [ValType::I32])) {
            return Err(UNUSUAL);
        }

        let (mut bodies, mut entries) = (Vec::new(), referenced_outside_code(payloads)?);
        for payload in payloads {
            match payload {
                Payload::CodeSectionEntry(body) => bodies.push(body.clone()),
                Payload::StartSection { func, .. } => _ = entries.insert(*func),
                Payload::ExportSection(exports) => {
                    let exports = exports.clone().into_iter().flatten();
                    let functions = exports.filter(|export| export.kind == ExternalKind::Func);
                    entries.extend(functions.map(|export| export.index));
                }
                _ => {}
            }
        }
        let functions = types.function_count();
        let bodies: Vec<_> = (functions - count(bodies.len())..).zip(bodies).collect();

        let mut callers = vec![Vec::new(); functions as usize];
        let (mut tail_callees, mut throwers) = (callers.clone(), Vec::new());
        for (caller, body) in bodies.iter().map(|(index, body)| (*index as usize, body)) {
            for operator in body.get_operators_reader()? {
                match operator? {
                    Operator::Call { function_index: callee } => {
                        callers[callee as usize].push(caller);
                    }
                    Operator::ReturnCall { function_index: callee } => {
                        callers[callee as usize].push(caller);
                        tail_callees[caller].push(callee as usize);
                    }
                    Operator::CallIndirect { .. }
                    | Operator::ReturnCallIndirect { .. }
                    | Operator::Throw { .. }
                    | Operator::ThrowRef
                    | Operator::Rethrow { .. } => throwers.push(caller),
                    _ => {}
                }
            }
        }
        let exposed = reach(&tail_callees, entries.into_iter().map(|it| it as usize).collect());
        Ok(Self { types, bodies, throws: reach(&callers, throwers), exposed })
    }

    pub fn may_throw(&self, function: u32) -> bool {
        self.throws[function as usize]
    }

    /// Whether it may throw to a caller in another module.
    pub fn is_exposed(&self, function: u32) -> bool {
        self.may_throw(function) && self.exposed[function as usize]
    }

    pub fn has_payload(&self, tag: u32) -> bool {
        !self.signature(self.types.tag_at(tag)).params().is_empty()
    }

    pub fn signature_of(&self, function: u32) -> &FuncType {
        self.signature(self.types.core_function_at(function))
    }

    fn signature(&self, ty: CoreTypeId) -> &FuncType {
        self.types[ty].unwrap_func()
    }
}
