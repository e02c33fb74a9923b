//! The command line and the manifest, used as an outside client would: with a stock WebSocket
//! client, plain sockets for servers, and a Go guest that does as it is told (`crates/lab/probe`).

mod aftermath;
mod alarms;
mod anchors;
mod as_shipped;
mod backups;
mod calls;
mod children;
mod cleaning_up;
mod closed_requests;
mod commands;
mod dry_runs;
mod egress;
mod endings;
mod forks;
mod holds;
mod last_requests;
mod long_sleep;
mod monitoring;
mod names;
mod outages;
mod paused_programs;
mod readers;
mod resuming;
mod rewinds;
mod rig;
mod rollbacks;
mod status;
mod teams;
mod traced_secrets;
mod traces;
mod turn_quotas;
mod turns;
mod upgrades;
mod urls;
mod workspace;
