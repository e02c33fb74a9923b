//! Draws random, overlapping faults on every role, within what the promises say is survivable.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::Role;
use crate::workload::{Action, Fault, Victim, Workload};

/// Time for a node to come back and catch up, before another of its role is hit.
const RECOVERY_S: f64 = 6.0;
/// Some pauses end before an executor is given up for dead, and some after.
const LENGTH_S: std::ops::Range<f64> = 0.1..6.0;

/// Replaces the workload's faults with about one every `gap_s` seconds, drawn from its seed.
///
/// Faults on different roles overlap freely. Each store, the controllers and the anchors lose one
/// node at a time, and one executor is always left alone.
pub fn add_chaos(workload: &mut Workload, replicated: bool, gap_s: f64) {
    let mut rng = workload.rng(format_args!("chaos"));
    let mut faults = Vec::<Fault>::new();
    let mut at_s = 1.0;
    while at_s < workload.duration_s {
        let is_open = |&&(role, _): &&(Role, Action)| {
            let recent = faults
                .iter()
                .rev()
                .take_while(|fault| fault.at_s + LENGTH_S.end + RECOVERY_S > at_s);
            let harmed = recent.filter(|fault| harms(fault, role, at_s)).count();
            harmed < tolerance(role, workload, replicated)
        };
        let kinds: Vec<_> = FAULT_KINDS.iter().filter(is_open).collect();
        let &(role, action) = kinds.choose(&mut rng).map_or(&MIGRATE, |choice| *choice);
        let count = if action.is_on_programs() { rng.random_range(1..=4) } else { 1 };
        let for_s = Some(rng.random_range(LENGTH_S));
        faults.push(Fault {
            at_s,
            action,
            role: Victim::Node(role),
            count,
            for_s,
            is_random: true,
        });
        at_s += gap_s * rng.random_range(0.0..2.0);
    }
    workload.faults = faults;
}

/// Replaces the workload's faults with kills of anchors and executors, about every `gap_s` seconds.
///
/// One time in three, one of each dies at the same moment.
pub fn add_kills(workload: &mut Workload, gap_s: f64) {
    const VICTIMS: [&[Role]; 3] =
        [&[Role::Anchor], &[Role::Executor], &[Role::Anchor, Role::Executor]];
    let (mut rng, mut at_s) = (workload.rng(format_args!("kills")), 1.0);
    workload.faults.clear();
    while at_s < workload.duration_s {
        for &role in VICTIMS[rng.random_range(..VICTIMS.len())] {
            let (role, for_s) = (Victim::Node(role), Some(rng.random_range(0.0..gap_s)));
            workload.faults.push(Fault {
                at_s,
                action: Action::Kill,
                role,
                count: 1,
                for_s,
                is_random: true,
            });
        }
        at_s += gap_s * rng.random_range(0.0..2.0);
    }
}

fn harms(fault: &Fault, role: Role, at_s: f64) -> bool {
    let rest_s = if role == Role::Executor { 2.0 } else { RECOVERY_S };
    fault.role == Victim::Node(role)
        && !fault.action.is_on_programs()
        && at_s < fault.at_s + fault.for_s.unwrap_or(f64::INFINITY) + rest_s
}

/// How many nodes of a role may be harmed at once.
fn tolerance(role: Role, workload: &Workload, replicated: bool) -> usize {
    match role {
        Role::Executor => workload.cluster.executors.saturating_sub(1),
        Role::Anchor => usize::from(workload.cluster.anchors > 1),
        Role::Controller => 1,
        Role::Journal | Role::Metadata | Role::Store => usize::from(replicated),
    }
}

const MIGRATE: (Role, Action) = (Role::Executor, Action::Migrate);
const UPGRADE: (Role, Action) = (Role::Executor, Action::Upgrade);
const FORK: (Role, Action) = (Role::Executor, Action::Fork);

/// `CorruptCopies` and `DeleteObjects` hit all the store's copies, of objects that an executor has.
const FAULT_KINDS: [(Role, Action); 41] = [
    MIGRATE,
    UPGRADE,
    UPGRADE,
    FORK,
    FORK,
    (Role::Executor, Action::Kill),
    (Role::Executor, Action::Pause),
    (Role::Executor, Action::Wipe),
    (Role::Executor, Action::Drain),
    (Role::Executor, Action::Corrupt),
    (Role::Executor, Action::Fill),
    (Role::Executor, Action::CorruptCopies),
    (Role::Anchor, Action::Kill),
    (Role::Anchor, Action::Fill),
    (Role::Anchor, Action::Pause),
    (Role::Anchor, Action::Replace),
    (Role::Controller, Action::Wipe),
    (Role::Controller, Action::Pause),
    (Role::Controller, Action::Fill),
    (Role::Journal, Action::Kill),
    (Role::Journal, Action::Pause),
    (Role::Journal, Action::Wipe),
    (Role::Journal, Action::Rewind),
    (Role::Journal, Action::Corrupt),
    (Role::Journal, Action::Fill),
    (Role::Journal, Action::Slow),
    (Role::Metadata, Action::Kill),
    (Role::Metadata, Action::Pause),
    (Role::Metadata, Action::Wipe),
    (Role::Metadata, Action::Rewind),
    (Role::Metadata, Action::Corrupt),
    (Role::Metadata, Action::Fill),
    (Role::Store, Action::Kill),
    (Role::Store, Action::Wipe),
    (Role::Store, Action::Rewind),
    (Role::Store, Action::Corrupt),
    (Role::Store, Action::Fill),
    (Role::Store, Action::Pause),
    (Role::Store, Action::Slow),
    (Role::Store, Action::CorruptCopies),
    (Role::Store, Action::DeleteObjects),
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_fault_is_drawn_but_no_quorum_is_lost() {
        let mut workload = Workload { duration_s: 2000.0, ..Workload::light(1) };
        add_chaos(&mut workload, true, 1.0);
        for (role, action) in FAULT_KINDS {
            let of_role = workload.faults.iter().filter(|fault| fault.role == Victim::Node(role));
            let of_role: Vec<_> = of_role.collect();
            assert!(of_role.iter().any(|fault| fault.action == action), "{role:?} {action:?}");
            let apart = |pair: &[&Fault]| pair[0].at_s + pair[0].for_s.unwrap() < pair[1].at_s;
            assert!(role == Role::Executor || of_role.windows(2).all(apart), "{role:?}");
        }
    }
}
