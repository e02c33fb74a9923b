//! What a bookie does with a request, free of sockets and clocks.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::proto::wire::{
    ADD, FENCED, FLAG_DESPITE_FENCE, KEY, NO_ENTRY, OK, READ_BATCH, READ_ONE, VERSION,
};

const READ_ONLY: u32 = 105;

/// A request, as a bookie understands it.
pub struct Request {
    /// What is asked for.
    pub operation: Operation,
    code: u8,
    ledger: u64,
    entry_id: u64,
}

/// What a bookie can be asked to do.
#[allow(missing_docs, reason = "the names explain the fields")]
pub enum Operation {
    /// Store an entry.
    Add { entry: Bytes, despite_fence: bool },
    /// Refuse later entries, and return the last.
    Fence,
    /// Return consecutive entries: the first, and as many more as both limits allow.
    Read { tag: u64, most: u32, most_bytes: u64 },
}

impl Request {
    /// Takes the first request off `received`, if it is whole.
    ///
    /// # Panics
    ///
    /// If it is not one that this client should send.
    pub fn take(received: &mut BytesMut) -> Option<Self> {
        let size = u32::from_be_bytes(*received.first_chunk()?) as usize;
        let mut frame = Bytes::copy_from_slice(received.get(4..4 + size)?);
        received.advance(4 + size);
        let (_version, code, flags) = (frame.get_u8(), frame.get_u8(), frame.get_u16());
        frame.advance(if code == ADD { KEY.len() } else { 0 });
        let entry = frame.clone();
        let (ledger, entry_id) = (frame.get_u64(), frame.get_u64());
        let operation = match code {
            ADD => Operation::Add { entry, despite_fence: flags & FLAG_DESPITE_FENCE != 0 },
            READ_ONE => Operation::Fence,
            READ_BATCH => Operation::Read {
                tag: frame.get_u64(),
                most: frame.get_u32(),
                most_bytes: frame.get_u64(),
            },
            _ => panic!("a bookie was sent the unknown operation {code}"),
        };
        Some(Self { operation, code, ledger, entry_id })
    }
}

/// A bookie's ledgers. Each write is visible at once, and comes with the `Time` of its sync.
#[derive(Clone)]
pub struct Disk<Time> {
    /// Whether it refuses entries.
    pub is_full: bool,
    entries: BTreeMap<(u64, u64), (Bytes, Time)>,
    fences: BTreeMap<u64, Time>,
}

impl<Time> Default for Disk<Time> {
    fn default() -> Self {
        Self { is_full: false, entries: BTreeMap::new(), fences: BTreeMap::new() }
    }
}

impl<Time: Copy + Ord> Disk<Time> {
    /// Adds the response to `out`. What the request writes is on the disk once it is `synced`.
    pub fn answer(&mut self, request: Request, synced: Time, out: &mut Vec<u8>) {
        let Request { operation, code, ledger, entry_id } = request;
        let (status, body) = match operation {
            Operation::Add { .. } if self.is_full => (READ_ONLY, Vec::new()),
            Operation::Add { despite_fence: false, .. } if self.fences.contains_key(&ledger) => {
                (FENCED, Vec::new())
            }
            Operation::Add { entry, .. } => {
                let earlier = self.entries.get(&(ledger, entry_id)).map_or(synced, |(_, at)| *at);
                self.entries.insert((ledger, entry_id), (entry, synced.min(earlier)));
                (OK, Vec::new())
            }
            Operation::Fence => self.fence(ledger, synced),
            Operation::Read { tag, most, most_bytes } => {
                self.read(ledger, entry_id, tag, most, most_bytes)
            }
        };
        let mut response = vec![VERSION, code, 0, 0];
        response.put_u32(status);
        response.put_u64(ledger);
        response.put_u64(entry_id);
        response.extend(body);
        put_sized(out, &response);
    }

    /// Forgets every write that had not been synced at `time`: now, for a power cut.
    pub fn revert_to(&mut self, time: Time) {
        self.entries.retain(|_, (_, synced)| *synced <= time);
        self.fences.retain(|_, synced| *synced <= time);
    }

    /// Forgets even the fences that were synced, which the client must also allow for.
    pub fn forget_fences(&mut self) {
        self.fences.clear();
    }

    /// Every entry as it is stored, for damage to be done.
    pub fn entries_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.entries.values_mut().map(|(entry, _)| entry)
    }

    fn fence(&mut self, ledger: u64, synced: Time) -> (u32, Vec<u8>) {
        self.fences.entry(ledger).and_modify(|at| *at = synced.min(*at)).or_insert(synced);
        let last = self.entries.range((ledger, 0)..=(ledger, u64::MAX)).next_back();
        last.map_or((NO_ENTRY, Vec::new()), |(_, (entry, _))| (OK, entry.to_vec()))
    }

    fn read(
        &self,
        ledger: u64,
        first: u64,
        tag: u64,
        most: u32,
        most_bytes: u64,
    ) -> (u32, Vec<u8>) {
        let mut batch = tag.to_be_bytes().to_vec();
        let found = (first..).take(most as usize).map_while(|id| self.entries.get(&(ledger, id)));
        for (index, (entry, _)) in found.enumerate() {
            if index > 0 && (batch.len() + entry.len()) as u64 > most_bytes {
                break;
            }
            put_sized(&mut batch, entry);
        }
        (if self.entries.contains_key(&(ledger, first)) { OK } else { NO_ENTRY }, batch)
    }
}

fn put_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    out.put_u32(bytes.len().try_into().expect("frames are small"));
    out.put_slice(bytes);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::wire::Response;

    #[test]
    fn a_batch_stops_at_its_limit_in_bytes_but_always_has_one_entry() {
        let mut disk = Disk::default();
        disk.entries.extend((0..8).map(|id| ((1, id), (Bytes::from(vec![0; 1_000]), ()))));
        let entries_within = |most_bytes| {
            let operation = Operation::Read { tag: 0, most: 6, most_bytes };
            let (request, mut out) =
                (Request { operation, code: READ_BATCH, ledger: 1, entry_id: 0 }, Vec::new());
            disk.answer(request, (), &mut out);
            Response::take(&mut out[..].into()).unwrap().unwrap().entries.len()
        };
        assert_eq!([10, 3_500, 100_000].map(entries_within), [1, 3, 6]);
    }
}
