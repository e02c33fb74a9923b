//! One executor and real anchors in virtual time, under a controller that does what the test says.

mod audit;
mod levels;
mod machine;
mod rig;
mod sleep;
mod trouble;
