//! Everything about an instance except its linear memory, as plain data.

use std::collections::BTreeMap;

use wasmtime::{Global, Instance, Ref, Result, Store, Table, Val, ensure, format_err};

use super::numbered;
use super::stack::{Frame, Stack};
use super::switch::{Dormant, Switcher};
use super::value::{Catalogue, Value};
use crate::abi::Export;

/// A guest's frames, mutable globals, changed tables and dropped segments. With its linear memory,
/// that is all of its state. The embedder decides how it is stored.
#[derive(Clone, Debug, PartialEq)]
pub struct Continuation {
    /// Innermost first.
    pub frames: Vec<Frame<Value>>,
    /// The stacks that it has [switched](crate::switch) away from, by number.
    pub dormant: BTreeMap<u32, Dormant<Value>>,
    /// In the order of the module's exports.
    pub globals: Vec<Value>,
    /// Likewise.
    pub tables: Vec<Vec<Value>>,
}

impl Continuation {
    /// How many calls deep the guest was, counting the import; zero between two entry calls.
    pub fn depth(&self) -> usize {
        self.frames.len()
    }
}

/// Copies the state of a guest that is suspended, or between two entry calls. The guest is left as
/// it was, ready for [`resume`](crate::resume).
pub fn capture<T: AsMut<Stack>>(store: &mut Store<T>, instance: Instance) -> Result<Continuation> {
    let mut catalogue = Catalogue::of(&mut *store, instance);
    let stack = store.data_mut().as_mut();
    ensure!(!stack.is_switching(), "the guest is switching stacks");
    let (frames, dormant) = (stack.frames.clone(), stack.switcher.dormant.clone());
    let frames = (frames.iter())
        .map(|frame| frame.try_map(|value| catalogue.save(&mut *store, value)))
        .collect::<Result<_>>()?;
    let dormant = (dormant.iter())
        .map(|(&n, stack)| Ok((n, stack.try_map(|value| catalogue.save(&mut *store, value))?)))
        .collect::<Result<_>>()?;
    let mut saved = Continuation { frames, dormant, globals: Vec::new(), tables: Vec::new() };
    for global in globals(store, instance) {
        let value = global.get(&mut *store);
        saved.globals.push(catalogue.save(&mut *store, &value)?);
    }
    for table in tables(store, instance) {
        let element = |index| {
            let value = table.get(&mut *store, index)?.into();
            Some(catalogue.save(&mut *store, &value))
        };
        saved.tables.push((0..).map_while(element).collect::<Result<_>>()?);
    }
    Ok(saved)
}

/// Puts `saved` into a fresh instance of the module that it came from.
///
/// State that does not fit the module is an error, here or in [`resume`](crate::resume) before the
/// guest continues, and the instance is then unusable. State that fits but has wrong values is not
/// detected, so the embedder must checksum it.
pub fn restore<T: AsMut<Stack>>(
    store: &mut Store<T>,
    instance: Instance,
    saved: &Continuation,
) -> Result<()> {
    let catalogue = Catalogue::of(&mut *store, instance);
    let (globals, tables) = (globals(store, instance), tables(store, instance));
    ensure!(
        (globals.len(), tables.len()) == (saved.globals.len(), saved.tables.len()),
        "the saved globals and tables belong to another module"
    );
    for (global, value) in globals.iter().zip(&saved.globals) {
        let value = catalogue.load(&mut *store, value)?;
        global.set(&mut *store, value)?;
    }
    for (table, elements) in tables.iter().zip(&saved.tables) {
        restore_table(store, table, elements, &catalogue)?;
    }
    let frames = (saved.frames.iter())
        .map(|frame| frame.try_map(|value| catalogue.load(&mut *store, value)))
        .collect::<Result<_>>()?;
    let dormant = (saved.dormant.iter())
        .map(|(&n, stack)| Ok((n, stack.try_map(|value| catalogue.load(&mut *store, value))?)))
        .collect::<Result<_>>()?;
    *store.data_mut().as_mut() = Stack::new(frames, Switcher { dormant, ..Switcher::default() })?;
    Ok(())
}

/// Lets an instance be entered again after a trap, which leaves its frames counted as in use.
pub fn forget_frames<T>(store: &mut Store<T>, instance: Instance) -> Result<()> {
    let depth = instance.get_global(&mut *store, &Export::Depth.to_string());
    depth.ok_or_else(|| format_err!("the module was not transformed"))?.set(store, Val::I32(0))
}

fn restore_table<T>(
    store: &mut Store<T>,
    table: &Table,
    elements: &[Value],
    catalogue: &Catalogue,
) -> Result<()> {
    let growth = (elements.len() as u64)
        .checked_sub(table.size(&*store))
        .ok_or_else(|| format_err!("a saved table is smaller than the module's"))?;
    let null = Ref::null(table.ty(&*store).element().heap_type());
    table.grow(&mut *store, growth, null)?;
    for (index, element) in (0..).zip(elements) {
        let element = (catalogue.load(&mut *store, element)?.ref_())
            .ok_or_else(|| format_err!("a saved table holds a number"))?;
        table.set(&mut *store, index, element)?;
    }
    Ok(())
}

fn globals<T>(store: &mut Store<T>, instance: Instance) -> Vec<Global> {
    numbered(Export::Global, |name| instance.get_global(&mut *store, name))
}

fn tables<T>(store: &mut Store<T>, instance: Instance) -> Vec<Table> {
    numbered(Export::Table, |name| instance.get_table(&mut *store, name))
}
