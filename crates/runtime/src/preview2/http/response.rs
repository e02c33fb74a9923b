//! The answer to a request.

use driftwood_component::Value;

use super::request::once;
use super::{ExchangeId, Fields, error_code};
use crate::format::{convert, stored};
use crate::host::Error;
use crate::preview2::handles::Handle;
use crate::preview2::streams::{Failure, Input};
use crate::preview2::{Call, Outcome, Stop, functions};

#[derive(Clone, Copy)]
pub(in crate::preview2) enum Future {
    Response(ExchangeId),
    /// There are never any, but the body may have failed.
    Trailers(Option<Error>),
    Taken,
}

pub(in crate::preview2) struct Response {
    status: u16,
    headers: Fields,
    pub body: Option<ExchangeId>,
}

pub(in crate::preview2) struct Body {
    pub exchange: ExchangeId,
    has_stream: bool,
}

functions! { call;
    "types#[method]future-incoming-response.subscribe"
    | "types#[method]future-trailers.subscribe"(this) => call.subscribe::<Future>(this)?;
    "types#[method]future-incoming-response.get"
    | "types#[method]future-trailers.get"(this) => call.resolve(this)?;
    "types#[method]incoming-response.status"(this) => call.handles.get::<Response>(this)?.status;
    "types#[method]incoming-response.headers"(this) => {
        call.handles.insert(call.handles.get::<Response>(this)?.headers.clone())?
    };
    "types#[method]incoming-response.consume"(this) => {
        let body = call.handles.edit(this, |response: &mut Response| Ok(response.body.take()))?;
        call.handles.insert(Body { exchange: body.ok_or_else(Stop::plain)?, has_stream: false })?
    };
    "types#[method]incoming-body.stream"(this) => {
        let exchange = call.handles.edit(this, |body: &mut Body| {
            once(&mut body.has_stream).map(|()| body.exchange)
        })?;
        call.handles.insert(Input::Body(exchange))?
    };
    "types#[static]incoming-body.finish"(this) => {
        let Body { exchange, .. } = call.handles.take(this)?;
        let failure = call.exchanges.failure(exchange);
        call.exchanges.remove(exchange, call.host);
        call.handles.insert(Future::Trailers(failure))?
    };
    "types#http-error-code"(error) => Some(code(call.handles.get::<Failure>(error)?.0));
}

impl Response {
    pub fn heap_bytes(&self) -> usize {
        self.headers.heap_bytes()
    }
}

impl Call<'_> {
    /// `None` while it is pending, and an error once it has been taken.
    fn resolve(&mut self, future: Handle) -> Outcome<Option<Result<Value<'static>, ()>>> {
        let outcome: Result<Value, Error> = match *self.handles.get(future)? {
            Future::Taken => return Ok(Some(Err(()))),
            Future::Trailers(failure) => failure.map_or_else(|| Ok(None::<Handle>.into()), Err),
            Future::Response(exchange) => match self.exchanges.read_head(exchange, self.host) {
                Ok((status, _, headers)) => {
                    let response = Response { status, headers, body: Some(exchange) };
                    Ok(self.handles.insert(response)?.into())
                }
                Err(Error::WouldBlock) => return Ok(None),
                Err(error) => {
                    self.exchanges.remove(exchange, self.host);
                    Err(error)
                }
            },
        };
        self.handles.set(future, Future::Taken)?;
        Ok(Some(Ok(outcome.map_err(code).into())))
    }
}

fn code(error: Error) -> Value<'static> {
    Value::case(error_code(error), ())
}

convert!(enum Future as stored::Future { Response(exchange), Trailers(failure), Taken });
convert!(struct Response as stored::Response { status, headers, body });
convert!(struct Body as stored::Body { exchange, has_stream });
