//! Which executors may connect, their links, and what is queued on each link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::link::FromAnchor;
use driftwood_protocol::timeouts::{
    INQUIRY_PERIOD, KEEPALIVE, LINK_STEADY_AFTER, LIST_STALE_AFTER, RELAY_TURN,
};
use serde::{Deserialize, Serialize};

use super::Slot;

/// A zombie learns of its seal within a second of running, so only recently sealed boots can still
/// dial in.
const SEALED_MAX: usize = 1_024;
/// Through how many executors at a time an anchor names the programs that seem attached.
pub const RELAYS_MAX: usize = 3;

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

#[derive(Debug, Default)]
pub struct Link {
    /// Messages whose order matters. They go before any stream's frames.
    pub notices: VecDeque<FromAnchor>,
    /// Streams with frames to send. They take turns, a frame at a time.
    pub turns: VecDeque<Slot>,
    /// Streams whose frames wait for the next tick, and the shortest period that any of them allows.
    pub gathered: Vec<Slot>,
    pub period: Option<Duration>,
    /// Woken once, when there is something to send or the link is closed.
    pub waker: Option<Waker>,
}

impl Link {
    pub fn gather(&mut self, slot: Slot, period: Duration) {
        self.gathered.push(slot);
        if self.period.is_none_or(|shortest| period < shortest) {
            self.period = Some(period);
            self.wake();
        }
    }

    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

/// The newest link that an executor has made, whether or not it is still open.
#[derive(Debug)]
struct NewestLink {
    id: LinkId,
    /// How many it has carried, which tells how long it has lasted.
    pings: u32,
    follows_short_link: bool,
}

impl NewestLink {
    /// With a margin, so that an executor no longer reports such a link as flapping.
    fn has_lasted(&self) -> bool {
        KEEPALIVE * self.pings >= 2 * LINK_STEADY_AFTER
    }

    /// An executor that our packets do not reach keeps dialling, and so nearly always has a link open.
    fn is_flapping(&self) -> bool {
        self.follows_short_link && !self.has_lasted()
    }
}

#[derive(Debug, Default)]
pub struct Links {
    /// Every boot that is not sealed.
    executors: BTreeMap<Boot, Option<NewestLink>>,
    open: BTreeMap<LinkId, Link>,
    /// The boots that the controller listed last, if it ever has.
    listed: Option<BTreeSet<Boot>>,
    /// Those that it listed before and no longer does, oldest first.
    sealed: VecDeque<Boot>,
    allows_unlisted: bool,
    /// For how long it has, as a sum of inquiry periods.
    unlisted_for: Duration,
}

impl Links {
    /// Closes and refuses the links of every boot but these.
    pub fn allow(&mut self, boots: &[Boot]) {
        let allowed = boots.iter().map(|boot| (*boot, self.executors.remove(boot).flatten()));
        let allowed = allowed.collect();
        let sealed = std::mem::replace(&mut self.executors, allowed);
        sealed.into_values().flatten().for_each(|link| self.close(link.id));

        let before = self.listed.replace(boots.iter().copied().collect()).into_iter().flatten();
        self.sealed.extend(before.filter(|boot| !self.executors.contains_key(boot)));
        self.sealed.drain(..self.sealed.len().saturating_sub(SEALED_MAX));
        (self.allows_unlisted, self.unlisted_for) = (false, Duration::ZERO);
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
        if newest.as_ref().is_some_and(|newest| newest.id > link) {
            return false;
        }
        let follows_short_link = newest.as_ref().is_some_and(|last| !last.has_lasted());
        let opened = NewestLink { id: link, pings: 0, follows_short_link };
        if let Some(abandoned) = newest.replace(opened) {
            self.close(abandoned.id);
        }
        self.open.insert(link, Link::default());
        true
    }

    pub fn handle_ping(&mut self, link: LinkId) {
        if let Some(newest) = self.executors.values_mut().flatten().find(|it| it.id == link) {
            newest.pings = newest.pings.saturating_add(1);
        }
        self.notify(link, FromAnchor::Pong);
    }

    pub fn close(&mut self, link: LinkId) {
        if let Some(mut link) = self.open.remove(&link) {
            link.wake();
        }
    }

    pub fn close_all(&mut self) {
        std::mem::take(&mut self.open).values_mut().for_each(Link::wake);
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

    /// Whether no executor has a link, unless the controller says that there is none.
    pub fn are_all_missing(&self) -> bool {
        self.open.is_empty() && (self.allows_unlisted || !self.executors.is_empty())
    }

    /// Whether at least half of the executors have no link, or none that lasts. With more than half,
    /// the controller moves only the programs that we ask about, and it also counts one that it is evicting.
    pub fn are_half_missing(&self) -> bool {
        self.working().len() * 2 <= self.executors.len()
    }

    /// The open links that are not flapping.
    fn working(&self) -> BTreeSet<LinkId> {
        let links = self.executors.values().flatten().filter(|link| !link.is_flapping());
        links.map(|link| link.id).filter(|link| self.is_open(*link)).collect()
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.open.contains_key(&link)
    }

    pub fn get(&mut self, link: LinkId) -> Option<&mut Link> {
        self.open.get_mut(&link)
    }

    /// Has every executor with a working link pass a notice on to the controller, if that has been lost, or
    /// if some executor has none: we may then hear a controller that does not hear us.
    pub fn relay(&mut self, notice: &FromAnchor) {
        let working = self.working();
        if self.allows_unlisted || working.len() < self.executors.len() {
            working.into_iter().for_each(|link| self.notify(link, notice.clone()));
        }
    }

    pub fn handle_inquiry_period(&mut self) {
        if self.allows_unlisted {
            self.unlisted_for += INQUIRY_PERIOD;
        }
    }

    /// The few working links whose turn it is, once the list of executors is stale. They are spread over
    /// all, since executors that dialled together tend to be cut off from the controller together.
    pub fn relays_in_turn(&self) -> Vec<LinkId> {
        let Some(stale_for) = self.unlisted_for.checked_sub(LIST_STALE_AFTER) else {
            return Vec::new();
        };
        let working = self.working();
        let turns = working.len().div_ceil(RELAYS_MAX).max(1);
        let turn = (stale_for.as_millis() / RELAY_TURN.as_millis() % turns as u128) as usize;
        working.into_iter().skip(turn).step_by(turns).collect()
    }

    pub fn notify(&mut self, link: LinkId, notice: FromAnchor) {
        if let Some(link) = self.get(link) {
            link.notices.push_back(notice);
            link.wake();
        }
    }
}
