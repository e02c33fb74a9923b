//! A file of all that users and servers sent and got, one JSON object to a line.
//!
//! It holds no verdicts, so that a run can be judged again by a check that shares no code with
//! the lab's: `audit.py` is one.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;

use crate::workload::Action;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Entry<'a> {
    Connected { anchor: &'a str },
    Sent { text: &'a str },
    Got { text: &'a str },
    Ping,
    Pong,
    Lost { code: Option<u16> },
    Vanished,
    Request { method: &'a str, target: &'a str, headers: &'a [String], body: u64 },
    ModelSent { text: &'a str },
    ToolSent { turn: u64, result: Option<&'a str> },
    Fault { action: Action, targets: &'a [String] },
}

#[derive(Serialize)]
struct Line<'a> {
    at_s: f64,
    harness: Option<usize>,
    #[serde(flatten)]
    entry: Entry<'a>,
}

pub struct Record {
    began: Instant,
    /// The first failure to write takes the file's place.
    file: Option<Mutex<io::Result<BufWriter<File>>>>,
}

impl Record {
    /// Without a path, nothing is kept.
    pub fn create(path: Option<&Path>) -> Result<Self> {
        let file = path.map(File::create).transpose().context("cannot create the record")?;
        let file = file.map(|file| Mutex::new(Ok(BufWriter::new(file))));
        Ok(Self { began: Instant::now(), file })
    }

    pub fn add(&self, harness: Option<usize>, entry: Entry) {
        let Some(mut slot) = self.file.as_ref().map(Mutex::lock) else { return };
        let Ok(file) = slot.as_mut() else { return };
        let line = Line { at_s: self.began.elapsed().as_secs_f64(), harness, entry };
        let written = serde_json::to_writer(&mut *file, &line).map_err(io::Error::from);
        if let Err(error) = written.and_then(|()| file.write_all(b"\n")) {
            *slot = Err(error);
        }
    }

    /// Fails if anything is missing from the file. Later entries are dropped.
    pub fn finish(&self) -> Result<()> {
        let Some(slot) = &self.file else { return Ok(()) };
        let file = std::mem::replace(&mut *slot.lock(), Err(io::Error::other("it is finished")));
        file.and_then(|mut file| file.flush()).context("cannot write the record")
    }
}
