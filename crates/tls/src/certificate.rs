//! What the other end of a connection has shown.

use std::sync::Arc;

use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;

use crate::Roles;

/// A member's certificate, which a handshake has verified. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Certificate(pub(crate) Arc<CertificateDer<'static>>);

impl Certificate {
    /// What its holder may act as.
    pub fn roles(&self) -> Roles {
        Roles::of(&self.0)
    }

    /// Tells holders apart. The certificate's own bytes would not, as a signature has two forms.
    pub fn public_key(&self) -> Vec<u8> {
        let parsed = ParsedCertificate::try_from(&*self.0);
        parsed.map(|it| it.subject_public_key_info().to_vec()).unwrap_or_default()
    }

    /// Whether it was issued for the machine in `address`, a `host:port`.
    pub fn covers(&self, address: &str) -> bool {
        let (Ok(parsed), Ok(name)) = (ParsedCertificate::try_from(&*self.0), host_name(address))
        else {
            return false;
        };
        verify_server_name(&parsed, &name).is_ok()
    }
}

pub(crate) fn host_name(address: &str) -> std::io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(std::io::Error::other)
}
