//! The model, which spaces its events evenly, and the users, who time them.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use driftwood_protocol::ProgramId;
use driftwood_protocol::control::UrlKey;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

use crate::{Args, on_thread};

/// One chunk from the model: `c8`, CRLF, 200 bytes that begin with the time, CRLF.
pub const EVENT_BYTES: usize = 206;
pub const STAMP_AT: usize = 4;
/// One WebSocket frame to a user, whose payload begins with the time less the first crossing.
pub const FRAME_BYTES: usize = 66;
pub const ANSWER_HEAD: &[u8] = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
pub const SWITCHING: &[u8] = b"HTTP/1.1 101 Switching Protocols\r\n\r\n";
pub const PROMPT_BYTES: usize = 600_000;
const EVENTS_PER_THREAD: u64 = 60_000;

pub fn now_us() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_micros().try_into().unwrap_or(u64::MAX)
}

fn threads(args: Args) -> u64 {
    (args.streams * u64::from(args.rate)).div_ceil(EVENTS_PER_THREAD).max(1)
}

pub fn model(args: Args) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    socket2::SockRef::from(&listener).listen(4096)?;
    let address = listener.local_addr()?;
    let streamers: Vec<_> = (0..threads(args)).map(|_| start_streamer(args.rate)).collect();
    std::thread::spawn(move || -> Result<()> {
        for (socket, streamer) in listener.incoming().zip(streamers.iter().cycle()) {
            let (mut socket, mut method) = (socket?, [0; 3]);
            socket.set_nodelay(true)?;
            socket.read_exact(&mut method)?;
            if &method == b"GET" {
                socket.write_all(ANSWER_HEAD)?;
                streamer.send(socket)?;
            } else {
                std::thread::spawn(|| discard_prompts(socket));
            }
        }
        Ok(())
    });
    Ok(address)
}

fn start_streamer(rate: u32) -> mpsc::Sender<TcpStream> {
    let (hand_over, handed) = mpsc::channel::<TcpStream>();
    std::thread::spawn(move || -> Result<()> {
        let mut event = [&b"c8\r\n"[..], &[b'x'; 200], b"\r\n"].concat();
        let (mut sockets, mut due) = (vec![handed.recv()?], Instant::now());
        loop {
            sockets.extend(handed.try_iter());
            let gap = Duration::from_secs(1) / rate / u32::try_from(sockets.len())?;
            for socket in &mut sockets {
                due += gap;
                // Sleeping would bunch the events, and so do the anchor's batching for it.
                while Instant::now() < due {
                    std::hint::spin_loop();
                }
                event[STAMP_AT..][..8].copy_from_slice(&now_us().to_be_bytes());
                socket.write_all(&event)?;
            }
        }
    });
    hand_over
}

fn discard_prompts(mut socket: TcpStream) -> Result<()> {
    let mut buffer = vec![0; PROMPT_BYTES];
    while let count @ 1.. = socket.read(&mut buffer)? {
        if buffer[count - 1] == b'.' {
            socket.write_all(b"HTTP/1.1 204 No Content\r\n\r\n")?;
        }
    }
    Ok(())
}

/// How long each event spent crossing the anchor, twice, in microseconds.
pub struct Delays(Vec<Arc<Mutex<Vec<u64>>>>);

impl Delays {
    pub fn take(&self) -> Vec<u64> {
        self.0.iter().flat_map(|delays| std::mem::take(&mut *delays.lock())).collect()
    }
}

pub fn users(args: Args, anchor: &str) -> Result<Delays> {
    let (anchor, threads): (SocketAddr, _) = (anchor.parse()?, threads(args));
    let start = |thread| {
        let delays = Arc::<Mutex<Vec<u64>>>::default();
        let shared = delays.clone();
        on_thread(move || async move {
            let mut users = tokio::task::JoinSet::new();
            for program in (0..args.streams).filter(|program| program % threads == thread) {
                let mut socket = tokio::net::TcpStream::connect(anchor).await?;
                let credential = UrlKey::default().credential(ProgramId(program));
                let request = format!("GET /{credential} HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
                socket.write_all(request.as_bytes()).await?;
                users.spawn(listen(socket, shared.clone()));
            }
            users.join_next().await.transpose()?.unwrap_or(Ok(()))
        });
        delays
    };
    Ok(Delays((0..threads).map(start).collect()))
}

async fn listen(socket: tokio::net::TcpStream, delays: Arc<Mutex<Vec<u64>>>) -> Result<()> {
    let (mut socket, mut frame) = (BufReader::new(socket), [0; FRAME_BYTES]);
    socket.read_exact(&mut frame[..SWITCHING.len()]).await?;
    loop {
        socket.read_exact(&mut frame).await?;
        delays.lock().push(now_us() - u64::from_be_bytes(frame[2..10].try_into()?));
    }
}
