//! What anchors must know of single programs: which URL is theirs, and their own secrets.
//!
//! Most programs have neither, and no record. Anchors are told only what has been saved, so that no
//! URL is ever shown that a later leader would not know.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Access, AnchorOrder, Binding, BoundSecret, Secret};

use super::goals::Goal;
use super::secrets::check_secret;
use super::{Cluster, Output, SessionId};
use crate::manifest::secrets_named_by;
use crate::records::{Key, to_json};
use crate::view::RefusalKind::{Invalid, NotFound};
use crate::view::{Refusal, SecretView};

/// Room for a few OAuth tokens.
const ACCESS_BYTES_MAX: usize = 32 << 10;
const PROGRAMS_PER_ORDER: usize = 64;

pub struct Accesses {
    pub wanted: BTreeMap<ProgramId, Access>,
    saved: BTreeMap<ProgramId, Access>,
}

impl Accesses {
    pub fn new(saved: BTreeMap<ProgramId, Access>) -> Self {
        Self { wanted: saved.clone(), saved }
    }

    pub fn url_generation(&self, id: ProgramId) -> u32 {
        self.saved.get(&id).map_or(0, |access| access.url_generation)
    }
}

impl Cluster {
    pub(super) fn rotate_url(&mut self, program: &str) -> Result<Goal, Refusal> {
        let id = self.program_named(program)?;
        let goal = self.change_access(id, |access| {
            access.url_generation = access.url_generation.saturating_add(1);
            Ok(())
        })?;
        self.record_event(program.to_owned(), "was given a new URL");
        Ok(goal)
    }

    /// Without hosts, it keeps those that it had, or gets those that the program's rules send it to.
    pub(super) fn set_program_secret(
        &mut self,
        program: &str,
        name: String,
        value: Secret,
        Binding { apps, mut hosts }: Binding,
    ) -> Result<Goal, Refusal> {
        check_secret(&name, &value)?;
        if !apps.is_empty() {
            return Err(Invalid.because("a secret is either for apps or for one program"));
        }
        let id = self.program_named(program)?;
        let spec = self.programs[&id].spec.clone();
        self.change_access(id, |access| {
            if hosts.is_empty() {
                let named = secrets_named_by(&spec.egress).remove(&*name).unwrap_or_default();
                let old = access.secrets.get(&name).map(|old| old.binding.hosts.clone());
                let old = old.filter(|hosts| !hosts.is_empty());
                hosts = old.unwrap_or_else(|| named.into_iter().map(Into::into).collect());
            }
            if hosts.is_empty() {
                return Err(Invalid
                    .because(format!("no egress rule of `{program}` names the secret {name}"))
                    .help("add `${secret.NAME}` to a rule's `headers`, or give --host"));
            }
            let binding = Binding { apps: [spec.app.clone()].into(), hosts };
            access.secrets.insert(name, BoundSecret { value, binding });
            Ok(())
        })
    }

    pub(super) fn remove_program_secret(
        &mut self,
        program: &str,
        name: &str,
    ) -> Result<Goal, Refusal> {
        self.change_access(self.program_named(program)?, |access| {
            let missing = || NotFound.because(format!("`{program}` has no secret `{name}`"));
            access.secrets.remove(name).map(drop).ok_or_else(missing)
        })
    }

    /// Gives a fork a secret that may go nowhere for each of its parent's own. Otherwise it would act
    /// with the cluster's, which its parent was kept from.
    pub(super) fn withhold_secrets(&mut self, parent: ProgramId, fork: ProgramId) {
        let names = self.accesses.wanted.get(&parent).into_iter().flat_map(|it| it.secrets.keys());
        let blank = BoundSecret { value: Secret(String::new()), binding: Binding::default() };
        let secrets: BTreeMap<_, _> = names.map(|name| (name.clone(), blank.clone())).collect();
        if !secrets.is_empty() {
            self.accesses.wanted.insert(fork, Access { secrets, ..Access::default() });
            self.unsaved.urgently(Key::Access(fork));
        }
    }

    pub(super) fn program_secrets(&self) -> impl Iterator<Item = SecretView> {
        let all = self.accesses.wanted.iter();
        let all = all.filter_map(|(id, access)| Some((&self.programs.get(id)?.spec.name, access)));
        all.flat_map(|(program, access)| {
            access.secrets.iter().map(|(name, secret)| SecretView {
                name: name.clone(),
                program: Some(program.clone()),
                binding: secret.binding.clone(),
            })
        })
    }

    fn change_access(
        &mut self,
        id: ProgramId,
        change: impl FnOnce(&mut Access) -> Result<(), Refusal>,
    ) -> Result<Goal, Refusal> {
        if self.programs[&id].removed {
            return Err(NotFound.because("the program is being removed"));
        }
        let mut access = self.accesses.wanted.get(&id).cloned().unwrap_or_default();
        change(&mut access)?;
        if to_json(&access).len() > ACCESS_BYTES_MAX {
            let error = format!("one program's secrets may take {ACCESS_BYTES_MAX} bytes in all");
            return Err(Invalid.because(error));
        }
        self.accesses.wanted.insert(id, access);
        self.unsaved.urgently(Key::Access(id));
        Ok(Goal::Saved(Key::Access(id)))
    }

    pub(super) fn delete_access(&mut self, id: ProgramId) {
        if self.accesses.wanted.remove(&id).is_some() {
            self.unsaved.urgently(Key::Access(id));
        }
    }

    /// The last leader may have died between deleting a program and deleting this.
    pub(super) fn delete_orphaned_accesses(&mut self) {
        let ids = self.accesses.wanted.keys().copied();
        let orphans =
            ids.filter(|id| !self.programs.contains_key(id) && self.unreadable.is_empty());
        orphans.collect::<Vec<_>>().into_iter().for_each(|id| self.delete_access(id));
    }

    pub(super) fn access_saved(&mut self, id: ProgramId, access: Option<Access>) {
        let Some(access) = access else {
            // Anchors forget it when they hear that the program has been removed.
            self.accesses.saved.remove(&id);
            return;
        };
        for session in self.anchors.values().filter_map(|anchor| anchor.presence.session) {
            let order = AnchorOrder::Access(vec![(id, access.clone())]);
            self.outputs.push_back(Output::AnchorOrder(session, order));
        }
        self.accesses.saved.insert(id, access);
    }

    pub(super) fn send_accesses(&mut self, session: SessionId) {
        let all: Vec<_> = self.accesses.saved.clone().into_iter().collect();
        let orders = all.chunks(PROGRAMS_PER_ORDER).map(|some| AnchorOrder::Access(some.to_vec()));
        self.outputs.extend(orders.map(|order| Output::AnchorOrder(session, order)));
    }
}
