//! Programs that an earlier build left in mid-conversation, which this one must continue.
//!
//! `tests/fixtures` has each one's prepared module, its layers and its whole journal. So besides the
//! stored layouts, these tests hold the build to all else that a stored program depends on: the code
//! that the transform once emitted, the answers of host calls, the stream of entropy and the digest.

mod component;
mod core;
mod refusals;

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use driftwood_image::Image;
use driftwood_runtime::{Code, Files, Program, prepare};

use crate::guests::ENGINE;
use crate::rig::{Rig, spec};

const ADVICE: &str =
    "a stored program no longer works; see \"Stored and wire formats\" in CONTRIBUTING.md";

struct Fixture {
    dir: PathBuf,
    code: Code,
}

/// What a fixture has besides its module.
struct History {
    layers: Vec<Bytes>,
    chunks: Vec<Vec<u8>>,
    /// How many of the chunks the layers cover.
    covered: usize,
}

impl Fixture {
    /// The source is used only when fixtures are being written.
    fn open(name: &str, source: &str, files: &Files) -> Self {
        let dir = fixtures().join("level-1").join(name);
        if is_writing() {
            let module = prepare(&wat::parse_str(source).unwrap(), files).unwrap();
            write(&dir.join("module.zst"), &module);
        }
        let artifact = ENGINE.compile(&read(&dir.join("module.zst"))).expect(ADVICE);
        Self { code: ENGINE.load(&artifact).expect(ADVICE), dir }
    }

    /// The stored history. `rig` has just played the scenario, and replaces it if fixtures are being written.
    fn history(&self, rig: &Rig) -> History {
        let path = self.dir.join("history.zst");
        if is_writing() {
            assert!(rig.covered < rig.chunks.len(), "the journal has no tail");
            write(&path, &postcard::to_stdvec(&(&rig.layers, &rig.chunks, rig.covered)).unwrap());
        }
        let (layers, chunks, covered) = postcard::from_bytes(&read(&path)).unwrap();
        History { layers, chunks, covered }
    }

    /// Puts the stored program in place of the one in `rig`. Its peers stay, and check that the
    /// stored program's output matches what they have received.
    fn resume(&self, history: History, rig: &mut Rig) {
        let image = Image::open(history.layers.clone()).expect(ADVICE);
        let mut restored = Program::restore(&self.code, &spec(), image.clone()).expect(ADVICE);
        let again = restored.checkpoint().unwrap().unwrap().encode();
        let again = Image::open([&history.layers[..], &[again]].concat()).unwrap();
        // The last field says whether the guest is idle, which it must run to find out again.
        let [_, loaded @ .., 0] = again.state() else { panic!("it is idle without having run") };
        assert!(image.state()[1..].starts_with(loaded), "state was lost in loading: {ADVICE}");

        let mut replayed = Program::new(&self.code, &spec()).unwrap();
        history.chunks.iter().try_for_each(|chunk| replayed.replay(chunk)).expect(ADVICE);

        rig.program = Program::restore(&self.code, &spec(), image).unwrap();
        let mut tail = history.chunks[history.covered..].iter();
        tail.try_for_each(|chunk| rig.program.replay(chunk)).expect(ADVICE);
        rig.reattach().expect(ADVICE);
        rig.program.tap_console();
        rig.program.go_live(rig.world.clone(), None);
        (rig.layers, rig.chunks, rig.covered) = (history.layers, history.chunks, history.covered);
    }
}

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn is_writing() -> bool {
    std::env::var_os("DRIFTWOOD_WRITE_FIXTURES").is_some()
}

fn read(path: &Path) -> Vec<u8> {
    zstd::decode_all(&fs::read(path).unwrap()[..]).unwrap()
}

fn write(path: &Path, bytes: &[u8]) {
    fs::write(path, zstd::encode_all(bytes, 19).unwrap()).unwrap();
}
