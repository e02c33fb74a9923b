//! `driftwood:host/egress`: what the manifest's rules do to a connection.
//!
//! A guest speaks plaintext and leaves TLS to the anchor. So when its code asks for TLS, its SDK must
//! find out whether the anchor will add it, and fail if not. The interface is defined in
//! `sdk/python/wit/deps/host.wit` and `sdk/js/wit/world.wit`.

use super::{Call, functions, names};

pub(super) const INTERFACE: &str = "driftwood:host/egress@0.1.0";

functions! { call;
    "egress#encrypts"(address) => call.encrypts(address);
}

impl Call<'_> {
    /// A socket knows its peer only by the address that a name was looked up as.
    fn encrypts(&self, address: &str) -> bool {
        let named = address.parse().map(|address| names::authority_of(&self.host.grants, address));
        self.host.encrypts(named.as_deref().unwrap_or(address)) == Ok(true)
    }
}
