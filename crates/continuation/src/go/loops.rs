//! Finds the runs of segments that backward jumps repeat, and makes them nest.

/// Bounds the writer's recursion, and the tables that each level repeats.
const MAX_DEPTH: usize = 32;

/// Given each jump as `(from, to)`, returns for each segment the end of the loop that it begins.
pub(super) fn find(
    segments: usize,
    jumps: impl Iterator<Item = (usize, usize)>,
) -> Option<Vec<Option<usize>>> {
    let mut ends = vec![None; segments];
    for (from, to) in jumps.filter(|(from, to)| to <= from) {
        ends[to] = ends[to].max(Some(from + 1));
    }
    // The outermost loops so far, last first, each with its start, its end and its depth.
    let mut later: Vec<(usize, usize, usize)> = Vec::new();
    for start in (0..segments).rev() {
        let Some(end) = &mut ends[start] else { continue };
        let mut depth = 1;
        while let Some((_, inner_end, inner_depth)) = later.pop_if(|(inner, ..)| *inner < *end) {
            (*end, depth) = (inner_end.max(*end), depth.max(inner_depth + 1));
        }
        if depth > MAX_DEPTH {
            return None;
        }
        later.push((start, *end, depth));
    }
    Some(ends)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_grows_to_hold_those_that_begin_inside_it() {
        let ends = find(6, [(2, 0), (4, 1), (5, 5), (0, 3)].into_iter());
        assert_eq!(ends.unwrap(), [Some(5), Some(5), None, None, None, Some(6)]);
    }

    #[test]
    fn loops_nested_without_reason_are_refused() {
        assert_eq!(find(100, (0..50).map(|n| (99 - n, n))), None);
    }
}
