//! Chooses the executor for every duty: a start, a failover, a move, a race or a standby.
//!
//! ```text
//!   a policy's Wish ─▶ filter ─▶ whoever has the program's state, else the best score ─▶ limit on moves ─▶ an executor
//!                         └──────────────────────▶ WhyNot ◀───────────────────────────────────┘
//! ```
//!
//! It has no state and changes nothing, so `status` can ask it the same question, and print its answer.

mod filter;
mod score;
mod spread;
mod why_not;
mod wish;

use std::time::Duration;

use driftwood_protocol::pressure::SPARE_LOAD;
use driftwood_protocol::{Boot, ModuleHash};

use self::score::Score;
use self::why_not::Obstacle;
pub use self::why_not::WhyNot;
pub use self::wish::{Duty, Needs, Room, Subject, Wish};
use super::fleet::{Executor, Fleet, Program, Purpose};
use crate::view::Ending;

const MOVES_PER_SOURCE_MAX: usize = 16;
/// Each restore takes a core away from the destination's own programs.
const MOVES_PER_DESTINATION_MAX: usize = 4;
/// One with cores to spare takes more from a fuller one, since most of such a move is waiting for its source.
const SHED_PER_DESTINATION_MAX: usize = 16;
/// A rival that has the program's files is soon done, and must not wait for places that hopeless ones keep.
const RACES_WITH_FILES_MAX: usize = 16;
/// An executor that is being sent so many programs takes on none that has a standby already.
const SEEDS_PER_DESTINATION_MAX: usize = 4;
/// A wake mostly waits for a commit and for the store. Any number of timers may be due at once.
const WAKES_PER_EXECUTOR_MAX: usize = 64;

/// A wish, with what it names looked up.
struct Case<'a> {
    fleet: &'a Fleet,
    now: Duration,
    duty: Duty,
    needs: &'a Needs,
    module: &'a ModuleHash,
    /// None if it has yet to be started.
    program: Option<&'a Program>,
    owner: Option<&'a Executor>,
    /// Whose state it goes on from: its own, or its parent's.
    source: Option<&'a Program>,
    /// The memory that a restore of it would take.
    bytes: u64,
}

pub fn place(wish: &Wish, fleet: &Fleet, now: Duration) -> Result<Boot, WhyNot> {
    let case = Case::new(wish, fleet, now).ok_or(WhyNot::NotFree)?;
    case.check_source()?;
    let best = case.best().ok_or_else(|| case.why_nobody())?;
    match () {
        () if case.lacks_time_to_restore(best) => Err(WhyNot::OtherRestores),
        () if case.is_busy(best) => Err(WhyNot::DestinationBusy(best.name.clone())),
        () => Ok(best.boot),
    }
}

/// Whether one more program that has been shed could be on its way to the executor.
pub fn has_place_for_shed(executor: &Executor) -> bool {
    let has_spare_cores = executor.vitals.pressure.load.ratio() < SPARE_LOAD;
    executor.replicas().len()
        < if has_spare_cores { SHED_PER_DESTINATION_MAX } else { MOVES_PER_DESTINATION_MAX }
}

impl<'a> Case<'a> {
    fn new(wish: &'a Wish, fleet: &'a Fleet, now: Duration) -> Option<Self> {
        let (module, program, source) = match &wish.subject {
            Subject::New { module, parent } => {
                (module, None, parent.and_then(|it| fleet.program(it)))
            }
            &Subject::Program(id) => {
                let program = fleet.program(id)?;
                (&program.spec.module, Some(program), Some(program))
            }
        };
        let owner = program.and_then(|it| fleet.owner_of(it));
        let restored = program.filter(|_| wish.needs.is_restore);
        Some(Self {
            bytes: restored.map_or(0, |it| fleet.bytes_to_restore(it)),
            fleet,
            now,
            duty: wish.duty,
            needs: &wish.needs,
            module,
            program,
            owner,
            source,
        })
    }

    fn best(&self) -> Option<&'a Executor> {
        let may_take = |it: &&Executor| self.obstacle(it).is_none();
        if let Some(only) = self.needs.only {
            return self.fleet.executor(only).filter(may_take);
        }
        let able = self.fleet.executors().values().filter(may_take);
        match (self.duty, self.program) {
            (Duty::StandBy { replaces }, Some(program)) => self.best_standby(program, replaces),
            // Asking these first also spares a failover a walk over all executors for each program.
            _ => self
                .head_starts()
                .find(|it| may_take(it) && !self.lacks_time_to_restore(it))
                .or_else(|| able.min_by_key(|it| Score::of(it, self))),
        }
    }

    fn why_nobody(&self) -> WhyNot {
        let executors = self.fleet.executors().values();
        let asked = executors.filter(|it| self.needs.only.is_none_or(|only| only == it.boot));
        let obstacles = asked.filter_map(|it| Some((self.obstacle(it)?, it.name.as_str())));
        WhyNot::nobody(obstacles.filter(|(obstacle, _)| *obstacle != Obstacle::IsOwner))
    }
}

/// The limit on moves.
impl Case<'_> {
    fn check_source(&self) -> Result<(), WhyNot> {
        match (self.duty, self.owner) {
            (Duty::Own | Duty::Wake | Duty::StandBy { .. } | Duty::Replica(Purpose::Race), _) => {
                Ok(())
            }
            (Duty::Replica(Purpose::Suspicion), Some(owner))
                if owner.eviction.is_some()
                    || self.program.is_some_and(|it| owner.unreported().contains(&it.id())) =>
            {
                Ok(())
            }
            _ if !self.program.is_some_and(|it| {
                it.is_movable() || it.is_staying() && self.needs.anchor.is_some()
            }) =>
            {
                Err(WhyNot::NotFree)
            }
            (Duty::Replica(Purpose::Move(_)), Some(owner))
                if owner.moving().len() >= MOVES_PER_SOURCE_MAX =>
            {
                Err(WhyNot::SourceBusy(owner.name.clone()))
            }
            (Duty::Replica(_), _) => Ok(()),
        }
    }

    fn is_busy(&self, executor: &Executor) -> bool {
        let most = match self.duty {
            // Restores that users wait for have a pace of their own.
            Duty::Own | Duty::StandBy { replaces: None } | Duty::Replica(Purpose::Suspicion) => {
                return false;
            }
            // A drain must not wait for executors that may never catch up. It asks for a few at a time.
            Duty::StandBy { replaces: Some(old) } => {
                let may_stay = self.fleet.executor(old).is_some_and(Executor::may_stand_by);
                return may_stay && executor.unready().len() >= SEEDS_PER_DESTINATION_MAX;
            }
            Duty::Wake => return executor.waking().len() >= WAKES_PER_EXECUTOR_MAX,
            Duty::Replica(Purpose::Race)
                if self.program.is_some_and(|it| it.has_files_on(executor.boot)) =>
            {
                RACES_WITH_FILES_MAX
            }
            // In an outage no race ends, and other moves must still find room.
            Duty::Replica(Purpose::Race) => MOVES_PER_DESTINATION_MAX / 2,
            Duty::Replica(Purpose::Move(Ending::Rebalanced)) => 1,
            Duty::Replica(Purpose::Move(Ending::Shed)) => return !has_place_for_shed(executor),
            Duty::Replica(Purpose::Move(_)) => MOVES_PER_DESTINATION_MAX,
        };
        executor.replicas().len() >= most
    }
}
