//! What an anchor tells the leader of its programs, and how much.

use driftwood_protocol::control::{AnchorReport, LIST_ITEMS_MAX};
use driftwood_protocol::link::{FromAnchor, Holdings, ToAnchor};
use driftwood_protocol::{Boot, Epoch, ProgramId};

use crate::executor::APP;
use crate::rig::{Rig, settings};

#[tokio::test(start_paused = true)]
async fn a_new_leader_hears_of_each_sleeper_once_and_executors_relay_none() {
    let sleepers = Vec::from_iter((1..=2 * LIST_ITEMS_MAX as u64 + 1).map(ProgramId));
    let mut rig = Rig::on_pipes().await;
    let mut link = rig.link().await;
    for &program in &sleepers {
        let (epoch, app, holdings) = (Epoch(1), APP.into(), Holdings::default());
        let attach = ToAnchor::Attach {
            program,
            epoch,
            app,
            max_delay_ms: 15,
            access: Default::default(),
            holdings,
        };
        link.to_anchor.send(attach).unwrap();
    }
    for _ in &sleepers {
        while link.from_anchor.recv().await.unwrap() == FromAnchor::Pong {}
    }

    // As after the loss of a rack, some executor has no link.
    let mut settings = settings();
    settings.executors.push(Boot(77));
    rig.change_leader(settings).await;
    let mut named = Vec::new();
    while named.len() < sleepers.len() {
        match rig.next_report().await {
            AnchorReport::Vitals { .. } => {}
            AnchorReport::Known(page) if page.len() <= LIST_ITEMS_MAX => named.extend(page),
            _ => panic!("nobody waits for these programs"),
        }
    }
    assert_eq!(named, sleepers);
    while let Ok(message) = link.from_anchor.try_recv() {
        assert!(message == FromAnchor::Pong, "an executor was given something to relay");
    }
}
