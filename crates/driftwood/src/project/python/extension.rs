//! Rewrites a compiled Python module so that componentize-py can link it against wasi-libc.
//!
//! Emscripten and WASI share a format for shared libraries, and Python's interface is the same on
//! both. What differs is parts of the C library, and the linker compares only names and signatures.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use anyhow::{Context, ensure};
use driftwood_continuation::lower_exceptions;
use wasm_encoder::reencode::{self, Reencode, utils};
use wasm_encoder::{
    BlockType, CodeSection, EntityType, ImportSection, Module, SectionId, TagSection, TypeSection,
    ValType,
};
use wasmparser::{
    Dylink0Subsection, FunctionBody, Import, ImportSectionReader, KnownCustom, Operator, Parser,
    Payload, TagSectionReader, TypeRef, TypeSectionReader, Validator, WasmFeatures,
};

use super::numbers::CONVERSIONS;
use super::{compat, libc};

/// Parsers and containers, which have no use for entropy but the keys of their hash tables. The
/// draws of any other are reported to `entropy.py`.
const DRAW_ONLY_HASH_KEYS: [&str; 6] =
    ["jiter", "meteorjson", "ormsgpack", "pydantic_core", "rpds", "tiktoken"];

/// The functions that throw, and how many arguments each takes. An exception cannot pass from one
/// library to another once it is lowered, so their replacements return it for the caller to throw.
const THROWERS: [(&str, usize); 4] = [
    ("_Unwind_RaiseException", 1),
    ("_ZSt17rethrow_exceptionSt13exception_ptr", 1),
    ("__cxa_rethrow", 0),
    ("__cxa_throw", 3),
];

/// The tag of C++'s exceptions, which Rust's panics use too.
const TAG: &str = "__cpp_exception";

/// The C library that an extension was compiled for.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Emscripten,
    Wasi,
}

/// The error completes the sentence "it is left out, because".
pub fn convert(wasm: &[u8], origin: Origin, package: &str) -> anyhow::Result<Vec<u8>> {
    let interface = Interface::read(wasm).context("it is not WebAssembly")?;
    let is_extension = interface.exports.keys().any(|name| name.starts_with("PyInit_"));
    ensure!(is_extension, "it is not a Python module");
    ensure!(
        interface.needed.is_empty(),
        "it needs the libraries {}",
        list(interface.needed.clone())
    );
    if origin == Origin::Emscripten {
        let names = interface.imports.iter().map(|import| import.name);
        let unreviewed: BTreeSet<_> = names
            .filter(|name| *name != TAG && !interface.exports.contains_key(name))
            .filter(|name| !libc::is_compatible(name) && !compat::defines(name))
            .collect();
        ensure!(
            unreviewed.is_empty(),
            "it uses parts of the C library that have not been reviewed for WASI: {}",
            list(unreviewed)
        );
    }

    let watches_entropy = !DRAW_ONLY_HASH_KEYS.contains(&package);
    let mut rewriter = Rewriter {
        origin,
        watches_entropy,
        interface,
        first_added_type: 0,
        conversion_types: BTreeMap::new(),
        throwing_type: 0,
        tags: TagSection::new(),
    };
    let mut module = Module::new();
    rewriter.parse_core_module(&mut module, Parser::new(0), wasm).context("it cannot be read")?;
    let converted = lower_exceptions(&module.finish())?;
    let features = WasmFeatures::WASM2 | WasmFeatures::EXTENDED_CONST | WasmFeatures::TAIL_CALL;
    Validator::new_with_features(features)
        .validate_all(&converted)
        .context("it uses a feature of WebAssembly that programs lack")?;
    Ok(converted)
}

/// Whether a converted extension calls into the library of `numbers.rs`.
pub fn needs_numbers(converted: &[u8]) -> wasmparser::Result<bool> {
    let symbols = CONVERSIONS.map(|it| compat::PREFIX.to_owned() + &it.symbol());
    let functions = Interface::read(converted)?.functions;
    Ok(symbols.iter().any(|symbol| functions.contains(&symbol.as_str())))
}

fn list<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("`{name}`"))).join(", ")
}

#[derive(Default)]
struct Interface<'a> {
    imports: Vec<Import<'a>>,
    /// The names of the imported functions, by index.
    functions: Vec<&'a str>,
    /// With the index of each.
    exports: BTreeMap<&'a str, u32>,
    needed: Vec<&'a str>,
}

impl<'a> Interface<'a> {
    fn read(wasm: &'a [u8]) -> wasmparser::Result<Self> {
        let mut interface = Self::default();
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::ImportSection(section) => {
                    interface.imports = section.into_imports().collect::<Result<_, _>>()?;
                    let all = interface.imports.iter();
                    let functions = all.filter(|import| matches!(import.ty, TypeRef::Func(_)));
                    interface.functions = functions.map(|import| import.name).collect();
                }
                Payload::ExportSection(section) => {
                    for export in section {
                        let export = export?;
                        interface.exports.insert(export.name, export.index);
                    }
                }
                Payload::CustomSection(section) => {
                    let KnownCustom::Dylink0(subsections) = section.as_known() else { continue };
                    for subsection in subsections {
                        if let Dylink0Subsection::Needed(names) = subsection? {
                            interface.needed = names;
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(interface)
    }

    fn tag(&self) -> Option<u32> {
        let tags = self.imports.iter().filter(|import| matches!(import.ty, TypeRef::Tag(_)));
        (0..).zip(tags).find_map(|(index, tag)| (tag.name == TAG).then_some(index))
    }
}

struct Rewriter<'a> {
    origin: Origin,
    watches_entropy: bool,
    interface: Interface<'a>,
    /// From here on there is a type for each of [`THROWERS`].
    first_added_type: u32,
    /// For each of [`CONVERSIONS`] that is replaced, by its symbol, the type of its replacement.
    conversion_types: BTreeMap<String, u32>,
    /// The type of a block that takes an exception.
    throwing_type: u32,
    /// The tags that it imports, which become its own, until they are written.
    tags: TagSection,
}

impl Rewriter<'_> {
    fn is_replaced(&self, name: &str) -> bool {
        match name {
            _ if self.interface.exports.contains_key(name) => false,
            "getentropy" | "random_get" => self.watches_entropy,
            _ => self.origin == Origin::Emscripten && compat::defines(name),
        }
    }

    /// The type of its replacement, if `name` is one of [`THROWERS`].
    fn thrower_type(&self, name: &str) -> Option<u32> {
        let mut throwers = (self.first_added_type..).zip(THROWERS);
        throwers
            .find_map(|(ty, thrower)| (thrower.0 == name && self.is_replaced(name)).then_some(ty))
    }
}

type Reencoded<T = ()> = Result<T, reencode::Error<Infallible>>;

impl Reencode for Rewriter<'_> {
    type Error = Infallible;

    fn parse_type_section(
        &mut self,
        types: &mut TypeSection,
        section: TypeSectionReader<'_>,
    ) -> Reencoded {
        utils::parse_type_section(self, types, section)?;
        self.first_added_type = types.len();
        for (_, arguments) in THROWERS {
            types.ty().function(vec![ValType::I32; arguments], [ValType::I32]);
        }
        self.throwing_type = types.len();
        types.ty().function([ValType::I32], []);
        let can_catch = self.origin == Origin::Emscripten && self.interface.tag().is_some();
        for conversion in CONVERSIONS.iter().filter(|_| can_catch) {
            let (symbol, Interface { functions, exports, .. }) =
                (conversion.symbol(), &self.interface);
            if functions.contains(&&*symbol) && !exports.contains_key(&*symbol) {
                self.conversion_types.insert(symbol, types.len());
                let results = [conversion.result, ValType::I32, ValType::I32];
                types.ty().function(conversion.parameters(), results);
            }
        }
        Ok(())
    }

    fn parse_import_section(
        &mut self,
        imports: &mut ImportSection,
        section: ImportSectionReader<'_>,
    ) -> Reencoded {
        for import in section.into_imports() {
            let Import { module, name, ty } = import?;
            if let (TypeRef::Func(_), Some(ty)) = (ty, self.conversion_types.get(name)) {
                let name = format!("{}{name}", compat::PREFIX);
                imports.import("env", &name, EntityType::Function(*ty));
                continue;
            }
            let ty = match (ty, self.thrower_type(name)) {
                (TypeRef::Tag(tag), _) => {
                    let tag = self.tag_type(tag)?;
                    self.tags.tag(tag);
                    continue;
                }
                (TypeRef::Func(_), Some(ty)) => EntityType::Function(ty),
                _ => self.entity_type(ty)?,
            };
            if self.is_replaced(name) {
                let module = if module.starts_with("GOT.") { module } else { "env" };
                imports.import(module, &format!("{}{name}", compat::PREFIX), ty);
            } else {
                imports.import(module, name, ty);
            }
        }
        Ok(())
    }

    fn parse_tag_section(&mut self, tags: &mut TagSection, own: TagSectionReader<'_>) -> Reencoded {
        *tags = std::mem::take(&mut self.tags);
        utils::parse_tag_section(self, tags, own)
    }

    fn intersperse_section_hook(
        &mut self,
        module: &mut Module,
        _: Option<SectionId>,
        next: Option<SectionId>,
    ) -> Reencoded {
        if matches!(next, Some(SectionId::Global | SectionId::Export)) && !self.tags.is_empty() {
            module.section(&std::mem::take(&mut self.tags));
        }
        Ok(())
    }

    /// A shared library imports what it defines itself, in case another overrides it. None may, since
    /// an exception could not come back from there.
    fn function_index(&mut self, function: u32) -> Reencoded<u32> {
        let name = self.interface.functions.get(function as usize);
        Ok(name.and_then(|name| self.interface.exports.get(name).copied()).unwrap_or(function))
    }

    fn parse_function_body(&mut self, code: &mut CodeSection, body: FunctionBody<'_>) -> Reencoded {
        let mut function = self.new_function_with_parsed_locals(&body)?;
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            if let Operator::Call { function_index } | Operator::ReturnCall { function_index } =
                operator
                && let Some(name) = self.interface.functions.get(function_index as usize)
                && self.conversion_types.contains_key(*name)
                && let Some(tag) = self.interface.tag()
            {
                let (mut code, ty) =
                    (function.instructions(), BlockType::FunctionType(self.throwing_type));
                code.call(function_index).if_(ty).throw(tag).else_().drop().end();
                if matches!(operator, Operator::ReturnCall { .. }) {
                    code.return_();
                }
                continue;
            }
            function.instruction(&self.instruction(operator.clone())?);
            if let Operator::Call { function_index } = operator
                && let Some(name) = self.interface.functions.get(function_index as usize)
                && self.thrower_type(name).is_some()
            {
                match self.interface.tag() {
                    Some(tag) => function.instructions().throw(tag),
                    // It has no handlers.
                    None => function.instructions().unreachable(),
                };
            }
        }
        code.function(&function);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn extension(fields: &str) -> Vec<u8> {
        wat::parse_str(format!(r#"(module {fields} (func (export "PyInit_x")))"#)).unwrap()
    }

    fn imports_after(fields: &str, origin: Origin, package: &str) -> Vec<String> {
        let converted = convert(&extension(fields), origin, package).unwrap();
        let imports = Interface::read(&converted).unwrap().imports;
        imports.iter().map(|import| format!("{}.{}", import.module, import.name)).collect()
    }

    #[test]
    fn every_import_that_has_not_been_reviewed_is_named() {
        let fields = r#"(import "env" "stat" (func)) (import "env" "malloc" (func))
            (import "GOT.func" "mmap" (global (mut i32))) (import "env" "PyList_New" (func))"#;
        let error = convert(&extension(fields), Origin::Emscripten, "x").unwrap_err().to_string();
        assert!(error.ends_with("reviewed for WASI: `mmap`, `stat`"), "{error}");
    }

    #[test]
    fn a_function_whose_arguments_differ_is_replaced_only_for_emscripten() {
        let fields = r#"(import "env" "clock_gettime" (func))"#;
        assert_eq!(imports_after(fields, Origin::Emscripten, "x"), ["env.__compat_clock_gettime"]);
        assert_eq!(imports_after(fields, Origin::Wasi, "x"), ["env.clock_gettime"]);
    }

    #[test]
    fn entropy_is_watched_unless_the_package_is_known_to_draw_only_hash_keys() {
        let fields = r#"(import "wasi_snapshot_preview1" "random_get" (func))"#;
        assert_eq!(imports_after(fields, Origin::Wasi, "x"), ["env.__compat_random_get"]);
        let untouched = ["wasi_snapshot_preview1.random_get"];
        assert_eq!(imports_after(fields, Origin::Wasi, "jiter"), untouched);
    }
}
