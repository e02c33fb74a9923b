//! All that peers have seen of all programs, and whether one faultless run could explain it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::Outcome;

use crate::guest::{EXIT_CODE, Record};
use crate::world::{Host, Pid, tally, violate};

pub const STALL_MAX: Duration = Duration::from_secs(30);
const ATTEMPTS_MAX: usize = 8;
/// How long an executor may go on opening streams through an anchor that it no longer reaches.
const LINK_MISSED_WITHIN: Duration = Duration::from_secs(5);
/// An anchor that has been out of reach for this long in all may be taken for dead.
const HARDSHIP_MAX: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct History {
    /// Stalls count from here: the end of the last fault that the cluster need not ride out.
    pub stalls_count_from: Duration,
    programs: BTreeMap<ProgramId, Subject>,
    /// Each program's records, by its identity and their serial.
    records: BTreeMap<(u64, u64), Record>,
    entropy: BTreeSet<u64>,
    /// By the identity and serial of the record in their body.
    effects: BTreeMap<(u64, u64), Effect>,
    keys: BTreeSet<String>,
    anchors: BTreeMap<Host, Ordeal>,
    /// When an anchor lived on, though no executor could reach it.
    marooning: Range<Duration>,
}

/// What has been done to a program.
#[derive(Clone, Copy, Default)]
pub struct Subject {
    identity: Option<u64>,
    pub clean_ends: u64,
    pub may_stop: bool,
    pub may_exit: bool,
    pub may_trap: bool,
    /// Its checkpoint has rotted, or it may run on a faulty processor.
    pub may_diverge: bool,
}

impl Subject {
    pub fn may_break_off(self) -> bool {
        self.may_stop || self.may_trap || self.may_diverge
    }
}

/// What has been done to an anchor's machine.
#[derive(Clone, Copy, Default)]
pub struct Ordeal {
    /// How long it has been out of reach.
    pub hardship: Duration,
    /// How long some executor has been unable to reach it.
    pub estrangement: Duration,
    /// When it can answer users again.
    pub absent_until: Duration,
    /// When it can reach programs again.
    pub isolated_until: Duration,
    /// It was drained or told to end.
    pub was_doomed: bool,
}

impl Ordeal {
    fn may_be_fatal(self) -> bool {
        self.was_doomed || self.hardship >= HARDSHIP_MAX
    }
}

struct Effect {
    request: Vec<u8>,
    attempts: Vec<Attempt>,
}

/// One arrival of an effect at its server.
pub struct Attempt {
    pub anchor: Pid,
    /// All that the server means to say.
    pub answer: Vec<u8>,
    /// Whether it will hang up before it has.
    pub is_cut: bool,
}

impl History {
    /// Whether faults are being dealt that the cluster need not ride out.
    pub fn is_stormy(&self) -> bool {
        self.stalls_count_from == Duration::MAX
    }

    pub fn subject(&mut self, program: ProgramId) -> &mut Subject {
        self.programs.entry(program).or_default()
    }

    pub fn ordeal(&mut self, anchor: Host) -> &mut Ordeal {
        self.anchors.entry(anchor).or_default()
    }

    /// Whether the anchor's connections may have been lost.
    pub fn is_lost(&mut self, anchor: Pid) -> bool {
        !anchor.is_alive() || self.ordeal(anchor.host).may_be_fatal()
    }

    /// Whether an effect may have been taken from the anchor, to be sent through another.
    fn is_forsaken(&mut self, anchor: Pid) -> bool {
        let Ordeal { hardship, estrangement, .. } = *self.ordeal(anchor.host);
        self.is_lost(anchor) || hardship + estrangement >= HARDSHIP_MAX
    }

    /// No executor reaches `host` for a while. If it is an anchor, nothing can serve its users.
    pub fn maroon(&mut self, host: Host, time: Range<Duration>) {
        if let Host::Anchor(_) = host {
            self.ordeal(host).isolated_until = time.end;
            self.marooning = time;
        }
    }

    /// Until when a stream to a server may have to wait for its anchor, if opened at this time.
    pub fn marooned_until(&self, opened_at: Duration) -> Duration {
        let is_in_time = opened_at < self.marooning.start + LINK_MISSED_WITHIN;
        if is_in_time { self.marooning.end } else { Duration::ZERO }
    }

    pub fn handle_eviction(&mut self, anchor: Host) {
        if !self.ordeal(anchor).may_be_fatal() {
            violate(format!("needless reset: {anchor} was evicted though it lived"));
        }
    }

    pub fn handle_outcome(&mut self, program: ProgramId, outcome: &Outcome) {
        let subject = *self.subject(program);
        let (is_explained, what) = match outcome {
            Outcome::Exited(code) => (subject.may_exit && *code == 0, "programs exited"),
            Outcome::Failed(why) if why.ends_with(&format!("exited with code {EXIT_CODE}")) => {
                (subject.may_trap, "programs exited with an error")
            }
            Outcome::Stopped => (subject.may_stop, "programs stopped"),
            Outcome::Failed(why) if why.contains("divide") => {
                (subject.may_trap, "programs trapped")
            }
            Outcome::Failed(_) => (false, "programs failed"),
            Outcome::Diverged(_) => (subject.may_diverge, "programs diverged"),
        };
        tally(what);
        if !is_explained {
            violate(format!("lost program: {program} ended as {outcome:?}"));
        }
    }

    /// A user has heard `record` from `program`.
    pub fn handle_told(&mut self, program: ProgramId, record: Record) {
        let subject = self.subject(program);
        if *subject.identity.get_or_insert(record.identity) != record.identity {
            violate(format!("fork: program {program} has started over"));
        }
        if record.clean_ends > subject.clean_ends {
            violate(format!("false end: program {program} took a broken connection for closed"));
        }
        if self.records.contains_key(&(record.identity, record.serial)) {
            violate(format!("fork or duplicate: {record:?} has the serial of another"));
        }
        self.add(record);
    }

    /// A server has got a whole request, with `record` for its body.
    pub fn handle_request(
        &mut self,
        record: Record,
        request: &[u8],
        key: Option<&str>,
        is_repeatable: bool,
        attempt: Attempt,
    ) {
        let id = (record.identity, record.serial);
        let Some(mut effect) = self.effects.remove(&id) else {
            if key.is_some_and(|key| !self.keys.insert(key.to_owned())) {
                violate(format!("changed effect: the key {key:?} was used for two requests"));
            }
            tally("effects");
            self.effects.insert(id, Effect { request: request.to_vec(), attempts: vec![attempt] });
            return self.add(record);
        };
        let mut earlier = effect.attempts.iter();
        // Anchors forget the streams of a program that has diverged, and it may be retried.
        let may_be_retried =
            self.programs.values().any(|it| it.identity == Some(record.identity) && it.may_diverge);
        let is_in_doubt =
            may_be_retried || earlier.any(|it| it.is_cut || self.is_forsaken(it.anchor));
        if effect.request != request {
            violate(format!("changed effect: {key:?} came again, differently"));
        } else if !(is_repeatable && (is_in_doubt || self.is_forsaken(attempt.anchor))) {
            violate(format!("repeated effect: {key:?} came again without need or leave"));
        } else if effect.attempts.len() == ATTEMPTS_MAX && !may_be_retried {
            violate(format!("repeated effect: {key:?} came more than {ATTEMPTS_MAX} times"));
        }
        tally("effects sent again");
        effect.attempts.push(attempt);
        self.effects.insert(id, effect);
    }

    /// The guest has read `answer` to the request that is its record `id`, and then `errno`.
    pub fn handle_answer(&mut self, id: (u64, u64), answer: &[u8], errno: u64) {
        let attempts = self.effects.get(&id).map_or(&[][..], |effect| &effect.attempts);
        let body = |message: &[u8]| head_length(message).map(|head| message[head..].to_vec());
        let got = body(answer).unwrap_or_default();
        let mut bodies = attempts.iter().filter_map(|attempt| body(&attempt.answer));
        if errno == 0 && answer.starts_with(b"HTTP/1.1 200") {
            if !bodies.any(|sent| sent == got) {
                violate(format!("wrong answer: effect {id:x?} got one that no server gave"));
            }
            return;
        }
        let is_refusal = answer.starts_with(b"HTTP/1.1 502");
        if !is_refusal && errno == 0 {
            violate(format!("false end: the answer to effect {id:x?} ended before its head"));
        } else if !is_refusal && !got.is_empty() && !bodies.any(|sent| sent.starts_with(&got)) {
            violate(format!("wrong answer: effect {id:x?} got the start of one that nobody gave"));
        }
        let is_anchor_to_blame = |it: &Ordeal| it.may_be_fatal() || !it.absent_until.is_zero();
        if !attempts.iter().any(|it| it.is_cut) && !self.anchors.values().any(is_anchor_to_blame) {
            violate(format!("needless reset: effect {id:x?} failed with errno {errno}"));
        }
        tally("effects failed");
    }

    fn add(&mut self, record: Record) {
        let Record { identity, serial, .. } = record;
        let before = self.records.range((identity, 0)..=(identity, serial)).next_back();
        let after = self.records.range((identity, serial)..=(identity, u64::MAX)).next();
        let pairs = [before.map(|(_, it)| (*it, record)), after.map(|(_, it)| (record, *it))];
        for (earlier, later) in pairs.into_iter().flatten() {
            let distance = later.serial - earlier.serial;
            if distance == 0 || distance == 1 && later.previous != earlier.hash {
                violate(format!("fork: {later:x?} does not follow {earlier:x?}"));
            } else if later.monotonic_ns < earlier.monotonic_ns {
                violate(format!("time went back: from {earlier:?} to {later:?}"));
            }
        }
        if !self.entropy.insert(record.entropy) {
            violate(format!("entropy was drawn twice: {record:x?}"));
        }
        tally("records");
        self.records.insert((identity, serial), record);
    }
}

/// The length of an HTTP message's head, if it is all there.
pub fn head_length(message: &[u8]) -> Option<usize> {
    message.windows(4).position(|window| window == b"\r\n\r\n").map(|at| at + 4)
}
