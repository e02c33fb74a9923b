//! Which certificate authorities an anchor trusts.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use driftwood_tls::{Connector, Records};
use rustls::client::Resumption;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

use crate::Error;
use crate::wire::Wire;

/// Where Linux distributions keep their roots. Setting `SSL_CERT_FILE` hides them from the usual
/// search, but here it only adds to them.
const SYSTEM_BUNDLES: [&str; 2] =
    ["/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt"];

/// The certificate authorities that may sign upstream servers' certificates.
#[derive(Clone)]
pub struct Trust(Connector);

impl Trust {
    /// The system's roots, those in `SSL_CERT_FILE` and `SSL_CERT_DIR`, and those in PEM `files`.
    pub fn system_and(files: &[PathBuf]) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        if ["SSL_CERT_FILE", "SSL_CERT_DIR"].iter().any(|name| std::env::var_os(name).is_some()) {
            let bundles = SYSTEM_BUNDLES.iter().filter_map(|file| read(Path::new(file)).ok());
            roots.add_parsable_certificates(bundles.flatten());
        }
        for file in files {
            let unusable = |problem| Error::Authority { file: file.clone(), problem };
            if roots.add_parsable_certificates(read(file).map_err(unusable)?).0 == 0 {
                return Err(unusable("it holds no certificate in PEM format".into()));
            }
        }
        Ok(Self::of(roots))
    }

    /// No authority at all, so that every TLS connection fails.
    pub fn nobody() -> Self {
        Self::of(RootCertStore::empty())
    }

    fn of(roots: RootCertStore) -> Self {
        #[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        // A resumed session can inherit what a server knew of the last one, which may have been
        // another program's. Under TLS 1.3 it would not save a round trip either.
        config.resumption = Resumption::disabled();
        Self(Connector::of(config))
    }

    /// For a client of one's own.
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.0.config()
    }

    /// Has this, and all its clones, judge future connections as `newer` does.
    pub fn replace_with(&self, newer: &Self) {
        self.0.replace_with(&newer.0);
    }

    /// Starts TLS, and checks that the server is `host`. Says which of `protocols` it agreed to.
    pub(crate) async fn secure(
        &self,
        host: &str,
        protocols: &[&str],
        wire: &mut Wire,
    ) -> io::Result<Option<Vec<u8>>> {
        // Boxed, or every effect's task would carry the room for a handshake.
        let (tls, agreed) =
            Box::pin(Records::connect(&self.0.config(), host, protocols, &mut wire.bare())).await?;
        wire.tls = Some(Box::new(tls));
        Ok(agreed)
    }
}

fn read(file: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    CertificateDer::pem_file_iter(file).and_then(Iterator::collect).map_err(|e| e.to_string())
}
