//! What TypeScript's frameworks need of the platform, and its errors.

mod departures;
mod dials;
mod frameworks;
mod network;
mod uploads;

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::process::{Child, Command, Output, Stdio};

use anyhow::{Context, Result, ensure};
use driftwood_lab::guest;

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
fn typescripts_variables_are_carried_in_place_or_else_refused_by_name() -> Result<()> {
    run_with_the_sdk("carrying.mjs", &[])
}

#[test]
fn a_generated_edit_of_typescript_is_refused_by_name_or_gives_the_state_of_a_native_run()
-> Result<()> {
    run_with_the_sdk("seeded-edits.mjs", &["0", "400"])
}

/// A build unpacks the SDK beside its packages. Those of earlier versions may be there too.
fn run_with_the_sdk(script: &str, arguments: &[&str]) -> Result<()> {
    let project = Project::bare("typescript", "main.ts", "")?;
    project.build()?;
    let (repository, sdk) = (guest::repository(), project.path("sdk"));
    let lock = fs::read(repository.join("sdk/js/package-lock.json"))?;
    let toolchains = fs::read_dir(guest::toolchains())?.flatten().map(|it| it.path());
    let mut toolchains = toolchains.filter(|it| it.join("complete").exists());
    let ours =
        toolchains.find(|it| fs::read(it.join("package-lock.json")).is_ok_and(|it| it == lock));
    output(Command::new("cp").arg("-r").arg(repository.join("sdk/js/.")).arg(&sdk))?;
    symlink(ours.context("no toolchain")?.join("node_modules"), project.path("node_modules"))?;
    let script = repository.join("crates/driftwood/tests/languages/typescript").join(script);
    output(Command::new("node").arg(script).arg(sdk).args(arguments)).map(drop)
}

/// The keys of `ENDINGS` in platform/endings.js.
const ENDINGS: [&str; 12] = [
    "rejects",
    "rejects-and-exits",
    "rejects-before-exit",
    "throws-in-a-timer",
    "throws-in-a-listener",
    "catches",
    "listens",
    "listens-for-exceptions",
    "reads-for-ever",
    "waits-for-ever",
    "uploads",
    "abandoned-gunzips",
];

/// Starts the server that the probes fetch from, which ends when it is dropped, and gives its URL.
fn start_server(project: &Project) -> Result<(Child, String)> {
    let mut node = Command::new("node");
    node.arg(project.path("server.js")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut server = node.spawn()?;
    let mut port = String::new();
    BufReader::new(server.stdout.take().context("no output")?).read_line(&mut port)?;
    Ok((server, format!("http://127.0.0.1:{}", port.trim())))
}

mod long {
    use super::*;

    /// One test, since compiling the module takes most of its time.
    #[test]
    fn web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node() -> Result<()> {
        let project = Project::copy_of("crates/driftwood/tests/languages/typescript/platform")?;
        let (_server, url) = start_server(&project)?;
        let manifest = fs::read_to_string(project.path("driftwood.toml"))?;
        let settings =
            format!("[env]\nSERVER = '{url}'\nSCRATCH = '/tmp'\n[[egress]]\nto = '{url}'");
        project.write("driftwood.toml", &format!("{manifest}{settings}"))?;
        let node = || {
            let mut node = Command::new("node");
            node.arg(project.path("main.js")).env("SERVER", &url).env("SCRATCH", project.path(""));
            node
        };

        // This installs the packages, which Node.js needs too.
        project.build()?;
        let expected = output(&mut node())?;
        ensure!(expected.contains("\ndates: "), "Node.js ended before the last probe");
        let (printed, complaints) = run(&project)?;
        for (ours, nodes) in printed.lines().zip(expected.lines()) {
            assert_eq!(ours, nodes);
        }
        // One probe writes a head of 8 MB, and closes without reading the refusal.
        let refusal = format!(
            "driftwood: a closed request to {url} was not sent: 413 {}\n",
            r#"{"error":{"type":"driftwood","message":"the request was not sent: a request may have 64 MiB, and its head 64 KiB"}}"#
        );
        assert_eq!((printed.len(), complaints), (expected.len(), refusal));

        let outcome = |run: &Output| (run.status.code(), String::from_utf8(run.stdout.clone()));
        for ending in ENDINGS {
            let ours = project.driftwood().args(["run", APP, "--", ending]).output()?;
            let complaints = String::from_utf8_lossy(&ours.stderr);
            assert_eq!(
                outcome(&ours),
                outcome(&node().arg(ending).output()?),
                "{ending}: {complaints}"
            );
        }
        Ok(())
    }

    #[test]
    fn an_edit_changes_only_the_script_unless_it_reaches_into_the_snapshot() -> Result<()> {
        let main = |text| format!("import {{ word }} from 'words'; console.log(word, '{text}');");
        // This file runs between two dependencies, with no other task in between.
        let own = |text| {
            format!(
                "import 'first'; globalThis.seen += '{text}'; Promise.resolve().then(() => seen = '');"
            )
        };
        let project = Project::bare(
            "typescript",
            "main.ts",
            &format!("import './own.ts'; {}", main("before")),
        )?;
        project.write("own.ts", &own("one"))?;
        project.write("node_modules/first/index.js", "export {}; globalThis.seen = 'first,';")?;
        project.write("node_modules/words/index.js", "export const word = `${seen},old`;")?;
        project.build()?;
        let before = fs::read(project.path("agent.wasm"))?;

        project.write("own.ts", &format!("{} import './more.ts';", own("two")))?;
        project.write("more.ts", "export {}; globalThis.seen += 'more,';")?;
        project.write("main.ts", &format!("import './own.ts'; {}", main("after")))?;
        assert_eq!(run(&project)?.0, "first,more,two,old after\n");
        let after = fs::read(project.path("agent.wasm"))?;
        let unchanged = before.iter().zip(&after).take_while(|(old, new)| old == new).count();
        assert!(after.len() - unchanged < 2000, "it differs from byte {unchanged} on");

        // A dependency has come to await, and a file that comes before it calls one that comes after.
        project.write("node_modules/words/index.js", "export const word = await String('new');")?;
        project.write("early.ts", "import { late } from './main.ts'; late();")?;
        let late = "import './early.ts'; export function late() { console.log('late'); }";
        project.write("main.ts", &format!("{late} {}", main("after")))?;
        assert_eq!(run(&project)?.0, "late\nnew after\n");
        Ok(())
    }
}

#[test]
fn a_package_whose_other_builds_differ_gets_the_one_for_node() -> Result<()> {
    const THREE_BUILDS: &str = r#"{"exports": {".":
        {"browser": "./browser.js", "node": {"import": "./node.js"}, "default": "./stubs.js"}}}"#;
    let main = "import 'iconv-lite'; import 'other'; import 'three';";
    let project = Project::bare("typescript", "main.ts", main)?;
    for name in ["iconv-lite", "other"] {
        let write = |file, text: &str| project.write(&format!("node_modules/{name}/{file}"), text);
        write("package.json", r#"{"exports": {"node": "./node.js", "default": "./web.js"}}"#)?;
        write("node.js", &format!("console.log('{name} for node')"))?;
        write("web.js", &format!("console.log('{name} for the web')"))?;
    }
    project.write("node_modules/three/package.json", THREE_BUILDS)?;
    for build in ["browser", "node", "stubs"] {
        let text = format!("console.log('three for {build}')");
        project.write(&format!("node_modules/three/{build}.js"), &text)?;
    }
    project.build()?;
    let module = String::from_utf8_lossy(&fs::read(project.path("agent.wasm"))?).into_owned();
    assert!(module.contains("iconv-lite for node") && module.contains("other for the web"));
    assert!(module.contains("three for node") && !module.contains("three for stubs"));
    Ok(())
}

#[test]
fn a_limit_on_memory_that_the_engine_cannot_reach_is_refused() -> Result<()> {
    let project = Project::bare("typescript", "main.ts", "")?;
    project.write("driftwood.toml", "name = 'agent'\nmodule = 'agent.wasm'\nmemory = '3GiB'")?;
    for command in ["build", "run"] {
        let error = output(project.driftwood().args([command, APP])).unwrap_err().to_string();
        assert!(error.contains("cannot use more than 2 GiB"), "{error}");
    }
    Ok(())
}

#[test]
fn what_is_unsupported_throws_and_uncaught_errors_are_logged_with_file_and_line() -> Result<()> {
    let source = include_str!("errors.ts");
    let project =
        Project::bare("typescript", "main.ts", "import 'tied'; import './lib/errors.ts';")?;
    let exports = r#"{ "exports": { "workerd": "./workers.js", "default": "./node.js" } }"#;
    project.write("node_modules/tied/package.json", exports)?;
    project.write("node_modules/tied/workers.js", "import 'cloudflare:sockets';")?;
    project.write("node_modules/tied/node.js", "import 'node:sqlite'; import 'node:test';")?;
    project.write("lib/errors.ts", source)?;
    project.write("node_modules/fragile/index.js", "\nexport function snap() { null.bend(); }")?;
    project.build()?;
    let Output { status, stdout, stderr } = project.driftwood().args(["run", APP]).output()?;
    let (printed, logged) = (String::from_utf8(stdout)?, String::from_utf8(stderr)?);
    assert_eq!(status.code(), Some(1), "{logged}");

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
