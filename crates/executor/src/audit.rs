//! Checks the store's copy of an object against this disk's, and replaces whichever is bad. A
//! good one that is under an old key is stored again, which is how sleepers get off that key.
//!
//! Nothing is decided or remembered here. The controller says what to check, and when.

use bytes::Bytes;
use driftwood_checkpoint::{Cache, Error, Trust};
use driftwood_image::Corrupt;
use driftwood_protocol::audit::{Condition, Object};
use driftwood_protocol::control::Report;
use driftwood_protocol::{KeyId, Layer, ProgramId};
use driftwood_runtime::module_hash;

use crate::mail::Outbox;
use crate::modules::Modules;
use crate::scheduler::{Scheduler, Work};

/// How often one audit writes an object that the store does not keep.
const WRITES_MAX: usize = 3;

/// This executor's part in auditing the store.
#[derive(Clone)]
pub struct Auditor {
    pub cache: Cache,
    pub scheduler: Scheduler,
    pub outbox: Outbox,
}

impl Auditor {
    /// Audits objects one at a time, which bounds the memory that it takes. If it `keeps` them, each
    /// that is called sound is on this disk too, as far as there is room.
    pub async fn audit_all(
        &self,
        mut objects: Vec<Object>,
        keeps: bool,
        modules: &Modules,
    ) -> Vec<(Object, Condition)> {
        // Those that it can repair go first, since one that it cannot may fail every time.
        objects.sort_by_cached_key(|object| !self.cache.contains(&object.key()));
        let (mut findings, mut has_failed) = (Vec::new(), false);
        for object in objects {
            // Each further try would keep the controller from asking an executor that is better placed.
            let condition =
                if has_failed { None } else { self.audit(&object, keeps, modules).await.ok() };
            has_failed = condition.is_none();
            findings.push((object, condition.unwrap_or(Condition::Unknown)));
        }
        findings
    }

    /// Whether the disk works, and could take these layers without crowding out any that are needed.
    pub async fn has_room_to_spare(&self, objects: &[Object]) -> bool {
        let sizes = objects.iter().map(|object| match object {
            Object::Layer(_, layer) if !self.cache.contains(&object.key()) => layer.bytes,
            _ => 0,
        });
        !self.cache.hangs() && self.cache.has_room_to_spare(sizes.sum()).await
    }

    async fn audit(
        &self,
        object: &Object,
        keeps: bool,
        modules: &Modules,
    ) -> Result<Condition, Error> {
        // The code goes first, so that a module stays damaged until both are back.
        if let Object::Module(hash) = object {
            modules.audit_code(hash).await?;
        }
        let (key, store) = (object.key(), self.cache.store());
        let bytes = if let Object::Layer(_, layer) = object { layer.bytes } else { 0 };
        let _turn = self.scheduler.turn_for(bytes).await;
        let was_cached = self.cache.contains(&key);
        // It is read again if it is needed, so that the two copies are not in memory together.
        let is_cached = self.cache.verify(&key).await.is_some();
        match (is_cached, self.download(object).await) {
            (_, Err(unread @ Error::Unsupported(..))) => Err(unread),
            // What the store has given up on may be replaced, but is not known to be gone.
            (_, Err(unread @ Error::Unavailable(_)))
                if !is_cached || !store.is_given_up(&key).await =>
            {
                Err(unread)
            }
            // The store's copy is overwritten only while there is another.
            (true, Ok((stored, key_id))) if store.keys().is_old(key_id) => {
                self.replace(object, stored, Condition::Sound).await
            }
            (false, Ok((stored, _))) if was_cached || keeps => {
                self.cache.insert(&key, stored, Trust::Verified).await;
                Ok(Condition::Sound)
            }
            (_, Ok(_)) => Ok(Condition::Sound),
            (true, Err(_)) if let Some(local) = self.cache.verify(&key).await => {
                match self.sound(object, local).await {
                    Ok(local) => self.replace(object, local, Condition::Restored).await,
                    Err(_) => Ok(Condition::Damaged),
                }
            }
            // This disk's copy could not be read, and may be the last good one.
            (_, Err(_)) if self.cache.contains(&key) => {
                self.report(object.clone());
                Ok(Condition::Unknown)
            }
            (_, Err(_)) => Ok(Condition::Damaged),
        }
    }

    /// Writes the store's copy, and returns `success` once that has been read back: the controller may
    /// then have every other copy deleted. So it may after `Damaged`, which says that we have none.
    async fn replace(
        &self,
        object: &Object,
        good: Bytes,
        success: Condition,
    ) -> Result<Condition, Error> {
        for _ in 0..WRITES_MAX {
            self.cache.store().put(&object.key(), good.clone()).await?;
            match self.download(object).await {
                Err(Error::NotFound(_) | Error::Corrupt(_)) => {}
                read => return read.map(|_| success),
            }
        }
        self.report(object.clone());
        Ok(Condition::Unknown)
    }

    /// Copies an object to this disk, unless it is there. The new copy is a good one.
    pub async fn warm(&self, object: &Object) -> Result<(), Error> {
        let wanted = object.clone();
        let warmed = self.cache.warm(&object.key(), move |bytes| is_sound(&wanted, bytes)).await;
        warmed.inspect_err(|error| self.report_if_damaged(object, error))
    }

    /// Succeeds only once every byte of a copy has been checked: this disk's, or else the store's.
    pub async fn secure(&self, object: &Object) -> Result<(), Error> {
        if !self.cache.keeps_copies() {
            let stored = self.download(object).await;
            return stored.map(drop).inspect_err(|error| self.report_if_damaged(object, error));
        }
        match self.cache.verify(&object.key()).await {
            Some(_) => Ok(()),
            None => self.warm(object).await,
        }
    }

    /// Succeeds only once every byte of the store's copy has been checked.
    pub async fn check_stored(&self, object: &Object) -> Result<(), Error> {
        let bytes = if let Object::Layer(_, layer) = object { layer.bytes } else { 0 };
        let _turn = self.scheduler.turn_for(bytes).await;
        let stored = self.download(object).await;
        stored.map(drop).inspect_err(|error| self.report_if_damaged(object, error))
    }

    /// Whether this disk or the store has one. Nobody is told if not.
    pub async fn has_good_copy(&self, program: ProgramId, layer: Layer) -> bool {
        let (object, _turn) =
            (Object::Layer(program, layer), self.scheduler.turn_for(layer.bytes).await);
        self.cache.verify(&object.key()).await.is_some() || self.download(&object).await.is_ok()
    }

    /// Tells the controller that the store's copy is missing or corrupt.
    pub fn report(&self, object: Object) {
        tracing::warn!(key = object.key(), "the store's copy is missing or corrupt");
        self.outbox.report(Report::Damaged(object));
    }

    /// Does the same if that is what `error` means.
    pub fn report_if_damaged(&self, object: &Object, error: &Error) {
        if matches!(error, Error::NotFound(_) | Error::Corrupt(_)) {
            self.report(object.clone());
        }
    }

    async fn download(&self, object: &Object) -> Result<(Bytes, KeyId), Error> {
        let (bytes, key_id) = self.cache.store().get_with_key_id(&object.key()).await?;
        Ok((self.sound(object, bytes).await?, key_id))
    }

    /// Passes `bytes` on if they are a good copy of `object`.
    pub async fn sound(&self, object: &Object, bytes: Bytes) -> Result<Bytes, Error> {
        let object = object.clone();
        let check = move || match is_sound(&object, bytes.clone()) {
            true => Ok(bytes),
            false => Err(Error::Corrupt(object.key())),
        };
        self.scheduler.run(Work::Bulk, check).await
    }
}

fn is_sound(object: &Object, bytes: Bytes) -> bool {
    match object {
        // One that only a newer build can read must be left as it is.
        Object::Layer(..) => {
            matches!(driftwood_image::Layer::open(bytes), Ok(_) | Err(Corrupt::Unsupported(_)))
        }
        Object::Module(hash) => module_hash(&bytes) == *hash,
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;
    use std::time::Duration;

    use driftwood_checkpoint::Store;
    use driftwood_encryption::Keys;
    use driftwood_image::{Mode, Tracker};
    use driftwood_protocol::{Epoch, Tag};
    use driftwood_runtime::Engine;
    use driftwood_worker::InProcess;

    use super::*;
    use crate::layers::tests::executor;
    use crate::linux::Linux;
    use crate::modules::Templates;

    /// A link to itself fails every read, as a bad sector does, and can be replaced.
    #[tokio::test]
    async fn a_layer_that_the_store_can_never_read_is_written_again() {
        let [disk, root] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let url = format!("file://{}", root.path().display());
        let layers = executor(&disk, Store::open(&url, None, Keys::for_tests()).unwrap());
        let engine = Engine::new();
        let (world, delay) = (Arc::new(Linux::new(None).unwrap()), Arc::new(Duration::default));
        let workers = Arc::new(InProcess { engine: engine.clone(), world, delay });
        let templates = Templates::new(engine.clone(), Arc::new(engine), workers, None);
        let modules = Modules::new(templates.into(), layers.auditor.clone(), Arc::default());

        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let good = tracker.capture(&[], vec![0]).finish().read_all().unwrap();
        let layer = Layer { epoch: Epoch(1), serial: 1, tag: Tag::NONE, bytes: good.len() as u64 };
        let (object, store) = (Object::Layer(ProgramId(1), layer), layers.cache.store());
        store.put(&object.key(), good.clone()).await.unwrap();
        layers.cache.insert(&object.key(), good.clone(), Trust::Verified).await;
        let path = root.path().join(object.key());
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();

        let findings = layers.auditor.audit_all(vec![object.clone()], true, &modules).await;
        assert_eq!(findings, [(object.clone(), Condition::Restored)]);
        assert_eq!(store.get(&object.key()).await, Ok(good));
    }
}
