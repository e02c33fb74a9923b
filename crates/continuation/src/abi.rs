//! What a transformed module and the driver agree on.
//!
//! A frame crosses between them in *slots*: mutable globals, one numbered run for each [`Kind`] of
//! value. To unwind, a function copies its live variables into slots and calls [`PUSH`]. To rewind,
//! the module calls [`POP`], which fills the slots, and the function reads its variables back.
//!
//! Programs are pinned to their transformed module, so these names and signatures never change.

use std::fmt;

/// Every name that the transform adds starts with this, and no name of the guest's may.
pub(crate) const PREFIX: &str = "driftwood:";

/// A guest that exports a constant `i64` global under this name reads its count of steps from it.
/// It is then taken to keep time slices of its own, and gets no [`TICK`].
pub(crate) const STEPS_VIEW: &str = "driftwood.steps";

/// The module that the added imports come from.
pub(crate) const IMPORTS: &str = "driftwood:continuation";

/// `push(site, shape, function, width)`: saves the first `width` slots of each kind as a frame.
///
/// A function's *shape* is the index of its list of result types. `function` numbers the functions
/// that have that shape.
pub(crate) const PUSH: &str = "push";

/// `pop(shape) -> function`: moves the outermost frame into the slots, and its site into the flag.
pub(crate) const POP: &str = "pop";

/// `overflow()`: ends the guest, whose frames have come to more than [`MAX_DEPTH`].
pub(crate) const OVERFLOW: &str = "overflow";

/// `tick() -> steps`: lets a guest be saved while it computes. It is called at the first loop or
/// recursive call of each instance, and then at the first after as many steps as it returned.
pub(crate) const TICK: &str = "tick";

/// How many values a guest's frames may hold in all.
pub(crate) const MAX_DEPTH: u32 = 4 << 20;

/// The site in the innermost frame, which holds the arguments of the suspended import. It is also
/// the flag's value while the guest runs. The sites of ordinary functions count from one.
pub(crate) const INNERMOST: u32 = 0;

/// In every shape, the number of a function that only returns its frame's values. It replaces calls
/// that have already finished. The guest's functions count from one.
pub(crate) const FINISHED: u32 = 0;

/// The types of value that an accepted module can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Kind {
    I32,
    I64,
    F32,
    F64,
    V128,
    FuncRef,
    ExternRef,
}

/// One `T` for each [`Kind`], indexed by `kind as usize`.
pub(crate) type PerKind<T> = [T; 7];

impl Kind {
    pub(crate) const ALL: PerKind<Self> =
        [Self::I32, Self::I64, Self::F32, Self::F64, Self::V128, Self::FuncRef, Self::ExternRef];
}

/// An export that the transform adds. The numbered ones count from zero without gaps.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Export {
    /// Zero while the guest runs. Otherwise it means "unwind" after a call, and "go to this site"
    /// at the top of a resume copy or of one of its loops.
    Flag,
    /// The depth of the guest's stack, which is also the last [`Global`](Self::Global).
    Depth,
    /// How many steps the guest has taken, which is also the last `Global` but one.
    Steps,
    Slot(Kind, u32),
    /// Rewinds, when the outermost frame has this shape.
    Resume(u32),
    /// The guest's start function, which instantiation no longer runs.
    Start,
    /// A mutable global of the guest's, the record that it has dropped a segment, or, last of
    /// all, its count of steps and the depth of its stack.
    Global(u32),
    /// A table that the guest's code changes.
    Table(u32),
    Memory(u32),
    /// A table of every function that a saved reference could name, if one could.
    Catalogue,
}

impl fmt::Display for Export {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(PREFIX)?;
        match self {
            Self::Flag => write!(f, "flag"),
            Self::Depth => write!(f, "depth"),
            Self::Steps => write!(f, "steps"),
            Self::Slot(kind, n) => write!(f, "slot:{}:{n}", *kind as u8),
            Self::Resume(shape) => write!(f, "resume:{shape}"),
            Self::Start => write!(f, "start"),
            Self::Global(n) => write!(f, "global:{n}"),
            Self::Table(n) => write!(f, "table:{n}"),
            Self::Memory(n) => write!(f, "memory:{n}"),
            Self::Catalogue => write!(f, "catalogue"),
        }
    }
}
