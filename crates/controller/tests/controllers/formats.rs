//! What a controller makes of metadata, and of nodes, of other versions. In virtual time.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_metadata::{Expect, Metadata, Op, Versioned};
use driftwood_net::UplinkEvent;
use driftwood_protocol::{FormatLevel, FormatRange};

use crate::rig::Rig;

const DIRECTORIES: [&str; 7] =
    ["cluster", "boots", "apps", "specs", "programs", "logs", "deleted-logs"];

async fn put(rig: &Rig, key: &str, value: impl Into<Bytes>) {
    let put = Op::Put { key: key.into(), value: value.into(), expect: Expect::Absent };
    rig.metadata.commit(vec![put]).await.unwrap();
}

async fn contents(rig: &Rig) -> BTreeMap<String, Versioned> {
    let mut contents = BTreeMap::new();
    for directory in DIRECTORIES {
        contents.extend(rig.metadata.list(directory).await.unwrap());
    }
    contents
}

#[tokio::test(start_paused = true)]
async fn older_and_newer_metadata_is_refused_and_left_as_it_was_even_without_a_lease() {
    let as_0_2_wrote_it = r#"{"term":1,"holder":{"name":"c0","control_address":"c0:1","api_url":""},"nonce":7,"serial":9}"#;
    let next = FormatLevel::NEWEST.0 + 1;
    for key in ["cluster/leader", "cluster/settings"] {
        for (value, complaint) in [
            (as_0_2_wrote_it.to_owned(), "Driftwood 0.2 or earlier".to_owned()),
            (format!("v{next} {as_0_2_wrote_it}"), format!("is at format level {next}")),
        ] {
            let rig = Rig::new();
            put(&rig, key, value).await;
            let before = contents(&rig).await;

            let refusal = rig.bind("c0", "").await.0.run().await.unwrap_err().to_string();
            assert!(refusal.contains(&complaint) && refusal.contains("help:"), "{refusal}");
            assert_eq!(contents(&rig).await, before);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_read_the_clusters_level_is_told_so_and_does_not_join() {
    let rig = Rig::new();
    let controller = rig.controller("c0", "").await;
    for level in [FormatLevel::NEWEST.0 - 1, FormatLevel::NEWEST.0 + 1] {
        let (_reports, mut events, _uplink) = rig.uplink(1, FormatRange::only(FormatLevel(level)));
        let Some(UplinkEvent::Refused(why)) = events.recv().await else { panic!("it was let in") };
        assert_eq!(why.level, FormatLevel::NEWEST);
    }
    assert_eq!(controller.handle.nodes().await.unwrap().len(), 1);
}
