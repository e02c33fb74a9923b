use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rand::prelude::*;

use super::*;

const WHOLE: Cut = Cut { at_start: false, at_end: false };

fn mask_of(secrets: &[&str]) -> Mask {
    Mask::new(secrets.iter().flat_map(|it| fingerprints(it)).collect())
}

#[test]
fn secrets_tickets_and_credentials_in_headers_are_masked_and_nothing_else_is() {
    let mask = mask_of(&["sk-12345", "sk-12345678", "is"]);
    let ticket = format!("dwt_eyJh-_.{}", "x".repeat(43));
    let body = format!("it is sk-12345678, ?t={ticket}. dwt_is.no ticket, sk-12345");
    assert_eq!(mask.text(&body, WHOLE), "it is [masked], ?t=[masked]. dwt_is.no ticket, [masked]");
    let head = mask.head(b"GET /a:b HTTP/1.1\r\nAuthorization: Bearer a\r\nHost: h\r\n\r\n");
    assert_eq!(head, b"GET /a:b HTTP/1.1\r\nAuthorization: [masked]\r\nHost: h\r\n\r\n");
    assert_eq!(mask_of(&["Bearer sk-1234567890"]).text("no sk-1234567890", WHOLE), "no [masked]");
}

#[test]
fn a_fingerprint_is_what_was_stored() {
    assert_eq!(fingerprints("sk-canary-1234"), [Fingerprint(14, 926_331_969_785_729_739, false)]);
}

#[test]
fn what_is_masked_does_not_tell_a_right_guess_at_a_part_from_a_wrong_one() {
    let mask = mask_of(&["sk-known-prefix-7abcdefg"]);
    for cut in [WHOLE, Cut::END] {
        let shown = |guess| mask.text(&format!("try sk-known-prefix-{guess}"), cut);
        assert_eq!(shown('7').replace('7', "8"), shown('8'));
    }
}

#[test]
fn a_secret_is_masked_though_other_choices_or_other_events_come_between_its_pieces() {
    let mask = mask_of(&["sk-QWERTYUIOP"]);
    let choices = |piece| {
        let event = |index, text| {
            format!("data: {{\"choices\":[{{\"index\":{index},\"content\":\"{text}\"}}]}}\n\n")
        };
        event(0, piece) + &event(1, "other")
    };
    let named = |piece| format!("event: text\ndata: {piece}\n\nevent: ping\ndata: other\n\n");
    let unnamed = |piece| format!("data: {piece}\r\n\r\nevent: ping\r\ndata: other\r\n\r\n");
    for stream in [choices as fn(&'static str) -> String, named, unnamed] {
        let shown = mask.text(&["sk-QW", "ERTY", "UIOP"].map(stream).concat(), WHOLE);
        assert!(!shown.contains("ERTY") && shown.matches("other").count() == 3, "{shown}");
    }
}

#[test]
#[should_panic = "a known issue"]
fn expected_failure_a_secret_is_masked_though_events_of_its_own_kind_come_between_its_pieces() {
    let events = ["sk-QW", "other", "ERTYUIOP"].map(|it| format!("data: {it}\n\n")).concat();
    assert!(!mask_of(&["sk-QWERTYUIOP"]).text(&events, WHOLE).contains("ERTY"), "a known issue");
}

#[test]
fn a_compressed_file_in_base64_is_masked_as_a_whole_and_no_other_file_is() {
    let file = |start: &[u8]| BASE64_STANDARD.encode([start, &[0xfb; 90]].concat());
    let (gzip, image, mask) = (file(b"\x1f\x8b\x08"), file(b"\x89PNG"), mask_of(&["sk-12345"]));
    assert_eq!(
        mask.text(&format!("[\"{gzip}\", \"{image}\"]"), WHOLE),
        format!("[\"[masked]\", \"{image}\"]")
    );
    assert_eq!(mask.text(&format!("here\\n{gzip}."), WHOLE), "here\\n[masked].");
    assert_eq!(mask_of(&[]).text(&gzip, WHOLE), gzip);
}

/// This would take hours if each were read to its end from each of its beginnings.
#[test]
fn text_that_keeps_beginning_something_is_read_once() {
    let mask = mask_of(&[&"a".repeat(20_000), "sk-12345"]);
    for unit in ["dwt_", "a", "a\n", "data:", "\nevent:", "\":\"\\", "&#", "\r\n0;", "%25"] {
        mask.body(unit.repeat(1 << 19).as_bytes(), Cut { at_start: true, at_end: true });
    }
}

fn each(text: &str, spell: impl Fn(char) -> String) -> String {
    let spell = |it: char| if it.is_ascii_alphanumeric() { it.into() } else { spell(it) };
    text.chars().map(spell).collect()
}

fn json(text: &str) -> String {
    let quoted = serde_json::to_string(text).unwrap();
    quoted[1..quoted.len() - 1].to_owned()
}

fn units(character: char) -> String {
    character.encode_utf16(&mut [0; 2]).iter().map(|it| format!("\\u{it:04x}")).collect()
}

const ESCAPES: [fn(&str) -> String; 10] = [
    json,
    |it| json(it).replace('/', "\\/"),
    |it| each(it, units),
    |it| utf8_percent_encode(it, NON_ALPHANUMERIC).to_string(),
    |it| url::form_urlencoded::byte_serialize(it.as_bytes()).collect(),
    |it| each(it, |it| format!("&#x{:X};", u32::from(it))),
    |it| each(it, |it| format!("&#{};", u32::from(it))),
    |it| it.replace('&', "&amp;").replace('<', "&lt;").replace('"', "&quot;"),
    |it| it.as_bytes().escape_ascii().to_string(),
    str::to_owned,
];

const DIGITS: [fn(&str) -> String; 5] = [
    |it| BASE64_STANDARD.encode(it),
    |it| BASE64_URL_SAFE_NO_PAD.encode(it),
    |it| {
        let lines = Vec::from_iter(it.as_bytes().chunks(57).map(|it| BASE64_STANDARD.encode(it)));
        lines.join("\r\n")
    },
    |it| hex::encode(it),
    |it| hex::encode_upper(it),
];

fn secret(rng: &mut StdRng, has_spaces: bool) -> String {
    let alphabet = Vec::from_iter("QWXYZqwxyz789/+=-_.:%&\\\"'<é😀 ".chars());
    let alphabet = &alphabet[..alphabet.len() - usize::from(!has_spaces)];
    let middle = (0..rng.random_range(16..70)).map(|_| alphabet.choose(rng).unwrap());
    format!("Q{}Q", String::from_iter(middle))
}

fn pieces<'a>(rng: &mut StdRng, mut text: &'a str) -> Vec<&'a str> {
    let mut pieces = Vec::new();
    while !text.is_empty() {
        let piece;
        (piece, text) = text.split_at(text.ceil_char_boundary(rng.random_range(1..9)));
        pieces.push(piece);
    }
    pieces
}

/// What is left of `shown` where the secret was. Digits that it shares with its neighbours may go or stay.
fn assert_hidden(shown: &str, (before, after): (&str, &str), slack: usize, case: &str) {
    let rest = shown.replace("[masked]", "");
    assert!(shown.contains("[masked]"), "{case}: {shown}");
    assert!(rest.len() <= before.len() + after.len() + slack, "{case}: {shown}");
    assert!(rest.starts_with(&before[..before.len().saturating_sub(slack)]), "{case}: {shown}");
    assert!(rest.ends_with(&after[slack.min(after.len())..]), "{case}: {shown}");
}

#[test]
fn a_secret_is_masked_however_it_is_encoded_and_split() {
    for seed in 0..3_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let secret = secret(rng, true);
        let (mask, case) = (mask_of(&[&secret]), format!("seed {seed}, {secret}"));
        let before = format!("{} ", "k".repeat(rng.random_range(0..6)));
        let (mut text, mut slack) = (secret.clone(), 0);
        let mut escapes = Vec::from_iter((0..2).map(|_| ESCAPES.choose(rng).unwrap()));
        if rng.random() {
            let padding = "k".repeat(rng.random_range(0..3));
            text = DIGITS.choose(rng).unwrap()(&(padding + &escapes.remove(0)(&text)));
            // The padding's digits, `=` and line breaks tell nothing, and may stay.
            let harmless = format!("/////={}=", "\r\n".repeat(text.matches('\n').count()));
            slack = escapes[0](&harmless).len();
        }
        let text = escapes.iter().fold(text, |text, escape| escape(&text));
        let whole = format!("{before}{text} is wrong");
        assert_hidden(&mask.text(&whole, WHOLE), (&before, " is wrong"), slack, &case);

        let parts = Vec::from_iter(pieces(rng, &whole).into_iter().map(str::as_bytes));
        let shown = String::from_utf8(mask.stream(&parts, WHOLE).concat()).unwrap();
        assert_hidden(&shown, (&before, " is wrong"), slack, &case);
    }
}

#[test]
fn a_secret_is_masked_in_a_stream_of_events_and_in_chunks_that_have_lost_their_head() {
    for seed in 0..500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let secret = secret(rng, false);
        let (mask, case) = (mask_of(&[&secret]), format!("seed {seed}, {secret}"));
        type Frame = fn(&str) -> String;
        let frames: [(Frame, bool); 4] = [
            (
                |it| format!("data: {{\"id\":\"c\",\"delta\":{{\"text\":\"{}\"}}}}\n\n", json(it)),
                false,
            ),
            (|it| format!("{{\"token\": \"{}\"}}", json(it)), false),
            (|it| format!("event: more\ndata: {it}\n\n"), false),
            (|it| format!("{:x}\r\n{it}\r\n", it.len()), true),
        ];
        let (frame, at_start) = frames.choose(rng).unwrap();
        let pieces = pieces(rng, &secret);
        let body = frame("data: no ") + &String::from_iter(pieces.iter().map(|it| frame(it)));
        let shown = mask.text(&body, Cut { at_start: *at_start, at_end: false });
        assert!(
            shown.contains("no ") && !shown.contains(|it| "QWXYZqwyz/+%&".contains(it)),
            "{case}: {shown}"
        );
    }
}

#[test]
fn no_part_of_a_secret_is_left_at_a_cut() {
    for seed in 0..2_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let secret = secret(rng, seed % 2 == 0);
        let text = ESCAPES.iter().chain(&DIGITS[..2]).choose(rng).unwrap()(&secret);
        let (start, end) = text.as_bytes().split_at(rng.random_range(1..text.len()));
        let mask = mask_of(&[&secret]);
        assert_eq!(
            mask.body(&[b"one\n", start].concat(), Cut::END),
            b"one\n[masked]",
            "seed {seed}"
        );
        let cut = Cut { at_start: true, at_end: false };
        assert_eq!(mask.body(&[end, b"\ntwo"].concat(), cut), b"[masked]\ntwo", "seed {seed}");
    }
    let (mask, both) = (mask_of(&["sk-12345"]), Cut { at_start: true, at_end: true });
    assert_eq!(mask.text("9\r\ndata: a\n\n\r\n", both), "9\r\ndata: a\n\n\r\n");
    assert_eq!(
        mask.text("2\r\n45\r\n5\r\n, sk-\r\n1", both),
        "2\r\n[masked]\r\n5\r\n[masked] [masked]\r\n1"
    );
    assert_eq!(mask_of(&[]).text("all of it", both), "all of it");
}
