//! Takes credentials out of what a trace shows. The work is linear in the bytes that are shown.
//!
//! Only a whole secret is looked for. Whoever reads traces can also send the program text, so masking a part of one
//! would let them guess it byte by byte. Where bytes have been [cut](Cut), those next to the cut are masked whatever they are.

mod encodings;
mod search;
#[cfg(test)]
mod tests;

use std::ops::Range;

use driftwood_protocol::former_secrets::Fingerprint;
use driftwood_protocol::ticket::PREFIX;
use driftwood_protocol::trace::Cut;

use self::encodings::Encoding;
use self::search::Search;

const MASK: &[u8] = b"[masked]";
/// A shorter secret could be any word of a conversation.
const SECRET_BYTES_MIN: usize = 6;
/// So could a shorter word of a secret that has several, as `Bearer KEY` does.
const WORD_BYTES_MIN: usize = 12;
/// A URL in JSON in a string of JSON is escaped three times.
const ESCAPES_MAX: u8 = 4;
/// No common encoding makes a secret longer than this many times itself.
const GROWTH_MAX: usize = 8;
/// A ticket's signature alone is this long.
const TICKET_BYTES_MIN: usize = 43;
const HEADERS: [&str; 7] = [
    "authorization",
    "proxy-authorization",
    "cookie",
    "set-cookie",
    "api-key",
    "x-api-key",
    "x-goog-api-key",
];

/// How files of gzip, Zstandard, zip, bzip2, xz, LZ4 and 7-Zip begin, and zlib's streams.
pub const COMPRESSED: [&[u8]; 11] = [
    b"\x1f\x8b",
    b"\x28\xb5\x2f\xfd",
    b"PK\x03\x04",
    b"BZh",
    b"\xfd7zXZ",
    b"\x04\x22\x4d\x18",
    b"7z\xbc\xaf",
    b"\x78\x01",
    b"\x78\x5e",
    b"\x78\x9c",
    b"\x78\xda",
];

/// Ranges of bytes.
type Spans = Vec<Range<usize>>;

/// Those of all that a server may make of `secret` before it encodes it.
pub fn fingerprints(secret: &str) -> Vec<Fingerprint> {
    let secret = secret.trim();
    let last_word = secret.rsplit(' ').next().filter(|it| it.len() >= WORD_BYTES_MIN);
    // Many servers read headers as Latin-1.
    let misread = String::from_iter(secret.bytes().map(char::from));
    let mut all = Vec::new();
    for form in [secret, &misread].into_iter().chain(last_word) {
        // What looks like an escape in the secret itself is undone along with those around it.
        let forms = std::iter::successors(Some(form.into()), |it: &Vec<u8>| {
            Some(Encoding::Escapes.decode(it))
        });
        all.extend(forms.take(1 + usize::from(ESCAPES_MAX)).filter_map(|it| Search::print(&it)));
    }
    all.sort();
    all.dedup();
    all
}

pub struct Mask {
    /// A program is never given a secret, but a server may repeat one in its answer.
    secrets: Search,
    /// How far from a cut a secret may reach, and whether a space ends it.
    reach_bytes: usize,
    has_spaces: bool,
}

/// Which encodings may still lie under some bytes.
#[derive(Clone, Copy)]
struct Depth {
    escapes: u8,
    may_be_streamed: bool,
    may_be_digits: bool,
}

impl Mask {
    pub fn new(fingerprints: Vec<Fingerprint>) -> Self {
        let has_spaces = fingerprints.iter().any(|it| it.2);
        let secrets = Search::new(fingerprints);
        Self { reach_bytes: GROWTH_MAX * secrets.longest(), secrets, has_spaces }
    }

    pub fn has_secrets(&self) -> bool {
        self.reach_bytes > 0
    }

    /// Masks secrets and tickets.
    pub fn body(&self, bytes: &[u8], cut: Cut) -> Vec<u8> {
        self.stream(&[bytes], cut).remove(0)
    }

    /// The same for `parts` that follow each other, so that a secret may begin in one and end in another.
    pub fn stream(&self, parts: &[&[u8]], cut: Cut) -> Vec<Vec<u8>> {
        let bytes = parts.concat();
        let mut spans = tickets(&bytes);
        if self.has_secrets() {
            spans.extend(self.secrets_in(&bytes, cut));
        }
        let (spans, mut start) = (merged(spans), 0);
        let masked = parts.iter().map(|part| {
            let end = start + part.len();
            replace(&bytes, std::mem::replace(&mut start, end)..end, &spans)
        });
        masked.collect()
    }

    pub fn text(&self, text: &str, cut: Cut) -> String {
        String::from_utf8_lossy(&self.body(text.as_bytes(), cut)).into_owned()
    }

    /// Masks secrets and tickets, and the values of the headers that carry credentials.
    pub fn head(&self, bytes: &[u8]) -> Vec<u8> {
        // One that is whole ends in a line break, and so loses nothing.
        without_credentials(&self.body(bytes, Cut::END))
    }

    fn secrets_in(&self, bytes: &[u8], cut: Cut) -> Spans {
        let depth = Depth { escapes: ESCAPES_MAX, may_be_streamed: true, may_be_digits: true };
        let find =
            |bytes: &[u8]| merged([self.find(bytes, depth), self.edges(bytes, cut)].concat());
        match cut.at_start {
            // Without its head, a body still has its framing.
            true => [self.secrets.find(bytes), Encoding::Chunks.look_under(bytes, find)].concat(),
            false => find(bytes),
        }
    }

    fn find(&self, bytes: &[u8], depth: Depth) -> Spans {
        let mut spans = self.secrets.find(bytes);
        let mut look = |under: Encoding, depth| {
            spans.extend(under.look_under(bytes, |plain| merged(self.find(plain, depth))));
        };
        let inner = Depth { may_be_streamed: false, ..depth };
        if depth.may_be_streamed {
            look(Encoding::Events, inner);
        }
        if depth.escapes > 0 && encodings::has_escapes(bytes) {
            look(Encoding::Escapes, Depth { escapes: depth.escapes - 1, ..inner });
        } else if depth.may_be_digits {
            let inner = Depth { escapes: 2, may_be_digits: false, ..inner };
            Encoding::DIGITS.into_iter().for_each(|it| look(it, inner));
            spans.extend(encodings::compressed_files(bytes));
        }
        spans
    }

    /// The word that touches each cut.
    fn edges(&self, bytes: &[u8], cut: Cut) -> Spans {
        let goes_on = |it: &&u8| !matches!(it, b'\r' | b'\n') && (self.has_spaces || **it != b' ');
        let first = bytes.iter().take(self.reach_bytes).take_while(goes_on).count();
        let last = bytes.iter().rev().take(self.reach_bytes).take_while(goes_on).count();
        let begins_event = [&b"data:"[..], b"event:", b"id:", b"retry:"];
        let at_start = cut.at_start && !begins_event.iter().any(|it| bytes.starts_with(it));
        let edges =
            [at_start.then_some(0..first), cut.at_end.then(|| bytes.len() - last..bytes.len())];
        edges.into_iter().flatten().collect()
    }
}

/// Masks the values of the headers that carry credentials, wherever a line looks like one.
pub fn without_credentials(bytes: &[u8]) -> Vec<u8> {
    let mut masked = Vec::with_capacity(bytes.len());
    for line in bytes.split_inclusive(|it| *it == b'\n') {
        let name = line.split(|it| *it == b':').next().unwrap_or_default();
        match HEADERS.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes())) {
            true => masked.extend([name, b": ", MASK, b"\r\n"].concat()),
            false => masked.extend(line),
        }
    }
    masked
}

fn tickets(bytes: &[u8]) -> Spans {
    let is_its = |it: &&u8| it.is_ascii_alphanumeric() || b"-_".contains(it);
    let (mut spans, mut from) = (Spans::new(), 0);
    while let Some(start) = memchr::memmem::find(&bytes[from..], PREFIX.as_bytes()) {
        let start = from + start;
        from = start + bytes[start..].iter().take_while(is_its).count();
        let signature = bytes[from..].strip_prefix(b".").unwrap_or_default();
        if signature.iter().take(TICKET_BYTES_MIN).take_while(is_its).count() == TICKET_BYTES_MIN {
            from += 1 + TICKET_BYTES_MIN;
            spans.push(start..from);
        }
    }
    spans
}

/// In order, and apart.
fn merged(mut spans: Spans) -> Spans {
    spans.retain(|it| !it.is_empty());
    spans.sort_by_key(|it| it.start);
    spans.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        last.end = if touches { last.end.max(next.end) } else { last.end };
        touches
    });
    spans
}

/// That `part` of `bytes`, with a mask for each of the merged `spans` that reaches into it.
fn replace(bytes: &[u8], part: Range<usize>, spans: &[Range<usize>]) -> Vec<u8> {
    let (mut masked, mut copied) = (Vec::with_capacity(part.len()), part.start);
    let later = &spans[spans.partition_point(|it| it.end <= part.start)..];
    for span in later.iter().take_while(|it| it.start < part.end && !part.is_empty()) {
        masked.extend(&bytes[copied..span.start.max(copied)]);
        masked.extend(MASK);
        copied = span.end.min(part.end);
    }
    masked.extend(&bytes[copied..part.end]);
    masked
}
