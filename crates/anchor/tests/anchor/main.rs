//! A whole anchor, between scripted neighbours: on real sockets, and on pipes in virtual time.

mod effects;
mod executor;
mod lifecycle;
mod raw;
mod reports;
mod reuse;
mod rig;
mod timeouts;
mod users;
