//! Finds the segments at which a goroutine may be interrupted: one on each cycle of its function.

use super::routine::{Piece, Routine, Segment};

#[derive(Clone, Copy, PartialEq)]
enum Visit {
    Pending,
    /// It is on the path of the search.
    Open,
    Done,
}

/// For each segment, whether it is the top of a loop.
///
/// A backward jump does not make one. Go puts a write barrier out of line, and jumps back from it to
/// the write, and the collector must not begin or end between the two. `barrier` is the code that
/// tests whether one is needed.
pub(super) fn find(routine: &Routine, barrier: &[u8]) -> Vec<bool> {
    let segments = &routine.segments;
    let successors = |from: usize| {
        let next = Some(from + 1).filter(|&to| segments[from].falls_through && to < segments.len());
        segments[from].jumps().chain(next)
    };
    let mut is_header = vec![false; segments.len()];
    let mut visits = vec![Visit::Pending; segments.len()];
    let mut path = vec![(0, successors(0))];
    while let Some((from, rest)) = path.last_mut() {
        visits[*from] = Visit::Open;
        match rest.next() {
            Some(to) if visits[to] == Visit::Pending => path.push((to, successors(to))),
            Some(to) => is_header[to] |= visits[to] == Visit::Open,
            None => {
                visits[*from] = Visit::Done;
                path.pop();
            }
        }
    }
    // A call that panics seems to fall through, so the search can find cycles that do not exist.
    if is_header.contains(&true) {
        let tests = (0..segments.len()).filter(|&at| contains(&segments[at], barrier));
        tests.flat_map(successors).for_each(|to| is_header[to] = false);
    }
    is_header
}

fn contains(segment: &Segment, wanted: &[u8]) -> bool {
    segment.pieces.iter().any(
        |piece| matches!(piece, Piece::Plain(code) if memchr::memmem::find(code, wanted).is_some()),
    )
}
