use std::collections::VecDeque;

use proptest::prelude::*;

use super::*;

/// One direction of a stream over a link that can lose everything in flight.
#[derive(Default)]
struct Pipe {
    sender: Sender,
    receiver: Receiver,
    forward: VecDeque<Frame>,
    backward: VecDeque<Frame>,
    written: Vec<u8>,
    read: Vec<u8>,
}

#[derive(Clone, Debug)]
enum Step {
    Write(usize),
    Read(usize),
    Carry(usize),
    BreakLink,
    /// The sender rewinds to an older progress, as when input is queued but not yet admitted.
    Repeat,
}

impl Pipe {
    fn apply(&mut self, step: &Step) {
        match *step {
            Step::Write(count) => {
                let start = self.written.len();
                self.written.extend((start..start + count).map(|at| (at % 251).to_le_bytes()[0]));
                self.sender.write(&self.written[start..]);
            }
            Step::Read(count) => {
                let count = count.min(self.receiver.unread().len());
                self.read.extend_from_slice(&self.receiver.unread()[..count]);
                self.receiver.consume(count);
            }
            Step::Carry(frames) => self.carry(frames),
            Step::BreakLink => {
                self.forward.clear();
                self.backward.clear();
                self.sender.rewind(self.receiver.progress()).unwrap();
                self.receiver.repeat();
            }
            Step::Repeat => self.sender.rewind(self.receiver.progress()).unwrap(),
        }
        self.forward.extend(std::iter::from_fn(|| self.sender.poll_frame()));
        self.backward.extend(std::iter::from_fn(|| self.receiver.poll_frame()));
    }

    fn carry(&mut self, frames: usize) {
        for _ in 0..frames {
            match self.forward.pop_front() {
                Some(Frame::Data { offset, bytes }) => self.receiver.handle_data(offset, &bytes),
                Some(Frame::End { offset, ending }) => self.receiver.handle_end(offset, ending),
                _ => Ok(()),
            }
            .unwrap();
            if let Some(Frame::Ack(offset)) = self.backward.pop_front() {
                self.sender.handle_ack(offset).unwrap();
            }
        }
    }
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        (0..300_000usize).prop_map(Step::Write),
        (0..100usize).prop_map(Step::Write),
        (0..200_000usize).prop_map(Step::Read),
        (0..20usize).prop_map(Step::Carry),
        Just(Step::BreakLink),
        Just(Step::Repeat),
    ]
}

proptest! {
    #[test]
    fn bytes_arrive_once_and_in_order_however_links_break(
        steps in prop::collection::vec(step(), 0..60)
    ) {
        let mut pipe = Pipe::default();
        steps.iter().for_each(|step| pipe.apply(step));
        pipe.sender.end(Ending::Clean);
        for _ in 0..100 {
            pipe.apply(&Step::Carry(100));
            pipe.apply(&Step::Read(usize::MAX));
        }
        prop_assert!(pipe.sender.is_finished());
        prop_assert_eq!(pipe.receiver.ending(), Some(Ending::Clean));
        prop_assert!(pipe.read == pipe.written);
    }
}

#[test]
fn a_sender_that_would_have_said_something_else_is_caught() {
    let mut receiver = Receiver::default();
    receiver.handle_data(Offset(0), b"heads").unwrap();

    let mut forked = Sender::default();
    forked.write(b"tails, and more");
    assert!(matches!(forked.rewind(receiver.progress()), Err(Violation::Contradiction { .. })));

    let mut forgetful = Sender::default();
    forgetful.write(b"head");
    assert!(matches!(forgetful.rewind(receiver.progress()), Err(Violation::OutOfRange { .. })));
}

#[test]
fn a_receiver_refuses_gaps_and_floods() {
    let mut receiver = Receiver::default();
    assert!(matches!(receiver.handle_data(Offset(1), b"x"), Err(Violation::Gap { .. })));
    let flood = vec![0; WINDOW_BYTES + 1];
    assert!(matches!(receiver.handle_data(Offset(0), &flood), Err(Violation::Overrun { .. })));
}

#[test]
fn a_broken_link_brings_the_last_acknowledgement_again_and_no_newer_one() {
    let mut pipe = Pipe::default();
    for bytes in [ACK_BYTES, 10] {
        for step in [Step::Write(bytes), Step::Carry(9), Step::Read(bytes)] {
            pipe.apply(&step);
        }
    }
    pipe.apply(&Step::BreakLink);
    assert_eq!(pipe.backward, [Frame::Ack(Offset(0).after(ACK_BYTES))]);
}

#[test]
fn a_sender_is_finished_only_once_its_ending_too_is_acknowledged() {
    let mut sender = Sender::default();
    sender.write(b"last words");
    assert!(sender.is_open() && !sender.is_stopped());
    sender.end(Ending::Clean);
    sender.write(b"too late");
    assert_eq!(sender.kept_bytes(), 10);

    for offset in [10, 4] {
        sender.handle_ack(Offset(offset)).unwrap();
        assert_eq!((sender.acknowledged(), sender.is_finished()), (Offset(10), false));
    }
    sender.handle_ack(Offset(11)).unwrap();
    assert!(sender.is_finished());
}

#[test]
fn an_ending_is_acknowledged_only_once_all_before_it_is_read_and_counts_once() {
    let mut receiver = Receiver::default();
    receiver.repeat();
    assert_eq!(receiver.poll_frame(), None);
    receiver.handle_data(Offset(0), &vec![0; ACK_BYTES + 5]).unwrap();
    let end = Offset(0).after(ACK_BYTES + 5);
    (0..2).for_each(|_| receiver.handle_end(end, Ending::Clean).unwrap());

    receiver.consume(ACK_BYTES);
    assert_eq!(receiver.poll_frame(), Some(Frame::Ack(Offset(0).after(ACK_BYTES))));
    receiver.consume(5);
    assert_eq!(receiver.poll_frame(), Some(Frame::Ack(end.after(1))));
}

#[test]
fn a_receiver_that_stops_says_so_once_on_each_link_and_the_sender_then_keeps_nothing() {
    let mut receiver = Receiver::default();
    assert!(!receiver.is_stopped());
    receiver.stop();
    assert!(receiver.is_stopped());
    for _link in 0..2 {
        assert_eq!([receiver.poll_frame(), receiver.poll_frame()], [Some(Frame::Stop), None]);
        receiver.repeat();
    }

    let mut sender = Sender::default();
    sender.write(b"unwanted");
    sender.handle_stop();
    sender.write(b"more");
    assert!(sender.is_stopped() && sender.is_finished());
    assert_eq!((sender.kept_bytes(), sender.poll_frame()), (0, None));
}

#[test]
fn a_large_buffer_is_freed_even_if_what_is_left_lies_at_its_very_end() {
    let mut buffer = bytes::BytesMut::zeroed(WINDOW_BYTES);
    while buffer.len() > ACK_BYTES {
        discard(&mut buffer, ACK_BYTES);
    }
    assert!(!buffer.try_reclaim(WINDOW_BYTES / 2));
}
