//! What the leader knows of each anchor.

mod verdicts;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::control::{AnchorReport, Hello};
use driftwood_protocol::timeouts::{INQUIRIES_SPAN, INQUIRY_PERIOD, TICK};
use driftwood_protocol::{Boot, ProgramId};

use self::verdicts::Absence;
pub use self::verdicts::Finding;
use super::SessionId;
use super::presence::Presence;

/// An anchor that is overloaded is late with its reports too.
const OVERLOAD_SHOWN_FOR: Duration = Duration::from_secs(3);
const BACK_WITHIN: Duration = Duration::from_secs(1);
/// After a break, an anchor takes a while to name all the programs that its users wait for.
const ASKS_AGAIN_WITHIN: Duration = Duration::from_secs(5);

pub struct Anchor {
    pub name: String,
    pub link_address: String,
    pub url: String,
    pub presence: Presence,
    /// Whether this boot is in the metadata store. Executors are not told of it until then.
    pub is_saved: bool,
    /// Whether its last connection dropped without a goodbye.
    has_dropped: bool,
    /// For how many ticks some executor has had a link to it.
    pub reached_ticks: u32,
    /// For how many ticks it has had no control connection.
    absent_ticks: u32,
    absence: Absence,
    pub connections: u64,
    pub knows_it_drains: bool,
    /// The programs that it last said turn users away, and when.
    turning_away: (Vec<ProgramId>, Duration),
    /// Whether it last said that it lacks cores, or else descriptors, and when.
    overload: Option<(bool, Duration)>,
    /// From the first to the last report of its latest unbroken series.
    heard: Range<Duration>,
    /// The connection on which it has named every program whose output it has had.
    named_all_in: Option<SessionId>,
}

impl Anchor {
    fn new(hello: &Hello, link_address: &str, url: &str) -> Self {
        Self {
            name: hello.name.clone(),
            link_address: link_address.to_owned(),
            url: url.to_owned(),
            presence: Presence::default(),
            is_saved: false,
            has_dropped: false,
            reached_ticks: 0,
            absent_ticks: 0,
            absence: Absence::default(),
            connections: 0,
            knows_it_drains: false,
            turning_away: Default::default(),
            overload: None,
            heard: Range::default(),
            named_all_in: None,
        }
    }

    pub fn turning_away(&self, now: Duration) -> &[ProgramId] {
        let (programs, said_at) = &self.turning_away;
        if now <= *said_at + INQUIRIES_SPAN { programs } else { &[] }
    }

    /// If it refuses new requests: whether that is for want of cores, and not of descriptors.
    pub fn lacks_cores(&self, now: Duration) -> Option<bool> {
        self.overload.filter(|(_, said_at)| now <= *said_at + OVERLOAD_SHOWN_FOR).map(|it| it.0)
    }

    /// Whether users should not be sent there. One that is replaced in place drops its connection too,
    /// but is back at once.
    pub fn seems_gone(&self) -> bool {
        self.absence.is_refusing() || (self.has_dropped && TICK * self.absent_ticks > BACK_WITHIN)
    }

    pub fn is_empty(&self) -> bool {
        self.knows_it_drains && self.connections == 0
    }
}

#[derive(Default)]
pub struct AnchorStates {
    /// A dead anchor stays here until the end of its boot is saved.
    all: BTreeMap<Boot, Anchor>,
    /// Until then, the leader's own troubles may explain an anchor's absence.
    may_judge_at: Duration,
}

impl AnchorStates {
    pub fn all(&self) -> &BTreeMap<Boot, Anchor> {
        &self.all
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.all.values().filter_map(|anchor| anchor.presence.session)
    }

    /// Those that may have had any program's output, for all that the leader knows.
    pub fn possible_witnesses(&self) -> impl Iterator<Item = Boot> {
        let is_known =
            |it: &Anchor| it.named_all_in.is_some() && it.named_all_in == it.presence.session;
        self.all.iter().filter(move |(_, it)| !is_known(it)).map(|(boot, _)| *boot)
    }

    /// How long ago a user must have come for the leader to be sure to know, whichever anchor it came to.
    pub fn lag(&self, now: Duration) -> Option<Duration> {
        self.all.values().try_fold(Duration::ZERO, |lag, Anchor { heard, .. }| {
            let has_caught_up = heard.start + ASKS_AGAIN_WITHIN <= heard.end;
            has_caught_up.then(|| lag.max(now.saturating_sub(heard.end) + INQUIRY_PERIOD))
        })
    }

    pub fn presence(&mut self, boot: Boot) -> Option<&mut Presence> {
        self.all.get_mut(&boot).map(|anchor| &mut anchor.presence)
    }

    pub fn add(&mut self, hello: &Hello, link_address: &str, url: &str, is_saved: bool) {
        self.all.insert(hello.boot, Anchor { is_saved, ..Anchor::new(hello, link_address, url) });
    }

    /// The beginning or the end of a boot has been saved. Returns whether it is an anchor's.
    pub fn handle_saved(&mut self, boot: Boot, is_live: bool) -> bool {
        match is_live {
            true => self.all.get_mut(&boot).map(|anchor| anchor.is_saved = true).is_some(),
            false => self.all.remove(&boot).is_some(),
        }
    }

    pub fn handle_report(&mut self, boot: Boot, report: &AnchorReport, now: Duration) {
        let Some(anchor) = self.all.get_mut(&boot) else { return };
        (anchor.presence.is_on_time, anchor.has_dropped) = (true, false);
        anchor.absence.forget_refusals();
        let is_unbroken = now <= anchor.heard.end + INQUIRIES_SPAN;
        anchor.heard = if is_unbroken { anchor.heard.start } else { now }..now;
        match report {
            &AnchorReport::Vitals { connections, draining } => {
                (anchor.connections, anchor.knows_it_drains) = (connections, draining);
            }
            &AnchorReport::Overloaded { lacks_cores } => anchor.overload = Some((lacks_cores, now)),
            AnchorReport::TurningAway(programs) => anchor.turning_away = (programs.clone(), now),
            AnchorReport::Witness(programs) if programs.is_empty() => {
                anchor.named_all_in = anchor.presence.session;
            }
            _ => {}
        }
    }

    /// A connection has dropped without a goodbye. Returns the address to probe, if it was an anchor's.
    pub fn handle_dropped(&mut self, boot: Boot) -> Option<String> {
        let anchor = self.all.get_mut(&boot)?;
        anchor.has_dropped = true;
        Some(anchor.link_address.clone())
    }

    /// Returns whether that is an anchor's name.
    pub fn handle_drain(&mut self, name: &str, is_drained: bool) -> bool {
        let Some(anchor) = self.all.values_mut().find(|it| it.name == name) else { return false };
        // Its earlier reports predate this change, so assume the opposite until it reports again.
        anchor.knows_it_drains = !is_drained;
        true
    }
}
