//! What a backup holds. All but [`Page`] is a stored format: `tests/fixtures` has samples.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::{Access, Outcome};
use driftwood_protocol::edition::Edition;
use driftwood_protocol::{ModuleHash, ProgramId, Spec};
use serde::{Deserialize, Serialize};

use super::logs::LogCopy;
use crate::records::{ProgramRecord, Revisions, Secrets, to_json};
use crate::view::{Quota, Refusal, RefusalKind};

/// A backup in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// When it began, in UTC, and a random number. It is also the name of its folder.
    pub id: String,
    /// How many programs it has.
    pub programs: usize,
    /// How many apps.
    pub apps: usize,
    /// Its size.
    pub bytes: u64,
}

/// It is written last, so a backup that has one is whole.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub summary: Summary,
    pub catalog: Catalog,
    /// Each item is a list of [`SavedProgram`]s, as compressed JSON.
    pub records: Section,
    pub logs: Vec<LogCopy>,
    /// An item with each object's key, one for each of its pieces, and an empty one.
    pub objects: Section,
}

/// A list of byte strings, its *items*, in numbered parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Section {
    pub name: String,
    pub parts: u64,
    pub bytes: u64,
}

/// What belongs to no single program.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalog {
    pub apps: Vec<Revisions>,
    /// All that are in use.
    pub modules: BTreeSet<ModuleHash>,
    /// Without the key from which URLs and tickets are made.
    pub secrets: Secrets,
    pub quotas: BTreeMap<String, Quota>,
    pub edition: Edition,
    pub clock_ms: u64,
    /// By how much long sleepers' clock was ahead of that, from level 3 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sleep_lead_ms: Option<u64>,
    pub next_id: ProgramId,
}

/// A program's records. Its open spans end where the backup's copy of their log does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedProgram {
    pub spec: Spec,
    pub record: ProgramRecord,
    pub access: Option<Access>,
    /// Those of the spans in its archive. From level 4 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_specs: Vec<Arc<Spec>>,
}

/// Some programs, in the order of their ids.
#[derive(Serialize, Deserialize)]
pub struct Page {
    pub programs: Vec<SavedProgram>,
    /// The other members of each family whose lowest id is among those.
    #[serde(default)]
    pub relatives: Vec<SavedProgram>,
    /// The id that the next new program will get.
    pub next_id: ProgramId,
    /// Where the next page begins.
    pub next: Option<ProgramId>,
    /// How many programs the cluster has.
    pub total: u64,
}

/// An object of the checkpoint store that a backup should have.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted {
    Module(String),
    Layer(String, u64),
    /// A program that has ended may have left none.
    Console(String),
    /// A layer or a segment that no restore needs.
    Archived(String, u64),
}

impl Wanted {
    pub fn key(&self) -> &str {
        let (Self::Module(key) | Self::Layer(key, _) | Self::Console(key) | Self::Archived(key, _)) =
            self;
        key
    }

    /// Its size, or zero if that is not known.
    pub fn bytes(&self) -> u64 {
        if let Self::Layer(_, bytes) | Self::Archived(_, bytes) = self { *bytes } else { 0 }
    }
}

impl SavedProgram {
    /// What lies under its own prefix.
    pub fn own_objects(&self) -> BTreeSet<Wanted> {
        let Self { spec: Spec { id, uid, .. }, record, .. } = self;
        let consoles =
            record.outcome.iter().flat_map(|_| [id.console_key(uid), id.level_1_console_key()]);
        self.named_objects(true).chain(consoles.map(Wanted::Console)).collect()
    }

    fn named_objects(&self, are_own: bool) -> impl Iterator<Item = Wanted> {
        let (id, needed) = (self.spec.id, self.record.needed_objects(self.spec.id));
        let all = self.record.objects(id).into_iter();
        all.filter(move |it| (it.subject() == Subject::Program(id)) == are_own).map(move |it| {
            let wanted = if needed.contains(&it) { Wanted::Layer } else { Wanted::Archived };
            wanted(it.key(), it.bytes().unwrap_or(0))
        })
    }

    /// What other programs may need too: its module, and the objects of a fork's parent.
    pub fn shared_objects(&self) -> impl Iterator<Item = Wanted> {
        let may_run = !matches!(self.record.outcome, Some(Outcome::Exited(_) | Outcome::Stopped));
        let inherited = self.named_objects(false);
        let needs_module = may_run || self.record.stopping;
        let own = needs_module.then(|| self.spec.module.clone());
        let modules = self.record.archive.modules().into_iter().cloned().chain(own);
        inherited.chain(modules.flat_map(|it| it.with_base()).map(|it| Wanted::Module(it.key())))
    }
}

pub fn pack(programs: &[SavedProgram]) -> Bytes {
    let json = to_json(&programs);
    zstd::encode_all(&json[..], 1).expect("zstd compresses anything").into()
}

pub fn unpack(item: &[u8]) -> Result<Vec<SavedProgram>, Refusal> {
    let programs = zstd::decode_all(item).and_then(|json| Ok(serde_json::from_slice(&json)?));
    programs.map_err(|error| {
        RefusalKind::Invalid.because(format!("cannot read the backup's records: {error}"))
    })
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::fixtures::check_json;

    use super::*;

    #[test]
    fn a_backup_is_as_in_its_fixtures() {
        check_json::<Manifest>("backup-manifest");
        check_json::<SavedProgram>("backup-program");
    }
}
