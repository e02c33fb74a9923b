//! Keeps what a program has written from driving the terminal that shows it.
//!
//! A terminal obeys control characters: they can rewrite the screen, set the clipboard, or have it
//! type an answer into the shell.

const REPLACEMENT: &[u8] = "\u{fffd}".as_bytes();

/// Replaces each control character but tabs and line endings.
///
/// `bytes` may be any part of a stream. A last byte that could begin a control character counts as one.
pub fn without_controls(mut bytes: &[u8]) -> Vec<u8> {
    let mut shown = Vec::with_capacity(bytes.len());
    while !bytes.is_empty() {
        let (length, is_control) = match bytes {
            [b'\r', b'\n', ..] => (2, false),
            [b'\n' | b'\t', ..] => (1, false),
            // U+0080 to U+009F, in UTF-8.
            [0xc2, 0x80..=0x9f, ..] => (2, true),
            [0..=0x1f | 0x7f, ..] | [0xc2] => (1, true),
            _ => (1, false),
        };
        let (first, rest) = bytes.split_at(length);
        shown.extend(if is_control { REPLACEMENT } else { first });
        bytes = rest;
    }
    shown
}

/// Escapes the control characters that JSON allows in a string, and so loses nothing.
pub fn escape_json(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        match character {
            '\u{7f}'..='\u{9f}' => escaped += &format!("\\u{:04x}", u32::from(character)),
            _ => escaped.push(character),
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_control_character_gets_through_wherever_the_stream_is_cut() {
        let text = "é£\t\x1b[2J\u{9b}2J\x07\x08\x7f\rx\r\n€\n".as_bytes();
        assert_eq!(without_controls(text), "é£\t�[2J�2J����x\r\n€\n".as_bytes());
        for cut in 0..text.len() {
            let shown = [&text[..cut], &text[cut..]].map(without_controls).concat();
            let shown =
                String::from_utf8_lossy(&shown).replace("\r\n", "").replace(['\n', '\t'], "");
            assert!(!shown.contains(char::is_control), "{shown:?}");
        }
    }

    #[test]
    fn json_has_no_control_character_and_means_the_same() {
        let text = "é\x1b\x7f\u{9b}";
        let json = escape_json(&serde_json::to_string(text).unwrap());
        assert!(!json.contains(char::is_control));
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
