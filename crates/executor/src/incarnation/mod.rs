//! One program's life on this executor.
//!
//! Every decision is made by [`machine::Incarnation`] and the smaller state machines that it holds.
//! The [`Driver`] is the task that feeds it and carries out its [actions](action::Action).

mod action;
mod asleep;
mod attempts;
mod checkpointer;
mod computation;
mod core_wait;
mod driver;
mod eviction;
mod gauges;
mod limits;
mod machine;
mod policy;
mod rate_limiter;

pub use self::core_wait::Waits;
pub use self::driver::{Driver, Ports};
pub use self::gauges::{Gauges, Stirred};
pub use self::limits::{CheckpointLimits, TailLimit};
pub use self::machine::Usage;
