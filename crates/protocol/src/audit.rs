//! What an audit of the checkpoint store looks at, and what it finds.

use serde::{Deserialize, Serialize};

use crate::holding::Moment;
use crate::past::StoredSegment;
use crate::{Layer, Lineage, ModuleHash, ProgramId};

/// Something in the store that cannot be made again. Machine code can, though slowly, so whoever
/// audits a module also puts back its own kind of code.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Object {
    /// A layer of a program's checkpoint.
    Layer(ProgramId, Layer),
    /// The code of an app or a program.
    Module(ModuleHash),
    /// Some records of a kept point or of a fork's past. Only the store has it.
    Segment(ProgramId, StoredSegment),
}

/// What objects are audited together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// A module, which is one object.
    Module(ModuleHash),
    /// A program's layers and segments, whoever names them.
    Program(ProgramId),
}

/// Has an executor read the store's copies of some objects, and replace those that are bad.
///
/// Any executor can be asked, at any time, and any number at once: no layer is ever overwritten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// Echoed in the answer. Later checks have higher ones.
    pub ticket: Ticket,
    /// Whose objects they are.
    pub subject: Subject,
    /// What to read.
    pub objects: Vec<Object>,
    /// The layers of each checkpoint that a lineage names, latest first.
    pub checkpoints: Vec<Vec<Layer>>,
    /// Whether to read its own copy of the latest too, because another copy is to be dropped.
    pub reads_own_copy: bool,
    /// A program whose memory is to go, and its lineage. The records that a next owner would replay are read too.
    pub journal: Option<(ProgramId, Box<Lineage>)>,
}

/// Orders the checks of one leader, and whatever it has heard between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// The answer to a [`Check`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// The check's.
    pub ticket: Ticket,
    /// Likewise.
    pub subject: Subject,
    /// One for each of its objects.
    pub conditions: Vec<(Object, Condition)>,
    /// Checkpoints that had a layer which is bad or under an old key, each with the base that the executor
    /// has written in its place, and read back.
    pub rewritten: Vec<(Vec<Layer>, Layer)>,
    /// What it has itself.
    pub own_copy: OwnCopy,
    /// Whether the check had a lineage whose records could not all be read.
    pub lacks_records: bool,
    /// If an object is damaged, the drafts that it could restore all the same.
    pub drafts: Vec<Moment>,
}

/// The state of the store's copy of an object, as one executor has left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Every byte was read and checked.
    Sound,
    /// The same, of a segment that must be written again under the present key.
    UnderOldKey,
    /// A module that was missing or corrupt has been written again, and read back.
    Restored,
    /// It is missing or corrupt. Unless it has rewritten the checkpoint, the executor has no good copy.
    Damaged,
    /// The store did not answer.
    Unknown,
}

/// What an executor has of a program on its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnCopy {
    /// The latest checkpoint, of which it has just read every byte, in synced files. A later capture does as well if the
    /// check has objects, or names no checkpoint.
    Verified,
    /// Not that, and it has no room for it.
    NoRoom,
    /// Not that as yet, or it was not asked.
    Unknown,
}

impl Object {
    /// Its key in the store.
    pub fn key(&self) -> String {
        match self {
            Self::Layer(program, layer) => layer.key(*program),
            Self::Module(module) => module.key(),
            Self::Segment(program, segment) => segment.key(*program),
        }
    }

    /// Its size. That of a module is not recorded.
    pub fn bytes(&self) -> Option<u64> {
        match self {
            Self::Layer(_, layer) => Some(layer.bytes),
            Self::Module(_) => None,
            Self::Segment(_, segment) => Some(segment.bytes),
        }
    }

    /// What it belongs to.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Layer(program, _) | Self::Segment(program, _) => Subject::Program(*program),
            Self::Module(module) => Subject::Module(module.clone()),
        }
    }
}

impl Subject {
    /// The store prefix of all its objects.
    pub fn prefix(&self) -> String {
        match self {
            Self::Module(module) => module.prefix(),
            Self::Program(program) => program.prefix(),
        }
    }

    /// What a key in the store belongs to.
    pub fn of_key(key: &str) -> Option<Self> {
        let mut parts = key.split('/');
        match (parts.next()?, parts.next()?) {
            ("programs", id) => Some(Self::Program(ProgramId(id.parse().ok()?))),
            ("modules", hash) => Some(Self::Module(ModuleHash(hash.to_owned()))),
            _ => None,
        }
    }
}
