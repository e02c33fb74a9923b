//! The two ends of a handshake, over any stream. Callers bring the time limits.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::certificate::host_name;
use crate::servers::ServerVerifier;
use crate::{AUTHORITY_FILE, Certificate, Error, Roles, file_error};

/// The end that dials. The default trusts nobody.
#[derive(Clone, Debug)]
pub struct Connector(Arc<RwLock<Arc<ClientConfig>>>);

impl Default for Connector {
    fn default() -> Self {
        Self::new(Arc::new(RootCertStore::empty()), Roles::NONE, None)
    }
}

impl Connector {
    /// Dials `servers` of the authority whose certificate is in `dir`, and shows no certificate itself.
    pub fn trusting(dir: &Path, servers: Roles) -> Result<Self, Error> {
        Ok(Self::new(read_roots(&dir.join(AUTHORITY_FILE))?, servers, None))
    }

    pub(crate) fn new(
        roots: Arc<RootCertStore>,
        servers: Roles,
        identity: Option<&Identity>,
    ) -> Self {
        let config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(ServerVerifier::new(roots, servers));
        Self::of(match identity {
            Some(identity) => config.with_client_cert_resolver(identity.0.clone()),
            None => config.with_no_client_auth(),
        })
    }

    /// Dials as `config` says.
    pub fn of(config: ClientConfig) -> Self {
        Self(Arc::new(RwLock::new(config.into())))
    }

    /// Has this, and all its clones, make future connections as `newer` does.
    pub fn replace_with(&self, newer: &Self) {
        *self.0.write() = newer.config();
    }

    /// Starts TLS, and checks that the other end is the host in `address`, a `host:port`.
    pub async fn secure<S>(&self, address: &str, stream: S) -> io::Result<client::TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        TlsConnector::from(self.config()).connect(host_name(address)?, stream).await
    }

    /// For an HTTP client that makes its own handshakes. It is another once it has been replaced.
    pub fn config(&self) -> Arc<ClientConfig> {
        self.0.read().clone()
    }
}

/// The end that is dialled.
#[derive(Clone, Debug)]
pub struct Acceptor(Arc<RwLock<Arc<ServerConfig>>>);

impl Acceptor {
    /// Admits anybody, showing a chain of certificates from any authority. Both files are PEM.
    pub fn public(chain: &Path, key: &Path) -> Result<Self, Error> {
        Ok(Self::new(WebPkiClientVerifier::no_client_auth(), &Identity::read(chain, key)?))
    }

    pub(crate) fn new(clients: Arc<dyn ClientCertVerifier>, identity: &Identity) -> Self {
        let config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_client_cert_verifier(clients)
            .with_cert_resolver(identity.0.clone());
        Self(Arc::new(RwLock::new(config.into())))
    }

    /// Has this, and all its clones, answer future handshakes as `newer` does.
    pub fn replace_with(&self, newer: &Self) {
        *self.0.write() = newer.config();
    }

    /// For [`Records::accept`](crate::Records::accept).
    pub fn config(&self) -> Arc<ServerConfig> {
        self.0.read().clone()
    }

    /// Answers a client's handshake, and returns the certificate that it has shown, if any.
    pub async fn secure<S>(
        &self,
        stream: S,
    ) -> io::Result<(server::TlsStream<S>, Option<Certificate>)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let stream = TlsAcceptor::from(self.config()).accept(stream).await?;
        let certificate = Certificate::of_peer(stream.get_ref().1);
        Ok((stream, certificate))
    }
}

/// A key, and the certificates of its chain.
pub(crate) struct Identity(Arc<SingleCertAndKey>);

impl Identity {
    pub fn read(chain_file: &Path, key_file: &Path) -> Result<Self, Error> {
        let key = PrivateKeyDer::from_pem_file(key_file).map_err(file_error(key_file))?;
        let identity = CertifiedKey::from_der(read_certificates(chain_file)?, key, &provider());
        Ok(Self(Arc::new(identity.map_err(file_error(key_file))?.into())))
    }
}

pub(crate) fn read_roots(file: &Path) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(file)? {
        roots.add(certificate).map_err(file_error(file))?;
    }
    Ok(Arc::new(roots))
}

pub(crate) fn read_certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found: Vec<_> = CertificateDer::pem_file_iter(file)
        .and_then(Iterator::collect)
        .map_err(file_error(file))?;
    if found.is_empty() {
        return Err(file_error(file)("it holds no certificate in PEM format"));
    }
    Ok(found)
}

#[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
