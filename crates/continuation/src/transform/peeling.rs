//! Chooses the loops that a resume copy holds twice.
//!
//! In a resume copy, every live variable has two sources after every site: the code before it, and
//! the saved frame. With hundreds of such joins in an interpreter's loop, the compiler keeps little
//! in registers, and the loop takes half as long again, for as long as the program lives. So the
//! copy only finishes the interrupted iteration that way, and goes on in a second, plain loop.

use super::plan::{Construct, Form, Op, Plan};
use super::source::Source;
use crate::go;

/// Each loop around an instruction repeats it once more, so growth needs a bound.
const MAX_GROWTH: usize = 3;
/// Keeps the copy of a huge function within what engines accept.
const MAX_PEELED_BYTES: usize = 1 << 20;

/// Innermost loops do not overlap, so those of this size at most double a function.
const SMALL_LOOP_BYTES: usize = 1024;

pub(super) fn choose(source: &Source, plan: &mut Plan, body_bytes: usize) {
    // Go drops its whole Wasm stack at each switch of goroutines, so it soon leaves a copy.
    if go::is_go_module(source.wasm) {
        return;
    }
    let mut open = Vec::new();
    let mut loops = Vec::new();
    for (at, step) in plan.steps.iter().enumerate() {
        match step.op {
            Op::Open(index) if is_candidate(source, &plan.constructs[index]) => open.push(at),
            Op::End(index) if is_candidate(source, &plan.constructs[index]) => {
                let start = open.pop().expect("the loop was opened");
                loops.push((step.bytes.end - plan.steps[start].bytes.start, index));
            }
            _ => {}
        }
    }
    // Smallest first, which puts a loop ahead of those around it. Inner loops are where most time
    // is spent.
    loops.sort_unstable();
    let mut left = (body_bytes * MAX_GROWTH).min(MAX_PEELED_BYTES);
    for (bytes, index) in loops {
        // Small loops that only tick must not crowd out an interpreter's.
        let only_ticks = plan.constructs[index].sites.len() == 1
            && plan.sites[plan.constructs[index].sites.start].is_tick;
        if only_ticks && bytes <= SMALL_LOOP_BYTES && body_bytes <= MAX_PEELED_BYTES {
            plan.constructs[index].is_peeled = true;
            continue;
        }
        let Some(rest) = left.checked_sub(bytes) else { break };
        left = rest;
        plan.constructs[index].is_peeled = true;
    }
    merge_regions(plan);
}

/// Compilers give loops no parameters, and peeling one that had them would take a new block type.
fn is_candidate(source: &Source, construct: &Construct) -> bool {
    construct.form == Form::Loop
        && construct.has_sites()
        && source.block_signature(construct.ty).0.is_empty()
}

/// The part of a peeled loop that can be resumed runs only once, so it is no region of its own.
fn merge_regions(Plan { constructs, sites, .. }: &mut Plan) {
    let merged = |constructs: &[Construct], region: usize| {
        if constructs[region].is_peeled { constructs[region].region } else { region }
    };
    for index in 0..constructs.len() {
        constructs[index].region = merged(constructs, constructs[index].region);
    }
    sites.iter_mut().for_each(|site| site.region = merged(constructs, site.region));
}
