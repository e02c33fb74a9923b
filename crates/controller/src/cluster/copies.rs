//! Passes a request of `driftwood cp` to a program's owner. A `Pending` refusal has the caller send it again.

use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::copy::{Change, Encoded, Request, Work};
use driftwood_protocol::share::Places;

use super::goals::Goal;
use super::{Answer, Cluster, RequestId};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Invalid, Pending, Unavailable};

/// Bounds what a failover's orders may have to wait behind.
const COPIES_MAX: usize = 8;

/// Whether the request puts anything in place, which a large file's pieces do not until the last.
pub fn changes_a_path(work: &Encoded) -> bool {
    let Some(Request { work: Work::Write(changes), .. }) = work.decode() else { return false };
    changes.iter().any(|(_, it)| !matches!(it, Change::Piece(piece) if piece.next().is_some()))
}

impl Cluster {
    pub(super) fn copy(
        &mut self,
        RequestId(request): RequestId,
        name: &str,
        work: Encoded,
    ) -> Result<Goal, Refusal> {
        self.note_use(self.named_program(name)?.id());
        let program = self.named_program(name)?;
        let incarnation = program.incarnation();
        if work.decode::<Request>().is_none() {
            return Err(Invalid.because("this is no request of this version's `driftwood cp`"));
        }
        if program.record.outcome.is_some() {
            let help = format!(
                "if it has failed, `driftwood fork {name} --name NEW` has its files; stop that fork afterwards, since it has the children while it runs"
            );
            return Err(Conflict.because(format!("`{name}` has ended")).help(help));
        }
        if program.long_sleep().is_some() {
            return Err(Pending.because(match self.wake(incarnation.program, None) {
                Ok(()) => "it is being woken".to_owned(),
                Err(why) => format!("it cannot be woken yet, since {why}"),
            }));
        }
        let owner = program.record.owner().filter(|_| program.is_live());
        let owner = owner.ok_or_else(|| Pending.because(self.describe(program)))?;
        let mut copies = Places::default();
        for id in self.waiters.values().filter_map(|it| it.copied_program()) {
            copies.take(self.fleet.program(id).map(|it| &it.spec.app));
        }
        if !copies.has_room_for(&Some(&program.spec.app), COPIES_MAX) {
            return Err(Refusal::copy_waits());
        }
        self.order(owner, Order::Copy { request, program: incarnation.program, work });
        Ok(Goal::Copied(incarnation))
    }

    pub(super) fn handle_copied(&mut self, request: u64, reply: Option<Encoded>) {
        self.handle_reading(RequestId(request), Answer::Copied(reply));
    }

    pub(super) fn why_not_copied(&self, asked: Incarnation) -> Refusal {
        match self.surviving(asked.program) {
            Ok(it) if it.incarnation() == asked && !it.has_ended() => {
                Pending.because("its executor has not answered")
            }
            Ok(it) => Unavailable.because(format!("`{}` has moved meanwhile", it.spec.name)),
            Err(gone) => gone,
        }
    }
}
