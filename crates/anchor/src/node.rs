//! An anchor's lifecycle: listening, following the controller's orders, draining and shutting down.

use std::future::poll_fn;
use std::io;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use driftwood_net::{Listener, Network, Uplink, UplinkEvent};
use driftwood_protocol::control::{
    AnchorOrder, AnchorReport, AnchorSettings, Hello, HostPattern, LIST_ITEMS_MAX, Role,
};
use driftwood_protocol::inquiry::Inquiry;
use driftwood_protocol::timeouts::{INQUIRY_PERIOD, LAG_MAX};
use driftwood_protocol::{Boot, ClusterId, FormatRange, ProgramId, UnsupportedFormat};
use driftwood_tasks::{Alarms, Scheduler};
use driftwood_tls::Acceptor;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};

use crate::budget::{DESCRIPTORS_DEFAULT, idle_connections_max};
use crate::egress::{LOCAL_PORTS_DEFAULT, Upstreams};
use crate::handover::{Frozen, Handover, Stage};
use crate::hub::Hub;
use crate::switchboard::Phase;
use crate::{
    Domain, FilteredTcp, LINGER_DEFAULT, Monitor, Proxies, PublicUrl, REQUEST_BYTES_DEFAULT, Trust,
    ingress, link,
};

/// How long connections may last once the process was told to end.
const SHUTDOWN_DEADLINE: Duration = Duration::from_secs(2);
const SHUTDOWN_POLL: Duration = Duration::from_millis(10);
/// A program is sought on every link once the leader has not answered for one or two of these. That costs
/// a message to each executor, so it must not happen whenever the leader is busy.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// The same while there is no leader. It only lets programs share those messages.
const LEADERLESS_TIMEOUT: Duration = Duration::from_millis(20);

/// An anchor's identity, addresses and networks.
pub struct Config {
    /// Identifies this run of the anchor. Draw it at random, and give it to none but a successor.
    pub boot: Boot,
    /// The `host:port` for users.
    pub listen: String,
    /// The `host:port` for executors.
    pub link_listen: String,
    /// The host by which others reach it, if not the ones that it listens on.
    pub advertise: Option<String>,
    /// Reaches other nodes.
    pub cluster: Arc<dyn Network>,
    /// Reaches users and upstream servers: [`OutsideTcp`](crate::OutsideTcp), or one like it.
    pub outside: Arc<dyn Network>,
    /// Verifies upstream servers.
    pub trust: Trust,
}

/// Where an anchor accepts connections.
pub struct Listeners {
    /// On the outside network.
    pub users: Box<dyn Listener>,
    /// On the cluster's.
    pub links: Box<dyn Listener>,
}

/// How an anchor treats users and servers, where the default will not do.
pub struct Options {
    /// With this, users must speak TLS, and URLs begin with `wss://`.
    pub tls: Option<Acceptor>,
    /// With this, each program has a host name, and so a web origin, of its own.
    pub domain: Option<Domain>,
    /// With this, programs' URLs lead to a load balancer, and not to this anchor.
    pub public_url: Option<PublicUrl>,
    /// Those who are believed when they say whom they connect for.
    pub proxies: Vec<Proxies>,
    /// The hosts from which apps' `jwks` may be fetched although they are private, or have no TLS.
    pub jwks_hosts: Vec<HostPattern>,
    /// How long a peer may take no output at all, once its program has finished with it.
    pub linger: Duration,
    /// The memory that all programs share for requests that have not been sent yet. They share as much
    /// again for the bytes that wait in their streams.
    pub request_bytes: usize,
    /// How many ports the machine has for its connections to one server. Programs share them.
    pub local_ports: usize,
    /// How many files the process may open. Programs share most of them.
    pub descriptors: usize,
    /// For the ticks of its links.
    pub alarms: Alarms,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            tls: None,
            domain: None,
            public_url: None,
            proxies: Vec::new(),
            jwks_hosts: Vec::new(),
            linger: LINGER_DEFAULT,
            request_bytes: REQUEST_BYTES_DEFAULT,
            local_ports: LOCAL_PORTS_DEFAULT,
            descriptors: DESCRIPTORS_DEFAULT,
            alarms: Alarms::default(),
        }
    }
}

/// An anchor's place in a cluster.
#[derive(Clone, Debug)]
pub struct Membership {
    /// Its cluster. If it has none yet, it joins the first that it meets, and says so here.
    pub cluster: watch::Sender<Option<ClusterId>>,
    /// Its name, which outlives its boots.
    pub name: String,
    /// The machines that tend to fail with it.
    pub rack: String,
    /// Every controller's control address.
    pub controllers: Vec<String>,
}

/// Why an anchor cannot start or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the fields")]
pub enum Error {
    #[error("cannot listen on {address}")]
    Listen { address: String, source: io::Error },
    #[error("nobody can dial {address}; name this machine with --advertise")]
    Wildcard { address: String },
    #[error("with --domain, the host of --public-url must be `*.` and that domain, and only then")]
    PublicDomain,
    #[error("cannot trust {}: {problem}", file.display())]
    Authority { file: PathBuf, problem: String },
    #[error("cannot start a thread")]
    Thread(#[source] io::Error),
    #[error("the controller declared this anchor dead, so its connections were reset; restart it")]
    Evicted,
    #[error("this anchor cannot join the cluster")]
    Refused(#[source] UnsupportedFormat),
}

/// A listening anchor. Dropping it, or the future that serves it, is a crash: all peers are reset.
pub struct Anchor {
    hub: Arc<Hub>,
    tasks: JoinSet<()>,
    cluster: Arc<dyn Network>,
    url: String,
    link_address: String,
    drain_deadline: Option<Instant>,
    egress_filter: Option<Arc<FilteredTcp>>,
}

impl Anchor {
    /// Starts listening. Peers wait, and executors are refused, until it has settings.
    pub async fn bind(config: Config) -> Result<Self, Error> {
        Self::bind_with(config, Options::default()).await
    }

    /// Like [`bind`](Self::bind), with options.
    pub async fn bind_with(config: Config, options: Options) -> Result<Self, Error> {
        let users = listen(&*config.outside, &config.listen).await?;
        let links = listen(&*config.cluster, &config.link_listen).await?;
        Self::on(Listeners { users, links }, config, options)
    }

    /// Like [`bind_with`](Self::bind_with), for a caller who has bound the addresses.
    pub fn on(listeners: Listeners, config: Config, options: Options) -> Result<Self, Error> {
        Self::new(listeners, config, options, Stage::Open)
    }

    /// An anchor that is to take over from another, whose boot and listeners it shares. It accepts
    /// nobody until it has been [loaded](Handover::load) and [takes over](Self::take_over), and must
    /// not serve before.
    pub fn succeed(listeners: Listeners, config: Config, options: Options) -> Result<Self, Error> {
        Self::new(listeners, config, options, Stage::Frozen)
    }

    fn new(
        Listeners { users, links }: Listeners,
        config: Config,
        mut options: Options,
        stage: Stage,
    ) -> Result<Self, Error> {
        let advertise = config.advertise.as_deref();
        let PublicUrl { has_tls, authority } = users_url(&config, &options, users.port())?;
        let url = format!("{}://{authority}", if has_tls { "wss" } else { "ws" });
        let tls = options.tls.take();
        let link_address = public_address(&config.link_listen, advertise, links.port())?;

        let scheduler = Scheduler::new();
        let idle_max = idle_connections_max(options.descriptors);
        let hub = Hub::new(
            config.boot,
            scheduler.clone(),
            Upstreams::new(config.outside, config.trust, options.local_ports, idle_max),
            options,
            has_tls,
            stage,
        );
        let handover = Handover(hub.clone());
        let mut tasks = JoinSet::new();
        scheduler.spawn(crate::overload::watch(hub.clone()));
        tasks.spawn(scheduler.run_primary());
        tasks.spawn(ingress::listen(hub.clone(), handover.gate(users), tls));
        tasks.spawn(link::listen(hub.clone(), handover.gate(links)));
        tracing::info!(boot = %config.boot, url, link_address, "listening");
        Ok(Self {
            hub,
            tasks,
            cluster: config.cluster,
            url,
            link_address,
            drain_deadline: None,
            egress_filter: None,
        })
    }

    /// Lets it spread over this many cores when one is not enough. Otherwise it starts no thread,
    /// and on a single-threaded runtime it is deterministic.
    pub fn spread_over(&self, cores: NonZeroUsize) -> Result<(), Error> {
        self.hub.scheduler.spawn_helpers(cores.get() - 1, || ()).map_err(Error::Thread)
    }

    /// Keeps `outside` up to date with the cluster's own ports, as the controller lists them.
    pub fn set_egress_filter(&mut self, outside: Arc<FilteredTcp>) {
        self.egress_filter = Some(outside);
    }

    /// A handle for reading its status.
    pub fn monitor(&self) -> Monitor {
        Monitor(self.hub.clone())
    }

    /// Has a successor go on with what it has loaded, once its predecessor never will.
    pub fn take_over(&mut self, loaded: Frozen) {
        if let Some(settings) = self.hub.current_settings() {
            self.apply(&settings);
        }
        loaded.thaw();
    }

    /// A handle for replacing its process.
    pub fn handover(&self) -> Handover {
        Handover(self.hub.clone())
    }

    /// The start of every URL that it serves, in which `*` stands for a program's label.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Where executors dial it.
    pub fn link_address(&self) -> &str {
        &self.link_address
    }

    /// Serves a cluster until it is evicted, or until `shutdown` and a short drain.
    pub async fn serve(
        mut self,
        Membership { cluster, name, rack, controllers }: Membership,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        let role = Role::Anchor { link_address: self.link_address.clone(), url: self.url.clone() };
        let hello = Hello {
            cluster: *cluster.borrow(),
            name,
            rack,
            zone: None,
            machine: Default::default(),
            boot: self.hub.boot,
            role,
            formats: FormatRange::SUPPORTED,
        };
        let uplink = Uplink {
            network: self.cluster.clone(),
            controllers,
            hello,
            log_progress: None,
            followers: Arc::default(),
        };
        let hub = self.hub.clone();
        let vitals = move || {
            let switchboard = hub.switchboard();
            let draining = switchboard.phase() != Phase::Serving;
            AnchorReport::Vitals { connections: switchboard.connections() as u64, draining }
        };
        let (reports, reported) = mpsc::unbounded_channel();
        let questions = self.hub.questions.join_cluster();
        let (ordered, orders) = mpsc::channel(16);
        let hub = self.hub.clone();
        self.tasks.spawn(async move {
            tokio::select! {
                biased;
                // The controller keeps one session for a boot, and that is the successor's now.
                () = hub.gate.until(Stage::HandedOver) => {}
                () = uplink.run_with_questions(vitals, reported, questions, ordered) => {}
            }
        });
        let joined = |id| _ = cluster.send_replace(Some(id));
        self.follow_orders(orders, |report| _ = reports.send(report), joined, shutdown).await
    }

    /// Serves with fixed settings and no controller, until `shutdown` and a short drain.
    pub async fn serve_standalone(
        mut self,
        settings: AnchorSettings,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        self.hub.questions.stand_alone();
        self.adopt(settings);
        self.follow_orders(mpsc::channel(1).1, drop, drop, shutdown).await
    }

    async fn follow_orders(
        mut self,
        mut orders: mpsc::Receiver<UplinkEvent<AnchorOrder>>,
        report: impl Fn(AnchorReport),
        joined: impl Fn(ClusterId),
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        let mut shutdown = pin!(shutdown);
        let (mut ticks, mut missed_for) = (interval(INQUIRY_PERIOD), Duration::ZERO);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut has_leader, mut answers_due) = (false, None);
        loop {
            if answers_due.is_none() && self.hub.switchboard().awaits_answers() {
                let answer_timeout = if has_leader { ANSWER_TIMEOUT } else { LEADERLESS_TIMEOUT };
                answers_due = Some(Instant::now() + answer_timeout);
            }
            let deadline = self.drain_deadline;
            tokio::select! {
                biased;
                () = &mut shutdown => break,
                Some(event) = orders.recv() => match self.once_open(event).await {
                    UplinkEvent::Joined(cluster) => joined(cluster),
                    UplinkEvent::Connected => {
                        has_leader = true;
                        self.hub.switchboard().handle_new_leader();
                        self.report_end_of_repeats(&report);
                    }
                    UplinkEvent::Disconnected => {
                        has_leader = false;
                        self.hub.switchboard().allow_unlisted();
                        self.hub.questions.set_has_leader(false);
                    }
                    UplinkEvent::Message(AnchorOrder::Settings(settings)) => {
                        self.adopt(settings);
                        // No sooner, or a login that these withdraw could still create a program.
                        self.hub.questions.set_has_leader(true);
                    }
                    UplinkEvent::Message(AnchorOrder::Access(program, access)) => {
                        self.hub.switchboard().set_access(program, access);
                    }
                    UplinkEvent::Message(AnchorOrder::Fates(fates)) => {
                        for (program, fate) in fates {
                            self.hub.switchboard().handle_leaders_answer(program, fate);
                        }
                    }
                    UplinkEvent::Message(AnchorOrder::Child(id, answer)) => {
                        self.hub.children.handle_answer(id, answer);
                    }
                    UplinkEvent::Message(AnchorOrder::LookedUp(answer)) => {
                        self.hub.directory.handle_leaders_answer(&answer);
                    }
                    UplinkEvent::Message(AnchorOrder::Ticket(number, answer)) => {
                        self.hub.directory.handle_ticket(number, answer);
                    }
                    UplinkEvent::Message(AnchorOrder::Evicted) => return Err(Error::Evicted),
                    UplinkEvent::Refused(mismatch) => return Err(Error::Refused(mismatch)),
                },
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    self.drain_deadline = None;
                    self.hub.switchboard().set_phase(Phase::Closed);
                }
                _ = ticks.tick() => {
                    self.begin_round(&report);
                    self.hub.upstreams.close_idle();
                    let is_missed = self.hub.switchboard().misses_all_executors();
                    missed_for = if is_missed { missed_for + INQUIRY_PERIOD } else { Duration::ZERO };
                    self.hub.is_cut_off.store(missed_for > LAG_MAX, Ordering::Relaxed);
                }
                () = sleep_until(answers_due.unwrap_or_else(Instant::now)), if answers_due.is_some() => {
                    answers_due = None;
                    self.hub.switchboard().handle_answer_timeout();
                }
                inquiries = self.urgent_inquiries() => inquire(&inquiries, &report),
                programs = self.newly_witnessed() => match has_leader {
                    true => report(AnchorReport::Witness(programs)),
                    false => self.hub.switchboard().relay_witnessed(&programs),
                },
            }
        }
        self.shut_down().await;
        Ok(())
    }

    /// An order that came after the state was copied would be confirmed here, and unknown to the
    /// successor. So it waits, and the successor is given it afresh.
    async fn once_open<T>(&self, order: T) -> T {
        self.hub.gate.until(Stage::Open).await;
        order
    }

    fn adopt(&mut self, settings: AnchorSettings) {
        self.apply(&settings);
        let executors = settings.executors.clone();
        self.hub.adopt(settings);
        self.hub.switchboard().allow(&executors);
    }

    /// Puts in force what a successor does not find in its switchboard.
    fn apply(&mut self, settings: &AnchorSettings) {
        let within = settings.drain_within_ms.map(Duration::from_millis);
        self.drain_deadline = within.and_then(|within| Instant::now().checked_add(within));
        // Before any executor is allowed in, so that no program dials unguarded.
        if let Some(outside) = &self.egress_filter {
            outside.set_cluster_ports(&settings.reserved);
        }
        self.hub.switchboard().set_phase(match within {
            None => Phase::Serving,
            Some(Duration::ZERO) => Phase::Closed,
            Some(_) => Phase::Draining,
        });
    }

    /// Cancel safe.
    async fn urgent_inquiries(&self) -> Vec<Inquiry> {
        poll_fn(|cx| match self.hub.switchboard().poll_inquiries(cx.waker()) {
            none if none.is_empty() => Poll::Pending,
            inquiries => Poll::Ready(inquiries),
        })
        .await
    }

    /// Cancel safe.
    async fn newly_witnessed(&self) -> Vec<ProgramId> {
        poll_fn(|cx| match self.hub.switchboard().poll_witnessed(cx.waker()) {
            none if none.is_empty() => Poll::Pending,
            programs => Poll::Ready(programs),
        })
        .await
    }

    fn begin_round(&self, report: impl Fn(AnchorReport)) {
        let round = self.hub.switchboard().begin_round();
        inquire(&round.inquiries, &report);
        if !round.witnessed.is_empty() {
            report(AnchorReport::Witness(round.witnessed));
        }
        self.report_end_of_repeats(&report);
        round.forgotten.iter().for_each(|program| self.hub.directory.forget(*program));
        round.forgotten.into_iter().for_each(|program| self.hub.children.forget(program));
        let lacks_cores = self.hub.switchboard().overload.is_refusing();
        if lacks_cores || self.hub.switchboard().is_full() {
            report(AnchorReport::Overloaded { lacks_cores });
        }
        let full = self.hub.switchboard().poll_turning_away();
        if !full.is_empty() {
            report(AnchorReport::TurningAway(full));
        }
    }

    fn report_end_of_repeats(&self, report: impl Fn(AnchorReport)) {
        if self.hub.switchboard().poll_end_of_repeats() {
            report(AnchorReport::Witness(Vec::new()));
        }
    }

    /// Drains briefly so that answers in flight can finish, then closes the remaining connections
    /// and waits briefly for their errors to be delivered.
    async fn shut_down(&self) {
        tracing::info!("shutting down: draining connections");
        for phase in [Phase::Draining, Phase::Closed] {
            self.hub.switchboard().set_phase(phase);
            let deadline = Instant::now() + SHUTDOWN_DEADLINE;
            while self.hub.switchboard().connections() > 0 && Instant::now() < deadline {
                sleep(SHUTDOWN_POLL).await;
            }
        }
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        self.hub.scheduler.stop();
        self.hub.gate.clear();
    }
}

fn inquire(inquiries: &[Inquiry], report: impl Fn(AnchorReport)) {
    inquiries.chunks(LIST_ITEMS_MAX).for_each(|some| report(AnchorReport::Inquire(some.to_vec())));
}

/// Where users find an anchor that listens on `port`.
fn users_url(config: &Config, options: &Options, port: u16) -> Result<PublicUrl, Error> {
    let wildcard = options.domain.as_ref().map(|domain| format!("*.{domain}"));
    if let Some(url) = &options.public_url {
        let host = url.authority.split(':').next().filter(|host| host.starts_with('*'));
        return (host == wildcard.as_deref()).then(|| url.clone()).ok_or(Error::PublicDomain);
    }
    let address = public_address(&config.listen, config.advertise.as_deref(), port)?;
    let authority = wildcard.map_or(address, |host| format!("{host}:{port}"));
    Ok(PublicUrl { has_tls: options.tls.is_some(), authority })
}

async fn listen(network: &dyn Network, address: &str) -> Result<Box<dyn Listener>, Error> {
    let listener = network.listen(address).await;
    listener.map_err(|source| Error::Listen { address: address.into(), source })
}

/// The `host:port` at which others find a listener on `address`, which was given `port`.
fn public_address(address: &str, advertise: Option<&str>, port: u16) -> Result<String, Error> {
    let host = advertise.unwrap_or(address.rsplit_once(':').map_or(address, |(host, _)| host));
    let host = host.trim_matches(['[', ']']);
    if host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_unspecified()) {
        return Err(Error::Wildcard { address: address.into() });
    }
    Ok(if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") })
}
