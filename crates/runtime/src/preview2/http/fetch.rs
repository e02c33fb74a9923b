//! `driftwood:host/fetch`: a whole request in one call, and its answer behind one handle.
//!
//! StarlingMonkey never drops the handles that it takes for a request through `wasi:http`, so
//! the TypeScript SDK brings its own `fetch`. The interface is defined in `sdk/js/wit/world.wit`.

use driftwood_component::Value;
use driftwood_protocol::FormatLevel;
use http::StatusCode;

use super::{ExchangeId, Fields, Future, Request};
use crate::host::Error;
use crate::preview2::handles::Handle;
use crate::preview2::streams::PIECE_BYTES;
use crate::preview2::{Call, Outcome, Stop, functions};

pub(in crate::preview2) const INTERFACE: &str = "driftwood:host/fetch@0.1.0";

/// Whether it is `https`, the authority, and the path with its query.
type Target<'a> = (bool, &'a str, &'a str);

functions! { call;
    "fetch#send"(method, target, headers, body) => {
        call.send_request(method, target, headers, body).map_err(explain)?
    };
    "fetch#head"(answer) => call.head(answer).map_err(explain)?;
    "fetch#read"(answer) => call.piece(answer).map_err(explain)?;
    "fetch#close"(answer) => call.release(answer)?;
}

impl Call<'_> {
    fn send_request(
        &mut self,
        method: &str,
        (secure, authority, path): Target,
        headers: Vec<(&str, &str)>,
        body: &[u8],
    ) -> Outcome<Handle> {
        let mut fields = Fields::default();
        for (name, value) in headers {
            let latin1 = value.chars().map(u8::try_from).collect::<Result<Vec<_>, _>>();
            fields.append(name, &latin1.map_err(|_| Stop::plain())?)?;
        }
        let exchange = self.exchanges.begin(None);
        let mut request = Request::new(exchange, fields);
        let mut submit = || {
            request.set_target(method, secure, authority, path)?;
            self.exchanges.upload(exchange, body, self.host)?;
            self.submit(&request)
        };
        submit().inspect_err(|_| self.exchanges.remove(exchange, self.host))?;
        self.handles.insert(Future::Response(exchange))
    }

    fn head(&mut self, answer: Handle) -> Outcome<Value<'static>> {
        let exchange = self.exchange(answer)?;
        let (status, mut reason, fields) = self.exchanges.read_head(exchange, self.host)?;
        if self.host.interface == FormatLevel::V1 {
            let usual = StatusCode::from_u16(status).ok().and_then(|code| code.canonical_reason());
            reason = usual.unwrap_or_default().to_owned();
        }
        let headers = fields.iter().map(|(name, value)| {
            (name.to_owned(), String::from_iter(value.iter().copied().map(char::from)))
        });
        Ok((status, reason, Value::list(headers)).into())
    }

    fn piece(&mut self, answer: Handle) -> Outcome<Option<Vec<u8>>> {
        Ok(self.exchanges.read_body(self.exchange(answer)?, PIECE_BYTES, self.host)?)
    }

    fn exchange(&self, answer: Handle) -> Outcome<ExchangeId> {
        match *self.handles.get(answer)? {
            Future::Response(exchange) => Ok(exchange),
            Future::Trailers(_) | Future::Taken => Err(Stop::plain()),
        }
    }
}

/// Puts a failure into words, which the program's author gets to read.
fn explain(stop: Stop) -> Stop {
    let words = match stop {
        Stop::Refused(Error::WouldBlock) | Stop::Block => return Stop::Block,
        Stop::Trap(_) => return stop,
        Stop::Fail(_) => "the request is malformed, or its head is too long",
        Stop::Refused(Error::NotGranted) => {
            "no http:// or https:// rule in driftwood.toml allows it"
        }
        Stop::Refused(Error::Forbidden) => {
            "its rule in driftwood.toml says http://, which would send it unencrypted"
        }
        Stop::Refused(Error::TooManyOpen) => "too many answers are awaited or unread",
        Stop::Refused(Error::NoSpace) => "the requests in progress are too large",
        Stop::Refused(Error::Refused) => "the connection was refused",
        Stop::Refused(Error::Reset | Error::BrokenPipe) => "the connection broke",
        Stop::Refused(_) => "the request or its answer is not valid HTTP",
    };
    Stop::Fail(words.to_owned().into())
}
