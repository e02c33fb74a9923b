//! A manifest's `[upgrade]`: what passes from old code to new, for a program that has no handlers.
//!
//! The host only relays it. The SDK in the old code reads it from the request for the state, and the SDK
//! in the new code from the request that brings the state.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The header that has a [`Question`] as JSON, in both requests.
pub const PLAN_HEADER: &str = "Driftwood-Upgrade";

/// Listed in an answer's `Driftwood-State` if the SDK has followed the plan, and no handler has answered.
pub const BY_PLAN: &str = "variables";

/// Names are dotted paths from the top level of a project's main file, or of one of its modules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The variables to carry.
    pub keep: Vec<Kept>,
    /// Those that the new code makes for itself.
    pub drop: Vec<String>,
    /// The functions that may be abandoned while they wait.
    pub restart: Vec<String>,
    /// Whether it is followed backwards. The earlier code may then have either name of a renamed variable,
    /// since a rename stays in a manifest after its release.
    #[serde(default)]
    pub is_reversed: bool,
}

/// What an SDK is told. Programs keep the SDK that built them, so this may only gain fields.
#[derive(Serialize)]
pub struct Question<'a> {
    /// What to carry.
    #[serde(flatten)]
    pub plan: &'a Plan,
    /// Whether the old code is paused, so that no suspended function could ever end.
    pub is_paused: bool,
    /// Whether both codes are copies. The SDK then lists what it finds, and refuses nothing.
    pub is_dry_run: bool,
}

/// One variable, which has the same name in both unless it has been renamed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kept {
    /// Its name in the code that gets it.
    pub new: String,
    /// Its name in the code that gives it.
    pub old: String,
}

impl Plan {
    /// The plan for a rollback from the revision that has this one.
    #[must_use]
    pub fn reversed(mut self) -> Self {
        self.keep.iter_mut().for_each(|it| std::mem::swap(&mut it.new, &mut it.old));
        Self { is_reversed: !self.is_reversed, ..self }
    }
}

/// Whether a dotted path is `outer`, or leads through that.
pub fn is_within(path: &str, outer: &str) -> bool {
    path.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
}

/// Reads `NAME` or `NEW=OLD`.
impl From<&str> for Kept {
    fn from(text: &str) -> Self {
        let (new, old) = text.split_once('=').unwrap_or((text, text));
        Self { new: new.trim().into(), old: old.trim().into() }
    }
}

impl fmt::Display for Kept {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { new, old } = self;
        if new == old { f.write_str(new) } else { write!(f, "{new}={old}") }
    }
}

/// The section as a manifest has it.
impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keep = Vec::from_iter(self.keep.iter().map(Kept::to_string));
        writeln!(f, "[upgrade]")?;
        for (key, names) in [("keep", &keep), ("drop", &self.drop), ("restart", &self.restart)] {
            let quoted = names.iter().map(|name| serde_json::Value::from(&**name).to_string());
            writeln!(f, "{key} = [{}]", Vec::from_iter(quoted).join(", "))?;
        }
        Ok(())
    }
}
