//! The dashboard, the chat example's page and pages that attack each other, in Chromium. Scripts
//! leave their screenshots in `target/tmp/screenshots`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{BackgroundModel, Cluster, ClusterBuilder, Load, Storyteller, Workload, guest};

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");

/// Runs one of the scripts beside this file, and returns what it prints.
fn browse(script: &str, cluster: &Cluster) -> Result<String> {
    browse_with(script, cluster, "")
}

fn browse_with(script: &str, cluster: &Cluster, argument: &str) -> Result<String> {
    let deps = guest::repository().join(".deps/browser");
    ensure!(deps.join(".complete").exists(), "the browser is not installed: run `make browser`");
    let output = Command::new("node")
        .arg("--experimental-websocket")
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/browser").join(script))
        .args([DRIFTWOOD.as_ref(), cluster.dir(), &deps])
        .arg(Path::new(env!("CARGO_TARGET_TMPDIR")).join("screenshots"))
        .arg(argument)
        .env("DRIFTWOOD_TOOLCHAINS", guest::toolchains())
        .output()
        .context("cannot run `node`")?;
    ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// `DRIFTWOOD_TEST_PROGRAMS` sets how many.
#[test]
fn the_dashboard_finds_one_program_among_many_and_shows_its_name_as_text() -> Result<()> {
    let cluster = Cluster::builder(DRIFTWOOD).executors(3).up()?;
    for (app, code) in [("brief", ""), ("broken", "unreachable")] {
        let module = cluster.dir().join(app);
        let text =
            format!(r#"(module (memory (export "memory") 1) (func (export "_start") {code}))"#);
        std::fs::write(&module, wat::parse_str(text)?)?;
        cluster.deploy(&format!("name = '{app}'\nmodule = {module:?}"))?;
    }
    let count = std::env::var("DRIFTWOOD_TEST_PROGRAMS").unwrap_or_else(|_| "120".into());
    browse_with("table.mjs", &cluster, &count).map(drop)
}

#[test]
fn the_dashboard_shows_a_failover_and_moves_and_drains_without_a_user_noticing() -> Result<()> {
    let cluster = Cluster::builder(DRIFTWOOD).executors(3).up()?;
    let load = Load::start(&cluster, Workload::light(9))?;
    browse("dashboard.mjs", &cluster)?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

fn start_probe(builder: ClusterBuilder, name: &str) -> Result<Cluster> {
    let (module, cluster) = (guest::build_wasm("crates/lab/probe")?, builder.executors(2).up()?);
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}"))?;
    cluster.start("probe", name, &[])?;
    Ok(cluster)
}

#[test]
fn the_dashboard_reports_a_paused_controller_and_counts_the_pause_in_a_failover() -> Result<()> {
    browse("paused_controller.mjs", &start_probe(Cluster::builder(DRIFTWOOD), "p")?).map(drop)
}

mod replicated {
    use super::*;

    #[test]
    fn the_dashboard_of_a_replicated_cluster_marks_what_it_no_longer_knows() -> Result<()> {
        browse("lost_nodes.mjs", &Cluster::builder(DRIFTWOOD).replicated(true).up()?).map(drop)
    }
}

#[test]
fn the_dashboard_shows_and_acts_on_only_the_program_that_it_names() -> Result<()> {
    let cluster = start_probe(Cluster::builder(DRIFTWOOD), "first")?;
    let output = "a \x1b[1;31mred\x1b[0m word\n".repeat(200) + "the last line";
    let talker = format!(
        r#"(module
            (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
            (memory (export "memory") 1)
            (data (i32.const 16) {output:?})
            (func (export "_start")
                (i32.store (i32.const 0) (i32.const 16))
                (i32.store (i32.const 4) (i32.const {}))
                (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))))"#,
        output.len()
    );
    let module = cluster.dir().join("talker");
    std::fs::write(&module, wat::parse_str(talker)?)?;
    cluster.deploy(&format!("name = 'talker'\nmodule = {module:?}"))?;
    cluster.cli(&["start", "talker", "--name", "talker"])?;
    browse("program_page.mjs", &cluster).map(drop)
}

#[test]
fn the_dashboard_shows_each_turn_with_its_calls_and_keeps_text_as_text() -> Result<()> {
    browse("turns_page.mjs", &Cluster::builder(DRIFTWOOD).up()?).map(drop)
}

#[test]
fn the_dashboard_counts_programs_by_revision_and_rolls_an_app_back() -> Result<()> {
    let cluster = start_probe(Cluster::builder(DRIFTWOOD), "p")?;
    let module = guest::build_wasm("crates/lab/probe")?;
    // It fails as soon as its first call has been refused.
    cluster.deploy(&format!(
        "name = 'probe'\nmodule = {module:?}\nenv.FAIL_AFTER = 'http://closed.invalid/'"
    ))?;
    cluster.command().args(["upgrade", "p"]).output()?;
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}\nenv.CODE = 'fix'"))?;
    browse_with("releases.mjs", &cluster, &module.to_string_lossy()).map(drop)
}

fn chat_with_the_template(language: &str) -> Result<()> {
    browse_with("template_page.mjs", &Cluster::builder(DRIFTWOOD).up()?, language).map(drop)
}

#[test]
fn the_go_templates_page_shows_each_turn_as_it_went() -> Result<()> {
    chat_with_the_template("go")
}

#[test]
fn the_python_templates_page_shows_each_turn_as_it_went() -> Result<()> {
    chat_with_the_template("python")
}

#[test]
fn the_typescript_templates_page_shows_each_turn_as_it_went() -> Result<()> {
    chat_with_the_template("typescript")
}

#[test]
fn the_chat_page_finishes_an_answer_although_its_executor_its_anchor_and_its_network_are_lost()
-> Result<()> {
    let module = guest::build_wasm("examples/chat")?;
    let cluster = Cluster::builder(DRIFTWOOD).up()?;
    let model = Storyteller::start()?;
    let url = model.url();
    cluster.deploy(&format!(
        "name = 'chat'\nmodule = {module:?}\n[[egress]]\nto = '{url}'\nresume = 'last-event-id'\n\
         [env]\nOPENAI_BASE_URL = '{url}/v1'"
    ))?;
    cluster.start("chat", "agent", &[])?;

    let shown = browse("chat.mjs", &cluster)?;
    let (tool, answer) = shown.trim_end().split_once('\n').context("the script said too little")?;
    assert_eq!(answer, Storyteller::story(1, tool.rsplit(' ').next().unwrap_or_default()));
    assert_eq!(model.requests(), 2, "one request ends in the tool call, and one tells the story");
    Ok(())
}

#[test]
fn use_chat_gets_every_word_once_through_an_anchors_death_and_ten_seconds_offline() -> Result<()> {
    let module = guest::build_wasm("crates/runtime/tests/guests/relay")?;
    let (cluster, model) = (Cluster::builder(DRIFTWOOD).up()?, BackgroundModel::start()?);
    let (url, key) = (model.url(), BackgroundModel::KEY);
    cluster.deploy(&format!(
        "name = 'relay'\nmodule = {module:?}\nenv = {{ MODEL_URL = '{url}' }}\n[[egress]]\nto = '{url}'\n\
         resume = 'openai-responses'\nheaders = {{ Authorization = 'Bearer {key}' }}"
    ))?;
    cluster.start("relay", "agent", &[])?;

    let shown = browse_with("use_chat.mjs", &cluster, url)?;
    let [said] = &model.answers()[..] else { panic!("the model was not asked once") };
    assert!(said.contains(&format!(r#""text":"{} ""#, shown.trim_end())), "{shown}");
    assert!(model.resumptions() > 0);
    Ok(())
}

#[test]
fn in_node_the_client_behaves_as_the_standard_ones_and_outlives_its_sockets() -> Result<()> {
    let (module, cluster) =
        (guest::build_wasm("crates/lab/probe")?, Cluster::builder(DRIFTWOOD).up()?);
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}\n[ingress]\nresume = '10s'"))?;
    cluster.start("probe", "probe", &[])?;
    browse("client.mjs", &cluster).map(drop)
}

fn compare_with_the_standard_client(builder: ClusterBuilder) -> Result<()> {
    let (module, cluster) = (guest::build_wasm("crates/lab/probe")?, builder.anchors(1).up()?);
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}"))?;
    cluster.start("probe", "probe", &[])?;
    browse("differential.mjs", &cluster).map(drop)
}

#[test]
fn the_client_gives_what_nodes_own_classes_give() -> Result<()> {
    compare_with_the_standard_client(Cluster::builder(DRIFTWOOD))
}

#[test]
fn the_client_gives_what_chromiums_own_classes_give() -> Result<()> {
    // Only a page with an origin of its own can reach into a frame.
    let builder = Cluster::builder(DRIFTWOOD).set("DRIFTWOOD_DOMAIN", "programs.localhost");
    compare_with_the_standard_client(builder)
}

#[test]
fn the_client_follows_the_protocol_over_scripted_sockets() -> Result<()> {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/browser/scripted_sockets.mjs");
    let output = Command::new("node").arg(script).output().context("cannot run `node`")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    Ok(())
}

#[test]
fn the_guide_leads_from_a_template_to_a_product_with_logins_reconnects_and_a_webhook() -> Result<()>
{
    let cluster = Cluster::builder(DRIFTWOOD).set("DRIFTWOOD_JWKS_HOSTS", "127.0.0.1").up()?;
    browse("product.mjs", &cluster).map(drop)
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
