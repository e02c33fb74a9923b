//! What a real catalog says of its own age, and of the bookies that a copy of it must wait for.

use driftwood_bookkeeper::{BookieState, Catalog, Rack};

use crate::LEDGER;
use crate::cluster::{C, Cluster};

#[tokio::test]
async fn a_count_stands_still_under_old_metadata_until_that_is_accepted() {
    let cluster = Cluster::new().await;
    let catalog = cluster.catalog();
    let name = catalog.initialise("unused").await.unwrap();
    let raise = async |last| catalog.raise_count(&name, "a:1", Some(last)).await.unwrap().unwrap();
    assert_eq!([raise(100).await, raise(100).await], [100; 2]);
    assert_eq!(catalog.has_gone_back().await, Ok(true));

    catalog.accept_going_back().await.unwrap();
    // The node may die before it has saved the lower count.
    let counts = [raise(100).await, raise(100).await];
    assert!(counts[0] < counts[1] && raise(counts[1]).await < 100, "{counts:?}");
    assert_eq!(catalog.has_gone_back().await, Ok(false));
    raise(100).await;
    assert_eq!(catalog.has_gone_back().await, Ok(true));
}

#[tokio::test]
async fn a_bookie_is_retired_only_if_a_leader_has_missed_it_and_no_ledger_names_it() {
    let mut cluster = Cluster::new().await;
    let (catalog, address) = (cluster.catalog(), cluster.address(C));
    let is_awaited = async |address: &str| {
        catalog.registrations().await.unwrap().iter().any(|it| it.address == address)
    };
    drop(cluster.client(&[]).create(LEDGER, "open").await.unwrap());
    cluster.kill(&[C]);
    let rack = Rack { zone: None, name: "gone".into() };
    for gone in [&address, "unused:1"] {
        catalog.register_boot(gone, &rack, "").await.unwrap();
    }
    cluster.wait_until(C, BookieState::Unregistered).await;
    assert!(is_awaited("unused:1").await);
    catalog.vouch().await.unwrap();
    assert!(is_awaited(&address).await && !is_awaited("unused:1").await);
    catalog.delete(LEDGER).await.unwrap();
    assert!(!is_awaited(&address).await);
}
