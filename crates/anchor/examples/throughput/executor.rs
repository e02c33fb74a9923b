//! An executor whose programs turn each event into a frame, and whose journal takes a millisecond.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail};
use driftwood_net::{Encoding, Network, Outbound, Tcp, handshake};
use driftwood_protocol::link::{FromAnchor, Holdings, ToAnchor};
use driftwood_protocol::stream::{Ending, Opening, Receiver, Sender};
use driftwood_protocol::timeouts::KEEPALIVE;
use driftwood_protocol::{Boot, EgressRule, Epoch, Frame, ProgramId, Serial};
use tokio::time::interval;

use crate::peers::{
    ANSWER_HEAD, EVENT_BYTES, FRAME_BYTES, PROMPT_BYTES, STAMP_AT, SWITCHING, now_us,
};
use crate::{ANCHOR, Args};

const COMMIT: Duration = Duration::from_millis(1);
const USER: Serial = Serial::Ingress(1);
const ANSWER: Serial = Serial::Egress(1);

type Key = (ProgramId, Serial);

struct Executor {
    link: Outbound,
    rule: EgressRule,
    streams: BTreeMap<Key, (Sender, Receiver)>,
    /// Events that wait for the commit, and how long each took to get here.
    gated: Vec<(ProgramId, u64)>,
}

pub async fn run(args: Args, boot: u64, anchor: String, model: SocketAddr) -> Result<()> {
    let (mut inbound, mut link) = handshake(Tcp.connect(&anchor).await?, Encoding::Compact).await?;
    link.push(&ToAnchor::Hello { executor: Boot(boot), anchor: ANCHOR });
    let prompter = ProgramId(args.streams + boot);
    let programs = (0..args.streams).filter(|program| program % args.executors == boot);
    for program in programs.map(ProgramId).chain([prompter]) {
        link.push(&ToAnchor::Attach {
            program,
            epoch: Epoch(1),
            app: String::new(),
            max_delay_ms: args.max_delay_ms,
            resume_ms: 0,
            access: Default::default(),
            holdings: Holdings::default(),
        });
    }
    let to = format!("http://{model}").parse()?;
    let rule = EgressRule::new(to);
    let mut executor = Executor { link, rule, streams: BTreeMap::new(), gated: Vec::new() };

    let body = "x".repeat(PROMPT_BYTES - 1);
    let prompt = format!("PUT / HTTP/1.1\r\nContent-Length: {PROMPT_BYTES}\r\n\r\n{body}.");
    let (mut prompts, mut prompted) = (interval(Duration::from_secs(1) / args.prompts.max(1)), 1);
    let (mut commits, mut pings) = (interval(COMMIT), interval(KEEPALIVE));
    loop {
        executor.link.flush().await?;
        tokio::select! {
            biased;
            _ = commits.tick(), if !executor.gated.is_empty() => executor.commit(),
            _ = pings.tick() => executor.link.push(&ToAnchor::PING),
            _ = prompts.tick(), if args.prompts > 0 => {
                prompted += 1;
                executor.ask((prompter, Serial::Egress(prompted)), prompt.as_bytes());
            }
            first = inbound.recv() => {
                if executor.gated.is_empty() {
                    commits.reset();
                }
                let mut next = Some(first?);
                while let Some(message) = next {
                    if let FromAnchor::Frame(program, serial, frame) | FromAnchor::Gathered(program, serial, frame) = message {
                        executor.handle((program, serial), frame, args.rate > 0)?;
                    }
                    next = inbound.try_recv()?;
                }
            }
        }
    }
}

impl Executor {
    fn handle(&mut self, key: Key, frame: Frame, streaming: bool) -> Result<()> {
        let (sender, receiver) = self.streams.entry(key).or_default();
        match frame {
            Frame::Open(_) => {
                sender.write(SWITCHING);
                if streaming {
                    self.ask((key.0, ANSWER), b"GET / HTTP/1.1\r\n\r\n");
                }
            }
            Frame::Data { offset, bytes } => {
                receiver.handle_data(offset, &bytes)?;
                if key.1 == ANSWER && offset.0 == 0 {
                    receiver.consume(ANSWER_HEAD.len());
                }
                while key.1 == ANSWER && receiver.unread().len() >= EVENT_BYTES {
                    let sent_us =
                        u64::from_be_bytes(receiver.unread()[STAMP_AT..][..8].try_into()?);
                    self.gated.push((key.0, now_us() - sent_us));
                    receiver.consume(EVENT_BYTES);
                }
            }
            Frame::Ack(offset) => sender.handle_ack(offset)?,
            Frame::End { ending: Ending::Clean, .. } => {
                self.streams.remove(&key);
                self.link.push(&ToAnchor::Frame(key.0, key.1, Frame::Release));
            }
            other => bail!("{key:?} got {other:?}"),
        }
        self.send_frames(key);
        Ok(())
    }

    fn ask(&mut self, key: Key, request: &[u8]) {
        let opening = Opening::Effect {
            rule: self.rule.clone(),
            key: "key".into(),
            attempt: 1,
            is_only_attempt: false,
            follow_up: None,
            interface: Default::default(),
        };
        self.link.push(&ToAnchor::Frame(key.0, key.1, Frame::Open(Box::new(opening))));
        let (sender, _) = self.streams.entry(key).or_default();
        sender.write(request);
        sender.end(Ending::Clean);
        self.send_frames(key);
    }

    fn commit(&mut self) {
        for (program, crossing_us) in std::mem::take(&mut self.gated) {
            let mut frame = [64; FRAME_BYTES];
            frame[0] = 0x82;
            frame[2..10].copy_from_slice(&(now_us() - crossing_us).to_be_bytes());
            self.streams.entry((program, USER)).or_default().0.write(&frame);
            self.send_frames((program, USER));
        }
    }

    fn send_frames(&mut self, key: Key) {
        let Some((sender, receiver)) = self.streams.get_mut(&key) else { return };
        while let Some(frame) = sender.poll_frame().or_else(|| receiver.poll_frame()) {
            self.link.push(&ToAnchor::Frame(key.0, key.1, frame));
        }
    }
}
