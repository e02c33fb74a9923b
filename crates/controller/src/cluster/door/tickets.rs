//! Makes tickets, for operators and for programs themselves.

use driftwood_protocol::ProgramId;
use driftwood_protocol::naming::{Denial, Holder, Tenure};
use driftwood_protocol::ticket::{IssuedTicket, Terms, Ticket};

use crate::cluster::Cluster;
use crate::cluster::goals::Goal;
use crate::manifest::{Create, check_new_program_name};
use crate::records::{Key, Reservation};
use crate::view::Refusal;
use crate::view::RefusalKind::Pending;

impl Cluster {
    pub(in crate::cluster) fn make_ticket(
        &mut self,
        name: String,
        terms: Terms,
    ) -> Result<Goal, Refusal> {
        check_new_program_name(&name)?;
        let app = name.split_once('/').and_then(|(app, _)| self.apps.deployed().get(app));
        let create = app.map(|it| it.manifest.ingress.create);
        let ticket = match (self.program_named(&name), create) {
            (Ok(id), _) => self.ticket_for(id, terms)?,
            (Err(_), Some(Create::OnFirstRequest)) => {
                let tenure = Tenure(self.fleet.next_id().0);
                let wanted = Reservation { tenure, until_ms: terms.expires_at_ms };
                let tenure = self.door.reservations.reserve(&name, wanted, &mut self.unsaved)?;
                Ticket { name, tenure, generation: 0, terms }
            }
            (Err(missing), Some(Create::Never)) => {
                return Err(missing.help(
                    "start it with `driftwood start APP --name APP/NAME`, or put \
                     `create = \"on-first-request\"` under the manifest's [ingress]",
                ));
            }
            (Err(missing), None) => return Err(missing),
        };
        Ok(Goal::Ticket(Box::new(ticket)))
    }

    /// The anchor says which program asks, as it knows from whose stream the request came.
    pub(in crate::cluster) fn make_own_ticket(
        &self,
        id: ProgramId,
        terms: Terms,
    ) -> Result<IssuedTicket, Denial> {
        let app = self.apps.deployed().get(&self.surviving(id)?.spec.app);
        if !app.is_some_and(|it| it.manifest.ingress.tickets) {
            let message = "a program gets tickets only with `tickets = true` under [ingress]";
            return Err(Denial { status: 403, message: message.into() });
        }
        Ok(self.url_builder().issue(&self.ticket_for(id, terms)?))
    }

    pub(in crate::cluster) fn has_only_tickets(&self, name: &str) -> bool {
        self.fleet.named(name).is_none() && self.door.reservations.tenure(name).is_some()
    }

    /// For a name that has no program.
    pub(in crate::cluster) fn revoke_tickets_of(&mut self, name: &str) -> Goal {
        self.door.reservations.handle_removal(name, &mut self.unsaved);
        self.skip_tenure();
        self.record_event(name.to_owned(), "had its tickets revoked");
        Goal::tickets_revoked(name)
    }

    pub(in crate::cluster) fn revoke_unused_tickets(&mut self, app: &str) {
        if self.door.reservations.remove_all_of(app, &mut self.unsaved) {
            self.skip_tenure();
        }
    }

    /// A program id is left unused, so that no later reservation has the tenure of one that has gone.
    fn skip_tenure(&mut self) {
        self.fleet.raise_next_id(self.fleet.next_id().next());
        self.unsaved.urgently(Key::NextId);
    }

    fn ticket_for(&self, id: ProgramId, terms: Terms) -> Result<Ticket, Refusal> {
        let program = self.surviving(id)?;
        let name = program.spec.name.clone();
        let Holder { url, tenure } = self
            .holder(program)
            .ok_or_else(|| Pending.because(format!("`{name}` is being started or removed")))?;
        Ok(Ticket { name, tenure, generation: url.generation, terms })
    }
}
