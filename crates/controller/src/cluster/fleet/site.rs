//! Where an executor stands, and so what fails with it.

use std::collections::BTreeSet;

use driftwood_protocol::control::Hello;

/// Racks of the same name in different zones are different racks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    /// Executors that name none share one.
    pub zone: Option<String>,
    pub rack: String,
}

impl Site {
    pub fn of(hello: &Hello) -> Self {
        Self { zone: hello.zone.clone(), rack: hello.rack.clone() }
    }
}

/// How many racks and zones have executors.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    racks: usize,
    zones: usize,
    has_zone_of_one_rack: bool,
}

impl Extent {
    pub fn of<'a>(sites: impl Iterator<Item = &'a Site>) -> Self {
        let racks = BTreeSet::from_iter(sites);
        let zones = BTreeSet::from_iter(racks.iter().map(|it| &it.zone));
        let is_one_rack = |zone| racks.iter().filter(|it| it.zone == zone).count() == 1;
        let has_zone_of_one_rack = zones.iter().any(|it| is_one_rack((*it).clone()));
        Self { racks: racks.len(), zones: zones.len(), has_zone_of_one_rack }
    }

    /// Whether there are several zones, and every program can have a standby in another rack of its own.
    pub fn has_room_in_each_zone(self) -> bool {
        self.zones > 1 && !self.has_zone_of_one_rack
    }

    /// The best that so many holders could do.
    pub fn least_exposure(self, holders: usize) -> Exposure {
        Exposure::new(holders, self.racks.min(holders), self.zones.min(holders))
    }
}

/// How likely a program's holders are to fail together. Fields are compared in order, and less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exposure {
    is_in_one_zone: bool,
    /// How many stand in a rack where one of those before them does. Two zones outlast the loss of either, so a
    /// third counts for nothing.
    shared_racks: usize,
}

impl Exposure {
    fn new(holders: usize, racks: usize, zones: usize) -> Self {
        Self { is_in_one_zone: zones <= 1, shared_racks: holders - racks }
    }

    pub fn of<'a>(sites: impl Iterator<Item = &'a Site> + Clone) -> Self {
        let (mut holders, mut racks, mut zones) = (0, 0, 0);
        for site in sites.clone() {
            let earlier = || sites.clone().take(holders);
            racks += usize::from(earlier().all(|it| it != site));
            zones += usize::from(earlier().all(|it| it.zone != site.zone));
            holders += 1;
        }
        Self::new(holders, racks, zones)
    }

    /// Whether three holders all stand in one zone, and in one rack.
    pub fn confinement(self) -> (bool, bool) {
        (self.is_in_one_zone, self.shared_racks > 1)
    }
}
