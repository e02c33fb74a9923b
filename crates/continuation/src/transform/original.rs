//! The function that ordinary calls run: the guest's own, with a test of the flag after each site.

use super::Result;
use super::code::Body;
use super::layout::Layout;
use super::plan::Plan;
use super::rewriter::Rewriter;

pub(super) fn write(layout: &Layout, plan: &Plan) -> Result<Body> {
    let mut out = Rewriter::new(layout, plan);
    out.count_frame();
    // Every cycle of calls passes through such a function.
    if layout.charge(plan.function).is_some() || plan.has_tail_calls() {
        out.count_step();
    }
    plan.steps.iter().for_each(|step| out.plain(step));
    out.finish(layout.source.function_types[plan.function as usize], &[])
}
