//! Tells good copies of the store's objects from bad ones, and reports those to the controller.

use bytes::Bytes;
use driftwood_checkpoint::{Cache, Error};
use driftwood_image::{Corrupt, Joints};
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::Report;
use driftwood_protocol::{KeyId, Layer, ProgramId};
use driftwood_runtime::module_hash;

use crate::history::segment::is_whole;
use crate::mail::Outbox;
use crate::scheduler::{Scheduler, Work};

/// This executor's part in auditing the store.
#[derive(Clone)]
pub struct Auditor {
    pub cache: Cache,
    pub scheduler: Scheduler,
    pub outbox: Outbox,
}

impl Auditor {
    /// Copies an object to this disk, unless it is there. The new copy is a good one.
    pub async fn warm(&self, object: &Object) -> Result<(), Error> {
        let wanted = object.clone();
        let warmed = self.cache.warm(&object.key(), move |bytes| is_sound(&wanted, bytes)).await;
        warmed.inspect_err(|error| self.report_if_damaged(object, error))
    }

    /// Succeeds only once every byte of the store's copy has been checked.
    pub async fn check_stored(&self, object: &Object) -> Result<(), Error> {
        let stored = self.read_stored(object).await;
        stored.map(drop).inspect_err(|error| self.report_if_damaged(object, error))
    }

    /// The same, but nobody is told. Returns the key that it is encrypted with, and a layer's joints.
    pub async fn read_stored(&self, object: &Object) -> Result<(KeyId, Option<Joints>), Error> {
        let bytes = object.bytes().unwrap_or(0);
        let _room = match object {
            Object::Layer(program, _) => self.scheduler.room_for(*program, bytes).await,
            Object::Module(_) | Object::Segment(..) => None,
        };
        let _turn = self.scheduler.turn_for(bytes).await;
        let (contents, key) = self.download(object).await?;
        let joints = || driftwood_image::Layer::reopen(contents).ok().map(|it| Joints::of(&it));
        Ok((key, self.scheduler.run(Work::Bulk, joints).await))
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
        Object::Segment(_, segment) => is_whole(&bytes, segment.index_bytes),
    }
}
