//! The list of an archive's points. A copy of it costs nothing, and a change costs no more than one [`Page`].

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use super::KeptPoint;
use super::pages::{Outline, Page, Pages};

const PAGE_POINTS: usize = 16;
/// A record has at most so many, so a short history has no page.
const RECENT_MAX: usize = 4;
/// So many stay in it when the rest go to a page, since each checkpoint may change their shortcuts.
const RECENT_KEPT: usize = 2;

/// Oldest first. It is serialised as one list, and all that it reads from one count as recent.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<KeptPoint>")]
pub(super) struct Points {
    pub pages: Pages,
    recent: Recent,
}

/// Those that are in no page.
#[derive(Clone, Default, PartialEq, Eq)]
struct Recent(Option<Arc<(Outline, Vec<KeptPoint>)>>);

impl Recent {
    fn points(&self) -> &[KeptPoint] {
        self.0.as_ref().map_or(&[], |it| &it.1)
    }

    fn outline(&self) -> Outline {
        self.0.as_ref().map(|it| it.0).unwrap_or_default()
    }
}

impl From<Vec<KeptPoint>> for Recent {
    fn from(points: Vec<KeptPoint>) -> Self {
        Self((!points.is_empty()).then(|| (Outline::of(&points), points).into()))
    }
}

impl From<Vec<KeptPoint>> for Points {
    fn from(recent: Vec<KeptPoint>) -> Self {
        Self { pages: Pages::default(), recent: recent.into() }
    }
}

impl Serialize for Points {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}

impl fmt::Debug for Points {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

/// Reading.
impl Points {
    pub fn len(&self) -> usize {
        self.outline().count
    }

    pub fn outline(&self) -> Outline {
        self.pages.outline().and(self.recent.outline())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &KeptPoint> + Clone {
        self.pages.all().iter().flat_map(Page::points).chain(self.recent())
    }

    /// Those that are in no page.
    pub fn recent(&self) -> &[KeptPoint] {
        self.recent.points()
    }

    /// Those that are stored together with some that are `wanted`.
    pub fn among(&self, wanted: fn(&Outline) -> bool) -> impl Iterator<Item = &KeptPoint> {
        let pages = if wanted(&self.pages.outline()) { self.pages.all() } else { &[] };
        let recent = if wanted(&self.recent.outline()) { self.recent() } else { &[] };
        pages.iter().filter(move |it| wanted(it.outline())).flat_map(Page::points).chain(recent)
    }

    pub fn last(&self) -> Option<&KeptPoint> {
        self.iter().next_back()
    }

    /// The page that has the point at `index`, unless that is a recent one, and its index there.
    fn locate(&self, mut index: usize) -> (Option<usize>, usize) {
        for (place, page) in self.pages.all().iter().enumerate() {
            match index.checked_sub(page.outline().count) {
                Some(later) => index = later,
                None => return (Some(place), index),
            }
        }
        (None, index)
    }
}

/// Changing.
impl Points {
    pub fn push(&mut self, point: KeptPoint) {
        self.recent = Vec::from_iter(self.recent().iter().cloned().chain([point])).into();
        self.fill_pages();
    }

    pub fn remove(&mut self, index: usize) -> KeptPoint {
        self.change_around(index, Vec::remove)
    }

    pub fn change<T>(&mut self, index: usize, change: impl FnOnce(&mut KeptPoint) -> T) -> T {
        self.change_around(index, |points, index| change(&mut points[index]))
    }

    pub fn change_last(&mut self, change: impl FnOnce(&mut KeptPoint)) {
        self.len()
            .checked_sub(1)
            .into_iter()
            .zip([change])
            .for_each(|(last, it)| self.change(last, it));
    }

    /// Changes each point that is `wanted`, oldest first.
    pub fn change_each(
        &mut self,
        wanted: impl Fn(&KeptPoint) -> bool,
        mut change: impl FnMut(&mut KeptPoint),
    ) {
        let mut change_some = |points: &[KeptPoint]| {
            let mut new = points.iter().any(&wanted).then(|| points.to_vec())?;
            new.iter_mut().filter(|it| wanted(it)).for_each(&mut change);
            Some(new).filter(|it| it != points)
        };
        for page in self.pages.clone().all() {
            if let Some(new) = change_some(page.points()) {
                self.pages.set(page.number(), Some(Page::new(page.number(), new)));
            }
        }
        if let Some(new) = change_some(self.recent()) {
            self.recent = new.into();
        }
    }

    /// Moves recent points to pages, if there are too many.
    pub fn fill_pages(&mut self) {
        if self.recent().len() <= RECENT_MAX {
            return;
        }
        let mut pages = self.pages.all().to_vec();
        let next = pages.last().map_or(0, |it| it.number() + 1);
        let last = pages.pop_if(|it| it.outline().count < PAGE_POINTS);
        let first = last.as_ref().map_or(next, Page::number);
        let (older, recent) = self.recent().split_at(self.recent().len() - RECENT_KEPT);
        let older = [last.as_ref().map_or(&[][..], Page::points), older].concat();
        pages.extend(
            older.chunks(PAGE_POINTS).zip(first..).map(|(it, n)| Page::new(n, it.to_vec())),
        );
        (self.pages, self.recent) = (Pages::new(pages), recent.to_vec().into());
    }

    /// Lets `change` have the points that are stored with the one at `index`, and its index among those.
    fn change_around<T>(
        &mut self,
        index: usize,
        change: impl FnOnce(&mut Vec<KeptPoint>, usize) -> T,
    ) -> T {
        let (place, index) = self.locate(index);
        let old = place.map_or(self.recent(), |it| self.pages.all()[it].points());
        let mut points = old.to_vec();
        let outcome = change(&mut points, index);
        match place {
            _ if points == old => {}
            Some(place) => self.replace_page(place, points),
            None => self.recent = points.into(),
        }
        outcome
    }

    /// Two neighbours that fit into one page become one, so that thinning leaves no row of small ones.
    fn replace_page(&mut self, place: usize, mut points: Vec<KeptPoint>) {
        let mut pages = self.pages.all().to_vec();
        let number = pages.remove(place).number();
        let neighbours = [Some(place), place.checked_sub(1)];
        let fits = |it: &Page| it.outline().count + points.len() <= PAGE_POINTS;
        let neighbour =
            neighbours.into_iter().flatten().find(|it| pages.get(*it).is_some_and(fits));
        let mut place = place;
        if let Some(other) = neighbour.filter(|_| !points.is_empty()) {
            let at = if other < place { 0 } else { points.len() };
            points.splice(at..at, pages.remove(other).points().iter().cloned());
            place = other;
        }
        if !points.is_empty() {
            pages.insert(place, Page::new(number, points));
        }
        self.pages = Pages::new(pages);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use driftwood_protocol::past::Point;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn it_behaves_as_a_list_and_its_writes_leave_few_pages_that_read_as_it_does(
            steps in prop::collection::vec((0..8u8, any::<prop::sample::Index>()), 0..400),
        ) {
            let (mut points, mut list) = (Points::default(), Vec::new());
            let mut stored = BTreeMap::new();
            for (serial, (step, index)) in (0u64..).zip(steps) {
                let before = points.pages.clone();
                let index = index.index(list.len().max(1));
                match step {
                    0..=1 if !list.is_empty() => prop_assert_eq!(points.remove(index), list.remove(index)),
                    2 if !list.is_empty() => {
                        points.change(index, |it| it.ran_ms = serial);
                        list[index].ran_ms = serial;
                    }
                    3 => {
                        let is_wanted = |it: &KeptPoint| it.began_ms % 50 == serial % 50;
                        points.change_each(is_wanted, |it| it.ran_ms += 1);
                        list.iter_mut().filter(|it| is_wanted(it)).for_each(|it| it.ran_ms += 1);
                    }
                    _ => {
                        list.push(KeptPoint::new(Point::default(), serial));
                        points.push(KeptPoint::new(Point::default(), serial));
                    }
                }
                prop_assert!(points.iter().eq(&list) && points.len() == list.len());
                prop_assert!(points.recent().len() <= RECENT_MAX);
                prop_assert!(points.pages.all().len() <= 2 * list.len() / PAGE_POINTS + 1);
                for (number, value) in points.pages.changes_since(&before) {
                    stored.remove(&number);
                    stored.extend(value.map(|it| (number, it)));
                }
            }
            let mut pages = Pages::default();
            stored.iter().rev().for_each(|(&n, it)| pages.set(n, Page::read(n, it).ok()));
            prop_assert!(pages == points.pages);
            let read = Points { pages, ..points };
            prop_assert!(read.iter().eq(&list));
        }
    }
}
