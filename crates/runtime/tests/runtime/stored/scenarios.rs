//! The journals that this suite's own scenarios left when b7b7bdf6 ran them, at levels 2 and 3.
//!
//! They reach most host calls and records, so one that is changed in place makes some of them diverge.

use driftwood_runtime::{Program, decode_spec};

use super::{ADVICE, fixtures, read};
use crate::guests::ENGINE;

/// A scenario's name, its spec and its chunks.
type Journal<'a> = (&'a str, &'a [u8], Vec<&'a [u8]>);

#[test]
fn the_journals_of_scenarios_stored_at_level_3_replay() {
    let dir = fixtures().join("level-3/scenarios");
    let code = ENGINE.load(&ENGINE.compile(&read(&dir.join("module.zst"))).unwrap()).unwrap();
    let journals = read(&dir.join("journals.zst"));
    let journals: Vec<Journal> = postcard::from_bytes(&journals).unwrap();
    assert!(journals.len() > 100);
    let diverged = Vec::from_iter(journals.into_iter().filter_map(|(name, spec, chunks)| {
        let mut program = Program::new(&code, &decode_spec(spec).unwrap()).unwrap();
        let fault = chunks.into_iter().try_for_each(|chunk| program.replay(chunk)).err()?;
        Some(format!("{name}: {fault}"))
    }));
    assert!(diverged.is_empty(), "{ADVICE}: {diverged:#?}");
}
