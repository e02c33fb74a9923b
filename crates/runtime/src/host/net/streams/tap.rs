//! Turns the bytes that pass during a replay into a [`Transcript`]: messages and bodies, without their framing.

use std::collections::BTreeMap;

use driftwood_http::websocket::frame::{CLOSE, CONTINUATION};
use driftwood_http::websocket::{FramePart, Messages};
use driftwood_http::{Body, Request};
use driftwood_protocol::Offset;
use driftwood_protocol::answer_pieces::Piece;
use driftwood_protocol::trace::{
    Content, Cut, Exchange, Message, MessageKind, TRANSCRIPT_BYTES_MAX, Transcript,
};
use miniz_oxide::inflate::decompress_to_vec_with_limit;

use super::{Key, codings};
use crate::host::net::dialogue::{Dialogue, final_head};
use crate::host::net::reply::Reply;
use crate::host::net::stream::Stream;

/// What a message or an exchange counts for beyond its bytes.
const OVERHEAD_BYTES: usize = 128;
/// What RFC 7692 leaves out of a compressed message, and then a last block that is empty.
const DEFLATE_END: [u8; 9] = [0, 0, 0xff, 0xff, 1, 0, 0, 0xff, 0xff];

#[derive(Default)]
pub(super) struct Tap {
    transcript: Transcript,
    bytes: usize,
    /// By stream, and by whether it is the input.
    readers: BTreeMap<(Key, bool), Reader>,
    /// By call, the bytes of its answer, and the stream that they come on unless they come in pieces.
    answers: BTreeMap<u64, (Vec<u8>, Option<Key>)>,
}

/// Where one direction of a connection is. A `usize` is an index of the transcript's messages.
enum Reader {
    Head(Vec<u8>),
    Body(Body, Option<usize>),
    Frames(Frames),
    Raw,
}

#[derive(Default)]
struct Frames {
    messages: Messages,
    message: Option<usize>,
    /// The present frame's mask, if it is part of a message, and how much of its payload has passed.
    frame: Option<([u8; 4], usize)>,
}

impl Tap {
    pub fn new(open: &BTreeMap<Key, Stream>) -> Self {
        // A guest may finish a turn in the middle of a frame that its user is slow to take.
        let frames = |it: &Messages| {
            Reader::Frames(Frames { messages: it.clone(), message: None, frame: Some(([0; 4], 0)) })
        };
        let mut tap = Self::default();
        for (&key, stream) in open.iter().filter(|it| it.1.opening.is_none()) {
            let rest = |framing| Reader::Body(framing, None);
            let (input, output) = match (stream.dialogue.as_deref(), stream.reply.as_deref()) {
                (Some(Dialogue::WebSocket { input, output, .. }), _) => {
                    (frames(input), frames(output))
                }
                (Some(Dialogue::Opening { request, answer }), _) => {
                    let is_whole = matches!(Request::parse(request), Ok(Some(_)));
                    let request = if is_whole { Vec::new() } else { request.clone() };
                    (Reader::Head(request), Reader::Head(answer.clone()))
                }
                (_, Some(Reply::Events { framing, .. })) => {
                    (rest(Body::UntilClose), rest(*framing))
                }
                _ => (rest(Body::UntilClose), rest(Body::UntilClose)),
            };
            tap.readers.extend([((key, true), input), ((key, false), output)]);
        }
        tap
    }

    pub fn handle_logs(&mut self, bytes: &[u8]) {
        let bytes = self.admit(bytes);
        self.transcript.logs.extend(bytes);
    }

    pub fn handle_request(&mut self, call: u64, request: &[u8]) {
        let request = self.admit(request);
        if !request.is_empty() {
            self.bytes += OVERHEAD_BYTES;
            let head = Request::parse(request).ok().flatten();
            let request = content(request, head.map(|(head, length)| (head.body().ok(), length)));
            self.transcript.exchanges.push(Exchange { call, request, ..Exchange::default() });
            self.answers.insert(call, Default::default());
        }
    }

    pub fn handle_answer(&mut self, call: u64, key: Key, offset: Offset, bytes: &[u8]) {
        match self.answers.get_mut(&call) {
            // The call was made in an earlier turn.
            None => {
                let rest =
                    self.append_raw(key, true, bytes).map(|it| &mut self.transcript.messages[it]);
                rest.into_iter()
                    .for_each(|it| it.content.cut = Cut { at_start: true, at_end: true });
            }
            // A later attempt's answer takes the place of one that the guest was not shown.
            Some(answer) if offset == Offset(0) && !Piece::begins(bytes) => {
                *answer = (Vec::new(), Some(key));
                self.handle_pieces(call, bytes);
            }
            Some((_, stream)) if *stream == Some(key) => self.handle_pieces(call, bytes),
            Some(_) => {}
        }
    }

    pub fn handle_pieces(&mut self, call: u64, bytes: &[u8]) {
        let bytes = self.admit(bytes);
        self.answers.entry(call).and_modify(|(answer, _)| answer.extend(bytes));
    }

    pub fn handle_bytes(&mut self, key: Key, stream: &Stream, is_input: bool, bytes: &[u8]) {
        let fresh =
            || if stream.opening.is_some() { Reader::Raw } else { Reader::Head(Vec::new()) };
        let reader = self.readers.remove(&(key, is_input)).unwrap_or_else(fresh);
        let reader = self.read(key, is_input, reader, bytes);
        self.readers.insert((key, is_input), reader);
    }

    fn read(&mut self, key: Key, is_input: bool, reader: Reader, bytes: &[u8]) -> Reader {
        match reader {
            _ if bytes.is_empty() => reader,
            Reader::Raw => {
                self.append_raw(key, is_input, bytes);
                Reader::Raw
            }
            Reader::Head(mut known) => {
                known.extend(bytes);
                self.read_head(key, is_input, known)
            }
            Reader::Body(mut framing, message) => {
                let index = message.or_else(|| self.begin(key, is_input, MessageKind::Http));
                match framing.decode(bytes, usize::MAX, |content| self.append(index, content)) {
                    Ok(_) => Reader::Body(framing, index),
                    Err(_) => self.read(key, is_input, Reader::Raw, bytes),
                }
            }
            Reader::Frames(mut frames) => {
                let mut messages = std::mem::take(&mut frames.messages);
                messages.inspect(bytes, |part| self.read_frame(key, is_input, &mut frames, part));
                Reader::Frames(Frames { messages, ..frames })
            }
        }
    }

    fn read_head(&mut self, key: Key, is_input: bool, known: Vec<u8>) -> Reader {
        let head = match is_input {
            true => Request::parse(&known).map(|it| it.map(|(it, end)| (it.body(), false, end))),
            false => final_head(&known)
                .map(|it| it.map(|(it, end)| (it.body(false), it.status == 101, end))),
        };
        let (framing, is_upgrade, length) = match head {
            Ok(None) => return Reader::Head(known),
            Ok(Some(head)) => head,
            Err(_) => return self.read(key, is_input, Reader::Raw, &known),
        };
        let (index, head) = (self.begin(key, is_input, MessageKind::Http), &known[..length]);
        let head = self.admit(head).to_vec();
        index
            .into_iter()
            .for_each(|it| self.transcript.messages[it].content.head.clone_from(&head));
        let mut next = Reader::Body(framing.unwrap_or(Body::UntilClose), index);
        if is_upgrade {
            next = Reader::Frames(Frames::default());
            self.readers.insert((key, true), Reader::Frames(Frames::default()));
        }
        self.read(key, is_input, next, &known[length..])
    }

    fn read_frame(&mut self, key: Key, is_input: bool, frames: &mut Frames, part: FramePart<'_>) {
        match (part, &mut frames.frame) {
            (FramePart::Header(header), frame) => {
                *frame = (header.opcode < CLOSE).then_some((header.mask.unwrap_or_default(), 0));
                if frame.is_some() && (header.opcode != CONTINUATION || frames.message.is_none()) {
                    let kind = match header.reserved_bits {
                        true => MessageKind::Compressed,
                        false => MessageKind::Websocket,
                    };
                    frames.message = self.begin(key, is_input, kind);
                }
            }
            (FramePart::Payload(bytes), Some((mask, passed))) if !bytes.is_empty() => {
                let mask = mask.iter().cycle().skip(*passed % 4);
                let plain = Vec::from_iter(bytes.iter().zip(mask).map(|(byte, mask)| byte ^ mask));
                *passed += bytes.len();
                frames.message =
                    frames.message.or_else(|| self.begin(key, is_input, MessageKind::Websocket));
                self.append(frames.message, &plain);
            }
            (FramePart::Payload(_), _) => {}
        }
    }

    fn append_raw(&mut self, key: Key, is_input: bool, bytes: &[u8]) -> Option<usize> {
        let last = self.transcript.messages.last().map(|it| (it.connection, it.is_input, it.kind));
        let index = match last == Some((key.0, is_input, MessageKind::Raw)) {
            true => Some(self.transcript.messages.len() - 1),
            false => self.begin(key, is_input, MessageKind::Raw),
        };
        self.append(index, bytes);
        index
    }

    /// Nothing, if the transcript is full.
    fn begin(&mut self, Key(connection): Key, is_input: bool, kind: MessageKind) -> Option<usize> {
        let messages = (!self.admit(&[0; OVERHEAD_BYTES]).is_empty())
            .then_some(&mut self.transcript.messages)?;
        messages.push(Message { is_input, connection, kind, content: Content::default() });
        Some(messages.len() - 1)
    }

    fn append(&mut self, message: Option<usize>, bytes: &[u8]) {
        let bytes = self.admit(bytes);
        message.into_iter().for_each(|it| self.transcript.messages[it].content.body.extend(bytes));
    }

    /// As many of `bytes` as there is room for.
    fn admit<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let count = bytes.len().min(TRANSCRIPT_BYTES_MAX.saturating_sub(self.bytes));
        self.transcript.is_cut |= count < bytes.len();
        self.bytes += count;
        &bytes[..count]
    }

    pub fn finish(mut self) -> Transcript {
        let Transcript { messages, exchanges, is_cut, goes_on, .. } = &mut self.transcript;
        let room = &mut { TRANSCRIPT_BYTES_MAX };
        // Returns whether that has lost anything.
        let decode = |content: &mut Content, is_request: bool, room: &mut usize| {
            let was_cut = content.cut.at_end;
            let headers = match is_request {
                true => Request::parse(&content.head).ok().flatten().map(|it| it.0.headers),
                false => final_head(&content.head).ok().flatten().map(|it| it.0.headers),
            };
            headers.iter().for_each(|it| codings::decode(content, it, room));
            content.cut.at_end && !was_cut
        };
        for Message { is_input, kind, content, .. } in messages {
            *goes_on |= decode(content, *is_input, room);
            if *kind == MessageKind::Compressed {
                let deflated = [&std::mem::take(&mut content.body)[..], &DEFLATE_END].concat();
                match decompress_to_vec_with_limit(&deflated, *room) {
                    Ok(plain) => (*kind, content.body) = (MessageKind::Websocket, plain),
                    Err(failed) => {
                        *room = room.saturating_sub(failed.output.len());
                        content.is_withheld = true;
                    }
                }
                *room -= content.body.len();
            }
        }
        for Exchange { call, request, response } in exchanges {
            let (answer, _) = self.answers.remove(call).unwrap_or_default();
            let head = final_head(&answer).ok().flatten();
            let is_events =
                head.as_ref().is_some_and(|it| it.0.headers.has_media_type("text/event-stream"));
            let answers_head = request.head.starts_with(b"HEAD ");
            *response = content(&answer, head.map(|(it, end)| (it.body(answers_head).ok(), end)));
            // A subscription keeps no turn open, so its events may come after this one.
            *goes_on |= request.head.starts_with(b"GET ") && is_events && response.cut.at_end;
            *goes_on |= decode(request, true, room) | decode(response, false, room);
        }
        *is_cut |= *room == 0;
        self.transcript
    }
}

/// Splits a request or an answer whose head has this framing and this length.
fn content(bytes: &[u8], head: Option<(Option<Body>, usize)>) -> Content {
    let (framing, length) = head.unwrap_or_default();
    let (head, rest) = bytes.split_at(length);
    let (mut framing, mut body) = (framing.unwrap_or(Body::UntilClose), Vec::new());
    // An anchor ends an answer where its framing is malformed.
    _ = framing.decode(rest, usize::MAX, |content| body.extend(content));
    let cut = Cut { at_start: false, at_end: !framing.is_complete() };
    Content { head: head.to_vec(), body, cut, is_withheld: false }
}

#[cfg(test)]
mod tests {
    use driftwood_http::websocket::frame::{PING, TEXT, control, masked_control};

    use super::*;
    use crate::host::net::stream::Place;

    /// Each direction's bytes pass one at a time.
    fn said(talk: &[(bool, &[u8])]) -> Vec<(bool, MessageKind, String)> {
        let (mut tap, stream) = (Tap::default(), Stream::new(Place::Absent, None));
        for (is_input, bytes) in talk {
            bytes.chunks(1).for_each(|byte| tap.handle_bytes(Key(1), &stream, *is_input, byte));
        }
        let messages = tap.finish().messages.into_iter();
        messages
            .map(|it| (it.is_input, it.kind, String::from_utf8_lossy(&it.content.body).into()))
            .collect()
    }

    #[test]
    fn a_websockets_messages_come_out_whole_whether_masked_fragmented_or_compressed() {
        let mut first = masked_control(TEXT, b"hello, ", [1, 2, 3, 4]);
        first[0] = TEXT;
        // The two examples of RFC 7692, of which the second refers to the first.
        let (alone, referring) =
            (b"\xc1\x07\xf2\x48\xcd\xc9\xc9\x07\x00", b"\xc1\x05\xf2\x00\x11\x00\x00");
        let said = said(&[
            (true, b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n"),
            (false, b"HTTP/1.1 101 Switching\r\n\r\n"),
            (true, &first),
            (true, &masked_control(PING, b"no content", [9; 4])),
            (true, &masked_control(CONTINUATION, b"world", [5, 6, 7, 8])),
            (false, &control(TEXT, b"")),
            (false, alone),
            (false, referring),
        ]);
        let websocket = |is_input, text: &str| (is_input, MessageKind::Websocket, text.to_owned());
        let expected =
            [websocket(true, "hello, world"), websocket(false, ""), websocket(false, "Hello")];
        assert_eq!((&said[2..5], said[5].1), (&expected[..], MessageKind::Compressed));
    }

    #[test]
    fn bodies_lose_their_framing() {
        let said = said(&[
            (true, b"POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi"),
            (false, b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n"),
        ]);
        let http = |is_input, text: &str| (is_input, MessageKind::Http, text.to_owned());
        assert_eq!(said, [http(true, "hi"), http(false, "abc")]);
    }

    #[test]
    fn a_part_of_an_answer_is_never_shown_as_the_whole() {
        let shown = |headers: &str, body: &[u8]| {
            let (mut tap, head) = (Tap::default(), format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n"));
            tap.handle_request(1, b"GET / HTTP/1.1\r\n\r\n");
            tap.handle_answer(1, Key(1), Offset(0), &[head.as_bytes(), body].concat());
            let mut transcript = tap.finish();
            (transcript.exchanges.remove(0).response.body, transcript.goes_on)
        };
        let deflated = miniz_oxide::deflate::compress_to_vec_zlib(b"text", 6);
        let compressed = format!("Content-Encoding: deflate\r\nContent-Length: {}", deflated.len());
        assert_eq!(shown(&compressed, &deflated), (b"text".to_vec(), false));
        assert_eq!(shown(&compressed, &vec![0xff; deflated.len()]), (Vec::new(), true));
        let events = "Content-Type: text/event-stream\r\nTransfer-Encoding: chunked";
        assert_eq!(shown(events, b"1\r\na\r\n"), (b"a".to_vec(), true));
        assert_eq!(shown(events, b"1\r\na\r\n0\r\n\r\n"), (b"a".to_vec(), false));
    }

    #[test]
    fn a_later_attempts_answer_replaces_the_earlier_and_a_flood_is_clipped() {
        let mut tap = Tap::default();
        tap.handle_request(7, b"GET / HTTP/1.1\r\n\r\n");
        tap.handle_answer(7, Key(1), Offset(0), b"HTTP/1.1 200 OK\r\n\r\nfirst");
        tap.handle_answer(7, Key(2), Offset(0), b"HTTP/1.1 200 OK\r\n\r\nsec");
        tap.handle_answer(7, Key(1), Offset(24), b"late");
        tap.handle_answer(7, Key(2), Offset(22), b"ond");
        assert!(!tap.transcript.is_cut);
        tap.handle_logs(&vec![b'x'; TRANSCRIPT_BYTES_MAX]);
        let transcript = tap.finish();
        assert_eq!(transcript.exchanges[0].response.body, b"second");
        assert!(transcript.is_cut && transcript.logs.len() < TRANSCRIPT_BYTES_MAX);
    }
}
