//! Why a host operation refused. Each WASI adapter spells these in its own way.

use crate::format::{convert, stored};

/// A refusal that the guest gets to see. All of them follow from host state alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Error {
    /// Not yet. The operation changed nothing and has noted what it waits for.
    WouldBlock,
    Invalid,
    /// A bound on open sockets or files was reached.
    TooManyOpen,

    /// The manifest lists no such address.
    NotGranted,
    Refused,
    Reset,
    BrokenPipe,

    NotFound,
    Exists,
    NotDirectory,
    IsDirectory,
    NotEmpty,
    NameTooLong,
    Loop,
    ReadOnly,
    NoSpace,
    Forbidden,
}

convert!(enum Error as stored::Error {
    WouldBlock, Invalid, TooManyOpen, NotGranted, Refused, Reset, BrokenPipe, NotFound, Exists,
    NotDirectory, IsDirectory, NotEmpty, NameTooLong, Loop, ReadOnly, NoSpace, Forbidden,
});
