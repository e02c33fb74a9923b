//! Programs that start and call programs of their own.

use anyhow::Result;
use driftwood_lab::{Cluster, guest};

use crate::rig::{User, await_state, cluster, deploy};

const HELPERS: &str = "http://helper.app.driftwood";

fn cluster_with_helpers() -> Result<Cluster> {
    let cluster = cluster(&format!("[[egress]]\nto = '{HELPERS}'"))?;
    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'helper'\nmodule = {module:?}"))?;
    Ok(cluster)
}

fn names(cluster: &Cluster) -> Result<Vec<String>> {
    Ok(cluster.ps()?.into_iter().map(|program| program.name).collect())
}

#[test]
fn a_child_is_started_once_however_its_parent_and_the_controller_die() -> Result<()> {
    let cluster = cluster_with_helpers()?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let (start, owner) = (
        format!(r#"send PUT {HELPERS}/kid {{"env":{{"TASK":"dig"}}}}"#),
        cluster.executor_of("a")?,
    );
    cluster.kill("controller-0")?;
    user.send(&start)?;
    cluster.kill(&owner)?;
    cluster.restart("controller-0")?;
    assert_eq!(user.receive()?, "204 ");

    let mut child = User::connect(&cluster.program("a.kid")?, "anchor-1")?;
    assert_eq!([child.ask("count")?, child.ask("env TASK")?], ["1", "dig"]);
    cluster.restart(&owner)?;
    cluster.replace("anchor-0")?;
    assert_eq!(user.ask(&start)?, "204 ");
    assert_eq!(child.ask("count")?, "2");
    assert_eq!(names(&cluster)?, ["a", "a.kid"]);

    cluster.kill("controller-0")?;
    let seen = user.ask(&format!("post {HELPERS}/kid/show?x=1 my-key"))?;
    assert!(seen.starts_with("200 POST /show?x=1\n") && seen.contains("my-key"), "{seen}");
    cluster.restart("controller-0")?;

    for _ in 0..2 {
        assert_eq!(user.ask(&format!("send DELETE {HELPERS}/kid"))?, "204 ");
    }
    assert_eq!(names(&cluster)?, ["a"]);
    assert!(user.ask(&format!("post {HELPERS}/kid/show"))?.starts_with("404"));
    Ok(())
}

#[test]
fn a_program_reaches_no_children_but_its_own_and_starts_no_app_that_is_not_listed() -> Result<()> {
    let cluster = cluster_with_helpers()?;
    let user_of = |name| User::connect(&cluster.start("probe", name, &[])?, "anchor-0");
    let (mut a, mut b) = (user_of("a")?, user_of("b")?);
    cluster.start("helper", "a.stranger", &[])?;
    assert_eq!(a.ask(&format!("send PUT {HELPERS}/kid"))?, "204 ");

    for (method, path, status) in [
        ("GET", "stranger/show", "404"),
        ("GET", "kid/.driftwood/state", "404"),
        ("GET", "kid/%2edriftwood/state", "404"),
        ("PUT", "two.parts", "400"),
    ] {
        let answer = a.ask(&format!("send {method} {HELPERS}/{path}"))?;
        assert!(answer.starts_with(status) && answer.contains("was not sent"), "{path}: {answer}");
    }
    let mut stranger = User::connect(&cluster.program("a.stranger")?, "anchor-0")?;
    assert_eq!(stranger.ask("count")?, "1");
    for method in ["PUT", "DELETE"] {
        assert_eq!(a.ask(&format!("send {method} {HELPERS}/stranger"))?, "204 ");
    }
    assert_eq!(stranger.ask("count")?, "2");
    assert!(b.ask(&format!("post {HELPERS}/kid/show"))?.starts_with("404"));
    assert!(a.ask("send PUT http://probe.app.driftwood/kid")?.starts_with("error"));

    cluster.cli(&["stop", "a"])?;
    cluster.remove("a")?;
    assert!(user_of("a")?.ask(&format!("post {HELPERS}/kid/show"))?.starts_with("404"));
    assert_eq!(names(&cluster)?, ["a", "a.kid", "a.stranger", "b"]);
    Ok(())
}

#[test]
fn a_rescue_takes_over_its_parents_child_and_a_retried_parent_no_longer_reaches_it() -> Result<()> {
    let cluster = cluster_with_helpers()?;
    deploy(&cluster, &format!("memory = '64MiB'\n[[egress]]\nto = '{HELPERS}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let (start, call) = (format!("send PUT {HELPERS}/kid"), format!("post {HELPERS}/kid/show"));
    assert_eq!(user.ask(&start)?, "204 ");
    user.send("hoard 80")?;
    await_state(&cluster, "a", "failed")?;

    cluster.cli(&["fork", "a", "--name", "b"])?;
    let mut rescued = User::connect(&cluster.program("b")?, "anchor-0")?;
    assert_eq!(rescued.ask(&start)?, "204 ");
    assert!(rescued.ask(&call)?.starts_with("200"));
    assert_eq!(names(&cluster)?, ["a", "a.kid", "b"]);

    deploy(&cluster, "memory = '256MiB'")?;
    cluster.cli(&["retry", "a"])?;
    let refusal = User::connect(&cluster.program("a")?, "anchor-0")?.ask(&call)?;
    assert!(refusal.starts_with("409"), "{refusal}");
    Ok(())
}
