//! Reads the end of a journal that cannot be replayed, for what a rewind must not forget.
//!
//! The records say all that the program was sent. They do not say how many streams it opened.

use std::collections::BTreeMap;

use driftwood_protocol::Boot;
use driftwood_protocol::link::Serials;
use driftwood_protocol::rewind::{CARRIED_MAX, CHOICES_MAX, Carried, RECENT_NAMES_MAX, Sighting};
use driftwood_protocol::trace::Note;
use driftwood_protocol::turn::{Cause, TurnNumber};

use crate::chunk::records_in;
use crate::format::{Convert, decode_whole, stored};
use crate::host::{
    Arrival, Gathering, Mark, Streams, decode_changes, decode_firings, decode_watched,
    fingerprint_of, last_of_keys,
};
use crate::record::Record;

/// More streams than a program opens between two checkpoints. A serial that is skipped does no harm.
const UNKNOWN_STREAMS: u64 = 1 << 32;

/// Takes what has been `seen` at a checkpoint to the end of the `chunks` that follow it.
pub fn skim(seen: &mut Sighting, chunks: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let mut serials = BTreeMap::from_iter(seen.carried.serials.drain(..));
    seen.route.into_iter().for_each(|it| _ = serials.entry(it).or_default());
    for chunk in chunks {
        for record in records_in(chunk.as_ref()) {
            let carried = &mut seen.carried;
            match record {
                Record::Network(Arrival::Connection { anchor, serial }) => {
                    serials.entry(anchor).or_default().ingress = serial;
                }
                Record::Network(Arrival::TurnAway { anchor, serial }) => {
                    let last = &mut serials.entry(anchor).or_default().ingress;
                    *last = serial.max(*last);
                }
                Record::Network(Arrival::Resumable { anchor, serial, claim, .. }) => {
                    serials.entry(anchor).or_default().ingress = serial;
                    let name = claim.is_new.then(|| fingerprint_of(claim.name));
                    carried.recent_names.iter_mut().for_each(|it| it.extend(name));
                    carried.recent_names.take_if(|it| it.len() > RECENT_NAMES_MAX);
                }
                Record::Network(
                    Arrival::FromParent { anchor, serial, key, .. }
                    | Arrival::OvertakenCall { anchor, serial, key },
                ) => {
                    serials.entry(anchor).or_default().ingress = serial;
                    carried.parents_calls.push(key.to_owned());
                }
                Record::Network(Arrival::Route(Some(it))) => _ = serials.entry(it).or_default(),
                Record::Network(Arrival::AnchorLost(it)) => _ = serials.remove(&it),
                Record::Network(Arrival::KeepName(name)) => carried.late_names.push(name),
                Record::Fired(bytes) => {
                    let firings = decode_firings(bytes).unwrap_or_default();
                    carried.firings.extend(&firings);
                    seen.watched.handle_firings(&firings.last);
                }
                Record::Copy { id, changes, gathering: Gathering::Unnamed } => {
                    let changes = decode_changes(changes).unwrap_or_default();
                    for (path, _) in changes.iter().filter(|it| it.1.ends_file()) {
                        seen.placed.add(id, path, TurnNumber(carried.last_turn.saturating_add(1)));
                    }
                }
                Record::Watched(bytes) => seen.watched = decode_watched(bytes).unwrap_or_default(),
                Record::Note(bytes) if matches!(decode_whole(bytes), Ok(Note::Called { .. })) => {
                    carried.effects += 1;
                    seen.issued_effects += 1;
                }
                Record::Network(Arrival::ParentsCalls(bytes)) => {
                    let mut streams = Streams::default();
                    _ = streams.inherit_parents_calls(bytes);
                    (carried.parents_calls, carried.late_names) = streams.last_calls_and_names();
                    carried.recent_names = streams.recent_names(0);
                }
                Record::Predecessor(bytes) => serials.extend(serials_of(bytes).unwrap_or_default()),
                Record::Turn(mark) => handle_mark(seen, mark),
                _ => {}
            }
        }
        seen.chunks += 1;
    }
    serials.values_mut().for_each(|it| it.egress = it.egress.saturating_add(UNKNOWN_STREAMS));
    let carried = &mut seen.carried;
    carried.serials = serials.into_iter().collect();
    carried.parents_calls = last_of_keys(std::mem::take(&mut carried.parents_calls), CARRIED_MAX);
    carried.late_names.drain(..carried.late_names.len().saturating_sub(CARRIED_MAX));
    carried.recent_names.iter_mut().for_each(|names| {
        names.sort_unstable();
        names.dedup();
    });
    seen.is_unfinished = true;
}

/// The alarms that `chunk` says have fired, by the hashes of their ids, and when.
pub fn firings_in(chunk: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    records_in(chunk).flat_map(|record| match record {
        Record::Fired(bytes) => decode_firings(bytes).unwrap_or_default().last,
        _ => Vec::new(),
    })
}

fn serials_of(predecessor: &[u8]) -> Option<BTreeMap<Boot, Serials>> {
    let (stored::Predecessor { serials, .. }, _) = postcard::take_from_bytes(predecessor).ok()?;
    Convert::load(serials).ok()
}

fn handle_mark(seen: &mut Sighting, mark: Mark) {
    seen.unmarked = None;
    let Carried { last_turn, last_timers_turn, effects, .. } = &mut seen.carried;
    match mark {
        Mark::Turn(turn) => {
            *last_turn = turn.number.0.max(*last_turn);
            seen.turns.drain(..seen.turns.len().saturating_sub(CHOICES_MAX - 1));
            seen.turns.push((turn, Some(seen.chunks)));
            if turn.cause == Cause::Timer {
                *last_timers_turn = turn.number.0;
            }
        }
        Mark::Finish { took_ms, .. } => {
            seen.turns.last_mut().into_iter().for_each(|it| it.0.took_ms = Some(took_ms));
        }
        Mark::Count { used, last_of_timer } => {
            (*last_turn, *last_timers_turn) = (used.max(*last_turn), last_of_timer);
        }
        Mark::Effects(count) => *effects = count.saturating_add(seen.issued_effects),
        Mark::Timer => *last_timers_turn = *last_turn,
        Mark::Rest { .. } | Mark::Join | Mark::Wake => {}
    }
}
