//! What the metadata knows of the generations in the store, and what follows from a listing of those.

use driftwood_checkpoint::{Generation, Sighting};
use driftwood_protocol::Tag;
use serde::{Deserialize, Serialize};

use super::Doubt;

/// Each is a mark, or a leader that failed to confirm its generation, with no success in between.
const NOTED_MAX: usize = 64;
/// Marks must push no note out, or its generation would pass for a rival's.
const MARKS_MAX: usize = NOTED_MAX / 4;
/// Room for a node that is down while the others get new disks, several times over.
const DISKS_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// No generation up to this number is a rival's: we have confirmed it, or an operator has claimed it.
    floor: u64,
    confirmed: Option<Sighting>,
    /// The disks that the metadata has been seen on, the latest last.
    disks: Vec<String>,
    /// Where its nodes listened then.
    addresses: Vec<String>,
    /// Later ones that we may have put, oldest first. A put can land after its leader has gone.
    noted: Vec<Generation>,
    /// Whether a store without generations was found to have layers that we never wrote.
    is_behind: bool,
}

/// Whether two [ids](super::MetadataDisks::ids) agree in every part that both have.
fn is_same_disk(one: &str, other: &str) -> bool {
    one.split('/').zip(other.split('/')).all(|(a, b)| a == b || a.is_empty() || b.is_empty())
}

impl Record {
    pub fn behind() -> Self {
        Self { is_behind: true, ..Self::default() }
    }

    /// The record of a cluster that has been given a store whose last generation is `newest`.
    pub fn claiming(&self, newest: Option<Generation>) -> Self {
        let floor = self.highest().max(newest.map_or(1, |it| it.number));
        Self { floor, ..Self::default() }
    }

    pub fn is_new(&self) -> bool {
        *self == Self::default()
    }

    pub fn floor(&self) -> u64 {
        self.floor
    }

    pub fn confirmed(&self) -> Option<Generation> {
        self.confirmed.as_ref().map(|it| it.generation)
    }

    /// The newest of `sightings` that another cluster has put.
    pub fn rival(&self, sightings: &[Sighting]) -> Option<Generation> {
        let generations = sightings.iter().map(|it| it.generation);
        generations.filter(|it| it.number > self.floor && !self.noted.contains(it)).max()
    }

    pub fn doubt(&self, sightings: &[Sighting], disks: &[String]) -> Option<Doubt> {
        let rival = self.rival(sightings);
        if rival.is_some() || self.is_behind {
            return Some(Doubt::Behind(rival));
        }
        // A store that was copied together with the metadata is not the original's.
        let is_same_store = self.confirmed.as_ref().is_some_and(|it| sightings.contains(it));
        (self.is_elsewhere(disks) && is_same_store).then_some(Doubt::Copied)
    }

    /// Whether the metadata has left all its disks at once. Its nodes get new ones one at a time.
    pub fn is_elsewhere(&self, disks: &[String]) -> bool {
        !disks.is_empty() && !self.disks.is_empty() && !self.was_on_any(disks)
    }

    pub fn was_on_any(&self, disks: &[String]) -> bool {
        disks.iter().any(|disk| self.disks.iter().any(|known| is_same_disk(known, disk)))
    }

    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    /// Whether the store lacks the generation that it was last seen to have.
    pub fn is_ahead_of(&self, sightings: &[Sighting]) -> bool {
        self.confirmed().is_some_and(|ours| sightings.iter().all(|it| it.generation != ours))
    }

    /// Returns the generation to put next. It is never an earlier leader's, which a copy may know too.
    pub fn note(&mut self, tag: Tag) -> Generation {
        if let Some(&unfinished) = self.noted.last().filter(|it| it.tag == tag) {
            return unfinished;
        }
        let next = Generation { number: self.highest().saturating_add(1), tag };
        self.noted.drain(..self.noted.len().saturating_sub(NOTED_MAX - 1));
        self.noted.push(next);
        next
    }

    /// The same for a mark by the leader with `tag`. A mark has no tag, so no leader ever confirms it.
    pub fn note_mark(&mut self, tag: Tag) -> Option<Generation> {
        let next = Generation { number: self.highest().saturating_add(1), tag: Tag::NONE };
        (self.confirmed()?.tag == tag && self.noted.len() < MARKS_MAX).then(|| {
            self.noted.push(next);
            next
        })
    }

    pub fn confirm(&mut self, sighting: Sighting, disks: Vec<String>, addresses: Vec<String>) {
        let floor = sighting.generation.number;
        // A copy that has a store of its own must not take the original's disks for its own.
        if !self.was_on_any(&disks) {
            self.disks.clear();
        }
        self.add_disks(disks);
        let disks = std::mem::take(&mut self.disks);
        *self = Self { floor, confirmed: Some(sighting), disks, addresses, ..Self::default() };
    }

    /// Notes new disks that serve beside a known one, and returns whether there are any.
    pub fn follow(&mut self, disks: Vec<String>) -> bool {
        let has_news = self.was_on_any(&disks) && disks.iter().any(|it| !self.disks.contains(it));
        has_news.then(|| self.add_disks(disks)).is_some()
    }

    pub fn add_disks(&mut self, disks: Vec<String>) {
        self.disks.retain(|known| !disks.iter().any(|disk| is_same_disk(known, disk)));
        self.disks.extend(disks);
        self.disks.drain(..self.disks.len().saturating_sub(DISKS_MAX));
    }

    pub fn highest(&self) -> u64 {
        self.noted.last().map_or(self.floor, |it| it.number)
    }
}
