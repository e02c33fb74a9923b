//! Whole controllers, over a network and stores in memory.

mod api;
mod backups;
mod fakes;
mod followers;
mod formats;
mod heartbeats;
mod leadership;
mod lost_records;
mod membership;
mod once;
mod overlays;
mod rig;
mod teams;
