//! The header of a WebSocket frame (RFC 6455, section 5.2).
//!
//! ```text
//!   FIN RSV×3 opcode×4 | MASK length×7 | 0, 2 or 8 bytes of length | 0 or 4 bytes of mask
//! ```

#![allow(missing_docs, reason = "the names are the RFC's")]

pub const HEADER_BYTES_MAX: usize = 14;
pub const CONTROL_PAYLOAD_MAX: u8 = 125;

pub const CONTINUATION: u8 = 0;
pub const TEXT: u8 = 1;
pub const BINARY: u8 = 2;
pub const CLOSE: u8 = 8;
pub const PING: u8 = 9;
pub const PONG: u8 = 10;

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub fin: bool,
    pub reserved_bits: bool,
    pub opcode: u8,
    pub mask: Option<[u8; 4]>,
    /// The length as the second byte states it.
    pub short_length: u8,
    pub header_bytes: usize,
    /// Header and payload together.
    pub frame_bytes: usize,
}

impl Header {
    /// The header at the start of `bytes`, once it is all there. Any bytes make one.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (&[first, second], rest) = bytes.split_first_chunk()?;
        let short_length = second & 0x7f;
        let (length, rest) = match short_length {
            126 => {
                rest.split_first_chunk().map(|(n, rest)| (u16::from_be_bytes(*n).into(), rest))?
            }
            127 => rest.split_first_chunk().map(|(n, rest)| (u64::from_be_bytes(*n), rest))?,
            length => (length.into(), rest),
        };
        let mask = if second & 0x80 == 0 { None } else { Some(*rest.first_chunk()?) };
        let header_bytes = bytes.len() - rest.len() + mask.map_or(0, |mask| mask.len());
        Some(Self {
            fin: first & 0x80 != 0,
            reserved_bits: first & 0x70 != 0,
            opcode: first & 0x0f,
            mask,
            short_length,
            header_bytes,
            frame_bytes: header_bytes.saturating_add(length.try_into().unwrap_or(usize::MAX)),
        })
    }
}

/// A control frame as a server sends it.
pub fn control(opcode: u8, payload: &[u8]) -> Vec<u8> {
    let length = u8::try_from(payload.len()).ok().filter(|length| *length <= CONTROL_PAYLOAD_MAX);
    [&[0x80 | opcode, length.expect("a control frame's payload is short")], payload].concat()
}

/// A control frame as a client sends it.
pub fn masked_control(opcode: u8, payload: &[u8], mask: [u8; 4]) -> Vec<u8> {
    let plain = control(opcode, payload);
    [&[plain[0], plain[1] | 0x80][..], &mask, &apply_mask(payload, mask)].concat()
}

/// Masks a payload, or unmasks it.
pub fn apply_mask(payload: &[u8], mask: [u8; 4]) -> Vec<u8> {
    payload.iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask).collect()
}
