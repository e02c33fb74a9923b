//! The functions that the transform generates, as opposed to rewrites.

use wasm_encoder::BlockType;

use super::code::{Body, Code};
use super::count;
use super::layout::{Layout, TICK, slots_for};
use crate::abi::{INNERMOST, Kind};

/// In the order of [`Layout`].
pub(super) fn write(layout: &Layout) -> Vec<Body> {
    let mut by_shape = vec![Vec::new(); layout.shapes().len()];
    for copy in layout.copies.values() {
        by_shape[copy.shape as usize].push((copy.place, copy.index));
    }
    let dispatchers = layout.shapes().zip(by_shape).map(|(shape, mut copies)| {
        copies.sort_unstable();
        dispatcher(layout, shape, copies.iter().map(|&(_, index)| index))
    });
    (layout.wrappers.keys())
        .flat_map(|&import| [wrapper(layout, import), resumed_wrapper(layout, import)])
        .chain([tick_wrapper(layout), resumed_tick_wrapper(layout)])
        .chain(dispatchers)
        .collect()
}

/// Calls a suspending import and, if that set the flag, saves its arguments as the innermost frame.
fn wrapper(layout: &Layout, import: u32) -> Body {
    let (slots, slots_used) = slots_for(&layout.source.signature_of(import).params);
    let mut code = Code::default();
    for argument in 0..count(slots.len()) {
        code.emit().local_get(argument);
    }
    code.emit().call(import).global_get(layout.flag());
    code.unlikely_if();
    for (argument, (kind, n)) in (0..).zip(slots) {
        code.emit().local_get(argument).global_set(layout.slot(kind, n));
    }
    code.constant(INNERMOST);
    code.push_frame(layout, import, slots_used);
    code.emit().end().end();
    code.finish(layout.source.function_types[import as usize], &[])
}

fn resumed_wrapper(layout: &Layout, import: u32) -> Body {
    let signature = layout.source.signature_of(import);
    let mut code = Code::default();
    read_innermost(layout, &mut code, &signature.params);
    code.emit().return_call(layout.function(import)).end();
    code.finish(layout.shape_type(signature.shape), &[])
}

/// Like a [`wrapper`], and sets the deadline for the next tick.
fn tick_wrapper(layout: &Layout) -> Body {
    let mut code = Code::default();
    code.emit().call(layout.tick()).global_get(layout.steps()).i64_add();
    code.emit().global_set(layout.deadline()).global_get(layout.flag());
    code.unlikely_if();
    code.constant(INNERMOST);
    code.push_frame(layout, TICK, Default::default());
    code.emit().end().end();
    code.finish(layout.shape_type(layout.source.empty_shape()), &[])
}

fn resumed_tick_wrapper(layout: &Layout) -> Body {
    let mut code = Code::default();
    read_innermost(layout, &mut code, &[]);
    code.emit().return_call(layout.tick_wrapper).end();
    code.finish(layout.shape_type(layout.source.empty_shape()), &[])
}

/// The last step of rewinding. The flag must hold [`INNERMOST`], which is also its value while the
/// guest runs.
fn read_innermost(layout: &Layout, code: &mut Code, values: &[Kind]) {
    code.emit().global_get(layout.flag()).if_(BlockType::Empty).unreachable().end();
    for (kind, n) in slots_for(values).0 {
        code.emit().global_get(layout.slot(kind, n));
    }
}

/// Takes the next frame from the host, and becomes the resume copy that it names, or else
/// [`FINISHED`](crate::abi::FINISHED).
///
/// A table would do the same, but at the price of a trampoline for each copy at compile time, and
/// of an entry for each in every instance.
fn dispatcher(layout: &Layout, shape: u32, copies: impl ExactSizeIterator<Item = u32>) -> Body {
    let known = 1 + count(copies.len());
    let mut code = Code::default();
    for _ in 0..=known {
        code.emit().block(BlockType::Empty);
    }
    code.constant(shape).call(layout.pop()).br_table(0..known, known).end();
    read_innermost(layout, &mut code, layout.source.results(shape));
    code.emit().return_().end();
    for copy in copies {
        code.emit().return_call(copy).end();
    }
    code.emit().unreachable().end();
    code.finish(layout.shape_type(shape), &[])
}
