//! Starting a node's process, and finding it again later.

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File};
use std::io::{self, PipeReader, PipeWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::io::Errno;
use rustix::process::{
    Pid, Signal, geteuid, kill_process, set_parent_process_death_signal, setsid,
};

use crate::cluster_file::Node;

/// Freeing gigabytes of heap takes the kernel a while.
const DYING_LIMIT: Duration = Duration::from_secs(30);
const LOG_TAIL_BYTES: u64 = 2048;

/// How long a node may live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Until it is killed.
    Detached,
    /// No longer than the thread that starts it.
    Foreground,
}

/// What has become of a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It runs.
    Running,
    /// It was sent `SIGSTOP`.
    Paused,
    /// It will do no more, but may still hold its ports and files.
    Dying,
    /// It has ended.
    Gone,
}

/// A node that this command started. It is killed on drop unless released, so a failed `up`
/// leaves nothing behind.
#[derive(Debug)]
pub struct Started {
    /// As recorded in cluster.json.
    pub node: Node,
    child: Child,
    /// Where the lines of the node's earlier processes end.
    log_start: u64,
    released: bool,
}

impl Started {
    /// Lets the node outlive this value.
    pub fn release(&mut self) {
        self.released = true;
    }

    /// How the node ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// The last lines that were logged since it was started, indented.
    pub fn log_tail(&self) -> String {
        let read = || -> io::Result<(u64, Vec<u8>)> {
            let (mut log, mut tail) = (File::open(&self.node.log)?, Vec::new());
            let start = log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES).max(self.log_start);
            log.seek(SeekFrom::Start(start))?;
            log.take(LOG_TAIL_BYTES).read_to_end(&mut tail).map(|_| (start, tail))
        };
        let (start, tail) = read().unwrap_or_default();
        let tail = String::from_utf8_lossy(&tail);
        let whole_lines = tail.lines().skip(usize::from(start > self.log_start));
        whole_lines.flat_map(|line| ["\n  | ", line]).collect()
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        if !self.released && self.child.kill().is_ok() {
            let _ = self.child.wait();
        }
    }
}

/// Holds new processes back until their pids are in cluster.json, since no command could find them
/// otherwise. They end if this is dropped first, as when the command is killed.
pub(super) struct Gate {
    reader: PipeReader,
    writer: PipeWriter,
    held: usize,
}

impl Gate {
    pub fn new() -> io::Result<Self> {
        io::pipe().map(|(reader, writer)| Self { reader, writer, held: 0 })
    }

    /// A command that waits for the gate to open, and then turns into `command`.
    pub fn hold(&mut self, command: &Command) -> io::Result<Command> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", r#"read -r line && exec "$0" "$@" </dev/null"#]);
        shell.arg(command.get_program()).args(command.get_args()).stdin(self.reader.try_clone()?);
        for (name, value) in command.get_envs() {
            match value {
                Some(value) => shell.env(name, value),
                None => shell.env_remove(name),
            };
        }
        self.held += 1;
        Ok(shell)
    }

    /// Writes a line for each process. A shell reads no further than its own.
    pub fn open(mut self) -> io::Result<()> {
        self.writer.write_all(&vec![b'\n'; self.held])
    }
}

/// Runs `command` as `node`, and notes its pid there.
pub(super) fn spawn(
    mut command: Command,
    node: &mut Node,
    lifetime: Lifetime,
) -> anyhow::Result<Started> {
    let log_start = fs::metadata(&node.log).map_or(0, |log| log.len());
    let mut launch = || -> io::Result<Child> {
        DirBuilder::new().recursive(true).mode(0o700).create(&node.dir)?;
        let log = File::options().create(true).append(true).open(&node.log)?;
        command.stdout(log.try_clone()?).stderr(log);
        let leave_terminal = move || {
            setsid()?;
            if lifetime == Lifetime::Foreground {
                set_parent_process_death_signal(Some(Signal::KILL))?;
            }
            Ok(())
        };
        // SAFETY: between fork and exec, the closure makes only plain system calls.
        unsafe { command.pre_exec(leave_terminal) }.spawn()
    };
    let child = launch().with_context(|| format!("cannot start {}", node.name))?;
    node.pid = child.id();
    node.pid_started = inspect(node.pid).map_or(0, |(_, started)| started);
    Ok(Started { node: node.clone(), child, log_start, released: false })
}

/// The variables with which `node`'s process was started.
pub(super) fn environment(node: &Node) -> Vec<(OsString, OsString)> {
    let text = fs::read(format!("/proc/{}/environ", node.pid)).unwrap_or_default();
    let variables = text.split(|byte| *byte == 0).filter_map(|variable| {
        let (name, value) = variable.split_at(variable.iter().position(|byte| *byte == b'=')?);
        Some((OsStr::from_bytes(name).into(), OsStr::from_bytes(&value[1..]).into()))
    });
    variables.collect()
}

/// Each of our processes that runs as the anchor `node`, oldest first. It has several while it is being
/// replaced, and only one of them is in cluster.json.
pub(super) fn of_anchor(node: &Node) -> Vec<Node> {
    let as_node = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        entry.metadata().ok().filter(|it| it.uid() == geteuid().as_raw())?;
        let line = fs::read(entry.path().join("cmdline")).ok()?;
        let args: Vec<_> = line.split(|byte| *byte == 0).map(OsStr::from_bytes).collect();
        let is_anchor = args.get(1..3).is_some_and(|it| it == ["node", "anchor"]);
        let has_dir = args.windows(2).any(|it| it[0] == "--dir" && it[1] == node.dir);
        // Another cluster may have been moved away from this path while it ran.
        let has_port = args.windows(2).any(|it| it[0] == "--listen" && it[1] == &*node.address(0));
        let (_, pid_started) = (is_anchor && has_dir && has_port).then(|| inspect(pid))??;
        Some(Node { pid, pid_started, ..node.clone() })
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let mut found: Vec<_> = entries.filter_map(as_node).collect();
    found.sort_by_key(|it| it.pid_started);
    found
}

/// The state of the process last started for `node`.
pub fn state(node: &Node) -> State {
    match inspect(node.pid) {
        Some((state, started)) if started == node.pid_started => state,
        _ => State::Gone,
    }
}

/// Like [`state`], but gives a dying process time to finish.
pub(super) fn settled_state(node: &Node) -> State {
    let deadline = Instant::now() + DYING_LIMIT;
    while state(node) == State::Dying && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(2));
    }
    state(node)
}

pub(super) fn signal(node: &Node, signal: Signal) -> anyhow::Result<()> {
    let pid = Pid::from_raw(node.pid.cast_signed()).filter(|_| state(node) != State::Gone);
    match pid.map(|pid| kill_process(pid, signal)) {
        None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
        Some(Err(error)) => {
            Err(error).with_context(|| format!("cannot stop {} (pid {})", node.name, node.pid))
        }
    }
}

/// A process's state, and when it started. The fields are those of proc_pid_stat(5).
fn inspect(pid: u32) -> Option<(State, u64)> {
    const PF_EXITING: u64 = 0x4;
    const SIGKILL_BIT: u64 = 1 << 8;

    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"))?;
    let pending = u64::from_str_radix(pending.trim(), 16).ok()?;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let (flags, threads, started) = (field(9)?, field(20)?, field(22)?);

    let state = match *fields.first()? {
        // The main thread is a zombie as soon as it ends; the others may take longer.
        "Z" | "X" if threads <= 1 => State::Gone,
        _ if flags & PF_EXITING != 0 || pending & SIGKILL_BIT != 0 => State::Dying,
        "T" => State::Paused,
        _ => State::Running,
    };
    Some((state, started))
}
