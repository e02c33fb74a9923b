//! Tells executors which of the replays that they have been ordered somebody still waits for. They drop the others.

use std::collections::BTreeMap;

use driftwood_protocol::control::{LIST_ITEMS_MAX, Order};
use driftwood_protocol::timeouts::REPLAY_WANTED_EVERY;

use super::Cluster;

impl Cluster {
    pub(super) fn tick_replays(&mut self) {
        if self.since(self.replays_wanted_at) < REPLAY_WANTED_EVERY {
            return;
        }
        self.replays_wanted_at = self.now;
        let commands = self.waiters.iter().filter_map(|(request, it)| it.replay(*request));
        let mut by_executor = BTreeMap::<_, Vec<_>>::new();
        for (executor, number) in commands.chain(self.rewinds.questions().map(|it| it.replay())) {
            by_executor.entry(executor).or_default().push(number);
        }
        for (executor, numbers) in by_executor {
            for some in numbers.chunks(LIST_ITEMS_MAX) {
                self.order(executor, Order::StillWanted(some.to_vec()));
            }
        }
    }
}
