//! Error responses that Driftwood generates itself, for users and for guests whose effect failed.

use http::StatusCode;
use serde::{Deserialize, Serialize};

use crate::{Headers, Malformed, Response};

/// Says whether a request that failed may have been carried out.
pub const OUTCOME_HEADER: &str = "Driftwood-Outcome";

/// What is known of a request that did not succeed, over all of its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// No attempt can have reached the server.
    NotSent,
    /// Some attempt may have been carried out.
    Unknown(Doubt),
}

/// The status that tells a guest of an unknown outcome. It is part of what old journals mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// A 502, for modules of format level 1. A server's error keeps its status.
    BadGateway,
    /// A 424, which libraries that go by the status alone do not retry either.
    FailedDependency,
}

impl Outcome {
    /// Takes a peer's word that nothing was sent out of its answer. That was about another request, and
    /// the peer has had this one.
    pub fn remove_denial(headers: &mut Headers) {
        headers.retain(|name, it| !name.eq_ignore_ascii_case(OUTCOME_HEADER) || it == b"unknown");
    }

    /// Puts the outcome in the head of an error, with the advice that follows from it.
    ///
    /// Model SDKs repeat a request after a 408, 409, 429 or 5xx, and that is a new effect with a
    /// new key. Some obey `x-should-retry` first. Other clients retry when they see `Retry-After`,
    /// and nearly all follow a redirect.
    pub fn mark(self, response: &mut Response) {
        let is_temporary = response.status == StatusCode::SERVICE_UNAVAILABLE;
        let (name, retry) = match self {
            Self::NotSent => ("not-sent", is_temporary),
            Self::Unknown(_) => ("unknown", false),
        };
        response.headers.set("x-should-retry", retry.to_string());
        response.headers.set(OUTCOME_HEADER, name);
        response.headers.remove("retry-after");
        response.headers.remove("retry-after-ms");
        let in_its_place = match (self, response.status) {
            (Self::Unknown(Doubt::FailedDependency), 300..400 | 408 | 409 | 429 | 500..) => {
                StatusCode::FAILED_DEPENDENCY
            }
            (Self::Unknown(Doubt::BadGateway), 300..400) => StatusCode::BAD_GATEWAY,
            _ => return,
        };
        response.headers.set("Driftwood-Status", response.status.to_string());
        let Response { status, reason, .. } = head(in_its_place);
        (response.status, response.reason) = (status, reason);
    }
}

/// An error response that comes from Driftwood, not from a server or a program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// 503 if trying again later may help.
    #[serde(serialize_with = "write_status", deserialize_with = "read_status")]
    pub status: StatusCode,
    /// What went wrong. It leaves out whether the request was sent, which the code that creates it
    /// may not know.
    pub message: String,
}

impl Notice {
    /// Joins a status and its reason.
    pub fn new(status: StatusCode, message: impl Into<String>) -> Self {
        Self { status, message: message.into() }
    }

    /// For a request beyond [`REQUEST_BYTES_MAX`](crate::REQUEST_BYTES_MAX).
    pub fn too_large() -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "a request may have 64 MiB, and its head 64 KiB")
    }

    /// What a user is told in its place if the program may have had the request, or may yet.
    ///
    /// Every other status of Driftwood's own promises that the request never runs.
    #[must_use]
    pub fn in_doubt(self) -> Self {
        if self.is_in_doubt() {
            return self;
        }
        let message = format!("{}, and the program may have had this request", self.message);
        Self::new(StatusCode::BAD_GATEWAY, message)
    }

    /// Whether it leaves open what has become of a user's request.
    pub fn is_in_doubt(&self) -> bool {
        self.status == StatusCode::BAD_GATEWAY
    }

    /// For a user, whose connection then closes.
    pub fn to_user(&self) -> Vec<u8> {
        self.to_user_with(true)
    }

    /// The same, for a request that may have been a `HEAD`.
    pub fn to_user_with(&self, with_body: bool) -> Vec<u8> {
        let mut head = head(self.status);
        head.headers.add("Connection", "close");
        encode(head, "text/plain; charset=utf-8", &format!("{}\n", self.message), with_body)
    }

    /// For a guest, in the shape that model SDKs show as an error's message.
    pub fn to_guest(&self, outcome: Outcome, with_body: bool) -> Vec<u8> {
        // Any other status would imply that the request was not carried out.
        let unknown = "may or may not have been carried out";
        let (status, result) = match outcome {
            Outcome::NotSent => (self.status, "was not sent"),
            Outcome::Unknown(Doubt::BadGateway) => (StatusCode::BAD_GATEWAY, unknown),
            Outcome::Unknown(Doubt::FailedDependency) => (StatusCode::FAILED_DEPENDENCY, unknown),
        };
        let mut head = head(status);
        outcome.mark(&mut head);
        let message = serde_json::Value::from(format!("the request {result}: {}", self.message));
        let body = format!(r#"{{"error":{{"type":"driftwood","message":{message}}}}}"#);
        encode(head, "application/json", &body, with_body)
    }
}

impl From<Malformed> for Notice {
    fn from(problem: Malformed) -> Self {
        Self::new(StatusCode::BAD_REQUEST, format!("bad request: {problem}"))
    }
}

fn write_status<S: serde::Serializer>(status: &StatusCode, to: S) -> Result<S::Ok, S::Error> {
    status.as_u16().serialize(to)
}

fn read_status<'a, D: serde::Deserializer<'a>>(from: D) -> Result<StatusCode, D::Error> {
    Ok(StatusCode::from_u16(u16::deserialize(from)?).unwrap_or(StatusCode::BAD_GATEWAY))
}

fn head(status: StatusCode) -> Response {
    let reason = status.canonical_reason().unwrap_or_default().into();
    Response { minor_version: 1, status: status.into(), reason, headers: Headers::default() }
}

fn encode(mut head: Response, content_type: &str, body: &str, with_body: bool) -> Vec<u8> {
    head.headers.add("Content-Type", content_type);
    head.headers.add("Content-Length", body.len().to_string());
    [&head.encode()[..], if with_body { body.as_bytes() } else { b"" }].concat()
}
