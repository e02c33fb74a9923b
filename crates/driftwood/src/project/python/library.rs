//! Reads the libraries that componentize-py has linked into a component, and replaces parts of them.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use wasm_encoder::Encode;
use wasmparser::{
    Element, ElementItems, ElementKind, Export, ExternalKind, FuncType, FunctionBody, KnownCustom,
    Name, Operator, Parser, Payload, TypeRef,
};

const HEADER_BYTES: usize = 8;
pub const CORE_MODULE: u8 = 1;

pub fn replace_sections(
    wasm: &[u8],
    id: u8,
    mut replace: impl FnMut(&[u8]) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    let mut reader = wasmparser::BinaryReader::new(wasm, 0);
    let mut out = reader.read_bytes(HEADER_BYTES)?.to_vec();
    while !reader.eof() {
        let (found, length) = (reader.read_u8()?, reader.read_var_u32()?);
        let contents = reader.read_bytes(length as usize)?;
        out.push(found);
        if found == id { replace(contents)?.encode(&mut out) } else { contents.encode(&mut out) }
    }
    Ok(out)
}

#[derive(Default)]
pub struct Library<'a> {
    pub stack_pointer: Option<u32>,
    pub imported_functions: u32,
    /// Their names, in order.
    pub imports: Vec<&'a str>,
    /// The index of each function that has a name.
    pub functions: HashMap<&'a str, u32>,
    pub exported_functions: BTreeMap<&'a str, u32>,
    /// The type and the body of each function that it defines.
    pub types: Vec<FuncType>,
    pub bodies: Vec<FunctionBody<'a>>,
    /// Its type section.
    pub signatures: Vec<FuncType>,
    /// The functions that it puts in the table.
    pub elements: Vec<u32>,
    /// Whether it has a module of Python's.
    pub is_extension: bool,
    /// The index of each global that it exports, and the first value of each that has a constant one.
    exported_globals: HashMap<&'a str, u32>,
    constants: HashMap<u32, i32>,
}

impl<'a> Library<'a> {
    pub fn read(module: &'a [u8]) -> Result<Self> {
        let (mut library, mut globals) = (Self::default(), 0);
        for payload in Parser::new(0).parse_all(module) {
            match payload? {
                Payload::TypeSection(section) => {
                    library.signatures =
                        section.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
                }
                Payload::ImportSection(section) => {
                    for import in section.into_imports() {
                        let import = import?;
                        if let TypeRef::Func(_) = import.ty {
                            library.functions.insert(import.name, library.imported_functions);
                            library.imports.push(import.name);
                            library.imported_functions += 1;
                        } else if let TypeRef::Global(_) = import.ty {
                            if import.name == "__stack_pointer" {
                                library.stack_pointer = Some(globals);
                            }
                            globals += 1;
                        }
                    }
                }
                Payload::FunctionSection(section) => {
                    for ty in section {
                        let ty = library.signatures.get(ty? as usize).context("no such type")?;
                        library.types.push(ty.clone());
                    }
                }
                Payload::GlobalSection(section) => {
                    for (index, global) in (globals..).zip(section) {
                        if let Operator::I32Const { value } =
                            global?.init_expr.get_operators_reader().read()?
                        {
                            library.constants.insert(index, value);
                        }
                    }
                }
                Payload::ExportSection(section) => {
                    for export in section {
                        let Export { name, kind, index } = export?;
                        library.is_extension |= name.starts_with("PyInit_");
                        if kind == ExternalKind::Global {
                            library.exported_globals.insert(name, index);
                        } else if kind == ExternalKind::Func {
                            library.exported_functions.insert(name, index);
                        }
                    }
                }
                Payload::ElementSection(section) => {
                    for element in section {
                        if let Element {
                            kind: ElementKind::Active { .. },
                            items: ElementItems::Functions(functions),
                            ..
                        } = element?
                        {
                            library.elements = functions.into_iter().collect::<Result<_, _>>()?;
                        }
                    }
                }
                Payload::CodeSectionEntry(body) => library.bodies.push(body),
                Payload::CustomSection(section) => {
                    let KnownCustom::Name(subsections) = section.as_known() else { continue };
                    for subsection in subsections.into_iter().map_while(Result::ok) {
                        let Name::Function(names) = subsection else { continue };
                        for naming in names.into_iter().map_while(Result::ok) {
                            library.functions.entry(naming.name).or_insert(naming.index);
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(library)
    }

    /// Its place among the bodies.
    pub fn defined(&self, name: &str) -> Option<usize> {
        Some(self.functions.get(name)?.checked_sub(self.imported_functions)? as usize)
    }

    /// The type of a function, unless that is imported.
    pub fn type_of(&self, function: u32) -> Option<&FuncType> {
        self.types.get(function.checked_sub(self.imported_functions)? as usize)
    }

    /// The value of a global that it exports.
    pub fn constant(&self, name: &str) -> Option<u32> {
        Some(self.constants.get(self.exported_globals.get(name)?)?.cast_unsigned())
    }
}
