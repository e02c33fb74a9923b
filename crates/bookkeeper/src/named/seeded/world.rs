//! Store nodes and their index in memory, with the real repairer beside each node.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::named::index::{Index, Mark, Publication, Published};
use crate::named::layout::{ID_BUCKETS, reservation_of};
use crate::named::progress::fingerprint;
use crate::named::{Listed, NamedLedgers};
use crate::proto::entry::Entry;
use crate::proto::ledger::Ledger;
use crate::proto::wire::{ADD, IO_ERROR, KEY, NO_ENTRY, OK, VERSION};
use crate::{
    Address, Bookie, BookieState, BootCount, Catalog, Client, Error, LedgerId, Stream, Transport,
    Version, ZooKeeper,
};

const SCRUB_PAUSE: Duration = Duration::from_secs(30);
const COLLECTION_PERIOD: Duration = Duration::from_secs(20);
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
/// One answer of the index in this many is lost.
const LOSS_ODDS: u32 = 200;

#[derive(Clone)]
pub struct World(Arc<Mutex<State>>);

pub struct State {
    pub random: StdRng,
    pub nodes: Vec<Node>,
    /// How long the index takes to list one bucket, which stands for how much it holds.
    pub bucket_latency: Duration,
    names: BTreeMap<String, LedgerId>,
    ledgers: BTreeMap<LedgerId, (Ledger, Version, Option<Mark>)>,
    reserved: BTreeSet<u64>,
    reports: BTreeMap<Address, (u64, usize)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    #[default]
    Sound,
    /// Every read and write gives an error.
    Dead,
    /// It acknowledges writes, and keeps none.
    Forgetful,
}

#[derive(Default)]
pub struct Node {
    pub rack: char,
    pub condition: Condition,
    /// `None` is an entry that gives an error until it is written again.
    pub entries: BTreeMap<(LedgerId, u64), Option<Bytes>>,
    pub is_paused: bool,
    boot: i32,
    is_failing: bool,
    /// When its registration lapses, if it is not running.
    registered_until: Option<Instant>,
    process: Option<JoinSet<()>>,
    repairer: Option<AbortHandle>,
}

fn address(node: usize) -> Address {
    node.to_string()
}

impl Node {
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    fn has(&self, id: LedgerId, ledger: &Ledger) -> bool {
        let is_intact = |entry| {
            let stored = self.entries.get(&(id, entry)).cloned().flatten();
            stored.and_then(|stored| Entry::decode(id, stored)).is_some()
        };
        self.condition != Condition::Dead && (0..ledger.closed_at().unwrap()).all(is_intact)
    }

    fn answer(&mut self, mut request: Bytes) -> Vec<u8> {
        let [_, op, ..] = request.get_u32().to_be_bytes();
        request.advance(if op == ADD { KEY.len() } else { 0 });
        let entry = request.clone();
        let key = (LedgerId::new(request.get_u64()), request.get_u64());
        // A read's tag.
        let mut body = request[..8].to_vec();
        let status = match (self.condition, op, self.entries.get(&key)) {
            (Condition::Dead, ..) => IO_ERROR,
            (Condition::Forgetful, ADD, _) => OK,
            (Condition::Sound, ADD, _) => {
                self.entries.insert(key, Some(entry));
                OK
            }
            (_, _, None) => NO_ENTRY,
            (_, _, Some(None)) => IO_ERROR,
            (_, _, Some(Some(stored))) => {
                body.put_u32(stored.len().try_into().unwrap());
                body.put_slice(stored);
                OK
            }
        };
        let mut answer = Vec::new();
        answer.put_u32((24 + body.len()).try_into().unwrap());
        answer.put_slice(&[VERSION, op, 0, 0]);
        answer.put_u32(status);
        answer.put_u64(key.0.bits());
        answer.put_u64(key.1);
        answer.extend(body);
        answer
    }
}

impl State {
    fn bookies(&self) -> Vec<Bookie> {
        let describe = |(number, node): (usize, &Node)| {
            let lingers = node.registered_until.is_some_and(|until| Instant::now() < until);
            let state = match (node.is_running() || lingers, node.is_failing) {
                (false, _) => BookieState::Unregistered,
                (true, true) => BookieState::Failing,
                (true, false) => BookieState::Writable,
            };
            let (address, boot) = (address(number), BootCount(node.boot));
            Bookie { address, rack: node.rack.into(), boot, state }
        };
        self.nodes.iter().enumerate().map(describe).collect()
    }

    fn is_current(&self, bookie: &Bookie) -> bool {
        self.bookies().iter().any(|it| (&it.address, it.boot) == (&bookie.address, bookie.boot))
    }

    /// What `status` makes of the index, and of asking each node.
    pub fn is_green(&self) -> bool {
        let bookies = self.bookies();
        let done = (fingerprint(&bookies), 0);
        self.nodes.iter().all(|it| it.is_running() && it.condition != Condition::Dead)
            && bookies
                .iter()
                .all(|it| it.is_writable() && self.reports.get(&it.address) == Some(&done))
            && self.ledgers.values().all(|(.., mark)| mark.is_none())
    }

    pub fn names(&self) -> Vec<String> {
        self.names.keys().cloned().collect()
    }

    pub fn id(&self, name: &str) -> LedgerId {
        self.names[name]
    }

    /// The nodes that the index names for `name`, and which have all of it.
    pub fn holders(&self, name: &str) -> Vec<usize> {
        let (id, (ledger, ..)) = (self.id(name), &self.ledgers[&self.id(name)]);
        let members = ledger.last_ensemble().1.iter().map(|it| it.parse().unwrap());
        members.filter(|&node: &usize| self.nodes[node].has(id, ledger)).collect()
    }

    /// The names that do not have copies in two racks, on nodes other than `without`.
    pub fn at_risk(&self, without: &[usize]) -> Vec<String> {
        let is_at_risk = |name: &String| {
            let holders = self.holders(name).into_iter().filter(|it| !without.contains(it));
            BTreeSet::from_iter(holders.map(|node| self.nodes[node].rack)).len() < 2
        };
        self.names().into_iter().filter(is_at_risk).collect()
    }

    fn unbind(&mut self, name: &str) {
        self.names.remove(name).and_then(|id| self.ledgers.remove(&id));
    }
}

impl World {
    /// A running node for each letter, which names its rack.
    pub fn new(racks: &str, seed: u64) -> Self {
        let world = Self(Arc::new(Mutex::new(State {
            random: StdRng::seed_from_u64(seed),
            nodes: racks.chars().map(|rack| Node { rack, ..Node::default() }).collect(),
            bucket_latency: Duration::ZERO,
            names: BTreeMap::new(),
            ledgers: BTreeMap::new(),
            reserved: BTreeSet::new(),
            reports: BTreeMap::new(),
        })));
        (0..racks.len()).for_each(|node| world.start(node));
        world
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn below(&self, bound: usize) -> usize {
        self.lock().random.random_range(0..bound)
    }

    pub fn client(&self) -> NamedLedgers {
        let this = Arc::new(self.clone());
        let random = Arc::new(Mutex::new(StdRng::from_rng(&mut self.lock().random)));
        let unused = NamedLedgers::new(ZooKeeper::new("unused:1").unwrap(), this.clone());
        NamedLedgers {
            client: Client::new(this.clone(), this.clone()),
            index: this,
            random,
            ..unused
        }
    }

    pub fn kill(&self, node: usize) {
        let node = &mut self.lock().nodes[node];
        if node.process.take().is_some() {
            (node.registered_until, node.is_paused) =
                (Some(Instant::now() + SESSION_TIMEOUT), false);
        }
    }

    /// What the launcher does, before a bookie that may or may not get as far as registering.
    pub fn count_boot(&self, node: usize) {
        self.kill(node);
        let node = &mut self.lock().nodes[node];
        (node.boot, node.is_failing, node.registered_until) = (node.boot + 1, false, None);
    }

    pub fn start(&self, node: usize) {
        self.count_boot(node);
        let (this, mut process) = (self.clone(), JoinSet::new());
        process.spawn(async move {
            loop {
                sleep(COLLECTION_PERIOD).await;
                let State { nodes, ledgers, reserved, .. } = &mut *this.lock();
                nodes[node].entries.retain(|(id, _), _| {
                    ledgers.contains_key(id) || reserved.contains(&reservation_of(*id))
                });
            }
        });
        self.lock().nodes[node].process = Some(process);
        self.restart_repairer(node);
    }

    pub fn restart_repairer(&self, node: usize) {
        let ledgers = self.client();
        let repair =
            async move { match ledgers.keep_repaired(&address(node), SCRUB_PAUSE).await {} };
        let node = &mut self.lock().nodes[node];
        node.repairer.take().inspect(|repairer| repairer.abort());
        node.repairer = node.process.as_mut().map(|process| process.spawn(repair));
    }

    /// Usually a millisecond or so, but now and then long enough for much else to happen.
    async fn delay(&self) {
        let most_ms = if self.below(50) == 0 { 300 } else { 3 };
        sleep(Duration::from_millis(self.below(most_ms) as u64)).await;
    }

    async fn request<T>(&self, request: impl FnOnce(&mut State) -> T) -> Result<T, Error> {
        self.delay().await;
        let answer = request(&mut self.lock());
        self.delay().await;
        let is_lost = self.lock().random.random_ratio(1, LOSS_ODDS);
        if is_lost { Err(Error::Unavailable("the answer was lost".into())) } else { Ok(answer) }
    }

    async fn serve(self, node: usize, mut stream: DuplexStream) -> io::Result<()> {
        loop {
            let mut request = vec![0; stream.read_u32().await? as usize];
            stream.read_exact(&mut request).await?;
            self.delay().await;
            while self.lock().nodes[node].is_paused {
                sleep(Duration::from_millis(100)).await;
            }
            let answer = self.lock().nodes[node].answer(request.into());
            stream.write_all(&answer).await?;
        }
    }
}

#[async_trait]
impl Transport for World {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.delay().await;
        let (node, (near, far)) = (address.parse().unwrap(), duplex(1 << 20));
        let (serve, mut state) = (self.clone().serve(node, far), self.lock());
        let process = state.nodes[node].process.as_mut().ok_or(io::ErrorKind::ConnectionRefused)?;
        while let Some(ended) = process.try_join_next() {
            assert!(!ended.is_err_and(|it| it.is_panic()), "a repairer panicked");
        }
        process.spawn(async move { _ = serve.await });
        Ok(Box::new(near))
    }
}

#[async_trait]
impl Catalog for World {
    async fn bookies(&self) -> Result<Vec<Bookie>, Error> {
        self.request(|state| state.bookies()).await
    }

    async fn get(&self, id: LedgerId) -> Result<Option<(Bytes, Version)>, Error> {
        self.request(|state| state.ledgers.get(&id).map(|it| (it.0.encode(), it.1))).await
    }

    async fn boots(&self, _: &[Address]) -> Result<Vec<Option<BootCount>>, Error> {
        unreachable!("named ledgers are never recovered")
    }

    async fn put(
        &self,
        _: LedgerId,
        _: Bytes,
        _: Option<Version>,
        _: &[(Address, BootCount)],
    ) -> Result<Option<Version>, Error> {
        unreachable!("named ledgers change only through the index")
    }

    async fn delete(&self, _: LedgerId) -> Result<(), Error> {
        unreachable!("named ledgers are deleted by name")
    }
}

#[async_trait]
impl Index for World {
    async fn reserve(&self, id: LedgerId) -> Result<(), Error> {
        self.request(|state| _ = state.reserved.insert(reservation_of(id))).await
    }

    async fn release(&self, id: LedgerId) -> Result<(), Error> {
        self.request(|state| _ = state.reserved.remove(&reservation_of(id))).await
    }

    async fn release_unused(&self, id: LedgerId) -> Result<(), Error> {
        self.release(id).await
    }

    async fn publish(&self, new: &Publication<'_>) -> Result<Published, Error> {
        let name = new.ledger.label().unwrap();
        let publish = |state: &mut State| {
            let bookies = state.bookies();
            if !state.reserved.contains(&reservation_of(new.id))
                || !new.members.iter().all(|it| bookies.contains(it))
            {
                return Published::Refused;
            }
            if state.names.contains_key(name) && !new.may_replace {
                return Published::NameIsTaken;
            }
            state.unbind(name);
            state.names.insert(name.to_owned(), new.id);
            state.ledgers.insert(new.id, (new.ledger.clone(), Version(0), new.mark));
            state.reserved.remove(&reservation_of(new.id));
            state.reserved.insert(reservation_of(new.next));
            Published::Yes
        };
        self.request(publish).await
    }

    async fn resolve(&self, name: &str) -> Result<Option<(LedgerId, Bytes)>, Error> {
        self.request(|it| it.names.get(name).map(|id| (*id, it.ledgers[id].0.encode()))).await
    }

    async fn delete_names(&self, names: &[String]) -> Result<(), Error> {
        self.request(|state| names.iter().for_each(|name| state.unbind(name))).await
    }

    async fn update(
        &self,
        id: LedgerId,
        (_, version): &(Ledger, Version),
        after: &Ledger,
        checked: Option<&Bookie>,
        mark: Option<Mark>,
    ) -> Result<bool, Error> {
        let update = |state: &mut State| {
            let holds = checked.is_none_or(|bookie| state.is_current(bookie));
            let found = state.ledgers.get_mut(&id).filter(|it| holds && it.1 == *version);
            found.map(|it| *it = (after.clone(), Version(version.0 + 1), mark)).is_some()
        };
        self.request(update).await
    }

    async fn marked(&self, mark: Mark) -> Result<Vec<LedgerId>, Error> {
        let has_mark = |(id, it): (&LedgerId, &(_, _, _))| (it.2 == Some(mark)).then_some(*id);
        self.request(|state| state.ledgers.iter().filter_map(has_mark).collect()).await
    }

    async fn names(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let list = |state: &mut State| {
            let names = state.names.iter().filter(|(name, _)| name.starts_with(prefix));
            let is_lost = |id| state.ledgers[id].2 == Some(Mark::Lost);
            names.map(|(name, id)| Listed { name: name.clone(), is_lost: is_lost(id) }).collect()
        };
        self.request(list).await
    }

    async fn ledgers_in(&self, bucket: u64) -> Result<Vec<(LedgerId, Ledger)>, Error> {
        let latency = self.lock().bucket_latency;
        sleep(latency).await;
        let list = |state: &mut State| {
            let ledgers = state.ledgers.iter().filter(|(id, _)| id.bits() % ID_BUCKETS == bucket);
            ledgers.map(|(id, it)| (*id, it.0.clone())).collect()
        };
        self.request(list).await
    }

    async fn report(&self, address: &str, fingerprint: u64, left: usize) -> Result<(), Error> {
        self.request(|state| _ = state.reports.insert(address.to_owned(), (fingerprint, left)))
            .await
    }

    async fn set_failing(&self, bookie: &Bookie, is_failing: bool) -> Result<(), Error> {
        let set = |state: &mut State| {
            if state.is_current(bookie) {
                let node = &mut state.nodes[bookie.address.parse::<usize>().unwrap()];
                (node.boot, node.is_failing) = (node.boot + 1, is_failing);
            }
        };
        self.request(set).await
    }
}
