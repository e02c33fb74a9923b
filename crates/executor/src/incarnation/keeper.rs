//! Keeps a live program's state somewhere other than its memory: drafts with its standby, and
//! checkpoints in the store.
//!
//! ```text
//!   precopy ─▶ capture ─▶ compress, sync ─▶ draft ─▶ … ─▶ merge, upload ─▶ checkpoint ─▶ shelve
//!              (the pause)                  └─▶ standby
//! ```
//!
//! Each step but the capture is an errand, which runs beside the guest and ends with a [`Done`].

use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Error;
use driftwood_image::{Precopy, Snapshot};
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::{Incarnation, Standby};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Checkpoint, Layer};
use futures::future::try_join_all;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::cadence::{Cadence, Chore, Successor};
use super::pace::Cost;
use super::{Life, Mail, Mailbox};
use crate::drafts::{Draft, Label, Route};
use crate::layers::Rot;
use crate::machine::Urgency;
use crate::services::{News, Services};

/// A guest that has run for longer since a precopy, to reach a host call, may have written much.
const PRECOPY_LASTS: Duration = Duration::from_millis(4);
const PRECOPIES_MAX: u32 = 3;

/// How an errand went.
pub enum Done {
    Precopied,
    /// The records before it are durable.
    Drafted(Draft),
    /// The new checkpoint's layers, which hold this many of the drafts.
    Stored(Result<Vec<Layer>, Rot>, usize),
    /// Whether a good copy of the whole checkpoint was found.
    Shelved(Result<bool, Rot>),
}

pub struct Keeper {
    pub cadence: Cadence,
    services: Arc<Services>,
    id: Incarnation,
    mailbox: Mailbox,
    /// The last durable checkpoint's layers, and what has been captured since.
    layers: Vec<Layer>,
    drafts: Vec<Draft>,
    captures: u64,
    /// `Err` says why no drafts are sent.
    route: Result<Route, Successor>,
    /// How often the next capture's pages have been copied, and how long the guest has run since.
    precopied: (u32, Duration),
    /// Whether the store has lost some of `layers`.
    is_rotten: bool,
    /// One at a time bounds the snapshots in memory. A slow store must not hold drafts up, so an
    /// upload does not count.
    errand: Option<AbortOnDropHandle<()>>,
    upload: Option<AbortOnDropHandle<()>>,
    /// Dropped when the guest runs again, so that no capture waits behind a needless download.
    drowsiness: Option<DropGuard>,
}

impl Keeper {
    /// For a program that was rebuilt from `layers`, `drafts` and a `tail`.
    pub fn new(life: &Life, layers: Vec<Layer>, drafts: Vec<Draft>, tail: Cost) -> Self {
        let services = life.services.clone();
        Self {
            cadence: Cadence::new(services.pace, tail, services.machine.random()),
            services,
            id: life.id,
            mailbox: life.mailbox(),
            layers,
            drafts,
            captures: 0,
            route: Err(Successor::Behind),
            precopied: Default::default(),
            is_rotten: false,
            errand: None,
            upload: None,
            drowsiness: None,
        }
    }

    pub fn layers(&self) -> &[Layer] {
        &self.layers
    }

    pub fn handle_run(&mut self, took: Duration) {
        self.cadence.handle_run(took);
        self.precopied.1 += took;
    }

    pub fn handle_chunk(&mut self, bytes: usize) {
        self.cadence.handle_chunk(self.services.clock.uptime(), bytes);
        self.drowsiness = None;
    }

    pub fn handle_standby(&mut self, standby: Standby) {
        // First, as the new route may well share its entry in a courier's outbox.
        self.route = Err(Successor::Behind);
        match standby {
            Standby::At(address) => self.route = Ok(self.services.couriers.route(self.id, address)),
            Standby::Unreachable => {}
            Standby::Nobody => self.route = Err(Successor::Nobody),
        }
        self.offer_drafts();
    }

    /// Returns whether the program may sleep now.
    pub fn handle_done(&mut self, done: Done) -> bool {
        let finished =
            if let Done::Stored(..) = done { &mut self.upload } else { &mut self.errand };
        *finished = None;
        match done {
            Done::Precopied => self.precopied = (self.precopied.0 + 1, Duration::ZERO),
            Done::Drafted(draft) => {
                self.cadence.handle_draft(draft.label.layer.bytes);
                self.drafts.push(draft);
                self.offer_drafts();
            }
            Done::Stored(Ok(layers), drafts) => {
                self.cadence.handle_stored();
                self.layers = layers;
                self.drafts = self.drafts.split_off(drafts);
                self.offer_drafts();
            }
            Done::Shelved(Ok(is_shelved)) => {
                self.cadence.stay_awake(self.services.clock.uptime());
                return is_shelved && !self.is_rotten;
            }
            Done::Stored(Err(rot), _) | Done::Shelved(Err(rot)) => {
                tracing::error!(%rot, "writing a whole new checkpoint");
                self.is_rotten = true;
            }
        }
        false
    }

    /// Nobody has a good copy of `layer`. If the chain began after that, it has been replaced already.
    pub fn handle_loss(&mut self, layer: Layer) {
        self.is_rotten |= self.layers.first().is_some_and(|base| *base <= layer);
    }

    /// Whether the guest must start a new chain now. Its memory is the only whole copy until then.
    pub fn is_rebase_due(&self) -> bool {
        self.is_rotten && self.errand.is_none() && self.upload.is_none()
    }

    pub fn handle_rebase(&mut self) {
        (self.layers, self.drafts, self.precopied, self.is_rotten) = Default::default();
        self.cadence.handle_rot(self.services.clock.uptime());
    }

    /// The next chore and its time, for a guest whose next timer is at `timer`.
    pub fn next_chore(
        &self,
        timer: Option<Duration>,
        is_asleep: bool,
    ) -> Option<(Duration, Chore)> {
        let successor = match &self.route {
            Ok(route) if route.is_open() && !is_asleep => Successor::Abreast,
            Ok(_) => Successor::Behind,
            Err(successor) => *successor,
        };
        self.cadence.next(timer, successor).filter(|_| self.errand.is_none())
    }

    /// Whether a capture would have few pages left to copy, or as few as it is going to.
    pub fn is_precopied(&self) -> bool {
        let (times, ran) = self.precopied;
        (times > 0 && ran < PRECOPY_LASTS) || times >= PRECOPIES_MAX
    }

    pub fn precopy(&mut self, precopy: Precopy) {
        let machine = self.services.machine.clone();
        self.errand = Some(self.spawn(async move {
            machine.offload(Urgency::Background, || precopy.run()).await;
            Done::Precopied
        }));
    }

    /// Makes a draft of a `snapshot` that covers so many `chunks`, and took this `pause`.
    pub fn draft(&mut self, snapshot: Snapshot, chunks: u64, pause: Duration) {
        tracing::debug!(pause_us = pause.as_micros(), "captured");
        self.cadence.handle_capture(self.services.clock.uptime(), pause);
        (self.captures, self.precopied) = (self.captures + 1, Default::default());
        let (services, epoch, serial) = (self.services.clone(), self.id.epoch, self.captures);
        let from = services.log.next();
        self.errand = Some(self.spawn(async move {
            let encode = move || snapshot.encode();
            let object = services.machine.offload(Urgency::Bulk, encode).await;
            if !Safeguard::DraftGate.is_disabled() {
                services.log.sync().await;
            }
            let layer = Layer { epoch, serial, bytes: object.len() as u64 };
            Done::Drafted(Draft { label: Label { layer, chunks, from }, object })
        }));
    }

    /// Makes a checkpoint of the drafts, of which the last is this incarnation's own.
    pub fn store(&mut self, memory_bytes: usize) {
        self.cadence.handle_storing(self.services.clock.uptime());
        let (services, id) = (self.services.clone(), self.id);
        let (below, drafts) = (self.layers.clone(), self.drafts.clone());
        let Label { layer, chunks, from } = drafts.last().expect("a capture came first").label;
        assert_eq!(layer.epoch, id.epoch, "a checkpoint must lie in the open span");
        self.upload = Some(self.spawn(async move {
            // Only drafts are to do without it, and not the checkpoints that are made of them.
            if Safeguard::DraftGate.is_disabled() {
                services.log.sync().await;
            }
            let stored = services.store_drafts(id.program, below, &drafts, memory_bytes).await;
            if let Ok(layers) = &stored {
                let checkpoint = Checkpoint { layers: layers.clone(), chunks };
                services.tell(News::Checkpointed(id, checkpoint, from));
            }
            Done::Stored(stored, drafts.len())
        }));
    }

    /// Puts the checkpoint on local disk, so that waking does not depend on the store. Memory is about
    /// to be given up for it, so every byte is checked, even of layers that are there already.
    pub fn shelve(&mut self) {
        let (services, program) = (self.services.clone(), self.id.program);
        let layers: Vec<_> = self.layers.iter().map(|it| Object::Layer(program, *it)).collect();
        let roused = CancellationToken::new();
        self.drowsiness = Some(roused.clone().drop_guard());
        self.errand = Some(self.spawn(async move {
            let warm = try_join_all(layers.iter().map(|layer| services.auditor.secure(layer)));
            Done::Shelved(match roused.run_until_cancelled(warm).await {
                Some(Err(lost @ (Error::NotFound(_) | Error::Corrupt(_)))) => Err(lost.into()),
                warmed => Ok(matches!(warmed, Some(Ok(_)))),
            })
        }));
    }

    fn offer_drafts(&self) {
        self.route.iter().for_each(|route| route.offer(&self.drafts));
    }

    fn spawn(&self, errand: impl Future<Output = Done> + Send + 'static) -> AbortOnDropHandle<()> {
        let mailbox = self.mailbox.clone();
        let errand = async move { mailbox.post(Mail::Done(Box::new(errand.await))) };
        AbortOnDropHandle::new(tokio::spawn(errand.in_current_span()))
    }
}
