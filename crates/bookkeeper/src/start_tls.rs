//! TLS to a bookie, which begins with one message in the clear.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use driftwood_tls::{Connector, Credentials};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

use crate::{Stream, Tcp, Transport};

/// The one request that exists only in version 3 of the protocol, as a frame of protobuf.
#[rustfmt::skip]
const START_TLS: [u8; 15] = [
    0, 0, 0, 11,                        // its length
    0x0a, 6, 0x08, 3, 0x10, 9, 0x18, 0, // header: version 3, operation START_TLS, transaction 0
    0xd2, 0x06, 0,                      // field 106: an empty StartTLSRequest
];
const MAX_ANSWER_BYTES: usize = 64;
const READ_BYTES: usize = 32 << 10;

/// TLS if there are credentials, and otherwise plain TCP.
pub fn transport(tls: Option<&Credentials>) -> Arc<dyn Transport> {
    match tls {
        Some(tls) => Arc::new(StartTls(tls.to_bookies())),
        None => Arc::new(Tcp),
    }
}

/// TCP that turns to TLS before anything else is sent.
#[derive(Clone, Debug)]
struct StartTls(Connector);

#[async_trait]
impl Transport for StartTls {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let mut stream = BufReader::with_capacity(READ_BYTES, Tcp.connect(address).await?);
        stream.write_all(&START_TLS).await?;
        // Anybody could have written the answer, so it is skipped. The handshake is the real one.
        let mut answer = [0; MAX_ANSWER_BYTES];
        let answer = answer.get_mut(..stream.read_u32().await? as usize);
        stream.read_exact(answer.ok_or(io::ErrorKind::InvalidData)?).await?;
        Ok(Box::new(self.0.secure(address, stream).await?))
    }

    async fn accepts(&self, address: &str) -> bool {
        Tcp.accepts(address).await
    }
}
