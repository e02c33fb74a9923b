//! The names of this executor's programs, for anchors that cannot ask the leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use driftwood_protocol::control::UrlId;
use driftwood_protocol::naming::Holder;
use driftwood_protocol::permit::Permit;
use driftwood_protocol::{ProgramId, Spec};

#[derive(Default)]
pub struct Names {
    holders: BTreeMap<Arc<str>, Holder>,
    names: BTreeMap<ProgramId, Arc<str>>,
}

impl Names {
    pub fn handle_assign(&mut self, spec: &Spec, permit: &Permit) {
        self.names.entry(spec.id).or_insert_with(|| spec.name.as_str().into());
        self.handle_permit(spec.id, permit);
    }

    pub fn handle_permit(&mut self, program: ProgramId, permit: &Permit) {
        if let Some(name) = self.names.get(&program) {
            let url = UrlId { program, generation: permit.access.version.url_generation };
            self.holders.insert(name.clone(), Holder { url, tenure: permit.tenure });
        }
    }

    /// A later program may have been given its name already.
    pub fn forget(&mut self, program: ProgramId) {
        if let Some(name) = self.names.remove(&program)
            && self.holder(&name).is_some_and(|it| it.url.program == program)
        {
            self.holders.remove(&name);
        }
    }

    pub fn holder(&self, name: &str) -> Option<Holder> {
        self.holders.get(name).copied()
    }
}
