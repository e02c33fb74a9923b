//! Finds out which program has a name, and has the leader make programs' own tickets.
//!
//! A name is remembered only for as long as the switchboard has a record of its program, so a long sleeper
//! takes nothing here. It is believed only while that program is attached, since the name may be another's
//! as soon as the program has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_http::{Notice, StatusCode};
use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{AnchorReport, UrlId};
use driftwood_protocol::errand::Errand;
use driftwood_protocol::naming::{Denial, Holder, LookedUp, Lookup, Match};
use driftwood_protocol::ticket::{IssuedTicket, Terms};
use driftwood_protocol::timeouts::INQUIRY_PERIOD;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::explain;
use crate::hub::{Hub, Port};
use crate::questions::run_errand;

/// Executors are asked once the leader has had so long, which is several times what a creation takes.
const LEADER_TIMEOUT: Duration = Duration::from_millis(200);
/// As long as a failover may stall a user.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Directory(Mutex<State>);

/// Each question belongs to a user's connection or to an effect, which bounds them.
#[derive(Default)]
struct State {
    last_number: u64,
    lookups: BTreeMap<u64, (Lookup, oneshot::Sender<Result<Holder, Denial>>)>,
    lookups_by_name: BTreeSet<(String, u64)>,
    tickets: BTreeMap<u64, (Errand, oneshot::Sender<Result<IssuedTicket, Denial>>)>,
    holders: BTreeMap<String, Holder>,
    names: BTreeMap<ProgramId, String>,
}

/// Withdraws a question when it is dropped.
struct Question<'a>(&'a Directory, u64);

/// The users' side.
impl Directory {
    /// The program that `lookup` opens, with the URL that its proof is worth. Cancel safe.
    pub async fn find(&self, hub: &Hub, lookup: &Lookup) -> Result<Holder, Notice> {
        let remembered = self.0.lock().holders.get(&lookup.name).copied();
        let mut holder = match remembered {
            Some(it) if is_answer(it, lookup) && hub.switchboard().is_served(it.url.program) => it,
            _ => self.ask(hub, lookup).await?,
        };
        let UrlId { program, generation } = &mut holder.url;
        *generation = hub.switchboard().url_generation(*program).max(*generation);
        match holder.check(lookup.proof) {
            Match::Opens(url) => Ok(Holder { url, ..holder }),
            Match::Revoked | Match::Outdated => Err(explain(Denial::revoked())),
        }
    }

    /// The program that had this name when a user last reached it from here.
    pub fn last_holder(&self, name: &str) -> Option<ProgramId> {
        Some(self.0.lock().holders.get(name)?.url.program)
    }

    /// Call it while the program has a stream here, so that [`Self::forget`] is yet to come.
    pub fn remember(&self, name: &str, holder: Holder) {
        let state = &mut *self.0.lock();
        if state.holders.get(name).is_none_or(|known| known.tenure < holder.tenure) {
            state.holders.insert(name.to_owned(), holder);
            state.names.insert(holder.url.program, name.to_owned());
        }
    }

    async fn ask(&self, hub: &Hub, lookup: &Lookup) -> Result<Holder, Notice> {
        let (question, (sender, mut answer)) = (self.new_question(hub)?, oneshot::channel());
        let (name, number) = (&lookup.name, question.1);
        {
            let mut state = self.0.lock();
            state.lookups.insert(number, (lookup.clone(), sender));
            state.lookups_by_name.insert((name.clone(), number));
        }
        let through_executors = async {
            let mut pause =
                if hub.questions.has_leader() { LEADER_TIMEOUT } else { Duration::ZERO };
            let deadline = Instant::now() + LOOKUP_TIMEOUT;
            while Instant::now() < deadline {
                if let Ok(Ok(answer)) = timeout(pause, &mut answer).await {
                    return answer.map_err(explain);
                }
                // A leader that is only busy must not get each question several times.
                if std::mem::replace(&mut pause, INQUIRY_PERIOD) != LEADER_TIMEOUT {
                    hub.switchboard().relay_lookup(number, lookup);
                }
                let is_first = self.0.lock().lookups_for(name).next() == Some(number);
                if is_first {
                    hub.switchboard().seek_name(name);
                }
            }
            let message = "the program cannot be found or started just now; see `driftwood status`";
            Err(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message))
        };
        let ((app, _), mut pause) = (name.split_once('/').unwrap_or_default(), LEADER_TIMEOUT);
        let pauses = || std::mem::replace(&mut pause, INQUIRY_PERIOD);
        let report = || AnchorReport::LookUp(number, lookup.clone());
        hub.questions.ask_until((app, None), report, || None, pauses, through_executors).await
    }

    /// Waits for as long as there is no leader. Cancel safe.
    pub async fn ticket(&self, port: &Port, terms: Terms) -> Result<IssuedTicket, Notice> {
        let (question, (sender, answer)) = (self.new_question(&port.hub)?, oneshot::channel());
        let errand = Errand::Ticket(question.1, port.with(|stream| stream.program()), terms);
        self.0.lock().tickets.insert(question.1, (errand.clone(), sender));
        let answer = run_errand(port, errand, || INQUIRY_PERIOD, answer).await;
        answer.expect("only this withdraws the question").map_err(explain)
    }

    fn new_question(&self, hub: &Hub) -> Result<Question<'_>, Notice> {
        if !hub.questions.is_in_cluster() {
            let message = "only in a cluster do programs have names and tickets";
            return Err(Notice::new(StatusCode::NOT_IMPLEMENTED, message));
        }
        let mut state = self.0.lock();
        state.last_number += 1;
        Ok(Question(self, state.last_number))
    }
}

/// The cluster's side.
impl Directory {
    pub fn handle_leaders_answer(&self, LookedUp { number, lookup, found }: &LookedUp) {
        let mut state = self.0.lock();
        if state.lookups.get(number).is_some_and(|(asked, _)| asked == lookup) {
            state.answer(*number, found.clone());
        }
    }

    pub fn handle_executors_answer(&self, name: &str, holder: Holder) {
        let mut state = self.0.lock();
        for number in Vec::from_iter(state.lookups_for(name)) {
            state.answer(number, Ok(holder));
        }
    }

    pub fn handle_ticket(&self, number: u64, answer: Result<IssuedTicket, Denial>) {
        if let Some((_, sender)) = self.0.lock().tickets.remove(&number) {
            _ = sender.send(answer);
        }
    }

    pub fn handle_relayed_ticket(
        &self,
        number: u64,
        asked: &Errand,
        answer: &Result<IssuedTicket, Denial>,
    ) {
        if self.0.lock().tickets.get(&number).is_some_and(|(ours, _)| ours == asked) {
            self.handle_ticket(number, answer.clone());
        }
    }

    /// The switchboard has forgotten `program`.
    pub fn forget(&self, program: ProgramId) {
        let state = &mut *self.0.lock();
        if let Some(name) = state.names.remove(&program)
            && state.holders.get(&name).is_some_and(|it| it.url.program == program)
        {
            state.holders.remove(&name);
        }
    }
}

impl State {
    fn lookups_for(&self, name: &str) -> impl Iterator<Item = u64> {
        let all = (name.to_owned(), 0)..=(name.to_owned(), u64::MAX);
        self.lookups_by_name.range(all).map(|(_, number)| *number)
    }

    fn answer(&mut self, number: u64, answer: Result<Holder, Denial>) {
        let Some((lookup, _)) = self.lookups.get(&number) else { return };
        if answer.as_ref().ok().is_none_or(|holder| is_answer(*holder, lookup))
            && let Some(sender) = self.withdraw(number)
        {
            _ = sender.send(answer);
        }
    }

    fn withdraw(&mut self, number: u64) -> Option<oneshot::Sender<Result<Holder, Denial>>> {
        let (lookup, sender) = self.lookups.remove(&number)?;
        self.lookups_by_name.remove(&(lookup.name, number));
        Some(sender)
    }
}

/// A zombie, or a deposed leader, may name a program that has been removed.
fn is_answer(holder: Holder, lookup: &Lookup) -> bool {
    holder.check(lookup.proof) != Match::Outdated
}

impl Drop for Question<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.withdraw(self.1);
        state.tickets.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::naming::Tenure;

    use super::*;

    #[test]
    fn a_name_goes_with_its_latest_program_and_nothing_stays_behind() {
        let directory = Directory::default();
        let holder = |id| Holder { url: ProgramId(id).into(), tenure: Tenure(id) };
        [1, 2, 1].into_iter().for_each(|id| directory.remember("chat/a", holder(id)));
        directory.forget(ProgramId(1));
        assert_eq!(directory.0.lock().holders["chat/a"], holder(2));
        directory.forget(ProgramId(2));
        let state = directory.0.lock();
        assert!(state.holders.is_empty() && state.names.is_empty());
    }
}
