//! WIT's types, reduced to those that differ in memory.

use wasm_encoder::ValType;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Shape {
    // Booleans, flags and handles are integers too.
    U8,
    U16,
    U32,
    U64,
    /// A string, or a list of bytes.
    Bytes,
    List(Box<Type>),
    /// A record or a tuple. Without fields, it stands for no value at all.
    Record(Vec<Type>),
    /// A variant, an enumeration, an option or a result.
    Variant(Vec<(String, Type)>),
}

/// A shape with its layout, which is worked out once so that no call has to.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Type {
    pub shape: Shape,
    pub size: usize,
    pub align: usize,
    /// How many core values it takes.
    pub words: usize,
}

impl Type {
    pub fn unit() -> Self {
        Shape::Record(Vec::new()).into()
    }

    /// A `result` with neither a value nor an error.
    pub fn outcome() -> Self {
        Shape::Variant(vec![("ok".into(), Self::unit()), ("err".into(), Self::unit())]).into()
    }

    /// The core values that it is passed as.
    pub fn flatten(&self) -> Vec<ValType> {
        match &self.shape {
            Shape::U64 => vec![ValType::I64],
            Shape::Record(fields) => fields.iter().flat_map(Self::flatten).collect(),
            Shape::Variant(cases) => {
                let mut joined = vec![ValType::I32; self.words];
                for (_, payload) in cases {
                    let slots = joined[1..].iter_mut().zip(payload.flatten());
                    slots.filter(|(_, ty)| *ty == ValType::I64).for_each(|(slot, ty)| *slot = ty);
                }
                joined
            }
            _ => vec![ValType::I32; self.words],
        }
    }
}

/// Each field of a record, with its offset.
pub(super) fn placed(fields: &[Type]) -> impl Iterator<Item = (usize, &Type)> {
    fields.iter().scan(0usize, |end, field| {
        let offset = end.next_multiple_of(field.align);
        *end = offset + field.size;
        Some((offset, field))
    })
}

/// The size of a variant's tag. The payload starts at the variant's alignment.
pub(super) fn tag_size(cases: usize) -> usize {
    match cases {
        ..=0x100 => 1,
        0x101..=0x1_0000 => 2,
        _ => 4,
    }
}

impl From<Shape> for Type {
    fn from(shape: Shape) -> Self {
        let (end, align, words) = match &shape {
            Shape::U8 => (1, 1, 1),
            Shape::U16 => (2, 2, 1),
            Shape::U32 => (4, 4, 1),
            Shape::U64 => (8, 8, 1),
            Shape::Bytes | Shape::List(_) => (8, 4, 2),
            Shape::Record(fields) => (
                placed(fields).last().map_or(0, |(offset, field)| offset + field.size),
                fields.iter().map(|field| field.align).fold(1, usize::max),
                fields.iter().map(|field| field.words).sum(),
            ),
            Shape::Variant(cases) => {
                let most = |of: fn(&Self) -> usize| {
                    cases.iter().map(|(_, payload)| of(payload)).fold(0, usize::max)
                };
                let align = most(|ty| ty.align).max(tag_size(cases.len()));
                (align + most(|ty| ty.size), align, 1 + most(|ty| ty.words))
            }
        };
        Self { shape, size: end.next_multiple_of(align), align, words }
    }
}
