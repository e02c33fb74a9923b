//! The runtime, driven from outside as an executor drives it.

mod clocks;
mod components;
mod effects;
mod encryption;
mod every_import;
mod files;
mod go_busy;
mod go_http;
mod go_std;
mod guessed_repeats;
mod guests;
mod holds;
mod hostile;
mod javascript;
mod limits;
mod moves;
mod parents_calls;
mod python;
mod recursion;
mod repeats;
mod replay;
mod rig;
mod scripted;
mod sockets;
mod stored;
mod upgrades;
