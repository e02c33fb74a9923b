//! What a capture holds, and what tracking costs.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;

use driftwood_image::{Image, Merger, Mode, PAGE_BYTES, merge};
use xxhash_rust::xxh3::xxh3_64;

use crate::memory::Memory;
use crate::{MODES, module_data, stamp};

/// Without this, the other tests would quietly exercise nothing but the fallback.
#[test]
fn this_kernel_tracks_writes() {
    let mut memory = Memory::start(&module_data(1), Mode::Fastest);
    let remedy = "these tests need Linux 6.7 or later, with userfaultfd allowed";
    assert!(memory.tracker().is_kernel_assisted(), "{remedy}");
}

#[test]
fn a_capture_holds_only_what_was_written_since_the_last() {
    for mode in MODES {
        let mut memory = Memory::start(&module_data(64), mode);
        memory.grow(4096 * PAGE_BYTES);
        // More separate runs than one scan returns.
        (0..4000).step_by(2).for_each(|page| stamp(&mut memory, page));
        memory.capture(&[]);
        assert_eq!(memory.capture(&[]).changed_bytes(), 0);
        (0..4000).step_by(4).for_each(|page| memory[page * PAGE_BYTES + 9] ^= 1);
        assert_eq!(memory.capture(&[]).changed_bytes(), 1000 * PAGE_BYTES);
    }
}

#[test]
fn a_new_base_holds_every_page_that_has_left_the_baseline_and_no_other() {
    for mode in MODES {
        let data = module_data(40);
        let mut memory = Memory::start(&data, mode);
        stamp(&mut memory, 1);
        memory[2 * PAGE_BYTES..3 * PAGE_BYTES].fill(0);
        let image = Image::open(vec![memory.capture(&[]).encode()]).unwrap();
        let mut memory = Memory::restore(&data, &image, mode).unwrap();
        stamp(&mut memory, 5);
        _ = memory.capture(&[]);
        stamp(&mut memory, 7);
        memory.precopy().into_iter().for_each(driftwood_image::Precopy::run);
        stamp(&mut memory, 9);
        memory.tracker().rebase();
        stamp(&mut memory, 11);

        let base = memory.capture(&[]);
        assert_eq!(base.changed_bytes(), 6 * PAGE_BYTES, "{mode:?}");
        let image = Image::open(vec![base.encode()]).unwrap();
        assert!(*Memory::restore(&data, &image, mode).unwrap() == *memory, "{mode:?}");
    }
}

#[test]
fn a_heap_that_is_rewritten_during_its_capture_is_in_the_layer_once() {
    let (data, bytes) = (module_data(1), 32 << 20);
    let mut memory = Memory::start(&data, Mode::Fastest);
    memory.grow(bytes);
    rand::fill(&mut memory[..bytes - 9 * PAGE_BYTES]);
    memory.precopy().unwrap().run();
    rand::fill(&mut memory[1001 * PAGE_BYTES..bytes - 99 * PAGE_BYTES]);
    let layer = memory.capture(b"state").encode();
    assert!(layer.len() < bytes + bytes / 16, "it has {} bytes", layer.len());
    let image = Image::open(vec![layer]).unwrap();
    assert!(*Memory::restore(&data, &image, Mode::Eager).unwrap() == *memory);
}

#[test]
fn a_merge_in_parts_refuses_one_that_does_not_come_next() {
    let mut memory = Memory::start(&module_data(1), Mode::Portable);
    let layers = [(); 3].map(|()| memory.capture(&[]).encode());
    assert!(Merger::new(&layers[2..]).unwrap().add_below(&layers[..1]).is_err());
}

#[test]
fn a_page_rewritten_with_the_same_bytes_is_not_captured_again() {
    for mode in MODES {
        let mut memory = Memory::start(&module_data(1), mode);
        for expected_pages in [1, 0] {
            stamp(&mut memory, 1);
            assert_eq!(memory.capture(&[]).changed_bytes(), expected_pages * PAGE_BYTES);
        }
    }
}

/// Different pages with one XXH3 hash. In the first lane of two stripes, the low half cancels the
/// hash's published secret, and then only the sum of the two high halves counts.
fn colliding_pages() -> [Vec<u8>; 2] {
    let pages = [0, 900].map(|shift: u64| {
        let mut page = vec![b'x'; PAGE_BYTES];
        page[..8].copy_from_slice(&((1000 + shift) << 32 | 0x396c_feb8).to_le_bytes());
        page[64..72].copy_from_slice(&((1000 - shift) << 32 | 0x2c81_017c).to_le_bytes());
        page
    });
    assert_eq!(xxh3_64(&pages[0]), xxh3_64(&pages[1]));
    pages
}

#[test]
fn bytes_chosen_to_collide_with_what_a_page_held_are_captured() {
    for mode in MODES {
        let data = module_data(1);
        let mut memory = Memory::start(&data, mode);
        let layers = colliding_pages().map(|page| {
            memory[..PAGE_BYTES].copy_from_slice(&page);
            memory.capture(&[]).encode()
        });
        let image = Image::open(layers.into()).unwrap();
        assert!(*Memory::restore(&data, &image, mode).unwrap() == *memory, "{mode:?}");
    }
}

#[test]
fn a_layer_does_not_fit_on_a_base_whose_pages_or_state_were_chosen_to_collide() {
    let chain = |page: &[u8], state: &[u8]| {
        let mut memory = Memory::start(&module_data(1), Mode::Portable);
        memory[..PAGE_BYTES].copy_from_slice(page);
        [memory.capture(state).encode(), memory.capture(&[]).encode()]
    };
    let [one, other] = colliding_pages();
    let [_, delta] = chain(&one, &one);
    for (page, state, fits) in [(&one, &one, true), (&other, &one, false), (&one, &other, false)] {
        let [base, _] = chain(page, state);
        assert_eq!(Image::open(vec![base, delta.clone()]).is_ok(), fits);
    }
}

/// A layer's id depends on its pages' hashes, and is the only sign of them outside the tracker.
#[test]
fn every_memory_has_a_key_of_its_own() {
    for mode in [Mode::Fastest, Mode::Eager] {
        let [one, other] = [(); 2].map(|()| {
            let mut memory = Memory::start(&module_data(1), mode);
            stamp(&mut memory, 0);
            memory.capture(&[]).encode()
        });
        assert!(one != other, "{mode:?}");
    }
}

#[test]
fn a_page_that_is_zeroed_before_it_was_ever_hashed_is_captured() {
    for mode in MODES {
        let mut memory = Memory::start(&module_data(1), mode);
        memory[..PAGE_BYTES].fill(0);
        assert_eq!(memory.capture(&[]).changed_bytes(), PAGE_BYTES, "{mode:?}");
    }
}

#[test]
fn loading_and_reading_do_not_count_as_writing() {
    for mode in MODES {
        let data = module_data(8);
        let mut memory = Memory::start(&data, mode);
        // Large enough for huge pages, which must still be tracked in small ones.
        memory.grow(2048 * PAGE_BYTES);
        (4..2000).for_each(|page| stamp(&mut memory, page));
        let image = Image::open(vec![memory.capture(&[]).encode()]).unwrap();

        let mut restored = Memory::restore(&data, &image, mode).unwrap();
        restored[1000 * PAGE_BYTES] ^= 1;
        memory[1000 * PAGE_BYTES] ^= 1;
        assert!(*restored == *memory);
        assert_eq!(restored.capture(&[]).changed_bytes(), PAGE_BYTES, "{mode:?}");
    }
}

#[test]
fn pages_copied_while_they_are_being_written_are_copied_again() {
    let data = module_data(1);
    let mut memory = Memory::start(&data, Mode::Fastest);
    memory.grow(3000 * PAGE_BYTES);
    let (mut layers, mut pages) = (Vec::new(), (0..3000).cycle().step_by(7));
    for _ in 0..30 {
        let precopy = memory.precopy().unwrap();
        let copying = std::thread::spawn(|| precopy.run());
        while !copying.is_finished() {
            let page = &mut memory[pages.next().unwrap() * PAGE_BYTES..][..PAGE_BYTES];
            page.iter_mut().for_each(|byte| *byte = byte.wrapping_add(1));
        }
        layers.push(memory.capture(&[]).encode());
        let image = Image::open(layers.clone()).unwrap();
        assert!(*Memory::restore(&data, &image, Mode::Eager).unwrap() == *memory);
    }
}

#[test]
fn a_precopy_that_outlives_its_memory_touches_nothing() {
    let mut memory = Memory::start(&module_data(1), Mode::Fastest);
    stamp(&mut memory, 1);
    let precopy = memory.precopy().unwrap();
    drop(memory);
    precopy.run();
}

#[test]
fn a_write_by_the_kernel_is_tracked() {
    let mut memory = Memory::start(&module_data(2), Mode::Fastest);
    File::open("/dev/zero").unwrap().read_exact(&mut memory[..1]).unwrap();
    assert_eq!(memory.capture(&[]).changed_bytes(), PAGE_BYTES);
}

#[test]
fn the_modules_data_stays_shared_until_it_is_written() {
    let is_shared = |memory: &[u8], page: usize| {
        std::hint::black_box(memory[page * PAGE_BYTES]);
        let (mut entry, number) = ([0; 8], memory.as_ptr().addr() / PAGE_BYTES + page);
        let pagemap = File::open("/proc/self/pagemap").unwrap();
        pagemap.read_exact_at(&mut entry, number as u64 * 8).unwrap();
        u64::from_le_bytes(entry) & 1 << 61 != 0
    };
    for mode in MODES {
        let data = module_data(2);
        let mut memory = Memory::start(&data, mode);
        stamp(&mut memory, 1);
        let image = Image::open(vec![memory.capture(&[]).encode()]).unwrap();
        for memory in [memory, Memory::restore(&data, &image, mode).unwrap()] {
            assert_eq!([is_shared(&memory, 0), is_shared(&memory, 1)], [true, false]);
        }
    }
}

#[test]
fn memory_that_is_grown_but_untouched_costs_nothing() {
    let mut memory = Memory::start(&module_data(1), Mode::Fastest);
    memory.grow(3 << 30);
    assert_eq!(memory.capture(&[]).changed_bytes(), 0);
    *memory.last_mut().unwrap() = 1;
    assert_eq!(memory.capture(&[]).changed_bytes(), PAGE_BYTES);
}

#[test]
fn merging_drops_what_was_overwritten() {
    let mut memory = Memory::start(&module_data(100), Mode::Fastest);
    let layers = [1, 2, 3].map(|byte| {
        memory.fill(byte);
        memory.capture(b"state").encode()
    });
    assert_eq!(merge(&layers).unwrap().len(), layers[2].len());
}
