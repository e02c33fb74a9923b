//! The dashboard, the chat example's page and pages that attack each other, in Chromium. Scripts
//! leave their screenshots in `target/tmp/screenshots`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, ClusterBuilder, Load, Storyteller, Workload, guest};

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");

/// Runs one of the scripts beside this file, and returns what it prints.
fn browse(script: &str, cluster: &Cluster) -> Result<String> {
    let deps = guest::repository().join(".deps/browser");
    ensure!(deps.join(".complete").exists(), "the browser is not installed: run `make browser`");
    let output = Command::new("node")
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/browser").join(script))
        .args([DRIFTWOOD.as_ref(), cluster.dir(), &deps])
        .arg(Path::new(env!("CARGO_TARGET_TMPDIR")).join("screenshots"))
        .output()
        .context("cannot run `node`")?;
    ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

#[test]
fn the_dashboard_shows_a_failover_and_moves_and_drains_without_a_user_noticing() -> Result<()> {
    let cluster = Cluster::builder(DRIFTWOOD).executors(3).up()?;
    let load = Load::start(&cluster, Workload::light(9))?;
    browse("dashboard.mjs", &cluster)?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

#[test]
fn the_chat_page_finishes_an_answer_on_one_socket_though_its_executor_is_killed() -> Result<()> {
    let module = guest::build_wasm("examples/chat")?;
    let cluster = Cluster::builder(DRIFTWOOD).anchors(1).up()?;
    let model = Storyteller::start()?;
    let url = model.url();
    cluster.deploy(&format!(
        "name = 'chat'\nmodule = {module:?}\n[[egress]]\nto = '{url}'\n\
         [env]\nOPENAI_BASE_URL = '{url}/v1'"
    ))?;
    cluster.start("chat", "agent", &[])?;

    let shown = browse("chat.mjs", &cluster)?;
    let (tool, answer) = shown.trim_end().split_once('\n').context("the script said too little")?;
    assert_eq!(answer, Storyteller::story(1, tool.rsplit(' ').next().unwrap_or_default()));
    assert_eq!(model.requests(), 2, "one request ends in the tool call, and one tells the story");
    Ok(())
}

fn browse_two_programs(script: &str, builder: ClusterBuilder) -> Result<()> {
    let (module, cluster) = (guest::build_wasm("crates/lab/probe")?, builder.anchors(1).up()?);
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}"))?;
    for name in ["evil", "victim"] {
        cluster.start("probe", name, &[])?;
    }
    browse(script, &cluster).map(drop)
}

#[test]
fn pages_at_path_urls_share_nothing_and_can_still_call_their_own_program() -> Result<()> {
    browse_two_programs("sandbox.mjs", Cluster::builder(DRIFTWOOD))
}

#[test]
fn under_a_wildcard_domain_each_program_has_cookies_and_storage_of_its_own() -> Result<()> {
    // Chromium resolves every name under `localhost` to loopback by itself.
    let builder = Cluster::builder(DRIFTWOOD).set("DRIFTWOOD_DOMAIN", "programs.localhost");
    browse_two_programs("origins.mjs", builder)
}
