//! State that this build cannot use: from another level, or with a valid checksum but invalid
//! contents.

use bytes::Bytes;
use driftwood_image::{Image, Mode};
use driftwood_protocol::{FormatLevel, envelope};
use driftwood_runtime::{Fault, Files, Input, LoadError, Program, Step, prepare};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use wasm_encoder::{CustomSection, Section};

use super::{component, core};
use crate::guests::ENGINE;
use crate::rig::{ANCHOR, Rig, spec};
use crate::scripted::{self, DATA, OUT, ScriptedGuest};

const NEWER: FormatLevel = FormatLevel(FormatLevel::CURRENT.0 + 1);
const OLDER: FormatLevel = FormatLevel(0);

/// The same memories with another state, under a sound checksum.
fn with_state(layers: &[Bytes], state: Vec<u8>) -> Image {
    let image = Image::open(layers.into()).unwrap();
    let mut memory = vec![0; image.memory_len()];
    // SAFETY: the memory outlives the tracker, and does not move.
    let mut tracker =
        unsafe { image.load(&mut memory, image.memory_len(), Mode::Portable) }.unwrap();
    let mut snapshot = tracker.capture(&memory, state);
    if let Some(image) = image.of_memory(1) {
        let mut files = vec![0; image.memory_len()];
        // SAFETY: the same.
        let tracker = unsafe { image.load(&mut files, image.memory_len(), Mode::Portable) };
        snapshot = snapshot.and(tracker.unwrap().capture(&files, Vec::new()));
    }
    Image::open([layers, &[snapshot.encode()]].concat()).unwrap()
}

#[test]
fn a_checkpoint_or_chunk_of_another_level_is_neither_corrupt_nor_diverged() {
    let mut guest = ScriptedGuest::new();
    assert!(guest.checkpoint());
    for level in [OLDER, NEWER] {
        let format = level.check().unwrap_err();
        let image = with_state(&guest.layers, vec![level.version(), 0xff]);
        let refusal = Program::restore(&guest.code, &spec(), image).err();
        assert_eq!(refusal, Some(Fault::Unsupported("checkpoint", format)));

        let mut chunk = vec![level.version(), 0xff];
        chunk.extend(crc32fast::hash(&[spec().uid.as_bytes(), &chunk].concat()).to_le_bytes());
        let refusal = Program::new(&guest.code, &spec()).unwrap().replay(&chunk);
        assert_eq!(refusal, Err(Fault::Unsupported("journal", format)));
    }
}

#[test]
fn a_module_of_another_level_is_not_compiled() {
    let wasm =
        wat::parse_str(scripted::source(r#"(export "_start" (func $run_commands))"#)).unwrap();
    for level in [OLDER, NEWER] {
        let data = envelope::wrap(level, b"?");
        let mut module = prepare(&wasm, &Files::default()).unwrap();
        CustomSection { name: "driftwood".into(), data: data.into() }.append_to(&mut module);
        let refusal = ENGINE.compile(&module).unwrap_err();
        assert!(matches!(refusal, LoadError::Format(it) if it.level == level), "{refusal}");
    }
}

/// Restores `rig`'s checkpoint with one byte changed at a time, and has `exercise` use what loads.
fn try_changed_states(rig: &mut Rig, exercise: impl Fn(&mut Program)) {
    let (sound, mut random) = (rig.image().state().to_vec(), StdRng::seed_from_u64(1));
    let (mut refused, mut accepted) = (0, 0);
    // The host's state comes last, after frames and console output that are much alike.
    for at in sound.len().saturating_sub(1200)..sound.len() {
        for byte in [sound[at].wrapping_add(1), random.random_range(0..8), random.random()] {
            let mut state = sound.clone();
            state[at] = byte;
            match Program::restore(&rig.code, &rig.spec, with_state(&rig.layers, state)) {
                Err(_) => refused += 1,
                Ok(mut program) => {
                    accepted += 1;
                    program.go_live(rig.world.clone(), None);
                    _ = (program.attach(ANCHOR), program.resync(ANCHOR, &[]), program.streams());
                    exercise(&mut program);
                }
            }
        }
    }
    assert!(refused > 100 && accepted > 100, "{refused} refused, {accepted} accepted");
}

fn run_a_while(program: &mut Program) {
    for _ in 0..20 {
        let step = program.run();
        program.take_chunk();
        while program.poll_output().is_some() {}
        if step != Ok(Step::Yielded) {
            break;
        }
    }
}

#[test]
fn no_state_of_a_core_module_makes_the_host_panic() {
    let (mut guest, _) = core::play(&core::fixture(FormatLevel::V1));
    guest.world.advance(std::time::Duration::from_secs(61));
    guest.outcome().unwrap().unwrap();
    assert!(guest.checkpoint());
    try_changed_states(&mut guest, |program| {
        let mut queue_call = |name, args: &[u64], data: &[u8]| {
            program.deliver(scripted::command(name, args, (DATA, 8), data));
        };
        queue_call("path_rename", &[3, DATA, 9, 3, DATA + 9, 5], b"tmp/planstmp/b");
        queue_call("path_unlink_file", &[3, DATA, 8], b"tmp/link");
        for fd in 4..16 {
            queue_call("fd_fdstat_set_flags", &[fd, 4], b"");
            queue_call("fd_write", &[fd, scripted::IOVEC, 1, OUT], b"lf\r\n0\r\n\r");
            queue_call("fd_read", &[fd, scripted::IOVEC, 1, OUT], b"");
            queue_call("fd_close", &[fd], b"");
        }
        run_a_while(program);
        program.deliver(Input::AnchorLost(ANCHOR));
        run_a_while(program);
    });
}

#[test]
fn no_state_of_a_component_makes_the_host_panic() {
    let (mut rig, _) = component::play(&component::fixture(FormatLevel::V1));
    try_changed_states(&mut rig, |program| {
        program.deliver(Input::AnchorLost(ANCHOR));
        run_a_while(program);
    });
}
