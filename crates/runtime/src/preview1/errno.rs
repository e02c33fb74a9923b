//! WASI 0.1's error codes.

use crate::host::{Error, NameError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Errno {
    Access = 2,
    Again = 6,
    BadDescriptor = 8,
    Busy = 10,
    ConnectionRefused = 14,
    ConnectionReset = 15,
    Exists = 20,
    Fault = 21,
    IllegalSequence = 25,
    Invalid = 28,
    IsDirectory = 31,
    Loop = 32,
    TooManyOpen = 33,
    NameTooLong = 37,
    NotFound = 44,
    NoSpace = 51,
    NotConnected = 53,
    NotDirectory = 54,
    NotEmpty = 55,
    NotSocket = 57,
    NotSupported = 58,
    Forbidden = 63,
    BrokenPipe = 64,
    ReadOnly = 69,
    NotSeekable = 70,
    CrossDevice = 75,
}

impl From<Error> for Errno {
    fn from(error: Error) -> Self {
        match error {
            Error::WouldBlock => Self::Again,
            Error::Invalid => Self::Invalid,
            Error::TooManyOpen => Self::TooManyOpen,
            Error::NotGranted => Self::Access,
            Error::Refused => Self::ConnectionRefused,
            Error::Reset => Self::ConnectionReset,
            Error::BrokenPipe => Self::BrokenPipe,
            Error::NotFound => Self::NotFound,
            Error::Exists => Self::Exists,
            Error::NotDirectory => Self::NotDirectory,
            Error::IsDirectory => Self::IsDirectory,
            Error::NotEmpty => Self::NotEmpty,
            Error::NameTooLong => Self::NameTooLong,
            Error::Loop => Self::Loop,
            Error::ReadOnly => Self::ReadOnly,
            Error::NoSpace => Self::NoSpace,
            Error::Forbidden => Self::Forbidden,
        }
    }
}

/// Why an attempt at a call did not succeed.
pub(super) enum Stop {
    Errno(Errno),
    /// The call goes on waiting, and has changed nothing.
    Block,
}

impl Stop {
    /// Turns "try again" into waiting, unless the descriptor is non-blocking.
    pub fn unless_nonblocking(errno: Errno, nonblocking: bool) -> Self {
        if errno == Errno::Again && !nonblocking { Self::Block } else { Self::Errno(errno) }
    }
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl From<NameError> for Stop {
    fn from(error: NameError) -> Self {
        Self::Errno(match error {
            NameError::Other(error) => error.into(),
            NameError::CrossDevice => Errno::CrossDevice,
            NameError::Busy => Errno::Busy,
        })
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Errno(error.into())
    }
}
