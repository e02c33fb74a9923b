//! A restore on an executor that lacks the chain reads it from one that has it.
//!
//! What is newer than the stored checkpoint comes whole, since only holders have it. The rest is
//! [paged in](crate::paging). The lender keeps its parts open for as long as the connection lasts.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_checkpoint::{Ciphertext, Error, Stride, Turn, Urgency};
use driftwood_image as image;
use driftwood_net::{Inbound, Network, Outbound, within};
use driftwood_protocol::feed::{Call, Label};
use driftwood_protocol::{Checkpoint, ClusterId, Layer, Lineage, ProgramId};
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use super::part::{self, Part, Place, Point, total_bytes};
use super::peer::{SILENCE_MAX, dial};
use super::{Holders, Opened};
use crate::layers::LayerError;
use crate::paging::{Download, Origin, Remote};
use crate::retry::{PAUSE_MAX, PAUSE_MIN};
use crate::scheduler::Work;

/// A borrower's reads may wait their turn behind those of a store that is silent.
const IDLE_MAX: Duration = Duration::from_secs(30);
/// A user may be waiting, and there are other sources.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const ANSWER_BYTES_MAX: usize = Stride::NEAR.unit_bytes;
/// A page that a user waits for queues behind so many answers.
const QUESTIONS_AT_ONCE: usize = 4;

/// A holder that has answered with its chain.
pub struct Lender {
    source: String,
    labels: Vec<Label>,
    /// It closes when the lender fails. The store's lanes bound how many are asked at once.
    questions: mpsc::UnboundedSender<(Question, oneshot::Sender<Bytes>)>,
    _task: AbortOnDropHandle<Option<Infallible>>,
}

/// One of its parts.
struct Lent(Arc<Lender>, usize);

impl Holders {
    /// The executors at these `addresses` should have the program's chain.
    pub fn set_lenders(&self, program: ProgramId, addresses: Vec<String>) {
        self.change(program, |entry| entry.held.lenders = addresses);
    }

    /// The same for a replica. Until the result is dropped, they are remembered here with all that it borrows, although
    /// this executor may have no duty to the program.
    pub fn expect_replica(&self, program: ProgramId, addresses: Vec<String>) -> Arc<()> {
        let claim = Arc::new(());
        self.change(program, |entry| {
            (entry.held.lenders, entry.replica) = (addresses, Arc::downgrade(&claim));
        });
        claim
    }

    /// Waits for a holder that has the chain, for as long as most of that is missing here, or some
    /// is and the store is down. It drops `asking` once none is likely to answer soon.
    pub async fn find_lender(
        &self,
        network: &(Arc<dyn Network>, ClusterId),
        program: ProgramId,
        lineage: &Lineage,
        asking: DropGuard,
    ) -> Lender {
        let stored = &lineage.checkpoint.layers;
        let (has_lenders, path) = self.look(program, |held| {
            (
                !held.lenders.is_empty(),
                stored.last().and_then(|top| held.chain.paths(stored).to(top.moment())),
            )
        });
        let is_missing = |it: &&Part| {
            it.stored_layer().is_some_and(|it| !self.layers.cache.contains(&it.key(program)))
        };
        let missing_bytes = total_bytes(path.iter().flatten().filter(is_missing));
        let lacks_most = match &path {
            Some(path) => 2 * missing_bytes > total_bytes(path),
            None if lineage.spans.iter().all(|span| span.to.is_none()) => false,
            None => self.newest(program, lineage, |_| true).is_none(),
        };
        let mut asking = Some(asking).filter(|_| lacks_most && has_lenders);
        if !has_lenders || !lacks_most && missing_bytes == 0 {
            return std::future::pending().await;
        }
        while !(lacks_most || self.layers.meters.is_store_down()) {
            sleep(PAUSE_MIN).await;
        }
        let mut is_last_resort = false;
        loop {
            if let Some(lender) = self.ask_lenders(network, program, lineage, is_last_resort).await
            {
                return lender;
            }
            asking.take();
            sleep(PAUSE_MAX).await;
            // One that is shunned may only have paused.
            is_last_resort = self.layers.meters.is_store_down();
        }
    }

    /// Asks each holder once, and returns the first that has the chain.
    pub async fn ask_lenders(
        &self,
        (network, cluster): &(Arc<dyn Network>, ClusterId),
        program: ProgramId,
        lineage: &Lineage,
        is_last_resort: bool,
    ) -> Option<Lender> {
        let addresses = self.look(program, |held| held.lenders.clone());
        let ask = async |address: &String| {
            let source = format!("{} at {address}", program.prefix());
            (is_last_resort || !self.layers.downloads.shuns(&source)).then_some(())?;
            let (mut inbound, mut outbound) =
                dial(&**network, *cluster, address, Call::Pages).await.ok()?;
            outbound.send(&(program, &lineage.checkpoint, &lineage.spans)).await.ok()?;
            let labels: Vec<Label> = inbound.recv().await.ok()?;
            let (questions, asked) = mpsc::unbounded_channel();
            let _task = AbortOnDropHandle::new(tokio::spawn(converse(inbound, outbound, asked)));
            Some(Lender { source, labels, questions, _task })
        };
        let mut answers = FuturesUnordered::new();
        for address in &addresses {
            answers.push(timeout(SILENCE_MAX, ask(address)));
        }
        while let Some(answer) = answers.next().await {
            if let Ok(Some(lender)) = answer {
                return Some(lender);
            }
        }
        None
    }

    /// Opens the lender's chain as far as its last draft that `is_wanted`, or else as far as `stored`.
    pub async fn borrow(
        &self,
        program: ProgramId,
        lender: Lender,
        stored: &[Layer],
        is_wanted: impl Fn(&Point) -> bool,
    ) -> Option<(Option<Point>, Opened)> {
        let (lender, top) = (Arc::new(lender), stored.last().map(Layer::moment));
        for layer in stored {
            self.set_unread(program, *layer, true);
        }
        let open = async {
            let tops = std::iter::once(None).chain(lender.labels.iter().map(|it| Some(it.top)));
            let old = tops.into_iter().position(|it| it == top).ok_or(LayerError::NotHeld)?;
            let point =
                |it: &Label| Some(Point { moment: it.top, resume: it.resume? }).filter(&is_wanted);
            let new = lender.labels[old..]
                .iter()
                .rposition(|it| point(it).is_some())
                .map_or(0, |it| it + 1);
            let draft = lender.labels[old..old + new].last().and_then(point);
            Ok((draft, self.open_lent(program, &lender, old, new).await?))
        };
        let shun = |error: &LayerError| {
            tracing::warn!(lender.source, %error, "cannot restore from a holder");
            self.layers.downloads.shun(&lender.source);
        };
        open.await.inspect_err(shun).ok()
    }

    /// Opens the chain that a sleeper rests on: a lender's parts as far as `checkpoint`, and from there to
    /// any `draft` those that are here, which never give way.
    pub async fn borrow_below(
        &self,
        network: &(Arc<dyn Network>, ClusterId),
        program: ProgramId,
        checkpoint: &Checkpoint,
        draft: Option<Point>,
    ) -> Option<Opened> {
        let stored = &checkpoint.layers;
        let lineage = Lineage { checkpoint: checkpoint.clone(), ..Lineage::default() };
        let asking = CancellationToken::new().drop_guard();
        let lender = self.find_lender(network, program, &lineage, asking).await;
        let mut own = match draft {
            Some(draft) => {
                let mut path = self.look(program, |it| it.chain.paths(stored)).to(draft.moment)?;
                let top = stored.last().map(Layer::moment);
                path.drain(..path.iter().position(|part| part.label.after == top)?);
                self.open_path(program, &path, stored).await.ok()?
            }
            None => Opened::default(),
        };
        let (_, lent) = self.borrow(program, lender, stored, |_| false).await?;
        own.layers.splice(..0, lent.layers);
        Some(own)
    }

    /// Opens the `old` parts that make the stored checkpoint, and the `new` ones that follow.
    async fn open_lent(
        &self,
        program: ProgramId,
        lender: &Arc<Lender>,
        old: usize,
        new: usize,
    ) -> Result<Opened, LayerError> {
        let stride = lent_stride(self.layers.cache.store().stride());
        let open = |index: usize| async move {
            let (label, source) = (lender.labels[index], lender.source.clone());
            let origin = Arc::new(Lent(lender.clone(), index));
            let remote = Remote {
                object: None,
                source,
                key: part::key(program, &label),
                bytes: label.bytes,
                origin,
                stride,
            };
            let download = Download::begin(&self.layers, remote, Urgency::User).await?;
            let layer = match index < old {
                true => download.clone().open(index + 1 == old + new).await?,
                false => download.hurry().await?,
            };
            Ok::<_, LayerError>((layer, (label, download)))
        };
        let (layers, mut downloads): (Vec<image::Layer>, Vec<_>) =
            try_join_all((0..old + new).map(open)).await?.into_iter().unzip();
        let fetched = downloads.drain(old..).zip(&layers[old..]);
        let fetched = fetched
            .map(|((label, _), layer)| Part { label, place: Place::Memory(layer.source().clone()) })
            .collect();

        let (holders, borrowing) = (self.clone(), CancellationToken::new());
        self.change(program, |entry| entry.held.borrowing = Some(borrowing.clone()));
        tokio::spawn(async move {
            let _borrowing = borrowing.drop_guard();
            let parts = downloads.into_iter().map(|(label, download)| async move {
                download.finish().await.map(|object| Part { label, place: Place::Memory(object) })
            });
            holders.adopt(program, try_join_all(Vec::from_iter(parts)).await.unwrap_or_default());
        });
        Ok(Opened { layers, drafts: new as u64, fetched, is_unsettled: new > 0, pin: None })
    }

    pub(super) async fn lend(self, mut inbound: Inbound, mut outbound: Outbound) -> io::Result<()> {
        let (program, checkpoint, spans) = timeout(SILENCE_MAX, inbound.recv()).await??;
        let lineage = Lineage { checkpoint, spans, ..Lineage::default() };
        let newest = self.newest(program, &lineage, |_| true).map(|it| it.moment);
        let top = newest.or(lineage.checkpoint.layers.last().map(Layer::moment));
        let Some(path) = top.and_then(|top| self.look(program, |it| it.chain.paths(&[])).to(top))
        else {
            return Ok(());
        };
        let (mut labels, mut parts) = (Vec::new(), Vec::new());
        for (part, object) in
            path.iter().zip(self.sources(program, &path).await.map_err(io::Error::other)?)
        {
            labels.push(Label { bytes: object.size() as u64, ..part.label });
            let (keys, key) = (self.layers.cache.store().keys(), part::key(program, &part.label));
            parts.push(Arc::new(Ciphertext::new(keys, &key, object).map_err(io::Error::other)?));
        }
        outbound.send(&labels).await?;
        loop {
            let (index, range): Question = timeout(IDLE_MAX, inbound.recv()).await??;
            let part = parts.get(index).filter(|_| range.len() <= ANSWER_BYTES_MAX);
            let part = part.cloned().ok_or(io::ErrorKind::InvalidInput)?;
            let bytes = self.layers.scheduler.run(Work::Restore, move || part.read(range)).await;
            if bytes.is_err() {
                drop((inbound, outbound));
                self.verify(program).await;
                return bytes.map(drop);
            }
            timeout(IDLE_MAX, outbound.send(&bytes?)).await??;
        }
    }
}

/// Units are no larger than the store's, and each question takes as many of them as fit in an answer.
fn lent_stride(store: Stride) -> Stride {
    let unit_bytes = store.unit_bytes.min(ANSWER_BYTES_MAX);
    Stride { unit_bytes, units: ANSWER_BYTES_MAX / unit_bytes, at_once: QUESTIONS_AT_ONCE }
}

/// The number of a part, and a range of its ciphertext.
type Question = (usize, std::ops::Range<usize>);

#[async_trait]
impl Origin for Lent {
    async fn read(
        &self,
        offset: usize,
        buffer: &mut [u8],
        _: &Turn,
    ) -> Result<io::Result<()>, Error> {
        let (answer, answered) = oneshot::channel();
        _ = self.0.questions.send(((self.1, offset..offset + buffer.len()), answer));
        let bytes = answered.await.ok().filter(|bytes| bytes.len() == buffer.len());
        Ok(bytes
            .map(|it| buffer.copy_from_slice(&it))
            .ok_or(io::ErrorKind::ConnectionAborted.into()))
    }
}

/// Asks without waiting for earlier answers, which come in order.
async fn converse(
    mut inbound: Inbound,
    mut outbound: Outbound,
    mut questions: mpsc::UnboundedReceiver<(Question, oneshot::Sender<Bytes>)>,
) -> Option<Infallible> {
    let (sent, mut awaited) = mpsc::unbounded_channel();
    let ask = async {
        loop {
            let (question, answer) = questions.recv().await?;
            sent.send(answer).ok()?;
            outbound.send(&question).await.ok()?;
        }
    };
    let listen = async {
        loop {
            let answer: oneshot::Sender<Bytes> = awaited.recv().await?;
            _ = answer.send(within(&mut ANSWER_WITHIN.clone(), inbound.recv()).await.ok()?.ok()?);
        }
    };
    tokio::select! {
        biased;
        ended = ask => ended,
        ended = listen => ended,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_fills_an_answer_whatever_the_stores_unit() {
        for unit_bytes in [256, 1_000, ANSWER_BYTES_MAX, 2 << 20] {
            let stride = lent_stride(Stride { unit_bytes, ..Stride::NEAR });
            let asked = stride.unit_bytes * stride.units;
            assert!(stride.unit_bytes <= unit_bytes);
            assert!(asked <= ANSWER_BYTES_MAX && asked + stride.unit_bytes > ANSWER_BYTES_MAX);
        }
    }
}
