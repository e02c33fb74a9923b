//! Bounds-checked access to the guest's memory, through untrusted pointers and lengths.

use std::ops::Range;

use super::errno::Errno;

/// POSIX's `IOV_MAX`.
const MAX_IOVECS: u32 = 1024;

pub(super) struct Memory<'a>(pub &'a mut [u8]);

/// A guest's array of buffers.
#[derive(Clone, Copy)]
pub(super) struct Iovecs {
    pub at: u32,
    pub count: u32,
}

impl Memory<'_> {
    pub fn bytes(&self, at: u32, len: u32) -> Result<&[u8], Errno> {
        self.0.get(range(at, len as usize)).ok_or(Errno::Fault)
    }

    pub fn bytes_mut(&mut self, at: u32, len: u32) -> Result<&mut [u8], Errno> {
        self.0.get_mut(range(at, len as usize)).ok_or(Errno::Fault)
    }

    pub fn str(&self, at: u32, len: u32) -> Result<&str, Errno> {
        std::str::from_utf8(self.bytes(at, len)?).map_err(|_| Errno::IllegalSequence)
    }

    /// Element `index` of an array of `N`-byte structures.
    pub fn element<const N: usize>(&self, array: u32, index: u32) -> Result<[u8; N], Errno> {
        let rest = self.0.get(array as usize + index as usize * N..);
        rest.and_then(<[u8]>::first_chunk).copied().ok_or(Errno::Fault)
    }

    pub fn set_element<const N: usize>(
        &mut self,
        array: u32,
        index: u32,
        value: [u8; N],
    ) -> Result<(), Errno> {
        let rest = self.0.get_mut(array as usize + index as usize * N..);
        *rest.and_then(<[u8]>::first_chunk_mut).ok_or(Errno::Fault)? = value;
        Ok(())
    }

    pub fn write(&mut self, at: u32, bytes: &[u8]) -> Result<(), Errno> {
        self.0.get_mut(range(at, bytes.len())).ok_or(Errno::Fault)?.copy_from_slice(bytes);
        Ok(())
    }

    pub fn write_size(&mut self, at: u32, size: usize) -> Result<(), Errno> {
        self.write(at, &u32::try_from(size).map_err(|_| Errno::Invalid)?.to_le_bytes())
    }

    /// Offers each buffer in turn to `transfer`, until one is not used up. As in `readv(2)`, an
    /// error after some progress is left for the next call to meet.
    pub fn transfer(
        &mut self,
        iovecs: Iovecs,
        mut transfer: impl FnMut(&mut [u8]) -> Result<usize, Errno>,
    ) -> Result<usize, Errno> {
        if iovecs.count > MAX_IOVECS {
            return Err(Errno::Invalid);
        }
        let mut total = 0;
        for index in 0..iovecs.count {
            let iovec = self.element::<8>(iovecs.at, index)?;
            let (at, len) =
                (u32::from_le_bytes(field(&iovec, 0)), u32::from_le_bytes(field(&iovec, 4)));
            if len == 0 {
                continue;
            }
            let count = match self.bytes_mut(at, len).and_then(&mut transfer) {
                Ok(count) => count,
                Err(errno) if total == 0 => return Err(errno),
                Err(_) => break,
            };
            total += count;
            // Buffers may overlap, so without the second bound one call could move terabytes.
            if count < len as usize || total >= 1 << 20 {
                break;
            }
        }
        Ok(total)
    }
}

fn range(at: u32, len: usize) -> Range<usize> {
    at as usize..at as usize + len
}

/// The `N` bytes at `offset` in a structure.
pub(super) fn field<const N: usize>(structure: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| structure[offset + index])
}

/// A structure made of 64-bit words. Narrower fields are zero-extended into their padding.
pub(super) fn words<const N: usize>(values: &[u64]) -> [u8; N] {
    std::array::from_fn(|index| values[index / 8].to_le_bytes()[index % 8])
}
