//! `driftwood rewind`, and `fork --before`.

use anyhow::Result;
use driftwood_lab::{Cluster, wait};
use serde_json::{Value, json};

use crate::egress::{answer, key_of, request, server};
use crate::endings::make_diverge;
use crate::rig::{User, await_state, cluster, deploy, move_then_crash, refusal};

pub fn json_of(cluster: &Cluster, args: &[&str]) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.cli(&[args, &["--json"]].concat())?)?)
}

/// Its number, once it is finished.
pub fn last_turn(cluster: &Cluster, name: &str) -> Result<u64> {
    wait::for_value("a finished turn", wait::TIMEOUT, || {
        let turn = &json_of(cluster, &["inspect", name])?["last_turn"];
        Ok(turn["turn"].as_u64().filter(|_| turn["under_way"] == false))
    })
}

pub fn visit(cluster: &Cluster, name: &str) -> Result<User> {
    User::connect(&cluster.program(name)?, "anchor-0")
}

#[test]
fn a_failed_program_is_rewound_at_its_own_url_and_uses_no_key_again() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!([user.ask("count")?, user.ask("count")?], ["1", "2"]);
    let fatal = last_turn(&cluster, "a")? + 1;
    user.send(&format!("poison http://{address}/pay"))?;
    let (socket, sent) = request(&listener)?;
    answer(socket)?;
    await_state(&cluster, "a", "failed")?;

    let rewound = json_of(&cluster, &["rewind", "a"])?;
    assert_eq!(rewound["turns"], json!({"first": fatal, "last": fatal}));
    assert!(rewound["effects"][0]["key"] == key_of(&sent) && rewound["held"] == false, "{rewound}");
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!(user.ask("count")?, "3");
    assert!(last_turn(&cluster, "a")? > fatal + 1);
    move_then_crash(&cluster, "a")?;
    user.send(&format!("count-after http://{address}/pay"))?;
    let (socket, next) = request(&listener)?;
    answer(socket)?;
    assert!(user.receive()? == "4" && key_of(&next) != key_of(&sent));

    let kept = rewound["fork"].as_str().unwrap();
    assert!(cluster.cli(&["logs", kept])?.contains("panic: poisoned"));
    wait::until("its past to leave the journal", || {
        let history = &json_of(&cluster, &["inspect", kept])?["history"];
        Ok(history["latest"]["parent"]["spans"] == json!([]))
    })?;
    let turn = json_of(&cluster, &["trace", kept, "--turn", &fatal.to_string()])?;
    assert_eq!(turn[0]["input"], format!("poison http://{address}/pay"));
    // A fork's replay prints nothing of its parent's past, but fails if that lacks any chunk.
    let parent = &json_of(&cluster, &["inspect", kept])?["history"]["latest"]["parent"];
    let stored = parent["segments"].as_array().and_then(|it| it.last()).map(|it| &it["chunks"]);
    assert_eq!(stored.unwrap()["end"], parent["rescue"]["chunks"]);
    cluster.cli(&["replay", kept])?;
    wait::until("a green status", || Ok(json_of(&cluster, &["status"])?["problems"] == json!([])))
}

#[test]
fn following_a_log_shows_what_is_printed_after_a_rewind() -> Result<()> {
    use std::io::BufRead;

    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask("print a line that is longer than the next")?;
    let discarded = last_turn(&cluster, "a")?.to_string();
    let mut follower =
        cluster.command().args(["logs", "-f", "a"]).stdout(std::process::Stdio::piped()).spawn()?;
    let mut lines =
        std::io::BufReader::new(follower.stdout.take().unwrap()).lines().map_while(Result::ok);
    assert!(lines.any(|it| it.contains("longer")));
    cluster.cli(&["rewind", "a", "--before", &discarded])?;
    let mut user = visit(&cluster, "a")?;
    user.ask("print afterwards")?;
    user.send("exit 0")?;
    assert_eq!(lines.last().as_deref(), Some("afterwards"));
    assert!(follower.wait()?.success());
    Ok(())
}

#[test]
fn a_hung_program_is_rewound_with_every_finished_turn_and_its_waiting_user_gets_an_error()
-> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!([user.ask("count")?, user.ask("count")?], ["1", "2"]);
    user.send("spin 3600000")?;
    wait::until("checkpoints of the loop", || {
        Ok(json_of(&cluster, &["inspect", "a"])?["history"]["refuge"].is_object())
    })?;
    // Its next owner must know where the turn began.
    cluster.migrate("a", None)?;

    let told = cluster.cli(&["rewind", "a"])?;
    assert!(told.contains("which the paused fork a-left-2 keeps"), "{told}");
    assert_eq!(user.close_code()?, 1011);
    assert_eq!(User::connect(&program, "anchor-0")?.ask("count")?, "3");

    // The fork that keeps its past can be read, and can itself go back. It then outlives its program.
    let hung = json_of(&cluster, &["trace", "a-left-2"])?.as_array().unwrap().last().cloned();
    let hung = hung.unwrap()["turn"].to_string();
    let turn = json_of(&cluster, &["trace", "a-left-2", "--turn", &hung])?;
    assert_eq!(turn[0]["input"], "spin 3600000");
    cluster.cli(&["fork", "a-left-2", "--name", "b"])?;
    cluster.cli(&["rewind", "a-left-2"])?;
    cluster.remove("a")?;
    for name in ["b", "a-left-2"] {
        assert_eq!(visit(&cluster, name)?.ask("count")?, "3");
    }
    Ok(())
}

#[test]
fn a_diverged_program_is_rewound_to_a_chosen_turn_if_its_journal_can_be_read() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let program = cluster.start("probe", "a", &[])?;
    let count = |user: &mut User| -> Result<_> {
        user.send(&format!("count-after http://{address}/pay"))?;
        let (socket, sent) = request(&listener)?;
        answer(socket)?;
        Ok((user.receive()?, key_of(&sent).to_owned()))
    };
    let mut user = User::connect(&program, "anchor-0")?;
    count(&mut user)?;
    let (_, left_key) = count(&mut user)?;
    let left = last_turn(&cluster, "a")?;
    let (file, intact) = make_diverge(&cluster, "a")?;
    let before = ["rewind", "a", "--before", &left.to_string()];
    assert!(refusal(&cluster, &before).contains("can only be forked"));

    std::fs::write(file, intact)?;
    assert!(refusal(&cluster, &["rewind", "a"]).contains(&format!("--before {left}")));
    assert_eq!(json_of(&cluster, &before)?["effects"][0]["key"], left_key);
    let (counted, key) = count(&mut User::connect(&program, "anchor-0")?)?;
    assert!(counted == "2" && key != left_key && last_turn(&cluster, "a")? > left + 1);
    Ok(())
}

#[test]
fn a_fork_or_a_rewind_before_any_turn_has_that_moments_heap_and_files() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let mut turns = Vec::new();
    for count in 1..=3 {
        user.ask(&format!("write-file /tmp/f {count}"))?;
        user.ask("count")?;
        turns.push(last_turn(&cluster, "a")?.to_string());
    }
    let state = |name| -> Result<_> {
        let mut user = visit(&cluster, name)?;
        Ok([user.ask("read-file /tmp/f")?, user.ask("count")?])
    };
    assert!(refusal(&cluster, &["rewind", "a"]).contains(&format!("--before {}", turns[2])));
    assert!(refusal(&cluster, &["rewind", "a", "--before", "99"]).contains("no turn 99"));
    assert_eq!(
        json_of(&cluster, &["fork", "a", "--name", "b", "--before", &turns[1]])?["held"],
        true
    );
    assert_eq!(state("b")?, ["2", "2"]);

    let rewound = json_of(&cluster, &["rewind", "a", "--before", &turns[2]])?;
    assert_eq!(user.close_code()?, 1011);
    assert_eq!([state("a")?, state(rewound["fork"].as_str().unwrap())?], [["3", "3"], ["3", "4"]]);
    assert!(refusal(&cluster, &["rewind", "a", "--before", &turns[2]]).contains("is not kept"));
    cluster.cli(&["rewind", "a", "--before", &turns[0]])?;
    cluster.cli(&["replay", "a"])?;
    assert_eq!(state("a")?, ["1", "1"]);
    Ok(())
}

#[test]
fn a_history_leads_back_across_sleeps_and_two_upgrades_to_that_turns_own_code() -> Result<()> {
    let (listener, address) = server()?;
    let manifest = |code| {
        format!("env.CODE = '{code}'\n[history]\nkeep = '1h'\n[[egress]]\nto = 'http://{address}'")
    };
    let cluster = cluster(&manifest(1))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let mut turns = Vec::new();
    for count in 1..=6 {
        user.ask(&format!("write-file /tmp/f {count}"))?;
        user.send(&format!("count-after http://{address}/{count}"))?;
        answer(request(&listener)?.0)?;
        assert_eq!(user.receive()?, count.to_string());
        turns.push(last_turn(&cluster, "a")?.to_string());
        await_state(&cluster, "a", "sleeping")?;
        if count % 2 == 0 && count < 6 {
            deploy(&cluster, &manifest(count / 2 + 1))?;
            cluster.cli(&["upgrade", "a"])?;
        }
    }
    let state = |name| -> Result<_> {
        let mut user = visit(&cluster, name)?;
        Ok([user.ask("env CODE")?, user.ask("read-file /tmp/f")?, user.ask("count")?])
    };
    cluster.cli(&["fork", "a", "--name", "b", "--before", &turns[2]])?;
    assert_eq!(state("b")?, ["2", "3", "3"]);

    let rewound = json_of(&cluster, &["rewind", "a", "--before", &turns[1]])?;
    let urls = rewound["effects"].as_array().unwrap().iter().map(|it| it["url"].as_str().unwrap());
    assert!(urls.eq((2..=6).map(|it| format!("http://{address}/{it}"))), "{rewound}");
    assert_eq!(rewound["revision"], 1);
    move_then_crash(&cluster, "a")?;
    assert_eq!(state("a")?, ["1", "2", "2"]);
    cluster.cli(&["fork", "a", "--name", "c", "--before", &turns[3]])?;
    assert_eq!(state("c")?, ["2", "4", "4"]);
    cluster.cli(&["rewind", "a", "--before", &turns[0]])?;
    assert_eq!(state("a")?, ["1", "1", "1"]);

    // A turn that those have left behind leads back too, and brings the turns before it along.
    cluster.cli(&["rewind", "a", "--before", &turns[3]])?;
    assert_eq!(state("a")?, ["2", "4", "4"]);
    let listed = json_of(&cluster, &["trace", "a"])?;
    let is_left = |turn: &String| listed[turn.parse::<usize>().unwrap() - 1]["left_behind"] == true;
    assert_eq!(Vec::from_iter(turns.iter().map(is_left)), [false, false, false, true, true, true]);

    cluster.cli(&["stop", "a"])?;
    cluster.cli(&["fork", "a", "--name", "d", "--before", &turns[5]])?;
    assert_eq!(state("d")?, ["3", "6", "6"]);
    Ok(())
}

#[test]
fn a_program_whose_new_code_has_failed_is_rewound_to_its_old_code_and_files() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&rule)?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask("write-file /tmp/f old")?;
    user.ask("count")?;
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rule}"))?;
    cluster.cli(&["upgrade", "a"])?;
    user.ask("write-file /tmp/f new")?;
    answer(request(&listener)?.0)?;
    await_state(&cluster, "a", "failed")?;

    let rewound = json_of(&cluster, &["rewind", "a", "--before", "upgrade"])?;
    assert!(rewound["before_upgrade"] == true && rewound["revision"] == 1, "{rewound}");
    let mut user = visit(&cluster, "a")?;
    assert_eq!([user.ask("env FAIL_AFTER")?, user.ask("read-file /tmp/f")?], ["", "old"]);
    deploy(&cluster, "env.MENDED = '1'")?;
    cluster.cli(&["upgrade", "a"])?;
    assert_eq!(user.ask("count")?, "2");
    assert!(Some(last_turn(&cluster, "a")?) > rewound["turns"]["last"].as_u64());
    Ok(())
}

#[test]
fn a_rewind_names_the_files_of_cp_that_it_discards_and_no_others() -> Result<()> {
    let (cluster, file) = (cluster("[history]\nkeep = '1h'")?, tempfile::NamedTempFile::new()?);
    let copy = |to: &str| cluster.cli(&["cp", &file.path().to_string_lossy(), to]);
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask("count")?;
    last_turn(&cluster, "a")?;
    copy("a:/tmp/kept")?;
    user.ask("count")?;
    let discarded = last_turn(&cluster, "a")?.to_string();
    copy("a:/tmp/invoice")?;
    deploy(&cluster, "env.CODE = '2'\n[history]\nkeep = '1h'")?;
    cluster.cli(&["upgrade", "a"])?;
    copy("a:/tmp/receipt")?;
    user.ask("count")?;
    let last = last_turn(&cluster, "a")?.to_string();
    for (before, files) in
        [(&*last, json!([])), ("upgrade", json!(["/tmp/receipt"])), (&last, json!([]))]
    {
        assert_eq!(json_of(&cluster, &["rewind", "a", "--before", before])?["files"], files);
    }
    let told = cluster.cli(&["rewind", "a", "--before", &discarded])?;
    assert!(told.contains("since then:\n  /tmp/invoice\n  /tmp/receipt\n"), "{told}");
    Ok(())
}
