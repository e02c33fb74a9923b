//! Plain TCP on which both ends prove that they know one key.
//!
//! It keeps a machine's other users out of a cluster on loopback, where they cannot read or alter
//! anybody's traffic but can connect to any port, or take over one that a dead node has left. It
//! encrypts nothing, so between machines it is no substitute for TLS.
//!
//! ```text
//!   dialer    nonce ──▶                       ──▶ proof, and its first message
//!   listener            ◀── nonce, and proof
//! ```
//!
//! A proof covers both nonces, the prover's side and the listener's port. So it cannot be replayed,
//! reflected, or relayed from one port to another.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use driftwood_protocol::control::Secret;
use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::pre_auth::PreAuthQueue;
use crate::{DatagramReceiver, DatagramSender, Listener, Network, Socket, Tcp};

const PROOF_BYTES: usize = 32;

type Nonce = [u8; 16];

/// TCP among those who know this key.
#[derive(Clone, Debug)]
pub struct SharedKey(Arc<Secret>);

#[derive(Clone, Copy)]
enum Side {
    Dialer,
    Listener,
    /// A listener that speaks some other protocol.
    Server,
}

#[async_trait]
impl Network for SharedKey {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        self.authenticate(address, self.reach(address).await?).await
    }

    async fn reach(&self, address: &str) -> io::Result<Socket> {
        Tcp.connect(address).await
    }

    async fn authenticate(&self, address: &str, mut socket: Socket) -> io::Result<Socket> {
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let port = port.ok_or(io::ErrorKind::InvalidInput)?;
        let mut nonces = [rand::random(), Nonce::default()];
        socket.writer.write_all(&nonces[0]).await?;
        socket.reader.read_exact(&mut nonces[1]).await?;
        verify(&mut socket, self.mac(Side::Listener, port, nonces)).await?;
        prove(&mut socket, self.mac(Side::Dialer, port, nonces)).await?;
        Ok(socket)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(self.protect(Tcp.listen(address).await?))
    }

    fn protect(&self, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        let (key, port) = (self.clone(), listener.port());
        let authenticate = move |socket| {
            let key = key.clone();
            async move { key.admit(socket, port).await.ok() }
        };
        Box::new(PreAuthQueue::new(listener, authenticate))
    }

    fn datagram_sender(&self, address: &str) -> io::Result<Box<dyn DatagramSender>> {
        Tcp.datagram_sender(address)
    }

    async fn datagram_receiver(&self, address: &str) -> io::Result<Box<dyn DatagramReceiver>> {
        Tcp.datagram_receiver(address).await
    }
}

impl SharedKey {
    /// Anybody can collect proofs, so the key must be too long to guess.
    pub fn new(key: Secret) -> Self {
        Self(Arc::new(key))
    }

    /// What the holder of `port` answers to `challenge`, in a protocol that is open to callers
    /// without the key. It is of no use for another port, or for joining the nodes.
    pub fn answer(&self, port: u16, challenge: [u8; 16]) -> [u8; PROOF_BYTES] {
        self.mac(Side::Server, port, [challenge; 2]).finalize().into_bytes().into()
    }

    async fn admit(&self, mut socket: Socket, port: u16) -> io::Result<Socket> {
        let mut nonces = [Nonce::default(), rand::random()];
        socket.reader.read_exact(&mut nonces[0]).await?;
        socket.writer.write_all(&nonces[1]).await?;
        prove(&mut socket, self.mac(Side::Listener, port, nonces)).await?;
        verify(&mut socket, self.mac(Side::Dialer, port, nonces)).await?;
        Ok(socket)
    }

    fn mac(&self, side: Side, port: u16, nonces: [Nonce; 2]) -> Hmac<Sha256> {
        let mac = Hmac::new_from_slice(self.0.0.as_bytes()).expect("HMAC takes any key");
        mac.chain_update([side as u8])
            .chain_update(port.to_be_bytes())
            .chain_update(nonces.as_flattened())
    }
}

async fn prove(socket: &mut Socket, mac: Hmac<Sha256>) -> io::Result<()> {
    socket.writer.write_all(&mac.finalize().into_bytes()).await
}

async fn verify(socket: &mut Socket, mac: Hmac<Sha256>) -> io::Result<()> {
    let mut proof = [0; PROOF_BYTES];
    socket.reader.read_exact(&mut proof).await?;
    mac.verify_slice(&proof).map_err(|_| {
        io::Error::new(io::ErrorKind::PermissionDenied, "the peer has another node key, or none")
    })
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    fn key(text: &str) -> SharedKey {
        SharedKey::new(Secret(text.into()))
    }

    #[tokio::test]
    async fn neither_another_key_nor_a_relay_from_another_port_gets_a_connection() {
        let mut listener = key("ours").listen("127.0.0.1:0").await.unwrap();
        let address = format!("127.0.0.1:{}", listener.port());
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (relay_address, target) = (relay.local_addr().unwrap().to_string(), address.clone());
        tokio::spawn(async move {
            let (mut victim, _) = relay.accept().await?;
            tokio::io::copy_bidirectional(&mut victim, &mut TcpStream::connect(target).await?).await
        });
        let callers = async {
            assert!(key("theirs").connect(&address).await.is_err());
            assert!(key("ours").connect(&relay_address).await.is_err());
            let mut forger = TcpStream::connect(&address).await.unwrap();
            forger.write_all(&[0; size_of::<Nonce>() + PROOF_BYTES]).await.unwrap();
            forger.read_to_end(&mut Vec::new()).await.unwrap();
            key("ours").connect(&address).await.unwrap().writer.write_u8(7).await.unwrap();
        };
        let first_admitted = async { listener.accept().await.unwrap().reader.read_u8().await };
        assert_eq!(tokio::join!(callers, first_admitted).1.unwrap(), 7);
    }
}
