//! Which nodes a local cluster has, and the command that runs each.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Context;
use driftwood_protocol::FormatLevel;

use super::ports::Ports;
use crate::cluster_file::{ClusterFile, Node, Role};

pub(super) const SECRETS_KEY: &str = "secrets.key";

/// What may differ between local clusters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Whether the stores are servers, and not files.
    pub replicated: bool,
    /// Whether every port speaks TLS.
    pub tls: bool,
    /// Whether replicated stores do without it, and so are open to the machine's other users.
    pub insecure: bool,
    /// How many executors.
    pub executors: usize,
    /// How many racks the executors are dealt over.
    pub racks: usize,
    /// How many zones those racks are dealt over.
    pub zones: usize,
    /// How many anchors.
    pub anchors: usize,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            replicated: false,
            tls: false,
            insecure: false,
            executors: 3,
            racks: 3,
            zones: 1,
            anchors: 2,
        }
    }
}

impl Shape {
    /// The shape that `cluster` has.
    pub fn of(cluster: &ClusterFile) -> Self {
        let racks: BTreeSet<_> = cluster.with_role(Role::Executor).map(|node| &node.rack).collect();
        let zones: BTreeSet<_> = cluster.with_role(Role::Executor).map(|node| &node.zone).collect();
        let replicated = cluster.with_role(Role::Metadata).next().is_some();
        Self {
            replicated,
            tls: cluster.has_tls(),
            insecure: replicated && !cluster.has_tls() && !cluster.tls_for_stores_only,
            executors: cluster.with_role(Role::Executor).count(),
            racks: racks.len(),
            zones: zones.len(),
            anchors: cluster.with_role(Role::Anchor).count(),
        }
    }

    fn count(&self, role: Role) -> usize {
        match (role, self.replicated) {
            (Role::Executor, _) => self.executors,
            (Role::Anchor, _) => self.anchors,
            (Role::Metadata | Role::Journal | Role::Store, false) => 0,
            (Role::Controller, false) => 1,
            (Role::Controller, true) => 2,
            (Role::Metadata | Role::Journal | Role::Store, true) => 3,
        }
    }
}

/// Each role in the order of starting, and how many consecutive ports a node of it needs. The
/// last is for metrics.
const ROLES: [(Role, u16); 6] = [
    (Role::Metadata, 4),
    (Role::Journal, 2),
    (Role::Store, 2),
    (Role::Controller, 3),
    (Role::Anchor, 3),
    (Role::Executor, 2),
];

/// A cluster of which no node has been started.
pub(super) fn plan(shape: &Shape, dir: &Path, ports: &mut Ports) -> anyhow::Result<ClusterFile> {
    let (mut nodes, scheme) = (Vec::new(), scheme(shape.tls));
    for (role, port_count) in ROLES {
        for index in 0..shape.count(role) {
            let mut node = Node {
                name: format!("{role}-{index}"),
                role,
                rack: format!("rack-{}", index % shape.racks),
                zone: (role == Role::Executor && shape.zones > 1)
                    .then(|| format!("zone-{}", index % shape.racks % shape.zones)),
                pid: 0,
                pid_started: 0,
                dir: PathBuf::new(),
                log: PathBuf::new(),
                ports: ports.take(port_count)?,
                metrics: None,
            };
            node.metrics = Some(format!("{scheme}://{}", node.address(node.ports.len() - 1)));
            place(&mut node, dir);
            nodes.push(node);
        }
    }
    let controllers = nodes.iter().filter(|node| node.role == Role::Controller);
    let apis: Vec<_> = controllers.map(|node| format!("{scheme}://{}", node.address(0))).collect();
    let [token, node_key] = [new_key(), new_key()];
    let api = match &apis[..] {
        [only] => only.clone(),
        _ => format!("{scheme}://127.0.0.1:{}", ports.take(1)?[0]),
    };
    let tls_for_stores_only = shape.replicated && !shape.tls && !shape.insecure;
    let made_at_format = Some(FormatLevel::CURRENT);
    Ok(ClusterFile { made_at_format, api, apis, token, node_key, tls_for_stores_only, nodes })
}

pub(super) fn new_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn scheme(has_tls: bool) -> &'static str {
    if has_tls { "https" } else { "http" }
}

/// Points a node's paths into `dir`, which may have been moved since the node last ran.
pub(super) fn place(node: &mut Node, dir: &Path) {
    node.dir = dir.join(&node.name);
    node.log = dir.join(format!("logs/{}.log", node.name));
}

/// The `driftwood node` command for `node`.
pub(super) fn command(cluster: &ClusterFile, node: &Node, dir: &Path) -> anyhow::Result<Command> {
    let addresses = |role: Role, port: usize| {
        cluster.with_role(role).map(|node| node.address(port)).collect::<Vec<_>>().join(",")
    };
    let (controllers, zookeepers) = (addresses(Role::Controller, 1), addresses(Role::Metadata, 0));
    let [metadata, journal, store] = match cluster.with_role(Role::Store).next() {
        Some(_) => ["zk", "bk", "bk"].map(|scheme| format!("{scheme}://{zookeepers}")),
        None => ["metadata", "journal", "store"]
            .map(|store| format!("file://{}/embedded/{store}", dir.display())),
    };
    let stores = ["--metadata", &metadata, "--journal", &journal, "--store", &store];

    let mut command = Command::new(std::env::current_exe().context("cannot find this binary")?);
    command.args(["node", &node.role.to_string(), "--name", &node.name]);
    command.args(["--rack", &node.rack, "--dir"]).arg(&node.dir);
    command.args(node.zone.iter().flat_map(|zone| ["--zone", zone]));
    command.args(["--listen", &node.address(0)]);
    if let Some((_, address)) = node.metrics.as_ref().and_then(|url| url.split_once("://")) {
        command.args(["--metrics-listen", address]);
    }
    if node.role != Role::Controller {
        command.args(["--controllers", &controllers]);
    }
    match node.role {
        Role::Executor => command.args(stores),
        Role::Anchor => command.args(["--link-listen", &node.address(1)]),
        Role::Controller => {
            command.args(["--control-listen", &node.address(1)]).args(stores);
            command.args(cluster.shared_api().map(|address| format!("--shared-listen={address}")));
            let Shape { tls, insecure, .. } = Shape::of(cluster);
            command.args((!tls && !insecure).then_some("--own-user-only"));
            command.args(tls.then(|| format!("--authority={}/certs", dir.display())));
            let servers = [Role::Metadata, Role::Journal, Role::Store];
            let servers = servers.into_iter().flat_map(|role| cluster.with_role(role));
            command.args(servers.map(|it| format!("--node-name={}={}", it.address(0), it.name)));
            command.arg("--secrets-key-file").arg(dir.join(SECRETS_KEY))
        }
        Role::Journal => command.args(["--metadata", &metadata]),
        Role::Metadata => {
            let fingerprint = dir.join(format!("run/{}.fingerprint", node.name));
            command.args(["--peers", &zookeepers, "--disk-fingerprint"]).arg(fingerprint)
        }
        // They share a disk with the journal, whose syncs wait for whatever is ahead of them.
        Role::Store => command.args(["--metadata", &metadata, "--set", "numAddWorkerThreads=1"]),
    };
    // The user's own certificates are for some other cluster.
    command.env_remove("DRIFTWOOD_CERTS");
    if let Some(certs) = cluster.certs(dir) {
        command.arg("--certs").arg(certs.with_file_name(&node.name));
        command.args(cluster.tls_for_stores_only.then_some("--tls-for-stores-only"));
    }
    command.env("DRIFTWOOD_TOKEN", &cluster.token).env("DRIFTWOOD_NODE_KEY", &cluster.node_key);
    command.stdin(Stdio::null());
    Ok(command)
}
