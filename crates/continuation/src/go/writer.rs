//! Writes a [`Routine`] with direct branches.
//!
//! The function and each of its loops is a *region*: a sequence of segments and inner loops, with a
//! block that ends just before each one that is branched to. Wasm cannot branch into a loop, so
//! such a jump sets `$pc` and branches to the loop's top, which dispatches on `$pc`.

use std::ops::Range;

use wasm_encoder::{BlockType, BranchHint, InstructionSink};

use super::loops;
use super::routine::{PC, Piece, Routine, SP_GLOBAL, SP_LOCAL, Segment};
use super::slices::Checks;

/// Go enters most loops at the bottom. This many such entries get a direct test, ahead of the
/// branch table.
const MAX_SHORTCUTS: usize = 2;

pub(super) struct Written {
    pub bytes: Vec<u8>,
    pub hints: Vec<BranchHint>,
}

/// `panics` returns whether a function never returns.
pub(super) fn write(
    routine: &Routine,
    panics: &(dyn Fn(u32) -> bool + Sync),
    checks: Option<Checks>,
) -> Option<Written> {
    let segments = &routine.segments;
    let jumps =
        || segments.iter().enumerate().flat_map(|(from, it)| it.jumps().map(move |to| (from, to)));
    let mut first_source = vec![usize::MAX; segments.len()];
    jumps().for_each(|(from, to)| first_source[to] = first_source[to].min(from));
    let mut writer = Writer {
        routine,
        panics,
        checks: checks.as_ref(),
        loop_ends: loops::find(segments.len(), jumps())?,
        first_source,
        labels: 0,
        regions: Vec::new(),
        out: Written { bytes: routine.preamble.to_vec(), hints: Vec::new() },
    };
    writer.open_block();
    if checks.is_some() {
        writer.open_block();
    }
    writer.region(0..segments.len(), None);
    writer.emit().unreachable().end();
    if let Some(checks) = &checks {
        checks.interrupt(&mut writer.emit());
        writer.emit().end();
    }
    writer.emit().i32_const(1).end();
    Some(writer.out)
}

/// A label, as the number of those outside it.
type Level = u32;
const UNWIND: Level = 0;
/// Only a function with [`Checks`] has this.
const INTERRUPT: Level = 1;

struct Region {
    segments: Range<usize>,
    /// Its loop's label, unless it is the function.
    top: Option<Level>,
    /// The first segment of each item that has a label, in order.
    items: Vec<(usize, Level)>,
}

impl Region {
    /// The start and the label of the item that holds `segment`, which something branches to.
    fn item(&self, segment: usize) -> (usize, Level) {
        self.items[self.items.partition_point(|(start, _)| *start <= segment) - 1]
    }

    fn label(&self, segment: usize) -> Level {
        self.item(segment).1
    }
}

struct Writer<'a> {
    routine: &'a Routine<'a>,
    panics: &'a (dyn Fn(u32) -> bool + Sync),
    checks: Option<&'a Checks<'a>>,
    loop_ends: Vec<Option<usize>>,
    /// For each segment, the first that jumps to it.
    first_source: Vec<usize>,
    labels: u32,
    /// Those that are open, outermost first.
    regions: Vec<Region>,
    out: Written,
}

/// Control flow.
impl Writer<'_> {
    fn region(&mut self, segments: Range<usize>, top: Option<Level>) {
        // Each item, and whether it is a loop.
        let mut items = Vec::new();
        let mut start = segments.start;
        while start < segments.end {
            let is_own_top = top.is_some() && start == segments.start;
            let end = self.loop_ends[start].filter(|_| !is_own_top);
            items.push((start..end.unwrap_or(start + 1), end.is_some()));
            start = end.unwrap_or(start + 1);
        }
        let has_label = |writer: &Self, start: usize, is_loop: bool| {
            let is_target = writer.first_source[start] < start || writer.admits(start);
            start == segments.start || is_loop || is_target
        };
        let mut labels = Vec::new();
        for (item, is_loop) in items.iter().rev() {
            if has_label(self, item.start, *is_loop) {
                labels.push((item.start, self.open_block()));
            }
        }
        labels.reverse();

        let region = Region { segments: segments.clone(), top, items: labels };
        self.dispatch(&region);
        self.regions.push(region);
        for (item, is_loop) in items {
            if is_loop {
                self.set_pc(item.start);
            }
            if has_label(self, item.start, is_loop) {
                self.close();
            }
            if is_loop {
                self.emit().loop_(BlockType::Empty);
                self.labels += 1;
                self.region(item, Some(self.labels - 1));
                self.close();
            } else {
                self.segment(item.start);
            }
        }
        self.regions.pop();
    }

    /// Writes the code at the top of a region that branches on `$pc`. It never falls through.
    fn dispatch(&mut self, region: &Region) {
        let Range { start, end } = region.segments;
        let jumped_into: Vec<_> =
            (start + 1..end).filter(|&to| self.first_source[to] < start).collect();
        let first = region.label(start);
        if region.top.is_some()
            && jumped_into.is_empty()
            && !(start + 1..end).any(|at| self.admits(at))
        {
            return self.br(first, 0);
        }
        for &to in jumped_into.iter().take(MAX_SHORTCUTS) {
            self.test_pc(to);
            self.br_if(region.label(to), 0, None);
        }
        self.test_pc(start);
        self.br_if(first, 0, Some(true));

        // Unless a jump comes this way too, the function is being entered. Each loop reads the
        // registers again, or those of the loops within it would seem to be live all through it.
        if let Some(checks) = self.checks
            && jumped_into.len() <= MAX_SHORTCUTS
            && checks.at[start + 1..end].contains(&true)
        {
            checks.restore(&mut self.emit());
        }
        let nowhere = self.open_block();
        let counters = self.routine.counters(start..end);
        let depths = self.routine.table[counters.clone()].iter().map(|&to| {
            let is_admitted = to == start || self.first_source[to] < start || self.admits(to);
            nowhere - if is_admitted { region.label(to) } else { nowhere }
        });
        let depths: Vec<_> = depths.collect();
        self.emit().local_get(PC).i32_const(counter(counters.start)).i32_sub();
        self.emit().br_table(depths, 0);
        self.close();
        self.emit().unreachable();
    }

    fn segment(&mut self, index: usize) {
        let routine = self.routine;
        if routine.caches_sp && index > 0 && self.is_entry(index) {
            // Reloading the stack pointer here means that the paths into this segment share no live
            // variable, so they need no moves.
            self.emit().global_get(SP_GLOBAL).local_set(SP_LOCAL);
        }
        if let Some(checks) = self.checks.filter(|checks| checks.at[index]) {
            checks.is_due(&mut self.emit());
            self.hint(false);
            self.emit().if_(BlockType::Empty);
            self.set_pc(index);
            checks.is_interruptible(&mut self.emit());
            self.br_if(INTERRUPT, 1, Some(false));
            self.emit().end();
        }
        for piece in &routine.segments[index].pieces {
            match *piece {
                Piece::Plain(code) => self.out.bytes.extend_from_slice(code),
                Piece::RareIf => {
                    self.hint(false);
                    self.emit().if_(BlockType::Empty);
                }
                Piece::Jump { to, is_conditional, nesting } => {
                    self.jump(index, to, is_conditional, nesting)
                }
                // These calls can only end by unwinding, which the caller would just pass on, so
                // they become tail calls.
                Piece::Call { callee: Some(callee), nesting, .. }
                    if nesting > 0 || (self.panics)(callee) =>
                {
                    self.emit().return_call(callee);
                }
                Piece::Call { code, nesting, .. } => {
                    self.out.bytes.extend_from_slice(code);
                    self.br_if(UNWIND, nesting, Some(false));
                }
            }
        }
    }

    fn jump(&mut self, from: usize, to: usize, is_conditional: bool, nesting: u32) {
        let region = self.regions.iter().rfind(|region| region.segments.contains(&to));
        let region = region.expect("the function holds every segment");
        let (label, enters_loop) = match region.top {
            Some(top) if to <= from => (top, true),
            _ => (region.label(to), self.loop_ends[region.item(to).0].is_some()),
        };
        if enters_loop {
            self.set_pc(to);
        }
        if is_conditional {
            let is_rare = !enters_loop && self.ends_in_panic(&self.routine.segments[to]);
            self.br_if(label, nesting, is_rare.then_some(false));
        } else {
            self.br(label, nesting);
        }
    }
}

/// Facts about segments.
impl Writer<'_> {
    /// Whether the function can be entered here, be it after an interruption.
    fn admits(&self, index: usize) -> bool {
        self.is_entry(index) || self.checks.is_some_and(|checks| checks.at[index])
    }

    /// Whether Go itself enters the function here.
    fn is_entry(&self, index: usize) -> bool {
        let segments = &self.routine.segments;
        let calls = |segment: &Segment| {
            matches!(segment.pieces.last(), Some(Piece::Call { .. }))
                && !self.ends_in_panic(segment)
        };
        index == 0
            || calls(&segments[index - 1])
            || calls(&segments[index]) && !segments[index].reads_registers
    }

    fn ends_in_panic(&self, segment: &Segment) -> bool {
        matches!(segment.pieces.last(), Some(Piece::Call { callee: Some(callee), .. }) if (self.panics)(*callee))
    }
}

/// Instructions.
impl Writer<'_> {
    fn emit(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.out.bytes)
    }

    fn open_block(&mut self) -> Level {
        self.emit().block(BlockType::Empty);
        self.labels += 1;
        self.labels - 1
    }

    fn close(&mut self) {
        self.emit().end();
        self.labels -= 1;
    }

    fn set_pc(&mut self, segment: usize) {
        let pc = counter(self.routine.counters(segment..segment).start);
        self.emit().i32_const(pc).local_set(PC);
    }

    fn test_pc(&mut self, segment: usize) {
        let pc = counter(self.routine.counters(segment..segment).start);
        self.emit().local_get(PC).i32_const(pc).i32_eq();
    }

    fn br(&mut self, label: Level, nesting: u32) {
        let depth = self.labels - 1 - label + nesting;
        self.emit().br(depth);
    }

    fn br_if(&mut self, label: Level, nesting: u32, is_likely: Option<bool>) {
        if let Some(is_likely) = is_likely {
            self.hint(is_likely);
        }
        let depth = self.labels - 1 - label + nesting;
        self.emit().br_if(depth);
    }

    fn hint(&mut self, is_likely: bool) {
        let branch_func_offset = counter(self.out.bytes.len()).cast_unsigned();
        self.out.hints.push(BranchHint { branch_func_offset, branch_hint_value: is_likely.into() });
    }
}

/// Anything larger is in a function too large to validate.
fn counter(n: usize) -> i32 {
    i32::try_from(n).unwrap_or(i32::MAX)
}
