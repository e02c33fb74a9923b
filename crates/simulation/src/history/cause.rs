//! The reasons for which a peer may see something other than a faultless run.

use crate::world::tally;

/// Why a connection or an effect was allowed to fail, or an effect to be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The anchor's process that carried it ended meanwhile.
    AnchorDied,
    /// That anchor was being drained, or had been told to end.
    AnchorDraining,
    /// It was out of the controllers' and the executors' reach for so long that it may have been declared dead.
    AnchorSilent,
    /// It was out of an executor's reach for so long that repeatable effects left it.
    AnchorOutOfReach,
    /// It was out of an executor's reach for nearly a whole stall, so the streams that programs had opened there broke.
    AnchorOverdue,
    /// It had started, and faults had kept it from reaching a controller.
    AnchorUnregistered,
    /// The cluster had no room for another turn.
    Overload,
    /// The server hung up.
    ServerHungUp,
    /// It took no connections.
    ServerDown,
    /// The program was told to exit, trap or stop. It must then never be heard from again.
    ProgramEnded,
    /// A replay of the program was revoked, which something else has to explain in turn.
    ReplayRevoked,
    /// What was stored of the program was damaged.
    Damage,
    /// An executor computes wrongly.
    FaultyProcessor,
}

impl Cause {
    /// Counts one use, so that a run shows how much each excuse has let pass.
    pub fn tally(self) {
        tally(match self {
            Self::AnchorDied => "excused: the anchor died",
            Self::AnchorDraining => "excused: the anchor was draining",
            Self::AnchorSilent => "excused: the anchor was silent for long",
            Self::AnchorOutOfReach => "excused: the anchor was out of reach for long",
            Self::AnchorOverdue => "excused: the anchor was out of reach for nearly a stall",
            Self::AnchorUnregistered => "excused: the anchor had reached no controller",
            Self::Overload => "excused: the cluster had no room",
            Self::ServerHungUp => "excused: the server hung up",
            Self::ServerDown => "excused: the server was down",
            Self::ProgramEnded => "excused: the program had ended",
            Self::ReplayRevoked => "excused: a replay was revoked",
            Self::Damage => "excused: stored state was damaged",
            Self::FaultyProcessor => "excused: a processor was faulty",
        });
    }
}
