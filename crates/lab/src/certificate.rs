//! A certificate for this machine, with which anchors serve users and the lab serves anchors.

use std::sync::{Arc, LazyLock};

use anyhow::Result;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The one that all of this process's clusters and loads use.
pub static CERTIFICATE: LazyLock<Certificate> =
    LazyLock::new(|| Certificate::new().expect("cannot make a certificate"));

/// A self-signed certificate for `127.0.0.1` and `localhost`.
pub struct Certificate {
    /// The certificate, and then its key.
    pub pem: String,
    /// Trusts it, and nothing else.
    pub client: Arc<ClientConfig>,
    /// Shows it.
    pub server: Arc<ServerConfig>,
}

impl Certificate {
    /// With a new key.
    pub fn new() -> Result<Self> {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1", "localhost"].map(Into::into))?;
        let pem = made.cert.pem() + &made.signing_key.serialize_pem();
        #[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
        let ring = Arc::new(rustls::crypto::ring::default_provider());
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone())?;
        let client = ClientConfig::builder_with_provider(ring.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let server = ServerConfig::builder_with_provider(ring)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.into()], made.signing_key.into())?;
        Ok(Self { pem, client: client.into(), server: server.into() })
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.server.clone().into()
    }

    pub(crate) fn connector(&self) -> TlsConnector {
        self.client.clone().into()
    }
}
