//! Takes programs off an executor that is short of memory, or that its machine keeps pausing. None of them is to
//! blame for that.
//!
//! An executor puts its idle programs to sleep by itself, so this goes by what it will use once they have left.
//!
//! It goes in rounds. One begins only once the last one's moves are over and their effect has been
//! measured, so it stops as soon as it has done enough.

use std::time::Duration;

use driftwood_protocol::control::{Memory, Vitals};
use driftwood_protocol::{Boot, ProgramId};

use super::Proposal;
use crate::cluster::fleet::{Activity, Executor, Fitness, Fleet, Program};
use crate::cluster::fleet::{CRITICAL_PERCENT, FULL_PERCENT, ROOMY_PERCENT, SHED_PERCENT};
use crate::cluster::placer::{Needs, Room, Wish};
use crate::view::Ending;

/// An executor measures its memory once a second, and reports it within half of another.
const MEASURED_AFTER: Duration = Duration::from_millis(1_500);
/// A round for CPU moves one in so many of the programs that are awake.
const CPU_ROUND_ONE_IN: usize = 10;
/// A program that brings the overload with it wherever it goes must not wander.
pub const SHED_FOR_CPU_AT_MOST_EVERY: Duration = Duration::from_secs(600);

pub enum Round {
    /// There is no time left for a planned move of these programs, of so many bytes. If no executor has
    /// room they wait until one has, which is better than that the kernel picks victims, or kills the
    /// whole executor.
    Stop(Vec<(ProgramId, u64)>),
    /// Some program is still on its way out.
    Wait,
    Move(Proposal),
}

/// The executors that are due for a round.
pub fn sources(fleet: &Fleet, may_shed_for_cpu: bool, now: Duration) -> Vec<Boot> {
    let strained = fleet.executors().values().filter(|it| {
        let is_strained = staying(it).percent_with(0) >= SHED_PERCENT
            || (it.history.suffers_pauses() && may_shed_for_cpu);
        let is_measured = it.history.shed_at.is_none_or(|at| now >= at + MEASURED_AFTER);
        is_strained && is_measured && it.is_healthy()
    });
    strained.map(|it| it.boot).collect()
}

pub fn round(source: &Executor, fleet: &Fleet, now: Duration) -> Round {
    match staying(source).percent_with(0) {
        CRITICAL_PERCENT.. => Round::Stop(largest_that_run(source, fleet)),
        _ if fleet.each(source.owned()).any(|it| it.is_live() && !it.is_movable()) => Round::Wait,
        SHED_PERCENT.. => Round::Move(moves_for_memory(source, fleet, now)),
        _ => Round::Move(moves_for_cpu(source, fleet, now)),
    }
}

fn largest<'a>(source: &'a Executor, fleet: &'a Fleet) -> impl Iterator<Item = (&'a Program, u64)> {
    let largest = source.vitals.largest.iter().filter(|(id, _)| source.owned().contains(id));
    largest.filter_map(|&(id, bytes)| Some((fleet.program(id)?, bytes)))
}

/// Its memory, without the programs that are falling asleep.
fn staying(source: &Executor) -> Memory {
    let Vitals { memory, memory_claims, .. } = source.vitals;
    Memory { used_bytes: memory.used_bytes.saturating_sub(memory_claims.leaving_bytes), ..memory }
}

fn bytes_above(percent: u64, memory: Memory) -> u64 {
    memory.used_bytes.saturating_sub(memory.capacity_bytes / 100 * percent)
}

/// Those that do nothing go first, since their executor could not put them to sleep.
fn largest_that_run(source: &Executor, fleet: &Fleet) -> Vec<(ProgramId, u64)> {
    let (mut excess, mut chosen) = (bytes_above(SHED_PERCENT, staying(source)), Vec::new());
    let mut largest = Vec::from_iter(largest(source, fleet));
    largest.sort_by_key(|(it, _)| fleet.usage_of(it).cpu_millicores > 0);
    for (program, bytes) in largest {
        if excess > 0 && program.activity == Activity::Running {
            // One that could not leave the last time may have to stay again.
            if program.failed_on() != Some(source.boot) {
                excess = excess.saturating_sub(bytes);
            }
            chosen.push((program.id(), bytes));
        }
    }
    chosen
}

fn moves_for_memory(source: &Executor, fleet: &Fleet, now: Duration) -> Proposal {
    let free = largest(source, fleet).filter(|(it, _)| it.may_move(now));
    let wishes = free.map(|(it, bytes)| (wish(it, bytes, false), bytes)).collect();
    Proposal { wishes, enough: bytes_above(FULL_PERCENT, staying(source)) }
}

fn moves_for_cpu(source: &Executor, fleet: &Fleet, now: Duration) -> Proposal {
    let running = fleet.each(source.owned()).filter(|it| it.activity == Activity::Running);
    let running = Vec::from_iter(running);
    let bytes = source.vitals.memory_bytes / running.len().max(1) as u64;
    let free = running.iter().filter(|it| may_shed_for_cpu(it, fleet, now));
    Proposal::some_of(
        free.map(|it| wish(it, bytes, true)),
        running.len().div_ceil(CPU_ROUND_ONE_IN),
    )
}

pub fn may_shed_for_cpu(program: &Program, fleet: &Fleet, now: Duration) -> bool {
    program.may_move(now)
        && !program.came_here_within(SHED_FOR_CPU_AT_MOST_EVERY, Ending::Shed, &fleet.wall, now)
}

fn wish(program: &Program, bytes: u64, spare_cpu: bool) -> Wish {
    let room = Some(Room::new(bytes, ROOMY_PERCENT));
    Wish::to_move(
        program,
        Ending::Shed,
        Needs { room, spare_cpu, ..Needs::at_worst(Fitness::Good) },
    )
}
