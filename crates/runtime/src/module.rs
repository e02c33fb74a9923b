//! From an author's Wasm to the self-contained module that programs are pinned to.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_component::Import;
use driftwood_protocol::envelope::Unreadable;
use driftwood_protocol::overlay::{Project, check_paths, root_of};
use driftwood_protocol::text::label;
use driftwood_protocol::{FormatLevel, ModuleHash, edition};
use sha2::{Digest, Sha256};
use wasm_encoder::Section;
use wasmparser::types::{EntityType, Types};
use wasmparser::{Parser, Payload, ValidPayload, Validator, WasmFeatures};

use crate::format::{self, Convert, stored};
use crate::host::Bundle;
use crate::{Files, LoadError, preview1, preview2};

pub(crate) const ENTRY: &str = "_start";
pub(crate) const MEMORY: &str = "memory";

/// Each costs a little, even while it is empty.
const MAX_TABLES: u32 = 32;

/// The custom section that holds a prepared module's level and its [`Files`].
const SECTION: &str = "driftwood";

/// The custom section in which an author's Wasm brings [`Files`] of its own.
const ATTACHMENT: &str = "driftwood.files";

/// The level that introduced the present interface between a module and its host: what the transform
/// emits, what each call answers in a given state, and what goes into the digest. A change to any of
/// those would make old journals replay differently, so it needs a new level, and the old behaviour
/// for modules marked with the old one.
///
/// Modules are marked with this rather than with the cluster's level, so that raising the level does
/// not change the hash of an unchanged app.
const INTERFACE: FormatLevel = FormatLevel::V2;

/// Checks that `wasm`, a module or a component, can run here, makes its stack saveable, and embeds
/// its read-only `files`.
pub fn prepare(wasm: &[u8], files: &Files) -> Result<Vec<u8>, LoadError> {
    let files = &attached_files(wasm)?.overlaid_with(files);
    check_files(files)?;
    let wasm = Project::of(wasm).map_or(wasm, |it| it.shared);
    let flattened = Parser::is_component(wasm).then(|| flatten(wasm)).transpose()?;
    if flattened.is_none() {
        check(wasm)?;
    }
    let wasm = flattened.as_deref().unwrap_or(wasm);
    let wasm = &driftwood_continuation::straighten_go(wasm);
    // Any import may suspend, because a guest that never blocks is saved at whichever call it makes
    // next.
    let mut module = driftwood_continuation::transform(wasm, |_, _| true)?;
    let data = encode_files(INTERFACE, files).into();
    wasm_encoder::CustomSection { name: SECTION.into(), data }.append_to(&mut module);
    Ok(module)
}

/// Makes `files` part of an author's Wasm, such as the library that its interpreter needs. They are
/// then in its bundle however it is deployed, under whatever is given to [`prepare`].
pub fn attach_files(wasm: &mut Vec<u8>, files: &Files) {
    let data = encode_files(FormatLevel::V1, files).into();
    wasm_encoder::CustomSection { name: ATTACHMENT.into(), data }.append_to(wasm);
}

/// The files that an author's Wasm brings: those that were attached, and then its project's.
pub fn attached_files(wasm: &[u8]) -> Result<Files, LoadError> {
    let project = Project::of(wasm);
    project.as_ref().map_or(Ok(()), Project::check_count).map_err(too_large)?;
    let own = project.as_ref().map(Project::files).transpose().map_err(unreadable)?;
    let section = match project {
        Some(project) if project.abridged_source().is_some() => None,
        _ => last_section(wasm, ATTACHMENT)?.map(Bytes::copy_from_slice),
    };
    Ok(decode_files(section.as_ref())?.1.overlaid_with(&own.unwrap_or_default().into()))
}

/// Refuses an author's Wasm if its files, with `files` over them, are no bundle. Returns the names in its own root.
pub fn check_upload(wasm: &[u8], files: &Files) -> Result<BTreeSet<String>, LoadError> {
    check_over(attached_files(wasm)?, files)
}

/// The same for `base`, a module from [`prepare`].
pub fn check_overlay(base: &Bytes, files: &Files) -> Result<BTreeSet<String>, LoadError> {
    let section = section_of(base)?.map(|it| base.slice_ref(it));
    check_over(decode_files(section.as_ref())?.1, files)
}

fn check_over(own: Files, files: &Files) -> Result<BTreeSet<String>, LoadError> {
    let roots = own.iter().map(|(path, _)| root_of(path).to_owned()).collect();
    check_files(&own.overlaid_with(files)).map(|()| roots)
}

fn check_files(files: &Files) -> Result<(), LoadError> {
    check_paths(files.iter().map(|(path, _)| path)).map_err(too_large)?;
    bundle(files).map(drop)
}

fn too_large(problem: String) -> LoadError {
    LoadError::unsupported(problem, "leave out what the program does not read")
}

/// The name of a module from [`prepare`], or of an overlay.
pub fn module_hash(module: &[u8]) -> ModuleHash {
    ModuleHash::of(module)
}

/// The same for two modules that differ only in their files or edition, given the same `engine`'s fingerprint.
pub(crate) fn code_digest(module: &[u8], engine: &str) -> Result<[u8; 32], LoadError> {
    let mut digest = Sha256::new_with_prefix(engine);
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload.map_err(invalid)?;
        let is_files = matches!(&payload, Payload::CustomSection(it) if [SECTION, edition::SECTION].contains(&it.name()));
        if let Some((id, range)) = payload.as_section().filter(|_| !is_files) {
            digest.update([id]);
            digest.update((range.len() as u64).to_le_bytes());
            digest.update(module.get(range).ok_or_else(|| invalid("it is cut short"))?);
        }
    }
    Ok(digest.finalize().into())
}

/// What [`prepare`] added to a module besides code, for [`decode_files`].
pub(crate) fn section_of(module: &[u8]) -> Result<Option<&[u8]>, LoadError> {
    // `prepare` appends its section, so the last one is the right one even if the author's module
    // had another.
    last_section(module, SECTION)
}

fn encode_files(level: FormatLevel, files: &Files) -> Vec<u8> {
    format::wrap::<stored::Files>(level, &files.store())
}

/// The level that a section is marked with, provided that this build knows it, and its files. Those are not
/// copied, so all processes that map one artifact share them.
pub(crate) fn decode_files(section: Option<&Bytes>) -> Result<(FormatLevel, Files), LoadError> {
    /// [`stored::Files`], borrowed.
    type InPlace<'a> = BTreeMap<String, &'a [u8]>;
    let Some(section) = section else { return Ok((INTERFACE, Files::default())) };
    let (level, files) = format::open::<InPlace, InPlace>(section).map_err(unreadable)?;
    let files = files.into_iter().map(|(path, content)| (path, section.slice_ref(content)));
    Ok((level, Files::load(files.collect()).map_err(invalid)?))
}

pub(crate) fn unreadable(error: Unreadable) -> LoadError {
    match error {
        Unreadable::Unsupported(format) => format.into(),
        Unreadable::Damaged => invalid("the files in it are damaged; build it again"),
    }
}

fn last_section<'a>(wasm: &'a [u8], name: &str) -> Result<Option<&'a [u8]>, LoadError> {
    let mut section = None;
    for payload in Parser::new(0).parse_all(wasm) {
        match payload.map_err(invalid)? {
            Payload::CustomSection(custom) if custom.name() == name => {
                section = Some(custom.data())
            }
            _ => {}
        }
    }
    Ok(section)
}

pub(crate) fn bundle(files: &Files) -> Result<Bundle, LoadError> {
    Bundle::new(files).map_err(|path| {
        let remedy = "use distinct relative paths, without `.` or `..`, outside `tmp`";
        LoadError::unsupported(format!("`{}` cannot be a file of the bundle", label(path)), remedy)
    })
}

/// The module that a component amounts to, if the host can serve it.
fn flatten(component: &[u8]) -> Result<Vec<u8>, LoadError> {
    let module = driftwood_component::flatten(component)?;
    for payload in Parser::new(0).parse_all(&module) {
        let Payload::ImportSection(imports) = payload.map_err(invalid)? else { continue };
        let mut imports = imports.into_imports().flatten().filter_map(|it| Import::parse(it.name));
        if let Some(Import { interface, .. }) =
            imports.find(|it| !preview2::is_served(&it.interface))
        {
            return Err(LoadError::unsupported(
                format!("the component imports `{interface}`, which does not exist here"),
                "import only WASI 0.2",
            ));
        }
    }
    Ok(module)
}

/// Refuses what the host cannot serve. What cannot be saved is for the transform to refuse.
fn check(wasm: &[u8]) -> Result<(), LoadError> {
    let types = declarations(wasm).map_err(invalid)?;
    let types = types.as_ref();
    let signature_of = |entity| match entity {
        EntityType::Func(id) => {
            Some((types[id].unwrap_func().params(), types[id].unwrap_func().results()))
        }
        _ => None,
    };

    // Threads first: such a module also imports its memory, which is the less helpful complaint.
    let imports = || types.core_imports().into_iter().flatten();
    if imports().any(|(module, name, _)| (module, name) == ("wasi", "thread-spawn")) {
        let problem = "the module imports `wasi.thread-spawn`, and threads cannot be replayed";
        return Err(LoadError::unsupported(
            problem,
            "build for wasm32-wasip1 instead of wasm32-wasip1-threads",
        ));
    }
    for (module, name, entity) in imports() {
        let problem = match preview1::signature(module, name) {
            Some(ours) if Some(ours) == signature_of(entity) => continue,
            Some(_) => format!("the module imports `{module}.{name}` with the wrong type"),
            None => format!("the module imports `{module}.{name}`, which does not exist here"),
        };
        return Err(LoadError::unsupported(
            problem,
            "import only WASI 0.1, and `listen`, `connect`, `dial`, `dialled` and `encrypts` of `driftwood`",
        ));
    }

    if types.table_count() > MAX_TABLES {
        let problem = format!("the module has {} tables", types.table_count());
        return Err(LoadError::unsupported(problem, format!("use at most {MAX_TABLES}")));
    }

    let export =
        |wanted| types.core_exports()?.find(|(name, _)| *name == wanted).map(|(_, entity)| entity);
    if export(ENTRY).and_then(signature_of) != Some((&[], &[])) {
        let problem =
            format!("the module exports no function `{ENTRY}` without parameters and results");
        return Err(LoadError::unsupported(
            problem,
            "build a program with a `main`, not a library",
        ));
    }
    match export(MEMORY) {
        Some(EntityType::Memory(memory))
            if types.memory_count() == 1 && !memory.memory64 && memory.page_size_log2.is_none() =>
        {
            Ok(())
        }
        _ => Err(LoadError::unsupported(
            format!("the module does not have exactly one 32-bit memory, exported as `{MEMORY}`"),
            "build for wasm32-wasip1",
        )),
    }
}

/// Validates all but the bodies of functions, which the transform does.
fn declarations(wasm: &[u8]) -> wasmparser::Result<Types> {
    let mut validator = Validator::new_with_features(WasmFeatures::all());
    for payload in Parser::new(0).parse_all(wasm) {
        if let ValidPayload::End(types) = validator.payload(&payload?)? {
            return Ok(types);
        }
    }
    validator.end(wasm.len())
}

fn invalid(error: impl std::fmt::Display) -> LoadError {
    LoadError::Invalid(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Engine, Program};

    #[test]
    fn only_a_typescript_module_of_level_1_hides_its_files() {
        let wasm = r#"(module (memory (export "memory") 1) (func (export "_start")))"#;
        let (engine, wasm) = (Engine::new(), wat::parse_str(wasm).unwrap());
        for (level, file, hides) in [
            (FormatLevel::V1, "driftwood-script.json", true),
            (FormatLevel::V2, "driftwood-script.json", false),
            (FormatLevel::V1, "main.py", false),
        ] {
            let (mut module, mut files) =
                (prepare(&wasm, &Files::default()).unwrap(), Files::default());
            files.insert(file, "{}");
            let data = encode_files(level, &files).into();
            wasm_encoder::CustomSection { name: SECTION.into(), data }.append_to(&mut module);
            let code = engine.load(&engine.compile(&module).unwrap()).unwrap();
            assert_eq!(Program::new(&code, &Default::default()).unwrap().hides_files(), hides);
        }
    }
}
