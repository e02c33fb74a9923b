//! Our client and BookKeeper's own, on each other's ledgers, and its compactor on our storage.

use std::process::Stdio;

use driftwood::servers;
use driftwood_bookkeeper::{Event, LedgerId};
use driftwood_journal::contract::{entry, in_time};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::cluster::{A, Cluster, D};
use crate::{LEDGER, confirm, full_ledger, outcome};

struct Java {
    process: Child,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Java {
    fn start(cluster: &Cluster) -> Self {
        let mut java = Command::from(servers::java().unwrap());
        java.args(["-Xmx256m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off"]);
        java.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/journal_nodes/Peer.java"));
        java.arg(cluster.catalog().service_uri()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = java.kill_on_drop(true).spawn().unwrap();
        Self { answers: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    async fn ask(&mut self, command: &str) -> String {
        let stdin = self.process.stdin.as_mut().unwrap();
        stdin.write_all(format!("{command}\n").as_bytes()).await.unwrap();
        in_time(command, self.answers.next_line()).await.unwrap().expect("Java has exited")
    }
}

#[tokio::test]
async fn the_java_client_and_ours_read_and_fence_each_others_ledgers() {
    let mut cluster = Cluster::new().await;
    let (mut java, client) = (Java::start(&cluster), cluster.client(&[]));

    let mut ours = full_ledger(&cluster).await;
    confirm(&mut ours, 0..300).await;
    assert_eq!(java.ask(&format!("recover {LEDGER}")).await, "300 entries, 30000 bytes");
    ours.append(entry(300));
    assert_eq!(outcome(&mut ours).await, Event::Fenced);
    assert_eq!(client.recover(LEDGER).await, Ok(300));

    let id = LedgerId::new(u64::MAX);
    let mut ours = client.create(id, "closed by its writer").await.unwrap();
    confirm(&mut ours, 0..3).await;
    ours.close().await.unwrap();
    assert_eq!(java.ask(&format!("recover {id}")).await, "3 entries, 300 bytes");

    // Java replaces a dead bookie in mid-ledger, which we never do but must understand.
    let theirs = LedgerId::new(java.ask("create").await.parse().unwrap());
    assert_eq!(java.ask("append 100").await, "1 ensembles");
    cluster.start(&[D]).await;
    cluster.kill(&[A]);
    assert_eq!(java.ask("append 200").await, "2 ensembles");
    assert_eq!(client.recover(theirs).await, Ok(300));
    assert_eq!(java.ask("append 1").await, "BKLedgerFencedException");
    assert_eq!(client.read(theirs, 0..999).await, Ok((0..300).map(entry).collect()));
    assert_eq!(java.ask(&format!("recover {theirs}")).await, "300 entries, 30000 bytes");
}

/// What `Compaction.java` prints for these faults.
async fn compact(faults: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    let mut java = Command::from(servers::java().unwrap());
    java.args(["-Xmx256m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off"]);
    java.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/journal_nodes/Compaction.java"));
    java.arg(dir.path()).arg(faults).kill_on_drop(true);
    let output = in_time("Java", java.output()).await.unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn a_compaction_loses_no_sound_entry_when_the_disk_fails_to_read_or_write() {
    assert_eq!(
        Vec::from_iter(compact("errors").await.lines()),
        [
            "the moved copy is unreadable: kept, sound",
            "then nothing fails: removed, sound",
            "an earlier repair's copy is unreadable: removed, sound",
            "the repaired copy is unreadable: kept, sound",
            "then nothing fails: removed, sound",
            "a repair overtakes the move: removed, sound",
            "every write is bad: kept, sound",
            "then one write is bad: removed, sound",
            "the only copy is damaged: removed, damaged",
        ]
    );
}

#[tokio::test]
async fn a_damaged_size_in_an_entry_log_costs_no_other_entry() {
    let damages = [
        "nothing",
        "a size past the end",
        "a size past the memory",
        "a size that skips an entry",
        "a negative size",
        "zeros",
    ];
    let in_deleted_ledger = damages.into_iter().flat_map(|damage| {
        ["", ", after a crash"].map(|when| format!("{damage}{when}: 2 moved: removed, sound"))
    });
    let others = [
        "wrong ledgers in the list: 3 moved: removed, sound",
        "a torn tail: 3 moved: removed, sound",
        "a live entry's size: 0 moved: kept, sound",
        "then it is repaired: 2 moved: removed, sound",
        "a size, and reads fail: 0 moved: kept, sound",
        "then nothing fails: 2 moved: removed, sound",
        "a removal while the index points there: kept, sound",
        "then its ledgers are deleted: 0 moved: removed, lost",
    ];
    assert_eq!(
        Vec::from_iter(compact("damage").await.lines()),
        Vec::from_iter(in_deleted_ledger.chain(others.map(String::from)))
    );
}

#[tokio::test]
async fn a_collector_that_outlives_a_shutdown_keeps_away_from_the_closed_index() {
    assert_eq!(compact("shutdown").await, "the node is stopping\nkept\n");
}
