//! An executor with one program, which does what the test says.

use std::collections::BTreeMap;

use driftwood_net::{Encoding, Socket, handshake};
use driftwood_protocol::link::{FromAnchor, Holdings, Retirement, Seen, ToAnchor};
use driftwood_protocol::round::Round;
use driftwood_protocol::stream::{Claim, Ending, Opening, Receiver, Sender};
use driftwood_protocol::timeouts::KEEPALIVE;
use driftwood_protocol::{Epoch, Frame, ProgramId, Serial};
use tokio::sync::mpsc;

pub const APP: &str = "app";
pub const PROGRAM: ProgramId = ProgramId(7);

pub struct Link {
    pub to_anchor: mpsc::UnboundedSender<ToAnchor>,
    pub from_anchor: mpsc::UnboundedReceiver<FromAnchor>,
}

impl Link {
    pub async fn over(socket: Socket, hello: ToAnchor) -> Self {
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Compact).await.unwrap();
        let (to_anchor, mut unsent) = mpsc::unbounded_channel();
        let (received, from_anchor) = mpsc::unbounded_channel();
        let write_loop = async move {
            let mut next = Some(hello);
            while let Some(message) = next
                && outbound.send(&message).await.is_ok()
            {
                let waiting = tokio::time::timeout(KEEPALIVE, unsent.recv());
                next = waiting
                    .await
                    .unwrap_or(Some(ToAnchor::Ping { echo: Round(u64::MAX), has_leader: true }));
            }
        };
        let read_loop = async move {
            while let Ok(message) = inbound.recv().await {
                _ = received.send(message);
            }
        };
        tokio::spawn(async { tokio::select!(() = write_loop => {}, () = read_loop => {}) });
        Self { to_anchor, from_anchor }
    }

    /// Whether the anchor answers, and so has dealt with everything sent before.
    pub async fn answers_ping(&mut self) -> bool {
        _ = self.to_anchor.send(ToAnchor::PING);
        self.from_anchor.recv().await.is_some()
    }
}

#[derive(Default)]
struct Stream {
    sender: Sender,
    receiver: Receiver,
    read: Vec<u8>,
}

pub struct Executor {
    pub program: ProgramId,
    pub resume_ms: u64,
    link: Option<Link>,
    epoch: Epoch,
    streams: BTreeMap<Serial, Stream>,
    announced: u64,
    accepted: u64,
    dialled: u64,
}

impl Executor {
    pub async fn start(link: Link) -> Self {
        Self::running(PROGRAM, link).await
    }

    /// Goes on with another program, on the same link.
    pub async fn switch_to(self, program: ProgramId) -> Self {
        Self::running(program, self.link.unwrap()).await
    }

    async fn running(program: ProgramId, link: Link) -> Self {
        let (epoch, streams, announced, accepted, dialled) = Default::default();
        let mut executor = Self {
            program,
            resume_ms: 120_000,
            link: None,
            epoch,
            streams,
            announced,
            accepted,
            dialled,
        };
        executor.resume(link).await;
        executor
    }

    pub fn crash(&mut self) {
        self.link = None;
    }

    /// Goes on as the next incarnation.
    pub async fn resume(&mut self, link: Link) {
        (self.link, self.epoch) = (Some(link), self.epoch.next());
        self.attach_again().await;
    }

    pub async fn attach_again(&mut self) {
        let seen = |(&serial, s): (_, &Stream)| Seen { serial, progress: s.receiver.progress() };
        let streams = self.streams.iter().map(seen).collect();
        let holdings = Holdings { accepted: self.announced, streams };
        self.send(ToAnchor::Attach {
            program: self.program,
            epoch: self.epoch,
            app: APP.into(),
            max_delay_ms: 15,
            resume_ms: self.resume_ms,
            access: Default::default(),
            holdings,
        });
        let FromAnchor::Attached { seen, .. } = self.next().await else { panic!("not attached") };
        for Seen { serial, progress } in seen {
            self.change(serial, |stream| {
                stream.sender.rewind(progress).unwrap();
                stream.receiver.repeat();
            });
        }
    }

    /// Counts a user as turned away, whose `Open` the test has taken from [`Self::next`].
    pub fn count_refusal(&mut self) {
        self.announced += 1;
        self.accepted += 1;
    }

    pub fn retire(&mut self) {
        self.send(ToAnchor::Retire(Retirement { program: self.program, epoch: self.epoch }));
    }

    pub async fn accept(&mut self) -> Serial {
        while self.accepted == self.announced {
            self.step().await;
        }
        self.accepted += 1;
        Serial::Ingress(self.accepted)
    }

    /// The same for a user who can resume.
    pub async fn accept_claim(&mut self) -> (Serial, Claim) {
        loop {
            if let FromAnchor::Frame(_, serial, Frame::Open(opening)) = self.next().await
                && let Opening::Resumable { claim, .. } = *opening
            {
                self.count_refusal();
                return (serial, claim);
            }
        }
    }

    pub fn open(&mut self, opening: Opening) -> Serial {
        self.dialled += 1;
        let serial = Serial::Egress(self.dialled);
        self.send(ToAnchor::Frame(self.program, serial, Frame::Open(Box::new(opening))));
        serial
    }

    pub fn write(&mut self, serial: Serial, bytes: impl AsRef<[u8]>) {
        self.change(serial, |stream| stream.sender.write(bytes.as_ref()));
    }

    pub fn end(&mut self, serial: Serial) {
        self.change(serial, |stream| stream.sender.end(Ending::Clean));
    }

    pub fn close(&mut self, serial: Serial) {
        self.end(serial);
        self.stop_reading(serial);
    }

    /// The guest closes an effect whose answer it has waited for in vain.
    pub fn give_up(&self, serial: Serial) {
        self.send(ToAnchor::Frame(self.program, serial, Frame::Closed { is_given_up: true }));
    }

    pub fn stop_reading(&mut self, serial: Serial) {
        self.change(serial, |stream| stream.receiver.stop());
    }

    pub async fn read(&mut self, serial: Serial, count: usize) -> Vec<u8> {
        self.until(serial, |stream| stream.read.len() >= count).await.read.drain(..count).collect()
    }

    pub async fn read_head(&mut self, serial: Serial) -> String {
        let end = |stream: &Stream| stream.read.windows(4).position(|line| line == b"\r\n\r\n");
        let length = end(self.until(serial, |stream| end(stream).is_some()).await).unwrap() + 4;
        String::from_utf8(self.read(serial, length).await).unwrap()
    }

    pub async fn read_to_end(&mut self, serial: Serial) -> (String, Ending) {
        let (bytes, ending) = self.read_bytes_to_end(serial).await;
        (String::from_utf8(bytes).unwrap(), ending)
    }

    pub async fn read_bytes_to_end(&mut self, serial: Serial) -> (Vec<u8>, Ending) {
        let stream = self.until(serial, |stream| stream.receiver.ending().is_some()).await;
        (std::mem::take(&mut stream.read), stream.receiver.ending().unwrap())
    }

    /// Waits until the anchor has taken, or refused, all of an output that has ended.
    pub async fn finish(&mut self, serial: Serial) {
        self.until(serial, |stream| stream.sender.is_finished()).await;
    }

    /// Keeps the program's streams moving while the test waits for something else.
    pub async fn during<T>(&mut self, other: impl Future<Output = T>) -> T {
        tokio::select! {
            outcome = other => outcome,
            never = async { loop { self.step().await } } => never,
        }
    }

    async fn until(&mut self, serial: Serial, done: impl Fn(&Stream) -> bool) -> &mut Stream {
        while !done(self.streams.entry(serial).or_default()) {
            self.step().await;
        }
        self.streams.get_mut(&serial).unwrap()
    }

    async fn step(&mut self) {
        let FromAnchor::Frame(_, serial, frame) = self.next().await else { panic!("no frame") };
        self.announced += u64::from(matches!(frame, Frame::Open(_)));
        self.change(serial, |Stream { sender, receiver, read }| {
            match frame {
                Frame::Data { offset, bytes } => receiver.handle_data(offset, &bytes).unwrap(),
                Frame::End { offset, ending } => receiver.handle_end(offset, ending).unwrap(),
                Frame::Ack(offset) => sender.handle_ack(offset).unwrap(),
                Frame::Stop => sender.handle_stop(),
                Frame::Open(_) | Frame::Closed { .. } | Frame::Journaled(_) => {}
                Frame::Reset(_) | Frame::Release => panic!("{serial:?} got {frame:?}"),
            }
            read.extend(receiver.unread());
            receiver.consume(receiver.unread().len());
        });
    }

    pub async fn next(&mut self) -> FromAnchor {
        loop {
            match self.link.as_mut().unwrap().from_anchor.recv().await.expect("the link closed") {
                FromAnchor::Pong(_)
                | FromAnchor::Seek(_)
                | FromAnchor::SeekName(_)
                | FromAnchor::Inquire(_) => {}
                FromAnchor::Frame(program, ..) | FromAnchor::Gathered(program, ..)
                    if program != self.program => {}
                FromAnchor::Gathered(program, serial, frame) => {
                    return FromAnchor::Frame(program, serial, frame);
                }
                message => return message,
            }
        }
    }

    fn change(&mut self, serial: Serial, change: impl FnOnce(&mut Stream)) {
        let mut stream = self.streams.remove(&serial).unwrap_or_default();
        change(&mut stream);
        while let Some(frame) = stream.sender.poll_frame().or_else(|| stream.receiver.poll_frame())
        {
            self.send(ToAnchor::Frame(self.program, serial, frame));
        }
        self.streams.insert(serial, stream);
    }

    pub fn send(&self, message: ToAnchor) {
        if let Some(link) = &self.link {
            _ = link.to_anchor.send(message);
        }
    }
}
