//! Writes the transformed module: the guest's sections, renumbered, with the additions after them.

use std::collections::BTreeMap;
use std::convert::Infallible;

use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::{
    BranchHints, CodeSection, ConstExpr, ElementSection, Elements, EntityType, ExportKind,
    ExportSection, FunctionSection, GlobalSection, GlobalType, ImportSection, Module, NameMap,
    NameSection, RawSection, RefType, SectionId, TableSection, TableType, TypeSection, ValType,
};
use wasmparser::{KnownCustom, Name, NameSectionReader, Payload};

use super::code::{Body, zero};
use super::layout::Layout;
use super::{Result, count};
use crate::abi::{self, Export, Kind};

/// Custom sections that describe code by its position or its index, and so would now be wrong.
const STALE: [&str; 6] =
    [".debug_", "external_debug_info", "linking", "metadata.code.", "reloc.", "sourceMappingURL"];

pub(super) fn module(layout: &Layout, bodies: &[Body]) -> Result<Vec<u8>> {
    let mut sections = Sections::default();
    sections.copy(layout)?;
    sections.add_types_and_imports(layout);
    sections.add_globals(layout);
    sections.add_catalogue(layout);
    sections.export_state(layout);

    let (mut functions, mut hints) = (FunctionSection::new(), BranchHints::new());
    let mut code = CodeSection::new();
    for (index, body) in (layout.first_defined()..).zip(bodies) {
        functions.function(body.ty);
        code.raw(&body.bytes);
        if !body.hints.is_empty() {
            hints.function_hints(index, body.hints.iter().copied());
        }
    }

    let mut module = Module::new();
    module.section(&sections.types).section(&sections.imports).section(&functions);
    module.section(&sections.tables);
    copy_raw(layout, SectionId::Memory, &mut module);
    module.section(&sections.globals).section(&sections.exports).section(&sections.elements);
    copy_raw(layout, SectionId::DataCount, &mut module);
    module.section(&hints).section(&code);
    copy_raw(layout, SectionId::Data, &mut module);
    copy_custom(layout, &mut module)?;
    Ok(module.finish())
}

struct Renumber<'a>(&'a Layout<'a>);

impl Reencode for Renumber<'_> {
    type Error = Infallible;

    fn function_index(&mut self, function: u32) -> std::result::Result<u32, reencode::Error> {
        Ok(self.0.function(function))
    }
}

#[derive(Default)]
struct Sections {
    types: TypeSection,
    imports: ImportSection,
    tables: TableSection,
    globals: GlobalSection,
    exports: ExportSection,
    elements: ElementSection,
}

impl Sections {
    fn copy(&mut self, layout: &Layout) -> Result<()> {
        let mut new = Renumber(layout);
        for section in &layout.source.sections {
            match section {
                Payload::TypeSection(old) => {
                    new.parse_type_section(&mut self.types, old.clone())?
                }
                Payload::ImportSection(old) => {
                    new.parse_import_section(&mut self.imports, old.clone())?;
                }
                Payload::TableSection(old) => {
                    new.parse_table_section(&mut self.tables, old.clone())?;
                }
                Payload::GlobalSection(old) => {
                    new.parse_global_section(&mut self.globals, old.clone())?;
                }
                Payload::ExportSection(old) => {
                    new.parse_export_section(&mut self.exports, old.clone())?;
                }
                Payload::ElementSection(old) => {
                    new.parse_element_section(&mut self.elements, old.clone())?;
                }
                &Payload::StartSection { func, .. } => {
                    self.export(Export::Start, ExportKind::Func, layout.function(func));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add_types_and_imports(&mut self, layout: &Layout) {
        for results in &layout.source.shapes {
            self.types.ty().function([], results.iter().map(|&kind| kind.into()));
        }
        self.types.ty().function([ValType::I32; 4], []);
        self.types.ty().function([ValType::I32], [ValType::I32]);
        self.types.ty().function([], []);
        self.types.ty().function([], [ValType::I64]);
        for (name, ty) in [
            (abi::PUSH, layout.push_type()),
            (abi::POP, layout.pop_type()),
            (abi::OVERFLOW, layout.overflow_type()),
            (abi::TICK, layout.tick_type()),
        ] {
            self.imports.import(abi::IMPORTS, name, EntityType::Function(ty));
        }
        for shape in layout.shapes() {
            self.export(Export::Resume(shape), ExportKind::Func, layout.dispatcher(shape));
        }
    }

    fn add_globals(&mut self, layout: &Layout) {
        [layout.flag(), layout.depth()].iter().for_each(|_| self.add_global(Kind::I32));
        self.export(Export::Flag, ExportKind::Global, layout.flag());
        self.export(Export::Depth, ExportKind::Global, layout.depth());
        self.add_global(Kind::I64);
        self.export(Export::Steps, ExportKind::Global, layout.steps());
        self.add_global(Kind::I64);
        layout.dropped.iter().for_each(|_| self.add_global(Kind::I32));
        for kind in Kind::ALL {
            for n in 0..layout.slots_used[kind as usize] {
                self.add_global(kind);
                self.export(Export::Slot(kind, n), ExportKind::Global, layout.slot(kind, n));
            }
        }
    }

    fn add_global(&mut self, kind: Kind) {
        let ty = GlobalType { val_type: kind.into(), mutable: true, shared: false };
        self.globals.global(ty, &ConstExpr::extended([zero(kind)]));
    }

    /// Go, C and Rust keep function pointers as numbers, so their modules need no catalogue.
    fn add_catalogue(&mut self, layout: &Layout) {
        let types = layout.source.types.as_ref();
        let holds_function =
            |global| Kind::from(types.global_at(global).content_type) == Kind::FuncRef;
        if layout.slots_used[Kind::FuncRef as usize] == 0
            && layout.analysis.changed_tables.is_empty()
            && !mutable_globals(layout).any(holds_function)
        {
            return;
        }
        let referenced = layout.analysis.referenced.iter();
        let functions: Vec<_> = referenced.map(|&function| layout.function(function)).collect();
        let (table, size) = (types.table_count(), functions.len() as u64);
        self.tables.table(TableType {
            element_type: RefType::FUNCREF,
            table64: false,
            minimum: size,
            maximum: Some(size),
            shared: false,
        });
        let functions = Elements::Functions(functions.into());
        self.elements.active(Some(table), &ConstExpr::i32_const(0), functions);
        self.export(Export::Catalogue, ExportKind::Table, table);
    }

    fn export_state(&mut self, layout: &Layout) {
        let globals = mutable_globals(layout)
            .chain(layout.dropped.values().copied())
            .chain([layout.steps(), layout.depth()]);
        for (n, global) in (0..).zip(globals) {
            self.export(Export::Global(n), ExportKind::Global, global);
        }
        for (n, &table) in (0..).zip(&layout.analysis.changed_tables) {
            self.export(Export::Table(n), ExportKind::Table, table);
        }
        for memory in 0..layout.source.types.as_ref().memory_count() {
            self.export(Export::Memory(memory), ExportKind::Memory, memory);
        }
    }

    fn export(&mut self, name: Export, kind: ExportKind, index: u32) {
        self.exports.export(&name.to_string(), kind, index);
    }
}

fn mutable_globals(layout: &Layout) -> impl Iterator<Item = u32> {
    let types = layout.source.types.as_ref();
    (0..types.global_count()).filter(move |&global| types.global_at(global).mutable)
}

/// Copies a section that cannot name a function.
fn copy_raw(layout: &Layout, wanted: SectionId, module: &mut Module) {
    let mut sections = layout.source.sections.iter().filter_map(Payload::as_section);
    if let Some((id, range)) = sections.find(|&(id, _)| id == wanted as u8) {
        module.section(&RawSection { id, data: &layout.source.wasm[range] });
    }
}

fn copy_custom(layout: &Layout, module: &mut Module) -> Result<()> {
    for section in &layout.source.sections {
        let Payload::CustomSection(custom) = section else { continue };
        if let KnownCustom::Name(names) = custom.as_known() {
            module.section(&function_names(layout, names));
        } else if !STALE.iter().any(|prefix| custom.name().starts_with(prefix)) {
            module.section(&Renumber(layout).custom_section(custom.clone())?);
        }
    }
    Ok(())
}

/// A resume copy has its original's name, so a backtrace reads the same after a resume. A custom
/// section cannot make a module invalid, so names that make no sense are left out.
fn function_names(layout: &Layout, names: NameSectionReader) -> NameSection {
    let mut by_index = BTreeMap::new();
    for subsection in names.map_while(std::result::Result::ok) {
        let Name::Function(functions) = subsection else { continue };
        for naming in functions.into_iter().map_while(std::result::Result::ok) {
            if naming.index < count(layout.source.function_types.len()) {
                by_index.insert(layout.function(naming.index), naming.name);
                by_index
                    .extend(layout.copies.get(&naming.index).map(|copy| (copy.index, naming.name)));
            }
        }
    }
    let mut map = NameMap::new();
    by_index.into_iter().for_each(|(index, name)| map.append(index, name));
    let mut section = NameSection::new();
    section.functions(&map);
    section
}
