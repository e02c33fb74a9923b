//! Each template hands its conversation to an edited copy of itself, and its forks draw apart.
//!
//! This goes on with a program that another test has built and talked to, which saves most of its cost.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, Program, Provider};

use crate::project::{APP, Project};
use crate::streams::{PROGRAM, User};

/// Has the template end each turn with a number from its language's ordinary generator.
fn edit(language: &str, project: &Project) -> Result<()> {
    let (main, edits): (_, &[_]) = match language {
        "go" => (
            "main.go",
            &[
                (r#"say("done", """#, r#"say("done", fmt.Sprint(rand.Int())"#),
                ("\"log\"", "\"log\"\n\"math/rand/v2\""),
            ],
        ),
        "python" => (
            "main.py",
            &[
                (r#"say("done")"#, r#"say("done", str(randrange(10**18)))"#),
                ("import os", "import os\nfrom random import randrange"),
            ],
        ),
        // It gives none if `performance.now()` has begun again, since the monotonic clock begins at 1 s and goes on.
        _ => (
            "main.ts",
            &[(
                r#"say("done")"#,
                r#"const behind = Number(process.hrtime.bigint()) / 1e6 - performance.now();
                say("done", behind > 1000.5 ? "" : String(Math.random()))"#,
            )],
        ),
    };
    let mut source = fs::read_to_string(project.path(main))?;
    for (old, new) in edits {
        ensure!(source.contains(old), "the template has changed");
        source = source.replacen(old, new, 1);
    }
    project.write(main, &source)
}

/// A dry run names what is missing, and prints the section that the template has. The upgrade is refused.
fn forget_the_conversation(project: &Project, cluster: &Cluster) -> Result<()> {
    let (manifest, path) =
        (fs::read_to_string(project.path("driftwood.toml"))?, project.path("forgetful.toml"));
    fs::write(&path, manifest.replace(r#"keep = ["conversation"]"#, ""))?;
    cluster.cli(&["deploy", &path.to_string_lossy()])?;
    let complaint = "`conversation` is in neither `keep` nor `drop`";

    let tried = cluster.command().args(["upgrade", "--app", APP, "--dry-run"]).output()?;
    let found = String::from_utf8(tried.stdout)?;
    ensure!(!tried.status.success() && found.contains(complaint), "{found}");
    let section = found.split_once("[upgrade]\n").context(found.clone())?.1;
    ensure!(
        section.lines().count() == 3 && section.lines().all(|it| manifest.contains(it)),
        "{found}"
    );

    let refusal = cluster.cli(&["upgrade", PROGRAM]).err().context("it was upgraded")?;
    ensure!(format!("{refusal:#}").contains(complaint), "{refusal:#}");

    // The SDK answers for it, so the program's own routes are not asked.
    let (before, section) = manifest.split_once("[upgrade]").context("no section")?;
    fs::write(&path, format!("{before}{}", section.split_once("\n\n").map_or("", |it| it.1)))?;
    cluster.cli(&["deploy", &path.to_string_lossy()])?;
    let refusal = cluster.cli(&["upgrade", PROGRAM]).err().context("it was upgraded")?;
    ensure!(format!("{refusal:#}").contains("the manifest has no `[upgrade]`"), "{refusal:#}");
    Ok(())
}

/// The program has had one turn, and its model now answers with nothing.
pub fn upgrade_and_fork(
    language: &str,
    project: &Project,
    provider: &Provider,
    cluster: &Cluster,
    user: User,
) -> Result<()> {
    edit(language, project)?;
    project.build()?;
    if language != "go" {
        forget_the_conversation(project, cluster)?;
    }
    cluster.cli(&["deploy", &project.path("driftwood.toml").to_string_lossy()])?;
    let found = cluster.cli(&["upgrade", PROGRAM, "--dry-run"])?;
    let carried = if language == "go" { "what its own handlers give" } else { "conversation" };
    ensure!(found.starts_with("would take") && found.contains(carried), "{found}");
    cluster.cli(&["upgrade", PROGRAM])?;

    let (mut users, mut draws) = (vec![user], BTreeSet::new());
    let mut take_turn = |user: &mut User| {
        user.0.send("Again.".into())?;
        let done = user.receive()?;
        ensure!(done.kind == "done" && !done.text.is_empty(), "{done:?}");
        ensure!(draws.insert(done.text), "a number was drawn twice");
        let prompt = provider.last_prompt();
        let parts = ["Count for me.", "assistant", "Again."];
        ensure!(parts.iter().all(|part| prompt.contains(part)), "it has forgotten: {prompt}");
        Ok(())
    };
    take_turn(&mut users[0])?;
    for name in ["one", "two"] {
        let fork: Program = serde_json::from_str(&cluster.cli(&[
            "fork",
            PROGRAM,
            "--name",
            name,
            "--release",
            "--json",
        ])?)?;
        let mut user = User::connect(&fork)?;
        ensure!(user.receive()?.kind == "history");
        users.push(user);
    }
    users.iter_mut().try_for_each(take_turn)
}
