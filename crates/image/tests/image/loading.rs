//! A memory that is in use while it is still being loaded.

use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftwood_image::{Corrupt, Image, Layer, Mode, PAGE_BYTES, Source};
use memmap2::Mmap;

use crate::memory::Memory;
use crate::{module_data, stamp};

/// A memory in which every seventh page is zeros, and its base layer.
fn stamped(pages: usize) -> (Memory, Bytes) {
    let mut memory = Memory::start(&module_data(0), Mode::Fastest);
    memory.grow(pages * PAGE_BYTES);
    (0..pages).filter(|page| page % 7 != 6).for_each(|page| stamp(&mut memory, page));
    let layer = memory.capture(&[]).encode();
    (memory, layer)
}

fn restore(layers: &[Bytes]) -> Memory {
    let image = Image::open(layers.to_vec()).unwrap();
    Memory::restore(&module_data(0), &image, Mode::Fastest).unwrap()
}

fn wait_until(condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < Duration::from_secs(60), "gave up waiting");
        std::thread::sleep(Duration::from_micros(100));
    }
}

fn is_resident(memory: &[u8], page: usize) -> bool {
    let (address, mut status) = (memory[page * PAGE_BYTES..].as_ptr().cast_mut(), 0);
    // SAFETY: one mapped page, and room for its status.
    assert_eq!(unsafe { libc::mincore(address.cast(), PAGE_BYTES, &mut status) }, 0);
    status & 1 == 1
}

#[test]
fn background_loading_never_undoes_or_hides_a_write() {
    const PAGES: usize = 20_000;
    let (mut oracle, base) = stamped(PAGES);
    let mut memory = restore(std::slice::from_ref(&base));
    let prefetch = memory.tracker().prefetch().unwrap();
    let prefetching = std::thread::spawn(|| prefetch.run());
    // A prefetch begins at the lowest page, so once it has begun these writes race it for blocks.
    wait_until(|| is_resident(&memory, 0));
    for page in (0..PAGES).step_by(5) {
        memory[page * PAGE_BYTES + 100] = 1;
    }
    prefetching.join().unwrap();
    assert!(memory.tracker().prefetch().is_none());
    // Pages of zeros are still missing when the layers have been let go.
    memory[6 * PAGE_BYTES] = 1;

    (0..PAGES).step_by(5).for_each(|page| oracle[page * PAGE_BYTES + 100] = 1);
    oracle[6 * PAGE_BYTES] = 1;
    assert!(*memory == *oracle);
    let snapshot = memory.capture(&[]);
    assert_eq!(snapshot.changed_bytes(), (PAGES / 5 + 1) * PAGE_BYTES);
    assert!(*restore(&[base, snapshot.encode()]) == *oracle);
}

#[test]
fn many_threads_restore_and_drop_memories_at_once() {
    std::thread::scope(|scope| {
        for thread in 0..8 {
            scope.spawn(move || {
                let (oracle, base) = stamped(100 + thread);
                (0..50).for_each(|_| assert!(*restore(std::slice::from_ref(&base)) == *oracle));
            });
        }
    });
}

#[test]
fn a_layer_that_is_corrupted_after_it_was_opened_is_reported() {
    let (file, layer) = (Arc::new(tempfile::tempfile().unwrap()), stamped(10).1);
    file.write_all_at(&layer, 0).unwrap();
    let layer = Layer::open(Source::File { file: file.clone(), bytes: layer.len() }).unwrap();
    let image = Image::chain(vec![layer]).unwrap();
    file.write_all_at(b"bad", 20).unwrap();

    let damage = Corrupt::Block { offset: 8 };
    let memory = Memory::restore(&module_data(0), &image, Mode::Fastest).unwrap();
    std::hint::black_box(memory[0]);
    assert_eq!(memory.tracker().check(), Err(damage.clone()));
    assert_eq!(Memory::restore(&module_data(0), &image, Mode::Eager).err(), Some(damage));

    // Through a mapping, this would be a bus error.
    file.set_len(0).unwrap();
    let memory = Memory::restore(&module_data(0), &image, Mode::Fastest).unwrap();
    std::hint::black_box(memory[0]);
    assert!(matches!(memory.tracker().check(), Err(Corrupt::Unreadable(_))));
}

#[test]
fn a_bus_error_that_is_not_ours_still_ends_the_process() {
    const NAME: &str = "loading::a_bus_error_that_is_not_ours_still_ends_the_process";
    if std::env::var_os("DRIFTWOOD_BUS_ERROR").is_none() {
        let mut child = Command::new(std::env::current_exe().unwrap());
        let output = child.arg(NAME).env("DRIFTWOOD_BUS_ERROR", "1").output().unwrap();
        return assert_eq!(output.status.signal(), Some(libc::SIGBUS));
    }
    let _memory = restore(&[stamped(10).1]);
    let file = module_data(1);
    // SAFETY: not safe, on purpose; this process exists to crash, and leaves no core.
    let map = unsafe {
        libc::prctl(libc::PR_SET_DUMPABLE, 0);
        Mmap::map(&file).unwrap()
    };
    file.set_len(0).unwrap();
    std::hint::black_box(map[0]);
}
