//! Tells the leading controller which ports are the cluster's own, so that anchors refuse to dial
//! them.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use driftwood_bookkeeper::{Catalog, NamedLedgers};
use driftwood_controller::{Handle, Leadership};
use driftwood_net::Network;
use driftwood_protocol::timeouts::ANNOUNCE_PORTS_EVERY;
use futures::future::{join_all, select_ok};
use tokio::time::{sleep, timeout};
use url::Url;

use crate::node::flags::{Stores, join_address};
use crate::security::Security;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The leader finds a port overdue once its announcement is 5 s late.
const LISTING_LATE_AFTER: Duration = Duration::from_secs(2);

/// Every way to write the address of a listener on `listen`, a `host:port`.
///
/// A wildcard answers at each of the machine's addresses. With no name to `advertise`, it is
/// written `*:port`. Executors give none, which keeps the list short however many there are.
pub fn address_aliases(listen: &str, advertise: Option<&str>) -> Vec<String> {
    let Some((host, port)) = listen.rsplit_once(':') else { return Vec::new() };
    let Ok(port) = port.parse() else { return Vec::new() };
    let is_wildcard =
        host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
    let hosts = match advertise {
        _ if !is_wildcard => vec![host.to_owned()],
        None => vec!["*".to_owned()],
        Some(_) => {
            let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
            interfaces.filter(|it| !it.is_loopback()).map(|it| it.ip().to_string()).collect()
        }
    };
    hosts.iter().map(String::as_str).chain(advertise).map(|host| join_address(host, port)).collect()
}

/// Keeps announcing `ports`, if there are any, to whichever of `controllers` leads. They are those of `node`,
/// if the leader knows whether that is up.
pub fn announce(
    network: Arc<dyn Network>,
    controllers: Vec<String>,
    node: Option<String>,
    ports: Vec<String>,
) {
    if ports.is_empty() || controllers.is_empty() {
        return;
    }
    tokio::spawn(async move {
        loop {
            let tell = |to| {
                Box::pin(driftwood_controller::announce(&*network, to, node.as_deref(), &ports))
            };
            let is_delivered =
                select_ok(controllers.iter().map(String::as_str).map(tell)).await.is_ok();
            sleep(if is_delivered { ANNOUNCE_PORTS_EVERY } else { RETRY_PAUSE }).await;
        }
    });
}

/// A controller's announcements: its `own` ports, and the stores', which may not announce their
/// own. `control_address` is where it leads, when it does.
pub async fn announce_with_stores(
    (controller, control_address): (Handle, String),
    (name, own): (&str, Vec<String>),
    stores: &Stores,
    security: &Security,
) -> Infallible {
    let journal = driftwood_journal::journal_nodes(&stores.journal, security.tls());
    let (journal, store) = (journal.map(|(catalog, _)| catalog), stores.store_nodes(security));
    let (known, network) = (named_by(stores), security.network());
    loop {
        let mut ports = known.clone();
        let catalogs = journal.iter().chain(store.iter().map(NamedLedgers::catalog));
        let mut listing = join_all(catalogs.map(Catalog::bookies));
        // The leader must not take a port for unused just because its node cannot be listed.
        let lists = loop {
            match timeout(LISTING_LATE_AFTER, &mut listing).await {
                Ok(lists) => break lists,
                Err(_) => controller.keep_ports().await,
            }
        };
        for list in lists {
            match list {
                Ok(bookies) => ports.extend(bookies.into_iter().map(|it| it.address)),
                Err(_) => controller.keep_ports().await,
            }
        }
        let leader = match &*controller.leadership().borrow() {
            Leadership::Following { control_address, .. } => control_address.clone(),
            Leadership::Leading(_) | Leadership::Unknown => control_address.clone(),
        };
        let tell = |node, ports| driftwood_controller::announce(&*network, &leader, node, ports);
        let is_delivered = tokio::try_join!(tell(Some(name), &own), tell(None, &ports)).is_ok();
        sleep(if is_delivered { ANNOUNCE_PORTS_EVERY } else { RETRY_PAUSE }).await;
    }
}

/// The ports that the stores' URLs name.
fn named_by(stores: &Stores) -> Vec<String> {
    let journal = stores.journal.split('?').next().unwrap_or_default();
    let store = stores.store.split('?').next().filter(|store| *store != journal);
    let ensembles = [
        stores.metadata.strip_prefix("zk://"),
        journal.strip_prefix("bk://"),
        store.and_then(|store| store.strip_prefix("bk://")),
    ];
    let servers = ensembles.into_iter().flatten().flat_map(|servers| servers.split(','));
    let mut ports = Vec::new();
    for (host, port) in servers.filter_map(|server| server.rsplit_once(':')) {
        // A metadata node uses the next two as well.
        let own = port.parse::<u16>().into_iter().flat_map(|port| port..=port.saturating_add(2));
        ports.extend(own.map(|port| join_address(host, port)));
    }
    ports.extend(endpoint(&stores.store));
    ports
}

/// The `host:port` of the S3 server in a store's URL.
///
/// An endpoint on port 80 or 443 is left out: it may share its address with half the web.
pub fn endpoint(store: &str) -> Option<String> {
    let store = Url::parse(store).ok()?;
    let endpoint = Url::parse(&store.query_pairs().find(|(name, _)| name == "endpoint")?.1).ok()?;
    Some(join_address(endpoint.host_str()?, endpoint.port()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stores_urls_name_their_ports_but_a_public_bucket_reserves_none() {
        let ports = |store: &str| {
            let [metadata, journal] = ["zk://[::1]:10", "bk://m:20"].map(String::from);
            named_by(&Stores { metadata, journal, store: store.into() }).join(" ")
        };
        let zookeepers = "[::1]:10 [::1]:11 [::1]:12 m:20 m:21 m:22";
        assert_eq!(ports("s3://b?endpoint=https://s:9000"), format!("{zookeepers} s:9000"));
        assert_eq!(ports("bk://s:30?copies=3"), format!("{zookeepers} s:30 s:31 s:32"));
        assert_eq!(ports("s3://b?endpoint=https://storage.example"), zookeepers);
    }

    #[test]
    fn a_wildcard_stands_for_the_machines_addresses_or_for_every_host() {
        assert_eq!(address_aliases("10.0.0.1:7", Some("c1")), ["10.0.0.1:7", "c1:7"]);
        assert_eq!(address_aliases("[::]:7", None), ["*:7"]);
        let named = address_aliases("0.0.0.0:7", Some("c1"));
        assert!(named.contains(&"c1:7".into()) && !named.contains(&"*:7".into()));
    }
}
