//! The handshake in which an incarnation takes over its program's streams.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::link::{FromAnchor, Holdings, Seen};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{Epoch, Frame, ProgramId, Serial};

use super::{LinkId, Switchboard};
use crate::rhythm::period_within;

impl Switchboard {
    pub(super) fn handle_absence(&mut self, link: LinkId, id: ProgramId, epoch: Epoch) {
        if let Some(program) = self.programs.get_mut(&id) {
            program.is_absent |= (program.link, program.epoch) == (Some(link), epoch);
        }
    }

    pub(super) fn attach(
        &mut self,
        link: LinkId,
        id: ProgramId,
        epoch: Epoch,
        app: String,
        max_delay: Duration,
        theirs: &Holdings,
    ) {
        let program = self.programs.entry(id).or_default();
        let is_fenced = epoch < program.epoch || epoch == program.epoch && program.retired;
        if is_fenced && !Safeguard::AnchorFencing.is_disabled() {
            tracing::info!(program = %id, %epoch, fence = %program.epoch, "ignoring a zombie");
            return;
        }
        (program.epoch, program.retired, program.link) = (epoch, false, Some(link));
        program.is_absent = false;
        (program.app, program.period) = (app, period_within(max_delay));
        let (ours, used) = (program.streams.clone(), program.used);
        let held: BTreeMap<_, _> = theirs.streams.iter().map(|s| (s.serial, s.progress)).collect();
        let is_new = |serial| matches!(serial, Serial::Ingress(number) if number > theirs.accepted);

        let seen = ours
            .iter()
            .filter(|(serial, _)| !is_new(**serial))
            .map(|(&serial, slot)| Seen { serial, progress: self.streams[slot.0].progress() })
            .collect();
        let attached = FromAnchor::Attached { program: id, epoch, seen, used };
        self.links.notify(link, attached);

        for &serial in held.keys().filter(|serial| !ours.contains_key(serial)) {
            let open_is_yet_to_come = matches!(serial, Serial::Egress(n) if n > used.egress);
            if !open_is_yet_to_come {
                let reset = Frame::Reset(Failure::Unknown);
                self.links.notify(link, FromAnchor::Frame(id, serial, reset));
            }
        }

        // In order of serial, which is how the program tells a new `Open` from a repeated one.
        for (serial, slot) in ours {
            match held.get(&serial) {
                // What it has sent since the last link broke may be from after the rotation.
                known if self.streams[slot.0].is_url_revoked() => {
                    self.streams[slot.0].orphan();
                    if known.is_some() {
                        let reset = Frame::Reset(Failure::PeerLost);
                        self.links.notify(link, FromAnchor::Frame(id, serial, reset));
                    }
                }
                Some(&progress) => {
                    if let Err(violation) = self.streams[slot.0].resume(link, progress) {
                        self.reset_on_violation(link, slot, &violation);
                    }
                }
                None if is_new(serial) => {
                    self.announce(link, slot);
                    continue;
                }
                None => self.streams[slot.0].orphan(),
            }
            self.after_change(slot);
        }
    }
}
