//! Secrets, and the apps and hosts that each is bound to.
//!
//! An operator may name the apps, the hosts, both or neither. Whichever half is left out is taken
//! from the first app that is deployed with the secret, and after that only `secret set` changes it.
//! Where there are teams, a secret never goes to an app only because that app had named it before it was set.

use std::collections::BTreeSet;

use driftwood_protocol::Target;
use driftwood_protocol::control::{Binding, BoundSecret, Secret};
use driftwood_protocol::former_secrets::FormerSecrets;
use driftwood_protocol::share::share_of;

use super::apps::Apps;
use crate::Manifest;
use crate::manifest::check_name;
use crate::masking::fingerprints;
use crate::records::{Secrets, to_json};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound};

const SECRETS_BYTES_MAX: usize = 256 << 10;
/// For former ones, beside that. The app that has most gives way.
const FORMER_BYTES_MAX: usize = 256 << 10;
/// What one of those takes in the record at most, and so does an app's list beside its name.
const FINGERPRINT_BYTES: usize = 56;

/// Each change returns whether the record now differs, and changes nothing if it is refused.
#[derive(Clone)]
pub struct ClusterSecrets(Secrets);

impl ClusterSecrets {
    pub fn new(mut record: Secrets) -> Self {
        record.knows_who_named |= record.named_by.is_empty();
        Self(record)
    }

    pub fn record(&self) -> &Secrets {
        &self.0
    }

    pub fn set(
        &mut self,
        name: String,
        value: Secret,
        mut binding: Binding,
        apps: &Apps,
    ) -> Result<bool, Refusal> {
        check_secret(&name, &value)?;
        binding.apps.iter().try_for_each(|app| check_name("an app", app))?;
        if let Some(old) = self.0.values.get(&name) {
            binding = completed(binding, old.binding.clone());
        }
        // Apps may have been deployed before the secret was set.
        let mut naming = self.0.named_by.get(&name).into_iter().flatten();
        let bound = naming.find_map(|app| {
            let named = apps.latest(app).ok()?.manifest.secrets();
            bind(&binding, app, named.get(name.as_str())?).ok()
        });
        let mut secrets = self.0.clone();
        secrets.values.insert(name, BoundSecret { value, binding: bound.unwrap_or(binding) });
        self.replace(secrets)
    }

    pub fn remove(&mut self, name: &str) -> Result<bool, Refusal> {
        let mut secrets = self.0.clone();
        if secrets.values.remove(name).is_none() {
            return Err(NotFound.because(format!("there is no secret `{name}`")));
        }
        self.replace(secrets)
    }

    /// The secret of this `name` was `old` until now. Nothing is kept for an app whose secrets can be in no trace.
    pub fn retire(
        &mut self,
        name: &str,
        old: &BoundSecret,
        is_traced: impl Fn(&String) -> bool,
        now_ms: u64,
    ) {
        let Secrets { values, former, .. } = &mut self.0;
        let (same, prints) =
            (values.get(name).filter(|it| it.value == old.value), fingerprints(&old.value.0));
        let has_lost_it = |app: &&String| same.is_none_or(|it| !it.binding.apps.contains(*app));
        for app in old.binding.apps.iter().filter(has_lost_it) {
            former.entry(app.clone()).or_default().add(prints.clone(), now_ms);
        }
        former.retain(|app, it| !it.is_empty() && (app.is_empty() || is_traced(app)));
        let size = |(app, it): (&String, &FormerSecrets)| {
            app.len() + FINGERPRINT_BYTES * (1 + it.kept.len())
        };
        while former.iter().map(size).sum::<usize>() > FORMER_BYTES_MAX {
            match former
                .values_mut()
                .filter(|it| !it.kept.is_empty())
                .max_by_key(|it| it.kept.len())
            {
                Some(longest) => longest.keep_newest(longest.kept.len() / 2),
                None => {
                    let until = former.values().filter_map(|it| it.forgotten_until_ms).max();
                    let all = FormerSecrets { kept: Vec::new(), forgotten_until_ms: until };
                    *former = [(String::new(), all)].into();
                }
            }
        }
    }

    /// Whether a token for these apps, or for all if there are none, may set a secret without saying whose
    /// it is. A team could otherwise take a name, and wait for somebody else's value.
    pub fn check_needs_no_apps(
        &self,
        name: &str,
        team: &BTreeSet<String>,
        has_teams: bool,
    ) -> Result<(), Refusal> {
        let Secrets { values, named_by, changed_by, .. } = &self.0;
        let list = |apps: Vec<&String>| {
            Vec::from_iter(apps.iter().map(|app| format!("`{app}`"))).join(", ")
        };
        let is_shared = has_teams || !self.0.knows_who_named || changed_by.contains_key(name);
        let why = match (changed_by.get(name), named_by.get(name)) {
            (Some(other), _) if !other.is_empty() && other != team => {
                format!("was last changed with a token for {}", list(Vec::from_iter(other)))
            }
            (_, Some(apps)) if is_shared && !values.contains_key(name) => {
                format!("is already named by {}, which may be a team's", list(Vec::from_iter(apps)))
            }
            _ => return Ok(()),
        };
        Err(Conflict
            .because(format!("the secret {name} {why}"))
            .help(format!("say whose it is, with `driftwood secret set {name} --app APP`")))
    }

    /// Such a token has set or removed it.
    pub fn note_changer(&mut self, name: String, team: &BTreeSet<String>) -> bool {
        let Secrets { values, named_by, changed_by, .. } = &mut self.0;
        let before = changed_by.clone();
        if !team.is_empty() || changed_by.contains_key(&name) {
            changed_by.insert(name, team.clone());
        }
        changed_by.retain(|name, _| values.contains_key(name) || named_by.contains_key(name));
        *changed_by != before
    }

    /// A team has deployed an app that names these. That app may outlast the team's tokens.
    pub fn note_named_by_team(&mut self, names: Vec<String>) -> bool {
        let count = self.0.changed_by.len();
        names.into_iter().for_each(|name| _ = self.0.changed_by.entry(name).or_default());
        self.0.changed_by.len() > count
    }

    /// Binds the secrets that a deploy is the first to name, or refuses it and changes nothing.
    pub fn bind(&mut self, manifest: &Manifest) -> Result<bool, Refusal> {
        let (app, named) = (&manifest.name, manifest.secrets());
        let mut secrets = self.0.clone();
        secrets.named_by.retain(|name, apps| {
            apps.retain(|known| known != app || named.contains_key(name.as_str()));
            !apps.is_empty()
        });
        for (&name, targets) in &named {
            if let Some(BoundSecret { binding, .. }) = secrets.values.get_mut(name) {
                *binding =
                    bind(binding, app, targets).map_err(|to| refusal(name, binding, app, to))?;
            }
            let apps = secrets.named_by.entry(name.to_owned()).or_default();
            if !apps.contains(app) {
                apps.push(app.clone());
            }
        }
        self.replace(secrets)
    }

    /// Refuses a `change` that would take a team beyond its share of the record.
    pub fn check_share(
        &self,
        team: &BTreeSet<String>,
        change: impl FnOnce(&mut Self) -> Result<bool, Refusal>,
    ) -> Result<(), Refusal> {
        let mut changed = self.clone();
        change(&mut changed)?;
        let own = changed.bytes_of(team);
        let share = share_of(SECRETS_BYTES_MAX, counted_bytes(&changed.0) - own);
        if own > share.max(self.bytes_of(team)) {
            return Err(Invalid
                .because(format!("the secrets of this token's apps may take {share} bytes in all"))
                .help("remove some, or set a program's own with `--program`"));
        }
        Ok(())
    }

    /// How much smaller the record would be without the secrets that only these apps have.
    fn bytes_of(&self, team: &BTreeSet<String>) -> usize {
        let is_others = |name: &String| {
            let apps = self.0.values.get(name).map(|it| &it.binding.apps);
            apps.is_none_or(|apps| apps.is_empty() || !apps.is_subset(team))
        };
        let mut rest = self.0.clone();
        rest.values.retain(|name, _| is_others(name));
        rest.named_by.retain(|name, _| is_others(name));
        rest.changed_by.retain(|name, _| is_others(name));
        counted_bytes(&self.0) - counted_bytes(&rest)
    }

    fn replace(&mut self, secrets: Secrets) -> Result<bool, Refusal> {
        // A note may have taken the record over the limit, and it must still be able to shrink.
        if counted_bytes(&secrets) > SECRETS_BYTES_MAX.max(counted_bytes(&self.0)) {
            return Err(Invalid.because(format!(
                "secrets and the names of their apps may take {SECRETS_BYTES_MAX} bytes in all"
            )));
        }
        Ok(std::mem::replace(&mut self.0, secrets) != self.0)
    }
}

/// Former secrets do not count, or a full record could not have one changed.
fn counted_bytes(secrets: &Secrets) -> usize {
    to_json(&Secrets { former: Default::default(), ..secrets.clone() }).len()
}

pub fn check_secret(name: &str, value: &Secret) -> Result<(), Refusal> {
    check_name("a secret", name)?;
    let problem = match value.0.chars().find(|it| !matches!(it, ' '..='~' | '\t')) {
        Some('\r' | '\n') => "a line break".to_owned(),
        Some(other) => format!("the character U+{:04X}", u32::from(other)),
        None if value.0.trim().is_empty() => return Err(Invalid.because("the value is empty")),
        None => return Ok(()),
    };
    Err(Invalid.because(format!("a secret goes into HTTP headers, so it cannot hold {problem}")))
}

/// The binding once `app` has named the secret for `targets`, or the first target that it forbids.
fn bind<'a>(
    binding: &Binding,
    app: &str,
    targets: &BTreeSet<&'a Target>,
) -> Result<Binding, &'a Target> {
    let hosts = targets.iter().map(|&to| to.into()).collect();
    let bound = completed(binding.clone(), Binding { apps: [app.to_owned()].into(), hosts });
    match targets.iter().find(|to| !bound.allows(app, to)) {
        Some(to) => Err(to),
        None => Ok(bound),
    }
}

/// Takes each half that `binding` leaves empty from `other`.
fn completed(binding: Binding, other: Binding) -> Binding {
    Binding {
        apps: if binding.apps.is_empty() { other.apps } else { binding.apps },
        hosts: if binding.hosts.is_empty() { other.hosts } else { binding.hosts },
    }
}

fn refusal(name: &str, binding: &Binding, app: &str, to: &Target) -> Refusal {
    let apps = binding.apps.iter().map(|app| format!("app `{app}`"));
    let bound: Vec<_> = apps.chain(binding.hosts.iter().map(ToString::to_string)).collect();
    let mut wider = binding.clone();
    wider.apps.insert(app.to_owned());
    if !wider.allows(app, to) {
        wider.hosts.insert(to.into());
    }
    let apps = wider.apps.iter().map(|app| format!(" --app {app}"));
    let flags: String =
        apps.chain(wider.hosts.iter().map(|host| format!(" --host {host}"))).collect();
    Conflict
        .because(format!(
            "app `{app}` may not send the secret {name} to {to}: it is bound to {}",
            bound.join(", ")
        ))
        .help(format!("to allow that, set it again with `driftwood secret set {name}{flags}`"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_app_that_an_earlier_release_deployed_may_be_a_teams() {
        for knows_who_named in [false, true] {
            let named_by = [("KEY".into(), vec!["app".into()])].into();
            let record = Secrets { named_by, knows_who_named, ..Secrets::default() };
            let checked = ClusterSecrets::new(record).check_needs_no_apps("KEY", &[].into(), false);
            assert_eq!(checked.is_ok(), knows_who_named);
        }
    }
}
