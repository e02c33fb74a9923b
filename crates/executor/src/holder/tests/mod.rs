//! An owner and its standbys, with real layers, on a network and disks in memory.

mod chains;
mod disks;
mod feeding;
mod huge_copies;
mod last_copies;
mod paging;
mod races;
mod rig;
mod seeding;
