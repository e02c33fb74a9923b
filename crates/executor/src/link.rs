//! The link to one anchor, which all programs share.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, handshake};
use driftwood_protocol::link::{FromAnchor, KEEPALIVE, ToAnchor};
use driftwood_protocol::{Boot, FormatRange, ProgramId, StreamId};
use parking_lot::RwLock;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::incarnation::{Mail, Mailbox};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL_MIN: Duration = Duration::from_millis(10);
const REDIAL_MAX: Duration = Duration::from_millis(250);
const SILENT_PINGS_MAX: u32 = 3;
const WRITE_MESSAGES_MAX: usize = 1024;

/// One connection to an anchor. What is sent after it has broken goes nowhere, and is made up for
/// by attaching to the next. The streams' windows bound its queue.
#[derive(Clone)]
pub struct Link(mpsc::UnboundedSender<ToAnchor>);

impl Link {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<ToAnchor>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub fn send(&self, message: ToAnchor) {
        _ = self.0.send(message);
    }
}

impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        self.0.same_channel(&other.0)
    }
}

/// Where each program's mail goes.
pub type Directory = RwLock<HashMap<ProgramId, Mailbox>>;

/// Keeps one anchor connected.
pub struct Dialler {
    pub network: Arc<dyn Network>,
    pub executor: Boot,
    pub anchor: Boot,
    pub address: String,
    pub directory: Arc<Directory>,
}

impl Dialler {
    /// Calls `changed` whenever the link comes or goes. All mail from one connection is posted
    /// before the next is announced, so a program can tell them apart by order alone.
    pub async fn run(self, changed: impl Fn(Option<Link>)) {
        let mut pause = REDIAL_MIN;
        loop {
            if let Ok(Ok((inbound, outbound))) = timeout(DIAL_TIMEOUT, self.dial()).await {
                let (link, queue) = Link::new();
                changed(Some(link.clone()));
                let Err(error) = tokio::select! {
                    biased;
                    written = write(outbound, queue) => written,
                    read = self.read(inbound, &link) => read,
                };
                tracing::warn!(anchor = %self.anchor, %error, "lost the link to an anchor");
                changed(None);
                pause = REDIAL_MIN;
            }
            sleep(pause).await;
            pause = REDIAL_MAX.min(pause * 2);
        }
    }

    /// A paused anchor still accepts connections, so a link counts only once it has answered.
    async fn dial(&self) -> io::Result<(Inbound, Outbound)> {
        let socket = self.network.connect(&self.address).await?;
        let (mut inbound, mut outbound) =
            handshake(socket, Encoding::Compact, FormatRange::SUPPORTED).await?;
        let Self { executor, anchor, .. } = *self;
        outbound.push(&ToAnchor::Hello { executor, anchor });
        outbound.send(&ToAnchor::Ping).await?;
        inbound.recv::<FromAnchor>().await?;
        Ok((inbound, outbound))
    }

    async fn read(&self, mut inbound: Inbound, link: &Link) -> io::Result<Never> {
        let mut pings = interval(KEEPALIVE);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut silent_pings = 0;
        loop {
            tokio::select! {
                biased;
                _ = pings.tick() => {
                    silent_pings += 1;
                    if silent_pings > SILENT_PINGS_MAX {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    link.send(ToAnchor::Ping);
                }
                first = inbound.recv() => {
                    silent_pings = 0;
                    let directory = self.directory.read();
                    self.post(&directory, first?);
                    while let Some(message) = inbound.try_recv()? {
                        self.post(&directory, message);
                    }
                }
            }
        }
    }

    fn post(&self, directory: &HashMap<ProgramId, Mailbox>, message: FromAnchor) {
        let anchor = self.anchor;
        let (program, mail) = match message {
            FromAnchor::Frame(program, serial, frame) => {
                (program, Mail::Frame(StreamId { anchor, serial }, frame))
            }
            FromAnchor::Attached { program, epoch, seen } => {
                (program, Mail::Attached { anchor, epoch, seen })
            }
            FromAnchor::Pong => return,
        };
        if let Some(mailbox) = directory.get(&program) {
            mailbox.post(mail);
        }
    }
}

type Never = std::convert::Infallible;

async fn write(
    mut outbound: Outbound,
    mut queue: mpsc::UnboundedReceiver<ToAnchor>,
) -> io::Result<Never> {
    let mut messages = Vec::new();
    while queue.recv_many(&mut messages, WRITE_MESSAGES_MAX).await > 0 {
        messages.drain(..).for_each(|message| outbound.push(&message));
        outbound.flush().await?;
    }
    Err(io::ErrorKind::BrokenPipe.into())
}
