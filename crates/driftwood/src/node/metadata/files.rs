//! The contents of ZooKeeper's logs and snapshots, as far as their checksums go.
//!
//! ```text
//! a log:       "ZKLG" │ version (4) │ database (8) │ records │ zeros
//! a record:    Adler-32 of body (8) │ length (4) │ body: session (8), xid (4), zxid (8), … │ 'B'
//! a snapshot:  the tree, and more │ Adler-32 of all before (8) │ the string "/"
//! ```

use adler2::adler32_slice;

const LOG_MAGIC: &[u8] = b"ZKLG";
const LOG_HEADER_BYTES: usize = 16;
const RECORD_FRAME_BYTES: usize = 13;
const SNAPSHOT_END: &[u8] = b"\0\0\0\x01/";

/// A log's unbroken run of records from its start, and what comes after.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Log {
    pub last_zxid: Option<u64>,
    pub sound_bytes: usize,
    pub rest: Rest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rest {
    Zeros,
    /// Bytes that are no record.
    Fragment,
    /// Sound records, beyond bytes that are none.
    Records,
}

impl Log {
    pub fn parse(bytes: &[u8]) -> Self {
        let (mut last_zxid, mut sound_bytes) = (None, 0);
        let mut at = LOG_HEADER_BYTES;
        while bytes.starts_with(LOG_MAGIC)
            && let Some((zxid, size)) = bytes.get(at..).and_then(record)
        {
            at += size;
            (last_zxid, sound_bytes) = (Some(zxid), at);
        }
        let rest = without_padding(&bytes[sound_bytes..]);
        let rest = match (0..rest.len()).any(|at| record(&rest[at..]).is_some()) {
            true => Rest::Records,
            false if rest.is_empty() => Rest::Zeros,
            false => Rest::Fragment,
        };
        Self { last_zxid, sound_bytes, rest }
    }
}

pub(super) fn without_padding(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
}

/// The zxid and the size of the record that `bytes` start with.
fn record(bytes: &[u8]) -> Option<(u64, usize)> {
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let checksum = u32::try_from(u64::from_be_bytes(*checksum)).ok()?;
    let (length, bytes) = bytes.split_first_chunk()?;
    let (body, after) = bytes.split_at_checked(u32::from_be_bytes(*length) as usize)?;
    let zxid = u64::from_be_bytes(*body.get(12..)?.first_chunk()?);
    (after.starts_with(b"B") && checksum == adler32_slice(body))
        .then_some((zxid, body.len() + RECORD_FRAME_BYTES))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Snapshot {
    Sound,
    /// It lacks its end, as when its writer was killed.
    Unfinished,
    Corrupt,
}

impl Snapshot {
    pub fn parse(bytes: &[u8]) -> Self {
        match bytes.strip_suffix(SNAPSHOT_END).and_then(<[u8]>::split_last_chunk) {
            Some((all, sum)) if u64::from(adler32_slice(all)) == u64::from_be_bytes(*sum) => {
                Self::Sound
            }
            Some(_) => Self::Corrupt,
            None => Self::Unfinished,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn log_of(zxids: &[u64]) -> Vec<u8> {
        let mut log = [LOG_MAGIC, &[0; 12]].concat();
        for zxid in zxids {
            let body = [&[7; 12][..], &zxid.to_be_bytes(), &[7; 12]].concat();
            log.extend(u64::from(adler32_slice(&body)).to_be_bytes());
            log.extend(32_u32.to_be_bytes());
            log.extend(body);
            log.push(b'B');
        }
        log
    }

    pub fn snapshot() -> Vec<u8> {
        [b"a tree", &u64::from(adler32_slice(b"a tree")).to_be_bytes()[..], SNAPSHOT_END].concat()
    }

    #[test]
    fn a_torn_or_damaged_record_does_not_count_and_those_after_it_are_noticed() {
        let (log, sound_bytes) = (log_of(&[5, 6, 7]), log_of(&[5]).len());
        let padded = Log::parse(&[&log[..], &[0; 64]].concat());
        assert_eq!(padded, Log { last_zxid: Some(7), sound_bytes: log.len(), rest: Rest::Zeros });
        for at in sound_bytes..log_of(&[5, 6]).len() {
            let torn = Log::parse(&log[..at]);
            assert!(torn.last_zxid == Some(5) && torn.rest != Rest::Records);
            let mut damaged = log.clone();
            damaged[at] ^= 0x80;
            let expected = Log { last_zxid: Some(5), sound_bytes, rest: Rest::Records };
            assert_eq!(Log::parse(&damaged), expected);
        }
    }

    #[test]
    fn a_snapshot_with_any_byte_changed_or_missing_is_not_sound() {
        let sound = snapshot();
        assert_eq!(Snapshot::parse(&sound), Snapshot::Sound);
        for at in 0..sound.len() {
            assert_eq!(Snapshot::parse(&sound[..at]), Snapshot::Unfinished);
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            assert_ne!(Snapshot::parse(&damaged), Snapshot::Sound);
        }
    }
}
