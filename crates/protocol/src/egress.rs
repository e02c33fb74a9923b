//! What a manifest's egress rules grant. The runtime, the executor and the anchor must all agree.

use std::net::IpAddr;

use percent_encoding::percent_decode_str;

use crate::{EgressRule, Retry, Scheme, Target};

/// No real name ends so. `http://APP.app.driftwood` leads to a program's children of that app.
const OWN_DOMAIN: &str = ".driftwood";
const APP_DOMAIN: &str = ".app.driftwood";
/// Where a program sets its alarms and gets its tickets. It needs no rule.
const OWN_HOST: &str = "self.driftwood";
const HOST_BYTES_MAX: usize = 253;
const TAG_DIGITS: usize = 16;

/// Whether one program's code began the effect with `key` before the one with `other`.
///
/// The host's keys are `UID-TAG-N`, where the uid is the spec's, the tag is an incarnation's, and `N`
/// counts up. Those of format level 1 have no tag.
pub fn is_earlier_key(key: &str, other: &str) -> bool {
    matches!([key, other].map(split_key), [Some((a, m)), Some((b, n))] if a == b && m < n)
}

/// The uid and the number in one of the host's keys.
pub fn split_key(key: &str) -> Option<(&str, u64)> {
    let (start, number) = key.rsplit_once('-')?;
    let is_tag = |it: &str| it.len() == TAG_DIGITS && it.bytes().all(|it| it.is_ascii_hexdigit());
    let uid = start.rsplit_once('-').filter(|(_, tag)| is_tag(tag)).map_or(start, |(uid, _)| uid);
    Some((uid, number.parse().ok()?))
}

impl EgressRule {
    /// Allows any request to `to`, and adds nothing.
    pub fn new(to: Target) -> Self {
        let (headers, allow) = Default::default();
        Self { to, retry: Retry::default(), headers, allow, public_only: false, resume: None }
    }

    /// The rules that let a program reach `host:port`: one, or one for effects and one for raw bytes.
    ///
    /// Only the closest match counts. A wildcard is returned as a rule for that host alone, which
    /// leads to no private address.
    pub fn select(rules: &[Self], host: &str, port: u16) -> impl Iterator<Item = Self> {
        let host = host.to_ascii_lowercase();
        let on_port = rules.iter().filter(move |rule| rule.to.port == port);
        let closest = on_port.clone().filter_map(|rule| rule.to.closeness(&host)).max();
        on_port.filter_map(move |rule| {
            closest.filter(|closest| rule.to.closeness(&host) == Some(*closest))?;
            let public_only = rule.public_only || rule.to.is_wildcard();
            let to = Target { host: host.clone(), ..rule.to };
            Some(Self { to, public_only, ..rule.clone() })
        })
    }

    /// Whether `allow` lets this request through. `target` is its path and query.
    pub fn allows(&self, method: &str, target: &str) -> bool {
        allows(&self.allow, method, target)
    }
}

/// Whether there are no [patterns](RequestPattern), or one matches. `target` is a path and a query.
pub fn allows(patterns: &[String], method: &str, target: &str) -> bool {
    let path = target.split('?').next().unwrap_or_default();
    let mut parsed = patterns.iter().filter_map(|text| RequestPattern::parse(text));
    patterns.is_empty() || is_plain(path) && parsed.any(|it| it.matches(method, path))
}

impl Target {
    /// `http://self.driftwood`
    pub fn own_host() -> Self {
        Self { scheme: Scheme::Http, host: OWN_HOST.into(), port: 80 }
    }

    /// Whether it is [that](Self::own_host).
    pub fn is_own_host(&self) -> bool {
        self.host == OWN_HOST
    }

    /// Whether its host is `*` or `*.DOMAIN`, or is a failed attempt at either.
    pub fn is_wildcard(&self) -> bool {
        self.host.contains('*')
    }

    /// Whether it is a wildcard that stands for `host`, which is in lower case.
    pub fn stands_for(&self, host: &str) -> bool {
        let is_label = |label: &str| {
            !label.is_empty()
                && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
        };
        let is_name = host.len() <= HOST_BYTES_MAX && host.split('.').all(is_label);
        match self.host.strip_prefix('*') {
            _ if host.ends_with(OWN_DOMAIN) => false,
            Some("") => is_name || host.parse::<IpAddr>().is_ok(),
            Some(domain) => is_name && domain.starts_with('.') && host.ends_with(domain),
            None => false,
        }
    }

    /// Whether its host is one that Driftwood answers for itself, or would if it were well formed.
    pub fn is_internal(&self) -> bool {
        self.host.ends_with(OWN_DOMAIN)
    }

    /// The app whose programs it leads to, if it is `http://APP.app.driftwood`.
    pub fn app(&self) -> Option<&str> {
        let app = self.host.strip_suffix(APP_DOMAIN).filter(|_| !self.is_wildcard());
        app.filter(|_| (self.scheme, self.port) == (Scheme::Http, 80))
    }

    fn closeness(&self, host: &str) -> Option<usize> {
        match self.is_wildcard() {
            true => self.stands_for(host).then_some(self.host.len()),
            false => (self.host == host).then_some(usize::MAX),
        }
    }
}

/// An item of a rule's `allow`, such as `GET /repos/*/issues/**`.
#[derive(Clone, Copy, Debug)]
pub struct RequestPattern<'a> {
    /// `*` stands for any.
    method: &'a str,
    /// A segment `*` stands for any one, and a last segment `**` for any number.
    path: &'a str,
}

impl<'a> RequestPattern<'a> {
    /// Nothing if it is not well formed.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (method, path) = text.split_once(' ')?;
        let is_method =
            method == "*" || !method.is_empty() && method.bytes().all(|it| it.is_ascii_uppercase());
        let mut segments = path.strip_suffix("/**").unwrap_or(path).split('/');
        let has_whole_stars = segments.all(|segment| segment == "*" || !segment.contains('*'));
        let is_path = is_plain(path) && !path.contains([' ', '?']);
        (is_method && is_path && has_whole_stars).then_some(Self { method, path })
    }

    fn matches(self, method: &str, path: &str) -> bool {
        let mut segments = path.split('/');
        for wanted in self.path.split('/') {
            match (wanted, segments.next()) {
                ("**", _) => return self.takes(method),
                ("*", Some(segment)) if !segment.is_empty() => {}
                (_, Some(segment)) if segment == wanted => {}
                _ => return false,
            }
        }
        segments.next().is_none() && self.takes(method)
    }

    fn takes(self, method: &str) -> bool {
        self.method == "*" || self.method == method
    }
}

/// Whether every server finds the same segments in `path`. They differ in how they decode it, in what
/// they take for a slash or for its end, and in when they resolve dots.
pub fn is_plain(path: &str) -> bool {
    let Ok(decoded) = percent_decode_str(path).decode_utf8() else { return false };
    let lower = path.to_ascii_lowercase();
    let traps = ["//", "\\", ";", "#", "%2e", "%2f", "%5c", "%25", "%3b", "%3f", "%23", "%0"];
    path.starts_with('/')
        && !traps.iter().any(|trap| lower.contains(trap))
        && !decoded.contains('%')
        && !decoded.split('/').map(str::trim).any(|it| it == "." || it.starts_with(".."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dots_cannot_hide_in_a_second_encoding_an_overlong_one_or_spaces() {
        for path in ["/a/%%32%65%%32%65/b", "/a%c1%9cb", "/%e0%80%ae", "/a/%20../b", "/%u002e"] {
            assert!(!is_plain(path), "{path}");
        }
        assert!(is_plain("/caf%C3%A9/a%20b.txt"));
    }

    #[test]
    fn the_closest_rule_decides_and_a_wildcard_leads_to_public_addresses_only() {
        let rules =
            ["https://*", "tls://*:443", "https://*.b.test", "https://a.b.test", "http://*"];
        let mut rules = rules.map(|to| EgressRule::new(to.parse().unwrap()));
        rules[2].retry = Retry::Never;
        let selected = |host, port| {
            let describe = |it: EgressRule| format!("{} {:?} {}", it.to, it.retry, it.public_only);
            EgressRule::select(&rules, host, port).map(describe).collect::<Vec<_>>().join(", ")
        };
        assert_eq!(selected("A.b.test", 443), "https://a.b.test:443 Default false");
        assert_eq!(selected("x.y.b.test", 443), "https://x.y.b.test:443 Never true");
        assert_eq!(
            selected("notb.test", 443),
            "https://notb.test:443 Default true, tls://notb.test:443 Default true"
        );
        assert_eq!(selected("::1", 80), "http://[::1]:80 Default true");
        for host in ["*", "*.b.test", "", "a b", "a/b", "u@a", "a.b.test.", "chat.app.driftwood"] {
            assert_eq!([selected(host, 443), selected(host, 80)], ["", ""], "{host}");
        }
        assert_eq!(selected("a.b.test", 22), "");
    }

    #[test]
    fn only_listed_requests_are_allowed_however_their_paths_are_spelt() {
        let allow = ["GET /repos/*/issues/**", "* /ping"].map(Into::into).into();
        let rule = EgressRule { allow, ..EgressRule::new("https://a".parse().unwrap()) };
        let allows =
            |request: &str| request.split_once(' ').is_some_and(|(m, t)| rule.allows(m, t));
        for good in ["GET /repos/a/issues", "GET /repos/a%20b/issues/1/x?q=/../", "PUT /ping"] {
            assert!(allows(good), "{good}");
        }
        let tails = "../../../keys %2E%2e/keys ..;/keys ..%2fkeys ..\\keys %252e%252e/keys";
        let escapes = tails.split(' ').map(|tail| format!("GET /repos/a/issues/{tail}"));
        let others = "POST /repos/a/issues,GET /repos/a/b/issues,GET /repos//issues,GET /ping/x,\
            GET /pings,GET /repos/a#/issues,GET /repos/a%2Fkeys%3F/issues,GET /repos/a/issuesX";
        for bad in escapes.chain(others.split(',').map(Into::into)) {
            assert!(!allows(&bad), "{bad}");
        }
        for malformed in ["/a", "get /a", "GET a", "GET /a*", "GET /**/a", "GET /a?b", "GET /../a"]
        {
            assert!(RequestPattern::parse(malformed).is_none(), "{malformed}");
        }
    }
}
