//! `wasi:http`, outgoing: HTTP/1.1 over the host's local connections, so that each request is an
//! effect exactly as one written to a socket is.
//!
//! One [exchange](exchange) lies behind all the resources of a request. It is handed along, and ends
//! when the resource that holds it is dropped:
//!
//! ```text
//! Request ──handle──▶ Future ──get──▶ Response ──consume──▶ Body
//!    └─▶ Upload ─▶ output stream                             └─▶ input stream
//! ```

mod exchange;
pub(super) mod fetch;
mod fields;
mod peek;
mod request;
mod response;

pub(super) use self::exchange::{ExchangeId, Exchanges};
pub(super) use self::fields::Fields;
pub(super) use self::request::{Request, Upload};
pub(super) use self::response::{Body, Future, Response};
use super::Function;
use crate::host::Error;

pub(super) fn find(name: &str) -> Option<Function> {
    fields::find(name).or_else(|| request::find(name)).or_else(|| response::find(name))
}

pub(super) fn error_code(error: Error) -> &'static str {
    match error {
        Error::NotGranted | Error::Forbidden => "HTTP-request-denied",
        Error::TooManyOpen | Error::NoSpace => "connection-limit-reached",
        Error::Refused => "connection-refused",
        Error::Reset | Error::BrokenPipe => "connection-terminated",
        _ => "HTTP-protocol-error",
    }
}
