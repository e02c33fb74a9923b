//! `driftwood connect`.

use std::io;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use driftwood_anchor::Trust;
use driftwood_controller::api::Client;
use driftwood_http::Response;
use driftwood_http::websocket::frame::{BINARY, CLOSE, PING, PONG, TEXT};
use driftwood_resuming::frames::{Decoder, encode};
use driftwood_resuming::{Dialler, carry};
use futures::future::{FutureExt, join};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::net::TcpStream;
use tokio::signal::ctrl_c;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;
use url::Url;

use crate::commands::print::emit;

const BUFFER_BYTES: usize = 64 << 10;
const MESSAGE_BYTES_MAX: usize = 64 << 20;
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(1);

/// Talk to a program over a WebSocket that outlives lost networks and anchors
///
/// Each line of input is sent as one message, and each of the program's messages is printed on a line.
/// It goes on until the program closes the connection, or until Ctrl-C.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The program
    name: String,
    /// The path that the program sees
    #[arg(long, default_value = "/")]
    path: String,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let urls = client.inspect(&self.name).await?.program.urls.into_values();
        let urls = urls.map(|url| Url::parse(&(url + self.path.trim_start_matches('/'))));
        let urls = urls.collect::<Result<Vec<_>, _>>()?;
        let first = urls.first().context("no anchor takes users; see `driftwood status`")?;
        let path = first[url::Position::BeforePath..url::Position::AfterQuery].to_owned();
        let has_tls = urls.iter().any(|url| url.scheme() == "wss");
        let trust = if has_tls { Trust::system_and(&[])? } else { Trust::nobody() };
        let anchors = Anchors { urls, tls: trust.client_config().into() };

        let ((near, far), secret) =
            (duplex(BUFFER_BYTES), format!("{:032x}", rand::random::<u128>()));
        let talked = async {
            tokio::select! {
                talked = talk(near, &path) => talked,
                interrupted = ctrl_c() => Ok(interrupted?),
            }
        };
        let (carried, talked) = tokio::select! {
            both = join(carry(far, secret, &anchors), talked) => both,
            () = ctrl_c().then(|_| sleep(GOODBYE_TIMEOUT)) => return Ok(()),
        };
        carried.context("the connection is lost")?;
        talked
    }
}

struct Anchors {
    urls: Vec<Url>,
    tls: TlsConnector,
}

impl Dialler for Anchors {
    type Socket = Either<TcpStream, TlsStream<TcpStream>>;

    fn anchors(&self) -> usize {
        self.urls.len()
    }

    async fn dial(&self, index: usize) -> io::Result<(String, Self::Socket)> {
        let url = &self.urls[index];
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let socket =
            TcpStream::connect((&*host, url.port_or_known_default().unwrap_or_default())).await?;
        socket.set_nodelay(true)?;
        let socket = if url.scheme() == "wss" {
            Either::Right(
                self.tls.connect(host.try_into().map_err(io::Error::other)?, socket).await?,
            )
        } else {
            Either::Left(socket)
        };
        Ok((url.authority().to_owned(), socket))
    }
}

async fn talk(mut stream: DuplexStream, path: &str) -> anyhow::Result<()> {
    let request =
        format!("GET {path} HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut received = Vec::new();
    let (head, length) = loop {
        ensure!(stream.read_buf(&mut received).await? > 0, "the program did not answer");
        if let Some(head) = Response::parse(&received)? {
            break head;
        }
    };
    ensure!(
        head.status == 101,
        "the program takes no WebSocket there: it answered {}",
        head.status
    );

    let ((reader, mut writer), (frames, mut unsent)) = (split(stream), mpsc::channel(16));
    let lines = frames.clone();
    // Reading a terminal cannot be cancelled, so this thread is left behind.
    std::thread::spawn(move || {
        io::stdin()
            .lines()
            .map_while(Result::ok)
            .try_for_each(|it| lines.blocking_send(frame(TEXT, it.as_bytes())))
    });
    let mut printing = pin!(print_messages((&received[length..]).chain(reader), &frames));
    let sending = async {
        while let Some(frame) = unsent.recv().await
            && writer.write_all(&frame).await.is_ok()
        {}
    };
    tokio::select! {
        printed = &mut printing => printed,
        () = sending => printing.await,
    }
}

async fn print_messages(
    mut reader: impl AsyncRead + Unpin,
    frames: &mpsc::Sender<Vec<u8>>,
) -> anyhow::Result<()> {
    let (mut decoder, mut received) = (Decoder::new(MESSAGE_BYTES_MAX), vec![0; BUFFER_BYTES]);
    while let count @ 1.. = reader.read(&mut received).await? {
        decoder.push(&received[..count]);
        while let Some((opcode, payload)) = decoder.poll()? {
            match opcode {
                TEXT | BINARY if !emit(&[&payload[..], b"\n"].concat())? => return Ok(()),
                PING => _ = frames.try_send(frame(PONG, &payload)),
                CLOSE => return Ok(()),
                _ => {}
            }
        }
    }
    Ok(())
}

fn frame(opcode: u8, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    encode(opcode, payload, Some(rand::random()), &mut frame);
    frame
}
