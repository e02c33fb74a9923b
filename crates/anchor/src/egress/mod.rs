//! Makes outbound connections for programs, to the targets that their rules name and nowhere else.

mod alpn;
mod answer;
mod children;
mod effect;
mod local_ports;
mod offers;
mod own_ticket;
mod pool;
mod public;
mod reply;
mod request;
mod resuming;
mod secrets;
mod smuggling;
mod upload;
mod upstreams;
mod watching;

use std::fmt::Display;
use std::io;
use std::pin::pin;

pub use children::Children;
use driftwood_protocol::answer_pieces::FollowUp;
use driftwood_protocol::stream::{Failure, Opening};
use driftwood_protocol::{EgressRule, Retry};
pub use effect::{Effect, resume};
pub use local_ports::{LOCAL_PORTS_DEFAULT, Lease};
pub use smuggling::has_override;
pub use upstreams::Upstreams;

use crate::handover::Task;
use crate::hub::Port;
use crate::relay;
use crate::resolver::Asker;
use crate::session::Session;
use crate::wire::Wire;

/// After so many of one program's, ever fewer are logged, so that it cannot fill the disk.
const REFUSALS_LOGGED: u64 = 100;

/// Finds a socket for a stream that a program has opened.
pub fn open(port: Port, opening: Opening) {
    match opening {
        Opening::Raw(rule) if !rule.to.scheme.carries_effects() => dial(port, rule),
        Opening::Effect { mut rule, key, attempt, is_only_attempt, interface, follow_up }
            if rule.to.scheme.carries_effects() =>
        {
            rule.retry = match follow_up {
                Some(FollowUp::Resume { .. }) => Retry::Idempotent,
                // A child's host takes each call once, however often it is sent.
                None if rule.to.app().is_some() => Retry::Default,
                None if !is_only_attempt => rule.retry,
                Some(FollowUp::Cancel { .. }) | None => Retry::Never,
            };
            resume(port, None, Effect::new(rule, key, attempt, interface, follow_up));
        }
        _ => port.with(|stream| stream.cut(Failure::Unreachable)),
    }
}

/// Connects a raw stream.
pub fn dial(port: Port, rule: EgressRule) {
    port.hub.clone().scheduler.spawn(async move {
        let dialled = port.hub.gate.unless_frozen(pin!(connect(&port, &rule))).await;
        match dialled {
            None => port.park(None, Task::Dial(Box::new(rule))),
            Some(Some((wire, received))) => {
                let mut session = Session::raw();
                if !received.is_empty() {
                    port.with(|stream| session.handle_input(&received, stream));
                }
                relay::start(port, wire, session);
            }
            Some(None) => port.with(|stream| stream.cut(Failure::Unreachable)),
        }
    });
}

/// The connection, and what the server has sent on it so far.
async fn connect(port: &Port, rule: &EgressRule) -> Option<(Wire, Vec<u8>)> {
    let dialling = async {
        if !rule.to.scheme.is_encrypted() {
            return Ok((dial_once(port, rule).await?, Vec::new()));
        }
        let (program, app) = (port.with(|stream| stream.program()), port.app());
        let dialled = Box::pin(alpn::dial(port, rule, Asker { program, app: &app })).await;
        dialled.inspect_err(|error| log_failed_dial(port, rule, error))
    };
    tokio::select! {
        biased;
        () = port.until(|stream| stream.is_cut().then_some(())) => None,
        dialled = dialling => dialled.ok(),
    }
}

async fn dial_once(port: &Port, rule: &EgressRule) -> io::Result<Wire> {
    let (program, app) = (port.with(|stream| stream.program()), port.app());
    let dialled = port.hub.upstreams.dial(rule, Asker { program, app: &app }).await;
    dialled.inspect_err(|error| log_failed_dial(port, rule, error))
}

fn log_failed_dial(port: &Port, rule: &EgressRule, error: &io::Error) {
    if error.kind() == io::ErrorKind::PermissionDenied {
        log_refusal(port, rule, error);
    } else {
        tracing::debug!(to = %rule.to, %error, "cannot connect");
    }
}

/// The program is told too, but may not pass it on.
fn log_refusal(port: &Port, rule: &EgressRule, why: &dyn Display) {
    let (program, app) = (port.with(|stream| stream.program()), port.app());
    let count = port.count_refusal();
    if count <= REFUSALS_LOGGED || count.is_power_of_two() {
        tracing::warn!(%program, app, to = %rule.to, count, "refused: {why}");
    }
}

#[cfg(test)]
mod tests;
