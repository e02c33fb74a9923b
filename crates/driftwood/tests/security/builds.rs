//! What `driftwood build` packs of a Python project.

use std::process::Command;

use anyhow::{Result, ensure};
use driftwood_lab::guest;

/// The complaint of the step that copies the project, once `script` has filled that.
fn complaint(script: &str) -> Result<Option<String>> {
    let top = tempfile::tempdir()?;
    let script = format!(
        "mkdir project; cd project; touch main.py
         up() {{ mkdir -p $1/embedded; touch $1/cluster.json $1/secrets.key $1/embedded/x; }}
         {script}"
    );
    ensure!(Command::new("sh").args(["-ec", &script]).current_dir(&top).status()?.success());
    let mut python = Command::new("python3");
    python.args(["-Bc", "import build, sys; build.copy(*sys.argv[1:])"]);
    python.args(["project", "copy"].map(|name| top.path().join(name)));
    let output = python.current_dir(guest::repository().join("sdk/python")).output()?;
    Ok((!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned()))
}

#[test]
fn a_python_build_packs_nothing_of_a_local_cluster() -> Result<()> {
    for (script, named) in [
        ("up .driftwood; ln -s .driftwood/cluster.json prompt.txt", "prompt.txt"),
        ("up .other; ln -s .other/embedded data", "data"),
        ("up .", "cluster.json"),
    ] {
        let complaint = complaint(script)?.unwrap_or_default();
        let expected = format!("{named} to programs: it is part of the cluster");
        assert!(complaint.contains(&expected), "{script}: {complaint}");
    }
    assert_eq!(
        complaint("up .driftwood; up ..; mkdir lib; touch lib/a.py; ln -s lib/a.py .")?,
        None
    );
    Ok(())
}

#[test]
fn a_python_build_follows_only_links_that_stay_in_the_project() -> Result<()> {
    for (script, why) in [
        ("touch ../key; ln -s ../key data", "out of the project"),
        ("mkdir ../keys; ln -s ../keys .hidden; ln -s .hidden data", "out of the project"),
        ("ln -s . data", "back to a directory"),
        ("ln -s data data", "nowhere"),
        ("touch .env; ln -s .env data", "to .env, which is hidden"),
        ("mkdir .git; touch .git/config; ln -s .git/config data", "to .git/config, which is"),
        ("mkdir -p lib/.aws; ln -s lib/.aws data", "to lib/.aws, which is hidden"),
    ] {
        let complaint = complaint(script)?.unwrap_or_default();
        assert!(complaint.contains(&format!("data to programs: it leads {why}")), "{complaint}");
    }
    assert_eq!(complaint("mkdir lib ../env; ln -s lib other; ln -s ../env .venv")?, None);
    Ok(())
}

#[test]
fn requirements_are_read_as_windows_saves_them() -> Result<()> {
    let project = tempfile::tempdir()?;
    let script = "import pathlib, requirements, sys
project = pathlib.Path(sys.argv[1])
for encoding in ('utf-8', 'utf-16-le', 'utf-16-be'):
    (project / 'requirements.txt').write_bytes('\\ufeffsix\\r\\n'.encode(encoding))
    assert requirements.read(project).wanted.split() == ['six'], encoding";
    let mut python = Command::new("python3");
    python.args(["-Bc", script]).arg(project.path());
    ensure!(python.current_dir(guest::repository().join("sdk/python")).status()?.success());
    Ok(())
}
