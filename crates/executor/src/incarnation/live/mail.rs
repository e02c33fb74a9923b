//! What a live program is told, and which of that becomes its input.

use driftwood_protocol::control::{Incarnation, Report, Status};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{Frame, StreamId};
use driftwood_runtime::Input;

use super::Live;
use crate::incarnation::replica::Setback;
use crate::incarnation::{Anchors, End, Mail};
use crate::log::Output;

impl Live<'_> {
    pub(super) fn handle(&mut self, mail: Mail) -> Result<(), End> {
        match mail {
            // A turn could teach a sleeper a new route, and that record would need a checkpoint.
            Mail::Frame(stream, frame)
                if self.guest.is_asleep() && self.guest.is_duplicate_ack(stream, &frame) => {}
            Mail::Frame(stream, frame) if self.attachments.link(stream.anchor).is_some() => {
                self.handle_frame(stream, frame);
            }
            Mail::Attached { anchor, epoch, seen } if epoch == self.life.id.epoch => {
                let place = format_args!("epoch {epoch}, attaching to anchor {anchor}");
                self.guest.resync(anchor, &seen).map_err(|fault| Setback::new(&fault, place))?;
                self.attachments.handle_attached(anchor);
            }
            // Meant for an earlier link or incarnation.
            Mail::Frame(..) | Mail::Attached { .. } => {}
            Mail::Anchors(anchors) => self.handle_anchors(anchors),
            Mail::ReadConsole { request, from } => {
                let (from, bytes) = self.guest.console(from);
                self.life.answer(Report::Console { request, from, bytes });
            }
            Mail::ListStreams { request } => {
                self.life.answer(Report::Streams { request, streams: self.guest.streams() });
            }
            Mail::Standby(standby) => self.keeper.handle_standby(standby),
            Mail::Rebase(layer) => self.keeper.handle_loss(layer),
            Mail::Done(done) => {
                if self.keeper.handle_done(*done) && !self.runnable && self.guest.sleep() {
                    self.life.gauges.memory_bytes.set(0);
                    self.life.report(Status::Sleeping);
                }
            }
            Mail::Halt(halt) => return Err(halt.into()),
        }
        Ok(())
    }

    fn handle_frame(&mut self, stream: StreamId, frame: Frame) {
        match frame {
            Frame::Open(_) => self.attachments.handle_user(stream.anchor),
            Frame::Data { .. } => {
                self.life.gauges.events.add(1);
                self.streak.handle_data();
            }
            Frame::End { ending: Ending::Broken(Failure::AnchorLost), .. }
            | Frame::Reset(Failure::AnchorLost) => {
                self.attachments.handle_turned_away(self.life.services.clock.uptime());
            }
            _ => {}
        }
        match &mut self.absorption {
            Some(absorption) => absorption.withheld.push((stream, frame)),
            None => self.deliver(Input::Frame(stream, frame)),
        }
    }

    pub(super) fn handle_anchors(&mut self, anchors: Anchors) {
        let Incarnation { program, epoch } = self.life.id;
        self.life.anchors = anchors.clone();
        let attaches =
            self.attachments.handle_anchors(anchors).into_iter().map(|(anchor, link)| {
                Output::Anchor(
                    link,
                    ToAnchor::Attach {
                        program,
                        epoch,
                        app: self.life.app.clone(),
                        holdings: self.guest.attach(anchor),
                    },
                )
            });
        self.life.services.log.submit(None, attaches.collect::<Vec<_>>());
        if let Some(absorption) = &mut self.absorption {
            // What came over a link that is gone will come again over the next.
            absorption
                .withheld
                .retain(|(stream, _)| self.attachments.link(stream.anchor).is_some());
        }
        // A sleeper learns its new route when something else wakes it, unless it may be waiting for one.
        let is_affected = self.attachments.lacks_route() || self.absences().next().is_some();
        self.runnable |= !self.guest.is_asleep() || is_affected;
    }

    /// What the program must know of those that hold its streams.
    fn absences(&self) -> impl Iterator<Item = Input> {
        self.guest.anchors().filter_map(|anchor| match self.attachments.is_dead(anchor) {
            true => Some(Input::AnchorLost(anchor)),
            false => self.attachments.is_away(anchor).then_some(Input::AnchorAway(anchor)),
        })
    }

    pub(super) fn deliver(&mut self, input: Input) {
        self.guest.deliver(input);
        self.runnable = true;
    }

    pub(super) fn deliver_routes(&mut self) {
        if let Some(route) = self.attachments.poll_route(self.life.services.clock.uptime()) {
            self.deliver(Input::Route(route));
        }
        for absence in self.absences().collect::<Vec<_>>() {
            self.deliver(absence);
        }
    }
}
