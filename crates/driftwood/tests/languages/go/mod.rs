//! Go's standard networking, and the libraries that rely on it.

mod libraries;
mod network;
mod postgres;
mod signals;
mod state;
