//! Loopback ports that stay a node's own while it is down.
//!
//! A port that nothing listens on could be taken by the kernel, for an outgoing connection, or by
//! another cluster. So ports come from outside the kernel's ephemeral range, and each cluster
//! leaves a link to itself in a registry, where the next one looks up which ports are taken. A
//! claim lasts until the cluster's directory is deleted.
//!
//! The registry is under /tmp, where any user can make it first. One that is not ours is left alone.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::{io, os};

use anstream::eprintln;
use anyhow::Context;
use rustix::fs::{Mode, OFlags};
use rustix::process::geteuid;

use crate::cluster_file::ClusterFile;
use crate::report::failure;

/// Most services that people run have ports below these.
const CANDIDATES: RangeInclusive<u16> = 10_240..=65_000;
const USUAL_EPHEMERAL: RangeInclusive<u16> = 32_768..=60_999;
const ATTEMPTS: usize = 10_000;

/// Hands out ports. While it exists, no other cluster of this user's can choose any.
#[derive(Debug)]
pub(super) struct Ports {
    taken: BTreeSet<u16>,
    _registry: Option<File>,
}

impl Ports {
    /// The ports taken must be in `cluster_dir`'s cluster.json before this is dropped.
    pub fn reserve_for(cluster_dir: &Path) -> anyhow::Result<Self> {
        // Not TMPDIR, which may differ between the clusters that have to find each other.
        let registry = format!("/tmp/driftwood-ports-{}", geteuid().as_raw());
        Self::open(registry.as_ref(), cluster_dir)
            .with_context(|| format!("cannot reserve ports in {registry}"))
    }

    fn open(registry: &Path, cluster_dir: &Path) -> io::Result<Self> {
        let lock = lock_private_dir(registry)?;
        let mut taken = if lock.is_some() {
            register(registry, cluster_dir)?
        } else {
            let registry = registry.display();
            eprintln!(
                "warning: {registry} is not yours, so a stopped cluster's ports may be reused"
            );
            BTreeSet::new()
        };

        // Where nearly every port is ephemeral, there is no avoiding them.
        let ephemeral = ephemeral_range().unwrap_or(USUAL_EPHEMERAL);
        if CANDIDATES.filter(|port| !ephemeral.contains(port)).count() >= 2_000 {
            taken.extend(ephemeral);
        }
        Ok(Self { taken, _registry: lock })
    }

    /// `count` consecutive ports.
    pub fn take(&mut self, count: u16) -> anyhow::Result<Vec<u16>> {
        let is_free = |port: &u16| {
            !self.taken.contains(port) && TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok()
        };
        let ports = (0..ATTEMPTS)
            .map(|_| rand::random_range(CANDIDATES))
            .map(|first| Vec::from_iter(first..first + count))
            .find(|ports| ports.iter().all(is_free))
            .ok_or_else(|| {
                failure("no loopback port is free", "delete the directories of unused clusters")
            })?;
        self.taken.extend(&ports);
        Ok(ports)
    }
}

/// Locks `dir`, having shut other users out of it, unless it is a link or another user's.
fn lock_private_dir(dir: &Path) -> io::Result<Option<File>> {
    match DirBuilder::new().mode(0o700).create(dir) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let Ok(lock) = rustix::fs::open(dir, flags, Mode::empty()).map(File::from) else {
        return Ok(None);
    };
    if lock.metadata()?.uid() != geteuid().as_raw() {
        return Ok(None);
    }
    lock.set_permissions(Permissions::from_mode(0o700))?;
    lock.lock().map(|()| Some(lock))
}

/// Adds a cluster to the registry, drops those that are gone, and returns the others' ports.
fn register(registry: &Path, cluster_dir: &Path) -> io::Result<BTreeSet<u16>> {
    let mut taken = BTreeSet::new();
    for link in fs::read_dir(registry)? {
        let link = link?.path();
        match ClusterFile::read(&link) {
            Ok(Some(cluster)) => {
                taken.extend(cluster.shared_api().map(|address| address.port()));
                taken.extend(cluster.nodes.into_iter().flat_map(|node| node.ports));
            }
            _ if link.is_symlink() => fs::remove_file(link)?,
            _ => {}
        }
    }
    os::unix::fs::symlink(cluster_dir, registry.join(format!("{:x}", rand::random::<u64>())))?;
    Ok(taken)
}

fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(str::parse);
    Some(bounds.next()?.ok()?..=bounds.next()?.ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::{Shape, layout};

    #[test]
    fn a_stopped_cluster_keeps_its_ports_until_its_directory_is_deleted() {
        let [registry, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let mut ports = Ports::open(registry.path(), first.path()).unwrap();
        let cluster = layout::plan(&Shape::default(), first.path(), &mut ports).unwrap();
        cluster.write(first.path()).unwrap();
        drop(ports);

        let port = cluster.nodes[0].ports[0];
        let is_taken =
            || Ports::open(registry.path(), second.path()).unwrap().taken.contains(&port);
        assert!(is_taken());
        drop(first);
        assert!(!is_taken());
    }

    #[test]
    fn a_registry_that_is_a_link_is_left_alone_and_a_real_one_is_closed_to_other_users() {
        let [top, private, cluster] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (planted, real) = (top.path().join("planted"), top.path().join("real"));
        fs::write(private.path().join("secrets.key"), "").unwrap();
        os::unix::fs::symlink(&private, &planted).unwrap();
        Ports::open(&planted, cluster.path()).unwrap();
        let left = fs::read_dir(&private).unwrap().map(|file| file.unwrap().file_name());
        assert_eq!(Vec::from_iter(left), ["secrets.key"]);

        DirBuilder::new().mode(0o755).create(&real).unwrap();
        Ports::open(&real, cluster.path()).unwrap();
        assert_eq!(fs::metadata(&real).unwrap().mode() & 0o077, 0);
    }
}
