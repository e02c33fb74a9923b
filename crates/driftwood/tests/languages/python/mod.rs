//! Python's frameworks, its native extensions, and what its build must not share between programs.

mod cxx;
mod dials;
mod differential;
mod flushing;
mod idleness;
mod libraries;
mod sqlite;
mod users;

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use driftwood_lab::guest;

use crate::project::{Project, output};
use crate::turn::{Deployment, Tool};

fn agents(dir: &str) -> Result<Project> {
    let project = Project::copy_of(&format!("crates/driftwood/tests/languages/python/{dir}"))?;
    project.write("server.py", include_str!("server.py"))?;
    Ok(project)
}

mod longest {
    use super::*;

    #[test]
    fn openai_agents_the_mcp_client_fastapi_and_threads_each_take_a_turn_through_a_move_and_a_kill()
    -> Result<()> {
        let project = agents("with_wheels")?;
        let example = guest::repository().join("examples/openai-agents");
        fs::copy(example.join("main.py"), project.path("example.py"))?;
        let tested = fs::read_to_string(project.path("requirements.txt"))?;
        for pin in fs::read_to_string(example.join("requirements.txt"))?.lines() {
            assert!(tested.lines().any(|line| line == pin), "the example's {pin} is not tested");
        }
        project.build()?;
        let deployment = Deployment::new(&project.path("frameworks.wasm"))?;
        deployment.take_turn("example", Tool::Local)?;
        deployment.take_turn("openai-agents-mcp", Tool::Mcp)?;
        deployment.take_turn("mcp", Tool::Mcp)?;
        deployment.take_turn("fastapi", Tool::Local)?;
        deployment.take_turn("threads", Tool::Local)
    }

    #[test]
    fn langgraph_and_pydantic_ai_each_take_a_turn_through_a_move_and_a_kill() -> Result<()> {
        let project = agents("with_rust")?;
        project.build()?;
        let deployment = Deployment::new(&project.path("frameworks.wasm"))?;
        deployment.take_turn("langgraph", Tool::Approved)?;
        deployment.take_turn("pydantic-ai", Tool::Local)
    }

    #[test]
    fn pydantic_core_passes_its_own_tests() -> Result<()> {
        let project = Project::copy_of("crates/driftwood/tests/languages/python/pydantic_core")?;
        // The first build installs the SDK's pip, which can fetch a source distribution without building it.
        project.build()?;
        let stamp = fs::read_to_string(project.path(".driftwood-build/installed"))?;
        let pip = Path::new(stamp.lines().next().context("no SDK is named")?).join("target_pip.py");
        let source = tempfile::tempdir_in(project.path(".driftwood-build"))?;
        let mut fetch = Command::new("python3");
        fetch.env_remove("PIP_NO_INDEX");
        output(fetch.arg(pip).args(["source", "pydantic-core==2.50.5"]).arg(source.path()))?;
        fs::rename(source.path().join("tests"), project.path("tests"))?;
        project.build()?;

        let report = project.driftwood().args(["run", "agent/suite.wasm"]).output()?;
        let printed = String::from_utf8_lossy(&report.stdout);
        let summary = "5963 passed, 123 skipped, 13 deselected, 9 xfailed";
        assert!(report.status.success() && printed.contains(summary), "{printed}");
        Ok(())
    }
}

mod long {
    use super::*;

    #[test]
    fn an_edit_changes_only_the_files_unless_it_is_to_a_library_or_a_locked_version() -> Result<()>
    {
        let project = Project::bare("python", "main.py", "import six\nprint('old')")?;
        project.write("pyproject.toml", "[project]\ndependencies = ['six']")?;
        let lock = |version| {
            let package =
                |name, source| format!("[[package]]\nname = '{name}'\nsource = {{ {source} }}");
            let (own, six) =
                (package("agent", "virtual = '.'"), package("six", "registry = 'any'"));
            project.write("uv.lock", &format!("{own}\n{six}\nversion = '{version}'"))
        };
        let interpreter = || {
            project.build()?;
            anyhow::Ok(fs::metadata(project.path(".driftwood-build/interpreter.wasm"))?.modified()?)
        };
        let run = || output(project.driftwood().args(["run", "agent/agent.wasm"]));
        lock("1.15.0")?;
        let first = interpreter()?;
        project.write("moved.py", "import json, six")?;
        project.write(
            "main.py",
            "from os import path\nfrom moved import six\nprint(six.__version__)",
        )?;
        assert_eq!(interpreter()?, first);
        assert_eq!(run()?, "1.15.0\n");

        lock("1.16.0")?;
        assert_ne!(interpreter()?, first);
        project.write("main.py", "import six, absent")?;
        assert!(project.build().unwrap_err().to_string().contains("cannot import `absent`"));
        Ok(())
    }

    #[test]
    fn a_library_that_is_named_by_its_path_is_installed_afresh_and_may_seed_random() -> Result<()> {
        let main = "import price, random\nprint(price.VERSION, random.random())";
        let project = Project::bare("python", "main.py", main)?;
        project.write("requirements.txt", "libs/price")?;
        project.write("libs/price/pyproject.toml", "[project]\nname = 'price'\nversion = '1'")?;
        for version in ["faulty", "corrected"] {
            let source = format!("import random\nrandom.seed(3)\nVERSION = '{version}'");
            project.write("libs/price/src/price.py", &source)?;
            project.build()?;
        }
        let printed = output(project.driftwood().args(["run", "agent/agent.wasm"]))?;
        assert_eq!(printed, "corrected 0.23796462709189137\n");
        Ok(())
    }
}

#[test]
fn state_handlers_run_to_their_end_in_the_copy_of_main_that_serves_or_else_refuse() -> Result<()> {
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", guest::repository().join("sdk/python/guest"));
    output(python.args(["-B", "-c", include_str!("state_handlers.py")])).map(drop)
}

#[test]
fn variables_are_carried_in_place_or_else_refused_by_name() -> Result<()> {
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", guest::repository().join("sdk/python/guest"));
    let script = guest::repository().join("crates/driftwood/tests/languages/python/carrying.py");
    output(python.arg("-B").arg(script)).map(drop)
}

#[test]
fn a_generated_edit_is_refused_by_name_or_gives_the_state_of_a_native_run() -> Result<()> {
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", guest::repository().join("sdk/python/guest"));
    let script =
        guest::repository().join("crates/driftwood/tests/languages/python/seeded_edits.py");
    output(python.arg("-B").arg(script).args(["0", "400"])).map(drop)
}

#[test]
fn a_build_says_what_it_leaves_out_and_finds_a_package_in_src() -> Result<()> {
    run_beside_the_build_scripts(include_str!("project_files.py"))
}

fn run_beside_the_build_scripts(script: &str) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", guest::repository().join("sdk/python")).current_dir(&dir);
    output(python.args(["-B", "-c", script])).map(drop)
}

#[test]
fn a_rust_compiler_that_warns_is_used_all_the_same() -> Result<()> {
    run_beside_the_build_scripts(include_str!("warning_rustc.py"))
}

#[test]
fn a_dependencys_manifest_that_python_cannot_parse_does_not_fail_the_build() -> Result<()> {
    run_beside_the_build_scripts(include_str!("dependencies_toml.py"))
}
