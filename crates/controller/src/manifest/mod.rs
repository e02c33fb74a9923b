//! `driftwood.toml`: what an app is made of and what it may do.

mod door;
mod history;
mod mistakes;
mod upgrade;
mod workspace;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::str::FromStr;

use driftwood_protocol::egress::RequestPattern;
use driftwood_protocol::naming;
use driftwood_protocol::{EgressRule, FileLimits, JournalMode, Target};
use serde::{Deserialize, Deserializer, de};

pub use self::door::{Create, Ingress, Lifetime};
use self::mistakes::{check_as_written, check_names_no_secret};
use crate::view::{Refusal, RefusalKind};

const MANIFEST_BYTES_MAX: usize = 64 << 10;
const NAME_BYTES_MAX: usize = 100;
const MEMORY_BYTES_DEFAULT: u64 = 1 << 30;
const MEMORY_BYTES: std::ops::RangeInclusive<u64> = 64 << 10..=4 << 30;
/// Nobody who reads text notices this.
const MAX_DELAY_MS_DEFAULT: u64 = 15;
const MAX_DELAY_MS_MAX: u64 = 1000;

/// An app's description. `make reference` puts the comments of its keys in `docs/reference/manifest.md`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The app's name. Required.
    pub name: String,
    /// A WASI 0.1 module or a WASI 0.2 component, relative to the manifest. Required.
    pub module: PathBuf,
    /// A directory, relative to the manifest, that programs see read-only as `/`. It must not hold a
    /// local cluster's files, or a link that leaves the project.
    pub files: Option<PathBuf>,
    /// Programs' arguments.
    #[serde(default)]
    pub args: Vec<String>,
    /// The most that a program's linear memory may grow to, from `"64KiB"` to `"4GiB"`, or to `"2GiB"`
    /// for TypeScript. The default is `"1GiB"`.
    #[serde(rename = "memory", default = "default_memory", deserialize_with = "memory")]
    pub memory_bytes: u64,
    /// How much its programs may keep in files.
    #[serde(rename = "workspace", default, deserialize_with = "workspace::limits")]
    pub file_limits: FileLimits,
    /// With `"pipelined"`, the default, only output waits for the journal. With `"strict"`, each input
    /// does too, before the program sees it.
    #[serde(default)]
    pub journal: JournalMode,
    /// The longest that a streamed answer's events may wait to be handled together, which saves CPU
    /// on a busy executor. The default is `"15ms"`, and the most is `"1s"`. A user's message and the
    /// beginning of an answer never wait.
    #[serde(rename = "max_delay", default = "default_max_delay", deserialize_with = "max_delay")]
    pub max_delay_ms: u64,
    /// Programs' variables. They are in checkpoints, so keys belong in secrets, and `${secret.NAME}`
    /// is refused here and in `args`.
    #[serde(default)]
    pub env: BTreeMap<String, String>,
    /// What programs may reach. All else is refused. A host and port has one rule, or else `https://`
    /// for its requests and `tls://` for its WebSockets (likewise `http://` and `tcp://`).
    #[serde(default)]
    pub egress: Vec<EgressRule>,
    /// How users reach its programs. A deployment changes all but `resume` for running programs too.
    #[serde(default)]
    pub ingress: Ingress,
    /// When its programs are removed. By default they never are. A deployment changes this for
    /// running programs too.
    #[serde(default)]
    pub lifetime: Lifetime,
    /// How much of its programs' pasts is kept for `trace`, `fork` and `rewind`.
    #[serde(default, deserialize_with = "history::retention")]
    pub history: Option<driftwood_protocol::past::Retention>,
    /// What running programs take to this code, if they have no state handlers. Its names may have
    /// 8 KiB in all.
    #[serde(default, deserialize_with = "upgrade::plan")]
    pub upgrade: Option<driftwood_protocol::plan::Plan>,
}

impl FromStr for Manifest {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        if text.len() > MANIFEST_BYTES_MAX {
            return Err(invalid(format!("the manifest is over {MANIFEST_BYTES_MAX} bytes"))
                .help("put bulky data in a directory, and name that with `files`"));
        }
        // A string of several lines means the same, whichever line ends the file was checked out with.
        let manifest: Self = toml::from_str(&text.replace("\r\n", "\n"))
            .map_err(|error| invalid(error.to_string().trim_end()))?;
        check_name("an app", &manifest.name)?;
        check_env(&manifest.env)?;
        check_args(&manifest.args)?;
        for (index, rule) in manifest.egress.iter().enumerate() {
            check_rule(rule, &manifest.egress[..index])?;
        }
        manifest.ingress.check()?;
        check_as_written(text)?;
        Ok(manifest)
    }
}

impl Manifest {
    /// Every secret that it names, and where it would send each.
    pub(crate) fn secrets(&self) -> BTreeMap<&str, BTreeSet<&Target>> {
        secrets_named_by(&self.egress)
    }
}

/// Every secret that `rules` name, and where they would send each.
pub fn secrets_named_by(rules: &[EgressRule]) -> BTreeMap<&str, BTreeSet<&Target>> {
    let mut secrets = BTreeMap::<_, BTreeSet<_>>::new();
    for rule in rules {
        for name in rule.headers.values().flat_map(|value| references(value)).flatten() {
            secrets.entry(name).or_default().insert(&rule.to);
        }
    }
    secrets
}

/// For each `${` in a header's value, the secret that it names, if it is well formed.
fn references(value: &str) -> impl Iterator<Item = Option<&str>> {
    value.split("${").skip(1).map(|rest| Some(rest.strip_prefix("secret.")?.split_once('}')?.0))
}

fn check_rule(rule: &EgressRule, earlier: &[EgressRule]) -> Result<(), Refusal> {
    let to = &rule.to;
    let clashes = |other: &EgressRule| {
        other.to.authority() == to.authority()
            && (other.to.scheme.carries_effects() == to.scheme.carries_effects()
                || other.to.scheme.is_encrypted() != to.scheme.is_encrypted())
    };
    if earlier.iter().any(clashes) {
        return Err(invalid(format!("two egress rules name {}", to.authority())).help(
            "keep one; only https:// with tls://, or http:// with tcp://, can share a host and port",
        ));
    }
    // A guest looks `localhost` up as 127.0.0.1, so a connection could get the other name's rule.
    let is_alias = |other: &EgressRule| {
        let hosts = (&*other.to.host, &*to.host);
        other.to.port == to.port
            && matches!(hosts, ("localhost", "127.0.0.1") | ("127.0.0.1", "localhost"))
    };
    if earlier.iter().any(is_alias) {
        let clash = format!("two egress rules name port {} of localhost and of 127.0.0.1", to.port);
        return Err(invalid(clash).help("they are one host, so keep one of the names"));
    }
    check_reach(rule, earlier)?;
    if !rule.headers.is_empty() && !to.scheme.carries_effects() {
        return Err(invalid(format!("{to} carries raw bytes, so it cannot have `headers`")));
    }
    if rule.resume.is_some() && (!to.scheme.carries_effects() || to.is_internal()) {
        return Err(invalid(format!("{to} cannot have `resume`"))
            .help("only the answers of an http:// or https:// server can be taken up again"));
    }
    for (name, value) in &rule.headers {
        if http::HeaderName::from_str(name).is_err() || http::HeaderValue::from_str(value).is_err()
        {
            return Err(invalid(format!("{name:?} of {to} is not a valid HTTP header")));
        }
        for reference in references(value) {
            let Some(secret) = reference else {
                return Err(invalid(format!(
                    "header {name} of {to} has a `${{` that means nothing"
                ))
                .help("name a secret like this: ${secret.MODEL_KEY}"));
            };
            check_name("a secret", secret)?;
        }
    }
    Ok(())
}

/// Refuses a rule that would grant more, or less, than it seems to.
fn check_reach(rule: &EgressRule, earlier: &[EgressRule]) -> Result<(), Refusal> {
    let to = &rule.to;
    if to.is_internal() && to.app().is_none() {
        return Err(invalid(format!("{to} leads nowhere"))
            .help("to start and call programs of an app, write `http://APP.app.driftwood`"));
    }
    if to.is_wildcard() && !to.stands_for(&to.host.replacen('*', "a", 1)) {
        return Err(invalid(format!("the host of {to} is no wildcard"))
            .help("write `*` for any host, or `*.example.com` for those under a domain"));
    }
    if to.is_wildcard() && !secrets_named_by(std::slice::from_ref(rule)).is_empty() {
        return Err(invalid(format!("{to} would let the program choose where a secret goes"))
            .help("give each host that needs it a rule of its own"));
    }
    if let Some(pattern) = rule.allow.iter().find(|it| RequestPattern::parse(it).is_none()) {
        return Err(invalid(format!("{pattern:?} of {to} is not a method and a path"))
            .help("write it like `POST /v1/responses`, `GET /repos/*/issues/**` or `* /**`"));
    }
    let same_place = earlier.iter().filter(|it| it.to.authority() == to.authority()).chain([rule]);
    if same_place.clone().any(|it| !it.allow.is_empty())
        && same_place.clone().any(|it| !it.to.scheme.carries_effects())
    {
        let place = to.authority();
        return Err(invalid(format!(
            "raw bytes may go to {place}, so `allow` could not be enforced"
        )));
    }
    Ok(())
}

/// Names end up in URLs and in metadata keys.
pub fn check_name(of: &str, name: &str) -> Result<(), Refusal> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.starts_with(['.', '-']) {
        return Ok(());
    }
    let shown: String = name.chars().take(NAME_BYTES_MAX).collect();
    Err(invalid(format!("{shown:?} cannot be the name of {of}")).help(format!(
        "use up to {NAME_BYTES_MAX} letters, digits, `-`, `_` and `.`, and start with a letter or digit"
    )))
}

/// A program's name is a plain one, or `APP/NAME`.
pub fn check_program_name(name: &str) -> Result<(), Refusal> {
    match name.split_once('/') {
        None => check_name("a program", name),
        Some((app, name)) if naming::is_name_in_app(name) => check_name("an app", app),
        Some(_) => Err(invalid(format!(
            "the NAME in APP/NAME must have 1 to {} bytes, and no control character",
            naming::NAME_BYTES_MAX
        ))),
    }
}

/// Clients take `.` and `..` out of a path, even if they are encoded, so no address could have such a name.
/// A program that has one from 0.4.0 can still be stopped and removed.
pub(crate) fn check_new_program_name(name: &str) -> Result<(), Refusal> {
    match name.split_once('/') {
        Some((_, "." | "..")) => {
            Err(invalid("the NAME in APP/NAME cannot be `.` or `..`".to_owned()))
        }
        _ => check_program_name(name),
    }
}

/// Refuses variables that a program would not get as their author means them.
pub fn check_env(env: &BTreeMap<String, String>) -> Result<(), Refusal> {
    check_env_fits(env)?;
    env.iter()
        .try_for_each(|(key, value)| check_names_no_secret(&format!("the variable {key}"), value))
}

/// WASI hands a guest its environment as `KEY=value\0`.
pub(crate) fn check_env_fits(env: &BTreeMap<String, String>) -> Result<(), Refusal> {
    let mut pairs = env.iter();
    match pairs.find(|(k, v)| k.is_empty() || k.contains(['=', '\0']) || v.contains('\0')) {
        Some((key, _)) => Err(invalid(format!("{key:?} cannot be put in an environment"))
            .help("a key is not empty and has no `=`, and neither key nor value has a NUL")),
        None => Ok(()),
    }
}

/// As [`check_env`], for arguments.
pub fn check_args(args: &[String]) -> Result<(), Refusal> {
    if args.iter().any(|arg| arg.contains('\0')) {
        return Err(invalid("an argument holds a NUL, which would cut it short"));
    }
    args.iter().try_for_each(|arg| check_names_no_secret("an argument", arg))
}

fn invalid(error: impl Into<String>) -> Refusal {
    RefusalKind::Invalid.because(error)
}

fn default_memory() -> u64 {
    MEMORY_BYTES_DEFAULT
}

fn memory<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let bytes = bytesize::ByteSize::deserialize(deserializer)?.as_u64();
    if !MEMORY_BYTES.contains(&bytes) {
        return Err(de::Error::custom("memory must be from \"64KiB\" to \"4GiB\""));
    }
    Ok(bytes)
}

fn default_max_delay() -> u64 {
    MAX_DELAY_MS_DEFAULT
}

fn max_delay<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    millis_up_to(MAX_DELAY_MS_MAX, &String::deserialize(deserializer)?)
        .ok_or_else(|| de::Error::custom("max_delay must be a time from \"0ms\" to \"1s\""))
}

fn millis_up_to(most: u64, text: &str) -> Option<u64> {
    let time = driftwood_protocol::duration::parse(text).ok()?;
    u64::try_from(time.as_millis()).ok().filter(|ms| *ms <= most)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::records::{App, decode, encode};

    fn parse(rest: &str) -> Result<Manifest, Refusal> {
        format!("name = 'chat'\nmodule = 'chat.wasm'\n{rest}").parse()
    }

    fn stored(manifest: &Manifest) -> Result<Manifest, String> {
        let app = App { manifest: manifest.clone(), module: Default::default() };
        let value = encode(&app);
        decode::<App>(&value).map(|app| app.manifest)
    }

    #[test]
    fn a_manifest_survives_being_stored() {
        let manifest = parse(
            "memory = '256MiB'\njournal = 'strict'\nmax_delay = '0.1s'\n[[egress]]\nto = 'https://a.example'\n\
             retry = 'never'\nheaders = { Authorization = 'Bearer ${secret.KEY}' }",
        )
        .unwrap();
        assert_eq!((manifest.memory_bytes, manifest.max_delay_ms), (256 << 20, 100));
        assert_eq!(stored(&manifest), Ok(manifest));
    }

    #[test]
    fn each_mistake_is_named() {
        for (rest, complaint) in [
            ("memroy = '1GiB'", "line 3"),
            ("memory = '5GiB'", "to \"4GiB\""),
            ("[workspace]\nsize = '5GiB'", "at most \"4GiB\""),
            ("[workspace]\ntmp = '1GiB'", "at most \"256MiB\""),
            ("[workspace]", "needs a size"),
            ("memory = 'lots'", "lots"),
            ("max_delay = '2s'", "to \"1s\""),
            ("[ingress]\nresume = '2h'", "to \"1h\""),
            ("ingress.create = 'always'", "`never` or `on-first-request`"),
            ("ingress.auth = { jwks = 'https://a/k' }", "missing field"),
            (
                "ingress.auth = { jwks = 'a/k', issuer = 'i', audience = 'a', name_claim = 'n' }",
                "cannot be fetched",
            ),
            ("lifetime.idle = '0s'", "leave it out"),
            ("history.size = '1GiB'", "missing field `keep`"),
            ("history.keep = '7'", "like \"7d\""),
            ("history = { keep = '7d', size = '1KiB' }", "at least \"1MiB\""),
            ("max_delay = '15'", "must be a time"),
            ("journal = 'loose'", "`pipelined` or `strict`"),
            ("[env]\n'A=B' = 'c'", "A=B"),
            ("[[egress]]\nto = 'a:80'", "has no scheme"),
            ("[[egress]]\nto = 'http://a'\n[[egress]]\nto = 'http://a:80'", "two egress rules"),
            ("[[egress]]\nto = 'https://a'\n[[egress]]\nto = 'tcp://a:443'", "two egress rules"),
            (
                "[[egress]]\nto = 'http://127.0.0.1'\n[[egress]]\nto = 'http://LOCALHOST'",
                "two egress",
            ),
            ("[[egress]]\nto = 'tcp://a:1'\nheaders = { A = 'b' }", "raw bytes"),
            ("[[egress]]\nto = 'http://a'\nheaders = { A = \"b\\r\\nC: d\" }", "valid HTTP header"),
            ("[[egress]]\nto = 'http://a'\nheaders = { A = '${secrets.B}' }", "means nothing"),
            (
                "[[egress]]\nto = 'https://*'\nheaders = { A = '${secret.B}' }",
                "where a secret goes",
            ),
            ("[[egress]]\nto = 'https://*a.test'", "no wildcard"),
            ("[[egress]]\nto = 'https://a.*.test'", "no wildcard"),
            ("[[egress]]\nto = 'https://a.app.driftwood'", "leads nowhere"),
            ("[[egress]]\nto = 'http://*.app.driftwood'", "leads nowhere"),
            ("[[egress]]\nto = 'http://a'\nallow = ['/v1']", "not a method and a path"),
            (
                "[[egress]]\nto = 'http://a'\nallow = ['GET /']\n[[egress]]\nto = 'tcp://a:80'",
                "enforced",
            ),
        ] {
            let error = parse(rest).unwrap_err().error;
            assert!(error.contains(complaint), "{rest}: {error}");
        }
    }

    proptest! {
        #[test]
        fn any_manifest_is_refused_or_can_be_stored(
            memory in "1GiB|[0-9.e-]{0,22} ?(KiB|MB|EiB|\\PC)?",
            to in "(https?|tcp|\\PC)://([a-c.\\[\\]:%]{0,6}|\\[::1\\]|\\PC)(:[0-9+]{0,6})?/?",
            header in "(\\$\\{|secret\\.|\\}|[a-b]|\\PC){0,5}",
        ) {
            let rule = format!("[[egress]]\nto = '{to}'\nheaders = {{ A = '{header}' }}");
            for rest in [format!("memory = '{memory}'"), rule] {
                if let Ok(manifest) = parse(&rest) {
                    prop_assert_eq!(stored(&manifest), Ok(manifest));
                }
            }
        }
    }
}
