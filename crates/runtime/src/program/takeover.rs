//! The new code's part in an upgrade: it takes the state, and then each user's handshake.

use std::collections::VecDeque;

use bytes::Bytes;
use driftwood_http::Request;
use driftwood_http::websocket::check_resumption;

use super::Program;
use super::call::{Call, clipped_survey, is_about_state, is_by_plan};
use super::handover::Legacy;
use crate::format;
use crate::host::{Arrival, Carried, Mark};
use crate::record::Record;
use crate::recorder::Recorder;

const UNUSABLE: &str = "what the old code's worker handed over is malformed";

/// Gives a live program, which no anchor knows of yet, what a [`Handover`](super::Handover) got.
pub struct Takeover {
    /// Until the state has been accepted.
    put: Option<Call>,
    is_by_plan: bool,
    is_dry_run: bool,
    survey: Option<Bytes>,
    waiting: VecDeque<Carried>,
    /// Handshakes that have no answer yet, each with its stream.
    resuming: Vec<(Call, Request, Bytes)>,
    /// Until all streams have been inherited.
    predecessor: Option<Bytes>,
}

impl Takeover {
    /// Call it before new code first runs. That fires no alarm until it goes live again.
    pub fn prepare(program: &mut Program) {
        program.recorder.lock().await_old_alarms();
    }

    /// Whether new code has asked its own host something that only the old code's alarms can answer.
    pub fn is_awaited_by(program: &Program) -> bool {
        let recorder = program.recorder.lock();
        recorder.awaits_old_alarms() && recorder.state.host.net.own_request().is_some()
    }

    /// Begins by sending the guest the state.
    pub fn begin(program: &mut Program, legacy: &[u8]) -> Result<Self, String> {
        let Legacy {
            state,
            plan,
            is_dry_run,
            streams,
            parents_calls,
            alarms,
            predecessor,
            last_turn,
            turn_counts,
            effects,
        } = format::decode_whole(legacy).map_err(|_| UNUSABLE)?;
        program.recorder.lock().inherit_alarms(&alarms).map_err(|_| UNUSABLE)?;
        admit(
            &mut program.recorder.lock(),
            Record::Network(Arrival::ParentsCalls(&parents_calls)),
        )?;
        if let Some(turn) = last_turn {
            admit(&mut program.recorder.lock(), Record::Turn(Mark::Turn(turn)))?;
        }
        let (used, last_of_timer) = turn_counts;
        admit(&mut program.recorder.lock(), Record::Turn(Mark::Count { used, last_of_timer }))?;
        admit(&mut program.recorder.lock(), Record::Turn(Mark::Effects(effects)))?;
        Ok(Self {
            put: Some(Call::about_state(
                &mut program.recorder.lock(),
                "PUT",
                plan.as_deref(),
                Some(&state),
            )),
            is_by_plan: plan.is_some(),
            is_dry_run,
            survey: None,
            waiting: streams.into(),
            resuming: Vec::new(),
            predecessor: Some(predecessor),
        })
    }

    /// What the SDK would have refused, if this is a dry run, as JSON.
    pub fn take_survey(&mut self) -> Option<Bytes> {
        self.survey.take()
    }

    /// Whether every record has been made.
    pub fn is_done(&self) -> bool {
        self.predecessor.is_none()
    }

    /// Takes what steps it can after a slice, and may make records. An error says how the guest has
    /// refused.
    pub fn advance(&mut self, program: &mut Program) -> Result<(), String> {
        let recorder = &mut *program.recorder.lock();
        self.put_state(recorder)?;
        if self.put.is_some() || recorder.is_inheriting_alarms() {
            return Ok(());
        }
        self.read_handshakes(recorder)?;
        self.send_handshakes(recorder)?;
        let has_all = self.waiting.is_empty() && self.resuming.is_empty();
        match self.predecessor.take_if(|it| has_all && recorder.has_room_for(it.len())) {
            Some(predecessor) => admit(recorder, Record::Predecessor(&predecessor)),
            None => Ok(()),
        }
    }

    fn put_state(&mut self, recorder: &mut Recorder) -> Result<(), String> {
        const PUT: &str = "`PUT /.driftwood/state`";
        let Some(put) = &mut self.put else { return Ok(()) };
        match put.head(recorder).map_err(|why| format!("{PUT} got no answer, as {why}"))? {
            None => put.feed(recorder),
            Some(head) if self.is_by_plan && !is_by_plan(&head) => {
                return Err("it cannot take variables by `[upgrade]`, which needs Python or \
                    TypeScript that 0.5.0 or later has built"
                    .into());
            }
            Some(head) if self.is_by_plan && head.status != 200 => return Err(put.reason(recorder)),
            Some(head) if !is_about_state(&head) => {
                let status = head.status;
                return Err(format!(
                    "it answered {PUT} with {status}, without `Driftwood-State: 1`"
                ));
            }
            Some(head) if !(200..300).contains(&head.status) => {
                let body = put.body(recorder).ok().flatten().unwrap_or_default();
                let reason: String = String::from_utf8_lossy(&body).chars().take(300).collect();
                return Err(format!("it answered {PUT} with {} {:?}", head.status, reason.trim()));
            }
            Some(_) => {
                // A server may send its head first, and read the state, or fail, afterwards.
                let refusal = |why| format!("its answer to {PUT} does not count, as {why}");
                let body = put.body(recorder).map_err(refusal)?;
                if let (true, Some(body)) = (put.is_read(recorder).map_err(refusal)?, body) {
                    self.survey =
                        (self.is_by_plan && self.is_dry_run).then(|| clipped_survey(&body));
                    put.hang_up(recorder);
                    self.put = None;
                } else {
                    put.feed(recorder);
                }
            }
        }
        Ok(())
    }

    fn send_handshakes(&mut self, recorder: &mut Recorder) -> Result<(), String> {
        while let Some(Carried { resumption, stream }) = self.waiting.pop_front_if(|it| {
            recorder.has_room_for(it.resumption.as_ref().unwrap_or(&it.stream).len())
        }) {
            let Some(resumption) = resumption else {
                admit(
                    recorder,
                    Record::Network(Arrival::Inherit { call: None, carried: &stream }),
                )?;
                continue;
            };
            let (request, _) = Request::parse(&resumption).ok().flatten().ok_or(UNUSABLE)?;
            self.resuming.push((Call::begin(recorder, resumption), request, stream));
        }
        Ok(())
    }

    fn read_handshakes(&mut self, recorder: &mut Recorder) -> Result<(), String> {
        let refusal = |why| format!("it cannot go on with a user's WebSocket: {why}");
        for (call, request, stream) in std::mem::take(&mut self.resuming) {
            let head =
                call.head(recorder).map_err(|why| refusal(format!("no answer came, as {why}")));
            let Some(head) = head?.filter(|_| recorder.has_room_for(stream.len())) else {
                self.resuming.push((call, request, stream));
                continue;
            };
            check_resumption(&request, &head).map_err(refusal)?;
            let inherit = Arrival::Inherit { call: Some(call.key()), carried: &stream };
            admit(recorder, Record::Network(inherit))?;
        }
        Ok(())
    }
}

fn admit(recorder: &mut Recorder, record: Record<'_>) -> Result<(), String> {
    recorder.admit(record).map_err(|_| UNUSABLE.to_owned())
}
