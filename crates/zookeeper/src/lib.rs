//! Keeps one working session with whichever ZooKeeper server answers first.
//!
//! We keep no watches, and no ephemeral node whose loss costs more than a retry, so a failing
//! session is replaced rather than resumed: the client library would try the servers one by one,
//! wait out a frozen one, and back off for seconds.
//!
//! A frozen server is found when it is needed, and not by frequent pings, which would be most of an
//! idle ensemble's work: a slow request makes us ask our server for a sign of life, and then the
//! others for a session. Whichever answers first is used.
//!
//! This crate must not know what is stored there.

mod tunnel;

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use driftwood_tls::Connector;
use futures::future::select_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, error};
use zookeeper_client::{Client, Error, SessionId, SessionState};

/// A request that takes longer is a reason to check on its server.
const SLOW_AFTER: Duration = Duration::from_millis(50);
/// How long that server may then answer nothing before the others are tried. Answers come in order,
/// so a session whose requests can be large needs more.
const HEAD_START: Duration = Duration::from_millis(200);
const BULK_HEAD_START: Duration = Duration::from_secs(1);
/// The end of a slow write reaches the servers at nearly the same moment, and ours must not lose by that.
const SERVER_SKEW: Duration = Duration::from_millis(50);
/// Only without TLS. With it, the server has just answered a handshake, and is most likely slow because it has
/// a whole fleet's to answer. Dialling it again would keep it so for good.
const PLAIN_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The client library gives up on a silent server after this long. It pings an idle one at three
/// eighths of that, and wakes at each eighth.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(7);
/// A server that answers pings but not requests is given up after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const SESSION_TIMEOUT: Duration = Duration::from_secs(12);
/// Redial often while the outage may be an election, and seldom once it is plainly more.
const ELECTION: Duration = Duration::from_secs(3);
const FAST_REDIAL: Duration = Duration::from_millis(30);
const SLOW_REDIAL: Duration = Duration::from_millis(300);

/// When each server was last found to be silent, by any session of this process. A seal uses two
/// sessions in turn, and must not wait for each to find that out.
static FOUND_SILENT: parking_lot::Mutex<BTreeMap<String, Instant>> =
    parking_lot::Mutex::new(BTreeMap::new());

static REQUIREMENT: OnceLock<Requirement> = OnceLock::new();

/// What a znode must hold, for an ensemble to be the one that this process works with.
pub struct Requirement {
    /// The znode.
    pub path: String,
    /// Says what is wrong with its data, or with its absence.
    pub objection: Box<Objection>,
}

type Objection = dyn Fn(Option<&[u8]>) -> Option<String> + Send + Sync;

impl Requirement {
    /// From now on, no session of this process uses a server that fails it. A new session
    /// remembers nothing of the last, so it would otherwise go on with whatever ensemble has come up
    /// at the same addresses. Only the first call counts.
    pub fn impose(self) {
        _ = REQUIREMENT.set(self);
    }

    async fn check(&self, client: &Client) -> Result<Option<String>, Error> {
        match client.get_data(&self.path).await {
            Ok((data, _)) => Ok((self.objection)(Some(&data))),
            Err(Error::NoNode) => Ok((self.objection)(None)),
            Err(error) => Err(error),
        }
    }
}

#[derive(Debug)]
struct Connection {
    has_met_requirement: bool,
    client: Client,
    server: String,
    since: Instant,
}

impl Connection {
    fn is_usable(&self) -> bool {
        is_connected(&self.client)
            && self.has_met_requirement == REQUIREMENT.get().is_some()
            && FOUND_SILENT.lock().get(&self.server) < Some(&self.since)
    }
}

/// A way to reach an ensemble. It connects when first used, and again whenever it must.
#[derive(Debug)]
pub struct Session {
    servers: Vec<String>,
    tls: Option<Connector>,
    current: Mutex<Option<Connection>>,
    head_start: Duration,
    /// How many requests and checks have been answered.
    answers: AtomicU64,
    /// Held during a check, so that a thousand slow requests make one. It holds the last session
    /// that a check gave up.
    checking: Mutex<Option<SessionId>>,
}

impl Session {
    /// A session with one of `servers`; or `None` if they are not a list of `HOST:PORT`.
    pub fn new(servers: Vec<String>) -> Option<Self> {
        let is_address = |server: &String| {
            server.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        let is_list = !servers.is_empty() && servers.iter().all(is_address);
        let (tls, current, answers, checking) = Default::default();
        is_list.then_some(Self { servers, tls, current, head_start: HEAD_START, answers, checking })
    }

    /// For large requests that few users wait for. It is slower to leave a silent server.
    #[must_use]
    pub fn for_bulk(self) -> Self {
        Self { head_start: BULK_HEAD_START, ..self }
    }

    /// Speaks TLS, if given a connector.
    #[must_use]
    pub fn with_tls(self, tls: Option<Connector>) -> Self {
        Self { tls, ..self }
    }

    /// The addresses that it was given.
    pub fn servers(&self) -> &[String] {
        &self.servers
    }

    /// A connected client. Waits for ever.
    pub async fn client(&self) -> Client {
        let mut current = self.current.lock().await;
        if let Some(connection) = current.take().filter(Connection::is_usable) {
            return current.insert(connection).client.clone();
        }
        current.insert(self.dial_all().await).client.clone()
    }

    async fn dial_all(&self) -> Connection {
        select_all(self.servers.iter().map(|at| Box::pin(dial(at, self.tls.as_ref())))).await.0
    }

    /// Awaits `request`, made through `client`, until it times out, or the client is disconnected or
    /// replaced.
    pub async fn supervise<T>(
        &self,
        client: &Client,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.supervise_again(client, 0, request).await
    }

    /// The same for a request that has had so many `failures`. A long answer looks like silence until
    /// it is whole, so each makes the session much slower to leave its server.
    pub async fn supervise_again<T>(
        &self,
        client: &Client,
        failures: u32,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let head_start = self.head_start * 8_u32.pow(failures.min(2));
        let mut state = client.state_watcher();
        let disconnected = async {
            if is_connected(client) {
                state.changed().await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = timeout(REQUEST_TIMEOUT, request) => outcome.unwrap_or(Err(Error::Timeout)),
            () = disconnected => Err(Error::ConnectionLoss),
            () = self.replace_if_silent(client, head_start) => Err(Error::ConnectionLoss),
        };
        self.answers.fetch_add(outcome.is_ok().into(), Relaxed);
        // The lock is held for long only by one who is replacing the client anyway.
        if outcome.is_err()
            && let Ok(mut current) = self.current.try_lock()
        {
            current.take_if(|current| current.client.session_id() == client.session_id());
        }
        outcome
    }

    /// Returns once `client`'s server is silent, and another has taken its place.
    async fn replace_if_silent(&self, client: &Client, head_start: Duration) {
        loop {
            let answers = self.answers.load(Relaxed);
            sleep(SLOW_AFTER).await;
            let mut abandoned = self.checking.lock().await;
            if *abandoned == Some(client.session_id()) {
                return;
            }
            let is_silent = || self.answers.load(Relaxed) == answers;
            if !is_silent() {
                continue;
            }
            let asked_at = Instant::now();
            let rival = async {
                sleep(head_start).await;
                let rival = self.dial_all().await;
                sleep(SERVER_SKEW).await;
                rival
            };
            tokio::select! {
                biased;
                Ok(_) = client.check_stat("/") => drop(self.answers.fetch_add(1, Relaxed)),
                rival = rival => if is_silent() {
                    let old = self.current.lock().await.replace(rival);
                    let old = old.filter(|it| it.client.session_id() == client.session_id());
                    FOUND_SILENT.lock().extend(old.map(|it| (it.server, asked_at)));
                    *abandoned = Some(client.session_id());
                    return;
                },
            }
        }
    }
}

fn is_connected(client: &Client) -> bool {
    client.state() == SessionState::SyncConnected
}

/// A server grants a session only through a quorum, so the first to do so is a good one.
async fn dial(server: &str, tls: Option<&Connector>) -> Connection {
    let began = Instant::now();
    let patience = if tls.is_some() { SILENCE_TIMEOUT } else { PLAIN_DIAL_TIMEOUT };
    let mut has_objected = false;
    loop {
        let connector = Client::connector()
            .with_session_timeout(SESSION_TIMEOUT)
            .with_connection_timeout(SILENCE_TIMEOUT)
            .with_fail_eagerly();
        let address = match tls {
            Some(tls) => tunnel::open(tls, server).await.map(|near| near.to_string()),
            None => Ok(server.to_owned()),
        };
        if let Ok(address) = address.inspect_err(|error| debug!(server, %error, "cannot connect"))
            && let Ok(Ok(client)) = timeout(patience, connector.connect(&address)).await
        {
            let requirement = REQUIREMENT.get();
            let objection = match requirement {
                Some(requirement) => timeout(patience, requirement.check(&client)).await,
                None => Ok(Ok(None)),
            };
            match objection {
                Ok(Ok(None)) => {
                    let (server, since) = (server.to_owned(), Instant::now());
                    return Connection {
                        has_met_requirement: requirement.is_some(),
                        client,
                        server,
                        since,
                    };
                }
                Ok(Ok(Some(objection))) if !has_objected => {
                    has_objected = true;
                    error!("not using the metadata node at {server}: {objection}");
                }
                _ => {}
            }
        }
        sleep(if began.elapsed() < ELECTION { FAST_REDIAL } else { SLOW_REDIAL }).await;
    }
}
