//! As much of WebSocket as it takes to stand between a client and a server, and to give a client's
//! connection to another server.

pub mod frame;
mod messages;
mod resumption;

pub use messages::{FramePart, Messages};
pub use resumption::{
    RESUMED, check_resumption, forbid_client_context, forbid_server_context, resumption,
};
