//! How programs end, and what is left of them.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, Damage, Role, guest, wait};
use memchr::memmem;

use crate::rig::{User, await_state, cluster, deploy, refusal};

pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Where the longest record in an embedded journal is.
fn longest_record(journal: &[PathBuf]) -> Result<(PathBuf, Range<usize>)> {
    let mut records = Vec::new();
    for index in journal.iter().filter(|file| file.ends_with("offsets")) {
        let offsets = std::fs::read(index)?;
        let offsets = offsets.as_chunks().0.iter().map(|bytes| usize::from_le_bytes(*bytes));
        let spans = offsets.clone().zip(offsets.skip(1));
        records.extend(spans.map(|(start, end)| (index.with_file_name("entries"), start..end)));
    }
    records.into_iter().max_by_key(|(_, span)| span.len()).context("the journal is empty")
}

/// Changes one byte of the longest record, which is a program's. A byte chosen from a whole file
/// may be among those that an idle executor wrote, which nobody reads. Returns the file as it was.
fn damage_longest_record(journal: &[PathBuf]) -> Result<(PathBuf, Vec<u8>)> {
    let (file, span) = longest_record(journal)?;
    let intact = std::fs::read(&file)?;
    let mut bytes = intact.clone();
    bytes[rand::random_range(span)] ^= rand::random_range(1..=u8::MAX);
    std::fs::write(&file, bytes)?;
    Ok((file, intact))
}

#[test]
fn a_clean_exit_and_a_trap_are_told_apart_and_only_the_trap_can_be_retried() -> Result<()> {
    let cluster = cluster("")?;
    User::connect(&cluster.start("probe", "exits", &[])?, "anchor-0")?.send("exit 0")?;
    await_state(&cluster, "exits", "exited")?;
    assert!(cluster.cli(&["retry", "exits"]).is_err());
    assert!(cluster.migrate("exits", None).is_err());

    let program = cluster.start("probe", "traps", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.ask("print last words")?;
    user.send("trap")?;
    assert_eq!(user.close_code()?, 1011);
    await_state(&cluster, "traps", "failed")?;
    assert!(cluster.cli(&["inspect", "traps"])?.contains("main.carryOut"));
    assert!(cluster.cli(&["logs", "traps"])?.contains("last words"));
    assert!(User::connect(&program, "anchor-1").is_err());

    // The same inputs lead to the same trap.
    _ = cluster.cli(&["retry", "traps"]);
    await_state(&cluster, "traps", "failed")?;
    assert_eq!(cluster.program("traps")?.epoch, program.epoch + 1);
    Ok(())
}

#[test]
fn a_panic_is_a_failure_whose_state_and_evidence_outlast_a_retry_and_a_stop() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    let mut bystander = User::connect(&program, "anchor-1")?;
    assert_eq!(bystander.ask("count")?, "1");
    user.send("panic out of cheese")?;
    assert_eq!((user.close_code()?, bystander.close_code()?), (1011, 1011));

    let check_evidence = || {
        await_state(&cluster, "a", "failed")?;
        let inspection = cluster.cli(&["inspect", "a"])?;
        assert!(inspection.contains("exited with code 2"), "{inspection}");
        assert!(inspection.contains("panic: out of cheese"), "{inspection}");
        assert!(cluster.cli(&["logs", "a"])?.contains("panic: out of cheese"));
        let replay = cluster.command().args(["replay", "a"]).output()?;
        let stderr = String::from_utf8(replay.stderr)?;
        assert!(replay.status.success() && stderr.contains("panic: out of cheese"), "{stderr}");
        anyhow::Ok(())
    };
    check_evidence()?;
    assert_eq!(cluster.program("a")?.epoch, program.epoch, "it was tried again unasked");
    assert!(refusal(&cluster, &["retry", "a"]).contains("`a` has failed again"));
    cluster.cli(&["stop", "a"])?;
    assert_eq!(cluster.program("a")?.epoch, program.epoch + 1);
    check_evidence()
}

#[test]
fn a_stop_that_comes_while_a_panic_is_still_being_delivered_deletes_nothing() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    let _bystander = User::connect(&program, "anchor-1")?;
    // The program does not end until this anchor has been told that its connection is broken.
    cluster.pause("anchor-1")?;
    user.send("panic out of cheese")?;
    assert_eq!(user.close_code()?, 1011);
    assert!(cluster.cli(&["stop", "--force", "a"])?.contains("a failed"));
    cluster.cli(&["replay", "a"]).map(drop)
}

#[test]
fn more_memory_and_a_retry_rescue_a_program_that_ran_out_and_the_new_limit_lasts() -> Result<()> {
    let cluster = cluster("memory = '64MiB'")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    user.send("hoard 100")?;
    assert_eq!(user.close_code()?, 1011);
    await_state(&cluster, "a", "failed")?;
    // It may be live for a moment.
    if let Err(error) = cluster.cli(&["retry", "a"]) {
        assert!(error.to_string().contains("`a` has failed again"), "{error}");
    }
    await_state(&cluster, "a", "failed")?;
    assert!(cluster.cli(&["inspect", "a"])?.contains("raise `memory`"));

    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}\nmemory = '256MiB'"))?;
    let said = cluster.cli(&["retry", "--app", "probe"])?;
    assert!(said.starts_with("retried 1 program"), "{said}");
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!(user.ask("count")?, "2");

    // The next executor gets the limit from a controller that has read it from the metadata.
    cluster.kill_all(&["controller-0", &cluster.executor_of("a")?])?;
    cluster.restart("controller-0")?;
    assert_eq!(user.ask("hoard 50")?, "150");
    Ok(())
}

/// Damages its journal in the middle of a failover. Returns the file, and what that held.
pub fn make_diverge(cluster: &Cluster, name: &str) -> Result<(PathBuf, Vec<u8>)> {
    let executors = cluster.names(Role::Executor)?;
    let heir = cluster.halt_a_failover(name)?;
    let files = files_under(&cluster.dir().join("embedded/journal"));
    cluster.expect_damage(Damage::StateOf(name.into()));
    let (file, intact) = damage_longest_record(&files)?;
    cluster.kill(&heir)?;
    executors.iter().try_for_each(|executor| cluster.restart(executor))?;
    await_state(cluster, name, "diverged")?;
    Ok((file, intact))
}

#[test]
fn a_program_whose_journal_is_corrupt_never_runs_on_it_and_goes_on_once_that_is_repaired()
-> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    let (file, intact) = make_diverge(&cluster, "a")?;
    assert_eq!(user.close_code()?, 1011);

    std::fs::write(file, intact)?;
    cluster.cli(&["retry", "a"])?;
    assert_eq!(User::connect(&program, "anchor-0")?.ask("count")?, "2");
    Ok(())
}

/// Sends long messages, and returns some of the ciphertext that the journal holds for one.
fn journaled_ciphertext(cluster: &Cluster, user: &mut User) -> Result<Vec<u8>> {
    let noise: String = (0..1_000).map(|_| format!("{:x}", rand::random::<u128>())).collect();
    // A checkpoint may have the entry deleted before it is found.
    let ciphertext = wait::for_value("a long entry", wait::TIMEOUT, || {
        user.ask(&format!("env {noise}"))?;
        let record = longest_record(&files_under(&cluster.dir().join("embedded/journal"))).ok();
        Ok(record.filter(|(_, span)| span.len() > 2_000).and_then(|(file, span)| {
            Some(std::fs::read(file).ok()?.get(span)?[1_000..1_032].to_vec())
        }))
    })?;
    // A ledger that holds little is kept for five minutes.
    for _ in 0..20 {
        user.ask(&format!("env {noise}"))?;
    }
    Ok(ciphertext)
}

#[test]
fn removing_a_program_deletes_its_data_from_every_disk() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[("MARK", "a-telltale-value".into())])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.ask("env a-telltale-value")?;
    let files_with = |marks: &[&[u8]]| -> Vec<_> {
        let is_its = |file: &PathBuf| {
            let bytes = std::fs::read(file).unwrap_or_default();
            file.to_string_lossy().contains("programs")
                || marks.iter().any(|mark| memmem::find(&bytes, mark).is_some())
        };
        let files = files_under(cluster.dir()).into_iter();
        files.filter(|file| !file.to_string_lossy().contains("modules")).filter(is_its).collect()
    };
    let standby = cluster.names(Role::Executor)?;
    let standby = standby.iter().find(|name| Some(*name) != program.executor.as_ref());
    let standby = cluster.node(standby.expect("there are two"))?.dir;
    wait::until("a checkpoint on the standby", || {
        Ok(files_with(&[]).iter().any(|file| file.starts_with(&standby)))
    })?;
    let ciphertext = journaled_ciphertext(&cluster, &mut user)?;
    let remains = || files_with(&[b"a-telltale-value", &ciphertext]);

    assert!(cluster.cli(&["rm", "a"]).is_err(), "it has not been stopped");
    cluster.remove("a")?;
    assert_eq!(user.close_code()?, 1011);
    let gone = wait::until("its data to go", || Ok(remains().is_empty()));
    assert!(gone.is_ok(), "{:?}", remains());

    let namesake = cluster.start("probe", "a", &[])?;
    assert!(User::connect(&program, "anchor-0").is_err(), "an old URL opened a new program");
    assert_eq!(User::connect(&namesake, "anchor-0")?.ask("env MARK")?, "");
    Ok(())
}

#[test]
fn a_stop_shows_while_it_waits_for_an_executor_and_can_be_forced_again_and_again() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).executors(1).up()?;
    deploy(&cluster, "")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    cluster.kill("executor-0")?;
    let json = |args: &[&str]| anyhow::Ok(cluster.cli(args)?.parse::<serde_json::Value>()?);
    std::thread::scope(|scope| {
        let stop = scope.spawn(|| cluster.cli(&["stop", "a"]));
        wait::until("the stop to show", || {
            let program = &json(&["ps", "--json"])?[0];
            Ok(program["stopping"] == true && program["state"] == "recovering")
        })?;
        assert!(cluster.cli(&["ps"])?.contains("stopping") && !stop.is_finished());
        for _ in 0..2 {
            let program = json(&["stop", "--force", "--json", "a"])?;
            assert!(program["state"] == "exited" && program["stopping"] == false, "{program}");
        }
        assert!(cluster.cli(&["audit"])?.contains("/v1/programs/a/stop?id=1&force=true"));
        stop.join().expect("it does not panic").map(drop)
    })
}

#[test]
fn a_stop_that_waits_for_one_anchor_keeps_no_user_of_another_waiting() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut bystander = User::connect(&program, "anchor-0")?;
    // Its anchor has yet to acknowledge so short an answer.
    let mut user = User::connect(&program, "anchor-1")?;
    assert_eq!(user.ask("count")?, "1");
    cluster.pause("anchor-1")?;
    std::thread::scope(|scope| {
        let stop = scope.spawn(|| cluster.cli(&["stop", "a"]));
        bystander.close_code()?;
        assert!(cluster.cli(&["ps"])?.contains("stopping"));
        cluster.resume("anchor-1")?;
        stop.join().expect("it does not panic").map(drop)
    })
}

#[test]
fn a_program_that_is_stopped_while_it_has_no_executor_keeps_its_output() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).executors(1).up()?;
    deploy(&cluster, "")?;
    User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?.ask("print last words")?;
    cluster.kill("executor-0")?;
    cluster.cli(&["stop", "--force", "a"])?;
    cluster.restart("executor-0")?;
    assert!(cluster.cli(&["logs", "a"])?.contains("last words\n"));

    // Nothing is left to rebuild it from.
    std::fs::remove_dir_all(cluster.dir().join("embedded/store/programs/1"))?;
    assert!(refusal(&cluster, &["logs", "a"]).contains("no good copy of the output of `a`"));
    Ok(())
}
