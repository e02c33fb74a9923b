//! Ends a guest's time slice whenever its thread has used a few milliseconds of CPU.
//!
//! The kernel shares out the cores. Slices are for the program's own sake: between two, its output
//! leaves and its commands are read. A timer on the thread's CPU clock is still while the guest is
//! idle, and needs no thread of its own.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use driftwood_runtime::{Engine, World};
use driftwood_sandbox::be_nice;

use super::SystemWorld;
use super::priority::USUAL_NICENESS;

/// The kernel checks such timers at its own tick, so a slice may be up to 10 ms.
const SLICE_NS: libc::c_long = 2_000_000;
/// The timer runs on from one slice to the next, so it also rings in those that have only just begun.
/// Ending one of those would send a token's records and its output apart.
const SLICE_US_MIN: u64 = 1_500;

/// Wasmtime cannot end every slice. After this many tries, the guest loses any favour that it has.
const TICKS_MAX: u32 = 50;

static ENGINE: OnceLock<Engine> = OnceLock::new();
static TICKS: AtomicU32 = AtomicU32::new(0);
static BEGAN_AT_US: AtomicU64 = AtomicU64::new(0);

/// A slice is about to begin.
pub fn begin() {
    TICKS.store(0, Ordering::Relaxed);
    BEGAN_AT_US.store(uptime_us(), Ordering::Relaxed);
}

fn uptime_us() -> u64 {
    SystemWorld.uptime().as_micros().try_into().unwrap_or(u64::MAX)
}

/// Starts the timer, for the calling thread and the life of the process.
pub fn start(engine: Engine) -> io::Result<()> {
    extern "C" fn tick(_: libc::c_int) {
        if uptime_us() < BEGAN_AT_US.load(Ordering::Relaxed) + SLICE_US_MIN {
            return;
        }
        ENGINE.get().inspect(|engine| engine.tick());
        if TICKS.fetch_add(1, Ordering::Relaxed) == TICKS_MAX {
            be_nice(USUAL_NICENESS);
        }
    }
    ENGINE.get_or_init(|| engine);
    // The first reading of a clock looks for the vDSO. A confined process could not find that, and each
    // later reading would be a system call.
    begin();
    let slice = libc::timespec { tv_sec: 0, tv_nsec: SLICE_NS };
    let schedule = libc::itimerspec { it_interval: slice, it_value: slice };
    // SAFETY: zeros are a valid `sigaction`, and every pointer is to a live local. The handler takes
    // no lock and leaves `errno` alone. With no `sigevent`, the timer raises `SIGALRM`.
    let has_started = unsafe {
        let (mut action, mut timer): (libc::sigaction, _) = std::mem::zeroed();
        action.sa_sigaction = tick as extern "C" fn(_) as libc::sighandler_t;
        action.sa_flags = libc::SA_RESTART | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut()) == 0
            && libc::timer_create(libc::CLOCK_THREAD_CPUTIME_ID, std::ptr::null_mut(), &mut timer)
                == 0
            && libc::timer_settime(timer, 0, &schedule, std::ptr::null_mut()) == 0
    };
    if has_started { Ok(()) } else { Err(io::Error::last_os_error()) }
}
