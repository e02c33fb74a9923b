//! Why a host operation failed. Each WASI adapter maps these to its own error codes.

use crate::format::{convert, stored};

/// An error that the guest can see. Each depends on host state alone, so replay gives the same one.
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
