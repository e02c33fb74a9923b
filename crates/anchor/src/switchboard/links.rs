//! Which executors may connect, their links, and what is queued on each link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;
use std::time::Duration;

use driftwood_protocol::link::{FromAnchor, Pace};
use driftwood_protocol::round::Round;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::timeouts::{INQUIRY_PERIOD, LAG_MAX};
use driftwood_protocol::{Boot, ProgramId};
use serde::{Deserialize, Serialize};

use super::Slot;
use super::crowd::Crowd;
use super::turns::Turns;

/// A zombie learns of its seal within a second of running, so only recently sealed boots can still
/// dial in.
const SEALED_MAX: usize = 1_024;
/// Through how many executors at a time an anchor asks a leader that does not answer it.
pub const RELAYS_MAX: usize = 3;
/// An executor whose echo is further behind may be a zombie, whose programs go on elsewhere.
#[allow(clippy::cast_possible_truncation, reason = "it is a few rounds")]
pub const ECHO_LAG_MAX: u64 = (LAG_MAX.as_millis() / INQUIRY_PERIOD.as_millis()) as u64;

/// Numbers links in the order in which they were accepted. Never reused, so a stale id is harmless
/// and need not be cleared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkId(pub u64);

impl LinkId {
    /// Stands for any link of the process that this one has replaced.
    pub const PREDECESSORS: Self = Self(0);
}

/// Which executors may connect. The fields are those of [`Links`].
#[derive(Serialize, Deserialize)]
pub struct Admission {
    executors: Vec<Boot>,
    listed: Option<BTreeSet<Boot>>,
    sealed: VecDeque<Boot>,
}

#[derive(Clone, Debug, Default)]
pub struct Link {
    /// Those whose last `Attach` came on it.
    pub programs: BTreeSet<ProgramId>,
    /// If its executor was sealed before this round began, no `Attach` will come on it.
    echo: Round,
    is_doubted: bool,
    has_leader: bool,
    pub pace: Pace,
    /// How long new requests may wait for its executor's word, if that wants them to.
    pub patience: Option<Duration>,
    /// Messages whose order matters. They go before any stream's frames.
    pub notices: VecDeque<FromAnchor>,
    /// Streams with frames to send. They take turns, a frame at a time.
    pub turns: Turns,
    pub crowd: Crowd,
    /// Woken once, when there is something to send or the link is closed.
    pub waker: Option<Waker>,
}

impl Link {
    pub fn gather(&mut self, slot: Slot, period: Duration) {
        if self.crowd.join(slot, period) {
            self.wake();
        }
    }

    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Links {
    /// Every boot that is not sealed, with the newest link that it has made, open or not.
    executors: BTreeMap<Boot, Option<LinkId>>,
    open: BTreeMap<LinkId, Link>,
    /// The boots that the controller listed last, if it ever has.
    listed: Option<BTreeSet<Boot>>,
    /// Those that it listed before and no longer does, oldest first.
    sealed: VecDeque<Boot>,
    allows_unlisted: bool,
    round: Round,
    /// The programs of links that have closed.
    lost: Vec<ProgramId>,
}

impl Links {
    /// Closes and refuses the links of every boot but these.
    pub fn allow(&mut self, boots: &[Boot]) {
        let allowed = boots.iter().map(|boot| (*boot, self.executors.remove(boot).flatten()));
        let allowed = allowed.collect();
        let sealed = std::mem::replace(&mut self.executors, allowed);
        sealed.into_values().flatten().for_each(|link| self.close(link));

        let before = self.listed.replace(boots.iter().copied().collect()).into_iter().flatten();
        self.sealed.extend(before.filter(|boot| !self.executors.contains_key(boot)));
        self.sealed.drain(..self.sealed.len().saturating_sub(SEALED_MAX));
        self.allows_unlisted = false;
    }

    /// An anchor that has lost the controller is told of no new boots, and its programs may fail
    /// over to one. An unlisted boot may be sealed by now, but so may any on its old list, and
    /// epochs fence both.
    ///
    /// An anchor that has never had a list has no settings either, and still allows nobody.
    pub fn allow_unlisted(&mut self) {
        self.allows_unlisted = self.listed.is_some();
    }

    /// Opens a link in place of the executor's last.
    ///
    /// An `Attach` that lingered in an abandoned link's buffers carries the right epoch, so it
    /// would steal the program from the new link and rewind it to stale offsets.
    pub fn open(&mut self, link: LinkId, executor: Boot) -> bool {
        if self.allows_unlisted && !self.sealed.contains(&executor) {
            self.executors.entry(executor).or_default();
        }
        let Some(newest) = self.executors.get_mut(&executor) else { return false };
        if *newest > Some(link) {
            return false;
        }
        if let Some(abandoned) = newest.replace(link) {
            self.close(abandoned);
        }
        self.open.insert(link, Link { echo: self.round, ..Link::default() });
        true
    }

    pub fn handle_ping(&mut self, id: LinkId, echo: Round, has_leader: bool) {
        if let Some(link) = self.open.get_mut(&id) {
            (link.echo, link.has_leader) = (echo.clamp(link.echo, self.round), has_leader);
        }
        self.notify(id, FromAnchor::Pong(self.round));
    }

    pub fn close(&mut self, link: LinkId) {
        if let Some(mut link) = self.open.remove(&link) {
            link.wake();
            self.lost.extend(link.programs);
        }
    }

    pub fn close_all(&mut self) {
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|link| self.close(link));
    }

    /// A program whose link has closed.
    pub fn poll_lost(&mut self) -> Option<ProgramId> {
        self.lost.pop()
    }

    pub fn round(&self) -> Round {
        self.round
    }

    /// Begins the next round. Returns the programs of the links that come into doubt, or out of it.
    pub fn advance_round(&mut self) -> Vec<ProgramId> {
        self.round.0 += 1;
        let mut affected = Vec::new();
        for link in self.open.values_mut() {
            let is_doubted = self.round.0 - link.echo.0 > ECHO_LAG_MAX
                && !Safeguard::DoubtingLinks.is_disabled();
            if std::mem::replace(&mut link.is_doubted, is_doubted) != is_doubted {
                affected.extend(&link.programs);
            }
        }
        affected
    }

    /// No executor that was sealed before this round began can attach a program any more.
    pub fn oldest_echo(&self) -> Round {
        self.open.values().map(|link| link.echo).min().unwrap_or(self.round)
    }

    pub fn admission(&self) -> Admission {
        let executors = self.executors.keys().copied().collect();
        Admission { executors, listed: self.listed.clone(), sealed: self.sealed.clone() }
    }

    /// For a process that has not reached the controller yet.
    pub fn set_admission(&mut self, Admission { executors, listed, sealed }: Admission) {
        self.executors = executors.into_iter().map(|boot| (boot, None)).collect();
        (self.listed, self.sealed) = (listed, sealed);
        self.allow_unlisted();
    }

    /// Whether no executor has a link, unless the controller says that there is none. One that has lost
    /// the leader with us, and the journal too, does not count.
    pub fn are_all_missing(&self) -> bool {
        match self.allows_unlisted {
            true => self.open.values().all(|link| link.is_doubted && !link.has_leader),
            false => self.open.is_empty() && !self.executors.is_empty(),
        }
    }

    /// Whether it is open, and its executor has lately shown that it is no zombie.
    pub fn is_trusted(&self, link: LinkId) -> bool {
        self.open.get(&link).is_some_and(|link| !link.is_doubted)
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.open.contains_key(&link)
    }

    pub fn programs(&self, link: LinkId) -> impl Iterator<Item = ProgramId> {
        self.open.get(&link).into_iter().flat_map(|it| it.programs.iter().copied())
    }

    pub fn get(&mut self, link: LinkId) -> Option<&mut Link> {
        self.open.get_mut(&link)
    }

    /// A few links whose executors have a leader. They take turns, and are spread over all, since
    /// executors that dialled together tend to be cut off together.
    pub fn relays(&self) -> Vec<LinkId> {
        let fit = self.open.iter().filter(|(_, link)| link.has_leader);
        let turns = fit.clone().count().div_ceil(RELAYS_MAX).max(1);
        let turn = usize::try_from(self.round.0).unwrap_or_default() % turns;
        fit.map(|(id, _)| *id).skip(turn).step_by(turns).collect()
    }

    pub fn notify_all(&mut self, notice: &FromAnchor) {
        for link in self.open.values_mut() {
            link.notices.push_back(notice.clone());
            link.wake();
        }
    }

    pub fn notify(&mut self, link: LinkId, notice: FromAnchor) {
        if let Some(link) = self.get(link) {
            link.notices.push_back(notice);
            link.wake();
        }
    }
}
