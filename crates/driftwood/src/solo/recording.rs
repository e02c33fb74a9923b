//! A file that holds all that is needed to replay one run.
//!
//! ```text
//! ┌───────────────────────────┬──────┬────────┬───────┬───────┬─────
//! │ "driftwood recording 2\n" │ spec │ module │ chunk │ chunk │ ...
//! └───────────────────────────┴──────┴────────┴───────┴───────┴─────
//!   each part:  length u32 │ CRC-32 u32 │ bytes
//! ```
//!
//! That much is the same at every format level. Each part carries its own version.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use driftwood_protocol::Spec;

use crate::report::failure;

const MAGIC: &[u8] = b"driftwood recording 2\n";

/// Writes a recording. It is whole after every chunk, so an interrupted run can be replayed too.
pub struct RecordingWriter(File);

impl RecordingWriter {
    /// Only its owner may read the file, since it holds all of the program's input.
    pub fn create(path: &Path, spec: &Spec, module: &[u8]) -> anyhow::Result<Self> {
        let file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path);
        let file = file.and_then(|mut file| file.write_all(MAGIC).map(|()| file));
        let mut writer = Self(file.with_context(|| format!("cannot write {}", path.display()))?);
        writer.append(&driftwood_runtime::encode_spec(spec))?;
        writer.append(module)?;
        Ok(writer)
    }

    pub(super) fn append(&mut self, part: &[u8]) -> anyhow::Result<()> {
        let (length, checksum) = (u32::try_from(part.len())?, crc32fast::hash(part));
        let framed = [&length.to_le_bytes(), &checksum.to_le_bytes(), part].concat();
        self.0.write_all(&framed).context("cannot write the recording")
    }
}

/// Reads a recording.
pub struct Recording {
    /// The program that was run.
    pub spec: Spec,
    /// Its prepared module.
    pub module: Vec<u8>,
    file: BufReader<File>,
}

impl Recording {
    /// Reads up to the first chunk.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        if take(&mut file, MAGIC.len() as u64)? != MAGIC {
            let problem = "it is not a recording";
            return Err(failure(problem, "make one with `driftwood run --record FILE`"));
        }
        let spec = part(&mut file).context("its header is unusable")?;
        let spec = driftwood_runtime::decode_spec(&spec)?;
        let module = part(&mut file).context("its module is unusable")?;
        Ok(Self { spec, module, file })
    }

    /// The next chunk, or `None` at the end.
    pub fn next_chunk(&mut self) -> anyhow::Result<Option<Vec<u8>>> {
        if self.file.fill_buf()?.is_empty() { Ok(None) } else { part(&mut self.file).map(Some) }
    }
}

fn part(file: &mut impl Read) -> anyhow::Result<Vec<u8>> {
    let mut header = [[0; 4]; 2];
    file.read_exact(header.as_flattened_mut()).context("the file is cut short")?;
    let [length, checksum] = header.map(u32::from_le_bytes);
    let part = take(file, length.into())?;
    ensure!(part.len() == length as usize, "the file is damaged or cut short");
    ensure!(crc32fast::hash(&part) == checksum, "the file is damaged");
    Ok(part)
}

/// Allocates no more than the file holds, whatever `count` claims.
fn take(file: &mut impl Read, count: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(count).read_to_end(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_with_any_byte_changed_or_missing_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        RecordingWriter(file.reopen().unwrap()).append(b"a chunk").unwrap();
        let sound = std::fs::read(&file).unwrap();
        assert_eq!(part(&mut &sound[..]).unwrap(), b"a chunk");
        for (at, flip) in (0..sound.len()).flat_map(|at| (1..=255).map(move |flip| (at, flip))) {
            let mut changed = sound.clone();
            changed[at] ^= flip;
            assert!(part(&mut &changed[..]).is_err() && part(&mut &sound[..at]).is_err());
        }
    }
}
