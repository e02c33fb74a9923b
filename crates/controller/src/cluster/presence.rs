//! Whether a node is there, as the rest of the cluster's decisions need to know it.

use super::SessionId;

#[derive(Default)]
pub struct Presence {
    pub session: Option<SessionId>,
    /// The failure detector's latest word on whether its messages are on time.
    pub is_on_time: bool,
}

impl Presence {
    /// Whether it can be given orders, and its reports relied on.
    pub fn is_responsive(&self) -> bool {
        self.session.is_some() && self.is_on_time
    }
}
