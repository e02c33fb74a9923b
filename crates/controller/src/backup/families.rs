//! Copies each family of programs so that it agrees with itself.
//!
//! ```text
//!   read its records ─▶ find where the parent's log ends ─▶ read them again ─▶ its children's ─▶ again ─▶ …
//! ```
//!
//! An answer leaves a program only once its causes are durable, so a child then has every call that its
//! parent remembers, wherever it has moved. If no member has come or gone meanwhile, every child that it
//! remembers is there too. Otherwise the family is copied again, while the leader lets none come or go.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::{Boot, Position, ProgramId, Watermarks};

use super::contents::{Page, SavedProgram};
use crate::view::Refusal;
use crate::view::RefusalKind::Conflict;

/// More than a family has members, each of which may have been on its way out as it was frozen.
const TRIES_MAX: usize = 1000;

/// The cluster that is being backed up.
pub trait Original {
    async fn page(&self, from: ProgramId) -> Result<Page, Refusal>;
    async fn log_ends(&self, logs: BTreeSet<Boot>) -> Result<BTreeMap<Boot, Position>, Refusal>;
    /// Has the families of these programs, and no others, start and remove no children for a moment.
    async fn freeze(&self, members: &BTreeSet<ProgramId>) -> Result<(), Refusal>;
}

#[derive(Default)]
pub struct Families {
    /// Those that were copied with a relative, and wait for their turn.
    copied: BTreeMap<ProgramId, SavedProgram>,
    /// The programs from this one on were started after the backup began.
    first_new: Option<ProgramId>,
    failed_tries: usize,
    has_frozen: bool,
}

/// Each member has the number of its ancestors.
type Family<'a> = Vec<(usize, &'a SavedProgram)>;

impl Families {
    /// The next programs of the backup, in the order of their ids.
    pub async fn page(&mut self, of: &impl Original, from: ProgramId) -> Result<Page, Refusal> {
        let mut page = of.page(from).await?;
        self.first_new.get_or_insert(page.next_id);
        self.leave_out_newcomers(&mut page, from);
        let changed = self.copy_families(of, &page, from).await?;
        if std::mem::replace(&mut self.has_frozen, !changed.is_empty()) || self.has_frozen {
            of.freeze(&changed).await?;
        }

        let has_changed =
            |it: &&SavedProgram| may_have_relatives(it) && !self.copied.contains_key(&it.spec.id);
        page.next = page.programs.iter().find(has_changed).map(|it| it.spec.id).or(page.next);
        let end = page.next.unwrap_or(ProgramId(u64::MAX));
        let mut due = BTreeMap::from_iter(self.copied.extract_if(..end, |_, _| true));
        for program in page.programs.into_iter().filter(|it| it.spec.id < end) {
            due.entry(program.spec.id).or_insert(program);
        }
        self.failed_tries = if due.is_empty() { self.failed_tries + 1 } else { 0 };
        if self.failed_tries > TRIES_MAX {
            return Err(Conflict
                .because(format!("the family of program {end} kept changing while it was copied"))
                .help("run the command again, nearer to the cluster"));
        }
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

    /// Returns the topmost members of those that have changed meanwhile, and are not copied.
    async fn copy_families(
        &mut self,
        of: &impl Original,
        page: &Page,
        from: ProgramId,
    ) -> Result<BTreeSet<ProgramId>, Refusal> {
        let (first, mut again) = (self.families(page), None);
        let mut copies = BTreeMap::from_iter(first.keys().map(|founder| (*founder, Vec::new())));
        for depth in 0.. {
            let mut latest = self.families(again.as_ref().unwrap_or(page));
            copies.retain(|id, _| latest.get(id).is_some_and(|it| is_unchanged(&first[id], it)));
            latest.retain(|founder, family| {
                family.retain(|(ancestors, _)| *ancestors == depth);
                !family.is_empty() && copies.contains_key(founder)
            });
            if latest.is_empty() {
                break;
            }
            let logs = latest.values().flatten().filter_map(|(_, it)| it.record.owner()).collect();
            let ends = of.log_ends(logs).await?;
            for (founder, family) in latest {
                let members = family.into_iter().map(|(_, member)| cut(member, &ends));
                copies.entry(founder).or_default().extend(members);
            }
            self.leave_out_newcomers(again.insert(of.page(from).await?), from);
        }
        let changed = first.into_keys().filter(|it| !copies.contains_key(it)).collect();
        self.copied.extend(copies.into_values().flatten().map(|it| (it.spec.id, it)));
        Ok(changed)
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

fn cut(program: &SavedProgram, ends: &BTreeMap<Boot, Position>) -> SavedProgram {
    let mut program = program.clone();
    if let Some(log) = program.record.owner() {
        program.record.history.close(Position(0)..ends[&log], Watermarks::default());
    }
    program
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
        (spec.id, &record.child_of, &record.removals)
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
    /// Each is in a new epoch whenever it is read.
    struct Scripted {
        calls: Cell<u64>,
        frozen_at: Cell<Option<u64>>,
        family: fn(u64) -> Vec<u64>,
    }

    fn program(id: u64, epoch: Epoch) -> SavedProgram {
        let egress = vec![EgressRule::new("http://a.app.driftwood".parse().unwrap())];
        let name = ChildName { app: "a".into(), name: "kid".into() };
        let child_of = (id > 1).then_some(ChildOf { parent: ProgramId(1), name });
        let mut record = ProgramRecord { child_of, epoch, ..ProgramRecord::default() };
        record.history.open(epoch, Boot(1), Position(0));
        SavedProgram {
            spec: Spec { id: ProgramId(id), egress, ..Spec::default() },
            record,
            access: None,
            former_specs: Vec::new(),
        }
    }

    impl Original for Scripted {
        /// Each has one program.
        async fn page(&self, from: ProgramId) -> Result<Page, Refusal> {
            let now = self.calls.replace(self.calls.get() + 1);
            let ids = (self.family)(self.frozen_at.get().unwrap_or(now));
            let mut rest =
                ids.iter().filter(|id| **id >= from.0).map(|id| program(*id, Epoch(now + 1)));
            Ok(Page {
                programs: Vec::from_iter(rest.next()),
                relatives: rest.clone().filter(|_| from.0 <= 1).collect(),
                next: rest.next().map(|it| it.spec.id),
                next_id: ProgramId(ids.last().map_or(0, |id| id + 1)),
                total: 0,
            })
        }

        async fn log_ends(&self, _: BTreeSet<Boot>) -> Result<BTreeMap<Boot, Position>, Refusal> {
            Ok([(Boot(1), Position(self.calls.replace(self.calls.get() + 1)))].into())
        }

        async fn freeze(&self, members: &BTreeSet<ProgramId>) -> Result<(), Refusal> {
            // A change that was under way still lands.
            self.frozen_at.set(members.contains(&ProgramId(1)).then(|| self.calls.get() + 1));
            Ok(())
        }
    }

    /// The ids in the backup, and when each one's log was cut.
    async fn back_up(family: fn(u64) -> Vec<u64>) -> (Vec<u64>, Vec<u64>) {
        let (original, mut families) = (
            Scripted { calls: Cell::new(0), frozen_at: Cell::new(None), family },
            Families::default(),
        );
        let (mut all, mut next) = (Vec::new(), Some(ProgramId(0)));
        while let Some(from) = next {
            let page = families.page(&original, from).await.unwrap();
            all.extend(page.programs);
            next = page.next;
        }
        let cut = |it: &SavedProgram| it.record.history.latest.spans[0].to.unwrap().0;
        assert_eq!(original.frozen_at.get(), None);
        assert!(all[1..].iter().all(|child| child.record.epoch.0 > cut(&all[0])), "a stale record");
        all.iter().map(|it| (it.spec.id.0, cut(it))).unzip()
    }

    #[tokio::test]
    async fn a_parent_is_copied_before_its_children_and_with_just_those_that_it_had_then() {
        let stories: [fn(u64) -> Vec<u64>; 5] = [
            |_| vec![1, 2],
            |time| if time < 1 { vec![1] } else { vec![1, 2] },
            |time| if time < 1 { vec![1, 2] } else { vec![1, 3] },
            |time| if time < 5 { vec![1, 2] } else { vec![1, 3] },
            |time| if time < 5 { vec![1, 2] } else { vec![1] },
        ];
        for family in stories {
            let (ids, cuts) = back_up(family).await;
            assert_eq!(ids, family(cuts[0]));
            assert!(cuts[0] < cuts[1], "{cuts:?}");
        }
    }

    #[tokio::test]
    async fn a_family_that_never_rests_is_copied_whole_at_the_second_try() {
        let (ids, cuts) = back_up(|time| vec![1, 2 + time]).await;
        assert_eq!(ids, [1, 2 + cuts[0]]);
        assert!(cuts[0] < 6, "{cuts:?}");
    }
}
