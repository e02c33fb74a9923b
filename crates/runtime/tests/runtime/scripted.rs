//! A guest that makes whichever host call a test asks for, over its standard input and output.

use std::fmt::Write;
use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;

use driftwood_protocol::Spec;
use driftwood_runtime::{Code, Files, Input};

use crate::guests;
use crate::rig::{DISRUPTIONS, Disruption, FakeWorld, Rig, spec};

/// Every import that returns, with `i` for each `i32` parameter and `l` for each `i64`.
pub const IMPORTS: &str = "args_get:ii args_sizes_get:ii clock_res_get:ii clock_time_get:ili \
    environ_get:ii environ_sizes_get:ii fd_advise:illi fd_allocate:ill fd_close:i fd_datasync:i \
    fd_fdstat_get:ii fd_fdstat_set_flags:ii fd_fdstat_set_rights:ill fd_filestat_get:ii \
    fd_filestat_set_size:il fd_filestat_set_times:illi fd_pread:iiili fd_prestat_dir_name:iii \
    fd_prestat_get:ii fd_pwrite:iiili fd_read:iiii fd_readdir:iiili fd_renumber:ii fd_seek:ilii \
    fd_sync:i fd_tell:ii fd_write:iiii path_create_directory:iii path_filestat_get:iiiii \
    path_filestat_set_times:iiiilli path_link:iiiiiii path_open:iiiiillii path_readlink:iiiiii \
    path_remove_directory:iii path_rename:iiiiii path_symlink:iiiii path_unlink_file:iii \
    poll_oneoff:iiii proc_raise:i random_get:ii sched_yield: sock_accept:iii sock_recv:iiiiii \
    sock_send:iiiii sock_shutdown:ii connect:iii listen:i";

pub const ACCESS: u64 = 2;
pub const AGAIN: u64 = 6;
pub const REFUSED: u64 = 14;
pub const RESET: u64 = 15;
pub const TOO_MANY: u64 = 33;
pub const NO_SPACE: u64 = 51;
pub const PIPE: u64 = 64;
pub const READ_ONLY: u64 = 69;

/// The guest keeps its own iovec below this address. A command fills the page from here, and the
/// answer is that page again, starting with the errno.
pub const PAGE: u64 = 1024;
const PAGE_BYTES: usize = 1024;
/// Addresses in the page: a call's result, an iovec, and its data.
pub const OUT: u64 = PAGE + 96;
pub const IOVEC: u64 = PAGE + 112;
pub const DATA: u64 = PAGE + 128;
/// Four MiB of zeros.
const BULK: u64 = 1 << 16;

pub static CODE: LazyLock<Code> = LazyLock::new(|| {
    guests::wat_with(&source(r#"(export "_start" (func $run_commands))"#), &files())
});

/// `entry` defines `_start`, which should call `$run_commands`. That returns at the end of standard input.
pub fn source(entry: &str) -> String {
    let (mut imports, mut calls) = (String::new(), String::new());
    for (index, import) in IMPORTS.split(' ').enumerate() {
        let (name, params) = import.split_once(':').unwrap();
        let module = if matches!(name, "connect" | "listen") {
            "driftwood"
        } else {
            "wasi_snapshot_preview1"
        };
        let types =
            Vec::from_iter(params.chars().map(|kind| if kind == 'i' { "i32" } else { "i64" }));
        let loads = (1..)
            .zip(&types)
            .map(|(at, kind)| format!("({kind}.load (i32.const {}))", PAGE + 8 * at));
        let (types, loads) = (types.join(" "), String::from_iter(loads));
        writeln!(
            imports,
            r#"(import "{module}" "{name}" (func ${name} (param {types}) (result i32)))"#
        )
        .unwrap();
        let call = format!("(i32.store (i32.const {PAGE}) (call ${name} {loads}))");
        writeln!(calls, "(if (i32.eq (local.get $index) (i32.const {index})) (then {call}))")
            .unwrap();
    }
    format!(
        r#"(module {imports} {entry} (memory (export "memory") 65)
            (func $page (result i32)
                (i32.store (i32.const 0) (i32.const {PAGE}))
                (i32.store (i32.const 4) (i32.const {PAGE_BYTES}))
                (i32.const 0))
            (func $run_commands (local $index i32) (loop $next
                (drop (call $fd_read (i32.const 0) (call $page) (i32.const 1) (i32.const 8)))
                (br_if 1 (i32.eqz (i32.load (i32.const 8))))
                (local.set $index (i32.load (i32.const {PAGE})))
                {calls}
                (drop (call $fd_write (i32.const 1) (call $page) (i32.const 1) (i32.const 8)))
                (br $next))))"#
    )
}

pub fn files() -> Files {
    let mut files = Files::default();
    files.insert("etc/motd", "hello");
    files
}

/// The input that makes a scripted guest call `name`.
pub fn command(name: &str, args: &[u64], iovec: (u64, u64), data: &[u8]) -> Input {
    let index =
        IMPORTS.split(' ').position(|import| import.split(':').next() == Some(name)).unwrap();
    let mut page =
        Vec::from_iter([index as u64].iter().chain(args).flat_map(|word| word.to_le_bytes()));
    page.resize(112, 0);
    page.extend((iovec.0 | iovec.1 << 32).to_le_bytes());
    page.resize(128, 0);
    page.extend(data);
    page.resize(PAGE_BYTES, 0);
    Input::Stdin { bytes: page.into(), more: true }
}

pub struct ScriptedGuest(Rig);

/// The page after a call that succeeded.
#[derive(Debug, PartialEq)]
pub struct Page(Vec<u8>);

impl Page {
    pub fn word(&self, at: u64) -> u64 {
        u64::from_le_bytes(self.bytes(at, 8).try_into().unwrap())
    }

    pub fn bytes(&self, at: u64, len: u64) -> &[u8] {
        &self.0[usize::try_from(at - PAGE).unwrap()..][..usize::try_from(len).unwrap()]
    }
}

/// Plays a scenario undisturbed and under each disruption, and then replays it from the start.
pub fn under_every_disruption(scenario: impl Fn(&mut ScriptedGuest)) {
    for disruption in DISRUPTIONS {
        println!("under {disruption:?}");
        let mut scripted = ScriptedGuest::with(spec(), disruption);
        scenario(&mut scripted);
        scripted.replay_on(&scripted.code).unwrap();
    }
}

impl ScriptedGuest {
    pub fn new() -> Self {
        Self::with(spec(), Disruption::Nothing)
    }

    pub fn with(spec: Spec, disruption: Disruption) -> Self {
        Self::running(&CODE, spec, disruption)
    }

    /// `code` comes from [`source`].
    pub fn running(code: &Code, spec: Spec, disruption: Disruption) -> Self {
        let mut rig = Rig::new(code, spec, FakeWorld::frozen());
        rig.disruption = disruption;
        rig.program.deliver(Input::Stdin { bytes: [][..].into(), more: true });
        rig.run_until_idle();
        Self(rig)
    }

    /// Queues a call, with `data` at [`DATA`] and an iovec of `iovec`'s address and length.
    pub fn queue_call(&mut self, name: &str, args: &[u64], iovec: (u64, u64), data: &[u8]) {
        self.program.deliver(command(name, args, iovec, data));
    }

    /// The outcome of the call, or `None` while it blocks.
    pub fn outcome(&mut self) -> Option<Result<Page, u64>> {
        self.run_until_idle();
        let start = self.stdout.len().checked_sub(PAGE_BYTES)?;
        let page = Page(std::mem::take(&mut self.stdout).split_off(start));
        Some(match page.word(PAGE) {
            0 => Ok(page),
            errno => Err(errno),
        })
    }

    pub fn call(&mut self, name: &str, args: &[u64], data: &[u8]) -> Result<Page, u64> {
        self.queue_call(name, args, (DATA, data.len() as u64), data);
        self.outcome().unwrap_or_else(|| panic!("`{name}` blocked"))
    }

    /// Makes a call whose last argument is where to put its result.
    pub fn get(&mut self, name: &str, args: &[u64], data: &[u8]) -> Result<u64, u64> {
        Ok(self.call(name, &[args, &[OUT]].concat(), data)?.word(OUT))
    }

    /// A non-blocking socket.
    pub fn connect(&mut self, address: &str) -> Result<u64, u64> {
        let fd = self.get("connect", &[DATA, address.len() as u64], address.as_bytes())?;
        self.call("fd_fdstat_set_flags", &[fd, 4], b"")?;
        Ok(fd)
    }

    pub fn write(&mut self, fd: u64, text: &str) -> Result<u64, u64> {
        self.get("fd_write", &[fd, IOVEC, 1], text.as_bytes())
    }

    pub fn write_zeros(&mut self, fd: u64, count: u64) -> Option<Result<u64, u64>> {
        self.queue_call("fd_write", &[fd, IOVEC, 1, OUT], (BULK, count), b"");
        Some(self.outcome()?.map(|page| page.word(OUT)))
    }

    pub fn start_read(&mut self, fd: u64) {
        self.queue_call("fd_read", &[fd, IOVEC, 1, OUT], (DATA, 800), b"");
    }

    pub fn finish_read(&mut self) -> Option<Result<String, u64>> {
        Some(
            self.outcome()?
                .map(|page| String::from_utf8(page.bytes(DATA, page.word(OUT)).into()).unwrap()),
        )
    }

    pub fn read(&mut self, fd: u64) -> Result<String, u64> {
        self.run_until_idle();
        self.start_read(fd);
        self.finish_read().expect("the read blocked")
    }

    /// Waits to read until a timeout of a millisecond expires.
    pub fn time_out_reading(&mut self, fd: u64) {
        let words: [u64; 12] = [0, 1, fd, 0, 0, 0, 0, 0, 1, 1_000_000, 0, 0];
        let subscriptions = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
        self.queue_call("poll_oneoff", &[DATA, DATA + 128, 2, OUT], (0, 0), &subscriptions);
        assert!(self.outcome().is_none(), "it has not blocked");
        self.world.advance(std::time::Duration::from_millis(2));
        self.outcome().expect("the timeout has expired").unwrap();
    }

    /// As a guest does whose timeout expires.
    pub fn give_up(&mut self, fd: u64) {
        self.time_out_reading(fd);
        self.close(fd);
    }

    pub fn close(&mut self, fd: u64) {
        self.call("fd_close", &[fd], b"").unwrap();
    }
}

impl Deref for ScriptedGuest {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.0
    }
}

impl DerefMut for ScriptedGuest {
    fn deref_mut(&mut self) -> &mut Rig {
        &mut self.0
    }
}
