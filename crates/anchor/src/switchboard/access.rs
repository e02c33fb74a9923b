//! Which URL is a program's, and its own secrets. Neither ever goes back to an earlier version.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;
use driftwood_protocol::naming::JwtAuth;
use driftwood_protocol::permit::EncryptedAccess;

use super::{Slot, Stream, Switchboard};

impl Switchboard {
    /// A program that has no record here brings its access when it attaches.
    pub fn set_access(&mut self, id: ProgramId, access: EncryptedAccess) {
        self.revoke_urls_before(id, access.version.url_generation);
        if let Some(program) = self.programs.get_mut(&id)
            && program.access.version.secrets <= access.version.secrets
        {
            program.access = access;
        }
    }

    /// How often the program's URL is known to have been rotated.
    pub fn url_generation(&self, id: ProgramId) -> u32 {
        self.programs.get(&id).map_or(0, |program| program.url_generation)
    }

    /// The program that has the stream, and its access.
    pub fn access(&self, slot: Slot) -> (ProgramId, EncryptedAccess) {
        let id = self.streams[slot.0].program;
        (id, self.programs[&id].access.clone())
    }

    /// Turns away the users who came in by any other `auth`, and still wait for a way to their program. It may
    /// have been withdrawn long before they came, since that news takes the same way.
    pub fn revoke_logins_except(&mut self, logins: &BTreeMap<String, JwtAuth>) {
        let waiting = self.streams.iter().filter(|(_, it)| {
            it.login.as_ref().is_some_and(|login| !login.is_among(logins))
                && !it.is_admitted
                && !it.link.is_some_and(|link| self.links.is_open(link))
        });
        for slot in Vec::from_iter(waiting.map(|(index, _)| Slot(index))) {
            self.with(slot, Stream::revoke_login);
        }
    }

    /// Closes the connections that were made with older URLs, which may be a thief's.
    pub(super) fn revoke_urls_before(&mut self, id: ProgramId, generation: u32) {
        let program = self.programs.get_mut(&id).filter(|it| it.url_generation < generation);
        let Some(program) = program else { return };
        program.url_generation = generation;
        for slot in program.streams.values().copied().collect::<Vec<_>>() {
            self.with(slot, |stream| stream.revoke_url());
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::control::{Access, UrlKey};
    use driftwood_protocol::link::{FromAnchor, Holdings, ToAnchor};
    use driftwood_protocol::{Boot, Epoch, Frame, Serial};

    use super::super::{LinkId, Refusal};
    use super::*;

    const PROGRAM: ProgramId = ProgramId(7);
    const LINK: LinkId = LinkId(1);

    fn attach(board: &mut Switchboard, access: EncryptedAccess) {
        board.allow(&[Boot(1)]);
        board.open_link(LINK, Boot(1));
        let (program, epoch, app, holdings) = (PROGRAM, Epoch(1), "a".into(), Holdings::default());
        let attach = ToAnchor::Attach {
            program,
            epoch,
            app,
            max_delay_ms: 0,
            resume_ms: 0,
            access,
            holdings,
        };
        board.handle_message(LINK, attach);
    }

    fn access(url_generation: u32, secrets_version: u64) -> EncryptedAccess {
        let access = Access { url_generation, secrets_version, ..Access::default() };
        EncryptedAccess::new(&UrlKey::default(), PROGRAM, &access)
    }

    #[test]
    fn the_latest_secrets_count_whoever_brings_them() {
        let mut board = Switchboard::default();
        let slot = board.admit(PROGRAM).unwrap();
        board.set_access(PROGRAM, access(0, 2));
        attach(&mut board, access(0, 1));
        assert_eq!(board.access(slot).1, access(0, 2));
        board.handle_message(LINK, ToAnchor::Access(PROGRAM, access(0, 3)));
        board.set_access(PROGRAM, access(0, 2));
        assert_eq!(board.access(slot).1, access(0, 3));
    }

    #[test]
    fn a_user_who_waits_with_a_rotated_url_never_reaches_the_program() {
        let mut board = Switchboard::default();
        let thief = board.admit(PROGRAM).unwrap();
        board.with(thief, |stream| stream.write(b"POST /pay"));
        board.connect(PROGRAM, None).unwrap();
        attach(&mut board, access(1, 0));

        let streams = std::iter::from_fn(|| board.poll_message(LINK)).filter_map(|it| match it {
            FromAnchor::Frame(_, serial, frame) => Some((serial, matches!(frame, Frame::Open(_)))),
            _ => None,
        });
        assert_eq!(Vec::from_iter(streams), [(Serial::Ingress(2), true)]);
        assert_eq!(board.admit(PROGRAM), Err(Refusal::UrlRotated));
    }
}
