//! The server at `http://self.driftwood`.
//!
//! It runs only in a live program, and journals what it changes and what it answers. So it may use any
//! library, and reword any message, and old journals still replay.

mod alarm_routes;
mod cron;
mod ringing;

use driftwood_http::{Headers, Notice, Request, Response, StatusCode};
use serde_json::{Value, json};

pub(crate) use self::alarm_routes::ALARMS_BYTES_MAX;
pub(crate) use self::cron::next_time;
pub(crate) use self::ringing::Ringing;
pub(super) use self::ringing::Trial;
use super::Recorder;
use crate::host::{Arrival, Key};
use crate::record::Record;

const BODY_BYTES_MAX: usize = 64 << 10;

struct Answer {
    status: StatusCode,
    headers: Headers,
    body: Option<Value>,
}

impl Answer {
    fn json(body: Value) -> Self {
        Self { status: StatusCode::OK, headers: Headers::default(), body: Some(body) }
    }

    fn empty() -> Self {
        Self { status: StatusCode::NO_CONTENT, headers: Headers::default(), body: None }
    }

    fn encode(self, with_body: bool) -> Vec<u8> {
        let Self { status, mut headers, body } = self;
        let body = body.map(|body| body.to_string());
        if let Some(body) = &body {
            headers.add("Content-Type", "application/json");
            headers.add("Content-Length", body.len().to_string());
        }
        let reason = status.canonical_reason().unwrap_or_default().into();
        let head = Response { minor_version: 1, status: status.into(), reason, headers };
        [head.encode(), body.filter(|_| with_body).unwrap_or_default().into()].concat()
    }
}

impl From<Notice> for Answer {
    fn from(Notice { status, message }: Notice) -> Self {
        Self { status, ..Self::json(json!({"error": {"type": "driftwood", "message": message}})) }
    }
}

impl Recorder {
    /// Whether [`Self::serve_own_host`] has anything to do, apart from alarms that come due.
    pub fn has_own_work(&self) -> bool {
        self.is_inheriting_alarms()
            || self.dial_on_trial().is_some()
            || self.output_for_nobody().is_some()
            || self.state.host.net.own_request().is_some() && !self.awaits_old_alarms()
    }

    /// New code on trial has no anchor, so it is told at once that it is connected.
    fn dial_on_trial(&self) -> Option<Key> {
        self.trial().and_then(|_| self.state.host.net.streams.first_dialling())
    }

    /// A paused program is never released, so it must not wait for room on a connection that is held.
    fn output_for_nobody(&self) -> Option<Arrival<'static>> {
        let (stream, upto) =
            self.is_paused.then(|| self.state.host.net.streams.held_and_backed_up())??;
        Some(Arrival::Ack(stream, upto))
    }

    /// Answers requests and fires alarms, as many as one chunk should hold.
    pub(super) fn serve_own_host(&mut self) {
        self.admit_old_alarms();
        while let Some(stream) = self.dial_on_trial() {
            self.admit_own(Record::Network(Arrival::Dialled(stream)));
        }
        while let Some(ack) = self.output_for_nobody() {
            self.admit_own(Record::Network(ack));
        }
        while let Some((socket, request)) = self.state.host.net.own_request()
            && !self.awaits_old_alarms()
            && self.has_room()
        {
            let request = request.clone();
            let answer = self.answer(&request).unwrap_or_else(Answer::from);
            let bytes = &answer.encode(!request.starts_with(b"HEAD "));
            self.admit_own(Record::OwnAnswer { socket, bytes });
        }
        self.fire_alarms();
    }

    fn answer(&mut self, request: &[u8]) -> Result<Answer, Notice> {
        let (head, length) = Request::parse(request)?.expect("the request is whole");
        let (mut framing, mut body) = (head.body()?, Vec::new());
        framing.decode(&request[length..], BODY_BYTES_MAX, |it| body.extend_from_slice(it))?;
        if !framing.is_complete() {
            return Err(Notice::new(StatusCode::PAYLOAD_TOO_LARGE, "a body may have 64 KiB"));
        }
        let target = head.path_and_query()?;
        let (path, query) = target.split_once('?').unwrap_or((&target, ""));
        match (head.method.as_str(), path, path.strip_prefix("/alarms/")) {
            ("GET", "/alarms", _) => self.list_alarms(query),
            ("GET", _, Some(id)) => self.show_alarm(id),
            ("PUT", _, Some(id)) => self.put_alarm(id, &body),
            ("DELETE", _, Some(id)) => Ok(self.delete_alarm(id)),
            (method, ..) => Err(Notice::new(
                StatusCode::NOT_FOUND,
                format!(
                    "self.driftwood has no `{method:.20} {path:.200}`: it has `GET /alarms`, \
                     `PUT`, `GET` and `DELETE /alarms/ID`, and `POST /tickets`"
                ),
            )),
        }
    }
}

fn bad_request(message: impl Into<String>) -> Notice {
    Notice::new(StatusCode::BAD_REQUEST, message)
}
