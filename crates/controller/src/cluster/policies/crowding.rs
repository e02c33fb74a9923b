//! Sleepers that wait for their executor's memory, while another executor has room.
//!
//! An executor keeps within its memory by having programs sleep, so its measurement never shows that it has too many.
//! Only its line does. A sleeper's move takes no memory at either end until it wakes.

use std::time::Duration;

use driftwood_protocol::Boot;

use crate::cluster::fleet::{Executor, Fitness, Fleet, ROOMY_PERCENT};
use crate::cluster::placer::{Needs, Room, Wish};
use crate::view::Ending;

/// An executor's report may be older than the move that brought the program, or took it away and back.
const STAYS_FOR: Duration = Duration::from_secs(3);

/// The executors that have such sleepers. One whose own sleepers wait is not fit to take any.
pub fn sources(fleet: &Fleet) -> Vec<Boot> {
    let all = fleet.executors().values();
    let may_take =
        |it: &Executor| it.fitness() == Fitness::Good && it.has_room_for(0, ROOMY_PERCENT);
    let crowded = all.clone().filter(|it| !it.vitals.crowded_out.is_empty() && it.is_healthy());
    let mut sources = Vec::from_iter(crowded.map(|it| it.boot));
    if !sources.is_empty() && !all.into_iter().any(may_take) {
        sources.clear();
    }
    sources
}

/// The smallest come first, so none after one that finds no room would.
pub fn wishes(source: &Executor, fleet: &Fleet, now: Duration) -> Vec<Wish> {
    let mut waiting = source.vitals.crowded_out.clone();
    waiting.retain(|(id, _)| source.owned().contains(id));
    waiting.sort_by_key(|(_, bytes)| *bytes);
    let wish = |(id, bytes)| {
        let program =
            fleet.program(id).filter(|it| it.may_move(now) && now >= it.assigned_at + STAYS_FOR)?;
        let room = Some(Room::new(bytes, ROOMY_PERCENT));
        Some(Wish::to_move(program, Ending::Shed, Needs { room, ..Needs::at_worst(Fitness::Good) }))
    };
    waiting.into_iter().filter_map(wish).collect()
}
