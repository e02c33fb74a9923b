//! The name of an import in a flattened module, which is its description as JSON.
//!
//! ```text
//! {"interface":"wasi:io/poll@0.2.0","function":"poll",
//!  "params":{"Record":[{"List":"U32"}]},"result":{"List":"U32"}}
//! ```
//!
//! A program keeps its module for life, so these types are frozen and the working ones are not.

use serde::{Deserialize, Serialize};

use super::{Import, Shape, Type};

#[derive(Serialize, Deserialize)]
struct ImportV1 {
    interface: String,
    function: String,
    params: TypeV1,
    result: TypeV1,
}

#[derive(Serialize, Deserialize)]
enum TypeV1 {
    U8,
    U16,
    U32,
    U64,
    Bytes,
    List(Box<Self>),
    Record(Vec<Self>),
    Variant(Vec<(String, Self)>),
}

pub(super) fn encode(import: &Import) -> String {
    let Import { interface, function, params, result } = import.clone();
    let stored = ImportV1 { interface, function, params: params.into(), result: result.into() };
    serde_json::to_string(&stored).expect("an import is plain data")
}

pub(super) fn decode(name: &str) -> Option<Import> {
    let ImportV1 { interface, function, params, result } = serde_json::from_str(name).ok()?;
    Some(Import { interface, function, params: params.into(), result: result.into() })
}

impl From<Type> for TypeV1 {
    fn from(working: Type) -> Self {
        match working.shape {
            Shape::U8 => Self::U8,
            Shape::U16 => Self::U16,
            Shape::U32 => Self::U32,
            Shape::U64 => Self::U64,
            Shape::Bytes => Self::Bytes,
            Shape::List(item) => Self::List(Box::new((*item).into())),
            Shape::Record(fields) => Self::Record(fields.into_iter().map(Self::from).collect()),
            Shape::Variant(cases) => Self::Variant(convert_cases(cases)),
        }
    }
}

impl From<TypeV1> for Type {
    fn from(stored: TypeV1) -> Self {
        Self::from(match stored {
            TypeV1::U8 => Shape::U8,
            TypeV1::U16 => Shape::U16,
            TypeV1::U32 => Shape::U32,
            TypeV1::U64 => Shape::U64,
            TypeV1::Bytes => Shape::Bytes,
            TypeV1::List(item) => Shape::List(Box::new((*item).into())),
            TypeV1::Record(fields) => Shape::Record(fields.into_iter().map(Self::from).collect()),
            TypeV1::Variant(cases) => Shape::Variant(convert_cases(cases)),
        })
    }
}

fn convert_cases<A, B: From<A>>(cases: Vec<(String, A)>) -> Vec<(String, B)> {
    cases.into_iter().map(|(name, payload)| (name, payload.into())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_with_every_shape_is_read_and_written_as_at_level_1() {
        let name = concat!(
            r#"{"interface":"a:b/c@0.2.0","function":"f","#,
            r#""params":{"Record":["U8","U16","U32","U64"]},"#,
            r#""result":{"Variant":[["ok",{"List":"U8"}],["err","Bytes"]]}}"#,
        );
        let import = decode(name).unwrap();
        let numbers = [Shape::U8, Shape::U16, Shape::U32, Shape::U64].map(Type::from);
        assert_eq!(import.params.shape, Shape::Record(numbers.into()));
        assert!(import.is_fallible());
        assert_eq!(encode(&import), name);
    }
}
