//! Copies local files into a program.

use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anstream::eprintln;
use anyhow::{Context, Result};
use driftwood_protocol::copy::{BATCH_BYTES, Change, Found, ITEM_BYTES, MODE_COOKIE, Piece, Work};
use indicatif::ProgressBar;

use super::{Host, own_name};

pub async fn run(
    host: &impl Host,
    source: &str,
    destination: &str,
    progress: &ProgressBar,
) -> Result<()> {
    let wanted = vec![(format!("{destination}/"), u64::MAX), ("/".into(), MODE_COOKIE)];
    let there = host(Work::Read(wanted)).await?;
    let takes_modes = matches!(there[..], [_, Found::Mode(_)]);
    let top = match (&there[..], own_name(source)) {
        ([Found::Directory(..), ..], Some(name)) => {
            format!("{}/{name}", destination.trim_end_matches('/'))
        }
        ([Found::Nothing, ..], _) if destination.ends_with('/') && Path::new(source).is_file() => {
            anyhow::bail!("the program has no directory {destination:?}")
        }
        _ => destination.to_owned(),
    };
    let mut batch = Batch { host, progress, changes: Vec::new(), bytes: 0 };
    for (local, path, metadata) in survey(source.into(), top, progress)? {
        let added = async {
            if metadata.is_dir() && takes_modes {
                batch.add(&path, Change::DirectoryWithMode(mode_of(&metadata))).await
            } else if metadata.is_dir() {
                batch.add(&path, Change::Directory).await
            } else if metadata.is_symlink() {
                batch.add(&path, Change::Symlink(text(&fs::read_link(&local)?)?.to_owned())).await
            } else {
                batch
                    .add_file(&path, File::open(&local).with_context(|| cannot_read(&local))?)
                    .await
            }
        };
        added.await?;
    }
    batch.send().await
}

/// All that is to be copied and where to, each directory before its contents. Only a link at the top is followed.
fn survey(
    source: PathBuf,
    top: String,
    progress: &ProgressBar,
) -> Result<Vec<(PathBuf, String, Metadata)>> {
    let metadata = fs::metadata(&source).with_context(|| cannot_read(&source))?;
    let (mut found, mut bytes, mut rest) = (Vec::new(), 0, vec![(source, top, metadata)]);
    while let Some((local, path, metadata)) = rest.pop() {
        if metadata.is_dir() {
            for entry in fs::read_dir(&local).with_context(|| cannot_read(&local))? {
                let entry = entry?;
                let path = format!("{path}/{}", text(entry.file_name().as_ref())?);
                rest.push((entry.path(), path, entry.metadata()?));
            }
        } else if metadata.is_file() {
            bytes += metadata.len();
        } else if !metadata.is_symlink() {
            anyhow::ensure!(!found.is_empty(), "{local:?} is no file or directory");
            progress
                .suspend(|| eprintln!("left out {local:?}, which is no file, directory or link"));
            continue;
        }
        found.push((local, path, metadata));
    }
    progress.set_length(bytes);
    Ok(found)
}

/// Changes that have yet to be sent.
struct Batch<'a, H> {
    host: &'a H,
    progress: &'a ProgressBar,
    changes: Vec<(String, Change)>,
    bytes: usize,
}

impl<H: Host> Batch<'_, H> {
    async fn add_file(&mut self, path: &str, mut file: File) -> Result<()> {
        let (metadata, version) = (file.metadata()?, rand::random());
        let (size, mode) = (metadata.len(), mode_of(&metadata));
        let mut next = Some(0);
        while let Some(offset) = next {
            let mut bytes = vec![0; usize::try_from(size - offset)?.min(BATCH_BYTES - self.bytes)];
            file.read_exact(&mut bytes)
                .with_context(|| format!("cannot read all of the file for {path:?}"))?;
            let piece = Piece { version, size, mode, offset, bytes: bytes.into() };
            next = piece.next();
            self.add(path, Change::Piece(piece)).await?;
        }
        Ok(())
    }

    async fn add(&mut self, path: &str, change: Change) -> Result<()> {
        self.bytes += ITEM_BYTES
            + path.len()
            + match &change {
                Change::Directory | Change::DirectoryWithMode(_) => 0,
                Change::Symlink(target) => target.len(),
                Change::Piece(piece) => piece.bytes.len(),
            };
        if let Change::Piece(piece) = &change {
            self.progress.inc(piece.bytes.len() as u64);
        }
        self.changes.push((path.to_owned(), change));
        if self.bytes >= BATCH_BYTES { self.send().await } else { Ok(()) }
    }

    async fn send(&mut self) -> Result<()> {
        self.bytes = 0;
        (self.host)(Work::Write(std::mem::take(&mut self.changes))).await.map(drop)
    }
}

fn mode_of(metadata: &Metadata) -> u16 {
    (metadata.permissions().mode() & 0o777) as u16
}

fn text(name: &Path) -> Result<&str> {
    name.to_str().with_context(|| format!("{name:?} is not UTF-8, as a program's names must be"))
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {path:?}")
}
