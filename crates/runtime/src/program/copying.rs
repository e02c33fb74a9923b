//! Files that an operator copies in and out, while the guest goes on.

use driftwood_protocol::copy::{Found, Reply, Request, Work};

use super::Program;
use crate::Fault;
use crate::format::{self, Convert, stored};
use crate::record::Record;
use crate::recorder::Recorder;

const TOO_OLD: &str = "Driftwood 0.3.0 started this program; `driftwood upgrade` it first";

impl Program {
    /// Carries out a request of `driftwood cp`. A write makes a record, unless it has been made before.
    /// Like output, the reply must wait for the journal.
    ///
    /// # Panics
    ///
    /// If the program is not live.
    pub fn copy(&mut self, Request { id, work }: Request) -> Result<Reply, Fault> {
        self.check()?;
        let outcome = carry_out(&mut self.recorder.lock(), id, &work);
        self.check_files().map_err(|fault| self.fail(fault))?;
        Ok(Reply { id, outcome })
    }
}

fn carry_out(recorder: &mut Recorder, id: u64, work: &Work) -> Result<Vec<Found>, String> {
    let files = recorder.state.host.fs.paged().ok_or(TOO_OLD)?;
    match (work, files.copied_in(id)) {
        (Work::Read(wanted), _) => files.copy_out(wanted),
        (Work::Write(_), Some(outcome)) => outcome.map(|()| Vec::new()),
        (Work::Write(changes), None) => {
            // An idle guest's clock stands still, and the files get their times from it.
            recorder.refresh_clock(true);
            let changes = format::encode::<Vec<(String, stored::Change)>>(&changes.store());
            recorder.admit_own(Record::Copy { id, changes: &changes });
            carry_out(recorder, id, work)
        }
    }
}
