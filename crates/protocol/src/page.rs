//! Lists that grow with the cluster, cut into messages that do not.
//!
//! One large message would be refused by its receiver on every connection, and would hold up
//! heartbeats while it was parsed.

use serde::{Deserialize, Serialize};

/// A part of a list. A list's pages are sent in order, on one connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    /// The next items.
    pub items: Vec<T>,
    /// Whether the list begins here. A list that a lost connection cut short is then dropped.
    pub is_first: bool,
    /// Whether the list ends here.
    pub is_last: bool,
}

impl<T: Clone> Page<T> {
    /// Cuts `list` into pages of at most `items_max`. An empty list makes one page.
    pub fn split(list: &[T], items_max: usize) -> impl Iterator<Item = Self> {
        let count = list.len().div_ceil(items_max).max(1);
        (0..count).map(move |index| Self {
            items: list[index * items_max..].iter().take(items_max).cloned().collect(),
            is_first: index == 0,
            is_last: index + 1 == count,
        })
    }
}

/// Puts [`Page`]s back together.
#[derive(Debug)]
pub struct Pages<T>(Vec<T>);

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Pages<T> {
    /// Returns the whole list if `page` is its last.
    pub fn add(&mut self, page: Page<T>) -> Option<Vec<T>> {
        if page.is_first {
            self.0.clear();
        }
        self.0.extend(page.items);
        page.is_last.then(|| std::mem::take(&mut self.0))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_list_arrives_whole_and_once_even_after_one_that_was_cut_short(
            list: Vec<u8>,
            items_max in 1..9_usize,
        ) {
            let mut pages = Pages::default();
            prop_assert_eq!(pages.add(Page::split(&[1, 2], 1).next().unwrap()), None);
            let sent: Vec<_> = Page::split(&list, items_max).collect();
            prop_assert!(sent.iter().all(|page| page.items.len() <= items_max));
            let arrived: Vec<_> = sent.into_iter().filter_map(|page| pages.add(page)).collect();
            prop_assert_eq!(arrived, [list]);
        }
    }
}
