//! What the storage plug-in syncs, which no test on one machine can tell by killing it.

use anyhow::{Result, ensure};

#[test]
fn an_entry_is_synced_and_so_is_the_name_of_each_new_file_even_one_made_again() -> Result<()> {
    let (dir, mut java) = (tempfile::tempdir()?, driftwood::servers::java()?);
    java.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store_node/Syncs.java"));
    let output = java.arg(dir.path()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let expected = "\
first entry: 7 files
second entry: 7
read:
after the file was deleted: 7 files
read by the next process: 7 files
";
    assert_eq!(String::from_utf8(output.stdout)?, expected);
    Ok(())
}
