//! The operator upgrades and forks programs without a pause, while faults aim at each step of both.

use std::time::Duration;

use driftwood_controller::view::{
    Fork, Inspection, ProgramState, Refusal, RefusalKind, Release, Upgrade,
};
use driftwood_controller::{Command, Handle};
use futures::future::{join, join3};

use crate::faults::Fault::{self, *};
use crate::nemesis::Nemesis;
use crate::operator::{APPS, Operator};
use crate::peers::user::User;
use crate::scenario::{Scenario, await_health};
use crate::world::moments::{self, Moment};
use crate::world::{Host, chance, now, sleep, tally, timeout, violate};

pub const FAULTS: [Fault; 15] = [
    Kill,
    PowerCut,
    Pause,
    WorkerLoss,
    Terminate,
    Isolate,
    Partition,
    CutFromControllers,
    CutFromJournal,
    CutFromStore,
    DelayLink,
    ResetConnections,
    Blackout,
    Outage,
    Flakiness,
];
const DAMAGE: [Fault; 3] = [ObjectCorruption, StoreLoss, CacheCorruption];
const FORKS_MAX: usize = 4;
/// Each version's arguments are this much longer than the last one's.
const VERSION_BYTES: usize = 16;
/// Longer than an upgrade waits for a slow store while users do.
const OUTAGE: Duration = Duration::from_secs(20);

pub async fn play(operator: &Operator, scenario: Scenario) {
    let is_amid_damage = scenario == Scenario::ChangesAmidDamage;
    operator.cluster.history().has_random_faults = true;
    operator.cluster.history().traps_often = chance::one_in(3);
    let end = now() + chance::millis(3_000..10_000);
    let nemesis = Nemesis::new(operator.cluster.clone()).aiming_at(&Moment::OF_CHANGES);
    let fault = chance::pick(if is_amid_damage { &DAMAGE[..] } else { &FAULTS });
    let faults = tokio::spawn(nemesis.random_faults(end, Some(fault)));
    let (_, version, doubtful) =
        join3(faults, keep_upgrading(operator, scenario, end), keep_forking(operator, end)).await;
    operator.cluster.history().has_random_faults = false;
    operator.faults_over.cancel();
    operator.tasks.close();
    operator.tasks.wait().await;
    join(upgrade_all(operator, version + 1), remove_if_there(operator, &doubtful)).await;
}

/// By the time that the old code is asked, the store has taken its files once, and has yet to take their last changes.
pub async fn upgrade_into_outage(operator: &Operator) {
    await_health(operator).await;
    let Some((name, _)) = operator.any_program() else { return };
    let upgrade = || operator.attempt(Command::Upgrade(name.clone(), Upgrade::default()));
    // The first version has no files.
    deploy(operator, 1, 0, 64).await;
    upgrade().await;
    sleep(chance::millis(1_000..3_000)).await;
    deploy(operator, 2, 0, 64).await;
    let outage = async {
        if timeout(OUTAGE, moments::next(Moment::AsksForState)).await.is_some() {
            tracing::warn!("FAULT Outage of {} for {OUTAGE:.3?}", Host::Store);
            Nemesis::new(operator.cluster.clone()).silence(Host::Store, now() + OUTAGE);
            tally("outages of the store in mid-upgrade");
            sleep(OUTAGE).await;
        }
    };
    join(outage, upgrade()).await;
    operator.faults_over.cancel();
    operator.tasks.close();
    operator.tasks.wait().await;
    upgrade_all(operator, 3).await;
}

/// `extra` arguments make the guest trap or refuse when it is given a state.
pub async fn deploy(operator: &Operator, version: usize, extra: usize, memory_mib: u64) {
    let arguments = format!("'{}'{}", "v".repeat(version * VERSION_BYTES), ", ''".repeat(extra));
    operator.deploy_with(&format!("args = [{arguments}]\nmemory = '{memory_mib}MiB'")).await;
}

/// Returns the last version.
async fn keep_upgrading(operator: &Operator, scenario: Scenario, end: Duration) -> usize {
    let (mut version, mut extra) = (0, 0);
    while now() < end {
        if version == 0 || !chance::one_in(4) {
            (version, extra) = (version + 1, chance::pick(&[0, 0, 0, 0, 1, 2]));
        }
        deploy(operator, version, extra, chance::within(64..128)).await;
        for (name, _) in operator.programs() {
            let (operator, wait_ms) = (operator.clone(), Some(chance::within(1..5_000)));
            let keep_code = scenario == Scenario::ChangesOfLimits && chance::one_in(2);
            operator.tasks.clone().spawn(async move {
                operator
                    .attempt(Command::Upgrade(
                        name,
                        Upgrade { wait_ms, keep_code, ..Upgrade::default() },
                    ))
                    .await;
            });
        }
        sleep(chance::millis(0..1_500)).await;
    }
    version
}

/// With the faults over and the users gone, nothing may keep a living program from its upgrade.
async fn upgrade_all(operator: &Operator, version: usize) {
    deploy(operator, version, 0, 64).await;
    for (name, user) in operator.programs() {
        let upgrade = async |leader: Handle| match leader
            .command(Command::Upgrade(name.clone(), Upgrade::default()))
            .await
        {
            Err(_) if leader.inspect(&name).await?.program.outcome.is_some() => Ok(false),
            outcome => outcome.map(|_| true),
        };
        let anchor = chance::pick(&operator.cluster.all(Host::Anchor));
        if operator.retry("upgrade a program", upgrade).await && user.is_served(anchor).await {
            let seen = operator.cluster.history().version(user.program);
            if seen < Some((version * VERSION_BYTES) as u64) {
                violate(format!("half an upgrade: program {} runs version {seen:?}", user.program));
            }
        }
    }
}

/// Returns the names of forks that were refused, and that an earlier try may yet have made.
async fn keep_forking(operator: &Operator, end: Duration) -> Vec<String> {
    let mut doubtful = Vec::new();
    // A guest that blocks in a write, or waits for a sync, can be forked between reading a command and
    // obeying it. The fork would then obey it too, by right, and with its parent's identity.
    for index in (0..FORKS_MAX).filter(|_| !operator.may_block) {
        sleep(chance::millis(0..2_500)).await;
        let Some((parent, user)) = operator.any_program().filter(|_| now() < end) else { break };
        let app = async |leader: Handle| Ok(leader.inspect(&parent).await?.program.app);
        if operator.retry("inspect a program", app).await != APPS[0] {
            continue;
        }
        let name = format!("f{index}");
        if !fork(operator, &parent, &user, &name).await {
            doubtful.push(name);
        } else if chance::one_in(2) {
            operator.remove(&parent, user.program).await;
        }
    }
    doubtful
}

pub async fn fork(operator: &Operator, parent: &str, user: &User, name: &str) -> bool {
    let inherited = operator.cluster.history().sound_records(user.program);
    let request = chance::bits();
    let mut fork = Fork {
        name: name.to_owned(),
        release: request.is_multiple_of(2),
        request: Some(request.to_string()),
        ..Fork::default()
    };
    let mut forked = try_fork(operator, parent, &fork).await;
    if let Err(refusal) = &forked {
        let subject = operator.cluster.history().subject(user.program).clone();
        if !subject.may_exit && !subject.may_trap {
            violate(format!("needless refusal: {refusal}"));
        }
        let last = refusal.help.as_deref().and_then(|it| it.rsplit_once("--before "));
        fork.before = last.and_then(|(_, it)| it.split(' ').next()?.parse().ok());
        if fork.before.is_some() {
            forked = try_fork(operator, parent, &fork).await;
        }
    }
    let Ok(child) = forked else { return false };
    let is_rescue = child.history.parent().is_some_and(|parent| parent.rescue.is_some());
    tally(if is_rescue { "forks of failed programs" } else { "forks" });
    if is_rescue && child.program.state == ProgramState::Failed {
        violate(format!("lost program: {name} has failed as its parent did"));
    }
    let before_exit = operator.cluster.history().records_before_exit(user.program);
    let state = async |leader: Handle| match leader.inspect(parent).await {
        Err(refusal) if refusal.kind == RefusalKind::NotFound => Ok(None),
        found => Ok(Some(found?.program.state)),
    };
    let has_exited = is_rescue
        && before_exit < inherited
        && operator.retry("inspect a parent", state).await != Some(ProgramState::Failed);
    let inherited = if has_exited { before_exit } else { inherited };
    // The operator has chosen to do without a turn that had any number of records.
    let inherited = if fork.before.is_some() { 0 } else { inherited };
    operator.cluster.history().handle_fork(user.program, child.program.id, inherited);
    if child.program.held {
        tally("releases");
        let release = async |leader: Handle| {
            leader.command(Command::Release(name.to_owned(), Release::default())).await
        };
        operator.retry("release a fork", release).await;
    }
    operator.send_users(name.to_owned(), &format!("/~{:08x}", chance::bits() >> 32)).await;
    true
}

async fn try_fork(operator: &Operator, parent: &str, fork: &Fork) -> Result<Inspection, Refusal> {
    tracing::info!("{fork:?} of {parent}");
    let fork = async |leader: Handle| match leader
        .command(Command::Fork(parent.to_owned(), fork.clone()))
        .await
    {
        Err(refusal) if refusal.error.starts_with("cannot fork") => Ok(Err(refusal)),
        outcome => Ok(Ok(outcome.and(leader.inspect(&fork.name).await)?)),
    };
    operator.retry("fork a program", fork).await
}

async fn remove_if_there(operator: &Operator, names: &[String]) {
    for name in names {
        let remove = async |leader: Handle| {
            let stopped = leader.command(Command::Stop(name.clone())).await;
            match stopped.and(leader.command(Command::Remove(name.clone())).await) {
                Err(refusal) if refusal.kind != RefusalKind::NotFound => Err(refusal),
                _ => Ok(()),
            }
        };
        operator.retry("remove a fork", remove).await;
    }
}
