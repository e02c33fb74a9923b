//! What the controller has been told, and has confirmed, about each incarnation here.
//!
//! Watermarks come from here, and the log is trimmed by them. So they rest only on histories that the
//! controller has confirmed, never on checkpoints that it has merely been told of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Report, Status};
use driftwood_protocol::{
    Checkpoint, ClockShift, Epoch, History, Lineage, Position, ProgramId, Watermarks,
};

/// How long an unanswered report waits before it is repeated. The usual reason is a controller
/// that is behind, which repeats do not help.
const REPEAT_AFTER: Duration = Duration::from_secs(10);
/// How long a program that writes nothing keeps its fallback, and with it a part of the log.
const FALLBACK_KEPT_FOR: Duration = Duration::from_secs(30);

struct Entry {
    status: Status,
    confirmed: History,
    unconfirmed: Option<(Checkpoint, Position, Option<u64>, Option<ClockShift>)>,
    /// The position at which a long computation began, and the program's count of chunks there.
    computation: Option<(Position, u64)>,
    /// Set if it took a sleeper over, until the history says so.
    adoption: Option<ClockShift>,
    wrote_nothing: bool,
    /// When to ask again for whatever is not confirmed, or else for the fallback to be dropped.
    ask_at: Duration,
}

impl Entry {
    fn checkpointed(&self, incarnation: Incarnation) -> Option<Report> {
        let (checkpoint, from, waited_after, shift) = self.unconfirmed.clone()?;
        Some(Report::Checkpointed { incarnation, checkpoint, from, waited_after, shift })
    }

    /// A split waits for the checkpoint before it, which would undo it.
    fn request(&self, id: Incarnation) -> Option<Report> {
        let split = self.computation.filter(|_| !self.is_split());
        let adoption = self.adoption.map(|shift| Report::Adopted(id, shift));
        self.checkpointed(id).or(adoption).or(split.map(|(at, _)| Report::LongComputation(id, at)))
    }

    fn is_split(&self) -> bool {
        let both = self.confirmed.latest.open_span().zip(self.computation);
        self.unconfirmed.is_none() && both.is_some_and(|(span, (at, _))| span.from >= at)
    }

    /// How many of the program's chunks lie before the open span of `lineage`, at least.
    fn chunks_before(&self, lineage: &Lineage) -> u64 {
        let split = self.computation.filter(|_| self.is_split());
        split.map_or(lineage.checkpoint.chunks, |(_, chunks)| chunks)
    }
}

/// Times are the executor's uptime.
#[derive(Default)]
pub struct Roster {
    entries: BTreeMap<Incarnation, Entry>,
    /// Those that may pin the log or have something to ask for. Most sleepers do neither.
    unsettled: BTreeSet<Incarnation>,
    watermarks: Watermarks,
}

impl Roster {
    /// Adds an incarnation, or notes the history that a new connection states for it.
    /// Returns everything that the controller should know about it.
    pub fn handle_assign(
        &mut self,
        now: Duration,
        id: Incarnation,
        history: History,
    ) -> Vec<Report> {
        self.entries.entry(id).or_insert_with(|| Entry {
            status: Status::Restoring,
            confirmed: History::default(),
            unconfirmed: None,
            computation: None,
            adoption: None,
            wrote_nothing: false,
            ask_at: now,
        });
        self.handle_saved(now, id, history);
        let entry = &self.entries[&id];
        entry
            .checkpointed(id)
            .into_iter()
            .chain(entry.wrote_nothing.then_some(Report::WroteNothing(id)))
            .chain([Report::Status(id, entry.status.clone())])
            .collect()
    }

    /// The statuses of the programs that are not live here, whose users may be waiting for the controller to act.
    pub fn urgent_reports(&self) -> impl Iterator<Item = Report> {
        let waiting = self.entries.iter().filter(|(_, it)| {
            !matches!(it.status, Status::Running(_) | Status::Ending | Status::Sleeping)
        });
        waiting.flat_map(|(&id, entry)| {
            let wrote_nothing = entry.wrote_nothing.then_some(Report::WroteNothing(id));
            wrote_nothing.into_iter().chain([Report::Status(id, entry.status.clone())])
        })
    }

    pub fn handle_saved(&mut self, now: Duration, id: Incarnation, history: History) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let confirmed = entry
            .unconfirmed
            .take_if(|(checkpoint, ..)| checkpoint.is_same_capture(&history.latest.checkpoint));
        entry.adoption.take_if(|shift| history.has_adopted(*shift));
        entry.confirmed = history;
        self.unsettled.insert(id);
        entry.ask_at = match entry.request(id) {
            // It has waited for the checkpoint, without which the spans that it drops would hold records.
            Some(Report::Adopted(..)) if confirmed.is_some() => now,
            Some(_) => now + REPEAT_AFTER,
            None => now + FALLBACK_KEPT_FOR,
        };
    }

    pub fn handle_forget(&mut self, id: Incarnation) {
        self.entries.remove(&id);
        self.unsettled.remove(&id);
    }

    /// The program may have written a chunk. Call it before [`Self::watermarks`].
    pub fn handle_activity(&mut self, id: Incarnation) {
        self.unsettled.extend(self.entries.contains_key(&id).then_some(id));
    }

    pub fn handle_status(&mut self, id: Incarnation, status: Status) -> Option<Report> {
        let entry = self.entries.get_mut(&id)?;
        // One that has only replayed its failure was never live.
        if status == Status::Ending && !matches!(entry.status, Status::Running(_)) {
            return None;
        }
        entry.status = status.clone();
        Some(Report::Status(id, status))
    }

    pub fn handle_wrote_nothing(&mut self, id: Incarnation) -> Option<Report> {
        self.entries.get_mut(&id)?.wrote_nothing = true;
        Some(Report::WroteNothing(id))
    }

    pub fn handle_slow_replay(&mut self, program: ProgramId, place: String) -> Option<Report> {
        let ids = Incarnation { program, epoch: Epoch(0) }..=Incarnation {
            program,
            epoch: Epoch(u64::MAX),
        };
        let (&id, entry) = self.entries.range(ids).next_back()?;
        let is_restoring = matches!(entry.status, Status::Restoring | Status::SlowReplay(_));
        let status =
            Some(Status::SlowReplay(place)).filter(|it| is_restoring && *it != entry.status)?;
        self.handle_status(id, status)
    }

    pub fn handle_checkpoint(
        &mut self,
        now: Duration,
        id: Incarnation,
        checkpoint: Checkpoint,
        from: Position,
        waited_after: Option<u64>,
        shift: Option<ClockShift>,
    ) -> Option<Report> {
        let entry = self.entries.get_mut(&id)?;
        self.unsettled.insert(id);
        (entry.unconfirmed, entry.computation) =
            (Some((checkpoint, from, waited_after, shift)), None);
        entry.ask_at = now + REPEAT_AFTER;
        entry.checkpointed(id)
    }

    /// The program has written `chunks`, all before `at`, and will write none while it computes.
    pub fn handle_long_computation(
        &mut self,
        now: Duration,
        id: Incarnation,
        at: Position,
        chunks: u64,
    ) {
        if let Some(entry) = self.entries.get_mut(&id) {
            self.unsettled.insert(id);
            (entry.computation, entry.ask_at) = (Some((at, chunks)), now);
        }
    }

    pub fn handle_adoption(
        &mut self,
        now: Duration,
        id: Incarnation,
        shift: ClockShift,
    ) -> Option<Report> {
        let entry = self.entries.get_mut(&id)?;
        self.unsettled.insert(id);
        (entry.adoption, entry.ask_at) = (Some(shift), now + REPEAT_AFTER);
        entry.request(id)
    }

    /// Reports that are due. `chunks` counts what each incarnation's program has written.
    ///
    /// While the log is `stalled` no program can add to it, so each is as good as idle. If the journal is full,
    /// it may hold nothing else that can go.
    pub fn poll_reports(
        &mut self,
        now: Duration,
        stalled: Duration,
        chunks: impl Fn(Incarnation) -> u64,
    ) -> Vec<Report> {
        let reports = self.unsettled.iter().filter_map(|&id| {
            let entry = self.entries.get_mut(&id).filter(|entry| entry.ask_at <= now)?;
            entry.ask_at = now + REPEAT_AFTER;
            let History { latest, fallback, .. } = &entry.confirmed;
            let is_idle = chunks(id) == latest.checkpoint.chunks || stalled >= FALLBACK_KEPT_FOR;
            entry
                .request(id)
                .or((fallback.is_some() && is_idle).then_some(Report::DropFallback(id)))
        });
        reports.collect()
    }

    /// `durable` must have been read before `chunks` is: a chunk that is not counted yet then lies
    /// after it.
    pub fn watermarks(
        &mut self,
        durable: Position,
        chunks: impl Fn(Incarnation) -> u64,
    ) -> Watermarks {
        let (mut latest, mut fallback) = (durable, durable);
        self.unsettled.retain(|&id| {
            let (entry @ Entry { confirmed, .. }, chunks) = (&self.entries[&id], chunks(id));
            let pin = |lineage: &Lineage| {
                lineage
                    .open_span()
                    .filter(|_| chunks > entry.chunks_before(lineage))
                    .map(|span| span.from)
            };
            latest = pin(&confirmed.latest).into_iter().fold(latest, Position::min);
            fallback = confirmed.lineages().filter_map(pin).fold(fallback, Position::min);
            pin(&confirmed.latest).is_some()
                || confirmed.fallback.is_some()
                || entry.request(id).is_some()
        });
        // A program that wakes pins a span from long ago, but its new records lie above the watermark.
        self.watermarks.latest = self.watermarks.latest.max(latest);
        self.watermarks.fallback = self.watermarks.fallback.max(fallback);
        self.watermarks
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{Boot, Layer, Tag};

    use super::*;

    const ID: Incarnation = Incarnation { program: ProgramId(1), epoch: Epoch(1) };
    const NOW: Duration = Duration::ZERO;

    fn checkpoint(chunks: u64) -> Checkpoint {
        Checkpoint {
            layers: vec![Layer { epoch: ID.epoch, serial: chunks, tag: Tag::NONE, bytes: 1 }],
            chunks,
        }
    }

    fn watermarks(roster: &mut Roster, durable: u64, chunks: u64) -> (u64, u64) {
        roster.handle_activity(ID);
        let watermarks = roster.watermarks(Position(durable), |_| chunks);
        (watermarks.latest.0, watermarks.fallback.0)
    }

    fn started() -> (Roster, History) {
        let (mut roster, mut history) = (Roster::default(), History::default());
        history.open(ID.epoch, Boot(1), Position(10));
        roster.handle_assign(NOW, ID, history.clone());
        (roster, history)
    }

    #[test]
    fn watermarks_rise_only_once_the_controller_has_confirmed_a_checkpoint() {
        let (mut roster, mut history) = started();
        roster.handle_checkpoint(NOW, ID, checkpoint(5), Position(50), None, None);
        assert_eq!(watermarks(&mut roster, 100, 9), (10, 10));

        history.advance(checkpoint(5), Position(50));
        roster.handle_saved(NOW, ID, history);
        assert_eq!(watermarks(&mut roster, 100, 9), (50, 10));
    }

    #[test]
    fn only_a_program_that_was_running_is_reported_as_ending_and_only_once() {
        let (mut roster, _) = started();
        let statuses =
            [Status::Ending, Status::Running(<_>::default()), Status::Ending, Status::Ending];
        let reported = statuses.map(|it| roster.handle_status(ID, it).is_some());
        assert_eq!(reported, [false, true, true, false]);
    }

    #[test]
    fn an_idle_program_stops_pinning_the_log_and_pins_it_again_when_it_wakes() {
        let (mut roster, mut history) = started();
        history.advance(checkpoint(5), Position(50));
        roster.handle_saved(NOW, ID, history.clone());
        assert_eq!(watermarks(&mut roster, 100, 5), (100, 10));
        assert_eq!(
            roster.poll_reports(FALLBACK_KEPT_FOR, Duration::ZERO, |_| 5),
            [Report::DropFallback(ID)]
        );

        history.fallback = None;
        roster.handle_saved(NOW, ID, history);
        assert_eq!(watermarks(&mut roster, 200, 5), (200, 200));
        assert!(roster.unsettled.is_empty());
        assert_eq!(watermarks(&mut roster, 300, 6), (200, 200));
    }

    #[test]
    fn a_busy_program_gives_its_fallback_up_only_once_the_log_has_long_been_stalled() {
        let (mut roster, mut history) = started();
        history.advance(checkpoint(5), Position(50));
        roster.handle_saved(NOW, ID, history);
        assert_eq!(roster.poll_reports(FALLBACK_KEPT_FOR, FALLBACK_KEPT_FOR / 2, |_| 9), []);
        let reports = roster.poll_reports(FALLBACK_KEPT_FOR * 2, FALLBACK_KEPT_FOR, |_| 9);
        assert_eq!(reports, [Report::DropFallback(ID)]);
    }

    #[test]
    fn a_long_computation_stops_pinning_the_log_once_closed_spans_name_its_records() {
        let (mut roster, mut history) = started();
        let checkpointed =
            roster.handle_checkpoint(NOW, ID, checkpoint(5), Position(50), None, None).unwrap();
        roster.handle_long_computation(NOW, ID, Position(60), 9);
        assert_eq!(roster.poll_reports(NOW, Duration::ZERO, |_| 9), [checkpointed]);
        history.advance(checkpoint(5), Position(50));
        roster.handle_saved(NOW, ID, history.clone());
        assert_eq!(
            roster.poll_reports(REPEAT_AFTER, Duration::ZERO, |_| 9),
            [Report::LongComputation(ID, Position(60))]
        );
        assert_eq!(watermarks(&mut roster, 100, 9), (50, 10));

        history.split(Position(60), Watermarks::default());
        roster.handle_saved(NOW, ID, history);
        assert_eq!(watermarks(&mut roster, 200, 9), (200, 200));
        assert_eq!(watermarks(&mut roster, 300, 10), (200, 200));
    }

    #[test]
    fn a_checkpoint_is_reported_until_it_is_confirmed() {
        let (mut roster, mut history) = started();
        let report =
            roster.handle_checkpoint(NOW, ID, checkpoint(5), Position(50), None, None).unwrap();
        assert!(roster.handle_assign(NOW, ID, history.clone()).contains(&report));
        assert_eq!(roster.poll_reports(REPEAT_AFTER, Duration::ZERO, |_| 9), [report]);

        history.advance(checkpoint(5), Position(50));
        roster.handle_saved(NOW, ID, history);
        assert_eq!(roster.poll_reports(FALLBACK_KEPT_FOR, Duration::ZERO, |_| 9), []);
    }
}
