//! A request, until it is handed over.

use driftwood_component::Value;
use driftwood_protocol::FormatLevel;
use http::Method;
use http::uri::{Authority, PathAndQuery};

use super::exchange::Head;
use super::{ExchangeId, Fields, Future};
use crate::format::{convert, stored};
use crate::host::Error;
use crate::preview2::handles::{Handle, Token};
use crate::preview2::streams::Output;
use crate::preview2::{Call, Outcome, Stop, functions};

const METHODS: [&str; 9] =
    ["get", "head", "post", "put", "delete", "connect", "options", "trace", "patch"];

/// These headers control routing and framing, so the host sets them and ignores the guest's.
const RESERVED_HEADERS: [&str; 5] =
    ["host", "content-length", "transfer-encoding", "connection", "expect"];

/// Bounds a method, and an authority.
const MAX_WORD_BYTES: usize = 512;

pub(in crate::preview2) struct Request {
    pub exchange: ExchangeId,
    method: String,
    secure: Option<bool>,
    authority: Option<String>,
    path: Option<String>,
    headers: Fields,
    has_body: bool,
}

/// An `outgoing-body`.
pub(in crate::preview2) struct Upload {
    pub exchange: ExchangeId,
    has_stream: bool,
}

functions! { call;
    "types#[constructor]outgoing-request"(headers) => call.new_request(headers)?;
    "types#[method]outgoing-request.headers"(this) => {
        call.handles.insert(call.request(this)?.headers.clone())?
    };
    "types#[method]outgoing-request.method"(this) => {
        let method = &call.request(this)?.method;
        match METHODS.into_iter().find(|known| known.to_ascii_uppercase() == *method) {
            Some(known) => Value::case(known, ()),
            None => Value::case("other", method.clone()),
        }
    };
    "types#[method]outgoing-request.scheme"(this) => {
        call.request(this)?.secure.map(|secure| Value::case(if secure { "HTTPS" } else { "HTTP" }, ()))
    };
    "types#[method]outgoing-request.authority"(this) => call.request(this)?.authority.clone();
    "types#[method]outgoing-request.path-with-query"(this) => call.request(this)?.path.clone();
    "types#[method]outgoing-request.set-method"(this, to) => {
        call.handles.edit(this, |request: &mut Box<Request>| request.set_method(to))?
    };
    "types#[method]outgoing-request.set-scheme"(this, to) => {
        call.handles.edit(this, |request: &mut Box<Request>| request.set_scheme(to))?
    };
    "types#[method]outgoing-request.set-authority"(this, to) => {
        call.handles.edit(this, |request: &mut Box<Request>| request.set_authority(to))?
    };
    "types#[method]outgoing-request.set-path-with-query"(this, to) => {
        call.handles.edit(this, |request: &mut Box<Request>| request.set_path(to))?
    };
    "types#[method]outgoing-request.body"(this) => {
        let exchange = call.handles.edit(this, |request: &mut Box<Request>| {
            once(&mut request.has_body).map(|()| request.exchange)
        })?;
        call.handles.insert(Upload { exchange, has_stream: false })?
    };
    "types#[method]outgoing-body.write"(this) => {
        let exchange = call.handles.edit(this, |upload: &mut Upload| {
            once(&mut upload.has_stream).map(|()| upload.exchange)
        })?;
        call.handles.insert(Output::Upload(exchange))?
    };
    "types#[static]outgoing-body.finish"(this, trailers) => call.finish_upload(this, trailers)?;
    "outgoing-handler#handle"(request, options) => call.handle(request, options)?;

    // An effect outlives connections and anchors, so their timeouts would mean nothing. WASI lets a
    // host refuse them.
    "types#[constructor]request-options"() => call.handles.insert(Token)?;
    "types#[method]request-options.connect-timeout"
    | "types#[method]request-options.first-byte-timeout"
    | "types#[method]request-options.between-bytes-timeout"(_: Handle) => None::<u64>;
    "types#[method]request-options.set-connect-timeout"
    | "types#[method]request-options.set-first-byte-timeout"
    | "types#[method]request-options.set-between-bytes-timeout"(_: Handle, to: Option<u64>) => {
        require(to.is_none())?
    };
}

impl Call<'_> {
    fn request(&self, request: Handle) -> Outcome<&Request> {
        Ok(self.handles.get::<Box<Request>>(request)?)
    }

    fn new_request(&mut self, headers: Handle) -> Outcome<Handle> {
        let headers = self.handles.take::<Fields>(headers)?.frozen();
        let exchange = self.exchanges.begin(headers.content_length());
        self.handles.insert(Box::new(Request::new(exchange, headers)))
    }

    /// Trailers are dropped, as any proxy may drop them.
    fn finish_upload(&mut self, upload: Handle, trailers: Option<Handle>) -> Outcome {
        trailers.map(|trailers| self.handles.take::<Fields>(trailers)).transpose()?;
        let Upload { exchange, .. } = self.handles.take(upload)?;
        Ok(self.exchanges.finish_upload(exchange, self.host)?)
    }

    fn handle(&mut self, request: Handle, options: Option<Handle>) -> Outcome<Handle> {
        options.map(|options| self.handles.take::<Token>(options)).transpose()?;
        let request: Box<Request> = self.handles.take(request)?;
        let exchange = request.exchange;
        self.submit(&request).inspect_err(|_| self.exchanges.remove(exchange, self.host))?;
        self.handles.insert(Future::Response(exchange))
    }

    pub(super) fn submit(&mut self, request: &Request) -> Outcome {
        let authority =
            request.authority.as_deref().and_then(|text| text.parse::<Authority>().ok());
        let authority = authority.ok_or_else(|| Stop::code("HTTP-request-URI-invalid"))?;
        let port =
            authority.port_u16().unwrap_or(if request.secure == Some(false) { 80 } else { 443 });
        let rule = self.host.grants.rule_for(authority.host().trim_matches(['[', ']']), port);
        let rule = rule.filter(|rule| rule.to.scheme.carries_effects());
        let place = || format!("{}:{port}", authority.host());
        let rule = rule.ok_or_else(|| self.host.refuse(&place()))?;
        // A module of level 1 was let through, and its journal must replay.
        if request.secure == Some(true)
            && self.host.interface > FormatLevel::V1
            && !self.host.encrypts(&rule.to.authority())?
        {
            self.host.refuse(&format!("https://{}", place()));
            return Err(Error::Forbidden.into());
        }
        let socket = self.host.connect(&rule.to.authority())?;
        self.exchanges.submit(request.exchange, socket, request.head(&authority), self.host);
        Ok(())
    }
}

impl Request {
    pub(super) fn new(exchange: ExchangeId, headers: Fields) -> Self {
        let (secure, authority, path) = Default::default();
        Self { exchange, method: "GET".into(), secure, authority, path, headers, has_body: false }
    }

    /// Sets all of its first line at once.
    pub(super) fn set_target(
        &mut self,
        method: &str,
        secure: bool,
        authority: &str,
        path: &str,
    ) -> Outcome {
        self.secure = Some(secure);
        self.set_method_name(method)?;
        self.set_authority(Some(authority))?;
        self.set_path(Some(path))
    }

    /// Includes an estimate for its exchange.
    pub fn heap_bytes(&self) -> usize {
        4 * MAX_WORD_BYTES + self.path.as_ref().map_or(0, String::len) + self.headers.heap_bytes()
    }

    fn set_method(&mut self, method: Value) -> Outcome {
        match method.into_case()? {
            ("other", name) => self.set_method_name(name.decode()?),
            (known, _) => {
                require(METHODS.contains(&known))?;
                self.set_method_name(&known.to_ascii_uppercase())
            }
        }
    }

    fn set_method_name(&mut self, name: &str) -> Outcome {
        require(name.len() <= MAX_WORD_BYTES && Method::try_from(name).is_ok())?;
        name.clone_into(&mut self.method);
        Ok(())
    }

    fn set_scheme(&mut self, scheme: Option<Value>) -> Outcome {
        let name = scheme.map(Value::into_case).transpose()?.map(|(name, _)| name);
        require(name != Some("other"))?;
        self.secure = name.map(|name| name == "HTTPS");
        Ok(())
    }

    fn set_authority(&mut self, authority: Option<&str>) -> Outcome {
        let is_valid =
            |text: &str| text.len() <= MAX_WORD_BYTES && Authority::try_from(text).is_ok();
        require(authority.is_none_or(is_valid))?;
        self.authority = authority.map(str::to_owned);
        Ok(())
    }

    fn set_path(&mut self, path: Option<&str>) -> Outcome {
        // Parsing cuts off a fragment without looking at it, and the rest is what gets sent.
        let path = path.filter(|path| !path.is_empty()).map(PathAndQuery::try_from).transpose();
        self.path = path.map_err(|_| Stop::plain())?.map(|path| path.to_string());
        Ok(())
    }

    fn head(&self, authority: &Authority) -> Head {
        let (method, path) = (&self.method, self.path.as_deref().unwrap_or("/"));
        let mut lines = format!("{method} {path} HTTP/1.1\r\nhost: {authority}\r\n").into_bytes();
        for (name, value) in self.headers.iter() {
            if !RESERVED_HEADERS.iter().any(|reserved| reserved.eq_ignore_ascii_case(name)) {
                lines.extend([name.as_bytes(), b": ", value, b"\r\n"].concat());
            }
        }
        Head {
            lines,
            awaits_body: self.has_body,
            states_length: matches!(method.as_str(), "POST" | "PUT" | "PATCH"),
            bodiless_answer: method == "HEAD",
        }
    }
}

fn require(condition: bool) -> Outcome {
    if condition { Ok(()) } else { Err(Stop::plain()) }
}

/// For a child that can be had only once.
pub(super) fn once(taken: &mut bool) -> Outcome {
    require(!std::mem::replace(taken, true))
}

convert!(struct Request as stored::OutgoingRequest {
    exchange, method, secure, authority, path, headers, has_body,
});
convert!(struct Upload as stored::Upload { exchange, has_stream });
