//! One program's life on this executor.
//!
//! Every decision is made by [`machine::Incarnation`] and the smaller state machines that it holds.
//! The [`Driver`] is the task that feeds it and carries out its [actions](action::Action).

mod action;
mod asleep;
mod attempts;
mod checkpointer;
mod driver;
mod eviction;
mod gauges;
mod limits;
mod linger;
mod machine;
mod policy;
mod rate_limiter;
mod starvation;

pub use self::driver::{Driver, Ports};
pub use self::gauges::{Gauges, Stirred};
pub use self::limits::{CheckpointLimits, TailLimit};
pub use self::machine::Usage;
