//! `driftwood:host/stdio`: standard output and error in one call, with no handle to release.
//!
//! The interface is defined in `sdk/js/wit/world.wit`.

use super::{Call, functions};
use crate::host::Channel;

pub(super) const INTERFACE: &str = "driftwood:host/stdio@0.1.0";

functions! { call;
    "stdio#print"(to_stderr, bytes) => call.print_all(to_stderr, bytes);
}

impl Call<'_> {
    fn print_all(&mut self, to_stderr: bool, mut bytes: &[u8]) {
        let channel = if to_stderr { Channel::Stderr } else { Channel::Stdout };
        while !bytes.is_empty() {
            bytes = &bytes[self.host.print(channel, bytes)..];
        }
    }
}
