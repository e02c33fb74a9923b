//! Turns the request that a guest wrote into the bytes that every attempt sends.

use bytes::Bytes;
use driftwood_http::{
    Body, Headers, Malformed, Notice, REQUEST_BYTES_MAX, Request, StatusCode, may_have_ended,
};
use driftwood_protocol::answer_pieces::FollowUp;
use driftwood_protocol::{EgressRule, Resume};
use http::{HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};

use super::answer::{Method, RequestInfo};
use super::resuming::{self, Protocol};
use super::secrets::Secrets;
use super::smuggling::{self, BodyScan};

/// A rule's headers cannot change where a request goes or where it ends.
const RESERVED: [&str; 3] = ["host", "content-length", "transfer-encoding"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Stage {
    #[default]
    Head,
    Body(Request, Body),
    /// The rest is dropped as it arrives, because a guest reads only once it has written.
    Refused(Notice),
}

/// What a request's head is rewritten with.
pub struct Grant<'a> {
    pub rule: &'a EgressRule,
    pub key: &'a str,
    pub secrets: Secrets<'a>,
    pub follow_up: Option<&'a FollowUp>,
}

/// A request that is still arriving.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outgoing {
    /// The head until it is whole, and then the body without its chunk framing.
    bytes: Vec<u8>,
    received_bytes: usize,
    scan: BodyScan,
    stage: Stage,
    asks_for_head: bool,
    in_http_1_0: bool,
    resume: Option<Resume>,
    protocol: Protocol,
}

impl Outgoing {
    pub fn push(&mut self, bytes: &[u8], grant: &Grant<'_>) {
        self.received_bytes += bytes.len();
        if let Err(notice) = self.try_push(bytes, grant) {
            self.refuse(notice);
        }
    }

    pub fn refuse(&mut self, notice: Notice) {
        (self.bytes, self.stage) = (Vec::new(), Stage::Refused(notice));
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether the answer has no body, whatever its headers say.
    pub fn asks_for_head(&self) -> bool {
        self.asks_for_head
    }

    pub fn finish(self) -> Result<(Bytes, RequestInfo), Notice> {
        let (mut head, mut bytes) = match self.stage {
            Stage::Body(head, body) if body.is_complete() => (head, self.bytes),
            Stage::Refused(notice) => return Err(notice),
            _ => return Err(Malformed("the request is incomplete").into()),
        };
        let in_isolation = self.scan.needs_isolation(&head.method, &bytes);
        let dialect = self.resume.filter(|it| resuming::asks_for_resumable(*it, &head, &bytes));
        if dialect.is_some() {
            resuming::narrow_codings(&mut head);
        }
        let info = RequestInfo {
            for_head: self.asks_for_head,
            method: Method::of(&head.method),
            with_body: !bytes.is_empty(),
            in_http_1_0: self.in_http_1_0,
            in_isolation,
            is_resumable: dialect.is_some(),
            protocol: self.protocol,
        };
        // One plain length is the only framing that all servers read alike. Trailers are dropped.
        let headers = &mut head.headers;
        if headers.contains("content-length") || headers.contains("transfer-encoding") {
            headers.remove("transfer-encoding");
            headers.set("Content-Length", bytes.len().to_string());
        }
        if in_isolation {
            headers.set("Connection", "close");
        }
        bytes.splice(..0, head.encode());
        Ok((bytes.into(), info))
    }

    fn try_push(&mut self, bytes: &[u8], grant: &Grant<'_>) -> Result<(), Notice> {
        match &mut self.stage {
            Stage::Refused(_) => {}
            Stage::Head => {
                let seen_bytes = self.bytes.len();
                self.bytes.extend_from_slice(bytes);
                if may_have_ended(&self.bytes, seen_bytes)
                    && let Some((request, length)) = Request::parse(&self.bytes)?
                {
                    let rest = std::mem::take(&mut self.bytes).split_off(length);
                    self.asks_for_head = request.method == "HEAD";
                    self.in_http_1_0 = request.minor_version == 0;
                    self.resume = grant.rule.resume;
                    self.protocol = self
                        .resume
                        .map(|it| resuming::protocol_of(it, &request))
                        .unwrap_or_default();
                    let body =
                        if grant.follow_up.is_some() { Body::Sized(0) } else { request.body()? };
                    self.stage = Stage::Body(grant.rewrite(request)?, body);
                    self.try_push(&rest, grant)?;
                }
            }
            Stage::Body(..) if self.received_bytes > REQUEST_BYTES_MAX => {
                return Err(Notice::too_large());
            }
            Stage::Body(_, body) => {
                let keep = |content: &[u8]| self.bytes.extend_from_slice(content);
                // A second request would reach the server with a Host of the guest's choosing.
                if body.decode(bytes, usize::MAX, keep)? < bytes.len() {
                    return Err(Malformed("bytes follow the request").into());
                }
                self.scan.advance(&self.bytes);
            }
        }
        Ok(())
    }
}

impl Grant<'_> {
    fn rewrite(&self, mut request: Request) -> Result<Request, Notice> {
        if let Some(method) = smuggling::forbidden_method(&request) {
            let message = format!("{method} cannot be an effect");
            return Err(Notice::new(StatusCode::METHOD_NOT_ALLOWED, message));
        }
        request.target = request.path_and_query()?;
        request.minor_version = 1;
        let is_in_doubt = !self.rule.allow.is_empty() && smuggling::has_override(&request);
        if is_in_doubt || !self.rule.allows(&request.method, &request.target) {
            let path = request.target.split('?').next().unwrap_or_default();
            let (to, method) = (&self.rule.to, &request.method);
            let detail = if is_in_doubt { ", with a method or path that overrides it" } else { "" };
            let message =
                format!("the egress rule for {to} does not allow {method:.20} {path:.200}{detail}");
            return Err(Notice::new(StatusCode::FORBIDDEN, message));
        }

        let (headers, to) = (&mut request.headers, &self.rule.to);
        headers.remove_hop_by_hop();
        headers.remove("expect");
        let ours = self.rule.headers.keys().map(String::as_str).chain(RESERVED);
        smuggling::remove_overrides(headers, ours);
        let authority = to.authority();
        let default_port = to.scheme.default_port().map(|port| format!(":{port}"));
        let host = default_port.and_then(|port| authority.strip_suffix(&port));
        headers.set("Host", host.unwrap_or(&authority));
        // A child's host is given the key. A child that passed the header on would send different effects under it.
        if to.app().is_none() && !headers.contains("idempotency-key") {
            headers.add("Idempotency-Key", self.key);
        }
        self.add_rule_headers(headers).map_err(|problem| {
            let message = format!("the egress rule for {to} {problem}");
            Notice::new(StatusCode::BAD_GATEWAY, message)
        })?;
        if let Some(follow_up) = self.follow_up {
            let dialect = self.rule.resume.ok_or(Malformed("its rule has no `resume`"))?;
            resuming::redirect(dialect, &mut request, follow_up)?;
        }
        Ok(request)
    }

    fn add_rule_headers(&self, headers: &mut Headers) -> Result<(), String> {
        for (name, template) in &self.rule.headers {
            let value = self.secrets.expand(template, &self.rule.to)?;
            if !HeaderName::try_from(name).is_ok_and(|name| !RESERVED.contains(&name.as_str())) {
                return Err(format!("may not set a header named `{name}`"));
            }
            if HeaderValue::try_from(&value).is_err() {
                return Err(format!("puts a line break or a control character in `{name}`"));
            }
            headers.set(name, value);
        }
        Ok(())
    }
}
