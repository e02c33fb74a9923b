//! Losses that a storm is too mild for, since they leave an object with one copy or none.

use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::sleep;

use super::world::{Condition, World};
use super::{PATIENCE, for_seeds, read, until, until_green, write};
use crate::{Error, NamedLedgers};

const NAME: &str = "object";
const CONTENTS: &str = "contents";
const SEEDS: u64 = 10;

/// A green store with one object, and the two nodes that have it.
async fn with_an_object(racks: &str, seed: u64) -> (World, NamedLedgers, [usize; 2]) {
    let world = World::new(racks, seed);
    let ledgers = world.client();
    write(&ledgers, NAME, CONTENTS).await;
    until_green(&world).await;
    let holders = world.lock().holders(NAME).try_into().unwrap();
    (world, ledgers, holders)
}

async fn until_readable(ledgers: &NamedLedgers) {
    until("a read", async || match read(ledgers, NAME).await {
        Err(Error::Lost(_)) => panic!("it is said to be lost"),
        answer => answer == Ok(Some(CONTENTS.into())),
    })
    .await;
}

async fn is_listed_as_lost(ledgers: &NamedLedgers) -> bool {
    ledgers.list(NAME).await.is_ok_and(|listed| listed[0].is_lost)
}

#[test]
fn copies_that_had_to_share_a_rack_keep_the_status_from_green_until_they_are_apart() {
    for_seeds(SEEDS, async |seed| {
        let world = World::new("aab", seed);
        until_green(&world).await;
        // It stays in service, so no repairer sees a change.
        world.lock().nodes[2].is_paused = true;
        write(&world.client(), NAME, CONTENTS).await;
        assert_eq!(world.lock().at_risk(&[]), [NAME]);
        world.lock().nodes[2].is_paused = false;
        until_green(&world).await;
        assert_eq!(world.lock().at_risk(&[]), [""; 0]);
    });
}

#[test]
fn a_copy_that_the_index_no_longer_names_is_found_even_if_its_node_is_out_of_service() {
    for_seeds(SEEDS, async |seed| {
        let (world, ledgers, [former, _]) = with_an_object("abc", seed).await;
        world.lock().nodes[former].condition = Condition::Dead;
        until("repair", async || world.lock().at_risk(&[former]).is_empty()).await;
        world.lock().nodes[former].condition = Condition::Sound;
        for node in (0..3).filter(|&node| node != former) {
            world.lock().nodes[node].entries.clear();
            world.start(node);
        }
        until_readable(&ledgers).await;
        until_green(&world).await;
        assert_eq!(world.lock().at_risk(&[]), [""; 0]);
    });
}

#[test]
fn a_copy_that_gives_errors_is_not_taken_for_a_bad_one_and_is_used_once_it_stops() {
    for_seeds(SEEDS, async |seed| {
        let (world, ledgers, [unreadable, emptied]) = with_an_object("abc", seed).await;
        let id = world.lock().id(NAME);
        let sound = world.lock().nodes[unreadable].entries.insert((id, 0), None).unwrap();
        world.lock().nodes[emptied].entries.clear();
        // So that whoever has its contents writes it again.
        until("it to be unlisted", async || is_listed_as_lost(&ledgers).await).await;
        let answer = read(&ledgers, NAME).await;
        assert!(matches!(answer, Err(Error::Stranded(_) | Error::Unavailable(_))), "{answer:?}");

        sleep(PATIENCE).await;
        world.lock().nodes[unreadable].entries.insert((id, 0), sound);
        until_green(&world).await;
        assert_eq!(world.lock().at_risk(&[]), [""; 0]);
    });
}

#[test]
fn a_new_copy_counts_only_once_it_has_been_read_back() {
    for_seeds(SEEDS, async |seed| {
        let (world, _, [forgetful, _]) = with_an_object("abc", seed).await;
        world.lock().nodes[forgetful].entries.clear();
        world.lock().nodes[forgetful].condition = Condition::Forgetful;
        world.start(forgetful);
        until_green(&world).await;
        assert_eq!(world.lock().at_risk(&[]), [""; 0]);
    });
}

#[test]
fn an_object_is_replaced_only_by_one_that_has_been_read_back() {
    for_seeds(SEEDS, async |seed| {
        let (world, ledgers, _) = with_an_object("abc", seed).await;
        world.lock().nodes.iter_mut().for_each(|node| node.condition = Condition::Forgetful);
        assert!(ledgers.write(NAME, CONTENTS.into()).await.is_err());
        sleep(Duration::from_secs(60)).await;
        until_readable(&ledgers).await;
    });
}

#[test]
fn a_bad_copy_that_cannot_be_replaced_keeps_the_status_from_green_though_its_repairer_dies() {
    for_seeds(SEEDS, async |seed| {
        let (world, _, [bad, _]) = with_an_object("ab", seed).await;
        world.lock().nodes[bad].entries.clear();
        world.lock().nodes[bad].condition = Condition::Forgetful;
        until("the scrub", async || !world.lock().is_green()).await;
        for _ in 0..100 {
            world.restart_repairer(bad);
            sleep(Duration::from_secs(2)).await;
            assert!(!world.lock().is_green());
        }
        world.lock().nodes[bad].condition = Condition::Sound;
        until_green(&world).await;
        assert_eq!(world.lock().at_risk(&[]), [""; 0]);
    });
}

#[test]
fn a_node_that_restarts_within_its_grace_has_no_copy_made_elsewhere() {
    for_seeds(SEEDS, async |seed| {
        let (world, _, holders) = with_an_object("abc", seed).await;
        for _ in 0..5 {
            world.count_boot(holders[0]);
            sleep(Duration::from_secs(15)).await;
            world.start(holders[0]);
            until_green(&world).await;
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(world.lock().holders(NAME), holders);
    });
}

#[test]
fn a_lost_nodes_copy_is_made_though_the_repairer_beside_the_other_never_lasts_a_grace() {
    for_seeds(SEEDS, async |seed| {
        let (world, _, [gone, deputy]) = with_an_object("abc", seed).await;
        world.kill(gone);
        until("repair", async || {
            world.restart_repairer(deputy);
            sleep(Duration::from_secs(5)).await;
            world.lock().at_risk(&[gone]).is_empty()
        })
        .await;
    });
}

#[test]
fn an_object_is_not_called_lost_while_a_former_holder_is_registered_and_slow_to_answer() {
    for_seeds(SEEDS, async |seed| {
        let (world, ledgers, [former, _]) = with_an_object("abc", seed).await;
        world.lock().nodes[former].is_paused = true;
        until("repair", async || world.lock().at_risk(&[former]).is_empty()).await;
        for node in (0..3).filter(|&node| node != former) {
            world.lock().nodes[node].entries.clear();
        }
        let answer = read(&ledgers, NAME).await;
        assert!(matches!(answer, Err(Error::Stranded(_) | Error::Unavailable(_))), "{answer:?}");
        world.lock().nodes[former].is_paused = false;
        until_readable(&ledgers).await;
    });
}

#[test]
fn an_object_is_not_called_lost_or_stranded_while_a_holder_may_merely_be_restarting() {
    for_seeds(SEEDS, async |seed| {
        let (world, ledgers, [killed, emptied]) = with_an_object("abc", seed).await;
        world.kill(killed);
        world.lock().nodes[emptied].entries.clear();
        let answer = read(&ledgers, NAME).await;
        assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
        world.start(killed);
        until_readable(&ledgers).await;
    });
}

#[test]
fn an_object_that_is_replaced_under_its_reader_is_not_called_lost() {
    for_seeds(SEEDS, async |seed| {
        let (_world, ledgers, _) = with_an_object("abc", seed).await;
        let Ok(Some(old)) = ledgers.open(NAME).await else { return };
        assert!(!old.is_lost());
        write(&ledgers, NAME, "new").await;
        sleep(Duration::from_secs(60)).await;
        let answer = old.read(0..1).try_collect::<Vec<_>>().await;
        assert!(matches!(answer, Err(Error::NoLedger(_) | Error::Unavailable(_))), "{answer:?}");
    });
}

#[test]
fn the_scrub_replaces_a_copy_that_gives_errors() {
    for_seeds(SEEDS, async |seed| {
        let (world, _, [unreadable, _]) = with_an_object("abc", seed).await;
        let id = world.lock().id(NAME);
        world.lock().nodes[unreadable].entries.insert((id, 0), None);
        until("the scrub", async || world.lock().at_risk(&[]).is_empty()).await;
    });
}
