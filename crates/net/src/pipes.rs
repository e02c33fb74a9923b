//! A network in memory, on which a paused clock can skip ahead.

use std::collections::BTreeMap;
use std::io;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::{Listener, Network, Socket};

/// Whoever listens is given the next port of `127.0.0.1`, whatever it asked for.
#[derive(Default)]
pub struct Pipes(Mutex<BTreeMap<String, mpsc::UnboundedSender<Socket>>>);

struct PipeListener(u16, mpsc::UnboundedReceiver<Socket>);

#[async_trait]
impl Network for Pipes {
    fn pair(&self) -> io::Result<(Socket, Socket)> {
        let (near, far) = tokio::io::duplex(64 << 10);
        Ok((Socket::new(near), Socket::new(far)))
    }

    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let (near, far) = tokio::io::duplex(64 << 10);
        let answered = self.0.lock().get(address).is_some_and(|d| d.send(Socket::new(far)).is_ok());
        answered.then(|| Socket::new(near)).ok_or(io::ErrorKind::ConnectionRefused.into())
    }

    async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        let (mut listeners, (sender, incoming)) = (self.0.lock(), mpsc::unbounded_channel());
        let port = u16::try_from(listeners.len() + 1).map_err(io::Error::other)?;
        listeners.insert(format!("127.0.0.1:{port}"), sender);
        Ok(Box::new(PipeListener(port, incoming)))
    }
}

#[async_trait]
impl Listener for PipeListener {
    async fn accept(&mut self) -> io::Result<Socket> {
        self.1.recv().await.ok_or(io::ErrorKind::NotConnected.into())
    }

    fn port(&self) -> u16 {
        self.0
    }
}
