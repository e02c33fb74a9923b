//! The writing end of a ledger, which moves bytes between the quorum and its connections.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{
    Instant, Interval, MissedTickBehavior, Sleep, interval_at, sleep, sleep_until, timeout,
};
use tracing::warn;

use crate::connection::Connection;
use crate::proto::ledger::{CopyState, Ledger};
use crate::proto::pacing::Pacing;
use crate::proto::placement;
use crate::proto::quorum::{Event, Quorum, TICK};
use crate::proto::wire::{Frame, MAX_PAYLOAD_BYTES, Request};
use crate::{Address, Client, Error, LedgerId, Version};

/// A bookie remembers for seven days that a deleted ledger was fenced, and would then take its
/// entries again. So a writer gives up its ledger before it is that old.
const MAX_AGE: Duration = Duration::from_hours(6 * 24);
const ROLLOVER_AGE: Duration = Duration::from_hours(24);
/// How often a ledger that is short of a bookie or a rack checks whether a new one would not be.
const ENSEMBLE_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// The same, if the cluster has no more zones or racks.
const NEW_RACK_CHECK_PERIOD: Duration = Duration::from_secs(20);
/// How long closing waits for the slowest bookie.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Appends to one ledger. It has no task: nothing moves unless [`poll_event`](Self::poll_event)
/// is called. Dropping it leaves the ledger open, for [`Client::recover`] to close.
pub struct Writer {
    client: Client,
    id: LedgerId,
    ledger: Ledger,
    version: Version,
    quorum: Quorum,
    connections: Vec<Option<Connection>>,
    pacing: Pacing,
    /// Frames that are being kept from the lazy replica.
    held: Vec<Frame>,
    release_timer: Pin<Box<Sleep>>,
    ticks: Interval,
    created: Instant,
    rollover: Rollover,
}

enum Rollover {
    /// Resolves once a new ledger would be better than this one was, with this many bookies.
    Searching(usize, BoxFuture<'static, ()>),
    Reported,
}

impl Writer {
    pub(crate) fn new(
        client: Client,
        id: LedgerId,
        ledger: Ledger,
        version: Version,
        connections: Vec<Option<Connection>>,
    ) -> Self {
        let created = Instant::now();
        let mut ticks = interval_at(created + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // Writers that share bookies should agree on the lazy replica, or each would sync as often
        // as ever.
        let members = ledger.last_ensemble().1;
        let lazy_replica = (0..members.len()).max_by_key(|&member| &members[member]).unwrap_or(0);
        let reached = connections.iter().flatten().count();
        let search = better_ensemble(client.clone(), id, ledger.clone()).boxed();
        Self {
            quorum: Quorum::new(connections.iter().map(Option::is_some)),
            pacing: Pacing::new(lazy_replica),
            held: Vec::new(),
            release_timer: Box::pin(sleep_until(created)),
            rollover: Rollover::Searching(reached, search),
            client,
            id,
            ledger,
            version,
            connections,
            ticks,
            created,
        }
    }

    /// Queues the next entry. The caller bounds how far this runs ahead of what is confirmed.
    ///
    /// # Panics
    ///
    /// If the payload is larger than [`MAX_PAYLOAD_BYTES`].
    pub fn append(&mut self, payload: Bytes) {
        assert!(payload.len() <= MAX_PAYLOAD_BYTES, "{} bytes are too many", payload.len());
        let frame = Request::Add(&self.quorum.append(payload)).encode(self.id);
        let lazy_replica =
            self.pacing.handle_append(frame.iter().map(Bytes::len).sum(), Instant::now());
        for (member, connection) in self.connections.iter_mut().enumerate() {
            match connection {
                Some(_) if lazy_replica == Some(member) => self.held.push(frame.clone()),
                Some(connection) => connection.queue(frame.clone()),
                None => {}
            }
        }
    }

    /// Sends what is queued, and reports what has come of it.
    pub fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        self.exchange(cx);
        // Checked after the answers were read, as the process may have been stopped just before.
        let age = self.created.elapsed();
        if age > MAX_AGE {
            return Poll::Ready(Event::Broken);
        }
        match self.quorum.poll_event() {
            Some(event) => Poll::Ready(event),
            None => self.poll_rollover(age, cx).map(|()| Event::NeedsRollover),
        }
    }

    /// Whether to wait for a silent bookie whose connection is open, as a writer must that has no other
    /// ledger to go to. Call [`poll_event`](Self::poll_event) afterwards.
    pub fn set_patient(&mut self, is_patient: bool) {
        self.quorum.set_patient(is_patient);
    }

    /// The bookies that were chosen for the ledger, whether or not they still answer.
    pub fn ensemble(&self) -> &[Address] {
        self.ledger.last_ensemble().1
    }

    /// Whether new entries get fewer copies than they should.
    pub fn is_under_replicated(&self) -> bool {
        self.quorum.is_under_replicated()
    }

    /// Ends the ledger at what is confirmed, and notes which bookies have all of that.
    pub async fn close(mut self) -> Result<(), Error> {
        let drained = poll_fn(|cx| {
            self.exchange(cx);
            if self.quorum.is_drained() { Poll::Ready(()) } else { Poll::Pending }
        });
        timeout(DRAIN_TIMEOUT, drained).await.ok();
        if self.quorum.is_fenced() {
            return Ok(());
        }
        let (entries, length) = self.quorum.confirmed();
        self.ledger.close(entries, length, |member| self.quorum.has_all_confirmed(member));
        // If the metadata has changed, the ledger is being recovered or has been deleted.
        self.client
            .catalog
            .put(self.id, self.ledger.encode(), Some(self.version), &[])
            .await
            .map(drop)
    }

    fn exchange(&mut self, cx: &mut Context<'_>) {
        loop {
            self.poll_connections(cx);
            if !self.release(cx) {
                break;
            }
        }
    }

    /// Queues what the lazy replica is due. Returns whether there may be more to do at once.
    fn release(&mut self, cx: &mut Context<'_>) -> bool {
        if let Some(lazy_replica) = self.pacing.poll_release(&self.quorum, Instant::now()) {
            let held = self.held.drain(..);
            if let Some(connection) = &mut self.connections[lazy_replica] {
                held.for_each(|frame| connection.queue(frame));
            }
            return true;
        }
        let Some(deadline) = self.pacing.poll_deadline() else { return false };
        if self.release_timer.deadline() != deadline {
            self.release_timer.as_mut().reset(deadline);
        }
        self.release_timer.poll_unpin(cx).is_ready()
    }

    fn poll_connections(&mut self, cx: &mut Context<'_>) {
        for (member, connection) in self.connections.iter_mut().enumerate() {
            while let Some(connection) = connection.as_mut().filter(|_| self.quorum.is_live(member))
                && let Poll::Ready(response) = connection.poll_response(cx)
            {
                match response {
                    Ok(response) => self.quorum.handle_response(member, &response),
                    Err(_) => self.quorum.handle_disconnect(member),
                }
            }
        }
        while self.ticks.poll_tick(cx).is_ready() {
            self.quorum.handle_tick();
        }
        for (member, connection) in self.connections.iter_mut().enumerate() {
            if connection.take_if(|_| !self.quorum.is_live(member)).is_some() {
                let bookie = &self.ledger.last_ensemble().1[member];
                warn!(ledger = %self.id, bookie, "a bookie died, refused an entry or fell behind");
            }
        }
    }

    fn poll_rollover(&mut self, age: Duration, cx: &mut Context<'_>) -> Poll<()> {
        let Rollover::Searching(reached, search) = &mut self.rollover else { return Poll::Pending };
        let now_reached = self.connections.iter().flatten().count();
        if std::mem::replace(reached, now_reached) != now_reached {
            *search = any_ensemble(self.client.clone(), self.id).boxed();
        }
        if age <= ROLLOVER_AGE {
            ready!(search.poll_unpin(cx));
        }
        self.rollover = Rollover::Reported;
        Poll::Ready(())
    }
}

/// For a ledger whose metadata does not say that it has lost a bookie. The next one's will, which is
/// how `status` and a seal come to know.
async fn any_ensemble(client: Client, id: LedgerId) {
    loop {
        // Waiting first keeps a bookie that answers probes but not entries from causing a spin.
        sleep(ENSEMBLE_CHECK_PERIOD).await;
        if client.assemble(id).await.is_ok() {
            return;
        }
    }
}

/// Waits until a new ledger's entries would have a better [`placement::spread`] than this one's, or it would
/// miss no copy while this one does. That may be a ledger of three copies in place of four out of five.
async fn better_ensemble(client: Client, id: LedgerId, ledger: Ledger) {
    let (members, states) = (ledger.last_ensemble().1, ledger.copy_states().unwrap_or_default());
    let reached = members.iter().zip(states).filter(|(_, state)| *state != CopyState::Absent);
    let reached = Vec::from_iter(reached.map(|(member, _)| member));
    let mut pause = ENSEMBLE_CHECK_PERIOD;
    loop {
        sleep(pause).await;
        let Ok(bookies) = client.bookie_list().await else { continue };
        let spread = |members: &[&Address]| {
            let members = bookies.iter().filter(|it| members.contains(&&it.address));
            placement::spread(&Vec::from_iter(members))
        };
        let is_whole =
            reached.len() == members.len() && placement::crowded(id, members, &bookies).is_empty();
        pause = if is_whole { NEW_RACK_CHECK_PERIOD } else { ENSEMBLE_CHECK_PERIOD };
        let has_spare =
            bookies.iter().any(|it| it.is_writable() && !reached.contains(&&it.address));
        let may_gain = match is_whole {
            true => has_spare && members.len() < client.most_copies(&bookies),
            false => has_spare || reached.len() <= client.fewest_copies(),
        };
        if !may_gain {
            continue;
        }
        let Ok(ensemble) = client.assemble(id).await else { continue };
        let answered = ensemble.iter().filter_map(|(it, answer)| answer.is_some().then_some(it));
        let answered = Vec::from_iter(answered);
        let state = |member: &Address| {
            let bookie =
                bookies.iter().find(|it| it.address == *member && answered.contains(&member));
            bookie.map_or(CopyState::Absent, |it| CopyState::IntactDuring(it.boot))
        };
        let (chosen, states): (_, Vec<_>) =
            ensemble.iter().map(|(it, _)| (it.clone(), state(it))).unzip();
        let next = Ledger::new("", chosen, &states);
        let is_short = |ledger| !client.missed_on(id, ledger, &bookies).is_empty();
        if spread(&answered) > spread(&reached) || (is_short(&ledger) && !is_short(&next)) {
            return;
        }
    }
}
