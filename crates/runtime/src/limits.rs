//! Growth of memories and tables, decided the same way on every machine.
//!
//! The guest sees growth refused only at the maximum that its own module declares. Passing the
//! manifest's limit is a trap, and a refusal by the operating system is a host fault. So the guest
//! can never observe the limit, and a program that it stopped can continue under a higher one
//! without contradicting its earlier output.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use wasmtime::{ResourceLimiter, ResourceLimiterAsync};

use crate::engine::RESERVED_BYTES;
use crate::guest::yield_thread;
use crate::recorder::Recorder;

const MAX_TABLE_ELEMENTS: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Exceeded {
    #[error(
        "its memory would grow to {wanted} bytes, past the limit of {limit}; raise `memory` in driftwood.toml, \
         deploy, and `driftwood retry` it"
    )]
    Memory { wanted: usize, limit: u64 },
    #[error("a table would grow to {0} elements, past the limit of {MAX_TABLE_ELEMENTS}")]
    Table(usize),
}

pub(crate) fn check_memory(wanted: usize, limit: u64) -> Result<(), Exceeded> {
    let is_allowed = wanted as u64 <= limit.min(RESERVED_BYTES as u64);
    if is_allowed { Ok(()) } else { Err(Exceeded::Memory { wanted, limit }) }
}

pub(crate) struct Limits {
    recorder: Arc<Mutex<Recorder>>,
}

impl Limits {
    pub fn new(recorder: Arc<Mutex<Recorder>>) -> Self {
        Self { recorder }
    }

    /// `false` means that the decision must wait: a guest runs on past the end of the chunk that it
    /// replays, and the next chunk or the next incarnation may raise the limit.
    fn may_grow_to(&self, wanted: usize) -> Result<bool, Exceeded> {
        let mut recorder = self.recorder.lock();
        recorder.wanted_bytes = wanted;
        match check_memory(wanted, recorder.state.host.memory_limit.in_force_bytes) {
            Err(_) if recorder.is_replayed() => Ok(false),
            verdict => verdict.map(|()| true),
        }
    }
}

/// For growth that the guest asks for.
#[async_trait]
impl ResourceLimiterAsync for Limits {
    async fn memory_growing(
        &mut self,
        current: usize,
        wanted: usize,
        declared: Option<usize>,
    ) -> wasmtime::Result<bool> {
        if declared.is_some_and(|declared| wanted > declared) {
            return Ok(false);
        }
        // Growing by zero is how a guest reads its size. That must succeed even above a limit that
        // was lowered.
        while wanted > current && !self.may_grow_to(wanted)? {
            yield_thread().await;
        }
        ResourceLimiter::memory_growing(self, current, wanted, declared)
    }

    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }

    async fn table_growing(
        &mut self,
        current: usize,
        wanted: usize,
        declared: Option<usize>,
    ) -> wasmtime::Result<bool> {
        ResourceLimiter::table_growing(self, current, wanted, declared)
    }

    fn table_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }
}

/// For building an instance. A checkpoint's memory was allowed when it grew, and is allowed again.
impl ResourceLimiter for Limits {
    fn memory_growing(
        &mut self,
        _: usize,
        wanted: usize,
        _: Option<usize>,
    ) -> wasmtime::Result<bool> {
        self.recorder.lock().memory_bytes = wanted;
        Ok(true)
    }

    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }

    fn table_growing(
        &mut self,
        _: usize,
        wanted: usize,
        declared: Option<usize>,
    ) -> wasmtime::Result<bool> {
        if declared.is_some_and(|declared| wanted > declared) {
            return Ok(false);
        }
        if wanted > MAX_TABLE_ELEMENTS {
            return Err(Exceeded::Table(wanted).into());
        }
        Ok(true)
    }

    fn table_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }
}
