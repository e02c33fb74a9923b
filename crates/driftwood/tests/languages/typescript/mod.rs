//! What TypeScript's frameworks need of the platform, and its errors.

mod frameworks;
mod network;

use std::fs;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};

use crate::project::{APP, Project, output};

/// Builds and runs the project, and returns its standard output and error.
fn run(project: &Project) -> Result<(String, String)> {
    project.build()?;
    let Output { status, stdout, stderr } = project.driftwood().args(["run", APP]).output()?;
    let (stdout, stderr) = (String::from_utf8(stdout)?, String::from_utf8(stderr)?);
    ensure!(status.success(), "{stdout}{stderr}");
    Ok((stdout, stderr))
}

#[test]
fn contexts_built_in_modules_and_text_behave_as_in_node() -> Result<()> {
    let project = Project::copy_of("crates/driftwood/tests/languages/typescript/platform")?;
    let expected = output(Command::new("node").arg(project.path("main.js")))?;
    ensure!(expected.contains("\ndates: "), "Node.js ended before the last probe");
    let (printed, complaints) = run(&project)?;
    for (ours, nodes) in printed.lines().zip(expected.lines()) {
        assert_eq!(ours, nodes);
    }
    assert_eq!((printed.len(), complaints.as_str()), (expected.len(), ""));
    Ok(())
}

#[test]
fn what_is_unsupported_throws_and_uncaught_errors_are_logged_with_file_and_line() -> Result<()> {
    let source = include_str!("errors.ts");
    let project = Project::bare("typescript", "main.ts", "import './lib/errors.ts';")?;
    project.write("lib/errors.ts", source)?;
    project.write("node_modules/fragile/index.js", "\nexport function snap() { null.bend(); }")?;
    let (printed, logged) = run(&project)?;

    assert_eq!(printed.matches("refused: ").count(), 6, "{printed}");
    assert!(printed.contains("child_process's spawn is not supported"), "{printed}");
    assert!(printed.ends_with("told of the last\n"), "{printed}");
    for message in ["nobody waits for this", "thrown by a timer"] {
        let line = 1 + source.lines().position(|line| line.contains(message)).context(message)?;
        assert!(logged.contains(&format!("{message}\n    at lib/errors.ts:{line}\n")), "{logged}");
    }
    assert!(logged.contains("at forgotten (lib/errors.ts:"), "{logged}");
    assert!(logged.contains("at snap (node_modules/fragile/index.js:2)"), "{logged}");
    assert_eq!(logged.matches("Uncaught").count(), 3, "{logged}");
    Ok(())
}

#[test]
fn an_edit_changes_only_the_script_unless_it_reaches_into_the_snapshot() -> Result<()> {
    let main = |text| format!("import {{ word }} from 'words'; console.log(word, '{text}');");
    let project = Project::bare("typescript", "main.ts", &main("before"))?;
    project.write("node_modules/words/index.js", "export const word = String('old');")?;
    project.build()?;
    let before = fs::read(project.path("agent.wasm"))?;

    project.write("main.ts", &main("after"))?;
    assert_eq!(run(&project)?.0, "old after\n");
    let after = fs::read(project.path("agent.wasm"))?;
    let unchanged = before.iter().zip(&after).take_while(|(old, new)| old == new).count();
    assert!(after.len() - unchanged < 1000, "it differs from byte {unchanged} on");

    // A dependency has changed, and a file that comes before it calls one that comes after.
    project.write("node_modules/words/index.js", "export const word = String('new');")?;
    project.write("early.ts", "import { late } from './main.ts'; late();")?;
    let late = "import './early.ts'; export function late() { console.log('late'); }";
    project.write("main.ts", &format!("{late} {}", main("after")))?;
    assert_eq!(run(&project)?.0, "late\nnew after\n");
    Ok(())
}
