//! Tells an anchor's tasks whether they may go on, and keeps those that may not.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::Poll;

use async_trait::async_trait;
use driftwood_net::{Listener, Socket};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::Parked;
use crate::hub::Hub;
use crate::ingress::Visitor;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Open,
    Frozen,
    HandedOver,
}

/// The way to the successor, held by whatever has or may get a visitor. The pre-auth queue and the
/// limit on idle connections bound what is sent.
pub type Exit = mpsc::UnboundedSender<Visitor>;

pub struct Gate {
    /// A freeze sets this and then takes the switchboard's lock. So whoever holds that lock, or has
    /// been woken under it, sees the change.
    stage: AtomicU8,
    stage_changed: Notify,
    parked: Mutex<Vec<Parked>>,
    task_stopped: Notify,
    exit: Mutex<Option<(Exit, mpsc::UnboundedReceiver<Visitor>)>>,
}

impl Gate {
    pub fn new(stage: Stage) -> Self {
        Self {
            stage: AtomicU8::new(stage as u8),
            stage_changed: Notify::new(),
            parked: Mutex::default(),
            task_stopped: Notify::new(),
            exit: Mutex::new(Some(mpsc::unbounded_channel())),
        }
    }

    pub fn is_open(&self) -> bool {
        self.is(Stage::Open)
    }

    pub async fn until(&self, stage: Stage) {
        loop {
            let changed = self.stage_changed.notified();
            if self.is(stage) {
                return;
            }
            changed.await;
        }
    }

    /// Runs `work` until it ends or the anchor freezes. It must be cancel safe, and must always be
    /// [watching](crate::switchboard::Stream::watch) its stream, which is how a freeze wakes it.
    pub fn unless_frozen<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Option<T>> {
        poll_fn(move |cx| match work.as_mut().poll(cx) {
            Poll::Pending if self.is_open() => Poll::Pending,
            Poll::Pending => Poll::Ready(None),
            Poll::Ready(outcome) => Poll::Ready(Some(outcome)),
        })
    }

    pub fn park(&self, parked: Parked) {
        self.parked.lock().push(parked);
        self.handle_task_stopped();
    }

    pub fn handle_task_stopped(&self) {
        if !self.is_open() {
            self.task_stopped.notify_one();
        }
    }

    /// Nothing once the anchor has been handed over.
    pub fn exit(&self) -> Option<Exit> {
        self.exit.lock().as_ref().map(|(exit, _)| exit.clone())
    }

    /// Drops the parked tasks, which would keep the hub and their sockets alive for ever.
    pub fn clear(&self) {
        let parked = std::mem::take(&mut *self.parked.lock());
        drop(parked);
    }

    pub(super) fn set(&self, stage: Stage) {
        self.stage.store(stage as u8, Ordering::Relaxed);
        self.stage_changed.notify_waiters();
    }

    pub(super) async fn until_parked(&self, tasks: impl Fn() -> usize) -> Vec<Parked> {
        // The count can only fall meanwhile, and so is read first.
        while tasks() > self.parked.lock().len() {
            self.task_stopped.notified().await;
        }
        std::mem::take(&mut self.parked.lock())
    }

    pub(super) fn leave(&self) -> mpsc::UnboundedReceiver<Visitor> {
        let (_, departures) = self.exit.lock().take().expect("an anchor is handed over once");
        self.set(Stage::HandedOver);
        departures
    }

    fn is(&self, stage: Stage) -> bool {
        self.stage.load(Ordering::Relaxed) == stage as u8
    }
}

/// While it does not accept, callers wait in the kernel's queue for whichever process goes on.
pub fn guard(hub: Arc<Hub>, listener: Box<dyn Listener>) -> Box<dyn Listener> {
    Box::new(Guarded { hub, port: listener.port(), listener: Some(listener) })
}

struct Guarded {
    hub: Arc<Hub>,
    port: u16,
    /// Dropped with the handover, so that callers who were in mid-handshake dial the successor at once.
    listener: Option<Box<dyn Listener>>,
}

#[async_trait]
impl Listener for Guarded {
    async fn accept(&mut self) -> io::Result<Socket> {
        let gate = &self.hub.gate;
        while let Some(listener) = &mut self.listener {
            let while_open = async {
                gate.until(Stage::Open).await;
                tokio::select! {
                    biased;
                    () = gate.until(Stage::Frozen) => None,
                    accepted = listener.accept() => Some(accepted),
                }
            };
            tokio::select! {
                biased;
                () = gate.until(Stage::HandedOver) => self.listener = None,
                accepted = while_open => if let Some(accepted) = accepted {
                    return accepted;
                },
            }
        }
        std::future::pending().await
    }

    fn port(&self) -> u16 {
        self.port
    }
}
