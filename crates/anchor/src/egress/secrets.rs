//! Fills in `${secret.NAME}`, for those who may use the secret.
//!
//! The controller has checked the manifest, but that is not enough. A program keeps the rules that it
//! started with while secrets are set and bound anew, and the rule comes with the request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Access, BoundSecret};
use driftwood_protocol::{EgressRule, Target};
use tokio::time::timeout;

use crate::hub::Port;

/// The leader tells anchors and executors at the same moment, and either may hear first. This also
/// outlasts a change of leader.
const ACCESS_WAIT: Duration = Duration::from_secs(5);

/// The program's access, if `rule` needs it and the anchor has its latest version or soon gets it.
pub async fn access_for(port: &Port, rule: &EgressRule) -> Option<Arc<Access>> {
    rule.headers.values().find(|value| value.contains("${secret."))?;
    timeout(ACCESS_WAIT, port.access()).await.ok()
}

/// The cluster's secrets, as one program sees them.
#[derive(Debug)]
pub struct Secrets<'a> {
    pub all: &'a BTreeMap<String, BoundSecret>,
    /// `None` if the anchor does not know them. Then no secret is used, since any may be among them.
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
            format!(
                "needs the secret {name}, and this anchor has missed a change to the program's \
                 secrets: it must reach a controller first"
            )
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
