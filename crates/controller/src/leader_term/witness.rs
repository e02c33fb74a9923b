//! Whether the checkpoint store is the one that last had everything, or only stands at its URL.
//!
//! A disk that is not mounted looks like a store that has lost all its objects. Either is refilled,
//! but what it lacks may be elsewhere. So a store that is found whole is given an empty object, its
//! witness, whose number is in the metadata. Whenever the witness is missing, the number is raised, so
//! that the earlier store is doubted too if it returns: it lacks what was written while it was away.

use driftwood_checkpoint::Error;
use driftwood_image::{Corrupt, Layer};
use driftwood_metadata::{Expect, Op};
use driftwood_protocol::audit::Object;
use tokio::task::spawn_blocking;

use super::tasks::Failure;
use crate::Stores;
use crate::cluster::Confirmation;

const KEY: &str = "store/witness";

/// Whether the store has its witness. One that has just been found to be `whole` is given it.
pub async fn check(stores: &Stores, is_whole: bool) -> Result<bool, Failure> {
    let Stores { metadata, store, .. } = stores;
    if !store.can_be_swapped() {
        return Ok(true);
    }
    let (number, expect) = match metadata.get(KEY).await? {
        Some(found) => (str::from_utf8(&found.value)?.parse()?, Expect::Version(found.version)),
        None => (0_u64, Expect::Absent),
    };
    if store.has_witness(number).await? {
        return Ok(true);
    }
    let next = number.wrapping_add(1);
    metadata
        .commit(vec![Op::Put { key: KEY.into(), value: next.to_string().into(), expect }])
        .await?;
    if is_whole {
        store.put_witness(next).await?;
    }
    Ok(is_whole)
}

/// Whether the store that has the witness lacks a good copy of every one of `layers`.
pub async fn confirm_loss(mut stores: Stores, layers: &[Object]) -> Result<Confirmation, Failure> {
    if !stores.store.can_be_swapped() {
        return Ok(Confirmation::Lost);
    }
    stores.store = stores.store.pin().await?;
    look_for(stores, layers).await
}

async fn look_for(stores: Stores, layers: &[Object]) -> Result<Confirmation, Failure> {
    if !check(&stores, false).await? {
        return Ok(Confirmation::NoWitness);
    }
    for key in layers.iter().map(Object::key) {
        let bytes = match stores.store.get(&key).await {
            Err(Error::NotFound(_) | Error::Corrupt(_)) => continue,
            read => read?,
        };
        if let Ok(_) | Err(Corrupt::Unsupported(_)) = spawn_blocking(|| Layer::open(bytes)).await? {
            tracing::warn!(
                key,
                "the store has a layer that executors miss: is it mounted on each?"
            );
            return Ok(Confirmation::Stored);
        }
    }
    // A bucket cannot be pinned.
    Ok(if check(&stores, false).await? { Confirmation::Lost } else { Confirmation::NoWitness })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::pin::pin;
    use std::sync::{Arc, mpsc};
    use std::task::Poll;

    use driftwood_checkpoint::Store;
    use driftwood_encryption::Keys;
    use driftwood_image::{Mode, Tracker};
    use driftwood_journal::Journal;
    use driftwood_protocol::{Epoch, ProgramId};
    use tempfile::TempDir;

    use super::*;
    use crate::leader_term::tasks::find_missing;

    /// A store for each of `dirs`, with the same metadata.
    fn open<const N: usize>(dirs: &[TempDir; N]) -> [Stores; N] {
        let (metadata, keys) = (Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests());
        let ledgers = Arc::new(driftwood_journal::Memory::new());
        let journal = Journal::new(ledgers, metadata.clone(), keys.clone());
        dirs.each_ref().map(|dir| {
            let store =
                Store::open(&format!("file://{}", dir.path().display()), None, keys.clone());
            let (metadata, journal, keys) = (metadata.clone(), journal.clone(), keys.clone());
            Stores { metadata, journal, store: store.unwrap(), keys }
        })
    }

    /// Stands for unmounting the first, or for mounting it again.
    fn swap([one, other]: &[TempDir; 2]) {
        let aside = one.path().with_extension("aside");
        for (from, to) in
            [(one.path(), &*aside), (other.path(), one.path()), (&aside, other.path())]
        {
            fs::rename(from, to).unwrap();
        }
    }

    fn layer(serial: u64) -> Object {
        Object::Layer(ProgramId(1), driftwood_protocol::Layer { epoch: Epoch(1), serial, bytes: 0 })
    }

    async fn put_sound(store: &Store, layer: &Object) {
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let bytes = tracker.capture(&[], vec![0]).finish().read_all().unwrap();
        store.put(&layer.key(), bytes).await.unwrap();
    }

    #[tokio::test]
    async fn a_loss_is_confirmed_only_if_the_store_with_the_witness_has_no_good_copy() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [stores, _] = open(&dirs);
        let confirm = async |serials: &[u64]| {
            let layers = Vec::from_iter(serials.iter().copied().map(layer));
            confirm_loss(stores.clone(), &layers).await.unwrap()
        };
        put_sound(&stores.store, &layer(1)).await;
        stores.store.put(&layer(2).key(), "well encrypted, but no layer".into()).await.unwrap();
        fs::write(dirs[0].path().join(layer(3).key()), [7; 100]).unwrap();
        assert!(check(&stores, true).await.unwrap());

        assert_eq!(confirm(&[2, 3, 4]).await, Confirmation::Lost);
        assert_eq!(confirm(&[4, 1]).await, Confirmation::Stored);
        swap(&dirs);
        assert_eq!(confirm(&[1]).await, Confirmation::NoWitness);
    }

    /// The steps of `confirm` at which to swap a sound store out and back, so that it finds a loss.
    /// With one blocking thread, each call to the file system waits behind whatever is put before it.
    fn misleading_swaps(
        confirm: impl AsyncFn(Stores, &[Object]) -> Result<Confirmation, Failure>,
    ) -> Vec<[u32; 2]> {
        let mut misleading = Vec::new();
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(1).enable_time().build().unwrap().block_on(async {
            for swaps in (0..6).flat_map(|first| (1..6).map(move |gap| [first, first + gap])) {
                let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
                let ([stores, _], layers) = (open(&dirs), [layer(1)]);
                put_sound(&stores.store, &layers[0]).await;
                assert!(check(&stores, true).await.unwrap());

                let mut confirming = pin!(confirm(stores, &layers));
                for step in 0.. {
                    if swaps.contains(&step) {
                        swap(&dirs);
                    }
                    let (open_gate, gate) = mpsc::channel::<()>();
                    spawn_blocking(move || gate.recv());
                    if let Poll::Ready(found) = futures::poll!(&mut confirming) {
                        misleading.extend((found.unwrap() == Confirmation::Lost).then_some(swaps));
                        break;
                    }
                    drop(open_gate);
                    spawn_blocking(|| {}).await.unwrap();
                }
            }
        });
        misleading
    }

    #[test]
    fn no_loss_is_confirmed_whenever_the_store_is_unmounted_and_mounted_again() {
        assert_eq!(misleading_swaps(confirm_loss), [[0; 2]; 0]);
    }

    /// A directory that is not pinned stands for the bucket.
    #[test]
    fn expected_failure_no_loss_is_confirmed_whenever_a_bucket_is_swapped_out_and_back() {
        let verdict = match misleading_swaps(look_for).is_empty() {
            true => "it may have been fixed",
            false => "a layer that it has was called lost",
        };
        // Unlike `eprintln!`, this is shown for a test that passes.
        let line = format!("EXPECTED FAILURE, a bucket is swapped out and back: {verdict}\n");
        _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
    }

    #[tokio::test]
    async fn the_witness_goes_to_the_store_that_was_found_whole_and_not_to_its_mount_point() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [stores, _] = open(&dirs);
        put_sound(&stores.store, &layer(1)).await;
        let (store, missing) = find_missing(stores.store.clone(), vec![layer(1)]).await.unwrap();
        assert_eq!(missing, []);

        swap(&dirs);
        assert!(check(&Stores { store, ..stores.clone() }, true).await.unwrap());
        assert_eq!(fs::read_dir(&dirs[0]).unwrap().count(), 0);
        swap(&dirs);
        assert!(check(&stores, false).await.unwrap());
    }

    #[tokio::test]
    async fn a_store_whose_directory_is_gone_lacks_everything() {
        let dirs = [tempfile::tempdir().unwrap()];
        let [stores] = open(&dirs);
        drop(dirs);
        assert_eq!(find_missing(stores.store, vec![layer(1)]).await.unwrap().1, [layer(1)]);
    }

    #[tokio::test]
    async fn a_store_that_has_been_swapped_or_swapped_back_is_doubted_until_it_is_whole() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [real, empty] = open(&dirs);
        for (stores, is_whole, is_trusted) in [
            (&real, true, true),
            (&real, false, true),
            (&empty, false, false),
            (&real, false, false),
            (&empty, true, true),
            (&empty, false, true),
            (&real, false, false),
        ] {
            assert_eq!(check(stores, is_whole).await.unwrap(), is_trusted);
        }
    }
}
