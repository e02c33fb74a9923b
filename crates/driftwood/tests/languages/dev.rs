//! `driftwood dev` keeps a program running on the latest code that builds.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Child;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, wait};
use rustix::process::{Pid, Signal, kill_process};

use crate::DRIFTWOOD;
use crate::project::Project;

const PROGRAM: &str = "agent-dev";

/// The command, with its output going to a file inside the project.
struct Dev {
    process: Child,
    log: PathBuf,
    bytes_seen: usize,
}

impl Dev {
    fn start(cluster: &Cluster, project: &Project) -> Result<Self> {
        let log = project.path("dev.log");
        let (mut command, file) = (cluster.command(), File::create(&log)?);
        command.args(["dev", "--env", "WHO=world"]).arg(project.path(""));
        let process = command.stdout(file.try_clone()?).stderr(file).spawn()?;
        Ok(Self { process, log, bytes_seen: 0 })
    }

    /// Waits for `text` to be printed after whatever was last waited for.
    fn expect(&mut self, text: &str) -> Result<()> {
        let mut log = String::new();
        // A first build installs its tools, which may take longer than any one step of a cluster.
        let found = wait::for_value(text, 10 * wait::TIMEOUT, || {
            log = fs::read_to_string(&self.log)?;
            ensure!(self.process.try_wait()?.is_none(), "`dev` has exited");
            Ok(log[self.bytes_seen..].find(text))
        });
        self.bytes_seen += found.context(log)? + text.len();
        Ok(())
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// `source` prints GREETING and `$WHO`, and then waits for SECONDS.
fn edit_and_run(language: &str, main: &str, source: &str) -> Result<()> {
    let version =
        |greeting, seconds| source.replace("GREETING", greeting).replace("SECONDS", seconds);
    let project = Project::bare(language, main, &version("hello", "86400"))?;
    project.write("driftwood.toml", "name = 'agent'\nmodule = 'agent.wasm'")?;
    let cluster = Cluster::builder(DRIFTWOOD).executors(1).up()?;
    let mut dev = Dev::start(&cluster, &project)?;
    dev.expect("hello world")?;
    let first = cluster.program(PROGRAM)?;
    assert!(fs::read_to_string(&dev.log)?.contains(&first.urls["anchor-0"]));

    project.write(main, &version("hello", "(("))?;
    dev.expect("error: cannot build")?;
    dev.expect(main)?;
    assert_eq!(cluster.program(PROGRAM)?.urls, first.urls);

    project.write(main, &version("goodbye", "0"))?;
    dev.expect("goodbye world")?;
    dev.expect("agent-dev exited with code 0")?;
    assert_eq!(fs::read_to_string(&dev.log)?.matches("built in").count(), 2);

    kill_process(Pid::from_child(&dev.process), Signal::INT)?;
    assert!(
        wait::for_value("`dev` to end", wait::TIMEOUT, || Ok(dev.process.try_wait()?))?.success()
    );
    assert!(cluster.ps()?.is_empty());

    let deployed = "goodbye again";
    cluster.start("agent", "other", &[("WHO", "again".into())])?;
    wait::until(deployed, || Ok(cluster.cli(&["logs", "other"])?.contains(deployed)))
}

#[test]
fn dev_restarts_a_go_program_after_an_edit_and_outlives_a_broken_build() -> Result<()> {
    let source = r#"package main
        import ("os"; "time")
        func main() { println("GREETING", os.Getenv("WHO")); time.Sleep(SECONDS * time.Second) }"#;
    edit_and_run("go", "main.go", source)
}

#[test]
fn dev_restarts_a_python_program_after_an_edit_and_outlives_a_broken_build() -> Result<()> {
    let source =
        "import os, time\nprint('GREETING', os.environ['WHO'], flush=True)\ntime.sleep(SECONDS)";
    edit_and_run("python", "main.py", source)
}

#[test]
fn dev_restarts_a_typescript_program_after_an_edit_and_outlives_a_broken_build() -> Result<()> {
    let source = "console.log('GREETING', process.env.WHO); setTimeout(() => {}, SECONDS * 1000);";
    edit_and_run("typescript", "main.ts", source)
}

#[test]
fn dev_does_not_delete_a_program_of_another_app() -> Result<()> {
    let project = Project::bare("go", "main.go", "package main\nfunc main() {}")?;
    project.build()?;
    let cluster = Cluster::builder(DRIFTWOOD).executors(1).up()?;
    cluster.deploy(&format!("name = 'other'\nmodule = {:?}", project.path("agent.wasm")))?;
    cluster.start("other", PROGRAM, &[])?;
    let complaint = cluster.cli(&["dev", &project.path("").to_string_lossy()]).unwrap_err();
    assert!(complaint.to_string().contains("a program of another app"), "{complaint}");
    Ok(())
}
