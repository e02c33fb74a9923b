//! Fills in `${secret.NAME}`, for those who may use the secret.
//!
//! The controller has checked the manifest, but that is not enough. A program keeps the rules that it
//! started with while secrets are set and bound anew, and the rule comes with the request.

use std::collections::BTreeMap;

use driftwood_protocol::Target;
use driftwood_protocol::control::BoundSecret;

/// The cluster's secrets, as one program sees them.
#[derive(Debug)]
pub struct Secrets<'a> {
    pub all: &'a BTreeMap<String, BoundSecret>,
    /// `None` if they cannot be decrypted. Then no secret is used, since any may be among them.
    pub own: Option<&'a BTreeMap<String, BoundSecret>>,
    pub app: String,
}

impl Secrets<'_> {
    /// The value of a header for a request to `to`. An error completes the sentence "the egress
    /// rule for `to` ...".
    pub fn expand(&self, mut template: &str, to: &Target) -> Result<String, String> {
        let mut value = String::new();
        while let Some((before, rest)) = template.split_once("${secret.") {
            let (name, after) = rest.split_once('}').ok_or("has a `${secret.` with no `}`")?;
            value.extend([before, self.get(name, to)?]);
            template = after;
        }
        Ok(value + template)
    }

    fn get(&self, name: &str, to: &Target) -> Result<&str, String> {
        let app = &self.app;
        let own = self.own.ok_or_else(|| {
            format!("needs the secret {name}, and the program's own secrets cannot be decrypted")
        })?;
        match own.get(name).or_else(|| self.all.get(name)) {
            Some(secret) if secret.binding.allows(app, to) => Ok(&secret.value.0),
            Some(secret) if own.contains_key(name) && secret.binding.hosts.is_empty() => {
                Err(format!(
                    "needs the secret {name}, which was another program's own and is not passed on to \
                     a fork or an orphan: store it with `driftwood secret set {name} --program NAME`"
                ))
            }
            Some(_) => Err(format!(
                "needs the secret {name}, which app `{app}` may not send there: see \
                 `driftwood secret list`"
            )),
            None => {
                Err(format!("needs the secret {name}: store it with `driftwood secret set {name}`"))
            }
        }
    }
}
