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
//! A new session costs the servers more than any request, so a fleet that left slow servers would keep
//! them slow. One that has been answering slowly is given longer, and no dial ends with its caller.
//!
//! This crate must not know what is stored there.

mod dial;
mod patience;
mod tunnel;

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_tls::Connector;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use zookeeper_client::{Client, Error, SessionId, SessionState};

pub use self::dial::Requirement;
use self::dial::{Connection, Dialler};
use self::patience::Patience;

/// A request that takes longer is a reason to check on its server.
const SLOW_AFTER: Duration = Duration::from_millis(50);
/// How long that server may then answer nothing before the others are tried. Answers come in order,
/// so a session whose requests can be large needs more.
const HEAD_START: Duration = Duration::from_millis(200);
const BULK_HEAD_START: Duration = Duration::from_secs(1);
/// The end of a slow write reaches the servers at nearly the same moment, and ours must not lose by that.
const SERVER_SKEW: Duration = Duration::from_millis(50);
/// A server that answers pings but not requests is given up after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A dial goes on for this long, whether or not anybody still waits for it.
const DIAL_LASTS: Duration = Duration::from_secs(30);

/// When each server was last found to be silent, by any session of this process. A seal uses two
/// sessions in turn, and must not wait for each to find that out.
static FOUND_SILENT: parking_lot::Mutex<BTreeMap<String, Instant>> =
    parking_lot::Mutex::new(BTreeMap::new());

impl Connection {
    fn is_usable(&self) -> bool {
        is_connected(&self.client)
            && self.meets_requirement()
            && FOUND_SILENT.lock().get(&self.server) < Some(&self.since)
    }
}

#[derive(Debug, Default)]
enum Link {
    #[default]
    None,
    Dialling(AbortOnDropHandle<Option<Connection>>),
    Open(Connection),
}

impl Link {
    /// Gives up the session of `client`, if that is the one.
    fn take(&mut self, client: &Client) -> Option<Connection> {
        match std::mem::take(self) {
            Self::Open(it) if it.client.session_id() == client.session_id() => Some(it),
            other => {
                *self = other;
                None
            }
        }
    }
}

/// A way to reach an ensemble. It connects when first used, and again whenever it must.
#[derive(Debug)]
pub struct Session {
    dialler: Dialler,
    current: Mutex<Link>,
    patience: parking_lot::Mutex<Patience>,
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
        let (dialler, (current, checking)) =
            (Dialler { servers, tls: None, is_bulk: false }, Default::default());
        let patience = Patience::new(HEAD_START).into();
        is_list.then_some(Self { dialler, current, patience, checking })
    }

    /// For requests that few users wait for. Busy servers take other sessions' first, and it is slower
    /// to leave a silent one.
    #[must_use]
    pub fn for_bulk(self) -> Self {
        let dialler = Dialler { is_bulk: true, ..self.dialler };
        Self { dialler, patience: Patience::new(BULK_HEAD_START).into(), ..self }
    }

    /// Speaks TLS, if given a connector.
    #[must_use]
    pub fn with_tls(self, tls: Option<Connector>) -> Self {
        Self { dialler: Dialler { tls, ..self.dialler }, ..self }
    }

    /// The addresses that it was given.
    pub fn servers(&self) -> &[String] {
        &self.dialler.servers
    }

    /// Whether a request has been answered since `then`.
    pub fn has_answered_since(&self, then: Instant) -> bool {
        self.patience.lock().has_answered_since(then)
    }

    /// A connected client. Waits for ever.
    pub async fn client(&self) -> Client {
        let mut current = self.current.lock().await;
        loop {
            *current = match &mut *current {
                Link::Open(connection) if connection.is_usable() => {
                    return connection.client.clone();
                }
                Link::Dialling(dial) => dial.await.ok().flatten().map_or(Link::None, Link::Open),
                Link::Open(_) | Link::None => {
                    let dialler = self.dialler.clone();
                    let dial = async move { timeout(DIAL_LASTS, dialler.dial_all()).await.ok() };
                    Link::Dialling(AbortOnDropHandle::new(tokio::spawn(dial)))
                }
            };
        }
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
        let began = Instant::now();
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
            () = self.replace_if_silent(client, failures) => Err(Error::ConnectionLoss),
        };
        match outcome {
            Ok(_) => self.patience.lock().handle_answer(began, Instant::now()),
            Err(Error::Timeout) if self.has_answered_since(began + REQUEST_TIMEOUT / 2) => {}
            // The lock is held for long only by one who is replacing the client anyway.
            Err(_) => drop(self.current.try_lock().map(|mut current| current.take(client))),
        }
        outcome
    }

    /// Returns once `client`'s server is silent, and another has taken its place.
    async fn replace_if_silent(&self, client: &Client, failures: u32) {
        loop {
            let quiet_since = Instant::now();
            sleep(SLOW_AFTER).await;
            let mut abandoned = self.checking.lock().await;
            if *abandoned == Some(client.session_id()) {
                return;
            }
            if self.has_answered_since(quiet_since) {
                continue;
            }
            let asked_at = Instant::now();
            let head_start = self.patience.lock().head_start(asked_at, failures);
            let rival = async {
                sleep(head_start).await;
                if self.has_answered_since(quiet_since) {
                    return None;
                }
                self.patience.lock().handle_silence(head_start, Instant::now());
                let rival = self.dialler.dial_all().await;
                sleep(SERVER_SKEW).await;
                Some(rival)
            };
            tokio::select! {
                biased;
                Ok(_) = client.check_stat("/") => {
                    self.patience.lock().handle_answer(asked_at, Instant::now());
                }
                rival = rival => if let Some(rival) = rival
                    && !self.has_answered_since(quiet_since)
                {
                    let mut current = self.current.lock().await;
                    FOUND_SILENT.lock().extend(current.take(client).map(|it| (it.server, asked_at)));
                    *current = Link::Open(rival);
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
