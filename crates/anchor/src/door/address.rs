//! Reads `/apps/APP/NAME/…`, `/programs/NAME/…` and `?ticket=`.

use driftwood_http::{Notice, StatusCode};
use driftwood_protocol::naming::{NAME_BYTES_MAX, escape, is_name_in_app, path_of};
use driftwood_protocol::ticket;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use url::{Position, Url};

/// The base64 of `{"`, or of `{` and a space.
const JWT_START: &str = "ey";

/// How a request names its program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The whole name, as commands take it.
    pub name: String,
    /// The ticket or JWT in its query.
    pub ticket: Option<String>,
}

impl Address {
    /// The name that `target` begins with, if any, and what follows that.
    pub fn split(target: &str) -> Result<Option<(String, &str)>, Notice> {
        let is_plain = |(name, _): &(String, &str)| !name.contains('/');
        let in_app = |rest| {
            let (app, rest) = next_name(rest).filter(is_plain)?;
            next_name(rest).map(|(name, rest)| (format!("{app}/{name}"), rest))
        };
        let found = match next_segment(target) {
            Some(("apps", rest)) => in_app(rest),
            Some(("programs", rest)) => next_name(rest).filter(is_plain),
            _ => return Ok(None),
        };
        found.map(Some).ok_or_else(|| {
            let message = format!(
                "write /apps/APP/NAME/, where NAME is 1 to {NAME_BYTES_MAX} bytes of UTF-8 with no \
                 control character, percent-encoded"
            );
            Notice::new(StatusCode::BAD_REQUEST, message)
        })
    }

    /// Whether `url` names a program, and has a ticket or a JWT to show for it.
    pub fn is_whole(url: &Url) -> bool {
        let is_jwt = |text: &str| text.starts_with(JWT_START) && text.split('.').count() == 3;
        let shown = url.query_pairs().find(|(name, _)| name == "ticket");
        matches!(Self::split(url.path()), Ok(Some(_)))
            && shown.is_some_and(|(_, it)| it.starts_with(ticket::PREFIX) || is_jwt(&it))
    }

    /// The path, query and fragment by which this user reaches what the program calls `url`.
    pub fn lead_to(&self, mut url: Url) -> String {
        let prefix = path_of(&self.name);
        if !url.path().strip_prefix(&prefix).is_some_and(|rest| rest.starts_with('/')) {
            url.set_path(&format!("{prefix}{}", url.path()));
        }
        if let Some(ticket) = &self.ticket
            && url.query_pairs().all(|(name, _)| name != "ticket")
        {
            let own = url.query().filter(|it| !it.is_empty()).map(|it| format!("{it}&"));
            url.set_query(Some(&format!("{}ticket={}", own.unwrap_or_default(), escape(ticket))));
        }
        url[Position::BeforePath..].to_owned()
    }
}

fn next_segment(target: &str) -> Option<(&str, &str)> {
    let rest = target.strip_prefix('/')?;
    Some(rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len())))
}

fn next_name(target: &str) -> Option<(String, &str)> {
    let (segment, rest) = next_segment(target)?;
    let name = percent_decode_str(segment).decode_utf8().ok()?;
    is_name_in_app(&name).then(|| (name.into_owned(), rest))
}

/// Takes out of the query every `ticket` that is `wanted`, and leaves the rest as it was written. Returns the first.
pub fn take_ticket(target: &mut String, wanted: impl Fn(&str) -> bool) -> Option<String> {
    let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let (path, query) = target.split_once('?')?;
    let (mut ticket, mut others) = (None, Vec::new());
    for pair in query.split('&') {
        match pair.split_once('=').unwrap_or((pair, "")) {
            (name, value) if decode(name) == "ticket" && wanted(&decode(value)) => {
                _ = ticket.get_or_insert(decode(value));
            }
            _ => others.push(pair),
        }
    }
    let ticket = ticket?;
    *target = if others.is_empty() { path.into() } else { format!("{path}?{}", others.join("&")) };
    Some(ticket)
}
