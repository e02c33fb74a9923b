//! Serves the resuming client to pages, which then need no bundler and no copy of their own.

use std::sync::LazyLock;

use brotli_decompressor::dictionary::{kBrotliDictionary, kBrotliDictionarySizeBitsByLength};
use brotli_decompressor::transform::{TransformDictionaryWord, kTransforms};
use driftwood_http::Request;
use driftwood_resuming::message::header_text;
use serde_json::json;

macro_rules! files {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../../sdk/client/", $name)))),*]
    };
}

const FILES: [(&str, &str); 10] = files!(
    "body.js",
    "brotli.js",
    "codings.js",
    "connection.js",
    "fetch.js",
    "frames.js",
    "index.js",
    "page.js",
    "queue.js",
    "websocket.js"
);

/// The `Dictionary` of `brotli.js`, which few pages need and is too large to be part of the client.
static BROTLI_DICTIONARY: LazyLock<String> = LazyLock::new(|| {
    const LETTER: char = '\x01';
    let transforms = (0..).zip(&kTransforms).map(|(index, it)| {
        // The library shows a transform's prefix and suffix only by putting them round a word.
        let mut word = [0; 64];
        TransformDictionaryWord(&mut word, &[LETTER as u8; 24], 24, index);
        let word = header_text(&word);
        let mut parts = word.trim_end_matches('\0').split(LETTER);
        json!([parts.next(), it.transform, parts.next_back()])
    });
    let (words, transforms) = (header_text(&kBrotliDictionary), Vec::from_iter(transforms));
    json!({"words": words, "sizeBits": kBrotliDictionarySizeBitsByLength, "transforms": transforms})
        .to_string()
});

/// The answer, if `request` is for one of its files.
pub fn answer(request: &Request) -> Option<Vec<u8>> {
    let name = request.target.strip_prefix("/driftwood-client/")?;
    let (kind, text) = match name {
        _ if request.method != "GET" => return None,
        "brotli.json" => ("application/json", BROTLI_DICTIONARY.as_str()),
        _ => ("text/javascript", FILES.into_iter().find(|(known, _)| *known == name)?.1),
    };
    // A sandboxed page has an opaque origin, and may import only what all origins may.
    let answer = format!(
        "HTTP/1.1 200 OK\r\nContent-Type: {kind}; charset=utf-8\r\nContent-Length: {}\r\n\
         Access-Control-Allow-Origin: *\r\nCache-Control: no-cache\r\nConnection: close\r\n\r\n{text}",
        text.len()
    );
    Some(answer.into())
}
