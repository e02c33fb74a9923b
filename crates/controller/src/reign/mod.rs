//! The task of a leading controller: it carries inputs to the state machine, and outputs away.

mod jobs;
mod session;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::{Listener, Network, Socket};
use driftwood_protocol::Term;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

pub use self::session::announce;
use self::session::{Heard, Outgoing};
use crate::archive::{Archive, Deposed};
use crate::cluster::{Cluster, Input, Output, RequestId, SessionId, TICK};
use crate::handle::{Call, Calls};
use crate::view::Refusal;
use crate::{Answer, Leadership, Stores};

const INBOX_MAX: usize = 4_096;
const CALLS_MAX: usize = 256;
const BATCH_MAX: usize = 256;
const SESSIONS_MAX: usize = 8_192;

/// The time since 1970, as tokio counts it.
#[derive(Clone, Copy)]
pub struct Clock {
    pub origin: Instant,
    pub wall_at_origin: Duration,
}

impl Clock {
    pub fn now(&self) -> Duration {
        self.wall_at_origin + self.origin.elapsed()
    }
}

/// What a task leaves behind.
enum Done {
    Nothing,
    Input(Input),
    Committed(Archive),
    Deposed(Deposed),
}

pub struct Reign {
    cluster: Cluster,
    term: Term,
    /// Away while a commit is in flight.
    archive: Option<Archive>,
    stores: Stores,
    network: Arc<dyn Network>,
    clock: Clock,
    /// Seals and commits, whose results must not queue behind nodes' reports.
    urgent: JoinSet<Done>,
    background: JoinSet<Done>,
    sessions: BTreeMap<SessionId, mpsc::UnboundedSender<Outgoing>>,
    replies: BTreeMap<RequestId, oneshot::Sender<Result<Answer, Refusal>>>,
    last_id: u64,
}

impl Reign {
    pub fn new(
        cluster: Cluster,
        archive: Archive,
        stores: Stores,
        network: Arc<dyn Network>,
        clock: Clock,
    ) -> Self {
        let term = archive.term();
        Self {
            cluster,
            term,
            archive: Some(archive),
            stores,
            network,
            clock,
            urgent: JoinSet::new(),
            background: JoinSet::new(),
            sessions: BTreeMap::new(),
            replies: BTreeMap::new(),
            // An executor's late answer to an earlier leader must match no request of ours.
            last_id: term.0 << 40,
        }
    }

    /// Tells the last leader that its time is up, in case it cannot reach the metadata store to
    /// find out and is keeping the nodes from us.
    pub fn depose(&mut self, control_address: String) {
        let job = jobs::depose(self.network.clone(), control_address, self.term);
        self.background.spawn(async move {
            job.await;
            Done::Nothing
        });
    }

    /// Leads for as long as it can.
    pub async fn run(
        mut self,
        listener: &mut dyn Listener,
        leadership: &watch::Sender<Leadership>,
    ) -> Result<Infallible, Deposed> {
        let (inbox_sender, mut inbox) = mpsc::channel(INBOX_MAX);
        let (call_sender, mut calls) = mpsc::channel(CALLS_MAX);
        let mut unpublished = Some(Calls(call_sender));
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut heard, mut may_accept) = (Vec::new(), true);
        loop {
            while let Some(output) = self.cluster.poll_output() {
                self.perform(output)?;
            }
            if let Some(calls) = unpublished.take_if(|_| self.cluster.is_acquainted()) {
                leadership.send_replace(Leadership::Leading(calls));
            }
            // A tick comes after everything that has been heard, or a backlog would look like silence.
            let done = tokio::select! {
                biased;
                Some(done) = self.urgent.join_next() => done,
                _ = inbox.recv_many(&mut heard, BATCH_MAX) => Ok(Done::Nothing),
                Some(done) = self.background.join_next() => done,
                _ = ticks.tick() => {
                    may_accept = true;
                    Ok(Done::Input(Input::Tick))
                }
                socket = listener.accept(), if may_accept => {
                    may_accept = socket.map(|socket| self.serve(socket, inbox_sender.clone())).is_ok();
                    continue;
                }
                Some(call) = calls.recv() => Ok(self.answer(call)),
            };
            self.hear(&mut heard)?;
            self.finish(done.expect("a task of the controller panicked"))?;
        }
    }

    fn hear(&mut self, heard: &mut Vec<Heard>) -> Result<(), Deposed> {
        for heard in heard.drain(..) {
            match heard {
                Heard::Input(input) => self.cluster.handle(self.clock.now(), input),
                Heard::End(session, parting) => {
                    self.sessions.remove(&session);
                    self.cluster.handle(self.clock.now(), Input::Disconnected(session, parting));
                }
                Heard::Successor(term) if term > self.term => return Err(Deposed::Replaced),
                Heard::Successor(_) => {}
            }
        }
        Ok(())
    }

    fn finish(&mut self, done: Done) -> Result<(), Deposed> {
        let input = match done {
            Done::Nothing => return Ok(()),
            Done::Deposed(deposed) => return Err(deposed),
            Done::Input(input) => input,
            Done::Committed(archive) => {
                self.stores.journal.set_format_level(archive.format());
                self.archive = Some(archive);
                Input::Committed
            }
        };
        self.cluster.handle(self.clock.now(), input);
        Ok(())
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn serve(&mut self, socket: Socket, inbox: mpsc::Sender<Heard>) {
        if self.sessions.len() >= SESSIONS_MAX {
            return;
        }
        let (id, term) = (SessionId(self.next_id()), self.term);
        let format = self.cluster.format_level();
        let (sender, outgoing) = mpsc::unbounded_channel();
        self.sessions.insert(id, sender);
        self.background.spawn(async move {
            let parting = session::run(id, term, format, socket, outgoing, &inbox).await;
            _ = inbox.send(Heard::End(id, parting)).await;
            Done::Nothing
        });
    }

    fn answer(&mut self, call: Call) -> Done {
        match call {
            Call::Read(read) => {
                read(&self.cluster);
                Done::Nothing
            }
            Call::Command(command, reply) => {
                let request = RequestId(self.next_id());
                self.replies.insert(request, reply);
                Done::Input(Input::Command(request, *command))
            }
        }
    }

    fn perform(&mut self, output: Output) -> Result<(), Deposed> {
        match output {
            Output::Order(session, order) => self.send(session, Outgoing::Order(order)),
            Output::AnchorOrder(session, order) => self.send(session, Outgoing::AnchorOrder(order)),
            Output::HangUp(session) => _ = self.sessions.remove(&session),
            Output::Reply(request, reply) => {
                _ = self.replies.remove(&request).map(|to| to.send(reply))
            }
            Output::Commit(format, writes) => {
                let mut archive = self.archive.take().expect("one commit at a time");
                self.urgent.spawn(async move {
                    archive
                        .commit(format, writes)
                        .await
                        .map_or_else(Done::Deposed, |()| Done::Committed(archive))
                });
            }
            Output::Seal(log) => {
                let job = jobs::seal(self.stores.journal.clone(), log);
                self.urgent.spawn(async move { Done::Input(Input::Sealed(log, job.await)) });
            }
            Output::Probe(anchor, address) => {
                let job = jobs::is_refused(self.network.clone(), address);
                self.background.spawn(async move {
                    if job.await { Done::Input(Input::Refused(anchor)) } else { Done::Nothing }
                });
            }
            Output::Chore(chore) => {
                let stores = self.stores.clone();
                self.background.spawn(async move {
                    let finding = jobs::attempt(&stores, &chore).await;
                    Done::Input(Input::ChoreDone(chore, finding))
                });
            }
            Output::FindMissing(objects) => {
                let job = jobs::find_missing(self.stores.store.clone(), objects);
                self.background.spawn(async move { Done::Input(Input::Missing(job.await)) });
            }
            Output::Resign => return Err(Deposed::Resigned),
        }
        Ok(())
    }

    fn send(&self, session: SessionId, message: Outgoing) {
        if let Some(sender) = self.sessions.get(&session) {
            _ = sender.send(message);
        }
    }
}
