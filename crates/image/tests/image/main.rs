//! Images, from the outside.

mod damage;
mod dissection;
mod fuzz;
mod level_2;
mod level_4;
mod loading;
mod memory;
mod oracle;
mod owned;
mod tracking;

use std::fs::File;
use std::io::Write;

use driftwood_image::{Mode, PAGE_BYTES};

const MODES: [Mode; 3] = [Mode::Fastest, Mode::Eager, Mode::Portable];

/// A module's data, in which no byte is zero.
fn module_data(pages: usize) -> File {
    let mut file = tempfile::tempfile().unwrap();
    let data: Vec<u8> = (1..=251).cycle().take(pages * PAGE_BYTES).collect();
    file.write_all(&data).unwrap();
    file
}

/// Makes `page` unlike any other, and unlike zeros.
fn stamp(memory: &mut [u8], page: usize) {
    memory[page * PAGE_BYTES..][..8].copy_from_slice(&(!page).to_le_bytes());
}
