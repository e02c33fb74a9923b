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
}

impl Extent {
    pub fn of<'a>(sites: impl Iterator<Item = &'a Site>) -> Self {
        let racks = BTreeSet::from_iter(sites);
        let zones = BTreeSet::from_iter(racks.iter().map(|it| &it.zone));
        Self { racks: racks.len(), zones: zones.len() }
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
    /// How many stand in a rack, or a zone, where one of those before them does.
    shared_racks: usize,
    shared_zones: usize,
}

impl Exposure {
    fn new(holders: usize, racks: usize, zones: usize) -> Self {
        let (shared_racks, shared_zones) = (holders - racks, holders - zones);
        Self { is_in_one_zone: zones <= 1, shared_racks, shared_zones }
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

    pub fn of_racks_alone(self) -> Self {
        Self { shared_racks: self.shared_racks, ..Self::default() }
    }

    /// Two zones outlast the loss of either, so a third is not worth copying a program for.
    pub fn is_much_worse_than(self, other: Self) -> bool {
        Self { shared_zones: 0, ..self } > Self { shared_zones: 0, ..other }
    }
}
