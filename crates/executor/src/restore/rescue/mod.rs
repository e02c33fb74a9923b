//! Finds where a failed program can be forked.
//!
//! ```text
//!   turn ─ turn ─ TURN ─ answer ─ timer ─ turn ─ turn ─ failure
//!                 └── the fork begins ──┘ └ it would fail with no more input
//!                     before one of these
//! ```
//!
//! The last turn before which the program was not bound to fail is the only one that may be the fatal one.
//! The search never goes back further. It only proposes a moment: [`Search::lacks_harmless_input`] decides.

mod paused;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::Assignment;
use driftwood_protocol::fork::{Cut, EFFECTS_LISTED_MAX, Rescue, SentEffect};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::{Checkpoint, Lineage, Spec};
use driftwood_runtime::{Cause, Juncture, Survey, Written};
use driftwood_worker::{Command, Event};

use super::fork::Tail;
use super::rehearsal::{Verdict, rehearse};
use super::{Failed, Replica, RestoreError, Restorer};

/// How many of the latest sound moments after that turn are tried. Each costs up to three restores.
const MOMENTS_TRIED_MAX: usize = 32;
/// How many of the first and of the last moments between turns are tried besides.
const RESTS_TRIED_MAX: usize = 4;
/// The real time that a rehearsal may take in the search...
const SEARCH_PATIENCE: Duration = Duration::from_secs(20);
/// ...and the one that is to show that a turn was fatal.
const PROOF_PATIENCE: Duration = Duration::from_secs(90);
/// A search that is interrupted begins again so many times, since the program may be the cause. The pause doubles.
const RETRIES_MAX: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
enum NoRescue {
    #[error("{0}")]
    Refused(String),
    /// By a fault that says nothing about the program.
    #[error("the search for a sound moment keeps being interrupted, so try again: {0}")]
    Interrupted(String),
}

/// One of the failed program's lineages.
struct Past<'a> {
    spec: Arc<Spec>,
    lineage: &'a Lineage,
    tail: Tail,
}

#[derive(Clone)]
struct Moment<'a> {
    past: Arc<Past<'a>>,
    at: Juncture,
    /// Whether even a paused fork's effects break.
    breaks_effects: bool,
}

/// What is rehearsed.
#[derive(Clone, Copy)]
enum Role {
    /// The program itself, whose connections are whole and silent.
    Itself,
    /// A fork, whose calls wait for ever. In the fatal turn, that would make it seem well.
    Fork,
    /// A fork whose calls are refused.
    OfflineFork,
    /// A fork whose connections are silent, and whose clock stands still.
    PausedFork,
}

/// The part of the journal between the last wait's lineage and the next, which is gone.
struct Gap<'a> {
    /// The last moment before it, if the guest may have served users or made calls in it.
    active_after: Option<usize>,
    next: Arc<Past<'a>>,
}

struct Search<'a> {
    restorer: &'a Restorer,
    /// Oldest first.
    moments: Vec<Moment<'a>>,
    earliest: Option<Arc<Past<'a>>>,
    /// At the start of that.
    intake: (u64, u64),
    gap: Option<Gap<'a>>,
    /// By the guest's clock.
    failed_at: Duration,
    released_in: Option<u64>,
    finished_chunks: u64,
    has_served_since_upgrade: Option<bool>,
    /// Those from servers, in the earliest lineage.
    answered_pieces: u64,
    /// In the latest lineage that has any writes.
    written: Written,
    /// That of the latest lineage, with all of it.
    last_piece: Option<(Arc<Past<'a>>, u64, Cut)>,
    /// Whether the program was paused when it failed.
    was_paused: bool,
}

impl Restorer {
    /// Finds the last moment of a failed program from which a fork does not fail too.
    pub async fn rescue(&self, parent: &Assignment) -> Result<(Checkpoint, Rescue), String> {
        let mut pauses = (0..RETRIES_MAX).map(|count| FIRST_PAUSE * (1 << count));
        loop {
            match (self.search(parent).await, pauses.next()) {
                (Err(NoRescue::Interrupted(why)), Some(pause)) => {
                    tracing::warn!(why, "a rescue begins again");
                    tokio::time::sleep(pause).await;
                }
                (outcome, _) => return outcome.map_err(|why| why.to_string()),
            }
        }
    }

    async fn search(
        &self,
        Assignment { spec, history, permit, .. }: &Assignment,
    ) -> Result<(Checkpoint, Rescue), NoRescue> {
        let mut search = Search::new(self);
        search.was_paused = permit.hold == Hold::Paused;
        let mut turn = None;
        // The latest checkpoint may be from after the fatal input.
        let (hand_over, last_wait): (Vec<_>, Vec<_>) =
            history.refuge.iter().partition(|it| it.old_code.is_some());
        for lineage in history.lineages().chain(last_wait.iter().map(|it| &it.lineage)) {
            match search.survey(spec, lineage).await {
                Ok(count) => turn = search.last_sound_turn(count).await?,
                Err(NoRescue::Refused(why)) if !search.moments.is_empty() => {
                    tracing::warn!(why, "an earlier checkpoint is of no use to a rescue");
                }
                Err(why) => return Err(why),
            }
            if turn.is_some() || search.has_served_since_upgrade.is_some() {
                break;
            }
        }
        let (verdict, best) = search.choose(turn).await?;
        let old_code = hand_over
            .first()
            .filter(|_| search.has_served_since_upgrade == Some(false) && verdict < Verdict::Lives);
        // Only the new code's state has what that has confirmed to servers.
        let lacks_input = match best.filter(|_| old_code.is_none() || search.answered_pieces > 0) {
            Some(index) => search.lacks_harmless_input(index).await?,
            None => true,
        };
        let prefers_pause = match best.filter(|_| !lacks_input && old_code.is_none()) {
            Some(index) => search.would_pause_keep_more(index, verdict).await?,
            None => lacks_input,
        };
        let is_short_lived = best.is_some_and(|it| search.is_short_lived(it, verdict));
        if (prefers_pause || is_short_lived) && (old_code.is_none() || search.answered_pieces > 0) {
            // The old code's state is worth more than one that no other code can be given.
            let paused = search.choose_paused(turn).await?;
            if let Some(paused) =
                paused.filter(|it| it.hands_over || prefers_pause && old_code.is_none())
            {
                return search.conclude(paused.index, Some(paused.moment)).await;
            }
        }
        if let Some(refuge) = old_code.filter(|_| lacks_input) {
            let is_paused = refuge.old_code.as_ref().is_some_and(|it| it.was_paused);
            return Ok((refuge.lineage.checkpoint.clone(), search.undo_upgrade(is_paused).await?));
        }
        match best {
            Some(_) if lacks_input => {
                Err("a fork would lack inputs that were answered, and may have done no harm".into())
            }
            Some(index) => search.conclude(index, None).await,
            None if search.has_served_since_upgrade == Some(true) => {
                Err("a fork would fail too, and \
                cannot go back to the old code, since its new code has served users"
                    .into())
            }
            None if search.has_served_since_upgrade.is_some() && turn.is_none() => {
                Err("a fork would fail too, from each wait since its upgrade".into())
            }
            None if turn.is_some() => Err("a fork would fail too, as the program does when its \
                connections break, unless it lacked turns that did no harm"
                .into()),
            None => Err("a fork would fail too, from each wait that is kept".into()),
        }
    }
}

impl<'a> Search<'a> {
    fn new(restorer: &'a Restorer) -> Self {
        let (moments, failed_at, released_in, has_served_since_upgrade) = Default::default();
        Self {
            restorer,
            moments,
            earliest: None,
            intake: (0, 0),
            gap: None,
            failed_at,
            released_in,
            finished_chunks: 0,
            has_served_since_upgrade,
            answered_pieces: 0,
            written: Written::default(),
            last_piece: None,
            was_paused: false,
        }
    }

    /// Adds the moments that only `lineage` has, and returns how many those are.
    async fn survey(&mut self, spec: &Arc<Spec>, lineage: &'a Lineage) -> Result<usize, NoRescue> {
        let tail = self.restorer.tail(spec, lineage).await?;
        let past = Arc::new(Past { spec: spec.clone(), lineage, tail });
        let mut replica = self.replay(&past, 0, None).await?;
        replica.send(Command::BeginSurvey(lineage.checkpoint.chunks));
        self.restorer.replay_more(spec, &mut replica, &past.tail, u64::MAX).await?;
        let survey = replica.survey().await?;
        self.failed_at = self.failed_at.max(survey.clock);
        self.released_in = self.released_in.max(survey.released_in);
        self.finished_chunks = self.finished_chunks.max(survey.finished_chunks);
        self.has_served_since_upgrade = survey.has_served_since_upgrade;
        self.answered_pieces = survey.answered_pieces;
        if self.written.amount == 0 {
            self.written = survey.written;
        }
        if self.earliest.is_none() {
            self.last_piece = survey.last_piece.map(|(chunks, cut)| (past.clone(), chunks, cut));
        }

        let known_from =
            self.moments.first().map_or(u64::MAX, |it| it.past.lineage.checkpoint.chunks);
        let is_new = |at: &Juncture| at.chunks - u64::from(at.cut.is_some()) < known_from;
        // A program that has never run has nothing to rescue.
        let has_run = |at: &Juncture| at.chunks > 0 || lineage.parent.is_some();
        let new = survey.junctures.into_iter().filter(has_run).filter(is_new);
        let known = self.moments.len();
        self.moments
            .splice(..0, new.map(|at| Moment { past: past.clone(), at, breaks_effects: false }));
        let count = self.moments.len() - known;
        if let Some(next) = self.earliest.replace(past) {
            let is_active =
                survey.chunks < next.lineage.checkpoint.chunks && survey.intake[1] != self.intake;
            let active_after = count.checked_sub(1).filter(|_| is_active);
            active_after.into_iter().for_each(|it| self.moments[it].at.is_before_gap = true);
            let goes_further =
                next.tail.last().is_some_and(|(.., it)| it.sequence >= survey.chunks);
            self.gap = (is_active || goes_further).then_some(Gap { active_after, next });
        }
        self.intake = survey.intake[0];
        Ok(count)
    }

    /// The last of the first `count` moments that is before a turn, and at which the program was not about
    /// to fail by itself.
    async fn last_sound_turn(&self, count: usize) -> Result<Option<usize>, NoRescue> {
        self.last_sound(&Vec::from_iter((0..count).filter(|it| self.is_turn(*it)))).await
    }

    async fn last_sound(&self, indices: &[usize]) -> Result<Option<usize>, NoRescue> {
        // Nearly always it is the very last, but a slow death may see any number of inputs.
        let (mut sound, mut doomed, mut stride) = (0, indices.len(), 1);
        while sound < doomed {
            let middle = doomed.saturating_sub(stride).max(sound.midpoint(doomed));
            match self.is_doomed(indices[middle]).await? {
                true => (doomed, stride) = (middle, 4 * stride),
                false => sound = middle + 1,
            }
        }
        Ok(indices[..sound].last().copied())
    }

    /// The moments from `turn` until the next that are worth a try.
    async fn candidates(&self, turn: Option<usize>) -> Result<BTreeSet<usize>, NoRescue> {
        let later = turn.map_or(0, |it| it + 1)..self.moments.len();
        let mut later = Vec::from_iter(later.take_while(|it| !self.is_turn(*it)));
        if later.len() > MOMENTS_TRIED_MAX {
            let last = self.last_sound(&later).await?;
            later.retain(|it| Some(*it) <= last);
        }
        let rests = later.iter().filter(|it| self.moments[**it].at.is_between_turns);
        let rests = rests.clone().take(RESTS_TRIED_MAX).chain(rests.rev().take(RESTS_TRIED_MAX));
        Ok(later.iter().rev().take(MOMENTS_TRIED_MAX).chain(rests).copied().chain(turn).collect())
    }

    /// A rescue may lack an input that was answered only if the first that it lacks is shown to be fatal:
    /// the program fails with it, and does not fail without it. It never lacks a later turn that was answered.
    async fn lacks_harmless_input(&self, index: usize) -> Result<bool, NoRescue> {
        let next = |from: usize, is_it: fn(&Juncture) -> bool| {
            (from..self.moments.len()).find(|it| is_it(&self.moments[*it].at))
        };
        if self.lacks_later_turn(index) {
            return Ok(true);
        }
        // A moment in the middle of a turn lacks that too, if the program went on to answer and finish it.
        if !self.is_turn(index)
            && let Some(end) = next(index, |it| it.is_between_turns)
            && self.moments[index..end].iter().any(|it| it.at.reaches_user)
            && (self.may_fail(index).await? || !self.is_shown_to_fail(end).await?)
        {
            return Ok(true);
        }
        let Some(answered) = next(index, |it| it.is_answered || it.is_before_gap) else {
            return Ok(false);
        };
        let gap = self.gap.as_ref().and_then(|it| it.active_after).filter(|it| *it >= index);
        // Nothing tells where a server's messages end, so its fatal one may have come with others.
        let first = next(index, |it| !matches!(it.cause, Cause::Time { .. })).unwrap_or(index);
        if answered <= first && !self.is_turn(answered) && Some(answered) != gap
            || self.may_fail(index).await?
        {
            return Ok(true);
        }
        let after = match self.is_turn(index) {
            true => next(index + 1, |it| it.is_between_turns || it.cause == Cause::Turn),
            false => Some(answered),
        };
        let Some(after) = after.into_iter().chain(gap).min() else {
            // It failed within that turn.
            return Ok(false);
        };
        Ok(!self.is_shown_to_fail(after).await?)
    }

    /// Of messages that were read in one call, the last counts as answered if any was. So that shows
    /// nothing, unless the program went on to finish its turn.
    fn lacks_later_turn(&self, index: usize) -> bool {
        let call = |at: &Juncture| at.cut.map(|cut| cut.calls);
        let first = call(&self.moments[index].at);
        let later = self.moments[index + 1..].iter().map(|it| &it.at);
        later
            .filter(|it| it.cause == Cause::Turn && it.is_answered)
            .any(|it| first.is_none() || call(it) != first || it.chunks <= self.finished_chunks)
    }

    /// Whether the program is not seen to outlive its failure from that moment, with no more input.
    async fn may_fail(&self, index: usize) -> Result<bool, NoRescue> {
        Ok(self.rehearse(&self.moments[index], Role::Itself).await?.0 < Verdict::NeverRests)
    }

    async fn is_shown_to_fail(&self, index: usize) -> Result<bool, NoRescue> {
        let (verdict, _) =
            self.rehearse_for(&self.moments[index], Role::Itself, PROOF_PATIENCE).await?;
        Ok(matches!(verdict, Verdict::FailsAtOnce | Verdict::FailsLater))
    }

    /// The best moment from `turn` until the next, and how a fork would fare there.
    async fn choose(&self, turn: Option<usize>) -> Result<(Verdict, Option<usize>), NoRescue> {
        let mut sound = Vec::new();
        for index in self.candidates(turn).await?.into_iter().rev() {
            if Some(index) != turn && self.is_doomed(index).await? {
                continue;
            }
            let moment = &self.moments[index];
            // What a timer sets off after a turn has been answered is no part of that turn.
            let role = match moment.at.cause {
                Cause::Time { .. } if moment.at.is_between_turns => Role::Fork,
                _ => Role::OfflineFork,
            };
            if self.rehearse(moment, role).await?.0 == Verdict::Lives {
                return Ok((Verdict::Lives, Some(index)));
            }
            sound.push(index);
        }
        // It calls out wherever it begins, since its connections break. Failing all else, a fork that serves
        // for a while lets its files be copied and its code be upgraded.
        let mut best = (Verdict::FailsAtOnce, None);
        for index in sound {
            match self.rehearse(&self.moments[index], Role::Fork).await?.0 {
                Verdict::Lives => return Ok((Verdict::Lives, Some(index))),
                verdict if verdict > best.0 => best = (verdict, Some(index)),
                _ => {}
            }
        }
        Ok(best)
    }

    /// A `paused` moment is that of `index`, or lies within the input that follows it.
    async fn conclude(
        &self,
        index: usize,
        paused: Option<Moment<'a>>,
    ) -> Result<(Checkpoint, Rescue), NoRescue> {
        let is_paused = paused.is_some();
        let mut moment = paused.unwrap_or_else(|| self.moments[index].clone());
        let later_turns = (index + 1..self.moments.len()).filter(|it| self.is_turn(*it)).count();
        let is_end = moment.at.cut.is_none()
            && moment.past.tail.last().is_none_or(|(.., last)| last.sequence < moment.at.chunks);
        let mut inputs_left_out = later_turns as u64 + u64::from(!is_end);
        if let Some(cut) = moment.at.cut.filter(|_| moment.at.turns_waiting > 0) {
            let mut with_others = moment.clone();
            with_others.at.cut = Some(Cut { spares_others: true, ..cut });
            let role = if is_paused { Role::PausedFork } else { Role::OfflineFork };
            if self.rehearse(&with_others, role).await?.0 == Verdict::Lives {
                inputs_left_out = inputs_left_out.saturating_sub(moment.at.turns_waiting).max(1);
                moment = with_others;
            }
        }
        let Moment { past, at: Juncture { chunks, cut, .. }, breaks_effects } = moment.clone();
        let whole_chunks = chunks - u64::from(cut.is_some());
        let (effects, unlisted_effects) = self.effects_since(&past, whole_chunks).await?;
        let may_have_called = !effects.is_empty()
            || self.gap.as_ref().is_some_and(|it| it.active_after >= Some(index));
        let needs_hold = is_paused
            || self.released_in.is_some_and(|chunk| chunk >= whole_chunks)
            || may_have_called && self.would_call(&moment).await?;
        let is_before_upgrade = false;
        let rescue = Rescue {
            is_before_upgrade,
            is_paused,
            breaks_effects,
            chunks,
            cut,
            needs_hold,
            inputs_left_out,
            effects,
            unlisted_effects,
        };
        Ok((past.lineage.checkpoint.clone(), rescue))
    }

    /// A rescue that has all of the old code's past, and none of the new code's.
    async fn undo_upgrade(&self, is_paused: bool) -> Result<Rescue, Failed> {
        let past = self.earliest.as_ref().expect("its takeover has been surveyed");
        let (effects, unlisted_effects) = self.effects_since(past, 0).await?;
        let turns = (0..self.moments.len()).filter(|it| self.is_turn(*it)).count() as u64;
        Ok(Rescue {
            chunks: u64::MAX,
            cut: None,
            is_before_upgrade: true,
            is_paused,
            breaks_effects: false,
            // The old code may have been about to make the same calls.
            needs_hold: !effects.is_empty()
                || self.answered_pieces > 0
                || self.released_in.is_some(),
            inputs_left_out: turns + self.answered_pieces,
            effects,
            unlisted_effects,
        })
    }

    /// Those that were under way after so many `chunks`, or began later: the first few, and how many more.
    async fn effects_since(
        &self,
        past: &Past<'_>,
        chunks: u64,
    ) -> Result<(Vec<SentEffect>, u64), Failed> {
        let mut replica = self.replay(past, chunks, None).await?;
        let (mut effects, open) = replica.effects().await?;
        self.restorer.replay_more(&past.spec, &mut replica, &past.tail, u64::MAX).await?;
        let (later, mut more) = replica.effects().await?;
        effects.extend(later);
        if let Some(Gap { next, .. }) = &self.gap
            && past.lineage.checkpoint.chunks < next.lineage.checkpoint.chunks
        {
            let (mut last, unlisted) = Box::pin(self.effects_since(next, chunks)).await?;
            last.retain(|it| !effects.contains(it));
            effects.extend(last);
            more = more.saturating_add(unlisted);
        }
        let surplus = effects.drain(effects.len().min(EFFECTS_LISTED_MAX)..).len() as u64;
        Ok((effects, open.saturating_add(more).saturating_add(surplus)))
    }

    /// Whether a fork would make a call by itself. A repeat may differ in its URL, so any call may be one.
    async fn would_call(&self, moment: &Moment<'_>) -> Result<bool, NoRescue> {
        let (made, _) = self.rehearse(moment, Role::Fork).await?.1.effects().await?;
        Ok(!made.is_empty())
    }

    fn is_turn(&self, index: usize) -> bool {
        self.moments[index].at.cause == Cause::Turn
    }

    async fn is_doomed(&self, index: usize) -> Result<bool, NoRescue> {
        Ok(self.rehearse(&self.moments[index], Role::Itself).await?.0 <= Verdict::FailsAtOnce)
    }

    async fn rehearse(
        &self,
        moment: &Moment<'_>,
        role: Role,
    ) -> Result<(Verdict, Replica), NoRescue> {
        self.rehearse_for(moment, role, SEARCH_PATIENCE).await
    }

    async fn rehearse_for(
        &self,
        Moment { past, at, breaks_effects }: &Moment<'_>,
        role: Role,
        patience: Duration,
    ) -> Result<(Verdict, Replica), NoRescue> {
        let mut replica = self.replay(past, at.chunks, at.cut).await?;
        match role {
            Role::Itself if self.was_paused => replica.send(Command::Hold(Hold::Paused)),
            Role::Itself => {}
            Role::PausedFork => {
                replica.send(Command::PausedFork(past.spec.clone()));
                if *breaks_effects {
                    replica.send(Command::BreakEffects);
                }
                replica.send(Command::Hold(Hold::Paused));
            }
            Role::Fork => {
                replica.send(Command::Fork(past.spec.clone()));
                // The next list then has every call that it makes, and not only those that it still awaits.
                replica.effects().await?;
            }
            Role::OfflineFork => {
                let offline = Spec { egress: Vec::new(), ..Spec::clone(&past.spec) };
                replica.send(Command::Fork(Arc::new(offline)));
            }
        }
        let time_left = self.failed_at.saturating_sub(at.clock);
        Ok((rehearse(&mut replica, time_left, patience).await?, replica))
    }

    async fn replay(
        &self,
        past: &Past<'_>,
        chunks: u64,
        cut: Option<Cut>,
    ) -> Result<Replica, Failed> {
        self.restorer.replay_until(&past.spec, past.lineage, &past.tail, chunks, cut).await
    }
}

impl From<&str> for NoRescue {
    fn from(why: &str) -> Self {
        Self::Refused(why.into())
    }
}

impl From<RestoreError> for NoRescue {
    fn from(error: RestoreError) -> Self {
        let why = error.to_string();
        if error.may_pass() { Self::Interrupted(why) } else { Self::Refused(why) }
    }
}

impl From<Failed> for NoRescue {
    fn from(failed: Failed) -> Self {
        failed.error.into()
    }
}

impl Replica {
    async fn survey(&mut self) -> Result<Survey, Failed> {
        self.send(Command::EndSurvey);
        loop {
            if let Event::Surveyed(survey) = self.recv().await? {
                return Ok(survey);
            }
        }
    }

    async fn effects(&mut self) -> Result<(Vec<SentEffect>, u64), Failed> {
        self.send(Command::ListEffects);
        loop {
            if let Event::Effects(effects, unlisted) = self.recv().await? {
                return Ok((effects, unlisted));
            }
        }
    }
}
