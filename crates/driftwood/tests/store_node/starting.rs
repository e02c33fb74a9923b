//! The moment between a bookie's launcher and its JVM.

use std::os::unix::fs::PermissionsExt;
use std::{fs, thread};

use anyhow::{Result, ensure};
use driftwood_lab::{Role, wait};

use crate::rig::{NODES, Rig, builder};

/// Stands in for `java`, and holds a JVM back for as long as the file `hold` exists.
const JAVA: &str = r#"#!/bin/sh
while [ "$1" != -fullversion ] && [ -e "$JAVA_HOME/hold" ]; do touch "$JAVA_HOME/held"; sleep 0.1; done
exec "$REAL_JAVA" "$@"
"#;

#[test]
fn a_bookie_waits_for_metadata_nodes_that_go_away_just_as_it_starts() -> Result<()> {
    let home = tempfile::tempdir()?;
    let [java, hold, held] = ["bin/java", "hold", "held"].map(|file| home.path().join(file));
    fs::create_dir(home.path().join("bin"))?;
    fs::write(&java, JAVA)?;
    fs::set_permissions(&java, fs::Permissions::from_mode(0o755))?;
    let real_java = driftwood::servers::java()?.get_program().to_owned();
    let builder = builder().executors(1).anchors(1).set("REAL_JAVA", real_java);
    let rig = Rig::up(builder.set("JAVA_HOME", home.path()), "")?;
    let (cluster, metadata) = (&rig.cluster, rig.cluster.names(Role::Metadata)?);

    cluster.kill(NODES[0])?;
    fs::write(&hold, "")?;
    thread::scope(|scope| {
        let up = scope.spawn(|| cluster.restart(NODES[0]));
        wait::until("the launcher to finish", || Ok(held.exists()))?;
        metadata.iter().try_for_each(|node| cluster.pause(node))?;
        fs::remove_file(&hold)?;
        wait::until("the bookie to time out", || {
            ensure!(cluster.node(NODES[0])?.is_alive(), "it has given up");
            let log = fs::read_to_string(cluster.dir().join("logs/store-0.log"))?;
            Ok(log.contains("the bookie is still waiting"))
        })?;
        metadata.iter().try_for_each(|node| cluster.resume(node))?;
        up.join().expect("no panic")
    })?;
    rig.await_green()
}
