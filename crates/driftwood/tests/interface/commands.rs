//! Commands that race, outlast moves, or are wrong.

use std::collections::BTreeSet;
use std::process::Stdio;

use anyhow::Result;
use driftwood_lab::{guest, wait};

use crate::rig::{User, cluster, move_then_crash};

#[test]
fn following_a_log_across_moves_and_crashes_shows_each_line_once() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let follower = cluster.command().args(["logs", "-f", "a"]).stdout(Stdio::piped()).spawn()?;
    for line in ["one", "two", "three"] {
        user.ask(&format!("print {line}"))?;
        move_then_crash(&cluster, "a")?;
    }
    user.send("exit 0")?;
    let output = follower.wait_with_output()?;
    let lines = String::from_utf8(output.stdout)?;
    assert!(output.status.success());
    assert_eq!(lines.lines().skip(1).collect::<Vec<_>>(), ["one", "two", "three"]);
    Ok(())
}

#[test]
fn no_command_panics_when_its_reader_has_left() -> Result<()> {
    let cluster = cluster("")?;
    for (arguments, code) in [
        (&["up", "--detach"][..], 0),
        (&["new", "--lang", "go", "agent"], 0),
        (&["nodes"], 0),
        (&["inspect", "nobody"], 1),
    ] {
        let (_, unread) = std::io::pipe()?;
        let mut command = cluster.command();
        command
            .args(arguments)
            .current_dir(cluster.dir())
            .stdout(unread.try_clone()?)
            .stderr(unread);
        assert_eq!(command.status()?.code(), Some(code), "{arguments:?}");
    }
    Ok(())
}

#[test]
fn of_racing_starts_one_gets_each_name_and_every_url_works_at_once() -> Result<()> {
    let cluster = cluster("[env]\nWHO = 'nobody'")?;
    let racers: Vec<_> = (0..16).collect();
    let draws = wait::for_all(&racers, usize::MAX, |racer| {
        let who = format!("racer={racer}");
        let Ok(program) =
            cluster.start("probe", &format!("p{}", racer % 8), &[("WHO", who.clone())])
        else {
            return Ok(None);
        };
        let mut user = User::connect(&program, &format!("anchor-{}", racer % 2))?;
        assert_eq!(user.ask("env WHO")?, who);
        wait::for_all(&[(); 3], 3, |()| cluster.migrate(&program.name, None))?;
        user.ask("entropy").map(Some)
    })?;
    assert_eq!(draws.iter().flatten().count(), 8);
    assert_eq!(draws.iter().flatten().collect::<BTreeSet<_>>().len(), 8);
    Ok(())
}

#[test]
fn a_wrong_command_or_manifest_is_refused_with_its_reason_and_changes_nothing() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    for (command, reason) in [
        ("start nothing --name b", "no app"),
        ("start probe --name a", "already"),
        ("start probe --name ../b", "cannot be the name"),
        ("start probe --name b --env NOVALUE", "="),
        ("migrate b", "no program"),
        ("migrate a --to anchor-0", "no executor"),
        ("drain nobody", "no node"),
        ("undrain nobody", "no node"),
        ("stop b", "no program"),
        ("up --detach --only nobody", "nobody"),
    ] {
        let refusal = cluster.cli(&command.split(' ').collect::<Vec<_>>()).unwrap_err().to_string();
        assert!(refusal.split_once("failed:").unwrap().1.contains(reason), "{refusal}");
    }
    let module = format!("module = {:?}", guest::build_wasm("crates/lab/probe")?);
    let not_wasm = format!("module = {:?}", guest::repository().join("Cargo.toml"));
    for (manifest, reason) in [
        ("module = 'missing.wasm'".into(), "missing.wasm"),
        (not_wasm, "WebAssembly"),
        (format!("{module}\nmemory = 'lots'"), "memory"),
        (format!("{module}\njournal = 'sloppy'"), "strict"),
        (format!("{module}\n[[egress]]\nto = 'ftp://host'"), "ftp"),
        (format!("{module}\n[[egress]]\nto = 'http://host'\nretry = 'twice'"), "never"),
    ] {
        let refusal = cluster.deploy(&format!("name = 'probe'\n{manifest}")).unwrap_err();
        assert!(refusal.to_string().contains(reason), "{refusal}");
    }
    assert_eq!(user.ask("count")?, "1");
    assert_eq!(cluster.ps()?.len(), 1);
    Ok(())
}
