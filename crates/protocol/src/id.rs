//! Numbers that must never be mistaken for one another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident, $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        number!($(#[$doc])* $name, "{}");

        impl $name {
            /// The one after this.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }
    };
}

counter! {
    /// A program, for life. Names are reused; these never are.
    ProgramId
}

counter! {
    /// Which incarnation of a program. It starts at 1 and rises with every move and failover.
    Epoch
}

counter! {
    /// A place in a log: the number of entries before it. Ranges of positions are half open.
    Position
}

counter! {
    /// One controller's period as the leader. It rises with every election.
    Term
}

counter! {
    /// One of the keys that checkpoints and journal entries are encrypted with. The first is 1.
    KeyId
}

number! {
    /// One life of a node, drawn at random when it joins. An executor's boot also names its log.
    Boot, "{:016x}"
}

number! {
    /// A cluster, for life. It is drawn at random, and kept in every store and on every disk.
    ClusterId, "{:016x}"
}

number! {
    /// Part of a name in the checkpoint store that is drawn at random, so that no copy of the cluster
    /// comes up with the same name.
    Tag, "{:016x}"
}

/// Text that is not a [`ClusterId`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a cluster's id")]
pub struct BadClusterId(String);

impl FromStr for ClusterId {
    type Err = BadClusterId;

    /// Takes only what `Display` writes, so that an id which was cut short is not another one.
    fn from_str(text: &str) -> Result<Self, BadClusterId> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        id.filter(|id| id.to_string() == text).ok_or_else(|| BadClusterId(text.to_owned()))
    }
}

number! {
    /// A place in one direction of a stream: the number of bytes before it.
    Offset, "{}"
}

impl Offset {
    /// The offset `bytes` further on.
    #[must_use]
    pub fn after(self, bytes: usize) -> Self {
        Self(self.0.saturating_add(bytes as u64))
    }

    /// How many bytes lie between `earlier` and this, or zero if it is not earlier.
    pub fn since(self, earlier: Self) -> usize {
        usize::try_from(self.0.saturating_sub(earlier.0)).unwrap_or(usize::MAX)
    }
}
