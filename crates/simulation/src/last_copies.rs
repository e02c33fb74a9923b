//! The store's copy of a program goes bad unnoticed, and the cluster is then given a reason to drop the others.

use std::time::Duration;

use driftwood_controller::view::{Drain, Migrate, RefusalKind, Rewind, Upgrade};
use driftwood_controller::{Answer, Command, Handle};
use driftwood_executor::{CheckpointLimits, TailLimit};
use driftwood_protocol::rewind::Before;
use driftwood_protocol::{History, ProgramId};

use crate::changes;
use crate::faults::Fault;
use crate::history::{Caches, Impairment};
use crate::nemesis::Nemesis;
use crate::operator::{APPS, Operator};
use crate::scenario::await_health;
use crate::world::{Host, chance, net, now, sleep, tally, timeout, violate};

const REACHED: &str = "last good copies put at risk";
/// For each state that a scenario needs. A seed may never get there, as when its program exits.
const WAIT_MAX: Duration = Duration::from_secs(15);
/// Longer than a stall may last.
const OUTAGE: Duration = Duration::from_secs(55);
/// By then the scrub has found any damage that nothing else has.
const SCRUBBED_WITHIN: Duration = Duration::from_secs(90);

/// What might cost a program its last good copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Risk {
    /// It is migrated, and no executor has a cache.
    Move,
    /// Likewise, its executor is drained.
    Drain,
    /// Likewise, it is given new limits.
    NewLimits,
    /// All disks fill, after its owner has stored a checkpoint that no leader has saved.
    FullDisk,
    /// It is a long sleeper.
    LongSleep,
    /// It is a fork that has only drafts, and its executor dies. The store does not answer.
    FreshFork,
    /// Its owner reports checkpoints that a paused leader saves much later, and stores many more meanwhile.
    LateSave,
    /// It is upgraded twice, after which only the first way back names the damaged checkpoint, and goes back there.
    WayBack,
}

impl Risk {
    /// Every one.
    pub const ALL: [Self; 8] = [
        Self::Move,
        Self::Drain,
        Self::NewLimits,
        Self::FullDisk,
        Self::LongSleep,
        Self::FreshFork,
        Self::LateSave,
        Self::WayBack,
    ];

    pub(crate) fn caches(self) -> Caches {
        match self {
            Self::Move | Self::Drain | Self::NewLimits => Caches::None,
            Self::FullDisk | Self::LongSleep | Self::FreshFork | Self::LateSave | Self::WayBack => {
                Caches::All
            }
        }
    }

    pub(crate) fn limits(self, drawn: CheckpointLimits) -> CheckpointLimits {
        let often = drawn.with_checkpoint_after(Duration::from_secs(1));
        match self {
            Self::LongSleep => drawn,
            // A small sleeper is stored whole.
            Self::FullDisk => CheckpointLimits { sleep_after: Duration::from_millis(50), ..often },
            // An owner hangs up on a silent leader after a second.
            Self::LateSave => {
                let limit = |usual| TailLimit {
                    age: Duration::ZERO,
                    gap: Duration::from_millis(50),
                    ..usual
                };
                CheckpointLimits {
                    draft: limit(drawn.draft),
                    checkpoint: limit(drawn.checkpoint),
                    sole_checkpoint: limit(drawn.sole_checkpoint),
                    ..drawn
                }
            }
            _ => CheckpointLimits { sleep_after: Duration::from_hours(1), ..often },
        }
    }
}

pub async fn play(operator: &Operator, risk: Risk) -> Option<()> {
    await_health(operator).await;
    let (name, user) = operator.any_program()?;
    let program = user.program;
    until_saved(operator, program, |it| it.lineages().all(|it| !it.checkpoint.layers.is_empty()))
        .await?;
    match risk {
        Risk::Move => release(operator, program, Command::Migrate(name, Migrate::default())).await,
        Risk::Drain => {
            let drain = Drain { deadline_ms: None, force: true };
            let owner = owner(operator, program)?.to_string();
            release(operator, program, Command::Drain(owner.clone(), drain)).await;
            operator.execute(Command::Undrain(owner)).await;
            Some(())
        }
        Risk::NewLimits => {
            operator.deploy_with("memory = '100MiB'").await;
            release(operator, program, Command::Upgrade(name, Upgrade::default())).await
        }
        Risk::FullDisk => fill_disks(operator, program).await,
        Risk::LongSleep => spoil_long_sleeper(operator, program).await,
        Risk::LateSave => save_late(operator, program).await,
        Risk::WayBack => upgrade_twice(operator, program, &name).await,
        Risk::FreshFork => lose_forks_owner(operator, &name).await,
    }
}

async fn upgrade_twice(operator: &Operator, program: ProgramId, name: &str) -> Option<()> {
    let upgrade = async || {
        let (_, leader) = operator.cluster.leaders().pop()?;
        leader.command(Command::Upgrade(name.into(), Upgrade::default())).await.ok()
    };
    changes::deploy(operator, 1, 0, 64).await;
    until(|| operator.cluster.corrupt_layers(program)).await?;
    upgrade().await?;
    changes::deploy(operator, 2, 0, 64).await;
    upgrade().await?;
    tally(REACHED);
    sleep(SCRUBBED_WITHIN).await;
    go_back_twice(operator, program, name).await;
    Some(())
}

/// Its users would take that for a loss, so they leave first, and it is removed afterwards.
async fn go_back_twice(operator: &Operator, program: ProgramId, name: &str) {
    operator.faults_over.cancel();
    operator.tasks.close();
    operator.tasks.wait().await;
    for step in 1..=2 {
        let (before, request) = (Some(Before::Upgrade), Some(format!("back-{step}")));
        let how = Rewind { before, paused: true, request };
        let rewind = async |leader: Handle| match leader
            .command(Command::Rewind(name.into(), how.clone()))
            .await
        {
            Err(it) if it.kind == RefusalKind::Conflict => Ok(Err(it)),
            answer => answer.map(Ok),
        };
        match operator.retry("rewind a program", rewind).await {
            Ok(Answer::Rewound(it)) if it.before_upgrade && it.program.outcome.is_none() => {}
            other => return violate(format!("lost past: {name} has not gone back: {other:?}")),
        }
    }
    tally("ways back taken");
    operator.remove(name, program).await;
}

async fn release(operator: &Operator, program: ProgramId, command: Command) -> Option<()> {
    let cluster = &operator.cluster;
    let (_, leader) = cluster.leaders().pop().filter(|_| cluster.is_awake(program))?;
    let subject = cluster.history().subject(program).clone();
    (!subject.may_trap && !subject.may_exit).then_some(())?;
    cluster.history().has_early_corruption = true;
    cluster
        .objects
        .keys(&program.prefix())
        .iter()
        .for_each(|key| cluster.objects.damage(key, false));
    tally(REACHED);
    leader.command(command).await.map(drop).ok()
}

async fn fill_disks(operator: &Operator, program: ProgramId) -> Option<()> {
    let (cluster, back_at) = (&operator.cluster, now() + WAIT_MAX + Duration::from_secs(5));
    cluster.all(Host::Controller).into_iter().for_each(|it| cluster.kill(it, back_at));
    // A commit may be on its way.
    sleep(Duration::from_millis(200)).await;
    cluster.corrupt_layers(program).then_some(())?;
    sleep(WAIT_MAX).await;
    if cluster.objects.keys(&program.prefix()).iter().any(|key| cluster.objects.is_sound(key)) {
        tally(REACHED);
    }
    cluster.all(Host::Executor).into_iter().for_each(|it| cluster.cache_disk(it).fill(back_at));
    sleep(back_at - now()).await;
    Some(())
}

/// The owner dies before it can report its newest checkpoint, and the store loses whatever a disk can replace.
async fn save_late(operator: &Operator, program: ProgramId) -> Option<()> {
    let cluster = &operator.cluster;
    let (leader, _) = cluster.leaders().pop()?;
    let top = |it: History| it.latest.checkpoint.layers.last().map(|it| it.key(program));
    let (owner, heard) = (owner(operator, program)?, top(saved(operator, program)?));
    let mut nemesis = Nemesis::new(cluster.clone());
    for controller in cluster.all(Host::Controller).into_iter().filter(|it| *it != leader) {
        nemesis.inject(Fault::Kill, controller, WAIT_MAX + Duration::from_secs(2));
    }
    nemesis.inject(Fault::Pause, leader, WAIT_MAX);
    sleep(WAIT_MAX - Duration::from_millis(10)).await;
    nemesis.inject(Fault::Kill, owner, chance::millis(1_000..8_000));
    let newest = cluster.objects.keys(&program.prefix()).pop();
    until(|| saved(operator, program).and_then(top) != heard).await?;
    if saved(operator, program).and_then(top) < newest {
        tally(REACHED);
    }
    cluster.empty_store();
    sleep(Duration::from_secs(10)).await;
    Some(())
}

/// Any time after the last reading will do.
async fn spoil_long_sleeper(operator: &Operator, program: ProgramId) -> Option<()> {
    let is_away = |it: &History| it.spans().next().is_none() && it.layers().next().is_some();
    let end = now() + 4 * WAIT_MAX;
    while now() < end {
        until_saved(operator, program, is_away).await?;
        let before = saved(operator, program);
        sleep(chance::millis(100..600)).await;
        if saved(operator, program) == before && operator.cluster.corrupt_layers(program) {
            tally(REACHED);
            break;
        }
    }
    Some(())
}

/// Stalls are not excused by this outage.
async fn lose_forks_owner(operator: &Operator, parent: &str) -> Option<()> {
    let cluster = &operator.cluster;
    let (others, chosen): (Vec<_>, Vec<_>) =
        operator.programs().into_iter().partition(|it| it.0 != parent);
    let user = &chosen.first()?.1;
    for (name, user) in others {
        operator.remove(&name, user.program).await;
    }
    let inspect = async |leader: Handle| Ok(leader.inspect(parent).await?.program);
    (operator.retry("inspect a program", inspect).await.app == APPS[0]).then_some(())?;
    // From now on no user makes a program fail.
    cluster.history().has_early_corruption = true;
    (!cluster.history().subject(user.program).may_trap).then_some(())?;
    let back_at = now() + OUTAGE;
    net::silence(Host::Store, back_at);
    let lose_owner = async {
        crate::changes::fork(operator, parent, user, "fork").await.then_some(())?;
        let fork = operator.programs().pop()?.1.program;
        operator.remove(parent, user.program).await;
        until(|| cluster.chains(fork, |_| true).len() == 3).await?;
        for disk in cluster.all(Host::Executor).into_iter().map(|it| cluster.cache_disk(it)) {
            disk.lose(&user.program.prefix());
        }
        Nemesis::new(cluster.clone()).inject(Fault::Kill, owner(operator, fork)?, OUTAGE / 2);
        tally(REACHED);
        Some(())
    };
    if lose_owner.await.is_none() {
        cluster.history().impairments.add(Host::Store, Impairment::Paused, back_at);
    }
    sleep(back_at.saturating_sub(now())).await;
    Some(())
}

fn owner(Operator { cluster, .. }: &Operator, program: ProgramId) -> Option<Host> {
    cluster.all(Host::Executor).into_iter().find(|host| cluster.workers(*host).run(program))
}

fn saved(operator: &Operator, program: ProgramId) -> Option<History> {
    operator.cluster.histories().into_iter().find(|it| it.0 == program).map(|it| it.1)
}

async fn until_saved(
    operator: &Operator,
    program: ProgramId,
    is_so: impl Fn(&History) -> bool,
) -> Option<()> {
    until(|| saved(operator, program).is_some_and(|it| is_so(&it))).await
}

async fn until(is_so: impl Fn() -> bool) -> Option<()> {
    let wait = async {
        while !is_so() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(WAIT_MAX, wait).await
}
