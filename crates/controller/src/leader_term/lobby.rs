//! Where nodes wait for a controller that does not lead yet.
//!
//! Every node keeps a connection to each follower, and executors send it their heartbeats too. So a new leader
//! knows at once which executors fell silent with the last, and reaches all other nodes with one message each.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use driftwood_net::Listener;
use driftwood_protocol::control::{Greeting, Role, Secret};
use driftwood_protocol::heartbeat::HeartbeatVerifier;
use driftwood_protocol::timeouts::{FOLLOWING_EVERY, SESSION_SILENCE_MAX, TICK};
use driftwood_protocol::{Boot, ClusterId};
use rand::Rng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use super::quota::Quotas;
use super::session::{self, Greeted, Outgoing};
use super::{HeartbeatPort, SESSIONS_MAX};
use crate::cluster::Heard;

pub struct Lobby {
    cluster: ClusterId,
    rng: StdRng,
    greeting: JoinSet<Option<Greeted>>,
    callers: Callers,
    executors: BTreeMap<Boot, Pulse>,
    opened: CancellationToken,
}

/// The nodes that have waited, for the leader to take over.
#[derive(Default)]
pub struct Callers {
    pub(super) quotas: Quotas,
    /// Each ends with its boot, and with its connection unless that has closed.
    pub(super) waiting: JoinSet<(Boot, Option<Greeted>)>,
}

/// One executor's heartbeats.
struct Pulse {
    verifier: HeartbeatVerifier,
    connections: usize,
    has_been_heard: bool,
    /// A sum of ticks, so a pause of this controller adds nothing.
    silence: Duration,
}

impl Lobby {
    pub fn new(cluster: ClusterId, rng: StdRng) -> Self {
        let (greeting, callers, executors, opened) = Default::default();
        Self { cluster, rng, greeting, callers, executors, opened }
    }

    pub async fn run(
        &mut self,
        listener: &mut dyn Listener,
        heartbeats: &mut HeartbeatPort,
    ) -> Infallible {
        let (mut ticks, mut may_accept) = (interval(TICK), true);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    may_accept = true;
                    self.executors.values_mut().for_each(|it| it.silence += TICK);
                    self.executors.retain(|_, it| it.connections > 0 || it.silence < SESSION_SILENCE_MAX);
                    self.hear(heartbeats);
                }
                Some(greeted) = self.greeting.join_next() => {
                    greeted.expect("a greeting panicked").into_iter().for_each(|it| self.seat(it));
                }
                Some(left) = self.callers.waiting.join_next() => {
                    let (boot, _) = left.expect("a waiting connection panicked");
                    self.executors.entry(boot).and_modify(|it| it.connections = it.connections.saturating_sub(1));
                }
                socket = listener.accept(), if may_accept => {
                    may_accept = socket.is_ok();
                    let has_room = self.greeting.len() + self.callers.waiting.len() < SESSIONS_MAX;
                    if let (Ok(socket), true) = (socket, has_room)
                        && let Some(caller) = self.callers.quotas.admit_caller(socket)
                    {
                        self.greeting.spawn(session::greet(self.cluster, caller));
                    }
                }
            }
        }
    }

    /// This controller leads from now on.
    pub fn open(mut self, heartbeats: &mut HeartbeatPort) -> (Vec<Heard>, Callers) {
        self.hear(heartbeats);
        self.opened.cancel();
        let heard = self.executors.into_iter().filter(|(_, it)| it.has_been_heard);
        let heard =
            heard.map(|(boot, Pulse { verifier, silence, .. })| Heard { boot, verifier, silence });
        (heard.collect(), self.callers)
    }

    fn hear(&mut self, heartbeats: &mut HeartbeatPort) {
        for (heartbeat, _) in heartbeats.waiting() {
            if let Some(pulse) = self.executors.get_mut(&heartbeat.boot())
                && pulse.verifier.verify(&heartbeat).is_some()
            {
                (pulse.has_been_heard, pulse.silence) = (true, Duration::ZERO);
            }
        }
    }

    /// Any caller but a node wants the leader, and learns from the hang-up that this is not it.
    fn seat(&mut self, greeted: Greeted) {
        let Greeting::Node(hello) = &greeted.greeting else { return };
        let (boot, opened) = (hello.boot, self.opened.clone());
        let key = (hello.role == Role::Executor).then(|| {
            let pulse = self.executors.entry(boot).or_insert_with(|| Pulse {
                verifier: HeartbeatVerifier::new(Secret(hex::encode(
                    self.rng.random::<[u8; 32]>(),
                ))),
                connections: 0,
                has_been_heard: false,
                silence: Duration::ZERO,
            });
            pulse.connections += 1;
            pulse.verifier.key().clone()
        });
        self.callers.waiting.spawn(async move { (boot, wait(greeted, key, opened).await) });
    }
}

async fn wait(
    mut node: Greeted,
    key: Option<Secret>,
    opened: CancellationToken,
) -> Option<Greeted> {
    let mut reminders = interval(FOLLOWING_EVERY);
    reminders.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !node.outbound.is_full() {
        tokio::select! {
            biased;
            // A node says nothing to a follower.
            _ = node.inbound.recv::<()>() => break,
            () = opened.cancelled() => return Some(node),
            _ = reminders.tick() => node.outbound.push(&Outgoing::Following(key.clone())),
            flushed = node.outbound.flush(), if node.outbound.queued_bytes() > 0 => flushed.ok()?,
        }
    }
    None
}
