//! Carries an incarnation's captures from its worker to its chain and the store, and gives the worker
//! the chain's files to load pages from.

use std::sync::Arc;
use std::time::Duration;

use driftwood_image as image;
use driftwood_protocol::control::{self, Memory};
use driftwood_protocol::feed::Label;
use driftwood_protocol::holding::{Moment, Standbys};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Layer, Spec};
use driftwood_worker::Depth;
use futures::FutureExt;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::Ports;
use super::jobs::{Done, Jobs};
use crate::holder::{Backlog, Opened, Ownership, Standing};
use crate::incarnation::action::Input;
use crate::incarnation::eviction::Eviction;
use crate::long_sleep;
use crate::scheduled_worker::ScheduledWorker;
use crate::scheduler::{LARGE_BYTES, Ticket, Work};

/// Where the chain that a worker loads pages from ends. Until that is on disk, it holds drafts in memory.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
struct Backed {
    top: Option<Moment>,
    is_on_disk: bool,
}

pub struct Captures {
    id: control::Incarnation,
    spec: Arc<Spec>,
    ports: Arc<Ports>,
    ownership: Ownership,
    /// Turns the chain's changes into inputs.
    _watching: AbortOnDropHandle<()>,
    /// The newest capture that the worker has been given, to load its missing pages from.
    backed: Backed,
    /// The ticket of a heap that has been captured, and has yet to leave memory.
    heap: Option<Ticket>,
    eviction: Eviction,
    evict_above_percent: u8,
    /// How long the program had run when its heir was last told.
    busy: Duration,
}

impl Captures {
    /// Each change of the chain is sent to `inputs`, as an [`Input::Backlog`].
    pub fn new(
        id: control::Incarnation,
        spec: Arc<Spec>,
        ports: Arc<Ports>,
        evict_above_percent: u8,
        inputs: mpsc::UnboundedSender<Input>,
    ) -> Self {
        let ownership = Ownership::new(ports.restorer.holders.clone(), id);
        let mut changes = ownership.watch();
        let watch = async move {
            while changes.changed().await.is_ok() {
                _ = inputs.send(Input::Backlog(*changes.borrow()));
            }
        };
        Self {
            id,
            spec,
            ports,
            ownership,
            _watching: AbortOnDropHandle::new(tokio::spawn(watch)),
            backed: Backed::default(),
            heap: None,
            eviction: Eviction::default(),
            evict_above_percent,
            busy: Duration::ZERO,
        }
    }

    /// That of a program that has run for `busy` in all.
    pub fn standing(&mut self, busy: Duration) -> Standing {
        if busy > self.busy {
            self.ownership.handle_run(busy - std::mem::replace(&mut self.busy, busy));
        }
        self.ownership.standing()
    }

    pub fn set_standbys(&mut self, standbys: Standbys) {
        let _runtime = self.ports.jobs.enter();
        self.ownership.set_standbys(standbys, &self.ports.peers);
    }

    pub fn handle_restored(&mut self, chain: Opened) {
        self.ownership.handle_restored(chain);
    }

    pub fn begin(&mut self, tip: Option<Moment>, stored: Vec<Layer>) {
        let _runtime = self.ports.jobs.enter();
        self.ownership.begin(tip, stored, &self.ports.peers);
        self.backed = Backed { top: tip, is_on_disk: self.ownership.backlog().on_disk == tip };
    }

    pub fn capture(&self, work: Work, is_base: bool, worker: Option<&mut ScheduledWorker>) {
        // To wait for a second ticket might keep the first heap from being stored.
        let work = if work == Work::Heap && self.heap.is_some() { Work::Bulk } else { work };
        if let Some(worker) = worker {
            worker.capture(work, is_base);
        }
    }

    /// Returns the input at once if the worker's layer is in memory. Otherwise a job reads it.
    pub fn handle_layer(&self, layer: image::Source, jobs: &mut Jobs) -> Option<Input> {
        if layer.in_memory().is_some() {
            return Some(Input::Layer(layer));
        }
        let layers = self.ports.restorer.layers.clone();
        jobs.spawn(async move {
            let read = layers.take_capture(layer).await;
            Done::Input(
                read.map_or_else(|error| Input::WorkerLost(error.to_string()), Input::Layer),
            )
        });
        None
    }

    pub fn hold(
        &mut self,
        label: Label,
        object: image::Source,
        memory_bytes: u64,
        worker: Option<&mut ScheduledWorker>,
    ) {
        self.heap = worker.and_then(ScheduledWorker::take_heap_ticket).or(self.heap.take());
        self.ownership.add(label, object, memory_bytes);
    }

    /// Returns the chain's backlog as it is now, since a draft may have been added after the change.
    pub fn handle_change(
        &mut self,
        memory_bytes: u64,
        worker: Option<&ScheduledWorker>,
        jobs: &mut Jobs,
    ) -> Backlog {
        let backlog = self.ownership.backlog();
        self.heap.take_if(|_| backlog.bytes <= LARGE_BYTES);
        if let (Some(worker), Some(top)) = (worker, backlog.on_disk) {
            self.back_worker(top, memory_bytes, worker, jobs);
        }
        backlog
    }

    fn back_worker(
        &mut self,
        top: Moment,
        memory_bytes: u64,
        worker: &ScheduledWorker,
        jobs: &mut Jobs,
    ) {
        let settled = Backed { top: Some(top), is_on_disk: true };
        if settled <= self.backed {
            return;
        }
        self.backed = settled;
        let (holders, program) = (self.ports.restorer.holders.clone(), self.id.program);
        let now = self.ports.clock.uptime();
        let Memory { capacity_bytes, used_bytes } = self.ports.platform.memory();
        let evict = self.eviction.handle_settled(now, &holders.labels(program, top), memory_bytes)
            && used_bytes > capacity_bytes / 100 * u64::from(self.evict_above_percent);
        // Otherwise the files and drafts that it was restored from would stay open.
        if evict || worker.needs_layers() {
            jobs.spawn(async move { Done::Backing(holders.backing(program, top).await, evict) });
        }
    }

    pub fn store(&self, below: Vec<Layer>, top: Moment, is_urgent: bool, jobs: &mut Jobs) {
        let (holders, log) = (self.ports.restorer.holders.clone(), self.ports.log.clone());
        let id = self.id;
        holders.begin_upload(id, top);
        jobs.spawn(async move {
            // Only drafts are to do without it, and not the checkpoints that are made of them.
            if Safeguard::DraftGate.is_disabled() {
                log.sync().await;
            }
            Done::Input(Input::Stored(top, holders.store(id, below, top, is_urgent).await))
        });
    }

    pub fn build_on(&mut self, stored: Vec<Layer>, worker: Option<&mut ScheduledWorker>) {
        self.ownership.build_on(stored);
        // No newer files will come, and the old ones must not stay open.
        if let Some(worker) = worker.filter(|_| self.ownership.backlog().is_out_of_room) {
            worker.prefetch(Depth::Memory);
        }
    }

    pub fn secure(&self, tip: Moment, jobs: &mut Jobs) {
        let (id, restorer, spec) = (self.id, self.ports.restorer.clone(), self.spec.clone());
        let backlog = self.ownership.watch();
        let secure = async move {
            let top = restorer.holders.secure(id, tip, backlog).await?;
            Ok(restorer.layers.sleeper(&spec, &top).await)
        };
        jobs.spawn(secure.map(Input::Secured).map(Done::Input));
    }

    pub fn read_back(&self, top: Layer, stored: Vec<Layer>, jobs: &mut Jobs) {
        let is_sound = long_sleep::read_back(self.ports.restorer.clone(), self.id.program, stored);
        jobs.spawn(is_sound.map(move |it| Done::Input(Input::ReadBack(top, it))));
    }
}
