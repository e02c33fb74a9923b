//! A cluster's certificates: making them, showing them and checking them.
//!
//! ```text
//!   DIR/ca.pem           the authority's certificate, and any that it is replacing: all that an operator needs
//!   DIR/ca.key           its key, which only controllers that enrol executors need
//!   DIR/HOST/ca.pem      ┐ one machine's credentials:
//!   DIR/HOST/node.pem    ┘ its key, and a certificate for its names and roles
//! ```
//!
//! Whoever holds a certificate from the authority is a member of the cluster. This crate must not
//! know what members send to each other.

mod authority;
mod certificate;
mod credentials;
mod handshake;
mod members;
mod portable;
mod role;
mod servers;

use std::path::{Path, PathBuf};

pub use authority::{Authority, Folder, MEMBER_ROLE, check_host};
pub use certificate::Certificate;
pub use credentials::Credentials;
pub use handshake::{Acceptor, Connector};
pub use portable::Records;
pub use role::{Role, Roles};
pub use rustls::ClientConfig;

const AUTHORITY_FILE: &str = "ca.pem";
const IDENTITY_FILE: &str = "node.pem";

/// A file of keys or certificates that cannot be read, written or understood.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {problem}", file.display())]
pub struct Error {
    file: PathBuf,
    problem: String,
}

fn file_error<E: ToString>(file: &Path) -> impl Fn(E) -> Error {
    move |problem| Error { file: file.to_owned(), problem: problem.to_string() }
}
