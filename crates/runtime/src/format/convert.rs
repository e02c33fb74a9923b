//! Conversions between working types and stored ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::{Bytes, BytesMut};

/// Stored state that passed its checksum, but that no program can be in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Malformed(pub &'static str);

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed(otherwise)) }
}

/// A working type that is stored as an `S`.
pub(crate) trait Convert<S>: Sized {
    fn store(&self) -> S;

    /// Refuses whatever would make the runtime panic or hang later.
    fn load(stored: S) -> Result<Self, Malformed>;
}

/// Implements [`Convert`] by matching the names of fields and variants.
///
/// ```text
/// convert!(struct Inode(u64));
/// convert!(enum Place as stored::Place { Unrouted { avoid }, At(id) });
/// convert!(struct Streams as stored::Streams { all, route } without { placed } then Self::index);
/// ```
///
/// Every field must be listed, and `a = b` says that the stored field `a` is the working field `b`.
/// Those under `without` are not stored, and load as their defaults. The function after `then` gets
/// the loaded value, to recompute such fields and to check its invariants.
macro_rules! convert {
    (struct $working:ident($stored:ty)) => {
        impl $crate::format::Convert<$stored> for $working {
            fn store(&self) -> $stored {
                $crate::format::Convert::store(&self.0)
            }

            fn load(stored: $stored) -> Result<Self, $crate::format::Malformed> {
                $crate::format::Convert::load(stored).map(Self)
            }
        }
    };
    (
        struct $working:ty as $stored:ty { $($field:ident $(= $renamed:ident)?),* $(,)? }
        $(without { $($unstored:ident),* })? $(then $finish:expr)?
    ) => {
        impl $crate::format::Convert<$stored> for $working {
            fn store(&self) -> $stored {
                type Stored = $stored;
                let Self { $($($renamed:)? $field,)* $($($unstored: _,)*)? } = self;
                Stored { $($field: $crate::format::Convert::store($field),)* }
            }

            fn load(stored: $stored) -> Result<Self, $crate::format::Malformed> {
                type Stored = $stored;
                let Stored { $($field,)* } = stored;
                $(let $field = $crate::format::Convert::load($field)?;)*
                Ok(Self { $($($renamed:)? $field,)* $($($unstored: Default::default(),)*)? })
                    $(.and_then($finish))?
            }
        }
    };
    (
        enum $working:ty as $stored:ty {
            $($variant:ident $(($($item:ident),*))? $({ $($field:ident),* })?),* $(,)?
        }
    ) => {
        impl $crate::format::Convert<$stored> for $working {
            fn store(&self) -> $stored {
                type Stored = $stored;
                match self {$(
                    Self::$variant $(($($item),*))? $({ $($field),* })? => Stored::$variant
                        $(($($crate::format::Convert::store($item)),*))?
                        $({ $($field: $crate::format::Convert::store($field)),* })?,
                )*}
            }

            fn load(stored: $stored) -> Result<Self, $crate::format::Malformed> {
                type Stored = $stored;
                Ok(match stored {$(
                    Stored::$variant $(($($item),*))? $({ $($field),* })? => Self::$variant
                        $(($($crate::format::Convert::load($item)?),*))?
                        $({ $($field: $crate::format::Convert::load($field)?),* })?,
                )*})
            }
        }
    };
}
pub(crate) use convert;

macro_rules! stored_unchanged {
    ($($type:ty),*) => {$(
        impl Convert<Self> for $type {
            fn store(&self) -> Self {
                Clone::clone(self)
            }

            fn load(stored: Self) -> Result<Self, Malformed> {
                Ok(stored)
            }
        }
    )*};
}

stored_unchanged!(bool, u8, u16, u32, u64, i32, i64, [u8; 16], [u8; 32], [u64; 7], String, Bytes);
stored_unchanged!([u32; 3], [u32; 18]);

impl Convert<u64> for usize {
    fn store(&self) -> u64 {
        *self as u64
    }

    fn load(stored: u64) -> Result<Self, Malformed> {
        stored.try_into().map_err(|_| Malformed("a size is too large for this machine"))
    }
}

impl Convert<Bytes> for BytesMut {
    fn store(&self) -> Bytes {
        Bytes::copy_from_slice(self)
    }

    fn load(stored: Bytes) -> Result<Self, Malformed> {
        Ok(stored.into())
    }
}

impl Convert<Bytes> for Vec<u8> {
    fn store(&self) -> Bytes {
        Bytes::copy_from_slice(self)
    }

    fn load(stored: Bytes) -> Result<Self, Malformed> {
        Ok(stored.into())
    }
}

impl<S, T: Convert<S>> Convert<S> for Box<T> {
    fn store(&self) -> S {
        T::store(self)
    }

    fn load(stored: S) -> Result<Self, Malformed> {
        T::load(stored).map(Self::new)
    }
}

impl<S, T: Convert<S>> Convert<Option<S>> for Option<T> {
    fn store(&self) -> Option<S> {
        self.as_ref().map(T::store)
    }

    fn load(stored: Option<S>) -> Result<Self, Malformed> {
        stored.map(T::load).transpose()
    }
}

impl<R, S, T: Convert<R>, U: Convert<S>> Convert<(R, S)> for (T, U) {
    fn store(&self) -> (R, S) {
        (self.0.store(), self.1.store())
    }

    fn load(stored: (R, S)) -> Result<Self, Malformed> {
        Ok((T::load(stored.0)?, U::load(stored.1)?))
    }
}

impl<S, T: Convert<S>> Convert<Vec<S>> for Vec<T> {
    fn store(&self) -> Vec<S> {
        self.iter().map(T::store).collect()
    }

    fn load(stored: Vec<S>) -> Result<Self, Malformed> {
        stored.into_iter().map(T::load).collect()
    }
}

impl<S, T: Convert<S>> Convert<Vec<S>> for VecDeque<T> {
    fn store(&self) -> Vec<S> {
        self.iter().map(T::store).collect()
    }

    fn load(stored: Vec<S>) -> Result<Self, Malformed> {
        stored.into_iter().map(T::load).collect()
    }
}

impl<S, T: Convert<S> + Ord> Convert<Vec<S>> for BTreeSet<T> {
    fn store(&self) -> Vec<S> {
        self.iter().map(T::store).collect()
    }

    fn load(stored: Vec<S>) -> Result<Self, Malformed> {
        stored.into_iter().map(T::load).collect()
    }
}

impl<R: Ord, S, K: Convert<R> + Ord, V: Convert<S>> Convert<BTreeMap<R, S>> for BTreeMap<K, V> {
    fn store(&self) -> BTreeMap<R, S> {
        self.iter().map(|(key, value)| (key.store(), value.store())).collect()
    }

    fn load(stored: BTreeMap<R, S>) -> Result<Self, Malformed> {
        stored.into_iter().map(Convert::load).collect()
    }
}
