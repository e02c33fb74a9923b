//! A build that cannot work says what is wrong, and what to do.

use anyhow::Result;

use crate::project::{APP, Project, output};

#[track_caller]
fn assert_refused(outcome: Result<impl std::fmt::Debug>, culprit: &str, advice: &str) {
    let complaint = outcome.unwrap_err().to_string();
    let (problem, help) = complaint.split_once("help: ").unwrap_or((&complaint, ""));
    assert!(problem.contains(culprit) && help.contains(advice), "{complaint}");
}

#[test]
fn a_missing_tool_is_named() -> Result<()> {
    for (language, tool) in [("go", "`go`"), ("python", "`python3`"), ("typescript", "`node`")] {
        let project = Project::new(language)?;
        let outcome =
            output(project.driftwood().args(["build", APP]).env("PATH", project.path("")));
        assert_refused(outcome, tool, "install");
    }
    Ok(())
}

#[test]
fn a_python_package_with_native_code_is_named() -> Result<()> {
    let project = Project::bare("python", "main.py", "import regex")?;
    project.write("requirements.txt", "regex==2026.12.32")?;
    assert_refused(project.build(), "`regex` has native code", "pure Python");
    Ok(())
}

#[test]
fn a_python_import_that_nothing_provides_is_found_by_the_build() -> Result<()> {
    let project = Project::bare("python", "main.py", "import helper")?;
    project.write("helper.py", "import json\nimport yaml")?;
    assert_refused(project.build(), "helper.py:2: cannot import `yaml`", "requirements.txt");
    Ok(())
}

#[test]
fn a_javascript_package_that_needs_native_code_is_named() -> Result<()> {
    let project = Project::bare("typescript", "main.ts", "import 'quick'")?;
    project.write("node_modules/quick/index.js", "require('./build/quick.node')")?;
    assert_refused(project.build(), "`quick` has native code", "pure JavaScript");
    Ok(())
}
