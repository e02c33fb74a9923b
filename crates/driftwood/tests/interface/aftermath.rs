//! What a rewind knows of the calls and the alarms that came after its moment, and what it keeps of those turns.

use std::time::Duration;

use anyhow::Result;
use driftwood_lab::{Cluster, wait};
use driftwood_protocol::rewind::FIRINGS_MAX;

use crate::alarms::{ALARMS, await_rings, now_ms, put};
use crate::egress::{answer, request, server};
use crate::rewinds::{json_of, last_turn, visit};
use crate::rig::{await_state, cluster, deploy};

const HISTORY: &str = "history.keep = '1h'";

/// Recovery then has no record of what came before.
fn pass_two_checkpoints(cluster: &Cluster) -> Result<()> {
    for _ in 0..2 {
        visit(cluster, "a")?.ask("count")?;
        await_state(cluster, "a", "sleeping")?;
    }
    Ok(())
}

fn brings_back_a_cancelled_alarm(manifest: &str, has_upgrade: bool) -> Result<()> {
    const CANCELLED: u64 = 1;
    let cluster = cluster(manifest)?;
    cluster.start("probe", "a", &[])?;
    deploy(&cluster, &format!("env.NEW = '1'\n{manifest}"))?;
    let (mut user, due_ms) = (visit(&cluster, "a")?, now_ms() + 5_000);
    for id in [0, CANCELLED, 2] {
        user.ask(&put(id, due_ms))?;
    }
    if has_upgrade {
        cluster.cli(&["upgrade", "a"])?;
    }
    let was_pending = user.ask(&format!("send DELETE {ALARMS}/{CANCELLED}"))?.starts_with("204")
        && now_ms() < due_ms - 1_000;
    let turn = last_turn(&cluster, "a")?.to_string();
    user.ask(&format!("alarms {} {} 1", FIRINGS_MAX + 9, due_ms + 1_000))?;
    await_rings(&cluster, FIRINGS_MAX + 11)?;
    pass_two_checkpoints(&cluster)?;

    let before = if has_upgrade { "upgrade" } else { &turn };
    let rewound = json_of(&cluster, &["rewind", "a", "--before", before])?;
    // A machine that has stalled for seconds has let it fire.
    if was_pending {
        assert_eq!(await_rings(&cluster, 1)?[0].0, CANCELLED);
        assert_eq!(visit(&cluster, "a")?.ask("count")?, "2", "another has fired twice");
    }
    assert_eq!(rewound["alarms_in_doubt"], 0);
    Ok(())
}

#[test]
fn a_history_tells_a_cancelled_alarm_from_the_many_that_have_fired() -> Result<()> {
    brings_back_a_cancelled_alarm(HISTORY, false)
}

#[test]
fn so_does_the_way_back_from_an_upgrade_without_a_history() -> Result<()> {
    brings_back_a_cancelled_alarm("", true)
}

#[test]
fn a_rewind_tells_of_the_calls_from_before_an_earlier_one() -> Result<()> {
    let (listener, address) = server()?;
    for (history, expected) in [(HISTORY, (1, 0)), ("", (0, 1))] {
        let rest = format!("{history}\n[[egress]]\nto = 'http://{address}'");
        let cluster = cluster(&rest)?;
        cluster.start("probe", "a", &[])?;
        deploy(&cluster, &format!("env.NEW = '1'\n{rest}"))?;
        cluster.cli(&["upgrade", "a"])?;
        let mut user = visit(&cluster, "a")?;
        user.send(&format!("count-after http://{address}/pay"))?;
        answer(request(&listener)?.0)?;
        user.receive()?;
        last_turn(&cluster, "a")?;
        user.send("exit 3")?;
        await_state(&cluster, "a", "failed")?;
        cluster.cli(&["rewind", "a"])?;
        pass_two_checkpoints(&cluster)?;

        let rewound = json_of(&cluster, &["rewind", "a", "--before", "upgrade"])?;
        let listed = rewound["effects"].as_array().map_or(0, Vec::len);
        assert_eq!((listed, rewound["unlisted_effects"].as_u64().unwrap()), expected);
    }
    Ok(())
}

#[test]
fn the_discarded_turns_can_be_read_are_run_by_no_bulk_command_and_go_with_their_program()
-> Result<()> {
    let cluster = cluster("")?;
    cluster.start("probe", "a", &[])?;
    let mut user = visit(&cluster, "a")?;
    user.ask("count")?;
    user.ask("print discarded")?;
    let turn = last_turn(&cluster, "a")?.to_string();
    cluster.cli(&["rewind", "a", "--before", &turn, "--paused"])?;
    assert_eq!(cluster.cli(&["release", "--all"])?.trim(), "released 1 program");

    wait::until("a checkpoint of its own", || {
        let history = &json_of(&cluster, &["inspect", "a-left-2"])?["history"];
        Ok(history["latest"]["parent"].is_null())
    })?;
    let read = json_of(&cluster, &["trace", "a-left-2", "--turn", &turn])?;
    assert_eq!(read[0]["input"], "print discarded");
    cluster.remove("a")?;
    assert_eq!(json_of(&cluster, &["ps"])?, serde_json::json!([]));
    Ok(())
}

#[test]
fn a_rewind_says_so_if_its_program_fails_again_at_once() -> Result<()> {
    let cluster = cluster("env.DEPARTURES = 'http://forbidden.test/'")?;
    cluster.start("probe", "a", &[])?;
    visit(&cluster, "a")?.ask("count")?;
    await_state(&cluster, "a", "failed")?;
    let told = cluster.cli(&["rewind", "a"])?;
    assert!(told.contains("It has failed again"), "{told}");
    Ok(())
}

#[test]
fn each_message_is_traced_under_its_own_revision_through_new_limits_and_new_code() -> Result<()> {
    let cluster = cluster(HISTORY)?;
    cluster.start("probe", "a", &[])?;
    let mut user = visit(&cluster, "a")?;
    user.ask("print first")?;
    deploy(&cluster, &format!("memory = '900MiB'\n{HISTORY}"))?;
    cluster.cli(&["upgrade", "a"])?;
    user.ask("print second")?;
    let revisions = Vec::from_iter(
        json_of(&cluster, &["trace", "a"])?
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["revision"].clone()),
    );
    assert_eq!(revisions, [1, 1, 2]);

    deploy(&cluster, &format!("env.NEW = '1'\n{HISTORY}"))?;
    let sent = std::thread::scope(|scope| -> Result<_> {
        let (upgrade, mut sent) = (scope.spawn(|| cluster.cli(&["upgrade", "a"])), 0);
        while !upgrade.is_finished() {
            user.ask("count")?;
            std::thread::sleep(Duration::from_millis(20));
            sent += 1;
        }
        upgrade.join().unwrap().map(|_| sent)
    })?;
    let turns = json_of(&cluster, &["trace", "a"])?;
    let mut traced = 0;
    for turn in &turns.as_array().unwrap()[3..] {
        let read = || json_of(&cluster, &["trace", "a", "--turn", &turn["turn"].to_string()]);
        traced += usize::from(turn["cause"] == "message" || read()?[0]["input"] == "count");
    }
    assert_eq!(traced, sent, "{turns}");
    Ok(())
}
