//! Serves the resuming client to pages, which then need no bundler and no copy of their own.

use driftwood_http::Request;

macro_rules! files {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../../sdk/client/", $name)))),*]
    };
}

const FILES: [(&str, &str); 7] = files!(
    "body.js",
    "connection.js",
    "fetch.js",
    "frames.js",
    "index.js",
    "queue.js",
    "websocket.js"
);

/// The answer, if `request` is for one of its modules.
pub fn answer(request: &Request) -> Option<Vec<u8>> {
    let name = request.target.strip_prefix("/driftwood-client/")?;
    let (_, text) =
        FILES.into_iter().find(|(known, _)| *known == name && request.method == "GET")?;
    // A sandboxed page has an opaque origin, and may import only what all origins may.
    let answer = format!(
        "HTTP/1.1 200 OK\r\nContent-Type: text/javascript; charset=utf-8\r\nContent-Length: {}\r\n\
         Access-Control-Allow-Origin: *\r\nCache-Control: no-cache\r\nConnection: close\r\n\r\n{text}",
        text.len()
    );
    Some(answer.into())
}
