//! `driftwood connect`.

use std::convert::Infallible;
use std::io::{self, BufRead};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use driftwood_anchor::Trust;
use driftwood_controller::api::Client;
use driftwood_http::Response;
use driftwood_http::websocket::frame::{BINARY, CLOSE, PING, PONG, TEXT};
use driftwood_resuming::frames::{Decoder, encode};
use driftwood_resuming::{Dialler, carry};
use futures::future::{FutureExt, join};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::net::TcpStream;
use tokio::signal::ctrl_c;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;
use url::Url;

use crate::commands::print::emit;

const BUFFER_BYTES: usize = 64 << 10;
const MESSAGE_BYTES_MAX: usize = 64 << 20;
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(1);
const REFRESH_PAUSE: Duration = Duration::from_millis(500);
/// Anchors that are no longer listed may come back while no controller answers.
const FORMER_URLS_MAX: usize = 2;

/// Talk to a program over a WebSocket that outlives lost networks and anchors
///
/// Each line of input is sent as one message, which is binary unless it is UTF-8, and each of the program's messages is printed on a line.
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
        let urls = self.urls(client).await?;
        let path = urls[0][url::Position::BeforePath..url::Position::AfterQuery].to_owned();
        let has_tls = urls.iter().any(|url| url.scheme() == "wss");
        let trust = if has_tls { Trust::system_and(&[])? } else { Trust::nobody() };
        let (urls, tls) = (watch::Sender::new(urls), trust.client_config().into());
        let anchors = Anchors { urls, tls, dialled: Notify::new() };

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
            never = self.keep_current(&anchors, client) => match never {},
        };
        carried.context("the connection is lost")?;
        talked
    }

    /// At least one. They leave out the anchors that are drained or down.
    async fn urls(&self, client: &Client) -> anyhow::Result<Vec<Url>> {
        let urls = client.inspect(&self.name).await?.program.urls;
        ensure!(!urls.is_empty(), "no anchor takes users; see `driftwood status`");
        let path = self.path.trim_start_matches('/');
        urls.into_values().map(|url| Ok(Url::parse(&(url + path))?)).collect()
    }

    /// Runs beside the dials, which must not wait for a controller.
    async fn keep_current(&self, anchors: &Anchors, client: &Client) -> Infallible {
        loop {
            anchors.dialled.notified().await;
            if let Ok(urls) = self.urls(client).await {
                anchors.urls.send_modify(|known| {
                    known.retain(|url| !urls.contains(url));
                    known.truncate(FORMER_URLS_MAX);
                    known.splice(..0, urls);
                });
            }
            sleep(REFRESH_PAUSE).await;
        }
    }
}

struct Anchors {
    urls: watch::Sender<Vec<Url>>,
    tls: TlsConnector,
    dialled: Notify,
}

impl Dialler for Anchors {
    type Socket = Either<TcpStream, TlsStream<TcpStream>>;

    fn anchors(&self) -> usize {
        self.urls.borrow().len()
    }

    async fn dial(&self, index: usize) -> io::Result<(String, Self::Socket)> {
        self.dialled.notify_one();
        let url = self.urls.borrow().get(index).cloned().ok_or(io::ErrorKind::NotFound)?;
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

    let ((reader, writer), (lines, unsent)) = (split(stream), mpsc::channel(16));
    let (pong, owed_pong) = watch::channel(Vec::new());
    let reading = on_thread(move || send_lines(&lines));
    let (messages, unprinted) = mpsc::channel(16);
    let printed = on_thread(move || print_messages(unprinted));
    let receiving = receive_messages((&received[length..]).chain(reader), &pong, messages);
    let mut printing = pin!(async {
        let mut printed = pin!(printed);
        tokio::select! {
            received = receiving => printed.await.and(received),
            printed = &mut printed => printed,
        }
    });
    tokio::select! {
        printed = &mut printing => printed,
        Err(error) = reading => Err(error),
        () = send_frames(writer, unsent, owed_pong) => printing.await,
    }
}

/// Returns if a write fails. A pong goes before the lines that wait, and stands for earlier ones.
async fn send_frames(
    mut writer: impl AsyncWrite + Unpin,
    mut lines: mpsc::Receiver<Vec<u8>>,
    mut pong: watch::Receiver<Vec<u8>>,
) {
    loop {
        let frame = tokio::select! {
            biased;
            Ok(()) = pong.changed() => pong.borrow_and_update().clone(),
            Some(line) = lines.recv() => line,
            else => return,
        };
        if writer.write_all(&frame).await.is_err() {
            return;
        }
    }
}

/// A terminal or a pipe may block for ever, and cannot be cancelled, so the thread may be left behind.
fn on_thread(
    work: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> impl Future<Output = anyhow::Result<()>> {
    let (done, outcome) = oneshot::channel();
    std::thread::spawn(move || done.send(work()));
    async { outcome.await? }
}

fn send_lines(frames: &mpsc::Sender<Vec<u8>>) -> anyhow::Result<()> {
    for line in io::stdin().lock().split(b'\n') {
        let line = line.context("cannot read the standard input")?;
        let line = line.strip_suffix(b"\r").unwrap_or(&line);
        let opcode = if str::from_utf8(line).is_ok() { TEXT } else { BINARY };
        frames.blocking_send(frame(opcode, line))?;
    }
    Ok(())
}

fn print_messages(mut messages: mpsc::Receiver<Vec<u8>>) -> anyhow::Result<()> {
    while let Some(message) = messages.blocking_recv()
        && emit(&message)?
    {}
    Ok(())
}

async fn receive_messages(
    mut reader: impl AsyncRead + Unpin,
    pong: &watch::Sender<Vec<u8>>,
    messages: mpsc::Sender<Vec<u8>>,
) -> anyhow::Result<()> {
    let (mut decoder, mut received) = (Decoder::new(MESSAGE_BYTES_MAX), vec![0; BUFFER_BYTES]);
    while let count @ 1.. = reader.read(&mut received).await? {
        decoder.push(&received[..count]);
        while let Some((opcode, payload)) = decoder.poll()? {
            match opcode {
                TEXT | BINARY => _ = messages.send([&payload[..], b"\n"].concat()).await,
                PING => _ = pong.send_replace(frame(PONG, &payload)),
                CLOSE => return check_close(&payload),
                _ => {}
            }
        }
    }
    bail!("the program ended the connection without a Close frame, so messages may be missing")
}

/// Fails unless the program is done, is going away, or gives no code.
fn check_close(payload: &[u8]) -> anyhow::Result<()> {
    let Some((code, reason)) = payload.split_first_chunk() else { return Ok(()) };
    let (code, reason) = (u16::from_be_bytes(*code), String::from_utf8_lossy(reason));
    ensure!(
        matches!(code, 1000 | 1001),
        "the program closed the connection with code {code}: {reason:?}"
    );
    Ok(())
}

fn frame(opcode: u8, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    encode(opcode, payload, Some(rand::random()), &mut frame);
    frame
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_pong_goes_before_the_input_that_waits() {
        let ((lines, unsent), (pong, owed_pong)) = (mpsc::channel(1), watch::channel(Vec::new()));
        lines.send(frame(TEXT, b"line")).await.unwrap();
        receive_messages(&b"\x89\x01p\x88\0"[..], &pong, mpsc::channel(1).0).await.unwrap();
        drop((lines, pong));
        let (mut sent, mut decoder) = (Vec::new(), Decoder::new(BUFFER_BYTES));
        send_frames(&mut sent, unsent, owed_pong).await;
        decoder.push(&sent);
        for expected in [(PONG, &b"p"[..]), (TEXT, b"line")] {
            let (opcode, payload) = decoder.poll().unwrap().unwrap();
            assert_eq!((opcode, &payload[..]), expected);
        }
    }

    #[tokio::test]
    async fn an_end_without_a_close_is_an_error() {
        for output in [&b"\x81\x02hi"[..], b"\x81\x05hi"] {
            let pong = watch::Sender::default();
            assert!(receive_messages(output, &pong, mpsc::channel(1).0).await.is_err());
        }
    }

    #[test]
    fn a_close_that_reports_a_failure_is_an_error() {
        assert!(check_close(b"").is_ok() && check_close(b"\x03\xe8done").is_ok());
        let error = check_close(b"\x03\xf3failed").unwrap_err().to_string();
        assert!(error.ends_with("code 1011: \"failed\""), "{error}");
    }
}
