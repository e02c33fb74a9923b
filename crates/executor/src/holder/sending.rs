//! Sends a standby some parts as one, a piece at a time, in either lane.

use std::time::Duration;

use driftwood_image::{Corrupt, Source};
use driftwood_protocol::feed::{Has, Offer, Outline};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep_until};

use super::feed::Feed;
use super::held::Lane;
use super::part::{Part, merged_label};
use super::peer::Answer;
use super::throttle::Need;
use super::{Holders, window};
use crate::layers::LayerError;
use crate::scheduler::{Ticket, Work};

/// The pieces from this far into a part give way to failovers, at both ends.
pub const BULK_FROM_BYTES: u64 = 1 << 20;
/// What a piece of a base may cost a core, which is about a megabyte. Its wait is fixed at the pace of that moment, and
/// with a dozen senders at the slowest pace that is three seconds.
const BASE_PIECE_CORE_TIME: Duration = Duration::from_millis(10);

/// The right to send bulk, which is [`Work::Seed`] or [`Work::Base`].
pub struct Seat<'a> {
    ticket: Ticket,
    _turn: MutexGuard<'a, ()>,
}

impl Feed {
    pub(super) async fn take_seat(&self, lane: Lane) -> Seat<'_> {
        let work = if lane == Lane::Base { Work::Base } else { Work::Seed };
        self.holders.until_unhushed().await;
        let _turn = self.gauge.peer.seeding[lane as usize].lock().await;
        Seat { ticket: self.holders.layers.scheduler.admit(work).await, _turn }
    }

    /// Sends `run` from where the standby has got to. A base goes with no `outline`.
    pub(super) async fn send(
        &self,
        mut answer: Answer,
        outline: Option<&Outline>,
        run: &[Part],
        seat: Option<&Seat<'_>>,
    ) -> Option<Answer> {
        answer.has.as_ref().filter(|has| has.has_memory || has.partial.is_some())?;
        let (program, holders, peer) = (self.sender.program, &self.holders, &self.gauge.peer);
        let (began, work) = (Instant::now(), seat.map(|it| it.ticket.work()));
        let object = match (run, work) {
            ([_], _) => holders.sources(program, run).await.map(|mut all| all.remove(0)),
            // In the background of a busy executor, each merge would take seconds.
            (_, Some(Work::Seed)) => holders.merge_as(Work::Restore, program, run).await,
            // Its seat stands for part of the link, which would be idle while it queued with routine merges.
            (_, Some(_)) => holders.merge_as(Work::Draft, program, run).await,
            (_, None) => holders.merge(program, run).await,
        };
        let object = match object {
            Err(LayerError::Replaced) => return Some(answer),
            object => {
                object.inspect_err(|error| tracing::warn!(%error, "cannot feed a standby")).ok()?
            }
        };
        let (label, merged) = (merged_label(run, &object), began.elapsed());
        let offset_in =
            |has: &Has| has.partial.filter(|(it, _)| *it == label).map(|(_, offset)| offset);
        let mut offset = offset_in(answer.has.as_ref()?).or(Some(0));
        let mut not_before = began;
        while let Some(from) = offset {
            if from >= BULK_FROM_BYTES {
                holders.until_unhushed().await;
            }
            let share =
                work.map(|it| peer.window.lock().bytes() / holders.layers.scheduler.running(it));
            let most = match outline {
                Some(_) => usize::MAX,
                None => holders.layers.scheduler.bytes_in(BASE_PIECE_CORE_TIME),
            };
            let wanted = share.map_or(window::BYTES_MIN, |it| it.min(most));
            let Ok(bytes) = self.read(&object, from, wanted).await else { break };
            if outline.is_none() {
                sleep_until(not_before.max(Instant::now() + holders.pace_sending(bytes.len())))
                    .await;
            }
            holders.layers.meters.fed_bytes.add(bytes.len());
            holders.layers.meters.count_sent(&peer.address, bytes.len());
            let (is_full, sent_at) = (share == Some(bytes.len()), Instant::now());
            let piece = Some((label, from, bytes));
            answer =
                peer.offer(Offer { sender: self.sender, outline: outline.cloned(), piece }).await?;
            peer.window.lock().handle_answer(sent_at.elapsed(), is_full);
            let has = answer.has.as_ref()?;
            offset = offset_in(has).filter(|offset| *offset > from);
            not_before = sent_at + has.pause;
        }
        if outline.is_none() {
            sleep_until(not_before).await;
        }
        let has = answer.has.as_ref()?;
        if seat.is_some() {
            let (took, window) = (began.elapsed(), peer.window.lock().bytes());
            tracing::debug!(
                ?work,
                parts = run.len(),
                label.bytes,
                ?merged,
                ?took,
                window,
                "sent a part"
            );
        }
        if has.moments.contains(&label.top) || has.on_the_store.contains(&label.top) {
            return Some(answer);
        }
        if has.has_memory && run[0].is_on_disk() {
            holders.verify(program).await;
        }
        None
    }

    async fn read(
        &self,
        object: &Source,
        offset: u64,
        bytes: usize,
    ) -> Result<bytes::Bytes, Corrupt> {
        let from = usize::try_from(offset).unwrap_or(usize::MAX).min(object.size());
        let (range, object) = (from..object.size().min(from + bytes), object.clone());
        Ok(match object.in_memory() {
            Some(_) => object.read(range)?,
            None => {
                self.holders.layers.scheduler.run(Work::Restore, move || object.read(range)).await?
            }
        })
    }
}

impl Holders {
    fn pace_sending(&self, bytes: usize) -> Duration {
        let (time, need) = (self.layers.scheduler.core_time(bytes), self.need_for_bases());
        self.shared.book.lock().sent_bases.handle_piece(Instant::now(), time, need)
    }

    pub(super) fn pace_receiving(&self, bytes: usize) -> Duration {
        let (time, need) = (self.layers.scheduler.core_time(bytes), self.need_for_bases());
        self.shared.book.lock().received_bases.handle_piece(Instant::now(), time, need)
    }

    fn need_for_bases(&self) -> Need {
        match self.layers.scheduler.running(Work::Seed) {
            _ if self.layers.meters.is_store_down() => Need::Most,
            0 => Need::Usual,
            _ => Need::Least,
        }
    }
}
