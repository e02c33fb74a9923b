//! `driftwood replay`.

mod download;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, ensure};
use driftwood_controller::check_program_name;
use driftwood_runtime::Program;

use self::download::Past;
use super::block_on;
use crate::discovery::Discovery;
use crate::project;
use crate::solo::recording::Recording;
use crate::solo::{self, compile};

const RUN_ON_FOR: Duration = Duration::from_secs(60);
const AFTER_THE_END: &str = "the replay matches, and after its last chunk";

/// Run a recording, or what a program has done since its latest checkpoint, again on this machine, and say
/// whether it does the same. It sends nothing
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A file from `driftwood run --record`, or else a program in the cluster, which is not disturbed
    #[arg(value_name = "FILE|NAME")]
    subject: PathBuf,
    /// Start a program from the checkpoint before its latest
    #[arg(long, conflicts_with = "module")]
    fallback: bool,
    /// Replay a file on this Wasm instead of the recorded module. Any change to the code can make it diverge
    #[arg(long, value_name = "FILE")]
    module: Option<PathBuf>,
    /// The read-only files of that module
    #[arg(long, value_name = "DIR", requires = "module")]
    files: Option<PathBuf>,
}

impl Args {
    /// Prints the program's output again, and then the verdict.
    pub fn run(self, cluster: &Discovery) -> anyhow::Result<()> {
        let is_file = self.subject.is_file() || self.module.is_some();
        match self.subject.to_str().filter(|name| !is_file && check_program_name(name).is_ok()) {
            Some(name) => self.replay_program(cluster, name),
            None => self.replay_file(&self.subject),
        }
    }

    fn replay_program(&self, cluster: &Discovery, name: &str) -> anyhow::Result<()> {
        let Past { mut program, tail, has_failed } =
            block_on(download::past(cluster, name, self.fallback)).with_context(|| {
                format!("cannot replay the program {name} (no file has that name)")
            })?;
        replay(&mut program, tail.into_iter().map(|(place, chunk)| (place, Ok(chunk))))?;
        if has_failed && program.exit_code().is_none() {
            // What a program computes after its last input is not journaled, and may hold the trap.
            solo::run_on(&mut program, RUN_ON_FOR).context(AFTER_THE_END)?;
            match program.exit_code() {
                Some(code) => eprintln!("{AFTER_THE_END} the program exited with code {code}"),
                None => eprintln!("it does not fail here: the fault may have been its executors'"),
            }
        }
        Ok(())
    }

    fn replay_file(&self, file: &Path) -> anyhow::Result<()> {
        let path = file.display();
        ensure!(!self.fallback, "{path} is a recording, which has no checkpoints");
        let mut recording =
            Recording::open(file).with_context(|| format!("cannot replay {path}"))?;
        if let Some(module) = &self.module {
            let files = self.files.as_deref().map(|dir| project::read_files(dir, dir));
            recording.module = compile::module(module, files.transpose()?)?;
        }
        let mut program =
            Program::new(&compile::code(&solo::engine(), &recording.module)?, &recording.spec)?;
        if self.module.is_some() {
            program.ignore_steps();
        }
        let places = (0u64..).map(|chunk| format!("at chunk {chunk} of {path}"));
        let chunks = std::iter::from_fn(|| recording.next_chunk().transpose());
        replay(&mut program, places.zip(chunks))?;
        if program.has_failed() && program.exit_code().is_none() {
            // Only a live program runs out of memory: in replay, a later record may raise the limit.
            solo::run_on(&mut program, RUN_ON_FOR).context(AFTER_THE_END)?;
        }
        Ok(())
    }
}

/// Each chunk comes with a description of its location, for error messages.
fn replay(
    program: &mut Program,
    chunks: impl Iterator<Item = (String, anyhow::Result<impl AsRef<[u8]>>)>,
) -> anyhow::Result<()> {
    program.tap_console();
    let (started, calls_before, mut count) = (Instant::now(), program.calls(), 0);
    for (place, chunk) in chunks {
        let replayed = chunk.and_then(|chunk| Ok(program.replay(chunk.as_ref())?));
        solo::print_console(program)?;
        replayed.context(place)?;
        count += 1;
    }
    program.check().context(AFTER_THE_END)?;

    let ending = match program.exit_code().zip(program.memory_hash()) {
        Some((code, hash)) => format!("exited with code {code} and memory hash {hash:032x}"),
        None => "had not exited when the recording ended".into(),
    };
    let (calls, took) = (program.calls() - calls_before, started.elapsed());
    eprintln!(
        "replay matches: {calls} host calls in {count} chunks took {took:.1?}; the program {ending}"
    );
    Ok(())
}
