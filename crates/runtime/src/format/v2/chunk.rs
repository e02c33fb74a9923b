//! What the journal holds.

use serde::{Deserialize, Serialize};

use super::{Ending, Failure};

/// Borrows its bytes, because one is made for every event.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    Data {
        stream: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    End {
        stream: u64,
        ending: Ending,
    },
    Ack {
        stream: u64,
        offset: u64,
    },
    Stop {
        stream: u64,
    },
    Reset {
        stream: u64,
        failure: Failure,
    },
    Connection {
        anchor: u64,
        serial: u64,
    },
    Route {
        anchor: Option<u64>,
    },
    AnchorLost {
        anchor: u64,
    },
    Elapsed {
        us: u64,
    },
    Waiting {
        after_us: u64,
    },
    WallJump {
        ns: i64,
    },
    Incarnation {
        elapsed_ns: u64,
        uptime_ns: u64,
        wall_ns: u64,
        seed: [u8; 32],
    },
    Stdin {
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
        more: bool,
    },
    MemoryLimit {
        bytes: u64,
    },
    /// Holds a `Vec<RuleWithoutResume>`. Only level 1 wrote it.
    Egress(#[serde(with = "serde_bytes")] &'a [u8]),
    Call,
    HangUp {
        stream: u64,
    },
    /// `carried` holds a `Stream`.
    Inherit {
        call: Option<u64>,
        #[serde(with = "serde_bytes")]
        carried: &'a [u8],
    },
    /// Holds a `Predecessor`, and from level 2 on the `times` of its `Console`. At level 3, the anchor of its
    /// calls to children follows, if it has one.
    Predecessor(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The pieces together hold the `tmp` of a `FileSystem`.
    Files {
        #[serde(with = "serde_bytes")]
        piece: &'a [u8],
        more: bool,
    },
    KeyTag {
        #[serde(with = "postcard::fixint::le")]
        tag: u64,
    },
    FromParent {
        anchor: u64,
        serial: u64,
        key: &'a str,
        attempt: u8,
        interface: u8,
    },
    /// Holds `EndedCalls`.
    ParentsCalls(#[serde(with = "serde_bytes")] &'a [u8]),
    Hold {
        is_held: bool,
    },
    Refuse {
        stream: u64,
    },
    /// Holds a `Vec<EgressRule>`.
    Rules(#[serde(with = "serde_bytes")] &'a [u8]),
    Resumable {
        anchor: u64,
        serial: u64,
        claim: super::Claim,
        #[serde(with = "serde_bytes")]
        request: &'a [u8],
    },
    OwnAnswer {
        socket: u64,
        #[serde(with = "serde_bytes")]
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
    AlarmCall(#[serde(with = "serde_bytes")] &'a [u8]),
    FileLimits(super::FileLimits),
    /// `changes` holds a `Vec<(String, Change)>`.
    Copy {
        id: u64,
        #[serde(with = "serde_bytes")]
        changes: &'a [u8],
    },
    /// From level 3 on.
    FileDetails,
    /// From level 3 on. Holds the same as the `Rules` that follow it.
    LastAttempts(#[serde(with = "serde_bytes")] &'a [u8]),
    /// From level 3 on.
    ResendCancel {
        stream: u64,
    },
    /// From level 3 on.
    OvertakenCall {
        anchor: u64,
        serial: u64,
        key: &'a str,
    },
    /// From level 3 on.
    RefuseContent {
        hash: u64,
    },
    /// From level 3 on.
    KeepName {
        name: [u8; 16],
    },
    /// From level 3 on.
    MoveAnswer {
        stream: u64,
    },
    /// From level 3 on.
    CondenseNames,
    /// From level 3 on.
    OutgoingApart,
    /// From level 3 on.
    LeaveChildrensAnchor,
    /// From level 3 on.
    Dialled {
        stream: u64,
    },
    /// From level 4 on.
    Turn(crate::format::v4::Turn),
    /// From level 4 on.
    FinishTurn {
        calls: u64,
        took_ms: u64,
    },
    /// From level 4 on.
    Rest {
        calls: u64,
    },
    /// From level 4 on.
    EmptyStack,
    /// From level 4 on.
    KeepClosedRequests,
    /// From level 4 on.
    Awaited {
        socket: u64,
    },
    /// From level 4 on.
    EarlyPong {
        stream: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// From level 4 on. Holds a `Note`.
    Note(#[serde(with = "serde_bytes")] &'a [u8]),
    /// From level 4 on.
    JoinTurn,
    /// From level 4 on.
    Wake,
    /// From level 4 on.
    CountTurns {
        used: u64,
        last_of_timer: u64,
    },
    /// From level 4 on. Holds `Firings`.
    Fired(#[serde(with = "serde_bytes")] &'a [u8]),
    /// From level 5 on. Holds `Watched`.
    Watched(#[serde(with = "serde_bytes")] &'a [u8]),
    /// From level 5 on.
    CountEffects(u64),
    /// From level 5 on.
    TimerInTurn,
    /// From level 5 on.
    AccountForRequests,
    /// From level 5 on.
    RetireName,
    /// From level 5 on. Holds what `Copy` does.
    CopyUnnamed {
        id: u64,
        #[serde(with = "serde_bytes")]
        changes: &'a [u8],
    },
    /// From level 5 on.
    DropPartialFile(u64),
    /// From level 5 on.
    AlarmOfCall(u64),
    /// From level 5 on.
    Log(&'a str),
    /// From level 5 on.
    TurnAway {
        anchor: u64,
        serial: u64,
    },
}
