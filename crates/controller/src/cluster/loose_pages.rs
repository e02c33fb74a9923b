//! Joins each program's record with its [pages of points](crate::records::Pages), for a follower.
//!
//! One commit writes both, but they are read one by one, and either may be the newer. A program stays as it was
//! loaded until all that has been read of it fits together again.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;

use crate::records::{Page, Pages, StoredProgram};

/// The programs whose pages, as they were last read, are not those that they are loaded with.
#[derive(Default)]
pub struct LoosePages(BTreeMap<ProgramId, Loose>);

struct Loose {
    pages: Pages,
    /// What was last read of the program, if that was saved with other pages.
    waiting: Option<Box<StoredProgram>>,
}

/// What a program is to be replaced with, if it is to be now.
pub type Joined = Option<Option<Box<StoredProgram>>>;

/// `loaded` are the pages that the program is loaded with, and none if it is not.
impl LoosePages {
    pub fn handle_page(
        &mut self,
        id: ProgramId,
        loaded: Pages,
        (number, page): (u64, Option<Page>),
    ) -> Joined {
        let Loose { mut pages, waiting } =
            self.0.remove(&id).unwrap_or(Loose { pages: loaded.clone(), waiting: None });
        pages.set(number, page);
        match waiting {
            Some(program) => self.join(id, pages, program),
            None => {
                self.0.extend((pages != loaded).then_some((id, Loose { pages, waiting: None })));
                None
            }
        }
    }

    pub fn handle_program(
        &mut self,
        id: ProgramId,
        loaded: Pages,
        found: Option<Box<StoredProgram>>,
    ) -> Joined {
        let pages = self.0.remove(&id).map_or(loaded, |it| it.pages);
        let Some(program) = found else {
            self.0.extend(
                (pages != Pages::default()).then_some((id, Loose { pages, waiting: None })),
            );
            return Some(None);
        };
        self.join(id, pages, program)
    }

    fn join(&mut self, id: ProgramId, pages: Pages, mut program: Box<StoredProgram>) -> Joined {
        if program.1.archive.join_pages(&pages) {
            return Some(Some(program));
        }
        self.0.insert(id, Loose { pages, waiting: Some(program) });
        None
    }

    /// Each, with whether a record of it waits. Once everything has been read, only damage leaves any.
    pub fn iter(&self) -> impl Iterator<Item = (ProgramId, &Pages, bool)> {
        self.0.iter().map(|(id, it)| (*id, &it.pages, it.waiting.is_some()))
    }
}
