//! The fork that keeps what a rewind has left behind.

use driftwood_protocol::control::Outcome;
use driftwood_protocol::fork::{Parent, Rescue};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::refuge::Refuge;
use driftwood_protocol::rewind::{Found, Period};
use driftwood_protocol::{Lineage, ProgramId, Spec};

use super::Cluster;
use super::fleet::Program;
use crate::records::{Key, ProgramRecord};
use crate::view::Refusal;

impl Cluster {
    /// Makes a paused fork with all of the program's past. It does not run if it would go on failing or computing, or
    /// if there is no room for it.
    pub(super) fn keep_what_is_left(
        &mut self,
        id: ProgramId,
        period: &Period,
        found: &Found,
        is_rollback: bool,
    ) -> Result<(ProgramId, String), Refusal> {
        let uid = self.leader.random_uid();
        let Program { spec, record: old, .. } = self.surviving(id)?;
        let past = if period.reaches_end { &period.lineage } else { &old.history.latest };
        let rescue = Rescue { chunks: u64::MAX, is_paused: true, ..Rescue::default() };
        let inherit = |past: &Lineage| Parent::new(spec, past.clone(), Some(rescue.clone()));
        let parent = inherit(past);
        let (labels, hold) = (old.labels.clone(), Hold::Paused);
        let mut record = ProgramRecord {
            labels,
            hold,
            is_left_behind: true,
            left_by: Some(id),
            ..ProgramRecord::default()
        };
        let room = self.check_quota(&spec.app, 1, spec.memory_bytes);
        let owner = match (
            &old.outcome,
            room.and_then(|()| self.home_for(&spec.module, Some(parent.id))),
        ) {
            (Some(Outcome::Failed(why) | Outcome::Diverged(why)), _) => Err(why.clone()),
            _ if found.is_unfinished => {
                Err("a rewind has stopped it in the middle of a turn".into())
            }
            // Or the app would need twice its room.
            _ if is_rollback => Err("a rollback has left it stopped".into()),
            (_, home) => {
                home.map_err(|why| format!("a rewind has left it stopped, since {}", why.error))
            }
        };
        record.history.latest.parent = Some(Box::new(parent));
        // It cannot go on from its end, so it must be able to go back to before its last turn.
        let start = old.history.start_of_turn().filter(|it| owner.is_err() && *it != past);
        record.history.refuge = start.map(|it| {
            let lineage = Lineage { parent: Some(Box::new(inherit(it))), ..Lineage::default() };
            Box::new(Refuge { lineage, old_code: None, age: 0 })
        });
        let spec = spec.for_program(self.fleet.next_id(), uid, self.name_for_what_is_left(spec));
        let (kept, name) = (spec.id, spec.name.clone());
        match owner {
            Ok(owner) => _ = self.launch(spec, record, owner),
            Err(why) => {
                self.add_new_program(
                    spec,
                    ProgramRecord { outcome: Some(Outcome::Failed(why)), ..record },
                );
                self.unsaved.urgently(Key::Program(kept));
                self.review_standbys(kept);
            }
        }
        self.adopt_fork(id, kept, false);
        Ok((kept, name))
    }

    /// It is never of the form `APP/NAME`, nor one for which a ticket exists, since a user could open those.
    fn name_for_what_is_left(&self, spec: &Spec) -> String {
        let plain =
            spec.name.replace(|it: char| !it.is_ascii_alphanumeric() && !"-_".contains(it), ".");
        let names = (self.fleet.next_id().0..).map(|number| format!("{plain:.70}-left-{number}"));
        let is_free = |name: &String| {
            !self.fleet.names().contains_key(name) && self.door.reservations.tenure(name).is_none()
        };
        names.into_iter().find(is_free).expect("there are more numbers than names")
    }
}
