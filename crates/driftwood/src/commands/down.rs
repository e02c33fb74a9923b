//! `driftwood down`

use anstream::println;

use crate::cluster_file::ClusterFile;
use crate::discovery::Discovery;
use crate::local::Locked;

pub(super) fn run(discovery: &Discovery) -> anyhow::Result<()> {
    let dir = discovery.dir()?;
    let stopped = if ClusterFile::path(&dir).exists() {
        Locked::acquire(&dir)?.stop(&discovery.local()?)?
    } else {
        0
    };
    match stopped {
        0 => println!("No node is running in {}.", dir.display()),
        _ => println!("The cluster is down. Its data stays in {}.", dir.display()),
    }
    Ok(())
}
