//! An app gets a release, which is rolled back if it is bad, while faults aim at each step of both.
//!
//! Its programs keep lists of notes. Whatever happens to one of them, code that does not drop its state must answer
//! with every note that such code has taken before.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use driftwood_controller::view::{ProgramState, Promote, Rollback, Start, UpgradeApp};
use driftwood_controller::view::{RefusalKind, Share};
use driftwood_controller::{App, Command, Handle, Steer};
use futures::future::{join, join_all};

use crate::changes::FAULTS;
use crate::guest::Build;
use crate::history::STALL_MAX;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::rewinds::{credential, visit};
use crate::world::moments::Moment;
use crate::world::{chance, now, sleep, tally, violate};

const APP: &str = "notes";
const MOMENTS: [Moment; 7] = [
    Moment::StartsSuccessor,
    Moment::AsksForState,
    Moment::GetsState,
    Moment::JournalsSuccessor,
    Moment::Reviews,
    Moment::SavesProgram,
    Moment::Forks,
];

static GUEST: LazyLock<Build> = LazyLock::new(|| Build::of(include_str!("releases.wat")));

/// Each is the count of the guest's arguments, with its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Release {
    First = 1,
    Sound = 2,
    Fatal = 3,
    Forgetful = 4,
}

/// The one user of a program.
struct User<'a> {
    operator: &'a Operator,
    name: String,
    credential: String,
    /// The notes that must never be lost.
    taken: BTreeSet<String>,
    /// A fatal note that is still on its way could join the turn of a later one, and take that with it.
    has_fatal_note_out: bool,
}

pub async fn play(operator: &Operator) {
    operator.execute(Command::Reserve(GUEST.hash.clone(), Default::default())).await;
    operator.cluster.store(&GUEST).await;
    let history = chance::pick(&["", "history.keep = '1h'"]);
    operator.execute(Command::Deploy(app(Release::First, history))).await;
    let mut users = Vec::new();
    for name in (0..chance::within(2..6)).map(|it| format!("p{it}")) {
        let start = Start {
            app: APP.into(),
            name: name.clone(),
            request: Some("1".into()),
            ..Start::default()
        };
        operator.execute(Command::Start(start)).await;
        let credential = credential(operator, &name).await;
        users.push(User {
            operator,
            name,
            credential,
            taken: BTreeSet::new(),
            has_fatal_note_out: false,
        });
    }

    let release =
        chance::pick(&[Release::Sound, Release::Fatal, Release::Fatal, Release::Forgetful]);
    let end = now() + chance::millis(8_000..25_000);
    let nemesis = Nemesis::new(operator.cluster.clone()).aiming_at(&MOMENTS);
    let faults = tokio::spawn(nemesis.random_faults(end, Some(chance::pick(&FAULTS))));
    let commands = async {
        let (_, last) = join(faults, ship(operator, release, history)).await;
        operator.faults_over.cancel();
        last
    };
    let (last, _) = join(commands, join_all(users.iter_mut().map(User::keep_visiting))).await;

    // The leader goes on by itself. Only what it has given up on, and listed, needs the command again.
    if !settle(operator).await {
        tally("rollouts that were repeated");
        operator.execute(Command::Steer(APP.into(), last, None)).await;
        if !settle(operator).await {
            violate("lost program: a rollout has left some behind, with the faults over");
        }
    }
    let expected = if release == Release::Sound { release } else { Release::First };
    for user in &mut users {
        user.check_end(expected).await;
    }
    let rollout = operator.retry("read a rollout", async |it: Handle| it.rollout(APP).await).await;
    tally(match release {
        Release::Fatal if rollout.rewound > 0 => "rollbacks of failed programs",
        Release::Forgetful if rollout.rewound > 0 => "rollbacks to the moment of an upgrade",
        Release::Sound => "rollouts to all",
        _ => "rollbacks with no rewind",
    });
}

fn app(release: Release, history: &str) -> App {
    let arguments = vec!["a"; release as usize - 1];
    let manifest = format!("module = ''\nname = '{APP}'\nargs = {arguments:?}\n{history}");
    App { manifest: manifest.parse().expect("it is valid"), module: GUEST.hash.clone() }
}

/// Returns the last command.
async fn ship(operator: &Operator, release: Release, history: &str) -> Steer {
    let steer = async |steer: Steer| {
        operator.execute(Command::Steer(APP.into(), steer.clone(), None)).await;
        steer
    };
    sleep(chance::millis(0..3_000)).await;
    let forward = if chance::one_in(3) {
        operator.execute(Command::DeployCanary(app(release, history), Share::from(50.0))).await;
        sleep(chance::millis(0..3_000)).await;
        steer(Steer::Promote(Promote { force: true, revision: None })).await
    } else {
        operator.execute(Command::Deploy(app(release, history))).await;
        steer(Steer::Upgrade(UpgradeApp::default())).await
    };
    if release == Release::Sound {
        return if matches!(forward, Steer::Promote(_)) {
            Steer::Upgrade(UpgradeApp::default())
        } else {
            forward
        };
    }
    sleep(chance::millis(0..chance::pick(&[1_000, 8_000, 20_000]))).await;
    let rewind = release == Release::Forgetful;
    steer(Steer::Rollback(Rollback { rewind, keep_state: !rewind, ..Rollback::default() })).await
}

/// Waits until nothing is left to do, and returns whether no program has been given up on.
async fn settle(operator: &Operator) -> bool {
    let began = now();
    loop {
        let look = async |leader: Handle| {
            let seen =
                (leader.rollout(APP).await?, leader.stragglers(APP, Default::default()).await?);
            leader.command(Command::Enrol).await.map(|_| seen)
        };
        let (rollout, stragglers) = operator.retry("read a rollout", look).await;
        if rollout.is_settled && (rollout.waiting == 0 || rollout.stopped.is_some()) {
            tracing::info!("{rollout:?} {stragglers:?}");
            return rollout.stopped.is_none() && stragglers.is_empty();
        }
        let since = operator.cluster.history().impairments.commands_count_from();
        if now() > began.max(since) + 6 * STALL_MAX {
            violate(format!("stall: {rollout:?} does not end: {stragglers:?}"));
            return true;
        }
        sleep(chance::millis(100..500)).await;
    }
}

impl User<'_> {
    async fn keep_visiting(&mut self) {
        while !self.operator.faults_over.is_cancelled() {
            let kind = if chance::one_in(5) { 'X' } else { 'N' };
            let note = format!("{kind}{:07x}", chance::bits() >> 36);
            match self.visit(&note).await {
                Some(release)
                    if release != Release::Forgetful as u8 && !self.has_fatal_note_out =>
                {
                    self.taken.insert(note);
                }
                Some(_) => {}
                None => self.has_fatal_note_out |= kind == 'X',
            }
            sleep(chance::millis(200..chance::pick(&[1_000, 6_000]))).await;
        }
    }

    /// Returns the release that has answered.
    async fn visit(&self, note: &str) -> Option<u8> {
        let answer = visit(self.operator, &self.credential, note, false).await?;
        let (release, notes) = (answer[0].as_bytes()[0] - b'0', &answer[1..]);
        let (name, kept) = (&self.name, BTreeSet::from_iter(notes.iter().cloned()));
        if kept.len() < notes.len() {
            violate(format!("repeated request: {name} has a note twice in {notes:?}"));
        }
        if release != Release::Forgetful as u8 && !kept.is_superset(&self.taken) {
            violate(format!("lost past: {name} has {notes:?}, and had taken {:?}", self.taken));
        }
        Some(release)
    }

    async fn check_end(&self, expected: Release) {
        let (operator, name) = (self.operator, &self.name);
        let answered = async |leader: Handle| {
            let state = leader.inspect(name).await?.program.state;
            if matches!(state, ProgramState::Failed | ProgramState::Diverged) {
                violate(format!("lost program: {name} has {state}, and its rollout is over"));
            }
            self.visit("READONLY").await.ok_or(RefusalKind::Pending.because("it does not answer"))
        };
        let release = operator.retry("read a list", answered).await;
        if release != expected as u8 {
            violate(format!("half a rollout: {name} runs release {release}, and not {expected:?}"));
        }
    }
}
