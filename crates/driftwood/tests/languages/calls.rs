//! The SDKs in a built guest name their calls, and retry as they would natively.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftwood_protocol::stream::Ending;

use crate::ageing::{QUESTION, UPGRADE};
use crate::in_process::InProcess;

/// The `Driftwood-Call` of a request.
fn name_in(request: &str) -> Option<String> {
    let request = request.to_lowercase();
    Some(request.split_once("driftwood-call: ")?.1.lines().next()?.to_owned())
}

/// The template's agent is asked the same twice. It outlasts two rate limits, and then takes a 424 as final.
pub fn check_template(agent: &mut InProcess) -> Result<()> {
    let (user, mut names) = (agent.rig.connect_user(), Vec::new());
    agent.send(user, UPGRADE);
    for statuses in [&[429, 529, 200][..], &[424]] {
        agent.send(user, QUESTION);
        for status in statuses {
            let (model, request) = agent.next_request().with_context(|| agent.read(user))?;
            names.push(name_in(&request).unwrap_or_default());
            let head = format!("HTTP/1.1 {status} X\r\ncontent-type: text/event-stream");
            let body = format!("{}\n\ndata: [DONE]\n\n", crate::ageing::LAST_EVENT);
            let answer = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            agent.end(model, answer.as_bytes(), Ending::Clean);
            agent.rig.world.advance(Duration::from_secs(10));
            agent.send(user, b"");
        }
        let told = agent.read(user);
        ensure!(told.contains("done") && told.contains("error") == (statuses == [424]), "{told}");
    }
    assert_eq!(names, ["1.0", "1.1", "1.2", "2.0"]);
    agent.end(user, b"", Ending::Clean);
    Ok(())
}
