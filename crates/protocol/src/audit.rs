//! What an audit of the checkpoint store looks at, and what it finds.

use serde::{Deserialize, Serialize};

use crate::{Layer, ModuleHash, ProgramId};

/// Something in the store that cannot be made again. Machine code can, though slowly, so whoever
/// audits a module also puts back its own kind of code.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Object {
    /// A layer of a program's checkpoint.
    Layer(ProgramId, Layer),
    /// The code of an app or a program.
    Module(ModuleHash),
}

/// What objects are audited together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// A module, which is one object.
    Module(ModuleHash),
    /// The layers that a program's history names.
    Program(ProgramId),
}

/// The state of the store's copy of an object, as one executor has left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Every byte was read and checked.
    Sound,
    /// It was missing or corrupt, and has been written again from the executor's own copy, and read back.
    Restored,
    /// It is missing or corrupt, and the executor has no good copy.
    Damaged,
    /// The store did not answer, or did not keep what was written.
    Unknown,
}

impl Object {
    /// Its key in the store.
    pub fn key(&self) -> String {
        match self {
            Self::Layer(program, layer) => layer.key(*program),
            Self::Module(module) => module.key(),
        }
    }

    /// What it belongs to.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Layer(program, _) => Subject::Program(*program),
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
