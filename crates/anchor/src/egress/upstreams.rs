//! New connections to upstream servers, and idle ones that are used again.

use std::io;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use driftwood_net::{Network, Socket};
use driftwood_protocol::{ProgramId, Target};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::pool::Pool;
use crate::{Trust, outside};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Upstreams {
    network: Arc<dyn Network>,
    trust: Trust,
    idle: Mutex<Pool<Socket>>,
}

impl Upstreams {
    pub fn new(network: Arc<dyn Network>, trust: Trust) -> Self {
        Self { network, trust, idle: Mutex::new(Pool::new()) }
    }

    pub async fn dial(&self, to: &Target) -> io::Result<Socket> {
        let dial = async {
            let socket = self.network.connect(&to.authority()).await?;
            if to.scheme.is_encrypted() {
                self.trust.secure(&to.host, socket).await
            } else {
                Ok(socket)
            }
        };
        timeout(CONNECT_TIMEOUT, dial).await?
    }

    /// An idle connection of this program's, on which the server has neither sent anything nor
    /// closed.
    pub fn reuse(&self, program: ProgramId, to: &Target) -> Option<Socket> {
        loop {
            let mut socket = self.idle.lock().take(program, to)?;
            if is_quiet(&mut socket) {
                return Some(socket);
            }
        }
    }

    /// Takes back a connection on which both request and answer are complete.
    pub fn keep(&self, program: ProgramId, to: &Target, socket: Socket) {
        let displaced = self.idle.lock().keep(program, to.clone(), socket, Instant::now());
        displaced.into_iter().for_each(close);
    }

    pub fn close_idle(&self) {
        let now = Instant::now();
        std::iter::from_fn(|| self.idle.lock().poll_expired(now)).for_each(close);
    }
}

/// Closes cleanly if that needs no waiting, to spare the server's log a reset.
pub fn close(mut socket: Socket) {
    let writer = std::pin::Pin::new(&mut *socket.writer);
    _ = writer.poll_shutdown(&mut Context::from_waker(Waker::noop()));
}

fn is_quiet(socket: &mut Socket) -> bool {
    let mut cx = Context::from_waker(Waker::noop());
    outside::poll_read(&mut socket.reader, &mut cx, |_| ()).is_pending()
}
