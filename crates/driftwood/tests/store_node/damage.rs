//! One file is damaged on a journal node, one on a metadata node and one on a store node. They restart
//! beside an executor, and once `status` is green it is the next three nodes' turn.
//!
//! `make test` damages the files that hold the data. With `EVERY_FILE=1` each kind of file gets each kind
//! of damage, which takes half an hour.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Load, Role, Workload, wait};

use crate::rig::{Rig, builder};

const BLOCK_BYTES: u64 = 4096;
const DAMAGE: [Damage; 4] = [Damage::ZeroBlock, Damage::FlipBit, Damage::CutShort, Damage::Delete];
/// Each role, with the kind of file that holds its data.
const ROLES: [(Role, &str); 3] = [
    (Role::Journal, "ledgers/current/N.log"),
    (Role::Metadata, "version-N/log.N"),
    (Role::Store, "ledgers/current/files/N"),
];

#[derive(Clone, Copy, Debug)]
enum Damage {
    ZeroBlock,
    FlipBit,
    CutShort,
    Delete,
}

impl Damage {
    /// It strikes the middle of what has been written, since files are padded with zeros.
    fn inflict(self, path: &Path) -> Result<()> {
        let (bytes, file) = (fs::read(path)?, File::options().write(true).open(path)?);
        let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) / 2;
        let (byte, middle) = (bytes.get(middle).copied().unwrap_or(0), middle as u64);
        let block = middle - middle % BLOCK_BYTES;
        let block_bytes = BLOCK_BYTES.min(bytes.len() as u64 - block).try_into()?;
        Ok(match self {
            Self::ZeroBlock => file.write_all_at(&vec![0; block_bytes], block),
            Self::FlipBit => file.write_all_at(&[byte ^ 1], middle),
            Self::CutShort => file.set_len(middle),
            Self::Delete => fs::remove_file(path),
        }?)
    }
}

/// A node's files, by their paths with `N` for each number.
fn files_by_kind(disk: &Path) -> Result<BTreeMap<String, Vec<PathBuf>>> {
    const SEPARATORS: [char; 3] = ['/', '.', '-'];
    let blank = |piece: &str| {
        let word = piece.trim_end_matches(SEPARATORS);
        let is_number = !word.is_empty() && word.bytes().all(|it| it.is_ascii_hexdigit());
        if is_number { piece.replace(word, "N") } else { piece.to_owned() }
    };
    let (mut kinds, mut dirs) = (BTreeMap::<_, Vec<_>>::new(), vec![disk.to_owned()]);
    while let Some(dir) = dirs.pop() {
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.is_file() {
                let name = path.strip_prefix(disk)?.to_string_lossy();
                let kind = name.split_inclusive(SEPARATORS).map(blank).collect();
                kinds.entry(kind).or_default().push(path);
            } else if path.is_dir() && !path.ends_with("scratch") && !path.ends_with("set-aside") {
                dirs.push(path);
            }
        }
    }
    Ok(kinds)
}

/// Kills the `turn`th node of each role, damages a file of each as `cases` says, and starts them again.
fn play_turn(rig: &Rig, load: &Load, turn: usize, cases: [(&str, Damage); 3]) -> Result<()> {
    let mut nodes = Vec::new();
    for (role, _) in ROLES {
        nodes.push(rig.cluster.names(role)?.remove(turn % 3));
    }
    nodes.push(rig.cluster.executor_of(&load.program(0))?);
    rig.cluster.kill_all(&nodes)?;
    for (node, (kind, damage)) in nodes.iter().zip(cases) {
        let files = files_by_kind(&rig.cluster.node(node)?.dir)?.remove(kind).unwrap_or_default();
        let file = files.iter().cycle().nth(turn);
        eprintln!("turn {turn}: {damage:?} of {kind} on {node}: {file:?}");
        file.map_or(Ok(()), |file| damage.inflict(file))?;
    }
    wait::for_all(&nodes, usize::MAX, |node| rig.cluster.restart(node))?;
    rig.await_green()?;
    rig.assert_all(0)?;
    load.wait_until_served()
}

#[test]
fn damage_to_a_file_of_each_kind_of_node_in_turn_loses_nothing_and_needs_no_operator() -> Result<()>
{
    let rig = Rig::up(builder().executors(2).anchors(1), "")?;
    let load = Load::start(&rig.cluster, Workload::light(2))?;
    rig.put_all(0)?;
    load.wait_until_served()?;
    let is_every_file = std::env::var_os("EVERY_FILE").is_some();
    let mut cases = Vec::new();
    for (role, data) in ROLES {
        // A journal node has more kinds once it has restarted.
        let node = rig.cluster.names(role)?.remove(0);
        if is_every_file {
            rig.cluster.kill(&node).and_then(|()| rig.cluster.restart(&node))?;
        }
        rig.await_green()?;
        let mut kinds = vec![data.to_owned()];
        if is_every_file {
            kinds = files_by_kind(&rig.cluster.node(&node)?.dir)?.into_keys().collect();
            ensure!(kinds.iter().any(|it| it == data), "{node} has no {data}: {kinds:?}");
        }
        cases.push(Vec::from_iter(kinds.iter().flat_map(|it| DAMAGE.map(|how| (it.clone(), how)))));
    }
    for turn in 0..cases.iter().map(Vec::len).max().unwrap_or(0) {
        let case = |role: usize| &cases[role][turn % cases[role].len()];
        let cases = [0, 1, 2].map(|role| (&*case(role).0, case(role).1));
        play_turn(&rig, &load, turn, cases).with_context(|| format!("after {cases:?}"))?;
    }

    // Only the stores can bring the programs back now.
    let executors = rig.cluster.names(Role::Executor)?;
    rig.cluster.kill_all(&executors)?;
    executors.iter().try_for_each(|node| rig.cluster.wipe(node))?;
    executors.iter().try_for_each(|node| rig.cluster.restart(node))?;
    load.finish().map(drop)
}
