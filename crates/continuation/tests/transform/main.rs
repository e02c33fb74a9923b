//! The transform against three oracles: hand-written expectations, the specification's own tests,
//! and the untransformed module.

mod exceptions;
mod fuzz;
mod go;
mod guest;
mod pauses;
mod probes;
mod refusals;
mod resuming;
mod spec;
mod switching;
