//! Notices of ledgers that repair has marked as lost, for whoever knows if they are still needed.
//!
//! ```text
//!   /named/losses/N<serial>     the ledger's name
//! ```
//!
//! A notice is made in the transaction that makes the mark, and stays until it is dismissed. So there
//! is no moment at which a loss is in nobody's hands.

use futures::try_join;
use zookeeper_client::{Acls, CreateMode, CreateOptions, Error as ZkError, MultiWriter};

use crate::zookeeper::{applied, if_exists, read_data};
use crate::{Error, ZooKeeper};

pub const LOSSES: &str = "/losses";
const SEQUENTIAL: CreateOptions<'static> =
    CreateMode::PersistentSequential.with_acls(Acls::anyone_all());
const NOTICES_PER_REQUEST: usize = 1000;

/// The notice that a ledger has been marked as lost. It may have been found or replaced since.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The ledger's name.
    pub name: String,
    path: String,
}

pub fn add_notice(multi: &mut MultiWriter<'_>, name: &str) -> Result<(), ZkError> {
    multi.add_create(&format!("{LOSSES}/N"), name.as_bytes(), &SEQUENTIAL)
}

impl ZooKeeper {
    /// How many notices have yet to be dismissed.
    pub async fn count_losses(&self) -> Result<u32, Error> {
        self.repeat(|zk| async move {
            let ((), stat) = try_join!(zk.sync(LOSSES), zk.check_stat(LOSSES))?;
            Ok(stat.map_or(0, |stat| stat.num_children.unsigned_abs()))
        })
        .await
    }

    /// Some of them, unless there are none.
    pub async fn losses(&self) -> Result<Vec<Loss>, Error> {
        self.repeat(|zk| async move {
            let nodes = if_exists(zk.list_children(LOSSES).await)?.unwrap_or_default();
            let paths = nodes.iter().take(NOTICES_PER_REQUEST).map(|it| format!("{LOSSES}/{it}"));
            let names = read_data(&zk, paths.clone()).await?;
            let loss = |(path, node): (_, Option<(Vec<u8>, _)>)| {
                Some(Loss { name: String::from_utf8_lossy(&node?.0).into_owned(), path })
            };
            Ok(paths.zip(names).filter_map(loss).collect())
        })
        .await
    }

    /// Deletes these notices, or else none if one of them is gone already.
    pub async fn dismiss(&self, losses: &[Loss]) -> Result<(), Error> {
        self.repeat(|zk| async move {
            let mut multi = zk.new_multi_writer();
            losses.iter().try_for_each(|loss| multi.add_delete(&loss.path, None))?;
            applied(multi.commit().await).map(drop)
        })
        .await
    }
}
