//! The state that a checkpoint holds beside the guest's memory.
//!
//! ```text
//! ┌─────────┬────────────────────────┬────────────────────────┬────────────────────────────┐
//! │ version │ module hash, unique id │ stack, globals, tables │ host state, WASI's handles │
//! │ u8      │ a `stored::Checkpoint`                                                       │
//! └─────────┴──────────────────────────────────────────────────────────────────────────────┘
//! ```
//!
//! From level 4 on, a `stored::Appendix` follows, and from level 5 on a `stored::Addendum` follows that.
//!
//! The image layer that holds this state has a checksum, so the version can be trusted.

use driftwood_protocol::{FormatLevel, ModuleHash};

use crate::Fault;
use crate::format::{self, Convert, Malformed, convert, stored, v1};
use crate::guest::Saved;
use crate::recorder::{Recorder, State};

/// The program and the module that a checkpoint belongs to.
#[derive(Debug, PartialEq)]
pub(crate) struct Owner {
    pub module: ModuleHash,
    pub uid: String,
}

convert!(struct Owner as stored::Owner { module, uid });

/// Says that the guest was blocked, and had nothing to do until new input or its timer.
pub(crate) struct Idle {
    /// The uptime at which that was due.
    pub timer_ns: Option<u64>,
}

convert!(struct Idle as stored::Idle { timer_ns });

pub(crate) struct Decoded {
    /// `None` in a predecessor's checkpoint, of which only the files pass on.
    pub guest: Option<Saved>,
    pub state: State,
    pub idle: Option<Idle>,
}

pub(crate) fn encode(owner: &Owner, guest: &Saved, recorder: &Recorder) -> Vec<u8> {
    let (state, idle) = (recorder.state.store(), recorder.idle());
    let checkpoint = stored::Checkpoint {
        owner: owner.store(),
        guest: guest.store(),
        state,
        idle: idle.store(),
    };
    format::encode(&(
        FormatLevel::CURRENT.version(),
        checkpoint,
        recorder.state.host.store_appendix(),
        recorder.state.host.store_addendum(),
    ))
}

/// It may also be the last checkpoint of the owner's `predecessor`.
pub(crate) fn decode(
    owner: &Owner,
    predecessor: Option<&str>,
    bytes: &[u8],
) -> Result<Decoded, Fault> {
    let (version, body) = bytes.split_first().ok_or(Malformed("it is empty"))?;
    let level = FormatLevel::of_version(*version)
        .map_err(|format| Fault::Unsupported("checkpoint", format))?;
    let ((checkpoint, appendix), addendum) = if level >= FormatLevel::V5 {
        format::decode_whole(body)?
    } else if level == FormatLevel::V4 {
        (format::decode_whole(body)?, Default::default())
    } else {
        let checkpoint = format::decode_at::<v1::Checkpoint, stored::Checkpoint>(level, body)?;
        ((checkpoint, Default::default()), Default::default())
    };
    let found = Owner::load(checkpoint.owner)?;
    if predecessor == Some(&found.uid) {
        let mut state = State::load(checkpoint.state)?;
        state.host.inherit_from_addendum(addendum)?;
        return Ok(Decoded { guest: None, state, idle: None });
    }
    if found != *owner {
        return Err(Fault::Corrupt(format!(
            "the checkpoint belongs to {found:?}, not to {owner:?}"
        )));
    }
    let mut state = State::load(checkpoint.state)?;
    state.host.load_appendix(appendix)?;
    state.host.load_addendum(addendum)?;
    Ok(Decoded {
        guest: Some(Saved::load(checkpoint.guest)?),
        state,
        idle: Convert::load(checkpoint.idle)?,
    })
}

impl From<Malformed> for Fault {
    fn from(why: Malformed) -> Self {
        Self::Corrupt(format!("the checkpoint's state is malformed: {why}"))
    }
}
