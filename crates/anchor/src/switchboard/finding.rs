//! Finds the programs that are not attached, and forgets those that will not come back as they were.
//!
//! The leader is asked first, since that takes one message. If it does not answer, every executor is.

use std::task::Waker;
use std::time::Duration;

use driftwood_protocol::control::LIST_ITEMS_MAX;
use driftwood_protocol::errand::Errand;
use driftwood_protocol::inquiry::{Fate, Inquiry};
use driftwood_protocol::link::FromAnchor;
use driftwood_protocol::naming::Lookup;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Epoch, ProgramId, Serial};

use super::Switchboard;
use super::program::{Program, Standing};
use super::search::Need;

/// What the beginning of a round leaves for the caller to do.
pub struct NewRound {
    /// For the leader.
    pub inquiries: Vec<Inquiry>,
    pub witnessed: Vec<ProgramId>,
    pub forgotten: Vec<ProgramId>,
}

impl Switchboard {
    /// What to ask the leader now. If there is nothing, `waker` is woken when there is.
    pub fn poll_inquiries(&mut self, waker: &Waker) -> Vec<Inquiry> {
        self.search.watch(waker);
        let urgent = self.search.poll_urgent(self.links.round());
        self.inquiries(&urgent)
    }

    /// The last leader may have taken questions with it.
    pub fn handle_new_leader(&mut self) {
        self.repeat_witnessed();
        Vec::from_iter(self.search.awaited()).into_iter().for_each(|id| self.search.hurry(id));
    }

    pub fn handle_leaders_answer(&mut self, id: ProgramId, fate: Fate) {
        self.search.handle_answer(id);
        self.handle_fate(id, fate);
    }

    /// Whether [`Self::handle_answer_timeout`] should be called from time to time.
    pub fn awaits_answers(&self) -> bool {
        self.search.awaits_answers()
    }

    pub fn handle_answer_timeout(&mut self) {
        let late = self.search.handle_timeout();
        self.seek(&late);
    }

    /// Call it once in each inquiry period.
    pub fn begin_round(&mut self) -> NewRound {
        self.links.advance_round().into_iter().for_each(|id| self.review(id));
        let now = self.links.round();
        let (repeats, overdue) = (self.search.poll_repeats(now), self.search.overdue(now));
        let inquiries = self.inquiries(&repeats);
        if self.search.is_leader_silent(now) {
            self.seek(&repeats);
            for link in self.links.relays() {
                for some in inquiries.chunks(LIST_ITEMS_MAX) {
                    self.links.notify(link, FromAnchor::Inquire(some.to_vec()));
                }
            }
            // No executor has said that these were retried, and no leader will say that they were not.
            for id in overdue {
                if self.programs[&id].standing == Standing::Ended {
                    self.orphan_streams(id);
                }
            }
        } else {
            self.seek(&overdue);
        }
        self.forget_idle_apps(std::time::Instant::now());
        NewRound { inquiries, witnessed: self.unreported.poll_page(), forgotten: self.forget() }
    }

    /// How many programs have peers here, and no executor that answers them.
    pub fn awaited_programs(&self) -> usize {
        self.search.awaited().len()
    }

    /// How many programs it has a record of.
    pub fn known_programs(&self) -> usize {
        self.programs.len()
    }

    /// Whether an executor has the program, as far as is known.
    pub fn is_attached(&self, id: ProgramId) -> bool {
        self.programs.get(&id).is_some_and(|program| program.link().is_some())
    }

    /// The same, and that executor has lately shown that it is no zombie.
    pub fn is_served(&self, id: ProgramId) -> bool {
        self.programs.get(&id).and_then(Program::link).is_some_and(|it| self.links.is_trusted(it))
    }

    /// For how long a resuming user's connection to the program can have been open at most, if that is known.
    pub fn oldest_resumable(&self, id: ProgramId) -> Option<Duration> {
        Some(self.programs.get(&id)?.had_no_resumables_at?.elapsed())
    }

    /// Asks every executor which program has this name.
    pub fn seek_name(&mut self, name: &str) {
        self.links.notify_all(&FromAnchor::SeekName(name.to_owned()));
    }

    /// Asks the leader through a few executors that have one.
    pub fn relay_lookup(&mut self, number: u64, lookup: &Lookup) {
        for link in self.links.relays() {
            self.links.notify(link, FromAnchor::LookUp(number, lookup.clone()));
        }
    }

    /// Likewise.
    pub fn relay_errand(&mut self, errand: &Errand) {
        for link in self.links.relays() {
            self.links.notify(link, FromAnchor::Errand(errand.clone().into()));
        }
    }

    pub(super) fn handle_fate(&mut self, id: ProgramId, fate: Fate) {
        match fate {
            Fate::Live => {}
            Fate::Rotated(generation) => {
                self.revoke_urls_before(id, generation);
                self.search.hurry(id);
            }
            Fate::Stored(epoch) => _ = self.fence(id, epoch, Standing::Stored),
            Fate::Failed { epoch, last_user } => self.handle_failure(id, epoch, last_user),
            Fate::Gone => self.end(id, Epoch(u64::MAX), Standing::Gone),
        }
    }

    /// Those who have been waiting only since after `last_user` get a question of their own.
    fn handle_failure(&mut self, id: ProgramId, epoch: Epoch, last_user: u64) {
        if !self.fence(id, epoch, Standing::Ended) {
            return;
        }
        for (serial, slot) in self.programs[&id].streams.clone() {
            let is_later = matches!(serial, Serial::Ingress(number) if number > last_user);
            if is_later && !self.streams[slot.0].is_announced() {
                self.search.hurry(id);
            } else {
                self.with(slot, |stream| stream.orphan());
            }
        }
    }

    /// Lets go of the streams of a program that has ended, unless a later incarnation has attached.
    pub(super) fn end(&mut self, id: ProgramId, epoch: Epoch, standing: Standing) {
        if self.fence(id, epoch, standing) {
            self.orphan_streams(id);
        }
    }

    /// The program's record, which the caller must [review](Self::review) if it may be new.
    pub(super) fn record(&mut self, id: ProgramId) -> &mut Program {
        let last_ingress =
            if Safeguard::IngressFloor.is_disabled() { 0 } else { self.ingress_floor };
        self.programs.entry(id).or_insert_with(|| Program { last_ingress, ..Program::default() })
    }

    pub(super) fn set_standing(&mut self, id: ProgramId, standing: Standing) {
        self.time_departure(id);
        let Some(program) = self.programs.get_mut(&id) else { return };
        if let Some(link) = program.link().and_then(|link| self.links.get(link)) {
            link.programs.remove(&id);
        }
        program.standing = standing;
        if let Some(link) = program.link().and_then(|link| self.links.get(link)) {
            link.programs.insert(id);
        } else {
            self.suspend_waits(id);
        }
        self.review(id);
    }

    /// Must follow whatever may close a link.
    pub(super) fn seek_lost(&mut self) {
        while let Some(id) = self.links.poll_lost() {
            self.set_standing(id, Standing::Unknown);
            self.search.hurry(id);
        }
    }

    /// Must follow every change to a program's standing, or to which streams it has.
    pub(super) fn review(&mut self, id: ProgramId) {
        let Some(program) = self.programs.get(&id) else { return };
        let need = match program.standing {
            Standing::Attached(link) if self.links.is_trusted(link) => None,
            _ if !program.streams.is_empty() => Some(Need::Awaited),
            _ if program.has_future() => {
                (!Safeguard::SeekingWithoutPeers.is_disabled()).then_some(Need::Idle)
            }
            _ => (program.users + program.dials == 0).then_some(Need::Obsolete),
        };
        self.search.set_need(id, need, self.links.round());
    }

    /// Refuses `epoch` and all before it from now on. Returns false if a later one is known of, or none.
    fn fence(&mut self, id: ProgramId, epoch: Epoch, standing: Standing) -> bool {
        let Some(program) = self.programs.get_mut(&id).filter(|it| it.epoch <= epoch) else {
            return false;
        };
        if (program.epoch, program.standing) != (epoch, standing) {
            program.endings += u64::from(standing != Standing::Stored);
            program.epoch = epoch;
            // It has new zombies to outlast.
            self.search.set_need(id, None, self.links.round());
            self.set_standing(id, standing);
        }
        true
    }

    fn orphan_streams(&mut self, id: ProgramId) {
        for slot in Vec::from_iter(self.programs[&id].streams.values().copied()) {
            self.with(slot, |stream| stream.orphan());
        }
    }

    /// Every incarnation that an obsolete record fences had ended, or been sealed, when it became so.
    /// Once each link has echoed a later round, none of them can attach any more.
    fn forget(&mut self) -> Vec<ProgramId> {
        let forgotten =
            self.search.take_obsolete(match Safeguard::ForgettingBarrier.is_disabled() {
                true => self.links.round(),
                false => self.links.oldest_echo(),
            });
        for program in forgotten.iter().filter_map(|id| self.programs.remove(id)) {
            self.ingress_floor = self.ingress_floor.max(program.last_ingress);
        }
        forgotten
    }

    fn seek(&mut self, programs: &[ProgramId]) {
        for some in programs.chunks(LIST_ITEMS_MAX) {
            self.links.notify_all(&FromAnchor::Seek(some.to_vec()));
        }
    }

    fn inquiries(&self, programs: &[ProgramId]) -> Vec<Inquiry> {
        let inquiry = |&program: &ProgramId| {
            let Program { url_generation, last_ingress: last_user, ref streams, .. } =
                self.programs[&program];
            Inquiry { program, url_generation, has_peers: !streams.is_empty(), last_user }
        };
        programs.iter().map(inquiry).collect()
    }
}
