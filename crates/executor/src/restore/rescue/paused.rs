//! The last resort, if every fork that has all that was confirmed would fail: one that is paused.
//!
//! No timer fires in it and no connection breaks, so nothing but a user can set it off. It lets its state be read,
//! its files be copied, and new code take over.

use std::time::Duration;

use driftwood_protocol::fork::Cut;
use driftwood_runtime::{Cause, Juncture};
use driftwood_worker::{Command, Event};
use tokio::time::timeout;

use super::{Moment, NoRescue, RESTS_TRIED_MAX, Role, SEARCH_PATIENCE, Search, Verdict};
use crate::restore::{Failed, Replica};

/// How many of the latest moments are tried, besides those between turns.
const MOMENTS_TRIED_MAX: usize = 8;

pub(super) struct Paused<'a> {
    pub index: usize,
    pub moment: Moment<'a>,
    /// Whether it would give its state to new code.
    pub hands_over: bool,
}

impl<'a> Search<'a> {
    /// `turn` is the last before which the program was not about to fail.
    pub(super) async fn choose_paused(
        &self,
        turn: Option<usize>,
    ) -> Result<Option<Paused<'a>>, NoRescue> {
        let mut best = None;
        for index in self.paused_candidates(turn).await? {
            match self.try_paused(index, self.moments[index].clone()).await? {
                Some(paused) if paused.hands_over => return Ok(Some(paused)),
                paused => best = best.or(paused),
            }
        }
        if best.is_some() { Ok(best) } else { self.cut_last_piece().await }
    }

    /// Best first. Each has all that the program wrote, and lacks at most its last turn.
    async fn paused_candidates(&self, turn: Option<usize>) -> Result<Vec<usize>, NoRescue> {
        let last_turn = (0..self.moments.len()).rfind(|it| self.is_turn(*it));
        let mut indices = Vec::new();
        if let Some(turn) = turn.filter(|_| turn == last_turn)
            && self.moments[turn].at.is_between_turns
            && self.written.is_before(&self.moments[turn].at)
            && self.rehearse(&self.moments[turn], Role::Itself).await?.0 == Verdict::Lives
            && !self.lacks_harmless_input(turn).await?
        {
            indices.push(turn);
        }
        let later = (last_turn.unwrap_or(0)..self.moments.len()).rev().take_while(|index| {
            let at = &self.moments[*index].at;
            self.written.is_before(at) && !at.is_answered && !at.is_before_gap
        });
        let is_rest = |index: &usize| self.moments[*index].at.is_between_turns;
        indices.extend(later.clone().take(MOMENTS_TRIED_MAX));
        indices.extend(later.skip(MOMENTS_TRIED_MAX).filter(is_rest).take(RESTS_TRIED_MAX));
        Ok(indices)
    }

    /// Nothing tells where a server's messages end, so this looks for the longest part of its last piece that does
    /// no harm. The guest is left waiting for the rest of the fatal message.
    async fn cut_last_piece(&self) -> Result<Option<Paused<'a>>, NoRescue> {
        let Some((past, chunks, whole)) = self.last_piece.clone() else { return Ok(None) };
        let last =
            self.moments.iter().rposition(|it| matches!(it.at.cause, Cause::Raw | Cause::Turn));
        let Some(index) = last.filter(|it| !self.is_turn(*it) && self.written.chunks == chunks)
        else {
            return Ok(None);
        };
        let (mut lengths, mut longest) = (1..whole.bytes, None);
        while !lengths.is_empty() {
            let bytes = lengths.start.midpoint(lengths.end);
            let at =
                Juncture { chunks, cut: Some(Cut { bytes, ..whole }), ..self.moments[index].at };
            let moment = Moment { past: past.clone(), at };
            match self.rehearse(&moment, Role::PausedFork).await?.0 {
                Verdict::Lives => (lengths.start, longest) = (bytes + 1, Some(moment)),
                _ => lengths.end = bytes,
            }
        }
        let Some(moment) = longest else { return Ok(None) };
        // It may have confirmed later messages before it failed of this one.
        let mut replica = self.replay(&past, 0, moment.at.cut).await?;
        replica.send(Command::BeginSurvey(past.lineage.checkpoint.chunks));
        self.restorer.replay_more(&past.spec, &mut replica, &past.tail, chunks).await?;
        if replica.survey().await?.written.amount < self.written.amount {
            return Ok(None);
        }
        self.try_paused(index, moment).await
    }

    async fn try_paused(
        &self,
        index: usize,
        moment: Moment<'a>,
    ) -> Result<Option<Paused<'a>>, NoRescue> {
        let (Verdict::Lives, mut replica) = self.rehearse(&moment, Role::PausedFork).await? else {
            return Ok(None);
        };
        let hands_over =
            timeout(SEARCH_PATIENCE, replica.hands_over()).await.unwrap_or(Ok(false))?;
        Ok(Some(Paused { index, moment, hands_over }))
    }
}

impl Replica {
    async fn hands_over(&mut self) -> Result<bool, Failed> {
        self.send(Command::HandOver(Duration::MAX));
        loop {
            match self.recv().await? {
                Event::HandedOver(outcome) => return Ok(outcome.is_ok()),
                Event::Failed(_) => return Ok(false),
                _ => {}
            }
        }
    }
}
