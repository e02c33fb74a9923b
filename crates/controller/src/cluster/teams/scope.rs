//! Keeps a token that is limited to some apps away from the others, and from their secrets.

use crate::Manifest;
use crate::cluster::goals::Goal;
use crate::cluster::{Cluster, Command, RequestId, Steer};
use crate::records::Key;
use crate::view::RefusalKind::Conflict;
use crate::view::{Grant, Refusal, StatusView};

impl Cluster {
    /// It is checked here, and not by the API, since a name may be another app's program's a moment later.
    pub(super) fn check_scope(&self, grant: &Grant, command: &mut Command) -> Result<(), Refusal> {
        match command {
            _ if !grant.is_limited() => Ok(()),
            Command::On(_, command) => self.check_scope(grant, command),
            Command::Reserve(..) => Ok(()),
            Command::Start(start) => {
                grant.check(&start.app).and(self.check_program(grant, &start.name))
            }
            Command::Fork(parent, fork) => {
                self.check_program(grant, parent).and(self.check_program(grant, &fork.name))
            }
            Command::Deploy(app) | Command::DeployCanary(app, _) => {
                self.check_manifest(grant, &app.manifest)
            }
            Command::Steer(app, Steer::Rollback(how), _) => {
                grant.check(app)?;
                let before = self.apps.revisions(app)?.way_back(how.to);
                before.map_or(Ok(()), |it| self.check_manifest(grant, &it.app.manifest))
            }
            Command::RemoveApp(app) | Command::Steer(app, ..) => grant.check(app),
            Command::RemoveSecret(name) => self.check_secret_is_own(grant, name),
            Command::SetSecret(name, _, binding) => {
                if binding.apps.is_empty() && !self.secrets.record().values.contains_key(name) {
                    binding.apps.clone_from(&grant.apps);
                }
                binding.apps.iter().try_for_each(|app| grant.check(app))?;
                self.check_secret_is_own(grant, name)
            }
            command => match command.program() {
                Some(name) => self.check_program(grant, name),
                None => Err(grant.refuse("act on the whole cluster")),
            },
        }
    }

    /// Begins a command that is within the token's scope.
    pub(super) fn begin_as(
        &mut self,
        grant: &Grant,
        request: RequestId,
        command: Command,
    ) -> Result<Goal, Refusal> {
        let (changed, named) = match command.inner() {
            Command::SetSecret(name, _, binding) if binding.apps.is_empty() => {
                self.secrets.check_needs_no_apps(name, &grant.apps, self.has_teams())?;
                (Some(name.clone()), Vec::new())
            }
            Command::SetSecret(name, ..) | Command::RemoveSecret(name) => {
                (Some(name.clone()), Vec::new())
            }
            Command::Deploy(app) | Command::DeployCanary(app, _) if grant.is_limited() => {
                (None, app.manifest.secrets().into_keys().map(str::to_owned).collect())
            }
            _ => return self.begin(request, command),
        };
        self.check_share_of_secrets(grant, command.inner())?;
        let goal = self.begin(request, command)?;
        let has_changed = changed.is_some_and(|name| self.secrets.note_changer(name, &grant.apps));
        if self.secrets.note_named_by_team(named) || has_changed {
            self.unsaved.urgently(Key::Secrets);
        }
        Ok(goal)
    }

    fn check_share_of_secrets(&self, grant: &Grant, command: &Command) -> Result<(), Refusal> {
        match command {
            Command::SetSecret(name, value, binding) if grant.is_limited() => {
                self.secrets.check_share(&grant.apps, |it| {
                    it.set(name.clone(), value.clone(), binding.clone(), &self.apps)
                })
            }
            Command::Deploy(app) | Command::DeployCanary(app, _) if grant.is_limited() => {
                self.secrets.check_share(&grant.apps, |it| it.bind(&app.manifest))
            }
            _ => Ok(()),
        }
    }

    fn has_teams(&self) -> bool {
        self.teams.tokens.record().iter().any(|it| !it.apps.is_empty())
    }

    /// A rule names the app of its children as a host, which has no case. So a new app must not be able to
    /// pass for one that is deployed, or that a team may deploy.
    pub(in crate::cluster) fn check_name_is_distinct(&self, app: &str) -> Result<(), Refusal> {
        let granted = self.teams.tokens.record().iter().flat_map(|it| &it.apps);
        let mut known = self.apps.deployed().keys().chain(granted);
        match known.find(|it| *it != app && it.eq_ignore_ascii_case(app)) {
            Some(other) if !self.apps.deployed().contains_key(app) => Err(Conflict
                .because(format!(
                    "`{app}` differs only in case from `{other}`, an app's name or a token's"
                ))
                .help("choose another name")),
            _ => Ok(()),
        }
    }

    /// The app that a rule means by this name in lower case.
    pub(in crate::cluster) fn app_of_children(&self, host: &str) -> Result<String, Refusal> {
        let all =
            Vec::from_iter(self.apps.deployed().keys().filter(|it| it.eq_ignore_ascii_case(host)));
        if all.len() > 1 && self.has_teams() {
            return Err(Conflict.because(format!(
                "several apps are called `{host}` but for case, and one may be another team's"
            )));
        }
        Ok(all.iter().find(|it| **it == host).or(all.first()).map_or(host, |it| it).to_owned())
    }

    /// It counts only the programs of the grant's apps.
    pub fn status_for(&self, grant: &Grant) -> StatusView {
        let mut status = self.status();
        if grant.is_limited() {
            status.programs.clear();
            for (state, count) in grant.apps.iter().flat_map(|app| self.fleet.states_of(app)) {
                *status.programs.entry(state).or_default() += count;
            }
        }
        status
    }

    fn check_program(&self, grant: &Grant, name: &str) -> Result<(), Refusal> {
        let app = self.fleet.named(name).map(|it| &*it.spec.app);
        app.or(name.split_once('/').map(|(app, _)| app)).map_or(Ok(()), |app| grant.check(app))
    }

    /// A secret goes to the first app that names it, even one that is set only later. So a limited token may
    /// name only those that have been given to its app.
    pub fn check_manifest(&self, grant: &Grant, manifest: &Manifest) -> Result<(), Refusal> {
        if !grant.is_limited() {
            return Ok(());
        }
        let (app, secrets) = (&manifest.name, &self.secrets.record().values);
        grant.check(app)?;
        let is_given =
            |name: &str| secrets.get(name).is_some_and(|it| it.binding.apps.contains(app));
        if let Some(name) = manifest.secrets().into_keys().find(|name| !is_given(name)) {
            return Err(grant
                .refuse(&format!("name the secret {name}, which is not bound to `{app}`"))
                .help(format!("first run `driftwood secret set {name} --app {app}`")));
        }
        // A host's name has no case.
        for child in manifest.egress.iter().filter_map(|rule| rule.to.app()) {
            let is_like = |app: &&String| app.eq_ignore_ascii_case(child);
            let mut deployed = self.apps.deployed().keys().filter(is_like);
            if !grant.apps.iter().any(|it| is_like(&it)) || !deployed.all(|it| grant.covers(it)) {
                return Err(grant.refuse(&format!("start children of `{child}`")));
            }
        }
        Ok(())
    }

    fn check_secret_is_own(&self, grant: &Grant, name: &str) -> Result<(), Refusal> {
        let secrets = self.secrets.record();
        let is_own = match secrets.values.get(name).map(|it| &it.binding.apps) {
            Some(apps) => !apps.is_empty() && apps.is_subset(&grant.apps),
            None => secrets.named_by.get(name).into_iter().flatten().all(|app| grant.covers(app)),
        };
        if is_own { Ok(()) } else { Err(grant.refuse(&format!("change the secret {name}"))) }
    }
}
