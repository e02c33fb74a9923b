//! `driftwood upgrade --dry-run`, of a program with handlers. The tests of the languages have `[upgrade]`.

use anyhow::Result;
use driftwood_lab::Cluster;
use serde_json::Value;

use crate::egress::{answer, request, server};
use crate::rig::{User, cluster, deploy};

fn dry_run(cluster: &Cluster) -> Result<(String, String)> {
    let output = cluster.command().args(["upgrade", "a", "--dry-run", "--json"]).output()?;
    let program = serde_json::from_slice::<Value>(&output.stdout)?["programs"][0].take();
    assert_eq!(output.status.success(), program["verdict"] != "refused", "{program}");
    Ok((program["verdict"].as_str().unwrap_or_default().into(), program["reasons"].to_string()))
}

#[test]
fn a_dry_run_has_the_latest_files_says_what_would_happen_and_changes_nothing() -> Result<()> {
    let (listener, address) = server()?;
    let manifest = |env| format!("{env}\n[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&manifest("env.NOTE_AT_END = ' asked'"))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!([user.ask("count")?, user.ask("write-file /tmp/notes mine")?], ["1", ""]);
    assert_eq!(dry_run(&cluster)?.0, "up_to_date");

    deploy(&cluster, &manifest("env.STATE = 'drops users'"))?;
    let (verdict, reasons) = dry_run(&cluster)?;
    assert!(verdict == "refused" && reasons.contains("403"), "{reasons}");

    // The new code traps unless it finds what the copy's handler has written, and then makes a call.
    let env = format!("env.NOTES_MUST_END = 'mine asked'\nenv.FAIL_AFTER = 'http://{address}/new'");
    deploy(&cluster, &manifest(&env))?;
    assert_eq!(dry_run(&cluster)?, ("ready".into(), "[]".into()));

    user.send(&format!("post http://{address}/old"))?;
    let (socket, first) = request(&listener)?;
    assert!(first.contains("/old"), "a copy has made a call: {first}");
    let (verdict, reasons) = dry_run(&cluster)?;
    assert!(verdict == "waits" && reasons.contains("an effect is under way"), "{reasons}");
    answer(socket)?;
    assert_eq!(user.receive()?, "200 ok");

    assert_eq!([user.ask("count")?, user.ask("read-file /tmp/notes")?], ["2", "mine"]);
    assert_eq!(cluster.program("a")?.epoch, program.epoch);
    Ok(())
}
