//! Whole controllers, over a network and stores in memory.

mod api;
mod fakes;
mod formats;
mod heartbeats;
mod leadership;
mod lost_records;
mod membership;
mod rig;
