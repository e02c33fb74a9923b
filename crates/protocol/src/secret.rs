//! Secrets, and the keys that sign programs' URLs and compiled code.

use serde::{Deserialize, Serialize};

use crate::ProgramId;

/// Text that must not reach a log.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(pub String);

impl Secret {
    pub(crate) fn mac(&self, message: &[u8]) -> hmac::Hmac<sha2::Sha256> {
        let mac: hmac::Hmac<_> =
            hmac::Mac::new_from_slice(self.0.as_bytes()).expect("HMAC takes any key");
        hmac::Mac::chain_update(mac, message)
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("<secret>")
    }
}

/// The cluster's key for the credentials in programs' URLs, which any anchor can check by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct UrlKey(pub Secret);

impl UrlKey {
    const TAG_BYTES: usize = 16;

    /// The first path segment of the program's URLs: its id, and a tag that only this key makes.
    pub fn credential(&self, program: ProgramId) -> String {
        let tag = hmac::Mac::finalize(self.mac(program)).into_bytes();
        format!("{program}-{}", hex::encode(&tag[..Self::TAG_BYTES]))
    }

    /// The program's URL at an anchor whose own start with `base`. A `*` there stands for its
    /// [label](Self::label).
    pub fn url(&self, base: &str, program: ProgramId) -> String {
        let base = match base.split_once('*') {
            Some((scheme, domain)) => format!("{scheme}{}{domain}", self.label(program)),
            None => base.to_owned(),
        };
        format!("{base}/{}/", self.credential(program))
    }

    /// The program's own name under a wildcard domain. It opens nothing, because DNS and TLS show
    /// host names to the network. The tag keeps a new cluster's programs out of an old one's storage.
    pub fn label(&self, program: ProgramId) -> String {
        format!("p{program}-{}", self.sign("label", program, &[]).split_at(12).0)
    }

    /// Shows that the program set this cookie, given as `name=value`.
    pub fn cookie_tag(&self, program: ProgramId, cookie: &[u8]) -> String {
        self.sign("cookie", program, cookie)
    }

    /// The program that `credential` opens, if it is genuine.
    pub fn verify(&self, credential: &str) -> Option<ProgramId> {
        let (program, tag) = credential.split_once('-')?;
        let program = ProgramId(program.parse().ok()?);
        let tag = hex::decode(tag).ok().filter(|tag| tag.len() == Self::TAG_BYTES)?;
        hmac::Mac::verify_truncated_left(self.mac(program), &tag).ok().map(|()| program)
    }

    /// What it signs is longer than a bare id, so no tag from here is ever a credential's.
    fn sign(&self, purpose: &str, program: ProgramId, text: &[u8]) -> String {
        let mac = hmac::Mac::chain_update(self.mac(program), [purpose.as_bytes(), text].concat());
        hex::encode(&hmac::Mac::finalize(mac).into_bytes()[..Self::TAG_BYTES])
    }

    fn mac(&self, program: ProgramId) -> hmac::Hmac<sha2::Sha256> {
        self.0.mac(&program.0.to_be_bytes())
    }
}

/// Tells the machine code that the cluster has compiled from any other. No store holds it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CodeKey(pub Secret);

impl CodeKey {
    /// The length of a tag.
    pub const TAG_BYTES: usize = 32;

    /// The HMAC-SHA256 of `code`.
    pub fn tag(&self, code: &[u8]) -> [u8; Self::TAG_BYTES] {
        hmac::Mac::finalize(self.0.mac(code)).into_bytes().into()
    }

    /// Whether this key made `tag` for `code`. It takes the same time wherever they differ.
    pub fn verify(&self, code: &[u8], tag: &[u8; Self::TAG_BYTES]) -> bool {
        hmac::Mac::verify_slice(self.0.mac(code), tag).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_credential_opens_its_own_program_only() {
        let key = UrlKey(Secret("one".into()));
        let credential = key.credential(ProgramId(7));
        assert_eq!(key.verify(&credential), Some(ProgramId(7)));
        assert_eq!(key.verify(&credential.replacen('7', "8", 1)), None);
        assert_eq!(key.verify(&credential[..4]), None);
        assert_eq!(UrlKey(Secret("two".into())).verify(&credential), None);
    }
}
