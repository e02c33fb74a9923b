//! What an executor and an anchor say to each other, over the one link between them.
//!
//! ```text
//!   executor                                anchor
//!      ── Hello ──────────────────────────────▶     closes unless it is that boot, or if the executor's was sealed
//!      ◀─ Seek(programs) ──────────────────────     or the leader says so for it
//!      ── Attach { program, epoch, holdings } ▶     ignored if it has seen a higher epoch
//!      ◀─ Attached { epoch, seen, used } ──────     then resends whatever `holdings` lacks
//!      ◀─ Frame ──────────────────────────────▶     the program resends whatever `seen` lacks
//! ```
//!
//! An incarnation attaches only where it has a stream or is [sought](crate::inquiry), and first to its
//! [witnesses](crate::control::Assignment::witnesses). The anchor takes a
//! program's frames only from the link of its last `Attach`, and an incarnation neither sends nor takes
//! frames before `Attached`, so frames need not carry an epoch.
//!
//! All that an incarnation says has passed the executor's output gate, behind an entry that was appended
//! after the link was made. So a zombie can use only the links that it had before its seal, and the anchor
//! forgets a program only once each link has closed or has [shown](crate::round) that it is no zombie's.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::credentials::EncryptedCredentials;
use crate::errand::{Errand, ErrandDone};
use crate::inquiry::{Fate, Inquiry};
use crate::naming::{Holder, LookedUp, Lookup};
use crate::permit::{AccessVersion, EncryptedAccess};
use crate::round::Round;
use crate::stream::Progress;
use crate::{Boot, Epoch, Frame, Offset, ProgramId, Serial, Spec};

/// From an executor to an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToAnchor {
    /// The first message on a link, after the handshake.
    Hello {
        /// Who is calling.
        executor: Boot,
        /// Whom it means to call.
        anchor: Boot,
    },
    /// This incarnation is the program now.
    Attach {
        /// The program.
        program: ProgramId,
        /// The incarnation.
        epoch: Epoch,
        /// The app that decides which secrets it may use. It is taken from the controller's
        /// assignment, so neither a guest nor a forged checkpoint can change it.
        app: String,
        /// How long the events of an answer that is under way may be delayed, so that they gather.
        max_delay_ms: u64,
        /// How long the connection of a user who can resume waits for that user.
        resume_ms: u64,
        /// From the controller too.
        access: EncryptedAccess,
        /// What it has of this anchor's streams.
        holdings: Holdings,
    },
    /// A frame of one of an attached program's streams.
    Frame(ProgramId, Serial, Frame),
    /// The program's access has changed since it attached. Answered by `AccessKnown`.
    Access(ProgramId, EncryptedAccess),
    /// The program has ended.
    Retire(Retirement),
    /// The same for its users alone. It still has requests to deliver, which its guest has closed.
    Dismiss(Retirement),
    /// Sent every [`KEEPALIVE`](crate::timeouts::KEEPALIVE), and answered, so that both ends notice a link
    /// that has gone silent. An executor pings all its anchors at once, which keeps them in step when
    /// they gather events.
    Ping {
        /// The last round after which its log has taken an entry.
        echo: Round,
        /// Whether it could pass on an `Inquire`.
        has_leader: bool,
    },
    /// How the executor wants the events of answers that are under way, from now on.
    Pace(Pace),
    /// In place of `Hello`, makes the connection a lifeline to this boot. After one `Pong` nothing is
    /// sent on it, so no firewall has a packet to reject, and it ends when the anchor's process does.
    Lifeline(Boot),
    /// That incarnation answers nobody until its next `Attach`: it is being woken or rebuilt. This only
    /// tells the anchor that its peers wait, and fences nothing.
    Absent(ProgramId, Epoch),
    /// That incarnation is over, and the program may go on elsewhere.
    Left(ProgramId, Epoch),
    /// The leader's answer to `Inquire`.
    Fates(Vec<(ProgramId, Fate)>),
    /// The answer to `Probe`, once the guest has read that far. It follows the output of the same time slice.
    Probe(ProgramId, std::time::Duration),
    /// The answer to `SeekName`, from an executor that has the program.
    Named(String, Holder),
    /// The leader's answer to `LookUp`.
    LookedUp(Box<LookedUp>),
    /// The leader's secrets and logins, first on each link and whenever they change.
    Credentials(EncryptedCredentials),
    /// Whether new requests must wait for `LetIn`, and for how long before they are refused. On a new link they
    /// need not, until this says so.
    AskFirst(Option<std::time::Duration>),
    /// The answer to `Waiting`. It says nothing of the program's state, so it does not pass the gate.
    LetIn(ProgramId),
    /// The leader's answer to `Errand`.
    ErrandDone(Box<ErrandDone>),
}

/// When an anchor sends events from the middle of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// How often the link ticks, unless a program's `max_delay` needs it to tick sooner.
    pub period: Duration,
}

impl Pace {
    /// As they come. The executor has too few answers for a wait to save anything.
    pub const AT_ONCE: Self = Self { period: Duration::ZERO };
    /// As late as each program's `max_delay` allows.
    pub const SLOWEST: Self = Self { period: Duration::MAX };

    /// With a period of so many milliseconds.
    pub const fn every_ms(period_ms: u64) -> Self {
        Self { period: Duration::from_millis(period_ms) }
    }
}

impl Default for Pace {
    fn default() -> Self {
        Self::SLOWEST
    }
}

impl ToAnchor {
    /// A `Ping` that claims nothing.
    pub const PING: Self = Self::Ping { echo: Round(0), has_leader: false };

    /// The `Attach` for the incarnation of `spec` with that `epoch`.
    pub fn attach(spec: &Spec, epoch: Epoch, access: EncryptedAccess, holdings: Holdings) -> Self {
        let Spec { id: program, max_delay_ms, resume_ms, .. } = *spec;
        Self::Attach {
            program,
            epoch,
            app: spec.app.clone(),
            max_delay_ms,
            resume_ms,
            access,
            holdings,
        }
    }
}

/// From an anchor to an executor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromAnchor {
    /// The answer to an `Attach` that was not fenced.
    Attached {
        /// The program.
        program: ProgramId,
        /// The incarnation that asked.
        epoch: Epoch,
        /// What peers have really seen: every stream that the anchor still holds and that the
        /// program knows of. Those in `holdings` that it has forgotten get a `Reset` next.
        seen: Vec<Seen>,
        /// The last streams of which the program has ever sent a frame there. A replay that has not
        /// come so far has lost a user, a connection or an effect, even if that stream is long gone.
        used: Serials,
    },
    /// A frame of one of an attached program's streams.
    Frame(ProgramId, Serial, Frame),
    /// The same, from the middle of an answer. What it causes may wait for up to
    /// [`EXECUTOR_GATHERS`](crate::timeouts::EXECUTOR_GATHERS) more.
    Gathered(ProgramId, Serial, Frame),
    /// The answer to `Access`. Whatever follows it was admitted with that in mind.
    AccessKnown(ProgramId, AccessVersion),
    /// Whether requests wait here for a turn of this program, which has not been told of them.
    Waiting(ProgramId, bool),
    /// The answer to `Ping`.
    Pong(Round),
    /// Those of these programs that are on this executor should attach.
    Seek(Vec<ProgramId>),
    /// The leader has not answered the anchor, so the executor passes this on.
    Inquire(Vec<Inquiry>),
    /// Times a stream's input up to this offset, for a metric. It need not be answered.
    Probe(ProgramId, Serial, Offset, std::time::Duration),
    /// Which program has this name? Only the executor that has it answers.
    SeekName(String),
    /// Passed on like `Inquire`, with a number for the answer to carry.
    LookUp(u64, Lookup),
    /// Likewise.
    Errand(Box<Errand>),
}

/// A program's side of the attach handshake.
///
/// Leaving out an egress stream, or an ingress stream numbered up to `accepted`, releases it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The highest ingress serial that it has admitted from this anchor; later ones are opened again.
    pub accepted: u64,
    /// Its streams there.
    pub streams: Vec<Seen>,
}

/// The highest serial of each kind that a program has used at one anchor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serials {
    /// Of users' streams.
    pub ingress: u64,
    /// Of those that it has opened.
    pub egress: u64,
}

impl Serials {
    /// Whether neither of `other` is higher.
    pub fn covers(self, other: Self) -> bool {
        self.ingress >= other.ingress && self.egress >= other.egress
    }
}

/// How much one end has received on a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The stream.
    pub serial: Serial,
    /// Its receiver's progress.
    pub progress: Progress,
}

/// Tells an anchor to let go of a program that has ended.
///
/// The anchor delivers the output that it holds. Streams that the program had ended then close
/// cleanly, and the rest abnormally. New users are turned away unless a higher epoch attaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    /// The program.
    pub program: ProgramId,
    /// Its last incarnation, which is fenced from now on. Void if a higher one has attached.
    pub epoch: Epoch,
}
