//! An HTTP request from the host to the guest's own listener.

use bytes::Bytes;
use driftwood_http::{Body, Malformed, Response};
use driftwood_protocol::dry_run::SURVEY_BYTES_MAX;
use driftwood_protocol::plan::{BY_PLAN, PLAN_HEADER};
use driftwood_protocol::upgrade::{PAUSED_HEADER, STATE_BYTES_MAX, STATE_HEADER};

use crate::host::{Arrival, Key, STATE_PATH, final_head};
use crate::record::Record;
use crate::recorder::Recorder;

/// How much of a request the guest is given at a time.
const PIECE_BYTES: usize = 256 << 10;
const REASON_BYTES_MAX: usize = 3 << 10;

pub struct Call {
    key: Key,
    unsent: Bytes,
}

impl Call {
    pub fn begin(recorder: &mut Recorder, request: Bytes) -> Self {
        recorder.admit_own(Record::Network(Arrival::Call));
        let mut call = Self { key: recorder.state.host.net.streams.last_key(), unsent: request };
        call.feed(recorder);
        call
    }

    /// A request for `/.driftwood/state`. `plan` is for the guest's SDK, as JSON.
    pub fn about_state(
        recorder: &mut Recorder,
        method: &str,
        plan: Option<&str>,
        body: Option<&[u8]>,
    ) -> Self {
        let mut head = format!("{method} {STATE_PATH} HTTP/1.1\r\nHost: localhost\r\n");
        head.extend(plan.map(|plan| format!("{PLAN_HEADER}: {plan}\r\n")));
        // No user can send this, so a handler can tell our request from one whose path the program has rewritten.
        head += &format!("{STATE_HEADER}: 1\r\n");
        head.extend(recorder.is_paused.then(|| format!("{PAUSED_HEADER}: 1\r\n")));
        head.extend(body.map(|body| format!("Content-Length: {}\r\n", body.len())));
        head += "Connection: close\r\n\r\n";
        Self::begin(recorder, [head.as_bytes(), body.unwrap_or_default()].concat().into())
    }

    pub fn key(&self) -> Key {
        self.key
    }

    /// Gives the guest more of the request, if it is reading that.
    pub fn feed(&mut self, recorder: &mut Recorder) {
        let call = recorder.state.host.net.streams.call(self.key);
        let has_room = call.is_some_and(|call| call.is_reading && call.unread_bytes < PIECE_BYTES);
        if has_room && !self.unsent.is_empty() {
            let piece = self.unsent.split_to(self.unsent.len().min(PIECE_BYTES));
            recorder.admit_own(Record::Network(Arrival::Data(self.key, &piece)));
        }
    }

    /// Whether the guest has been given all of the request, and wants no more of it.
    pub fn is_read(&self, recorder: &Recorder) -> Result<bool, Malformed> {
        let call = recorder.state.host.net.streams.call(self.key).ok_or(NO_ANSWER)?;
        match self.unsent.is_empty() {
            false if !call.is_reading => {
                Err(Malformed("it closed the connection before it had read all the state"))
            }
            is_sent => Ok(is_sent && call.unread_bytes == 0),
        }
    }

    /// How much the guest has written.
    pub fn answered_bytes(&self, recorder: &Recorder) -> usize {
        recorder.state.host.net.streams.call(self.key).map_or(0, |call| call.answer.len())
    }

    /// The answer's head, once it is all there.
    pub fn head(&self, recorder: &Recorder) -> Result<Option<Response>, Malformed> {
        let call = recorder.state.host.net.streams.call(self.key).ok_or(NO_ANSWER)?;
        match final_head(call.answer)? {
            None if call.has_ended => Err(NO_ANSWER),
            head => Ok(head.map(|(head, _)| head)),
        }
    }

    /// The answer's body, once it is all there.
    pub fn body(&self, recorder: &Recorder) -> Result<Option<Vec<u8>>, Malformed> {
        let call = recorder.state.host.net.streams.call(self.key).ok_or(NO_ANSWER)?;
        let Some((head, length)) = final_head(call.answer)? else { return Ok(None) };
        let (mut framing, mut body) = (head.body(false)?, Vec::new());
        framing
            .decode(&call.answer[length..], usize::MAX, |bytes| body.extend_from_slice(bytes))?;
        match framing {
            _ if body.len() > STATE_BYTES_MAX => Err(TOO_LONG),
            Body::UntilClose => Ok(call.has_ended.then_some(body)),
            _ if framing.is_complete() => Ok(Some(body)),
            _ if call.has_ended => Err(Malformed("it is cut short")),
            _ if call.is_full => Err(TOO_LONG),
            _ => Ok(None),
        }
    }

    /// The body of an answer that says no, as far as it can be shown to an operator.
    pub fn reason(&self, recorder: &Recorder) -> String {
        let body = self.body(recorder).ok().flatten().unwrap_or_default();
        let text = String::from_utf8_lossy(&body[..body.len().min(REASON_BYTES_MAX)]);
        text.trim().replace(|it: char| it.is_control() && it != '\n', " ")
    }

    pub fn hang_up(&self, recorder: &mut Recorder) {
        // A guest that has exited has no calls.
        _ = recorder.admit(Record::Network(Arrival::HangUp(self.key)));
    }
}

const TOO_LONG: Malformed = Malformed("it is over 64 MiB");
const NO_ANSWER: Malformed = Malformed("the connection was closed without one");

/// Many servers answer 200 to every path, so only an answer with this header counts.
pub fn is_about_state(head: &Response) -> bool {
    head.headers.lists(STATE_HEADER, "1")
}

/// Whether the SDK has answered, by the plan. Its state means nothing to a program's own handler.
pub fn is_by_plan(head: &Response) -> bool {
    head.headers.lists(STATE_HEADER, BY_PLAN)
}

/// One that is too long stays so, and still fits a message.
pub fn clipped_survey(survey: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&survey[..survey.len().min(SURVEY_BYTES_MAX + 1)])
}
