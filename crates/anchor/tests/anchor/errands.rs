//! An anchor that has lost the leader asks about children and tickets through executors.

use driftwood_protocol::control::ChildAnswer;
use driftwood_protocol::errand::{Errand, ErrandDone};
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::naming::Denial;
use driftwood_protocol::timeouts::STALL_MAX;
use driftwood_protocol::{EgressRule, FormatLevel};
use tokio::time::timeout;

use crate::effects::opening;
use crate::executor::Executor;
use crate::rig::Rig;

async fn next_errand(executor: &mut Executor) -> Errand {
    loop {
        if let FromAnchor::Errand(errand) = executor.next().await {
            return *errand;
        }
    }
}

fn refusal(errand: Errand, status: u16) -> ToAnchor {
    let message = String::new();
    ToAnchor::ErrandDone(Box::new(match errand {
        Errand::Child(it) => ErrandDone::Child(it, ChildAnswer::Refused { status, message }),
        Errand::Ticket(number, program, terms) => {
            ErrandDone::Ticket(number, program, terms, Err(Denial { status, message }))
        }
    }))
}

#[tokio::test(start_paused = true)]
async fn it_takes_no_answer_to_another_question_of_that_number() {
    for (origin, request) in [
        ("http://kid.app.driftwood", "PUT /k HTTP/1.1\r\n\r\n"),
        (
            "http://self.driftwood",
            "POST /tickets HTTP/1.1\r\nContent-Length: 12\r\n\r\n{\"ttl\":\"1h\"}",
        ),
    ] {
        let rig = Rig::on_pipes().await;
        let mut executor = rig.executor().await;
        rig.controller.abort();
        let rule = EgressRule::new(origin.parse().unwrap());
        let serial = executor.open(opening(&rule, 1, false, FormatLevel::V2));
        executor.write(serial, request);
        executor.end(serial);
        let errand = timeout(STALL_MAX, next_errand(&mut executor)).await.unwrap();
        let mut other = errand.clone();
        match &mut other {
            Errand::Child(request) => request.name = "other".into(),
            Errand::Ticket(_, program, _) => *program = program.next(),
        }
        executor.send(refusal(other, 409));
        executor.send(refusal(errand, 429));
        assert!(executor.read_head(serial).await.starts_with("HTTP/1.1 429"));
    }
}
