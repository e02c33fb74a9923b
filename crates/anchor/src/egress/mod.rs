//! Makes outbound connections for programs, to the targets that their rules name and nowhere else.

mod answer;
mod effect;
mod pool;
mod request;
mod secrets;
mod smuggling;
mod upstreams;

use driftwood_protocol::Target;
use driftwood_protocol::stream::{Failure, Opening};
pub use upstreams::Upstreams;

use crate::hub::Port;
use crate::relay;
use crate::session::Session;

/// Finds a socket for a stream that a program has opened.
pub fn open(port: Port, opening: Opening) {
    let hub = port.hub.clone();
    match opening {
        Opening::Raw(rule) if !rule.to.scheme.carries_effects() => {
            hub.scheduler.spawn(raw(port, rule.to))
        }
        Opening::Effect { rule, key, attempt } if rule.to.scheme.carries_effects() => {
            hub.scheduler.spawn(effect::perform(port, rule, key, attempt));
        }
        _ => port.with(|stream| stream.cut(Failure::Unreachable)),
    }
}

async fn raw(port: Port, to: Target) {
    let dialled = tokio::select! {
        biased;
        () = port.until(|stream| stream.is_cut().then_some(())) => return,
        dialled = port.hub.upstreams.dial(&to) => dialled,
    };
    match dialled {
        Ok(socket) => relay::run(port, socket, Session::raw()).await,
        Err(error) => {
            tracing::debug!(%to, %error, "cannot connect");
            port.with(|stream| stream.cut(Failure::Unreachable));
        }
    }
}

#[cfg(test)]
mod tests;
