//! Core index spaces, whose entries are named by where they end up in the merged module.

use std::collections::BTreeMap;

use wasmparser::{ExternalKind, Payload};

use super::Result;
use super::source::Module;

/// The merged module's imports come first, so functions get their index only once all are known.
#[derive(Clone, Copy)]
pub(super) enum Function {
    Lowered(usize),
    Defined(u32),
}

#[derive(Clone, Copy)]
pub(super) enum Extern {
    Function(Function),
    Table(u32),
    Memory(u32),
    Global(u32),
    Tag(u32),
}

/// How many of each all instances so far have defined.
#[derive(Default)]
pub(super) struct Totals {
    pub functions: u32,
    pub tables: u32,
    pub memories: u32,
    pub globals: u32,
    pub tags: u32,
}

#[derive(Default)]
pub(super) struct Spaces {
    pub functions: Vec<Function>,
    pub tables: Vec<u32>,
    pub memories: Vec<u32>,
    pub globals: Vec<u32>,
    pub tags: Vec<u32>,
}

impl Spaces {
    /// The spaces and the exports of a new instance of `module`.
    pub fn instantiate<'a>(
        module: &Module<'a>,
        import: impl Fn(&str, &str) -> Result<Extern>,
        totals: &mut Totals,
    ) -> Result<(Self, BTreeMap<&'a str, Extern>)> {
        let (mut spaces, mut exports) = (Self::default(), BTreeMap::new());
        let fresh = |total: &mut u32, count| std::mem::replace(total, *total + count)..*total;
        for payload in &module.payloads {
            match payload {
                Payload::ImportSection(all) => {
                    for wanted in all.clone().into_imports() {
                        let wanted = wanted?;
                        spaces.push(import(wanted.module, wanted.name)?);
                    }
                }
                Payload::FunctionSection(all) => spaces
                    .functions
                    .extend(fresh(&mut totals.functions, all.count()).map(Function::Defined)),
                Payload::TableSection(all) => {
                    spaces.tables.extend(fresh(&mut totals.tables, all.count()));
                }
                Payload::MemorySection(all) => {
                    spaces.memories.extend(fresh(&mut totals.memories, all.count()));
                }
                Payload::GlobalSection(all) => {
                    spaces.globals.extend(fresh(&mut totals.globals, all.count()));
                }
                Payload::TagSection(all) => {
                    spaces.tags.extend(fresh(&mut totals.tags, all.count()))
                }
                Payload::ExportSection(all) => {
                    for export in all.clone() {
                        let export = export?;
                        exports.insert(export.name, spaces.get(export.kind, export.index));
                    }
                }
                _ => {}
            }
        }
        Ok((spaces, exports))
    }

    pub fn push(&mut self, entry: Extern) {
        match entry {
            Extern::Function(function) => self.functions.push(function),
            Extern::Table(table) => self.tables.push(table),
            Extern::Memory(memory) => self.memories.push(memory),
            Extern::Global(global) => self.globals.push(global),
            Extern::Tag(tag) => self.tags.push(tag),
        }
    }

    pub fn get(&self, kind: ExternalKind, index: u32) -> Extern {
        let index = index as usize;
        match kind {
            ExternalKind::Func | ExternalKind::FuncExact => Extern::Function(self.functions[index]),
            ExternalKind::Table => Extern::Table(self.tables[index]),
            ExternalKind::Memory => Extern::Memory(self.memories[index]),
            ExternalKind::Global => Extern::Global(self.globals[index]),
            ExternalKind::Tag => Extern::Tag(self.tags[index]),
        }
    }
}
