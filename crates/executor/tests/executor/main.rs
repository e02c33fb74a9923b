//! One executor and real anchors in virtual time, under a controller that does what the test says.

mod audit;
mod changes;
mod levels;
mod machine;
mod moves;
mod rig;
mod sleep;
mod stalls;
mod trouble;
