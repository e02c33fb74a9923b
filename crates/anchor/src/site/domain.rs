//! The wildcard host name under which each program has an origin of its own.

use std::fmt;
use std::str::FromStr;

/// A name such as `a1.example.net`, all of whose subdomains lead to the anchor.
#[derive(Clone, Debug)]
pub struct Domain(String);

impl Domain {
    /// What comes before the domain in a lower-case `host`, if that is under it.
    pub(super) fn label_of<'a>(&self, host: &'a str) -> Option<&'a str> {
        host.strip_suffix(&self.0)?.strip_suffix('.')
    }
}

impl FromStr for Domain {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_label = |label: &str| {
            !label.is_empty() && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
        };
        match url::Host::parse(text.strip_prefix("*.").unwrap_or(text)) {
            Ok(url::Host::Domain(name)) if name.split('.').all(is_label) => Ok(Self(name)),
            _ => Err(format!("`{text}` is not a domain; write it like `a1.example.net`")),
        }
    }
}

impl fmt::Display for Domain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
