//! The state that a checkpoint holds beside the guest's memory.
//!
//! ```text
//! ┌─────────┬─────────────┬────────────┬──────────────────────────┬────────────┬─────────────┐
//! │ version │ module hash │ unique id  │ stack, globals, tables   │ host state │ (resources) │
//! └─────────┴─────────────┴────────────┴──────────────────────────┴────────────┴─────────────┘
//! ```
//!
//! All of it is postcard, and only a component has resources. The image that carries it has the
//! checksum.

use driftwood_protocol::ModuleHash;

use crate::Fault;
use crate::guest::Saved;
use crate::machine::State;

const VERSION: u32 = 1;

/// Whose a checkpoint is.
#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Owner {
    pub module: ModuleHash,
    pub uid: String,
}

pub(crate) fn encode(owner: &Owner, guest: &Saved, state: &State) -> Vec<u8> {
    let common = (VERSION, owner, guest, state);
    let encoded = match &state.preview2 {
        None => postcard::to_stdvec(&common),
        Some(resources) => postcard::to_stdvec(&(common, resources)),
    };
    encoded.expect("state is plain data")
}

pub(crate) fn decode(owner: &Owner, bytes: &[u8]) -> Result<(Saved, State), Fault> {
    let malformed = |error| Fault::Corrupt(format!("the checkpoint's state is malformed: {error}"));
    let (version, rest) = postcard::take_from_bytes::<u32>(bytes).map_err(malformed)?;
    if version != VERSION {
        return Err(Fault::Host(format!(
            "its checkpoint has format version {version}; upgrade Driftwood"
        )));
    }
    let (found, rest) = postcard::take_from_bytes::<Owner>(rest).map_err(malformed)?;
    if found != *owner {
        return Err(Fault::Corrupt(format!(
            "the checkpoint belongs to {found:?}, not to {owner:?}"
        )));
    }
    let ((guest, mut state), rest): ((Saved, State), _) =
        postcard::take_from_bytes(rest).map_err(malformed)?;
    if !rest.is_empty() {
        state.preview2 = Some(postcard::from_bytes(rest).map_err(malformed)?);
    }
    Ok((guest, state))
}
