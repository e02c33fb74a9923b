//! Users and servers, to whom the promises are made. None of them has any code to resume a stream.

pub mod bad_network;
mod resuming_model;
pub mod server;
mod transcript;
pub mod user;
