//! Copies each family of programs so that it agrees with itself.
//!
//! ```text
//!   read its records ─▶ find where the parent's log ends ─▶ then its children's ─▶ … ─▶ read its records again
//! ```
//!
//! An answer leaves a program only once its causes are durable, so a child then has every call that its
//! parent remembers. If no member has come, gone or moved meanwhile, every child that it remembers is there too.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::{Boot, Position, ProgramId, Watermarks};

use super::contents::{Page, SavedProgram};
use crate::view::Refusal;

/// A family that has changed so often in a row is copied as it is. No program may prevent a backup.
const TRIES_MAX: usize = 100;

/// The cluster that is being backed up.
pub trait Original {
    async fn page(&self, from: ProgramId) -> Result<Page, Refusal>;
    async fn log_ends(&self, logs: BTreeSet<Boot>) -> Result<BTreeMap<Boot, Position>, Refusal>;
}

#[derive(Default)]
pub struct Families {
    /// Those that were copied with a relative, and wait for their turn.
    copied: BTreeMap<ProgramId, SavedProgram>,
    /// The programs from this one on were started after the backup began.
    first_new: Option<ProgramId>,
    failed_tries: usize,
}

/// Each member has the number of its ancestors.
type Family<'a> = Vec<(usize, &'a SavedProgram)>;

impl Families {
    /// The next programs of the backup, in the order of their ids.
    pub async fn page(&mut self, of: &impl Original, from: ProgramId) -> Result<Page, Refusal> {
        let mut page = of.page(from).await?;
        // A leader of 0.4.0 names no relatives.
        let Some(next_id) = page.next_id else { return Ok(page) };
        self.first_new.get_or_insert(next_id);
        self.leave_out_newcomers(&mut page, from);
        self.copy_families(of, &page, from).await?;

        let has_changed =
            |it: &&SavedProgram| may_have_relatives(it) && !self.copied.contains_key(&it.spec.id);
        page.next = page.programs.iter().find(has_changed).map(|it| it.spec.id).or(page.next);
        let end = page.next.unwrap_or(ProgramId(u64::MAX));
        let mut due = BTreeMap::from_iter(self.copied.extract_if(..end, |_, _| true));
        for program in page.programs.into_iter().filter(|it| it.spec.id < end) {
            due.entry(program.spec.id).or_insert(program);
        }
        self.failed_tries = if due.is_empty() { self.failed_tries + 1 } else { 0 };
        Ok(Page { programs: due.into_values().collect(), relatives: Vec::new(), ..page })
    }

    /// A parent that has been copied knows nothing of the children that it has started since.
    fn leave_out_newcomers(&self, page: &mut Page, from: ProgramId) {
        let mut left_out = BTreeSet::new();
        page.programs.retain(|it| {
            let is_done = |id| id < from || self.copied.contains_key(&id) || left_out.contains(&id);
            let is_newcomer = Some(it.spec.id) >= self.first_new && parent(it).is_some_and(is_done);
            left_out.extend(is_newcomer.then_some(it.spec.id));
            !is_newcomer
        });
    }

    async fn copy_families(
        &mut self,
        of: &impl Original,
        page: &Page,
        from: ProgramId,
    ) -> Result<(), Refusal> {
        let mut families = self.families(page);
        let mut logs = BTreeMap::<usize, BTreeSet<Boot>>::new();
        for (depth, member) in families.values().flatten() {
            if let Some(log) = member.record.owner() {
                logs.entry(*depth).or_default().insert(log);
            }
        }
        let mut ends = BTreeMap::new();
        for (depth, logs) in logs {
            ends.insert(depth, of.log_ends(logs).await?);
        }
        if !ends.is_empty() {
            let mut again = of.page(from).await?;
            self.leave_out_newcomers(&mut again, from);
            let (later, has_given_up) = (self.families(&again), self.failed_tries >= TRIES_MAX);
            families.retain(|founder, family| {
                later.get(founder).is_some_and(|later| is_unchanged(family, later))
                    || has_given_up && family.iter().any(|(_, it)| it.spec.id == from)
            });
        }
        for (depth, member) in families.into_values().flatten() {
            let mut member = member.clone();
            if let Some(end) = member.record.owner().map(|log| ends[&depth][&log]) {
                member.record.history.close(Position(0)..end, Watermarks::default());
            }
            self.copied.insert(member.spec.id, member);
        }
        Ok(())
    }

    /// Those that have yet to be copied, by their topmost members.
    fn families<'a>(&self, page: &'a Page) -> BTreeMap<ProgramId, Family<'a>> {
        let all = page.programs.iter().chain(&page.relatives);
        let all = all.filter(|it| may_have_relatives(it) && !self.copied.contains_key(&it.spec.id));
        let all = BTreeMap::from_iter(all.map(|it| (it.spec.id, it)));
        let mut families = BTreeMap::<_, Family>::new();
        for member in all.values() {
            let line = std::iter::successors(Some(member), |it| all.get(&parent(it)?));
            let (depth, founder) = line.take(all.len()).enumerate().last().expect("it has itself");
            families.entry(founder.spec.id).or_default().push((depth, member));
        }
        families
    }
}

fn parent(program: &SavedProgram) -> Option<ProgramId> {
    program.record.child_of.as_ref().map(|it| it.parent)
}

fn may_have_relatives(program: &SavedProgram) -> bool {
    parent(program).is_some() || program.spec.egress.iter().any(|rule| rule.to.app().is_some())
}

/// A child that has both come and gone shows in its parent's removals.
fn is_unchanged<'a>(before: &Family<'a>, after: &Family<'a>) -> bool {
    let outline = |&(_, SavedProgram { spec, record, .. }): &(usize, &'a SavedProgram)| {
        (record.incarnation(spec.id), record.owner(), &record.child_of, &record.removals)
    };
    before.iter().map(outline).eq(after.iter().map(outline))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use driftwood_protocol::{EgressRule, Epoch, Spec};

    use super::*;
    use crate::records::{ChildName, ChildOf, ProgramRecord};

    /// It has one log, which grows with each call. `family` gives the ids of a parent and its children by then.
    struct Scripted {
        calls: Cell<u64>,
        family: fn(u64) -> Vec<u64>,
    }

    fn program(id: u64) -> SavedProgram {
        let egress = vec![EgressRule::new("http://a.app.driftwood".parse().unwrap())];
        let name = ChildName { app: "a".into(), name: "kid".into() };
        let child_of = (id > 1).then_some(ChildOf { parent: ProgramId(1), name });
        let mut record = ProgramRecord { child_of, ..ProgramRecord::default() };
        record.history.open(Epoch(1), Boot(1), Position(0));
        SavedProgram {
            spec: Spec { id: ProgramId(id), egress, ..Spec::default() },
            record,
            access: None,
        }
    }

    impl Original for Scripted {
        /// Each has one program.
        async fn page(&self, from: ProgramId) -> Result<Page, Refusal> {
            let ids = (self.family)(self.calls.replace(self.calls.get() + 1));
            let mut rest = ids.iter().filter(|id| **id >= from.0).map(|id| program(*id));
            Ok(Page {
                programs: Vec::from_iter(rest.next()),
                relatives: rest.clone().filter(|_| from.0 <= 1).collect(),
                next: rest.next().map(|it| it.spec.id),
                next_id: ids.last().map(|id| ProgramId(id + 1)),
                total: 0,
            })
        }

        async fn log_ends(&self, _: BTreeSet<Boot>) -> Result<BTreeMap<Boot, Position>, Refusal> {
            Ok([(Boot(1), Position(self.calls.replace(self.calls.get() + 1)))].into())
        }
    }

    /// The ids in the backup, and when each one's log was cut.
    async fn back_up(family: fn(u64) -> Vec<u64>) -> (Vec<u64>, Vec<u64>) {
        let (original, mut families) =
            (Scripted { calls: Cell::new(0), family }, Families::default());
        let (mut all, mut next) = (Vec::new(), Some(ProgramId(0)));
        while let Some(from) = next {
            let page = families.page(&original, from).await.unwrap();
            all.extend(page.programs);
            next = page.next;
        }
        let cut = |it: &SavedProgram| it.record.history.latest.spans[0].to.unwrap().0;
        all.iter().map(|it| (it.spec.id.0, cut(it))).unzip()
    }

    #[tokio::test]
    async fn a_parent_is_copied_before_its_children_and_with_just_those_that_it_had_then() {
        let stories: [fn(u64) -> Vec<u64>; 5] = [
            |_| vec![1, 2],
            |time| if time < 1 { vec![1] } else { vec![1, 2] },
            |time| if time < 1 { vec![1, 2] } else { vec![1, 3] },
            |time| if time < 4 { vec![1, 2] } else { vec![1, 3] },
            |time| if time < 4 { vec![1, 2] } else { vec![1] },
        ];
        for family in stories {
            let (ids, cuts) = back_up(family).await;
            assert_eq!(ids, family(cuts[0]));
            assert!(cuts[0] < cuts[1], "{cuts:?}");
        }
    }

    #[tokio::test]
    async fn a_family_that_never_rests_does_not_prevent_a_backup() {
        assert_eq!(back_up(|time| vec![1, 2 + time]).await.0.len(), 2);
    }
}
