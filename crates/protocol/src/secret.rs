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

/// One of the URLs that a program has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UrlId {
    /// The program.
    pub program: ProgramId,
    /// How often its URL had been rotated.
    pub generation: u32,
}

/// The URL that it starts with.
impl From<ProgramId> for UrlId {
    fn from(program: ProgramId) -> Self {
        Self { program, generation: 0 }
    }
}

/// The cluster's key for the credentials in programs' URLs, which any anchor can check by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct UrlKey(pub Secret);

impl UrlKey {
    const TAG_BYTES: usize = 16;

    /// The first path segment of the program's URLs: its id, and a tag that only this key makes.
    pub fn credential(&self, url: impl Into<UrlId>) -> String {
        let url = url.into();
        let tag =
            hex::encode(&hmac::Mac::finalize(self.url_mac(url)).into_bytes()[..Self::TAG_BYTES]);
        match url {
            UrlId { program, generation: 0 } => format!("{program}-{tag}"),
            UrlId { program, generation } => format!("{program}.{generation}-{tag}"),
        }
    }

    /// The program's URL at an anchor whose own start with `base`. A `*` there stands for its
    /// [label](Self::label).
    pub fn url(&self, base: &str, url: impl Into<UrlId>) -> String {
        self.urls([base], url.into()).collect()
    }

    /// The same on each of several anchors.
    pub fn urls(
        &self,
        bases: impl IntoIterator<Item = impl AsRef<str>>,
        url: UrlId,
    ) -> impl Iterator<Item = String> {
        let (label, credential) = (self.label(url.program), self.credential(url));
        bases
            .into_iter()
            .map(move |base| format!("{}/{credential}/", base.as_ref().replacen('*', &label, 1)))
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

    /// What `credential` stands for, if it is genuine. It may have been rotated since.
    pub fn verify(&self, credential: &str) -> Option<UrlId> {
        let (url, tag) = credential.split_once('-')?;
        let (program, generation) = url.split_once('.').unwrap_or((url, "0"));
        let url = UrlId {
            program: ProgramId(program.parse().ok()?),
            generation: generation.parse().ok()?,
        };
        let tag = hex::decode(tag).ok().filter(|tag| tag.len() == Self::TAG_BYTES)?;
        hmac::Mac::verify_truncated_left(self.url_mac(url), &tag).ok().map(|()| url)
    }

    fn url_mac(&self, UrlId { program, generation }: UrlId) -> hmac::Hmac<sha2::Sha256> {
        match generation {
            0 => self.mac(program),
            _ => hmac::Mac::chain_update(self.mac(program), format!("generation {generation}")),
        }
    }

    fn sign(&self, purpose: &str, program: ProgramId, text: &[u8]) -> String {
        hex::encode(&self.derive(purpose, program, text)[..Self::TAG_BYTES])
    }

    /// What it signs is neither a bare id nor a generation, so nothing from here is ever a credential's
    /// tag. No purpose may be the beginning of another.
    pub(crate) fn derive(&self, purpose: &str, program: ProgramId, text: &[u8]) -> [u8; 32] {
        let mac = hmac::Mac::chain_update(self.mac(program), [purpose.as_bytes(), text].concat());
        hmac::Mac::finalize(mac).into_bytes().into()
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
        assert_eq!(key.verify(&credential), Some(ProgramId(7).into()));
        assert_eq!(key.verify(&credential.replacen('7', "8", 1)), None);
        assert_eq!(key.verify(&credential[..4]), None);
        assert_eq!(UrlKey(Secret("two".into())).verify(&credential), None);
    }

    #[test]
    fn no_credential_can_be_made_from_one_of_another_generation() {
        let key = UrlKey(Secret("one".into()));
        let [first, second] = [0, 1].map(|generation| UrlId { program: ProgramId(7), generation });
        assert_eq!(key.verify(&key.credential(second)), Some(second));
        assert_eq!(key.verify(&key.credential(first).replace('-', ".1-")), None);
        assert_eq!(key.verify(&key.credential(second).replace(".1-", ".2-")), None);
    }
}
