//! Wasm values as plain data.

use std::collections::HashMap;

use wasmtime::{AsContextMut, Instance, Result, Table, Val, bail, format_err};

use crate::abi::{Export, Kind};

/// A value that means the same in any instance of one module. Floats are kept as bits.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "the variants are Wasm's types")]
pub enum Value {
    I32(i32),
    I64(i64),
    F32(u32),
    F64(u64),
    V128([u8; 16]),
    /// An index into the module's table of referenced functions, its `Catalogue`.
    Func(u64),
    NullFunc,
    NullExtern,
}

pub(super) fn zero(kind: Kind) -> Val {
    match kind {
        Kind::I32 => Val::I32(0),
        Kind::I64 => Val::I64(0),
        Kind::F32 => Val::F32(0),
        Kind::F64 => Val::F64(0),
        Kind::V128 => Val::V128(0.into()),
        Kind::FuncRef => Val::FuncRef(None),
        Kind::ExternRef => Val::ExternRef(None),
    }
}

pub(super) fn kind_of(value: &Val) -> Option<Kind> {
    Some(match value {
        Val::I32(_) => Kind::I32,
        Val::I64(_) => Kind::I64,
        Val::F32(_) => Kind::F32,
        Val::F64(_) => Kind::F64,
        Val::V128(_) => Kind::V128,
        Val::FuncRef(_) => Kind::FuncRef,
        Val::ExternRef(_) => Kind::ExternRef,
        _ => return None,
    })
}

/// Gives function references numbers, since they are addresses that differ between instances.
pub(super) struct Catalogue {
    table: Option<Table>,
    /// By address. Filled on first use: most guests never hold a reference.
    places: HashMap<usize, u64>,
}

impl Catalogue {
    pub(super) fn of(store: impl AsContextMut, instance: Instance) -> Self {
        let table = instance.get_table(store, &Export::Catalogue.to_string());
        Self { table, places: HashMap::new() }
    }

    pub(super) fn save(&mut self, mut store: impl AsContextMut, value: &Val) -> Result<Value> {
        Ok(match *value {
            Val::I32(n) => Value::I32(n),
            Val::I64(n) => Value::I64(n),
            Val::F32(bits) => Value::F32(bits),
            Val::F64(bits) => Value::F64(bits),
            Val::V128(lanes) => Value::V128(lanes.as_u128().to_le_bytes()),
            Val::FuncRef(Some(function)) => {
                let address = function.to_raw(&mut store).addr();
                Value::Func(self.place_of(store, address)?)
            }
            Val::FuncRef(None) => Value::NullFunc,
            Val::ExternRef(None) => Value::NullExtern,
            _ => bail!("a host reference cannot be saved"),
        })
    }

    pub(super) fn load(&self, store: impl AsContextMut, value: &Value) -> Result<Val> {
        Ok(match *value {
            Value::I32(n) => Val::I32(n),
            Value::I64(n) => Val::I64(n),
            Value::F32(bits) => Val::F32(bits),
            Value::F64(bits) => Val::F64(bits),
            Value::V128(bytes) => Val::V128(u128::from_le_bytes(bytes).into()),
            Value::Func(place) => (self.table.and_then(|table| table.get(store, place)))
                .ok_or_else(|| format_err!("saved function {place} is not in this module"))?
                .into(),
            Value::NullFunc => Val::FuncRef(None),
            Value::NullExtern => Val::ExternRef(None),
        })
    }

    fn place_of(&mut self, mut store: impl AsContextMut, address: usize) -> Result<u64> {
        if let Some(table) = self.table.filter(|_| self.places.is_empty()) {
            let entry = |place| {
                let function = *table.get(&mut store, place)?.as_func()??;
                Some((function.to_raw(&mut store).addr(), place))
            };
            self.places = (0..).map_while(entry).collect();
        }
        let place = self.places.get(&address).copied();
        place.ok_or_else(|| format_err!("a function from outside the module cannot be saved"))
    }
}
