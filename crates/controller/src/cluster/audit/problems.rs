//! What operators are told of the store's damage, and of its repair.

use std::collections::BTreeSet;

use driftwood_protocol::ModuleHash;
use driftwood_protocol::audit::Subject;

use crate::cluster::Cluster;
use crate::cluster::names::Names;
use crate::view::{NodeRole, NodeView};

const STORE: &str = "the checkpoint store";

impl Cluster {
    /// One event covers all damage until everything is repaired, since 40,000 programs may be
    /// affected.
    pub(super) fn notice_damage(&mut self) {
        self.audit.schedule.handle_damage();
        if self.audit.repaired.is_none() {
            self.audit.repaired = Some(0);
            self.record_event(STORE.to_owned(), "has lost or corrupted objects");
        }
    }

    pub(super) fn count_repairs(&mut self, count: usize) {
        self.audit.repaired.iter_mut().for_each(|repaired| *repaired += count);
    }

    pub(super) fn notice_all_repaired(&mut self) {
        let is_whole = |_: &mut _| !self.audit.tasks.values().any(|it| it.states.is_damaged());
        if let Some(repaired) = self.audit.repaired.take_if(is_whole) {
            let text =
                format!("is whole again: {} restored or replaced", count(repaired, "object"));
            self.record_event(STORE.to_owned(), text);
        }
    }

    pub(in crate::cluster) fn store_problems(&self) -> Vec<String> {
        let (mut lost_programs, mut lost_modules) = (Names::default(), BTreeSet::new());
        let (mut programs, mut modules, mut objects) = (0, 0, 0);
        for (subject, task) in self.audit.tasks.iter().filter(|it| it.1.states.is_damaged()) {
            let is_lost = task.states.is_lost(&self.holders(subject));
            match subject {
                Subject::Module(module) if is_lost => {
                    lost_modules.insert(module);
                    continue;
                }
                Subject::Module(_) => modules += 1,
                &Subject::Program(id) => {
                    // One that has an owner may yet be saved from its memory or its fallback.
                    let lost = self.harmed(id).filter(|it| is_lost && it.record.owner().is_none());
                    let lost = Vec::from_iter(lost);
                    lost.iter().for_each(|it| lost_programs.push(&it.spec.name));
                    if !lost.is_empty() {
                        continue;
                    }
                    programs += 1;
                }
            }
            objects += task.states.damaged().count();
        }
        let repairs = (objects > 0).then(|| {
            format!(
                "{STORE} lacks a good copy of {}, of {} and {}, and {} have been restored so far: \
                 keep the executors' disks until that is done",
                count(objects, "object"),
                count(programs, "program"),
                count(modules, "module"),
                self.audit.repaired.unwrap_or_default(),
            )
        });
        let lost_programs = lost_programs.list().map(|names| {
            let executors = Names::from_iter(&self.unsearched_disks()).list();
            let executors = executors.map(|it| format!("start {it} with what its disk had, "));
            format!(
                "no good copy can be found of a checkpoint of {names}, which may not run until one \
                 turns up: {}mount the disk of {STORE} on every node, or put the objects back \
                 from a backup; to give up, `driftwood stop NAME` and then `rm`",
                executors.unwrap_or_default()
            )
        });
        let lost_modules = Names::from_iter(self.apps_of(&lost_modules)).list().map(|names| {
            format!("no good copy is left of a module of {names}: deploy that build again")
        });
        let behind = self.audit.schedule.is_store_behind().then(|| {
            format!(
                "{STORE} has been emptied, or replaced by an older copy, and is being searched for \
                 what it lacks: if its disk is not mounted, mount it; keep the executors' disks"
            )
        });
        [behind, repairs, lost_programs, lost_modules].into_iter().flatten().collect()
    }

    /// The executors that have not said what their disks hold, above all those that are down. Any of
    /// them may have a last good copy.
    fn unsearched_disks(&self) -> Vec<String> {
        let is_unsearched = |node: &NodeView| {
            let has_reported = node.boot.is_some_and(|boot| self.audit.asked.contains_key(&boot));
            node.role == NodeRole::Executor && !has_reported
        };
        self.nodes().into_iter().filter(is_unsearched).map(|node| node.name).collect()
    }

    /// The apps that are deployed as one of `modules`, or have programs that run one.
    fn apps_of(&self, modules: &BTreeSet<&ModuleHash>) -> BTreeSet<&String> {
        let deployed = self.apps.deployed().iter().map(|(name, app)| (name, &app.module));
        let running = self.fleet.programs().values().map(|it| (&it.spec.app, &it.spec.module));
        let all = deployed.chain(running);
        all.filter(|(_, module)| modules.contains(module)).map(|(app, _)| app).collect()
    }
}

fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
