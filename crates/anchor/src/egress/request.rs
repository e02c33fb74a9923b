//! Turns the request that a guest wrote into the bytes that every attempt sends.

use bytes::Bytes;
use driftwood_http::{Body, Headers, Malformed, Notice, REQUEST_BYTES_MAX, Request, StatusCode};
use driftwood_protocol::EgressRule;
use http::{HeaderName, HeaderValue};

use super::secrets::Secrets;

/// A rule's headers cannot change where a request goes or where it ends.
const RESERVED: [&str; 3] = ["host", "content-length", "transfer-encoding"];

#[derive(Debug)]
enum Stage {
    Head,
    Body(Body),
    /// The rest is dropped as it arrives, because a guest reads only once it has written.
    Refused(Notice),
}

/// A request that is still arriving.
#[derive(Debug)]
pub struct Outgoing<'a> {
    rule: &'a EgressRule,
    key: &'a str,
    secrets: Secrets<'a>,
    bytes: Vec<u8>,
    stage: Stage,
    asks_for_head: bool,
}

impl<'a> Outgoing<'a> {
    pub fn new(rule: &'a EgressRule, key: &'a str, secrets: Secrets<'a>) -> Self {
        Self { rule, key, secrets, bytes: Vec::new(), stage: Stage::Head, asks_for_head: false }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        if let Err(notice) = self.try_push(bytes) {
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

    pub fn finish(self) -> Result<Bytes, Notice> {
        match self.stage {
            Stage::Body(body) if body.is_complete() => Ok(self.bytes.into()),
            Stage::Refused(notice) => Err(notice),
            _ => Err(Malformed("the request is incomplete").into()),
        }
    }

    fn try_push(&mut self, bytes: &[u8]) -> Result<(), Notice> {
        match &mut self.stage {
            Stage::Refused(_) => {}
            Stage::Head => {
                self.bytes.extend_from_slice(bytes);
                if let Some((request, length)) = Request::parse(&self.bytes)? {
                    let rest = self.bytes.split_off(length);
                    self.asks_for_head = request.method == "HEAD";
                    self.stage = Stage::Body(request.body()?);
                    self.bytes = self.rewrite(request)?.encode();
                    self.try_push(&rest)?;
                }
            }
            Stage::Body(body) => {
                // A second request would reach the server with a Host of the guest's choosing.
                if body.advance(bytes)? < bytes.len() {
                    return Err(Malformed("bytes follow the request").into());
                }
                if self.bytes.len() + bytes.len() > REQUEST_BYTES_MAX {
                    return Err(Notice::too_large());
                }
                self.bytes.extend_from_slice(bytes);
            }
        }
        Ok(())
    }

    fn rewrite(&self, mut request: Request) -> Result<Request, Notice> {
        // One would tunnel past the rule, and the other would echo the secrets into the heap.
        if ["CONNECT", "TRACE"].iter().any(|method| request.method.eq_ignore_ascii_case(method)) {
            let message = format!("{} cannot be an effect", request.method);
            return Err(Notice::new(StatusCode::METHOD_NOT_ALLOWED, message));
        }
        request.target = request.path_and_query()?;
        request.minor_version = 1;

        let (headers, to) = (&mut request.headers, &self.rule.to);
        headers.remove_hop_by_hop();
        headers.remove("expect");
        let authority = to.authority();
        let default_port = to.scheme.default_port().map(|port| format!(":{port}"));
        let host = default_port.and_then(|port| authority.strip_suffix(&port));
        headers.set("Host", host.unwrap_or(&authority));
        if !headers.contains("idempotency-key") {
            headers.add("Idempotency-Key", self.key);
        }
        self.add_rule_headers(headers).map_err(|problem| {
            let message = format!("the egress rule for {to} {problem}");
            Notice::new(StatusCode::BAD_GATEWAY, message)
        })?;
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
