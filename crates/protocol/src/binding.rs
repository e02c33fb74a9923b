//! Which apps may use a secret, and where they may send it.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Target;
use crate::secret::Secret;

/// A value for `${secret.NAME}`, and who may use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundSecret {
    /// What goes into the header.
    pub value: Secret,
    /// Checked by the controller for every deploy, and by anchors for every request.
    pub binding: Binding,
}

/// Any of these apps may send a secret to any of these hosts. An empty set allows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// The apps, by name.
    pub apps: BTreeSet<String>,
    /// The hosts.
    pub hosts: BTreeSet<HostPattern>,
}

impl Binding {
    /// Whether a program of `app` may send the secret to `to`.
    pub fn allows(&self, app: &str, to: &Target) -> bool {
        self.apps.contains(app) && self.hosts.iter().any(|host| host.matches(to))
    }
}

/// `HOST`, `HOST:PORT` or `SCHEME://HOST[:PORT]`. The first two leave open what they do not say.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct HostPattern(String);

impl HostPattern {
    /// Whether `to` is this host.
    pub fn matches(&self, to: &Target) -> bool {
        let authority = to.authority();
        let host = authority.rsplit_once(':').map(|(host, _)| host);
        host == Some(&self.0) || authority == self.0 || to.to_string() == self.0
    }
}

/// Matches that target alone: another port may be another server, and another scheme plaintext.
impl From<&Target> for HostPattern {
    fn from(to: &Target) -> Self {
        Self(to.to_string())
    }
}

impl FromStr for HostPattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.contains(',') {
            return Err(format!("`{text}` is not one host; give each by itself"));
        }
        text.to_owned().try_into()
    }
}

/// For one that is stored. Until level 4, that could have a comma.
impl TryFrom<String> for HostPattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse = |url: String| url.parse::<Target>().ok().filter(|_| !text.contains('*'));
        let whole = parse(text.clone()).map(|to| to.to_string());
        let with_port = || Some(parse(format!("tcp://{text}"))?.authority());
        let bare =
            || Some(parse(format!("tcp://{text}:1"))?.authority().strip_suffix(":1")?.to_owned());
        whole.or_else(with_port).or_else(bare).map(Self).ok_or_else(|| {
            format!(
                "`{text}` is not one host; write it like `api.example.com`, `10.0.0.7:8000` or \
                 `https://api.example.com`"
            )
        })
    }
}

impl fmt::Display for HostPattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_leaves_open_only_what_it_does_not_say() {
        for (pattern, to, matches) in [
            ("API.test", "https://api.test", true),
            ("api.test", "http://api.test:8000", true),
            ("api.test", "https://api.test.evil", false),
            ("api.test", "https://eu.api.test", false),
            ("api.test:443", "https://api.test", true),
            ("api.test:443", "https://api.test:444", false),
            ("https://api.test", "https://api.test:443", true),
            ("https://api.test", "http://api.test:443", false),
            ("[::1]", "http://[::1]:7", true),
            ("[::1]:7", "http://[::1:7]", false),
        ] {
            let pattern: HostPattern = pattern.parse().unwrap();
            assert_eq!(pattern.matches(&to.parse().unwrap()), matches, "{pattern} {to}");
            assert_eq!(pattern.to_string().parse(), Ok(pattern));
        }
    }

    #[test]
    fn text_that_would_match_nothing_is_refused() {
        for text in
            ["", "*.test", "a.test/v1", "a b", "a.test,b.test", "a.test:70000", "ftp://a.test"]
        {
            assert!(text.parse::<HostPattern>().is_err(), "{text}");
        }
    }
}
