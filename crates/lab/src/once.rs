//! Work that several tests share, though nextest gives each a process of its own.

use std::fs::{self, File};
use std::sync::LazyLock;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::guest;

/// Under `cargo test`, a run is one process.
static RUN: LazyLock<String> = LazyLock::new(|| {
    std::env::var("NEXTEST_RUN_ID").unwrap_or_else(|_| rand::random::<u64>().to_string())
});

/// The first caller in a run does `work`, and the others wait for its result. If it fails, the next
/// caller does it again, and so shows the error itself.
pub fn once_per_run<T: Serialize + DeserializeOwned>(
    name: &str,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let path = guest::scratch()?.join(name).with_added_extension("json");
    let lock = File::create(path.with_extension("lock"))?;
    lock.lock()?;
    let kept = fs::read(&path).ok().and_then(|it| serde_json::from_slice::<(String, T)>(&it).ok());
    if let Some((_, result)) = kept.filter(|(run, _)| *run == *RUN) {
        return Ok(result);
    }
    let result = work()?;
    fs::write(path, serde_json::to_vec(&(&*RUN, &result))?)?;
    Ok(result)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_done_again_only_if_it_has_failed() -> Result<()> {
        // A stress test repeats this within one run.
        let name = format!("once-{}", rand::random::<u64>());
        assert!(once_per_run::<u8>(&name, || anyhow::bail!("no")).is_err());
        assert_eq!([once_per_run(&name, || Ok(1))?, once_per_run(&name, || Ok(2))?], [1, 1]);
        let path = guest::scratch()?.join(name);
        Ok(["json", "lock"].iter().try_for_each(|it| fs::remove_file(path.with_extension(it)))?)
    }
}
