//! Programs that an earlier build left in mid-conversation, which this one must continue.
//!
//! `tests/fixtures` has each one's prepared module, its layers and its whole journal. So besides the
//! stored layouts, these tests hold the build to all else that a stored program depends on: the code
//! that the transform once emitted, the answers of host calls, the stream of entropy and the digest.

mod component;
mod core;
mod refusals;
mod scenarios;
mod workspace;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use bytes::Bytes;
use driftwood_image::{Image, Layer};
use driftwood_protocol::FormatLevel;
use driftwood_runtime::{Code, Files, Program, prepare};

use crate::guests::ENGINE;
use crate::rig::Rig;

const ADVICE: &str =
    "a stored program no longer works; see \"Stored and wire formats\" in CONTRIBUTING.md";

/// A scripted guest whose module was prepared at level 1.
pub fn level_1_guest() -> Code {
    static CODE: LazyLock<Code> = LazyLock::new(|| core::fixture(FormatLevel::V1).code);
    CODE.clone()
}

struct Fixture {
    dir: PathBuf,
    code: Code,
    is_writing: bool,
}

/// What a fixture has besides its module.
struct History {
    layers: Vec<Bytes>,
    chunks: Vec<Vec<u8>>,
    /// How many of the chunks the layers cover.
    covered: usize,
}

impl Fixture {
    /// The source is used only when fixtures are being written, which those of a released level never are.
    fn open(level: FormatLevel, name: &str, source: &str, files: &Files) -> Self {
        let dir = fixtures().join(format!("level-{level}")).join(name);
        let is_writing =
            level == FormatLevel::CURRENT && driftwood_protocol::fixtures::is_writing();
        if is_writing {
            fs::create_dir_all(&dir).unwrap();
            let module = prepare(&wat::parse_str(source).unwrap(), files).unwrap();
            write(&dir.join("module.zst"), &module);
        }
        let artifact = ENGINE.compile(&read(&dir.join("module.zst"))).expect(ADVICE);
        Self { code: ENGINE.load(&artifact).expect(ADVICE), dir, is_writing }
    }

    /// The stored history. `rig` has just played the scenario, and replaces it if fixtures are being written.
    fn history(&self, rig: &Rig) -> History {
        let path = self.dir.join("history.zst");
        if self.is_writing {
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
        let mut restored = Program::restore(&self.code, &rig.spec, image.clone()).expect(ADVICE);
        let (covered, tail) = history.chunks.split_at(history.covered);
        // A time slice may end between the last chunk's last call and the next, where nothing can be saved.
        let replayed = (0..100).find_map(|_| {
            let mut program = Program::new(&self.code, &rig.spec).unwrap();
            covered.iter().try_for_each(|chunk| program.replay(chunk)).expect(ADVICE);
            program.prepare_checkpoint().then_some(program)
        });
        let mut replayed = replayed.expect("no replay ends at a host call");
        assert_eq!(state_of(&mut restored), state_of(&mut replayed), "{ADVICE}");
        tail.iter().try_for_each(|chunk| replayed.replay(chunk)).expect(ADVICE);

        rig.program = Program::restore(&self.code, &rig.spec, image).unwrap();
        tail.iter().try_for_each(|chunk| rig.program.replay(chunk)).expect(ADVICE);
        rig.reattach().expect(ADVICE);
        rig.program.tap_console();
        rig.program.go_live(rig.world.clone(), None);
        (rig.layers, rig.chunks, rig.covered) = (history.layers, history.chunks, history.covered);
    }
}

/// What a checkpoint of `program` would hold besides memory.
fn state_of(program: &mut Program) -> Vec<u8> {
    Layer::open(program.checkpoint().unwrap().unwrap().encode()).unwrap().state().unwrap()
}

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn read(path: &Path) -> Vec<u8> {
    zstd::decode_all(&fs::read(path).unwrap()[..]).unwrap()
}

fn write(path: &Path, bytes: &[u8]) {
    fs::write(path, zstd::encode_all(bytes, 19).unwrap()).unwrap();
}
