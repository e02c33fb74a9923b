//! A cluster on this machine: one process per node, and one directory for them all.
//!
//! ```text
//! DIR/cluster.json      the nodes, their ports and their pids
//! DIR/secrets.key       what the controllers encrypt secrets with
//! DIR/certs/            the authority, each node's credentials, and the commands', if any speak TLS
//! DIR/NODE/             each node's disk
//! DIR/logs/NODE.log     each node's output
//! DIR/embedded/         the three stores, unless they are replicated
//! DIR/run/              the lock on cluster.json, and the metadata nodes' disk fingerprints
//! ```
//!
//! No process watches over the nodes. Each command finds out afresh which of them are running.

mod copies;
mod layout;
mod ports;
mod process;
mod readiness;

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use driftwood_protocol::FormatLevel;
use driftwood_tls::{Authority, Roles};
use rustix::process::{Signal, geteuid};
use tokio::time::{sleep, timeout};

pub use self::copies::read;
pub use self::layout::Shape;
use self::ports::Ports;
pub use self::process::{Lifetime, Started, State, state};
pub use self::readiness::{wait_until_green, wait_until_serving};
use crate::cluster_file::{ClusterFile, Node, Role};
use crate::replacement::Outcome;
use crate::report::failure;
use crate::servers;

/// Longer than all that a successor waits for, unless it or the old process is paused.
const REPLACEMENT_MAX: Duration = Duration::from_secs(65);
const REPLACED_POLL: Duration = Duration::from_millis(10);

/// What a cluster's directory holds, beside its nodes' disks.
const OWN_NAMES: [&str; 6] =
    ["cluster.json", layout::SECRETS_KEY, "certs", "logs", "embedded", "run"];

/// Whether the file of this name in a cluster's directory is one of the cluster's own.
pub fn owns(cluster: &ClusterFile, name: &str) -> bool {
    OWN_NAMES.contains(&name) || cluster.nodes.iter().any(|node| node.name == name)
}

/// Fails if `dir`, or any of a cluster's files in it, is another user's. Under /tmp, anybody could
/// have made it first, with keys, links, pids and an API of their own choosing.
pub fn check_owner(dir: &Path) -> anyhow::Result<()> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.file_name());
    let is_own = |name: &str| {
        let role = name.split_once('-').and_then(|(role, _)| role.parse::<Role>().ok());
        OWN_NAMES.contains(&name) || role.is_some()
    };
    let own = entries.filter(|name| name.to_str().is_some_and(is_own)).map(|name| dir.join(name));
    // With the dot it is what a link leads to, and without it the link.
    for path in [dir.to_owned(), dir.join(".")].into_iter().chain(own) {
        let owner = fs::symlink_metadata(&path).map_or(0, |it| it.uid());
        if ![0, geteuid().as_raw()].contains(&owner) {
            return Err(failure(
                format!(
                    "{} belongs to user {owner}, who could take over the cluster",
                    path.display()
                ),
                "choose another --dir, or run this as that user",
            ));
        }
    }
    Ok(())
}

/// The right to start and stop a cluster's nodes. Other commands wait while it is held.
#[derive(Debug)]
pub struct Locked {
    dir: PathBuf,
    _lock: File,
}

impl Locked {
    /// Locks the cluster in `dir`, an absolute path, creating the directory if need be.
    pub fn acquire(dir: &Path) -> anyhow::Result<Self> {
        let cannot_use = || format!("cannot use {} for a cluster", dir.display());
        // Heaps and journals hold private conversations.
        let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
        // Only now, or another user could make it in between.
        check_owner(dir)?;
        made.with_context(cannot_use)?;
        let lock = || -> io::Result<File> {
            // A directory that already holds other files keeps its permissions. Our own
            // subdirectories are private either way.
            if fs::read_dir(dir)?.next().is_none() && fs::metadata(dir)?.uid() == geteuid().as_raw()
            {
                fs::set_permissions(dir, Permissions::from_mode(0o700))?;
            }
            for part in ["logs", "run"] {
                DirBuilder::new().recursive(true).mode(0o700).create(dir.join(part))?;
            }
            let lock = File::create(dir.join("run/lock"))?;
            lock.lock().map(|()| lock)
        };
        let lock = lock().with_context(cannot_use)?;
        Ok(Self { dir: dir.to_owned(), _lock: lock })
    }

    /// The cluster, if one was ever started here.
    pub fn read(&self) -> anyhow::Result<Option<ClusterFile>> {
        read(&self.dir)
    }

    /// Lays out a new cluster and starts all its nodes.
    pub fn create(
        &self,
        shape: &Shape,
        lifetime: Lifetime,
    ) -> anyhow::Result<(ClusterFile, Vec<Started>)> {
        self.write_secrets_key().context("cannot write the key for secrets")?;
        // Other clusters learn which ports are ours from cluster.json, so they wait until it exists.
        let mut ports = Ports::reserve_for(&self.dir)?;
        let mut cluster = layout::plan(shape, &self.dir, &mut ports)?;
        if let Some(certs) = cluster.certs(&self.dir) {
            let (authority, names) =
                (Authority::open(&self.dir.join("certs"))?, ["localhost", "127.0.0.1"]);
            authority.issue(&names, Roles::ALL, &certs)?;
            for node in &cluster.nodes {
                authority.issue(&names, node.role.into(), &certs.with_file_name(&node.name))?;
            }
        }
        let started = self.start(&mut cluster, |_| true, lifetime)?;
        Ok((cluster, started))
    }

    /// The directory is not synced here: writing cluster.json does that afterwards.
    fn write_secrets_key(&self) -> io::Result<()> {
        let path = self.dir.join(layout::SECRETS_KEY);
        // Data may be here already, from a cluster whose cluster.json was deleted.
        if fs::metadata(&path).is_ok_and(|key| key.len() > 0) {
            return Ok(());
        }
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(&rand::random::<[u8; 32]>())?;
        file.sync_all()
    }

    /// Starts those of the chosen nodes that are not running. They all start together, and each
    /// waits for those that it needs, as they would on separate machines.
    pub fn start(
        &self,
        cluster: &mut ClusterFile,
        chosen: impl Fn(&Node) -> bool,
        lifetime: Lifetime,
    ) -> anyhow::Result<Vec<Started>> {
        self.check_format(cluster)?;
        // An empty key is one that anybody has.
        if cluster.node_key.is_empty() {
            cluster.node_key = layout::new_key();
        }
        find_successors(cluster);
        copies::check_alone(cluster)?;
        let due = |node: &Node| chosen(node) && process::settled_state(node) == State::Gone;
        let due: Vec<usize> =
            (0..cluster.nodes.len()).filter(|i| due(&cluster.nodes[*i])).collect();
        let is_store = |role| matches!(role, Role::Journal | Role::Metadata | Role::Store);
        if due.iter().any(|i| is_store(cluster.nodes[*i].role)) {
            servers::java()?;
        }
        let (mut started, mut gate) = (Vec::new(), process::Gate::new()?);
        for index in due {
            layout::place(&mut cluster.nodes[index], &self.dir);
            let command = layout::command(cluster, &cluster.nodes[index], &self.dir)?;
            started.push(process::spawn(
                gate.hold(&command)?,
                &mut cluster.nodes[index],
                lifetime,
            )?);
        }
        cluster.write(&self.dir)?;
        gate.open()?;
        Ok(started)
    }

    /// Has a process of this binary take over from the anchor at `index`. Returns the old one, which
    /// may still be finishing handshakes.
    ///
    /// It lets go of the lock while it waits, perhaps for a controller that has yet to be started.
    /// Dropping the future calls the replacement off, unless it is too late for that.
    pub async fn replace(self, cluster: &mut ClusterFile, index: usize) -> anyhow::Result<Node> {
        find_successors(cluster);
        let (old, mut new) = (cluster.nodes[index].clone(), cluster.nodes[index].clone());
        let name = &old.name;
        if old.role != Role::Anchor {
            let advice = "others are drained, killed and started with --only, which stalls nobody";
            return Err(failure(format!("{name} is not an anchor"), advice));
        }
        if state(&old) != State::Running {
            let advice = "start it with --only, or send SIGCONT if it is paused";
            return Err(failure(format!("{name} is not running"), advice));
        }
        let mut command = layout::command(cluster, &old, &self.dir)?;
        // Its certificates and limits were given in the environment, and stay unless given anew.
        let ours: Vec<_> = command.get_envs().map(|(name, _)| name.to_owned()).collect();
        command.envs(process::environment(&old).into_iter().filter(|(name, _)| {
            let is_setting = |start: &&str| name.as_encoded_bytes().starts_with(start.as_bytes());
            let is_given = ours.contains(name) || std::env::var_os(name).is_some();
            ["DRIFTWOOD_", "SSL_CERT_"].iter().any(is_setting) && !is_given
        }));
        let outcome = Outcome::of(&mut command)?;
        let mut started = process::spawn(command, &mut new, Lifetime::Detached)?;
        started.release();
        let Self { dir, _lock } = self;
        drop(_lock);
        let Ok(has_taken_over) = timeout(REPLACEMENT_MAX, outcome.wait()).await else {
            return Err(failure(
                format!(
                    "the new process of {name} (pid {}) has neither taken over nor ended",
                    new.pid
                ),
                "send SIGCONT to either process if it is paused; the old one goes on unless it has let go",
            ));
        };
        if !has_taken_over? {
            let tail = started.log_tail();
            // The old one may have died meanwhile, or have let go just before the new one did.
            let what = match crate::node::anchor::is_serving(&old.dir).await {
                true => format!("{name} was not replaced, and its old process goes on:{tail}"),
                false => format!(
                    "{name} was not replaced, and its old process does not answer:{tail}\n\
                     help: if that has ended, so have its connections; start it again with --only"
                ),
            };
            return Err(failure(what, format!("its log is {}", old.log.display())));
        }
        // Another command may have recorded a successor meanwhile, which took over either before ours
        // or after it. Whichever of the two has been replaced is about to end.
        loop {
            let locked = Self::acquire(&dir)?;
            *cluster = locked.read()?.context("cluster.json has been deleted")?;
            let recorded = &cluster.nodes[index];
            let (theirs, ours) = (state(recorded), state(&new));
            if recorded.pid == old.pid || theirs == State::Gone && ours != State::Gone {
                cluster.nodes[index] = new;
                cluster.write(&dir)?;
                break;
            }
            if recorded.pid == new.pid
                || ours == State::Gone
                || [theirs, ours].contains(&State::Paused)
            {
                break;
            }
            drop(locked);
            sleep(REPLACED_POLL).await;
        }
        Ok(old)
    }

    /// Nodes refuse metadata that they cannot read, but by then the stores have been started on it.
    /// cluster.json does not record an upgrade, so only the nodes can detect a raised level.
    fn check_format(&self, cluster: &ClusterFile) -> anyhow::Result<()> {
        let cannot = format!("cannot start the cluster in {}", self.dir.display());
        match cluster.made_at_format {
            None => Err(failure(
                format!("{cannot}: it is in an unknown format"),
                "go on with the version that made it, or choose another --dir",
            )),
            Some(level) if level > FormatLevel::CURRENT => level.check().map(drop).context(cannot),
            Some(_) => Ok(()),
        }
    }

    /// Kills every node, paused or not, and returns how many there were. Data stays.
    pub fn stop(&self, cluster: &ClusterFile) -> anyhow::Result<usize> {
        let anchors: Vec<_> =
            cluster.with_role(Role::Anchor).flat_map(process::of_anchor).collect();
        let unrecorded = anchors.iter().filter(|it| !cluster.nodes.contains(it));
        let all = cluster.nodes.iter().chain(unrecorded);
        let live: Vec<_> = all.filter(|node| state(node) != State::Gone).collect();
        // Stop them all before killing any. Otherwise the last ones would start failovers.
        for signal in [Signal::STOP, Signal::KILL] {
            live.iter().try_for_each(|node| process::signal(node, signal))?;
        }
        match live.iter().find(|node| process::settled_state(node) != State::Gone) {
            None => Ok(live.len()),
            Some(node) => Err(failure(
                format!("{} (pid {}) was killed but has not ended", node.name, node.pid),
                "it is probably waiting for a disk; try again once that answers",
            )),
        }
    }
}

/// Notes the processes that have taken anchors over without a command that lived to record it.
fn find_successors(cluster: &mut ClusterFile) {
    for node in cluster.nodes.iter_mut().filter(|node| node.role == Role::Anchor) {
        // One that only waits for its turn holds no port, and is no reason not to start another.
        if process::settled_state(node) == State::Gone
            && crate::node::anchor::is_listened_to(&node.dir)
            && let Some(successor) = process::of_anchor(node).pop()
        {
            *node = successor;
        }
    }
}
