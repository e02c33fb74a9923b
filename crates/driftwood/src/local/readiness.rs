//! Waiting for nodes to serve.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use driftwood_bookkeeper::transport;
use driftwood_controller::api::Client;
use driftwood_controller::view::{NodeState, NodeView};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::process::{Started, State, state};
use crate::cluster_file::{ClusterFile, Node, Role};
use crate::node::metadata;
use crate::probe;
use crate::report::failure;
use crate::security::Security;

const TIMEOUT: Duration = Duration::from_secs(120);
/// For programs to recover and the journal to be repaired, once every node serves.
const GREEN_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_STATUS_EVERY: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(25);
/// Each poll costs every server a handshake, while it is busy starting.
const POLL_TLS_EVERY: Duration = Duration::from_millis(100);
/// How long a node that cannot serve yet is watched, in case it fails outright.
const STARTUP_GRACE: Duration = Duration::from_millis(500);

/// Waits until each of `started` serves, or lacks other nodes without which it cannot. A dead
/// cluster can thus be brought back one node at a time, in any order.
///
/// Returns the role that is short of nodes, if that is why the wait ended.
pub async fn wait_until_serving(
    dir: &Path,
    started: &mut [Started],
    waiting_for: impl Fn(&Node),
) -> anyhow::Result<Option<Role>> {
    let began = Instant::now();
    loop {
        // Other commands may be starting other nodes.
        let cluster = ClusterFile::read(dir)?.context("cluster.json was deleted")?;
        let security = Security::load(cluster.certs(dir).as_deref(), false)?;
        let security = security.for_stores_only(cluster.tls_for_stores_only);
        let snapshot = Snapshot::take(&cluster, security, probe::patience(began)).await;
        let (mut laggard, mut lacking) = (None, None);
        for node in started.iter_mut() {
            if let Some(status) = node.exit_status() {
                return Err(startup_error(node, &format!("ended as it started ({status})")));
            }
            if !snapshot.serves(&node.node).await {
                let lacks =
                    snapshot.lacks(node.node.role).filter(|_| began.elapsed() > STARTUP_GRACE);
                lacking = lacking.or(lacks);
                laggard = laggard.or(lacks.is_none().then_some(&*node));
            }
        }
        match laggard {
            None => return Ok(lacking),
            Some(node) if began.elapsed() > TIMEOUT => {
                return Err(startup_error(node, &format!("does not serve after {TIMEOUT:?}")));
            }
            Some(laggard) => waiting_for(&laggard.node),
        }
        sleep(if snapshot.security.tls().is_some() { POLL_TLS_EVERY } else { POLL_EVERY }).await;
    }
}

/// Waits until `status` is green, or as near to it as waiting can bring it, and returns the problems
/// that are left.
pub async fn wait_until_green(client: &Client) -> anyhow::Result<Vec<String>> {
    let began = Instant::now();
    loop {
        let status = client.status().await?;
        if status.is_settled() || began.elapsed() > GREEN_TIMEOUT {
            return Ok(status.problems);
        }
        sleep(POLL_STATUS_EVERY).await;
    }
}

fn startup_error(started: &Started, what: &str) -> anyhow::Error {
    let Node { name, log, .. } = &started.node;
    failure(format!("{name} {what}{}", started.log_tail()), format!("see {}", log.display()))
}

/// The state of the cluster's nodes at one moment.
struct Snapshot<'a> {
    cluster: &'a ClusterFile,
    security: Security,
    /// Each running metadata node's name, and its mode if it has one.
    modes: Vec<(&'a str, Option<String>)>,
    /// `None` until a controller leads.
    members: Option<Vec<NodeView>>,
}

impl<'a> Snapshot<'a> {
    async fn take(cluster: &'a ClusterFile, security: Security, limit: Duration) -> Self {
        let network = &*security.server_network();
        let mode = async |node: &'a Node| {
            (&*node.name, metadata::mode_within(network, &node.address(0), limit).await)
        };
        let modes = join_all(running(cluster, Role::Metadata).map(mode)).await;
        let tls = security.tls().map(|tls| tls.to_controllers()).unwrap_or_default();
        let members = async |node: &Node| {
            probe::is_open(&node.address(0)).await.then_some(())?;
            let api = format!("{}://{}", security.http_scheme(), node.address(0));
            let client = Client::new(vec![api], Some(cluster.token.clone()));
            let client = client.with_tls(&tls).with_node_key(Some(cluster.shared_key()));
            timeout(limit, client.nodes()).await.ok()?.ok()
        };
        let answers = join_all(running(cluster, Role::Controller).map(members)).await;
        Self { cluster, security, modes, members: answers.into_iter().flatten().next() }
    }

    async fn serves(&self, node: &Node) -> bool {
        match node.role {
            Role::Executor | Role::Anchor => {
                let mut members = self.members.iter().flatten();
                members.any(|member| member.name == node.name && is_present(member.state))
            }
            Role::Controller => self.members.is_some() && probe::is_open(&node.address(0)).await,
            Role::Journal | Role::Store => {
                driftwood_bookkeeper::serves(transport(self.security.tls()), &node.address(0)).await
            }
            Role::Metadata => self.modes.iter().any(|(name, mode)| {
                *name == node.name && matches!(mode.as_deref(), Some("leader" | "follower"))
            }),
        }
    }

    /// A role that has too few nodes running for one of `role` to serve.
    fn lacks(&self, role: Role) -> Option<Role> {
        let needs: &[Role] = match role {
            Role::Metadata | Role::Journal | Role::Store | Role::Controller => &[Role::Metadata],
            Role::Anchor => &[Role::Metadata, Role::Controller],
            Role::Executor => &[Role::Metadata, Role::Controller, Role::Journal],
        };
        needs.iter().copied().find(|need| !self.has_enough(*need))
    }

    fn has_enough(&self, role: Role) -> bool {
        let count = running(self.cluster, role).count();
        let is_waiting = |(_, mode): &(_, Option<String>)| mode.as_deref() == Some("waiting");
        count == self.cluster.with_role(role).count()
            || match role {
                Role::Metadata => count >= 2 && !self.modes.iter().any(is_waiting),
                Role::Journal => count >= 2,
                _ => count >= 1,
            }
    }
}

/// A node that was drained may come back drained.
fn is_present(state: NodeState) -> bool {
    matches!(state, NodeState::Up | NodeState::Draining | NodeState::Drained)
}

fn running(cluster: &ClusterFile, role: Role) -> impl Iterator<Item = &Node> {
    cluster.with_role(role).filter(|node| state(node) == State::Running)
}
