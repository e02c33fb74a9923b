//! What operators are told of the store's damage, and of its repair.

use std::collections::BTreeSet;

use driftwood_protocol::ModuleHash;
use driftwood_protocol::audit::Subject;

use super::{Audit, Facts};
use crate::cluster::fleet::Program;
use crate::cluster::names::{NAMES_MAX, Names};
use crate::view::ProblemKind::{DataLoss, StoreCopies};
use crate::view::{NodeRole, NodeView, Problem};

const STORE: &str = "the checkpoint store";

impl Audit {
    pub fn problems(&self, facts: &Facts, nodes: &[NodeView]) -> Vec<Problem> {
        let (mut lost_programs, mut lost_modules) = (Names::default(), BTreeSet::new());
        let (mut programs, mut modules, mut objects) = (0, 0, 0);
        let mut examples = Vec::new();
        let certain = self.damaged.iter().filter(|it| !self.suspected.contains_key(it));
        for (subject, case) in certain.filter_map(|it| self.cases.get_key_value(it)) {
            let is_lost = case.is_lost(subject, facts);
            match subject {
                Subject::Module(module) if is_lost => {
                    lost_modules.insert(module);
                    continue;
                }
                Subject::Module(_) => modules += 1,
                &Subject::Program(id) => {
                    // One that has an owner may yet be saved from its memory or its fallback.
                    let is_harmed = |it: &Program| {
                        let mut checkpoints = it.record.history.checkpoints_of(it.id(), id);
                        it.record.owner().is_none() && checkpoints.any(|it| self.is_damaged(id, it))
                    };
                    let lost = facts.dependants(id).filter(|it| is_lost && is_harmed(it));
                    let lost = Vec::from_iter(lost);
                    lost.iter().for_each(|it| lost_programs.push(&it.spec.name));
                    if !lost.is_empty() {
                        continue;
                    }
                    programs += 1;
                }
            }
            objects += case.damage().count();
            for object in case.damage().take(NAMES_MAX - examples.len()) {
                let whose = facts.program(subject).map(|it| format!(" of {}", it.spec.name));
                examples.push(format!("`{}`{}", object.key(), whose.unwrap_or_default()));
            }
        }
        let repairs = (objects > 0).then(|| {
            format!(
                "{STORE} lacks a good copy of {}, of {} and {}, and {} have been restored so far: \
                 keep the executors' disks until that is done, and put back from a backup any that stay: {}",
                count(objects, "object"),
                count(programs, "program"),
                count(modules, "module"),
                self.repaired,
                Names::first_of(objects, examples.iter().map(String::as_str)).list().unwrap_or_default(),
            )
        });
        let lost_programs = lost_programs.list().map(|names| {
            let executors = Names::from_iter(self.unsearched_disks(nodes)).list();
            let executors = executors.map(|it| format!("start {it} with what its disk had, "));
            format!(
                "no good copy can be found of a checkpoint of {names}, which may not run until one \
                 turns up: {}mount the disk of {STORE} on every node, or put the objects back \
                 from a backup; to give up, `driftwood stop --force NAME` and then `rm`",
                executors.unwrap_or_default()
            )
        });
        let lost_modules = Names::from_iter(apps_of(&lost_modules, facts)).list().map(|names| {
            format!("no good copy is left of a module of {names}: deploy that build again")
        });
        let behind = self.listings.is_store_behind().then(|| {
            format!(
                "{STORE} has been emptied, or replaced by an older copy, and is being searched for \
                 what it lacks: if its disk is not mounted, mount it; keep the executors' disks"
            )
        });
        let suspicion = (!self.suspected.is_empty()).then(|| {
            format!("an executor could not read some objects of {STORE}, and others are trying")
        });
        [
            StoreCopies.of(behind.into_iter().chain(repairs).chain(suspicion)),
            DataLoss.of(lost_programs.into_iter().chain(lost_modules)),
            StoreCopies.of(self.scrub.problem(facts.now)),
        ]
        .concat()
    }

    /// Whether each of its checkpoints is damaged, and all who may have had a copy have looked in vain.
    pub fn has_lost(&self, program: &Program, facts: &Facts) -> bool {
        let (id, mut lineages) = (program.id(), program.record.history.lineages());
        self.has_searched_in_vain(&Subject::Program(id), facts)
            && lineages.all(|it| self.is_damaged(id, &it.checkpoint))
    }

    /// Whether it has damage, and all who may have had a copy have looked.
    pub fn has_searched_in_vain(&self, subject: &Subject, facts: &Facts) -> bool {
        let case = self.cases.get(subject).filter(|it| it.damage().next().is_some());
        case.is_some_and(|it| it.is_lost(subject, facts))
    }

    /// The executors that have not said what their disks hold, above all those that are down. Any of
    /// them may have a last good copy.
    fn unsearched_disks<'a>(&self, nodes: &'a [NodeView]) -> impl Iterator<Item = &'a String> {
        let is_unsearched = |node: &&NodeView| {
            let has_reported = node.boot.is_some_and(|boot| self.checks.contains_key(&boot));
            node.role == NodeRole::Executor && !has_reported
        };
        nodes.iter().filter(is_unsearched).map(|node| &node.name)
    }
}

/// The apps that are deployed as one of `modules`, or else that of a program which runs it.
fn apps_of<'a>(modules: &BTreeSet<&ModuleHash>, facts: &Facts<'a>) -> BTreeSet<&'a String> {
    let apps_of = |module: &ModuleHash| {
        let deployed = facts.apps.deployed().iter().filter(|(_, app)| app.module.needs(module));
        let mut apps = Vec::from_iter(deployed.map(|(name, _)| name));
        if apps.is_empty() {
            let mut specs = facts.fleet.programs().values().map(|it| &it.spec);
            apps.extend(specs.find(|it| it.module.needs(module)).map(|it| &it.app));
        }
        if apps.is_empty() {
            apps.extend(facts.apps.modules().get_key_value(module).map(|(hash, _)| &hash.0));
        }
        apps
    };
    modules.iter().flat_map(|it| apps_of(it)).collect()
}

pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
