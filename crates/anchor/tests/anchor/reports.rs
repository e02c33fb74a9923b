//! What an anchor tells the leader of its programs, and how much.

use driftwood_protocol::control::{AnchorReport, LIST_ITEMS_MAX};
use driftwood_protocol::link::{FromAnchor, Holdings, ToAnchor};
use driftwood_protocol::{Boot, EgressRule, Epoch, ProgramId};

use crate::executor::APP;
use crate::rig::{Rig, settings};

#[tokio::test(start_paused = true)]
async fn a_new_leader_hears_of_no_sleeper_and_executors_relay_none() {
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
            resume_ms: 0,
            access: Default::default(),
            holdings,
        };
        link.to_anchor.send(attach).unwrap();
    }
    for _ in &sleepers {
        while matches!(link.from_anchor.recv().await.unwrap(), FromAnchor::Pong(_)) {}
    }

    // As after the loss of a rack, some executor has no link.
    let mut settings = settings();
    settings.executors.push(Boot(77));
    rig.change_leader(settings).await;
    let mut ends_of_lists = 0;
    for _ in 0..200 {
        match rig.next_report().await {
            AnchorReport::Vitals { .. } => {}
            AnchorReport::Witness(programs) if programs.is_empty() => ends_of_lists += 1,
            _ => panic!("nobody waits for these programs"),
        }
    }
    assert_eq!(ends_of_lists, 1);
    while let Ok(message) = link.from_anchor.try_recv() {
        assert!(matches!(message, FromAnchor::Pong(_)), "an executor was given something to relay");
    }
}

#[tokio::test(start_paused = true)]
async fn one_programs_requests_about_children_hold_up_no_others_at_a_leader_that_reads_slowly() {
    let mut rig = Rig::on_pipes().await;
    let rule = EgressRule::new("http://chat.app.driftwood".parse().unwrap());
    let body = format!(r#"{{"env": {{"TASK": "{}"}}}}"#, "x".repeat(60_000));
    let mut executor = rig.executor().await;
    for (program, children) in [(ProgramId(100), 40), (ProgramId(101), 1)] {
        executor = executor.switch_to(program).await;
        for child in 0..children {
            let serial = crate::effects::open(&mut executor, &rule, 1);
            let head = format!("PUT /{child} HTTP/1.1\r\nContent-Length: {}", body.len());
            executor.write(serial, format!("{head}\r\n\r\n{body}"));
            executor.end(serial);
        }
        executor.during(tokio::time::sleep(std::time::Duration::from_secs(2))).await;
    }
    let mut ahead = 0;
    loop {
        match rig.next_report().await {
            AnchorReport::Child(request) if request.parent == ProgramId(101) => break,
            AnchorReport::Child(_) => ahead += 1,
            _ => {}
        }
    }
    assert!(ahead < 40, "{ahead}");
}
