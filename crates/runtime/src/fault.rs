//! Errors that end an incarnation, or that make a module unusable.

use driftwood_protocol::UnsupportedFormat;
use wasmtime::WasmBacktrace;

use crate::backtrace;

/// Why an incarnation cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The guest trapped, and would trap the same way on any machine.
    #[error("the program trapped: {reason}\n{backtrace}")]
    Trap {
        /// What it did.
        reason: String,
        /// Where, innermost frame first.
        backtrace: String,
    },
    /// The guest did not do what it did the first time.
    #[error("replay diverged at host call {call}: expected {expected}, but {actual}")]
    Diverged {
        /// How many host calls it had finished.
        call: u64,
        /// What the journal, or an anchor, says happened.
        expected: String,
        /// What happened instead.
        actual: String,
    },
    /// A chunk or checkpoint is not what was written. Another copy may be sound.
    #[error("stored state is corrupt: {0}")]
    Corrupt(String),
    /// This part of the program is sound, but another version of Driftwood is needed to read it.
    #[error("its {0} cannot be read here: {1}")]
    Unsupported(&'static str, UnsupportedFormat),
    /// This machine failed to run the program, and the guest saw nothing of it. Another machine may
    /// succeed.
    #[error("this machine cannot run the program: {0}")]
    Host(String),
    /// The same, because its memory and tables would take so many bytes. See
    /// [`Code::with_room`](crate::Code::with_room).
    #[error("this machine has no room for a program of {0} bytes")]
    NoRoom(u64),
}

impl Fault {
    pub(crate) fn host(error: wasmtime::Error) -> Self {
        Self::Host(match error.downcast_ref::<WasmBacktrace>() {
            Some(place) => format!("{}\n{}", error.root_cause(), backtrace::describe(place)),
            None => format!("{error:#}"),
        })
    }
}

impl From<driftwood_image::Corrupt> for Fault {
    fn from(corrupt: driftwood_image::Corrupt) -> Self {
        match corrupt {
            driftwood_image::Corrupt::Unsupported(format) => {
                Self::Unsupported("checkpoint", format)
            }
            _ if corrupt.is_damage() => Self::Corrupt(corrupt.to_string()),
            _ => Self::Host(corrupt.to_string()),
        }
    }
}

/// Why a module cannot be prepared, compiled or loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The bytes are not WebAssembly.
    #[error("this is not a valid WebAssembly module: {0}")]
    Invalid(String),
    /// They are, but not of a kind that can run here.
    #[error("{problem}\n  help: {remedy}")]
    Unsupported {
        /// What the module does.
        problem: String,
        /// What its author can do about that.
        remedy: String,
    },
    /// The module is sound, but another version of Driftwood prepared it and is needed to run it.
    #[error("the module cannot be run here: {0}")]
    Format(#[from] UnsupportedFormat),
    /// It is a component that could not be made into one module.
    #[error(transparent)]
    Flatten(#[from] driftwood_component::FlattenError),
    /// Its stack could not be made saveable.
    #[error(transparent)]
    Transform(#[from] driftwood_continuation::TransformError),
    /// A compiler in another process has refused it, in these words.
    #[error("{0}")]
    Compiler(String),
    /// Compiled code cannot be trusted. Compiling the module again replaces it.
    #[error("the compiled module is unusable: {0}")]
    Artifact(String),
    /// Compiled code cannot be read.
    #[error("cannot read the compiled module: {0}")]
    Io(#[from] std::io::Error),
}

impl LoadError {
    pub(crate) fn unsupported(problem: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self::Unsupported { problem: problem.into(), remedy: remedy.into() }
    }
}
