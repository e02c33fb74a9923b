//! Describes a program's [past](driftwood_protocol::past), and passes operators' questions about it to an executor.

use std::sync::Arc;

use driftwood_protocol::control::Order;
use driftwood_protocol::past::{Past, Point};
use driftwood_protocol::trace::{Poll, Polled, Reader};
use driftwood_protocol::{Boot, History, Lineage, Spec};

use super::fleet::Program;
use super::goals::Goal;
use super::policies::recovery;
use super::{Answer, Cluster, RequestId};
use crate::view::Refusal;
use crate::view::RefusalKind::Unavailable;

impl Cluster {
    /// Its archive, and what recovery keeps, up to the last position that is known to be durable.
    pub(super) fn past_of(&self, program: &Program) -> Past {
        self.past_for(program, None)
    }

    /// The same, for a `reader`. Only the owner knows where its log ends, so it is left to close its spans itself.
    pub(super) fn past_for(&self, program: &Program, reader: Option<Boot>) -> Past {
        let (owner, mut history) = (program.record.owner(), program.record.history.clone());
        if let Some(owner) = owner {
            let saved = self.membership.saved_boots().get(&owner).map(|it| it.watermarks);
            let reported = self.fleet.executor(owner).map(|it| it.vitals.watermarks);
            saved.into_iter().chain(reported).for_each(|it| history.narrow(it));
        }
        let (archive, specs) = (&program.record.archive, self.specs_of(program).collect());
        let mut points = Vec::new();
        for (point, shortcuts) in archive.points() {
            points.push(point.clone());
            let lineages =
                shortcuts.map(|it| Lineage { checkpoint: it.clone(), ..Lineage::default() });
            points.extend(lineages.map(|it| shortcut(point, it)));
        }
        for point in self.recovery_points(program, history) {
            let has_its_records = |it: &&Point| {
                let end =
                    if it.lineage.spans.is_empty() { Some(it.stored_until()) } else { it.end };
                it.uid == point.uid
                    && (it.start()..end.unwrap_or(u64::MAX)).contains(&point.start())
            };
            points.push(match archive.points().map(|it| it.0).find(has_its_records) {
                Some(kept) => shortcut(kept, point.lineage),
                None => point,
            });
        }
        let uids = Vec::from_iter(points.iter().map(|it| it.uid.clone()));
        let age = |uid: &String| (*uid == program.spec.uid, uids.iter().position(|it| it == uid));
        points.sort_by_cached_key(|it| (age(&it.uid), it.start()));
        let is_end_unknown = owner.is_some() && owner != reader;
        let (rewinds, earlier_revisions) =
            (archive.rewinds().to_vec(), archive.earlier_revisions().to_vec());
        let mut past = Past {
            program: program.id(),
            points,
            specs,
            rewinds,
            earlier_revisions,
            is_end_unknown,
        };
        if is_end_unknown {
            past.close(
                self.fleet.owner_of(program).map(|it| it.vitals.durable).unwrap_or_default(),
            );
        }
        self.with_inherited(program, past)
    }

    fn recovery_points(&self, program: &Program, history: History) -> Vec<Point> {
        if !program.keeps_history() {
            return Vec::new();
        }
        let History { latest, fallback, refuge, .. } = history;
        let point = |spec: &Spec, lineage, end| Point { lineage, end, ..self.point_of(spec) };
        let refuge = refuge.and_then(|it| match &it.old_code {
            Some(old) => {
                let spec = self.apps.before_upgrade(&program.spec, old)?;
                Some(Point { revision: Some(old.revision), ..point(&spec, it.lineage, None) })
            }
            None => Some(point(&program.spec, it.lineage, None)),
        });
        let fallback = fallback.map(|it| point(&program.spec, it, Some(latest.checkpoint.chunks)));
        refuge.into_iter().chain(fallback).chain([point(&program.spec, latest, None)]).collect()
    }

    /// A fork that keeps what a rewind has left behind has its program's turns up to that rewind, and then its `own`.
    fn with_inherited(&self, Program { spec, record, .. }: &Program, own: Past) -> Past {
        let mut parents = record.parents().filter(|_| record.is_left());
        let Some(then) = parents.next().map(|it| Arc::new(it.spec(spec))) else { return own };
        let program = self.fleet.program(then.id).filter(|it| !it.record.is_left());
        let mut past = program.map(|it| self.past_of(it)).unwrap_or_default();
        past.points
            .truncate(past.points.iter().rposition(|it| it.uid == then.uid).map_or(0, |it| it + 1));
        let earlier = past.points.iter().take_while(|it| it.uid != then.uid).count();
        let segments = past.points[earlier..].iter().flat_map(|it| &it.lineage.segments);
        let first_turn = segments.filter(|it| !it.turns.is_empty()).map(|it| it.turns.start).min();
        past.rewinds.retain(|it| Some(it.last.0) < first_turn);

        for parent in record.parents().filter(|it| it.spec(spec).uid == then.uid) {
            let point = Point { lineage: parent.lineage(), ..self.point_of(&then) };
            let end = point.lineage.spans.is_empty().then(|| point.stored_until());
            past.points.push(Point { end, ..point });
        }
        past.points[earlier..].sort_by_key(Point::start);
        // Its first lineage says nothing more until it has run.
        let has_records =
            |it: &Point| !it.lineage.spans.is_empty() || !it.lineage.segments.is_empty();
        past.points.extend(own.points.into_iter().filter(|it| has_records(it) || it.start() > 0));
        past.specs.splice(..0, [then.clone()].into_iter().chain(own.specs));
        Past { program: then.id, is_end_unknown: own.is_end_unknown, ..past }
    }

    /// One with no records yet.
    pub(super) fn point_of(&self, spec: &Spec) -> Point {
        let (uid, module, revision) =
            (spec.uid.clone(), spec.module.clone(), self.apps.revision_of(spec));
        Point { uid, module, revision, ..Point::default() }
    }

    /// Those of its past that the leader knows.
    pub(super) fn specs_of(&self, program: &Program) -> impl Iterator<Item = Arc<Spec>> {
        let Program { spec, record, former_specs, .. } = program;
        let old_code = record.history.refuge.as_ref().and_then(|it| it.old_code.as_ref());
        let hand_overs = record.archive.hand_overs().filter_map(|(uid, code)| Some((uid, code?)));
        let codes = spec.predecessor.iter().zip(old_code).chain(hand_overs);
        let remade = codes.filter_map(|(uid, code)| {
            let successor = Spec { predecessor: Some(uid.clone()), ..Spec::clone(spec) };
            self.apps.before_upgrade(&successor, code).map(Arc::new)
        });
        [spec].into_iter().chain(former_specs).cloned().chain(remade)
    }

    pub(super) fn is_responsive(&self, executor: Boot) -> bool {
        self.fleet.executor(executor).is_some_and(|it| it.presence.is_responsive())
    }

    /// The first poll of a reading goes to the executor that has the latest records.
    pub(super) fn read_past(
        &mut self,
        request: RequestId,
        name: &str,
        poll: Poll,
        reader: Reader,
    ) -> Result<Goal, Refusal> {
        let program = self.named_program(name)?;
        let writer = program.record.history.latest.spans.last().map(|it| it.log);
        let Reader { begun_on, diverged_on } = reader;
        let wanted = [begun_on, writer.filter(|it| Some(*it) != diverged_on)];
        let mut wish = recovery::reader(program, None);
        wish.needs.not.extend(diverged_on);
        let reader = match wanted.into_iter().flatten().find(|it| self.is_responsive(*it)) {
            Some(reader) => reader,
            None => self.place(&wish).or_else(|why| diverged_on.ok_or(why)).map_err(|why| {
                Unavailable.because(format!("no executor can read the past of `{name}`: {why}"))
            })?,
        };
        let past = self.past_for(program, Some(reader));
        self.order(reader, Order::ReadPast(request.0, poll, past.into()));
        Ok(Goal::Located)
    }

    pub(super) fn handle_past_read(&mut self, reader: Boot, request: u64, polled: Polled) {
        self.handle_reading(RequestId(request), Answer::PastRead(reader, polled));
    }
}

/// A later start within `point`, which has the records.
fn shortcut(point: &Point, start: Lineage) -> Point {
    let Lineage { mut segments, spans, .. } = point.lineage.clone();
    segments.retain(|it| it.chunks.end > start.checkpoint.chunks);
    Point {
        lineage: Lineage { segments, spans, ..start },
        lacks_checkpoint: false,
        ..point.clone()
    }
}
