//! Has the kernel cache this executable's machine code in huge pages.
//!
//! An event runs through code that is scattered over 50 MB, in a worker whose TLB is empty when it wakes.
//! The pages are the file's, so every worker on the machine shares them. See `journal/code-in-huge-pages.md`.

use std::ops::Range;

/// It copies the code once after the file has been read from its disk. A kernel or a file system that cannot
/// do so refuses, and the code stays as it is.
pub fn collapse_own_code() {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let Some(Range { start, end }) = code_range(&stat) else { return };
    let start = start - start % rustix::param::page_size();
    // SAFETY: this advice changes no byte and no permission.
    unsafe { libc::madvise(start as _, end - start, libc::MADV_COLLAPSE) };
}

/// `startcode` and `endcode`, which are the 24th and 25th fields after the name.
fn code_range(stat: &str) -> Option<Range<usize>> {
    let mut fields = stat.rsplit_once(") ")?.1.split(' ').skip(23).map(|it| it.parse().ok());
    Some(fields.next()??..fields.next()??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_range_holds_this_executables_code_and_not_its_data() {
        static DATA: std::sync::Mutex<u8> = std::sync::Mutex::new(1);
        let code = code_range(&std::fs::read_to_string("/proc/self/stat").unwrap()).unwrap();
        assert!(code.contains(&(collapse_own_code as *const ()).addr()));
        assert!(!code.contains(&(&raw const DATA).addr()));
    }
}
