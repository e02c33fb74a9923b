//! Undoes an answer's compression, so that it can be cut into events.
//!
//! All its state is plain data, since an anchor that is replaced in place hands it to its successor.

use driftwood_http::{Headers, Malformed};
use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::inflate_flags::{
    TINFL_FLAG_HAS_MORE_INPUT, TINFL_FLAG_PARSE_ZLIB_HEADER,
};
use miniz_oxide::inflate::core::{DecompressorOxide, TINFL_LZ_DICT_SIZE, decompress};
use serde::{Deserialize, Serialize};

/// One read may stand for a thousand times its size, and the anchor's budgets are checked between steps.
const STEP_BYTES: usize = 16 << 10;
const GZIP_HEADER_BYTES_MAX: usize = 4 << 10;
const DAMAGED: Malformed = Malformed("the answer's compression is damaged");

/// The content codings that SDKs accept unasked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coding {
    Identity,
    Gzip,
    Deflate,
}

impl Coding {
    /// Nothing, if it is any other.
    pub fn of(headers: &Headers) -> Option<Self> {
        let mut names = headers.values("content-encoding");
        let coding = match names.next().map(<[u8]>::to_ascii_lowercase).as_deref() {
            None | Some(b"identity") => Self::Identity,
            Some(b"gzip" | b"x-gzip") => Self::Gzip,
            Some(b"deflate") => Self::Deflate,
            Some(_) => return None,
        };
        names.next().is_none().then_some(coding)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Inflater {
    expects: Section,
    /// Input that waits for the next step, or for the rest of a gzip header or trailer.
    unfinished: Vec<u8>,
    is_behind: bool,
    decompressor: Box<DecompressorOxide>,
    /// The last output, in a ring that goes on at `window_at`.
    window: Vec<u8>,
    window_at: usize,
    crc: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Section {
    GzipHeader,
    GzipBlocks,
    GzipTrailer,
    Zlib,
    Nothing,
}

impl Inflater {
    pub fn new(coding: Coding) -> Option<Self> {
        let expects = match coding {
            Coding::Identity => return None,
            Coding::Gzip => Section::GzipHeader,
            Coding::Deflate => Section::Zlib,
        };
        let (unfinished, decompressor, window_at, crc) = Default::default();
        Some(Self {
            expects,
            unfinished,
            is_behind: false,
            decompressor,
            window: vec![0; TINFL_LZ_DICT_SIZE],
            window_at,
            crc,
        })
    }

    /// Whether the body may end here.
    pub fn is_whole(&self) -> bool {
        matches!(self.expects, Section::GzipHeader | Section::Nothing) && self.unfinished.is_empty()
    }

    /// Whether it may have more output without more input.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Takes the next bytes of the body, which may be none, and returns one step's output.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
        let input = [&self.unfinished, bytes].concat();
        let (mut rest, mut output) = (&input[..], Vec::new());
        // The decompressor may have read more than it had room to write.
        let mut holds_output =
            self.is_behind && matches!(self.expects, Section::GzipBlocks | Section::Zlib);
        while output.len() < STEP_BYTES && (std::mem::take(&mut holds_output) || !rest.is_empty()) {
            rest = match self.expects {
                Section::GzipBlocks | Section::Zlib => self.inflate(rest, &mut output)?,
                Section::GzipHeader => match after_gzip_header(rest) {
                    Some(blocks) if rest.starts_with(&[0x1f, 0x8b, 8]) => {
                        self.decompressor.init();
                        (self.expects, self.crc) = (Section::GzipBlocks, 0);
                        blocks
                    }
                    None if rest.len() < GZIP_HEADER_BYTES_MAX => break,
                    _ => return Err(DAMAGED),
                },
                Section::GzipTrailer => match rest.split_first_chunk::<8>() {
                    Some((trailer, next)) if trailer.starts_with(&self.crc.to_le_bytes()) => {
                        self.expects = Section::GzipHeader;
                        next
                    }
                    Some(_) => return Err(DAMAGED),
                    None => break,
                },
                Section::Nothing => return Err(DAMAGED),
            };
        }
        (self.unfinished, self.is_behind) = (rest.to_vec(), output.len() >= STEP_BYTES);
        Ok(output)
    }

    /// Returns the input that is left.
    fn inflate<'a>(
        &mut self,
        mut input: &'a [u8],
        output: &mut Vec<u8>,
    ) -> Result<&'a [u8], Malformed> {
        let (flags, next) = match self.expects {
            Section::Zlib => {
                (TINFL_FLAG_HAS_MORE_INPUT | TINFL_FLAG_PARSE_ZLIB_HEADER, Section::Nothing)
            }
            _ => (TINFL_FLAG_HAS_MORE_INPUT, Section::GzipTrailer),
        };
        while output.len() < STEP_BYTES {
            let (status, read, written) =
                decompress(&mut self.decompressor, input, &mut self.window, self.window_at, flags);
            let new = &self.window[self.window_at..][..written];
            let mut crc = crc32fast::Hasher::new_with_initial(self.crc);
            crc.update(new);
            output.extend_from_slice(new);
            (input, self.crc) = (&input[read..], crc.finalize());
            self.window_at = (self.window_at + written) % TINFL_LZ_DICT_SIZE;
            match status {
                TINFLStatus::HasMoreOutput => continue,
                TINFLStatus::NeedsMoreInput => {}
                TINFLStatus::Done => self.expects = next,
                _ => return Err(DAMAGED),
            }
            break;
        }
        Ok(input)
    }
}

/// What follows the header (RFC 1952, section 2.3), once that is whole.
fn after_gzip_header(bytes: &[u8]) -> Option<&[u8]> {
    const CRC: u8 = 2;
    const EXTRA: u8 = 4;
    const NAME: u8 = 8;
    const COMMENT: u8 = 16;
    let (&[_, _, _, flags, ..], mut rest) = bytes.split_first_chunk::<10>()?;
    if flags & EXTRA != 0 {
        let (length, extra) = rest.split_first_chunk()?;
        rest = extra.get(usize::from(u16::from_le_bytes(*length))..)?;
    }
    for _ in 0..(flags & (NAME | COMMENT)).count_ones() {
        rest = &rest[memchr::memchr(0, rest)? + 1..];
    }
    if flags & CRC != 0 { rest.get(2..) } else { Some(rest) }
}

#[cfg(test)]
mod tests {
    use miniz_oxide::deflate::{compress_to_vec, compress_to_vec_zlib};

    use super::*;

    fn gzip(text: &[u8]) -> Vec<u8> {
        let trailer = [crc32fast::hash(text), text.len().try_into().unwrap()].map(u32::to_le_bytes);
        let header = b"\x1f\x8b\x08\x0c\0\0\0\0\0\x03\x02\0xyname\0";
        [&header[..], &compress_to_vec(text, 6), trailer.as_flattened()].concat()
    }

    fn steps(inflater: &mut Inflater, mut input: &[u8]) -> Vec<Vec<u8>> {
        let mut steps = Vec::new();
        while !input.is_empty() || inflater.is_behind() {
            steps.push(inflater.push(std::mem::take(&mut input)).unwrap());
            *inflater = postcard::from_bytes(&postcard::to_stdvec(inflater).unwrap()).unwrap();
        }
        steps
    }

    #[test]
    fn a_bomb_comes_out_whole_in_small_steps() {
        let text = vec![0; 5 << 20];
        for cut in [100, usize::MAX] {
            let (mut inflater, body) = (Inflater::new(Coding::Gzip).unwrap(), gzip(&text));
            let steps = Vec::from_iter(body.chunks(cut).flat_map(|it| steps(&mut inflater, it)));
            assert!(steps.iter().all(|it| it.len() <= STEP_BYTES + TINFL_LZ_DICT_SIZE));
            assert!(steps.concat() == text && inflater.is_whole());
        }
    }

    #[test]
    fn a_body_is_inflated_however_it_is_cut_and_whichever_process_goes_on() {
        let text = String::from_iter((0..9_000).map(|it| format!("data: {it}\n\n"))).into_bytes();
        let members = [gzip(&text[..50]), gzip(&text[50..])].concat();
        for (coding, body) in
            [(Coding::Gzip, members), (Coding::Deflate, compress_to_vec_zlib(&text, 6))]
        {
            let (mut inflater, mut output) = (Inflater::new(coding).unwrap(), Vec::new());
            let (start, rest) = body.split_at(150);
            let (middle, end) = rest.split_at(rest.len() - 1);
            for piece in start.chunks(1).chain(middle.chunks(9_973)) {
                output.extend(steps(&mut inflater, piece).concat());
            }
            assert!(output == text && !inflater.is_whole());
            assert!(inflater.push(end).unwrap().is_empty() && inflater.is_whole());
        }
    }

    #[test]
    fn damage_is_refused() {
        let mut wrong_crc = gzip(b"data: 1\n\n");
        *wrong_crc.iter_mut().nth_back(5).unwrap() ^= 1;
        for body in [wrong_crc, b"data: not compressed\n\n".to_vec()] {
            assert!(Inflater::new(Coding::Gzip).unwrap().push(&body).is_err());
        }
    }
}
