//! Takes users' and programs' questions to the leader, which reads only so much from an anchor.
//!
//! Apps take turns, and so do each app's programs. A question waits in its asker's task, and is copied only in
//! its turn. So however slow the leader is, repeats add up to nothing.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use driftwood_net::KeyedSemaphore;
use driftwood_protocol::ProgramId;
use driftwood_protocol::control::AnchorReport;
use driftwood_protocol::errand::Errand;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use crate::hub::Port;

const QUEUED_MAX: usize = 8;
/// Executors do not say when the leader lags, so an app gets a megabyte a second through them.
const RELAYED_BYTE_TAKES: Duration = Duration::from_micros(1);

pub struct Questions {
    uplink: OnceLock<mpsc::Sender<AnchorReport>>,
    /// A successor's effects go on before it has an uplink, so the lack of that says nothing.
    is_standalone: AtomicBool,
    apps: KeyedSemaphore<String>,
    /// An app's users count as one more program.
    programs: KeyedSemaphore<(String, Option<ProgramId>)>,
    has_leader: AtomicBool,
    new_leader: Notify,
}

impl Questions {
    pub fn new() -> Self {
        let (uplink, is_standalone, has_leader, new_leader) = Default::default();
        let (apps, programs) = (KeyedSemaphore::new(1), KeyedSemaphore::new(1));
        Self { uplink, is_standalone, apps, programs, has_leader, new_leader }
    }

    /// The uplink's end. Call it once.
    pub fn join_cluster(&self) -> mpsc::Receiver<AnchorReport> {
        let (sender, receiver) = mpsc::channel(QUEUED_MAX);
        _ = self.uplink.set(sender);
        receiver
    }

    /// There will never be a leader to ask.
    pub fn stand_alone(&self) {
        self.is_standalone.store(true, Ordering::SeqCst);
    }

    pub fn is_in_cluster(&self) -> bool {
        !self.is_standalone.load(Ordering::SeqCst)
    }

    pub fn has_leader(&self) -> bool {
        self.has_leader.load(Ordering::SeqCst)
    }

    pub fn set_has_leader(&self, has_leader: bool) {
        if !self.has_leader.swap(has_leader, Ordering::SeqCst) && has_leader {
            self.new_leader.notify_waiters();
        }
    }

    /// Asks until `answer` is ready: again after each of the `pauses`, and at once when there is a new leader.
    /// While there is none, `relay` may ask in another way, and say how long that takes. Cancel safe.
    pub async fn ask_until<T>(
        &self,
        (app, program): (&str, Option<ProgramId>),
        question: impl Fn() -> AnchorReport,
        relay: impl Fn() -> Option<Duration>,
        mut pauses: impl FnMut() -> Duration,
        answer: impl Future<Output = T>,
    ) -> T {
        let asking = async {
            loop {
                let new_leader = self.new_leader.notified();
                let programs_turn = self.programs.acquire((app.to_owned(), program)).await;
                let apps_turn = self.apps.acquire(app.to_owned()).await;
                if let Some(uplink) = self.uplink.get().filter(|_| self.has_leader()) {
                    if let Some(room) = uplink.reserve().await.ok().filter(|_| self.has_leader()) {
                        room.send(question());
                    }
                } else if let Some(time) = relay() {
                    sleep(time).await;
                }
                drop((apps_turn, programs_turn));
                _ = timeout(pauses(), new_leader).await;
            }
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            never = Box::pin(asking) => never,
        }
    }
}

/// [Asks](Questions::ask_until) for the program that has `port`, through executors if there is no other way.
pub async fn run_errand<T>(
    port: &Port,
    errand: Errand,
    pauses: impl FnMut() -> Duration,
    answer: impl Future<Output = T>,
) -> T {
    let asker = (&*port.app(), Some(port.with(|stream| stream.program())));
    let relay = || {
        port.hub.switchboard().relay_errand(&errand);
        let bytes = postcard::to_extend(&errand, Vec::new()).ok()?.len();
        Some(RELAYED_BYTE_TAKES * u32::try_from(bytes).ok()?)
    };
    port.hub.questions.ask_until(asker, || errand.clone().into(), relay, pauses, answer).await
}
