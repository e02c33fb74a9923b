use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::{Boot, Frame, Offset, ProgramId, Serial};
use proptest::prelude::*;

use super::frame::{BINARY, CLOSE, CONTINUATION, Header, PING, PONG, TEXT};
use super::framer::WHOLE_FRAME_BYTES_MAX;
use super::*;
use crate::switchboard::{LinkId, Switchboard};

const FIN: u8 = 0x80;
const RSV1: u8 = 0x40;
const MASK: [u8; 4] = [1, 2, 3, 4];

fn unmasked(first: u8, payload: &[u8]) -> Vec<u8> {
    let length = match (u8::try_from(payload.len()), u16::try_from(payload.len())) {
        (Ok(length @ ..126), _) => vec![length],
        (_, Ok(length)) => [&[126], &length.to_be_bytes()[..]].concat(),
        _ => [&[127], &(payload.len() as u64).to_be_bytes()[..]].concat(),
    };
    [&[first], &length[..], payload].concat()
}

fn masked(first: u8, payload: &[u8]) -> Vec<u8> {
    let mut frame = unmasked(first, payload);
    frame.truncate(frame.len() - payload.len());
    frame[1] |= 0x80;
    frame.extend(MASK);
    frame.extend(payload.iter().zip(MASK.iter().cycle()).map(|(byte, mask)| byte ^ mask));
    frame
}

/// What the program gets, and the pings that the anchor takes.
fn filter(extended: bool, bytes: &[u8], cut: usize) -> (Vec<u8>, Vec<Vec<u8>>) {
    let (mut filter, mut passed, mut pings) = (PingFilter::new(extended), Vec::new(), Vec::new());
    for piece in bytes.chunks(cut) {
        filter.push(piece, |piece| match piece {
            Piece::Bytes(bytes) | Piece::Text(bytes) => passed.extend(bytes),
            Piece::Taken { payload, .. } => pings.push(payload.to_vec()),
        });
    }
    passed.extend(filter.remainder());
    (passed, pings)
}

#[test]
fn no_ping_is_answered_after_a_close_or_a_frame_that_must_fail_the_connection() {
    for first in [
        masked(FIN | CLOSE, b""),
        masked(FIN | PING, &[0; 126]),
        masked(PING, b"fragmented"),
        masked(FIN | RSV1 | PING, b""),
        unmasked(FIN | PING, b""),
        masked(FIN | RSV1 | TEXT, b"no extension"),
        masked(FIN | 3, b"reserved opcode"),
        masked(FIN | CONTINUATION, b"of nothing"),
        [masked(TEXT, b"begun"), masked(FIN | TEXT, b"begun again")].concat(),
    ] {
        let sent = [first, masked(FIN | PING, b"?")].concat();
        assert_eq!(filter(false, &sent, 1), (sent, vec![]));
    }
}

#[test]
fn pings_are_still_answered_after_a_compressed_message() {
    let sent = [masked(FIN | RSV1 | TEXT, b"deflated"), masked(FIN | PING, b"?")].concat();
    assert_eq!(filter(true, &sent, 1).1, [b"?"]);
}

#[test]
fn a_frame_too_long_to_hold_streams_out_and_is_never_interrupted() {
    let frame = unmasked(FIN | BINARY, &vec![7; WHOLE_FRAME_BYTES_MAX]);
    let (mut framer, mut outbox) = (Framer::default(), Vec::new());
    framer.push(&frame[..100], &mut outbox);
    framer.pong(b"?", &mut outbox);
    assert!(!framer.close(SERVICE_RESTART, "", &mut outbox));
    assert_eq!(outbox, frame[..100]);
    framer.push(&frame[100..], &mut outbox);
    assert!(outbox == [frame, unmasked(FIN | PONG, b"?")].concat());
}

#[test]
fn frames_that_a_program_never_finishes_are_held_back_only_within_its_share() {
    const BUDGET_BYTES: usize = 16 << 20;
    let (mut board, program, link) =
        (Switchboard::new(BUDGET_BYTES, crate::DESCRIPTORS_DEFAULT), ProgramId(1), LinkId(1));
    board.allow(&[Boot(1)]);
    assert!(board.open_link(link, Boot(1)));
    let (epoch, app, max_delay_ms, holdings) = Default::default();
    board.handle_message(
        link,
        ToAnchor::Attach {
            program,
            epoch,
            app,
            max_delay_ms,
            resume_ms: 0,
            access: Default::default(),
            holdings,
        },
    );

    let frame = unmasked(FIN | BINARY, &vec![7; 2 << 20]);
    let (most, last) = frame.split_at(frame.len() - 1);
    let write = |board: &mut Switchboard, user: &mut (_, _, Session, Vec<u8>), bytes: &[u8]| {
        let (serial, slot, session, received) = user;
        for piece in bytes.chunks(PULL_BYTES) {
            let offset = Offset((received.len() + gathered_bytes(session)) as u64);
            let data = Frame::Data { offset, bytes: piece.to_vec().into() };
            board.handle_message(link, ToAnchor::Frame(program, *serial, data));
            while {
                let again = board.with(*slot, |stream| session.pull(stream));
                received.extend(session.outbox());
                session.handle_written(session.outbox().len());
                again
            } {}
        }
    };
    let mut users = Vec::from_iter((1..=16).map(|number| {
        let stage = Stage::WebSocket(PingFilter::new(false), Framer::default());
        let session = Session { stage, ..Session::raw() };
        (Serial::Ingress(number), board.connect(program, None).unwrap(), session, Vec::new())
    }));
    users.iter_mut().for_each(|user| write(&mut board, user, most));
    let held = Vec::from_iter(users.iter().map(|(.., received)| most.len() - received.len()));
    assert!(held[0] == most.len() && held.iter().sum::<usize>() < BUDGET_BYTES / 2);
    users.iter_mut().for_each(|user| write(&mut board, user, last));
    assert!(users.iter().all(|(.., received)| *received == frame));
}

fn gathered_bytes(session: &Session) -> usize {
    let Stage::WebSocket(_, framer) = &session.stage else { return 0 };
    framer.gathered_bytes()
}

#[test]
fn the_anchor_sends_nothing_after_the_programs_own_close() {
    let close = unmasked(FIN | CLOSE, &1000u16.to_be_bytes());
    let (mut framer, mut outbox) = (Framer::default(), Vec::new());
    framer.push(&close, &mut outbox);
    framer.pong(b"?", &mut outbox);
    assert!(framer.close(INTERNAL_ERROR, "", &mut outbox));
    assert_eq!(outbox, close);
}

#[test]
fn a_servers_ping_is_answered_once_though_the_anchor_is_replaced_after_every_byte() {
    let upgrade = b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n";
    let switching = b"HTTP/1.1 101 OK\r\nUpgrade: websocket\r\n\r\n";
    let message = masked(FIN | TEXT, b"hi");
    let (mut outgoing, mut outbox) = (Outgoing::default(), Vec::new());
    for (is_programs, bytes) in [
        (true, upgrade.to_vec()),
        (false, [&switching[..], &unmasked(FIN | PING, b"?")].concat()),
        (true, [masked(FIN | PONG, b"?"), message.clone()].concat()),
    ] {
        for byte in bytes {
            match is_programs {
                true => outgoing.handle_output(&[byte], &mut outbox),
                false => outgoing.handle_input(&[byte], &mut outbox),
            }
            outgoing = postcard::from_bytes(&postcard::to_stdvec(&outgoing).unwrap()).unwrap();
        }
    }
    let mask = Header::parse(&outbox[upgrade.len()..]).unwrap().mask.unwrap();
    assert_eq!(outbox, [&upgrade[..], &frame::masked_control(PONG, b"?", mask), &message].concat());
}

fn payload() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![8 => 0..130usize, 1 => 65_530..65_540usize].prop_map(|length| vec![0x89; length])
}

proptest! {
    #[test]
    fn exactly_the_pings_are_taken_out_however_the_bytes_are_cut(
        fragments in prop::collection::vec((payload(), any::<bool>(), any::<Option<[u8; 9]>>()), 0..8),
        cut in 1..300usize,
    ) {
        let (mut sent, mut passed, mut pings, mut opcode) = (vec![], vec![], vec![], TEXT);
        for (payload, last, ping) in fragments {
            let frame = masked(if last { FIN | opcode } else { opcode }, &payload);
            opcode = if last { BINARY } else { CONTINUATION };
            sent.extend(&frame);
            passed.extend(frame);
            sent.extend(ping.iter().flat_map(|ping| masked(FIN | PING, ping)));
            pings.extend(ping.map(Vec::from));
        }
        prop_assert!(filter(false, &sent, cut) == (passed, pings));
    }

    #[test]
    fn garbage_from_a_client_loses_only_its_pings(sent: Vec<u8>, cut in 1..20usize) {
        let (passed, pings) = filter(true, &sent, cut);
        let ping_bytes: usize = pings.iter().map(|ping| masked(PING, ping).len()).sum();
        prop_assert_eq!(passed.len() + ping_bytes, sent.len());
    }

    #[test]
    fn a_pong_never_lands_inside_a_frame(
        payloads in prop::collection::vec(payload(), 0..6),
        cut in 1..3000usize,
    ) {
        let written: Vec<_> = payloads.iter().flat_map(|p| unmasked(FIN | BINARY, p)).collect();
        let (mut framer, mut outbox) = (Framer::default(), Vec::new());
        for piece in written.chunks(cut) {
            framer.push(piece, &mut outbox);
            framer.pong(b"", &mut outbox);
        }
        let (mut rest, mut data, mut pongs) = (&outbox[..], Vec::<u8>::new(), 0);
        while let Some(header) = Header::parse(rest) {
            let frame = rest.split_off(..header.frame_bytes).unwrap();
            if header.opcode == PONG { pongs += 1 } else { data.extend(frame) }
        }
        prop_assert!(data == written && pongs == written.len().div_ceil(cut));
    }

    #[test]
    fn garbage_from_a_program_passes_unchanged(written: Vec<u8>, cut in 1..20usize) {
        let (mut framer, mut outbox) = (Framer::default(), Vec::new());
        written.chunks(cut).for_each(|piece| framer.push(piece, &mut outbox));
        framer.flush(&mut outbox);
        prop_assert_eq!(outbox, written);
    }
}
