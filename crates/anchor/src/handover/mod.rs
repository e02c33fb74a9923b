//! Hands all of an anchor's connections to another process, which goes on as the same boot.
//!
//! ```text
//!   old   serving ── freeze ──▶ Frozen ──┬── thaw ────▶ serving, as if nothing had happened
//!                                 │      └── commit ──▶ Departures, until no handshake is left
//!                               state, sockets                │
//!                                 ▼                           ▼
//!   new   Anchor::succeed ───▶ load ───▶ Frozen ── thaw ──▶ serving, with Arrivals
//! ```
//!
//! A frozen anchor reads and writes no peer's socket, so either of the two may thaw, but never both.
//! Deciding which, and carrying the bytes and the sockets over, is for the caller.
//!
//! Links are not handed over. They are closed at the freeze, and executors dial again and attach, as
//! after any broken link. Nor are dials, which have sent nothing and are simply made again. A user's
//! TLS handshake cannot be copied, so the old process finishes it, and then sends the user on.

mod format;
mod gate;

use std::io;
use std::sync::Arc;

use driftwood_net::{Listener, Socket};
pub use format::Task;
use format::{Connection, State};
pub use gate::{Exit, Gate, Stage};
use tokio::sync::mpsc;

use crate::hub::{Hub, Port};
use crate::ingress::{self, Visitor};
use crate::wire::Wire;
use crate::{egress, relay};

/// A task that has stopped where it was.
pub struct Parked {
    pub port: Port,
    pub wire: Option<Wire>,
    pub task: Task,
}

impl Parked {
    fn resume(self) {
        match (self.task, self.wire) {
            (Task::Relay(state), Some(wire)) => relay::resume(self.port, wire, *state),
            (Task::Relay(_), None) => unreachable!("a relay is parked and loaded with its socket"),
            (Task::Dial(rule), _) => egress::dial(self.port, *rule),
            (Task::Effect(effect), wire) => egress::resume(self.port, wire, *effect),
        }
    }
}

/// The means to hand one anchor over, or to have it take over.
#[derive(Clone)]
pub struct Handover(pub(crate) Arc<Hub>);

impl Handover {
    /// Stops all its connections. One caller at a time, who must not give up waiting.
    pub async fn freeze(&self) -> Frozen {
        let Hub { gate, .. } = &*self.0;
        gate.set(Stage::Frozen);
        self.0.switchboard().interrupt();
        let parked = gate.until_parked(|| self.0.switchboard().sockets()).await;
        Frozen { hub: self.0.clone(), parked }
    }

    /// Gives an anchor from [`Anchor::succeed`](crate::Anchor::succeed) its predecessor's
    /// [`state`](Frozen::state) and [`sockets`](Frozen::sockets). It does not touch them yet.
    pub fn load(&self, state: &[u8], sockets: Vec<Socket>) -> io::Result<Frozen> {
        let State { settings, key_sets, switchboard, connections } = format::decode(state)?;
        let needed = connections.iter().filter(|it| it.has_socket).count();
        let slots = connections.iter().map(|it| it.slot);
        if needed != sockets.len()
            || !connections.iter().all(|it| it.has_socket || !it.task.needs_socket())
            || !self.0.switchboard().load(switchboard, slots.collect())
        {
            return Err(io::Error::other("the old anchor's state does not fit its sockets"));
        }
        self.0.key_sets.load(key_sets);
        settings.into_iter().for_each(|settings| self.0.adopt(settings));
        let mut sockets = sockets.into_iter();
        let park = |Connection { slot, has_socket, tls, mut task }| {
            if let Task::Effect(effect) = &mut task
                && let Some(offer) = &mut effect.offer
            {
                offer.at_child.watch_again(&self.0);
            }
            let socket = if has_socket { sockets.next() } else { None };
            let wire = socket.map(|socket| Wire::new(socket, tls));
            Parked { port: Port::new(self.0.clone(), slot), wire, task }
        };
        Ok(Frozen { hub: self.0.clone(), parked: connections.into_iter().map(park).collect() })
    }

    /// Takes the predecessor's [`Departures`]. While this is held, its own are not over.
    pub fn arrivals(&self) -> Arrivals {
        Arrivals { hub: self.0.clone(), exit: self.0.gate.exit() }
    }

    /// Makes a listener accept only while this anchor is the one that serves.
    pub fn gate(&self, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        gate::guard(self.0.clone(), listener)
    }

    /// How many sockets there would be to hand over now, at most.
    pub fn sockets(&self) -> usize {
        self.0.switchboard().sockets()
    }
}

/// An anchor whose connections stand still. Dropping this drops them.
pub struct Frozen {
    hub: Arc<Hub>,
    parked: Vec<Parked>,
}

impl Frozen {
    /// All that a successor must know. It holds keys, secrets and conversations.
    pub fn state(&self) -> Vec<u8> {
        let describe = |Parked { port, wire, task }: &Parked| Connection {
            slot: port.slot(),
            has_socket: wire.is_some(),
            tls: wire.as_ref().and_then(|wire| wire.tls.clone()),
            task: task.clone(),
        };
        let settings = self.hub.current_settings().map(|settings| (*settings).clone());
        let switchboard = self.hub.switchboard().save();
        let connections = self.parked.iter().map(describe).collect();
        let key_sets = self.hub.key_sets.save();
        format::encode(&State { settings, key_sets, switchboard, connections })
    }

    /// The sockets that the state speaks of, in its order.
    pub fn sockets(&self) -> impl Iterator<Item = &Socket> {
        self.parked.iter().filter_map(|parked| Some(&parked.wire.as_ref()?.socket))
    }

    /// Serves. Nobody else may have used the state, or ever use it.
    pub fn thaw(self) {
        self.hub.gate.set(Stage::Open);
        self.parked.into_iter().for_each(Parked::resume);
    }

    /// Leaves the connections to the successor for good, and gives up their sockets.
    pub fn commit(self) -> (Vec<Socket>, Departures) {
        let departures = Departures(self.hub.gate.leave());
        self.hub.upstreams.close_all_idle();
        let sockets = self.parked.into_iter().filter_map(|parked| Some(parked.wire?.socket));
        (sockets.collect(), departures)
    }
}

/// The users who had not yet made a request when the anchor was handed over.
pub struct Departures(mpsc::UnboundedReceiver<Visitor>);

impl Departures {
    /// The state and the socket of the next. Once there is none, the process has nothing left to do.
    pub async fn next(&mut self) -> Option<(Vec<u8>, Socket)> {
        let Visitor { wire: Wire { socket, tls, .. }, received } = self.0.recv().await?;
        Some((format::encode(&format::Visitor { tls, received }), socket))
    }
}

/// The other end of [`Departures`].
pub struct Arrivals {
    hub: Arc<Hub>,
    exit: Option<Exit>,
}

impl Arrivals {
    /// Serves one.
    pub fn welcome(&self, state: &[u8], socket: Socket) -> io::Result<()> {
        let format::Visitor { tls, received } = format::decode(state)?;
        let visitor = Visitor { wire: Wire::new(socket, tls), received };
        ingress::await_request(self.hub.clone(), visitor, self.exit.clone());
        Ok(())
    }
}
