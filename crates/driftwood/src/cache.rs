//! Where to keep what can be made again, and the key that authenticates cached machine code.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use driftwood_protocol::control::{CodeKey, Secret};

const KEY_DIGITS: usize = 32;

/// This user's cache directory for Driftwood, which may not exist yet.
pub fn dir() -> Option<PathBuf> {
    own_dir("XDG_CACHE_HOME", ".cache")
}

/// This user's key for cached machine code, made on first use. It is kept outside the cache,
/// because caches are shared between users and restored from other machines.
pub fn code_key() -> Option<CodeKey> {
    let path = own_dir("XDG_STATE_HOME", ".local/state")?.join("code.key");
    if !path.exists() {
        // If this fails because another run was quicker, that one's key is read.
        _ = create_key(&path);
    }
    let key = fs::read_to_string(path).ok().filter(|key| key.len() >= KEY_DIGITS)?;
    Some(CodeKey(Secret(key)))
}

fn create_key(path: &Path) -> io::Result<()> {
    let dir = path.parent().ok_or(io::ErrorKind::NotFound)?;
    fs::create_dir_all(dir)?;
    // Only its owner can read a temporary file.
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    write!(file, "{:0KEY_DIGITS$x}", rand::random::<u128>())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    Ok(())
}

pub(crate) fn own_dir(variable: &str, under_home: &str) -> Option<PathBuf> {
    let base = env::var_os(variable).map(PathBuf::from).filter(|dir| dir.is_absolute());
    Some(base.or_else(|| Some(env::home_dir()?.join(under_home)))?.join("driftwood"))
}
