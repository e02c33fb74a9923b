//! A directory's names, in a digital search tree.
//!
//! ```text
//!   entry   left u32 · right u32 · key u64 · inode u64 · name bytes u8 · name     in 64, 128 or 512 bytes
//!   key     01 │ 38 bits of the name's hash │ 24 bits that tell names with that hash apart
//! ```
//!
//! The next bit of a key, from the top, says which way to go. So the tree needs no balancing, and no choice
//! of names makes it deeper than a key is long. A listing goes by key, and a key is its cookie: one that is
//! resumed skips and repeats nothing, whatever has been added or removed meanwhile.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use super::{BLOCK_BYTES, Node, Volume};
use crate::host::fs::Inode;

/// An entry's address counts these from the start of the memory.
const UNIT_BYTES: usize = 64;
const UNITS_IN_BLOCK: u32 = 64;
const SIZES_IN_UNITS: [u32; 3] = [1, 2, 8];
const HEAD_BYTES: usize = 25;
const _: () = assert!(UNITS_IN_BLOCK as usize * UNIT_BYTES == BLOCK_BYTES);

const KEY_BITS: u32 = 62;
const KEY_MIN: u64 = 1 << KEY_BITS;
/// More than the quotas allow names. Tests have few hashes, so that they meet collisions.
const KEYS_PER_HASH: u64 = if cfg!(test) { 1 << 56 } else { 1 << 24 };

pub(in crate::host::fs) struct Entry<'a> {
    pub key: u64,
    pub inode: Inode,
    pub name: &'a [u8],
    below: [u32; 2],
}

/// What points to an entry: one side of another, or else the directory itself.
type Link = Option<(u32, usize)>;

impl Volume {
    pub fn find(&self, dir: &Node, name: &[u8]) -> Option<Entry<'_>> {
        self.with_hash_of(dir, name).find(|entry| entry.name == name)
    }

    /// The entries whose keys are `least` or more, in order.
    pub fn entries(&self, dir: &Node, mut least: u64) -> impl Iterator<Item = Entry<'_>> + use<'_> {
        let top = dir.first_entry;
        std::iter::from_fn(move || {
            self.first_from(top, least).inspect(|entry| least = entry.key.saturating_add(1))
        })
    }

    /// Adds a name that `dir` does not have, and saves `dir`.
    pub fn insert(&mut self, mut dir: Node, name: &[u8], inode: Inode, now: u64) {
        let mut key = first_key(name);
        for entry in self.with_hash_of(&dir, name) {
            key += u64::from(entry.key == key);
        }
        let mut bytes = vec![0; 2 * size_of::<u32>()];
        bytes.put_u64_le(key);
        bytes.put_u64_le(inode.0);
        bytes.put_u8(name.len().try_into().expect("longer names are refused"));
        bytes.put_slice(name);
        let address = self.allocate_entry(size_for(name));
        self.write_entry(address, 0, &bytes);
        let (link, _) = self.descend(&dir, key);
        self.point(&mut dir, link, address);
        self.save(&Node { modified: now, changed: now, ..dir });
    }

    /// Removes a name, and saves `dir`.
    pub fn remove(&mut self, mut dir: Node, name: &[u8], now: u64) {
        let Some(Entry { key, .. }) = self.find(&dir, name) else { return };
        let (link, address) = self.descend(&dir, key);
        // Any leaf below it has a key that begins with the way here, and so can take its place.
        let (mut leaf_link, mut leaf) = (link, address);
        for _ in 0..KEY_BITS {
            let below = self.entry(leaf).map_or([0; 2], |entry| entry.below);
            let Some(side) = below.iter().position(|it| *it != 0) else { break };
            (leaf_link, leaf) = (Some((leaf, side)), below[side]);
        }
        self.point(&mut dir, leaf_link, 0);
        if let Some(Entry { below, .. }) = self.entry(address).filter(|_| leaf != address) {
            self.write_entry(leaf, 0, below.map(u32::to_le_bytes).as_flattened());
            self.point(&mut dir, link, leaf);
        }
        self.free_entry(address, size_for(name));
        self.save(&Node { modified: now, changed: now, ..dir });
    }

    fn with_hash_of(&self, dir: &Node, name: &[u8]) -> impl Iterator<Item = Entry<'_>> + use<'_> {
        let first = first_key(name);
        self.entries(dir, first).take_while(move |entry| entry.key < first + KEYS_PER_HASH)
    }

    /// The lowest key from `least` on is on the way to `least`, or else is the lowest in the last subtree
    /// that lies to the right of that way.
    fn first_from(&self, top: u32, least: u64) -> Option<Entry<'_>> {
        let least = Some(least.max(KEY_MIN)).filter(|least| *least < 2 * KEY_MIN)?;
        let (mut best, mut address, mut to_the_right) = (None::<(u64, u32)>, top, 0);
        let mut visit = |address| {
            let Entry { key, below, .. } = self.entry(address)?;
            if key >= least && best.is_none_or(|(lowest, _)| key < lowest) {
                best = Some((key, address));
            }
            Some(below)
        };
        for side in way_to(least) {
            let Some(below) = visit(address) else { break };
            if side == 0 && below[1] != 0 {
                to_the_right = below[1];
            }
            address = below[side];
        }
        for _ in 0..KEY_BITS {
            let Some([left, right]) = visit(to_the_right) else { break };
            to_the_right = if left == 0 { right } else { left };
        }
        self.entry(best?.1)
    }

    /// Where the entry with `key` hangs, or would, and its address.
    fn descend(&self, dir: &Node, key: u64) -> (Link, u32) {
        let (mut link, mut address) = (None, dir.first_entry);
        for side in way_to(key) {
            let Some(entry) = self.entry(address).filter(|entry| entry.key != key) else { break };
            (link, address) = (Some((address, side)), entry.below[side]);
        }
        (link, address)
    }

    fn point(&mut self, dir: &mut Node, link: Link, to: u32) {
        match link {
            None => dir.first_entry = to,
            Some((from, side)) => {
                self.write_entry(from, side * size_of::<u32>(), &to.to_le_bytes())
            }
        }
    }

    fn entry(&self, address: u32) -> Option<Entry<'_>> {
        let (block, offset) = place_of(address)?;
        let mut bytes = &self.pages.block(block)[offset..];
        let below = [bytes.get_u32_le(), bytes.get_u32_le()];
        let (key, inode, length) = (bytes.get_u64_le(), Inode(bytes.get_u64_le()), bytes.get_u8());
        Some(Entry { key, inode, name: bytes.get(..length.into())?, below })
    }

    fn write_entry(&mut self, address: u32, at: usize, bytes: &[u8]) {
        let fits = |(_, offset): &(u32, usize)| offset + at + bytes.len() <= BLOCK_BYTES;
        if let Some((block, offset)) = place_of(address).filter(fits) {
            self.pages.write(block, offset + at, bytes);
        }
    }

    fn allocate_entry(&mut self, size: usize) -> u32 {
        if self.free_entries[size] == 0 {
            let (first, units) = (self.allocate() * UNITS_IN_BLOCK, SIZES_IN_UNITS[size]);
            (0..UNITS_IN_BLOCK / units)
                .rev()
                .for_each(|it| self.free_entry(first + it * units, size));
        }
        let next = self.entry(self.free_entries[size]).map_or(0, |free| free.below[0]);
        std::mem::replace(&mut self.free_entries[size], next)
    }

    /// A free entry is zeros, but for the next free one on its left.
    fn free_entry(&mut self, address: u32, size: usize) {
        let next = std::mem::replace(&mut self.free_entries[size], address);
        self.write_entry(
            address,
            0,
            &[0; BLOCK_BYTES][..SIZES_IN_UNITS[size] as usize * UNIT_BYTES],
        );
        self.write_entry(address, 0, &next.to_le_bytes());
    }
}

fn first_key(name: &[u8]) -> u64 {
    KEY_MIN + xxh3_64(name) % KEY_MIN / KEYS_PER_HASH * KEYS_PER_HASH
}

/// The side to take at each depth. An entry at the greatest depth has nothing below it.
fn way_to(key: u64) -> impl Iterator<Item = usize> {
    (0..=KEY_BITS).rev().map(move |bit| usize::from(key << 1 >> bit & 1 != 0))
}

/// An index into [`SIZES_IN_UNITS`].
fn size_for(name: &[u8]) -> usize {
    let fits = |units: &u32| HEAD_BYTES + name.len() <= *units as usize * UNIT_BYTES;
    SIZES_IN_UNITS.iter().position(fits).expect("longer names are refused")
}

fn place_of(address: u32) -> Option<(u32, usize)> {
    let offset = (address % UNITS_IN_BLOCK) as usize * UNIT_BYTES;
    (address != 0).then_some((address / UNITS_IN_BLOCK, offset))
}
