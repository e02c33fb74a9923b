//! One layer of a holder's chain, and the name of its file.
//!
//! The name is the label, so that a holder that restarts knows its chains from a listing:
//!
//! ```text
//!   programs/7/part-3.41.5012_3.20.5012_1800.96
//!                   └─ top ─┘ └ after ┘ └ resume: chunks, position
//! ```

use driftwood_image::Source;
use driftwood_protocol::feed::{Label, Resume};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::{Epoch, Layer, Position, ProgramId};

#[derive(Clone, Debug)]
pub struct Part {
    pub label: Label,
    pub place: Place,
}

/// Where a part's bytes are.
#[derive(Clone, Debug)]
pub enum Place {
    Disk,
    Memory(Source),
    /// The holder lacks them, but this layer of a stored checkpoint has them.
    Store(Layer),
}

/// A capture from which a program can be rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    pub moment: Moment,
    pub resume: Resume,
}

impl Part {
    /// The layers of a stored checkpoint.
    pub fn stored(layers: &[Layer]) -> impl Iterator<Item = Self> {
        layers.iter().scan(None, |below, &layer| {
            let (after, top) = (below.replace(layer.moment()), layer.moment());
            let label = Label { after, top, resume: None, bytes: layer.bytes };
            Some(Self { label, place: Place::Store(layer) })
        })
    }

    pub fn is_on_disk(&self) -> bool {
        matches!(self.place, Place::Disk)
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.place, Place::Memory(_))
    }

    pub fn stored_layer(&self) -> Option<Layer> {
        if let Place::Store(layer) = self.place { Some(layer) } else { None }
    }
}

pub fn total_bytes<'a>(parts: impl IntoIterator<Item = &'a Part>) -> u64 {
    parts.into_iter().map(|part| part.label.bytes).sum()
}

/// The label of `object`, which is the merge of `run`.
pub fn merged_label(run: &[Part], object: &Source) -> Label {
    let (first, last) = (run[0].label, run[run.len() - 1].label);
    Label { after: first.after, bytes: object.size() as u64, ..last }
}

pub fn key(program: ProgramId, label: &Label) -> String {
    let moment = |it: Moment| format!("{}.{}.{}", it.epoch.0, it.serial, it.capturer);
    let (top, after) = (moment(label.top), label.after.map(moment).unwrap_or_default());
    let resume = label.resume.map(|it| format!("{}.{}", it.chunks, it.from.0)).unwrap_or_default();
    format!("{}part-{top}_{after}_{resume}", program.prefix())
}

/// What the file with this key holds, if it is a part.
pub fn parse_key(key: &str, bytes: u64) -> Option<Label> {
    let fields = key.split_once("/part-")?.1.split('_');
    let fields =
        fields.map(|field| field.split_terminator('.').map(|it| it.parse().ok()).collect());
    let [top, after, resume]: [Vec<u64>; 3] =
        fields.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let moment = |numbers: &[u64]| {
        let &[epoch, serial, capturer] = numbers else { return None };
        Some(Moment { epoch: Epoch(epoch), serial, capturer: capturer.try_into().ok()? })
    };
    let after = if after.is_empty() { None } else { Some(moment(&after)?) };
    let resume = match resume[..] {
        [] => None,
        [chunks, from] => Some(Resume { chunks, from: Position(from) }),
        _ => return None,
    };
    Some(Label { after, top: moment(&top).filter(|top| Some(*top) > after)?, resume, bytes })
}
