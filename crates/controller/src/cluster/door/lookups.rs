//! Tells anchors which program has a name, and creates it for a first request.
//!
//! A program is named only once it is saved, so every leader after this one has it too. A refusal waits for a
//! commit as well, since a leader that has been deposed without knowing it lacks its successor's programs.

use std::collections::VecDeque;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{AnchorOrder, Order, UrlId};
use driftwood_protocol::naming::{Denial, Holder, LookedUp, Lookup, Match, Proof};
use driftwood_protocol::share::Places;
use driftwood_protocol::stop_point::StopPoint;

use crate::cluster::fleet::{Executor, Program};
use crate::cluster::{Cluster, Output, SessionId};
use crate::manifest::{Create, check_program_name};
use crate::view::RefusalKind::{Conflict, NotFound, Overloaded, Unavailable};
use crate::view::{Refusal, Start};

/// Those beyond an app's share of this are dropped, and their anchors ask again.
const WAITING_MAX: usize = 16_384;
/// An anchor repeats a lookup within this, for as long as its user waits.
const ASKED_AGAIN_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Waiting {
    /// Lookups in the order of the commits that they wait for.
    queue: VecDeque<(u64, Question)>,
    by_app: Places<String>,
    /// Whether a refusal has asked for a commit in this tick. Whoever has a revoked ticket can get any number
    /// of refusals, so the others wait for a commit that is made anyway, or for the next tick.
    has_refused: bool,
    last_unplaced: Option<Unplaced>,
}

/// A first request whose program no executor could take.
struct Unplaced {
    name: String,
    why: String,
    at: Duration,
}

#[derive(Clone, Copy)]
pub enum Asker {
    Anchor(SessionId),
    /// This executor, for that anchor.
    Through(Boot, Boot),
}

struct Question {
    asker: Asker,
    number: u64,
    lookup: Lookup,
}

impl Question {
    fn app(&self) -> String {
        self.lookup.name.split_once('/').unwrap_or_default().0.to_owned()
    }
}

enum Finding {
    Is(Holder),
    Denied(Denial),
    /// The name's program is being created or removed.
    Unsaved,
    /// No executor can take a new program just now. The anchor asks again.
    Unplaced,
}

impl Cluster {
    pub(in crate::cluster) fn handle_lookup(&mut self, asker: Asker, number: u64, lookup: Lookup) {
        let question = Question { asker, number, lookup };
        match check_program_name(&question.lookup.name) {
            Ok(()) => self.advance_lookup(question, false),
            Err(refusal) => self.answer_lookup(question, Err(refusal.into())),
        }
    }

    /// Call it after each commit.
    pub(in crate::cluster) fn advance_lookups(&mut self) {
        while let Some((_, question)) =
            self.door.lookups.queue.pop_front_if(|(commit, _)| self.unsaved.has_committed(*commit))
        {
            self.door.lookups.by_app.give_back(&question.app());
            self.advance_lookup(question, true);
        }
    }

    pub(in crate::cluster) fn tick_lookups(&mut self) {
        let Waiting { queue, has_refused, .. } = &mut self.door.lookups;
        *has_refused =
            queue.back().is_some_and(|(commit, _)| *commit == self.unsaved.next_commit());
        if *has_refused {
            self.unsaved.confirm_leadership();
        }
    }

    /// Such a user waits for a program that does not exist yet, so nothing else would show it.
    pub(in crate::cluster) fn first_request_problem(&self) -> Option<String> {
        let Unplaced { name, why, at } = self.door.lookups.last_unplaced.as_ref()?;
        (self.since(*at) < ASKED_AGAIN_WITHIN && !self.fleet.names().contains_key(name)).then(
            || {
                format!(
                    "first requests wait, since their programs cannot be started: for {name}, {why}"
                )
            },
        )
    }

    fn await_commit(&mut self, question: Question, is_urgent: bool) {
        let Waiting { queue, by_app, .. } = &mut self.door.lookups;
        let app = question.app();
        if by_app.has_room_for(&app, WAITING_MAX) {
            by_app.take(app);
            queue.push_back((self.unsaved.next_commit(), question));
        }
        if is_urgent {
            self.unsaved.confirm_leadership();
        }
    }

    fn advance_lookup(&mut self, question: Question, is_confirmed: bool) {
        match self.look_up(&question.lookup) {
            Finding::Is(holder) => {
                if is_confirmed {
                    StopPoint::Created.reach(&question.lookup.name);
                }
                // Its lifetime must not run out before the anchor's next message.
                if let Match::Opens(url) = holder.check(question.lookup.proof) {
                    self.handle_demand(&[url.program]);
                }
                self.answer_lookup(question, Ok(holder));
            }
            Finding::Denied(denial) if is_confirmed => self.answer_lookup(question, Err(denial)),
            Finding::Denied(_) => {
                let is_first = !std::mem::replace(&mut self.door.lookups.has_refused, true);
                self.await_commit(question, is_first);
            }
            Finding::Unsaved => self.await_commit(question, true),
            Finding::Unplaced => {}
        }
    }

    fn answer_lookup(&mut self, question: Question, found: Result<Holder, Denial>) {
        let Question { asker, number, lookup } = question;
        let answer = LookedUp { number, lookup, found };
        match asker {
            Asker::Anchor(session) => {
                let order = AnchorOrder::LookedUp(answer);
                self.outputs.push_back(Output::AnchorOrder(session, order));
            }
            Asker::Through(executor, anchor) => {
                self.order(executor, Order::LookedUp(anchor, answer.into()));
            }
        }
    }

    fn look_up(&mut self, lookup: &Lookup) -> Finding {
        match self.fleet.named(&lookup.name) {
            // Its credential may have expired, so the attempt must neither wake it nor count as a use.
            Some(program) if !lookup.may_create && program.long_sleep().is_some() => {
                Finding::Denied(Conflict.because("this connection is over").into())
            }
            Some(program) => self.holder(program).map_or(Finding::Unsaved, Finding::Is),
            None => self.create(lookup).unwrap_or_else(Finding::Denied),
        }
    }

    /// Nothing while the program is being created or removed.
    pub(super) fn holder(&self, program: &Program) -> Option<Holder> {
        let (id, saved) = (program.id(), program.saved.as_ref().filter(|_| !program.removed)?);
        let url = UrlId { program: id, generation: self.accesses.saved_version(id).url_generation };
        Some(Holder { url, tenure: saved.tenure(id) })
    }

    fn create(&mut self, Lookup { name, proof, may_create }: &Lookup) -> Result<Finding, Denial> {
        let subject = match *proof {
            Proof::Login(subject) => Some(subject),
            Proof::Ticket(tenure, _) if self.door.reservations.tenure(name) == Some(tenure) => None,
            Proof::Ticket(..) => return self.check_all_readable().and(Err(Denial::revoked())),
        };
        let app = name.split_once('/').and_then(|(app, _)| self.apps.deployed().get(app));
        let manifest = app.map(|it| &it.manifest);
        let manifest = manifest
            .filter(|it| *may_create && it.ingress.create == Create::OnFirstRequest)
            .ok_or_else(|| NotFound.because("no program has this name"))?;
        self.check_all_readable()?;
        self.check_quota(&manifest.name, 1, manifest.memory_bytes)?;
        let (app, per_minute) = (manifest.name.clone(), manifest.ingress.creates_per_minute);
        if subject.is_some_and(|it| !self.door.creators.may_create(it, per_minute)) {
            let why =
                format!("one user may create {per_minute} programs a minute; try again later");
            return Err(Overloaded.because(why).into());
        }
        let start = Start { app, name: name.clone(), ..Start::default() };
        if let Err(refusal) = self.check_metadata().and_then(|()| self.start(start)) {
            // Any other obstacle, such as the pace of starts or a failover, passes while the user waits.
            let serving = || self.fleet.executors().values().filter(|it| it.eviction.is_none());
            let is_short = |it: &Executor| it.vitals.pressure.shortage.is_some();
            if serving().next().is_some() && serving().all(is_short) {
                let message = "there is no room for another program just now; try again later";
                return Err(Denial { status: 503, message: message.into() });
            }
            self.door.lookups.last_unplaced =
                Some(Unplaced { name: name.clone(), why: refusal.error, at: self.now });
            return Ok(Finding::Unplaced);
        }
        if let Some(subject) = subject {
            self.door.creators.handle_creation(subject, self.now);
        }
        StopPoint::Creating.reach(name);
        Ok(Finding::Unsaved)
    }

    /// A user must not be given an empty program in place of one whose record is damaged, nor be told that
    /// a ticket is revoked because its reservation is.
    fn check_all_readable(&self) -> Result<(), Denial> {
        let why = "the cluster has records that it cannot read, and one may be this program's";
        self.unreadable.is_empty().then_some(()).ok_or_else(|| Unavailable.because(why).into())
    }
}

impl From<Refusal> for Denial {
    fn from(refusal: Refusal) -> Self {
        Self { status: refusal.kind.status().into(), message: refusal.error }
    }
}
