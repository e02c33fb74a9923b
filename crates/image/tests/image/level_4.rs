//! What layers have had since level 4: changed words, and references to text.

use bytes::Bytes;
use driftwood_image::{Corrupt, Image, Layer, Mode, PAGE_BYTES, merge};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::dissection::{Dissection, REFERRING, SOURCE};
use crate::level_2::{random_memory, restored};
use crate::memory::Memory;
use crate::{MODES, module_data};

const TEXT_BYTES: usize = 40_000;

fn capture(memory: &mut Memory) -> Bytes {
    memory.precopy().into_iter().for_each(|precopy| precopy.run());
    memory.capture(b"state").encode()
}

/// Each turn counts in a few pages, replaces a line and some text, and makes three copies of that text.
pub fn conversation(mode: Mode) -> (Vec<Bytes>, Memory) {
    let mut memory = Memory::start(&module_data(0), mode);
    memory.tracker().store_words_of(4);
    memory.tracker().store_references(0);
    memory.grow(48 * PAGE_BYTES);
    let layers = Vec::from_iter((0..4u8).map(|turn| {
        let byte_at =
            |at: usize| xxh3_64(&[&[turn], &at.to_le_bytes()[..]].concat()).to_le_bytes()[0];
        for page in memory.chunks_mut(PAGE_BYTES).take(4) {
            page[usize::from(turn) * 700] += 1;
            page[128..192].fill(turn + 1);
        }
        let (text, start) = (Vec::from_iter((0..TEXT_BYTES).map(byte_at)), 4 * PAGE_BYTES);
        for copy in 0..4 {
            memory[start + copy * (TEXT_BYTES + 1001)..][..TEXT_BYTES].copy_from_slice(&text);
        }
        capture(&mut memory)
    }));
    (layers, memory)
}

#[test]
fn layers_of_level_4_are_as_in_their_fixtures() {
    // The base is the merger of that conversation's first three layers, and the delta is its fourth.
    let (_, memory) = conversation(Mode::Portable);
    let stored = ["base", "delta"].map(|name| {
        let path = format!("{}/tests/fixtures/level-4-{name}.layer", env!("CARGO_MANIFEST_DIR"));
        Bytes::from(std::fs::read(path).unwrap())
    });
    assert!(!Dissection::of(&stored[1]).words.is_empty());
    assert!(restored(&stored, Mode::Fastest).unwrap() == *memory);
}

#[test]
fn words_go_on_from_the_lines_in_the_fixtures_of_level_2() {
    let old = ["base", "delta"].map(|name| {
        let path = format!("{}/tests/fixtures/level-2-{name}.layer", env!("CARGO_MANIFEST_DIR"));
        Bytes::from(std::fs::read(path).unwrap())
    });
    let image = Image::open(old.to_vec()).unwrap();
    let [mut heap, mut files] = [0, 1].map(|number| {
        Memory::restore(&module_data(0), &image.of_memory(number).unwrap(), Mode::Fastest).unwrap()
    });
    heap.tracker().store_words_of(2);
    let mut layers = old.to_vec();
    for turn in 0..4 {
        heap[400 + turn] ^= 1;
        layers.push(heap.capture(&[]).and(files.capture(&[])).encode());
    }
    for from in 0..layers.len() {
        let chain = [&layers[..from], &[merge(&layers[from..]).unwrap()]].concat();
        assert!(restored(&chain, Mode::Fastest).unwrap() == *heap);
    }
}

#[test]
fn a_word_that_changes_costs_far_less_than_its_line() {
    const PAGES: usize = 64;
    let (mut memory, mut random) =
        (random_memory(PAGES, PAGES, Mode::Fastest), SmallRng::seed_from_u64(2));
    let sizes = [(); 4].map(|()| {
        memory.chunks_mut(256).for_each(|lines| lines[random.random_range(0..256)] ^= 1);
        capture(&mut memory).len()
    });
    assert!(sizes[3] < PAGES * 16 * 64 / 8, "{sizes:?}");
}

#[test]
fn pages_that_are_filled_anew_do_not_take_the_copies_of_those_that_change_a_little() {
    let (mut memory, mut random) =
        (random_memory(12, 4, Mode::Portable), SmallRng::seed_from_u64(4));
    let sizes = [0, 1, 2].map(|turn| {
        let (garbage, counters) = memory.split_at_mut(8 * PAGE_BYTES);
        random.fill_bytes(garbage);
        counters.chunks_mut(PAGE_BYTES).for_each(|page| page[turn] ^= 1);
        capture(&mut memory).len()
    });
    assert!(sizes[1] > 12 * PAGE_BYTES && sizes[2] < 9 * PAGE_BYTES, "{sizes:?}");
}

#[test]
fn words_that_are_applied_twice_or_to_another_page_are_found_out() {
    let mut memory = random_memory(2, 2, Mode::Portable);
    let layers = Vec::from_iter((0..4).map(|turn| {
        memory.chunks_mut(PAGE_BYTES).for_each(|page| page[turn] ^= 1);
        capture(&mut memory)
    }));
    let [mut twice, later, mut moved] = [2, 3, 1].map(|index| Dissection::of(&layers[index]));
    twice.words = later.words;
    // The whole copies change places, with their sums, and the words above them stay.
    moved.swap_pages();
    for (index, forged) in [(2, twice), (1, moved)] {
        let mut layers = layers.clone();
        layers[index] = forged.assemble();
        assert!(MODES.iter().all(|mode| restored(&layers, *mode) == Err(Corrupt::NotAsCaptured)));
        assert_eq!(merge(&layers).err(), Some(Corrupt::NotAsCaptured));
    }
}

#[test]
fn text_that_is_copied_is_stored_once_in_each_layer_and_in_each_merge() {
    for mode in MODES {
        let (layers, memory) = conversation(mode);
        let merges = [merge(&layers[2..]).unwrap(), merge(&layers).unwrap()];
        let again = merge(&merges[1..]).unwrap();
        let sizes = Vec::from_iter(layers.iter().chain(&merges).chain([&again]).map(Bytes::len));
        assert!(sizes.iter().all(|bytes| *bytes < TEXT_BYTES * 2), "{sizes:?}");
        for chain in [&layers[..], &[&layers[..2], &merges[..1]].concat(), &[again]] {
            assert!(restored(chain, mode).unwrap() == *memory);
        }
    }
}

#[test]
fn a_copy_outlives_the_text_that_it_refers_to_even_within_one_capture() {
    let mut memory = random_memory(2000, 0, Mode::Eager);
    memory.tracker().store_references(0);
    memory.copy_within(7..500 * PAGE_BYTES, 1000 * PAGE_BYTES);
    memory.precopy().into_iter().for_each(|precopy| precopy.run());
    memory[..250 * PAGE_BYTES].fill(1);
    let mut layers = vec![capture(&mut memory)];
    assert!(layers[0].len() < 1600 * PAGE_BYTES);
    memory[..500 * PAGE_BYTES].fill(2);
    layers.push(capture(&mut memory));
    for chain in [&layers[..], &[merge(&layers).unwrap()]] {
        assert!(restored(chain, Mode::Fastest).unwrap() == *memory);
    }
}

#[test]
fn only_a_capture_that_is_largely_copies_is_searched_for_them_whatever_those_before_it_were() {
    for (mode, pages) in MODES.into_iter().flat_map(|mode| [(mode, 60), (mode, 900)]) {
        let mut memory = random_memory(pages, 0, mode);
        memory.tracker().store_references(30);
        let mut random = SmallRng::seed_from_u64(3);
        let has_references = [10, 50, 0, 10, 50].map(|copied_percent| {
            let bytes = memory.len() * copied_percent / 100;
            random.fill_bytes(&mut memory);
            memory.copy_within(7..7 + bytes, pages * PAGE_BYTES - bytes);
            Dissection::of(&capture(&mut memory)).blocks.iter().any(|it| it.memory == REFERRING)
        });
        assert_eq!(has_references, [false, true, false, false, true], "{pages} pages, {mode:?}");
    }
}

#[test]
fn a_merge_looks_for_repeats_only_if_many_pages_refer() {
    let merge_refers = |copied_pages: usize| {
        let mut memory = random_memory(100, 0, Mode::Portable);
        memory.tracker().store_references(0);
        memory.copy_within(..copied_pages * PAGE_BYTES, 50 * PAGE_BYTES);
        let refers = |it: &Bytes| Dissection::of(it).blocks.iter().any(|it| it.memory == REFERRING);
        let layers = [capture(&mut memory)];
        assert!(refers(&layers[0]));
        let merged = [merge(&layers).unwrap()];
        assert!(restored(&merged, Mode::Fastest).unwrap() == *memory);
        refers(&merged[0])
    };
    assert_eq!([10, 40].map(merge_refers), [false, true]);
}

#[test]
fn a_reference_to_anything_but_an_earlier_plain_block_is_refused() {
    let sound = Dissection::of(&conversation(Mode::Portable).0[0]);
    let with_kind =
        |kind| (0..sound.blocks.len()).filter(|it| sound.blocks[*it].memory == kind).collect();
    let [plain, referring]: [Vec<usize>; 2] = [SOURCE, REFERRING].map(with_kind);
    let last = referring[referring.len() - 1];
    let entry_of = |block: usize| {
        let offset = 8 + sound.blocks[..block].iter().map(|it| it.stored.len()).sum::<usize>();
        let stored = &sound.blocks[block].stored;
        [
            &offset.to_le_bytes()[..],
            &stored.len().to_le_bytes()[..4],
            &xxh3_64(stored).to_le_bytes(),
        ]
        .concat()
    };
    let beyond = [&[0xff; 8][..], &entry_of(plain[0])[8..]].concat();
    for (count, entry) in
        [(1, entry_of(referring[0])), (1, entry_of(last)), (1, beyond), (9, entry_of(plain[0]))]
    {
        let mut forged = sound.clone();
        forged.blocks[last]
            .edit(|sources, _| *sources = [vec![count], entry.repeat(count.into())].concat());
        let forged = forged.assemble();
        assert!(matches!(Layer::open(forged.clone()), Err(Corrupt::Malformed(_))));
        let image = Image::chain(vec![Layer::reopen(forged).unwrap()]).unwrap();
        let loaded = Memory::restore(&module_data(0), &image, Mode::Eager);
        assert!(matches!(loaded, Err(Corrupt::Malformed(_))));
    }
}
