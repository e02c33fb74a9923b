//! The program that every seed runs, and the language that it speaks.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::{Buf, Bytes};
use driftwood_controller::Vault;
use driftwood_image::Mode;
use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::CodeKey;
use driftwood_runtime::{Artifact, Engine, Files, module_hash, prepare};

/// How long [`Command::SetTimer`] waits.
pub const TIMER: Duration = Duration::from_millis(700);
/// How long [`Command::Nap`] does.
pub const NAP: Duration = Duration::from_secs(3);
/// Processes' clocks count whole milliseconds, each from its own start.
pub const CLOCK_GRAIN: Duration = Duration::from_millis(5);
pub const EXIT_CODE: i32 = 7;
pub const RECORD_BYTES: usize = 72;
/// What the guest's hash multiplies by.
const MULTIPLIER: u64 = 0x1234_5678_9abc_def1;

/// A byte that the guest obeys, wherever in a user's input it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// An effect that may be repeated.
    AskModel = 0xf0,
    /// An effect that may not.
    CallTool,
    /// The same over a raw connection.
    DialRaw,
    SetTimer,
    /// Close this connection.
    Leave,
    Exit,
    Trap,
    /// Leave, and ask the model later with no user there, unless such an alarm is set already.
    Nap,
}

/// Why the guest wrote a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The payload is what it read from the user, and the detail is its version.
    Echo,
    /// The body of a request. The detail is the deadline of the alarm that caused it, if one did.
    Request,
    /// The detail is the serial of the request that it has sent.
    Asked,
    /// The payload is what it read from the server.
    Answer,
    /// The detail is the errno with which the answer ended.
    Answered,
    TimerFired,
    /// The detail is the deadline of the alarm that it has set, if it has.
    Closing,
}

/// The stamp on all of the guest's output: nine little-endian words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub kind: Kind,
    pub detail: u64,
    /// The first entropy that the program drew.
    pub identity: u64,
    /// How many records it had made before, for anyone.
    pub serial: u64,
    /// The hash in the last of those.
    pub previous: u64,
    /// Of all that it has observed.
    pub hash: u64,
    pub monotonic_ns: u64,
    pub entropy: u64,
    /// How many users' connections it has seen end cleanly.
    pub clean_ends: u64,
}

impl Record {
    /// Returns the record and its payload.
    pub fn parse(bytes: &[u8]) -> Option<(Self, &[u8])> {
        use Kind::{Answer, Answered, Asked, Closing, Echo, Request, TimerFired};
        let (mut words, payload) = bytes.split_at_checked(RECORD_BYTES)?;
        let mut word = || words.get_u64_le();
        let kinds = [Echo, Request, Asked, Answer, Answered, TimerFired, Closing];
        let record = Self {
            kind: *kinds.get(usize::try_from(word()).ok()?)?,
            detail: word(),
            identity: word(),
            serial: word(),
            previous: word(),
            hash: word(),
            monotonic_ns: word(),
            entropy: word(),
            clean_ends: word(),
        };
        Some((record, payload))
    }
}

/// The guest, as `deploy` would leave it in the store.
pub struct Build {
    pub hash: ModuleHash,
    pub module: Bytes,
    pub artifact_key: String,
    pub artifact: Bytes,
}

pub static BUILD: LazyLock<Build> = LazyLock::new(|| Build::of(include_str!("guest.wat")));

impl Build {
    pub fn of(source: &str) -> Self {
        let wasm = wat::parse_str(source).expect("the guest is well formed");
        let module = prepare(&wasm, &Files::default()).expect("the guest can be prepared");
        let (hash, engine) = (module_hash(&module), engine().with_key(vault().code_key().clone()));
        let artifact = engine.compile(&module).expect("the guest compiles");
        Self {
            artifact_key: hash.artifact_key(&engine.fingerprint()),
            hash,
            module: module.into(),
            artifact: artifact.into(),
        }
    }
}

/// Every controller's key.
pub fn vault() -> Vault {
    Vault::new(b"key")
}

/// One per thread: an engine's ticks end the time slices of all its guests.
pub fn engine() -> Engine {
    thread_local!(static ENGINE: Engine = Engine::with_tracking(Mode::Portable));
    ENGINE.with(Engine::clone)
}

/// Machine code that multiplies wrongly, as on a faulty processor.
///
/// It changes the multiplier. Where the compiler has split it into pieces, they are left alone, and
/// the test that needs a divergence fails.
pub fn miscompiled(artifact: &Artifact) -> Artifact {
    let (artifact, key) = (artifact.bytes(), vault().code_key().clone());
    let mut flawed = artifact[..artifact.len() - CodeKey::TAG_BYTES].to_vec();
    for at in 0..flawed.len() {
        if flawed[at..].starts_with(&MULTIPLIER.to_le_bytes()) {
            flawed[at] ^= 2;
        }
    }
    flawed.extend(key.tag(&flawed));
    engine().with_key(key).verify(flawed.into()).expect("it has just been signed")
}
