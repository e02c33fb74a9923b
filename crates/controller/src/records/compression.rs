//! Compresses the records of which there is one for each program. Metadata nodes keep them all in memory.
//!
//! A record is too short to compress by itself, so zstd is given `dictionary.txt`, which has the text that
//! most of them share. That file is part of the stored format, and must never change.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{MAGICNUMBER, get_frame_content_size};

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

/// The JSON in `body`, compressed or not. No JSON begins as a zstd frame does.
pub fn decompress(body: &[u8]) -> Result<Cow<'_, [u8]>, String> {
    if !body.starts_with(&MAGICNUMBER.to_le_bytes()) {
        return Ok(body.into());
    }
    let bytes = get_frame_content_size(body).ok().flatten().and_then(|it| usize::try_from(it).ok());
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
