//! A page of shared memory in which a child may leave a short reply, for a parent that has promised to look.
//!
//! That takes no system call on either side, and wakes nobody. All else goes through their socket.
//!
//! ```text
//!   CLOSED ── parent opens ──▶ OPEN ── child fills ──▶ a length ── parent takes ──▶ CLOSED
//!      ▲                        │
//!      └──── parent closes ─────┘
//! ```
//!
//! The child can write anything here at any time. So the parent reads each word once, into memory of
//! its own, and what it finds is no more trusted than bytes from the socket.

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

const WORD_BYTES: usize = 8;
/// With the header, one page.
const WORDS: usize = 510;
const CLOSED: u64 = 0;
const OPEN: u64 = u64::MAX;

#[repr(C)]
struct Page {
    /// `CLOSED`, `OPEN`, or the length of the reply.
    state: AtomicU64,
    /// How many of the socket's bytes come before the reply.
    follows: AtomicU64,
    words: [AtomicU64; WORDS],
}

/// Either side's view.
pub struct ReplySlot(MmapRaw);

impl ReplySlot {
    /// A closed slot, and the file by which the child maps it.
    pub fn new() -> io::Result<(Self, File)> {
        let file =
            File::from(memfd_create("reply", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(size_of::<Page>() as u64)?;
        // Touching a page that the child had cut off would kill the parent.
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map(&file)?, file))
    }

    pub fn map(file: &File) -> io::Result<Self> {
        MmapOptions::new().len(size_of::<Page>()).map_raw(file).map(Self)
    }

    /// Does nothing to a slot that holds a reply. After closing it, look for one.
    pub fn set_open(&self, is_open: bool) {
        let (from, to) = if is_open { (CLOSED, OPEN) } else { (OPEN, CLOSED) };
        _ = self.page().state.compare_exchange(from, to, AcqRel, Acquire);
    }

    /// Returns whether the parent will find `reply`, which is not empty, after so many of the socket's bytes.
    pub fn fill(&self, follows: u64, reply: &[u8]) -> bool {
        let page = self.page();
        if reply.len() > WORDS * WORD_BYTES || page.state.load(Acquire) != OPEN {
            return false;
        }
        let (whole, rest) = reply.as_chunks();
        let mut last = [0; WORD_BYTES];
        last[..rest.len()].copy_from_slice(rest);
        for (word, bytes) in page.words.iter().zip(whole.iter().chain([&last])) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        page.follows.store(follows, Relaxed);
        self.hand_over(reply.len())
    }

    /// Fails if the parent has closed the slot since `fill` saw it open, and so may never look again.
    fn hand_over(&self, length: usize) -> bool {
        self.page().state.compare_exchange(OPEN, length as u64, Release, Relaxed).is_ok()
    }

    /// Appends the reply to `into`, if there is one and it is next after `taken` of the socket's bytes.
    pub fn take(&self, taken: u64, into: &mut Vec<u8>) -> io::Result<()> {
        let page = self.page();
        let state = page.state.load(Acquire);
        let follows = page.follows.load(Relaxed);
        if matches!(state, CLOSED | OPEN) || follows > taken {
            return Ok(());
        }
        let length = usize::try_from(state).unwrap_or(usize::MAX);
        let words = page.words.get(..length.div_ceil(WORD_BYTES)).filter(|_| follows == taken);
        let words = words.ok_or_else(|| io::Error::other("its shared page holds nonsense"))?;
        let end = into.len() + length;
        into.extend(words.iter().flat_map(|word| word.load(Relaxed).to_ne_bytes()));
        into.truncate(end);
        page.state.store(CLOSED, Release);
        Ok(())
    }

    fn page(&self) -> &Page {
        // SAFETY: the mapping is aligned and long enough, and its file cannot shrink. A page is all
        // atomics, for which any bits are valid, whoever writes them.
        unsafe { &*self.0.as_ptr().cast() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_that_was_closed_while_it_was_being_filled_refuses_the_reply() {
        let (slot, _) = ReplySlot::new().unwrap();
        slot.set_open(true);
        slot.set_open(false);
        assert!(!slot.hand_over(1));
        let mut found = Vec::new();
        slot.take(0, &mut found).unwrap();
        assert!(found.is_empty());
    }
}
