//! One executor and real anchors in virtual time, under a controller that does what the test says.

mod machine;
mod rig;
mod sleep;
mod trouble;
