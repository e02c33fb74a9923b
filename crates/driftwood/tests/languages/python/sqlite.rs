//! A database in the workspace is at the same moment as the heap, whatever befalls its program.

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, guest};

use crate::DRIFTWOOD;
use crate::chat::get;

/// `DRIFTWOOD_SQLITE_FAULTS` sets how many faults there are. `make nightly` has 100.
#[test]
fn a_database_that_is_written_throughout_stays_sound_and_agrees_with_the_heap() -> Result<()> {
    let faults = std::env::var("DRIFTWOOD_SQLITE_FAULTS").map_or(Ok(10), |it| it.parse())?;
    let cluster = Cluster::builder(DRIFTWOOD).up()?;
    let module = guest::build_project(&cluster, "crates/driftwood/tests/languages/python/ledger")?;
    let manifest = format!("name = 'ledger'\nmodule = {module:?}\nworkspace.size = '256MiB'");
    cluster.deploy(&manifest)?;
    let url = cluster.start("ledger", "a", &[])?.urls["anchor-0"].clone();
    let mut commits = 0;
    let mut check = || {
        let answer = get(&url)?;
        let (_, count) =
            answer.split_once("integrity ok, agrees True, commits ").with_context(|| {
                format!("{answer}\n{}", cluster.cli(&["logs", "a"]).unwrap_or_default())
            })?;
        let before = std::mem::replace(&mut commits, count.parse()?);
        ensure!(commits > before, "it has gone back from {before} commits to {commits}");
        Ok(())
    };
    check()?;
    for fault in 0..faults {
        match fault % 5 {
            0 | 2 => {
                cluster.deploy(&format!("{manifest}\nenv.VERSION = '{fault}'"))?;
                cluster.cli(&["upgrade", "a"])?;
            }
            3 => cluster.migrate("a", None)?,
            _ => {
                let owner = cluster.executor_of("a")?;
                cluster.kill(&owner)?;
                if fault % 2 == 0 {
                    cluster.wipe(&owner)?;
                }
                cluster.restart(&owner)?;
            }
        }
        check().with_context(|| format!("after fault {fault}"))?;
    }
    Ok(())
}
