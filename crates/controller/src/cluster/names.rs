//! Sentences about any number of programs or nodes, which stay short.

pub const NAMES_MAX: usize = 5;

pub fn programs_wait(count: usize) -> String {
    if count == 1 { "1 program waits".into() } else { format!("{count} programs wait") }
}

/// The first few of any number of names.
#[derive(Default)]
pub struct Names<'a> {
    first: Vec<&'a str>,
    pub count: usize,
}

impl<'a> Names<'a> {
    /// It reads no more of `all` than it shows.
    pub fn first_of(count: usize, all: impl Iterator<Item = &'a str>) -> Self {
        Self { first: all.take(count.min(NAMES_MAX)).collect(), count }
    }

    pub fn push(&mut self, name: &'a str) {
        self.count += 1;
        if self.first.len() < NAMES_MAX {
            self.first.push(name);
        }
    }

    /// Such as "a, b and 7 more". Like the sentences below, it is `None` if there are no names.
    pub fn list(&self) -> Option<String> {
        Some(match (self.first.split_last()?, self.count - self.first.len()) {
            ((only, []), _) => (*only).to_owned(),
            ((last, others), 0) => format!("{} and {last}", others.join(", ")),
            (_, more) => format!("{} and {more} more", self.first.join(", ")),
        })
    }

    pub fn are(&self, what: &str) -> Option<String> {
        Some(format!("{} {} {what}", self.list()?, if self.count == 1 { "is" } else { "are" }))
    }

    pub fn programs_are(&self, what: &str) -> Option<String> {
        Some(format!("program{} {}", if self.count == 1 { "" } else { "s" }, self.are(what)?))
    }
}

impl<'a> FromIterator<&'a String> for Names<'a> {
    fn from_iter<I: IntoIterator<Item = &'a String>>(all: I) -> Self {
        let mut names = Self::default();
        all.into_iter().for_each(|name| names.push(name));
        names
    }
}
