//! Why a component is refused.

use wasm_encoder::reencode;
use wasmparser::BinaryReaderError;

/// A component that cannot become one module.
#[derive(Debug, thiserror::Error)]
pub enum FlattenError {
    /// The bytes are not a component, or need a feature that cannot be checkpointed.
    #[error("not a valid WASI 0.2 component without threads or GC: {0}")]
    Invalid(String),
    /// The component is valid, but is not a plain command.
    #[error("the component {problem}\n  help: {remedy}")]
    Unsupported {
        /// What it does.
        problem: String,
        /// What its author can do about that.
        remedy: &'static str,
    },
}

impl FlattenError {
    /// For features that appear only in components that were composed or written by hand.
    pub(crate) fn unsupported(problem: impl Into<String>) -> Self {
        let remedy = "pass a command as its compiler wrote it, not composed with other components";
        Self::Unsupported { problem: problem.into(), remedy }
    }
}

impl From<BinaryReaderError> for FlattenError {
    fn from(error: BinaryReaderError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<reencode::Error> for FlattenError {
    fn from(error: reencode::Error) -> Self {
        Self::Invalid(error.to_string())
    }
}
