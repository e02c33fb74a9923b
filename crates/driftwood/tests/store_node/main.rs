//! Real store nodes, with their disks lost, rolled back, corrupted and full.

mod clients;
mod copied_metadata;
mod damage;
mod full;
mod orphans;
mod packs;
mod repair;
mod rig;
mod seeded;
mod starting;
mod syncs;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use driftwood_bookkeeper::Mark;
use driftwood_checkpoint::{Error, contract};
use driftwood_lab::{Load, Range, Workload, corrupt, tree, wait};
use rustix::process::{Pid, Signal, kill_process};

use self::rig::{NODES, OBJECTS, Rig, builder, contents, key};

#[test]
fn store_nodes_keep_the_contract_and_free_the_space_of_what_is_replaced_or_deleted() -> Result<()> {
    let rig = Rig::new()?;
    rig.runtime.block_on(contract::check(&rig.store));
    rig.put_all(0)?;
    wait::until("only those to be left", || Ok(rig.copy_counts(&NODES)? == [2; OBJECTS]))?;
    rig.assert_all(0)
}

#[test]
fn the_number_of_copies_is_a_setting_and_no_write_counts_with_fewer() -> Result<()> {
    let rig = Rig::up(builder().executors(1).anchors(1), "?copies=3")?;
    rig.put_all(0)?;
    assert_eq!(rig.copy_counts(&NODES)?, [3; OBJECTS]);
    rig.cluster.kill(NODES[0])?;
    let refused = rig.runtime.block_on(rig.store.put(&key(0), contents(0, 1)));
    assert!(matches!(refused, Err(Error::Unavailable(_))), "{refused:?}");
    rig.cluster.kill(NODES[1])?;
    rig.assert_all(0)?;

    // The node that is left took its copy of the write that failed.
    wait::until("that to be collected", || Ok(rig.files(NODES[2])?.len() == OBJECTS))
}

#[test]
fn a_node_with_an_old_disk_gives_neither_old_bytes_nor_not_found_and_then_catches_up() -> Result<()>
{
    let rig = Rig::new()?;
    let ([forgetful, others @ ..], cluster) = (NODES, &rig.cluster);
    rig.put_all(0)?;
    cluster.pause(forgetful)?;
    let old_disk = cluster.snapshot(forgetful)?;
    cluster.resume(forgetful)?;
    rig.put_all(1)?;
    cluster.kill_all(&NODES)?;
    cluster.restore(forgetful, &old_disk)?;
    cluster.restart(forgetful)?;

    for n in 0..OBJECTS {
        assert!(matches!(rig.get(n), Err(Error::Unavailable(_))), "object {n}");
    }
    assert_eq!(rig.list()?.len(), OBJECTS);
    rig.await_problem("store-0 is catching up")?;

    others.iter().try_for_each(|node| cluster.restart(node))?;
    rig.await_green()?;
    cluster.kill(others[0])?;
    rig.assert_all(1)
}

#[test]
fn writes_go_on_without_a_paused_node_and_its_copies_are_made_again_on_the_others() -> Result<()> {
    let rig = Rig::new()?;
    rig.put_all(0)?;
    rig.cluster.pause(NODES[0])?;
    rig.assert_all(0)?;
    wait::until("the copies to be made", || Ok(rig.copy_counts(&NODES[1..])? == [2; OBJECTS]))?;
    rig.cluster.resume(NODES[0])?;
    rig.await_green()?;

    rig.cluster.pause(NODES[1])?;
    rig.put_all(1)?;
    rig.cluster.kill_all(&NODES[1..])?;
    rig.assert_all(1)
}

#[test]
fn a_running_node_replaces_copies_that_are_corrupt_or_gone_even_if_its_repairer_died() -> Result<()>
{
    copies_are_replaced_after_the_repairer_gets(Signal::KILL)
}

#[test]
fn a_repairer_that_is_frozen_is_replaced_and_the_scrub_goes_on() -> Result<()> {
    copies_are_replaced_after_the_repairer_gets(Signal::STOP)
}

fn copies_are_replaced_after_the_repairer_gets(signal: Signal) -> Result<()> {
    let builder = builder().executors(1).anchors(1).set("DRIFTWOOD_STORE_SCRUB_PAUSE_MS", "200");
    let rig = Rig::up(builder, "")?;
    rig.put_all(0)?;
    let is_repairer = |pid: &i32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|it| it.contains("\0repairer\0"))
    };
    let repairer = tree::children(rig.cluster.node(NODES[0])?.pid).into_iter().find(is_repairer);
    kill_process(repairer.and_then(Pid::from_raw).context("no repairer")?, signal)?;
    let mut sound = Vec::new();
    for (index, file) in rig.files(NODES[0])?.into_iter().enumerate() {
        // All but the last bytes of a full slot are an entry's.
        sound.push((fs::read(&file)?.into_iter().take(2 << 20).collect::<Vec<_>>(), file.clone()));
        if index % 2 == 0 { fs::remove_file(file)? } else { corrupt(&file).map(drop)? }
    }
    rig.assert_all(0)?;
    wait::until("every file to be as it was", || {
        Ok(sound.iter().all(|(bytes, file)| fs::read(file).is_ok_and(|it| it.starts_with(bytes))))
    })
}

#[test]
fn an_object_with_no_copy_left_is_not_found_or_listed_until_a_disk_that_has_it_returns()
-> Result<()> {
    let rig = Rig::new()?;
    rig.put_all(0)?;
    rig.cluster.kill_all(&NODES[..2])?;
    let disk = rig.cluster.snapshot(NODES[0])?;
    NODES[..2].iter().try_for_each(|node| rig.cluster.wipe(node))?;
    NODES[..2].iter().try_for_each(|node| rig.cluster.restart(node))?;
    rig.await_green()?;
    let listed = rig.list()?;
    let lost: Vec<_> = (0..OBJECTS).filter(|&n| !listed.contains(&key(n))).collect();
    assert!(!lost.is_empty() && !listed.is_empty());
    for n in 0..OBJECTS {
        assert_eq!(rig.get(n).err(), lost.contains(&n).then(|| Error::NotFound(key(n))));
    }
    // This is what the audit does, if an executor has the object.
    rig.put(lost[0], 0)?;
    assert_eq!(rig.list()?.len(), listed.len() + 1);
    // The controller deletes what this lists.
    assert_eq!(rig.runtime.block_on(rig.store.list_for_deletion("test/"))?.len(), OBJECTS);

    rig.cluster.kill(NODES[0])?;
    rig.cluster.restore(NODES[0], &disk)?;
    rig.cluster.restart(NODES[0])?;
    rig.await_green()?;
    assert_eq!(rig.list()?.len(), OBJECTS);
    rig.assert_all(0)
}

#[test]
fn the_scrub_keeps_its_schedule_while_another_node_restarts_again_and_again() -> Result<()> {
    let builder = builder().executors(1).anchors(1).set("DRIFTWOOD_STORE_SCRUB_PAUSE_MS", "15000");
    let rig = Rig::up(builder, "")?;
    rig.put_all(0)?;
    let name = |file: &PathBuf| file.file_name().map(ToOwned::to_owned);
    let shared: Vec<_> = rig.files(NODES[1])?.iter().map(name).collect();
    let file = rig.files(NODES[0])?.into_iter().find(|file| shared.contains(&name(file)));
    let file = file.context("the two share no object")?;
    fs::remove_file(&file)?;
    wait::until("the file to be back", || {
        rig.cluster.kill(NODES[2])?;
        rig.cluster.restart(NODES[2]).map(|()| file.exists())
    })
}

#[test]
fn an_object_whose_nodes_never_answer_again_is_unlisted_so_that_it_is_written_again() -> Result<()>
{
    let rig = Rig::new()?;
    rig.put_all(0)?;
    rig.cluster.kill(NODES[0])?;
    rig.replace_disk(NODES[1])?;
    let is_stranded = |n: &usize| rig.get(*n).is_err();
    let stranded: Vec<_> = (0..OBJECTS).filter(is_stranded).collect();
    wait::until("them to be unlisted", || Ok(rig.list()?.len() == OBJECTS - stranded.len()))?;
    for &n in &stranded {
        assert!(matches!(rig.get(n), Err(Error::Unavailable(_))), "object {n} may still exist");
    }
    let rewritten = *stranded.first().context("the two share no object")?;
    rig.put(rewritten, 0)?;
    assert!(rig.list()?.contains(&key(rewritten)));

    rig.cluster.restart(NODES[0])?;
    rig.await_green()?;
    assert_eq!(rig.list()?.len(), OBJECTS);
    rig.cluster.kill(NODES[0])?;
    rig.assert_all(0)
}

#[test]
fn a_copy_that_a_node_kept_after_it_was_replaced_saves_an_object_that_loses_both_others()
-> Result<()> {
    let rig = Rig::new()?;
    rig.put_all(0)?;
    let ([returning, others @ ..], cluster) = (NODES, &rig.cluster);
    let kept = rig.files(returning)?.len();
    cluster.kill(returning)?;
    wait::until("the copies to be made", || Ok(rig.copy_counts(&others)? == [2; OBJECTS]))?;
    cluster.restart(returning)?;
    rig.await_green()?;

    cluster.kill_all(&others)?;
    others.iter().try_for_each(|node| cluster.wipe(node))?;
    others.iter().try_for_each(|node| cluster.restart(node))?;
    rig.await_green()?;
    assert_eq!(rig.list()?.len(), kept);
    cluster.kill(returning)?;
    assert_eq!((0..OBJECTS).filter(|&n| rig.get(n) == Ok(contents(n, 0))).count(), kept);
    Ok(())
}

#[test]
fn copies_that_had_to_share_a_rack_are_reported_and_then_moved_apart() -> Result<()> {
    let rig = Rig::up(builder().executors(2).anchors(1), "")?;
    let (alone, same_rack) = (NODES[1], [NODES[0], NODES[2]]);
    rig.await_green()?;
    rig.cluster.fill_disk(alone)?;
    wait::for_all(&Vec::from_iter(0..OBJECTS), OBJECTS, |n| rig.put(*n, 0))?;
    // The cluster's own few objects join them, if the node is out of service for long enough.
    wait::until("every one of them to be reported", || {
        let marked = rig.runtime.block_on(rig.ledgers.catalog().count_marked(Mark::Crowded));
        let marked = marked.unwrap_or(0) as usize;
        let problem = format!("objects have two copies in one rack or zone: {marked};");
        Ok(marked >= OBJECTS && rig.problems()?.iter().any(|it| it.starts_with(&problem)))
    })?;

    rig.cluster.free_disk(alone)?;
    rig.await_green()?;
    rig.cluster.kill_all(&same_rack)?;
    rig.assert_all(0)
}

#[test]
fn whoever_waits_for_a_green_status_can_empty_every_store_nodes_disk_in_turn_under_sleepers()
-> Result<()> {
    let rig = Rig::up(builder().set("DRIFTWOOD_SLEEP_AFTER_MS", "2000"), "")?;
    let silent = Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(3) };
    let load = Load::start(&rig.cluster, silent)?;
    for name in load.programs() {
        wait::until("a program to sleep", || Ok(rig.cluster.program(&name)?.state == "sleeping"))?;
    }
    rig.put_all(0)?;
    for node in NODES {
        rig.replace_disk(node)?;
        rig.await_green()?;
    }
    rig.assert_all(0)?;

    let executors = ["executor-0", "executor-1"];
    rig.cluster.kill_all(&executors)?;
    executors.iter().try_for_each(|node| rig.cluster.wipe(node))?;
    executors.iter().try_for_each(|node| rig.cluster.restart(node))?;
    load.finish().map(drop)
}
