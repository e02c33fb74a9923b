//! How an anchor finds a name's program when the leader does not answer it.

use driftwood_protocol::ProgramId;
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::naming::{Holder, LookedUp, Lookup, Tenure};
use driftwood_protocol::ticket::{Terms, Ticket};
use driftwood_protocol::timeouts::STALL_MAX;
use tokio::time::timeout;

use crate::executor::PROGRAM;
use crate::rig::{Peer, Rig, settings};

async fn visit(rig: &Rig) -> Peer {
    let terms = Terms { expires_at_ms: u64::MAX, ..Terms::default() };
    let ticket = Ticket { name: "app/a".into(), tenure: Tenure(PROGRAM.0), generation: 0, terms };
    let ticket = ticket.sign(&settings().url_key);
    rig.user(&format!("GET /apps/app/a/?ticket={ticket} HTTP/1.1\r\n\r\n")).await
}

fn answer(number: u64, lookup: Lookup, holder: Holder) -> ToAnchor {
    ToAnchor::LookedUp(LookedUp { number, lookup, found: Ok(holder) }.into())
}

#[tokio::test(start_paused = true)]
async fn it_asks_through_an_executor_and_believes_no_zombie_that_names_an_earlier_program() {
    let rig = Rig::on_pipes().await;
    let (mut link, _user) = (rig.link().await, visit(&rig).await);
    let holder = |id: ProgramId| Holder { url: id.into(), tenure: Tenure(id.0) };
    let sought = async {
        loop {
            let answer = match link.from_anchor.recv().await.unwrap() {
                FromAnchor::LookUp(number, lookup) => answer(number, lookup, holder(PROGRAM)),
                FromAnchor::Seek(programs) => break programs,
                _ => continue,
            };
            link.to_anchor.send(ToAnchor::Named("app/a".into(), holder(ProgramId(1)))).unwrap();
            link.to_anchor.send(answer).unwrap();
        }
    };
    assert_eq!(timeout(STALL_MAX, sought).await, Ok(vec![PROGRAM]));
}

#[tokio::test(start_paused = true)]
async fn the_answer_to_a_predecessors_question_leads_no_user_to_another_names_program() {
    let rig = Rig::on_pipes().await;
    let (mut link, _user) = (rig.link().await, visit(&rig).await);
    let holder = |id: ProgramId| Holder { url: id.into(), tenure: Tenure(PROGRAM.0) };
    let sought = async {
        loop {
            match link.from_anchor.recv().await.unwrap() {
                FromAnchor::LookUp(number, own) => {
                    let other = Lookup { name: "app/b".into(), ..own.clone() };
                    link.to_anchor.send(answer(number, other, holder(PROGRAM.next()))).unwrap();
                    link.to_anchor.send(answer(number, own, holder(PROGRAM))).unwrap();
                }
                FromAnchor::Seek(programs) => break programs,
                _ => {}
            }
        }
    };
    assert_eq!(timeout(STALL_MAX, sought).await, Ok(vec![PROGRAM]));
}

#[tokio::test(start_paused = true)]
async fn a_user_whose_program_nobody_finds_is_told_so_in_the_end() {
    let rig = Rig::on_pipes().await;
    assert!(visit(&rig).await.read_head().await.starts_with("HTTP/1.1 503 "));
}
