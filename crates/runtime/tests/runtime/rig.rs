//! An executor, a journal and any number of anchors, in miniature and in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use driftwood_image::Image;
use driftwood_protocol::egress::split_key;
use driftwood_protocol::link::Seen;
use driftwood_protocol::stream::{Opening, Receiver, Sender};
use driftwood_protocol::{Boot, EgressRule, Frame, Retry, Serial, Spec, StreamId};
use driftwood_runtime::{Channel, Code, Fault, Input, Program, Sleeper, Step, World};

pub const ANCHOR: Boot = Boot(0xa);
pub const OTHER_ANCHOR: Boot = Boot(0xb);

const TODAY: Duration = Duration::from_secs(1_800_000_000);

pub fn spec() -> Spec {
    let rule = |to: &str, retry| EgressRule { retry, ..EgressRule::new(to.parse().unwrap()) };
    let egress = vec![
        rule("http://model", Retry::Default),
        rule("https://bank", Retry::Never),
        rule("tcp://cache:6379", Retry::Default),
    ];
    Spec {
        uid: "uid".into(),
        app: "guest".into(),
        memory_bytes: 1 << 30,
        egress,
        ..Spec::default()
    }
}

/// A `World` whose clocks move only when advanced, and by `tick` whenever they are read, however
/// busy the machine is.
pub struct FakeWorld {
    tick: Duration,
    uptime_ns: AtomicU64,
    /// The wall time at an uptime of zero.
    boot_wall_ns: AtomicU64,
}

impl FakeWorld {
    /// Each has an uptime of its own, as each machine does.
    fn new(wall: Duration, tick: Duration) -> Arc<Self> {
        let uptime_ns = rand::random_range(0..1 << 50);
        let boot_wall_ns = (nanos(wall) - uptime_ns).into();
        Arc::new(Self { tick, uptime_ns: uptime_ns.into(), boot_wall_ns })
    }

    pub fn frozen() -> Arc<Self> {
        Self::ticking(Duration::ZERO)
    }

    pub fn running() -> Arc<Self> {
        Self::ticking(Duration::from_micros(5))
    }

    pub fn ticking(tick: Duration) -> Arc<Self> {
        Self::new(TODAY, tick)
    }

    pub fn advance(&self, time: Duration) {
        self.uptime_ns.fetch_add(nanos(time), Relaxed);
    }

    pub fn set_wall_forward(&self, time: Duration) {
        self.boot_wall_ns.fetch_add(nanos(time), Relaxed);
    }

    pub fn set_wall_back(&self, time: Duration) {
        self.boot_wall_ns.fetch_sub(nanos(time), Relaxed);
    }
}

impl World for FakeWorld {
    fn uptime(&self) -> Duration {
        Duration::from_nanos(self.uptime_ns.fetch_add(nanos(self.tick), Relaxed))
    }

    fn wall(&self) -> Duration {
        Duration::from_nanos(self.boot_wall_ns.load(Relaxed)) + self.uptime()
    }

    fn entropy(&self, out: &mut [u8]) {
        rand::fill(out);
    }
}

pub fn nanos(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap()
}

/// What the rig does to the program whenever it is idle. The guest must not be able to observe it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disruption {
    Nothing,
    /// It is replayed from its start.
    Crash,
    /// It is restored from a fresh checkpoint.
    Move,
    Sleep,
}

pub const DISRUPTIONS: [Disruption; 4] =
    [Disruption::Nothing, Disruption::Crash, Disruption::Move, Disruption::Sleep];

/// An anchor's end of one stream.
#[derive(Default)]
pub struct Peer {
    pub opening: Option<Opening>,
    pub sender: Sender,
    pub receiver: Receiver,
    /// Each `Closed` or `Journaled` that it has had.
    pub notices: Vec<Frame>,
    /// The `Release` or `Reset` with which the program forgot it.
    pub final_frame: Option<Frame>,
}

impl Peer {
    pub fn read(&mut self) -> String {
        let text = String::from_utf8(self.receiver.unread().to_vec()).unwrap();
        self.receiver.consume(text.len());
        text
    }
}

pub struct Rig {
    pub code: Code,
    pub spec: Spec,
    pub program: Program,
    pub world: Arc<FakeWorld>,
    pub disruption: Disruption,
    pub chunks: Vec<Vec<u8>>,
    pub layers: Vec<Bytes>,
    /// How many chunks the layers cover.
    pub covered: usize,
    pub peers: BTreeMap<StreamId, Peer>,
    /// The key of each effect, by that key without its tag.
    pub keys: BTreeMap<String, String>,
    users: u64,
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
}

impl Rig {
    pub fn new(code: &Code, spec: Spec, world: Arc<FakeWorld>) -> Self {
        let spec = Spec { module: code.module().clone(), ..spec };
        let mut program = Program::new(code, &spec).unwrap();
        program.tap_console();
        program.go_live(world.clone(), None);
        program.deliver(Input::Route(Some(ANCHOR)));
        let (chunks, layers, peers, stdout, stderr) = Default::default();
        let (code, disruption) = (code.clone(), Disruption::Nothing);
        Self {
            code,
            spec,
            program,
            world,
            disruption,
            chunks,
            layers,
            covered: 0,
            peers,
            keys: BTreeMap::new(),
            users: 0,
            stdout,
            stderr,
        }
    }

    /// One slice, with its chunk journaled and its output delivered.
    pub fn step(&mut self) -> Result<Step, Fault> {
        let step = self.program.run();
        self.chunks.extend(self.program.take_chunk());
        for (channel, bytes) in self.program.take_console() {
            if channel == Channel::Stdout { &mut self.stdout } else { &mut self.stderr }
                .extend(bytes);
        }
        while let Some((id, frame)) = self.program.poll_output() {
            self.handle(id, frame);
        }
        step
    }

    /// Runs until neither the program nor a peer has a frame to send, and then applies the
    /// disruption.
    pub fn run_until_idle(&mut self) -> Step {
        let step = self.quiesce();
        match self.disruption {
            Disruption::Nothing => return step,
            Disruption::Crash => self.crash(Duration::from_secs(5)),
            Disruption::Move => {
                assert!(self.checkpoint());
                self.crash(Duration::from_secs(5));
            }
            Disruption::Sleep => self.sleep_and_wake(step),
        }
        self.quiesce()
    }

    fn quiesce(&mut self) -> Step {
        self.deliver_from_peers();
        loop {
            let step = self.step().unwrap();
            if !self.deliver_from_peers() && matches!(step, Step::Blocked { .. } | Step::Exited(_))
            {
                return step;
            }
        }
    }

    pub fn checkpoint(&mut self) -> bool {
        let Some(snapshot) = self.program.checkpoint().unwrap() else { return false };
        let memory_bytes = snapshot.memory_bytes();
        self.layers.push(snapshot.encode());
        self.covered = self.chunks.len();
        let sizes: Vec<_> = self.layers.iter().map(|layer| layer.len() as u64).collect();
        if let Some(from) = driftwood_image::compaction(&sizes, memory_bytes) {
            let merged = driftwood_image::merge(&self.layers.split_off(from)).unwrap();
            self.layers.push(merged);
        }
        true
    }

    pub fn sleeper(&mut self) -> Option<Sleeper> {
        assert!(self.checkpoint());
        Sleeper::new(&self.spec, self.image().state()).unwrap()
    }

    /// Checks that a sleeper would stand in for the program, and restores that on the same machine.
    fn sleep_and_wake(&mut self, step: Step) {
        let (sleeper, Step::Blocked { until }) = (self.sleeper(), step) else { return };
        let sleeper = sleeper.expect("a blocked program can sleep");
        assert_eq!((sleeper.timer(), sleeper.streams()), (until, self.program.streams()));
        for anchor in [ANCHOR, OTHER_ANCHOR] {
            assert_eq!(sleeper.attach(anchor), self.program.attach(anchor));
        }
        self.program = Program::restore(&self.code, &self.spec, self.image()).unwrap();
        self.program.tap_console();
        self.reattach().unwrap();
        self.program.go_live(self.world.clone(), Some(self.world.uptime()));
    }

    pub fn image(&self) -> Image {
        Image::open(self.layers.clone()).unwrap()
    }

    /// Replaces the program with one on another machine, which goes live after `stall`.
    pub fn crash(&mut self, stall: Duration) {
        let (stopped_at, wall) = (self.world.uptime(), self.world.wall());
        self.program = match self.layers.is_empty() {
            true => Program::new(&self.code, &self.spec).unwrap(),
            false => Program::restore(&self.code, &self.spec, self.image()).unwrap(),
        };
        self.chunks[self.covered..].iter().for_each(|chunk| self.program.replay(chunk).unwrap());
        self.program.tap_console();
        self.reattach().unwrap();
        self.world = FakeWorld::new(wall + stall, self.world.tick);
        self.program.go_live(self.world.clone(), Some(stopped_at));
    }

    pub fn reattach(&mut self) -> Result<(), Fault> {
        for anchor in [ANCHOR, OTHER_ANCHOR] {
            let mut seen = Vec::new();
            for Seen { serial, progress } in self.program.attach(anchor).streams {
                if let Some(peer) = self.peers.get_mut(&StreamId { anchor, serial }) {
                    peer.sender.rewind(progress).unwrap();
                    peer.receiver.repeat();
                    seen.push(Seen { serial, progress: peer.receiver.progress() });
                }
            }
            self.program.resync(anchor, &seen)?;
        }
        Ok(())
    }

    /// Replays the whole journal on `code`, which need not be what recorded it.
    pub fn replay_on(&self, code: &Code) -> Result<Program, Fault> {
        let mut program = Program::new(code, &self.spec)?;
        self.chunks.iter().try_for_each(|chunk| program.replay(chunk))?;
        Ok(program)
    }

    pub fn connect_user(&mut self) -> StreamId {
        self.connect_as(ANCHOR, Opening::Ingress)
    }

    pub fn connect_as(&mut self, anchor: Boot, opening: Opening) -> StreamId {
        self.users += 1;
        let id = StreamId { anchor, serial: Serial::Ingress(self.users) };
        self.peers.insert(id, Peer::default());
        self.program.deliver(Input::Frame(id, Frame::Open(Box::new(opening))));
        id
    }

    pub fn lose_anchor(&mut self, anchor: Boot) {
        self.peers.retain(|id, _| id.anchor != anchor);
        self.program.deliver(Input::AnchorLost(anchor));
    }

    pub fn peer(&mut self, id: StreamId) -> &mut Peer {
        self.peers.get_mut(&id).unwrap_or_else(|| panic!("{id:?} was never opened"))
    }

    fn handle(&mut self, id: StreamId, frame: Frame) {
        if let Frame::Open(opening) = frame {
            if let Opening::Effect { key, .. } = &*opening {
                let first = self.keys.entry(untagged(key)).or_insert_with(|| key.clone());
                assert_eq!(first, key, "an effect has changed its key");
            }
            return self.peers.entry(id).or_default().opening = Some(*opening);
        }
        let Some(peer) = self.peers.get_mut(&id) else { return };
        match frame {
            Frame::Data { offset, bytes } => peer.receiver.handle_data(offset, &bytes).unwrap(),
            Frame::End { offset, ending } => peer.receiver.handle_end(offset, ending).unwrap(),
            Frame::Ack(offset) => peer.sender.handle_ack(offset).unwrap(),
            Frame::Stop => peer.sender.handle_stop(),
            Frame::Closed { .. } | Frame::Journaled(_) => peer.notices.push(frame),
            Frame::Open(_) | Frame::Reset(_) | Frame::Release => peer.final_frame = Some(frame),
        }
    }

    /// Delivers the peers' pending frames, each one twice.
    pub fn deliver_from_peers(&mut self) -> bool {
        let mut any = false;
        for (id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.final_frame.is_none()) {
            while let Some(frame) = peer.sender.poll_frame().or_else(|| peer.receiver.poll_frame())
            {
                self.program.deliver(Input::Frame(*id, frame.clone()));
                self.program.deliver(Input::Frame(*id, frame));
                any = true;
            }
        }
        any
    }
}

pub fn egress(anchor: Boot, serial: u64) -> StreamId {
    StreamId { anchor, serial: Serial::Egress(serial) }
}

/// An effect's key without its random part.
pub fn untagged(key: &str) -> String {
    let (uid, number) = split_key(key).unwrap();
    format!("{uid}-{number}")
}
