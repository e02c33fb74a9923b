//! Serves the dashboard. Its files hold no secrets: the page calls the API like any other client.

use axum::Router;
use axum::routing::get;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};

/// The page holds the token and shows what programs print, so it may load and run nothing else.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        (concat!("/dashboard/", $name), $kind, include_str!(concat!("../../dashboard/", $name)))
    };
}

const FILES: [(&str, &str, &str); 20] = [
    ("/", "text/html", include_str!("../../dashboard/index.html")),
    asset!("style.css", "text/css"),
    asset!("api.js", "text/javascript"),
    asset!("bodies.js", "text/javascript"),
    asset!("charts.js", "text/javascript"),
    asset!("dom.js", "text/javascript"),
    asset!("dry-run.js", "text/javascript"),
    asset!("facts.js", "text/javascript"),
    asset!("going-back.js", "text/javascript"),
    asset!("main.js", "text/javascript"),
    asset!("output.js", "text/javascript"),
    asset!("overview.js", "text/javascript"),
    asset!("present.js", "text/javascript"),
    asset!("program.js", "text/javascript"),
    asset!("programs.js", "text/javascript"),
    asset!("releases.js", "text/javascript"),
    asset!("sign-in.js", "text/javascript"),
    asset!("streamed.js", "text/javascript"),
    asset!("turn.js", "text/javascript"),
    asset!("turns.js", "text/javascript"),
];

pub(super) fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers =
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get(async move || (headers, text)))
    })
}
