//! A parent's call runs once in its child.

use anyhow::Result;
use driftwood_lab::guest;

use crate::egress::{answer, key_of, request, server};
use crate::rig::{User, cluster, move_then_crash};

const HELPERS: &str = "http://helper.app.driftwood";

#[test]
fn a_child_carries_a_call_out_once_although_its_anchor_and_its_executor_die() -> Result<()> {
    let (tool, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = '{HELPERS}'"))?;
    let module = guest::build_wasm("crates/lab/probe")?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    cluster.deploy(&format!("name = 'helper'\nmodule = {module:?}\n{rule}"))?;
    let parent = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&parent, "anchor-0")?;
    assert_eq!(user.ask(&format!("send PUT {HELPERS}/kid"))?, "204 ");

    user.send(&format!("post {HELPERS}/kid/obey?do=post+http://{address}/"))?;
    let (_unanswered, first) = request(&tool)?;
    move_then_crash(&cluster, "a.kid")?;
    cluster.kill("anchor-0")?;
    // The child's own effect went through that anchor too.
    let (socket, second) = request(&tool)?;
    assert_eq!(key_of(&first), key_of(&second));
    answer(socket)?;

    assert_eq!(User::connect(&parent, "anchor-1")?.ask("posted")?, "200 1: 200 ok<nil>");
    assert_eq!(User::connect(&cluster.program("a.kid")?, "anchor-1")?.ask("count")?, "2");
    Ok(())
}
