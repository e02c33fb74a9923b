//! The state machine against scripted nodes and stores, in virtual time.

mod anchors;
mod audit;
mod changes;
mod chaos;
mod children;
mod commands;
mod failover;
mod format_level;
mod give_ups;
mod heartbeats;
mod hedges;
mod housekeeping;
mod keys;
mod leadership;
mod memory;
mod moves;
mod node;
mod secrets;
mod shedding;
mod sizes;
mod slow_audits;
mod stalls;
mod standbys;
mod status;
mod succession;
mod world;
