//! The kernel's side of tracking: `userfaultfd` and `PAGEMAP_SCAN` (Linux 6.7).
//!
//! Pages are write-protected *asynchronously*: on the first write the kernel lifts the protection
//! by itself, and nobody is woken. A scan then lists the unprotected pages and protects them again.
//!
//! Part of a memory can also be left *missing*. Touching it then raises `SIGBUS` until the page is
//! installed.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::LazyLock;

use crate::PAGE_BYTES;

/// Lets an unprivileged process use `userfaultfd`. Writes that the kernel makes are still tracked.
const UFFD_USER_MODE_ONLY: libc::c_int = 1;
const UFFD_API: u64 = 0xAA;
const UFFD_FEATURE_SIGBUS: u64 = 1 << 7;
const UFFD_FEATURE_WP_UNPOPULATED: u64 = 1 << 13;
const UFFD_FEATURE_WP_ASYNC: u64 = 1 << 15;

const UFFDIO_API: libc::Ioctl = libc::_IOWR::<[u64; 3]>(0xAA, 0x3F);
const UFFDIO_REGISTER: libc::Ioctl = libc::_IOWR::<[u64; 4]>(0xAA, 0x00);
const UFFDIO_UNREGISTER: libc::Ioctl = libc::_IOR::<[u64; 2]>(0xAA, 0x01);
const UFFDIO_COPY: libc::Ioctl = libc::_IOWR::<[u64; 5]>(0xAA, 0x03);
const UFFDIO_ZEROPAGE: libc::Ioctl = libc::_IOWR::<[u64; 4]>(0xAA, 0x04);
const UFFDIO_WRITEPROTECT: libc::Ioctl = libc::_IOWR::<[u64; 3]>(0xAA, 0x06);
const COPY_MODE_DONTWAKE: u64 = 1 << 0;
const COPY_MODE_WP: u64 = 1 << 1;
const REGISTER_MODE_MISSING: u64 = 1 << 0;
const REGISTER_MODE_WP: u64 = 1 << 1;
const WRITEPROTECT_MODE_WP: u64 = 1 << 0;

const PAGEMAP_SCAN: libc::Ioctl = libc::_IOWR::<Scan>(b'f' as u32, 16);
const SCAN_WP_MATCHING: u64 = 1 << 0;
const SCAN_CHECK_WPASYNC: u64 = 1 << 1;
const PAGE_IS_WRITTEN: u64 = 1 << 1;
const PAGE_IS_PRESENT: u64 = 1 << 3;
const PAGE_IS_SWAPPED: u64 = 1 << 4;

/// `struct pm_scan_arg`.
#[repr(C)]
#[derive(Default)]
struct Scan {
    size: usize,
    flags: u64,
    start: usize,
    end: usize,
    walk_end: usize,
    vec: usize,
    vec_len: usize,
    max_pages: usize,
    category_inverted: u64,
    category_mask: u64,
    category_anyof_mask: u64,
    return_mask: u64,
}

const _: () = assert!(size_of::<usize>() == size_of::<u64>(), "addresses are passed as usize");

/// The two descriptors, which all of the process's memories share.
struct Kernel {
    userfault: OwnedFd,
    pagemap: File,
}

static KERNEL: LazyLock<Option<Kernel>> = LazyLock::new(|| {
    Kernel::open()
        .inspect_err(|error| {
            tracing::warn!(
                %error,
                "checkpoints and restores will be slower without userfaultfd; \
                 use Linux 6.7 or later, and allow the call in any seccomp profile"
            );
        })
        .ok()
});

/// Opens the descriptors that tracking needs now, for a process that is about to lose the right to.
/// They belong to one address space, so a fork must call this, and its parent must not have.
pub fn open_kernel_interfaces() {
    LazyLock::force(&KERNEL);
}

impl Kernel {
    fn open() -> io::Result<Self> {
        // SAFETY: takes no pointers.
        if usize::try_from(unsafe { libc::sysconf(libc::_SC_PAGESIZE) }) != Ok(PAGE_BYTES) {
            return Err(io::Error::other("this machine's pages are not 4 KiB"));
        }
        // SAFETY: takes no pointers.
        let fd =
            unsafe { libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC | UFFD_USER_MODE_ONLY) };
        let fd = i32::try_from(fd).ok().filter(|fd| *fd >= 0);
        // SAFETY: the descriptor is new, so nothing else owns it.
        let userfault = unsafe { OwnedFd::from_raw_fd(fd.ok_or_else(io::Error::last_os_error)?) };
        let features = UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED | UFFD_FEATURE_SIGBUS;
        // SAFETY: a `struct uffdio_api`.
        unsafe { ioctl(&userfault, UFFDIO_API, &mut [UFFD_API, features, 0]) }?;
        Ok(Self { userfault, pagemap: File::open("/proc/self/pagemap")? })
    }
}

/// A reservation whose writes the kernel tracks.
pub(crate) struct Watch {
    kernel: &'static Kernel,
    address: usize,
    reserved_bytes: usize,
}

impl Watch {
    /// Starts tracking, if the kernel can.
    ///
    /// # Safety
    ///
    /// As for [`crate::Tracker::new`].
    pub unsafe fn new(memory: &[u8], reserved_bytes: usize) -> Option<Self> {
        let address = memory.as_ptr().expose_provenance();
        let watch = Self { kernel: KERNEL.as_ref()?, address, reserved_bytes };
        // Registering is free, but protecting builds page tables, so only the part in use is
        // protected. A page beyond it is unprotected when it appears, and so counts as written.
        watch
            .register(0..reserved_bytes, REGISTER_MODE_WP)
            .and_then(|()| watch.protect(0..memory.len()))
            .inspect_err(|error| tracing::warn!(%error, "the kernel will not track this memory"))
            .ok()?;
        Some(watch)
    }

    pub fn scanner(&self) -> Scanner {
        Scanner { kernel: self.kernel, address: self.address }
    }

    /// Makes touching a missing page among `bytes` of the memory raise `SIGBUS`.
    pub fn catch_missing(&self, bytes: Range<usize>) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        self.register(bytes, REGISTER_MODE_MISSING | REGISTER_MODE_WP)
    }

    /// Makes `bytes` of the memory missing.
    ///
    /// # Safety
    ///
    /// Nobody is writing to them, and a fault handler is ready to install what they should hold.
    pub unsafe fn discard(&self, bytes: Range<usize>) -> io::Result<()> {
        assert!(bytes.end <= self.reserved_bytes);
        let start = std::ptr::with_exposed_provenance_mut(self.address + bytes.start);
        // SAFETY: the caller's promise.
        let result = unsafe { libc::madvise(start, bytes.len(), libc::MADV_DONTNEED) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Frees `bytes` of the memory, and maps the kernel's page of zeros there, which counts as a write.
    ///
    /// # Safety
    ///
    /// They are anonymous, and nobody is writing to them. After an error their contents are unspecified.
    pub unsafe fn zero(&self, bytes: Range<usize>) -> io::Result<()> {
        let [start, length] = self.span(bytes.clone());
        // SAFETY: the caller's promise, and then a `struct uffdio_zeropage`.
        unsafe {
            self.discard(bytes)?;
            ioctl(&self.kernel.userfault, UFFDIO_ZEROPAGE, &mut [start, length, 0, 0]).map(drop)
        }
    }

    /// Gives missing pages from `offset` on their contents, atomically and without counting as a
    /// write. Pages that are no longer missing are left alone.
    pub fn install(&self, offset: usize, contents: &[u8]) -> io::Result<()> {
        // Copying stops at a page that is present, and cannot cross from one mapping to the next.
        self.copy(offset, contents).or_else(|_| {
            let mut pages = (offset..).step_by(PAGE_BYTES).zip(contents.chunks(PAGE_BYTES));
            pages.try_for_each(|(offset, page)| match self.copy(offset, page) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
                result => result,
            })
        })
    }

    fn copy(&self, offset: usize, contents: &[u8]) -> io::Result<()> {
        let [target, length] = self.span(offset..offset + contents.len());
        let source = contents.as_ptr().expose_provenance() as u64;
        let mut argument = [target, source, length, COPY_MODE_DONTWAKE | COPY_MODE_WP, 0];
        // SAFETY: a `struct uffdio_copy`. It writes only pages that nobody has seen yet.
        unsafe { ioctl(&self.kernel.userfault, UFFDIO_COPY, &mut argument) }.map(drop)
    }

    fn register(&self, bytes: Range<usize>, mode: u64) -> io::Result<()> {
        let [start, length] = self.span(bytes);
        // SAFETY: a `struct uffdio_register`.
        unsafe { ioctl(&self.kernel.userfault, UFFDIO_REGISTER, &mut [start, length, mode, 0]) }
            .map(drop)
    }

    fn protect(&self, bytes: Range<usize>) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let [start, length] = self.span(bytes);
        let mut argument = [start, length, WRITEPROTECT_MODE_WP];
        // SAFETY: a `struct uffdio_writeprotect`.
        unsafe { ioctl(&self.kernel.userfault, UFFDIO_WRITEPROTECT, &mut argument) }.map(drop)
    }

    /// A `struct uffdio_range`.
    fn span(&self, bytes: Range<usize>) -> [u64; 2] {
        assert!(bytes.end <= self.reserved_bytes);
        [(self.address + bytes.start) as u64, bytes.len() as u64]
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let mut span = self.span(0..self.reserved_bytes);
        // SAFETY: a `struct uffdio_range`. If this fails, unmapping the memory has the same effect.
        let _ = unsafe { ioctl(&self.kernel.userfault, UFFDIO_UNREGISTER, &mut span) };
    }
}

/// Lists a [`Watch`]'s written pages, for as long as that lasts.
#[derive(Clone, Copy)]
pub(crate) struct Scanner {
    kernel: &'static Kernel,
    address: usize,
}

impl Scanner {
    /// The pages among the first `memory_bytes` that were written since the last call.
    pub fn take_written(&self, memory_bytes: usize) -> io::Result<Vec<Range<usize>>> {
        let written = Scan {
            flags: SCAN_WP_MATCHING | SCAN_CHECK_WPASYNC,
            category_mask: PAGE_IS_WRITTEN,
            // Otherwise a page that was never touched would count as written.
            category_anyof_mask: PAGE_IS_PRESENT | PAGE_IS_SWAPPED,
            ..Scan::default()
        };
        self.scan(0..memory_bytes, written).inspect_err(|error| {
            tracing::warn!(%error, "could not scan for written pages; capturing all of them");
        })
    }

    /// Those of `pages` that are present, and that [`Self::take_written`] would not list.
    pub fn unwritten(&self, pages: &Range<usize>) -> io::Result<Vec<Range<usize>>> {
        let unwritten = Scan {
            flags: SCAN_CHECK_WPASYNC,
            category_mask: PAGE_IS_WRITTEN | PAGE_IS_PRESENT,
            category_inverted: PAGE_IS_WRITTEN,
            ..Scan::default()
        };
        self.scan(pages.start * PAGE_BYTES..pages.end * PAGE_BYTES, unwritten)
    }

    fn scan(&self, bytes: Range<usize>, query: Scan) -> io::Result<Vec<Range<usize>>> {
        let page_at = |address: usize| (address - self.address) / PAGE_BYTES;
        let mut pages = Vec::new();
        // Each is a `struct page_region`. The kernel gathers up to 512 before copying them out.
        let mut regions = [[0usize; 3]; 512];
        let mut scan = Scan {
            size: size_of::<Scan>(),
            start: self.address + bytes.start,
            end: self.address + bytes.end,
            vec_len: regions.len(),
            return_mask: PAGE_IS_WRITTEN,
            ..query
        };
        while scan.start < scan.end {
            scan.vec = regions.as_mut_ptr().expose_provenance();
            // SAFETY: `vec` points to `vec_len` regions.
            let found = unsafe { ioctl(&self.kernel.pagemap, PAGEMAP_SCAN, &mut scan) }?;
            let found = regions[..found].iter();
            pages.extend(found.map(|[start, end, _]| page_at(*start)..page_at(*end)));
            scan.start = scan.walk_end;
        }
        Ok(pages)
    }
}

/// # Safety
///
/// `argument` is what `request` expects, and any address in it is fit for what `request` does.
unsafe fn ioctl<T>(fd: &impl AsRawFd, request: libc::Ioctl, argument: &mut T) -> io::Result<usize> {
    // SAFETY: the caller's promise.
    let result = unsafe { libc::ioctl(fd.as_raw_fd(), request, std::ptr::from_mut(argument)) };
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
