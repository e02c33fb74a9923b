//! A node is a process and all its descendants: executors have zygotes and workers.

use std::fs;

/// The processes that `pid` has started and not yet reaped.
pub fn children(pid: i32) -> Vec<i32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    lists
        .flat_map(|list| Vec::from_iter(list.split(' ').filter_map(|it| it.parse().ok())))
        .collect()
}

/// `pid` and all below it, parents first.
pub fn family(pid: i32) -> Vec<i32> {
    let (mut family, mut next) = (vec![pid], 0);
    while let Some(&parent) = family.get(next) {
        family.extend(children(parent));
        next += 1;
    }
    family
}
