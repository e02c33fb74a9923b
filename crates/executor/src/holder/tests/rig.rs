use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_checkpoint::{Cache, Disk, Fill, Stamp, Store, Trust};
use driftwood_encryption::Keys;
use driftwood_image::{Image, Mode, Source, Tracker};
use driftwood_net::{Listener, Network, Pipes, Socket};
use driftwood_protocol::control::{Incarnation, Report};
use driftwood_protocol::disk_room::Space;
use driftwood_protocol::feed::{Label, Resume};
use driftwood_protocol::holding::{Holding, Moment, Standbys, Supply};
use driftwood_protocol::keep::{KeepList, Reason};
use driftwood_protocol::{Boot, Checkpoint, Epoch, History, Layer, Position, ProgramId};
use object_store::memory::InMemory;
use object_store::throttle::ThrottledStore;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::holder::{Calls, Holders, Ownership, Peers};
use crate::layers::tests::executor_on;
use crate::platform::tests::FakePlatform;

pub const PROGRAM: ProgramId = ProgramId(1);
pub const EMPTY: Space = Space { bytes: 1 << 30, free_bytes: 1 << 30 };
pub const MINUTE: Duration = Duration::from_secs(60);
pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;

pub async fn until(is_so: impl Fn() -> bool) {
    let wait = async {
        while !is_so() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(10 * MINUTE, wait).await.expect("it never came about");
}

/// Callers send a megabyte a second.
#[derive(Default)]
pub struct Wires {
    pipes: Pipes,
    connections: Mutex<Vec<AbortOnDropHandle<()>>>,
}

impl Wires {
    pub fn cut(&self) {
        self.connections.lock().clear();
    }
}

#[async_trait]
impl Network for Wires {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let (mut far, (near, middle)) =
            (self.pipes.connect(address).await?, tokio::io::duplex(64 * KIB));
        let (mut from_caller, mut to_caller) = tokio::io::split(middle);
        let carry = async move {
            let forward = async {
                let mut buffer = vec![0; 16 * KIB];
                while let Ok(bytes @ 1..) = from_caller.read(&mut buffer).await {
                    sleep(Duration::from_micros(bytes as u64)).await;
                    _ = far.writer.write_all(&buffer[..bytes]).await;
                }
            };
            tokio::select! {
                () = forward => {}
                _ = tokio::io::copy(&mut far.reader, &mut to_caller) => {}
            }
        };
        self.connections.lock().push(AbortOnDropHandle::new(tokio::spawn(carry)));
        Ok(Socket::new(near))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.pipes.listen(address).await
    }
}

/// A disk on which others write too.
#[derive(Clone, Default)]
pub struct SharedDisk {
    pub files: Arc<Mutex<BTreeMap<String, Bytes>>>,
    pub hangs: Arc<AtomicBool>,
    /// Files on bad sectors, until they are written again.
    pub unreadable: Arc<Mutex<BTreeSet<String>>>,
    pub fails_syncs: Arc<AtomicBool>,
    unsynced: Arc<Mutex<BTreeSet<String>>>,
    others_bytes: Arc<AtomicU64>,
}

impl SharedDisk {
    pub fn leave_free(&self, bytes: u64) {
        self.others_bytes.store(0, Ordering::Relaxed);
        self.others_bytes.store(self.space().free_bytes.saturating_sub(bytes), Ordering::Relaxed);
    }

    pub fn used_bytes(&self) -> usize {
        self.files.lock().values().map(Bytes::len).sum()
    }

    /// As if the kernel had had time to write all that there is.
    pub fn write_back(&self) {
        self.unsynced.lock().clear();
    }

    /// What a power cut would leave just now.
    pub fn after_power_cut(&self) -> Self {
        let mut files = self.files.lock().clone();
        files.retain(|key, _| !self.unsynced.lock().contains(key));
        Self { files: Arc::new(files.into()), ..Self::default() }
    }

    pub fn corrupt_all(&self) {
        for file in self.files.lock().values_mut() {
            let mut bytes = file.to_vec();
            bytes[file.len() / 2] ^= 1;
            *file = bytes.into();
        }
    }
}

impl Disk for SharedDisk {
    fn run(&self, job: Box<dyn FnOnce() + Send>) {
        let hangs = self.hangs.clone();
        tokio::spawn(async move {
            while hangs.load(Ordering::Relaxed) {
                sleep(Duration::from_secs(1)).await;
            }
            job();
        });
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files.lock().iter().map(|(key, file)| (key.clone(), file.len() as u64)).collect())
    }

    fn stamp(&self, _: &str) -> Option<Stamp> {
        Some(Stamp(0))
    }

    fn read(&self, key: &str, verified: Option<Stamp>) -> io::Result<(Source, Trust)> {
        if self.unreadable.lock().contains(key) {
            return Err(io::ErrorKind::Other.into());
        }
        let file = self.files.lock().get(key).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok((file.into(), verified.map_or(Trust::Unknown, |_| Trust::Verified)))
    }

    fn write(&self, key: &str, fill: Fill<'_>) -> io::Result<Option<Stamp>> {
        let mut file = Vec::new();
        fill(&mut file)?;
        self.unreadable.lock().remove(key);
        self.unsynced.lock().insert(key.into());
        self.files.lock().insert(key.into(), file.into());
        Ok(Some(Stamp(0)))
    }

    fn sync(&self, keys: &[String]) -> io::Result<()> {
        if self.fails_syncs.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::Other.into());
        }
        self.unsynced.lock().retain(|key| !keys.contains(key));
        Ok(())
    }

    fn space(&self) -> Space {
        let used_bytes = self.used_bytes() as u64 + self.others_bytes.load(Ordering::Relaxed);
        Space { free_bytes: EMPTY.bytes - used_bytes, ..EMPTY }
    }

    fn exists(&self, key: &str) -> bool {
        self.files.lock().contains_key(key)
    }

    fn remove(&self, key: &str) {
        self.files.lock().remove(key);
    }
}

pub struct Cluster {
    pub wires: Arc<Wires>,
    pub store: Store,
    pub objects: Arc<ThrottledStore<InMemory>>,
}

pub struct Node {
    pub holders: Holders,
    pub disk: SharedDisk,
    pub platform: Arc<FakePlatform>,
    pub peers: Peers,
    pub address: String,
    reports: Mutex<(mpsc::UnboundedReceiver<Report>, Holdings)>,
    _task: AbortOnDropHandle<()>,
}

impl Cluster {
    pub fn new() -> Self {
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), Default::default()));
        Self {
            wires: Arc::default(),
            store: Store::new(objects.clone(), Keys::for_tests()),
            objects,
        }
    }

    pub fn stop_store(&self) {
        self.objects.config_mut(|it| {
            (it.wait_get_per_call, it.wait_put_per_call) = (60 * MINUTE, 60 * MINUTE)
        });
    }

    pub async fn nodes<const N: usize>(&self) -> [Node; N] {
        let nodes = futures::future::join_all((0..N).map(|_| self.node(SharedDisk::default())));
        nodes.await.try_into().ok().unwrap()
    }

    pub async fn node(&self, disk: SharedDisk) -> Node {
        let (platform, (outgoing, reports)) =
            (Arc::<FakePlatform>::default(), mpsc::unbounded_channel());
        let cache = Cache::new(disk.clone(), self.store.clone(), u64::MAX);
        let mut layers = executor_on(platform.clone(), cache.clone());
        layers.auditor.outbox.reports = outgoing;
        let (holders, listener) =
            (Holders::new(layers, true), self.wires.listen("").await.unwrap());
        let (address, running) = (format!("127.0.0.1:{}", listener.port()), holders.clone());
        let run = async move {
            let calls = Calls::new(listener, Default::default());
            tokio::join!(
                running.run(),
                running.answer(&calls, Arc::new(crate::log::forwarding::Received::new(0))),
                cache.watch_disk()
            );
        };
        Node {
            holders,
            disk,
            platform,
            peers: Peers::new(self.wires.clone(), Default::default(), "rack".into()),
            address,
            reports: Mutex::new((reports, Vec::new())),
            _task: AbortOnDropHandle::new(tokio::spawn(run)),
        }
    }
}

impl Node {
    /// As if a leader had assigned it the program, or had saved this history.
    pub fn own(&self, id: Incarnation, history: &History) {
        self.holders.own(id, history);
        self.holders.keep(id, KeepList::of_saved(history, false));
    }

    /// All that it has told the controller of what it holds.
    pub fn reports(&self) -> Vec<(ProgramId, Holding)> {
        let (incoming, all) = &mut *self.reports.lock();
        while let Ok(report) = incoming.try_recv() {
            if let Report::Holding(more) = report {
                all.extend(more);
            }
        }
        all.clone()
    }

    pub fn take_damage_reports(&self) -> usize {
        let all = std::iter::from_fn(|| self.reports.lock().0.try_recv().ok());
        all.filter(|it| matches!(it, Report::Damaged(_))).count()
    }

    pub fn take_reports_of_leftovers(&self) -> usize {
        let all = std::iter::from_fn(|| self.reports.lock().0.try_recv().ok());
        all.filter(|it| matches!(it, Report::Leftovers(_))).count()
    }

    pub fn supply(&self) -> Option<Supply> {
        self.reports().iter().rfind(|(program, _)| *program == PROGRAM).map(|(_, it)| it.supply)
    }

    pub fn fed_bytes(&self) -> usize {
        self.holders.layers.meters.fed_bytes.get().try_into().unwrap()
    }

    pub fn has(&self, owner: &Owner) -> bool {
        self.holders.has(owner.id.program, owner.tip.unwrap())
    }

    /// Checks that a restore here would get the owner's last capture, byte for byte.
    pub async fn assert_restores(&self, owner: &Owner) {
        let (program, lineage) = (owner.id.program, &owner.history.latest);
        let newest = self.holders.newest(program, lineage, |_| true).map(|it| it.moment);
        let top = newest.or(lineage.checkpoint.layers.last().map(|it| it.moment()));
        assert_eq!(top, owner.tip);
        let opened = self.holders.open(program, top.unwrap(), &lineage.checkpoint.layers);
        let layers = timeout(MINUTE, opened).await.expect("it waits for the store").unwrap().layers;
        assert!(layers.last().unwrap().state().unwrap() == owner.state);
        Image::chain(layers).unwrap();
    }
}

/// An incarnation whose program has no memory, and a state of whatever size a test likes.
pub struct Owner {
    pub id: Incarnation,
    pub history: History,
    pub tip: Option<Moment>,
    pub ownership: Ownership,
    holders: Holders,
    tracker: Tracker,
    state: Vec<u8>,
    pub captures: u64,
}

impl Owner {
    pub fn new(node: &Node, program: ProgramId) -> Self {
        let (id, mut history) = (Incarnation { program, epoch: Epoch(1) }, History::default());
        history.open(id.epoch, Boot(1), Position(0));
        let (ownership, holders) = (begin(node, id, &history, None), node.holders.clone());
        // SAFETY: there is no memory, and none is reserved.
        let tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        Self { id, history, tip: None, ownership, holders, tracker, state: Vec::new(), captures: 0 }
    }

    /// Returns what is left on the old owner.
    pub fn fail_over(&mut self, heir: &Node) -> Ownership {
        self.id.epoch = self.id.epoch.next();
        self.history.close(Position(0)..Position(1), Default::default());
        self.history.open(self.id.epoch, Boot(1), Position(1));
        self.holders = heir.holders.clone();
        std::mem::replace(&mut self.ownership, begin(heir, self.id, &self.history, self.tip))
    }

    pub fn feed(&mut self, own: &Node, standbys: &[&Node]) {
        let stored = &self.history.latest.checkpoint.layers;
        standbys.iter().for_each(|it| it.holders.hold(self.id.program, latest(stored)));
        let addresses = standbys.iter().map(|it| Some(it.address.clone())).collect();
        self.ownership.set_standbys(Standbys { addresses, ..Standbys::default() }, &own.peers);
    }

    pub fn capture(&mut self, bytes: usize) {
        self.state.resize(bytes, 0);
        rand::fill(&mut self.state[..]);
        let object = self.tracker.capture(&[], self.state.clone()).finish().share().unwrap();
        self.captures += 1;
        let serial = self.captures;
        let top = Moment { epoch: self.id.epoch, serial, capturer: 1 };
        let resume = Some(Resume { chunks: serial, from: Position(0) });
        let label =
            Label { after: self.tip.replace(top), top, resume, bytes: object.size() as u64 };
        self.ownership.add(label, object, 0);
    }

    pub fn capture_base(&mut self, bytes: usize) {
        self.tracker.rebase();
        self.tip = None;
        self.capture(bytes);
    }

    pub async fn store(&mut self) {
        self.store_on(self.history.latest.checkpoint.layers.clone()).await;
    }

    pub fn list(&self) -> KeepList {
        KeepList::of_saved(&self.history, false)
    }

    pub async fn store_on(&mut self, below: Vec<Layer>) {
        let layers = self.report_on(below).await;
        assert!(self.history.advance(Checkpoint { layers, chunks: self.captures }, Position(0)));
        self.holders.keep(self.id, self.list());
    }

    /// Stores a checkpoint and reports it, to a leader that does not answer.
    pub async fn report_on(&mut self, below: Vec<Layer>) -> Vec<Layer> {
        let top = self.tip.unwrap();
        self.holders.begin_upload(self.id, top);
        let layers = self.holders.store(self.id, below, top, false).await.unwrap();
        self.ownership.build_on(layers.clone());
        assert!(self.holders.keep_for_report(self.id, &layers));
        layers
    }
}

/// The list of a program that has just this checkpoint.
pub fn latest(layers: &[Layer]) -> KeepList {
    let mut list = KeepList::default();
    list.add(Reason::Latest, layers);
    list
}

fn begin(node: &Node, id: Incarnation, history: &History, tip: Option<Moment>) -> Ownership {
    node.own(id, history);
    let mut ownership = Ownership::new(node.holders.clone(), id);
    ownership.begin(tip, history.latest.checkpoint.layers.clone(), &node.peers);
    ownership
}

type Holdings = Vec<(ProgramId, Holding)>;
