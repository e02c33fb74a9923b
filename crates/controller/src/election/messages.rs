//! What a leader and a follower say to each other, in JSON.
//!
//! Below level 3 there are only the untagged variants: a bare number, and a bare boolean.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToFollower {
    /// The leader cannot write to the checkpoint store. Can the follower?
    TryStore,
    /// All is well with the leader, whose latest list of changes has this number.
    #[serde(untagged)]
    Reassurance(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromFollower {
    /// It was asked to try the checkpoint store, which took its write promptly.
    StoreWorks,
    /// The answer to each ping: whether it has read the records, and still reaches the metadata store and every journal node.
    #[serde(untagged)]
    IsReady(bool),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_messages_of_level_2_keep_their_form() {
        let json = r#"[[7,"TryStore"],[true,"StoreWorks"]]"#;
        let all = (
            [ToFollower::Reassurance(7), ToFollower::TryStore],
            [FromFollower::IsReady(true), FromFollower::StoreWorks],
        );
        assert_eq!(serde_json::to_string(&all).unwrap(), json);
        assert_eq!(all, serde_json::from_str(json).unwrap());
    }
}
