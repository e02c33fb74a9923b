//! Undoes the compression of a body in a [transcript](super::tap), so that it can be read, and secrets in it masked.

use std::io::Read;

use driftwood_http::Headers;
use driftwood_protocol::trace::Content;
use flate2::bufread::MultiGzDecoder;
use miniz_oxide::inflate::{
    DecompressError, decompress_to_vec_with_limit, decompress_to_vec_zlib_with_limit,
};

/// A body that names more is not decoded.
const CODINGS_MAX: usize = 4;
/// RFC 9659 allows HTTP a window of 8 MiB.
const ZSTD_WINDOW_LOG_MAX: u32 = 23;

/// Decodes as much as can be, and as fits in `room`. Nothing is left of a body that cannot be read at all.
pub fn decode(content: &mut Content, headers: &Headers, room: &mut usize) {
    let names = headers.values("content-encoding").flat_map(|it| it.split(|it| *it == b','));
    let names = names.map(|it| it.trim_ascii().to_ascii_lowercase());
    let names = Vec::from_iter(names.filter(|it| !it.is_empty() && it != b"identity"));
    for name in names.iter().rev() {
        if content.body.is_empty() {
            return;
        }
        let undone = (names.len() <= CODINGS_MAX).then(|| undo(name, &content.body, *room));
        let (plain, is_whole) = undone.flatten().unwrap_or_default();
        *room -= plain.len();
        content.cut.at_end |= !is_whole;
        content.is_withheld = !is_whole && plain.is_empty();
        content.body = plain;
    }
}

/// At most `room` bytes, and whether that is all.
fn undo(name: &[u8], body: &[u8], room: usize) -> Option<(Vec<u8>, bool)> {
    let read = |decoder: &mut dyn Read| {
        let mut plain = Vec::new();
        let is_whole = decoder.take(room as u64).read_to_end(&mut plain).is_ok_and(|it| it < room);
        (plain, is_whole)
    };
    // flate2 does not tell when one of these is cut short.
    let inflated = |result: Result<_, DecompressError>| match result {
        Ok(plain) => (plain, true),
        Err(DecompressError { mut output, .. }) => {
            output.truncate(output.iter().rposition(|it| *it != 0).map_or(0, |it| it + 1));
            (output, false)
        }
    };
    Some(match (name, body) {
        (b"gzip" | b"x-gzip", _) => read(&mut MultiGzDecoder::new(body)),
        // It should have zlib's header, and some servers leave that out.
        (b"deflate", &[first, second, ..])
            if first & 0xf == 8 && u16::from_be_bytes([first, second]).is_multiple_of(31) =>
        {
            inflated(decompress_to_vec_zlib_with_limit(body, room))
        }
        (b"deflate", _) => inflated(decompress_to_vec_with_limit(body, room)),
        (b"br", _) => read(&mut brotli_decompressor::Decompressor::new(body, 4 << 10)),
        (b"zstd", _) => {
            let mut decoder = zstd::Decoder::with_buffer(body).ok()?;
            decoder.window_log_max(ZSTD_WINDOW_LOG_MAX).ok()?;
            read(&mut decoder)
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::write::{DeflateEncoder, ZlibEncoder};
    use flate2::{Compression, GzBuilder};

    use super::*;

    const TEXT: &[u8] = b"text text text text text";

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        let header = GzBuilder::new().filename("name").comment("comment").extra([1, 2, 3]);
        let mut encoder = header.write(Vec::new(), Compression::default());
        encoder.write_all(bytes).unwrap();
        encoder.finish().unwrap()
    }

    fn decoded(coding: &str, body: &[u8], mut room: usize) -> Content {
        let mut headers = Headers::default();
        headers.add("Content-Encoding", coding);
        let mut content = Content { body: body.to_vec(), ..Content::default() };
        decode(&mut content, &headers, &mut room);
        content
    }

    #[test]
    fn each_coding_is_undone_and_one_that_is_cut_anywhere_gives_a_start_that_says_so() {
        let mut zlib = ZlibEncoder::new(Vec::new(), Compression::default());
        let mut bare = DeflateEncoder::new(Vec::new(), Compression::default());
        zlib.write_all(TEXT).and(bare.write_all(TEXT)).unwrap();
        let brotli = b"\x1b\x17\x00\xf8\xa5\x41\xca\xe8\xf0\xc4\x3a\x51\x40\x79\x00";
        for (coding, body) in [
            ("gzip", gzip(TEXT)),
            ("X-GZip", gzip(TEXT)),
            ("deflate", zlib.finish().unwrap()),
            ("deflate", bare.finish().unwrap()),
            ("br", brotli.to_vec()),
            ("zstd", zstd::encode_all(TEXT, 1).unwrap()),
            ("br, identity,gzip", gzip(brotli)),
        ] {
            let whole = Content { body: TEXT.to_vec(), ..Content::default() };
            assert_eq!(decoded(coding, &body, 1_000), whole, "{coding}");
            for length in 1..body.len() {
                let part = decoded(coding, &body[..length], 1_000);
                let says_so = part.cut.at_end || part == whole;
                assert!(TEXT.starts_with(&part.body) && says_so, "{coding}, {length}: {part:?}");
            }
        }
        assert_eq!(decoded("gzip", &gzip(TEXT).repeat(2), 1_000).body, TEXT.repeat(2));
    }

    #[test]
    fn what_cannot_be_decoded_is_withheld_and_what_has_no_room_is_cut() {
        for coding in ["compress", "gzip", "br, lz4"] {
            let content = decoded(coding, TEXT, 1_000);
            assert!(content.is_withheld && content.body.is_empty(), "{coding}");
        }
        let content = decoded("gzip", &gzip(&[b'x'; 1 << 20]), 10);
        assert_eq!((content.body.len(), content.cut.at_end), (10, true));
    }
}
