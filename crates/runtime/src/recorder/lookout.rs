//! Watches a replay for one turn, and for all that the program did from there on.

use driftwood_protocol::alarms::PENDING_MAX;
use driftwood_protocol::fork::EFFECTS_LISTED_MAX;
use driftwood_protocol::rewind::{CHOICES_MAX, Carried, Firings, Sighting, Unmarked};
use driftwood_protocol::turn::TurnNumber;

use crate::host::{Arrival, Host, hash_of_alarm};
use crate::record::Record;

pub(crate) struct Lookout {
    /// With none, it is the last.
    sought: Option<TurnNumber>,
    seen: Sighting,
    /// Whether the last record was an alarm's request, in a journal of a level that notes no firings. The next says
    /// which alarm that was.
    is_firing: bool,
    unmarked: Unmarked,
    writes_to_users: u64,
}

impl Lookout {
    /// For a program that has so many `chunks` behind it.
    pub fn new(sought: Option<TurnNumber>, chunks: u64, host: &mut Host) -> Self {
        let seen = Sighting { chunks, effects: host.net.watch_effects(), ..Sighting::default() };
        let (unmarked, writes_to_users) = (Unmarked::default(), host.net.streams.writes_to_users());
        let mut this = Self { sought, seen, is_firing: false, unmarked, writes_to_users };
        this.note_turn(host);
        this
    }

    /// The record is about to be applied.
    pub fn handle_record(&mut self, record: Record<'_>, host: &Host) {
        let was_firing = std::mem::take(&mut self.is_firing);
        match record {
            Record::SetAlarm { id, .. } | Record::RemoveAlarm { id } if was_firing => {
                let firing = Firings::of(hash_of_alarm(id), host.clock.wall() / 1_000_000);
                self.seen.carried.firings.extend(&firing);
            }
            Record::Network(arrival) => {
                self.is_firing =
                    host.turns.rested_at.is_none() && matches!(arrival, Arrival::Alarm(_));
                if host.turns.rested_at.is_none() && host.exit_code().is_none() {
                    self.note_unmarked_inputs(host.net.streams.inputs_in(arrival));
                }
            }
            _ => {}
        }
    }

    pub fn handle_chunk_end(&mut self, host: &mut Host) {
        self.seen.chunks += 1;
        self.note_turn(host);
        let writes = host.net.streams.writes_to_users();
        if std::mem::replace(&mut self.writes_to_users, writes) != writes {
            self.unmarked.after_output = Some(self.seen.chunks);
        }
        let mut new = host.net.watch_effects();
        let room = EFFECTS_LISTED_MAX.saturating_sub(self.seen.effects.len());
        self.seen.unlisted_effects += new.drain(room.min(new.len())..).len() as u64;
        self.seen.effects.append(&mut new);

        let turns = &host.turns;
        let has_passed = self.sought.is_some_and(|it| it < turns.next_number());
        if turns.rested_at.is_some() && turns.chunks_since_rest == 0 && !has_passed {
            self.forget_deeds();
        }
    }

    pub fn finish(self, host: &Host) -> Sighting {
        let Self { mut seen, unmarked, .. } = self;
        seen.carried.firings.extend(&host.firings);
        let turns = &host.turns;
        let is_in_last_turn = turns.chunks_since_turn == Some(turns.chunks_since_rest);
        Sighting {
            is_unfinished: turns.under_way().is_some()
                || host.exit_code().is_some() && is_in_last_turn,
            is_joined: turns.is_joined,
            has_copy_since_rest: turns.has_copy_since_rest,
            placed: host.placed.clone(),
            alarms: host.alarms.pending().take(PENDING_MAX).collect(),
            watched: host.watched.clone(),
            rested_after: seen.chunks.saturating_sub(turns.chunks_since_rest),
            unmarked: turns.rested_at.is_none().then_some(unmarked),
            issued_effects: host.net.issued_effects(),
            route: host.net.streams.route(),
            wall_ms: host.clock.wall() / 1_000_000,
            carried: Carried {
                last_turn: turns.next_number().0 - 1,
                last_timers_turn: turns.last_of_timer,
                effects: host.all_effects(),
                ..host.net.streams.carry_over_rewind(host.spec(), host.clock.now(), seen.carried)
            },
            ..seen
        }
    }

    fn note_turn(&mut self, host: &Host) {
        let Some(turn) = host.turns.last else { return };
        let chunks = host.turns.chunks_since_turn.and_then(|it| self.seen.chunks.checked_sub(it));
        let Sighting { turns, sought, .. } = &mut self.seen;
        turns.pop_if(|(known, _)| known.number == turn.number);
        turns.drain(..turns.len().saturating_sub(CHOICES_MAX - 1));
        turns.push((turn, chunks));
        if self.sought.is_none_or(|it| it == turn.number) {
            *sought = Some(turn).zip(chunks);
        }
    }

    fn note_unmarked_inputs(&mut self, count: u32) {
        let before_input = Some(self.seen.chunks);
        if count > 0 && self.unmarked.before_input == before_input {
            self.unmarked.has_several = true;
        } else if count > 0 {
            self.unmarked = Unmarked { before_input, has_several: count > 1, after_output: None };
            self.forget_deeds();
        }
    }

    /// All that it has done so far is before the moment.
    fn forget_deeds(&mut self) {
        let Sighting { effects, unlisted_effects, carried, .. } = &mut self.seen;
        (*effects, *unlisted_effects, *carried) = Default::default();
    }
}
