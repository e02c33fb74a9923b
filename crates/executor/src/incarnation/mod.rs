//! One incarnation, from its assignment to its last report. Each is one task.
//!
//! ```text
//!   rebuild ──▶ agree with the anchors ──▶ live ──▶ released, or ended
//!      ▲                  │
//!      └── another way ◀──┘ if either finds a divergence: without drafts, then from the fallback
//! ```
//!
//! The fallback also goes first if the store is down, and only that is on disk.
//!
//! Dropping the task at any point is as safe as a crash: whatever it has let out was durable.

mod allowance;
mod attachments;
mod cadence;
mod guest;
mod keeper;
mod live;
mod pace;
mod playback;
mod preparation;
mod replica;
mod streak;

use std::collections::VecDeque;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Assignment, Incarnation, Outcome, Report, Standby, Status};
use driftwood_protocol::link::{Retirement, Seen, ToAnchor};
use driftwood_protocol::{Boot, Epoch, Frame, Layer, Lineage, Offset, StreamId};
use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use self::attachments::{Anchor, Anchors};
use self::keeper::Done;
use self::live::Live;
pub use self::pace::{Limit, Pace};
pub use self::preparation::Preparation;
use self::replica::{Replica, Setback};
use crate::log::Output;
use crate::meters::Gauges;
use crate::services::{News, Services};

/// How long the end of a program waits for its console to be stored, and for how long the upload is
/// tried after that. Should it never succeed, `driftwood replay` prints the same text.
const CONSOLE_PATIENCE: Duration = Duration::from_secs(3);
const CONSOLE_KEPT_FOR: Duration = Duration::from_hours(1);

/// What an incarnation is told. The streams' windows bound how much can queue up.
pub enum Mail {
    Frame(StreamId, Frame),
    Attached { anchor: Boot, epoch: Epoch, seen: Vec<Seen> },
    Anchors(Anchors),
    ReadConsole { request: u64, from: Offset },
    ListStreams { request: u64 },
    Standby(Standby),
    Rebase(Layer),
    Done(Box<Done>),
    Halt(Halt),
}

/// The controller's reasons to end an incarnation.
#[derive(Clone, Copy)]
pub enum Halt {
    Release,
    Stop,
}

/// How an incarnation ends.
enum End {
    /// The program goes on elsewhere.
    Released,
    /// The same, but only with a build that can read it.
    Unreadable(String),
    /// The same, if a good copy of its checkpoint can be found.
    Unrestorable(String),
    Ended(Outcome),
}

impl From<Halt> for End {
    fn from(halt: Halt) -> Self {
        match halt {
            Halt::Release => Self::Released,
            Halt::Stop => Self::Ended(Outcome::Stopped),
        }
    }
}

impl From<Setback> for End {
    fn from(setback: Setback) -> Self {
        tracing::error!(%setback, "the incarnation cannot go on");
        match setback {
            Setback::Unfaithful(why) | Setback::Missing(why) | Setback::Corrupt(why) => {
                Self::Ended(Outcome::Diverged(why))
            }
            Setback::Unrestorable(why) => Self::Unrestorable(why),
            Setback::Trap(why) => Self::Ended(Outcome::Failed(why)),
            Setback::Unsupported(why) => Self::Unreadable(why),
            Setback::Host(_) => Self::Released,
        }
    }
}

/// The way to an incarnation.
#[derive(Clone)]
pub struct Mailbox {
    mail: mpsc::UnboundedSender<Mail>,
    halted: CancellationToken,
}

impl Mailbox {
    pub fn post(&self, mail: Mail) {
        _ = self.mail.send(mail);
    }

    /// Reaches an incarnation even while it waits for a store that is down.
    pub fn halt(&self, halt: Halt) {
        self.post(Mail::Halt(halt));
        self.halted.cancel();
    }
}

/// What stays the same through an incarnation's attempts to go live.
pub struct Life {
    services: Arc<Services>,
    id: Incarnation,
    app: String,
    gauges: Arc<Gauges>,
    mailbox: Mailbox,
    inbox: mpsc::UnboundedReceiver<Mail>,
    anchors: Anchors,
}

impl Life {
    pub fn new(
        services: Arc<Services>,
        id: Incarnation,
        app: String,
        gauges: Arc<Gauges>,
        anchors: Anchors,
    ) -> Self {
        let (mail, inbox) = mpsc::unbounded_channel();
        let mailbox = Mailbox { mail, halted: CancellationToken::new() };
        Self { services, id, app, gauges, mailbox, inbox, anchors }
    }

    pub fn mailbox(&self) -> Mailbox {
        self.mailbox.clone()
    }

    pub async fn run(mut self, assignment: Assignment, preparation: Option<Preparation>) {
        // A bug that one guest provokes must cost its neighbours nothing.
        let life = AssertUnwindSafe(self.live(assignment, preparation)).catch_unwind();
        let end = life.await.unwrap_or(End::Released);
        self.gauges.memory_bytes.set(0);
        // In case a copy that has gone bad is why.
        self.services.cache.distrust(&self.id.program.prefix());
        let status = match end {
            End::Released => Status::Released(self.services.log.sync().await),
            End::Unreadable(why) => Status::Unreadable(self.services.log.sync().await, why),
            End::Unrestorable(why) => Status::Unrestorable(self.services.log.sync().await, why),
            End::Ended(outcome) => {
                let Incarnation { program, epoch } = self.id;
                let retire = ToAnchor::Retire(Retirement { program, epoch });
                let links = self.anchors.values().filter_map(|anchor| anchor.link.clone());
                self.services
                    .log
                    .submit(None, links.map(|link| Output::Anchor(link, retire.clone())));
                Status::Ended(self.services.log.sync().await, outcome)
            }
        };
        self.report(status);
    }

    async fn live(&mut self, assignment: Assignment, mut preparation: Option<Preparation>) -> End {
        let (mut divergences, mut awaits_repair) = (Vec::new(), false);
        let mut lineages: VecDeque<_> = assignment.history.lineages().collect();
        let mut may_give_way = true;
        while let Some(lineage) = lineages.pop_front() {
            let (services, program) = (self.services.clone(), self.id.program);
            let give_way = services.until_only_fallback_is_left(program, &assignment.history);
            let rebuilt = tokio::select! {
                biased;
                // Boxed, so that an idle program does not carry the memory of its restore.
                rebuilt = Box::pin(self.rebuild(&assignment, lineage, preparation.take())) => rebuilt,
                () = Box::pin(give_way), if std::mem::take(&mut may_give_way) => {
                    lineages.push_back(lineage);
                    continue;
                }
            };
            let attempt = match rebuilt {
                Ok(replica) => Live::run(self, replica).await,
                Err(end) => Err(end),
            };
            match attempt {
                Err(End::Ended(Outcome::Diverged(why))) => {
                    self.services.report_revocation(&assignment.spec, self.id.epoch, &why);
                    // Before its drafts, a lineage has a checkpoint of its own to try.
                    if self.services.tray.discard(program) {
                        lineages.push_front(lineage);
                    } else {
                        divergences.push(why);
                    }
                }
                Err(End::Unrestorable(why)) => {
                    self.services.report_revocation(&assignment.spec, self.id.epoch, &why);
                    divergences.push(why);
                    awaits_repair = true;
                }
                Ok(end) | Err(end) => return end,
            }
        }
        let why = divergences.join("\nand from the checkpoint before: ");
        if awaits_repair { End::Unrestorable(why) } else { End::Ended(Outcome::Diverged(why)) }
    }

    async fn rebuild(
        &mut self,
        assignment: &Assignment,
        lineage: &Lineage,
        preparation: Option<Preparation>,
    ) -> Result<Replica, End> {
        let services = self.services.clone();
        let build = async {
            let (spec, earlier) = (&assignment.spec, Preparation::finish(preparation).await);
            let ahead_us = earlier.as_ref().map_or(0, |earlier| earlier.recovery.total_us());
            let built = Replica::build(&services, spec, lineage, earlier).await;
            if let Err(Setback::Missing(_) | Setback::Unrestorable(_)) = built {
                // A zombie's lineage may have been deleted by right. It never gets past this.
                services.log.sync().await;
            }
            let mut replica = built?;
            replica.recovery.ahead_us = ahead_us.min(replica.recovery.total_us());
            Ok::<_, Setback>(replica)
        };
        Ok(self.unless_halted(build).await??)
    }

    async fn unless_halted<T>(&mut self, work: impl Future<Output = T>) -> Result<T, End> {
        if let Some(done) = self.mailbox.halted.run_until_cancelled(work).await {
            return Ok(done);
        }
        loop {
            if let Mail::Halt(halt) = self.next_mail().await {
                return Err(halt.into());
            }
        }
    }

    async fn next_mail(&mut self) -> Mail {
        self.inbox.recv().await.expect("we hold a sender ourselves")
    }

    /// Keeps the program's stdout and stderr readable after it is gone.
    async fn save_console(&self, (from, bytes): (Offset, Vec<u8>)) {
        self.services.log.sync().await;
        let key = self.id.program.console_key();
        let object = bytes::Bytes::from([&from.0.to_be_bytes()[..], &bytes].concat());
        let services = self.services.clone();
        let put = tokio::spawn(async move {
            let put = services.insist(|| services.cache.store().put(&key, object.clone()));
            if !matches!(timeout(CONSOLE_KEPT_FOR, put).await, Ok(Ok(()))) {
                tracing::warn!(key, "a program's console could not be saved");
            }
        });
        _ = timeout(CONSOLE_PATIENCE, put).await;
    }

    /// What operators see of a program passes the gate too, so it is never taken back.
    fn answer(&self, report: Report) {
        let output = Output::Controller(self.services.reports.clone(), Box::new(report));
        self.services.log.submit(None, [output]);
    }

    fn report(&self, status: Status) {
        self.services.tell(News::Status(self.id, status));
    }
}
