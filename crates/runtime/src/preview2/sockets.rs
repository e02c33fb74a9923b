//! `wasi:sockets`: TCP only.
//!
//! No network is behind it. Binding always succeeds, whichever socket listens gets the program's
//! users, and connecting finishes at once, with any failure left for the first read or write.
//! From level 3 on a guest can ask to wait for the outcome.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use driftwood_component::Value;

use super::handles::{Handle, Token};
use super::streams::{Input, Output};
use super::{Call, Outcome, Stop, functions, names};
use crate::format::{convert, stored};
use crate::host::{Error, SocketId};

/// Requests for `/.driftwood/state` come from here, so that an SDK can answer them in front of a server
/// without reading anything from its users.
const STATE_CALL_PORT: u16 = 1;
/// A socket with this number of keep-alive probes, which Linux would refuse, waits to be connected. Older modules
/// are not ready for that, and a new import would keep a module from running at level 2.
const AWAITS_DIAL: u64 = 0x7fff_ffff;
/// This number of probes gives a user's socket the address that the anchor vouches for, in place of loopback.
/// Older modules do not ask, since their servers believe `X-Forwarded-Proto` only from loopback.
const ASKS_FOR_USER: u64 = 0x7fff_fffe;
/// Stands in for whichever port a kernel would have chosen.
const EPHEMERAL_PORT: u16 = 49152;

#[derive(Clone)]
pub(super) struct Tcp {
    stage: Stage,
    local: SocketAddr,
    remote: SocketAddr,
    /// By [`Setting`]. They are remembered, and change nothing.
    settings: [u64; 7],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Fresh,
    Binding,
    Bound,
    StartingToListen,
    Listening,
    Connecting(SocketId),
    Connected(SocketId),
}

enum Setting {
    KeepAlive,
    IdleTime,
    Interval,
    Count,
    HopLimit,
    ReceiveBuffer,
    SendBuffer,
}

const DEFAULT_SETTINGS: [u64; 7] = [0, 7_200_000_000_000, 75_000_000_000, 9, 64, 1 << 20, 1 << 20];

functions! { call;
    "udp-create-socket#create-udp-socket"(_: Value) => Err::<(), _>(Stop::code("not-supported"))?;
    "tcp-create-socket#create-tcp-socket"(family: Value) => {
        call.handles.insert(Tcp::new(family.into_case()?.0 == "ipv6"))?
    };
    "tcp#[method]tcp-socket.start-bind"(this, network, to) => call.bind(this, network, address(to)?)?;
    "tcp#[method]tcp-socket.finish-bind"(this) => {
        call.step(this, Stage::Binding, Stage::Bound, "not-in-progress")?
    };
    "tcp#[method]tcp-socket.start-listen"(this) => {
        call.step(this, Stage::Bound, Stage::StartingToListen, "invalid-state")?
    };
    "tcp#[method]tcp-socket.finish-listen"(this) => {
        call.step(this, Stage::StartingToListen, Stage::Listening, "not-in-progress")?
    };
    "tcp#[method]tcp-socket.start-connect"(this, network, to) => {
        call.start_connect(this, network, address(to)?)?
    };
    "tcp#[method]tcp-socket.finish-connect"(this) => call.finish_connect(this)?;
    "tcp#[method]tcp-socket.accept"(this) => call.accept(this)?;
    "tcp#[method]tcp-socket.shutdown"(this, how: Value) => call.shutdown(this, how.into_case()?.0)?;
    "tcp#[method]tcp-socket.subscribe"(this) => call.subscribe::<Box<Tcp>>(this)?;
    "tcp#[method]tcp-socket.is-listening"(this) => call.tcp(this)?.is_listening();
    "tcp#[method]tcp-socket.address-family"(this) => {
        Value::case(if call.tcp(this)?.local.is_ipv6() { "ipv6" } else { "ipv4" }, ())
    };
    "tcp#[method]tcp-socket.local-address"(this) => match call.tcp(this)? {
        Tcp { stage: Stage::Fresh | Stage::Binding, .. } => Err(Stop::code("invalid-state"))?,
        tcp => address_value(tcp.local),
    };
    "tcp#[method]tcp-socket.remote-address"(this) => match call.tcp(this)? {
        Tcp { stage: Stage::Connected(_), remote, .. } => address_value(*remote),
        _ => Err(Stop::code("invalid-state"))?,
    };
    "tcp#[method]tcp-socket.set-listen-backlog-size"(this, _: u64) => call.tcp(this).map(drop)?;
    "tcp#[method]tcp-socket.keep-alive-enabled"(this) => call.get(this, Setting::KeepAlive)?;
    "tcp#[method]tcp-socket.keep-alive-idle-time"(this) => call.get(this, Setting::IdleTime)?;
    "tcp#[method]tcp-socket.keep-alive-interval"(this) => call.get(this, Setting::Interval)?;
    "tcp#[method]tcp-socket.keep-alive-count"(this) => call.get(this, Setting::Count)?;
    "tcp#[method]tcp-socket.hop-limit"(this) => call.get(this, Setting::HopLimit)?;
    "tcp#[method]tcp-socket.receive-buffer-size"(this) => call.get(this, Setting::ReceiveBuffer)?;
    "tcp#[method]tcp-socket.send-buffer-size"(this) => call.get(this, Setting::SendBuffer)?;
    "tcp#[method]tcp-socket.set-keep-alive-enabled"(this, to) => call.set(this, Setting::KeepAlive, to)?;
    "tcp#[method]tcp-socket.set-keep-alive-idle-time"(this, to) => call.set(this, Setting::IdleTime, to)?;
    "tcp#[method]tcp-socket.set-keep-alive-interval"(this, to) => call.set(this, Setting::Interval, to)?;
    "tcp#[method]tcp-socket.set-keep-alive-count"(this, to) => call.set_count(this, to)?;
    "tcp#[method]tcp-socket.set-hop-limit"(this, to) => call.set(this, Setting::HopLimit, to)?;
    "tcp#[method]tcp-socket.set-receive-buffer-size"(this, to) => {
        call.set(this, Setting::ReceiveBuffer, to)?
    };
    "tcp#[method]tcp-socket.set-send-buffer-size"(this, to) => call.set(this, Setting::SendBuffer, to)?;
}

impl Tcp {
    fn new(ipv6: bool) -> Box<Self> {
        let ip: IpAddr = if ipv6 { Ipv6Addr::LOCALHOST.into() } else { Ipv4Addr::LOCALHOST.into() };
        let local = SocketAddr::new(ip, EPHEMERAL_PORT);
        Box::new(Self { stage: Stage::Fresh, local, remote: local, settings: DEFAULT_SETTINGS })
    }

    pub fn is_listening(&self) -> bool {
        self.stage == Stage::Listening
    }

    pub fn socket(&self) -> Option<SocketId> {
        match self.stage {
            Stage::Connecting(socket) | Stage::Connected(socket) => Some(socket),
            _ => None,
        }
    }

    /// Checks that it may bind or connect to `address` from where it is.
    fn check(&self, stages: &[Stage], address: SocketAddr) -> Outcome {
        if !stages.contains(&self.stage) {
            return Err(Stop::code("invalid-state"));
        }
        if address.is_ipv6() == self.local.is_ipv6() { Ok(()) } else { Err(Error::Invalid.into()) }
    }
}

impl Call<'_> {
    fn tcp(&self, socket: Handle) -> Outcome<&Tcp> {
        Ok(self.handles.get::<Box<Tcp>>(socket)?)
    }

    fn step(&mut self, socket: Handle, from: Stage, to: Stage, otherwise: &'static str) -> Outcome {
        self.handles.edit(socket, |tcp: &mut Box<Tcp>| {
            if tcp.stage != from {
                return Err(Stop::code(otherwise));
            }
            tcp.stage = to;
            Ok(())
        })
    }

    fn bind(&mut self, socket: Handle, network: Handle, mut address: SocketAddr) -> Outcome {
        self.handles.get::<Token>(network)?;
        if address.port() == 0 {
            address.set_port(EPHEMERAL_PORT);
        }
        self.handles.edit(socket, |tcp: &mut Box<Tcp>| {
            tcp.check(&[Stage::Fresh], address)?;
            (tcp.stage, tcp.local) = (Stage::Binding, address);
            Ok(())
        })
    }

    fn start_connect(&mut self, socket: Handle, network: Handle, address: SocketAddr) -> Outcome {
        self.handles.get::<Token>(network)?;
        self.handles.edit(socket, |tcp: &mut Box<Tcp>| {
            tcp.check(&[Stage::Fresh, Stage::Bound], address)?;
            let authority = names::authority_of(&self.host.grants, address);
            let socket = self.host.connect(&authority)?;
            // The journal shows level 3 by the files' details.
            if tcp.settings[Setting::Count as usize] == AWAITS_DIAL && self.host.fs.keeps_details()
            {
                self.host.net.await_dial(socket);
            }
            (tcp.stage, tcp.remote) = (Stage::Connecting(socket), address);
            Ok(())
        })
    }

    fn finish_connect(&mut self, handle: Handle) -> Outcome<(Handle, Handle)> {
        let socket = self.tcp(handle)?.socket().ok_or_else(|| Stop::code("not-in-progress"))?;
        self.host.net.dial_outcome(socket).map_err(|error| Stop::code(error_code(error)))?;
        self.step(handle, Stage::Connecting(socket), Stage::Connected(socket), "not-in-progress")?;
        self.streams(socket)
    }

    fn accept(&mut self, listener: Handle) -> Outcome<(Handle, Handle, Handle)> {
        let listener = self.tcp(listener)?.clone();
        if !listener.is_listening() {
            return Err(Stop::code("invalid-state"));
        }
        let socket = self.host.accept()?;
        let mut tcp = Box::new(Tcp { stage: Stage::Connected(socket), ..listener });
        if self.host.net.is_state_call(socket) {
            tcp.remote.set_port(STATE_CALL_PORT);
        }
        let (tcp, (input, output)) = (self.handles.insert(tcp)?, self.streams(socket)?);
        Ok((tcp, input, output))
    }

    fn streams(&mut self, socket: SocketId) -> Outcome<(Handle, Handle)> {
        let input = self.handles.insert(Input::Socket(socket))?;
        Ok((input, self.handles.insert(Output::Socket(socket))?))
    }

    fn shutdown(&mut self, socket: Handle, how: &str) -> Outcome {
        let Stage::Connected(socket) = self.tcp(socket)?.stage else {
            return Err(Stop::code("invalid-state"));
        };
        if how != "send" {
            self.host.net.shut_read(socket);
        }
        if how != "receive" {
            self.host.net.shut_write(socket);
        }
        Ok(())
    }

    fn set_count(&mut self, handle: Handle, count: u64) -> Outcome {
        // The journal shows level 5 by that record.
        let is_asked = count == ASKS_FOR_USER && self.host.net.streams.accounts_for_requests();
        let Some(socket) = self.tcp(handle)?.socket().filter(|_| is_asked) else {
            return self.set(handle, Setting::Count, count);
        };
        let user = vouched_address(self.host.net.readable(socket).unwrap_or_default());
        self.handles.edit(handle, |tcp: &mut Box<Tcp>| {
            tcp.remote.set_ip(match (user, tcp.local.is_ipv6()) {
                (Some(IpAddr::V4(ip)), true) => ip.to_ipv6_mapped().into(),
                (Some(ip @ IpAddr::V4(_)), false) | (Some(ip @ IpAddr::V6(_)), true) => ip,
                (None, true) => Ipv6Addr::UNSPECIFIED.into(),
                (_, false) => Ipv4Addr::UNSPECIFIED.into(),
            });
            Ok(())
        })
    }

    fn get(&self, socket: Handle, setting: Setting) -> Outcome<u64> {
        Ok(self.tcp(socket)?.settings[setting as usize])
    }

    fn set(&mut self, socket: Handle, setting: Setting, value: u64) -> Outcome {
        self.handles.edit(socket, |tcp: &mut Box<Tcp>| {
            tcp.settings[setting as usize] = value;
            Ok(())
        })
    }
}

/// A parent's call and an alarm have none.
fn vouched_address(request: &[u8]) -> Option<IpAddr> {
    let mut head = request.split_inclusive(|it| *it == b'\n').take_while(|line| *line != b"\r\n");
    let value = head.find_map(|line| line.strip_prefix(b"X-Forwarded-For: "))?;
    str::from_utf8(value.strip_suffix(b"\r\n")?).ok()?.parse().ok()
}

fn address(value: Value) -> Outcome<SocketAddr> {
    Ok(match value.into_case()? {
        ("ipv4", fields) => {
            let (port, ip): (u16, [u8; 4]) = fields.decode()?;
            (ip, port).into()
        }
        (_, fields) => {
            let (port, _flow, ip, _scope): (u16, u32, [u16; 8], u32) = fields.decode()?;
            (ip, port).into()
        }
    })
}

fn address_value(address: SocketAddr) -> Value<'static> {
    match address.ip() {
        IpAddr::V4(ip) => Value::case("ipv4", (address.port(), Value::list(ip.octets()))),
        IpAddr::V6(ip) => {
            Value::case("ipv6", (address.port(), 0u32, Value::list(ip.segments()), 0u32))
        }
    }
}

pub(super) fn error_code(error: Error) -> &'static str {
    match error {
        Error::WouldBlock => "would-block",
        Error::Invalid => "invalid-argument",
        Error::TooManyOpen => "new-socket-limit",
        Error::NotGranted => "access-denied",
        Error::Refused => "connection-refused",
        Error::Reset | Error::BrokenPipe => "connection-reset",
        _ => "unknown",
    }
}

convert!(struct Tcp as stored::Tcp { stage, local, remote, settings });
convert!(enum Stage as stored::TcpStage {
    Fresh, Binding, Bound, StartingToListen, Listening, Connecting(socket), Connected(socket),
});
