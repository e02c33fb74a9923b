//! What layers have had since level 2: lines, several memories, and checksums of pages.

use bytes::Bytes;
use driftwood_image::{Corrupt, Image, Layer, Merger, Mode, PAGE_BYTES, Source, merge};
use driftwood_protocol::FormatLevel;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::memory::Memory;
use crate::{MODES, module_data, stamp};

/// A memory of so many `pages` that do not compress, which stores lines of up to `lined` of them.
pub fn random_memory(pages: usize, lined: usize, mode: Mode) -> Memory {
    let mut memory = Memory::start(&module_data(0), mode);
    memory.tracker().store_words_of(lined);
    memory.grow(pages * PAGE_BYTES);
    SmallRng::seed_from_u64(1).fill_bytes(&mut memory);
    memory
}

/// Changes one byte of every page, in another line at each turn.
fn take_turn(memory: &mut Memory, turn: usize) -> Bytes {
    memory.chunks_mut(PAGE_BYTES).for_each(|page| page[turn * 64] ^= 0xff);
    memory.precopy().into_iter().for_each(|precopy| precopy.run());
    memory.capture(b"state").encode()
}

pub fn contents(image: &Image, mode: Mode) -> Result<Vec<u8>, Corrupt> {
    let mut memory = Memory::restore(&module_data(0), image, mode)?;
    let contents = memory.to_vec();
    memory.tracker().check().map(|()| contents)
}

pub fn restored(layers: &[Bytes], mode: Mode) -> Result<Vec<u8>, Corrupt> {
    contents(&Image::open(layers.into())?, mode)
}

#[test]
fn pages_that_keep_changing_are_stored_as_lines_which_merge_with_or_without_their_base() {
    const PAGES: usize = 600;
    for mode in MODES {
        let mut memory = random_memory(PAGES, PAGES, mode);
        let layers = Vec::from_iter((0..6).map(|turn| take_turn(&mut memory, turn)));
        assert!(layers[..2].iter().all(|layer| layer.len() > PAGES * PAGE_BYTES));
        assert!(layers[2..].iter().all(|layer| layer.len() < PAGES * 90));

        let drafts = merge(&layers[2..]).unwrap();
        assert!(drafts.len() < PAGES * 64, "{}", drafts.len());
        let with_drafts = [layers[0].clone(), layers[1].clone(), drafts];
        for chain in [&layers[..], &with_drafts, &[merge(&with_drafts).unwrap()]] {
            assert!(restored(chain, mode).unwrap() == *memory);
        }
    }
}

#[test]
fn no_merge_has_lines_of_more_pages_than_were_shadowed_at_once() {
    let mut memory = random_memory(64, 4, Mode::Portable);
    let mut layers = vec![memory.capture(&[]).encode()];
    // The pages that change move on, so every page has lines in some layer.
    for turn in 0..200 {
        memory[turn / 12 * 4 % 64 * PAGE_BYTES..][..4 * PAGE_BYTES]
            .chunks_mut(PAGE_BYTES)
            .for_each(|page| page[turn] ^= 1);
        layers.push(memory.capture(&[]).encode());
    }
    assert!(layers.iter().filter(|layer| layer.len() < PAGE_BYTES).count() > 16);
    assert!(merge(&layers[8..]).unwrap().len() > 60 * PAGE_BYTES);
    assert!(restored(&layers, Mode::Portable).unwrap() == *memory);
}

/// A heap that has lines, and from the second layer on a memory of files as well.
fn two_memories(mode: Mode) -> (Vec<Bytes>, [Memory; 2]) {
    let (mut heap, mut files) = (random_memory(3, 2, mode), random_memory(0, 0, mode));
    let mut layers = vec![heap.capture(b"first").encode()];
    files.grow(2000 * PAGE_BYTES);
    for turn in 1..5 {
        heap.chunks_mut(PAGE_BYTES).for_each(|page| page[turn * 100] ^= 1);
        (turn * 100..turn * 100 + 300).for_each(|page| stamp(&mut files, page));
        files[100 * PAGE_BYTES..][..turn * PAGE_BYTES].fill(0);
        files.precopy().into_iter().for_each(|precopy| precopy.run());
        files[300 * PAGE_BYTES + turn * 100] = 1;
        layers.push(heap.capture(b"later").and(files.capture(&[])).encode());
    }
    (layers, [heap, files])
}

fn assert_holds(layers: &[Bytes], memories: &[Memory; 2], mode: Mode) {
    let image = Image::open(layers.into()).unwrap();
    assert_eq!(image.state(), b"later");
    for (number, memory) in memories.iter().enumerate() {
        assert!(contents(&image.of_memory(number).unwrap(), mode).unwrap() == **memory);
    }
    assert!(image.of_memory(2).is_none());
}

/// The same, until a smaller heap takes the place of the first. It leaves a page as zeros that the first did not.
fn with_a_new_heap(mode: Mode) -> (Vec<Bytes>, [Memory; 2]) {
    let ((mut layers, [_, mut files]), mut heap) = (two_memories(mode), random_memory(0, 0, mode));
    heap.grow(2 * PAGE_BYTES);
    for turn in 0..2 {
        (heap[PAGE_BYTES + turn], files[turn]) = (1, 1);
        layers.push(heap.capture(b"later").and(files.capture(&[])).encode());
    }
    (layers, [heap, files])
}

#[test]
fn a_second_memory_joins_a_chain_is_merged_with_the_first_and_outlives_it() {
    for (mode, chain) in
        MODES.into_iter().flat_map(|it| [two_memories, with_a_new_heap].map(|f| (it, f)))
    {
        let (layers, memories) = chain(mode);
        assert_holds(&layers, &memories, mode);
        for from in 0..layers.len() {
            let (kept, merged) = layers.split_at(from);
            assert_holds(&[kept, &[merge(merged).unwrap()]].concat(), &memories, mode);

            let mut parts = merged.rchunks(1);
            let merger = Merger::new(parts.next().unwrap()).unwrap();
            let merged = parts.try_fold(merger, Merger::add_below).unwrap().finish().unwrap();
            assert_holds(&[kept, &[merged]].concat(), &memories, mode);
        }
    }
}

#[test]
fn a_layer_that_lacks_a_memory_or_has_it_from_another_moment_breaks_its_chain() {
    for skips_a_capture in [false, true] {
        let (mut layers, [mut heap, mut files]) = two_memories(Mode::Portable);
        let mut next = heap.capture(&[]);
        if skips_a_capture {
            files.capture(&[]);
            next = next.and(files.capture(&[]));
        }
        layers.push(next.encode());
        assert_eq!(Image::open(layers).err(), Some(Corrupt::BrokenChain { index: 5 }));
    }
}

#[test]
fn layers_of_level_2_are_as_in_their_fixtures() {
    let (_, memories) = two_memories(Mode::Portable);
    let layers = ["base", "delta"].map(|name| {
        let path = format!("{}/tests/fixtures/level-2-{name}.layer", env!("CARGO_MANIFEST_DIR"));
        Bytes::from(std::fs::read(path).unwrap())
    });
    assert_holds(&layers, &memories, Mode::Fastest);
}

#[test]
fn a_chain_of_level_1_goes_on_at_level_2_and_is_merged_into_it() {
    let old = ["base", "delta"].map(|name| {
        let path = format!("{}/tests/fixtures/level-1-{name}.layer", env!("CARGO_MANIFEST_DIR"));
        Bytes::from(std::fs::read(path).unwrap())
    });
    let restore = |layers: &[Bytes]| {
        Memory::restore(&module_data(2), &Image::open(layers.into()).unwrap(), Mode::Fastest)
            .unwrap()
    };
    let merged = merge(&old).unwrap();
    assert_eq!(merged[4], FormatLevel::CURRENT.version());
    for mut layers in [old.to_vec(), vec![merged]] {
        let mut memory = restore(&layers);
        memory.tracker().store_words_of(16);
        for turn in 0..4 {
            memory[5 * PAGE_BYTES + turn * 64] = 1;
            layers.push(memory.capture(&[]).encode());
        }
        assert!(*restore(&layers) == *memory && *restore(&[merge(&layers).unwrap()]) == *memory);
    }
}

/// Changes a layer's index and puts its checksum right, as a merge with a bug or bad memory would.
fn with_index(layer: &[u8], edit: impl FnOnce(&mut [u8])) -> Bytes {
    let mut layer = layer.to_vec();
    let (body, trailer) = layer.split_last_chunk_mut::<12>().unwrap();
    let start = body.len() - u32::from_le_bytes(*trailer.first_chunk().unwrap()) as usize;
    edit(&mut body[start..]);
    let checksum = xxh3_64_with_seed(&body[start..], FormatLevel::CURRENT.0.into());
    trailer[4..].copy_from_slice(&checksum.to_le_bytes());
    layer.into()
}

/// Where the first block's slots are in the index of one memory. Each is a page and its checksum.
const FIRST_SLOTS: usize = 5 + 56 + 14;

#[test]
fn a_chain_that_has_lost_a_page_is_refused_before_any_page_is_read() {
    let mut memory = random_memory(8, 0, Mode::Portable);
    let mut layers = [0, 1].map(|turn| take_turn(&mut memory, turn));
    layers[1] = with_index(&layers[1], |index| index[FIRST_SLOTS..][..4].fill(0xff));
    Layer::open(layers[1].clone()).unwrap();

    let image = Image::open(layers.to_vec()).unwrap();
    assert_eq!(image.backing().err(), Some(Corrupt::NotAsCaptured));
    assert_eq!(contents(&image, Mode::Fastest).err(), Some(Corrupt::NotAsCaptured));
    assert_eq!(merge(&layers).err(), Some(Corrupt::NotAsCaptured));
}

#[test]
fn pages_that_have_changed_places_in_their_block_are_found_out_when_they_are_read() {
    let layer = random_memory(8, 0, Mode::Portable).capture(&[]).encode();
    let swapped = with_index(&layer, |index| index[FIRST_SLOTS..][..16].rotate_left(8));
    for mode in MODES {
        assert_eq!(restored(std::slice::from_ref(&swapped), mode), Err(Corrupt::NotAsCaptured));
    }
}

#[test]
fn a_restore_needs_only_the_end_of_each_layer_and_the_blocks_that_it_touches() {
    const PAGES: usize = 4000;
    let mut memory = random_memory(PAGES, 0, Mode::Portable);
    let mut layer = memory.capture(b"state").encode().to_vec();
    let (first_block, end) = (8 + 5 * PAGE_BYTES, layer.len() - PAGES * 12);
    layer[first_block..end].fill(0);

    let layer = Layer::reopen(Source::from(Bytes::from(layer))).unwrap();
    let image = Image::chain(vec![layer]).unwrap();
    assert_eq!(image.state(), b"state");
    image.backing().unwrap();
}
