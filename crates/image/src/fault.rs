//! Serves a fault on a missing page on the very thread that took it, from a `SIGBUS` handler.
//!
//! The usual way, a thread that reads faults from the `userfaultfd`, puts two trips through the
//! scheduler into every fault, just when a failover has every core busy.
//!
//! The handler locks and allocates, which a signal handler normally must not. It can because the
//! signal is synchronous: it comes only from an instruction that touches a guest's memory, and
//! neither the allocator nor the holder of any lock taken here does that. It runs on the faulting
//! stack, and like any host call needs some tens of kilobytes of it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use libc::{c_int, c_void, sigaction, siginfo_t};
use parking_lot::RwLock;

use crate::inflater::Inflater;
use crate::pager::Pager;

/// Each memory's end and pager, by its start.
static ROUTES: RwLock<BTreeMap<usize, (usize, Arc<Pager>)>> = RwLock::new(BTreeMap::new());
static PREVIOUS: OnceLock<sigaction> = OnceLock::new();

thread_local! {
    static INFLATER: RefCell<Inflater> = RefCell::new(Inflater::new());
}

type Handler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

/// Sends faults at `addresses` to `pager`.
pub(crate) fn route(addresses: Range<usize>, pager: Arc<Pager>) {
    PREVIOUS.get_or_init(install_handler);
    ROUTES.write().insert(addresses.start, (addresses.end, pager));
}

pub(crate) fn unroute(start: usize) {
    ROUTES.write().remove(&start);
}

fn install_handler() -> sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the type that the flags say.
    unsafe {
        let [mut ours, mut previous]: [sigaction; 2] = std::mem::zeroed();
        ours.sa_sigaction = handle as Handler as usize;
        ours.sa_flags = libc::SA_SIGINFO;
        assert_eq!(sigaction(libc::SIGBUS, &ours, &mut previous), 0);
        previous
    }
}

extern "C" fn handle(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and every thread has an `errno`.
    let (code, address, errno) =
        unsafe { ((*info).si_code, (*info).si_addr().addr(), *libc::__errno_location()) };
    match pager_of(address).filter(|_| code == libc::BUS_ADRERR) {
        Some(pager) => serve(&pager, address),
        None => pass_on(signal, info, context),
    }
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
}

fn pager_of(address: usize) -> Option<Arc<Pager>> {
    let routes = ROUTES.read();
    let (_, (end, pager)) = routes.range(..=address).next_back()?;
    (address < *end).then(|| pager.clone())
}

fn serve(pager: &Pager, address: usize) {
    let Err(error) = INFLATER.with_borrow_mut(|inflater| pager.handle_fault(address, inflater))
    else {
        return;
    };
    // Returning retries the instruction, which is what the kernel does when short of memory. Any
    // other error would repeat for ever; the panic cannot unwind, so it ends the process.
    let may_pass = matches!(error.kind(), io::ErrorKind::OutOfMemory | io::ErrorKind::WouldBlock);
    assert!(may_pass, "cannot install the guest's page at {address:#x}: {error}");
}

fn pass_on(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let previous = PREVIOUS.wait();
    if previous.sa_flags & libc::SA_SIGINFO != 0 && previous.sa_sigaction > libc::SIG_IGN {
        // SAFETY: the flag says that the handler has this type.
        let handler = unsafe { std::mem::transmute::<usize, Handler>(previous.sa_sigaction) };
        handler(signal, info, context);
    } else {
        // SAFETY: puts back what was there, which the instruction then meets when it faults again.
        unsafe { sigaction(signal, previous, std::ptr::null_mut()) };
    }
}
