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
    /// The one that was shown in a connection's handshake, if any.
    pub fn of_peer(connection: &rustls::CommonState) -> Option<Self> {
        Some(Self(Arc::new(connection.peer_certificates()?.first()?.clone())))
    }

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
        host_name(address).is_ok_and(|host| verify_host(&self.0, &host).is_ok())
    }
}

pub(crate) fn verify_host(
    certificate: &CertificateDer<'_>,
    host: &ServerName<'_>,
) -> Result<(), rustls::Error> {
    let parsed = ParsedCertificate::try_from(certificate)?;
    let is_enrolled = ServerName::try_from(enrolled_name(host))
        .is_ok_and(|name| verify_server_name(&parsed, &name).is_ok());
    if is_enrolled { Ok(()) } else { verify_server_name(&parsed, host) }
}

/// What stands for `host` in an enrolled executor's certificate. Browsers and the stores' Java check
/// names but not roles, so the name itself would let it pose as any machine to them.
pub(crate) fn enrolled_name(host: &ServerName<'_>) -> String {
    format!("{}.enrolled.driftwood.invalid", host.to_str().replace(':', "_"))
}

pub(crate) fn host_name(address: &str) -> std::io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(std::io::Error::other)
}
