//! Values of any WIT type, and their conversions to and from Rust's.

use std::borrow::Cow;

use super::Violation;

/// An argument, which borrows from the guest's memory, or a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    /// An integer, a boolean, a handle, or flags with the first as the lowest bit.
    Integer(u64),
    /// A string, or a list of bytes.
    Bytes(Cow<'a, [u8]>),
    /// The elements of any other list, or the fields of a record or tuple.
    Items(Vec<Value<'a>>),
    /// A case of a variant, enumeration, option or result, by name, with its payload.
    Case(&'a str, Box<Value<'a>>),
}

impl<'a> Value<'a> {
    /// The case `name`. One without a payload takes `()`.
    pub fn case(name: &'a str, payload: impl Into<Self>) -> Self {
        Self::Case(name, Box::new(payload.into()))
    }

    /// A list of anything but bytes.
    pub fn list(items: impl IntoIterator<Item: Into<Self>>) -> Self {
        Self::Items(items.into_iter().map(Into::into).collect())
    }

    /// Converts it to the type that the host expects.
    pub fn decode<T: Decode<'a>>(self) -> Result<T, Violation> {
        T::decode(self)
    }

    /// The name and payload of a case.
    pub fn into_case(self) -> Result<(&'a str, Self), Violation> {
        let Self::Case(name, payload) = self else { return Err(Violation::TYPE) };
        Ok((name, *payload))
    }
}

/// A Rust type that an argument can have.
pub trait Decode<'a>: Sized {
    /// Fails if `value` is of another type.
    fn decode(value: Value<'a>) -> Result<Self, Violation>;
}

impl<'a> Decode<'a> for Value<'a> {
    fn decode(value: Self) -> Result<Self, Violation> {
        Ok(value)
    }
}

macro_rules! integers {
    ($($type:ty),*) => {$(
        impl Decode<'_> for $type {
            fn decode(value: Value<'_>) -> Result<Self, Violation> {
                let Value::Integer(integer) = value else { return Err(Violation::TYPE) };
                Self::try_from(integer).map_err(|_| Violation::TYPE)
            }
        }

        impl From<$type> for Value<'_> {
            fn from(integer: $type) -> Self {
                Self::Integer(integer.into())
            }
        }
    )*};
}

integers!(u8, u16, u32, u64);

impl Decode<'_> for bool {
    fn decode(value: Value<'_>) -> Result<Self, Violation> {
        Ok(u8::decode(value)? != 0)
    }
}

impl From<bool> for Value<'_> {
    fn from(flag: bool) -> Self {
        Self::Integer(flag.into())
    }
}

macro_rules! tuples {
    ($(($($field:ident: $type:ident),*))*) => {$(
        impl<'a, $($type: Decode<'a>),*> Decode<'a> for ($($type,)*) {
            fn decode(value: Value<'a>) -> Result<Self, Violation> {
                let Value::Items(fields) = value else { return Err(Violation::TYPE) };
                let [$($field),*] = fields.try_into().map_err(|_| Violation::TYPE)?;
                Ok(($($field.decode()?,)*))
            }
        }

        impl<'a, $($type: Into<Value<'a>>),*> From<($($type,)*)> for Value<'a> {
            fn from(($($field,)*): ($($type,)*)) -> Self {
                Self::Items(vec![$($field.into()),*])
            }
        }
    )*};
}

tuples! {
    ()
    (a: A)
    (a: A, b: B)
    (a: A, b: B, c: C)
    (a: A, b: B, c: C, d: D)
    (a: A, b: B, c: C, d: D, e: E)
    (a: A, b: B, c: C, d: D, e: E, f: F)
}

impl<'a, T: Decode<'a>> Decode<'a> for Vec<T> {
    fn decode(value: Value<'a>) -> Result<Self, Violation> {
        let Value::Items(items) = value else { return Err(Violation::TYPE) };
        items.into_iter().map(T::decode).collect()
    }
}

/// A tuple of one type.
impl<'a, T: Decode<'a>, const N: usize> Decode<'a> for [T; N] {
    fn decode(value: Value<'a>) -> Result<Self, Violation> {
        Vec::decode(value)?.try_into().map_err(|_| Violation::TYPE)
    }
}

impl<'a> Decode<'a> for &'a [u8] {
    fn decode(value: Value<'a>) -> Result<Self, Violation> {
        let Value::Bytes(Cow::Borrowed(bytes)) = value else { return Err(Violation::TYPE) };
        Ok(bytes)
    }
}

impl<'a> Decode<'a> for &'a str {
    fn decode(value: Value<'a>) -> Result<Self, Violation> {
        str::from_utf8(value.decode()?).map_err(|_| Violation("a string is not UTF-8"))
    }
}

impl From<Vec<u8>> for Value<'_> {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes.into())
    }
}

impl From<String> for Value<'_> {
    fn from(text: String) -> Self {
        text.into_bytes().into()
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Option<T> {
    fn decode(value: Value<'a>) -> Result<Self, Violation> {
        match value.into_case()? {
            ("none", _) => Ok(None),
            ("some", payload) => payload.decode().map(Some),
            _ => Err(Violation::TYPE),
        }
    }
}

impl<T: Into<Self>> From<Option<T>> for Value<'_> {
    fn from(option: Option<T>) -> Self {
        option.map_or_else(|| Self::case("none", ()), |some| Self::case("some", some))
    }
}

impl<T: Into<Self>, E: Into<Self>> From<Result<T, E>> for Value<'_> {
    fn from(result: Result<T, E>) -> Self {
        result.map_or_else(|error| Self::case("err", error), |ok| Self::case("ok", ok))
    }
}
