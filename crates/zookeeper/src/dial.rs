//! Getting a new session from whichever server grants one first.

use std::sync::OnceLock;
use std::time::Duration;

use driftwood_tls::Connector;
use futures::future::select_all;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, error};
use zookeeper_client::{Client, Error};

use crate::tunnel;

/// Only without TLS. With it, the server has just answered a handshake, and is most likely slow because it has
/// a whole fleet's to answer. Dialling it again would keep it so for good. It doubles whenever it has passed.
const PLAIN_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The client library gives up on a silent server after this long. It pings an idle one at three
/// eighths of that, and wakes at each eighth.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(7);
const SESSION_TIMEOUT: Duration = Duration::from_secs(12);
/// By asking for this one, a session says that it can wait (`plugins/zookeeper/FairFollower.java`).
const BULK_SESSION_TIMEOUT: Duration = Duration::from_secs(20);
/// Redial often while the outage may be an election, and seldom once it is plainly more.
const ELECTION: Duration = Duration::from_secs(3);
const FAST_REDIAL: Duration = Duration::from_millis(30);
const SLOW_REDIAL: Duration = Duration::from_millis(300);
/// Most of a fleet's sessions are for bulk, and their handshakes would hold an election up. So each pauses for
/// half as long as it has been dialling, within these bounds.
const BULK_REDIAL: Duration = Duration::from_millis(100);
const BULK_REDIAL_MAX: Duration = Duration::from_secs(2);
/// A server that was slow to refuse is busy, and is left alone for twice as long, up to this.
const BUSY_REDIAL_MAX: Duration = Duration::from_millis(500);
const BULK_BUSY_REDIAL_MAX: Duration = Duration::from_secs(4);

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
pub(crate) struct Connection {
    has_met_requirement: bool,
    pub client: Client,
    pub server: String,
    pub since: Instant,
}

impl Connection {
    pub fn meets_requirement(&self) -> bool {
        self.has_met_requirement == REQUIREMENT.get().is_some()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Dialler {
    pub servers: Vec<String>,
    pub tls: Option<Connector>,
    pub is_bulk: bool,
}

impl Dialler {
    /// A server grants a session only through a quorum, so the first to do so is a good one.
    pub async fn dial_all(&self) -> Connection {
        select_all(self.servers.iter().map(|server| Box::pin(self.dial(server)))).await.0
    }

    async fn dial(&self, server: &str) -> Connection {
        let (began, tls) = (Instant::now(), self.tls.as_ref());
        let mut patience = if tls.is_some() { SILENCE_TIMEOUT } else { PLAIN_DIAL_TIMEOUT };
        let session_timeout = if self.is_bulk { BULK_SESSION_TIMEOUT } else { SESSION_TIMEOUT };
        let mut has_objected = false;
        loop {
            let tried_at = Instant::now();
            let connector = Client::connector()
                .with_session_timeout(session_timeout)
                .with_connection_timeout(SILENCE_TIMEOUT)
                .with_fail_eagerly();
            let address = match tls {
                Some(tls) => tunnel::open(tls, server).await.map(|near| near.to_string()),
                None => Ok(server.to_owned()),
            };
            if let Ok(address) =
                address.inspect_err(|error| debug!(server, %error, "cannot connect"))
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
                        let has_met_requirement = requirement.is_some();
                        return Connection { has_met_requirement, client, server, since };
                    }
                    Ok(Ok(Some(objection))) if !has_objected => {
                        has_objected = true;
                        error!("not using the metadata node at {server}: {objection}");
                    }
                    _ => {}
                }
            }
            let took = tried_at.elapsed();
            if took >= patience {
                patience = SILENCE_TIMEOUT.min(patience * 2);
            }
            sleep(self.pause(began.elapsed(), took)).await;
        }
    }

    /// After a try that `took` so long, of a dial that has `lasted` so long.
    fn pause(&self, lasted: Duration, took: Duration) -> Duration {
        let (shortest, longest) = match (self.is_bulk, lasted < ELECTION) {
            (true, _) => ((lasted / 2).clamp(BULK_REDIAL, BULK_REDIAL_MAX), BULK_BUSY_REDIAL_MAX),
            (false, true) => (FAST_REDIAL, BUSY_REDIAL_MAX),
            (false, false) => (SLOW_REDIAL, BUSY_REDIAL_MAX),
        };
        (2 * took).clamp(shortest, longest)
    }
}
