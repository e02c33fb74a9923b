//! What programs and apps take: CPU and memory as executors last reported them, and storage as saved.

use driftwood_protocol::usage::Share;

use super::fleet::{Fleet, Program};
use crate::view::Usage;

impl Fleet {
    pub fn usage_of(&self, program: &Program) -> Usage {
        let of_app = self.owner_of(program).and_then(|it| it.usage.get(&program.spec.app));
        total(of_app.and_then(|it| it.get(&program.id())), program.totals().stored_bytes)
    }

    pub fn usage_of_app(&self, app: &str) -> Usage {
        let of_app = self.executors().values().filter_map(|it| it.usage.get(app));
        total(of_app.flat_map(|it| it.values()), self.totals_of(app).stored_bytes)
    }
}

/// The figures are workers' words, and a guest may have taken its worker over.
fn total<'a>(shares: impl IntoIterator<Item = &'a Share>, storage_bytes: u64) -> Usage {
    shares.into_iter().fold(Usage { storage_bytes, ..Usage::default() }, |sum, it| Usage {
        cpu_millicores: sum.cpu_millicores.saturating_add(it.cpu_millicores),
        memory_bytes: sum.memory_bytes.saturating_add(it.memory_bytes),
        storage_bytes,
    })
}
