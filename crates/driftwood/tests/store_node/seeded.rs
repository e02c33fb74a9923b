//! The index's transactions, on real metadata nodes that die in the middle of them.
//!
//! The seed decides the requests and the faults, though not how they interleave.
//! `DRIFTWOOD_STORE_SEED` chooses another.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{env, thread};

use anyhow::{Result, ensure};
use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_lab::{Role, wait};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{NODES, Rig};

const CLIENTS: u64 = 4;
const KEYS_PER_CLIENT: usize = 5;
const FAULTS: usize = 4;
const REQUESTS_PER_FAULT: usize = 100;

/// What a key may hold: the last value that was confirmed, and any whose request failed. One that
/// failed may still take effect later.
#[derive(Default)]
struct Possible {
    confirmed: Option<Bytes>,
    unconfirmed: Vec<Option<Bytes>>,
}

type Model = BTreeMap<String, Possible>;

/// Returns whether the store answered.
fn check(rig: &Rig, key: &str, possible: &Possible) -> Result<bool> {
    let found = match rig.runtime.block_on(rig.store.get(key)) {
        Err(Error::Unavailable(_)) => return Ok(false),
        Err(Error::NotFound(_)) => None,
        found => Some(found?),
    };
    let is_possible = found == possible.confirmed || possible.unconfirmed.contains(&found);
    ensure!(is_possible, "{key} holds {found:?}, and not {:?}", possible.confirmed);
    Ok(true)
}

fn use_store(rig: &Rig, seed: u64, requests: &AtomicUsize, is_over: &AtomicBool) -> Result<Model> {
    let (mut random, mut model) = (StdRng::seed_from_u64(seed), Model::new());
    // With so many before them, every other client's names are packed.
    for n in (0..40).filter(|_| seed % 2 == 1) {
        let key = format!("test/{seed}/earlier-{n}");
        let put = || rig.runtime.block_on(rig.store.put(&key, "earlier".into()));
        wait::until("a write", || Ok(put().is_ok()))?;
    }
    while !is_over.load(Ordering::Relaxed) {
        let key = format!("test/{seed}/{}", random.random_range(0..KEYS_PER_CLIENT));
        let possible = model.entry(key.clone()).or_default();
        let contents = Bytes::from(requests.fetch_add(1, Ordering::Relaxed).to_string());
        let (outcome, value) = match random.random_range(0..4) {
            0 => (rig.runtime.block_on(rig.store.delete(&key)), None),
            1 => (rig.runtime.block_on(rig.store.put(&key, contents.clone())), Some(contents)),
            _ => {
                check(rig, &key, possible)?;
                continue;
            }
        };
        match outcome {
            Ok(()) => possible.confirmed = value,
            Err(_) => possible.unconfirmed.push(value),
        }
    }
    Ok(model)
}

fn inflict_faults(rig: &Rig, seed: u64, requests: &AtomicUsize) -> Result<()> {
    let (mut random, metadata) = (StdRng::seed_from_u64(seed), rig.cluster.names(Role::Metadata)?);
    let await_requests = || {
        let enough = requests.load(Ordering::Relaxed) + REQUESTS_PER_FAULT;
        wait::until("more requests", || Ok(requests.load(Ordering::Relaxed) >= enough))
    };
    for _ in 0..FAULTS {
        await_requests()?;
        let store = NODES[random.random_range(0..NODES.len())];
        let victims = [store, &metadata[random.random_range(0..metadata.len())]];
        rig.cluster.kill_all(&victims)?;
        if random.random() {
            rig.cluster.wipe(store)?;
        }
        await_requests()?;
        wait::for_all(&victims, victims.len(), |node| rig.cluster.restart(node))?;
        rig.await_green()?;
    }
    Ok(())
}

#[test]
fn every_answer_is_right_and_every_object_keeps_two_copies_as_metadata_and_store_nodes_die()
-> Result<()> {
    let seed = env::var("DRIFTWOOD_STORE_SEED").map_or(Ok(1), |seed| seed.parse())?;
    let (rig, requests, is_over) = (&Rig::new()?, &AtomicUsize::new(0), &AtomicBool::new(false));
    let (faults, models) = thread::scope(|scope| {
        let client = |n| scope.spawn(move || use_store(rig, seed * CLIENTS + n, requests, is_over));
        let clients: Vec<_> = (0..CLIENTS).map(client).collect();
        let faults = inflict_faults(rig, seed, requests);
        is_over.store(true, Ordering::Relaxed);
        (
            faults,
            clients.into_iter().map(|it| it.join().expect("no panic")).collect::<Result<Vec<_>>>(),
        )
    });
    let models = models?;
    faults?;

    rig.await_green()?;
    for key in wait::for_value("a listing", wait::TIMEOUT, || Ok(rig.list().ok()))? {
        let copies =
            NODES.iter().filter(|node| rig.file_of(node, &key).is_ok_and(|it| it.exists()));
        ensure!(copies.count() >= 2, "the status is green, and {key} lacks a copy");
    }
    rig.cluster.kill(NODES[0])?;
    let mut keys = models.iter().flatten();
    keys.try_for_each(|(key, possible)| wait::until("a read", || check(rig, key, possible)))
}
