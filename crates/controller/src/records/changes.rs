//! The list of records that a commit has changed, by which followers keep up.
//!
//! It is written in the commit itself, so it needs no connection to the leader, and outlasts that one. The lists
//! are numbered through all terms, and take turns in a fixed set of keys.

use serde::{Deserialize, Serialize};

pub const CHANGES_DIRECTORY: &str = "changes";
/// A follower that falls further behind reads every record again. The busiest leader takes about ten seconds
/// to write so many.
pub const CHANGES_KEPT: u64 = 4_096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub number: u64,
    /// A program's spec is left out, since its record is always written with it.
    pub paths: Vec<String>,
}

impl Changes {
    pub fn path(number: u64) -> String {
        format!("{CHANGES_DIRECTORY}/{}", number % CHANGES_KEPT)
    }
}
