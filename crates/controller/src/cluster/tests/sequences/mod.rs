//! Random sequences of the commands that change what programs run, each held to a [model].
//!
//! `DRIFTWOOD_SEQUENCES=0..10000` plays those seeds instead of the first few.

mod guests;
mod model;

use driftwood_protocol::control::Report;
use driftwood_protocol::rewind::Before;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use self::guests::{ALARM, FATAL, Guests};
use self::model::{Guest, Hold, Model, Release};
use super::rollback_steps::app;
use super::rollouts::busy;
use super::world::*;
use crate::cluster::{Command, RestoreStep, Steer, TICK};
use crate::records::App;
use crate::view::{Promote, Rewind, Rollback, RolloutKind, Share, Upgrade, UpgradeApp};

const STEPS: usize = 24;
/// A third could stop a rollout, at a moment that the model cannot know.
const DEATHS_MAX: u32 = 2;
/// So that none makes room for another.
const REVISIONS_MAX: usize = 10;

struct Sequence {
    rng: StdRng,
    world: World,
    guests: Guests,
    model: Model,
    story: Vec<String>,
    serial: u32,
    deaths: u32,
    /// The code that was last given to all programs, by a release or a rollback.
    rolled_out: Option<&'static str>,
}

fn share() -> Share {
    "50%".parse().unwrap()
}

fn app_of(Release { code, memory, plan }: Release) -> App {
    app(code, &format!("memory = '{memory}MiB'\nupgrade.keep = ['v{plan}']"))
}

impl Sequence {
    fn play(seed: u64) {
        let mut it = Self {
            rng: StdRng::seed_from_u64(seed),
            world: World::unused(2, 2),
            guests: Guests::default(),
            model: Model::default(),
            story: vec![format!("seed {seed}")],
            serial: 0,
            deaths: 0,
            rolled_out: None,
        };
        it.deploy(Release { code: "A", memory: 128, plan: 0 }, false);
        it.world.pass(secs(3));
        (0..2).for_each(|_| it.start());
        for _ in 0..STEPS {
            it.take_notes();
            it.act();
            it.model.settle();
            if it.rng.random_ratio(1, 4) {
                (0..it.rng.random_range(0..4)).for_each(|_| it.guests.tick(&mut it.world));
                it.story.push("another leader".into());
                it.world.elect();
            }
            it.check();
        }
    }

    fn act(&mut self) {
        let (name, guest) = self.model.guests.iter().choose(&mut self.rng).unwrap();
        let (name, has_failed, is_busy) = (&name.clone(), guest.seen.has_failed, guest.is_busy);
        let (has_upgraded, is_held) = (!guest.line.is_empty(), guest.seen.hold != Hold::Free);
        let is_fatal = guest.seen.code == FATAL;
        let flag = self.rng.random_ratio(1, 3);
        match self.rng.random_range(0..20) {
            0..6 if self.model.app.releases.len() < REVISIONS_MAX => self.ship(),
            6 => self.upgrade_app(flag),
            7 => {
                let promote = Promote { force: true, ..Promote::default() };
                if self.model.app.has_canary && self.steer(Steer::Promote(promote)) {
                    self.handle_rolled_out();
                    self.model.upgrade_app();
                }
            }
            8..11 => self.roll_back(),
            11 => {
                let upgrade = Upgrade { keep_code: flag, ..Upgrade::default() };
                let is_done = self.command(Command::Upgrade(name.clone(), upgrade));
                assert_eq!(is_done, self.model.upgrade(name, flag), "{}", self.story.join("\n"));
            }
            12 => {
                let before = (has_upgraded && self.rng.random()).then_some(Before::Upgrade);
                let rewind = Rewind { before, paused: flag, request: None };
                assert!(self.command(Command::Rewind(name.clone(), rewind)), "{:#?}", self.story);
                self.model.rewind(name, before.is_some(), flag);
            }
            13 if self.model.guests.len() < 3 => self.start(),
            13 if flag => {
                self.command(Command::Stop(name.clone()));
                assert!(self.command(Command::Remove(name.clone())));
                self.model.guests.remove(name);
            }
            14 if flag => self.restore_backup(),
            _ if has_failed && flag => {
                assert!(self.command(Command::Retry(name.clone(), Default::default())));
                self.model.retry(name);
            }
            _ if has_failed => self.roll_back(),
            _ if is_held && flag => self.release(name),
            _ if (is_fatal || flag) && self.deaths < DEATHS_MAX => {
                self.set_busy(name, false, false);
                self.story.push(format!("{name} fails"));
                self.world.fail(name);
                self.guest(name).failed_with = Some(self.guest(name).seen.memory);
                (self.guest(name).seen.has_failed, self.deaths) = (true, self.deaths + 1);
            }
            _ => self.set_busy(name, !is_busy, true),
        }
    }

    /// Many revisions repeat earlier code, or change only limits or `[upgrade]`.
    fn ship(&mut self) {
        let mut release = self.model.app.releases[self.model.app.current];
        let mut memory = || *[64, 128, 256].choose(&mut self.rng).unwrap();
        let memory = memory();
        match self.rng.random_range(0..6) {
            0 => release.memory = memory,
            1 => release.plan ^= 1,
            kind => {
                release.code = ["A", "B", "C", FATAL].choose(&mut self.rng).unwrap();
                release.memory = if kind == 2 { memory } else { release.memory };
            }
        }
        let how = self.rng.random_range(0..4);
        self.deploy(release, how == 0);
        if how > 1 {
            self.upgrade_app(false);
        }
    }

    fn deploy(&mut self, release: Release, is_canary: bool) {
        self.story.push(format!("deploy {release:?}, as a canary: {is_canary}"));
        let app = self.world.reserve(app_of(release));
        let deploy =
            if is_canary { Command::DeployCanary(app, share()) } else { Command::Deploy(app) };
        self.world.command(deploy).unwrap();
        // There is no canary of a revision that all programs have been told to take.
        let kind = self.world.cluster.rollout("chat").map(|it| it.kind);
        self.model.deploy(release, matches!(kind, Ok(RolloutKind::Canary { .. })));
    }

    fn upgrade_app(&mut self, keep_code: bool) {
        match self.steer(Steer::Upgrade(UpgradeApp { keep_code, ..UpgradeApp::default() })) {
            true if keep_code => self.model.give_limits(),
            true => {
                self.handle_rolled_out();
                self.model.upgrade_app();
            }
            false => assert!(self.model.app.has_canary, "{:#?}", self.story),
        }
    }

    /// Users keep trying the programs that it brings back, and their alarms have come due.
    fn roll_back(&mut self) {
        let to = self.rng.random_range(0..=self.model.app.current) as u64 + 1;
        let (to, form) = (self.rng.random::<bool>().then_some(to), self.rng.random_range(0..4));
        let how = Rollback { rewind: form > 1, keep_state: form == 1, to, revision: None };
        let failed = self.model.guests.iter().filter(|it| it.1.seen.has_failed);
        let failed = Vec::from_iter(failed.map(|it| it.0.clone()));
        if !self.steer(Steer::Rollback(how.clone())) {
            return assert!(to.is_none(), "{:#?}", self.story);
        }
        let target = usize::try_from(self.world.cluster.apps()[0].revision).unwrap() - 1;
        self.story.push(format!("  to revision {}", target + 1));
        self.model.roll_back(target, how.rewind);
        self.handle_rolled_out();
        self.model.settle();
        for name in failed {
            let seen = &mut self.model.guests.get_mut(&name).unwrap().seen;
            let does_well = self.model.app.releases[target].code == seen.code && seen.code != FATAL;
            if !seen.has_failed && does_well && seen.hold == Hold::Free {
                self.guests.users.extend(self.rng.random::<bool>().then(|| name.clone()));
                self.guests.alarms.insert(name);
                seen.notes.push(ALARM);
            }
        }
    }

    /// Whatever the restored programs are owed, nothing happens to them until they are released.
    fn restore_backup(&mut self) {
        self.story.push("backup and restore".into());
        let (programs, catalog) = self.world.back_up();
        // A leader's term seeds its uids, and the second to follow this one has none of the original's.
        let term = self.world.cluster.leader.term;
        self.world = World::restoring();
        self.world.cluster.leader.term = term;
        (0..2).for_each(|_| self.world.elect());
        self.world.restore_step(RestoreStep::Programs(programs)).unwrap();
        self.world.finish_restore(catalog);
        for Guest { seen, is_busy, .. } in self.model.guests.values_mut() {
            (*is_busy, seen.hold) =
                (false, if seen.hold == Hold::Paused { seen.hold } else { Hold::Held });
        }
        self.check();
        for name in Vec::from_iter(self.model.guests.keys().cloned()) {
            self.release(&name);
        }
    }

    fn release(&mut self, name: &str) {
        assert!(self.command(Command::Release(name.into(), Default::default())));
        self.guest(name).seen.hold = Hold::Free;
    }

    fn start(&mut self) {
        self.serial += 1;
        let name = format!("p{}", self.serial);
        assert!(self.command(start(&name)));
        self.guests.tick(&mut self.world);
        let mut guest = Guest::default();
        guest.is_in_share = share().has(self.world.incarnation(&name).program);
        guest.seen = self.guests.see(&self.world, &name);
        let app = &self.model.app;
        let due = app.releases[if guest.is_in_share { app.current } else { app.standard }];
        // A revision that was only deployed for a dry run may still be tried against the one before.
        let is_untried = app.has_canary && !guest.is_in_share && self.rolled_out != Some(due.code);
        let has_it = (&*guest.seen.code, guest.seen.memory) == (due.code, due.memory);
        assert!(has_it || is_untried, "{guest:?} after {:#?}", self.story);
        let source = self.world.cluster.named_program(&name).unwrap().spec.code_revision.unwrap();
        guest.source = usize::try_from(source).unwrap() - 1;
        let Release { code, memory, .. } = app.releases[guest.source];
        assert_eq!((code, memory), (&*guest.seen.code, guest.seen.memory));
        self.model.guests.insert(name, guest);
    }

    fn set_busy(&mut self, name: &str, is_busy: bool, tells: bool) {
        self.story.push(format!("{name} is busy: {is_busy}"));
        self.guest(name).is_busy = is_busy;
        self.world.call_upgrades_off(name, busy().filter(|_| is_busy));
        if tells {
            let id = self.world.incarnation(name).program;
            self.world.report(&self.world.owner(name), Report::TurnEnded(id));
        }
    }

    fn take_notes(&mut self) {
        for (name, guest) in self.model.guests.iter_mut().filter(|it| !it.1.seen.has_failed) {
            self.serial += 1;
            guest.seen.notes.push(self.serial);
            self.guests.note(&self.world, name, self.serial);
            if self.rng.random_ratio(1, 3) {
                self.world.checkpoint(name, &[self.serial.into()]);
            }
        }
    }

    /// The cluster must come to agree with the model, and then stay so.
    fn check(&mut self) {
        let (mut ticks_alike, since) = (0, self.world.now);
        while TICK * ticks_alike < secs(3) {
            self.guests.tick(&mut self.world);
            let all = self.model.guests.iter();
            let mut all =
                all.map(|(name, it)| (name, &it.seen, self.guests.see(&self.world, name)));
            let wrong = all.find(|it| *it.1 != it.2);
            let is_settled = self.world.cluster.rollout("chat").ok().is_none_or(|it| it.is_settled);
            ticks_alike = if wrong.is_none() && is_settled { ticks_alike + 1 } else { 0 };
            let story = || self.story.join("\n");
            assert!(self.world.now < since + secs(90), "{}\nexpected, and got: {wrong:?}", story());
        }
        let standard = app_of(self.model.app.releases[self.model.app.standard]);
        assert_eq!(self.world.cluster.apps.deployed()["chat"], standard, "{:#?}", self.story);
        self.guests.users.clear();
    }

    fn handle_rolled_out(&mut self) {
        self.rolled_out = Some(self.model.app.releases[self.model.app.current].code);
    }

    fn steer(&mut self, steer: Steer) -> bool {
        self.command(Command::Steer("chat".into(), steer, None))
    }

    fn command(&mut self, command: Command) -> bool {
        let text = format!("{command:?}");
        let refusal = self.world.command(command).err().map(|it| format!(": {}", it.error));
        self.story.push(text + refusal.as_deref().unwrap_or_default());
        refusal.is_none()
    }

    fn guest(&mut self, name: &str) -> &mut Guest {
        self.model.guests.get_mut(name).unwrap()
    }
}

#[test]
fn programs_run_and_remember_what_the_model_says_after_any_sequence_of_commands() {
    let seeds = std::env::var("DRIFTWOOD_SEQUENCES").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").expect("give seeds as FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let has_failed = |seed: &u64| std::panic::catch_unwind(|| Sequence::play(*seed)).is_err();
    assert_eq!(Vec::from_iter(seeds.filter(has_failed)), [0; 0], "these seeds have failed");
}
