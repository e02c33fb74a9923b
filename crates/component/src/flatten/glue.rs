//! The imports of the merged module, and the functions that the flattening generates.
//!
//! ```text
//! function indices:  place │ exit │ one import for each lowering │ defined │ wrappers │ _start
//! ```

use wasm_encoder::{BlockType, EntityType, ValType};

use super::count;
use super::merge::Sections;
use super::spaces::Function;
use super::wiring::Wiring;
use crate::abi::{Import, Shape, Type};
use crate::{IMPORTS, PLACE};

const PLACE_INDEX: u32 = 0;
const EXIT_INDEX: u32 = 1;
const FIRST_LOWERING: u32 = 2;

pub(super) struct Glue<'a> {
    wiring: &'a Wiring<'a>,
    first_defined: u32,
    /// What the guest calls for each lowering: its wrapper if it allocates, else its import.
    lowered: Vec<u32>,
    entry: u32,
}

impl<'a> Glue<'a> {
    pub fn new(wiring: &'a Wiring<'a>) -> Self {
        let first_defined = FIRST_LOWERING + count(wiring.lowerings.len());
        let mut next = first_defined + wiring.totals.functions;
        let mut lowered = Vec::new();
        for (import, lowering) in (FIRST_LOWERING..).zip(&wiring.lowerings) {
            lowered.push(if lowering.allocator.is_some() { next } else { import });
            next += u32::from(lowering.allocator.is_some());
        }
        Self { wiring, first_defined, lowered, entry: next }
    }

    pub fn index(&self, function: Function) -> u32 {
        match function {
            Function::Lowered(lowering) => self.lowered[lowering],
            Function::Defined(defined) => self.first_defined + defined,
        }
    }

    /// Each import gets the type with its own index, so this comes first.
    pub fn write_imports(&self, out: &mut Sections) {
        let exit = Import {
            interface: "wasi:cli/exit@0.2.0".into(),
            function: "exit".into(),
            params: Shape::Record(vec![Type::outcome()]).into(),
            result: Type::unit(),
        };
        let lowerings = self.wiring.lowerings.iter().map(|lowering| &lowering.import);
        let typed = [&exit].into_iter().chain(lowerings).map(|it| (it.name(), it.core_type()));
        let place = (PLACE.to_owned(), [vec![ValType::I32], vec![ValType::I32; 2]]);
        for (name, [params, results]) in [place].into_iter().chain(typed) {
            out.imports.import(IMPORTS, &name, EntityType::Function(out.types.len()));
            out.types.ty().function(params, results);
        }
    }

    /// Comes after every instance. Returns the index of the entry point.
    pub fn write_functions(&self, out: &mut Sections) -> u32 {
        for (import, lowering) in (FIRST_LOWERING..).zip(&self.wiring.lowerings) {
            if let Some(allocator) = lowering.allocator {
                let [params, _] = lowering.import.core_type();
                out.functions.function(import);
                out.code.function(&wrapper(import, count(params.len()), self.index(allocator)));
            }
        }
        let mut entry = wasm_encoder::Function::new([]);
        let mut code = entry.instructions();
        for start in &out.starts {
            code.call(*start);
        }
        code.call(self.index(self.wiring.run)).call(EXIT_INDEX).end();
        out.functions.function(out.types.len());
        out.types.ty().function([], []);
        out.code.function(&entry);
        self.entry
    }
}

/// Calls `import`, and then allocates whatever its result needs.
fn wrapper(import: u32, params: u32, allocator: u32) -> wasm_encoder::Function {
    let [address, align, size] = [params, params + 1, params + 2];
    let mut function = wasm_encoder::Function::new([(3, ValType::I32)]);
    let mut code = function.instructions();
    for param in 0..params {
        code.local_get(param);
    }
    code.call(import).loop_(BlockType::Empty);
    code.local_get(address).call(PLACE_INDEX).local_set(size).local_tee(align);
    code.if_(BlockType::Empty);
    code.i32_const(0).i32_const(0).local_get(align).local_get(size).call(allocator);
    code.local_set(address).br(1).end().end().end();
    function
}
