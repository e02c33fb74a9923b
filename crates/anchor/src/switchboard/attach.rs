//! The handshake in which an incarnation takes over its program's streams.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::link::{FromAnchor, Holdings, Seen};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{Epoch, Frame, ProgramId, Serial};

use super::{LinkId, Standing, Switchboard};

/// What an `Attach` says of the program's manifest.
pub(super) struct Terms {
    pub app: String,
    pub period: Duration,
    pub resume_ms: u64,
}

impl Switchboard {
    /// Only the incarnation that is attached can say that it no longer is.
    pub(super) fn detach(&mut self, link: LinkId, id: ProgramId, epoch: Epoch, standing: Standing) {
        if self.programs.get(&id).is_some_and(|it| (it.link(), it.epoch) == (Some(link), epoch)) {
            self.set_standing(id, standing);
        }
    }

    /// The guest runs no more. Users get what it has written, and need not wait for its closed requests.
    pub(super) fn dismiss_users(&mut self, id: ProgramId, epoch: Epoch) {
        let Some(program) = self.programs.get_mut(&id).filter(|it| !it.fences(epoch)) else {
            return;
        };
        program.dismissed = Some(epoch);
        let users = program.streams.range(..=Serial::Ingress(u64::MAX)).map(|(_, slot)| *slot);
        for slot in Vec::from_iter(users) {
            self.with(slot, |stream| stream.orphan());
        }
    }

    /// Users who came before the program's app was known are turned away if that has no room for them.
    fn charge_to_app(&mut self, id: ProgramId, app: &str) {
        self.buffers.set_app(id, app);
        let (excess, program) = (self.descriptors.set_app(id, app), &self.programs[&id]);
        let waiting = program.streams.values().filter(|it| !self.streams[it.0].is_announced());
        let last_user = program.last_ingress;
        for slot in Vec::from_iter(waiting.rev().take(excess).copied()) {
            self.turned_away.handle_refusal(id, last_user);
            self.with(slot, |stream| stream.cut(Failure::Unreachable));
        }
    }

    pub(super) fn attach(
        &mut self,
        link: LinkId,
        id: ProgramId,
        epoch: Epoch,
        Terms { app, period, resume_ms }: Terms,
        theirs: &Holdings,
    ) {
        let program = self.record(id);
        if program.fences(epoch) && !Safeguard::AnchorFencing.is_disabled() {
            tracing::info!(program = %id, %epoch, fence = %program.epoch, "ignoring a zombie");
            return;
        }
        self.charge_to_app(id, &app);
        self.set_standing(id, Standing::Attached(link));
        self.time_attach(id, &app);
        let program = self.record(id);
        (program.epoch, program.app, program.period, program.resume_ms) =
            (epoch, app, period, resume_ms);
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
                    self.streams[slot.0].is_admitted = true;
                    if let Err(violation) = self.streams[slot.0].resume(link, progress) {
                        self.reset_on_violation(link, slot, &violation);
                    }
                }
                None if is_new(serial) => {
                    self.offer(link, slot);
                    continue;
                }
                None => self.streams[slot.0].orphan(),
            }
            self.after_change(slot);
        }
    }
}
