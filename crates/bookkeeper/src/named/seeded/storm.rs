//! One loss after another, each while a client writes and reads, and other nodes come and go.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::world::{Condition, World};
use super::{for_seeds, read, until, until_green, write};
use crate::Error;
use crate::named::ENTRY_BYTES;

const RACKS: &str = "aabbc";
const ROUNDS: usize = 4;
const BUSY_NAMES: usize = 6;
const RESTING_NAMES: usize = 20;

/// What befalls one node, or one rack. Nobody comes to mend it until repair has made up for it.
#[derive(Clone, Copy, Debug)]
enum Loss {
    Gone,
    Wiped,
    CrashesAtEveryStart,
    CrashesOnceRegistered,
    DeadDisk,
    Hung,
    /// Entries vanish, change, or give errors.
    Rot,
}

const LOSSES: [Loss; 7] = [
    Loss::Gone,
    Loss::Wiped,
    Loss::CrashesAtEveryStart,
    Loss::CrashesOnceRegistered,
    Loss::DeadDisk,
    Loss::Hung,
    Loss::Rot,
];

async fn pause(world: &World, most_ms: usize) {
    sleep(Duration::from_millis(world.below(most_ms) as u64)).await;
}

/// Returns whether the node is of no use from now on.
fn inflict(world: &World, loss: Loss, node: usize, faults: &mut JoinSet<()>) -> bool {
    match loss {
        Loss::Gone => world.kill(node),
        Loss::Wiped => {
            world.lock().nodes[node].entries.clear();
            world.start(node);
        }
        Loss::CrashesAtEveryStart | Loss::CrashesOnceRegistered => {
            let world = world.clone();
            faults.spawn(async move {
                loop {
                    world.count_boot(node);
                    pause(&world, 3000).await;
                    if matches!(loss, Loss::CrashesOnceRegistered) {
                        world.start(node);
                        world.kill(node);
                        pause(&world, 3000).await;
                    }
                }
            });
        }
        Loss::DeadDisk => world.lock().nodes[node].condition = Condition::Dead,
        Loss::Hung => world.lock().nodes[node].is_paused = true,
        Loss::Rot => {
            let mut turn = world.below(4);
            world.lock().nodes[node].entries.retain(|_, entry| {
                turn = (turn + 1) % 4;
                match (turn, &*entry) {
                    (1, Some(sound)) => *entry = Some([&sound[..], b"!"].concat().into()),
                    (2, _) => *entry = None,
                    _ => {}
                }
                turn != 3
            });
        }
    }
    !matches!(loss, Loss::Wiped | Loss::Rot)
}

/// Restarts and pauses a node, or restarts its repairer, more often than any grace lasts.
async fn harass(world: World, node: usize) {
    loop {
        pause(&world, 15_000).await;
        match world.below(3) {
            0 => {
                world.count_boot(node);
                pause(&world, 3000).await;
                world.start(node);
            }
            1 => {
                world.lock().nodes[node].is_paused = true;
                pause(&world, 6000).await;
                world.lock().nodes[node].is_paused = false;
            }
            _ => world.restart_repairer(node),
        }
    }
}

/// Overwrites, deletes and reads. Every answer must be one that its own requests can explain.
async fn use_store(world: World) {
    let (ledgers, mut possible) = (world.client(), BTreeMap::new());
    for serial in 0_u32.. {
        pause(&world, 2000).await;
        let name = format!("busy/{}", world.below(BUSY_NAMES));
        let possible: &mut Vec<Option<Bytes>> = possible.entry(name.clone()).or_insert(vec![None]);
        let (outcome, contents) = match world.below(4) {
            0 => (ledgers.delete(&[name]).await, None),
            1 => {
                let contents = Bytes::from(serial.to_string());
                (ledgers.write(&name, contents.clone()).await, Some(contents))
            }
            _ => match read(&ledgers, &name).await {
                Ok(found) if possible.contains(&found) => (Ok(()), found),
                Err(Error::Unavailable(_) | Error::Stranded(_)) => continue,
                wrong => panic!("{name} is {wrong:?}, and not one of {possible:?}"),
            },
        };
        if outcome.is_ok() {
            possible.clear();
        }
        possible.push(contents);
    }
}

fn resting(n: usize) -> (String, Bytes) {
    let size = if n == 0 { ENTRY_BYTES + 1 } else { n };
    (format!("resting/{n}"), vec![u8::try_from(n).unwrap(); size].into())
}

async fn round(world: &World) {
    let (loss, first) = (LOSSES[world.below(LOSSES.len())], world.below(RACKS.len()));
    let (is_rack, racks) = (world.below(2) == 0, RACKS.as_bytes());
    let is_victim = |&it: &usize| it == first || (is_rack && racks[it] == racks[first]);
    let (victims, others): (Vec<_>, Vec<_>) = (0..RACKS.len()).partition(is_victim);
    let bystander = others[world.below(others.len())];
    println!("{loss:?}: {victims:?}, while {bystander} comes and goes");

    let mut faults = JoinSet::new();
    let useless: Vec<_> =
        victims.iter().copied().filter(|&it| inflict(world, loss, it, &mut faults)).collect();
    faults.spawn(harass(world.clone(), bystander));
    until("repair", async || world.lock().at_risk(&useless).is_empty()).await;
    faults.shutdown().await;

    for node in victims {
        if useless.contains(&node) && world.below(2) == 0 {
            world.kill(node);
            world.lock().nodes[node].entries.clear();
        }
    }
    for node in 0..RACKS.len() {
        world.lock().nodes[node].condition = Condition::Sound;
        world.lock().nodes[node].is_paused = false;
        if !world.lock().nodes[node].is_running() {
            world.start(node);
        }
    }
    until_green(world).await;
    assert_eq!(world.lock().at_risk(&[]), [""; 0], "the status is green");
}

#[test]
fn repair_makes_up_for_any_lost_node_or_rack_while_others_restart_and_no_answer_is_wrong() {
    for_seeds(60, async |seed| {
        let world = World::new(RACKS, seed);
        // A count takes up to ten seconds, and so is often overtaken by another change.
        let latency_ms = world.below(2) * world.below(300);
        world.lock().bucket_latency = Duration::from_millis(latency_ms as u64);
        let ledgers = world.client();
        for (name, contents) in (0..RESTING_NAMES).map(resting) {
            write(&ledgers, &name, contents).await;
        }
        until_green(&world).await;

        let rounds = async {
            for _ in 0..ROUNDS {
                round(&world).await;
            }
        };
        tokio::select! {
            biased;
            () = rounds => {}
            () = use_store(world.clone()) => {}
        }
        for (name, contents) in (0..RESTING_NAMES).map(resting) {
            until("a read", async || read(&ledgers, &name).await == Ok(Some(contents.clone())))
                .await;
        }
    });
}
