//! The last resort, if every fork that has all that was confirmed would fail: one that is paused.
//!
//! No timer fires in it and no connection breaks, so nothing but a user can set it off. It lets its state be read,
//! its files be copied, and new code take over.

use std::time::Duration;

use driftwood_protocol::fork::Cut;
use driftwood_protocol::upgrade::NotUpgraded;
use driftwood_runtime::{Cause, Juncture};
use driftwood_worker::{Command, Event};
use tokio::time::timeout;

use super::{Moment, NoRescue, RESTS_TRIED_MAX, Role, SEARCH_PATIENCE, Search, Verdict};
use crate::restore::{Failed, Replica};

/// How many of the latest moments are tried, besides those between turns.
const MOMENTS_TRIED_MAX: usize = 8;
/// A fork that serves for less than this may fail before an upgrade is through.
const UPGRADE_TIME: Duration = Duration::from_secs(30);

pub(super) struct Paused<'a> {
    pub index: usize,
    pub moment: Moment<'a>,
    /// Whether it would give its state to new code.
    pub hands_over: bool,
    /// Whether it does not answer that question at all, like a Go program that sleeps within its panic.
    is_silent: bool,
}

impl<'a> Search<'a> {
    /// Whether a fork from `index`, which fares as the `verdict` says, would lack something that users were told
    /// only because that came too shortly before the failure.
    pub(super) async fn would_pause_keep_more(
        &self,
        index: usize,
        verdict: Verdict,
    ) -> Result<bool, NoRescue> {
        let mut lacked = self.moments[index..].iter().map(|it| &it.at);
        if verdict == Verdict::FailsLater {
            return Ok(lacked.any(|it| it.reaches_user));
        }
        // The fatal input did not kill it at once, and it went on serving.
        let lacks_later_turn = lacked.skip(1).any(|it| it.cause == Cause::Turn && it.is_answered);
        Ok(lacks_later_turn && !self.is_doomed(index + 1).await?)
    }

    /// Whether such a fork would fail too soon to be of use.
    pub(super) fn is_short_lived(&self, index: usize, verdict: Verdict) -> bool {
        verdict == Verdict::FailsLater
            && self.failed_at < self.moments[index].at.clock + UPGRADE_TIME
    }

    /// `turn` is the last before which the program was not about to fail.
    pub(super) async fn choose_paused(
        &self,
        turn: Option<usize>,
    ) -> Result<Option<Paused<'a>>, NoRescue> {
        let (mut best, mut silent) = (None, None);
        for index in self.paused_candidates(turn).await? {
            match self.try_paused(index, self.moments[index].clone()).await? {
                Some(paused) if paused.hands_over => return Ok(Some(paused)),
                Some(paused) if paused.is_silent => silent = silent.or(Some(paused)),
                paused => best = best.or(paused),
            }
        }
        if best.is_some() { Ok(best) } else { Ok(self.cut_last_piece().await?.or(silent)) }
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
            let moment = Moment { past: past.clone(), at, breaks_effects: false };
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

    /// A guest may give no state during a turn, and one that waits for a silent effect never ends.
    async fn try_paused(
        &self,
        index: usize,
        moment: Moment<'a>,
    ) -> Result<Option<Paused<'a>>, NoRescue> {
        let silent = self.rehearse_paused(index, moment.clone()).await?;
        if moment.at.is_between_turns || silent.as_ref().is_none_or(|it| it.hands_over) {
            return Ok(silent);
        }
        let broken = self.rehearse_paused(index, Moment { breaks_effects: true, ..moment }).await?;
        Ok(broken.filter(|it| it.hands_over).or(silent))
    }

    async fn rehearse_paused(
        &self,
        index: usize,
        moment: Moment<'a>,
    ) -> Result<Option<Paused<'a>>, NoRescue> {
        let (Verdict::Lives, mut replica) = self.rehearse(&moment, Role::PausedFork).await? else {
            return Ok(None);
        };
        let outcome = timeout(SEARCH_PATIENCE, replica.hand_over()).await.unwrap_or(Ok(None))?;
        let hands_over = matches!(outcome, Some(Ok(())));
        let is_silent = matches!(outcome, Some(Err(NotUpgraded::Interrupted(_))));
        Ok(Some(Paused { index, moment, hands_over, is_silent }))
    }
}

impl Replica {
    /// Nothing, if it fails of the question.
    async fn hand_over(&mut self) -> Result<Option<Result<(), NotUpgraded>>, Failed> {
        self.send(Command::HandOver(Duration::MAX));
        loop {
            match self.recv().await? {
                Event::HandedOver(outcome) => return Ok(Some(outcome)),
                Event::Failed(_) => return Ok(None),
                _ => {}
            }
        }
    }
}
