//! The backends that need no server. ZooKeeper's tests are with the command that starts it.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::{env, fs, thread};

use driftwood_metadata::contract::{self, put, read_number};
use driftwood_metadata::{Error, Expect, Files, Memory, Metadata};
use rustix::process::{Pid, Signal, kill_process};

#[tokio::test]
async fn memory_keeps_the_contract() {
    let store = Memory::new();
    contract::check(|| Arc::new(store.clone())).await;
}

#[tokio::test]
async fn files_keep_the_contract() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    contract::check(|| driftwood_metadata::open(&url, None).unwrap()).await;
}

/// Adds one to the counter, and returns the sum if that was acknowledged.
async fn increment(store: &Files) -> Option<u64> {
    let (count, expect) = read_number(store, "count").await.unwrap();
    store.commit(vec![put("count", (count + 1).to_string(), expect)]).await.ok().map(|_| count + 1)
}

fn count_files(dir: &Path) -> usize {
    let dirs = fs::read_dir(dir).unwrap();
    dirs.map(|dir| fs::read_dir(dir.unwrap().path()).map_or(1, Iterator::count)).sum()
}

#[tokio::test]
async fn old_files_go_and_a_client_that_missed_them_catches_up() {
    let dir = tempfile::tempdir().unwrap();
    let (busy, idle) = (Files::open(dir.path()).unwrap(), Files::open(dir.path()).unwrap());
    increment(&idle).await;
    let (_, stale) = read_number(&idle, "count").await.unwrap();
    for _ in 0..400 {
        increment(&busy).await;
    }
    assert!(count_files(dir.path()) < 260);
    assert_eq!(idle.commit(vec![put("count", "0", stale)]).await, Err(Error::Conflict));
    assert_eq!(increment(&idle).await, Some(402));
}

#[tokio::test]
async fn a_file_with_any_byte_changed_or_missing_is_reported_by_name() {
    let dir = tempfile::tempdir().unwrap();
    Files::open(dir.path()).unwrap().commit(vec![put("a", "b", Expect::Absent)]).await.unwrap();
    let path = dir.path().join("commits/1");
    let sound = fs::read(&path).unwrap();
    for at in 0..sound.len() {
        let mut changed = sound.clone();
        changed[at] ^= 1;
        for damaged in [&changed, &sound[..at]] {
            fs::write(&path, damaged).unwrap();
            let error = Files::open(dir.path()).unwrap().get("a").await.unwrap_err();
            assert!(error.to_string().ends_with("commits/1: the file is corrupt"), "{error}");
        }
    }
}

#[tokio::test]
async fn a_missing_file_is_reported_by_name_or_not_needed_and_nothing_is_written_over_it() {
    const COMMITS: u64 = 260;
    let dir = tempfile::tempdir().unwrap();
    let store = Files::open(dir.path()).unwrap();
    for _ in 0..COMMITS {
        increment(&store).await.unwrap();
    }
    let lost_and_found = dir.path().join("lost");
    for (name, is_needed) in [
        ("commits/260", true),
        ("commits/200", false),
        ("acknowledged/260", false),
        // For these, only the other commits show how many there were.
        ("commits/258", true),
        ("snapshots/256", true),
    ] {
        let path = dir.path().join(name);
        fs::rename(&path, &lost_and_found).unwrap();
        if name == "commits/258" || name == "snapshots/256" {
            fs::remove_file(dir.path().join("acknowledged/260")).unwrap();
        }
        let store = Files::open(dir.path()).unwrap();
        if is_needed {
            let error = store.commit(vec![put("a", "b", Expect::Absent)]).await.unwrap_err();
            assert!(error.to_string().contains(name), "{error}");
            let url = format!("file://{}", dir.path().display());
            assert_eq!(driftwood_metadata::open(&url, None).err(), Some(error));
            fs::rename(&lost_and_found, &path).unwrap();
        }
        assert_eq!(read_number(&store, "count").await.unwrap().0, COMMITS, "{name}");
    }
}

#[tokio::test]
async fn the_newest_commit_is_missed_even_if_its_writer_died_before_it_could_say_so() {
    let (dir, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    for (dir, commits) in [(&dir, 2), (&other, 3)] {
        let store = Files::open(dir.path()).unwrap();
        for _ in 0..commits {
            increment(&store).await.unwrap();
        }
    }
    let newest = dir.path().join("commits/3");
    fs::copy(other.path().join("commits/3"), &newest).unwrap();
    assert_eq!(read_number(&Files::open(dir.path()).unwrap(), "count").await.unwrap().0, 3);
    fs::remove_file(newest).unwrap();
    let error = Files::open(dir.path()).unwrap().get("count").await.unwrap_err();
    assert!(error.to_string().contains("commits/3 is missing"), "{error}");
}

#[tokio::test]
async fn a_commit_that_has_been_read_is_missed_even_if_all_acknowledgements_were_lost_before() {
    let dir = tempfile::tempdir().unwrap();
    let store = Files::open(dir.path()).unwrap();
    for _ in 0..2 {
        increment(&store).await.unwrap();
    }
    fs::remove_dir_all(dir.path().join("acknowledged")).unwrap();
    assert_eq!(read_number(&Files::open(dir.path()).unwrap(), "count").await.unwrap().0, 2);
    fs::remove_file(dir.path().join("commits/2")).unwrap();
    let error = Files::open(dir.path()).unwrap().get("count").await.unwrap_err();
    assert!(error.to_string().contains("commits/2 is missing"), "{error}");
}

struct Writer(Child);

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// The test runs copies of itself as the writers.
#[tokio::test]
async fn frozen_writers_block_nobody_and_overwrite_nothing_when_they_wake() {
    const NAME: &str = "frozen_writers_block_nobody_and_overwrite_nothing_when_they_wake";
    if let Some(dir) = env::var_os("WRITER_OF") {
        let store = Files::open(dir.as_ref()).unwrap();
        loop {
            increment(&store).await.inspect(|sum| println!("\nacknowledged {sum}"));
        }
    }
    let dir = tempfile::tempdir().unwrap();
    let (output, input) = std::io::pipe().unwrap();
    let spawn = |_| {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args([NAME, "--nocapture"]).env("WRITER_OF", dir.path()).stdin(Stdio::null());
        Writer(command.stdout(input.try_clone().unwrap()).spawn().unwrap())
    };
    let writers: Vec<Writer> = (0..6).map(spawn).collect();
    drop(input);
    let (sender, sums) = std::sync::mpsc::channel();
    thread::spawn(move || {
        let lines = BufReader::new(output).lines().map_while(Result::ok);
        lines
            .filter_map(|line| line.strip_prefix("acknowledged ")?.parse::<u64>().ok())
            .try_for_each(|sum| sender.send(sum))
    });
    let signal_all = |signal| {
        writers.iter().for_each(|writer| kill_process(Pid::from_child(&writer.0), signal).unwrap());
    };

    let store = Files::open(dir.path()).unwrap();
    let mut acknowledged = Vec::new();
    for _ in 0..4 {
        acknowledged.extend(sums.iter().take(30));
        signal_all(Signal::STOP);
        // Enough for the names that the writers are about to take to be freed again.
        for _ in 0..270 {
            acknowledged.extend(increment(&store).await);
        }
        acknowledged.extend(sums.try_iter());
        signal_all(Signal::CONT);
    }
    acknowledged.extend(sums.iter().take(30));
    drop(writers);
    acknowledged.extend(sums);

    let distinct: BTreeSet<u64> = acknowledged.iter().copied().collect();
    assert_eq!(distinct.len(), acknowledged.len(), "two writers were given the same sum");
    assert!(read_number(&store, "count").await.unwrap().0 >= *distinct.last().unwrap());
}

/// A rename stands for the disk being unmounted, with an old copy under its mount point.
#[tokio::test]
async fn nothing_is_committed_to_a_copy_that_stands_in_for_the_directory() {
    let dir = tempfile::tempdir().unwrap();
    let (path, disk) = (dir.path().join("metadata"), dir.path().join("disk"));
    let store = Files::open(&path).unwrap();
    assert_eq!(increment(&store).await, Some(1));

    fs::rename(&path, &disk).unwrap();
    assert!(Command::new("cp").arg("-a").args([&disk, &path]).status().unwrap().success());
    let refusal = store.commit(vec![put("other", "1", Expect::Absent)]).await;
    assert!(matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("mounted")));
    assert_eq!(count_files(&path), count_files(&disk));

    fs::remove_dir_all(&path).unwrap();
    fs::rename(&disk, &path).unwrap();
    assert_eq!(increment(&store).await, Some(2));
}
