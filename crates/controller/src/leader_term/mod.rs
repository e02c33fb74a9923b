//! The task of a leading controller: it carries inputs to the state machine, and outputs away.

mod census;
mod heartbeat_port;
mod inbox;
mod lists;
mod lobby;
mod quota;
mod session;
mod tasks;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use driftwood_checkpoint::Loss;
use driftwood_net::{Listener, Network};
use driftwood_protocol::control::Down;
use driftwood_protocol::{Boot, ClusterId, Term};
use futures::future::OptionFuture;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

pub use self::heartbeat_port::HeartbeatPort;
use self::inbox::Inbox;
use self::lists::Lists;
pub use self::lobby::{Callers, Lobby};
pub use self::session::announce;
use self::session::{AnyOrder, Caller, Greeted, Incoming, Outgoing};
pub use self::tasks::Failure;
use crate::cluster::{Cluster, DisconnectReason, Input, Output, RequestId, SessionId, TICK};
use crate::election::ToFollower;
use crate::handle::{Call, Calls, Respond};
use crate::metadata_writer::{Deposed, MetadataWriter};
use crate::{Answer, Leadership, Stores, metrics};

const CALLS_MAX: usize = 256;
const BATCH_MAX: usize = 256;
/// For how long lists are read before the leader looks for more urgent work.
const LISTS_SLICE: Duration = Duration::from_millis(5);
/// A copy that has met its original exits even if the journal is down.
const LAST_SEAL_TIMEOUT: Duration = Duration::from_secs(10);
const SESSIONS_MAX: usize = 8_192;

/// A controller's [two clocks](driftwood_protocol::wall_clock).
#[derive(Clone)]
pub struct Clock {
    origin: Instant,
    wall_at_origin: Duration,
    wall: Arc<dyn Fn() -> Duration + Send + Sync>,
}

impl Clock {
    pub fn new(wall: Arc<dyn Fn() -> Duration + Send + Sync>) -> Self {
        Self { wall_at_origin: wall(), origin: Instant::now(), wall }
    }

    /// It never jumps, and so is no date.
    pub fn now(&self) -> Duration {
        self.wall_at_origin + self.origin.elapsed()
    }

    /// When [`Self::now`] says so much.
    fn instant(&self, time: Duration) -> Instant {
        self.origin + time.saturating_sub(self.wall_at_origin)
    }

    pub fn wall(&self) -> Duration {
        (self.wall)()
    }
}

/// The result of a task.
#[allow(clippy::large_enum_variant, reason = "most are inputs")]
enum Done {
    Nothing,
    Input(Input),
    Losses(Vec<Loss>),
    Committed(MetadataWriter),
    NotSealed(Boot, String),
    Deposed(Deposed),
}

pub struct LeaderTerm {
    cluster_id: ClusterId,
    cluster: Cluster,
    term: Term,
    /// Moved into the commit's task while one is in flight.
    writer: Option<MetadataWriter>,
    /// The number of the latest list of changes that is saved.
    changes: u64,
    stores: Stores,
    network: Arc<dyn Network>,
    clock: Clock,
    /// Seals and commits, whose results must not queue behind nodes' reports.
    urgent: JoinSet<Done>,
    background: JoinSet<Done>,
    sessions: BTreeMap<SessionId, mpsc::UnboundedSender<Outgoing>>,
    lists: Lists,
    /// Each caller, the commit that will show that we led when it called, and whether it still waits.
    replies: BTreeMap<RequestId, (u64, Respond<Answer>, Weak<()>)>,
    /// Answers that wait for such a commit. None waits for longer than it takes to notice an outage.
    unconfirmed: Vec<(u64, Respond)>,
    last_id: u64,
}

impl LeaderTerm {
    pub fn new(
        cluster_id: ClusterId,
        cluster: Cluster,
        writer: MetadataWriter,
        stores: Stores,
        network: Arc<dyn Network>,
        clock: Clock,
    ) -> Self {
        let term = writer.term();
        Self {
            cluster_id,
            lists: Lists::new(cluster.policy().lists_share),
            cluster,
            term,
            changes: writer.changes(),
            writer: Some(writer),
            stores,
            network,
            clock,
            urgent: JoinSet::new(),
            background: JoinSet::new(),
            sessions: BTreeMap::new(),
            replies: BTreeMap::new(),
            unconfirmed: Vec::new(),
            // An executor's late answer to an earlier leader must match no request of ours.
            last_id: term.0 << 40,
        }
    }

    /// Tells the previous leader that it has been replaced. If it cannot reach the metadata store,
    /// it would not find out, and its nodes would stay connected to it.
    pub fn depose(&mut self, control_address: String) {
        let task = tasks::depose(self.network.clone(), control_address, self.cluster_id, self.term);
        self.background.spawn(async move {
            task.await;
            Done::Nothing
        });
    }

    /// Seals the logs of the executors that have joined this leader, so that none of their programs outlives
    /// it. The others that a copy of the metadata names are the original's.
    pub async fn fence_own_executors(self) {
        let mut seals = JoinSet::new();
        for boot in self.sessions.keys().filter_map(|&it| self.cluster.executor_on(it)) {
            let journal = self.stores.journal.clone();
            seals.spawn(async move {
                let sealed = tokio::time::timeout(LAST_SEAL_TIMEOUT, journal.seal(boot)).await;
                if !matches!(sealed, Ok(Ok(_))) {
                    tracing::error!(%boot, "cannot stop this executor's programs; stop it yourself");
                }
            });
        }
        seals.join_all().await;
    }

    /// Leads for as long as it can.
    pub async fn run(
        &mut self,
        Callers { mut quotas, mut waiting }: Callers,
        listener: &mut dyn Listener,
        heartbeats: &mut HeartbeatPort,
        leadership: &watch::Sender<Leadership>,
    ) -> Result<Infallible, Deposed> {
        let (inbox, mut messages) = inbox::channel();
        let (call_sender, mut calls) = mpsc::channel(CALLS_MAX);
        let mut unpublished = Some(Calls(call_sender));
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.await_losses(Vec::new());
        let (mut received, mut may_accept) = (Vec::new(), true);
        let mut ticked_at = self.clock.now();
        loop {
            while let Some(output) = self.cluster.poll_output() {
                self.perform(output)?;
            }
            self.send_confirmed_answers();
            if let Some(calls) = unpublished.take_if(|_| self.cluster.knows_node_states()) {
                leadership.send_replace(Leadership::Leading(calls));
            }
            let verdict_due =
                self.cluster.verdict_due_at().map(|it| sleep_until(self.clock.instant(it)));
            // See `inbox` and `lists` for what comes before a tick, and what after.
            let done = tokio::select! {
                biased;
                Some(done) = self.urgent.join_next() => done,
                Some(waited) = waiting.join_next() => {
                    let (_, greeted) = waited.expect("a waiting connection panicked");
                    self.serve(std::future::ready(greeted), inbox.clone());
                    continue;
                }
                _ = messages.recv_many(&mut received, BATCH_MAX) => Ok(Done::Nothing),
                Some(done) = self.background.join_next() => done,
                _ = ticks.tick(), if !self.lists.are_owed() => {
                    may_accept = true;
                    ticked_at = self.note_tick(ticked_at);
                    self.lists.handle_tick();
                    self.notice_who_has_left();
                    Ok(Done::Input(Input::Tick))
                }
                Some(()) = OptionFuture::from(verdict_due) => Ok(Done::Input(Input::VerdictDue)),
                // A node that dials again must not wait for a backlog of lists, nor a flood of callers keep out a tick.
                socket = listener.accept(), if may_accept && !self.lists.are_owed() => {
                    may_accept = socket.is_ok();
                    let socket = socket.ok().filter(|_| self.sessions.len() < SESSIONS_MAX);
                    if let Some(caller) = socket.and_then(|it| quotas.admit_caller(it)) {
                        self.greet(caller, inbox.clone());
                    }
                    continue;
                }
                () = std::future::ready(()), if self.lists.are_due() => {
                    self.read_lists().await;
                    Ok(Done::Nothing)
                }
                Some(call) = calls.recv() => Ok(self.answer(call)),
            };
            self.cluster.set_wall(self.clock.wall(), self.clock.now());
            for (heartbeat, age) in heartbeats.waiting() {
                self.cluster.handle(self.clock.now(), Input::Heartbeat(heartbeat, age));
            }
            self.handle_incoming(&mut received)?;
            self.finish(done.expect("a task of the controller panicked"))?;
        }
    }

    fn notice_who_has_left(&mut self) {
        for (request, _) in self.replies.iter().filter(|(_, it)| it.2.strong_count() == 0) {
            self.cluster.handle(self.clock.now(), Input::CallerLeft(*request));
        }
    }

    /// Returns the time.
    fn note_tick(&self, last_at: Duration) -> Duration {
        let now = self.clock.now();
        let waited = self.lists.next_waits_since().map_or(Duration::ZERO, |it| now - it);
        metrics::TICK_GAPS.observe((now - last_at).as_secs_f64());
        metrics::LISTS_WAITING.set(self.lists.len() as f64);
        metrics::LISTS_WAIT.set(waited.as_secs_f64());
        now
    }

    async fn read_lists(&mut self) {
        let began = self.clock.now();
        let mut now = began;
        while now < began + LISTS_SLICE
            && let Some(list) = self.lists.poll()
        {
            self.cluster.handle(now, list);
            let before = std::mem::replace(&mut now, self.clock.now());
            self.lists.handle_read(now - before);
        }
        // Sockets and timers get their turn, however many lists wait.
        if self.lists.len() > 0 {
            tokio::task::yield_now().await;
        }
    }

    fn handle_incoming(&mut self, received: &mut Vec<Incoming>) -> Result<(), Deposed> {
        for message in received.drain(..) {
            match message {
                Incoming::Input(input) => self.cluster.handle(self.clock.now(), input),
                Incoming::List(list) => self.lists.set_aside(list, self.clock.now()),
                Incoming::End(session, reason) => {
                    self.lists.forget(session);
                    self.sessions.remove(&session);
                    self.cluster.handle(self.clock.now(), Input::Disconnected(session, reason));
                }
                Incoming::Follower { session, name, says } => {
                    self.cluster.handle(self.clock.now(), Input::FollowerSays(name.clone(), says));
                    self.cluster.handle(self.clock.now(), Input::Follower(name.clone()));
                    let reassurance = self
                        .cluster
                        .may_reassure(&name)
                        .then_some(ToFollower::Reassurance(self.changes));
                    let trial =
                        self.cluster.poll_store_trial(&name).then_some(ToFollower::TryStore);
                    for message in reassurance.into_iter().chain(trial) {
                        self.send(session, Down::Message(AnyOrder::Follower(message)));
                    }
                }
                Incoming::Successor(term) if term > self.term => return Err(Deposed::Replaced),
                Incoming::Successor(_) => {}
            }
        }
        Ok(())
    }

    fn finish(&mut self, done: Done) -> Result<(), Deposed> {
        let input = match done {
            Done::Nothing => return Ok(()),
            Done::Deposed(deposed) => return Err(deposed),
            Done::Input(input) => input,
            Done::Losses(losses) => {
                let keys = losses.iter().map(|loss| loss.name.clone()).collect();
                self.await_losses(losses);
                Input::Lost(keys)
            }
            Done::NotSealed(log, why) => {
                self.seal(log, true);
                Input::NotSealed(log, why)
            }
            Done::Committed(writer) => {
                self.changes = writer.changes();
                self.writer = Some(writer);
                Input::Committed
            }
        };
        self.cluster.handle(self.clock.now(), input);
        Ok(())
    }

    fn await_losses(&mut self, handled: Vec<Loss>) {
        if self.stores.store.reports_losses() {
            let task = tasks::next_losses(self.stores.store.clone(), handled);
            self.background.spawn(async move { Done::Losses(task.await) });
        }
    }

    fn seal(&mut self, log: Boot, is_again: bool) {
        let task = tasks::seal(self.stores.journal.clone(), log, is_again);
        self.urgent.spawn(async move {
            match task.await {
                Ok(kept) => Done::Input(Input::Sealed(log, kept)),
                Err(why) => Done::NotSealed(log, why),
            }
        });
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn greet(&mut self, caller: Caller, inbox: mpsc::Sender<Incoming>) {
        self.serve(session::greet(self.cluster_id, caller), inbox);
    }

    fn serve(
        &mut self,
        greeted: impl Future<Output = Option<Greeted>> + Send + 'static,
        inbox: mpsc::Sender<Incoming>,
    ) {
        let (id, cluster, term) = (SessionId(self.next_id()), self.cluster_id, self.term);
        let (inbox, (sender, outgoing)) = (Inbox::new(id, inbox), mpsc::unbounded_channel());
        self.sessions.insert(id, sender);
        self.background.spawn(async move {
            let reason = match greeted.await {
                Some(greeted) => session::run(id, cluster, term, greeted, outgoing, &inbox).await,
                None => DisconnectReason::Deliberate,
            };
            inbox.send(Incoming::End(id, reason)).await;
            Done::Nothing
        });
    }

    fn answer(&mut self, call: Call) -> Done {
        match call {
            Call::KeepPorts => Done::Input(Input::KeepPorts),
            Call::Read(read) => {
                self.unconfirmed.push((self.cluster.confirm_leadership(), read));
                Done::Nothing
            }
            Call::Command(command, reply, waits) => {
                let commit = self.cluster.confirm_leadership();
                let request = RequestId(self.next_id());
                self.replies.insert(request, (commit, reply, waits));
                Done::Input(Input::Command(request, *command))
            }
        }
    }

    fn send_confirmed_answers(&mut self) {
        for (commit, respond) in std::mem::take(&mut self.unconfirmed) {
            match self.cluster.confirmation(commit) {
                Some(confirmed) => respond(&self.cluster, confirmed),
                None => self.unconfirmed.push((commit, respond)),
            }
        }
    }

    fn perform(&mut self, output: Output) -> Result<(), Deposed> {
        match output {
            Output::Order(session, order) => {
                self.send(session, Down::Message(AnyOrder::Executor(order)))
            }
            Output::AnchorOrder(session, order) => {
                self.send(session, Down::Message(AnyOrder::Anchor(order)))
            }
            Output::HeartbeatPath(session, path) => self.send(session, Down::Heartbeats(path)),
            Output::HangUp(session) => _ = self.sessions.remove(&session),
            Output::Reply(request, reply) => {
                let Some((commit, to, _)) = self.replies.remove(&request) else { return Ok(()) };
                // Even "there is no such program" may be out of date.
                let respond: Respond = Box::new(|it, confirmed| to(it, confirmed.and(reply)));
                self.unconfirmed.push((commit, respond));
            }
            Output::Commit(writes) => {
                let mut writer = self.writer.take().expect("one commit at a time");
                self.urgent.spawn(async move {
                    writer
                        .commit(writes)
                        .await
                        .map_or_else(Done::Deposed, |()| Done::Committed(writer))
                });
            }
            Output::PrepareSeal(log) => {
                let journal = self.stores.journal.clone();
                self.background.spawn(async move {
                    journal.prepare_seal(log).await;
                    Done::Nothing
                });
            }
            Output::Seal(log) => self.seal(log, false),
            Output::FindLog(session, log) => {
                let connection = self.sessions.get(&session).map(mpsc::UnboundedSender::downgrade);
                let is_wanted = move || connection.as_ref().is_some_and(|it| it.strong_count() > 0);
                let task = tasks::find_log(self.stores.journal.clone(), log, is_wanted);
                self.background.spawn(async move {
                    match task.await {
                        Some(true) => Done::Input(Input::LogFound(session)),
                        Some(false) => Done::Input(Input::LogAbsent(session)),
                        None => Done::Nothing,
                    }
                });
            }
            Output::Probe(anchor, address) => {
                let task = tasks::is_refused(self.network.clone(), address);
                self.background.spawn(async move {
                    if task.await { Done::Input(Input::Refused(anchor)) } else { Done::Nothing }
                });
            }
            Output::Job(job) => {
                let stores = self.stores.clone();
                self.background.spawn(async move {
                    let finding = tasks::attempt(&stores, &job).await;
                    Done::Input(Input::JobDone(job, finding))
                });
            }
            Output::FindMissing(objects) => {
                let task = tasks::find_missing(self.stores.store.clone(), objects);
                self.background.spawn(async move { Done::Input(Input::Missing(task.await)) });
            }
            Output::UseKeys(ring) => self.stores.keys.set(&ring),
            Output::TakeCensus(expected) => {
                let task = census::take(self.stores.clone(), expected);
                self.background.spawn(async move { Done::Input(Input::Census(task.await)) });
            }
            Output::Stop(why) => return Err(Deposed::SecondCluster(why)),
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

impl Drop for LeaderTerm {
    fn drop(&mut self) {
        metrics::LISTS_WAITING.set(0.0);
        metrics::LISTS_WAIT.set(0.0);
    }
}
