//! Keeps the name of a module that has been deleted from ever being used again.
//!
//! The store cannot fence a deposed leader, whose deletion may arrive after the same code has been deployed
//! anew. So a leader raises the cluster's edition before it deletes any module, and each new module carries
//! the edition in its bytes, and so in its hash.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::ModuleHash;

/// The custom section that holds it.
pub const SECTION: &str = "driftwood.edition";

/// How often unused modules have been collected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Edition(pub u64);

impl Edition {
    /// Ends `module` with the edition in which it `is_in_use`, or else with this one. Returns its name then,
    /// unless that is edition zero, which adds nothing.
    pub fn mark(
        self,
        module: &mut Vec<u8>,
        is_in_use: impl Fn(&ModuleHash) -> bool,
    ) -> Option<ModuleHash> {
        let start = (self.0 > 0).then(|| Sha256::new_with_prefix(&*module))?;
        let name = |it: Self| {
            ModuleHash(format!("{:x}", start.clone().chain_update(it.section()).finalize()))
        };
        let edition = (0..self.0).map(Self).find(|it| is_in_use(&name(*it))).unwrap_or(self);
        module.extend(edition.section());
        (edition.0 > 0).then(|| name(edition))
    }

    fn section(self) -> Vec<u8> {
        let sized =
            |bytes: &[u8]| [&[u8::try_from(bytes.len()).expect("it is short")], bytes].concat();
        let contents = [sized(SECTION.as_bytes()), self.0.to_le_bytes().into()].concat();
        if self.0 == 0 { Vec::new() } else { [vec![0], sized(&contents)].concat() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_keeps_its_name_while_it_is_in_use_and_otherwise_gets_a_new_one() {
        let mark = |edition, in_use: Option<&ModuleHash>| {
            let mut module = b"code".to_vec();
            let name = Edition(edition).mark(&mut module, |it| Some(it) == in_use);
            let hash = ModuleHash(format!("{:x}", Sha256::digest(&module)));
            assert_eq!(name, (module != b"code").then(|| hash.clone()));
            hash
        };
        for earlier in [mark(0, None), mark(1, None)] {
            assert_eq!(mark(2, Some(&earlier)), earlier);
            assert_ne!(mark(2, None), earlier);
        }
    }
}
