//! Makes the depth at which a stack overflows a property of the module alone.
//!
//! The native stack cannot decide this. Its frames differ with the processor and the compiler, and
//! saving a stack empties it, so a run that worked might overflow when it is replayed. Instead
//! every frame has a size in *values*, which follows from its function's Wasm, and a global adds up
//! the frames in use. The global is saved with the others, so unwinding and rewinding leave it
//! alone.
//!
//! To spare most calls the arithmetic, only some functions are *counted*: at least one on every
//! cycle of calls. Each also adds the size of the longest chain of uncounted frames that can lie
//! between it and the next counted one, and no such chain is longer than [`UNCOUNTED_MAX`].
//!
//! A tail call subtracts what its function had added, so its callee must be counted. The exception
//! is a function whose tail calls may reach any function: a call to it is charged like an indirect
//! call.

use super::analysis::reach;
use super::count;
use super::plan::{Op, Plan};
use crate::abi::{MAX_DEPTH, PerKind};

/// What a frame costs besides its variables: a return address and saved registers.
const FRAME_OVERHEAD: u32 = 4;

/// With a larger bound fewer functions are counted, but each is charged for more stack that it may
/// not use.
const UNCOUNTED_MAX: u32 = 64;

/// What a call to a function may put on the stack without counting it.
#[derive(Clone, Copy)]
enum Uncounted {
    /// Up to this much, and then no more: it cannot reach a counted function.
    Finally(u32),
    /// Up to this much before the next counted function, and at most [`UNCOUNTED_MAX`] after the last.
    Between(u32),
}

#[derive(Clone, Copy)]
enum Visit {
    Pending,
    /// It is on the path of the search.
    Open,
    Done(Uncounted),
}

/// What each function adds to the depth while it runs; zero if it is not counted.
pub(super) fn charges(plans: &[Plan], slots_used: PerKind<u32>) -> Vec<u32> {
    let functions = 0..plans.len();
    let mut tail_callers = vec![Vec::new(); plans.len()];
    for caller in functions.clone() {
        tail_callees(plans, caller).for_each(|callee| tail_callers[callee].push(caller));
    }
    let indirect = functions.clone().filter(|&function| plans[function].tail_calls_indirectly);
    let leads_anywhere = reach(&tail_callers, indirect.collect());
    let must_count = |callers: &Vec<usize>| callers.iter().any(|&caller| !leads_anywhere[caller]);
    let mut search = Search {
        plans,
        slots_used,
        must_count: tail_callers.iter().map(must_count).collect(),
        leads_anywhere,
        visits: vec![Visit::Pending; plans.len()],
        charges: vec![0; plans.len()],
    };
    functions.for_each(|root| search.from(root));
    search.charges
}

/// A depth-first search of the direct calls. Functions are numbered by their place in `plans`.
struct Search<'a> {
    plans: &'a [Plan],
    slots_used: PerKind<u32>,
    /// Whether a function's tail calls may replace it with any other.
    leads_anywhere: Vec<bool>,
    must_count: Vec<bool>,
    visits: Vec<Visit>,
    charges: Vec<u32>,
}

impl Search<'_> {
    /// Not recursive, since a module can chain a million functions.
    fn from(&mut self, root: usize) {
        let (mut path, mut next) = (Vec::new(), Some(root));
        loop {
            match next.map(|function| (function, self.visits[function])) {
                Some((function, Visit::Pending)) => {
                    self.visits[function] = Visit::Open;
                    path.push((function, callees(self.plans, function)));
                }
                // This call closes a cycle.
                Some((function, Visit::Open)) => self.must_count[function] = true,
                Some((_, Visit::Done(_))) => {}
                None => path.pop().into_iter().for_each(|(function, _)| self.finish(function)),
            }
            let Some((_, callees)) = path.last_mut() else { return };
            next = callees.next();
        }
    }

    /// Decides on a function whose callees are all decided, or else are sure to be counted.
    fn finish(&mut self, function: usize) {
        let calls_anything = self.plans[function].calls_indirectly
            || callees(self.plans, function).any(|callee| self.leads_anywhere[callee]);
        let (mut finally, mut between) = (0, calls_anything.then_some(UNCOUNTED_MAX));
        for callee in callees(self.plans, function) {
            match self.visits[callee] {
                Visit::Done(Uncounted::Finally(values)) => finally = finally.max(values),
                Visit::Done(Uncounted::Between(values)) => between = between.max(Some(values)),
                Visit::Open | Visit::Pending => between = between.max(Some(0)),
            }
        }
        let values = self.frame(function).saturating_add(between.unwrap_or(finally));
        let uncounted = if self.must_count[function] || values > UNCOUNTED_MAX {
            self.charges[function] = values.min(MAX_DEPTH + 1);
            Uncounted::Between(0)
        } else if between.is_some() || tail_callees(self.plans, function).next().is_some() {
            Uncounted::Between(values)
        } else {
            Uncounted::Finally(values)
        };
        self.visits[function] = Visit::Done(uncounted);
    }

    /// A saved frame has as many slots of every kind as it has of its most numerous kind. Counting
    /// those too means that the limit also bounds the host's memory for a saved stack.
    fn frame(&self, function: usize) -> u32 {
        let plan = &self.plans[function];
        let width = plan.slots_used.into_iter().max().unwrap_or(0);
        let saved = self.slots_used.iter().map(|&slots| slots.min(width)).sum();
        FRAME_OVERHEAD.saturating_add(plan.most_values.max(saved))
    }
}

/// The module's own functions that `caller` calls directly, other than by a tail call.
fn callees(plans: &[Plan], caller: usize) -> impl Iterator<Item = usize> + use<'_> {
    targets(plans, caller, |plan, op| match *op {
        Op::Call(callee) => Some(callee),
        Op::Site(site) => plan.sites[site].callee,
        _ => None,
    })
}

fn tail_callees(plans: &[Plan], caller: usize) -> impl Iterator<Item = usize> + use<'_> {
    targets(plans, caller, |_, op| if let Op::TailCall(callee) = *op { Some(callee) } else { None })
}

/// The places in `plans` of the functions that `target` finds in `caller`. Imports have none.
fn targets(
    plans: &[Plan],
    caller: usize,
    target: fn(&Plan, &Op) -> Option<u32>,
) -> impl Iterator<Item = usize> + use<'_> {
    let plan = &plans[caller];
    let imported = plan.function - count(caller);
    let functions = plan.steps.iter().filter_map(move |step| target(plan, &step.op));
    functions.filter_map(move |function| Some(function.checked_sub(imported)? as usize))
}
