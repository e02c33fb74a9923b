//! Vectors that return their memory to the kernel.
//!
//! A restore builds a few megabytes of tables. Freed in the ordinary way they would stay with
//! `malloc`, and programs that had woken together would go on costing that much each in their sleep.

use std::ops::{Deref, DerefMut};

use crate::PAGE_BYTES;

/// Below this, giving memory back is not worth a system call.
const SMALL_BYTES: usize = 32 << 10;

/// A vector whose pages go back to the kernel when it is dropped.
pub(crate) struct Table<T>(pub Vec<T>);

impl<T> Drop for Table<T> {
    fn drop(&mut self) {
        self.0.clear();
        let spare = self.0.spare_capacity_mut();
        let (bytes, start) = (size_of_val(spare), spare.as_mut_ptr().cast::<u8>());
        // SAFETY: takes no pointers.
        let page_bytes = usize::try_from(unsafe { libc::sysconf(libc::_SC_PAGESIZE) });
        if bytes >= SMALL_BYTES && page_bytes == Ok(PAGE_BYTES) {
            let skipped = start.align_offset(PAGE_BYTES);
            let length = (bytes - skipped) / PAGE_BYTES * PAGE_BYTES;
            // SAFETY: whole pages within the allocation, which hold no values.
            unsafe { libc::madvise(start.add(skipped).cast(), length, libc::MADV_DONTNEED) };
        }
    }
}

impl<T> Deref for Table<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<T> DerefMut for Table<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}
