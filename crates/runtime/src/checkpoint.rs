//! The state that a checkpoint holds beside the guest's memory.
//!
//! ```text
//! ┌─────────┬────────────────────────┬────────────────────────┬────────────────────────────┐
//! │ version │ module hash, unique id │ stack, globals, tables │ host state, WASI's handles │
//! │ u8      │ a `stored::Checkpoint`                                                       │
//! └─────────┴──────────────────────────────────────────────────────────────────────────────┘
//! ```
//!
//! The image layer that holds this state has a checksum, so the version can be trusted.

use driftwood_protocol::{FormatLevel, ModuleHash};

use crate::Fault;
use crate::format::{self, Convert, Malformed, convert, stored};
use crate::guest::Saved;
use crate::recorder::State;

/// The program and the module that a checkpoint belongs to.
#[derive(Debug, PartialEq)]
pub(crate) struct Owner {
    pub module: ModuleHash,
    pub uid: String,
}

convert!(struct Owner as stored::Owner { module, uid });

pub(crate) fn encode(level: FormatLevel, owner: &Owner, guest: &Saved, state: &State) -> Vec<u8> {
    let checkpoint =
        stored::Checkpoint { owner: owner.store(), guest: guest.store(), state: state.store() };
    postcard::to_stdvec(&(level.version(), checkpoint)).expect("stored types are plain data")
}

pub(crate) fn decode(owner: &Owner, bytes: &[u8]) -> Result<(Saved, State), Fault> {
    let (version, body) = bytes.split_first().ok_or(Malformed("it is empty"))?;
    FormatLevel::of_version(*version).map_err(|format| Fault::Unsupported("checkpoint", format))?;
    let checkpoint: stored::Checkpoint = format::decode_whole(body)?;
    let found = Owner::load(checkpoint.owner)?;
    if found != *owner {
        return Err(Fault::Corrupt(format!(
            "the checkpoint belongs to {found:?}, not to {owner:?}"
        )));
    }
    Ok((Saved::load(checkpoint.guest)?, State::load(checkpoint.state)?))
}

impl From<Malformed> for Fault {
    fn from(why: Malformed) -> Self {
        Self::Corrupt(format!("the checkpoint's state is malformed: {why}"))
    }
}
