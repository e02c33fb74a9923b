//! The Wasm instance, apart from its memory.
//!
//! The numbers in a frame are those that the transform wrote into the program's own module.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Guest {
    pub stage: Stage,
    pub continuation: Continuation,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Stage {
    StartFunction,
    Entry,
    Returned,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Continuation {
    pub frames: Vec<Frame>,
    pub dormant: BTreeMap<u32, Dormant>,
    pub globals: Vec<Value>,
    pub tables: Vec<Vec<Value>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Dormant {
    pub frames: Vec<Frame>,
    pub depth: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Frame {
    pub shape: u32,
    pub function: u32,
    pub site: u32,
    pub values: Vec<Value>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Value {
    I32(i32),
    I64(i64),
    F32(u32),
    F64(u64),
    V128([u8; 16]),
    Func(u64),
    NullFunc,
    NullExtern,
}
