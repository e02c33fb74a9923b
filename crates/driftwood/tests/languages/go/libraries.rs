//! Go's frameworks and drivers, with no configuration for Driftwood.

use anyhow::{Result, ensure};
use driftwood_lab::{Cluster, wait};

use super::postgres::Postgres;
use crate::DRIFTWOOD;
use crate::project::Project;
use crate::streams::User;
use crate::turn::{Deployment, Tool};

#[test]
fn the_go_mcp_client_takes_a_turn_through_a_move_and_a_kill() -> Result<()> {
    let project = Project::copy_of("crates/driftwood/tests/languages/go/mcp")?;
    project.build()?;
    Deployment::new(&project.path("mcp.wasm"))?.take_turn("mcp", Tool::Mcp)
}

#[test]
fn the_eino_example_takes_a_turn_through_a_move_and_a_kill() -> Result<()> {
    let project = Project::copy_of("examples/eino")?;
    project.build()?;
    Deployment::new(&project.path("eino.wasm"))?.take_turn("eino", Tool::Local)
}

fn rows(user: &mut User) -> Result<String> {
    let event = user.receive()?;
    ensure!(event.kind == "rows", "{event:?}");
    Ok(event.text)
}

fn query(user: &mut User, sql: &str) -> Result<String> {
    user.0.send(sql.into())?;
    rows(user)
}

#[test]
fn pgx_holds_a_transaction_open_through_a_move_and_a_kill() -> Result<()> {
    const SESSION: &str = "select pg_backend_pid() || '/' || pg_current_xact_id()";
    const NOTES: &str = "select text from notes order by id";
    const WAITERS: &str = "select count(*)::text from pg_locks where not granted";
    let project = Project::copy_of("crates/driftwood/tests/languages/go/pgx")?;
    project.build()?;
    let (postgres, cluster) = (Postgres::start()?, Cluster::builder(DRIFTWOOD).executors(2).up()?);
    let (module, port) = (project.path("pgx.wasm"), postgres.port);
    cluster.deploy(&format!(
        "name = 'pgx'\nmodule = {module:?}\n[[egress]]\nto = 'tcp://localhost:{port}'"
    ))?;
    let program = cluster.start("pgx", "mine", &[("DATABASE_URL", postgres.url())])?;
    let (writer, observer) = (&mut User::connect(&program)?, &mut User::connect(&program)?);
    query(observer, "create table notes (id serial, text text)")?;
    query(observer, "select pg_advisory_lock(1)::text")?;

    query(writer, "begin")?;
    let session = query(writer, SESSION)?;
    query(writer, "insert into notes (text) values ('first')")?;
    cluster.migrate("mine", None)?;
    // This statement waits in the server for the observer's lock, so the kill finds it unanswered.
    let blocked =
        "insert into notes (text) select 'second' from pg_advisory_xact_lock(1) returning text";
    writer.0.send(blocked.into())?;
    wait::until("the insert to block", || Ok(query(observer, WAITERS)? == "1"))?;
    cluster.kill(&cluster.executor_of("mine")?)?;
    query(observer, "select pg_advisory_unlock(1)::text")?;
    assert_eq!(rows(writer)?, "second");

    assert_eq!(query(writer, SESSION)?, session);
    assert_eq!(query(observer, NOTES)?, "");
    query(writer, "commit")?;
    assert_eq!(query(observer, NOTES)?, "first second");
    let log = postgres.log()?;
    for statement in [": begin", "'first'", "'second'", ": commit"] {
        assert_eq!(log.matches(statement).count(), 1, "{statement} in {log}");
    }
    Ok(())
}
