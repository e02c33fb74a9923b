//! A whole anchor, between scripted neighbours: on real sockets, and on pipes in virtual time.

mod admission;
mod alpn;
mod children;
mod claims;
mod closed_calls;
mod effects;
mod errands;
mod executor;
mod lifecycle;
mod logins;
mod names;
mod outgoing_websockets;
mod raw;
mod refusals;
mod reports;
mod resumed_answers;
mod resumed_calls;
mod reuse;
mod rig;
mod timeouts;
mod tunnels;
mod users;
