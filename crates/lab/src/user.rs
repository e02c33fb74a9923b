//! A simulated user: asks, reads the answer, thinks, and asks again, through a stock WebSocket
//! client that knows nothing of resuming. A workload can put the resuming client beneath it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{SinkExt, StreamExt};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::io::DuplexStream;
use tokio::net::TcpStream;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use tokio_util::either::Either;

use crate::certificate::CERTIFICATE;
use crate::check::Breach;
use crate::observer::{Harness, Observer};
use crate::record::Entry;
use crate::resuming;
use crate::wire::{Reply, ReplyBody, Request, RequestBody};

/// How often a user checks whether the run has begun or ended.
const POLL_EVERY: Duration = Duration::from_millis(200);
const PING_EVERY: Duration = Duration::from_secs(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// First questions are spread over at least this long, as real users do not start in step.
const RAMP_UP: Duration = Duration::from_millis(500);
const MAX_UNACKNOWLEDGED_NOTES: usize = 1024;

pub struct User {
    observer: Arc<Observer>,
    harness: usize,
    rng: SmallRng,
    has_begun: bool,
    ask_at: Option<Instant>,
    note_at: Option<Instant>,
    ping_at: Option<Instant>,
    pause_reading_at: Option<Instant>,
    vanish_at: Option<Instant>,
}

pub type Direct = Either<TcpStream, Box<TlsStream<TcpStream>>>;
pub type Socket = WebSocketStream<Either<Direct, DuplexStream>>;

struct Connection {
    socket: Socket,
    sent: u64,
    greeted: bool,
    asked_for_audit: bool,
}

/// How a connection ended.
enum Lost {
    Broken { code: Option<u16>, why: String },
    Abandoned,
}

impl From<tungstenite::Error> for Lost {
    fn from(error: tungstenite::Error) -> Self {
        Self::Broken { code: None, why: error.to_string() }
    }
}

impl User {
    pub fn new(observer: Arc<Observer>, harness: usize) -> Self {
        Self {
            rng: observer.workload.rng(format_args!("user {harness}")),
            observer,
            harness,
            has_begun: false,
            ask_at: None,
            note_at: None,
            ping_at: None,
            pause_reading_at: None,
            vanish_at: None,
        }
    }

    /// Talks through one of `urls` (by anchor), and through the next whenever that one is lost.
    pub async fn run(mut self, urls: BTreeMap<String, String>) {
        let anchors = urls.len();
        let mut urls = urls.iter().cycle().skip(self.harness).peekable();
        while let Some(&(anchor, url)) = urls.peek() {
            let (connected, carrier) = match self.observer.workload.socket_life_ms {
                Some(life_ms) => {
                    let all = urls.clone().take(anchors).filter_map(|(_, url)| url.parse().ok());
                    let (stream, carrier) = resuming::open(all.collect(), life_ms);
                    (Ok(shake_hands(url, Either::Right(stream)).await), Some(carrier))
                }
                None => (timeout(CONNECT_TIMEOUT, connect(url)).await, None),
            };
            if let Ok(Err(tungstenite::Error::Http(refusal))) = &connected {
                let text = String::from_utf8_lossy(refusal.body().as_deref().unwrap_or_default());
                self.observer.judge(self.harness, |history| {
                    history.handle_refusal(anchor, refusal.status().as_u16(), &text, Instant::now())
                });
                if !self.observed().history().has_greeted() {
                    sleep(retry_after(refusal.headers())).await;
                }
            }
            // Tests rely on where a user starts, and a harness may take long to build its heap.
            if connected.is_err() && !self.observed().history().has_greeted() {
                continue;
            }
            if let Ok(Ok(socket)) = connected {
                self.observed().history().handle_connect(anchor, Instant::now());
                self.record(Entry::Connected { anchor });
                let mut connection =
                    Connection { socket, sent: 0, greeted: false, asked_for_audit: false };
                match self.converse(&mut connection).await {
                    Err(Lost::Broken { code, mut why }) => {
                        drop(connection);
                        if let Some(carrier) = carrier
                            && let Ok(Err(error)) = carrier.await
                        {
                            why = error.to_string();
                        }
                        self.record(Entry::Lost { code });
                        self.observer.judge(self.harness, |history| {
                            history.handle_disconnect(code, &why, Instant::now())
                        });
                    }
                    Err(Lost::Abandoned) => {
                        self.record(Entry::Vanished);
                        self.observed().history().handle_vanishing(Instant::now());
                        connection.reset();
                        continue;
                    }
                    Ok(()) => return,
                }
            }
            if self.observed().is_done() {
                return;
            }
            urls.next();
            sleep(Duration::from_millis(20)).await;
        }
    }

    fn record(&self, entry: Entry) {
        self.observer.record.add(Some(self.harness), entry);
    }

    async fn send(&mut self, body: RequestBody, connection: &mut Connection) -> Result<(), Lost> {
        let request = Request { n: connection.sent, body };
        connection.sent += 1;
        let text = serde_json::to_string(&request).expect("a request is plain data");
        self.record(Entry::Sent { text: &text });
        Ok(connection.socket.send(Message::text(text)).await?)
    }

    fn observed(&self) -> &Harness {
        &self.observer.harnesses[self.harness]
    }

    async fn converse(&mut self, connection: &mut Connection) -> Result<(), Lost> {
        self.send(RequestBody::Join {}, connection).await?;
        let mut timer = pin!(sleep(Duration::ZERO));
        loop {
            let must_act = tokio::select! {
                biased;
                () = &mut timer => true,
                message = connection.socket.next() => {
                    let message = message.unwrap_or(Err(tungstenite::Error::ConnectionClosed))?;
                    self.receive(message, connection).await?
                }
            };
            if !must_act {
                continue;
            }
            if self.observed().is_done() {
                return Ok(());
            }
            if connection.greeted && self.observer.begun.get() {
                self.act(connection).await?;
            }
            let plans = [self.ask_at, self.note_at, self.ping_at].into_iter().flatten();
            let plans = plans.filter(|_| connection.greeted);
            timer.as_mut().reset(plans.fold(Instant::now() + POLL_EVERY, Instant::min).into());
        }
    }

    /// Returns whether the user's plans have changed.
    async fn receive(&mut self, message: Message, to: &mut Connection) -> Result<bool, Lost> {
        let now = Instant::now();
        let data = match message {
            Message::Close(frame) => {
                let why = format!("closed with {frame:?}");
                return Err(Lost::Broken { code: frame.map(|frame| frame.code.into()), why });
            }
            Message::Pong(_) => {
                self.record(Entry::Pong);
                self.observed().history().handle_pong();
                return Ok(false);
            }
            Message::Ping(_) => return Ok(false),
            message => message.into_data(),
        };
        self.record(Entry::Got { text: &String::from_utf8_lossy(&data) });
        let reply = serde_json::from_slice::<Reply>(&data);
        self.observer.judge(self.harness, |history| match &reply {
            Ok(reply) => history.handle_reply(reply, now),
            Err(error) => Err(Breach::Corruption.because(format!("{data:?}: {error}"))),
        });
        match reply.map(|reply| reply.body) {
            Ok(ReplyBody::Done(_)) => self.think(now),
            Ok(ReplyBody::Audited {}) => self.observed().audited.set(true),
            Ok(ReplyBody::Hello(hello)) => {
                to.greeted = true;
                let open_turn = self.observed().history().open_turn();
                match open_turn {
                    Some(turn) if turn > hello.turn => self.ask(turn, to).await?,
                    None if self.has_begun && self.ask_at.is_none() => self.think(now),
                    _ => {}
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    async fn act(&mut self, connection: &mut Connection) -> Result<(), Lost> {
        let now = Instant::now();
        if !self.has_begun {
            self.begin(now);
        }
        if self.observer.ending.get() {
            (self.ask_at, self.note_at, self.ping_at) = (None, None, None);
            if !connection.asked_for_audit && self.observed().history().open_turn().is_none() {
                connection.asked_for_audit = true;
                self.send(RequestBody::Audit {}, connection).await?;
            }
            return Ok(());
        }
        let is_due = |plan: &mut Option<Instant>| plan.take_if(|at| *at <= now).is_some();
        if is_due(&mut self.ask_at) {
            let turn = self.observed().history().handle_ask(self.observed().asleep.get(), now);
            self.plan_note(now);
            self.plan_vanishing(now);
            self.ask(turn, connection).await?;
        }
        if is_due(&mut self.note_at) {
            self.plan_note(now);
            if self.observed().history().unacknowledged_notes() < MAX_UNACKNOWLEDGED_NOTES {
                let text = format!("note {:x}", rand::random::<u64>());
                self.observed().history().handle_note(text.clone(), now);
                self.send(RequestBody::Note { text }, connection).await?;
            }
        }
        if is_due(&mut self.ping_at) {
            self.ping_at = Some(now + PING_EVERY);
            self.record(Entry::Ping);
            self.observed().history().handle_ping(now);
            connection.socket.send(Message::Ping("are you there?".into())).await?;
        }
        if is_due(&mut self.pause_reading_at) {
            let until = now + self.reading_pause();
            self.plan_reading_pause(until);
            self.observed().history().handle_reading_pause(until);
            sleep_until(until.into()).await;
        }
        if is_due(&mut self.vanish_at) { Err(Lost::Abandoned) } else { Ok(()) }
    }

    fn begin(&mut self, now: Instant) {
        self.has_begun = true;
        let first_pause = self.think_time().max(RAMP_UP);
        self.ask_at = Some(now + first_pause.mul_f64(self.rng.random()));
        self.ping_at = Some(now + PING_EVERY.mul_f64(self.rng.random()));
        if self.observer.workload.is_slow_reader(self.harness) {
            self.plan_reading_pause(now);
        }
    }

    async fn ask(&mut self, turn: u64, connection: &mut Connection) -> Result<(), Lost> {
        let workload = &self.observer.workload;
        if let Some(conversations) = &workload.conversations {
            let question = conversations.question(workload, self.harness, turn);
            self.observed().history().handle_question(question);
            return self.send(RequestBody::Question { turn, question }, connection).await;
        }
        let mut rng = workload.rng(format_args!("prompt {} {turn}", self.harness));
        let prompt_bytes = workload.prompt_bytes.draw(&mut rng);
        self.send(RequestBody::Turn { turn, prompt_bytes }, connection).await
    }

    fn think(&mut self, now: Instant) {
        self.note_at = None;
        self.ask_at = Some(now + self.think_time());
    }

    fn think_time(&mut self) -> Duration {
        let workload = &self.observer.workload;
        workload.think_time(self.harness, workload.think_ms.draw(&mut self.rng))
    }

    /// Notes are a Poisson process. With a rate of zero, the next one is infinitely far off.
    fn plan_note(&mut self, now: Instant) {
        let seconds = -self.rng.random::<f64>().ln() / self.observer.workload.upstream_per_s;
        self.note_at = Duration::try_from_secs_f64(seconds).ok().map(|gap| now + gap);
    }

    fn plan_vanishing(&mut self, now: Instant) {
        if self.rng.random_bool(self.observer.workload.vanish_share) {
            self.vanish_at = Some(now + POLL_EVERY.mul_f64(self.rng.random()));
        }
    }

    /// A slow reader spends about a third of the time not reading.
    fn plan_reading_pause(&mut self, from: Instant) {
        let reading = self.reading_pause().mul_f64(self.rng.random_range(1.0..3.0));
        self.pause_reading_at = Some(from + reading);
    }

    fn reading_pause(&self) -> Duration {
        Duration::from_millis(self.observer.workload.slow_reader_pause_ms.into())
    }
}

impl Connection {
    fn reset(self) {
        let socket = match self.socket.get_ref() {
            Either::Left(Either::Left(plain)) => plain,
            Either::Left(Either::Right(tls)) => tls.get_ref().0,
            Either::Right(_) => return,
        };
        _ = rustix::net::sockopt::set_socket_linger(socket, Some(Duration::ZERO));
    }
}

fn retry_after(headers: &http::HeaderMap) -> Duration {
    let seconds = headers.get(http::header::RETRY_AFTER).and_then(|it| it.to_str().ok());
    Duration::from_secs(seconds.and_then(|it| it.parse().ok()).unwrap_or(0))
}

pub async fn connect(url: impl IntoClientRequest) -> tungstenite::Result<Socket> {
    let request = url.into_client_request()?;
    let stream = dial(request.uri()).await?;
    shake_hands(request, Either::Left(stream)).await
}

pub async fn dial(url: &http::Uri) -> std::io::Result<Direct> {
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
    let has_tls = url.scheme_str() == Some("wss");
    let port = url.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
    let stream = TcpStream::connect((&*host, port)).await?;
    stream.set_nodelay(true)?;
    Ok(if has_tls {
        let name = host.try_into().map_err(std::io::Error::other)?;
        Either::Right(Box::new(CERTIFICATE.connector().connect(name, stream).await?))
    } else {
        Either::Left(stream)
    })
}

async fn shake_hands(
    request: impl IntoClientRequest + Unpin,
    stream: Either<Direct, DuplexStream>,
) -> tungstenite::Result<Socket> {
    // The default buffer of 128 KiB would be zeroed before every read.
    let config = WebSocketConfig::default().read_buffer_size(4096);
    Ok(client_async_with_config(request, stream, Some(config)).await?.0)
}
