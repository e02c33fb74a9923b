//! Finds the moment just before a turn in what is kept of a program, and all that it has done since.
//!
//! The latest lineage is replayed to its end. If the moment is older, so is the one lineage that has it, which
//! recovery or `[history]` keeps. A program that has diverged has no end to replay to, so its records are only read.

use driftwood_protocol::past::{Parting, Past, Place};
use driftwood_protocol::rewind::{
    Before, Found, NotFound, Period, Purpose, Review, Sighting, Turns, Unmarked,
};
use driftwood_protocol::trace::{Gap, NOT_KEPT, Selection, Unread};
use driftwood_protocol::turn::{Cause, Turn, TurnNumber};
use driftwood_protocol::{Position, Watermarks};
use driftwood_runtime::skim;
use driftwood_worker::{Command, Event};

use super::aftermath::{add_calls, calls_in};
use super::{Failed, Restorer};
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
        let has_stopped = review.history.latest.open_span().is_none();
        review.history.close(Position(0)..durable, Watermarks::default());
        review.past.close(durable);
        let periods = if review.has_only_points { Vec::new() } else { review.periods() };
        let sought = review.before.map(|before| match before {
            Before::Turn(number) => number,
            Before::Upgrade => TurnNumber(0),
        });
        let (last, end) = self.find_end(&review, &periods, sought).await?;
        let (period, mut found) = self.find(&review, &periods, last, &end).await?;
        if has_stopped && review.purpose != Purpose::Fork {
            self.look_back(&review, &period, &mut found, &end).await?;
        }
        let end_chunks = (!review.has_only_points).then_some(end.chunks);
        Ok(Box::new(Found { durable, end_chunks, ..found }))
    }

    /// The `end` is that of the `last` of the `periods`.
    async fn find(
        &self,
        review: &Review,
        periods: &[Period],
        last: usize,
        end: &Sighting,
    ) -> Result<(Period, Found), NotFound> {
        let aim = aim_of(review, end, periods)?;
        let sought = if let Aim::Turn(number) = aim { Some(number) } else { None };

        // A later lineage may say where the moment is, though it begins after that.
        let mut known = position(aim, end).map(|chunks| (&periods[last].spec.uid, chunks));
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
                let found = self.conclude(review, aim, period, seen, end).await;
                let checkpoint = period.lineage.checkpoint.clone();
                return Ok((period.clone(), Found { checkpoint, chunks, ..found }));
            }
        }
        let archived = match (sought, &review.handed_over) {
            (Some(number), _) => self.find_in_archive(review, number, end).await?,
            (None, Some(uid)) => self.find_hand_over(review, uid, end).await?,
            (None, None) => None,
        };
        if let Some((period, found)) = archived {
            let archived = Some(period.spec.clone());
            return Ok((period, Found { archived, ..found }));
        }
        let why = match aim {
            Aim::Turn(number) => format!("the moment before turn {number} is not kept"),
            Aim::Upgrade => "what it was before an upgrade is not kept".into(),
            _ => "no moment before its failure is kept".into(),
        };
        let mut choices = choices(end, periods);
        choices.retain(|(number, _)| Some(*number) != sought);
        Err(NotFound::Refused { why, choices })
    }

    /// The moment is the end of that code's records. The archive knows their count once it has copied them.
    async fn find_hand_over(
        &self,
        review: &Review,
        uid: &str,
        end: &Sighting,
    ) -> Result<Option<(Period, Found)>, NotFound> {
        let Review { past, spec, .. } = review;
        let Some(last) = past.points.iter().rfind(|it| it.uid == uid) else { return Ok(None) };
        let then = self.spec_of(past, uid).await.map_err(unread)?;
        let Some(period) = Period::archived(past, spec, &then, last.end.unwrap_or(u64::MAX)) else {
            return Ok(None);
        };
        let seen = self.sight(&period, None).await?;
        let chunks = seen.chunks;
        let found = self.conclude(review, Aim::Upgrade, &period, seen, end).await;
        Ok(last.end.is_none_or(|it| it == chunks).then_some((period, Found { chunks, ..found })))
    }

    /// Its index says where the moment is and what came after. The replay proves that it can be reached.
    async fn find_in_archive(
        &self,
        review: &Review,
        number: TurnNumber,
        end: &Sighting,
    ) -> Result<Option<(Period, Found)>, NotFound> {
        let past = &review.past;
        let listing = self.list_turns(past, &Selection::from_turn(number)).await;
        let Some(entry) = listing.turns.first().filter(|it| it.number == number) else {
            let gap = listing.gaps.first().filter(|it| it.first <= number);
            return gap.map_or(Ok(None), |it| Err(missing(number, it)));
        };
        if review.purpose != Purpose::Fork {
            self.check_line_is_known(past, &entry.uid, number).await?;
        }
        let Some(place) = entry.before() else { return Ok(None) };
        let then = self.spec_of(past, &place.uid).await.map_err(unread)?;
        let Some(period) = Period::archived(past, &review.spec, &then, place.chunks) else {
            return Ok(None);
        };
        let (mut found, parting) =
            outcome(past, Aim::Turn(number), false, &Sighting::default(), end);
        let has_led = |it| parting.has_led(it);
        add_calls(&mut found, calls_in(&listing, has_led));
        // Only the replay can count the calls that the index lacks.
        let is_whole = listing.gaps.is_empty() && !listing.has_more;
        if review.purpose != Purpose::RewindAgain || !is_whole {
            let seen = self.sight(&period, None).await?;
            if seen.chunks != place.chunks {
                return Ok(None);
            }
            let count = end.carried.effects.saturating_sub(seen.carried.effects);
            add_calls(&mut found, (Vec::new(), count));
        }
        if let Some(first) = parting.turns.map(|it| it.first).filter(|it| *it < number) {
            let selection = Selection { numbers: first.0..number.0, ..Selection::from_turn(first) };
            let (calls, count) = calls_in(&self.list_turns(past, &selection).await, has_led);
            let count = count + found.unlisted_effects + found.effects.len() as u64;
            add_calls(&mut found, (calls, count));
        }
        let (Place { uid, chunks }, may_recur) = (place, entry.cause == Cause::Stream);
        Ok(Some((period, Found { uid, chunks, may_recur, ..found })))
    }

    /// Level 4 forgot where a rewind had gone once a later one went further back. Only upgrades hide nothing.
    async fn check_line_is_known(
        &self,
        past: &Past,
        uid: &str,
        number: TurnNumber,
    ) -> Result<(), NotFound> {
        let waits = || NotFound::Interrupted("its turns have yet to be copied to the store".into());
        for pair in past.lives_left_with(uid, number).ok_or_else(waits)?.windows(2) {
            let next = self.spec_of(past, pair[1]).await.map_err(unread)?;
            if next.predecessor.as_deref() != Some(pair[0]) {
                let why = format!(
                    "an earlier release has rewound it both before and after turn {number}, and has not \
                     noted which turns led to that, so only a fork leads there"
                );
                return Err(NotFound::Refused { why, choices: Vec::new() });
            }
        }
        Ok(())
    }

    /// `seen` is the replay that has the moment. What lies between its end and the `end` has not been replayed.
    async fn conclude(
        &self,
        review: &Review,
        aim: Aim,
        period: &Period,
        seen: Sighting,
        end: &Sighting,
    ) -> Found {
        let uid = period.spec.uid.clone();
        let (found, parting) = outcome(&review.past, aim, period.reaches_end, &seen, end);
        let mut found = Found { uid, ..found };
        if period.reaches_end {
            return found;
        }
        let own = if found.uid == review.spec.uid { seen.issued_effects } else { 0 };
        // Level 4 counted only those of one uid.
        let later = (end.carried.effects.saturating_sub(seen.carried.effects))
            .max(end.issued_effects.saturating_sub(own));
        let count = later.saturating_add(seen.unlisted_effects) + seen.effects.len() as u64;
        if let Some(Turns { first, .. }) = parting.skipped {
            let listing = self.list_turns(&review.past, &Selection::from_turn(first)).await;
            add_calls(&mut found, calls_in(&listing, |_| false));
        }
        add_calls(&mut found, (end.effects.clone(), count));
        found
    }

    /// Returns which of the `periods` it has used. The fallback stands in if the latest cannot be replayed.
    async fn find_end(
        &self,
        review: &Review,
        periods: &[Period],
        sought: Option<TurnNumber>,
    ) -> Result<(usize, Sighting), NotFound> {
        if review.has_only_points {
            return Ok((0, self.listed_end(review).await));
        }
        let end_of = async |index: usize| match review.has_diverged {
            true => self.skim(&periods[index], review.purpose).await,
            false => self.sight(&periods[index], sought).await,
        };
        let fallback = periods.iter().skip(1).position(|it| it.reaches_end).map(|it| it + 1);
        let (index, mut end) = match (end_of(0).await, fallback) {
            (Err(NotFound::Unreadable(_)), Some(at)) => (at, end_of(at).await?),
            (seen, _) => (0, seen?),
        };
        // Its last input is older than the checkpoint, so nothing says that it was the fatal one.
        if let Some(unmarked) = end.unmarked.as_mut().filter(|it| it.before_input.is_none()) {
            unmarked.after_output.get_or_insert(periods[index].lineage.checkpoint.chunks);
        }
        Ok((index, end))
    }

    /// As much of a program's end as its kept points say.
    async fn listed_end(&self, review: &Review) -> Sighting {
        let mut end = Sighting::default();
        if let Some(it) = self.list_turns(&review.past, &Selection::newest(1)).await.turns.pop() {
            let (number, cause, at_ms, took_ms) = (it.number, it.cause, it.at_ms, it.took_ms);
            end.turns.push((Turn { number, cause, at_ms, calls: 0, took_ms }, None));
            end.carried.last_turn = number.0;
        }
        end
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

    pub(super) async fn sight(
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
fn missing(number: TurnNumber, Gap { why, .. }: &Gap) -> NotFound {
    let moment = format!("the moment before turn {number}");
    match why {
        Unread::Lost(lost) if lost == NOT_KEPT => {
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

/// **The rule for a caller who names no turn:** only a last, unfinished turn that had one input is left behind,
/// and never a file that `cp` has confirmed.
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
        (
            None,
            Some(Unmarked { before_input: Some(_), has_several: false, after_output: None }),
        ) if review.has_failed => Ok(Aim::BeforeInput),
        (_, Some(_)) => refuse("an earlier release has run it, and has marked no turns".into()),
        (Some(Before::Turn(number)), None) if (1..=end.carried.last_turn).contains(&number.0) => {
            Ok(Aim::Turn(number))
        }
        (Some(Before::Turn(number)), None) => refuse(format!("it has had no turn {number}")),
        (None, None) if end.has_copy_since_rest && (end.is_unfinished || review.has_failed) => {
            refuse(
                "`cp` has written to it during its last turn, and going back drops those files"
                    .into(),
            )
        }
        (None, None) => match last.filter(|_| end.is_unfinished) {
            Some(turn) if end.is_joined && !review.is_rollback => refuse(format!(
                "its last turn, {}, has had several inputs, and some may have been answered",
                turn.number
            )),
            Some(turn) if turn.cause == Cause::Start && turn.calls == 0 => {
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
        let output = (TurnNumber(2), "after its last output to a user".into());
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

/// What the replay that has `seen` the moment says, and the `end`.
fn outcome(
    past: &Past,
    aim: Aim,
    reaches_end: bool,
    seen: &Sighting,
    end: &Sighting,
) -> (Found, Parting) {
    let next = match aim {
        Aim::Turn(number) => number,
        Aim::Upgrade => TurnNumber(seen.carried.last_turn.saturating_add(1)),
        _ => TurnNumber(end.carried.last_turn.saturating_add(1)),
    };
    let last = end.turns.last().map(|(turn, _)| turn.number);
    let parting = past.parting(next, last, end.carried.last_turn);
    let is_left_behind = parting.is_left_behind && matches!(aim, Aim::Turn(_));
    // The life that it returns to may have been paused for a timer that had acted in an earlier one.
    let first_unseen = if is_left_behind { parting.first_lacking() } else { next };
    let sought = seen.sought.or(end.sought).map(|(turn, _)| turn);
    let cause = sought.map(|it| it.cause);
    // Like a timer's turn, what new code has begun as it took over goes on by itself.
    let is_takeover = sought.is_some_and(|it| it.cause == Cause::Start && it.calls > 0);
    let mut carried = if reaches_end { &seen.carried } else { &end.carried }.clone();
    // Earlier levels noted no firings, and none may happen twice.
    if !reaches_end && seen.unmarked.is_some() {
        carried.firings.forgotten_ms = end.wall_ms;
    }
    let found = Found {
        reaches_end,
        turns: parting.turns,
        skipped: parting.skipped,
        is_left_behind,
        is_unfinished: end.is_unfinished || end.rested_after < end.chunks,
        has_timers_turn: is_takeover
            || end.unmarked.is_some()
            || end.carried.last_timers_turn >= first_unseen.0,
        may_recur: cause == Some(Cause::Stream),
        effects: seen.effects.clone(),
        unlisted_effects: seen.unlisted_effects,
        carried,
        ..Found::default()
    };
    (found, parting)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_failed_program() -> Review {
        Review {
            spec: Default::default(),
            old_code: None,
            history: Default::default(),
            past: Default::default(),
            before: None,
            handed_over: None,
            is_rollback: false,
            has_failed: true,
            has_only_points: false,
            has_diverged: false,
            purpose: Purpose::Rewind,
        }
    }

    #[test]
    fn neither_a_plain_rewind_nor_a_rollback_drops_what_cp_has_written() {
        let number = TurnNumber(3);
        let turn = Turn { number, cause: Cause::Request, at_ms: 0, calls: 0, took_ms: None };
        let mut end =
            Sighting { turns: vec![(turn, Some(9))], is_unfinished: true, ..Sighting::default() };
        end.carried.last_turn = number.0;
        for is_rollback in [false, true] {
            let review = Review { is_rollback, ..of_failed_program() };
            assert_eq!(aim_of(&review, &end, &[]), Ok(Aim::Turn(number)));
            let end = Sighting { has_copy_since_rest: true, ..end.clone() };
            assert!(matches!(aim_of(&review, &end, &[]), Err(NotFound::Refused { .. })));
            let chosen = Review { before: Some(Before::Turn(number)), ..review };
            assert_eq!(aim_of(&chosen, &end, &[]), Ok(Aim::Turn(number)));
        }
    }

    #[test]
    fn a_return_to_a_life_that_lacks_a_timers_turn_is_paused_whichever_life_had_that() {
        let turns = |(first, last)| Turns { first: TurnNumber(first), last: TurnNumber(last) };
        for (rewinds, to, is_paused) in [
            (&[(2, 4), (4, 6)][..], 6, true),
            (&[(2, 4), (6, 6)], 6, true),
            (&[(4, 4), (6, 6)], 6, false),
            (&[(2, 4), (4, 6)], 7, false),
        ] {
            let past =
                Past { rewinds: rewinds.iter().copied().map(turns).collect(), ..Past::default() };
            let mut end = Sighting::default();
            (end.carried.last_turn, end.carried.last_timers_turn) = (7, 3);
            let (found, _) =
                outcome(&past, Aim::Turn(TurnNumber(to)), false, &Sighting::default(), &end);
            assert_eq!(found.has_timers_turn, is_paused, "{rewinds:?}");
        }
    }

    /// The bug is open: see `journal/bugs/a-return-to-a-discarded-life-ran-its-timer-again.md`.
    #[test]
    #[should_panic = "its timer runs again"]
    fn expected_failure_a_rewind_into_a_pause_that_has_since_ended_is_paused() {
        let rewinds = vec![Turns { first: TurnNumber(2), last: TurnNumber(4) }];
        let (past, mut end) = (Past { rewinds, ..Past::default() }, Sighting::default());
        (end.carried.last_turn, end.carried.last_timers_turn) = (6, 3);
        let (found, _) =
            outcome(&past, Aim::Turn(TurnNumber(5)), false, &Sighting::default(), &end);
        assert!(found.has_timers_turn, "its timer runs again");
    }

    #[test]
    fn a_journal_without_marks_loses_its_last_input_unasked_only_if_that_is_seen_to_be_unanswered()
    {
        let review = of_failed_program();
        for (before_input, expected) in [(Some(7), Some(Aim::BeforeInput)), (None, None)] {
            let unmarked = Some(Unmarked { before_input, ..Unmarked::default() });
            let end = Sighting { unmarked, ..Sighting::default() };
            assert_eq!(aim_of(&review, &end, &[]).ok(), expected);
        }
    }
}
