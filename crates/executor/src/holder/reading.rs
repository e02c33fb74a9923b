//! Opens, merges and verifies the parts of a chain, wherever each is.

use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::{Trust, Urgency};
use driftwood_image::{self as image, Merger, Source};
use driftwood_protocol::feed::{Label, ToOwner};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Layer, Lineage, ProgramId, Span};
use tokio::time::sleep;

use super::chain::RUN_BYTES_MAX;
use super::held::Duty;
use super::part::{self, Part, Place, Point, total_bytes};
use super::{Entry, Holders};
use crate::layers::LayerError;
use crate::progress::{Wait, waiting_for};
use crate::retry::{PAUSE_MAX, PAUSE_MIN};
use crate::scheduler::{LARGE_BYTES, Work};

/// A chain that ends this few chunks before a checkpoint is quicker to replay from than the store is to read.
const NEAR_CHUNKS: u64 = 2_000;
/// A file that cannot be read, and is not known to be bad, is tried for this long before it is done without.
const UNREADABLE_FOR: Duration = Duration::from_millis(200);

/// A chain that a worker can be started from.
#[derive(Default)]
pub struct Opened {
    /// Base first.
    pub layers: Vec<image::Layer>,
    /// How many of them are newer than the stored checkpoint.
    pub drafts: u64,
    /// Those that came from elsewhere, for [`Holders::adopt`].
    pub fetched: Vec<Part>,
    /// Whether the last is a draft that was to stay in memory, which a sleeper's never is.
    pub is_unsettled: bool,
    /// A move's source goes on capturing, and the replica's first capture will build on this one.
    pub pin: Option<Arc<Moment>>,
}

impl Holders {
    /// The newest capture here that is later than the checkpoint of `lineage`, and `is_wanted`.
    pub fn newest(
        &self,
        program: ProgramId,
        lineage: &Lineage,
        is_wanted: impl Fn(&Point) -> bool,
    ) -> Option<Point> {
        let stored = &lineage.checkpoint.layers;
        // A replica's lineage is a copy that ends where the program happened to be, and has no open span.
        let has_ended = lineage.open_span().is_some() && !Safeguard::DraftGate.is_disabled();
        let is_within = |Point { moment, resume }: &Point| {
            let covers = |span: &Span| !has_ended || resume.from < span.range().end;
            lineage.passes_through(*moment)
                && lineage.spans.iter().any(|span| span.has_taken(*moment) && covers(span))
        };
        self.look(program, |it| it.chain.paths(stored)).newest(|it| is_within(it) && is_wanted(it))
    }

    /// The drafts that can be restored from here, with no more of the store than its `sound` layers.
    pub fn drafts(&self, program: ProgramId, sound: &[Layer]) -> Vec<Moment> {
        self.look(program, |it| it.chain.paths(sound)).points().map(|it| it.moment).collect()
    }

    /// The draft from which the program's next owner would go on, if this is a standby. Nobody borrows from any other.
    pub fn heirs_draft(&self, program: ProgramId, lineage: &Lineage) -> Option<Point> {
        let (is_standby, is_out_of_room) = match self.shared.book.lock().entries.get(&program) {
            Some(it) => (matches!(it.held.duty, Duty::Standby(_)), it.is_out_of_room),
            None => (false, false),
        };
        // One that still waits for its base proves nothing.
        let whole = self.look(program, |it| it.chain.paths(&[]));
        self.newest(program, lineage, |it| {
            is_standby && (is_out_of_room || whole.contains(it.moment))
        })
    }

    /// Whether the chain that ends in `top` is here.
    pub fn has(&self, program: ProgramId, top: Moment) -> bool {
        self.look(program, |it| it.chain.paths(&[])).contains(top)
    }

    /// Returns once `alternative` is the better lineage to restore: it can be had without the store and
    /// `wanted` cannot, and either the store is down or little lies between the two.
    pub async fn until_better(
        &self,
        program: ProgramId,
        wanted: &Lineage,
        alternative: Option<&Lineage>,
    ) {
        let chunks_here = |lineage: &Lineage| {
            let (layers, newest) =
                (&lineage.checkpoint.layers, self.newest(program, lineage, |_| true));
            let top = newest.map(|it| it.moment).or(layers.last().map(Layer::moment));
            let has_copies = layers.iter().all(|it| self.layers.cache.contains(&it.key(program)));
            let chunks = newest.map_or(lineage.checkpoint.chunks, |it| it.resume.chunks);
            (has_copies || top.is_some_and(|top| self.has(program, top)))
                .then_some((chunks, newest))
        };
        let (None, Some((chunks, draft))) =
            (chunks_here(wanted), alternative.and_then(chunks_here))
        else {
            return std::future::pending().await;
        };
        let is_near = draft.is_some() && wanted.checkpoint.chunks <= chunks + NEAR_CHUNKS;
        while !is_near && !self.layers.meters.is_store_down() {
            sleep(PAUSE_MIN).await;
        }
    }

    /// Opens the chain that ends in `top`. Whatever is missing here is taken from the `stored` checkpoint.
    pub async fn open(
        &self,
        program: ProgramId,
        top: Moment,
        stored: &[Layer],
    ) -> Result<Opened, LayerError> {
        let from_here = || async {
            loop {
                let path = self.look(program, |it| it.chain.paths(stored)).to(top);
                match self.open_path(program, &path.ok_or(LayerError::NotHeld)?, stored).await {
                    Err(LayerError::Replaced) => {}
                    opened => return opened,
                }
            }
        };
        match from_here().await {
            Err(LayerError::Unreadable) if stored.last().map(Layer::moment) == Some(top) => {}
            opened => return opened,
        }
        // A file may be readable again before the store is back, and may be the only good copy.
        let once_readable = async {
            sleep(UNREADABLE_FOR / 2).await;
            loop {
                match from_here().await {
                    Err(LayerError::Unreadable) => sleep(PAUSE_MAX).await,
                    opened => return opened,
                }
            }
        };
        let from_store = async {
            sleep(UNREADABLE_FOR).await;
            self.open_path(program, &Vec::from_iter(Part::stored(stored)), stored).await
        };
        tokio::select! {
            biased;
            opened = once_readable => opened,
            opened = from_store => opened,
        }
    }

    /// Returns once this executor has all of the `stored` checkpoint, which a replica has opened, or cannot get it.
    /// An open layer is only paged in, and that ends with its replica.
    pub async fn bring(&self, program: ProgramId, stored: &[Layer]) {
        let Some(top) = stored.last().filter(|_| self.layers.cache.keeps_copies()) else { return };
        if let Some(borrowing) = self.look(program, |it| it.borrowing.clone()) {
            borrowing.cancelled().await;
        }
        let path = self.look(program, |it| it.chain.paths(stored)).to(top.moment());
        for Part { label, place } in path.unwrap_or_default() {
            let Place::Store(layer) = place else { continue };
            let Ok(object) = self.layers.fetch_once(program, layer).await else { return };
            self.adopt(program, vec![Part { label, place: Place::Memory(object) }]);
        }
    }

    /// Takes in parts that a restore has fetched, so that they go to this disk.
    pub fn adopt(&self, program: ProgramId, parts: Vec<Part>) {
        self.change(program, |entry| parts.into_iter().for_each(|part| entry.held.chain.add(part)));
    }

    /// The same for a chain that a program is about to go on from. Borrowed drafts rest on parts that have
    /// yet to arrive, so nothing but a pin keeps them until then.
    pub fn adopt_opened(&self, program: ProgramId, opened: &mut Opened) {
        if let (Some(top), None) = (opened.fetched.last(), &opened.pin) {
            opened.pin = Some(self.change(program, |entry| entry.held.chain.pin(top.label.top)));
        }
        self.adopt(program, std::mem::take(&mut opened.fetched));
    }

    /// Reads every byte of the program's files, and drops those that are bad. Returns whether all were good.
    pub async fn verify(&self, program: ProgramId) -> bool {
        let files = self.look(program, |it| {
            Vec::from_iter(it.chain.parts().iter().filter(|part| part.is_on_disk()).cloned())
        });
        self.verify_parts(program, &files).await.is_ok()
    }

    pub(super) async fn verify_parts(
        &self,
        program: ProgramId,
        parts: &[Part],
    ) -> Result<(), LayerError> {
        self.open_files(program, parts, |source, _| image::Layer::open(source)).await.map(drop)
    }

    /// One layer that holds all from `after` up to `top`. It is in memory, and has been verified.
    pub async fn span(
        &self,
        program: ProgramId,
        after: Option<Moment>,
        top: Moment,
        stored: &[Layer],
    ) -> Result<Source, LayerError> {
        loop {
            let path = self.look(program, |it| it.chain.paths(stored)).to(top).unwrap_or_default();
            let first = path.iter().position(|part| part.label.after == after);
            match self.merge(program, &path[first.ok_or(LayerError::NotHeld)?..]).await {
                Err(LayerError::Replaced) => {}
                merged => return merged,
            }
        }
    }

    /// The same for some parts in a row. It goes from the top down, so that few stored ones are in memory at once.
    pub(super) async fn merge(
        &self,
        program: ProgramId,
        run: &[Part],
    ) -> Result<Source, LayerError> {
        let work = if total_bytes(run) > LARGE_BYTES { Work::Bulk } else { Work::Draft };
        self.merge_as(work, program, run).await
    }

    pub(super) async fn merge_as(
        &self,
        work: Work,
        program: ProgramId,
        mut run: &[Part],
    ) -> Result<Source, LayerError> {
        if let [Part { place: Place::Memory(object), .. }] = run {
            let object = object.clone();
            let verify = move || image::Layer::open(object.clone()).map(|_| object);
            return Ok(self.layers.scheduler.run(work, verify).await?);
        }
        let mut merger = None::<Merger>;
        while !run.is_empty() {
            let stored_bytes =
                |parts: &[Part]| total_bytes(parts.iter().filter(|it| it.stored_layer().is_some()));
            let first = (0..run.len()).find(|first| stored_bytes(&run[*first..]) <= RUN_BYTES_MAX);
            let parts;
            (run, parts) = run.split_at(first.unwrap_or(run.len() - 1));
            let sources = self.sources(program, parts).await?;
            let add = move || match merger {
                Some(merger) => merger.add_below(&sources),
                None => Merger::new(&sources),
            };
            merger = match self.layers.scheduler.run(work, add).await {
                // A merge verifies what it reads, but does not say which part was bad.
                Err(_) if !self.verify(program).await => {
                    return Err(self.why_unread(program, parts));
                }
                added => Some(added?),
            };
        }
        let merger = merger.ok_or(LayerError::NotHeld)?;
        Ok(self.layers.scheduler.run(work, || merger.finish()).await?.into())
    }

    /// The bytes of each part, which the reader is to check.
    pub(super) async fn sources(
        &self,
        program: ProgramId,
        parts: &[Part],
    ) -> Result<Vec<Source>, LayerError> {
        let verify_once = |source: Source, trust| match trust {
            Trust::Verified => Ok(source),
            Trust::Unknown => image::Layer::open(source.clone()).map(|_| source),
        };
        let mut files = self.open_files(program, parts, verify_once).await?.into_iter();
        let mut fetched = self.fetch(program, parts, Urgency::Bulk).await?.into_iter();
        let sources = parts.iter().filter_map(|part| match &part.place {
            Place::Disk => files.next(),
            Place::Memory(object) => Some(object.clone()),
            Place::Store(_) => fetched.next().map(|layer| layer.source().clone()),
        });
        Ok(sources.collect())
    }

    pub(super) async fn open_path(
        &self,
        program: ProgramId,
        path: &[Part],
        stored: &[Layer],
    ) -> Result<Opened, LayerError> {
        let top = &path[path.len() - 1];
        let pin = |entry: &mut Box<Entry>| entry.held.chain.pin(top.label.top);
        let pin = self.shared.book.lock().entries.get_mut(&program).map(pin);
        let mut files = self.open_files(program, path, crate::layers::open).await?.into_iter();
        let mut fetched = self.fetch(program, path, Urgency::User).await?.into_iter();
        let mut opened = Opened { pin, ..Opened::default() };
        for Part { label, place } in path {
            let layer = match place {
                Place::Disk => files.next().expect("each was opened"),
                Place::Memory(object) => image::Layer::reopen(object.clone())?,
                Place::Store(_) => {
                    let layer = fetched.next().expect("each was fetched");
                    opened
                        .fetched
                        .push(Part { label: *label, place: Place::Memory(layer.source().clone()) });
                    layer
                }
            };
            opened.layers.push(layer);
            opened.drafts += u64::from(Some(label.top) > stored.last().map(Layer::moment));
        }
        opened
            .fetched
            .retain(|it| matches!(&it.place, Place::Memory(it) if it.in_memory().is_some()));
        let settled = self.look(program, |it| it.chain.outline.settled);
        opened.is_unsettled =
            opened.drafts > 0 && top.is_in_memory() && Some(top.label.top) > settled;
        Ok(opened)
    }

    async fn fetch(
        &self,
        program: ProgramId,
        parts: &[Part],
        urgency: Urgency,
    ) -> Result<Vec<image::Layer>, LayerError> {
        let layers = Vec::from_iter(parts.iter().filter_map(Part::stored_layer));
        if layers.is_empty() {
            return Ok(Vec::new());
        }
        let fetched = self.layers.fetch(program, &layers, urgency).await?;
        for (layer, opened) in layers.iter().zip(&fetched) {
            self.set_unread(program, *layer, opened.source().fetcher().is_some());
        }
        Ok(fetched)
    }

    pub(super) fn set_unread(&self, program: ProgramId, layer: Layer, is_unread: bool) {
        if let Some(entry) = self.shared.book.lock().entries.get_mut(&program) {
            entry.held.unread.retain(|it| *it != layer);
            entry.held.unread.extend(is_unread.then_some(layer));
        }
    }

    /// For opening the layers of a program that is live here. Those that have been read need not be read again.
    pub async fn reopening<T>(&self, program: ProgramId, open: impl Future<Output = T>) -> T {
        let unread = || self.look(program, |held| held.unread.clone());
        let (before, opened) = (unread(), open.await);
        for layer in unread().into_iter().filter(|it| !before.contains(it)) {
            self.set_unread(program, layer, false);
        }
        opened
    }

    /// A checkpoint displaces the fallback, so it must not build on `layers` whose pages nobody has read.
    pub(super) async fn read_unread(
        &self,
        program: ProgramId,
        layers: &[Layer],
    ) -> Result<(), LayerError> {
        let unread = self.look(program, |held| held.unread.clone());
        for layer in unread {
            if layers.contains(&layer) {
                self.layers.fetch(program, &[layer], Urgency::Bulk).await?;
            }
            self.set_unread(program, layer, false);
        }
        Ok(())
    }

    /// Opens those of `parts` that are on disk. The chain forgets any that has gone, or has gone bad.
    async fn open_files<T: Send + 'static>(
        &self,
        program: ProgramId,
        parts: &[Part],
        open: fn(Source, Trust) -> Result<T, image::Corrupt>,
    ) -> Result<Vec<T>, LayerError> {
        let keys = Vec::from_iter(files(parts).map(|label| part::key(program, label)));
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let opened = waiting_for(Wait::Disk, self.layers.cache.open_copies(&keys, open)).await;
        opened.into_iter().collect::<Option<_>>().ok_or_else(|| self.why_unread(program, parts))
    }

    fn why_unread(&self, program: ProgramId, parts: &[Part]) -> LayerError {
        let is_gone = |label: &&Label| !self.layers.cache.contains(&part::key(program, label));
        let gone = Vec::from_iter(files(parts).filter(is_gone));
        gone.iter().for_each(|label| self.forget_file(program, label));
        if gone.is_empty() { LayerError::Unreadable } else { LayerError::Replaced }
    }

    pub(super) fn forget_file(&self, program: ProgramId, label: &Label) {
        self.change(program, |entry| {
            if entry.held.chain.parts().iter().any(|it| it.is_on_disk() && it.label == *label)
                && let Some(line) = entry.held.handle_lost(label)
            {
                _ = line.send(ToOwner::Changed(program));
            }
        });
    }
}

fn files(parts: &[Part]) -> impl Iterator<Item = &Label> {
    parts.iter().filter(|part| part.is_on_disk()).map(|part| &part.label)
}
