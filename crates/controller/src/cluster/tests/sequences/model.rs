//! What the manual says that each program runs and remembers after each command.
//!
//! The leader derives its steps from standing records. Here each command leaves a wish with each program, which is
//! gone once it has been carried out. So a rollout that acts twice, or undoes a later command, shows as a difference.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Release {
    pub code: &'static str,
    pub memory: u64,
    pub plan: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Hold {
    #[default]
    Free,
    Held,
    Paused,
}

/// All that can be seen of a program.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seen {
    pub code: String,
    pub memory: u64,
    pub notes: Vec<u32>,
    pub has_failed: bool,
    pub hold: Hold,
}

#[derive(Debug, Default)]
pub struct Guest {
    pub seen: Seen,
    /// The memory with which it last failed, until it is given other limits.
    pub failed_with: Option<u64>,
    pub is_busy: bool,
    pub is_in_share: bool,
    /// The moments of its upgrades, oldest first.
    pub line: Vec<Moment>,
    /// The revision that gave it its code.
    pub source: usize,
    /// Newest first.
    wishes: Vec<Wish>,
}

#[derive(Debug)]
pub struct Moment {
    /// The last with that code, when the program left it.
    revision: usize,
    /// As in a [`Guest`].
    source: usize,
    memory: u64,
    notes: Vec<u32>,
    was_paused: bool,
}

#[derive(Clone, Copy, Debug)]
struct Wish {
    revision: usize,
    kind: Kind,
    /// With none, the program keeps its own.
    memory: Option<u64>,
    /// The revision whose limits have been given to all programs since.
    later_limits: Option<(usize, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Upgrade,
    Canary,
    /// With how many revisions there were.
    Back {
        rewinds: bool,
        known: usize,
    },
}

/// Revisions count from zero here.
#[derive(Debug, Default)]
pub struct App {
    pub releases: Vec<Release>,
    deployed_over: Vec<Option<usize>>,
    pub current: usize,
    pub standard: usize,
    pub has_canary: bool,
}

#[derive(Debug, Default)]
pub struct Model {
    pub app: App,
    pub guests: BTreeMap<String, Guest>,
}

impl App {
    fn line(&self, known: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(known - 1), |it| self.deployed_over[*it])
    }

    fn is_withdrawn(&self, source: usize, to: usize, known: usize) -> bool {
        self.releases[source].code != self.releases[to].code && (to + 1..known).contains(&source)
    }
}

impl Wish {
    fn memory(self) -> Option<u64> {
        self.later_limits.map(|it| it.1).or(self.memory)
    }
}

impl Model {
    pub fn deploy(&mut self, release: Release, is_canary: bool) {
        let app = &mut self.app;
        let is_new = app.releases.get(app.current) != Some(&release);
        if is_new {
            app.deployed_over.push((!app.releases.is_empty()).then_some(app.current));
            app.current = app.releases.len();
            app.releases.push(release);
        }
        if is_canary && app.has_canary && !is_new {
            return;
        }
        (app.has_canary, app.standard) =
            (is_canary, if is_canary { app.standard } else { app.current });
        let wish = self.wish(Kind::Canary);
        for guest in self.guests.values_mut() {
            guest.wishes.retain(|it| it.kind != Kind::Canary);
            guest.wishes.splice(..0, (is_canary && guest.is_in_share).then_some(wish));
        }
    }

    pub fn upgrade_app(&mut self) {
        (self.app.has_canary, self.app.standard) = (false, self.app.current);
        let wish = self.wish(Kind::Upgrade);
        self.guests.values_mut().for_each(|it| it.wishes = vec![wish]);
    }

    pub fn give_limits(&mut self) {
        let (revision, memory) = (self.app.current, self.app.releases[self.app.current].memory);
        for guest in self.guests.values_mut() {
            // What it has been given stays, even if this command is withdrawn.
            if std::mem::replace(&mut guest.seen.memory, memory) != memory {
                guest.keep_limits(0);
            }
            guest.wishes.iter_mut().for_each(|it| it.later_limits = Some((revision, memory)));
        }
    }

    pub fn roll_back(&mut self, to: usize, rewinds: bool) {
        (self.app.has_canary, self.app.current, self.app.standard) = (false, to, to);
        let wish = self.wish(Kind::Back { rewinds, known: self.app.releases.len() });
        for Guest { wishes, .. } in self.guests.values_mut() {
            wishes.retain(|it| match it.kind {
                Kind::Upgrade => it.revision <= to,
                Kind::Canary => false,
                Kind::Back { .. } => it.revision < to,
            });
            wishes.iter_mut().for_each(|it| _ = it.later_limits.take_if(|it| it.0 > to));
            wishes.insert(0, wish);
        }
    }

    /// Returns whether that is possible.
    pub fn upgrade(&mut self, name: &str, keeps_code: bool) -> bool {
        let (guest, app) = (self.guests.get_mut(name).unwrap(), &self.app);
        let Release { code, memory, .. } = app.releases[app.current];
        if !keeps_code {
            if code != guest.seen.code && (guest.is_busy || guest.seen.has_failed) {
                return false;
            }
            guest.hand_over(app, app.current, memory);
            guest.wishes.clear();
        }
        guest.seen.memory = memory;
        guest.keep_limits(0);
        true
    }

    pub fn retry(&mut self, name: &str) {
        let guest = self.guests.get_mut(name).unwrap();
        let memory = self.app.releases[self.app.standard].memory;
        guest.seen.has_failed = false;
        if memory > guest.seen.memory {
            guest.seen.memory = memory;
            for wish in &mut guest.wishes {
                wish.memory = wish.memory.map(|it| it.max(memory));
                wish.later_limits.iter_mut().for_each(|it| it.1 = it.1.max(memory));
            }
        }
    }

    pub fn rewind(&mut self, name: &str, is_before_upgrade: bool, is_paused: bool) {
        let guest = self.guests.get_mut(name).unwrap();
        if is_before_upgrade {
            guest.return_to(&self.app, guest.line.len() - 1);
            guest.wishes.clear();
        }
        guest.seen.has_failed = false;
        guest.seen.hold = if is_paused { Hold::Paused } else { guest.seen.hold };
    }

    /// Carries out all that can be.
    pub fn settle(&mut self) {
        for guest in self.guests.values_mut() {
            while {
                guest.failed_with.take_if(|it| *it != guest.seen.memory);
                guest.take_step(&self.app)
            } {}
            guest.failed_with.take_if(|it| *it != guest.seen.memory);
        }
    }

    fn wish(&self, kind: Kind) -> Wish {
        let memory = Some(self.app.releases[self.app.current].memory);
        Wish { revision: self.app.current, kind, memory, later_limits: None }
    }
}

enum Step {
    Done,
    NotNeeded,
    Waits,
}

impl Guest {
    fn take_step(&mut self, app: &App) -> bool {
        let has_canary = self.wishes.first().is_some_and(|it| it.kind == Kind::Canary);
        let may_act = |it: &usize| !has_canary || self.wishes[*it].kind != Kind::Upgrade;
        let is_back = |it: &Wish| {
            matches!(it.kind, Kind::Back { .. }) && app.releases[it.revision].code == self.seen.code
        };
        let count = self.wishes.iter().position(is_back).map_or(self.wishes.len(), |it| it + 1);
        let mut order = Vec::from_iter((0..count).filter(may_act));
        order.rotate_left(has_canary.into());
        for index in order {
            let (wish, code) = (self.wishes[index], self.seen.code.clone());
            match self.carry_out(app, wish) {
                Step::NotNeeded => continue,
                Step::Waits => return false,
                Step::Done => self.keep_limits(index + 1),
            }
            // A canary stays, since it keeps earlier upgrades away. So does a rollback that has only changed limits.
            let has_new_code = code != self.seen.code;
            let stays = wish.kind == Kind::Canary || wish.kind != Kind::Upgrade && !has_new_code;
            let end = if has_new_code { self.wishes.len() } else { index + 1 };
            self.wishes.drain(index + usize::from(stays)..end);
            return true;
        }
        false
    }

    fn carry_out(&mut self, app: &App, wish: Wish) -> Step {
        let code = app.releases[wish.revision].code;
        let memory = wish.memory().unwrap_or(self.seen.memory);
        if let Kind::Back { rewinds, known } = wish.kind {
            let to = wish.revision;
            let is_left = app.is_withdrawn(self.source, to, known);
            if let Some(index) = self.way_back(app, to, known).filter(|_| rewinds) {
                if index < self.line.len() {
                    let then = self.line[index].memory;
                    self.return_to(app, index);
                    self.seen.memory = self.memory_after_rewind(app, wish, then);
                    return Step::Done;
                }
            } else if is_left {
                if self.is_busy {
                    return Step::Waits;
                }
                let had_failed = std::mem::take(&mut self.seen.has_failed);
                self.hand_over(app, wish.revision, memory);
                self.line.last_mut().unwrap().was_paused |= had_failed;
                return Step::Done;
            }
            let is_its = |it: &Release| it.memory == self.seen.memory;
            let mut standing = app.releases[..=to].iter().chain(&app.releases[known..]);
            let is_as_deployed = standing.any(|it| it.code == self.seen.code && is_its(it));
            let has_withdrawn_limits =
                !is_as_deployed && app.releases[to + 1..known].iter().any(is_its);
            if self.seen.memory == memory || self.seen.code != code && !has_withdrawn_limits {
                return Step::NotNeeded;
            }
            let was_killed = has_withdrawn_limits && self.failed_with == Some(self.seen.memory);
            (self.seen.has_failed, self.seen.memory) =
                (self.seen.has_failed && !was_killed, memory);
            return Step::Done;
        }
        if (&*self.seen.code, self.seen.memory) == (code, memory) {
            return Step::NotNeeded;
        }
        if self.seen.has_failed {
            self.seen.memory = if wish.kind == Kind::Canary { self.seen.memory } else { memory };
            return Step::Waits;
        }
        if self.is_busy && self.seen.code != code {
            return Step::Waits;
        }
        self.hand_over(app, wish.revision, memory);
        Step::Done
    }

    /// Code that is older than the target has what it had `then`, unless only later revisions have that.
    fn memory_after_rewind(&self, app: &App, wish: Wish, then: u64) -> u64 {
        let is_older = self.seen.code != app.releases[wish.revision].code;
        let stands = app.releases[..=wish.revision].iter().any(|it| it.memory == then);
        let own = (is_older && stands && wish.later_limits.is_none()).then_some(then);
        own.or(wish.memory()).unwrap_or(self.seen.memory)
    }

    /// The last moment, in `line` or else the present, whose state no withdrawn code has had.
    fn way_back(&self, app: &App, to: usize, known: usize) -> Option<usize> {
        let code = |at: usize| {
            self.line.get(at).map_or(&*self.seen.code, |it| app.releases[it.revision].code)
        };
        let is_withdrawn = |at: usize| match self.line.get(at) {
            Some(moment) => app.is_withdrawn(moment.source, to, usize::MAX),
            None => app.is_withdrawn(self.source, to, known),
        };
        let is_spoilt = |at: usize| {
            at > 0
                && code(at) == app.releases[to].code
                && is_withdrawn(at - 1)
                && app.line(known).any(|it| it == self.line[at - 1].revision)
        };
        let good = || (0..=self.line.len()).rev().filter(|at| !is_withdrawn(*at));
        good().find(|at| !is_spoilt(*at)).or(good().next())
    }

    fn hand_over(&mut self, app: &App, to: usize, memory: u64) {
        let (seen, code) = (&mut self.seen, app.releases[to].code);
        if seen.code != code {
            let count = app.releases.len();
            let mut all = app.line(count).chain([app.current]).chain((0..count).rev());
            let revision = all.find(|it| app.releases[*it].code == seen.code).unwrap();
            let (notes, was_paused) = (seen.notes.clone(), seen.hold == Hold::Paused);
            let source = std::mem::replace(&mut self.source, to);
            self.line.push(Moment { revision, source, memory: seen.memory, notes, was_paused });
            (seen.code, seen.hold) = (code.into(), if was_paused { Hold::Held } else { seen.hold });
        }
        seen.memory = memory;
    }

    fn return_to(&mut self, app: &App, index: usize) {
        let Moment { revision, source, notes, was_paused, .. } =
            self.line.drain(index..).next().unwrap();
        self.source = source;
        let seen = &mut self.seen;
        (seen.code, seen.notes, seen.has_failed) =
            (app.releases[revision].code.into(), notes, false);
        seen.hold = if was_paused { Hold::Paused } else { seen.hold };
    }

    /// The wishes from this one on leave its limits as they are.
    fn keep_limits(&mut self, first: usize) {
        self.wishes[first..].iter_mut().for_each(|it| (it.memory, it.later_limits) = (None, None));
    }
}
