//! Recording: what is admitted and when, and where chunks are cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::permit::Hold;
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{Boot, Frame, StreamId};

use super::turns::Watch;
use super::{Live, Mode, Recorder, SLICE_BYTES, State, nanos};
use crate::checkpoint::Idle;
use crate::chunk::{Reader, Summary, Writer};
use crate::host::{Arrival, InvalidArrival, Seed};
use crate::record::Record;
use crate::{Input, World};

/// How old a reading of the real clock may be before a guest that asks gets a new one.
const STALE_NS: u64 = 100_000;

/// A smaller difference between the two real clocks is taken for noise.
pub(super) const WALL_JUMP_NS: u64 = 1_000_000;

impl Recorder {
    pub fn is_live(&self) -> bool {
        matches!(self.mode, Mode::Live(_))
    }

    pub fn go_live(&mut self, world: Arc<dyn World>, stopped_at: Option<Duration>) {
        assert!(!self.is_live(), "an incarnation goes live once");
        // Servers see the tag, so it is drawn apart from the guest's seed.
        let (mut seed, mut tag) = (Seed::default(), [0; 8]);
        world.entropy(&mut seed);
        world.entropy(&mut tag);
        let (uptime_ns, wall_ns) = (nanos(world.uptime()), nanos(world.wall()));
        let wall_ns = if self.is_paused { self.state.host.clock.wall() } else { wall_ns };
        let stopped_at = stopped_at.filter(|_| !self.is_paused);
        let elapsed_ns = stopped_at.map_or(0, |at| self.state.host.clock.lag_ns(nanos(at)));
        self.mode = Mode::Live(Live {
            world,
            writer: Writer::default(),
            fresh_at_ns: uptime_ns,
            fresh_for_call: None,
            unsynced: false,
            stint: Default::default(),
            burst: Default::default(),
            flood: super::flood::Flood::new(&self.state.host),
            stillness: None,
            trial: None,
            turns: Watch::new(self.state.host.net.streams.writes_to_users()),
            lost_streams: BTreeMap::new(),
        });
        self.admit_own(Record::Incarnation { elapsed_ns, uptime_ns, wall_ns, seed });
        self.admit_own(Record::KeyTag(u64::from_le_bytes(tag)));
        self.begin_turns();
        self.state.host.net.streams.set_noting(true);
        self.limit_memory(self.state.host.spec().memory_bytes);
        let file_limits = self.state.host.spec().file_limits;
        if self.state.host.fs.lacks(file_limits, self.state.calls > 0) {
            self.admit_own(Record::FileLimits(file_limits));
        }
        self.keep_file_details();
        self.set_outgoing_apart();
        if !self.state.host.net.streams.keeps_closed_requests() {
            self.admit_own(Record::KeepClosedRequests);
        }
        if !self.state.host.net.streams.accounts_for_requests() {
            self.admit_own(Record::AccountForRequests);
        }
        self.state.host.net.streams.handle_going_live();
        if let Some(rules) = self.state.host.new_egress() {
            if self.state.calls > 0 {
                self.admit_own(Record::LastAttempts(&rules));
            }
            self.admit_own(Record::Egress(&rules));
        }
        // An upgrade that was under way ended with the last incarnation.
        for call in self.state.host.net.streams.open_calls() {
            self.admit_own(Record::Network(Arrival::HangUp(call)));
        }
    }

    pub fn keep_file_details(&mut self) {
        let lacks = self.state.host.fs.paged().is_some_and(|files| !files.keeps_details());
        if lacks {
            self.admit_own(Record::FileDetails);
        }
    }

    /// It goes with other records, so that it wakes nobody.
    fn set_outgoing_apart(&mut self) {
        if !self.state.host.net.streams.are_outgoing_apart()
            && matches!(&self.mode, Mode::Live(live) if live.writer.len() > 0)
        {
            self.admit_own(Record::OutgoingApart);
        }
    }

    /// Goes back to where a replay of all its chunks would be.
    pub fn end_live(&mut self) {
        assert!(self.is_covered(), "a chunk has not been taken");
        self.state.host.net.streams.set_noting(false);
        self.mode = Mode::Replay { reader: Reader::default(), has_invalid_record: false };
    }

    /// Whether the present chunk has room for more records.
    pub fn has_room(&self) -> bool {
        matches!(&self.mode, Mode::Live(live) if live.writer.len() < SLICE_BYTES)
    }

    /// The same for a record that carries so many `bytes`. A large one gets a chunk to itself.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let Mode::Live(Live { writer, .. }) = &self.mode else { return false };
        writer.len() == 0 || writer.len() + bytes < SLICE_BYTES
    }

    fn limit_memory(&mut self, bytes: u64) {
        if bytes != self.state.host.memory_limit.bytes {
            self.admit_own(Record::MemoryLimit { bytes });
        }
    }

    /// Admits queued inputs, as many as one chunk should hold.
    pub fn admit_inputs(&mut self) {
        self.time_flood();
        self.admit_inbox();
        self.keep_waiting_users();
        self.admit_due_losses();
        self.serve_own_host();
        self.drop_abandoned_files();
        self.set_outgoing_apart();
        // Waiting for a sync leaves the guest's clock stale (see `synced`). Refresh it, or the
        // guest could read a time from before these inputs, and set a timer that fires early.
        if matches!(&self.mode, Mode::Live(live) if live.unsynced && live.writer.len() > 0) {
            self.refresh_clock(true);
        }
    }

    /// The same for a guest that will never run again. All other input stays in the inbox.
    pub fn admit_for_closed_requests(&mut self) {
        let streams = &self.state.host.net.streams;
        let (wanted, others) = self.inbox.drain(..).partition(|input| match input {
            Input::Frame(id, _) => streams.is_closed_request(*id),
            Input::MemoryLimit(_) | Input::Stdin { .. } => false,
            _ => true,
        });
        self.inbox = wanted;
        self.admit_inbox();
        self.inbox.extend(others);
    }

    fn admit_inbox(&mut self) {
        while self.has_room()
            && let Some(input) = self.next_input()
        {
            let is_deferred = match input {
                Input::Frame(id, Frame::Reset(Failure::Unknown)) => self.defer_loss(id),
                Input::AnchorLost(anchor) => self.defer_anchors_loss(anchor),
                _ => false,
            };
            if is_deferred {
                continue;
            }
            for cancel in self.state.host.net.streams.cancels_lost_by(&input) {
                self.admit_own(Record::Network(Arrival::ResendCancel(cancel)));
            }
            if self.state.host.net.streams.has_names_to_condense() {
                self.admit_own(Record::Network(Arrival::CondenseNames));
            }
            let streams = &self.state.host.net.streams;
            let record = match &input {
                Input::Frame(id, frame) => {
                    streams.deduplicate(*id, frame).map(|new| new.map(Record::Network))
                }
                Input::Unheard(id) => {
                    if let Some((key, pong)) = self.state.host.net.streams.due_pong(*id) {
                        self.hold_still(false);
                        self.admit_own(Record::Network(Arrival::EarlyPong(key, &pong)));
                    }
                    continue;
                }
                Input::Route(route) => Ok(streams.deduplicate_route(*route).map(Record::Network)),
                Input::AnchorLost(anchor) => {
                    Ok(streams.deduplicate_loss(*anchor).map(Record::Network))
                }
                Input::AnchorAway(anchor) => {
                    self.divert_effects(*anchor);
                    continue;
                }
                Input::AnchorOverdue(anchor) => {
                    self.give_up_outgoing(*anchor);
                    continue;
                }
                Input::AnchorInDoubt(anchor) => {
                    while let Some(moved) = self.state.host.net.withdraw_answer(*anchor) {
                        self.admit_own(Record::Network(moved));
                    }
                    while let Some(reset) =
                        self.state.host.net.streams.withdraw_closed_request(*anchor)
                    {
                        self.admit_own(Record::Network(reset));
                    }
                    continue;
                }
                Input::Hold(hold) => {
                    self.hold(hold);
                    continue;
                }
                Input::MemoryLimit(bytes) => {
                    self.limit_memory(*bytes);
                    continue;
                }
                Input::Stdin { bytes, more } => Ok(Some(Record::Stdin { bytes, more: *more })),
            };
            if matches!(record, Ok(Some(Record::Network(it))) if !matches!(it, Arrival::Ack(..))) {
                self.hold_still(false);
            }
            let claim = match record {
                Ok(Some(Record::Network(Arrival::Resumable { claim, .. }))) => Some(claim),
                _ => None,
            };
            let admitted =
                record.and_then(|record| record.map_or(Ok(()), |record| self.admit(record)));
            if let (Some(claim), Input::Frame(id, _)) = (claim, &input) {
                for next in self.state.host.net.streams.follow_claim(*id, claim) {
                    self.admit_own(Record::Network(next));
                }
            }
            if let (Ok(()), Input::Frame(id, Frame::End { .. })) = (&admitted, &input) {
                self.state.host.net.streams.confirm_goodbye(*id);
            }
            if let (Err(InvalidArrival), Input::Frame(id, _)) = (admitted, &input)
                && let Some(reset) = self.state.host.net.streams.abort(*id)
            {
                tracing::warn!(stream = ?id, "an anchor sent a frame that does not fit its stream");
                self.admit_own(Record::Network(reset));
            }
        }
    }

    /// Returns whether the stream's user is given time to come back before it counts as absent.
    fn defer_loss(&mut self, id: StreamId) -> bool {
        let grace = self.state.host.net.streams.grace(id);
        let (Mode::Live(live), Some(grace)) = (&mut self.mode, grace) else { return false };
        live.lost_streams.entry(id).or_insert(live.world.uptime() + grace);
        true
    }

    /// Returns whether any user of a dead anchor is given that time. Its other streams then end one by one,
    /// and the worker goes on saying that it is lost.
    fn defer_anchors_loss(&mut self, anchor: Boot) -> bool {
        let all = self.state.host.net.streams.ids_at(anchor);
        let (deferred, others): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|id| self.defer_loss(*id));
        if deferred.is_empty() {
            return false;
        }
        for id in others.into_iter().rev() {
            self.inbox.push_front(Input::Frame(id, Frame::Reset(Failure::AnchorLost)));
        }
        if let Some(unrouted) = self.state.host.net.streams.leave_route(anchor) {
            self.admit_own(Record::Network(unrouted));
        }
        true
    }

    fn admit_due_losses(&mut self) {
        let Mode::Live(Live { lost_streams, world, .. }) = &mut self.mode else { return };
        let host = &self.state.host;
        let is_due = |id: &StreamId, at: &mut Duration| {
            *at <= world.uptime()
                || host.exit_code().is_some()
                || host.net.streams.grace(*id).is_none()
        };
        for (id, _) in Vec::from_iter(lost_streams.extract_if(.., is_due)) {
            let reset = Frame::Reset(Failure::Unknown);
            if let Ok(Some(arrival)) = self.state.host.net.streams.deduplicate(id, &reset) {
                self.admit_own(Record::Network(arrival));
            }
        }
    }

    /// The refusals and the release are in one chunk, so no replay has the one without the others.
    fn hold(&mut self, hold: &Hold) {
        if self.state.host.net.streams.is_held() == hold.is_held() {
            return;
        }
        if let Hold::Resumed { .. } = hold {
            for stream in self.state.host.net.streams.silenced(&self.state.host.spec().uid) {
                self.admit_own(Record::Network(Arrival::Reset(stream, Failure::Aborted)));
            }
        }
        if let Some(refused) = hold.refused() {
            for key in refused {
                if let Some(content) = self.state.host.net.content_of_held(key) {
                    self.admit_own(Record::Network(Arrival::RefuseContent(content)));
                }
            }
            let streams = &self.state.host.net.streams;
            let refused = refused.iter().flat_map(|key| streams.held_effects_like(key));
            for stream in BTreeSet::from_iter(refused) {
                self.admit_own(Record::Network(Arrival::Refuse(stream)));
            }
        }
        self.admit_own(Record::Network(Arrival::Hold(hold.is_held())));
    }

    /// A paused program's own calls are never sent, so a turn that waits for one would never end.
    /// Those of its parent may have been, and are not answered as if they had not.
    pub fn refuse_calls_if_paused(&mut self) {
        let host = &self.state.host;
        let held = host.net.streams.held_effects();
        let own = held.filter(|(_, key)| self.is_paused && key.starts_with(&host.spec().uid));
        for stream in Vec::from_iter(own.map(|(stream, _)| stream)) {
            self.admit_own(Record::Network(Arrival::Refuse(stream)));
        }
    }

    fn divert_effects(&mut self, anchor: Boot) {
        while let Some(reset) = self.state.host.net.streams.withdraw_effect(anchor) {
            self.admit_own(Record::Network(reset));
        }
    }

    /// The streams end as they would if the anchor had died.
    fn give_up_outgoing(&mut self, anchor: Boot) {
        while let Some((id, key)) = self.state.host.awaited_at(anchor) {
            let reset = self.state.host.net.streams.take_from(id, key);
            self.admit_own(Record::Network(reset));
        }
    }

    /// Returns whether the guest should run. If it was blocked, its clock is refreshed first.
    pub fn try_unblock(&mut self) -> bool {
        if !self.state.host.wait.is_blocked() {
            return true;
        }
        let Mode::Live(live) = &self.mode else { return false };
        // Queued input is admitted before a timer fires, since the timer may be the timeout for
        // that input.
        let due =
            self.inbox.is_empty() && self.wake_at().is_some_and(|at| at <= live.world.uptime());
        let is_runnable = self.state.host.is_runnable();
        if due && !is_runnable {
            self.hold_still(false);
        }
        let awake = due || is_runnable;
        if awake {
            self.refresh_clock(due);
        }
        awake
    }

    /// The uptime at which the blocked call's timer is due, or one of the host's own.
    pub fn wake_at(&self) -> Option<Duration> {
        let host = &self.state.host;
        // The clock catches up in whole microseconds.
        let parked = host.net.streams.parked_deadline(host.clock.now());
        let absent = host.net.streams.absence_deadline(host.clock.now());
        (host
            .wait
            .deadline()
            .into_iter()
            .chain(parked)
            .chain(absent)
            .chain(host.net.queue_deadline())
            .chain(self.alarm_deadline())
            .chain(self.partial_file_deadline())
            .min())
        .filter(|_| !self.is_paused)
        .map(|deadline| Duration::from_nanos(host.clock.uptime_of(deadline) + 999))
        .into_iter()
        .chain(self.next_loss_at())
        .min()
    }

    /// The uptime at which a slow reader whose socket has closed next counts as absent.
    pub fn next_loss_at(&self) -> Option<Duration> {
        let Mode::Live(live) = &self.mode else { return None };
        live.lost_streams.values().min().copied()
    }

    /// Whether the guest, as the journal has it, will do nothing until new input or a timer.
    pub fn idle(&self) -> Option<Idle> {
        let host = &self.state.host;
        let is_idle = !host.is_runnable() && host.exit_code().is_none() && !self.has_own_work();
        // A sleeper would forget a loss that the host has yet to hear of.
        (is_idle && self.next_loss_at().is_none())
            .then(|| Idle { timer_ns: self.wake_at().map(nanos) })
    }

    pub fn take_unsynced(&mut self) -> bool {
        let Mode::Live(live) = &mut self.mode else { return false };
        if live.unsynced {
            live.stint.handle_wait(live.world.uptime());
        }
        std::mem::take(&mut live.unsynced)
    }

    /// Counts the guest's clock as fresh after a sync. Otherwise a strict guest's next reading
    /// would need a new record, and so another sync, without end.
    pub fn synced(&mut self) {
        if let Mode::Live(live) = &mut self.mode {
            let now = live.world.uptime();
            live.fresh_at_ns = nanos(now);
            live.stint.handle_synced(now);
        }
    }

    /// Calls are covered by a chunk even if they made no record and no output. Otherwise a
    /// checkpoint could be ahead of the journal, and not fit the records of an incarnation that was
    /// restored without it.
    pub fn take_chunk(&mut self) -> Option<Vec<u8>> {
        let Mode::Live(live) = &mut self.mode else { return None };
        let State { host, calls, steps, boundary, .. } = &mut self.state;
        (live.writer.len() > 0 || *calls != boundary.calls).then_some(())?;
        let summary = Summary { calls: *calls, steps: *steps, digest: host.digest() };
        let chunk = live.writer.finish(boundary, summary);
        self.state.handle_chunk_end();
        Some(chunk)
    }

    /// Whether all that has happened is in chunks that the embedder holds.
    pub fn is_covered(&self) -> bool {
        match &self.mode {
            Mode::Live(live) => {
                live.writer.len() == 0 && self.state.boundary.calls == self.state.calls
            }
            Mode::Replay { .. } => true,
        }
    }

    pub fn refresh_clock(&mut self, even_if_fresh: bool) {
        let Mode::Live(live) = &mut self.mode else { return };
        live.fresh_for_call = Some(self.state.calls);
        let uptime_ns = nanos(live.world.uptime());
        live.stillness.take_if(|it| it.ends_with_reading(uptime_ns));
        let is_fresh = uptime_ns.saturating_sub(live.fresh_at_ns) <= STALE_NS
            || live.stint.lasts_at(Duration::from_nanos(uptime_ns));
        if live.stillness.is_some() || self.is_paused || !even_if_fresh && is_fresh {
            return;
        }
        live.fresh_at_ns = uptime_ns;
        let clock = &self.state.host.clock;
        let jump_ns = clock.wall_jump_ns(uptime_ns, nanos(live.world.wall()));
        // Being descheduled between the two readings would look like a jump too.
        let jumped = jump_ns.unsigned_abs() > WALL_JUMP_NS
            && nanos(live.world.uptime()).saturating_sub(uptime_ns) <= STALE_NS;
        self.admit_own(Record::Elapsed { us: clock.lag_ns(uptime_ns) / 1000 });
        if jumped {
            self.admit_own(Record::WallJump { ns: jump_ns });
        }
    }

    pub fn admit_own(&mut self, record: Record<'_>) {
        self.admit(record).expect("only an anchor's frames can fail to fit");
    }
}
