//! One user's WebSocket, free of I/O: what was sent, and whether what comes back is right.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use driftwood_protocol::ProgramId;

use crate::guest::{CLOCK_GRAIN, Command, Kind, Record, TIMER};
use crate::history::{EffectId, History, Outcome, head_length};
use crate::world::{chance, now, tally};

const BINARY: u8 = 0x82;
const CLOSE: u8 = 0x88;
const PING: u8 = 0x89;
const PONG: u8 = 0x8a;
/// Frames of these sizes have no byte in their header that the guest would take for a command.
const SHORT_BYTES_MAX: usize = 100;
const LONG_BYTES: usize = 0x4000;

/// How the other side announced the end of the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The program sent its closing record.
    Closing,
    /// The anchor answered with this status.
    Refused(u16),
    /// The anchor closed with this code.
    Closed(u16),
}

pub struct Transcript {
    program: ProgramId,
    pub outbox: BytesMut,
    pub close_reason: Option<CloseReason>,
    /// When each ping that has no answer yet was sent.
    pub pings: VecDeque<Duration>,
    is_upgraded: bool,
    /// The guest's echo of our request, until all of its head has come.
    echoed_head: Option<Vec<u8>>,
    unechoed: BytesMut,
    /// The command under way, and when it was given.
    command: Option<(Command, Duration)>,
    /// The guest's request, and its answer so far.
    effect: Option<(EffectId, Vec<u8>)>,
    last_serial: Option<u64>,
}

impl Transcript {
    /// Each of `headers` ends its line.
    pub fn new(program: ProgramId, credential: &str, headers: &str) -> Self {
        let upgrade = "Host: anchor\r\nConnection: Upgrade\r\nUpgrade: websocket";
        Self {
            program,
            outbox: format!("GET /{credential}/ HTTP/1.1\r\n{headers}{upgrade}\r\n\r\n")
                .as_str()
                .into(),
            close_reason: None,
            pings: VecDeque::new(),
            is_upgraded: false,
            echoed_head: Some(Vec::new()),
            unechoed: BytesMut::new(),
            command: None,
            effect: None,
            last_serial: None,
        }
    }

    pub fn is_upgraded(&self) -> bool {
        self.is_upgraded
    }

    /// Whether the program has answered all that we sent.
    pub fn is_answered(&self) -> bool {
        self.echoed_head.is_none() && self.unechoed.is_empty() && self.command.is_none()
    }

    /// Describes the replies that are still outstanding.
    pub fn outstanding(&self) -> String {
        let answer = self.effect.as_ref().map(|(_, answer)| answer.len());
        match self.is_upgraded {
            true => format!(
                "an echo of {} bytes, and {:?} with {answer:?} bytes answered",
                self.unechoed.len(),
                self.command
            ),
            false => "an upgrade".into(),
        }
    }

    pub fn awaits_model(&self) -> bool {
        matches!(self.command, Some((Command::AskModel, _)))
    }

    pub fn effect(&self) -> Option<EffectId> {
        self.effect.as_ref().map(|(id, _)| *id)
    }

    /// The effect that we wait for, if no other anchor could take it over.
    pub fn effect_tied_to_an_anchor(&self) -> Option<EffectId> {
        let (id, answer) = self.effect.as_ref()?;
        let can_move = self.awaits_model() && answer.is_empty();
        (!can_move).then_some(*id)
    }

    /// Whether so much of the echo is outstanding that its output may be held up in mid-frame.
    pub fn is_backed_up(&self) -> bool {
        self.unechoed.len() >= LONG_BYTES
    }

    /// Whether the program has been told something after which it reads no more.
    pub fn is_leaving(&self) -> bool {
        matches!(
            self.command,
            Some((Command::Leave | Command::Nap | Command::Exit | Command::Trap, _))
        )
    }

    pub fn chat(&mut self) {
        self.send(&text(chance::within(1..SHORT_BYTES_MAX)));
    }

    pub fn upload(&mut self, bytes: usize) {
        (0..bytes.div_ceil(LONG_BYTES)).for_each(|_| self.send(&text(LONG_BYTES)));
    }

    pub fn send_command(&mut self, command: Command) {
        self.command = Some((command, now()));
        self.send(&[command as u8]);
    }

    pub fn ping(&mut self) {
        self.pings.push_back(now());
        self.outbox.extend(frame(PING, &[]));
    }

    fn send(&mut self, payload: &[u8]) {
        let frame = frame(BINARY, payload);
        self.outbox.extend_from_slice(&frame);
        self.unechoed.extend_from_slice(&frame);
    }

    /// Takes whatever is whole off `received`.
    pub fn handle_input(
        &mut self,
        received: &mut BytesMut,
        history: &mut History,
    ) -> Result<(), String> {
        if !self.is_upgraded {
            let Some(head) = head_length(received).filter(|_| self.close_reason.is_none()) else {
                return Ok(());
            };
            match str::from_utf8(&received[9..12]).ok().and_then(|status| status.parse().ok()) {
                Some(101) => self.is_upgraded = true,
                Some(status) => self.close_reason = Some(CloseReason::Refused(status)),
                None => return Err("garbage instead of a status".into()),
            }
            received.advance(head);
        }
        while self.is_upgraded
            && let Some((opcode, payload)) = take_frame(received)
        {
            match (opcode, &payload[..], Record::parse(&payload)) {
                (PONG, [], _) if self.pings.pop_front().is_some() => {}
                (CLOSE, &[high, low, ..], _) => {
                    self.close_reason = Some(CloseReason::Closed(u16::from_be_bytes([high, low])));
                }
                (BINARY, _, Some((record, payload))) if self.close_reason.is_none() => {
                    history.handle_user_record(self.program, record);
                    self.handle_record(record, payload, history)?;
                }
                _ => return Err(format!("garbage: a frame of type {opcode:#x}")),
            }
        }
        Ok(())
    }

    fn handle_record(
        &mut self,
        record: Record,
        payload: &[u8],
        history: &mut History,
    ) -> Result<(), String> {
        use Command::{AskModel, CallTool, DialRaw, Exit, Leave, Nap, SetTimer};
        if self.last_serial.replace(record.serial) >= Some(record.serial) {
            return Err(format!("{record:?} is out of order"));
        }
        match (record.kind, self.command, &mut self.effect) {
            (Kind::Echo, ..) => return self.handle_echo(payload),
            (Kind::Asked, Some((AskModel | CallTool | DialRaw, _)), None) => {
                self.effect = Some(((record.identity, record.detail), Vec::new()));
            }
            (Kind::Answer, _, Some((_, answer))) => answer.extend(payload),
            (Kind::Answered, Some((command, sent_at)), Some((id, answer))) => {
                history.handle_answer(
                    *id,
                    &Outcome { command, sent_at, answer, errno: record.detail },
                );
                (self.command, self.effect) = (None, None);
            }
            (Kind::TimerFired, Some((SetTimer, set_at)), _) => {
                if now() + CLOCK_GRAIN < set_at + TIMER {
                    return Err(format!("early timer: it took {:?}", now() - set_at));
                }
                tally("timers");
                self.command = None;
            }
            (Kind::Closing, Some((Leave | Nap | Exit, asked_at)), _) => {
                if record.detail != 0 {
                    history.handle_alarm_set(self.program, record, asked_at);
                }
                self.close_reason = Some(CloseReason::Closing)
            }
            _ => return Err(format!("{record:?} was not asked for")),
        }
        Ok(())
    }

    fn handle_echo(&mut self, echo: &[u8]) -> Result<(), String> {
        if let Some(mut head) = self.echoed_head.take() {
            head.extend(echo);
            if let Some(length) = head_length(&head) {
                return self.handle_echo(&head[length..]);
            }
            self.echoed_head = Some(head);
        } else if self.unechoed.starts_with(echo) {
            self.unechoed.advance(echo.len());
        } else {
            return Err("gap or duplicate: the program read what was not said next".into());
        }
        Ok(())
    }
}

fn text(length: usize) -> Vec<u8> {
    let mut text = vec![0; length];
    chance::fill(&mut text);
    text.iter_mut().for_each(|byte| *byte &= 0x7f);
    text
}

/// A client's frame. Its mask is zero, so that the guest need not undo it.
fn frame(opcode: u8, payload: &[u8]) -> Vec<u8> {
    let header = match payload.len().to_be_bytes() {
        [.., 0, length @ ..126] => vec![opcode, 0x80 | length],
        [.., high, low] => vec![opcode, 0x80 | 126, high, low],
    };
    [&header, &[0; 4][..], payload].concat()
}

fn take_frame(received: &mut BytesMut) -> Option<(u8, BytesMut)> {
    let (opcode, header, length) = match **received {
        [opcode, length @ ..126, ..] => (opcode, 2, usize::from(length)),
        [opcode, _, high, low, ..] => (opcode, 4, usize::from(u16::from_be_bytes([high, low]))),
        _ => return None,
    };
    let frame = (received.len() >= header + length).then(|| received.split_to(header + length));
    Some((opcode, frame?.split_off(header)))
}
