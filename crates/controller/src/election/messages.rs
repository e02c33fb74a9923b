//! What a leader and a follower say to each other, in JSON.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToFollower {
    /// The leader cannot write to the checkpoint store. Can the follower?
    TryStore,
    /// All is well with the leader, whose latest list of changes has this number.
    Reassurance(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromFollower {
    /// It was asked to try the checkpoint store, which took its write promptly.
    StoreWorks,
    /// The answer to each ping: whether it has read the records, and still reaches the metadata store and every journal node.
    IsReady(bool),
}
