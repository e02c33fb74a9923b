//! The loops of AES's modes. The guest adds padding and tags.

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes128, Aes192, Aes256, Block};
use driftwood_component::Violation;
use ghash::GHash;
use ghash::universal_hash::UniversalHash;

use super::Computed;

const BLOCK_BYTES: usize = 16;
const BAD_LENGTH: Violation = Violation("a key, a block or a counter has the wrong length");

/// Only the last `bits` of the counter count, and they wrap round. `skipped` blocks came before `data`.
pub fn ctr(key: &[u8], counter: &[u8], bits: u32, skipped: u32, data: &[u8]) -> Computed {
    let counter = u128::from_be_bytes(block_of(counter)?.into());
    let mask = 128u32.checked_sub(bits).and_then(|it| u128::MAX.checked_shr(it));
    let mask = mask.ok_or(BAD_LENGTH)?;
    let nth =
        |it: u128| Block::from((counter & !mask | counter.wrapping_add(it) & mask).to_be_bytes());
    let counts = (u128::from(skipped)..).take(data.len().div_ceil(BLOCK_BYTES));
    let mut stream = Vec::from_iter(counts.map(nth));
    Cipher::new(key)?.encrypt(&mut stream);
    let mut output = data.to_vec();
    xor(&mut output, Block::slice_as_flattened(&stream));
    Ok(output)
}

/// `previous` is the block of ciphertext before `data`, or the IV.
pub fn cbc(key: &[u8], previous: &[u8], is_decrypting: bool, data: &[u8]) -> Computed {
    let (cipher, mut previous, mut output) =
        (Cipher::new(key)?, block_of(previous)?, data.to_vec());
    let (blocks, []) = Block::slice_as_chunks_mut(&mut output) else { return Err(BAD_LENGTH) };
    if is_decrypting {
        cipher.decrypt(blocks);
        xor(&mut output, &[&previous, data].concat());
    } else {
        for block in blocks {
            xor(block, &previous);
            cipher.encrypt(std::slice::from_mut(block));
            previous = *block;
        }
    }
    Ok(output)
}

/// Adds `data`, filled up with zeros to a whole block, to GCM's hash. `state` is the hash so far.
pub fn ghash(key: &[u8], state: &[u8], data: &[u8]) -> Computed {
    let (mut hash, state, mut data) =
        (GHash::new(&block_of(key)?), block_of(state)?, data.to_vec());
    if data.is_empty() {
        return Ok(state.to_vec());
    }
    data.resize(data.len().next_multiple_of(BLOCK_BYTES), 0);
    xor(&mut data, &state);
    hash.update_padded(&data);
    Ok(hash.finalize().to_vec())
}

fn block_of(bytes: &[u8]) -> Result<Block, Violation> {
    bytes.try_into().map_err(|_| BAD_LENGTH)
}

fn xor(target: &mut [u8], other: &[u8]) {
    target.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

enum Cipher {
    Short(Aes128),
    Middle(Aes192),
    Long(Aes256),
}

impl Cipher {
    fn new(key: &[u8]) -> Result<Self, Violation> {
        let cipher = Aes128::new_from_slice(key).map(Self::Short);
        let cipher = cipher.or_else(|_| Aes192::new_from_slice(key).map(Self::Middle));
        cipher.or_else(|_| Aes256::new_from_slice(key).map(Self::Long)).map_err(|_| BAD_LENGTH)
    }

    fn encrypt(&self, blocks: &mut [Block]) {
        match self {
            Self::Short(it) => it.encrypt_blocks(blocks),
            Self::Middle(it) => it.encrypt_blocks(blocks),
            Self::Long(it) => it.encrypt_blocks(blocks),
        }
    }

    fn decrypt(&self, blocks: &mut [Block]) {
        match self {
            Self::Short(it) => it.decrypt_blocks(blocks),
            Self::Middle(it) => it.decrypt_blocks(blocks),
            Self::Long(it) => it.decrypt_blocks(blocks),
        }
    }
}
