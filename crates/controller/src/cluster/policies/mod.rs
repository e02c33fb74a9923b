//! Reasons to give a program an executor, or another one.
//!
//! A policy is told facts, reads the [`Fleet`](super::fleet::Fleet), and returns [`Wish`]es. It never chooses an
//! executor for itself without the [placer](super::placer)'s consent, and it can change nothing but its own state.

pub mod crowding;
pub mod evacuation;
pub mod load_sharing;
pub mod races;
pub mod rebalancing;
pub mod recovery;
pub mod requests;
pub mod shedding;
pub mod slowness;
pub mod standbys;
pub mod stragglers;
pub mod stranded;
pub mod thrift;
pub mod victims;
pub mod wakes;

use std::time::Duration;

use super::placer::Wish;

/// Those that have any state.
pub struct Policies {
    pub recovery: recovery::Recovery,
    pub victims: victims::Victims,
    pub slow_machines: slowness::SlowMachines,
    pub races: races::Races,
    pub stragglers: stragglers::Stragglers,
    pub stranded: stranded::Stranded,
    pub wakes: wakes::Wakes,
    pub load_sharing: load_sharing::LoadSharing,
    pub rebalancer: rebalancing::Rebalancer,
    pub thrift: thrift::Thrift,
    pub standbys: standbys::Standbys,
}

impl Policies {
    pub fn new(now: Duration) -> Self {
        Self {
            recovery: recovery::Recovery::default(),
            victims: victims::Victims::default(),
            slow_machines: slowness::SlowMachines::default(),
            races: races::Races::default(),
            stragglers: stragglers::Stragglers::default(),
            stranded: stranded::Stranded::default(),
            wakes: wakes::Wakes::default(),
            load_sharing: load_sharing::LoadSharing::default(),
            rebalancer: rebalancing::Rebalancer::new(now),
            thrift: thrift::Thrift::default(),
            standbys: standbys::Standbys::default(),
        }
    }
}

/// Like moves off one executor, best first, each with what it would be worth. They are granted until
/// their worth adds up to `enough`.
pub struct Proposal {
    pub wishes: Vec<(Wish, u64)>,
    pub enough: u64,
}

impl Proposal {
    fn some_of(wishes: impl Iterator<Item = Wish>, count: usize) -> Self {
        Self { wishes: wishes.map(|wish| (wish, 1)).collect(), enough: count as u64 }
    }
}
