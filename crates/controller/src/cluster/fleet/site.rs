//! Where an executor stands, and so what fails with it.

use driftwood_protocol::control::Hello;

/// Racks of the same name in different zones are different racks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    /// Executors that name none share one.
    pub zone: Option<String>,
    pub rack: String,
}

/// How likely two executors are to fail together, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Nearness {
    OtherZone,
    SameZone,
    SameRack,
}

impl Site {
    pub fn of(hello: &Hello) -> Self {
        Self { zone: hello.zone.clone(), rack: hello.rack.clone() }
    }

    pub fn nearness(&self, other: &Self) -> Nearness {
        match (self.zone == other.zone, self.rack == other.rack) {
            (false, _) => Nearness::OtherZone,
            (true, false) => Nearness::SameZone,
            (true, true) => Nearness::SameRack,
        }
    }
}
