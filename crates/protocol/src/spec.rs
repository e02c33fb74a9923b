//! What a program is and what it may do, fixed until it is upgraded.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ProgramId;

/// What a program was started with, or last upgraded to. Redeploying its app changes none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// Its number in this cluster.
    pub id: ProgramId,
    /// Random and unique across clusters, so that effect keys made from it are too. New code gets a
    /// new one.
    pub uid: String,
    /// What people call it.
    pub name: String,
    /// The app that it was started from.
    pub app: String,
    /// The code that it runs.
    pub module: ModuleHash,
    /// Its arguments, not counting its own name.
    pub args: Vec<String>,
    /// Its environment.
    pub env: BTreeMap<String, String>,
    /// The variables that it was given when it was started, which an upgrade leaves as they are.
    pub own_env: BTreeSet<String>,
    /// By path, what it sees in place of some of its module's files: Zstandard frames, each with the
    /// module's own file as its dictionary.
    pub edits: BTreeMap<String, Bytes>,
    /// The most that its linear memory may grow to. A retry can raise this.
    pub memory_bytes: u64,
    /// The most that its files may hold.
    #[serde(default)]
    pub file_limits: FileLimits,
    /// The `uid` that it had before it last got new code. That code's last checkpoint gave it its files.
    #[serde(default)]
    pub predecessor: Option<String>,
    /// The revision of its app that gave it its code. Levels 1 to 4 did not say.
    #[serde(default)]
    pub code_revision: Option<u64>,
    /// Whether inputs wait for the journal.
    pub journal: JournalMode,
    /// How long the events of an answer that is under way may be delayed, so that they gather.
    pub max_delay_ms: u64,
    /// How long the connection of a user who can resume waits for that user.
    #[serde(default = "Spec::default_resume_ms")]
    pub resume_ms: u64,
    /// Where it may connect to. Everything else is refused.
    pub egress: Vec<EgressRule>,
    /// How much of its past is kept beyond what recovery needs, if any.
    #[serde(default)]
    pub history: Option<crate::past::Retention>,
}

impl Spec {
    /// The environment variable that tells a program its name.
    pub const NAME_VARIABLE: &str = "DRIFTWOOD_PROGRAM";

    /// For manifests that name no window, and specs that level 1 stored.
    pub const fn default_resume_ms() -> u64 {
        120_000
    }

    /// The same for another program, which is its fork or its parent.
    #[must_use]
    pub fn for_program(&self, id: ProgramId, uid: String, name: String) -> Self {
        let mut env = self.env.clone();
        env.insert(Self::NAME_VARIABLE.into(), name.clone());
        Self { id, uid, name, env, ..self.clone() }
    }
}

/// The most that a program's files may hold. A lower limit takes nothing away that is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLimits {
    /// Under `/tmp`.
    pub tmp_bytes: u64,
    /// Under `/workspace`. With zero, it has none.
    pub workspace_bytes: u64,
}

impl FileLimits {
    /// The highest that a manifest may set.
    pub const MAX: Self = Self { tmp_bytes: 256 << 20, workspace_bytes: 4 << 30 };

    /// Whether neither is above its maximum.
    pub fn are_possible(self) -> bool {
        self.tmp_bytes <= Self::MAX.tmp_bytes && self.workspace_bytes <= Self::MAX.workspace_bytes
    }
}

impl Default for FileLimits {
    fn default() -> Self {
        Self { tmp_bytes: 32 << 20, workspace_bytes: 0 }
    }
}

/// The SHA-256 of a transformed module, in hexadecimal.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ModuleHash(pub String);

impl ModuleHash {
    /// The store prefix of the module and of everything compiled from it.
    pub fn prefix(&self) -> String {
        format!("modules/{self}/")
    }

    /// The store key of the module.
    pub fn key(&self) -> String {
        format!("{}module", self.prefix())
    }

    /// The store key of its machine code, for engines with this fingerprint.
    pub fn artifact_key(&self, fingerprint: &str) -> String {
        format!("{}compiled-{fingerprint}", self.prefix())
    }
}

impl fmt::Display for ModuleHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// What waits for the journal's sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JournalMode {
    /// Only output: the guest runs ahead.
    #[default]
    Pipelined,
    /// Every input, before the guest sees it. That doubles the delay, and no peer can tell the difference
    /// otherwise. It is for a guest that must never see an input that could still be lost: see `journal/output-gate.md`.
    Strict,
}

/// Permission to reach one address, or all that a wildcard stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EgressRule {
    /// The address. Required. `http://` and `https://` make each request an effect. `tcp://` and
    /// `tls://` carry raw bytes, and need a port. The program speaks plaintext, and the anchor adds TLS.
    pub to: Target,
    /// With `"idempotent"`, an effect whose fate is unknown is sent again under the same key. With
    /// `"never"`, the program gets a 424. The default is `"never"` for a `POST` of MCP, and
    /// `"idempotent"` for all else.
    #[serde(default)]
    pub retry: Retry,
    /// Headers that the anchor adds. Values may name secrets, as `${secret.NAME}`.
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
    /// The only requests that may be made, such as `["POST /v1/responses", "GET /repos/*/issues/**"]`.
    /// By default any may be.
    #[serde(default)]
    pub allow: Vec<String>,
    /// With `true`, private addresses are refused, as they always are for a wildcard.
    #[serde(default)]
    pub public_only: bool,
    /// How an answer that breaks off is taken up again: `"openai-responses"`, `"gemini-interactions"`
    /// or `"last-event-id"`. By default it is not.
    #[serde(default)]
    pub resume: Option<Resume>,
}

/// A way in which a provider lets a stream of events go on over a new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Resume {
    /// OpenAI's Responses API, with `background`.
    OpenaiResponses,
    /// Google's Interactions API, with `background`.
    GeminiInteractions,
    /// A `GET` of the same URL with `Last-Event-ID`, as server-sent events have it.
    LastEventId,
}

/// What to do with an effect that may or may not have reached its server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Retry {
    /// The rule does not say. It is idempotent, except for a `POST` of the Model Context Protocol.
    #[default]
    Default,
    /// Tell the program that it is in doubt.
    Never,
    /// Send it again, with the same key and content.
    Idempotent,
}

impl Retry {
    /// How often an effect may reach its server, over all anchors and incarnations.
    pub fn attempts_max(self) -> u8 {
        match self {
            Self::Default | Self::Idempotent => 8,
            Self::Never => 1,
        }
    }
}

/// An address such as `https://api.example.com:443`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Target {
    /// What the anchor speaks to it.
    pub scheme: Scheme,
    /// A lower-case name, an IP address without brackets, or in a manifest a wildcard.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

/// What an anchor speaks to a target. The program itself always speaks plaintext.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scheme {
    /// Effects.
    Http,
    /// Effects over TLS.
    Https,
    /// Raw bytes.
    Tcp,
    /// Raw bytes over TLS.
    Tls,
}

impl Scheme {
    const ALL: [Self; 4] = [Self::Http, Self::Https, Self::Tcp, Self::Tls];

    /// Whether each request is an effect of its own.
    pub fn carries_effects(self) -> bool {
        matches!(self, Self::Http | Self::Https)
    }

    /// Whether the anchor adds TLS.
    pub fn is_encrypted(self) -> bool {
        matches!(self, Self::Https | Self::Tls)
    }

    /// The port meant when none is written.
    pub fn default_port(self) -> Option<u16> {
        match self {
            Self::Http => Some(80),
            Self::Https => Some(443),
            Self::Tcp | Self::Tls => None,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Http => "http",
            Self::Https => "https",
            Self::Tcp => "tcp",
            Self::Tls => "tls",
        }
    }
}

/// Text that is not a [`Target`].
#[derive(Debug, thiserror::Error)]
#[error("`{text}` {problem}; write it like `https://api.example.com` or `tcp://10.0.0.7:6379`")]
pub struct BadTarget {
    text: String,
    problem: &'static str,
}

impl Target {
    /// `host:port`, with brackets around an IPv6 address.
    pub fn authority(&self) -> String {
        let Self { host, port, .. } = self;
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    }
}

impl FromStr for Target {
    type Err = BadTarget;

    fn from_str(text: &str) -> Result<Self, BadTarget> {
        let bad = |problem| BadTarget { text: text.to_owned(), problem };
        let (scheme, rest) = text.split_once("://").ok_or_else(|| bad("has no scheme"))?;
        if matches!(scheme, "ws" | "wss") {
            return Err(bad("is a WebSocket, whose rule is tcp://HOST:PORT, or tls:// for wss://"));
        }
        let scheme = Scheme::ALL.into_iter().find(|known| known.name() == scheme);
        let scheme = scheme.ok_or_else(|| bad("is not http, https, tcp or tls"))?;

        let rest = rest.strip_suffix('/').unwrap_or(rest);
        if rest.contains(['/', '?', '#', '@']) {
            return Err(bad("has more than a host and a port"));
        }
        let authority: http::uri::Authority = rest.parse().map_err(|_| bad("has a bad host"))?;
        let host = authority.host().trim_matches(['[', ']']).to_ascii_lowercase();
        if host.is_empty() {
            return Err(bad("has no host"));
        }
        // It would be stored without them, and then read as something else or not at all.
        if rest.contains(['[', ']']) && host.parse::<std::net::Ipv6Addr>().is_err() {
            return Err(bad("has brackets around something other than an IPv6 address"));
        }
        let port =
            if authority.host() == rest { scheme.default_port() } else { authority.port_u16() };
        Ok(Self { scheme, host, port: port.ok_or_else(|| bad("needs a port up to 65535"))? })
    }
}

impl TryFrom<String> for Target {
    type Error = BadTarget;

    fn try_from(text: String) -> Result<Self, BadTarget> {
        text.parse()
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}", self.scheme.name(), self.authority())
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targets_are_normalised() {
        for (text, normal) in [
            ("https://API.example.com/", "https://api.example.com:443"),
            ("http://127.0.0.1:9000", "http://127.0.0.1:9000"),
            ("tls://[::1]:7", "tls://[::1]:7"),
        ] {
            assert_eq!(text.parse::<Target>().unwrap().to_string(), normal);
        }
    }

    #[test]
    fn a_target_that_would_grant_something_else_than_it_seems_is_refused() {
        let odd = ["a:80", "ftp://a", "tcp://a", "http://a/v1", "http://a@b", "http://a:70000"];
        for text in odd.into_iter().chain(["http://[%]", "http://[a]"]) {
            assert!(text.parse::<Target>().is_err(), "{text}");
        }
    }
}
