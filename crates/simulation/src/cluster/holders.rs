//! Whether a program's holders could do without the store, by what is on their disks.

use driftwood_protocol::ProgramId;

use super::Cluster;
use crate::guest::BUILD;
use crate::world::{Host, now};

impl Cluster {
    /// Whether no holder that is free of faults has both its state and its code.
    pub fn fails_over_from_store(&self, program: ProgramId) -> bool {
        !self.holders(program).into_iter().any(|host| {
            let is_sound = self.history().impairments.is_sound(host, now());
            let has_code = !self.good_files(host, &BUILD.hash.key()).is_empty();
            is_sound && has_code && self.has_state(host, program)
        })
    }

    /// Whether it has no worker, and neither its owner nor a standby that can be asked has its state.
    pub fn sleeps_on_store(&self, program: ProgramId) -> bool {
        let mut holders = self.holders(program).into_iter();
        let owner = holders.next();
        let lenders = holders.filter(|it| self.on(*it, |computer| computer.listens));
        !self.is_awake(program) && !lenders.chain(owner).any(|it| self.has_state(it, program))
    }

    /// The owner comes first.
    fn holders(&self, program: ProgramId) -> Vec<Host> {
        let terms = self.metadata.roles().holders(program);
        terms.into_iter().filter(|(_, time)| time.contains(&now())).map(|it| it.0).collect()
    }

    /// Whether it has a chain that goes as far as the saved checkpoint.
    fn has_state(&self, host: Host, program: ProgramId) -> bool {
        self.histories().into_iter().filter(|it| it.0 == program).any(|(_, history)| {
            let top = history.latest.checkpoint.layers.last().map(|it| (it.epoch.0, it.serial));
            self.chains(program, |end| Some(end) >= top).iter().any(|it| it.0 == host)
                || top.is_none() && history.parent().is_none()
        })
    }
}
