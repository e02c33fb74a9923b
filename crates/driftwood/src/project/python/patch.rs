//! Replaces functions of a linked library.
//!
//! A patch is the text of a module. Each function that it exports takes the place of the library's
//! of that name, for every caller. What it imports are the library's functions as they were.

use std::collections::HashMap;
use std::convert::Infallible;

use anyhow::{Context, Result, ensure};
use wasm_encoder::reencode::{Error, Reencode, RoundtripReencoder};
use wasm_encoder::{CodeSection, Encode, FunctionSection, SectionId, TypeSection};
use wasmparser::BinaryReader;

use super::library::{Library, replace_sections};

pub fn patch(module: &[u8], text: &str) -> Result<Vec<u8>> {
    let patch = wat::parse_str(text)?;
    let (library, ours) = (Library::read(module)?, Library::read(&patch)?);
    let missing = |name| format!("`{name}` is missing from what this componentize-py has made");

    // Each of our functions gets a place at the end. One that replaces another swaps places with it.
    let count = library.bodies.len();
    let mut order = Vec::from_iter(0..count + ours.bodies.len());
    let mut stock = HashMap::new();
    let index_of = |place| anyhow::Ok(library.imported_functions + u32::try_from(place)?);
    for (name, own) in &ours.exported_functions {
        // A library may both import a function and define it.
        let exported = library.exported_functions.get(name);
        let place = exported.map(|index| (index - library.imported_functions) as usize);
        let place = place.or(library.defined(name)).with_context(|| missing(name))?;
        let own = (own - ours.imported_functions) as usize;
        ensure!(library.types[place] == ours.types[own], "the type of `{name}` has changed");
        order.swap(place, count + own);
        stock.insert(*name, index_of(count + own)?);
    }

    let mut indices = Indices(vec![0; ours.imported_functions as usize]);
    for (name, index) in ours.imports.iter().zip(&mut indices.0) {
        *index = *stock.get(name).or(library.functions.get(name)).with_context(|| missing(name))?;
    }
    for place in &order[count..] {
        indices.0.push(index_of(*place)?);
    }

    let (mut types, mut functions) = (TypeSection::new(), FunctionSection::new());
    for ty in &ours.types {
        functions.function(u32::try_from(library.signatures.len())? + types.len());
        types.ty().func_type(&RoundtripReencoder.func_type(ty.clone())?);
    }
    let mut code = CodeSection::new();
    for source in order {
        match source.checked_sub(count) {
            Some(own) => indices.parse_function_body(&mut code, ours.bodies[own].clone())?,
            None => _ = code.raw(&module[library.bodies[source].range()]),
        }
    }
    let module = replace_sections(module, SectionId::Type.into(), |old| joined(old, &types))?;
    let module =
        replace_sections(&module, SectionId::Function.into(), |old| joined(old, &functions))?;
    replace_sections(&module, SectionId::Code.into(), |_| joined(&[0], &code))
}

/// The library's index for each of the patch's functions.
struct Indices(Vec<u32>);

impl Reencode for Indices {
    type Error = Infallible;

    fn function_index(&mut self, function: u32) -> Result<u32, Error> {
        Ok(self.0[function as usize])
    }
}

/// The contents of a section, which are a count and so many items, with the items of another added.
fn joined(contents: &[u8], more: &impl Encode) -> Result<Vec<u8>> {
    let (mut encoded, mut out) = (Vec::new(), Vec::new());
    more.encode(&mut encoded);
    let (mut first, mut second) = (BinaryReader::new(contents, 0), BinaryReader::new(&encoded, 0));
    let _length = second.read_var_u32()?;
    (first.read_var_u32()? + second.read_var_u32()?).encode(&mut out);
    for mut items in [first, second] {
        out.extend(items.read_bytes(items.bytes_remaining())?);
    }
    Ok(out)
}
