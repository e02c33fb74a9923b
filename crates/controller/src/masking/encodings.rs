//! The ways in which HTTP, JSON and URLs disguise text.
//!
//! Libraries refuse what is malformed, and do not say where each byte came from. These decoders take any bytes, since
//! an encoded secret may begin anywhere, and what they make of the rest does not matter.

use std::ops::Range;

use memchr::memmem;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{COMPRESSED, ESCAPES_MAX, SECRET_BYTES_MIN, Spans};

/// Keeps apart what does not belong together. No secret has it.
const BREAK: u8 = 1;
/// Longer names are told apart by their ends.
const NAME_BYTES_MAX: usize = 32;
/// A chunk's size and its extensions.
const CHUNK_LINE_BYTES_MAX: usize = 80;
const SIZE_DIGITS_MAX: usize = 6;
/// No shorter run of digits is taken for a compressed file, so that few ids are.
const FILE_DIGITS_MIN: usize = 32;
const ENTITIES: [(&str, char); 9] = [
    ("amp;", '&'),
    ("lt;", '<'),
    ("gt;", '>'),
    ("quot;", '"'),
    ("apos;", '\''),
    ("sol;", '/'),
    ("bsol;", '\\'),
    ("plus;", '+'),
    ("equals;", '='),
];

#[derive(Clone, Copy)]
pub enum Encoding {
    /// The framing of a chunked body.
    Chunks,
    /// A text that is streamed a piece at a time, as events' data or as one field of JSON in each.
    Events,
    /// Backslashes, per cent signs, and the entities of HTML.
    Escapes,
    /// Either alphabet, with so many digits passed over at the start of each run.
    Base64(usize),
    /// Likewise.
    Hex(usize),
}

impl Encoding {
    pub const DIGITS: [Self; 6] = [
        Self::Base64(0),
        Self::Base64(1),
        Self::Base64(2),
        Self::Base64(3),
        Self::Hex(0),
        Self::Hex(1),
    ];

    pub fn decode(self, bytes: &[u8]) -> Vec<u8> {
        let mut plain = Vec::new();
        self.read(bytes, |byte, _| plain.push(byte));
        plain
    }

    /// Where in `bytes` those are that `find` picks, in order and apart, once they are decoded.
    pub fn look_under(self, bytes: &[u8], find: impl FnOnce(&[u8]) -> Spans) -> Spans {
        let plain = self.decode(bytes);
        let found = if plain.is_empty() { Spans::new() } else { find(&plain) };
        drop(plain);
        let (mut spans, mut rest, mut at) = (Spans::new(), &found[..], 0);
        if found.is_empty() {
            return spans;
        }
        self.read(bytes, |_, source| {
            rest = &rest[usize::from(rest.first().is_some_and(|it| it.end <= at))..];
            if rest.first().is_some_and(|it| it.start <= at) {
                match spans.last_mut().filter(|it| (it.start..=it.end).contains(&source.start)) {
                    Some(last) => last.end = last.end.max(source.end),
                    None => spans.push(source),
                }
            }
            at += 1;
        });
        spans
    }

    /// Gives each decoded byte, and those that it was made of.
    fn read(self, bytes: &[u8], give: impl FnMut(u8, Range<usize>)) {
        match self {
            Self::Chunks => chunks(bytes, give),
            Self::Events => events(bytes, give),
            Self::Escapes => escapes(bytes, give),
            Self::Base64(skipped) => digits(bytes, (6, base64_digit), skipped, give),
            Self::Hex(skipped) => digits(bytes, (4, hex_digit), skipped, give),
        }
    }
}

fn chunks(bytes: &[u8], mut give: impl FnMut(u8, Range<usize>)) {
    // The length of the line that `rest` begins with, and the size that it gives.
    let size_line = |rest: &[u8]| {
        let rest = &rest[..rest.len().min(CHUNK_LINE_BYTES_MAX)];
        let count = rest.iter().take_while(|it| it.is_ascii_hexdigit()).count();
        let size = rest[..count].iter().filter_map(|it| hex_digit(*it));
        let size = size.fold(0, |sum: usize, it| sum << 4 | usize::from(it));
        match rest.get(count) {
            _ if count > SIZE_DIGITS_MAX => None,
            // The bytes end before the line does.
            None | Some(b'\r') if rest.len() <= count + 1 => Some((rest.len(), size)),
            Some(b'\r' | b';') if count > 0 => Some((memmem::find(rest, b"\r\n")? + 2, size)),
            _ => None,
        }
    };
    // They may begin anywhere in the framing, or in data that looks like it.
    let mut at = bytes.iter().take(2).take_while(|it| b"\r\n".contains(it)).count();
    let is_framing = |&(length, size): &(usize, usize)| {
        length + at < bytes.len() && bytes.get(at + length + size).is_none_or(|it| *it == b'\r')
    };
    at += size_line(&bytes[at..]).filter(is_framing).map_or(0, |it| it.0);
    while let Some(&byte) = bytes.get(at) {
        match bytes[at..].strip_prefix(b"\r\n").and_then(size_line) {
            Some((length, _)) => at += 2 + length,
            None if bytes[at..] == *b"\r" => break,
            None => {
                give(byte, at..at + 1);
                at += 1;
            }
        }
    }
}

/// Joins the strings of each name, and the data of all events. If the events are of several kinds, or belong to
/// several of a model's choices, it also joins those of each by themselves.
fn events(bytes: &[u8], mut give: impl FnMut(u8, Range<usize>)) {
    // A transcript is far shorter than 4 GiB, and may have millions of these.
    let narrow = |at: usize| u32::try_from(at).unwrap_or(u32::MAX);
    let (mut pieces, mut line_end, mut string_end) = (Vec::new(), 0, 0);
    // Where each line of data begins, and its strand.
    let (mut strands, mut kind) = (Vec::new(), 0);
    for colon in memchr::memchr_iter(b':', bytes) {
        let start = colon + 1 + usize::from(bytes.get(colon + 1) == Some(&b' '));
        let is_field = |name: &[u8]| colon >= line_end && bytes[..colon].ends_with(name);
        let (is_data, is_kind) =
            (is_field(b"data"), is_field(b"\nevent") || bytes[..colon] == *b"event");
        if is_data || is_kind {
            line_end = memchr::memchr(b'\n', &bytes[start..]).map_or(bytes.len(), |it| start + it);
            let line = &bytes[start..line_end];
            if is_data {
                pieces.push((0, narrow(start), narrow(line_end)));
                strands.push((narrow(start), xxh3_64_with_seed(index_in(line), kind)));
            }
            let ends_event = matches!(bytes.get(line_end + 1), Some(b'\r' | b'\n'));
            kind = if ends_event {
                0
            } else if is_kind {
                xxh3_64(line)
            } else {
                kind
            };
        }
        if colon >= string_end && bytes.get(start) == Some(&b'"') {
            let before = bytes[..colon].strip_suffix(b"\"").unwrap_or(&bytes[..colon]);
            let name = before.iter().rev().take(NAME_BYTES_MAX);
            let name = name.take_while(|it| it.is_ascii_alphanumeric() || **it == b'_').count();
            string_end = end_of_string(bytes, start + 1);
            let name = (xxh3_64(&before[before.len() - name..]) >> 32) as u32;
            pieces.push((name, narrow(start + 1), narrow(string_end)));
        }
    }
    let mut join = |pieces: &mut [(u32, u32, u32)]| {
        pieces.sort_unstable();
        for same in pieces.chunk_by(|one, next| one.0 == next.0).filter(|it| it.len() > 1) {
            let all = same.iter().flat_map(|&(_, start, end)| start as usize..end as usize);
            all.for_each(|at| give(bytes[at], at..at + 1));
            give(BREAK, 0..0);
        }
    };
    join(&mut pieces);
    if strands.windows(2).any(|it| it[0].1 != it[1].1) {
        for (name, start, _) in &mut pieces {
            let strand = strands[..strands.partition_point(|it| it.0 <= *start)].last();
            *name ^= strand.map_or(0, |it| (it.1 >> 32) as u32);
        }
        join(&mut pieces);
    }
}

/// The first number in a line of JSON whose name ends in `index`.
fn index_in(line: &[u8]) -> &[u8] {
    const NAME: &[u8] = b"index\":";
    let rest =
        memmem::find(line, NAME).map_or(&[][..], |at| line[at + NAME.len()..].trim_ascii_start());
    &rest[..rest.iter().take_while(|it| it.is_ascii_digit()).count()]
}

fn end_of_string(bytes: &[u8], mut at: usize) -> usize {
    while let Some(byte) = bytes.get(at).filter(|it| !b"\"\n".contains(it)) {
        at += 1 + usize::from(*byte == b'\\');
    }
    at.min(bytes.len())
}

pub fn has_escapes(bytes: &[u8]) -> bool {
    memchr::memchr3_iter(b'\\', b'%', b'&', bytes).any(|at| escape(&bytes[at..]).is_some())
}

fn escapes(bytes: &[u8], mut give: impl FnMut(u8, Range<usize>)) {
    let mut at = 0;
    while let Some(&byte) = bytes.get(at) {
        let (meant, length) = escape(&bytes[at..]).unwrap_or((Meant::Byte(byte), 1));
        let source = at..at + length;
        match meant {
            Meant::Byte(byte) => give(byte, source),
            Meant::Character(it) => {
                it.encode_utf8(&mut [0; 4]).bytes().for_each(|byte| give(byte, source.clone()));
            }
        }
        at += length;
    }
}

enum Meant {
    Byte(u8),
    Character(char),
}

/// The escape that `bytes` begin with, and its length.
fn escape(bytes: &[u8]) -> Option<(Meant, usize)> {
    let number = |digits: Range<usize>, radix: u32| {
        let mut digits = bytes.get(digits).filter(|it| !it.is_empty())?.iter();
        digits.try_fold(0, |sum, it| Some(sum * radix + char::from(*it).to_digit(radix)?))
    };
    let byte = |digits: Range<usize>| {
        Some((Meant::Byte(number(digits.clone(), 16)?.try_into().ok()?), digits.end))
    };
    match bytes {
        [b'%', ..] => byte(1..3),
        [b'\\', b'x', ..] => byte(2..4),
        [b'\\', b'u', ..] => {
            let unit = |digits| u16::try_from(number(digits, 16)?).ok();
            let first = unit(2..6)?;
            // The second half of a pair has as many backslashes as the first had.
            let next =
                6 + bytes[6..].iter().take(1 << ESCAPES_MAX).take_while(|it| **it == b'\\').count();
            let second = unit(next + 1..next + 5).filter(|_| bytes[next] == b'u');
            let character = char::decode_utf16([first].into_iter().chain(second)).next()?.ok()?;
            Some((
                Meant::Character(character),
                if character.len_utf16() == 1 { 6 } else { next + 5 },
            ))
        }
        [b'\\', b'n', ..] => Some((Meant::Byte(b'\n'), 2)),
        [b'\\', b'r', ..] => Some((Meant::Byte(b'\r'), 2)),
        [b'\\', b't', ..] => Some((Meant::Byte(b'\t'), 2)),
        [b'&', b'#', first, ..] => {
            let end = bytes.iter().take(10).position(|it| *it == b';')?;
            let code = if b"xX".contains(first) { number(3..end, 16) } else { number(2..end, 10) };
            Some((Meant::Character(char::from_u32(code?)?), end + 1))
        }
        [b'&', rest @ ..] => {
            let (name, character) = ENTITIES.iter().find(|it| rest.starts_with(it.0.as_bytes()))?;
            Some((Meant::Character(*character), 1 + name.len()))
        }
        _ => None,
    }
}

fn base64_digit(byte: u8) -> Option<u8> {
    match byte {
        b'A'..=b'Z' => Some(byte - b'A'),
        b'a'..=b'z' => Some(byte - b'a' + 26),
        b'0'..=b'9' => Some(byte - b'0' + 52),
        b'+' | b'-' => Some(62),
        b'/' | b'_' => Some(63),
        _ => None,
    }
}

fn hex_digit(byte: u8) -> Option<u8> {
    char::from(byte).to_digit(16)?.try_into().ok()
}

/// The runs of Base64 that are compressed files, of which nothing says what they hold.
pub fn compressed_files(bytes: &[u8]) -> Spans {
    let (mut spans, mut start) = (Spans::new(), 0);
    for run in bytes.split(|it| base64_digit(*it).is_none() && !matches!(it, b'\r' | b'\n' | b'\\'))
    {
        // A file begins its run or a line of that.
        let lines = memchr::memchr_iter(b'\n', run).map(|at| at + 1);
        let is_file = |at: &usize| {
            let head = run.get(*at..at + FILE_DIGITS_MIN).filter(|it| !it.contains(&b'\n'));
            let head = head.map(|it| Encoding::Base64(0).decode(it)).unwrap_or_default();
            COMPRESSED.iter().any(|it| head.starts_with(it))
        };
        spans.extend(
            std::iter::once(0).chain(lines).find(is_file).map(|at| start + at..start + run.len()),
        );
        start += run.len() + 1;
    }
    spans
}

/// Decodes each run of digits that could hold a secret. A run goes on over line breaks and backslashes.
fn digits(
    bytes: &[u8],
    (bits_each, value): (usize, impl Fn(u8) -> Option<u8>),
    skipped: usize,
    mut give: impl FnMut(u8, Range<usize>),
) {
    let mut start = 0;
    for run in bytes.split(|it| value(*it).is_none() && !matches!(it, b'\r' | b'\n' | b'\\')) {
        if run.len() * bits_each >= 8 * SECRET_BYTES_MIN {
            let (mut bits, mut count, mut previous) = (0_usize, 0, start);
            let values = (start..).zip(run).filter_map(|(at, it)| Some((at, value(*it)?)));
            for (at, digit) in values.skip(skipped) {
                (bits, count) = (bits << bits_each | usize::from(digit), count + bits_each);
                if count >= 8 {
                    count -= 8;
                    give((bits >> count).to_le_bytes()[0], previous..at + 1);
                }
                previous = at;
            }
            give(BREAK, 0..0);
        }
        start += run.len() + 1;
    }
}
