//! What a child is asked, and what its parent is told.

use driftwood_protocol::EgressRule;

use crate::closed_calls::name_child;
use crate::effects::{OK, open};
use crate::executor::PROGRAM;
use crate::rig::Rig;

/// Returns the head that the child gets for this start of a request, and what the parent gets for `answer`.
async fn call(start: &str, attempt: u8, answer: &str) -> (String, String) {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let rule = EgressRule::new("http://kid.app.driftwood".parse().unwrap());
    let serial = open(&mut executor, &rule, attempt);
    executor.write(serial, format!("{start}\r\n\r\n"));
    executor.end(serial);
    name_child(&mut rig, PROGRAM).await;
    let at_child = executor.accept().await;
    let head = executor.read_head(at_child).await;
    executor.write(at_child, answer);
    (head, executor.read_to_end(serial).await.0)
}

#[tokio::test(start_paused = true)]
async fn a_childs_redirect_leads_to_the_same_child_at_any_attempt() {
    for (written, followed) in [
        ("http://kid.app.driftwood/notes", "http://kid.app.driftwood/a/notes"),
        ("/jobs/1?x", "/a/jobs/1?x"),
        ("/", "/a/"),
        ("1", "/a/notes/1"),
        ("../../../b", "/a/b"),
        ("http://elsewhere/b", "http://elsewhere/b"),
    ] {
        let answer = |to| format!("HTTP/1.1 307 X\r\nContent-Length: 0\r\nLocation: {to}\r\n\r\n");
        for attempt in [1, 2] {
            let (_, told) = call("DELETE /a/notes/ HTTP/1.1", attempt, &answer(written)).await;
            assert_eq!(told, answer(followed));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_child_gets_no_key_that_its_parent_has_not_written() {
    let (head, _) = call("POST /a/pay HTTP/1.1", 1, OK).await;
    assert!(!head.contains("Idempotency-Key"), "{head}");
    let (head, _) = call("POST /a/pay HTTP/1.1\r\nIdempotency-Key: own", 1, OK).await;
    assert!(head.contains("Idempotency-Key: own"), "{head}");
}

#[tokio::test(start_paused = true)]
async fn a_child_gets_any_path_that_a_user_could_send() {
    for path in ["/notes/why%3F%2050%25", "/a%2Fb;c", "//x/...", "/../b/x"] {
        let (head, told) = call(&format!("GET /a{path} HTTP/1.1"), 1, OK).await;
        assert!(head.starts_with(&format!("GET {path} ")) && told == OK, "{head}{told}");
    }
}
