//! Which locals are still needed after each site.
//!
//! Precision matters for speed as well as size: saving a dead local would keep it in a register or
//! a stack slot all the way to the call.

use super::Result;
use super::budget::Budget;
use super::plan::{Form, Op, Plan};

/// The live locals after each site, in order of index.
pub(super) fn after_sites(plan: &Plan, budget: &mut Budget) -> Result<Vec<Vec<u32>>> {
    let used = plan.steps.iter().filter_map(|step| match step.op {
        Op::Read(local) | Op::Write(local) => Some(local as usize + 1),
        _ => None,
    });
    let words = used.max().unwrap_or(0).div_ceil(64);
    budget.spend((2 * plan.constructs.len() + plan.sites.len()) * words)?;
    let none = Locals(vec![0; words]);
    let mut flow = Flow {
        at_label: vec![none.clone(); plan.constructs.len()],
        otherwise: vec![none.clone(); plan.constructs.len()],
        after_site: vec![none.clone(); plan.sites.len()],
    };
    // A backward branch is visited before the top of its loop, so sweep until nothing changes.
    while flow.sweep(plan, none.clone(), budget)? {}
    (flow.after_site.iter())
        .map(|live| {
            let live = live.to_indices();
            budget.spend_on_values(live.len())?;
            Ok(live)
        })
        .collect()
}

struct Flow {
    /// By construct: where a branch to it lands.
    at_label: Vec<Locals>,
    /// By construct: where an `if` goes when its condition is false.
    otherwise: Vec<Locals>,
    after_site: Vec<Locals>,
}

impl Flow {
    /// Walks the function backwards. Returns whether anything new is live at the top of a loop.
    fn sweep(&mut self, plan: &Plan, mut live: Locals, budget: &mut Budget) -> Result<bool> {
        let mut changed = false;
        for step in plan.steps.iter().rev() {
            let sets_touched = match &step.op {
                Op::Read(_) | Op::Write(_) => 0,
                Op::BrTable(targets) => targets.len(),
                _ => 1,
            };
            budget.spend((sets_touched * live.0.len()).max(1))?;
            match step.op {
                Op::Read(local) => live.insert(local),
                Op::Write(local) => live.remove(local),
                Op::Site(site) => self.after_site[site].assign(&live),
                Op::End(construct) if plan.constructs[construct].form != Form::Loop => {
                    self.at_label[construct].assign(&live);
                    self.otherwise[construct].assign(&live);
                }
                Op::Else(construct) => {
                    self.otherwise[construct].assign(&live);
                    live.assign(&self.at_label[construct]);
                }
                Op::Open(construct) => match plan.constructs[construct].form {
                    Form::Block => {}
                    Form::If | Form::IfElse => live.add(&self.otherwise[construct]),
                    Form::Loop => {
                        changed |= self.at_label[construct] != live;
                        self.at_label[construct].assign(&live);
                    }
                },
                Op::Br(target) => live.assign(&self.at_label[target]),
                Op::BrIf(target) => live.add(&self.at_label[target]),
                Op::BrTable(ref targets) => {
                    live.clear();
                    targets.iter().for_each(|&target| live.add(&self.at_label[target]));
                }
                Op::Trap | Op::Return | Op::TailCall(_) => live.clear(),
                Op::End(_)
                | Op::Call(_)
                | Op::RefFunc(_)
                | Op::ReadSteps
                | Op::InitFrom(_)
                | Op::Drop(_) => {}
            }
        }
        Ok(changed)
    }
}

/// A set of locals, one bit each.
#[derive(Clone, PartialEq)]
struct Locals(Vec<u64>);

impl Locals {
    fn insert(&mut self, local: u32) {
        self.0[local as usize / 64] |= 1 << (local % 64);
    }

    fn remove(&mut self, local: u32) {
        self.0[local as usize / 64] &= !(1 << (local % 64));
    }

    fn clear(&mut self) {
        self.0.fill(0);
    }

    fn assign(&mut self, other: &Self) {
        self.0.copy_from_slice(&other.0);
    }

    fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    fn to_indices(&self) -> Vec<u32> {
        let mut indices = Vec::new();
        for (first, mut word) in (0..).step_by(64).zip(self.0.iter().copied()) {
            while word != 0 {
                indices.push(first + word.trailing_zeros());
                word &= word - 1;
            }
        }
        indices
    }
}
