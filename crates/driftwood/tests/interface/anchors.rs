//! What users see of anchors.

use anyhow::Result;
use driftwood_lab::{Role, wait};
use tungstenite::Message;

use crate::rig::{User, cluster};

#[test]
fn pings_are_answered_while_there_is_no_executor_and_nothing_sent_meanwhile_is_lost() -> Result<()>
{
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    cluster.kill_all(&cluster.names(Role::Executor)?)?;
    user.send("count")?;
    user.0.send(Message::Ping("anybody?".into()))?;
    assert_eq!(user.0.read()?, Message::Pong("anybody?".into()));
    cluster.restart("executor-1")?;
    assert_eq!(user.receive()?, "2");
    Ok(())
}

#[test]
fn a_draining_anchor_turns_users_away_and_closes_with_1012_at_its_deadline() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut leaving = User::connect(&program, "anchor-0")?;
    let mut staying = User::connect(&program, "anchor-1")?;
    cluster.cli(&["drain", "anchor-0", "--deadline", "1"])?;
    assert_eq!(leaving.close_code()?, 1012);
    assert!(User::connect(&program, "anchor-0").is_err());
    assert_eq!(staying.ask("count")?, "1");

    cluster.kill("anchor-0")?;
    cluster.restart("anchor-0")?;
    assert!(User::connect(&program, "anchor-0").is_err(), "a restart undid the drain");
    cluster.undrain("anchor-0")?;
    assert_eq!(User::connect(&program, "anchor-0")?.ask("count")?, "2");
    wait::until("both URLs to be listed", || Ok(cluster.program("a")?.urls == program.urls))
}
