//! The table of files, directories and symbolic links.
//!
//! ```text
//!   node    kind u8 · area u8 · mode u16 · generation u32 · links u32 · version u32 · size u64 ·
//!           accessed u64 · modified u64 · parent u64 · first entry u32 · map 18 × u32 · has times u8 · has owner u8
//!   times   changed u64 · born u64
//!   owner   user u32 · group u32
//!   inode   1 << 52 │ generation << 24 │ number in the table
//! ```
//!
//! Most nodes last changed when they were modified, and were born when they were accessed, as reading sets no time.
//! From level 3 on, the others have times, which follow the last possible node in the table. Owners other than root follow those.
//!
//! A free node keeps only its next generation, and has the next free one in place of a first entry. So the
//! inode of a deleted file leads nowhere, though its number is in use again. An inode fits a JavaScript number.

use bytes::{Buf, BufMut};

use super::map::Map;
use super::{Area, BLOCK_BYTES, Volume};
use crate::host::fs::node::Owner;
use crate::host::fs::{Inode, Kind, Metadata};

const NODE_BYTES: usize = 128;
const NUMBER_BITS: u32 = 24;
const TIMES_BYTES: usize = 16;
const OWNER_BYTES: usize = 8;
const GENERATION_BITS: u32 = 28;
/// The bundle counts its inodes from 1.
const PAGED: u64 = 1 << (NUMBER_BITS + GENERATION_BITS);

/// The directories that always exist, by their numbers.
const FIXED: [(Inode, Area); 3] =
    [(Inode::TMP, Area::Tmp), (Inode::WORKSPACE, Area::Workspace), (Inode::OWN_ROOT, Area::Tmp)];
const FIRST_ISSUED: u32 = 3;

impl Inode {
    pub const WORKSPACE: Self = Self(PAGED | 1);
    pub const OWN_ROOT: Self = Self(PAGED | 2);
}

/// A copy of one node. A change counts once it has been [saved](Volume::save).
#[derive(Clone, Copy)]
pub(in crate::host::fs) struct Node {
    pub inode: Inode,
    pub kind: Kind,
    pub area: Area,
    pub mode: u16,
    pub links: u32,
    /// Differs whenever the contents may.
    pub version: u32,
    pub size: u64,
    pub accessed: u64,
    pub modified: u64,
    pub changed: u64,
    pub born: u64,
    pub owner: Owner,
    /// A directory's `..`.
    pub parent: Inode,
    pub(super) first_entry: u32,
    pub(super) map: Map,
}

impl Node {
    pub fn has_entries(&self) -> bool {
        self.first_entry != 0
    }

    pub fn metadata(&self) -> Metadata {
        let Self {
            inode, kind, mode, links, size, accessed, modified, changed, born, owner, ..
        } = *self;
        Metadata {
            inode,
            kind,
            mode,
            links: links.into(),
            size,
            accessed,
            modified,
            changed,
            born,
            owner,
        }
    }

    fn new(inode: Inode, kind: Kind, area: Area, parent: Inode, now: u64) -> Self {
        let (version, size, first_entry, map) = Default::default();
        let (mode, accessed, modified) = (kind.usual_mode(), now, now);
        Self {
            inode,
            kind,
            area,
            mode,
            links: 1,
            version,
            size,
            accessed,
            modified,
            changed: now,
            born: now,
            owner: Owner::default(),
            parent,
            first_entry,
            map,
        }
    }
}

impl Volume {
    pub fn node(&self, inode: Inode) -> Option<Node> {
        let (number, generation) = split(inode)?;
        let mut bytes = self.stored_node(number);
        let kind = match bytes.get_u8() {
            1 => Kind::File,
            2 => Kind::Directory,
            3 => Kind::Symlink,
            _ => {
                let (_, area) = FIXED.into_iter().find(|(fixed, _)| *fixed == inode)?;
                return Some(Node::new(inode, Kind::Directory, area, Inode::ROOT, 0));
            }
        };
        let area = if bytes.get_u8() == 0 { Area::Tmp } else { Area::Workspace };
        let mode = bytes.get_u16_le();
        let mut node = (bytes.get_u32_le() == generation).then(|| Node {
            inode,
            kind,
            area,
            mode,
            links: bytes.get_u32_le(),
            version: bytes.get_u32_le(),
            size: bytes.get_u64_le(),
            accessed: bytes.get_u64_le(),
            modified: bytes.get_u64_le(),
            changed: 0,
            born: 0,
            owner: Owner::default(),
            parent: Inode(bytes.get_u64_le()),
            first_entry: bytes.get_u32_le(),
            map: std::array::from_fn(|_| bytes.get_u32_le()),
        })?;
        let (has_times, has_owner) = (bytes.get_u8() != 0, bytes.get_u8() != 0);
        if has_owner {
            let mut owner = [0; OWNER_BYTES];
            self.read_mapped(&self.table, owner_at(number), &mut owner);
            let mut owner = &owner[..];
            node.owner = Owner { user: owner.get_u32_le(), group: owner.get_u32_le() };
        }
        if !has_times {
            return Some(Node { changed: node.modified, born: node.accessed, ..node });
        }
        let mut times = [0; TIMES_BYTES];
        self.read_mapped(&self.table, times_at(number), &mut times);
        let mut times = &times[..];
        Some(Node { changed: times.get_u64_le(), born: times.get_u64_le(), ..node })
    }

    pub fn save_changed(&mut self, node: Node, now: u64) {
        self.save(&Node { changed: now, ..node });
    }

    pub fn save(&mut self, node: &Node) {
        self.has_workspace_changed |= node.area == Area::Workspace;
        self.has_tmp_changed |= node.area == Area::Tmp;
        let (number, generation) = split(node.inode).expect("it came from the table");
        let mut bytes = [0; NODE_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u8(match node.kind {
            Kind::File | Kind::Null => 1,
            Kind::Directory => 2,
            Kind::Symlink => 3,
        });
        rest.put_u8((node.area == Area::Workspace).into());
        rest.put_u16_le(node.mode);
        for word in [generation, node.links, node.version] {
            rest.put_u32_le(word);
        }
        for word in [node.size, node.accessed, node.modified, node.parent.0] {
            rest.put_u64_le(word);
        }
        for word in [node.first_entry].into_iter().chain(node.map) {
            rest.put_u32_le(word);
        }
        let has_times =
            self.keeps_details && (node.changed, node.born) != (node.modified, node.accessed);
        let has_owner = node.owner != Owner::default();
        rest.put_slice(&[has_times.into(), has_owner.into()]);
        if has_owner {
            let Owner { user, group } = node.owner;
            self.write_table(owner_at(number), [user, group].map(u32::to_le_bytes).as_flattened());
        }
        if has_times {
            self.write_table(
                times_at(number),
                [node.changed, node.born].map(u64::to_le_bytes).as_flattened(),
            );
        }
        self.store_node(number, &bytes);
    }

    /// An empty node for `dir`, which has yet to give it a name.
    pub fn make_node(&mut self, kind: Kind, dir: &Node, now: u64) -> Node {
        let (mut number, mut generation) = (self.free_node, 0);
        if number == 0 {
            number = FIRST_ISSUED.saturating_add(self.issued_nodes);
            self.issued_nodes = self.issued_nodes.saturating_add(1);
        } else {
            let free = self.stored_node(number);
            (generation, self.free_node) =
                ((&free[GENERATION_AT..]).get_u32_le(), (&free[FIRST_ENTRY_AT..]).get_u32_le());
        }
        let node = Node::new(join(number, generation), kind, dir.area, dir.inode, now);
        self.save(&node);
        node
    }

    pub fn free_node(&mut self, mut node: Node) {
        let (number, generation) = split(node.inode).expect("it came from the table");
        self.cut_mapped(&mut node.map, 0);
        let mut bytes = [0; NODE_BYTES];
        (&mut bytes[GENERATION_AT..]).put_u32_le(generation + 1);
        (&mut bytes[FIRST_ENTRY_AT..]).put_u32_le(std::mem::replace(&mut self.free_node, number));
        self.store_node(number, &bytes);
    }

    pub fn read(&self, node: &Node, offset: u64, out: &mut [u8]) -> usize {
        let rest = usize::try_from(node.size.saturating_sub(offset)).unwrap_or(usize::MAX);
        let count = rest.min(out.len());
        self.read_mapped(&node.map, offset, &mut out[..count]);
        count
    }

    /// The contents of a node that has at most one block, as a symbolic link does.
    pub fn text(&self, node: &Node) -> Option<&str> {
        str::from_utf8(self.mapped(&node.map, 0).get(..usize::try_from(node.size).ok()?)?).ok()
    }

    /// Writes, and saves the node.
    pub fn write(&mut self, mut node: Node, offset: u64, data: &[u8], now: u64) {
        self.write_mapped(&mut node.map, offset, data);
        self.set_len(node, node.size.max(offset + data.len() as u64), now);
    }

    /// Gives it a new length, and saves it.
    pub fn set_len(&mut self, mut node: Node, size: u64, now: u64) {
        if size < node.size {
            self.cut_mapped(&mut node.map, size);
        }
        self.save(&Node {
            size,
            modified: now,
            changed: now,
            version: node.version.wrapping_add(1),
            ..node
        });
    }

    fn stored_node(&self, number: u32) -> &[u8] {
        let at = (number % (1 << NUMBER_BITS)) as usize * NODE_BYTES;
        &self.mapped(&self.table, at / BLOCK_BYTES)[at % BLOCK_BYTES..][..NODE_BYTES]
    }

    fn store_node(&mut self, number: u32, bytes: &[u8; NODE_BYTES]) {
        self.write_table(u64::from(number) * NODE_BYTES as u64, bytes);
    }

    fn write_table(&mut self, at: u64, bytes: &[u8]) {
        let mut table = self.table;
        self.write_mapped(&mut table, at, bytes);
        self.table = table;
    }
}

const GENERATION_AT: usize = 4;
const FIRST_ENTRY_AT: usize = 48;

fn times_at(number: u32) -> u64 {
    ((NODE_BYTES << NUMBER_BITS) + number as usize * TIMES_BYTES) as u64
}

fn owner_at(number: u32) -> u64 {
    times_at(1 << NUMBER_BITS) + u64::from(number) * OWNER_BYTES as u64
}

fn join(number: u32, generation: u32) -> Inode {
    let (number, generation) = (number % (1 << NUMBER_BITS), generation % (1 << GENERATION_BITS));
    let issued = Inode(PAGED | u64::from(generation) << NUMBER_BITS | u64::from(number));
    FIXED.get(number as usize).map_or(issued, |(fixed, _)| *fixed)
}

/// The number and the generation, unless it is the bundle's, or made up.
fn split(inode: Inode) -> Option<(u32, u32)> {
    if inode == Inode::TMP {
        return Some((0, 0));
    }
    let bits = inode.0.checked_sub(PAGED)?;
    let number = u32::try_from(bits % (1 << NUMBER_BITS)).ok()?;
    let generation = u32::try_from(bits >> NUMBER_BITS).ok()?;
    (join(number, generation) == inode).then_some((number, generation))
}
