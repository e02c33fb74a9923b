//! Rewrites a compiled Python module so that componentize-py can link it against wasi-libc.
//!
//! Emscripten and WASI share a format for shared libraries, and Python's interface is the same on
//! both. What differs is parts of the C library, and the linker compares only names and signatures.

use std::collections::BTreeSet;
use std::convert::Infallible;

use anyhow::{Context, ensure};
use wasm_encoder::reencode::{self, Reencode, utils};
use wasm_encoder::{CodeSection, ImportSection, Module};
use wasmparser::{
    Dylink0Subsection, FunctionBody, Import, ImportSectionReader, KnownCustom, Parser, Payload,
    TypeRef, ValType, Validator, WasmFeatures,
};

use super::{compat, exceptions, libc};

/// Parsers and containers, which have no use for entropy but the keys of their hash tables. The
/// draws of any other are reported to `entropy.py`.
const DRAW_ONLY_HASH_KEYS: [&str; 6] =
    ["jiter", "meteorjson", "ormsgpack", "pydantic_core", "rpds", "tiktoken"];

/// The C library that an extension was compiled for.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Emscripten,
    Wasi,
}

/// The error completes the sentence "it is left out, because".
pub fn convert(wasm: &[u8], origin: Origin, package: &str) -> anyhow::Result<Vec<u8>> {
    let interface = Interface::read(wasm).context("it is not WebAssembly")?;
    let is_extension = interface.exports.iter().any(|name| name.starts_with("PyInit_"));
    ensure!(is_extension, "it is not a Python module");
    ensure!(interface.needed.is_empty(), "it needs the libraries {}", list(interface.needed));
    if origin == Origin::Emscripten {
        let names = interface.imports.iter().map(|import| import.name);
        let unreviewed: BTreeSet<_> = names
            .filter(|name| !interface.exports.contains(name))
            .filter(|name| !libc::is_compatible(name) && !compat::defines(name))
            .collect();
        ensure!(
            unreviewed.is_empty(),
            "it uses parts of the C library that have not been reviewed for WASI: {}",
            list(unreviewed)
        );
    }

    let watches_entropy = !DRAW_ONLY_HASH_KEYS.contains(&package);
    let mut rewriter = Rewriter { origin, watches_entropy, own: interface.exports };
    let mut module = Module::new();
    rewriter.parse_core_module(&mut module, Parser::new(0), wasm).context("it cannot be read")?;
    let converted = module.finish();
    let features = WasmFeatures::WASM2 | WasmFeatures::EXTENDED_CONST | WasmFeatures::TAIL_CALL;
    Validator::new_with_features(features)
        .validate_all(&converted)
        .context("it uses a feature of WebAssembly that programs lack")?;
    Ok(converted)
}

fn list<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("`{name}`"))).join(", ")
}

#[derive(Default)]
struct Interface<'a> {
    /// Without the tag of exceptions, which are removed.
    imports: Vec<Import<'a>>,
    exports: BTreeSet<&'a str>,
    needed: Vec<&'a str>,
}

impl<'a> Interface<'a> {
    fn read(wasm: &'a [u8]) -> wasmparser::Result<Self> {
        let mut interface = Self::default();
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::ImportSection(section) => {
                    interface.imports = section.into_imports().collect::<Result<_, _>>()?;
                    interface.imports.retain(|import| !matches!(import.ty, TypeRef::Tag(_)));
                }
                Payload::ExportSection(section) => {
                    for export in section {
                        interface.exports.insert(export?.name);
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
}

struct Rewriter<'a> {
    origin: Origin,
    watches_entropy: bool,
    /// A shared library imports what it defines itself, in case another overrides it.
    own: BTreeSet<&'a str>,
}

impl Rewriter<'_> {
    fn is_replaced(&self, name: &str) -> bool {
        match name {
            "getentropy" | "random_get" => self.watches_entropy,
            _ => self.origin == Origin::Emscripten && compat::defines(name),
        }
    }
}

type Reencoded<T = ()> = Result<T, reencode::Error<Infallible>>;

impl Reencode for Rewriter<'_> {
    type Error = Infallible;

    fn parse_import_section(
        &mut self,
        imports: &mut ImportSection,
        section: ImportSectionReader<'_>,
    ) -> Reencoded {
        for import in section.into_imports() {
            let Import { module, name, ty } = import?;
            if matches!(ty, TypeRef::Tag(_)) {
                continue;
            }
            let ty = self.entity_type(ty)?;
            if self.is_replaced(name) && !self.own.contains(name) {
                let module = if module.starts_with("GOT.") { module } else { "env" };
                imports.import(module, &format!("{}{name}", compat::PREFIX), ty);
            } else {
                imports.import(module, name, ty);
            }
        }
        Ok(())
    }

    /// Nothing makes a reference to an exception any more, so any type will do in its place.
    fn val_type(&mut self, ty: ValType) -> Reencoded<wasm_encoder::ValType> {
        utils::val_type(self, if ty == ValType::EXNREF { ValType::I32 } else { ty })
    }

    fn parse_function_body(&mut self, code: &mut CodeSection, body: FunctionBody<'_>) -> Reencoded {
        let mut function = self.new_function_with_parsed_locals(&body)?;
        let mut remover = exceptions::Remover::default();
        for operator in body.get_operators_reader()? {
            if let Some(operator) = remover.rewrite(operator?) {
                function.instruction(&self.instruction(operator)?);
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

    #[test]
    fn both_encodings_of_exceptions_are_removed() {
        let fields = r#"(import "env" "__cpp_exception" (tag (param i32)))
            (func (result i32)
              try (result i32)
                try i32.const 1 throw 0 delegate 0
                i32.const 2
              catch 0
                try block rethrow 2 end delegate 0
              catch_all
                i32.const 3
              end)
            (func (local exnref)
              (block (result exnref) (try_table (catch_all_ref 0)) return)
              local.tee 0
              throw_ref)"#;
        assert!(imports_after(fields, Origin::Emscripten, "x").is_empty());
    }
}
