//! Calls to a replicated service, which is correct but not always within reach.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Slowness;
use crate::world::{self, Host, chance, net, now, tally};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A request that would be later than this is lost with its connection.
const LATENESS_MAX: Duration = Duration::from_secs(8);

#[derive(Clone, Debug)]
pub struct Service {
    pub host: Host,
    flaky_until: Arc<Mutex<Duration>>,
    pub slowness: Slowness,
}

impl Service {
    pub fn new(host: Host) -> Self {
        Self { host, flaky_until: Arc::default(), slowness: Slowness::default() }
    }

    /// Makes many calls fail at once. They may have been carried out, or may yet be.
    pub fn make_flaky(&self, until: Duration) {
        *self.flaky_until.lock() = until;
    }

    /// Has `work` done at the service, whatever becomes of the caller. `None` if no answer came.
    pub async fn call<T: Send + 'static>(&self, work: impl FnOnce() -> T + 'static) -> Option<T> {
        let (caller, host) = (world::current(), self.host);
        let (mut arrival, mut deadline) = (net::arrival(caller.host, host), now() + CLIENT_TIMEOUT);
        arrival += self.slowness.delay();
        if *self.flaky_until.lock() > now() && chance::one_in(3) {
            deadline = now() + chance::millis(0..20);
            arrival += chance::pick(&[Duration::ZERO, chance::millis(0..500), LATENESS_MAX]);
            tally("calls of unknown fate");
        }
        let (answer, answered) = oneshot::channel();
        let reply = move |time: Duration, result: Option<T>| {
            world::at(time.min(deadline), move || {
                _ = answer.send(result.filter(|_| time <= deadline));
                world::schedule_turn(caller);
            });
        };
        if arrival <= deadline {
            world::at(arrival, move || reply(net::arrival(host, caller.host), Some(work())));
        } else {
            reply(deadline, None);
            if arrival < now() + LATENESS_MAX {
                world::at(arrival, move || drop(work()));
            }
        }
        answered.await.ok().flatten()
    }
}

/// The outcome of a call to a store in memory, which never waits.
pub fn at_once<T>(call: impl Future<Output = T>) -> T {
    let call = tokio::task::coop::unconstrained(call);
    futures::FutureExt::now_or_never(call).expect("a store in memory never waits")
}
