//! Growth of memories and tables, decided the same way on every machine.
//!
//! The guest sees growth refused only at the maximum that its own module declares. Passing the
//! manifest's limit is a trap, and a refusal by the operating system is a host fault. So the guest
//! can never observe the limit, and a program that it stopped can continue under a higher one
//! without contradicting its earlier output. The same goes for the room that this machine has.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use wasmtime::{ResourceLimiter, ResourceLimiterAsync};

use crate::engine::RESERVED_BYTES;
use crate::guest::yield_thread;
use crate::recorder::Recorder;

/// In all of a guest's tables together, whatever its limit. Every capture reads them all.
const TABLE_ELEMENTS_MAX: usize = 1 << 21;
/// So many cost nothing, which leaves an ordinary module the whole limit for its linear memory.
const FREE_TABLE_ELEMENTS: usize = 1 << 16;
/// What each further one counts for: itself, and its copies while it is captured.
const TABLE_ELEMENT_BYTES: usize = 64;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Exceeded {
    #[error(
        "its memory would grow to {wanted} bytes, past the limit of {limit}; raise `memory` in driftwood.toml, \
         deploy, and `driftwood retry` it"
    )]
    Memory { wanted: usize, limit: u64 },
    #[error(
        "a table would grow so far that its tables and memory take {wanted} bytes, past the limit of {limit}; \
         raise `memory` in driftwood.toml, deploy, and `driftwood retry` it"
    )]
    MemoryForTables { wanted: usize, limit: u64 },
    #[error(
        "a table would grow so far that there are {0} elements, past the limit of {TABLE_ELEMENTS_MAX}"
    )]
    Tables(usize),
}

/// The guest is within its limit, but would take so many bytes, which this machine cannot give it.
#[derive(Debug, thiserror::Error)]
#[error("there is no room for {0} bytes")]
pub(crate) struct NoRoom(pub u64);

pub(crate) fn check_memory(wanted: usize, limit: u64) -> Result<(), Exceeded> {
    let is_allowed = wanted as u64 <= limit.min(RESERVED_BYTES as u64);
    if is_allowed { Ok(()) } else { Err(Exceeded::Memory { wanted, limit }) }
}

fn table_bytes(elements: usize) -> usize {
    elements.saturating_sub(FREE_TABLE_ELEMENTS) * TABLE_ELEMENT_BYTES
}

pub(crate) struct Limits {
    recorder: Arc<Mutex<Recorder>>,
    room_bytes: u64,
    table_elements: usize,
}

impl Limits {
    pub fn new(recorder: Arc<Mutex<Recorder>>, room_bytes: u64) -> Self {
        Self { recorder, room_bytes, table_elements: 0 }
    }

    /// Fails if the guest's memory and tables may not take `wanted` bytes by its own limit.
    ///
    /// A guest runs on past the end of the chunk that it replays. Growth that would stop it there
    /// waits instead, since the next chunk or the next incarnation may raise the limit.
    async fn permit(&self, wanted: usize) -> Result<(), Exceeded> {
        loop {
            {
                let mut recorder = self.recorder.lock();
                recorder.wanted_bytes = wanted;
                let verdict = check_memory(wanted, recorder.state.host.memory_limit.in_force_bytes);
                if !recorder.is_replayed() || (verdict.is_ok() && self.check_room(wanted).is_ok()) {
                    return verdict;
                }
            }
            yield_thread().await;
        }
    }

    fn check_room(&self, wanted: usize) -> Result<(), NoRoom> {
        if wanted as u64 <= self.room_bytes { Ok(()) } else { Err(NoRoom(wanted as u64)) }
    }

    /// How many elements there would be in all, if one table grew from `current` to `wanted`.
    fn elements_after(&self, current: usize, wanted: usize) -> Result<usize, Exceeded> {
        let elements = self.table_elements.saturating_add(wanted - current);
        if elements <= TABLE_ELEMENTS_MAX { Ok(elements) } else { Err(Exceeded::Tables(elements)) }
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
        if wanted > current {
            self.permit(wanted.saturating_add(table_bytes(self.table_elements))).await?;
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
        if declared.is_some_and(|declared| wanted > declared) {
            return Ok(false);
        }
        let bytes = table_bytes(self.elements_after(current, wanted)?);
        if bytes > table_bytes(self.table_elements) {
            let memory_bytes = self.recorder.lock().memory_bytes;
            self.permit(memory_bytes + bytes).await.map_err(|exceeded| match exceeded {
                Exceeded::Memory { wanted, limit } => Exceeded::MemoryForTables { wanted, limit },
                other => other,
            })?;
        }
        ResourceLimiter::table_growing(self, current, wanted, declared)
    }

    fn table_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }
}

/// For building an instance. A checkpoint's memory was allowed when it grew, and is allowed again
/// if there is room.
impl ResourceLimiter for Limits {
    fn memory_growing(
        &mut self,
        _: usize,
        wanted: usize,
        _: Option<usize>,
    ) -> wasmtime::Result<bool> {
        self.check_room(wanted.saturating_add(table_bytes(self.table_elements)))?;
        self.recorder.lock().memory_bytes = wanted;
        Ok(true)
    }

    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }

    fn table_growing(
        &mut self,
        current: usize,
        wanted: usize,
        declared: Option<usize>,
    ) -> wasmtime::Result<bool> {
        if declared.is_some_and(|declared| wanted > declared) {
            return Ok(false);
        }
        self.table_elements = self.elements_after(current, wanted)?;
        self.recorder.lock().table_bytes = table_bytes(self.table_elements);
        Ok(true)
    }

    fn table_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }
}
