//! Stands in for the programs themselves. It goes only by what the leader assigns to executors.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::control::Assignment;

use super::model::{Hold, Seen};
use crate::cluster::TICK;
use crate::cluster::tests::world::World;
use crate::view::ProgramState;

/// The code that dies of any input.
pub const FATAL: &str = "fatal";
/// The note that an alarm makes.
pub const ALARM: u32 = 0;

#[derive(Default)]
pub struct Guests {
    /// By `uid`.
    notes: BTreeMap<String, Vec<u32>>,
    /// The programs that a user keeps trying.
    pub users: BTreeSet<String>,
    /// Those with an alarm that is due.
    pub alarms: BTreeSet<String>,
}

impl Guests {
    pub fn tick(&mut self, world: &mut World) {
        for assignment in world.take_assignments() {
            self.run(world, assignment);
        }
        world.pass(TICK);
    }

    pub fn note(&mut self, world: &World, name: &str, note: u32) {
        let uid = &world.cluster.named_program(name).unwrap().spec.uid;
        self.notes.get_mut(uid).unwrap().push(note);
    }

    pub fn see(&self, world: &World, name: &str) -> Seen {
        let program = world.cluster.named_program(name).unwrap();
        let hold = match &program.record.hold {
            hold if hold.is_paused() => Hold::Paused,
            hold if hold.is_held() => Hold::Held,
            _ => Hold::Free,
        };
        Seen {
            code: program.spec.module.0.clone(),
            memory: program.spec.memory_bytes >> 20,
            notes: self.notes.get(&program.spec.uid).cloned().unwrap_or_default(),
            has_failed: program.record.outcome.is_some(),
            hold,
        }
    }

    fn run(&mut self, world: &mut World, assignment: Assignment) {
        let (spec, hold) = (&assignment.spec, &assignment.permit.hold);
        let parent = assignment.history.latest.parent.as_ref().map(|it| it.spec(spec).uid);
        let source = parent.as_ref().or(spec.predecessor.as_ref());
        let inherited = source.and_then(|it| self.notes.get(it)).cloned().unwrap_or_default();
        let notes = self.notes.entry(spec.uid.clone()).or_insert(inherited);
        let is_live = world.cluster.inspect(&spec.name).is_ok_and(|it| {
            it.program.state == ProgramState::Running && it.program.epoch == assignment.epoch
        });
        let rings = !hold.holds_alarms() && self.alarms.remove(&spec.name);
        let has_input = rings || !hold.is_handing_back() && self.users.contains(&spec.name);
        if is_live && has_input && spec.module.0 == FATAL {
            return world.fail(&spec.name);
        }
        notes.extend(rings.then_some(ALARM));
        if is_live && parent.is_some() {
            world.checkpoint(&spec.name, &[0]);
        }
    }
}
