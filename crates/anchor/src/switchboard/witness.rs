//! Tells the leader which programs' output the anchor has had, so that their successors come here first.

use std::task::Waker;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::LIST_ITEMS_MAX;
use driftwood_protocol::inquiry::Inquiry;
use driftwood_protocol::link::{FromAnchor, Serials};

use super::Switchboard;
use super::search::IDLE_PER_ROUND;

/// The programs that the leader has yet to be told of.
#[derive(Clone, Debug, Default)]
pub struct Unreported {
    new: Vec<ProgramId>,
    waker: Option<Waker>,
    /// An earlier leader was told of these. A new one has failovers to attend to first.
    old: Vec<ProgramId>,
    /// Whether the leader has yet to be told where those end.
    is_repeating: bool,
}

impl Unreported {
    pub fn handle_first_output(&mut self, id: ProgramId) {
        self.new.push(id);
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// What to repeat in one round.
    pub fn poll_page(&mut self) -> Vec<ProgramId> {
        take_last(&mut self.old, IDLE_PER_ROUND)
    }
}

impl Switchboard {
    /// Programs whose first output has just come. If there are none, `waker` is woken when there are.
    pub fn poll_witnessed(&mut self, waker: &Waker) -> Vec<ProgramId> {
        self.unreported.waker = Some(waker.clone());
        take_last(&mut self.unreported.new, LIST_ITEMS_MAX)
    }

    /// Returns true, once, when the leader has been given all that earlier ones were.
    pub fn poll_end_of_repeats(&mut self) -> bool {
        self.unreported.old.is_empty() && std::mem::take(&mut self.unreported.is_repeating)
    }

    /// For an anchor that has lost the leader. An inquiry without peers says the same, and can be relayed.
    pub fn relay_witnessed(&mut self, programs: &[ProgramId]) {
        let inquiry = |&program: &ProgramId| {
            let url_generation = self.programs.get(&program)?.url_generation;
            Some(Inquiry { program, url_generation, has_peers: false, last_user: 0 })
        };
        let inquiries = Vec::from_iter(programs.iter().filter_map(inquiry));
        for link in self.links.relays() {
            self.links.notify(link, FromAnchor::Inquire(inquiries.clone()));
        }
    }

    pub(super) fn repeat_witnessed(&mut self) {
        let witnessed = self.programs.iter().filter(|(_, it)| it.used != Serials::default());
        self.unreported.old = witnessed.map(|(id, _)| *id).collect();
        self.unreported.is_repeating = true;
    }
}

fn take_last(programs: &mut Vec<ProgramId>, count: usize) -> Vec<ProgramId> {
    programs.split_off(programs.len().saturating_sub(count))
}
