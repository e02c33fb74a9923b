//! Answers the controller's checks: reads the store's copies, and replaces those that are bad or under an old key.
//!
//! A checkpoint is replaced by one base under a new name, and a module in place, since its name is its
//! hash. Nothing is decided or remembered here: a new layer counts only once the controller has adopted it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_checkpoint::{Error, Trust};
use driftwood_image::{Corrupt, Joints};
use driftwood_protocol::audit::{Check, Condition, Findings, Object, OwnCopy, Subject};
use driftwood_protocol::{Layer, ModuleHash, ProgramId};
use tokio::sync::Semaphore;

use crate::audit::Auditor;
use crate::layers::LayerError;
use crate::restore::Restorer;
use crate::scheduler::LARGE_BYTES;

/// How often one check writes a module that the store does not keep.
const WRITES_MAX: usize = 3;
/// After so many reads have failed, it is the store or the way to it, and another executor may do better.
const FAILED_READS_MAX: usize = 2;
/// A base that would fill memory so far is left to another executor, or for later.
const FULL_PERCENT: u64 = 95;

/// Clones share everything.
#[derive(Clone)]
pub struct Repairer {
    restorer: Arc<Restorer>,
    /// A new base is in memory until it has been read back.
    large_rewrites: Arc<Semaphore>,
}

/// What a read of the store's copy has shown.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reading {
    Sound,
    UnderOldKey,
    Damaged,
    /// The store expects never to read it again. It may be replaced, but is not known to be gone.
    GivenUp,
    Failed,
}

impl From<Reading> for Condition {
    fn from(reading: Reading) -> Self {
        match reading {
            Reading::Sound | Reading::UnderOldKey => Self::Sound,
            Reading::Damaged => Self::Damaged,
            Reading::GivenUp | Reading::Failed => Self::Unknown,
        }
    }
}

impl Repairer {
    pub fn new(restorer: Arc<Restorer>) -> Self {
        Self { restorer, large_rewrites: Arc::new(Semaphore::new(1)) }
    }

    /// `random` tells its layers from those of another executor that is asked the same.
    pub async fn check(&self, check: Check, random: u64) -> Findings {
        let Check { ticket, subject, objects, checkpoints, reads_own_copy, journal } = check;
        let (conditions, rewritten, lacks_records, drafts) = Default::default();
        let own_copy = OwnCopy::Unknown;
        let mut findings =
            Findings { ticket, subject, conditions, rewritten, own_copy, lacks_records, drafts };
        let program = match &findings.subject {
            Subject::Program(program) => *program,
            Subject::Module(hash) => {
                let condition = self.check_module(hash).await.unwrap_or(Condition::Unknown);
                findings.conditions.push((Object::Module(hash.clone()), condition));
                return findings;
            }
        };
        let mut readings = self.read_all(objects, &checkpoints).await;
        let mut may_have_copy = false;
        for layers in &checkpoints {
            let is_its =
                |object: &Object| layers.iter().any(|it| *object == Object::Layer(program, *it));
            let its = Vec::from_iter(readings.iter().filter(|it| is_its(&it.0)).map(|it| it.1));
            match self.rewrite(program, layers, &its, random).await {
                Ok(base) => findings.rewritten.extend(base.map(|base| (layers.clone(), base))),
                Err(error) => {
                    tracing::warn!(%program, %error, "cannot write a checkpoint again");
                    may_have_copy |= !error.is_damage();
                }
            }
        }
        if readings.iter().any(|it| it.1 == Reading::Damaged) {
            let is_sound = |it: &&Layer| {
                let mut its = readings.iter().filter(|(of, _)| *of == Object::Layer(program, **it));
                its.any(|it| Condition::from(it.1) == Condition::Sound)
            };
            let sound = checkpoints.first().into_iter().flatten().take_while(is_sound);
            findings.drafts =
                self.restorer.holders.drafts(program, &Vec::from_iter(sound.copied()));
        }
        // To find damage and leave it says that this disk can be done without.
        for (object, reading) in
            readings.iter_mut().filter(|it| may_have_copy && it.1 == Reading::Damaged)
        {
            self.auditor().report(object.clone());
            *reading = Reading::Failed;
        }
        if reads_own_copy {
            let latest = checkpoints.first().and_then(|layers| layers.last()).map(Layer::moment);
            // A later base cannot repair the checkpoint, so it counts only beside the store's copy.
            let later_will_do = !readings.is_empty() || latest.is_none();
            let will_do = |top| Some(top) == latest || later_will_do && Some(top) > latest;
            findings.own_copy = self.restorer.holders.own_copy(program, will_do).await;
        }
        if let Some((program, lineage)) = journal {
            findings.lacks_records = !self.restorer.can_read_records(program, &lineage).await;
        }
        findings.conditions.extend(readings.into_iter().map(|it| match it {
            (segment @ Object::Segment(..), Reading::UnderOldKey) => {
                (segment, Condition::UnderOldKey)
            }
            (object, reading) => (object, reading.into()),
        }));
        findings
    }

    fn auditor(&self) -> &Auditor {
        &self.restorer.layers.auditor
    }

    /// One at a time, which bounds the memory that it takes.
    async fn read_all(
        &self,
        objects: Vec<Object>,
        checkpoints: &[Vec<Layer>],
    ) -> Vec<(Object, Reading)> {
        let (mut readings, mut joints, mut failures) = (Vec::new(), BTreeMap::new(), 0);
        for object in objects {
            let (reading, its_joints) = match failures < FAILED_READS_MAX {
                true => self.read(&object).await,
                false => (Reading::Failed, None),
            };
            if let (Object::Layer(_, layer), Some(its_joints)) = (&object, its_joints) {
                joints.insert(*layer, its_joints);
            }
            failures += usize::from(reading == Reading::Failed);
            readings.push((object, reading));
        }
        let misfits = Vec::from_iter(checkpoints.iter().filter_map(|it| misfit(it, &joints)));
        for (object, reading) in &mut readings {
            if matches!(object, Object::Layer(_, layer) if misfits.contains(layer)) {
                *reading = Reading::Damaged;
            }
        }
        readings
    }

    async fn read(&self, object: &Object) -> (Reading, Option<Joints>) {
        let store = self.auditor().cache.store();
        let read = self.auditor().read_stored(object).await;
        let reading = match &read {
            Ok((key, _)) if store.keys().is_old(*key) => Reading::UnderOldKey,
            Ok(_) => Reading::Sound,
            Err(Error::Unavailable(_)) if store.is_given_up(&object.key()).await => {
                self.auditor().report(object.clone());
                Reading::GivenUp
            }
            Err(Error::Unavailable(_) | Error::Unsupported(..)) => Reading::Failed,
            Err(_) => Reading::Damaged,
        };
        (reading, read.ok().and_then(|(_, joints)| joints))
    }

    /// Stores a checkpoint as one base, if `readings` call for that. It is made of this executor's parts and
    /// of the store's good layers, and the merge proves it by the checksums that its pages were captured with.
    async fn rewrite(
        &self,
        program: ProgramId,
        layers: &[Layer],
        readings: &[Reading],
        random: u64,
    ) -> Result<Option<Layer>, LayerError> {
        let (holders, Some(&top)) = (&self.restorer.holders, layers.last()) else {
            return Ok(None);
        };
        let is_needed = readings.iter().any(|it| !matches!(it, Reading::Sound | Reading::Failed));
        let would_wait = readings.iter().any(|it| matches!(it, Reading::GivenUp | Reading::Failed))
            && !holders.has(program, top.moment());
        if !is_needed || would_wait {
            return Ok(None);
        }
        let bytes = layers.iter().map(|it| it.bytes).sum();
        let turn =
            if bytes > LARGE_BYTES { Some(self.large_rewrites.acquire().await) } else { None };
        if turn.is_some() && self.restorer.scheduler.memory().percent_with(bytes) >= FULL_PERCENT {
            return Err(Error::Unavailable("this executor lacks the memory".into()).into());
        }
        let base = holders.span(program, None, top.moment(), layers).await?;
        let layer = Layer { tag: top.tag.rewritten(random), bytes: base.size() as u64, ..top };
        self.restorer.layers.put(program, layer, &base.read_all().map_err(Corrupt::from)?).await;
        // Good old layers may be the only other copy by the time that they go, so that takes a second reading.
        // One that could not be read may be good too.
        if !readings.iter().any(|it| matches!(it, Reading::Damaged | Reading::GivenUp)) {
            self.auditor().read_stored(&Object::Layer(program, layer)).await?;
        }
        tracing::info!(key = layer.key(program), "wrote a checkpoint again");
        Ok(Some(layer))
    }

    /// It also mends this disk's copy.
    async fn check_module(&self, hash: &ModuleHash) -> Result<Condition, Error> {
        let (cache, key, object) =
            (&self.auditor().cache, hash.key(), Object::Module(hash.clone()));
        let ours = match cache.verify(&key).await {
            Some(bytes) => self.auditor().sound(&object, bytes).await.ok(),
            None => None,
        };
        let (reading, _) = self.read(&object).await;
        // Only the module is listed. So its code is read after it, in case both have just been lost, and is
        // written before it, so that the module stays damaged until both are back.
        self.restorer.modules.audit_code(hash).await?;
        match (ours, reading) {
            // The store's copy is overwritten only while there is another.
            (Some(ours), Reading::UnderOldKey) => {
                self.replace(&object, ours, Condition::Sound).await
            }
            (Some(ours), Reading::Damaged | Reading::GivenUp) => {
                self.replace(&object, ours, Condition::Restored).await
            }
            (None, Reading::Sound) if !self.restorer.modules.is_wanted(hash) => {
                Ok(Condition::Sound)
            }
            (None, reading @ (Reading::Sound | Reading::UnderOldKey)) if cache.keeps_copies() => {
                let stored = self.auditor().sound(&object, cache.store().get(&key).await?).await?;
                cache.insert(&key, stored.clone(), Trust::Verified).await;
                match reading == Reading::UnderOldKey && cache.contains(&key) {
                    true => self.replace(&object, stored, Condition::Sound).await,
                    false => Ok(Condition::Sound),
                }
            }
            (_, reading) => Ok(reading.into()),
        }
    }

    /// Returns `success` once the module has been read back.
    async fn replace(
        &self,
        module: &Object,
        good: Bytes,
        success: Condition,
    ) -> Result<Condition, Error> {
        for _ in 0..WRITES_MAX {
            let put = self.auditor().cache.store().put(&module.key(), good.clone()).await;
            if matches!(put, Err(Error::Occupied(_))) {
                self.auditor().report(module.clone());
            }
            put?;
            match self.read(module).await.0 {
                Reading::Damaged => {}
                Reading::Sound | Reading::UnderOldKey => return Ok(success),
                Reading::GivenUp | Reading::Failed => return Ok(Condition::Unknown),
            }
        }
        Ok(Condition::Damaged)
    }
}

/// The first of a checkpoint's layers that does not build on the one before, as far as both have been read.
fn misfit(layers: &[Layer], joints: &BTreeMap<Layer, Joints>) -> Option<Layer> {
    let nothing = Joints::default();
    let below = std::iter::once(Some(&nothing)).chain(layers.iter().map(|it| joints.get(it)));
    let mut pairs = layers.iter().zip(below);
    pairs.find_map(|(layer, below)| (!joints.get(layer)?.follow(below?)).then_some(*layer))
}
