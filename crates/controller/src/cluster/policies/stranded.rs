//! Programs whose peers wait at an anchor that their owner does not reach.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::timeouts::INQUIRIES_SPAN;
use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::fleet::{Fitness, Fleet, Program, SHED_PERCENT};
use crate::cluster::placer::{Needs, Room, Wish};
use crate::view::Ending;

/// A program whose peers no one executor reaches goes to and fro, and stays on each side for this long.
const TURN: Duration = Duration::from_secs(10);

/// When each anchor first and last asked about each such program.
#[derive(Default)]
pub struct Stranded(BTreeMap<(ProgramId, Boot), Range<Duration>>);

impl Stranded {
    pub fn handle_inquiry(
        &mut self,
        anchor: Boot,
        programs: &[ProgramId],
        fleet: &Fleet,
        now: Duration,
    ) {
        for program in fleet.each(programs) {
            if fleet.owner_of(program).is_some_and(|owner| owner.lacks(anchor)) {
                self.0.entry((program.id(), anchor)).or_insert(now..now).end = now;
            }
        }
    }

    pub fn poll(&mut self, fleet: &Fleet, now: Duration) -> Vec<Wish> {
        self.0.retain(|_, asked| now <= asked.end + INQUIRIES_SPAN);
        let due = self.0.iter().filter(|(_, asked)| asked.end >= asked.start + INQUIRIES_SPAN);
        let wishes = |(&(id, anchor), _)| [true, false].map(|it| wish(id, anchor, it, fleet, now));
        due.flat_map(wishes).flatten().collect()
    }
}

/// The first choice loses none of the `owners_anchors`. After the second, the program may have to move back.
fn wish(
    id: ProgramId,
    anchor: Boot,
    owners_anchors: bool,
    fleet: &Fleet,
    now: Duration,
) -> Option<Wish> {
    // One that is being stopped moves for its last output, but must not go to and fro.
    let has_had_turn =
        |it: &&Program| owners_anchors || now >= it.assigned_at + TURN && !it.record.stopping;
    let may_move = |it: &&Program| it.is_staying() && !it.has_just_failed(now);
    let program = fleet.program(id).filter(may_move).filter(has_had_turn)?;
    fleet.owner_of(program).filter(|it| it.lacked_anchors.contains(&anchor) && it.is_healthy())?;
    let (anchor, room) = (Some(anchor), Some(Room::measured(SHED_PERCENT)));
    let needs = Needs { anchor, owners_anchors, room, ..Needs::at_worst(Fitness::Cordoned) };
    Some(Wish::to_move(program, Ending::Evacuated, needs))
}
