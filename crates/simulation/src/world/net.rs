//! TCP between processes, and what happens to packets on their way.
//!
//! Every fault is given its end when it begins. So a partition, like a retransmission, is only a
//! later time of arrival.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use driftwood_net::{DatagramReceiver, DatagramSender, Listener, Network, Socket};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use super::pipe::{End, Pipe};
use super::{Host, Pid, chance, current, datagrams, now, schedule_turn, sleep};

/// Linux's least retransmission timeout, which doubles with each further loss. It often recovers
/// sooner, by noticing that later packets have arrived, so this TCP is worse than the real one.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);
const RETRANSMISSIONS_MAX: u32 = 5;

#[derive(Default)]
struct NetworkState {
    usual_latency_ms: u64,
    blocked_until: BTreeMap<(Host, Host), Duration>,
    /// The largest write that gets through, and until when.
    packet_limits: BTreeMap<(Host, Host), (usize, Duration)>,
    silent_until: BTreeMap<Host, Duration>,
    /// The most that is added to a packet's delay, and until when.
    slowness: BTreeMap<Host, (Duration, Duration)>,
    /// One in how many packets is lost, and until when.
    loss: BTreeMap<Host, (u32, Duration)>,
    listeners: BTreeMap<String, (Pid, mpsc::UnboundedSender<Stream>)>,
    refused_until: BTreeMap<String, Duration>,
    /// Who has listened at each address.
    hosts: BTreeMap<String, Host>,
    /// Every end of a connection that is still held.
    ends: BTreeMap<u64, Ends>,
    opened: u64,
}

thread_local!(static NETWORK: RefCell<NetworkState> = RefCell::default());

pub(super) fn reset() {
    // Streams in a backlog borrow `NETWORK` as they are dropped, so drop them after the swap.
    drop(NETWORK.replace(NetworkState {
        usual_latency_ms: chance::pick(&[1, 2, 8]),
        ..NetworkState::default()
    }));
}

impl NetworkState {
    /// When the way opens again, if it is shut.
    fn obstacle(&self, from: Host, to: Host) -> Option<Duration> {
        let silences = [from, to].map(|host| self.silent_until.get(&host));
        let obstacles = silences.into_iter().chain([self.blocked_until.get(&(from, to))]);
        obstacles.flatten().max().copied().filter(|until| *until > now())
    }

    /// The faults of one kind that are in force at either end. None touches the outside.
    fn in_force<T: Copy>(
        faults: &BTreeMap<Host, (T, Duration)>,
        ends: [Host; 2],
    ) -> [Option<T>; 2] {
        let is_inside = !ends.contains(&Host::Outside);
        ends.map(|host| faults.get(&host).filter(|it| is_inside && it.1 > now()).map(|it| it.0))
    }

    fn loses_packet(&self, from: Host, to: Host) -> bool {
        Self::in_force(&self.loss, [from, to])
            .into_iter()
            .flatten()
            .min()
            .is_some_and(chance::one_in)
    }

    fn latency(&self, from: Host, to: Host) -> Duration {
        let slowness = Self::in_force(&self.slowness, [from, to]).into_iter().flatten();
        let added: Duration = slowness.map(|most| chance::within(Duration::ZERO..most)).sum();
        added + Duration::from_micros(20) + chance::millis(0..self.usual_latency_ms)
    }
}

/// When a TCP packet that is sent now gets there.
pub fn arrival(from: Host, to: Host) -> Duration {
    NETWORK.with_borrow(|network| {
        let sent = network.obstacle(from, to).map_or(now(), |until| until + chance::millis(0..300));
        let losses = (0..RETRANSMISSIONS_MAX).take_while(|_| network.loses_packet(from, to));
        let waits: Duration = losses.map(|earlier| RETRANSMIT_AFTER * 2u32.pow(earlier)).sum();
        sent + waits + network.latency(from, to)
    })
}

/// The earliest that a write of so many bytes can get there.
pub(super) fn held_until(from: Host, to: Host, bytes: usize) -> Duration {
    let limit = NETWORK.with_borrow(|network| network.packet_limits.get(&(from, to)).copied());
    limit.filter(|(bytes_max, _)| bytes > *bytes_max).map(|(_, until)| until).unwrap_or_default()
}

/// When a datagram arrives, if ever.
pub(super) fn datagram_arrival(from: Host, to: Host) -> Option<Duration> {
    NETWORK.with_borrow(|network| {
        let is_lost = network.obstacle(from, to).is_some() || network.loses_packet(from, to);
        (!is_lost).then(|| now() + network.latency(from, to))
    })
}

/// Holds up everything that `from` sends to `to`.
pub fn block(from: Host, to: Host, until: Duration) {
    NETWORK.with_borrow_mut(|network| {
        prolong(network.blocked_until.entry((from, to)).or_default(), until)
    });
}

/// Holds up each larger write from `from` to `to`, and all that follows it on its connection.
pub fn limit_packets(from: Host, to: Host, bytes_max: usize, until: Duration) {
    NETWORK.with_borrow_mut(|network| network.packet_limits.insert((from, to), (bytes_max, until)));
}

/// Holds up everything to and from `host`.
pub fn silence(host: Host, until: Duration) {
    NETWORK
        .with_borrow_mut(|network| prolong(network.silent_until.entry(host).or_default(), until));
}

/// Refuses new connections to an address, as while its server restarts.
pub fn refuse(address: String, until: Duration) {
    NETWORK.with_borrow_mut(|network| {
        prolong(network.refused_until.entry(address).or_default(), until)
    });
}

/// Delays each of `host`'s packets within the cluster by up to `most`.
pub fn slow_down(host: Host, most: Duration, until: Duration) {
    NETWORK.with_borrow_mut(|network| network.slowness.insert(host, (most, until)));
}

/// Loses one in `one_in` of the packets within the cluster that `host` sends or is sent.
pub fn lose_packets(host: Host, one_in: u32, until: Duration) {
    NETWORK.with_borrow_mut(|network| network.loss.insert(host, (one_in, until)));
}

/// From now on, a round trip takes this long on average.
pub fn set_round_trip_ms(round_trip_ms: u64) {
    NETWORK.with_borrow_mut(|network| network.usual_latency_ms = round_trip_ms);
}

/// Resets about half of `host`'s connections within the cluster, as a firewall that restarts does.
pub fn sever(host: Host) {
    let is_inside = |ends: &Ends| ends.out.from.host == host && ends.out.to.host != Host::Outside;
    for ends in select(is_inside).into_iter().filter(|_| chance::one_in(2)) {
        for pipe in [ends.out, ends.back] {
            pipe.truncate();
            pipe.end(End::Reset);
        }
    }
}

/// The machines that hold an end of a connection to `pid`, which may be dead without their knowing.
pub fn callers(pid: Pid) -> Vec<Host> {
    select(|ends| ends.out.to == pid).iter().map(|ends| ends.out.from.host).collect()
}

pub(super) fn close_all(pid: Pid) {
    withdraw(pid).iter().for_each(Ends::close);
}

pub(super) fn vanish(pid: Pid, until: Duration) {
    silence(pid.host, until);
    for Ends { out, back, .. } in withdraw(pid) {
        out.truncate();
        back.close_reader();
        // Only a peer that writes will find out, unless it uses keep-alives, as those outside do.
        if out.to == Pid::OUTSIDE || chance::one_in(2) {
            out.end(End::Reset);
        }
    }
}

fn prolong(time: &mut Duration, until: Duration) {
    *time = until.max(*time);
}

fn select(which: impl Fn(&Ends) -> bool) -> Vec<Ends> {
    NETWORK
        .with_borrow(|network| network.ends.values().filter(|ends| which(ends)).cloned().collect())
}

/// Takes a process's sockets from it. Tokio would drop them in an order that no seed decides.
fn withdraw(pid: Pid) -> Vec<Ends> {
    NETWORK.with_borrow_mut(|network| {
        let held = network.ends.extract_if(.., |_, ends| ends.out.from == pid);
        held.map(|(_, ends)| ends).collect()
    })
}

#[derive(Clone)]
struct Ends {
    out: Pipe,
    back: Pipe,
    /// How it ends if it is dropped without having been shut down.
    when_dropped: End,
}

impl Ends {
    fn close(&self) {
        self.out.end(self.when_dropped);
        self.back.close_reader();
    }
}

/// One end of a connection.
pub struct Stream {
    id: u64,
    ends: Ends,
}

impl Stream {
    fn new(out: Pipe, back: Pipe) -> Self {
        // Anchors set their outside sockets to reset, and so do we.
        let is_outside = out.from == Pid::OUTSIDE || out.to == Pid::OUTSIDE;
        Self::ending(if is_outside { End::Reset } else { End::Close }, out, back)
    }

    fn ending(when_dropped: End, out: Pipe, back: Pipe) -> Self {
        let ends = Ends { out, back, when_dropped };
        NETWORK.with_borrow_mut(|network| {
            network.opened += 1;
            network.ends.insert(network.opened, ends.clone());
            Self { id: network.opened, ends }
        })
    }

    pub fn peer(&self) -> Pid {
        self.ends.out.to
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let held = NETWORK.try_with(|network| network.borrow_mut().ends.remove(&self.id));
        if held.is_ok_and(|held| held.is_some()) && self.ends.out.from.is_alive() {
            self.ends.close();
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.ends.back.poll_read(cx, out)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Ends { out, back, .. } = &self.ends;
        if out.is_reader_closed() {
            if back.has_ended() {
                return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
            }
            back.end(End::Reset);
        }
        out.poll_write(cx, bytes).map(Ok)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.ends.out.end(End::Close);
        Poll::Ready(Ok(()))
    }
}

/// The machine accepts for a process, even for one that is paused.
pub async fn connect(address: &str) -> io::Result<Stream> {
    let (pid, host) =
        (current(), NETWORK.with_borrow(|network| network.hosts.get(address).copied()));
    let host = host.unwrap_or(pid.host);
    sleep(arrival(pid.host, host) - now()).await;
    let listener = NETWORK.with_borrow(|network| {
        let is_refused = network.refused_until.get(address).is_some_and(|until| *until > now());
        network.listeners.get(address).filter(|_| !is_refused).cloned()
    });
    let listener = listener.filter(|(peer, _)| peer.is_alive());
    sleep(arrival(host, pid.host) - now()).await;
    let listener = listener.filter(|(peer, _)| peer.is_alive());
    let (peer, backlog) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
    let (out, back) = (Pipe::new(pid, peer), Pipe::new(peer, pid));
    _ = backlog.send(Stream::new(back.clone(), out.clone()));
    schedule_turn(peer);
    Ok(Stream::new(out, back))
}

pub fn listen(address: &str) -> TcpListener {
    let (arrivals, backlog) = mpsc::unbounded_channel();
    NETWORK.with_borrow_mut(|network| {
        network.hosts.insert(address.to_owned(), current().host);
        network.listeners.insert(address.to_owned(), (current(), arrivals))
    });
    let port = address.rsplit(':').next().and_then(|port| port.parse().ok());
    TcpListener { backlog, port: port.expect("an address has a port") }
}

pub struct TcpListener {
    backlog: mpsc::UnboundedReceiver<Stream>,
    port: u16,
}

impl TcpListener {
    pub async fn next(&mut self) -> Stream {
        self.backlog.recv().await.expect("only a later process takes an address over")
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<Socket> {
        Ok(Socket::new(self.next().await))
    }

    fn port(&self) -> u16 {
        self.port
    }
}

/// The network, as nodes and the BookKeeper client want it.
pub struct Tcp;

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        connect(address).await.map(Socket::new)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(listen(address)))
    }

    /// Each end resets when it is dropped, as an anchor's does.
    fn pair(&self) -> io::Result<(Socket, Socket)> {
        let (out, back) = (Pipe::new(current(), current()), Pipe::new(current(), current()));
        let end = |out, back| Socket::new(Stream::ending(End::Reset, out, back));
        Ok((end(out.clone(), back.clone()), end(back, out)))
    }

    fn datagram_sender(&self, address: &str) -> io::Result<Box<dyn DatagramSender>> {
        Ok(Box::new(datagrams::Sender(address.to_owned())))
    }

    async fn datagram_receiver(&self, address: &str) -> io::Result<Box<dyn DatagramReceiver>> {
        Ok(Box::new(datagrams::bind(address)))
    }
}

#[async_trait]
impl driftwood_bookkeeper::Transport for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn driftwood_bookkeeper::Stream>> {
        Ok(Box::new(connect(address).await?))
    }
}
