//! The commands that change a program's [access](super::accesses), and who is told of a change.
//!
//! The program's executor carries it to each anchor that it attaches to. A command is done once the executor
//! has passed the change on, since an anchor that we do not reach may still serve the program.

use driftwood_protocol::control::{
    Access, AnchorOrder, Binding, BoundSecret, Incarnation, Order, Secret,
};
use driftwood_protocol::permit::{AccessVersion, EncryptedAccess, Permit};
use driftwood_protocol::{Boot, ProgramId};

use super::accesses::Heir;
use super::fleet::Program;
use super::goals::{Goal, require};
use super::secrets::check_secret;
use super::{Cluster, Output};
use crate::manifest::secrets_named_by;
use crate::records::{Key, ProgramRecord};
use crate::view::RefusalKind::{Conflict, Invalid, NotFound};
use crate::view::{Refusal, SecretView};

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
        let spec = self.surviving(id)?.spec.clone();
        self.change_access(id, |access| {
            if hosts.is_empty() {
                let named = secrets_named_by(&spec.egress).remove(&*name).unwrap_or_default();
                let old = access.secrets.get(&name).filter(|_| !access.inherited.contains(&name));
                let old = old.map(|old| old.binding.hosts.clone());
                let old = old.filter(|hosts| !hosts.is_empty());
                hosts = old.unwrap_or_else(|| named.into_iter().map(Into::into).collect());
            }
            if hosts.is_empty() {
                return Err(Invalid
                    .because(format!("no egress rule of `{program}` names the secret {name}"))
                    .help("add `${secret.NAME}` to a rule's `headers`, or give --host"));
            }
            let binding = Binding { apps: [spec.app.clone()].into(), hosts };
            access.inherited.remove(&name);
            access.secrets.insert(name, BoundSecret { value, binding });
            Ok(())
        })
    }

    pub(super) fn remove_program_secret(
        &mut self,
        program: &str,
        name: &str,
    ) -> Result<Goal, Refusal> {
        let id = self.program_named(program)?;
        let parent =
            self.families.parent(id).and_then(|it| Some(self.fleet.program(it)?.spec.name.clone()));
        self.change_access(id, |access| {
            if let (true, Some(parent)) = (access.inherited.remove(name), parent) {
                return Err(Conflict
                    .because(format!("`{program}` inherits the secret `{name}` from `{parent}`"))
                    .help("remove it there, or set another for this program"));
            }
            let missing = || NotFound.because(format!("`{program}` has no secret `{name}`"));
            access.secrets.remove(name).map(drop).ok_or_else(missing)
        })
    }

    pub(super) fn program_secrets(&self) -> impl Iterator<Item = SecretView> {
        let all = self.accesses.wanted().iter();
        let all =
            all.filter_map(|(id, access)| Some((&self.fleet.program(*id)?.spec.name, access)));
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
        if self.surviving(id)?.removed {
            return Err(NotFound.because("the program is being removed"));
        }
        let mut access = self.accesses.wanted().get(&id).cloned().unwrap_or_default();
        change(&mut access)?;
        let changed = self.accesses.change(id, access, &self.heirs(id), self.now_ms())?;
        self.save_accesses(changed);
        Ok(Goal::AccessInForce(id))
    }

    /// Called whenever the program gets a parent or loses it.
    pub(super) fn pass_secrets_down(&mut self, id: ProgramId) {
        let changed = self.accesses.pass_down(&self.heirs(id), self.now_ms());
        self.save_accesses(changed);
    }

    fn heirs(&self, root: ProgramId) -> Vec<Heir> {
        let heir = |it: &Program| Heir {
            id: it.id(),
            app: it.spec.app.clone(),
            parent: self.families.parent(it.id()),
        };
        self.fleet.each(&self.families.subtree(root)).map(heir).collect()
    }

    pub(super) fn save_accesses(&mut self, changed: Vec<ProgramId>) {
        changed.into_iter().for_each(|id| self.unsaved.urgently(Key::Access(id)));
    }

    pub(super) fn has_secrets_to_pass_down(&self, id: ProgramId) -> bool {
        let mut line = std::iter::once(id).chain(self.families.parent(id));
        line.any(|it| self.accesses.wanted().contains_key(&it))
            && !self.accesses.is_in_line(&self.heirs(id))
    }

    pub(super) fn handle_access_known(
        &mut self,
        owner: Boot,
        id: Incarnation,
        version: AccessVersion,
    ) {
        if self.fleet.is_current(owner, id) {
            self.accesses.handle_in_force(id.program, version);
            self.progressed = true;
        }
    }

    pub(super) fn check_access_in_force(&self, root: ProgramId) -> Result<(), Refusal> {
        self.surviving(root)?;
        for id in self.families.subtree(root) {
            require(self.accesses.is_saved(id), || "the metadata store has not confirmed it")?;
            let program = self.surviving(id)?;
            let has_owner = program.saved.as_ref().is_some_and(|it| it.owner().is_some());
            require(!has_owner || self.accesses.is_in_force(id), || {
                format!("the executor of `{}` has not told every anchor", program.spec.name)
            })?;
        }
        Ok(())
    }

    pub(super) fn access_saved(&mut self, id: ProgramId, access: Option<Access>) {
        let is_removed = access.is_none();
        self.accesses.handle_saved(id, access);
        // No anchor knows a program whose own record has yet to be saved.
        if is_removed || self.fleet.program(id).is_none_or(|it| it.saved.is_none()) {
            return;
        }
        let order = AnchorOrder::Access(id, self.encrypted_access(id));
        for session in self.anchors.sessions() {
            self.outputs.push_back(Output::AnchorOrder(session, order.clone()));
        }
        self.send_permit(id);
    }

    pub(super) fn permit(&self, id: ProgramId, record: &ProgramRecord) -> Permit {
        Permit {
            access: self.encrypted_access(id),
            hold: record.hold.clone(),
            tenure: record.tenure(id),
        }
    }

    /// Tells the program's owner what has been saved.
    pub(super) fn send_permit(&mut self, id: ProgramId) {
        let saved = self.fleet.program(id).and_then(|program| program.saved.as_ref());
        if let Some((saved, owner)) = saved.and_then(|it| Some((it, it.owner()?))) {
            self.order(owner, Order::Permit(saved.incarnation(id), self.permit(id, saved)));
        }
    }

    fn encrypted_access(&self, id: ProgramId) -> EncryptedAccess {
        let encrypt = |access| EncryptedAccess::new(&self.secrets.record().url_key, id, access);
        self.accesses.saved().get(&id).map(encrypt).unwrap_or_default()
    }
}
