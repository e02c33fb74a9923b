//! Small changes to a module's sections, which leave the rest as it is.

use wasm_encoder::Encode;
use wasmparser::BinaryReader;

/// A section with more items.
pub(super) fn extended(section: &[u8], items: &[&[u8]]) -> Option<Vec<u8>> {
    let mut reader = BinaryReader::new(section, 0);
    let count = reader.read_var_u32().ok()?.checked_add(items.len().try_into().ok()?)?;
    Some([&encoded(&count), &section[reader.current_position()..], &items.concat()].concat())
}

pub(super) fn encoded(value: &(impl Encode + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.encode(&mut bytes);
    bytes
}
