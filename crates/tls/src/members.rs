//! Verifies clients' certificates.
//!
//! The stores cannot check our roles, but they all refuse a caller whose certificate is marked for
//! servers only. An anchor's is marked so, as it needs no store. Our own ports make an exception.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme};

use crate::handshake::provider;
use crate::{Role, Roles};

#[derive(Debug)]
pub(crate) struct MemberVerifier {
    usual: Arc<dyn ClientCertVerifier>,
    roots: Arc<RootCertStore>,
    /// Whether a caller may also show no certificate at all.
    admits_anonymous: bool,
}

impl MemberVerifier {
    pub fn new(
        roots: Arc<RootCertStore>,
        admits_anonymous: bool,
    ) -> Result<Arc<Self>, VerifierBuilderError> {
        let usual =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        Ok(Arc::new(Self { usual, roots, admits_anonymous }))
    }
}

/// Whether one of `roots` signed a member's certificate, which is always good for serving.
pub(crate) fn verify(
    certificate: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    roots: &RootCertStore,
    now: UnixTime,
) -> Result<(), Error> {
    let certificate = ParsedCertificate::try_from(certificate)?;
    let algorithms = provider().signature_verification_algorithms.all;
    verify_server_cert_signed_by_trust_anchor(&certificate, roots, intermediates, now, algorithms)
}

impl ClientCertVerifier for MemberVerifier {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        if Roles::of(certificate) == Role::Anchor.into() {
            return verify(certificate, &[], &self.roots, now)
                .map(|()| ClientCertVerified::assertion());
        }
        self.usual.verify_client_cert(certificate, intermediates, now)
    }

    fn client_auth_mandatory(&self) -> bool {
        !self.admits_anonymous
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.usual.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
