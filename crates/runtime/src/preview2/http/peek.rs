//! Finds the head and the body in the bytes of a response.
//!
//! These functions consume nothing. A blocked call must not change state, so bytes stay in their
//! stream until there is something to give the guest, and are then consumed together with the
//! framing around it.

use driftwood_http::{Body, Response};
use driftwood_protocol::stream::{ACK_BYTES, WINDOW_BYTES_MIN};

use super::Fields;
use crate::host::Error;

/// Bounds the framing between two pieces of a body, which would otherwise fill the stream's window.
const MAX_FRAMING_BYTES: usize = WINDOW_BYTES_MIN - ACK_BYTES;

/// What some bytes turned out to hold.
pub(super) struct Found<T> {
    pub item: T,
    pub consumed: usize,
    pub next: Body,
}

/// The status, the text that the server gave it, and the headers.
pub(super) type Head = (u16, String, Fields);

pub(super) fn head(bytes: &[u8], bodiless: bool) -> Result<Found<Head>, Error> {
    let parsed = Response::parse(bytes).map_err(|_| Error::Invalid)?;
    let (head, consumed) = parsed.ok_or(Error::WouldBlock)?;
    // An anchor never sends a body that is delimited by closing the connection.
    let next = head.body(bodiless).ok().filter(|body| *body != Body::UntilClose);
    let item = (head.status, head.reason, Fields::received(&head.headers));
    Ok(Found { item, consumed, next: next.ok_or(Error::Invalid)? })
}

/// Up to `limit` bytes of a body, which must not be zero. There are none only at its end.
pub(super) fn body(bytes: &[u8], mut next: Body, limit: usize) -> Result<Found<Vec<u8>>, Error> {
    let mut item = Vec::new();
    match next.decode(bytes, limit, |content| item.extend_from_slice(content)) {
        Ok(consumed) if !item.is_empty() || next.is_complete() => {
            Ok(Found { item, consumed, next })
        }
        Ok(consumed) if consumed < MAX_FRAMING_BYTES => Err(Error::WouldBlock),
        _ => Err(Error::Invalid),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const CHUNKED: &[u8] = b"3;a=b\r\none\r\nA\r\n0\r\n\r\n two.\r\n0\r\nSum: 1\r\n\r\n";

    /// Reads a chunked body that arrives `piece` bytes at a time.
    fn read(bytes: &[u8], piece: usize, limit: usize) -> Result<Vec<u8>, Error> {
        let (mut out, mut start, mut end, mut next) = (Vec::new(), 0, 0, Body::chunked());
        while !next.is_complete() {
            match body(&bytes[start..end], next, limit) {
                Ok(found) => {
                    assert!(found.item.len() <= limit);
                    out.extend(found.item);
                    (start, next) = (start + found.consumed, found.next);
                }
                Err(Error::WouldBlock) if end < bytes.len() => end = bytes.len().min(end + piece),
                Err(error) => return Err(error),
            }
        }
        Ok(out)
    }

    #[test]
    fn a_reader_waits_for_no_more_than_an_anchor_that_is_short_of_memory_sends() {
        // The rest of that anchor's window may have been consumed and not yet acknowledged.
        let trailers = [&b"0\r\n"[..], &b"A: b\r\n".repeat(WINDOW_BYTES_MIN)].concat();
        let all_that_comes = &trailers[..WINDOW_BYTES_MIN - ACK_BYTES];
        assert_eq!(body(all_that_comes, Body::chunked(), 1).err(), Some(Error::Invalid));
    }

    proptest! {
        #[test]
        fn a_body_is_the_same_however_it_arrives_and_is_read(piece in 1..50usize, limit in 1..20usize) {
            prop_assert_eq!(read(CHUNKED, piece, limit).unwrap(), b"one0\r\n\r\n two.");
        }

        #[test]
        fn a_body_that_is_cut_short_never_looks_whole(len in 0..CHUNKED.len()) {
            prop_assert_eq!(read(&CHUNKED[..len], 5, 7), Err(Error::WouldBlock));
        }
    }
}
