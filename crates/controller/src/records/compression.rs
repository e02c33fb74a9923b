//! Compresses the records of which there is one for each program. Metadata nodes keep them all in memory.
//!
//! A record is too short to compress by itself, so zstd is given `dictionary.txt`, which has the text that
//! most of them share. That file is part of the stored format, and must never change.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{self, Write};

use zstd::bulk::{Compressor, Decompressor};
use zstd::stream::write::Encoder;
use zstd::zstd_safe::{MAGICNUMBER, compress_bound, get_frame_content_size};

const DICTIONARY: &[u8] = include_bytes!("dictionary.txt");
const LEVEL: i32 = 3;
/// Far above any record, so that a damaged length cannot use up the memory.
const JSON_BYTES_MAX: usize = 16 << 20;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::with_dictionary(LEVEL, DICTIONARY).expect("any text is a dictionary").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> =
        Decompressor::with_dictionary(DICTIONARY).expect("any text is a dictionary").into();
}

/// What is too long to be read back stays as it is.
pub fn compress(json: &[u8]) -> Vec<u8> {
    if json.len() > JSON_BYTES_MAX {
        return json.to_vec();
    }
    COMPRESSOR.with_borrow_mut(|it| it.compress(json)).expect("any bytes can be compressed")
}

/// Compresses as many of the first `items` as fit into `room` bytes, with commas between them and the `ends` around.
/// Returns how many those are.
pub fn compress_list(
    [opening, closing]: [&[u8]; 2],
    items: impl Iterator<Item = Vec<u8>>,
    room: usize,
) -> (Vec<u8>, usize) {
    let write = |compressor: &mut Compressor<'static>| -> io::Result<_> {
        let mut frame = Encoder::with_context(Vec::new(), compressor.context_mut());
        frame.write_all(opening)?;
        // Only a flush tells how small its input has become.
        let (mut flushed, mut unflushed) = (0, opening.len());
        let (mut json_bytes, mut count) = (opening.len() + closing.len(), 0);
        for item in items {
            let more = 1 + item.len();
            let fits = |flushed: usize, rest: usize| {
                flushed + compress_bound(rest + more + closing.len()) <= room
            };
            if !fits(flushed, unflushed) {
                frame.flush()?;
                (flushed, unflushed) = (frame.get_ref().len(), 0);
            }
            if !fits(flushed, unflushed) || json_bytes + more > JSON_BYTES_MAX {
                break;
            }
            frame.write_all(if count == 0 { b"" } else { b"," })?;
            frame.write_all(&item)?;
            (unflushed, json_bytes, count) = (unflushed + more, json_bytes + more, count + 1);
        }
        frame.write_all(closing)?;
        Ok((frame.finish()?, count))
    };
    COMPRESSOR.with_borrow_mut(write).expect("any bytes can be compressed")
}

/// The JSON in `body`, compressed or not. No JSON begins as a zstd frame does.
pub fn decompress(body: &[u8]) -> Result<Cow<'_, [u8]>, String> {
    if !body.starts_with(&MAGICNUMBER.to_le_bytes()) {
        return Ok(body.into());
    }
    // A list does not say its length.
    let bytes = get_frame_content_size(body).ok().map(|it| it.unwrap_or(JSON_BYTES_MAX as u64));
    let bytes = bytes.and_then(|it| usize::try_from(it).ok());
    let bytes = bytes.filter(|it| *it <= JSON_BYTES_MAX).ok_or("its length is damaged")?;
    let json = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(body, bytes));
    json.map(Cow::Owned).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_dictionary_is_that_of_level_2() {
        assert_eq!(xxhash_rust::xxh3::xxh3_64(DICTIONARY), 630_228_891_340_908_920);
    }
}
