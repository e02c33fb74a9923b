//! The processes that run programs, found from outside: the children of an executor's children.

use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::cluster::{Cluster, Node, Role};
use crate::tree;
use crate::usage::readings;

pub struct Worker {
    pub executor: String,
    /// Its pid may be somebody else's by the time that a pause is undone.
    handle: OwnedFd,
    cpu_s: f64,
}

impl Worker {
    /// Those that have used the most CPU come first, as their users are sure to be waiting.
    pub fn all(cluster: &Cluster) -> Result<Vec<Self>> {
        let mut workers = Vec::new();
        for node in cluster.nodes()?.iter().filter(|it| it.role == Role::Executor && it.is_alive())
        {
            let pids = tree::children(node.pid).into_iter().flat_map(tree::children);
            workers.extend(pids.filter_map(|pid| Self::open(node, pid)));
        }
        workers.sort_by(|a, b| b.cpu_s.total_cmp(&a.cpu_s));
        Ok(workers)
    }

    fn open(executor: &Node, pid: i32) -> Option<Self> {
        let handle = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        Some(Self { executor: executor.name.clone(), handle, cpu_s: readings::cpu_s(pid)? })
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        pidfd_send_signal(&self.handle, signal)
            .with_context(|| format!("cannot signal a worker of {}", self.executor))
    }
}
