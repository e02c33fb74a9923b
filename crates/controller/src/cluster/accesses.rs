//! What anchors must know of single programs: which URL is theirs, and their own secrets.
//!
//! Most programs have neither, and no record. A child has a copy of each of its parent's secrets that
//! it has none of its own for. A program that must do without another's secret has a blank one in its
//! place, so that it never falls back on the cluster's.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Access, Binding, BoundSecret, Secret};
use driftwood_protocol::permit::AccessVersion;

use crate::masking::fingerprints;
use crate::records::to_json;
use crate::view::Refusal;
use crate::view::RefusalKind::Invalid;

/// Room for a few OAuth tokens.
const ACCESS_BYTES_MAX: usize = 32 << 10;

/// A program whose secrets follow its parent's.
pub struct Heir {
    pub id: ProgramId,
    pub app: String,
    pub parent: Option<ProgramId>,
}

/// The methods that change anything return the programs whose records must be saved.
#[derive(Default)]
pub struct Accesses {
    wanted: BTreeMap<ProgramId, Access>,
    saved: BTreeMap<ProgramId, Access>,
    /// The version that no anchor can act for the program without knowing of.
    in_force: BTreeMap<ProgramId, AccessVersion>,
}

type Changes = BTreeMap<ProgramId, Access>;

impl Accesses {
    /// A follower has read this.
    pub fn handle_stored(&mut self, id: ProgramId, access: Option<Access>) {
        self.handle_saved(id, access.clone());
        match access {
            Some(access) => self.wanted.insert(id, access),
            None => self.wanted.remove(&id),
        };
    }

    pub fn wanted(&self) -> &BTreeMap<ProgramId, Access> {
        &self.wanted
    }

    /// Nodes are told only this, so that no URL is ever shown that a later leader would not know.
    pub fn saved(&self) -> &BTreeMap<ProgramId, Access> {
        &self.saved
    }

    pub fn saved_version(&self, id: ProgramId) -> AccessVersion {
        self.saved.get(&id).map(Access::version).unwrap_or_default()
    }

    pub fn is_saved(&self, id: ProgramId) -> bool {
        self.saved.get(&id) == self.wanted.get(&id)
    }

    pub fn is_in_force(&self, id: ProgramId) -> bool {
        self.in_force.get(&id).copied().unwrap_or_default() == self.saved_version(id)
    }

    /// Gives `id` this `access`. `heirs` are it and its descendants, each after its parent.
    pub fn change(
        &mut self,
        id: ProgramId,
        access: Access,
        heirs: &[Heir],
        now_ms: u64,
    ) -> Result<Vec<ProgramId>, Refusal> {
        let changes = self.with_inheritance([(id, access)].into(), heirs);
        let size = |access: &Access| to_json(&access.secrets).len();
        let is_too_large = |(id, new): (&ProgramId, &Access)| {
            size(new) > self.wanted.get(id).map_or(0, size).max(ACCESS_BYTES_MAX)
        };
        if changes.iter().any(is_too_large) {
            return Err(Invalid.because(format!(
                "one program's secrets, with those that it inherits, may take {ACCESS_BYTES_MAX} \
                 bytes in all"
            )));
        }
        Ok(self.apply(self.with_former(changes, now_ms)))
    }

    /// Brings each of `heirs`, which come after their parents, into line with its parent.
    pub fn pass_down(&mut self, heirs: &[Heir], now_ms: u64) -> Vec<ProgramId> {
        self.apply(self.with_former(self.with_inheritance(Changes::new(), heirs), now_ms))
    }

    /// Whether [`Self::pass_down`] would change nothing.
    pub fn is_in_line(&self, heirs: &[Heir]) -> bool {
        let (changes, none) = (self.with_inheritance(Changes::new(), heirs), Access::default());
        changes.iter().all(|(id, new)| new == self.wanted.get(id).unwrap_or(&none))
    }

    /// Gives a fork a blank secret for each of its parent's, whose values may be in its memory and in its past.
    pub fn handle_fork(
        &mut self,
        parent: ProgramId,
        fork: ProgramId,
        now_ms: u64,
    ) -> Vec<ProgramId> {
        let Access { secrets, mut former, former_apps, .. } =
            self.wanted.get(&parent).cloned().unwrap_or_default();
        former.add(secrets.values().flat_map(|it| fingerprints(&it.value.0)), now_ms);
        let secrets = secrets.into_keys().map(|name| (name, blank())).collect();
        self.apply([(fork, Access { secrets, former, former_apps, ..Access::default() })].into())
    }

    /// `id` may have heard from these `others`, which are of these other `apps`, and are not to be its descendants.
    pub fn remember(
        &mut self,
        id: ProgramId,
        others: &[ProgramId],
        apps: BTreeSet<String>,
        now_ms: u64,
    ) -> Vec<ProgramId> {
        let mut own = self.wanted.get(&id).cloned().unwrap_or_default();
        let of = |it: &Access| {
            let present = it.secrets.values().flat_map(|it| fingerprints(&it.value.0));
            BTreeSet::from_iter(present.chain(it.former.kept.iter().map(|it| it.0)))
        };
        let known = of(&own);
        for other in others.iter().filter_map(|it| self.wanted.get(it)) {
            own.former.add(&of(other) - &known, now_ms);
            own.former.forgotten_until_ms =
                own.former.forgotten_until_ms.max(other.former.forgotten_until_ms);
            own.former_apps.extend(other.former_apps.iter().cloned());
        }
        own.former_apps.extend(apps);
        self.apply([(id, own)].into())
    }

    /// The program's children are another's now. Anchors forget them when they see the new version.
    pub fn handle_lost_children(&mut self, id: ProgramId) -> Vec<ProgramId> {
        self.wanted.entry(id).or_default().secrets_version += 1;
        vec![id]
    }

    /// The program has come from a backup, with this access.
    pub fn handle_restored(&mut self, id: ProgramId, access: Option<Access>) -> Vec<ProgramId> {
        self.apply(access.map(|it| (id, it)).into_iter().collect())
    }

    pub fn handle_removal(&mut self, id: ProgramId) -> Vec<ProgramId> {
        self.in_force.remove(&id);
        Vec::from_iter(self.wanted.remove(&id).map(|_| id))
    }

    pub fn handle_saved(&mut self, id: ProgramId, access: Option<Access>) {
        match access {
            Some(access) => self.saved.insert(id, access),
            None => self.saved.remove(&id),
        };
    }

    /// The program's executor has told every anchor of `version`, or will as it attaches.
    pub fn handle_in_force(&mut self, id: ProgramId, version: AccessVersion) {
        if self.saved.get(&id).map(Access::version) == Some(version) {
            self.in_force.insert(id, version);
        }
    }

    fn with_inheritance(&self, mut changes: Changes, heirs: &[Heir]) -> Changes {
        for heir in heirs {
            let latest = |id| changes.get(&id).or_else(|| self.wanted.get(&id));
            let mut access = latest(heir.id).cloned().unwrap_or_default();
            match heir.parent {
                Some(parent) => inherit(&mut access, &heir.app, latest(parent)),
                // A secret is deleted with the program that it was set for.
                None => {
                    access.secrets.extend(access.inherited.iter().map(|it| (it.clone(), blank())))
                }
            }
            changes.insert(heir.id, access);
        }
        changes
    }

    /// Keeps the fingerprints of the values that `changes` take away.
    fn with_former(&self, mut changes: Changes, now_ms: u64) -> Changes {
        for (id, new) in &mut changes {
            for (name, old) in self.wanted.get(id).into_iter().flat_map(|it| &it.secrets) {
                if new.secrets.get(name).is_none_or(|it| it.value != old.value) {
                    new.former.add(fingerprints(&old.value.0), now_ms);
                }
            }
        }
        changes
    }

    fn apply(&mut self, changes: Changes) -> Vec<ProgramId> {
        let (none, mut changed) = (Access::default(), Vec::new());
        for (id, mut new) in changes {
            let old = self.wanted.get(&id).unwrap_or(&none);
            if new != *old {
                new.secrets_version += u64::from(new.secrets != old.secrets);
                self.wanted.insert(id, new);
                changed.push(id);
            }
        }
        changed
    }
}

/// A secret keeps its hosts, whichever app the child is of.
fn inherit(child: &mut Access, app: &str, parent: Option<&Access>) {
    let former = std::mem::take(&mut child.inherited);
    child.secrets.retain(|name, _| !former.contains(name));
    for (name, secret) in parent.into_iter().flat_map(|it| &it.secrets) {
        if !child.secrets.contains_key(name) {
            let binding = Binding { apps: [app.to_owned()].into(), ..secret.binding.clone() };
            child.secrets.insert(name.clone(), BoundSecret { binding, ..secret.clone() });
            child.inherited.insert(name.clone());
        }
    }
}

/// A secret that may go nowhere.
fn blank() -> BoundSecret {
    BoundSecret { value: Secret(String::new()), binding: Binding::default() }
}
