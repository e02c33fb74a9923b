//! Tells a program who its user is, in `X-Forwarded-*` headers that the user cannot forge.

use std::net::IpAddr;
use std::str::FromStr;

use driftwood_http::Headers;
use ipnet::IpNet;
use url::Url;

/// Frameworks believe these too, and CGI cannot tell `_` from `-`.
const CLAIMS: [&str; 4] = ["forwarded", "x-real-ip", "x-client-ip", "true-client-ip"];

/// An address, or a range such as `10.0.0.0/8`, from which load balancers connect.
#[derive(Clone, Copy, Debug)]
pub struct Proxies(IpNet);

impl FromStr for Proxies {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = text.parse().ok().or_else(|| text.parse::<IpAddr>().ok().map(Into::into));
        range.map(Self).ok_or_else(|| format!("`{text}` is not like `10.0.0.7` or `10.0.0.0/8`"))
    }
}

/// The start of the URLs at which users reach a load balancer, and through it any anchor.
#[derive(Clone, Debug)]
pub struct PublicUrl {
    pub(crate) has_tls: bool,
    /// The host, and the port if one was given.
    pub(crate) authority: String,
}

impl FromStr for PublicUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bad = || format!("`{text}` is not like `wss://agents.example.com`, with no path");
        let (scheme, authority) = text.split_once("://").ok_or_else(bad)?;
        let authority = authority.strip_suffix('/').unwrap_or(authority).to_ascii_lowercase();
        let host = authority.strip_prefix("*.").unwrap_or(&authority);
        let is_plain = !host.contains(['/', '?', '#', '@', '*', '\\']);
        if !is_plain || Url::parse(&format!("ws://{host}")).is_err() {
            return Err(bad());
        }
        match scheme {
            "wss" | "https" => Ok(Self { has_tls: true, authority }),
            "ws" | "http" => Ok(Self { has_tls: false, authority }),
            _ => Err(bad()),
        }
    }
}

/// What stands between an anchor and its users.
pub struct Front {
    /// Whether users' URLs begin with `wss://`.
    pub has_tls: bool,
    pub proxies: Vec<Proxies>,
}

impl Front {
    /// Replaces all that a request from `peer` says about where it comes from.
    pub fn vouch(&self, headers: &mut Headers, peer: Option<IpAddr>) {
        let peer = peer.map(|peer| peer.to_canonical());
        // Each proxy adds to the end of a list, so that is the only part that a user cannot write.
        let claims = |name| -> Vec<String> {
            let lists = headers.values(name).filter(|_| peer.is_some_and(|it| self.is_proxy(it)));
            let items = lists.flat_map(|list| list.rsplit(|byte| *byte == b',').rev());
            items.map(|item| String::from_utf8_lossy(item.trim_ascii()).into()).collect()
        };
        let mut hops = claims("x-forwarded-for");
        let mut user = peer;
        while user.is_some_and(|it| self.is_proxy(it))
            && let Some(earlier) = hops.pop().as_deref().and_then(address)
        {
            user = Some(earlier);
        }
        let scheme = claims("x-forwarded-proto").pop();
        let has_tls = scheme.map_or(self.has_tls, |it| ["https", "wss"].contains(&&*it));
        // Balancers pass `Host` on as it is, and many pass a user's `X-Forwarded-Host` on too.
        let host = headers.values("host").next().map(<[u8]>::to_vec);

        headers.retain(|name, _| !is_claim(name));
        if let Some(user) = user {
            headers.add("X-Forwarded-For", user.to_string());
            headers.add("X-Forwarded-Proto", if has_tls { "https" } else { "http" });
            host.into_iter().for_each(|host| headers.add("X-Forwarded-Host", host));
        }
    }

    fn is_proxy(&self, address: IpAddr) -> bool {
        self.proxies.iter().any(|range| range.0.contains(&address))
    }
}

/// Whether a header says where a request comes from.
pub fn is_claim(name: &str) -> bool {
    let name = name.to_ascii_lowercase().replace('_', "-");
    name.starts_with("x-forwarded-") || CLAIMS.contains(&&*name)
}

/// Some balancers add the port.
fn address(text: &str) -> Option<IpAddr> {
    let with_port = || text.parse::<std::net::SocketAddr>().ok().map(|it| it.ip());
    text.parse().ok().or_else(with_port).map(|ip: IpAddr| ip.to_canonical())
}

#[cfg(test)]
mod tests {
    use driftwood_http::Request;

    use super::*;

    fn vouched(peer: &str, headers: &str) -> String {
        let text = format!("GET / HTTP/1.1\r\n{}\r\n\r\n", headers.replace('|', "\r\n"));
        let (mut request, _) = Request::parse(text.as_bytes()).unwrap().unwrap();
        let front = Front { has_tls: false, proxies: vec!["10.0.0.0/8".parse().unwrap()] };
        front.vouch(&mut request.headers, peer.parse().ok());
        let values = request.headers.iter().map(|(_, value)| String::from_utf8_lossy(value));
        values.collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn only_what_a_trusted_proxy_has_added_is_believed() {
        let lies = "Host: h|X-Forwarded-For: 6.6.6.6|x_forwarded_proto: https|X-Real-IP: 6.6.6.6|\
            X-Forwarded-Host: evil|Forwarded: for=6.6.6.6";
        for (peer, more, seen) in [
            ("1.1.1.1", "X-Forwarded-Proto: https", "h 1.1.1.1 http h"),
            ("::ffff:1.1.1.1", "X-Forwarded-For: 10.0.0.2", "h 1.1.1.1 http h"),
            ("10.0.0.1", "X-Forwarded-For: 2.2.2.2|X-Forwarded-Proto: https", "h 2.2.2.2 https h"),
            ("10.0.0.1", "X-Forwarded-For: 7.7.7.7, 2.2.2.2:9, 10.0.0.2", "h 2.2.2.2 http h"),
            ("10.0.0.1", "X-Forwarded-For: unknown", "h 10.0.0.1 http h"),
        ] {
            assert_eq!(vouched(peer, &format!("{lies}|{more}")), seen, "{more}");
        }
    }

    #[test]
    fn a_public_url_is_a_scheme_and_a_host() {
        for good in
            ["wss://a.example", "https://a.example:8443/", "ws://[::1]:7", "wss://*.a.example"]
        {
            assert!(good.parse::<PublicUrl>().is_ok(), "{good}");
        }
        for bad in ["a.example", "ftp://a", "wss://a/path", "wss://u@a", "wss://a.*", "wss://"] {
            assert!(bad.parse::<PublicUrl>().is_err(), "{bad}");
        }
    }
}
