//! TLS connections whose state is plain data, so that they can go on in another process.
//!
//! rustls makes the handshake, checks the certificates and chooses the keys. It can then give those
//! up, as it does for kernel TLS, but it cannot take them back. So everything after the handshake is
//! done here, by [`Records`], for every such connection and not only for one that has moved.

mod keys;
mod records;

use std::io;
use std::sync::Arc;

use keys::Keys;
use parking_lot::Mutex;
pub use records::Records;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, Connection, KeyLog, ServerConfig, ServerConnection};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The longest chain of certificates, in the shortest records that a peer can ask for, needs half.
const HANDSHAKE_RECORDS_MAX: usize = 256;

impl Records {
    /// Answers a client's handshake.
    pub async fn accept(
        config: &ServerConfig,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Self> {
        let (mut config, secrets) = (config.clone(), Arc::<TrafficSecrets>::default());
        (config.enable_secret_extraction, config.key_log) = (true, secrets.clone());
        let connection = ServerConnection::new(config.into()).map_err(invalid)?;
        Ok(shake_hands(connection.into(), &secrets, stream).await?.0)
    }

    /// Starts TLS, and checks that the server is `host`. Also says which of `protocols`, which are
    /// offered by ALPN, it agreed to.
    pub async fn connect(
        config: &ClientConfig,
        host: &str,
        protocols: &[&str],
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<(Self, Option<Vec<u8>>)> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let (mut config, secrets) = (config.clone(), Arc::<TrafficSecrets>::default());
        (config.enable_secret_extraction, config.key_log) = (true, secrets.clone());
        config.alpn_protocols = protocols.iter().copied().map(Vec::from).collect();
        let connection = ClientConnection::new(config.into(), name).map_err(invalid)?;
        shake_hands(connection.into(), &secrets, stream).await
    }
}

/// rustls is given one record at a time, so that it holds nothing of what follows the handshake.
async fn shake_hands(
    mut connection: Connection,
    secrets: &TrafficSecrets,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<(Records, Option<Vec<u8>>)> {
    let (mut received, mut count) = (Vec::new(), 0);
    send_pending(&mut connection, stream).await?;
    while connection.is_handshaking() {
        let Some(length) = records::whole_record(&received).map_err(invalid)? else {
            received.reserve(4 << 10);
            if stream.read_buf(&mut received).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "tls handshake eof"));
            }
            continue;
        };
        count += 1;
        if count > HANDSHAKE_RECORDS_MAX {
            return Err(invalid("the handshake is cut into too many records"));
        }
        let handled = handle_record(&mut connection, &received[..length]);
        received.drain(..length);
        // After a failure, this sends the alert that says why.
        handled.and(send_pending(&mut connection, stream).await)?;
    }
    let is_client = matches!(connection, Connection::Client(_));
    let agreed = connection.alpn_protocol().map(Vec::from);
    let extracted = connection.dangerous_extract_secrets().map_err(invalid)?;
    let [client, server] = std::mem::take(&mut *secrets.0.lock());
    let (ours, theirs) = if is_client { (client, server) } else { (server, client) };
    let (sending, receiving) = (Keys::new(extracted.tx, ours)?, Keys::new(extracted.rx, theirs)?);
    Ok((Records::new(sending, receiving, is_client, &received), agreed))
}

fn handle_record(connection: &mut Connection, mut record: &[u8]) -> io::Result<()> {
    while !record.is_empty() {
        if connection.read_tls(&mut record)? == 0 {
            return Err(invalid("the peer closed the connection during the handshake"));
        }
        connection.process_new_packets().map_err(invalid)?;
    }
    Ok(())
}

async fn send_pending(
    connection: &mut Connection,
    stream: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let mut bytes = Vec::new();
    while connection.wants_write() {
        connection.write_tls(&mut bytes)?;
    }
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// The client's and the server's, under TLS 1.3. A key update derives the next keys from them, and
/// a key log is the only way in which rustls tells them.
#[derive(Default)]
struct TrafficSecrets(Mutex<[Option<Vec<u8>>; 2]>);

const LABELS: [&str; 2] = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];

impl KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        if let Some(side) = LABELS.iter().position(|known| *known == label) {
            self.0.lock()[side] = Some(secret.to_vec());
        }
    }
}

impl std::fmt::Debug for TrafficSecrets {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("<secrets>")
    }
}

fn invalid(problem: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}

#[cfg(test)]
mod tests;
