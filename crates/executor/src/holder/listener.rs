//! A standby's end of its owners' connections.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_image::{self as image, Corrupt};
use driftwood_net::pre_auth::PreAuthQueue;
use driftwood_net::{Encoding, Inbound, Listener, Outbound, Socket, handshake, within};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::feed::{Call, Has, Offer, ToOwner, ToStandby};
use driftwood_protocol::{ClusterId, ProgramId};
use driftwood_tls::Role;
use futures::stream::{self, BoxStream, FuturesUnordered, StreamExt};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::held::{Duty, Lane, Line};
use super::part::{Part, Place};
use super::peer::{SILENCE_MAX, send_all};
use super::sending::BULK_FROM_BYTES;
use super::{Entry, Holders};
use crate::log::forwarding::Received;
use crate::scheduler::{LARGE_BYTES, Work};

/// What others' parts may take of an executor's memory, if it does not know how much it has.
const IN_MEMORY_BYTES_MAX: u64 = 4 << 30;
/// No layer is larger.
const PART_BYTES_MAX: u64 = 16 << 30;
/// A larger part is verified on another thread, so that other tasks get their turns.
const VERIFIED_IN_PLACE_BYTES_MAX: usize = 1 << 20;

/// The connections that other executors make. It outlasts a boot.
pub struct Calls(Mutex<BoxStream<'static, (Call, Inbound, Outbound)>>);

impl Calls {
    pub fn new(listener: Box<dyn Listener>, cluster: ClusterId) -> Self {
        let greet = move |socket: Socket| async move {
            socket.roles.contains(Role::Executor).then_some(())?;
            let (mut inbound, mut outbound) = handshake(socket, Encoding::Compact).await.ok()?;
            outbound.send(&cluster).await.ok()?;
            Some((inbound.recv().await.ok()?, inbound, outbound))
        };
        let queue = PreAuthQueue::new(listener, greet);
        let calls = stream::unfold(queue, |mut queue| async { Some((queue.next().await, queue)) });
        Self(Mutex::new(calls.boxed()))
    }
}

impl Holders {
    pub async fn answer(&self, calls: &Calls, forwarded: Arc<Received>) -> Infallible {
        let (mut calls, mut callers) = (calls.0.lock().await, JoinSet::new());
        loop {
            let (call, inbound, outbound) = calls.next().await.expect("it never ends");
            while callers.try_join_next().is_some() {}
            match call {
                Call::Forward => callers.spawn(forwarded.clone().serve(inbound, outbound)),
                Call::Feed => callers.spawn(self.clone().serve(inbound, outbound)),
                Call::Pages => callers
                    .spawn(futures::FutureExt::map(self.clone().lend(inbound, outbound), drop)),
            };
        }
    }

    async fn serve(self, inbound: Inbound, outbound: Outbound) {
        let (line, queued) = mpsc::unbounded_channel();
        let connection = self.shared.book.lock().inheritance.handle_connected();
        let Err(error) = tokio::select! {
            biased;
            broken = self.follow(connection, inbound, &line) => broken,
            broken = send_all(queued, outbound) => broken,
        };
        tracing::debug!(%error, "an owner has stopped feeding");
        self.shared.book.lock().inheritance.handle_disconnected(connection);
        let is_its = |entry: &Entry| entry.held.line().is_some_and(|it| it.same_channel(&line));
        let fed: Vec<_> = {
            let book = self.shared.book.lock();
            book.entries.iter().filter(|(_, entry)| is_its(entry)).map(|(it, _)| *it).collect()
        };
        fed.into_iter().for_each(|program| self.handle_owner_gone(program, &line));
    }

    async fn follow(
        &self,
        connection: u64,
        mut inbound: Inbound,
        line: &Line,
    ) -> io::Result<Infallible> {
        let mut offers = FuturesUnordered::new();
        loop {
            let mut time_left = SILENCE_MAX;
            tokio::select! {
                biased;
                Some(()) = offers.next() => {}
                message = within(&mut time_left, inbound.recv()) => match message?? {
                    ToStandby::Offer(number, offer) => offers.push(self.handle_offer(number, *offer, line)),
                    ToStandby::Withdraw(sender) => self.handle_owner_gone(sender.program, line),
                    ToStandby::Ping(bequest) => {
                        let allowed = self.shared.book.lock().inheritance.handle_bequest(connection, bequest);
                        _ = line.send(ToOwner::Pong(allowed));
                    }
                },
            }
        }
    }

    async fn handle_offer(&self, number: u64, offer: Offer, line: &Line) {
        let (lane, Offer { sender, outline, piece }) = (Lane::of(&offer), offer);
        let Incarnation { program, epoch } = sender;
        let base = piece.as_ref().filter(|_| lane == Lane::Base);
        let pause = base.map_or(Duration::ZERO, |(.., bytes)| self.pace_receiving(bytes.len()));
        if piece.as_ref().is_some_and(|(_, offset, _)| *offset >= BULK_FROM_BYTES) {
            self.until_unhushed().await;
        }
        // What it has of a part that the owner has given up must not count against the next.
        if piece.as_ref().is_some_and(|(it, offset, _)| *offset == 0 && !self.has_memory(it.bytes))
        {
            self.change(program, |entry| match &mut entry.held.duty {
                Duty::Standby(standby) if standby.epoch <= epoch => {
                    standby.partials[lane as usize] = None
                }
                _ => {}
            });
        }
        let offered_bytes = piece.as_ref().map_or(0, |(label, ..)| label.bytes);
        let piece = piece.filter(|(label, offset, _)| {
            *offset > 0 || label.bytes <= PART_BYTES_MAX && self.has_memory(label.bytes)
        });
        let refused_bytes = if piece.is_none() { offered_bytes } else { 0 };
        let whole = self.change(program, |Entry { held, .. }| {
            let Duty::Standby(standby) = &mut held.duty else { return None };
            match outline {
                Some(outline) => {
                    standby.handle_offer(epoch, line).then(|| held.chain.outline = outline)?
                }
                None => standby.is_fed_by(epoch).then_some(())?,
            }
            let (label, offset, bytes) = piece?;
            Some((label, standby.handle_piece(lane, label, offset, &bytes)?))
        });
        if let Some((label, object)) = whole {
            match self.verify_received(object).await {
                Ok(object) => self.change(program, |Entry { held, .. }| {
                    if matches!(&held.duty, Duty::Standby(standby) if standby.epoch == epoch) {
                        held.chain.add(Part { label, place: Place::Memory(object) });
                        match lane {
                            Lane::Newest => held.chain.received = Some(label.top),
                            Lane::Base => held.chain.received_base = Some(label.top),
                        }
                    }
                }),
                Err(error) => tracing::warn!(%program, %error, "its owner has sent a bad part"),
            }
        }
        let has = self.has_for(sender, lane, refused_bytes).map(|has| Has { pause, ..has });
        _ = line.send(ToOwner::Has(program, number, has));
    }

    /// A user may soon be waiting for it, so that is urgent.
    async fn verify_received(&self, object: image::Spool) -> Result<image::Source, Corrupt> {
        let is_quick = object.size() <= VERIFIED_IN_PLACE_BYTES_MAX;
        let verify = move || Ok(image::Layer::open(object.share()?)?.source().clone());
        if is_quick { verify() } else { self.layers.scheduler.run(Work::Restore, verify).await }
    }

    /// A standby with no room asks only for what is newer than the stored checkpoint.
    fn has_for(
        &self,
        Incarnation { program, epoch }: Incarnation,
        lane: Lane,
        refused_bytes: u64,
    ) -> Option<Has> {
        let (has_memory, book) = (self.has_memory(refused_bytes), self.shared.book.lock());
        let Entry { held, is_out_of_room, .. } = &**book.entries.get(&program)?;
        let Duty::Standby(standby) = &held.duty else { return None };
        let paths = held.chain.paths(&held.chain.outline.stored);
        standby.is_fed_by(epoch).then(|| Has {
            moments: paths.moments().filter(|it| *is_out_of_room || paths.is_here(*it)).collect(),
            on_the_store: paths.moments().filter(|it| paths.rests_on_store(*it)).collect(),
            partial: standby.partials[lane as usize].as_ref().map(|it| (it.0, it.1.size() as u64)),
            has_memory,
            pause: Duration::ZERO,
        })
    }

    /// Others' parts get an eighth of the executor's memory, and beyond that whatever it can spare. A heap may
    /// take minutes to arrive, and keeps out only other heaps meanwhile.
    fn has_memory(&self, bytes: u64) -> bool {
        let memory = self.layers.scheduler.memory();
        let share =
            Some(memory.capacity_bytes / 8).filter(|it| (1..IN_MEMORY_BYTES_MAX).contains(it));
        let used_bytes = {
            let book = self.shared.book.lock();
            book.standby_bytes - if bytes > LARGE_BYTES { 0 } else { book.arriving_heap_bytes }
        };
        let is_within_share = used_bytes < share.unwrap_or(IN_MEMORY_BYTES_MAX);
        is_within_share && memory.percent_with(bytes) < 95
            || share.is_some() && memory.can_spare(bytes)
    }

    fn handle_owner_gone(&self, program: ProgramId, line: &Line) {
        self.change(program, |Entry { held, .. }| {
            if held.line().is_some_and(|it| it.same_channel(line))
                && let Duty::Standby(standby) = &mut held.duty
            {
                standby.handle_owner_gone(Instant::now());
            }
        });
    }
}
