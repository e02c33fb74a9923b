//! What TypeScript's frameworks need of the platform, and its errors.

mod frameworks;
mod network;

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
    let (printed, logged) = run(&project)?;

    assert_eq!(printed.matches("refused: ").count(), 6, "{printed}");
    assert!(printed.contains("child_process's spawn is not supported"), "{printed}");
    assert!(printed.ends_with("told of the last\n"), "{printed}");
    for message in ["nobody waits for this", "thrown by a timer"] {
        let line = 1 + source.lines().position(|line| line.contains(message)).context(message)?;
        assert!(logged.contains(&format!("{message}\n    at lib/errors.ts:{line}\n")), "{logged}");
    }
    assert!(logged.contains("at forgotten (lib/errors.ts:"), "{logged}");
    assert_eq!(logged.matches("Uncaught").count(), 2, "{logged}");
    Ok(())
}
