//! A memory that is in use while it is still being loaded.

use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftwood_image::{Corrupt, Image, Layer, Mode, PAGE_BYTES, Prefetch, Source};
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
    let prefetching = std::thread::spawn(|| prefetch.load());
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
fn a_prefetch_for_a_replay_loads_what_was_written_last_and_leaves_most_of_a_large_heap() {
    const PAGES: usize = 20_000;
    let (mut oracle, base) = stamped(PAGES);
    let written = PAGES - 100..PAGES;
    written.clone().for_each(|page| oracle[page * PAGE_BYTES..][..PAGE_BYTES].fill(7));
    let mut memory = restore(&[base, oracle.capture(&[]).encode()]);
    memory.tracker().prefetch().unwrap().load_newest();
    assert!(written.into_iter().all(|page| is_resident(&memory, page)));
    assert!((0..PAGES).filter(|page| is_resident(&memory, *page)).count() < PAGES / 3);
    assert!(*memory == *oracle);
}

#[test]
fn changed_pages_of_the_baseline_are_loaded_when_touched_from_whichever_backing_is_current() {
    // The larger has more runs of them than are left missing.
    for pages in [64, 7_000] {
        let data = module_data(pages);
        let restore = |layers: &[Bytes]| {
            Memory::restore(&data, &Image::open(layers.to_vec()).unwrap(), Mode::Fastest).unwrap()
        };
        let mut oracle = Memory::start(&data, Mode::Fastest);
        (0..2 * pages).filter(|page| page % 3 != 0).for_each(|page| stamp(&mut oracle, page));
        let (zeroed, cold) = (10, 40);
        oracle[zeroed * PAGE_BYTES..][..PAGE_BYTES].fill(0);
        let base = oracle.capture(&[]).encode();

        let mut memory = restore(std::slice::from_ref(&base));
        assert!(!is_resident(&memory, cold));
        // This one is still the module's, and a merge puts it in a block with missing pages.
        for memory in [&mut memory, &mut oracle] {
            [cold - 1, 1].into_iter().for_each(|page| memory[page * PAGE_BYTES + 9] ^= 1);
        }
        let snapshot = memory.capture(&[]);
        assert_eq!(snapshot.changed_bytes(), 2 * PAGE_BYTES);
        let layers = [base, snapshot.encode()];
        let merged = driftwood_image::merge(&layers);
        memory.back_with(&[merged.unwrap()], true);
        memory.evict();
        assert!(!is_resident(&memory, cold));
        assert!(*memory == *oracle && *restore(&layers) == *oracle);
        assert_eq!(memory.capture(&[]).changed_bytes(), 0);
    }
}

#[test]
fn only_pages_that_the_backing_has_are_evicted_and_they_come_back_when_touched() {
    let (mut memory, base) = stamped(3000);
    let mut expected = memory.to_vec();
    let [captured, precopied, written, cold] = [8, 16, 2400, 2408];
    let mut write = |memory: &mut Memory, page: usize| {
        memory[page * PAGE_BYTES + 100] = 1;
        expected[page * PAGE_BYTES + 100] = 1;
    };
    write(&mut memory, captured);
    let delta = memory.capture(&[]).encode();
    write(&mut memory, precopied);
    memory.precopy().unwrap().run();
    write(&mut memory, written);

    memory.back_with(std::slice::from_ref(&base), true);
    memory.evict();
    let resident = Vec::from_iter((0..3000).filter(|page| is_resident(&memory, *page)));
    assert_eq!(resident, [captured, precopied, written]);
    write(&mut memory, cold);
    assert!(*memory == *expected);
    let snapshot = memory.capture(&[]);
    assert_eq!(snapshot.changed_bytes(), 3 * PAGE_BYTES);
    assert!(*restore(&[base, delta, snapshot.encode()]) == *expected);
}

#[test]
fn a_prefetch_of_older_layers_does_not_bring_back_what_an_evicted_page_once_held() {
    let base = stamped(100).1;
    let mut memory = restore(std::slice::from_ref(&base));
    let stale = memory.tracker().prefetch().unwrap();
    memory[100] = 1;
    memory.back_with(std::slice::from_ref(&base), true);
    let also_stale = memory.tracker().prefetch().unwrap();
    let delta = memory.capture(&[]).encode();
    memory.back_with(&[base, delta], true);
    memory.evict();
    [stale, also_stale].into_iter().for_each(Prefetch::load);
    assert_eq!(memory[100], 1);
}

#[test]
fn a_page_that_was_loaded_and_then_evicted_is_prefetched_again() {
    let (mut memory, base) = stamped(2000);
    let expected = memory.to_vec();
    memory.back_with(std::slice::from_ref(&base), true);
    memory.evict();
    (1..4).for_each(|_| memory.back_with(std::slice::from_ref(&base), true));
    std::hint::black_box(memory[0]);
    memory.evict();
    assert!(!is_resident(&memory, 0));
    memory.tracker().prefetch().unwrap().load();
    assert!(memory.tracker().prefetch().is_none() && *memory == *expected);
}

#[test]
fn a_file_that_another_process_could_change_or_that_has_holes_is_not_shared() {
    let unsealed = || {
        let contents = Source::from(Bytes::from(vec![1; 1 << 20]));
        let Source::File { file, bytes } = contents.in_file() else { panic!("it has no file") };
        (file, bytes)
    };
    let (file, bytes) = unsealed();
    let shared = Source::File { file: file.clone(), bytes }.share().unwrap();
    assert!(file.write_all_at(b"x", 0).is_err() && file.set_len(0).is_err());
    assert_eq!(shared.read_all().unwrap(), [1; 1 << 20][..]);

    let (file, _) = unsealed();
    file.set_len(1 << 40).unwrap();
    assert!(Source::File { file, bytes: 1 << 40 }.share().is_err());
    assert!(Source::File { file: module_data(1).into(), bytes: PAGE_BYTES }.share().is_err());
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
    let mut memory = Memory::restore(&module_data(0), &image, Mode::Fastest).unwrap();
    std::hint::black_box(memory[0]);
    assert_eq!(memory.tracker().check(), Err(damage.clone()));
    assert_eq!(Memory::restore(&module_data(0), &image, Mode::Eager).err(), Some(damage));

    // Through a mapping, this would be a bus error.
    file.set_len(0).unwrap();
    let mut memory = Memory::restore(&module_data(0), &image, Mode::Fastest).unwrap();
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
