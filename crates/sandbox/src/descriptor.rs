//! Lets a message hold an open file: mark the field `#[serde(with = "descriptor")]`.
//!
//! Serde cannot hand a descriptor to a serializer, so a [`Channel`](crate::Channel) lends this module
//! its queue of them, through a thread-local, while it encodes or decodes one message.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserializer, Serializer};

pub(crate) type Files = VecDeque<Arc<File>>;

thread_local!(static LENT: RefCell<Files> = const { RefCell::new(Files::new()) });

/// Queues the file to be sent with the message.
pub fn serialize<S: Serializer>(file: &Arc<File>, serializer: S) -> Result<S::Ok, S::Error> {
    LENT.with_borrow_mut(|files| files.push_back(file.clone()));
    serializer.serialize_unit()
}

/// Takes the next file that has arrived.
pub fn deserialize<'de, D: Deserializer<'de>>(_: D) -> Result<Arc<File>, D::Error> {
    LENT.with_borrow_mut(Files::pop_front).ok_or_else(|| Error::custom("a file did not arrive"))
}

pub(crate) fn lend<T>(files: &mut Files, code: impl FnOnce() -> T) -> T {
    LENT.with_borrow_mut(|lent| std::mem::swap(lent, files));
    let result = code();
    LENT.with_borrow_mut(|lent| std::mem::swap(lent, files));
    result
}
