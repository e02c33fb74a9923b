//! What the journal holds: arrivals from outside, never results of calls.
//!
//! Reads, write counts and readiness follow from host state, so a call at which nothing new had
//! arrived leaves no trace.

use driftwood_protocol::{Boot, FileLimits, Offset};

use crate::format::stored::Record as Stored;
use crate::format::{Convert, Malformed};
use crate::host::{Arrival, Gathering, Key, Mark, Seed, SocketId};

/// One change to host state that the guest did not cause.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Record<'a> {
    Network(Arrival<'a>),
    Turn(Mark),
    /// A [note](driftwood_protocol::trace::Note), encoded. It changes nothing.
    Note(&'a [u8]),
    /// The guest's clock catches up with the real one.
    Elapsed {
        us: u64,
    },
    /// The present call has blocked, and its timeout starts this long after the guest's clock. The
    /// guest's clock lags the real one, so a timeout that started at it would fire early.
    Waiting {
        after_us: u64,
    },
    /// The guest goes on with an empty native stack, as it does after a capture. A replay empties its own
    /// here, and so has as much room left as the run had.
    EmptyStack,
    /// The wall clock was set.
    WallJump {
        ns: i64,
    },
    /// An incarnation goes live.
    Incarnation {
        elapsed_ns: u64,
        uptime_ns: u64,
        wall_ns: u64,
        seed: Seed,
    },
    /// What goes into the keys of new effects. Each incarnation makes one before it runs.
    KeyTag(u64),
    Stdin {
        bytes: &'a [u8],
        more: bool,
    },
    /// The guest's memory may grow to this size. A program's first incarnation makes one, too.
    MemoryLimit {
        bytes: u64,
    },
    /// The guest's files may grow to these sizes. A program's first incarnation makes one, too.
    FileLimits(FileLimits),
    /// Files have times of change and of birth from now on, and WASI 0.1 and `driftwood cp` reach all permissions.
    /// The first incarnation at level 3 makes one.
    FileDetails,
    /// The streams that the program opens have room of their own from now on, and calls to children keep to one anchor.
    /// An answer is not shown before its head is whole.
    OutgoingApart,
    /// The next call to a child chooses that anchor anew. Only level 3 wrote it.
    LeaveChildrensAnchor,
    /// A request that the guest closes stays an effect from now on, and calls to children follow the route.
    /// They may be repeated under any rule.
    KeepClosedRequests,
    /// Every whole request that does not get through is logged from now on, and none that a write has taken is
    /// dropped for want of room. New connections wait for that.
    AccountForRequests,
    /// The guest has looked for an answer on this connection, and found none. If it now closes it, it gives its request up.
    Awaited(SocketId),
    /// What a request of `driftwood cp` writes, encoded.
    Copy {
        id: u64,
        changes: &'a [u8],
        gathering: Gathering,
    },
    /// The rest of the file of this version is not coming.
    DropPartialFile(u64),
    /// The newest stream brings the request of the alarm whose id has this hash.
    AlarmOfCall(u64),
    /// A line of the host's own for the guest's log.
    Log(&'a str),
    /// The egress rules from now on, encoded. A program's first incarnation makes one, too.
    Egress(&'a [u8]),
    /// The same, as level 1 encoded them.
    EgressWithoutResume(&'a [u8]),
    /// These rules come next. Effects whose terms they change get no further attempt.
    LastAttempts(&'a [u8]),
    /// What `http://self.driftwood` says to the request that waits on this socket.
    OwnAnswer {
        socket: SocketId,
        bytes: &'a [u8],
    },
    SetAlarm {
        id: &'a str,
        due_ms: u64,
        path: &'a str,
        cron: Option<&'a str>,
    },
    RemoveAlarm {
        id: &'a str,
    },
    /// Alarms have fired, here or in the old code. These are their [`Firings`](driftwood_protocol::rewind::Firings), encoded.
    Fired(&'a [u8]),
    /// The alarms that new code is to [watch](driftwood_protocol::alarms::Watched), encoded.
    Watched(&'a [u8]),
    /// What new code keeps of the old apart from its streams, encoded.
    Predecessor(&'a [u8]),
    /// A piece of level 1's `/tmp`, encoded. New code gets them all before it first runs.
    Files {
        piece: &'a [u8],
        more: bool,
    },
}

/// Arrivals are stored as records in their own right, which saves a byte on every event.
impl<'a> Convert<Stored<'a>> for Record<'a> {
    fn store(&self) -> Stored<'a> {
        match *self {
            Self::Network(arrival) => match arrival {
                Arrival::Data(Key(stream), bytes) => Stored::Data { stream, bytes },
                Arrival::End(Key(stream), ending) => Stored::End { stream, ending: ending.store() },
                Arrival::Ack(Key(stream), Offset(offset)) => Stored::Ack { stream, offset },
                Arrival::Stop(Key(stream)) => Stored::Stop { stream },
                Arrival::Reset(Key(stream), why) => Stored::Reset { stream, failure: why.store() },
                Arrival::Connection { anchor: Boot(anchor), serial } => {
                    Stored::Connection { anchor, serial }
                }
                Arrival::FromParent { anchor: Boot(anchor), serial, key, attempt, interface } => {
                    Stored::FromParent {
                        anchor,
                        serial,
                        key,
                        attempt,
                        interface: interface.store(),
                    }
                }
                Arrival::Resumable { anchor: Boot(anchor), serial, claim, request } => {
                    Stored::Resumable { anchor, serial, claim: claim.store(), request }
                }
                Arrival::TurnAway { anchor: Boot(anchor), serial } => {
                    Stored::TurnAway { anchor, serial }
                }
                Arrival::ParentsCalls(carried) => Stored::ParentsCalls(carried),
                Arrival::Route(anchor) => Stored::Route { anchor: anchor.store() },
                Arrival::AnchorLost(Boot(anchor)) => Stored::AnchorLost { anchor },
                Arrival::Hold(is_held) => Stored::Hold { is_held },
                Arrival::Refuse(Key(stream)) => Stored::Refuse { stream },
                Arrival::ResendCancel(Key(stream)) => Stored::ResendCancel { stream },
                Arrival::OvertakenCall { anchor: Boot(anchor), serial, key } => {
                    Stored::OvertakenCall { anchor, serial, key }
                }
                Arrival::RefuseContent(hash) => Stored::RefuseContent { hash },
                Arrival::Dialled(Key(stream)) => Stored::Dialled { stream },
                Arrival::EarlyPong(Key(stream), bytes) => Stored::EarlyPong { stream, bytes },
                Arrival::KeepName(name) => Stored::KeepName { name },
                Arrival::MoveAnswer(Key(stream)) => Stored::MoveAnswer { stream },
                Arrival::CondenseNames => Stored::CondenseNames,
                Arrival::RetireName => Stored::RetireName,
                Arrival::Call => Stored::Call,
                Arrival::Alarm(request) => Stored::AlarmCall(request),
                Arrival::HangUp(Key(stream)) => Stored::HangUp { stream },
                Arrival::Inherit { call, carried } => {
                    Stored::Inherit { call: call.store(), carried }
                }
            },
            Self::Turn(Mark::Turn(turn)) => Stored::Turn(turn.store()),
            Self::Turn(Mark::Finish { calls, took_ms }) => Stored::FinishTurn { calls, took_ms },
            Self::Turn(Mark::Rest { calls }) => Stored::Rest { calls },
            Self::Note(bytes) => Stored::Note(bytes),
            Self::Turn(Mark::Join) => Stored::JoinTurn,
            Self::Turn(Mark::Wake) => Stored::Wake,
            Self::Turn(Mark::Timer) => Stored::TimerInTurn,
            Self::Turn(Mark::Effects(count)) => Stored::CountEffects(count),
            Self::Turn(Mark::Count { used, last_of_timer }) => {
                Stored::CountTurns { used, last_of_timer }
            }
            Self::EmptyStack => Stored::EmptyStack,
            Self::Elapsed { us } => Stored::Elapsed { us },
            Self::Waiting { after_us } => Stored::Waiting { after_us },
            Self::WallJump { ns } => Stored::WallJump { ns },
            Self::Incarnation { elapsed_ns, uptime_ns, wall_ns, seed } => {
                Stored::Incarnation { elapsed_ns, uptime_ns, wall_ns, seed }
            }
            Self::KeyTag(tag) => Stored::KeyTag { tag },
            Self::Stdin { bytes, more } => Stored::Stdin { bytes, more },
            Self::MemoryLimit { bytes } => Stored::MemoryLimit { bytes },
            Self::FileLimits(limits) => Stored::FileLimits(limits.store()),
            Self::FileDetails => Stored::FileDetails,
            Self::OutgoingApart => Stored::OutgoingApart,
            Self::LeaveChildrensAnchor => Stored::LeaveChildrensAnchor,
            Self::KeepClosedRequests => Stored::KeepClosedRequests,
            Self::AccountForRequests => Stored::AccountForRequests,
            Self::Awaited(socket) => Stored::Awaited { socket: socket.store() },
            Self::Copy { id, changes, gathering } => match gathering {
                Gathering::UnderHiddenName => Stored::Copy { id, changes },
                Gathering::Unnamed => Stored::CopyUnnamed { id, changes },
            },
            Self::DropPartialFile(version) => Stored::DropPartialFile(version),
            Self::AlarmOfCall(alarm) => Stored::AlarmOfCall(alarm),
            Self::Log(line) => Stored::Log(line),
            Self::Egress(rules) => Stored::Rules(rules),
            Self::LastAttempts(rules) => Stored::LastAttempts(rules),
            Self::EgressWithoutResume(rules) => Stored::Egress(rules),
            Self::OwnAnswer { socket, bytes } => {
                Stored::OwnAnswer { socket: socket.store(), bytes }
            }
            Self::SetAlarm { id, due_ms, path, cron } => {
                Stored::SetAlarm { id, due_ms, path, cron }
            }
            Self::RemoveAlarm { id } => Stored::RemoveAlarm { id },
            Self::Fired(bytes) => Stored::Fired(bytes),
            Self::Watched(bytes) => Stored::Watched(bytes),
            Self::Predecessor(bytes) => Stored::Predecessor(bytes),
            Self::Files { piece, more } => Stored::Files { piece, more },
        }
    }

    fn load(stored: Stored<'a>) -> Result<Self, Malformed> {
        let arrival = match stored {
            Stored::Data { stream, bytes } => Arrival::Data(Key(stream), bytes),
            Stored::End { stream, ending } => Arrival::End(Key(stream), Convert::load(ending)?),
            Stored::Ack { stream, offset } => Arrival::Ack(Key(stream), Offset(offset)),
            Stored::Stop { stream } => Arrival::Stop(Key(stream)),
            Stored::Reset { stream, failure } => {
                Arrival::Reset(Key(stream), Convert::load(failure)?)
            }
            Stored::Connection { anchor, serial } => {
                Arrival::Connection { anchor: Boot(anchor), serial }
            }
            Stored::FromParent { anchor, serial, key, attempt, interface } => {
                let interface = Convert::load(interface)?;
                Arrival::FromParent { anchor: Boot(anchor), serial, key, attempt, interface }
            }
            Stored::Resumable { anchor, serial, claim, request } => Arrival::Resumable {
                anchor: Boot(anchor),
                serial,
                claim: Convert::load(claim)?,
                request,
            },
            Stored::TurnAway { anchor, serial } => {
                Arrival::TurnAway { anchor: Boot(anchor), serial }
            }
            Stored::ParentsCalls(carried) => Arrival::ParentsCalls(carried),
            Stored::KeyTag { tag } => return Ok(Self::KeyTag(tag)),
            Stored::Route { anchor } => Arrival::Route(anchor.map(Boot)),
            Stored::AnchorLost { anchor } => Arrival::AnchorLost(Boot(anchor)),
            Stored::Hold { is_held } => Arrival::Hold(is_held),
            Stored::Refuse { stream } => Arrival::Refuse(Key(stream)),
            Stored::ResendCancel { stream } => Arrival::ResendCancel(Key(stream)),
            Stored::OvertakenCall { anchor, serial, key } => {
                Arrival::OvertakenCall { anchor: Boot(anchor), serial, key }
            }
            Stored::RefuseContent { hash } => Arrival::RefuseContent(hash),
            Stored::Dialled { stream } => Arrival::Dialled(Key(stream)),
            Stored::EarlyPong { stream, bytes } => Arrival::EarlyPong(Key(stream), bytes),
            Stored::KeepName { name } => Arrival::KeepName(name),
            Stored::MoveAnswer { stream } => Arrival::MoveAnswer(Key(stream)),
            Stored::CondenseNames => Arrival::CondenseNames,
            Stored::RetireName => Arrival::RetireName,
            Stored::Call => Arrival::Call,
            Stored::AlarmCall(request) => Arrival::Alarm(request),
            Stored::OwnAnswer { socket, bytes } => {
                return Ok(Self::OwnAnswer { socket: Convert::load(socket)?, bytes });
            }
            Stored::SetAlarm { id, due_ms, path, cron } => {
                return Ok(Self::SetAlarm { id, due_ms, path, cron });
            }
            Stored::RemoveAlarm { id } => return Ok(Self::RemoveAlarm { id }),
            Stored::HangUp { stream } => Arrival::HangUp(Key(stream)),
            Stored::Inherit { call, carried } => Arrival::Inherit { call: call.map(Key), carried },
            Stored::FileLimits(limits) => return Convert::load(limits).map(Self::FileLimits),
            Stored::FileDetails => return Ok(Self::FileDetails),
            Stored::OutgoingApart => return Ok(Self::OutgoingApart),
            Stored::LeaveChildrensAnchor => return Ok(Self::LeaveChildrensAnchor),
            Stored::KeepClosedRequests => return Ok(Self::KeepClosedRequests),
            Stored::AccountForRequests => return Ok(Self::AccountForRequests),
            Stored::Awaited { socket } => return Convert::load(socket).map(Self::Awaited),
            Stored::Copy { id, changes } => {
                return Ok(Self::Copy { id, changes, gathering: Gathering::UnderHiddenName });
            }
            Stored::CopyUnnamed { id, changes } => {
                return Ok(Self::Copy { id, changes, gathering: Gathering::Unnamed });
            }
            Stored::DropPartialFile(version) => return Ok(Self::DropPartialFile(version)),
            Stored::AlarmOfCall(alarm) => return Ok(Self::AlarmOfCall(alarm)),
            Stored::Log(line) => return Ok(Self::Log(line)),
            Stored::LastAttempts(rules) => return Ok(Self::LastAttempts(rules)),
            Stored::Rules(rules) => return Ok(Self::Egress(rules)),
            Stored::Egress(rules) => return Ok(Self::EgressWithoutResume(rules)),
            Stored::Fired(bytes) => return Ok(Self::Fired(bytes)),
            Stored::Watched(bytes) => return Ok(Self::Watched(bytes)),
            Stored::Predecessor(bytes) => return Ok(Self::Predecessor(bytes)),
            Stored::Files { piece, more } => return Ok(Self::Files { piece, more }),
            Stored::Turn(turn) => return Ok(Self::Turn(Mark::Turn(Convert::load(turn)?))),
            Stored::FinishTurn { calls, took_ms } => {
                return Ok(Self::Turn(Mark::Finish { calls, took_ms }));
            }
            Stored::Rest { calls } => return Ok(Self::Turn(Mark::Rest { calls })),
            Stored::Note(bytes) => return Ok(Self::Note(bytes)),
            Stored::JoinTurn => return Ok(Self::Turn(Mark::Join)),
            Stored::Wake => return Ok(Self::Turn(Mark::Wake)),
            Stored::TimerInTurn => return Ok(Self::Turn(Mark::Timer)),
            Stored::CountEffects(count) => return Ok(Self::Turn(Mark::Effects(count))),
            Stored::CountTurns { used, last_of_timer } => {
                return Ok(Self::Turn(Mark::Count { used, last_of_timer }));
            }
            Stored::EmptyStack => return Ok(Self::EmptyStack),
            Stored::Elapsed { us } => return Ok(Self::Elapsed { us }),
            Stored::Waiting { after_us } => return Ok(Self::Waiting { after_us }),
            Stored::WallJump { ns } => return Ok(Self::WallJump { ns }),
            Stored::Incarnation { elapsed_ns, uptime_ns, wall_ns, seed } => {
                return Ok(Self::Incarnation { elapsed_ns, uptime_ns, wall_ns, seed });
            }
            Stored::Stdin { bytes, more } => return Ok(Self::Stdin { bytes, more }),
            Stored::MemoryLimit { bytes } => return Ok(Self::MemoryLimit { bytes }),
        };
        Ok(Self::Network(arrival))
    }
}
