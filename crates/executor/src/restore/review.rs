//! Finds the moment just before a turn in what is kept of a program, and all that it has done since.
//!
//! The latest lineage is replayed to its end. If the moment is older, so is the one lineage that has it, which
//! recovery or `[history]` keeps. A program that has diverged has no end to replay to, so its records are only read.

use driftwood_protocol::fork::{EFFECTS_LISTED_MAX, SentEffect};
use driftwood_protocol::past::Past;
use driftwood_protocol::rewind::{
    Before, Found, NotFound, Period, Purpose, Review, Sighting, Turns, Unmarked,
};
use driftwood_protocol::trace::{Call, Selection, Unread};
use driftwood_protocol::turn::{Cause, TurnNumber};
use driftwood_protocol::{Position, Spec, Watermarks};
use driftwood_runtime::skim;
use driftwood_worker::{Command, Event};

use super::{Failed, Restorer};
use crate::history::listing::NOT_KEPT;
use crate::scheduler::Work;

/// What is looked for, once the end of the past is known.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Aim {
    Turn(TurnNumber),
    /// The last wait, of a program that has failed outside any turn.
    Rest,
    Upgrade,
    /// These two stand in for turns 1 and 2 of a journal that marks none.
    BeforeInput,
    AfterOutput,
}

impl Restorer {
    /// `durable` is how far this executor's log is.
    pub async fn review(
        &self,
        mut review: Review,
        durable: Position,
    ) -> Result<Box<Found>, NotFound> {
        review.history.close(Position(0)..durable, Watermarks::default());
        let periods = review.periods();
        let sought = review.before.map(|before| match before {
            Before::Turn(number) => number,
            Before::Upgrade => TurnNumber(0),
        });
        let (last, end) = self.find_end(&review, &periods, sought).await?;
        let aim = aim_of(&review, &end, &periods)?;
        let sought = if let Aim::Turn(number) = aim { Some(number) } else { None };

        // A later lineage may say where the moment is, though it begins after that.
        let mut known = position(aim, &end).map(|chunks| (&periods[last].spec.uid, chunks));
        for (index, period) in periods.iter().enumerate().skip(last) {
            let start = period.lineage.checkpoint.chunks;
            let is_of_no_use = match known {
                Some((uid, chunks)) => *uid != period.spec.uid || chunks < start,
                None => aim == Aim::Upgrade && !period.is_old_code,
            };
            if is_of_no_use || review.has_diverged && period.reaches_end {
                continue;
            }
            let seen = if index == last { end.clone() } else { self.sight(period, sought).await? };
            let here = if aim == Aim::Upgrade { Some(seen.chunks) } else { position(aim, &seen) };
            known = known.or(here.map(|chunks| (&period.spec.uid, chunks)));
            if let Some((_, chunks)) = known.filter(|it| (start..=seen.chunks).contains(&it.1)) {
                let is_same_uid = period.spec.uid == review.spec.uid;
                let found = conclude(aim, (period.reaches_end, is_same_uid), seen, &end);
                let (uid, checkpoint) =
                    (period.spec.uid.clone(), period.lineage.checkpoint.clone());
                return Ok(Box::new(Found { uid, checkpoint, chunks, durable, ..found }));
            }
        }
        if let (Some(number), Some(past)) = (sought, &review.past)
            && let Some(found) = self.find_in_archive(past, &review, number, &end).await?
        {
            return Ok(Box::new(Found { durable, ..found }));
        }
        if let Some((uid, past)) = review.handed_over.as_ref().zip(review.past.as_ref())
            && let Some(found) = self.find_hand_over(past, &review.spec, uid, &end).await?
        {
            return Ok(Box::new(Found { durable, ..found }));
        }
        let why = match aim {
            Aim::Turn(number) => format!("the moment before turn {number} is not kept"),
            Aim::Upgrade => "what it was before an upgrade is not kept".into(),
            _ => "no moment before its failure is kept".into(),
        };
        let mut choices = choices(&end, &periods);
        choices.retain(|(number, _)| Some(*number) != sought);
        Err(NotFound::Refused { why, choices })
    }

    /// The moment is the end of that code's records. The archive knows their count once it has copied them.
    async fn find_hand_over(
        &self,
        past: &Past,
        present: &Spec,
        uid: &str,
        end: &Sighting,
    ) -> Result<Option<Found>, NotFound> {
        let Some(last) = past.points.iter().rfind(|it| it.uid == uid) else { return Ok(None) };
        let then = self.spec_of(past, uid).await.map_err(unread)?;
        let Some(period) = Period::archived(past, present, &then, last.end.unwrap_or(u64::MAX))
        else {
            return Ok(None);
        };
        let seen = self.sight(&period, Some(TurnNumber(0))).await?;
        let (uid, chunks) = (uid.to_owned(), seen.chunks);
        let found = conclude(Aim::Upgrade, (false, false), seen, end);
        let found = Found { uid, chunks, archived: Some(period.spec), ..found };
        Ok(last.end.is_none_or(|it| it == chunks).then_some(found))
    }

    /// Its index says where the moment is and what came after. The replay only proves that it can be reached.
    async fn find_in_archive(
        &self,
        past: &Past,
        review: &Review,
        number: TurnNumber,
        end: &Sighting,
    ) -> Result<Option<Found>, NotFound> {
        let listing = self.list_turns(past, &Selection::from_turn(number)).await;
        let Some(entry) = listing.turns.first().filter(|it| it.number == number) else {
            let gap = listing.gaps.first().filter(|it| it.first <= number);
            return gap.map_or(Ok(None), |it| Err(missing(number, &it.why)));
        };
        if entry.is_left_behind && review.purpose != Purpose::Fork {
            let why = format!(
                "an earlier rewind has left turn {number} behind, so only a fork leads there"
            );
            return Err(NotFound::Refused { why, choices: Vec::new() });
        }
        let Some(place) = entry.before() else { return Ok(None) };
        let then = self.spec_of(past, &place.uid).await.map_err(unread)?;
        let Some(period) = Period::archived(past, &review.spec, &then, place.chunks) else {
            return Ok(None);
        };
        let is_proved = review.purpose == Purpose::RewindAgain;
        if !is_proved && self.sight(&period, None).await?.chunks != place.chunks {
            return Ok(None);
        }

        let left = listing.turns.iter().filter(|it| entry.is_left_behind || !it.is_left_behind);
        let left = Vec::from_iter(left);
        let count: u64 = left.iter().map(|it| it.calls.len() as u64 + it.unlisted_calls).sum();
        let calls = left.iter().flat_map(|it| &it.calls).take(EFFECTS_LISTED_MAX).cloned();
        let sent = |Call { key, method, url, .. }| SentEffect { key, method, url };
        let effects = Vec::from_iter(calls.map(sent));
        Ok(Some(Found {
            uid: place.uid,
            chunks: place.chunks,
            archived: Some(period.spec),
            may_recur: entry.cause == Cause::Stream,
            unlisted_effects: count - effects.len() as u64,
            effects,
            ..conclude(Aim::Turn(number), (false, false), Sighting::default(), end)
        }))
    }

    /// Returns which of the `periods` it has used. The fallback stands in if the latest cannot be replayed.
    async fn find_end(
        &self,
        review: &Review,
        periods: &[Period],
        sought: Option<TurnNumber>,
    ) -> Result<(usize, Sighting), NotFound> {
        let end_of = async |index: usize| match review.has_diverged {
            true => self.skim(&periods[index], review.purpose).await,
            false => self.sight(&periods[index], sought).await,
        };
        let fallback = periods.iter().skip(1).position(|it| it.reaches_end).map(|it| it + 1);
        match (end_of(0).await, fallback) {
            (Err(NotFound::Unreadable(_)), Some(at)) => Ok((at, end_of(at).await?)),
            (seen, _) => Ok((0, seen?)),
        }
    }

    /// Loads the period's checkpoint, and reads the rest without running the guest.
    async fn skim(&self, period: &Period, purpose: Purpose) -> Result<Sighting, NotFound> {
        let until = period.lineage.checkpoint.chunks;
        let mut seen = self.sight(&Period { until, ..period.clone() }, None).await?;
        let whole =
            self.tail(&period.spec, &period.lineage).await.map_err(not_found).and_then(|it| {
                match (until..).zip(&it).find(|(due, it)| it.2.sequence != *due) {
                    Some((due, _)) => Err(NotFound::Unreadable(format!("chunk {due} is missing"))),
                    None => Ok(it),
                }
            });
        let tail = match whole {
            // Nobody has sent a fork anything, so it has nothing to remember.
            Err(NotFound::Unreadable(_)) if purpose == Purpose::Fork => Vec::new(),
            Err(NotFound::Unreadable(why)) => {
                let why = format!(
                    "nothing says which requests it has had, so it can only be forked: {why}"
                );
                return Err(NotFound::Unreadable(why));
            }
            tail => tail?,
        };
        let chunks = tail.into_iter().map(|it| it.2.records);
        let read = move || {
            skim(&mut seen, chunks);
            seen
        };
        Ok(self.scheduler.run(Work::Restore, read).await)
    }

    async fn sight(
        &self,
        period: &Period,
        sought: Option<TurnNumber>,
    ) -> Result<Sighting, NotFound> {
        let Period { spec, lineage, until, .. } = period;
        let replay = async {
            let has_any = *until > lineage.checkpoint.chunks;
            let tail = if has_any { self.tail(spec, lineage).await? } else { Vec::new() };
            let mut replica = self.replay_until(spec, lineage, &tail, 0, None).await?;
            replica.send(Command::LookOut(sought, lineage.checkpoint.chunks));
            self.replay_more(spec, &mut replica, &tail, *until).await?;
            replica.send(Command::TakeSighting);
            loop {
                if let Event::Sighted(seen) = replica.recv().await? {
                    return Ok(*seen);
                }
            }
        };
        replay.await.map_err(not_found)
    }
}

/// A segment that cannot be read may only have been replaced, which the leader can tell.
fn missing(number: TurnNumber, why: &str) -> NotFound {
    let moment = format!("the moment before turn {number}");
    match why {
        NOT_KEPT => {
            NotFound::Refused { why: format!("{moment} is not kept: {why}"), choices: Vec::new() }
        }
        _ => NotFound::Unreadable(format!("{moment} cannot be read: {why}")),
    }
}

fn unread(why: Unread) -> NotFound {
    match why {
        Unread::Unavailable(why) => NotFound::Interrupted(why),
        _ => NotFound::Unreadable(why.to_string()),
    }
}

fn not_found(Failed { error, .. }: Failed) -> NotFound {
    match error.may_pass() {
        true => NotFound::Interrupted(error.to_string()),
        false => NotFound::Unreadable(error.to_string()),
    }
}

/// **The rule for a caller who names no turn:** only a last, unfinished turn that had one input is left behind.
fn aim_of(review: &Review, end: &Sighting, periods: &[Period]) -> Result<Aim, NotFound> {
    let refuse = |why: String| Err(NotFound::Refused { why, choices: choices(end, periods) });
    let last = end.turns.last().map(|(turn, _)| *turn);
    match (review.before, end.unmarked) {
        (Some(Before::Upgrade), _) => Ok(Aim::Upgrade),
        (_, Some(_)) if review.has_diverged => {
            let why = "it has diverged, and the release that ran it has marked no turns".into();
            Err(NotFound::Unreadable(why))
        }
        (None, None) if review.has_diverged => {
            refuse("it has diverged, so a turn from before that must be chosen".into())
        }
        (Some(Before::Turn(TurnNumber(1))), Some(_)) => Ok(Aim::BeforeInput),
        (Some(Before::Turn(TurnNumber(2))), Some(_)) => Ok(Aim::AfterOutput),
        (None, Some(Unmarked { has_several: false, after_output: None, .. }))
            if review.has_failed =>
        {
            Ok(Aim::BeforeInput)
        }
        (_, Some(_)) => refuse("an earlier release has run it, and has marked no turns".into()),
        (Some(Before::Turn(number)), None) if (1..=end.carried.last_turn).contains(&number.0) => {
            Ok(Aim::Turn(number))
        }
        (Some(Before::Turn(number)), None) => refuse(format!("it has had no turn {number}")),
        (None, None) => match last.filter(|_| end.is_unfinished) {
            Some(turn) if end.is_joined && !review.is_rollback => refuse(format!(
                "its last turn, {}, has had several inputs, and some may have been answered",
                turn.number
            )),
            Some(turn) if turn.cause == Cause::Start => {
                refuse("it has never got past its start".into())
            }
            Some(turn) => Ok(Aim::Turn(turn.number)),
            None if review.has_failed => Ok(Aim::Rest),
            None => refuse("it has no unfinished turn".into()),
        },
    }
}

/// How many chunks came before the moment, if that replay has shown it.
fn position(aim: Aim, seen: &Sighting) -> Option<u64> {
    match aim {
        Aim::Turn(number) => seen.sought.filter(|it| it.0.number == number).map(|it| it.1),
        Aim::Rest => Some(seen.rested_after),
        Aim::Upgrade => None,
        Aim::BeforeInput => seen.unmarked?.before_input,
        Aim::AfterOutput => seen.unmarked?.after_output,
    }
}

fn choices(end: &Sighting, periods: &[Period]) -> Vec<(TurnNumber, String)> {
    if let Some(Unmarked { after_output, .. }) = end.unmarked {
        let input = (TurnNumber(1), "before its last input, which may have been answered".into());
        let output = (TurnNumber(2), "just after its last output to a user".into());
        return std::iter::once(input).chain(after_output.map(|_| output)).collect();
    }
    let own = periods.iter().filter(|it| it.spec.uid == periods[0].spec.uid);
    let oldest = own.map(|it| it.lineage.checkpoint.chunks).min();
    let is_inherited = periods.iter().any(|it| it.spec.uid != periods[0].spec.uid);
    let kept = end.turns.iter().filter(|(_, at)| at.map_or(is_inherited, |at| Some(at) >= oldest));
    kept.map(|(turn, _)| {
        let state = if turn.is_under_way() { "is unfinished" } else { "was finished" };
        (turn.number, format!("began with {}, and {state}", turn.cause))
    })
    .collect()
}

/// `seen` is the replay that has the moment. What lies between its end and the `end` has not been replayed.
fn conclude(
    aim: Aim,
    (reaches_end, is_same_uid): (bool, bool),
    seen: Sighting,
    end: &Sighting,
) -> Found {
    let first = match aim {
        Aim::Turn(number) => number,
        Aim::Upgrade => TurnNumber(seen.carried.last_turn.saturating_add(1)),
        _ => TurnNumber(end.carried.last_turn.saturating_add(1)),
    };
    let last = end.turns.last().map(|(turn, _)| turn.number).filter(|last| *last >= first);
    let cause = seen.sought.or(end.sought).map(|(turn, _)| turn.cause);
    let Sighting { mut effects, mut unlisted_effects, .. } = seen;
    let mut carried = if reaches_end { seen.carried } else { end.carried.clone() };
    if !reaches_end {
        // Earlier levels noted no firings, and none may happen twice.
        if seen.unmarked.is_some() {
            carried.firings.forgotten_ms = end.wall_ms;
        }
        let counted = if is_same_uid { seen.issued_effects } else { 0 };
        let later = end.issued_effects.saturating_sub(counted);
        let before = effects.len();
        let new = Vec::from_iter(end.effects.iter().filter(|it| !effects.contains(it)).cloned());
        effects.extend(new.into_iter().take(EFFECTS_LISTED_MAX.saturating_sub(before)));
        unlisted_effects += later.saturating_sub((effects.len() - before) as u64);
    }
    Found {
        reaches_end,
        turns: last.map(|last| Turns { first, last }),
        is_unfinished: end.is_unfinished || end.rested_after < end.chunks,
        has_timers_turn: end.unmarked.is_some() || end.last_timers_turn >= first.0,
        may_recur: cause == Some(Cause::Stream),
        effects,
        unlisted_effects,
        carried,
        ..Found::default()
    }
}
