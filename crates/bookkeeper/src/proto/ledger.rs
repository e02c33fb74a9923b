//! A ledger's metadata, in version 3 of BookKeeper's format.
//!
//! ```text
//!   "BookieMetadataFormatVersion\t3\n" │ size: varint │ LedgerMetadataFormat, in protobuf
//! ```
//!
//! Our own additions are custom fields, which the Java client ignores and preserves.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;

use super::acks_of;
use crate::{Address, BootCount};

const PREFIX: &[u8] = b"BookieMetadataFormatVersion\t3\n";
const OPEN: i32 = 1;
const CLOSED: i32 = 3;
const CRC32C: i32 = 3;
const LABEL: &str = "label";
const BOOTS: &str = "boots";

/// Metadata that has been checked: every ensemble is of one size, and gets every entry.
#[derive(Clone, Debug, PartialEq)]
pub struct Ledger(Format);

/// How far a bookie can be believed when it says that it lacks an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyState {
    /// As long as the bookie is in this boot, it has every entry that it acknowledged. If the
    /// ledger is closed, it has every entry.
    IntactDuring(BootCount),
    /// It never acknowledged anything; once the ledger is closed, it may lack anything.
    Absent,
}

impl Ledger {
    pub fn new(label: &str, members: Vec<Address>, copy_states: &[CopyState]) -> Self {
        let size = i32::try_from(members.len()).expect("an ensemble is small");
        let mut ledger = Self(Format {
            write_quorum: size,
            ensemble_size: size,
            length: 0,
            last_entry: Some(-1),
            state: OPEN,
            segments: vec![Segment { members, first_entry: 0 }],
            digest: Some(CRC32C),
            password: Some(Vec::new()),
            ack_quorum: i32::try_from(acks_of(copy_states.len())).ok(),
            created_ms: None,
            custom: Vec::new(),
            creation_token: None,
        });
        ledger.set_custom(LABEL, label.to_owned());
        ledger.set_copy_states(copy_states);
        ledger
    }

    pub fn encode(&self) -> Bytes {
        [PREFIX, &self.0.encode_length_delimited_to_vec()].concat().into()
    }

    /// The error completes the sentence "the ledger cannot be used: ".
    pub fn decode(stored: &[u8]) -> Result<Self, &'static str> {
        let stored = stored.strip_prefix(PREFIX).ok_or("its metadata is not in format 3")?;
        let format = Format::decode_length_delimited(stored).or(Err("its metadata is damaged"))?;
        if format.digest != Some(CRC32C) {
            return Err("its entries are not checksummed with CRC32C");
        }
        if format.write_quorum != format.ensemble_size {
            return Err("its entries are striped");
        }
        let is_ensemble = |segment: &Segment| {
            let distinct = segment.members.iter().collect::<BTreeSet<_>>().len();
            distinct == segment.members.len() && distinct.try_into() == Ok(format.ensemble_size)
        };
        let is_sane = format.segments.first().is_some_and(|first| first.first_entry == 0)
            && format.segments.is_sorted_by_key(|segment| segment.first_entry)
            && format.segments.iter().all(is_ensemble)
            && format.ack_quorum.is_some_and(|acks| (1..=format.write_quorum).contains(&acks))
            && format.last_entry.is_none_or(|last| last >= -1);
        if !is_sane {
            return Err("its ensembles make no sense");
        }
        let ledger = Self(format);
        if ledger.custom(BOOTS).is_some() && ledger.copy_states().is_none() {
            return Err("its boot counts are damaged");
        }
        Ok(ledger)
    }

    pub fn label(&self) -> Option<&str> {
        self.custom(LABEL)
    }

    pub fn acks(&self) -> usize {
        self.0.ack_quorum().unsigned_abs() as usize
    }

    /// How many entries it has, if it is closed.
    pub fn closed_at(&self) -> Option<u64> {
        let last = self.0.last_entry.unwrap_or(-1);
        (self.0.state == CLOSED).then(|| last.cast_unsigned().wrapping_add(1))
    }

    /// The size of all its payloads, if it is closed.
    pub fn length(&self) -> u64 {
        self.0.length.cast_unsigned()
    }

    /// The bookies that `entry` was sent to, and the first later entry that was not.
    pub fn members_at(&self, entry: u64) -> (&[Address], u64) {
        let segments = &self.0.segments;
        let next = segments.partition_point(|segment| segment.first() <= entry);
        (&segments[next - 1].members, segments.get(next).map_or(u64::MAX, Segment::first))
    }

    /// The first entry of the last ensemble, and its bookies. Our own ledgers have only one.
    pub fn last_ensemble(&self) -> (u64, &[Address]) {
        let last = self.0.segments.last().expect("a ledger has an ensemble");
        (last.first(), &last.members)
    }

    /// One for each bookie, or `None` if another client wrote the ledger.
    pub fn copy_states(&self) -> Option<Vec<CopyState>> {
        let parse = |boot: &str| match boot {
            "-" => Some(CopyState::Absent),
            boot => boot.parse().ok().map(|boot| CopyState::IntactDuring(BootCount(boot))),
        };
        let copy_states: Vec<_> =
            self.custom(BOOTS)?.split(',').map(parse).collect::<Option<_>>()?;
        matches!(&self.0.segments[..], [only] if only.members.len() == copy_states.len())
            .then_some(copy_states)
    }

    /// Closes the ledger. The copies of bookies for which `has_all` is false are marked absent.
    pub fn close(&mut self, entries: u64, length: u64, has_all: impl Fn(usize) -> bool) {
        self.0.state = CLOSED;
        self.0.last_entry = Some(entries.wrapping_sub(1).cast_signed());
        self.0.length = length.cast_signed();
        if let Some(mut copy_states) = self.copy_states() {
            (0..copy_states.len())
                .filter(|&m| !has_all(m))
                .for_each(|m| copy_states[m] = CopyState::Absent);
            self.set_copy_states(&copy_states);
        }
    }

    /// Notes that `bookie` has all of one of our closed ledgers, and takes the place of `member`.
    pub fn record_complete_copy(&mut self, member: usize, bookie: Address, boot: BootCount) {
        let mut copy_states = self.copy_states().expect("only our own ledgers are repaired");
        copy_states[member] = CopyState::IntactDuring(boot);
        self.set_copy_states(&copy_states);
        self.0.segments[0].members[member] = bookie;
    }

    /// Puts every copy of one of our closed ledgers in doubt, until each has been checked again.
    pub fn doubt_all_copies(&mut self) {
        self.set_copy_states(&vec![CopyState::Absent; self.last_ensemble().1.len()]);
    }

    /// Puts one copy of one of our closed ledgers in doubt.
    pub fn doubt_copy(&mut self, member: usize) {
        let mut copy_states = self.copy_states().expect("only our own ledgers are repaired");
        copy_states[member] = CopyState::Absent;
        self.set_copy_states(&copy_states);
    }

    pub fn has_absent_copy(&self) -> bool {
        self.copy_states().is_some_and(|states| states.contains(&CopyState::Absent))
    }

    pub fn has_no_known_copy(&self) -> bool {
        self.copy_states().is_some_and(|states| states.iter().all(|it| *it == CopyState::Absent))
    }

    fn set_copy_states(&mut self, copy_states: &[CopyState]) {
        let show = |copy_state: &CopyState| match copy_state {
            CopyState::IntactDuring(boot) => boot.0.to_string(),
            CopyState::Absent => "-".to_owned(),
        };
        self.set_custom(BOOTS, copy_states.iter().map(show).collect::<Vec<_>>().join(","));
    }

    fn custom(&self, key: &str) -> Option<&str> {
        str::from_utf8(self.0.custom.iter().find(|field| field.key() == key)?.value()).ok()
    }

    fn set_custom(&mut self, key: &str, value: String) {
        self.0.custom.retain(|field| field.key() != key);
        self.0.custom.push(Custom { key: Some(key.to_owned()), value: Some(value.into_bytes()) });
    }
}

#[derive(Clone, PartialEq, Message)]
struct Format {
    #[prost(int32, required, tag = 1)]
    write_quorum: i32,
    #[prost(int32, required, tag = 2)]
    ensemble_size: i32,
    #[prost(int64, required, tag = 3)]
    length: i64,
    #[prost(int64, optional, tag = 4)]
    last_entry: Option<i64>,
    #[prost(int32, required, tag = 5)]
    state: i32,
    #[prost(message, repeated, tag = 6)]
    segments: Vec<Segment>,
    #[prost(int32, optional, tag = 7)]
    digest: Option<i32>,
    #[prost(bytes, optional, tag = 8)]
    password: Option<Vec<u8>>,
    #[prost(int32, optional, tag = 9)]
    ack_quorum: Option<i32>,
    #[prost(int64, optional, tag = 10)]
    created_ms: Option<i64>,
    #[prost(message, repeated, tag = 11)]
    custom: Vec<Custom>,
    #[prost(int64, optional, tag = 12)]
    creation_token: Option<i64>,
}

#[derive(Clone, PartialEq, Message)]
struct Segment {
    #[prost(string, repeated, tag = 1)]
    members: Vec<String>,
    #[prost(int64, required, tag = 2)]
    first_entry: i64,
}

impl Segment {
    fn first(&self) -> u64 {
        self.first_entry.cast_unsigned()
    }
}

#[derive(Clone, PartialEq, Message)]
struct Custom {
    #[prost(string, optional, tag = 1)]
    key: Option<String>,
    #[prost(bytes, optional, tag = 2)]
    value: Option<Vec<u8>>,
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::CopyState::{Absent, IntactDuring};
    use super::*;

    fn addresses(names: &str) -> Vec<Address> {
        names.chars().map(String::from).collect()
    }

    fn ledger() -> Ledger {
        Ledger::new(
            "x",
            addresses("abc"),
            &[IntactDuring(BootCount(4)), IntactDuring(BootCount(0)), Absent],
        )
    }

    #[test]
    fn closing_marks_the_copies_of_lagging_bookies_absent() {
        let mut ledger = ledger();
        ledger.close(0, 0, |member| member != 1);
        let ledger = Ledger::decode(&ledger.encode()).unwrap();
        assert_eq!(ledger.closed_at(), Some(0));
        assert_eq!(ledger.copy_states(), Some(vec![IntactDuring(BootCount(4)), Absent, Absent]));
    }

    #[test]
    fn an_entry_is_looked_for_in_the_ensemble_of_its_time() {
        let mut ledger = ledger();
        ledger.0.segments.push(Segment { members: addresses("abd"), first_entry: 10 });
        assert_eq!(ledger.members_at(9), (&addresses("abc")[..], 10));
        assert_eq!(ledger.members_at(10), (&addresses("abd")[..], u64::MAX));
    }

    proptest! {
        #[test]
        fn damaged_metadata_is_refused_or_still_safe_to_use(
            damage in prop::collection::vec(any::<(Index, u8)>(), 1..4), entry: u64,
        ) {
            let mut stored = ledger().encode().to_vec();
            for (place, byte) in damage {
                *place.get_mut(&mut stored[PREFIX.len()..]) = byte;
            }
            if let Ok(mut ledger) = Ledger::decode(&stored) {
                prop_assert!((1..=ledger.members_at(entry).0.len()).contains(&ledger.acks()));
                ledger.close(3, 30, |_| false);
                prop_assert_eq!(Ledger::decode(&ledger.encode()), Ok(ledger));
            }
        }
    }
}
