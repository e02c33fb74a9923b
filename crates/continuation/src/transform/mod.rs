//! Rewrites a module so that its call stack can be saved.
//!
//! A *site* is a call that may end in a suspending import. After each site the function tests a
//! flag, and if it is set, saves its live variables and returns. That test is all that saving costs
//! ordinary execution. Rewinding uses a separate *resume copy* of the function, which can start at
//! any site.
//!
//! So that a long computation can be saved too, each loop and each cycle of direct calls has a site of
//! its own, at which it calls for a [tick](crate::TICK) every so many steps.
//!
//! The passes, of which those marked ‖ handle functions in parallel:
//!
//! ```text
//! source     parse the sections
//! analysis ‖ validate, and find the functions that can suspend
//! planner  ‖ find each function's sites, what to save at each (liveness, exits), and which
//!            loops to repeat (peeling)
//! layout     number everything that is added, and choose the functions that count their frames (depth)
//! original ‖ the function with its flag tests
//! resumed  ‖ its resume copy
//! glue       the functions around imports, and those that choose a resume copy
//! assemble   write the sections
//! ```

mod analysis;
mod assemble;
mod budget;
mod code;
mod depth;
mod exits;
mod glue;
mod layout;
mod liveness;
mod original;
mod peeling;
mod plan;
mod planner;
mod resumed;
mod rewriter;
mod source;

use rayon::prelude::*;

use self::analysis::Analysis;
pub(crate) use self::analysis::{reach, referenced_outside_code};
use self::budget::ModuleBudget;
use self::code::Body;
pub(crate) use self::code::zero;
use self::layout::Layout;
use self::plan::Plan;
use self::source::Source;
use crate::{TransformError, lower_exceptions};

type Result<T> = std::result::Result<T, TransformError>;

/// Makes `wasm` resumable inside every function import for which `suspends(module, name)` holds.
/// It also limits recursion, with a [`StackOverflow`](crate::StackOverflow), and counts
/// [steps](crate::StepCounter). Equal input gives equal output.
///
/// The result keeps the original's imports and exports, apart from exported tags. It needs
/// [`add_to_linker`](crate::add_to_linker), and its start function waits for
/// [`start_function`](crate::start_function). Function names are kept for backtraces; other debug
/// information is dropped, since code moves.
pub fn transform(wasm: &[u8], suspends: impl Fn(&str, &str) -> bool) -> Result<Vec<u8>> {
    match make_resumable(wasm, &suspends) {
        // Few modules have exceptions, so the others are not searched for them.
        Err(TransformError::Invalid(_)) => make_resumable(&lower_exceptions(wasm)?, &suspends),
        outcome => outcome,
    }
}

fn make_resumable(wasm: &[u8], suspends: impl Fn(&str, &str) -> bool) -> Result<Vec<u8>> {
    let source = Source::parse(wasm)?;
    let analysis = Analysis::of(&source, suspends)?;
    let module_budget = ModuleBudget::of(wasm);
    let plans: Vec<Plan> = (source.functions.par_iter())
        .map(|function| planner::plan(&source, &analysis, function, &module_budget))
        .collect::<Result<_>>()?;
    let layout = Layout::new(&source, &analysis, &plans);

    let charge = |plan: &Plan, body: Body| {
        module_budget.spend(plan.function, body.bytes.len()).map(|()| body)
    };
    let originals = plans.par_iter().map(|plan| charge(plan, original::write(&layout, plan)?));
    let resumable = plans.par_iter().filter(|plan| plan.is_resumable());
    let copies = resumable.map(|plan| charge(plan, resumed::write(&layout, plan)?));
    let mut bodies: Vec<_> = originals.chain(copies).collect::<Result<_>>()?;
    bodies.extend(glue::write(&layout));
    assemble::module(&layout, &bodies)
}

/// Converts a count of things that validation has already bounded.
pub(crate) fn count(n: usize) -> u32 {
    u32::try_from(n).expect("a valid module has fewer than 2^32 of anything")
}

/// Hands out the next number.
pub(crate) fn take(next: &mut u32) -> u32 {
    std::mem::replace(next, *next + 1)
}
