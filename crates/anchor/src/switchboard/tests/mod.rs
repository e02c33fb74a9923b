mod finding;
mod model;

use bytes::Bytes;
use driftwood_protocol::inquiry::Fate;
use driftwood_protocol::link::Pace;
use driftwood_protocol::link::{Holdings, Seen, Serials};
use driftwood_protocol::stream::{Ending, FRAME_BYTES, Receiver, Sender, WINDOW_BYTES_MIN};
use driftwood_protocol::timeouts::INQUIRY_PERIOD;
use driftwood_protocol::{Epoch, Offset};
use proptest::prelude::*;

use super::*;
use crate::budget::PROGRAM_BYTES_MAX;

const PROGRAM: ProgramId = ProgramId(7);
const USER: Serial = Serial::Ingress(1);
const A: LinkId = LinkId(1);
const B: LinkId = LinkId(2);

impl Switchboard {
    pub fn admit(&mut self, url: impl Into<UrlId>) -> Result<Slot, Refusal> {
        self.admit_as(url.into(), None)
    }
}

/// Two executors are linked, and the program is attached on neither.
fn switchboard() -> Switchboard {
    let mut board = Switchboard::default();
    board.allow(&[Boot(1), Boot(2)]);
    assert!(board.open_link(A, Boot(1)) && board.open_link(B, Boot(2)));
    board
}

/// The program is attached on `A`, and has been told of one user.
fn with_user() -> (Switchboard, Slot) {
    let mut board = switchboard();
    attach(&mut board, A, 1, Holdings::default());
    let user = board.admit(PROGRAM).unwrap();
    received(&mut board, A);
    (board, user)
}

fn attach(board: &mut Switchboard, link: LinkId, epoch: u64, holdings: Holdings) {
    attach_program(board, link, PROGRAM, epoch, holdings);
}

fn attach_program(
    board: &mut Switchboard,
    link: LinkId,
    program: ProgramId,
    epoch: u64,
    holdings: Holdings,
) {
    let attach = ToAnchor::Attach {
        program,
        epoch: Epoch(epoch),
        app: String::new(),
        max_delay_ms: 15,
        resume_ms: 0,
        access: Default::default(),
        holdings,
    };
    board.handle_message(link, attach);
}

fn holding(serial: Serial, received: &[u8]) -> Holdings {
    Holdings { accepted: 1, streams: vec![seen(serial, received)] }
}

fn seen(serial: Serial, received: &[u8]) -> Seen {
    let mut receiver = Receiver::default();
    receiver.handle_data(Offset(0), received).unwrap();
    Seen { serial, progress: receiver.progress() }
}

fn send(board: &mut Switchboard, link: LinkId, serial: Serial, frame: Frame) -> Option<Dial> {
    board.handle_message(link, ToAnchor::Frame(PROGRAM, serial, frame))
}

fn received(board: &mut Switchboard, link: LinkId) -> Vec<FromAnchor> {
    std::iter::from_fn(|| board.poll_message(link)).collect()
}

fn attached(epoch: u64, seen: &[Seen]) -> FromAnchor {
    // In these tests the program has written to just those users whose streams it still holds.
    let used = Serials { ingress: seen.len() as u64, egress: 0 };
    FromAnchor::Attached { program: PROGRAM, epoch: Epoch(epoch), seen: seen.to_vec(), used }
}

fn on(serial: Serial, frame: Frame) -> FromAnchor {
    FromAnchor::Frame(PROGRAM, serial, frame)
}

fn data(offset: u64, bytes: &'static [u8]) -> Frame {
    Frame::Data { offset: Offset(offset), bytes: Bytes::from_static(bytes) }
}

fn open() -> Frame {
    Frame::Open(Box::new(Opening::Ingress))
}

/// Everything that the program has for the peer, and how it ends.
fn drain(board: &mut Switchboard, slot: Slot) -> (Vec<u8>, Option<Ending>) {
    board.with(slot, |stream| {
        let mut all = Vec::new();
        if let Output::Bytes(bytes) = stream.output() {
            all = bytes.to_vec();
            stream.consume(all.len());
        }
        (all, if let Output::Ended(ending) = stream.output() { Some(ending) } else { None })
    })
}

const MODEL: Serial = Serial::Egress(1);

/// The program has a stream to a model, whose answer is so far under way that it gathers.
fn with_answer() -> (Switchboard, Slot, Slot) {
    let (mut board, user) = with_user();
    let model = send(&mut board, A, MODEL, open()).unwrap().slot;
    for offset in 0..4 {
        board.with(model, |stream| stream.write(b"."));
        assert_eq!(received(&mut board, A), [on(MODEL, data(offset, b"."))]);
    }
    board.with(model, |stream| stream.write(b"a"));
    assert_eq!(received(&mut board, A), []);
    (board, user, model)
}

#[test]
fn a_crowds_answers_go_in_halves_and_each_waits_no_longer_than_its_period() {
    let mut board = switchboard();
    let models = Vec::from_iter((1..=40).map(ProgramId).map(|program| {
        attach_program(&mut board, A, program, 1, Holdings::default());
        board.handle_message(A, ToAnchor::Frame(program, MODEL, open())).unwrap().slot
    }));
    let write_all = |board: &mut Switchboard| {
        models.iter().for_each(|it| board.with(*it, |stream| stream.write(b".")));
        received(board, A)
    };
    (0..4).for_each(|_| _ = write_all(&mut board));
    let tick = |board: &mut Switchboard| {
        let period_ms = board.period(A).unwrap().as_millis();
        board.handle_tick(A);
        (period_ms, received(board, A).len())
    };
    let steady = [(); 4].map(|()| {
        assert_eq!(write_all(&mut board), []);
        tick(&mut board)
    });
    assert_eq!(steady, [(12, 40), (6, 20), (6, 20), (6, 20)]);
    assert_eq!(tick(&mut board), (6, 20));
    assert_eq!(board.period(A), None);
}

#[test]
fn the_middle_of_an_answer_waits_for_the_tick_and_a_user_never_does() {
    let (mut board, user, model) = with_answer();
    board.with(model, |stream| stream.write(b"b"));
    for offset in 0..10 {
        board.with(user, |stream| stream.write(b"?"));
        assert_eq!(received(&mut board, A), [on(USER, data(offset, b"?"))]);
    }
    assert_eq!(board.period(A), Some(Duration::from_millis(12)));
    board.handle_tick(A);
    assert_eq!(received(&mut board, A), [FromAnchor::Gathered(PROGRAM, MODEL, data(4, b"ab"))]);
    assert_eq!(board.period(A), None);

    board.with(model, |stream| stream.write(b"c"));
    assert!(board.period(A).is_some() && received(&mut board, A).is_empty());
}

#[test]
fn a_link_ticks_as_its_executor_wants_and_as_far_as_max_delay_allows() {
    let (mut board, _, model) = with_answer();
    for (pace, period_ms) in
        [(Pace::AT_ONCE, None), (Pace::every_ms(4), Some(4)), (Pace::every_ms(50), Some(12))]
    {
        board.handle_message(A, ToAnchor::Pace(pace));
        board.handle_tick(A);
        received(&mut board, A);
        board.with(model, |stream| stream.write(b"b"));
        assert_eq!(board.period(A), period_ms.map(Duration::from_millis));
        assert_eq!(received(&mut board, A).len(), usize::from(period_ms.is_none()));
    }
}

/// What a stream's task does when it is woken. Returns how it then leaves its socket.
fn read(board: &mut Switchboard, slot: Slot, bytes: &[u8]) -> Reading {
    if !bytes.is_empty() {
        board.with(slot, |stream| stream.write(bytes));
    }
    board.with(slot, Stream::handle_drained);
    board.with(slot, |stream| stream.reading())
}

/// The answer is faster than the ticks, and all that has been read of it is sent.
fn with_fast_answer() -> (Switchboard, Slot) {
    let (mut board, _, model) = with_answer();
    board.handle_tick(A);
    received(&mut board, A);
    assert_eq!(
        [b"b", b"c"].map(|it| read(&mut board, model, it)),
        [Reading::AsItComes, Reading::AtTick]
    );
    board.handle_tick(A);
    assert_eq!(read(&mut board, model, b"d"), Reading::AtTick);
    assert_eq!(received(&mut board, A), [FromAnchor::Gathered(PROGRAM, MODEL, data(5, b"bcd"))]);
    (board, model)
}

#[test]
fn a_fast_answer_is_read_at_each_tick_and_goes_with_it_until_a_tick_finds_nothing() {
    let (mut board, model) = with_fast_answer();
    assert!(board.period(A).is_some());
    board.handle_tick(A);
    assert_eq!(board.with(model, |stream| stream.reading()), Reading::Now);
    assert_eq!(read(&mut board, model, b"ef"), Reading::AtTick);
    assert_eq!(received(&mut board, A), [FromAnchor::Gathered(PROGRAM, MODEL, data(8, b"ef"))]);
    board.handle_tick(A);
    assert_eq!(read(&mut board, model, b""), Reading::AsItComes);
    assert_eq!((board.period(A), received(&mut board, A)), (None, vec![]));
}

#[test]
fn a_socket_is_watched_again_once_no_tick_will_come_or_a_new_answer_begins() {
    let causes: [fn(&mut Switchboard); 3] = [
        |board| {
            board.handle_message(A, ToAnchor::Pace(Pace::AT_ONCE));
            board.handle_tick(A);
        },
        |board| attach(board, B, 2, holding(MODEL, b"....abcd")),
        |board| _ = send(board, A, MODEL, data(0, b"and?")),
    ];
    for cause in causes {
        let (mut board, model) = with_fast_answer();
        cause(&mut board);
        assert_eq!(read(&mut board, model, b"e"), Reading::AsItComes);
    }
}

#[test]
fn an_end_a_download_and_the_answer_to_a_new_question_do_not_wait() {
    let causes: [fn(&mut Switchboard, Slot); 3] = [
        |board, model| board.with(model, |stream| stream.end(Ending::Clean)),
        |board, model| board.with(model, |stream| stream.write(&[0; 8 << 10])),
        |board, model| {
            send(board, A, MODEL, data(0, b"and?"));
            board.with(model, |stream| stream.write(b"b"));
        },
    ];
    for cause in causes {
        let (mut board, _, model) = with_answer();
        cause(&mut board, model);
        assert_ne!(received(&mut board, A), []);
    }
}

#[test]
fn what_gathered_for_one_executor_goes_to_its_successor_at_once_and_gathers_there() {
    let (mut board, _, model) = with_answer();
    attach(&mut board, B, 2, holding(MODEL, b"...."));
    assert!(received(&mut board, B).contains(&on(MODEL, data(4, b"a"))));
    board.with(model, |stream| stream.write(b"b"));
    board.handle_tick(A);
    assert_eq!((received(&mut board, A), received(&mut board, B)), (vec![], vec![]));
    board.handle_tick(B);
    assert_eq!(received(&mut board, B), [FromAnchor::Gathered(PROGRAM, MODEL, data(5, b"b"))]);
}

#[test]
fn users_who_came_early_are_opened_in_order_once_the_program_attaches() {
    let mut board = switchboard();
    let (first, _second) = (board.admit(PROGRAM).unwrap(), board.admit(PROGRAM).unwrap());
    board.with(first, |stream| stream.write(b"hi"));
    assert_eq!(board.awaited_programs(), 1);

    attach(&mut board, A, 1, Holdings::default());
    let opens = [on(USER, open()), on(Serial::Ingress(2), open())];
    let expected = [&[attached(1, &[])], &opens[..], &[on(USER, data(0, b"hi"))]].concat();
    assert_eq!(received(&mut board, A), expected);
}

#[test]
fn a_user_who_leaves_before_the_program_arrives_is_forgotten() {
    let mut board = switchboard();
    let user = board.admit(PROGRAM).unwrap();
    board.hang_up(user);
    attach(&mut board, A, 1, Holdings::default());
    assert_eq!((received(&mut board, A), board.connections()), (vec![attached(1, &[])], 0));
}

#[test]
fn a_successor_is_told_what_the_peer_saw_and_gets_only_the_input_that_it_lacks() {
    let (mut board, user) = with_user();
    board.with(user, |stream| stream.write(b"one two"));
    send(&mut board, A, USER, data(0, b"out"));
    received(&mut board, A);

    attach(&mut board, B, 2, holding(USER, b"one "));
    let expected = [attached(2, &[seen(USER, b"out")]), on(USER, data(4, b"two"))];
    assert_eq!(received(&mut board, B), expected);
}

#[test]
fn a_zombie_can_neither_attach_nor_send_nor_dial_nor_retire_its_successor() {
    let (mut board, user) = with_user();
    attach(&mut board, B, 2, holding(USER, b""));

    attach(&mut board, A, 1, holding(USER, b""));
    send(&mut board, A, USER, data(0, b"boo"));
    assert!(send(&mut board, A, Serial::Egress(1), open()).is_none());
    board.end(PROGRAM, Epoch(1), Standing::Ended);
    board.with(user, |stream| stream.write(b"hi"));

    assert_eq!(received(&mut board, A), []);
    assert_eq!(drain(&mut board, user), (vec![], None));
    assert_eq!(received(&mut board, B).last(), Some(&on(USER, data(0, b"hi"))));
}

#[test]
fn an_anchor_without_a_controller_takes_links_from_new_executors_but_not_from_sealed_ones() {
    let (mut board, _) = with_user();
    board.allow(&[Boot(2)]);
    assert!(!board.open_link(LinkId(3), Boot(3)));
    board.allow_unlisted();
    assert!(board.open_link(LinkId(4), Boot(3)) && board.open_link(LinkId(5), Boot(4)));
    assert!(!board.open_link(LinkId(6), Boot(1)));

    board.allow(&[Boot(3)]);
    assert!(board.backlog(LinkId(4)).is_some() && board.backlog(LinkId(5)).is_none());
    assert!(!board.open_link(LinkId(7), Boot(4)));

    let mut unconfigured = Switchboard::default();
    unconfigured.allow_unlisted();
    assert!(!unconfigured.open_link(A, Boot(1)));
}

#[test]
fn a_zombie_that_an_anchor_without_a_controller_has_never_heard_of_is_fenced_by_its_epoch() {
    let (mut board, user) = with_user();
    attach(&mut board, B, 3, holding(USER, b""));
    board.allow_unlisted();
    let zombie = LinkId(9);
    assert!(board.open_link(zombie, Boot(9)));

    attach(&mut board, zombie, 2, holding(USER, b""));
    send(&mut board, zombie, USER, data(0, b"boo"));
    assert!(send(&mut board, zombie, Serial::Egress(1), open()).is_none());
    let retirement = Retirement { program: PROGRAM, epoch: Epoch(2) };
    board.handle_message(zombie, ToAnchor::Retire(retirement));

    assert_eq!(received(&mut board, zombie), []);
    assert_eq!(drain(&mut board, user), (vec![], None));
}

#[test]
fn the_last_input_of_a_resuming_user_who_has_left_is_kept_until_the_program_releases_it() {
    let mut board = switchboard();
    attach(&mut board, A, 1, Holdings::default());
    let claim = driftwood_protocol::stream::Claim { attempt: 1, ..Default::default() };
    let opening = Opening::Resumable { claim, request: Bytes::new() };
    let user = board.connect(PROGRAM, Some(opening)).unwrap();
    send(&mut board, A, USER, Frame::Ack(Offset(0)));
    board.with(user, |stream| stream.write(b"last"));
    received(&mut board, A);
    board.hang_up(user);
    let reset = on(USER, Frame::Reset(Failure::Unknown));
    assert_eq!(received(&mut board, A), std::slice::from_ref(&reset));

    attach(&mut board, B, 2, holding(USER, b""));
    assert_eq!(received(&mut board, B)[1..], [on(USER, data(0, b"last")), reset]);
    send(&mut board, B, USER, Frame::Release);
    assert_eq!((board.connections(), received(&mut board, B)), (0, vec![]));
}

#[test]
fn a_sealed_executor_is_cut_off_even_where_its_successor_never_came() {
    let (mut board, user) = with_user();
    board.allow(&[Boot(2)]);
    send(&mut board, A, USER, data(0, b"boo"));
    assert_eq!(drain(&mut board, user), (vec![], None));
    assert!(!board.open_link(LinkId(3), Boot(1)));
    assert!(board.backlog(B).is_some());
}

#[test]
fn an_attach_that_lingered_on_an_abandoned_link_does_not_steal_the_program() {
    let (mut board, user) = with_user();
    let redialled = LinkId(4);
    assert!(board.open_link(redialled, Boot(1)));
    assert!(!board.open_link(LinkId(3), Boot(1)), "it was accepted earlier but greeted later");
    attach(&mut board, redialled, 1, holding(USER, b""));
    attach(&mut board, A, 1, holding(USER, b""));

    send(&mut board, redialled, USER, data(0, b"hi"));
    assert_eq!(drain(&mut board, user).0, b"hi");
}

#[test]
fn an_egress_stream_is_dialled_once_however_often_it_is_opened() {
    let (mut board, _) = with_user();
    let serial = Serial::Egress(1);
    let dial = send(&mut board, A, serial, open()).unwrap();
    assert!(send(&mut board, A, serial, open()).is_none());
    assert_eq!(received(&mut board, A), []);

    send(&mut board, A, serial, Frame::Release);
    board.hang_up(dial.slot);
    assert!(send(&mut board, A, serial, open()).is_none());
    assert_eq!(received(&mut board, A), [on(serial, Frame::Reset(Failure::Unknown))]);
}

#[test]
fn attaching_resets_forgotten_streams_but_not_those_yet_to_be_opened() {
    let (mut board, _) = with_user();
    let (forgotten, unopened) = (Serial::Egress(1), Serial::Egress(2));
    send(&mut board, A, forgotten, open());
    send(&mut board, A, forgotten, Frame::Release);

    let streams = vec![seen(USER, b""), seen(forgotten, b""), seen(unopened, b"")];
    attach(&mut board, B, 2, Holdings { accepted: 1, streams });
    assert_eq!(received(&mut board, B)[1..], [on(forgotten, Frame::Reset(Failure::Unknown))]);
    assert!(send(&mut board, B, unopened, open()).is_some());
}

#[test]
fn a_stream_left_out_of_the_holdings_is_released() {
    let (mut board, user) = with_user();
    board.hang_up(user);
    assert_eq!(board.connections(), 1);
    attach(&mut board, B, 2, Holdings { accepted: 1, streams: vec![] });
    assert_eq!(board.connections(), 0);
}

#[test]
fn a_program_that_holds_other_input_than_was_sent_loses_the_stream() {
    let (mut board, user) = with_user();
    board.with(user, |stream| stream.write(b"yes"));
    attach(&mut board, B, 2, holding(USER, b"no!"));
    assert_eq!(received(&mut board, B)[1..], [on(USER, Frame::Reset(Failure::Aborted))]);
    assert_eq!(drain(&mut board, user).1, Some(Ending::Broken(Failure::Aborted)));
}

#[test]
fn retiring_delivers_held_output_and_closes_cleanly_only_what_the_program_ended() {
    let (mut board, ended) = with_user();
    let unfinished = board.admit(PROGRAM).unwrap();
    send(&mut board, A, USER, data(0, b"bye"));
    send(&mut board, A, USER, Frame::End { offset: Offset(3), ending: Ending::Clean });
    send(&mut board, A, Serial::Ingress(2), data(0, b"ha"));
    board.end(PROGRAM, Epoch(1), Standing::Ended);

    assert_eq!(drain(&mut board, ended), (b"bye".into(), Some(Ending::Clean)));
    let broken = Some(Ending::Broken(Failure::Aborted));
    assert_eq!(drain(&mut board, unfinished), (b"ha".into(), broken));
}

#[test]
fn a_retired_program_turns_users_away_until_a_higher_epoch_attaches() {
    let (mut board, _) = with_user();
    board.end(PROGRAM, Epoch(1), Standing::Ended);
    attach(&mut board, A, 1, Holdings::default());
    let late = board.admit(PROGRAM).unwrap();
    board.handle_leaders_answer(PROGRAM, Fate::Failed { epoch: Epoch(1), last_user: 2 });
    assert_eq!(drain(&mut board, late).1, Some(Ending::Broken(Failure::Aborted)));
    assert_eq!(received(&mut board, A), []);
    attach(&mut board, B, 2, Holdings { accepted: 1, streams: vec![] });
    board.admit(PROGRAM).unwrap();
    assert_eq!(received(&mut board, B), [attached(2, &[]), on(Serial::Ingress(3), open())]);
}

#[test]
fn a_token_waits_behind_one_frame_of_a_large_upload_at_most() {
    let (mut board, uploader) = with_user();
    let typist = board.admit(PROGRAM).unwrap();
    received(&mut board, A);
    board.with(uploader, |stream| stream.write(&vec![0; 10 * FRAME_BYTES]));
    board.with(typist, |stream| stream.write(b"x"));
    assert_eq!(received(&mut board, A)[1], on(Serial::Ingress(2), data(0, b"x")));
}

#[test]
fn one_program_cannot_use_up_the_room_for_requests() {
    let (mut board, greedy) = with_user();
    let (sibling, neighbour) = (board.admit(PROGRAM).unwrap(), board.admit(ProgramId(8)).unwrap());
    assert!(board.charge(greedy, PROGRAM_BYTES_MAX));
    assert!(!board.charge(sibling, 1));
    assert!(board.charge(neighbour, 1));
    board.hang_up(greedy);
    assert!(board.charge(sibling, 1));
}

/// Sends for as long as the anchor would read, up to 2 MiB. Returns how much that was.
fn fill(board: &mut Switchboard, slot: Slot) -> usize {
    let mut write = || {
        board.with(slot, |stream| {
            let is_wanted = stream.demand(2 * WINDOW_BYTES) == Demand::More;
            is_wanted.then(|| stream.write(&[0; FRAME_BYTES]))
        })
    };
    std::iter::from_fn(&mut write).count() * FRAME_BYTES
}

#[test]
fn the_users_of_a_program_that_reads_nothing_hold_only_its_share_even_once_they_have_left() {
    const BUDGET_BYTES: usize = 64 << 20;
    let mut board = Switchboard::new(BUDGET_BYTES, crate::DESCRIPTORS_DEFAULT);
    board.allow(&[Boot(1)]);
    assert!(board.open_link(A, Boot(1)));
    attach(&mut board, A, 1, Holdings::default());
    let mut come_and_go = |_| {
        let user = board.admit(PROGRAM).unwrap();
        let sent = fill(&mut board, user);
        board.hang_up(user);
        sent
    };
    let sent: Vec<_> = (0..100).map(&mut come_and_go).collect();
    assert!(sent.iter().all(|bytes| *bytes >= WINDOW_BYTES_MIN), "each can make progress");
    assert!(sent.iter().sum::<usize>() < BUDGET_BYTES / 2);

    let mut successor = Switchboard::new(BUDGET_BYTES, crate::DESCRIPTORS_DEFAULT);
    let saved = postcard::to_extend(&board.save(), Vec::new()).unwrap();
    assert!(successor.load(postcard::from_bytes(&saved).unwrap(), Vec::new()));
    for board in [&mut board, &mut successor] {
        let [late, neighbour] = [PROGRAM, ProgramId(8)].map(|id| board.admit(id).unwrap());
        assert_eq!([fill(board, late), fill(board, neighbour)], [WINDOW_BYTES_MIN, sent[0]]);
        assert!(board.charge(late, 8 << 20), "its requests still have room");
        board.end(PROGRAM, Epoch(1), Standing::Ended);
        board.hang_up(neighbour);
        assert!(board.buffers.is_unused());
    }
}

#[test]
fn a_program_that_asks_for_many_answers_at_once_has_less_of_each_read_ahead() {
    let (mut board, _) = with_user();
    let mut ask = |number| {
        let dial = send(&mut board, A, Serial::Egress(number), open()).unwrap();
        board.read_ahead_bytes(dial.slot)
    };
    let granted: Vec<_> = (1..=100).map(&mut ask).collect();
    assert_eq!((granted[0], granted[99]), (READ_AHEAD_BYTES_MAX, WINDOW_BYTES));
}

#[derive(Clone, Debug)]
enum Step {
    PeerWrites(usize),
    PeerReads,
    ProgramWrites(usize),
    /// The program takes this many messages from its link, and sends as many.
    Exchange(usize),
    /// Whatever was in flight is lost, and a successor takes over on a new link.
    Move,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        (0..200_000usize).prop_map(Step::PeerWrites),
        Just(Step::PeerReads),
        (0..200_000usize).prop_map(Step::ProgramWrites),
        (0..8usize).prop_map(Step::Exchange),
        Just(Step::Move),
    ]
}

/// A user and a program, each keeping all that it wrote and read.
struct Conversation {
    board: Switchboard,
    user: Slot,
    link: LinkId,
    sender: Sender,
    receiver: Receiver,
    upstream: (Vec<u8>, Vec<u8>),
    downstream: (Vec<u8>, Vec<u8>),
}

impl Conversation {
    fn take(&mut self, step: &Step) {
        let fresh = |log: &mut Vec<u8>, count| {
            let bytes = (log.len()..).take(count).map(|n| u8::try_from(n % 251).unwrap());
            let bytes: Vec<_> = bytes.collect();
            log.extend(&bytes);
            bytes
        };
        match *step {
            Step::PeerWrites(count) => {
                let bytes = fresh(&mut self.upstream.0, count);
                self.board.with(self.user, |stream| stream.write(&bytes));
            }
            Step::PeerReads => self.downstream.1.extend(drain(&mut self.board, self.user).0),
            Step::ProgramWrites(count) => self.sender.write(&fresh(&mut self.downstream.0, count)),
            Step::Exchange(count) => (0..count).for_each(|_| self.exchange()),
            Step::Move => self.relocate(),
        }
    }

    fn exchange(&mut self) {
        match self.board.poll_message(self.link) {
            Some(FromAnchor::Frame(_, _, Frame::Data { offset, bytes })) => {
                self.receiver.handle_data(offset, &bytes).unwrap();
                self.upstream.1.extend(self.receiver.unread());
                self.receiver.consume(self.receiver.unread().len());
            }
            Some(FromAnchor::Frame(_, _, Frame::Ack(offset))) => {
                self.sender.handle_ack(offset).unwrap();
            }
            unexpected => assert_eq!(unexpected, None),
        }
        if let Some(frame) = self.receiver.poll_frame().or_else(|| self.sender.poll_frame()) {
            send(&mut self.board, self.link, USER, frame);
        }
    }

    fn relocate(&mut self) {
        _ = (self.board.poll_message(self.link), self.receiver.poll_frame());
        _ = self.sender.poll_frame();
        self.link.0 += 2;
        assert!(self.board.open_link(self.link, Boot(1 + self.link.0 / 2 % 2)));
        let streams = vec![Seen { serial: USER, progress: self.receiver.progress() }];
        attach(&mut self.board, self.link, self.link.0, Holdings { accepted: 1, streams });
        let Some(FromAnchor::Attached { seen, .. }) = self.board.poll_message(self.link) else {
            panic!("the answer to an attach comes first")
        };
        self.sender.rewind(seen[0].progress).unwrap();
        self.receiver.repeat();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn bytes_arrive_once_and_in_order_through_any_moves(
        steps in prop::collection::vec(step(), 0..80),
    ) {
        let (board, user) = with_user();
        let (sender, receiver, upstream, downstream) = Default::default();
        let mut talk = Conversation { board, user, link: A, sender, receiver, upstream, downstream };
        let calm = [Step::Exchange(32), Step::PeerReads];
        steps.iter().chain(calm.iter().cycle().take(100)).for_each(|step| talk.take(step));
        prop_assert!(talk.upstream.0 == talk.upstream.1);
        prop_assert!(talk.downstream.0 == talk.downstream.1);
    }
}

#[test]
fn an_app_with_very_many_programs_leaves_descriptors_for_the_others_even_after_a_handover() {
    const DESCRIPTORS: usize = 1600;
    let with_programs = |mut board: Switchboard| {
        board.allow(&[Boot(1)]);
        assert!(board.open_link(A, Boot(1)));
        for id in 0..=DESCRIPTORS as u64 {
            let (program, epoch, holdings) = (ProgramId(id), Epoch(1), Holdings::default());
            let app = if id == 0 { "quiet" } else { "crowd" }.into();
            let attach = ToAnchor::Attach {
                program,
                epoch,
                app,
                max_delay_ms: 15,
                resume_ms: 0,
                access: Default::default(),
                holdings,
            };
            board.handle_message(A, attach);
        }
        board
    };
    let take = |board: &mut Switchboard, id: usize, number| {
        let program = ProgramId(id as u64);
        let rule = driftwood_protocol::EgressRule::new("tcp://db:1".parse().unwrap());
        let open = Frame::Open(Box::new(Opening::Raw(rule)));
        let dial = board.handle_message(A, ToAnchor::Frame(program, Serial::Egress(number), open));
        Vec::from_iter(dial.map(|it| it.slot).into_iter().chain(board.admit(program).ok()))
    };
    let mut board = with_programs(Switchboard::new(1 << 30, DESCRIPTORS));
    let taken = Vec::from_iter((1..=DESCRIPTORS).flat_map(|id| take(&mut board, id, 1)));
    assert!((DESCRIPTORS / 2..DESCRIPTORS * 2 / 3).contains(&taken.len()), "{}", taken.len());

    let mut successor = Switchboard::new(1 << 30, DESCRIPTORS);
    assert!(successor.load(board.save(), taken.clone()));
    let mut board = with_programs(successor);
    assert_eq!([0, DESCRIPTORS].map(|id| take(&mut board, id, 2).len()), [2, 0]);
    taken.into_iter().for_each(|slot| board.hang_up(slot));
    assert_eq!(take(&mut board, DESCRIPTORS, 3).len(), 2);
}

#[test]
fn users_who_take_all_of_a_programs_descriptors_leave_it_some_to_dial_with() {
    let linked = |mut board: Switchboard| {
        board.allow(&[Boot(1)]);
        assert!(board.open_link(A, Boot(1)));
        attach(&mut board, A, 1, Holdings::default());
        board
    };
    let dial = |board: &mut Switchboard, number| {
        let rule = driftwood_protocol::EgressRule::new("tcp://db:1".parse().unwrap());
        let open = Frame::Open(Box::new(Opening::Raw(rule)));
        let open = ToAnchor::Frame(PROGRAM, Serial::Egress(number), open);
        board.handle_message(A, open).map(|it| it.slot)
    };
    let mut board = linked(Switchboard::new(1 << 30, 4096));
    let users = Vec::from_iter(std::iter::from_fn(|| board.admit(PROGRAM).ok()));
    let dials = Vec::from_iter((1..1000).filter_map(|number| dial(&mut board, number)));
    assert!((64..128).contains(&dials.len()), "{}", dials.len());

    let mut successor = Switchboard::new(1 << 30, 4096);
    assert!(successor.load(board.save(), [&users[..], &dials].concat()));
    let mut board = linked(successor);
    assert!(dial(&mut board, 1000).is_none());
    board.hang_up(dials[0]);
    assert!(dial(&mut board, 1001).is_some());
}

#[test]
fn a_program_is_awaited_from_when_its_executor_says_that_it_is_absent_until_it_attaches() {
    let (mut board, _user) = with_user();
    board.handle_message(A, ToAnchor::Absent(PROGRAM, Epoch(1)));
    assert_eq!(board.awaited_programs(), 1);
    attach(&mut board, B, 2, holding(USER, b""));
    assert_eq!(board.awaited_programs(), 0);

    // An earlier incarnation's word may come late.
    board.handle_message(A, ToAnchor::Absent(PROGRAM, Epoch(1)));
    board.handle_message(B, ToAnchor::Absent(PROGRAM, Epoch(1)));
    assert_eq!(board.awaited_programs(), 0);
}

fn periods_in(time: Duration) -> u128 {
    time.as_millis() / INQUIRY_PERIOD.as_millis()
}

#[test]
fn a_program_that_turns_a_user_away_is_reported_until_soon_after_it_has_made_room() {
    let (mut board, _user) = with_user();
    let reports = |board: &mut Switchboard| {
        std::iter::repeat_with(|| board.poll_turning_away())
            .take_while(|it| *it == [PROGRAM])
            .count()
    };
    let turn_away = |board: &mut Switchboard, number| {
        board.admit(PROGRAM).unwrap();
        send(board, A, Serial::Ingress(number), Frame::Reset(Failure::Unreachable));
    };
    assert_eq!(reports(&mut board), 0);
    turn_away(&mut board, 2);
    assert_eq!(reports(&mut board) as u128, periods_in(Duration::from_secs(60)));
    turn_away(&mut board, 3);
    send(&mut board, A, USER, Frame::Release);
    assert_eq!(reports(&mut board) as u128, periods_in(Duration::from_secs(3)));
    turn_away(&mut board, 4);
    board.admit(PROGRAM).unwrap();
    send(&mut board, A, Serial::Ingress(5), data(0, b"welcome"));
    assert_eq!(reports(&mut board) as u128, periods_in(Duration::from_secs(3)));
}

#[test]
fn a_program_whose_users_the_anchor_has_no_room_for_is_reported_too() {
    let mut board = switchboard();
    while board.admit(PROGRAM).is_ok() {}
    assert_eq!(board.poll_turning_away(), [PROGRAM]);
}

#[test]
fn an_anchor_that_closes_resets_a_parents_call_and_does_not_end_it() {
    let mut board = switchboard();
    attach(&mut board, A, 1, Holdings::default());
    received(&mut board, A);
    let opening =
        Opening::FromParent { key: "key-1".into(), attempt: 1, interface: Default::default() };
    board.connect(PROGRAM, Some(opening.clone())).unwrap();
    board.set_phase(Phase::Closed);
    let frames = [Frame::Open(opening.into()), Frame::Reset(Failure::AnchorLost)];
    assert_eq!(received(&mut board, A), frames.map(|frame| on(Serial::Ingress(1), frame)));
}

#[test]
fn an_apps_metrics_go_some_minutes_after_its_last_program() {
    let (mut board, _user) = with_user();
    board.begin_timing();
    ["came and went", "stayed"].into_iter().for_each(|app| board.time_attach(PROGRAM, app));
    board.record(PROGRAM).app = "stayed".into();
    crate::metrics::FAILED_EFFECTS.with_label_values(&["came and went", "in_doubt"]).inc();
    for (sweeps, is_kept) in [(1, true), (2, false)] {
        board
            .forget_idle_apps(std::time::Instant::now() + super::timing::METRICS_KEPT_FOR * sweeps);
        let page = format!("{:?}", prometheus::gather());
        assert_eq!([page.contains("came and went"), page.contains("stayed")], [is_kept, true]);
    }
}

#[test]
fn a_wait_for_an_executor_that_freezes_and_goes_on_counts_as_a_stall() {
    let (mut board, user) = with_user();
    board.begin_timing();
    board.with(user, |stream| stream.write(b"GET /"));
    let then = std::time::Instant::now().checked_sub(Duration::from_secs(2)).unwrap();
    board.timing.as_mut().unwrap().heard_at.insert(A, then);
    let program = board.record(PROGRAM);
    (program.app, program.unanswered_since) = ("frozen".into(), Some(then));
    assert!(board.longest_wait() >= Duration::from_secs(2));

    send(&mut board, A, USER, data(0, b"HTTP"));
    assert_eq!(board.longest_wait(), Duration::ZERO);
    assert!(crate::metrics::STALLS.with_label_values(&["frozen"]).get_sample_sum() >= 2.0);
}

#[test]
fn a_draining_anchor_takes_a_parents_call_until_the_deadline() {
    let mut board = switchboard();
    board.set_phase(Phase::Draining);
    assert_eq!(board.admit(PROGRAM), Err(Refusal::Draining));
    assert!(board.connect(PROGRAM, None).is_ok());
    board.set_phase(Phase::Closed);
    assert_eq!(board.connect(PROGRAM, None), Err(Refusal::Draining));
}

#[test]
fn programs_take_turns_on_a_link_however_many_streams_each_has() {
    let (mut board, other) = (switchboard(), PROGRAM.next());
    for (program, users) in [(PROGRAM, 100), (other, 1)] {
        let terms = Terms { app: String::new(), period: Duration::ZERO, resume_ms: 0 };
        board.attach(A, program, Epoch(1), terms, &Holdings::default());
        for _ in 0..users {
            let user = board.admit(program).unwrap();
            board.with(user, |stream| stream.write(b"hello"));
        }
    }
    let mut data = received(&mut board, A);
    data.retain(|it| matches!(it, FromAnchor::Frame(.., Frame::Data { .. })));
    assert!(matches!(data[1], FromAnchor::Frame(program, ..) if program == other));
    assert_eq!(data.len(), 101);
}
