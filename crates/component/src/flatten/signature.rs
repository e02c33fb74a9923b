//! Converts the validator's types to the ones that are stored in the flattened module.

use wasmparser::PrimitiveValType as Primitive;
use wasmparser::component_types::{
    ComponentDefinedType as Defined, ComponentFuncTypeId, ComponentValType,
};
use wasmparser::types::TypesRef;

use crate::abi::{Import, Shape, Type};

/// Types refer to each other, so a small component can declare a vast one. These are several times
/// what the most elaborate function of WASI needs.
const MAX_WEIGHT: usize = 8 << 10;
const TYPE_WEIGHT: usize = 8;
const MAX_DEPTH: usize = 24;

/// `None` if the function has a type that no function of WASI 0.2 resembles.
pub(super) fn import(
    types: TypesRef<'_>,
    interface: &str,
    function: &str,
    id: ComponentFuncTypeId,
) -> Option<Import> {
    let mut copier = Copier { types, budget: MAX_WEIGHT, depth: 0 };
    copier.spend(interface.len() + function.len())?;
    let params = copier.record(types[id].params.iter().map(|(_, ty)| *ty))?.into();
    let result = copier.optional(types[id].result)?;
    Some(Import { interface: interface.into(), function: function.into(), params, result })
}

struct Copier<'a> {
    types: TypesRef<'a>,
    budget: usize,
    depth: usize,
}

impl Copier<'_> {
    fn optional(&mut self, ty: Option<ComponentValType>) -> Option<Type> {
        self.spend(TYPE_WEIGHT)?;
        self.depth = Some(self.depth + 1).filter(|depth| *depth <= MAX_DEPTH)?;
        let types = self.types;
        let shape = match ty {
            None => Shape::Record(Vec::new()),
            Some(ComponentValType::Primitive(ty)) => primitive(ty)?,
            Some(ComponentValType::Type(id)) => self.defined(&types[id])?,
        };
        self.depth -= 1;
        Some(shape.into())
    }

    fn defined(&mut self, ty: &Defined) -> Option<Shape> {
        match ty {
            Defined::Primitive(ty) => primitive(*ty),
            Defined::Own(_) | Defined::Borrow(_) => Some(Shape::U32),
            Defined::Flags(names) => Some(match names.len() {
                ..=8 => Shape::U8,
                9..=16 => Shape::U16,
                _ => Shape::U32,
            }),
            Defined::List { element, .. } => Some(match self.optional(Some(*element))? {
                Type { shape: Shape::U8, .. } => Shape::Bytes,
                element => Shape::List(element.into()),
            }),
            Defined::Record(record) => self.record(record.fields.values().copied()),
            Defined::Tuple(tuple) => self.record(tuple.types.iter().copied()),
            Defined::Variant(variant) => {
                self.variant(variant.cases.iter().map(|(name, case)| (name.as_str(), case.ty)))
            }
            Defined::Enum(names) => self.variant(names.iter().map(|name| (name.as_str(), None))),
            Defined::Option { ty, .. } => self.variant([("none", None), ("some", Some(*ty))]),
            Defined::Result { ok, err, .. } => self.variant([("ok", *ok), ("err", *err)]),
            _ => None,
        }
    }

    fn record(&mut self, fields: impl Iterator<Item = ComponentValType>) -> Option<Shape> {
        fields.map(|field| self.optional(Some(field))).collect::<Option<_>>().map(Shape::Record)
    }

    fn variant<'n>(
        &mut self,
        cases: impl IntoIterator<Item = (&'n str, Option<ComponentValType>)>,
    ) -> Option<Shape> {
        let case = |(name, payload): (&str, _)| {
            self.spend(name.len())?;
            Some((name.to_owned(), self.optional(payload)?))
        };
        cases.into_iter().map(case).collect::<Option<_>>().map(Shape::Variant)
    }

    fn spend(&mut self, weight: usize) -> Option<()> {
        self.budget = self.budget.checked_sub(weight)?;
        Some(())
    }
}

fn primitive(ty: Primitive) -> Option<Shape> {
    match ty {
        Primitive::Bool | Primitive::U8 => Some(Shape::U8),
        Primitive::U16 => Some(Shape::U16),
        Primitive::U32 | Primitive::S32 => Some(Shape::U32),
        Primitive::U64 | Primitive::S64 => Some(Shape::U64),
        Primitive::String => Some(Shape::Bytes),
        _ => None,
    }
}
