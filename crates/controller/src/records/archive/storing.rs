//! Parts an archive from its [pages](super::pages) to store it, and joins them again.

use super::{Archive, Pages};

impl Archive {
    pub fn pages(&self) -> &Pages {
        &self.points.pages
    }

    /// As how many programs without a history its own counts, to a task that goes through all a few at a time.
    pub fn weight(&self) -> usize {
        1 + self.points.len() / 2
    }

    /// What its program's own value has of it.
    pub fn without_pages(&self) -> Self {
        let mut rest = self.clone();
        rest.absent_pages = std::mem::take(&mut rest.points.pages).digest();
        rest
    }

    /// Undoes that, unless these are other pages than it had.
    #[must_use]
    pub fn join_pages(&mut self, pages: &Pages) -> bool {
        let are_its = self.absent_pages == pages.digest();
        if are_its {
            (self.points.pages, self.absent_pages) = (pages.clone(), None);
        }
        are_its
    }

    /// Whether a segment may have yet to be written, for all that can be told without its pages.
    pub fn may_await_copy(&self) -> bool {
        self.absent_pages.is_some()
            || self.points.iter().any(|it| it.has_spans() || it.lacks_spec())
    }
}
