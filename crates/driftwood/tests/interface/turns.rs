//! A program's last turn, as `inspect` and the API show it.

use anyhow::Result;
use driftwood_lab::{Cluster, wait};
use serde_json::Value;

use crate::egress::{answer, request, server};
use crate::rig::{User, await_state, cluster, deploy, move_then_crash};

/// Its number and its cause, once it is under way or not as wanted.
fn last_turn(cluster: &Cluster, is_under_way: bool) -> Result<String> {
    let mut turn = Value::Null;
    wait::until("the turn", || {
        let inspection: Value = serde_json::from_str(&cluster.cli(&["inspect", "a", "--json"])?)?;
        turn = inspection["last_turn"].clone();
        Ok(turn["under_way"] == is_under_way)
    })?;
    assert_eq!(turn["ms"].is_null(), is_under_way);
    Ok(format!("{} {}", turn["turn"], turn["cause"].as_str().unwrap_or_default()))
}

#[test]
fn inspect_shows_a_turn_under_way_and_numbers_go_on_through_a_move_a_crash_a_sleep_and_an_upgrade()
-> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&rule)?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert_eq!(last_turn(&cluster, false)?, "1 request");

    user.send(&format!("count-after http://{address}/"))?;
    let (call, _) = request(&listener)?;
    move_then_crash(&cluster, "a")?;
    assert_eq!(last_turn(&cluster, true)?, "2 message");
    answer(call)?;
    assert_eq!(user.receive()?, "1");
    await_state(&cluster, "a", "sleeping")?;
    assert_eq!(last_turn(&cluster, false)?, "2 message");
    let text = cluster.cli(&["inspect", "a"])?;
    assert!(text.contains("by a user's message, finished after"), "{text}");

    deploy(&cluster, &format!("env.NEW = '1'\n{rule}"))?;
    cluster.cli(&["upgrade", "a"])?;
    assert_eq!(last_turn(&cluster, false)?, "2 message");
    assert_eq!(user.ask("env NEW")?, "1");
    assert_eq!(last_turn(&cluster, false)?, "3 message");
    Ok(())
}
