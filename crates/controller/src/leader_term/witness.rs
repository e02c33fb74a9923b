//! Whether the checkpoint store is the one that last had everything, or only stands at its URL.
//!
//! A disk that is not mounted looks like a store that has lost all its objects. Either is refilled,
//! but what it lacks may be elsewhere. So a store that is found whole is given an empty object, its
//! witness, whose number is in the metadata. Whenever the witness is missing, the number is raised, so
//! that the earlier store is doubted too if it returns: it lacks what was written while it was away.

use driftwood_metadata::{Expect, Op};

use super::tasks::Failure;
use crate::Stores;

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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_checkpoint::Store;
    use driftwood_encryption::Keys;
    use driftwood_journal::Journal;

    use super::*;

    #[tokio::test]
    async fn a_store_that_has_been_swapped_or_swapped_back_is_doubted_until_it_is_whole() {
        let (metadata, keys) = (Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests());
        let ledgers = Arc::new(driftwood_journal::Memory::new());
        let journal = Journal::new(ledgers, metadata.clone(), keys.clone());
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [real, empty] = dirs.each_ref().map(|dir| {
            let store =
                Store::open(&format!("file://{}", dir.path().display()), None, keys.clone());
            let (metadata, journal, keys) = (metadata.clone(), journal.clone(), keys.clone());
            Stores { metadata, journal, store: store.unwrap(), keys }
        });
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
