//! Keeps one working session with whichever ZooKeeper server answers first.
//!
//! We keep no watches, and no ephemeral node whose loss costs more than a retry, so a failing
//! session is replaced rather than resumed: the client library would try the servers one by one,
//! wait out a frozen one, and back off for seconds.
//!
//! This crate must not know what is stored there.

mod tunnel;

use std::time::Duration;

use driftwood_tls::Connector;
use futures::future::select_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;
use zookeeper_client::{Client, Error, SessionState};

/// A server that answers nothing for this long, not even a ping, is given up.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A server that answers pings but not requests is given up after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const SESSION_TIMEOUT: Duration = Duration::from_secs(6);
/// Redial often while the outage may be an election, and seldom once it is plainly more.
const ELECTION: Duration = Duration::from_secs(3);
const FAST_REDIAL: Duration = Duration::from_millis(30);
const SLOW_REDIAL: Duration = Duration::from_millis(300);

/// A way to reach an ensemble. It connects when first used, and again whenever it must.
#[derive(Debug)]
pub struct Session {
    servers: Vec<String>,
    tls: Option<Connector>,
    client: Mutex<Option<Client>>,
}

impl Session {
    /// A session with one of `servers`; or `None` if they are not a list of `HOST:PORT`.
    pub fn new(servers: Vec<String>) -> Option<Self> {
        let is_address = |server: &String| {
            server.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        let is_list = !servers.is_empty() && servers.iter().all(is_address);
        is_list.then(|| Self { servers, tls: None, client: Mutex::default() })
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
        let mut current = self.client.lock().await;
        if let Some(client) = current.take().filter(is_connected) {
            return current.insert(client).clone();
        }
        let dials = self.servers.iter().map(|at| Box::pin(dial(at, self.tls.as_ref())));
        let (client, ..) = select_all(dials).await;
        current.insert(client).clone()
    }

    /// Awaits `request`, made through `client`, until it times out or the client is disconnected.
    pub async fn supervise<T>(
        &self,
        client: &Client,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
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
        };
        // The lock is held for long only by one who is replacing the client anyway.
        if outcome.is_err()
            && let Ok(mut current) = self.client.try_lock()
        {
            current.take_if(|current| current.session_id() == client.session_id());
        }
        outcome
    }
}

fn is_connected(client: &Client) -> bool {
    client.state() == SessionState::SyncConnected
}

/// A server grants a session only through a quorum, so the first to do so is a good one.
async fn dial(server: &str, tls: Option<&Connector>) -> Client {
    let began = Instant::now();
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
            && let Ok(client) = connector.connect(&address).await
        {
            return client;
        }
        sleep(if began.elapsed() < ELECTION { FAST_REDIAL } else { SLOW_REDIAL }).await;
    }
}
