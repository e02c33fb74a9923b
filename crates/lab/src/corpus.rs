//! Real text for conversations: this repository's English for the model, and its code for users and tools.
//!
//! Both are ASCII, so that they can be cut anywhere.

use std::fs;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};

use crate::guest;

/// Each kind of text has at least this much, so no piece may be longer.
pub const PIECE_BYTES_MAX: u32 = 1_000_000;

/// A folder, and the extension of the files in it that are read.
type Source = (&'static str, &'static str);
const ENGLISH: Source = ("journal", "md");
const CODE: Source = ("crates", "rs");

static CORPUS: OnceLock<Corpus> = OnceLock::new();

struct Corpus {
    english: String,
    code: String,
}

/// Must have succeeded before [`english`] or [`code`] is called. Without a folder that [`save`] has
/// filled, it reads the repository.
pub fn load(saved: Option<&Path>) -> Result<()> {
    if CORPUS.get().is_none() {
        let root = saved.unwrap_or(guest::repository());
        _ = CORPUS.set(Corpus { english: read(root, ENGLISH)?, code: read(root, CODE)? });
    }
    Ok(())
}

/// For a machine that lacks the repository.
pub fn save(into: &Path) -> Result<()> {
    for (folder, extension) in [ENGLISH, CODE] {
        let mut text = String::new();
        append(&mut text, &guest::repository().join(folder), extension)?;
        fs::create_dir_all(into.join(folder))?;
        fs::write(into.join(folder).join("all").with_extension(extension), text)?;
    }
    Ok(())
}

/// The piece that begins at `at`, counted round and round the text.
pub fn english(at: u64, bytes: u32) -> &'static str {
    piece(&CORPUS.get().expect("the corpus has been loaded").english, at, bytes)
}

/// Like [`english`].
pub fn code(at: u64, bytes: u32) -> &'static str {
    piece(&CORPUS.get().expect("the corpus has been loaded").code, at, bytes)
}

fn piece(text: &str, at: u64, bytes: u32) -> &str {
    let once_round = (text.len() - PIECE_BYTES_MAX as usize) as u64;
    let start = usize::try_from(at % once_round).expect("it is less than a length");
    &text[start..][..bytes as usize]
}

/// Ends with its own beginning again, so that a piece can wrap round.
fn read(root: &Path, (folder, extension): Source) -> Result<String> {
    let (folder, mut text) = (root.join(folder), String::new());
    append(&mut text, &folder, extension).with_context(|| {
        format!("cannot read the text for conversations in {}", folder.display())
    })?;
    ensure!(text.len() >= PIECE_BYTES_MAX as usize, "{} has too little text", folder.display());
    text.extend_from_within(..PIECE_BYTES_MAX as usize);
    Ok(text)
}

fn append(text: &mut String, folder: &Path, extension: &str) -> Result<()> {
    let mut entries = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?;
    entries.sort_by_key(fs::DirEntry::file_name);
    for entry in entries {
        let (path, name) = (entry.path(), entry.file_name());
        let is_generated = name == "node_modules" || name.as_encoded_bytes().starts_with(b".");
        if entry.file_type()?.is_dir() && !is_generated {
            append(text, &path, extension)?;
        } else if path.extension().is_some_and(|it| it == extension) {
            text.extend(fs::read_to_string(path)?.chars().filter(char::is_ascii));
        }
    }
    Ok(())
}
