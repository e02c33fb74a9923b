//! Files that an operator copies in and out, while the guest goes on.

use driftwood_image::PAGE_BYTES;
use driftwood_protocol::copy::{Change, FORGOTTEN, Found, Mark, REWOUND, Reply, Request, Work};
use xxhash_rust::xxh3::xxh3_64;

use super::Program;
use crate::Fault;
use crate::format::{self, Convert, stored};
use crate::host::{Gathering, Host};
use crate::record::Record;
use crate::recorder::Recorder;

const TOO_OLD: &str =
    "files of a program that Driftwood 0.3.0 started; deploy its app again, and upgrade it";
const HAS_EXITED: &str =
    "into a program that has exited, and only waits for its users to get its output";
const NO_ROOM: &str = "so much: the program would outgrow the memory that its executor allows it";

impl Program {
    /// Carries out a request of `driftwood cp`. A write makes a record, unless it has been made before.
    /// Like output, the reply must wait for the journal.
    ///
    /// # Panics
    ///
    /// If the program is not live.
    pub fn copy(&mut self, Request { id, work }: Request) -> Result<Reply, Fault> {
        self.check()?;
        // A program that outgrows its room fails. A copy must not cause that, so it lets the heap grow.
        let free_bytes = (self.room_bytes / 8 * 7).saturating_sub(self.paged_bytes() as u64);
        let outcome = carry_out(&mut self.recorder.lock(), id, &work, free_bytes);
        self.check_files().map_err(|fault| self.fail(fault))?;
        Ok(Reply { id, outcome })
    }

    /// The same, unless what has happened since `mark` is unknown or undone. It also returns
    /// the mark for the next request.
    pub fn copy_once(
        &mut self,
        request: Request,
        mark: Option<Mark>,
    ) -> Result<(Reply, Option<Mark>), Fault> {
        self.check()?;
        let objection =
            mark.and_then(|it| objection_to(&request, it, &self.recorder.lock().state.host));
        let reply = match objection {
            Some(why) => Reply { id: request.id, outcome: Err(why.into()) },
            None => self.copy(request)?,
        };
        let host = &self.recorder.lock().state.host;
        let life = xxh3_64(host.spec().uid.as_bytes());
        Ok((reply, host.fs.paged().map(|files| Mark { life, last_write: files.last_copy() })))
    }
}

/// A rewind and an upgrade each give the program a new uid, but only new code goes on with the files as they were.
fn objection_to(request: &Request, mark: Mark, host: &Host) -> Option<&'static str> {
    let (files, spec) = (host.fs.paged()?, host.spec());
    let mut lives = std::iter::once(&spec.uid).chain(&spec.predecessor);
    if !lives.any(|uid| xxh3_64(uid.as_bytes()) == mark.life) {
        return Some(REWOUND);
    }
    let is_known = |id| files.copied_in(id).is_some();
    match request.work {
        _ if is_known(mark.last_write) => None,
        _ if !files.has_forgotten_copies() => (mark.last_write != 0).then_some(REWOUND),
        Work::Write(_) if !is_known(request.id) => Some(FORGOTTEN),
        _ => None,
    }
}

fn carry_out(
    recorder: &mut Recorder,
    id: u64,
    work: &Work,
    free_bytes: u64,
) -> Result<Vec<Found>, String> {
    recorder.keep_file_details();
    let files = recorder.state.host.fs.paged().ok_or(TOO_OLD)?;
    match (work, files.copied_in(id)) {
        (Work::Read(wanted), _) => files.copy_out(wanted),
        (Work::Write(_), Some(outcome)) => outcome.map(|()| Vec::new()),
        (Work::Write(_), None) if recorder.state.host.exit_code().is_some() => {
            Err(HAS_EXITED.into())
        }
        (Work::Write(changes), None) if bytes_for(changes) > free_bytes => Err(NO_ROOM.into()),
        (Work::Write(changes), None) => {
            // An idle guest's clock stands still, and the files get their times from it.
            recorder.refresh_clock(true);
            let changes = format::encode::<Vec<(String, stored::Change)>>(&changes.store());
            recorder.admit_own(Record::Copy {
                id,
                changes: &changes,
                gathering: Gathering::Unnamed,
            });
            carry_out(recorder, id, work, free_bytes)
        }
    }
}

/// About how much memory they take, with the pieces that are still to come.
fn bytes_for(changes: &[(String, Change)]) -> u64 {
    let contents = changes.iter().map(|(_, change)| match change {
        Change::Piece(piece) => piece.size.saturating_sub(piece.offset),
        Change::Directory | Change::DirectoryWithMode(_) | Change::Symlink(_) => 0,
    });
    contents.fold((changes.len() * PAGE_BYTES) as u64, u64::saturating_add)
}
