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
        ("up ../other; ln -s ../other/embedded data", "data"),
        ("up .", "cluster.json"),
    ] {
        let complaint = complaint(script)?.unwrap_or_default();
        assert!(complaint.contains(&format!("{named} to programs")), "{script}: {complaint}");
    }
    assert_eq!(complaint("up .driftwood; up ..; touch ../shared.py; ln -s ../shared.py .")?, None);
    Ok(())
}
