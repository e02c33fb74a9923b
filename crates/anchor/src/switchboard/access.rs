//! What the controller has said of single programs: which URL is theirs, and their own secrets.
//!
//! Their executors say which version of that is the latest, so one that we have missed is never
//! taken for none.

use std::sync::Arc;

use driftwood_protocol::control::Access;
use driftwood_protocol::permit::AccessVersion;
use driftwood_protocol::{Epoch, ProgramId};

use super::{Slot, Switchboard};

impl Switchboard {
    pub fn set_access(&mut self, id: ProgramId, access: Access) {
        self.revoke_urls_before(id, access.url_generation);
        let program = self.programs.entry(id).or_default();
        let is_removed = program.epoch == Epoch(u64::MAX);
        program.access = (!is_removed).then(|| Arc::new(access));
        program.streams.values().for_each(|slot| self.streams[slot.0].wake());
    }

    /// That of the program that has the stream, unless its secrets are out of date here.
    pub fn access(&self, slot: Slot) -> Option<Arc<Access>> {
        let program = self.programs.get(&self.streams[slot.0].program)?;
        let access = program.access.clone().unwrap_or_default();
        (access.secrets_version >= program.secrets_version).then_some(access)
    }

    pub(super) fn learn_access_version(&mut self, id: ProgramId, version: AccessVersion) {
        self.revoke_urls_before(id, version.url_generation);
        let program = self.programs.entry(id).or_default();
        program.secrets_version = program.secrets_version.max(version.secrets);
    }

    /// Closes the connections that were made with older URLs, which may be a thief's.
    pub(super) fn revoke_urls_before(&mut self, id: ProgramId, generation: u32) {
        let program = self.programs.entry(id).or_default();
        if generation <= program.url_generation {
            return;
        }
        program.url_generation = generation;
        for slot in program.streams.values().copied().collect::<Vec<_>>() {
            self.with(slot, |stream| stream.revoke_url());
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::link::{FromAnchor, Holdings, ToAnchor};
    use driftwood_protocol::{Boot, Frame, Serial};

    use super::super::{LinkId, Refusal};
    use super::*;

    const PROGRAM: ProgramId = ProgramId(7);
    const LINK: LinkId = LinkId(1);

    fn attach(board: &mut Switchboard, access: AccessVersion) {
        board.allow(&[Boot(1)]);
        board.open_link(LINK, Boot(1));
        let (program, epoch, app, holdings) = (PROGRAM, Epoch(1), "a".into(), Holdings::default());
        let attach = ToAnchor::Attach { program, epoch, app, max_delay_ms: 0, access, holdings };
        board.handle_message(LINK, attach);
    }

    #[test]
    fn secrets_are_unknown_while_the_executor_knows_of_later_ones() {
        let (mut board, version) =
            (Switchboard::default(), |secrets| AccessVersion { url_generation: 0, secrets });
        let slot = board.admit(PROGRAM).unwrap();
        attach(&mut board, version(1));
        assert_eq!(board.access(slot), None);
        let access = Access { secrets_version: 1, ..Access::default() };
        board.set_access(PROGRAM, access.clone());
        assert_eq!(board.access(slot), Some(access.into()));
        board.handle_message(LINK, ToAnchor::Access(PROGRAM, version(2)));
        assert_eq!(board.access(slot), None);
    }

    #[test]
    fn a_user_who_waits_with_a_rotated_url_never_reaches_the_program() {
        let mut board = Switchboard::default();
        let thief = board.admit(PROGRAM).unwrap();
        board.with(thief, |stream| stream.write(b"POST /pay"));
        board.connect(PROGRAM, None).unwrap();
        attach(&mut board, AccessVersion { url_generation: 1, secrets: 0 });

        let streams = std::iter::from_fn(|| board.poll_message(LINK)).filter_map(|it| match it {
            FromAnchor::Frame(_, serial, frame) => Some((serial, matches!(frame, Frame::Open(_)))),
            _ => None,
        });
        assert_eq!(Vec::from_iter(streams), [(Serial::Ingress(2), true)]);
        assert_eq!(board.admit(PROGRAM), Err(Refusal::UrlRotated));
    }
}
