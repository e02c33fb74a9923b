//! The part of saving a program that needs its guest: captures, and waking from sleep.

use std::time::Duration;

use driftwood_protocol::control::{Recovery, Status};
use driftwood_protocol::{Frame, StreamId};
use driftwood_runtime::{Fault, Input, Program};

use super::Live;
use crate::incarnation::End;
use crate::incarnation::cadence::Chore;
use crate::incarnation::replica::{Lap, Setback};
use crate::machine::Urgency;
use crate::services::News;

/// A computation that has [gone on for long](Live::absorb).
#[derive(Default)]
pub struct Absorption {
    /// How many chunks the supervisor has been told of.
    chunks: u64,
    /// The streams' windows bound these.
    pub withheld: Vec<(StreamId, Frame)>,
}

impl Live<'_> {
    pub(super) fn next_chore(&self) -> Option<(Duration, Chore)> {
        let is_asleep = self.guest.is_asleep();
        let is_moot = |chore| chore == Chore::Sleep && (self.runnable || is_asleep);
        let next = self.keeper.next_chore(self.timer, is_asleep);
        next.filter(|(_, chore)| self.exit.is_none() && !is_moot(*chore))
    }

    /// Begins whatever is due.
    pub(super) async fn do_chore(&mut self, now: Duration) -> Result<(), End> {
        if self.keeper.is_rebase_due() {
            if self.guest.is_asleep() {
                Box::pin(self.wake()).await?;
            }
            self.keeper.handle_rebase();
            self.guest.rebase();
        }
        match self.next_chore().filter(|(at, _)| *at <= now) {
            Some((_, Chore::Capture)) => Box::pin(self.capture()).await?,
            Some((_, Chore::Store)) => self.keeper.store(self.guest.memory_bytes()),
            Some((_, Chore::Sleep)) => self.keeper.shelve(),
            None => {}
        }
        Ok(())
    }

    /// Changed pages are copied beside the guest, which pauses only for those it changes meanwhile.
    async fn capture(&mut self) -> Result<(), End> {
        if self.guest.is_asleep() {
            self.wake().await?;
        }
        let began = self.life.services.clock.uptime();
        if !self.guest.prepare_checkpoint() {
            self.runnable = true;
            if self.keeper.cadence.handle_unsavable(began) {
                self.absorb().await;
            }
            return Ok(());
        }
        let is_last_chance = self.keeper.cadence.are_chances_rare(began);
        let snapshot = match self.guest.precopy().filter(|_| !is_last_chance) {
            Some(_) if self.keeper.is_precopied() => self.guest.checkpoint(),
            Some(precopy) => {
                self.keeper.precopy(precopy);
                return Ok(());
            }
            None => self.guest.offload(Urgency::Stalling, Program::checkpoint).await,
        };
        let pause = self.life.services.clock.uptime() - began;
        let snapshot = snapshot.map_err(|fault| self.setback(&fault))?.expect("it was savable");
        self.keeper.draft(snapshot, self.chunks, pause);
        self.end_absorption();
        Ok(())
    }

    /// Lets the log be trimmed behind a long computation. The guest cannot look at input before its
    /// next host call, so none is journaled until then, and its records stay in one stretch of the log.
    async fn absorb(&mut self) {
        let absorption = self.absorption.get_or_insert_default();
        if std::mem::replace(&mut absorption.chunks, self.chunks) != self.chunks {
            let at = self.life.services.log.sync().await;
            self.life.services.tell(News::Absorbed(self.life.id, at, self.chunks));
        }
    }

    pub(super) fn end_absorption(&mut self) {
        for (stream, frame) in self.absorption.take().into_iter().flat_map(|it| it.withheld) {
            self.deliver(Input::Frame(stream, frame));
        }
    }

    pub(super) async fn wake(&mut self) -> Result<(), End> {
        if let Err(fault) = self.try_wake().await? {
            tracing::warn!(%fault, "a local copy may have gone bad; verifying them afresh");
            self.life.services.cache.distrust(&self.life.id.program.prefix());
            self.try_wake().await?.map_err(|fault| Setback::Host(fault.to_string()))?;
        }
        Ok(())
    }

    /// A guest that fails to load sleeps on.
    async fn try_wake(&mut self) -> Result<Result<(), Fault>, End> {
        let (services, mut lap) = (self.life.services.clone(), Lap::start());
        let fetch = services.fetch_image(self.life.id.program, self.keeper.layers());
        // If the checkpoint has rotted, the next incarnation will try the fallback or say so.
        let image = self.life.unless_halted(fetch).await?;
        let image = image.map_err(|rot| Setback::Host(rot.to_string()))?;
        let fetch_us = lap.take_us();
        let woken = self.guest.offload(Urgency::Stalling, |program| program.wake(image)).await;
        let recovery = Recovery { fetch_us, load_us: lap.take_us(), ..Default::default() };
        Ok(woken.inspect(|()| self.life.report(Status::Running(recovery))))
    }
}
