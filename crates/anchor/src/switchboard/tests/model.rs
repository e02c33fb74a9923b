//! A model of attaching on demand, which `stateright` checks in every order of its steps.
//!
//! The anchor is the real [`Switchboard`], and echoes come from the real [`Echo`]. Around them are one
//! program, its journal, a leader and two executors. The anchor is never told of a seal, so a zombie keeps
//! its link and may make another. Whatever an executor or the leader has sent may arrive however late.
//!
//! The program serves each user at once, and forgets an effect when its answer ends.
//!
//! An incarnation goes live as soon as it waits for no anchor. Only `CHECKED_FIRST` assumes that the anchor is
//! prompt: it answers an attach within the executor's patience, and its word reaches the leader faster than
//! an executor's death does.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use driftwood_protocol::permit::EncryptedAccess;
use driftwood_protocol::round::Echo;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Position, Spec};
use stateright::{Checker, Model, Property};

use super::super::links::ECHO_LAG_MAX;
use super::*;

const DIALLED_ONCE: &str = "no effect is dialled twice";
const REVOKED: &str = "nobody who comes with a revoked URL reaches the program";
const SERVED: &str = "every other user of a living program is served";
const CHECKED: &str = "a replay that has lost what the anchor saw is found out";
const CHECKED_FIRST: &str = "such a replay is found out before it goes live";
const FORGOTTEN: &str = "a long sleeper is forgotten";

/// What happens to the program. A run has only so many of these.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    User,
    Thief,
    Effect,
    RotateUrl,
    NewLeader,
    /// One that names only the witnesses that it has heard of.
    NewLeaderOfLevel2,
    Move,
    Failover,
    /// All that the last incarnation made.
    FailoverThatLosesRecords,
    FailoverThatLosesAUser,
    Store,
    Fail,
    Retry,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Event(Event),
    /// The anchor reads the next message from that executor.
    AnchorReads(usize),
    ExecutorReads(usize),
    Redial(usize),
    Round,
    LeaderAnswers,
    AnswerArrives,
    /// Nothing more goes wrong, and all that must happen in the end has the time to.
    Settle,
}

/// What the journal has of the program.
#[derive(Clone, Copy, Debug, Default)]
struct Host {
    serials: Serials,
    has_effect: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Unwanted,
    Attaching,
    Attached,
}

#[derive(Clone, Copy, Debug)]
struct Incarnation {
    epoch: Epoch,
    replayed: Host,
    host: Host,
    url_generation: u32,
    stage: Stage,
    has_agreed: bool,
}

#[derive(Clone, Debug, Default)]
struct Executor {
    link: u64,
    in_flight: VecDeque<ToAnchor>,
    incarnation: Option<Incarnation>,
    is_sealed: bool,
    /// Whether its output waits for an entry that will never be durable.
    is_gated: bool,
    echo: Echo,
}

#[derive(Clone, Copy, Debug)]
struct User {
    slot: Slot,
    url_generation: u32,
    is_thief: bool,
    is_owed_service: bool,
}

#[derive(Clone, Debug)]
struct World {
    board: Switchboard,
    executors: [Executor; 2],
    users: BTreeMap<Serial, User>,
    dialled: Vec<Serial>,
    // What the stores hold.
    journal: Host,
    epoch: Epoch,
    owner: usize,
    fate: Fate,
    url_generation: u32,
    // What is on its way between the anchor and the leader.
    question: Option<(u32, bool)>,
    answer: Option<Fate>,
    /// Whether the leader lists the anchor as a witness.
    is_listed: bool,
    /// Whether the leader waits for the end of the anchor's list.
    is_leader_new: bool,
    // What the properties look at.
    has_failed: bool,
    has_lost_records: bool,
    must_diverge: bool,
    /// The run goes on after that, to see whether the replay is found out at all.
    went_live_unchecked: bool,
    broken: Option<&'static str>,
    left: Bounds,
}

#[derive(Clone, Copy, Debug, Default)]
struct Bounds {
    events: usize,
    rounds: u8,
    redials: u8,
}

/// The executors.
impl World {
    fn send(&mut self, at: usize, message: ToAnchor) {
        if !self.executors[at].is_gated {
            self.executors[at].in_flight.push_back(message);
        }
    }

    /// Returns whether the record becomes durable.
    fn record(&mut self, at: usize, change: impl FnOnce(&mut Host)) -> bool {
        let executor = &mut self.executors[at];
        let host = &mut executor.incarnation.as_mut().unwrap().host;
        change(host);
        executor.is_gated |= executor.is_sealed;
        if !executor.is_sealed {
            self.journal = *host;
        }
        !executor.is_sealed
    }

    fn assign(&mut self, at: usize) {
        let has_predecessor = !matches!(self.fate, Fate::Stored(_));
        (self.epoch, self.owner, self.fate) = (self.epoch.next(), at, Fate::Live);
        let Self { epoch, journal: host, url_generation, .. } = *self;
        let (replayed, stage, has_agreed) = (host, Stage::Unwanted, false);
        self.executors[at].incarnation =
            Some(Incarnation { epoch, replayed, host, url_generation, stage, has_agreed });
        let is_named = has_predecessor && host.serials != Serials::default();
        if host.has_effect
            || self.is_listed && !Safeguard::ListedWitnesses.is_disabled()
            || has_predecessor && self.is_leader_new && !Safeguard::PossibleWitnesses.is_disabled()
            || is_named && !Safeguard::ReplayedWitnesses.is_disabled()
        {
            self.want(at);
        } else {
            self.went_live_unchecked |= self.must_diverge;
        }
    }

    fn want(&mut self, at: usize) {
        let incarnation = self.executors[at].incarnation.as_mut();
        let Some(it) = incarnation.filter(|it| it.stage == Stage::Unwanted) else { return };
        it.stage = Stage::Attaching;
        let Serials { ingress: accepted, egress } = it.host.serials;
        let streams = Vec::from_iter(it.host.has_effect.then(|| seen(Serial::Egress(egress), b"")));
        let (spec, holdings) =
            (Spec { id: PROGRAM, ..Spec::default() }, Holdings { accepted, streams });
        let attach = ToAnchor::attach(&spec, it.epoch, access(it.url_generation), holdings);
        self.send(at, attach);
    }

    fn leave(&mut self) {
        let incarnation = self.executors[self.owner].incarnation.take().unwrap();
        if incarnation.stage != Stage::Unwanted {
            self.send(self.owner, ToAnchor::Left(PROGRAM, self.epoch));
        }
    }

    fn executor_reads(&mut self, at: usize) {
        while let Some(message) = self.board.poll_message(LinkId(self.executors[at].link)) {
            let Some(it) = &mut self.executors[at].incarnation else { continue };
            let effect = it.host.has_effect.then_some(Serial::Egress(it.host.serials.egress));
            match message {
                FromAnchor::Attached { epoch, seen, used, .. } if epoch == it.epoch => {
                    let ours = if it.has_agreed { it.host } else { it.replayed };
                    (it.stage, it.has_agreed) = (Stage::Attached, true);
                    if !ours.serials.covers(used) {
                        assert!(
                            self.has_lost_records
                                || Safeguard::AnchorFencing.is_disabled()
                                || self.executors[at].is_sealed
                        );
                        self.must_diverge &= self.executors[at].is_sealed;
                        self.executors[at].incarnation = None;
                    } else if let Some(serial) =
                        effect.filter(|it| seen.iter().all(|s| s.serial != *it))
                    {
                        self.send(at, ToAnchor::Frame(PROGRAM, serial, open()));
                    }
                }
                FromAnchor::Frame(_, serial, frame) if it.stage == Stage::Attached => {
                    match (serial, frame) {
                        (Serial::Ingress(user), Frame::Open(_))
                            if user > it.host.serials.ingress =>
                        {
                            if self.record(at, |host| host.serials.ingress = user) {
                                self.serve(serial);
                            }
                        }
                        _ if effect == Some(serial) => {
                            _ = self.record(at, |it| it.has_effect = false)
                        }
                        _ => continue,
                    }
                    self.send(at, ToAnchor::Frame(PROGRAM, serial, Frame::Release));
                }
                FromAnchor::Frame(..) | FromAnchor::Seek(_) => self.want(at),
                _ => {}
            }
        }
    }

    fn redial(&mut self, at: usize) {
        let executor = &mut self.executors[at];
        (executor.link, executor.in_flight, executor.echo) =
            (executor.link + 2, VecDeque::new(), Echo::default());
        executor.is_gated |= executor.is_sealed && !Safeguard::LinkGate.is_disabled();
        assert!(self.board.open_link(LinkId(executor.link), Boot(at as u64)));
        if let Some(it) = executor.incarnation.as_mut().filter(|it| it.stage != Stage::Unwanted) {
            it.stage = Stage::Unwanted;
            self.want(at);
        }
    }
}

/// The anchor's surroundings.
impl World {
    fn admit(&mut self, url_generation: u32) {
        let is_thief = url_generation < self.url_generation;
        match self.board.admit(UrlId { program: PROGRAM, generation: url_generation }) {
            Ok(slot) => {
                let user = User { slot, url_generation, is_thief, is_owed_service: !is_thief };
                self.users.insert(self.board.streams[slot.0].serial, user);
            }
            Err(_) => self.check(is_thief, SERVED),
        }
    }

    fn serve(&mut self, serial: Serial) {
        if let Some(user) = self.users.get_mut(&serial) {
            user.is_owed_service = false;
            let is_welcome = !user.is_thief;
            self.check(is_welcome, REVOKED);
        }
    }

    fn is_let_down(&self, user: &User) -> bool {
        let has_excuse = self.has_failed || self.has_lost_records;
        user.is_owed_service && user.url_generation == self.url_generation && !has_excuse
    }

    fn anchor_reads(&mut self, at: usize) {
        let executor = &mut self.executors[at];
        let Some(message) = executor.in_flight.pop_front() else { return };
        if let Some(Dial { slot, .. }) = self.board.handle_message(LinkId(executor.link), message) {
            let serial = self.board.streams[slot.0].serial;
            self.check(!self.dialled.contains(&serial) || self.has_lost_records, DIALLED_ONCE);
            self.dialled.push(serial);
            self.board.hang_up(slot);
        }
    }

    fn round(&mut self) {
        let round = self.board.begin_round();
        self.is_leader_new &= !self.board.poll_end_of_repeats();
        self.leader_lists(&round.witnessed);
        if let Some(it) = round.inquiries.first() {
            self.question = Some((it.url_generation, it.has_peers));
        }
        for executor in &mut self.executors {
            executor.echo.handle_round(self.board.links.round(), Position(0));
            let echo = executor.echo.poll(Position(u64::from(!executor.is_sealed)));
            // It may even overtake what was sent before it, unless that is a finished incarnation's.
            let ping = ToAnchor::Ping { echo, has_leader: false };
            match executor.in_flight.is_empty() || executor.is_sealed {
                true => _ = self.board.handle_message(LinkId(executor.link), ping),
                false => executor.in_flight.push_back(ping),
            }
        }
    }

    fn leader_lists(&mut self, witnessed: &[ProgramId]) {
        self.is_listed |= !witnessed.is_empty() && !matches!(self.fate, Fate::Stored(_));
    }

    fn leader_answers(&mut self) {
        let Some((url_generation, has_peers)) = self.question.take() else { return };
        let is_old = url_generation < self.url_generation;
        let fate = if is_old { Fate::Rotated(self.url_generation) } else { self.fate };
        match fate {
            Fate::Live => {
                self.want(self.owner);
                return self.board.handle_leaders_answer(PROGRAM, fate);
            }
            Fate::Stored(_) if has_peers => {
                self.assign(self.owner);
                self.want(self.owner);
            }
            _ => {}
        }
        self.answer.get_or_insert(fate);
    }

    /// Does what the anchor's tasks would, and drops what makes no difference here.
    fn tidy(&mut self) {
        for (serial, user) in self.users.clone() {
            if self.board.streams[user.slot.0].orphaned {
                self.check(!self.is_let_down(&user), SERVED);
                self.board.hang_up(user.slot);
                self.users.remove(&serial);
            }
        }
        let witnessed = self.board.poll_witnessed(Waker::noop());
        self.leader_lists(&witnessed);
        if let Some(it) = self.board.poll_inquiries(Waker::noop()).first() {
            self.question = Some((it.url_generation, it.has_peers));
        }
        for executor in &self.executors {
            let link = self.board.links.get(LinkId(executor.link));
            link.into_iter()
                .for_each(|it| it.notices.retain(|it| !matches!(it, FromAnchor::Pong(_))));
        }
    }

    fn check(&mut self, holds: bool, property: &'static str) {
        self.broken = self.broken.or((!holds).then_some(property));
    }
}

impl World {
    fn new(left: Bounds) -> Self {
        let mut world = Self {
            board: Switchboard::default(),
            executors: [1, 2].map(|link| Executor { link, ..Executor::default() }),
            users: BTreeMap::new(),
            dialled: Vec::new(),
            journal: Host::default(),
            epoch: Epoch(0),
            owner: 0,
            fate: Fate::Live,
            url_generation: 0,
            question: None,
            answer: None,
            is_listed: false,
            is_leader_new: false,
            has_failed: false,
            has_lost_records: false,
            must_diverge: false,
            went_live_unchecked: false,
            broken: None,
            left,
        };
        world.board.allow(&[Boot(0), Boot(1)]);
        (0..2).for_each(|at| world.redial(at));
        world.assign(0);
        world
    }

    fn is_possible(&self, step: Step) -> bool {
        let running = self.executors[self.owner].incarnation.filter(|_| !self.has_lost_records);
        let has_heir = running.is_some() && !self.executors[1 - self.owner].is_sealed;
        match step {
            Step::Event(_) if self.left.events == 0 => false,
            Step::Event(Event::User | Event::NewLeader | Event::NewLeaderOfLevel2)
            | Step::ExecutorReads(_) => true,
            Step::Event(Event::Thief) => self.url_generation > 0,
            Step::Event(Event::RotateUrl) => self.url_generation == 0,
            Step::Event(Event::Effect | Event::Store) => {
                running.is_some_and(|it| !it.host.has_effect)
            }
            Step::Event(Event::Move | Event::Failover | Event::FailoverThatLosesRecords) => {
                has_heir
            }
            Step::Event(Event::FailoverThatLosesAUser) => {
                has_heir && self.journal.serials.ingress > 1
            }
            Step::Event(Event::Fail) => running.is_some(),
            Step::Event(Event::Retry) => matches!(self.fate, Fate::Failed { .. }),
            Step::AnchorReads(at) => !self.executors[at].in_flight.is_empty(),
            Step::Redial(_) => self.left.redials > 0,
            Step::Round => self.left.rounds > 0 && self.board.known_programs() > 0,
            Step::LeaderAnswers => self.question.is_some(),
            Step::AnswerArrives => self.answer.is_some(),
            Step::Settle => self.left.events == 0,
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Event(event) => {
                self.left.events -= 1;
                self.handle_event(event);
            }
            Step::AnchorReads(at) => self.anchor_reads(at),
            Step::ExecutorReads(at) => self.executor_reads(at),
            Step::Redial(at) => {
                self.left.redials -= 1;
                self.redial(at);
            }
            Step::Round => {
                self.left.rounds = self.left.rounds.saturating_sub(1);
                // Nothing is forgotten in fewer.
                (0..2).for_each(|_| self.round());
            }
            Step::LeaderAnswers => self.leader_answers(),
            Step::AnswerArrives => {
                let answer = self.answer.take();
                answer.into_iter().for_each(|it| self.board.handle_leaders_answer(PROGRAM, it));
            }
            Step::Settle => self.settle(),
        }
        self.tidy();
    }

    fn handle_event(&mut self, event: Event) {
        let (owner, heir) = (self.owner, 1 - self.owner);
        let incarnation = self.executors[owner].incarnation;
        let stage = incarnation.map_or(Stage::Unwanted, |it| it.stage);
        match event {
            Event::User => self.admit(self.url_generation),
            Event::Thief => self.admit(0),
            Event::Effect => {
                self.record(owner, |it| {
                    (it.serials.egress, it.has_effect) = (it.serials.egress + 1, true)
                });
                let serial = Serial::Egress(self.journal.serials.egress);
                match stage {
                    Stage::Attached => self.send(owner, ToAnchor::Frame(PROGRAM, serial, open())),
                    _ => self.want(owner),
                }
            }
            Event::RotateUrl => {
                self.url_generation = 1;
                self.executors[owner].incarnation.iter_mut().for_each(|it| it.url_generation = 1);
                // The command waits only for the anchors that the present incarnation has attached to.
                if stage != Stage::Unwanted {
                    self.send(owner, ToAnchor::Access(PROGRAM, access(1)));
                    self.flush(owner);
                }
            }
            Event::NewLeader | Event::NewLeaderOfLevel2 => {
                (self.is_listed, self.question) = (false, None);
                self.board.handle_new_leader();
                self.is_leader_new = !self.board.poll_end_of_repeats() && event == Event::NewLeader;
            }
            Event::Move => {
                self.leave();
                self.assign(heir);
            }
            Event::Failover => {
                self.executors[owner].is_sealed = true;
                self.assign(heir);
            }
            Event::FailoverThatLosesRecords | Event::FailoverThatLosesAUser => {
                match event {
                    Event::FailoverThatLosesAUser => self.journal.serials.ingress -= 1,
                    _ => self.journal = incarnation.unwrap().replayed,
                }
                self.has_lost_records = true;
                let record = self.board.programs.get(&PROGRAM);
                self.must_diverge = record.is_some_and(|it| !self.journal.serials.covers(it.used));
                self.handle_event(Event::Failover);
            }
            Event::Store => {
                self.leave();
                (self.fate, self.is_listed) = (Fate::Stored(self.epoch), false);
            }
            Event::Fail => {
                self.leave();
                if stage != Stage::Unwanted {
                    self.send(
                        owner,
                        ToAnchor::Retire(Retirement { program: PROGRAM, epoch: self.epoch }),
                    );
                }
                (self.fate, self.has_failed) =
                    (Fate::Failed { epoch: self.epoch, last_user: u64::MAX }, true);
            }
            Event::Retry => self.assign(owner),
        }
    }

    fn flush(&mut self, at: usize) {
        while !self.executors[at].in_flight.is_empty() {
            self.take(Step::AnchorReads(at));
        }
    }

    fn pass_rounds(&mut self, count: u64) {
        for _ in 0..count.div_ceil(2) {
            [Step::Round, Step::LeaderAnswers, Step::AnswerArrives]
                .into_iter()
                .for_each(|it| self.take(it));
            for at in 0..2 {
                self.flush(at);
                self.executor_reads(at);
            }
        }
    }

    fn settle(&mut self) {
        self.pass_rounds(ECHO_LAG_MAX + 10);
        self.check(!self.users.values().any(|user| self.is_let_down(user)), SERVED);
        self.check(!self.must_diverge, CHECKED);
        if let Fate::Stored(_) = self.fate {
            self.board.allow(&[Boot(self.owner as u64)]);
            self.pass_rounds(2);
            self.check(self.board.known_programs() == 0, FORGOTTEN);
        }
    }
}

fn access(url_generation: u32) -> EncryptedAccess {
    let mut access = EncryptedAccess::default();
    access.version.url_generation = url_generation;
    access
}

/// A run that goes on, or else the property that it broke, if any.
#[derive(Clone, Debug)]
enum State {
    Running(Box<World>),
    Over(Option<&'static str>),
}

/// The switchboard holds wakers and a slab, which cannot be compared. Its `Debug` shows all of it.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        format!("{self:?}").hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        format!("{self:?}") == format!("{other:?}")
    }
}

struct Attaching {
    /// Which events happen, in which order. With none, any three do.
    story: Option<&'static [Event]>,
    without: Option<Safeguard>,
}

impl Model for Attaching {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let events = self.story.map_or(3, <[Event]>::len);
        vec![State::Running(Box::new(World::new(Bounds { events, rounds: 1, redials: 1 })))]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Event::*;
        let State::Running(world) = state else { return };
        let faults =
            [Move, Failover, FailoverThatLosesRecords, FailoverThatLosesAUser, Fail, NewLeader];
        steps.extend(
            [User, Thief, Effect, RotateUrl, Store, Retry]
                .into_iter()
                .chain(faults)
                .chain(self.story.map(|_| NewLeaderOfLevel2))
                .map(Step::Event),
        );
        for step in [Step::AnchorReads, Step::ExecutorReads, Step::Redial] {
            steps.extend([0, 1].map(step));
        }
        steps.extend([Step::Round, Step::LeaderAnswers, Step::AnswerArrives, Step::Settle]);
        let next = self.story.and_then(|it| it.get(it.len() - world.left.events).copied());
        steps.retain(|step| !matches!((step, next), (Step::Event(it), Some(next)) if *it != next));
        steps.retain(|step| world.is_possible(*step));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let State::Running(mut world) = state.clone() else { return None };
        match self.without {
            Some(safeguard) => safeguard.without(|| world.take(step)),
            None => world.take(step),
        }
        let is_over = world.broken.is_some() || step == Step::Settle;
        Some(if is_over { State::Over(world.broken) } else { State::Running(world) })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        macro_rules! always {
            ($($name:ident),*) => {
                vec![$(Property::always($name, |_, it| !matches!(it, State::Over(Some($name))))),*]
            };
        }
        let mut all = always![DIALLED_ONCE, REVOKED, SERVED, CHECKED, FORGOTTEN];
        all.push(Property::always(
            CHECKED_FIRST,
            |_, it| !matches!(it, State::Running(world) if world.went_live_unchecked),
        ));
        all
    }
}

impl Attaching {
    /// The properties that are broken, each with a run that shows it.
    fn check(self) -> BTreeMap<&'static str, Vec<Step>> {
        let checker = self.checker().threads(4).spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.discoveries().into_iter().map(|(name, path)| (name, path.into_actions())).collect()
    }
}

/// Each safeguard, a property that needs it, and events in which that shows.
const HAZARDS: [(Safeguard, &str, &[Event]); 12] = {
    use Event::*;
    [
        (Safeguard::AnchorFencing, SERVED, &[Effect, Move, User]),
        (Safeguard::AccessInAttach, REVOKED, &[RotateUrl, Thief, Effect]),
        (Safeguard::LinkGate, DIALLED_ONCE, &[Effect, Failover, Store]),
        (Safeguard::ForgettingBarrier, DIALLED_ONCE, &[Effect, Failover, Store]),
        (Safeguard::RetryFloor, DIALLED_ONCE, &[Effect, Fail, Retry]),
        (Safeguard::IngressFloor, SERVED, &[User, Store, User]),
        (
            Safeguard::SeekingWithoutPeers,
            CHECKED,
            &[User, NewLeaderOfLevel2, FailoverThatLosesRecords],
        ),
        (Safeguard::PossibleWitnesses, CHECKED_FIRST, &[User, NewLeader, FailoverThatLosesRecords]),
        (Safeguard::ListedWitnesses, CHECKED_FIRST, &[User, RotateUrl, FailoverThatLosesRecords]),
        (Safeguard::ListedWitnesses, CHECKED_FIRST, &[User, Store, User, FailoverThatLosesRecords]),
        (
            Safeguard::ReplayedWitnesses,
            CHECKED_FIRST,
            &[User, User, NewLeaderOfLevel2, FailoverThatLosesAUser],
        ),
        (Safeguard::DoubtingLinks, SERVED, &[User, Move, Failover]),
    ]
};

#[test]
fn no_order_of_steps_breaks_a_property() {
    for (safeguard, _, story) in HAZARDS {
        // That one makes up for a leader of level 2, under which the replay is found out only later.
        let is_late = safeguard == Safeguard::SeekingWithoutPeers;
        let broken = Attaching { story: Some(story), without: None }.check();
        assert!(broken.keys().eq(is_late.then_some(&CHECKED_FIRST)), "{broken:?}");
    }
}

#[test]
#[ignore = "it takes minutes of CPU time"]
fn no_order_of_steps_breaks_a_property_whichever_events_happen() {
    assert_eq!(Attaching { story: None, without: None }.check(), [].into());
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, property, story) in HAZARDS {
        let broken = Attaching { story: Some(story), without: Some(safeguard) }.check();
        let run = broken.get(property).unwrap_or_else(|| panic!("{safeguard:?} is not missed"));
        println!("without {safeguard:?} it is false that {property}: {run:?}");
    }
}
