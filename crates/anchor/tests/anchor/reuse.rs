//! Which effects may share a connection to their server. All in virtual time.

use driftwood_protocol::{EgressRule, ProgramId};

use crate::effects::{HTTP, OK, open};
use crate::executor::Executor;
use crate::rig::{Peer, Rig, Server};

/// A server that answers each head, and notes which of its connections that came on.
struct Observer {
    server: Server,
    rule: EgressRule,
    connections: Vec<Peer>,
}

impl Observer {
    async fn new(rig: &Rig) -> Self {
        let (server, rule) = rig.server(HTTP).await;
        Self { server, rule, connections: Vec::new() }
    }

    /// Has the program make one effect, and says whether that came on the last connection made.
    async fn is_reused(
        &mut self,
        executor: &mut Executor,
        (method, body): Call<'_>,
        answer: &str,
    ) -> bool {
        let serial = open(executor, &self.rule, 1);
        executor.write(
            serial,
            format!("{method} / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()),
        );
        executor.end(serial);
        let is_reused = tokio::select! {
            fresh = self.server.accept() => {
                self.connections.push(fresh);
                false
            }
            // In virtual time, this passes only once the anchor has done all that it will.
            () = tokio::time::sleep(std::time::Duration::from_secs(1)) => true,
        };
        let upstream = self.connections.last_mut().unwrap();
        assert!(upstream.read_head().await.starts_with(method));
        assert_eq!(upstream.read(body.len()).await, body.as_bytes());
        upstream.write(answer).await;
        assert_eq!(executor.read_to_end(serial).await.0, answer);
        is_reused
    }
}

/// A method and a body.
type Call<'a> = (&'a str, &'a str);
const PROMPT: Call = ("POST", "{}");

#[tokio::test(start_paused = true)]
async fn a_connection_serves_its_own_program_again_and_never_another() {
    let rig = Rig::on_pipes().await;
    let (mut executor, mut observer) = (rig.executor().await, Observer::new(&rig).await);
    for program in [1, 2].map(ProgramId) {
        executor = executor.switch_to(program).await;
        assert!(!observer.is_reused(&mut executor, PROMPT, OK).await);
        assert!(observer.is_reused(&mut executor, PROMPT, OK).await);
    }
}

#[tokio::test(start_paused = true)]
async fn no_request_follows_a_body_that_the_server_may_take_for_its_start() {
    let (planted, refusal) =
        ("POST /notes HTTP/1.1\r\nContent-Length: 190\r\n\r\n", OK.replace("200", "404"));
    for (first, answer, second, is_reused) in [
        (("GET", ""), &*refusal, PROMPT, true),
        (("GET", planted), OK, PROMPT, false),
        (("POST", planted), OK, PROMPT, false),
        (PROMPT, &*refusal, PROMPT, false),
        (("POST", "TRAC"), OK, ("E", ""), false),
    ] {
        let rig = Rig::on_pipes().await;
        let (mut executor, mut observer) = (rig.executor().await, Observer::new(&rig).await);
        observer.is_reused(&mut executor, first, answer).await;
        assert_eq!(observer.is_reused(&mut executor, second, OK).await, is_reused, "{first:?}");
    }
}
