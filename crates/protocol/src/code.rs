//! The two halves of what a revision decides of a [`Spec`]: its code, which only a hand-over can change, and its
//! limits, which the next incarnation journals. Nothing else says whether two of either are the same.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::past::Retention;
use crate::{EgressRule, FileLimits, JournalMode, ModuleHash, Spec};

/// What a program runs. It has read its arguments and its environment, so those count too.
#[derive(Clone, Copy, Debug)]
pub struct Code<'a> {
    /// As in a [`Spec`].
    pub module: &'a ModuleHash,
    /// Likewise.
    pub edits: &'a BTreeMap<String, Bytes>,
    /// Likewise.
    pub args: &'a [String],
    /// Likewise.
    pub env: &'a BTreeMap<String, String>,
    /// The variables that do not count, since they are one program's own.
    pub own_env: &'a BTreeSet<String>,
}

/// Names a [`Code`], whichever revisions have it. The metadata store holds these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CodeDigest(String);

impl<'a> Code<'a> {
    /// Its name.
    pub fn digest(self) -> CodeDigest {
        let json = serde_json::to_vec(&self).expect("it is plain data");
        CodeDigest(hex::encode(&Sha256::digest(json)[..16]))
    }

    fn shared_env(self) -> impl Iterator<Item = (&'a String, &'a String)> {
        self.env.iter().filter(|(name, _)| !self.own_env.contains(*name))
    }
}

/// It runs for each line of `ps`, and so copies nothing.
impl PartialEq for Code<'_> {
    fn eq(&self, other: &Self) -> bool {
        (self.module, self.edits, self.args) == (other.module, other.edits, other.args)
            && self.shared_env().eq(other.shared_env())
    }
}

impl Serialize for Code<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.module, self.edits, self.args, Vec::from_iter(self.shared_env()))
            .serialize(serializer)
    }
}

/// A program's limits and rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Limits<'a> {
    /// As in a [`Spec`].
    pub memory_bytes: u64,
    /// Likewise.
    pub file_limits: FileLimits,
    /// Likewise.
    pub journal: JournalMode,
    /// Likewise.
    pub max_delay_ms: u64,
    /// Likewise.
    pub resume_ms: u64,
    /// Likewise.
    pub egress: &'a [EgressRule],
    /// Likewise.
    pub history: Option<Retention>,
}

impl Spec {
    /// What it runs.
    pub fn code(&self) -> Code<'_> {
        let Self { module, edits, args, env, own_env, .. } = self;
        Code { module, edits, args, env, own_env }
    }

    /// All else that a revision decides.
    pub fn limits(&self) -> Limits<'_> {
        let Self {
            id: _,
            uid: _,
            name: _,
            app: _,
            predecessor: _,
            code_revision: _,
            module: _,
            edits: _,
            args: _,
            env: _,
            own_env: _,
            memory_bytes,
            file_limits,
            journal,
            max_delay_ms,
            resume_ms,
            ref egress,
            history,
        } = *self;
        Limits { memory_bytes, file_limits, journal, max_delay_ms, resume_ms, egress, history }
    }

    /// The same program and code under other `limits`.
    #[must_use]
    pub fn with_limits(&self, limits: Limits) -> Self {
        let Limits { memory_bytes, file_limits, journal, max_delay_ms, resume_ms, egress, history } =
            limits;
        Self {
            memory_bytes,
            file_limits,
            journal,
            max_delay_ms,
            resume_ms,
            egress: egress.to_vec(),
            history,
            ..self.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_is_stable_and_names_all_of_the_code_but_a_programs_own_variables() {
        let env = [("A", "1"), ("OWN", "2")].map(|(name, value)| (name.into(), value.into()));
        let (module, own_env) = (ModuleHash("m".into()), ["OWN".into()].into());
        let spec = Spec { module, env: env.into(), own_env, ..Spec::default() };
        assert_eq!(spec.code().digest().0, "3e9c79a0d04c4349df84e3fa8486b948");

        type Change = fn(&mut Spec);
        let changes: [(Change, bool); 6] = [
            (|it| it.memory_bytes = 1, true),
            (|it| _ = it.env.insert("OWN".into(), "3".into()), true),
            (|it| _ = it.env.insert("A".into(), "3".into()), false),
            (|it| it.args.push("x".into()), false),
            (|it| it.module.0.push('x'), false),
            (|it| _ = it.edits.insert("main.py".into(), Bytes::new()), false),
        ];
        for (change, is_same) in changes {
            let mut other = spec.clone();
            change(&mut other);
            assert_eq!(other.code() == spec.code(), is_same);
            assert_eq!(other.code().digest() == spec.code().digest(), is_same);
        }
    }
}
