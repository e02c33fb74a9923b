//! Turns a request for `/<credential>/<rest>` or `/apps/APP/NAME/<rest>` into one for `/<rest>`, and finds whom it is for.

use driftwood_http::{Body, COUNT_HEADER, Headers, Notice, Request, StatusCode};
use driftwood_protocol::control::{UrlId, UrlKey};
use driftwood_protocol::ticket;

use super::host_paths;
use crate::door::{Address, take_ticket};
use crate::site::{Domain, Site};

/// Only Driftwood may send a program a header whose name begins so. CGI cannot tell `_` from `-`.
const OWN_HEADERS: [&str; 2] = ["driftwood-", "driftwood_"];

#[derive(Debug, PartialEq, Eq)]
pub enum Destination {
    Url(UrlId),
    /// Its credential has yet to be checked.
    Name(Address),
}

#[derive(Debug)]
pub struct Route {
    pub to: Destination,
    pub site: Site,
    /// The request's head as the program sees it.
    pub request: Request,
    pub body: Body,
    pub wants_websocket: bool,
    /// Whether the user would send another request on this connection.
    pub wants_reuse: bool,
}

impl Route {
    pub fn of(mut request: Request, key: &UrlKey, domain: Option<&Domain>) -> Result<Self, Notice> {
        let mut target = request.path_and_query()?;
        // A secret URL needs no ticket, so there any other value of that name is the program's own.
        let is_named = Address::split(&target)?.is_some();
        let ticket = take_ticket(&mut target, |it| is_named || it.starts_with(ticket::PREFIX));
        let (to, rest) = match Address::split(&target)? {
            Some((name, rest)) => (Destination::Name(Address { name, ticket }), rest),
            None => {
                let path = &target[1..];
                let (credential, rest) = path.split_at(path.find(['/', '?']).unwrap_or(path.len()));
                (Destination::Url(key.verify(credential).ok_or_else(unknown_url)?), rest)
            }
        };
        let body = request.body()?;
        request.target = format!("/{}", rest.strip_prefix('/').unwrap_or(rest));
        host_paths::refuse(&request)?;

        let site = match &to {
            Destination::Url(url) => Site::of(&request, *url, key, domain)?,
            Destination::Name(address) => Site::named(&request, address.clone(), key, domain)?,
        };
        let headers = &mut request.headers;
        site.sanitize_request(headers);
        remove_own_headers(headers);
        let wants_websocket = headers.lists("upgrade", "websocket") && body.is_complete();
        let wants_reuse = request.minor_version > 0 && !headers.lists("connection", "close");
        if !wants_websocket {
            // A second request has a route of its own, so to the program it is another connection.
            headers.remove_hop_by_hop();
            headers.add("Connection", "close");
        } else if !headers.values("upgrade").all(|it| it.eq_ignore_ascii_case(b"websocket")) {
            // Another protocol, such as `h2c`, would carry requests that nobody has checked.
            headers.set("Upgrade", "websocket");
        }
        driftwood_http::websocket::forbid_server_context(headers);
        Ok(Self { to, site, request, body, wants_websocket, wants_reuse })
    }
}

/// A program that passed on the count of its caller's tries would have its own first try taken for a repeat.
pub fn remove_own_headers(headers: &mut Headers) {
    headers.remove(COUNT_HEADER);
    headers
        .retain(|name, _| !OWN_HEADERS.iter().any(|it| name.to_ascii_lowercase().starts_with(it)));
}

pub fn unknown_url() -> Notice {
    Notice::new(StatusCode::NOT_FOUND, "no program has this URL; see `driftwood ps`")
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::ProgramId;
    use driftwood_protocol::control::Secret;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_user_cannot_switch_to_a_protocol_whose_requests_the_anchor_does_not_read() {
        let key = UrlKey(Secret("key".into()));
        let credential = key.credential(ProgramId(1));
        let text = format!("GET /{credential} HTTP/1.1\r\nUpgrade: h2c, websocket\r\n\r\n");
        let (request, _) = Request::parse(text.as_bytes()).unwrap().unwrap();
        let headers = Route::of(request, &key, None).unwrap().request.headers;
        assert!(headers.values("upgrade").eq([b"websocket"]));
    }

    #[test]
    fn at_a_secret_url_a_program_gets_its_own_parameter_named_ticket() {
        let key = UrlKey(Secret("key".into()));
        let credential = key.credential(ProgramId(1));
        for (query, seen) in [("ticket=42", "ticket=42"), ("ticket=dwt_a.b&ticket=7", "ticket=7")] {
            let text = format!("DELETE /{credential}/notes?{query} HTTP/1.1\r\n\r\n");
            let (request, _) = Request::parse(text.as_bytes()).unwrap().unwrap();
            let target = Route::of(request, &key, None).unwrap().request.target;
            assert_eq!(target, format!("/notes?{seen}"));
        }
    }

    proptest! {
        #[test]
        fn only_a_whole_credential_finds_a_program_and_the_program_never_sees_it(
            before in "(/|\\*|http://a/?|\\PC){0,2}",
            kept in 30..36usize,
            after in "([/?#%.a]|\\PC){0,3}",
        ) {
            let key = UrlKey(Secret("key".into()));
            let credential = key.credential(ProgramId(1));
            let shown: String = credential.chars().take(kept).collect();
            let text = format!("GET {before}{shown}{after} HTTP/1.1\r\n\r\n");
            if let Ok(Some((request, _))) = Request::parse(text.as_bytes())
                && let Ok(Route { to, request, .. }) = Route::of(request, &key, None)
            {
                let head = String::from_utf8(request.encode()).unwrap();
                prop_assert!(to == Destination::Url(ProgramId(1).into()) && text.to_lowercase().contains(&credential));
                prop_assert!(head.starts_with("GET /") && !head.contains(&credential));
            }
        }
    }
}
