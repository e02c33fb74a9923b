//! How an anchor's new process takes over from the old one, on the same machine.
//!
//! ```text
//!   new                                  old
//!    ── Request: its format levels ──────▶
//!    ◀─ Offer: boot and listeners ────────    goes on serving
//!    ── Freeze ──────────────────────────▶  ┐
//!    ◀─ State, and every socket ──────────  │ users stall
//!    ── Loaded ──────────────────────────▶  │
//!    ◀─ Go ───────────────────────────────  ┘
//!    ◀─ Visitor, Visitor, ... ────────────    and exits
//! ```
//!
//! The old process alone decides, by sending `Go` or not. Until then it can go on, since the new one
//! touches no socket. So once the new one has said `Loaded`, it gives up only by making a `Go` fail,
//! and the old one never goes on once it has said `Go`.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::pin::pin;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, anyhow, bail};
use driftwood_anchor::{Anchor, Frozen, Handover, OutsideTcp};
use driftwood_net::Socket;
use driftwood_protocol::timeouts::{HANDOVER_COPYING_MAX, HANDOVER_MAX};
use driftwood_protocol::{Boot, FormatRange};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::{Deserialize, Serialize};
use tokio::net::UnixListener;
use tokio::time::{Instant, sleep, timeout};

use super::channel::{self, Channel, Step};
use crate::report::{Help, failure};

/// How long either process waits for the other while nobody is stalled.
pub const PREPARATION_MAX: Duration = Duration::from_secs(20);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// Several times what it takes to send and load so much state on an idle machine.
const COPYING_PER_MIB: Duration = Duration::from_millis(15);

/// What the cluster knows a boot by, and so cannot change with its process.
pub type Identity = BTreeMap<String, String>;

/// Every socket on which an anchor listens.
pub struct Ports {
    pub users: TcpListener,
    pub links: TcpListener,
    pub metrics: Option<TcpListener>,
    pub successors: UnixListener,
}

#[derive(Serialize, Deserialize)]
struct Offer {
    boot: Boot,
    identity: Identity,
    /// This field and the request keep their form, so that any two builds can tell why they refuse.
    formats: FormatRange,
    sockets: usize,
}

/// The old process's side.
pub struct Incumbent {
    pub handover: Handover,
    pub ports: Ports,
    pub boot: Boot,
    pub identity: Identity,
}

impl Incumbent {
    /// Returns once another process has taken everything over.
    pub async fn await_successor(self) {
        let (mut channel, frozen) = loop {
            match self.receive_caller().await {
                Ok(successor) => break successor,
                Err(error) => tracing::warn!("not replaced, and going on: {error:#}"),
            }
            sleep(ACCEPT_RETRY).await;
        };
        let (sockets, mut departures) = frozen.commit();
        // A connection that the successor resets stays open for as long as we hold it too.
        drop(sockets);
        if let Err(error) = name_main_process(&channel) {
            tracing::error!(%error, "cannot tell systemd of the new process");
        }
        while let Some((state, socket)) = departures.next().await {
            let sent = channel.send(Step::Visitor, &state, &[descriptor(&socket)]).await;
            if let Err(error) = sent {
                return tracing::warn!(%error, "cannot send users on to the new process");
            }
        }
    }

    async fn receive_caller(&self) -> anyhow::Result<(Channel, Frozen)> {
        let mut channel = Channel::new(self.ports.successors.accept().await?.0)?;
        let caller = channel.caller().and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        // One that hangs would hold on to our sockets.
        let kill = |_| {
            _ = caller.as_ref().map(|caller| pidfd_send_signal(caller, Signal::KILL));
            anyhow!("the new process took too long, and was killed")
        };
        let offered = timeout(PREPARATION_MAX, self.offer(&mut channel)).await;
        offered.map_err(kill)?.context("the new process gave up")?;

        let (began, frozen) = (Instant::now(), self.handover.freeze().await);
        let state = frozen.state();
        let transfer = async {
            let sockets = Vec::from_iter(frozen.sockets().map(descriptor));
            channel.send(Step::State, &state, &sockets).await?;
            channel.receive(Step::Loaded).await?;
            channel.send(Step::Go, &[], &[]).await?;
            let (sockets, bytes, frozen_for) = (sockets.len(), state.len(), began.elapsed());
            tracing::info!(sockets, bytes, ?frozen_for, "handed over to a new process");
            io::Result::Ok(())
        };
        let problem = match timeout(time_to_take_over(state.len()), transfer).await {
            Ok(Ok(())) => return Ok((channel, frozen)),
            Ok(Err(error)) => anyhow!(error).context("the new process gave up"),
            Err(elapsed) => kill(elapsed),
        };
        frozen.thaw();
        Err(problem)
    }

    async fn offer(&self, channel: &mut Channel) -> anyhow::Result<()> {
        let theirs: FormatRange = serde_json::from_slice(&channel.receive(Step::Request).await?.0)?;
        let Ports { users, links, metrics, successors } = &self.ports;
        let mut listeners = vec![successors.as_fd(), users.as_fd(), links.as_fd()];
        listeners.extend(metrics.as_ref().map(AsFd::as_fd));
        let offer = Offer {
            boot: self.boot,
            identity: self.identity.clone(),
            formats: FormatRange::SUPPORTED,
            sockets: self.handover.sockets(),
        };
        channel.send(Step::Offer, &serde_json::to_vec(&offer)?, &listeners).await?;
        channel.receive(Step::Freeze).await?;
        Ok(theirs.check_peer()?)
    }
}

/// Users who send faster than their programs read decide how much state there is, and must not be
/// able to prevent a replacement.
fn time_to_take_over(state_bytes: usize) -> Duration {
    let mib = u32::try_from(state_bytes >> 20).unwrap_or(u32::MAX);
    HANDOVER_MAX + HANDOVER_COPYING_MAX.min(COPYING_PER_MIB * mib)
}

fn descriptor(socket: &Socket) -> BorrowedFd<'_> {
    let descriptor = socket.descriptor.expect("the outside network is TCP");
    // SAFETY: it stays open for as long as the socket that we borrow.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}

/// Without this, systemd would take our exit for the anchor's, and kill the successor.
fn name_main_process(channel: &Channel) -> io::Result<()> {
    let (Ok(path), Some(pid)) = (env::var("NOTIFY_SOCKET"), channel.caller()) else {
        return Ok(());
    };
    let address = match path.strip_prefix('@') {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&path),
    };
    let message = format!("MAINPID={}", pid.as_raw_pid());
    UnixDatagram::unbound()?.send_to_addr(message.as_bytes(), &address?).map(drop)
}

/// The new process's side.
pub struct Predecessor {
    channel: Channel,
    offer: Offer,
}

impl Predecessor {
    /// Asks the anchor that runs in `dir` for its listeners.
    pub async fn call(dir: &Path) -> anyhow::Result<(Self, Ports)> {
        let (channel, offer, listeners) = request_offer(dir).await?;
        let offer: Offer = serde_json::from_slice(&offer)?;
        offer.formats.check_peer().context("cannot take over from the anchor that runs here")?;

        let mut listeners = listeners.into_iter();
        let [Some(successors), Some(users), Some(links), metrics] =
            [(); 4].map(|()| listeners.next())
        else {
            bail!("the old process has kept its listeners");
        };
        make_room(&users, offer.sockets);
        let ports = Ports {
            users: users.into(),
            links: links.into(),
            metrics: metrics.map(Into::into),
            successors: UnixListener::from_std(successors.into())?,
        };
        Ok((Self { channel, offer }, ports))
    }

    pub fn boot(&self) -> Boot {
        self.offer.boot
    }

    /// Once this has succeeded, `anchor` has all the connections. Otherwise the old process has.
    pub async fn replace(
        mut self,
        anchor: &mut Anchor,
        ours: &Identity,
        called_off: impl Future<Output = anyhow::Error>,
    ) -> anyhow::Result<()> {
        for (what, old) in &self.offer.identity {
            if let Some(new) = ours.get(what).filter(|new| *new != old) {
                return Err(failure(
                    format!("the anchor's {what} would change from `{old}` to `{new}`"),
                    "that takes a drain and a restart",
                ));
            }
        }
        let (channel, handover) = (&mut self.channel, anchor.handover());
        let mut called_off = pin!(called_off);
        let state = tokio::select! {
            biased;
            why = &mut called_off => return Err(why),
            state = timeout(PREPARATION_MAX, async {
                channel.send(Step::Freeze, &[], &[]).await?;
                channel.receive(Step::State).await
            }) => state,
        };
        let (state, sockets) = state?.context("the old process has sent no state")?;
        let sockets = sockets.into_iter().map(OutsideTcp::inherit).collect::<io::Result<_>>()?;
        let loaded = handover.load(&state, sockets)?;
        channel.send(Step::Loaded, &[], &[]).await?;
        let why = tokio::select! {
            biased;
            why = called_off => channel.refuse_more().map(|()| why).unwrap_or_else(Into::into),
            _ = channel.until_readable() => anyhow!("the old process has not let go"),
        };
        channel.receive(Step::Go).await.map_err(|_| why)?;
        anchor.take_over(loaded);

        let arrivals = handover.arrivals();
        tokio::spawn(async move {
            while let Ok((state, mut sockets)) = self.channel.receive(Step::Visitor).await
                && let Some(socket) = sockets.pop()
            {
                let socket = OutsideTcp::inherit(socket);
                if let Err(error) = socket.and_then(|socket| arrivals.welcome(&state, socket)) {
                    tracing::warn!(%error, "cannot take a user from the old process");
                }
            }
        });
        Ok(())
    }
}

/// Whether a process holds the anchor in `dir`. One that has let go makes no more offers.
pub async fn is_serving(dir: &Path) -> bool {
    request_offer(dir).await.is_ok()
}

async fn request_offer(dir: &Path) -> anyhow::Result<(Channel, Vec<u8>, Vec<OwnedFd>)> {
    let mut channel = Channel::connect(dir)
        .await
        .with_context(|| format!("cannot reach an anchor in {}", dir.display()))
        .help("only one that runs can be replaced; start one that has stopped")?;
    let ask = async {
        channel.send(Step::Request, &serde_json::to_vec(&FormatRange::SUPPORTED)?, &[]).await?;
        channel.receive(Step::Offer).await
    };
    let answer = timeout(PREPARATION_MAX, ask).await.map_err(io::Error::from).flatten();
    let (offer, listeners) = answer.context("the old process does not answer")?;
    Ok((channel, offer, listeners))
}

/// Each time that a process with several threads doubles its table of descriptors, the kernel waits
/// for an RCU grace period. This gets that over with before any user is stalled.
fn make_room(any: &OwnedFd, sockets: usize) {
    let highest = i32::try_from(sockets + sockets / 4 + 256).unwrap_or(i32::MAX);
    _ = fcntl_dupfd_cloexec(any, highest);
}

impl Ports {
    /// For a new boot.
    pub fn bind(
        dir: &Path,
        users: &str,
        links: &str,
        metrics: Option<&str>,
    ) -> anyhow::Result<Self> {
        /// When an anchor dies, all its users reconnect to the others at once.
        const BACKLOG: i32 = 4096;
        let bind = |address: &str| {
            let bound = TcpListener::bind(address).and_then(|listener| {
                rustix::net::listen(&listener, BACKLOG)?;
                listener.set_nonblocking(true).map(|()| listener)
            });
            bound.with_context(|| format!("cannot listen on {address}"))
        };
        let (users, links, metrics) = (bind(users)?, bind(links)?, metrics.map(bind).transpose()?);
        // Last, so that a second anchor that was started by mistake does not take it from the first.
        let successors = channel::listen(dir)
            .with_context(|| format!("cannot make a socket in {}", dir.display()))?;
        Ok(Self { users, links, metrics, successors })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_successor_gets_more_time_for_more_state_but_never_a_whole_stall() {
        assert_eq!(time_to_take_over(100_000), HANDOVER_MAX);
        assert!(time_to_take_over(512 << 20) > 4 * HANDOVER_MAX);
        assert!(time_to_take_over(usize::MAX) < PREPARATION_MAX);
    }
}
