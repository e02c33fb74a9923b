//! Text that is valid as it stands, and would silently mean something other than its author meant.
//!
//! These checks see only what is being deployed or started. A stored app means what it always did.

use serde::Deserialize;
use toml::Table;

use super::invalid;
use crate::view::Refusal;

/// The optional settings whose values are text. TOML gives a key to the nearest table above it, so
/// each would also pass for a variable or a header.
const SETTINGS: [&str; 5] = ["files", "memory", "journal", "max_delay", "retry"];

/// A manifest as it was written, where a key that is left out differs from an empty one.
#[derive(Deserialize)]
struct Written {
    #[serde(default)]
    env: Table,
    #[serde(default)]
    egress: Vec<WrittenRule>,
    #[serde(flatten)]
    settings: Table,
}

#[derive(Deserialize)]
struct WrittenRule {
    to: String,
    allow: Option<Vec<String>>,
    #[serde(default)]
    headers: Table,
}

/// Checks the `text` of a manifest that is otherwise in order.
pub fn check_as_written(text: &str) -> Result<(), Refusal> {
    let Written { env, egress, settings } =
        toml::from_str(text).map_err(|error| invalid(error.to_string().trim_end()))?;
    let is_stray = |key: &&&str| {
        let value = env.get(**key).and_then(|it| it.as_str());
        value.is_some_and(|it| could_set(key, it)) && !settings.contains_key(**key)
    };
    if let Some(key) = SETTINGS.iter().find(is_stray) {
        return Err(invalid(format!("`{key}` is below `[env]`, so it would only be a variable"))
            .help(format!("{}, or spell the variable in capitals", place_of(key))));
    }
    egress.iter().try_for_each(check_rule)
}

fn check_rule(WrittenRule { to, allow, headers }: &WrittenRule) -> Result<(), Refusal> {
    if allow.as_ref().is_some_and(Vec::is_empty) {
        return Err(invalid(format!("`allow` of {to} is empty"))
            .help("to allow no request, remove the rule; to allow any, remove `allow`"));
    }
    for pattern in allow.iter().flatten() {
        check_names_no_secret(&format!("`allow` of {to}"), pattern)?;
    }
    if let Some(key) = SETTINGS.iter().find(|key| headers.contains_key(**key)) {
        return Err(invalid(format!("`{key}` is among the headers of {to}, so it would be sent"))
            .help(format!("{}, or spell the header with a capital", place_of(key))));
    }
    for (name, value) in headers {
        if headers.keys().any(|other| other != name && other.eq_ignore_ascii_case(name)) {
            return Err(invalid(format!("{to} has the header {name} twice"))
                .help("keep one: the names of headers have no case"));
        }
        if names_secret(&value.as_str().unwrap_or_default().replace("${secret.", " ")) {
            return Err(invalid(format!("header {name} of {to} would be sent as it is written"))
                .help("name a secret like this: ${secret.MODEL_KEY}"));
        }
    }
    Ok(())
}

/// Whether `value` looks like one of the setting's. With any other, it is a variable of the same name.
fn could_set(setting: &str, value: &str) -> bool {
    match setting {
        "journal" => matches!(value, "pipelined" | "strict"),
        "retry" => matches!(value, "idempotent" | "never"),
        "memory" | "max_delay" => {
            value.starts_with(char::is_numeric) && value.ends_with(char::is_alphabetic)
        }
        _ => true,
    }
}

fn place_of(setting: &str) -> &'static str {
    match setting {
        "retry" => "move it up to its rule's `to`",
        _ => "move it above the first table",
    }
}

/// Refuses `text` if it seems to ask for a secret, since only a rule's headers are ever given one.
///
/// It may be a prompt or code, so another tool's spelling counts only if the text is nothing else.
pub fn check_names_no_secret(what: &str, text: &str) -> Result<(), Refusal> {
    let reference = text.strip_prefix("Bearer ").unwrap_or(text);
    let bare = reference.trim_matches(['$', '{', '}', '(', ')', ' ']);
    let is_one_name = bare.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it));
    if text.contains("${secret.") || is_one_name && names_secret(reference) {
        return Err(invalid(format!("{what} names a secret, which would be passed on as text"))
            .help(
                "a program never holds a secret: name it in the `headers` of an egress rule, and \
                 give a library that insists on a key any placeholder",
            ));
    }
    Ok(())
}

/// Whether `text` has `${secret.NAME}`, or one of the ways in which other tools spell that.
fn names_secret(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    text.match_indices("secret").any(|(at, word)| {
        let after = &text[at + word.len()..];
        let is_opened = text[..at].trim_end_matches([' ', '(']).ends_with(['$', '{']);
        is_opened && after.strip_prefix('s').unwrap_or(after).starts_with('.')
    })
}

#[cfg(test)]
mod tests {
    use crate::Manifest;
    use crate::view::Refusal;

    fn parse(rest: &str) -> Result<Manifest, Refusal> {
        format!("name = 'chat'\nmodule = 'chat.wasm'\n{rest}").parse()
    }

    #[test]
    fn what_would_be_misread_is_refused() {
        let rule = |rest: &str| format!("[[egress]]\nto = 'http://a'\n{rest}");
        let mut cases = vec![
            (rule("allow = []"), "`allow` of http://a is empty"),
            (rule("allow = ['GET /bot${secret.A}/x']"), "passed on as text"),
            (rule("[egress.headers]\nA = 'b'\nretry = 'never'"), "`retry` is among the headers"),
            (rule("headers = { key = 'a', Key = 'b' }"), "twice"),
            (rule("[env]\nretry = 'never'"), "`retry` is below `[env]`"),
            ("[env]\nA = 'b'\nmemory = '2GiB'".into(), "`memory` is below `[env]`"),
            ("env.KEY = 'sk-${secret.A}'".into(), "the variable KEY names a secret"),
            ("args = ['--key=${secret.A}']".into(), "an argument names a secret"),
        ];
        for slip in ["$secret.A", "{{secret.A}}", "{{ secrets.A }}", "$(SECRET.A)", "{secret.A}"] {
            cases.push((rule(&format!("headers.A = '${{secret.B}} {slip}'")), "as it is written"));
            cases.push((format!("env.A = '{slip}'"), "passed on as text"));
        }
        for (rest, complaint) in cases {
            let error = parse(&rest).unwrap_err().error;
            assert!(error.contains(complaint), "{rest}: {error}");
        }
    }

    #[test]
    fn what_only_looks_like_a_mistake_is_taken() {
        for rest in [
            "env = { HOST = 'secret.example.com', MEMORY = 'long', A = '${HOME} $secret' }",
            "memory = '1GiB'\n[env]\nmemory = '2GiB'",
            "env = { memory = 'long', retry = '3', journal = 'Nature', max_delay = '5' }",
            "env.PROMPT = 'In a workflow, write ${{ secrets.NAME }}'",
            "args = ['print(f\"{secrets.token_hex()}\")', '{secret.example.com,b}']",
            "[[egress]]\nto = 'http://a'\nheaders = { Retry = '${secret.A}:${secret.secret.B}' }",
        ] {
            parse(rest).unwrap();
        }
    }
}
