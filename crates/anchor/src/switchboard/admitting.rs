//! Keeps new requests from a busy executor, until it has room for their turns.
//!
//! A request that waits has not been announced. So the anchor alone decides when it has waited for too long, and
//! can promise that nothing of it has reached the program.

use driftwood_protocol::link::FromAnchor;
use driftwood_protocol::{ProgramId, Serial};

use super::{LinkId, Slot, Switchboard};

impl Switchboard {
    /// Announces a user's stream, or else has it wait.
    pub(super) fn offer(&mut self, link: LinkId, slot: Slot) {
        let patience = self.links.get(link).and_then(|it| it.patience);
        let stream = &mut self.streams[slot.0];
        let (id, serial) = (stream.program, stream.serial);
        if patience.is_some() && stream.may_be_refused() {
            stream.set_waiting(patience);
            self.record(id).waiting.insert(serial);
            return self.links.notify(link, FromAnchor::Waiting(id, true));
        }
        self.record(id).waiting.remove(&serial);
        self.renumber_waiting(id, serial);
        self.announce(link, slot);
    }

    /// A program takes a lower serial for a repeat, so the requests that a stream passes get later ones.
    fn renumber_waiting(&mut self, id: ProgramId, passing: Serial) {
        let Some(program) = self.programs.get_mut(&id) else { return };
        while let Some(serial) = program.waiting.first().copied().filter(|it| *it < passing) {
            program.last_ingress += 1;
            let later = Serial::Ingress(program.last_ingress);
            let slot = program.streams.remove(&serial).expect("a request that waits has a stream");
            program.streams.insert(later, slot);
            program.waiting.remove(&serial);
            program.waiting.insert(later);
            self.streams[slot.0].serial = later;
        }
    }

    pub(super) fn handle_let_in(&mut self, link: LinkId, id: ProgramId) {
        while let Some(program) = self.programs.get_mut(&id).filter(|it| it.link() == Some(link))
            && let Some(serial) = program.waiting.pop_first()
        {
            let slot = program.streams[&serial];
            self.announce(link, slot);
        }
    }

    /// The next executor says whether it has room.
    pub(super) fn suspend_waits(&mut self, id: ProgramId) {
        let Some(program) = self.programs.get_mut(&id) else { return };
        for serial in std::mem::take(&mut program.waiting) {
            self.streams[program.streams[&serial].0].set_waiting(None);
        }
    }

    /// Whether its users are turned away because it has too many of them, and not only their own programs.
    pub fn is_full(&self) -> bool {
        self.descriptors.is_mostly_held() && !self.turned_away.is_empty()
    }

    /// The program will never hear of this stream, if it has been waiting.
    pub(super) fn end_wait(&mut self, id: ProgramId, serial: Serial) {
        let Some(program) = self.programs.get_mut(&id) else { return };
        if program.waiting.remove(&serial)
            && program.waiting.is_empty()
            && let Some(link) = program.link()
        {
            self.links.notify(link, FromAnchor::Waiting(id, false));
        }
    }
}
