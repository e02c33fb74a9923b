//! One listening socket, held by every controller of a machine.
//!
//! A connection goes to whichever holder accepts it, so the port answers for as long as one of them
//! runs. `SO_REUSEPORT` would not do: the kernel goes on dealing connections to a paused process.
//!
//! The first controller opens the port, and a Unix socket named after it. Later ones connect to
//! that and are passed both descriptors, so the two last exactly as long as some holder does.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::process::geteuid;
use tokio::sync::oneshot;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const HANDOVER_LIMIT: Duration = Duration::from_secs(2);
const ATTEMPTS_PER_WARNING: u32 = 200;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(2));

/// Becomes a holder of the port before it returns, unless all present holders are paused. Then the
/// future waits for one to resume or die.
pub(super) fn join(
    address: SocketAddr,
) -> impl Future<Output = io::Result<tokio::net::TcpListener>> {
    let (first_try, (joined, port)) = (SharedPort::acquire(address), oneshot::channel());
    let holder = thread::Builder::new().name("shared-port".into()).spawn(move || {
        let shared = first_try.unwrap_or_else(|_| SharedPort::acquire_with_retries(address));
        _ = joined.send(shared.port.try_clone());
        shared.hand_out()
    });
    async {
        holder?;
        tokio::net::TcpListener::from_std(port.await.map_err(io::Error::other)??)
    }
}

struct SharedPort {
    port: TcpListener,
    handover: UnixListener,
}

impl SharedPort {
    fn acquire_with_retries(address: SocketAddr) -> Self {
        let mut attempts = 0;
        loop {
            attempts += 1;
            match Self::acquire(address) {
                Ok(shared) => return shared,
                Err(error) if attempts % ATTEMPTS_PER_WARNING == 0 => {
                    tracing::warn!(%error, "cannot listen on {address} yet");
                }
                // The last holder may be halfway through dying.
                Err(_) => {}
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    fn acquire(address: SocketAddr) -> io::Result<Self> {
        let name = unix::SocketAddr::from_abstract_name(format!("driftwood/{address}"))?;
        let Ok(handover) = UnixListener::bind_addr(&name) else {
            return Self::receive(&UnixStream::connect_addr(&name)?);
        };
        let port = TcpListener::bind(address)?;
        port.set_nonblocking(true)?;
        Ok(Self { port, handover })
    }

    fn receive(holder: &UnixStream) -> io::Result<Self> {
        check_owner(holder)?;
        holder.set_read_timeout(Some(HANDOVER_LIMIT))?;
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        recvmsg(holder, &mut [IoSliceMut::new(&mut [0])], &mut ancillary, RecvFlags::CMSG_CLOEXEC)?;
        if let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = ancillary.drain().next()
            && let (Some(port), Some(handover)) = (sockets.next(), sockets.next())
        {
            return Ok(Self { port: port.into(), handover: handover.into() });
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn hand_out(&self) -> ! {
        loop {
            match self.handover.accept() {
                // One that has given up will call again.
                Ok((newcomer, _)) => _ = self.send(&newcomer),
                Err(_) => thread::sleep(RETRY_PAUSE),
            }
        }
    }

    fn send(&self, newcomer: &UnixStream) -> io::Result<()> {
        check_owner(newcomer)?;
        let sockets = [self.port.as_fd(), self.handover.as_fd()];
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        ancillary.push(SendAncillaryMessage::ScmRights(&sockets));
        sendmsg(newcomer, &[IoSlice::new(&[0])], &mut ancillary, SendFlags::NOSIGNAL)?;
        Ok(())
    }
}

/// An abstract name has no permissions, and whoever holds the port is sent the token.
fn check_owner(peer: &UnixStream) -> io::Result<()> {
    if socket_peercred(peer)?.uid == geteuid() {
        return Ok(());
    }
    Err(io::Error::other("another user's process is at the other end"))
}
