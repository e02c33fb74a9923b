//! Long sleepers, in a few hundred bytes each. A [`Program`] takes ten times as many.
//!
//! The rest of the leader need not tell the two apart. A lookup decodes a packed program, and a change
//! unpacks it until that change has been saved.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use driftwood_protocol::naming::Tenure;
use driftwood_protocol::{Checkpoint, Epoch, ModuleHash, ProgramId, Spec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Program;
use crate::records::{ChildOf, LongSleep, Pages, ProgramRecord, decode, to_json};
use crate::view::PastIncarnation;

#[derive(Default)]
pub struct Packed {
    entries: BTreeMap<ProgramId, Entry>,
    /// What the specs of one deployment have in common, as JSON.
    templates: BTreeSet<Arc<[u8]>>,
    /// How many of them use each module.
    modules: BTreeMap<ModuleHash, usize>,
    /// Those that lookups have decoded.
    decoded: Mutex<Vec<ProgramId>>,
}

struct Entry {
    template: Arc<[u8]>,
    own: Box<[u8]>,
    pages: Pages,
    decoded: OnceLock<Box<Program>>,
}

/// The fields in which most programs differ, for an encoding that spends nothing on their names.
#[derive(Serialize, Deserialize)]
struct Own {
    uid: String,
    predecessor: Option<String>,
    name: String,
    /// The values of the spec's `own_env`, in order.
    env: Vec<Option<String>>,
    epoch: Epoch,
    checkpoint: Checkpoint,
    long_sleep: Option<LongSleep>,
    past: Vec<PastIncarnation>,
    started_at_ms: u64,
    request: Option<String>,
    labels: crate::view::Labels,
    child_of: Option<ChildOf>,
    started_by: Option<String>,
    reserved: Option<Tenure>,
    unused_since_ms: Option<u64>,
    /// The record's other fields as a compact value, unless all have their defaults.
    rest: Option<Vec<u8>>,
}

impl Program {
    /// Whether it is a long sleeper of which the leader knows no more than its saved record says.
    pub(super) fn may_be_packed(&self) -> bool {
        self.record.long_sleep.is_some()
            && self.saved.as_ref() == Some(&self.record)
            && self.record.standbys.is_empty()
            && self.saving.is_none()
            && self.record.archive.spans().next().is_none()
            && !(self.is_spec_dirty || self.record.stopping)
    }
}

impl Packed {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn modules(&self) -> &BTreeMap<ModuleHash, usize> {
        &self.modules
    }

    pub fn contains(&self, id: ProgramId) -> bool {
        self.entries.contains_key(&id)
    }

    pub fn first_from(&self, from: Bound<ProgramId>) -> Option<ProgramId> {
        self.entries.range((from, Bound::Unbounded)).next().map(|(id, _)| *id)
    }

    pub fn get(&self, id: ProgramId) -> Option<&Program> {
        let entry = self.entries.get(&id)?;
        Some(entry.decoded.get_or_init(|| {
            self.decoded.lock().push(id);
            Box::new(entry.decode(id))
        }))
    }

    /// Frees what lookups have decoded.
    pub fn forget_decoded(&mut self) {
        for id in take(self.decoded.get_mut()) {
            self.entries.entry(id).and_modify(|entry| _ = entry.decoded.take());
        }
    }

    pub fn insert(&mut self, Program { spec, mut record, .. }: Program) {
        let mut spec = Arc::unwrap_or_clone(spec);
        let id = take(&mut spec.id);
        *self.modules.entry(spec.module.clone()).or_default() += 1;
        let pages = record.archive.pages().undecoded();
        let own = Own {
            uid: take(&mut spec.uid),
            predecessor: spec.predecessor.take(),
            name: take(&mut spec.name),
            env: spec.own_env.iter().map(|name| spec.env.remove(name)).collect(),
            epoch: take(&mut record.epoch),
            checkpoint: take(&mut record.history.latest.checkpoint),
            long_sleep: record.long_sleep.take(),
            past: take(&mut record.past),
            started_at_ms: take(&mut record.started_at_ms),
            request: record.request.take(),
            labels: take(&mut record.labels),
            child_of: record.child_of.take(),
            started_by: record.started_by.take(),
            reserved: record.reserved.take(),
            unused_since_ms: record.unused_since_ms.take(),
            rest: (record != ProgramRecord::default()).then(|| record.own_value().into()),
        };
        let own = postcard::to_stdvec(&own).expect("it is plain data")[..].into();
        let json = to_json(&spec);
        let template = self.templates.get(&json[..]).cloned().unwrap_or_else(|| json[..].into());
        self.templates.insert(template.clone());
        self.entries.insert(id, Entry { template, own, pages, decoded: OnceLock::new() });
    }

    pub fn remove(&mut self, id: ProgramId) -> Option<Program> {
        let mut entry = self.entries.remove(&id)?;
        // The set has one reference, and this entry the other.
        if Arc::strong_count(&entry.template) == 2 {
            self.templates.remove(&entry.template);
        }
        let program = entry.decoded.take().map_or_else(|| entry.decode(id), |decoded| *decoded);
        match self.modules.get_mut(&program.spec.module) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.modules.remove(&program.spec.module),
        }
        Some(program)
    }
}

impl Entry {
    fn decode(&self, id: ProgramId) -> Program {
        const OURS: &str = "this process has encoded it";
        let own: Own = postcard::from_bytes(&self.own).expect(OURS);
        let mut spec: Spec = serde_json::from_slice(&self.template).expect(OURS);
        let env = spec.own_env.iter().zip(own.env);
        spec.env.extend(env.filter_map(|(name, value)| Some((name.clone(), value?))));
        let rest = own.rest.map(|value| decode(&value).expect(OURS));
        let mut record = ProgramRecord {
            epoch: own.epoch,
            long_sleep: own.long_sleep,
            past: own.past,
            started_at_ms: own.started_at_ms,
            request: own.request,
            labels: own.labels,
            child_of: own.child_of,
            started_by: own.started_by,
            reserved: own.reserved,
            unused_since_ms: own.unused_since_ms,
            ..rest.unwrap_or_default()
        };
        record.history.latest.checkpoint = own.checkpoint;
        assert!(record.archive.join_pages(&self.pages.undecoded()), "{OURS}");
        Program::found(
            Spec { id, uid: own.uid, predecessor: own.predecessor, name: own.name, ..spec },
            record,
        )
    }
}
