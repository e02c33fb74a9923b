//! Stops a node at one of the points that `driftwood_protocol::stop_point` names.

use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::cluster::{Cluster, Role};
use crate::wait;

/// Where a cluster's nodes look for requests to stop.
pub(crate) fn folder(cluster_dir: &Path) -> PathBuf {
    cluster_dir.join("stop-points")
}

/// A node that will pause itself when it next gets to a point.
#[must_use]
pub struct Stop<'a> {
    cluster: &'a Cluster,
    node: String,
    request: PathBuf,
}

impl Cluster {
    /// Has the node's present process pause at `point`, once. Only the binary of a test does that.
    pub fn stop_at(&self, node: &str, point: impl Debug) -> Result<Stop<'_>> {
        fs::create_dir_all(folder(self.dir()))?;
        let request = folder(self.dir()).join(format!("{}.{point:?}", self.node(node)?.pid));
        fs::write(&request, "")?;
        Ok(Stop { cluster: self, node: node.to_owned(), request })
    }

    /// Kills a program's owner. Returns once its log is sealed, with the only other executor paused
    /// as it is given the program.
    ///
    /// Killing both would not do. A leader that was itself held up just then takes neither for dead,
    /// and later seals no log whose programs have nowhere to go.
    pub fn halt_a_failover(&self, program: &str) -> Result<String> {
        let owner = self.executor_of(program)?;
        let heir = self.names(Role::Executor)?.into_iter().find(|name| *name != owner);
        let heir = heir.context("there is no other executor")?;
        let stop = self.stop_at(&heir, format_args!("Assigned"))?;
        self.kill(&owner)?;
        stop.wait().map(|_| heir)
    }
}

impl Stop<'_> {
    /// Waits until the node is there, and [pauses](Cluster::pause) its other processes too. Returns
    /// the point's detail.
    pub fn wait(self) -> Result<String> {
        let reached = self.request.with_added_extension("reached");
        let what = format!("{} to stop at {}", self.node, self.request.display());
        wait::until(&what, || Ok(reached.exists() && self.cluster.node(&self.node)?.is_paused()))?;
        self.cluster.pause(&self.node)?;
        let detail = fs::read_to_string(&reached)?;
        fs::remove_file(reached)?;
        Ok(detail)
    }
}
