//! Commands and questions for the controller in this process.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use driftwood_protocol::control::Assignment;
use driftwood_protocol::timeouts::{ADMISSION_WAIT_MAX, TICK, VITALS_EVERY};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};

use crate::cluster::{COMMAND_TIMEOUT, Caller, Cluster};
use crate::view::{AppView, Event, Inspection, KeysView, NodeView, ProgramView, SecretView};
use crate::view::{Grant, ProgramQuery, Refusal, StatusView};
use crate::{Answer, Command};

/// Who leads, as far as this controller knows.
#[derive(Clone, Debug)]
pub enum Leadership {
    /// There is an election, or the metadata store is out of reach.
    Unknown,
    /// Another controller.
    Following {
        /// Where its API is.
        api_url: String,
        /// Where nodes reach it.
        control_address: String,
    },
    /// This one.
    Leading(Calls),
}

/// Sends calls to the leader of one term.
#[derive(Clone, Debug)]
pub struct Calls(pub(crate) mpsc::Sender<Call>);

pub(crate) enum Call {
    /// With what lives for as long as the caller waits.
    Command(Box<Command>, Respond<Answer>, Weak<()>),
    Read(Respond),
    KeepPorts,
}

/// Answers a caller, once it is known whether the cluster was still this leader's when the call came.
pub(crate) type Respond<T = ()> = Box<dyn FnOnce(&Cluster, Result<T, Refusal>) + Send>;

/// Reaches the controller in this process. Every call is refused as unavailable unless it leads, which it
/// confirms with the metadata store before it answers: it may have been deposed without knowing.
#[derive(Clone, Debug)]
pub struct Handle {
    leadership: watch::Receiver<Leadership>,
    caller: Option<Arc<Caller>>,
    stamp: Arc<AtomicU64>,
}

impl Handle {
    pub(crate) fn new(leadership: watch::Receiver<Leadership>) -> Self {
        Self { leadership, caller: None, stamp: Arc::default() }
    }

    /// One that does only what the caller's token allows, and answers only while that is valid.
    pub(crate) fn for_caller(self, caller: Arc<Caller>) -> Self {
        Self { caller: Some(caller), stamp: Arc::default(), ..self }
    }

    pub(crate) fn grant(&self) -> &Grant {
        static EVERYTHING: Grant = Grant::EVERYTHING;
        self.caller.as_ref().map_or(&EVERYTHING, |it| &it.grant)
    }

    /// The caller's id for its command.
    pub(crate) fn call_id(&self) -> Option<u64> {
        self.caller.as_ref()?.id
    }

    /// The leader's stamp at its last answer.
    pub(crate) fn stamp(&self) -> u64 {
        self.stamp.load(Relaxed)
    }

    /// Runs on the leader's task, as it answers.
    fn vouch(&self, cluster: &Cluster) -> Result<(), Refusal> {
        self.caller.as_ref().map_or(Ok(()), |it| cluster.check_token(it))?;
        self.stamp.store(cluster.stamp(), Relaxed);
        Ok(())
    }

    /// Who leads, now and from now on.
    pub fn leadership(&self) -> watch::Receiver<Leadership> {
        self.leadership.clone()
    }

    /// Carries out a command, and waits a while for its effect.
    pub async fn command(&self, command: Command) -> Result<Answer, Refusal> {
        let command = match self.caller.clone() {
            Some(caller) => {
                command.subject().inspect(|it| _ = caller.subject.set((*it).to_owned()));
                Command::By(caller, Box::new(command))
            }
            None => command,
        };
        // The wait is here, and not in the leader, so that nothing is started for a caller who has left.
        let (began, mut pause) = (Instant::now(), TICK / 4);
        // One that sends no stamp does not know to try again when it is another's turn.
        let is_unstamped = self.caller.as_ref().is_some_and(|it| it.stamp.is_none());
        while (is_unstamped || command.makes_a_program()) && began.elapsed() < COMMAND_TIMEOUT {
            match self.try_command(command.clone()).await {
                Err(it) if it.is_awaiting_executor() && began.elapsed() < ADMISSION_WAIT_MAX => {
                    sleep(pause).await;
                    pause = VITALS_EVERY.min(2 * pause);
                }
                Err(refusal) if is_unstamped && refusal.is_stale() => sleep(VITALS_EVERY).await,
                answer => return answer,
            }
        }
        self.try_command(command).await
    }

    async fn try_command(&self, command: Command) -> Result<Answer, Refusal> {
        let (this, waits) = (self.clone(), Arc::new(()));
        let vouched = move |cluster: &Cluster, answer| match (this.vouch(cluster), answer) {
            // This shows nothing, and a token may revoke itself.
            (_, Ok(Answer::Done)) => Ok(Answer::Done),
            (vouched, answer) => vouched.and(answer),
        };
        self.call(|reply| {
            Call::Command(
                command.into(),
                Box::new(move |it, answer| _ = reply.send(vouched(it, answer))),
                Arc::downgrade(&waits),
            )
        })
        .await?
    }

    /// The programs that `query` asks for. The leader does other work between its pages.
    pub async fn programs(&self, mut query: ProgramQuery) -> Result<Vec<ProgramView>, Refusal> {
        let mut programs = Vec::new();
        loop {
            let (asked, grant) = (query.clone(), self.grant().clone());
            let (page, url_builder) =
                self.read(move |it| (it.page(&asked, &grant), it.url_builder())).await?;
            let mut page = page?;
            if query.urls != Some(false) {
                page.programs.iter_mut().for_each(|program| url_builder.fill_in(program));
            }
            (query.after, query.limit) =
                (page.more_after, query.limit.map(|it| it - page.programs.len()));
            programs.append(&mut page.programs);
            if query.after.is_none() || query.limit == Some(0) {
                return Ok(programs);
            }
        }
    }

    /// One program in full.
    pub async fn inspect(&self, name: &str) -> Result<Inspection, Refusal> {
        let name = name.to_owned();
        let (inspection, url_builder) =
            self.read(move |it| (it.inspect(&name), it.url_builder())).await?;
        let mut inspection = inspection?;
        url_builder.fill_in(&mut inspection.program);
        Ok(inspection)
    }

    /// What it takes to rebuild a program as it was a moment ago.
    pub async fn past(&self, name: &str) -> Result<Assignment, Refusal> {
        let name = name.to_owned();
        self.read(move |it| it.past(&name)).await?
    }

    /// Has every reserved port count as announced just now, if this controller leads. Unlike the other calls,
    /// it needs no metadata store.
    pub async fn keep_ports(&self) {
        let Leadership::Leading(calls) = self.leadership.borrow().clone() else { return };
        _ = calls.0.send(Call::KeepPorts).await;
    }

    /// Every node.
    pub async fn nodes(&self) -> Result<Vec<NodeView>, Refusal> {
        self.read(Cluster::nodes).await
    }

    /// How much room the executors have.
    pub async fn capacity(&self) -> Result<crate::view::Capacity, Refusal> {
        self.respond(|cluster, _| cluster.capacity()).await
    }

    /// How far an app's last rollout has got.
    pub async fn rollout(&self, app: &str) -> Result<crate::view::RolloutView, Refusal> {
        let app = app.to_owned();
        self.read(move |it| it.rollout(&app)).await?
    }

    /// A page of the programs of which that has something to say.
    pub async fn stragglers(
        &self,
        app: &str,
        from: driftwood_protocol::ProgramId,
    ) -> Result<Vec<crate::view::Straggler>, Refusal> {
        let app = app.to_owned();
        self.read(move |it| it.stragglers(&app, from)).await?
    }

    /// Every app.
    pub async fn apps(&self) -> Result<Vec<AppView>, Refusal> {
        self.read(Cluster::apps).await
    }

    /// The secrets, without their values.
    pub async fn secrets(&self) -> Result<Vec<SecretView>, Refusal> {
        self.read(Cluster::secrets).await
    }

    /// The keys, without their values, and what the last [`Command::CountKeys`] found.
    pub async fn keys(&self) -> Result<KeysView, Refusal> {
        self.read(Cluster::keys).await
    }

    /// The cluster in brief. It answers without the metadata store too, as it then has that to report.
    pub async fn status(&self) -> Result<StatusView, Refusal> {
        self.respond(|cluster, _| cluster.status()).await
    }

    /// The same, with the nodes and the recent events, for monitoring.
    pub async fn overview(&self) -> Result<(StatusView, Vec<NodeView>, Vec<Event>), Refusal> {
        self.respond(|it, _| (it.status(), it.nodes(), it.events_after(0))).await
    }

    /// The recent events after the one numbered `serial`.
    pub async fn events(&self, serial: u64) -> Result<Vec<Event>, Refusal> {
        self.read(move |cluster| cluster.events_after(serial)).await
    }

    pub(crate) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Cluster) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.respond(|cluster, confirmed| confirmed.map(|()| read(cluster))).await?
    }

    pub(crate) async fn respond<T: Send + 'static>(
        &self,
        respond: impl FnOnce(&Cluster, Result<(), Refusal>) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let this = self.clone();
        self.call(|reply| {
            Call::Read(Box::new(move |cluster, confirmed| {
                _ = reply.send(this.vouch(cluster).map(|()| respond(cluster, confirmed)));
            }))
        })
        .await?
    }

    async fn call<T>(&self, call: impl FnOnce(oneshot::Sender<T>) -> Call) -> Result<T, Refusal> {
        let lost = || Refusal::leader_lost("it does not lead any more");
        let Leadership::Leading(calls) = self.leadership.borrow().clone() else {
            return Err(lost());
        };
        let (reply, answer) = oneshot::channel();
        calls.0.send(call(reply)).await.map_err(|_| lost())?;
        answer.await.map_err(|_| lost())
    }
}
