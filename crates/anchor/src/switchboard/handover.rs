//! Copies the switchboard for another process. It has no links there, so every program is sought
//! again.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::{ProgramId, Serial};
use serde::{Deserialize, Serialize};

use super::links::Admission;
use super::{LinkId, Phase, Program, Slot, Standing, Stream, Switchboard};

#[derive(Serialize, Deserialize)]
pub struct SavedSwitchboard {
    admission: Admission,
    programs: BTreeMap<ProgramId, Program>,
    ingress_floor: u64,
    streams: Vec<(Slot, Stream)>,
    phase: Phase,
}

impl Switchboard {
    /// How many streams have a task.
    pub fn sockets(&self) -> usize {
        self.sockets
    }

    /// Closes every link, and wakes every task.
    pub fn interrupt(&mut self) {
        self.links.close_all();
        self.seek_lost();
        self.streams.iter().for_each(|(_, stream)| stream.wake());
    }

    pub fn save(&self) -> SavedSwitchboard {
        SavedSwitchboard {
            admission: self.links.admission(),
            programs: self.programs.clone(),
            ingress_floor: self.ingress_floor,
            streams: self.streams.iter().map(|(index, it)| (Slot(index), it.clone())).collect(),
            phase: self.phase,
        }
    }

    /// Fills an empty switchboard, unless `owned` are not just the streams that must have a task.
    pub fn load(&mut self, saved: SavedSwitchboard, owned: Vec<Slot>) -> bool {
        let SavedSwitchboard { admission, programs, ingress_floor, mut streams, phase } = saved;
        let live = streams.iter().filter(|(_, stream)| !stream.hung_up).map(|(slot, _)| slot.0);
        let live: BTreeSet<_> = live.collect();
        if live.len() != owned.len() || live != owned.iter().map(|slot| slot.0).collect() {
            return false;
        }
        self.links.set_admission(admission);
        self.ingress_floor = ingress_floor;
        (self.programs, self.phase, self.sockets) = (programs, phase, owned.len());
        for (slot, stream) in &mut streams {
            stream.link = stream.link.and(Some(LinkId::PREDECESSORS));
            let program = self.programs.entry(stream.program).or_default();
            *program.stream_count(stream.serial) += 1;
            if !stream.orphaned {
                program.streams.insert(stream.serial, *slot);
            }
            if !stream.hung_up {
                self.descriptors.hold(stream.program, &program.app, 1);
                if let Serial::Egress(_) = stream.serial {
                    self.dialled.hold(stream.program, &program.app, 1);
                }
            }
            if stream.charged_bytes > 0 {
                self.requests.hold(stream.program, &program.app, stream.charged_bytes);
            }
        }
        let slots: Vec<_> = streams.iter().map(|(slot, _)| *slot).collect();
        self.streams = streams.into_iter().map(|(slot, stream)| (slot.0, stream)).collect();
        slots.into_iter().for_each(|slot| self.count_buffers(slot));
        for id in Vec::from_iter(self.programs.keys().copied()) {
            match self.is_attached(id) {
                true => self.set_standing(id, Standing::Unknown),
                false => self.review(id),
            }
        }
        true
    }
}
