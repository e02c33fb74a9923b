//! Layers that were damaged, forged or put in the wrong order.

use std::sync::LazyLock;

use bytes::Bytes;
use driftwood_image::{Corrupt, Image, Merger, Mode, PAGE_BYTES, merge};
use driftwood_protocol::FormatLevel;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::memory::Memory;
use crate::{MODES, module_data, stamp};

const DATA_PAGES: usize = 2;

/// A chain with a little of everything, including a dead slot and a block of zeros.
fn chain(state: &[u8]) -> Vec<Bytes> {
    let mut memory = Memory::start(&module_data(DATA_PAGES), Mode::Portable);
    memory.grow(12 * PAGE_BYTES);
    (1..12).for_each(|page| stamp(&mut memory, page));
    let first = memory.capture(state).encode();
    memory[5 * PAGE_BYTES] = 0;
    let base = merge(&[first, memory.capture(state).encode()]).unwrap();
    memory[..2 * PAGE_BYTES].fill(0);
    stamp(&mut memory, 14);
    vec![base, memory.capture(state).encode(), memory.capture(state).encode()]
}

static CHAIN: LazyLock<Vec<Bytes>> = LazyLock::new(|| chain(b"state"));

fn with_layer(index: usize, layer: Vec<u8>) -> Vec<Bytes> {
    let mut layers = CHAIN.clone();
    layers[index] = layer.into();
    layers
}

#[test]
fn a_merge_in_parts_refuses_a_flipped_bit_unless_it_has_no_need_of_it() {
    let merged = |layers: &[Bytes]| Merger::new(layers)?.finish();
    let sound = merged(&CHAIN).unwrap();
    for (index, layer) in CHAIN.iter().enumerate() {
        for at in 0..layer.len() {
            let mut damaged = layer.to_vec();
            damaged[at] ^= 0x10;
            assert!(
                merged(&with_layer(index, damaged)).ok().is_none_or(|it| it == sound),
                "{index}, {at}"
            );
        }
    }
}

#[test]
fn any_flipped_bit_and_any_missing_or_extra_byte_is_reported() {
    Image::open(CHAIN.clone()).unwrap();
    for (index, sound) in CHAIN.iter().enumerate() {
        let assert_refused = |damaged: Vec<u8>| {
            let layers = with_layer(index, damaged);
            for refusal in [merge(&layers).err(), Image::open(layers).err()] {
                assert!(!matches!(refusal, None | Some(Corrupt::Unsupported(_))), "{refusal:?}");
            }
        };
        for at in 0..sound.len() {
            let (before, after) = sound.split_at(at);
            assert_refused(before.to_vec());
            assert_refused([before, &after[1..]].concat());
            assert_refused([before, &[0], after].concat());
            for bit in 0..8 {
                assert_refused([before, &[after[0] ^ 1 << bit], &after[1..]].concat());
            }
        }
    }
}

#[test]
fn layers_that_do_not_belong_together_are_refused() {
    let open = |layers: &[&Bytes]| Image::open(layers.iter().copied().cloned().collect()).err();
    let broken = Some(Corrupt::BrokenChain { index: 1 });
    assert_eq!(open(&[]), Some(Corrupt::NoBase));
    assert_eq!(open(&[&CHAIN[1], &CHAIN[2]]), Some(Corrupt::NoBase));
    assert_eq!(open(&[&CHAIN[0], &CHAIN[2]]), broken);
    assert_eq!(open(&[&CHAIN[0], &CHAIN[0]]), broken);
    assert_eq!(open(&[&CHAIN[0], &chain(b"another program")[1]]), broken);
}

#[test]
fn a_memory_of_the_wrong_size_is_refused() {
    let image = Image::open(CHAIN.clone()).unwrap();
    let refusal = Memory::restore(&module_data(100), &image, Mode::Fastest).err();
    assert!(matches!(refusal, Some(Corrupt::WrongMemory { .. })));
}

/// Stored checkpoints outlive upgrades, so these bytes must stay readable.
#[test]
fn layers_written_at_level_1_still_load() {
    let layers = ["base", "delta"].map(|name| {
        let path = format!("{}/tests/fixtures/level-1-{name}.layer", env!("CARGO_MANIFEST_DIR"));
        Bytes::from(std::fs::read(path).unwrap())
    });
    let load = |layers: Vec<Bytes>| {
        let image = Image::open(layers).unwrap();
        let memory = Memory::restore(&module_data(DATA_PAGES), &image, Mode::Fastest).unwrap();
        (image.state().to_vec(), memory.to_vec())
    };
    assert!(load(layers.into()) == load(CHAIN.clone()));
}

#[test]
fn a_layer_from_a_newer_build_is_not_called_damaged() {
    let next = FormatLevel(FormatLevel::CURRENT.0 + 1);
    let mut memory = Memory::start(&module_data(DATA_PAGES), Mode::Portable);
    let mut newer = memory.capture(b"state").encode().to_vec();
    newer[4] = next.version();
    let (body, trailer) = newer.split_last_chunk_mut::<12>().unwrap();
    let index_bytes = u32::from_le_bytes(*trailer.first_chunk().unwrap()) as usize;
    let checksum = xxh3_64_with_seed(&body[body.len() - index_bytes..], next.0.into());
    trailer[4..].copy_from_slice(&checksum.to_le_bytes());
    let expected = Corrupt::Unsupported(next.check().unwrap_err());
    assert_eq!(Image::open(vec![newer.into()]).err(), Some(expected));
}

/// Changes a layer's index and puts its checksum right, as only an attacker or a bug could.
fn forge(layer: &[u8], edits: &[(Index, u8)], cut: usize) -> Vec<u8> {
    let (body, trailer) = layer.split_at(layer.len() - 12);
    let index_bytes = u32::from_le_bytes(trailer[..4].try_into().unwrap());
    let (blocks, index) = body.split_at(body.len() - index_bytes as usize);
    let mut index = index[..index.len().saturating_sub(cut).max(1)].to_vec();
    edits.iter().for_each(|(at, byte)| *at.get_mut(&mut index) = *byte);
    let length = u32::try_from(index.len()).unwrap();
    let checksum = xxh3_64_with_seed(&index, FormatLevel::CURRENT.0.into());
    [blocks, &index, &length.to_le_bytes(), &checksum.to_le_bytes()].concat()
}

#[test]
fn a_forgery_gets_past_the_checksum() {
    assert_eq!(forge(&CHAIN[0], &[], 0), CHAIN[0]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn a_forged_index_never_crashes_the_reader(
        layer in 0..3usize,
        length in 1..=3usize,
        edits in prop::collection::vec((any::<Index>(), prop_oneof![0..20u8, any::<u8>()]), 1..4),
        cut in prop_oneof![4 => Just(0), 1 => 0..200usize],
        mode in select(&MODES),
    ) {
        let mut layers = with_layer(layer, forge(&CHAIN[layer], &edits, cut));
        layers.truncate(length.max(layer + 1));
        let _ = merge(&layers);
        if let Ok(image) = Image::open(layers)
            && image.memory_len() < 16 << 20
            && let Ok(mut memory) = Memory::restore(&module_data(DATA_PAGES), &image, mode)
        {
            std::hint::black_box(memory.to_vec());
            memory.capture(&[]).encode();
        }
    }
}
