//! Whole controllers, over a network and stores in memory.

mod api;
mod fakes;
mod formats;
mod leadership;
mod rig;
