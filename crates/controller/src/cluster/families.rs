//! Who owns which child.
//!
//! A child belongs to one program, by that program's id. Names in `ps` play no part. A child whose
//! parent has been removed is an orphan, and belongs to the operator like any other program.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::ProgramId;

use crate::records::{ChildName, ChildOf};

/// An index of what programs' records say.
#[derive(Default)]
pub struct Families {
    parents: BTreeMap<ProgramId, ChildOf>,
    children: BTreeMap<ProgramId, BTreeMap<ChildName, ProgramId>>,
    dismissed: BTreeSet<ProgramId>,
}

impl Families {
    /// `child` has this parent now, in place of any other.
    pub fn handle_parent(&mut self, child: ProgramId, of: ChildOf) {
        self.detach(child);
        self.children.entry(of.parent).or_default().insert(of.name.clone(), child);
        self.parents.insert(child, of);
    }

    /// `child` is to go, with its descendants.
    pub fn handle_dismissal(&mut self, child: ProgramId) {
        self.dismissed.insert(child);
    }

    /// The program is gone. Returns the orphans that it leaves.
    pub fn handle_removal(&mut self, id: ProgramId) -> Vec<ProgramId> {
        self.forget_record(id);
        let orphans = Vec::from_iter(self.children.remove(&id).unwrap_or_default().into_values());
        for orphan in &orphans {
            self.parents.remove(orphan);
        }
        orphans
    }

    /// Forgets what the program's own record has said. Its children stay its own.
    pub fn forget_record(&mut self, id: ProgramId) {
        self.detach(id);
        self.dismissed.remove(&id);
    }

    pub fn parent(&self, child: ProgramId) -> Option<ProgramId> {
        self.parents.get(&child).map(|of| of.parent)
    }

    /// All that have a child.
    pub fn parents(&self) -> impl Iterator<Item = ProgramId> {
        self.children.keys().copied()
    }

    pub fn child(&self, parent: ProgramId, name: &ChildName) -> Option<ProgramId> {
        self.children.get(&parent)?.get(name).copied()
    }

    pub fn children(&self, parent: ProgramId) -> impl Iterator<Item = (&ChildName, ProgramId)> {
        self.children.get(&parent).into_iter().flatten().map(|(name, child)| (name, *child))
    }

    /// The program and its descendants, each after its parent.
    pub fn subtree(&self, root: ProgramId) -> Vec<ProgramId> {
        let (mut all, mut next) = (vec![root], 0);
        while let Some(&parent) = all.get(next) {
            // Only damaged records make a circle.
            all.extend(self.children(parent).map(|(_, child)| child).filter(|it| *it != root));
            next += 1;
        }
        all
    }

    /// How many descendants the topmost ancestor of `member` has.
    pub fn size_of_family(&self, member: ProgramId) -> usize {
        self.family(member).len() - 1
    }

    /// The topmost ancestor of `member`, and its descendants.
    pub fn family(&self, member: ProgramId) -> Vec<ProgramId> {
        let line = std::iter::successors(Some(member), |id| self.parent(*id));
        let founder = line.take(self.parents.len() + 1).last().unwrap_or(member);
        self.subtree(founder)
    }

    /// The children that have been dismissed, and their descendants.
    pub fn doomed(&self) -> Vec<ProgramId> {
        self.dismissed.iter().flat_map(|&root| self.subtree(root)).collect()
    }

    fn detach(&mut self, child: ProgramId) {
        let Some(ChildOf { parent, name }) = self.parents.remove(&child) else { return };
        let siblings = self.children.entry(parent).or_default();
        // A follower may have read the next child of that name first.
        if siblings.get(&name) == Some(&child) {
            siblings.remove(&name);
        }
        if siblings.is_empty() {
            self.children.remove(&parent);
        }
    }
}
